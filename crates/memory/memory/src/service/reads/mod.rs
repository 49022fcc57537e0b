//! Serves reads from threads that do nothing else, so that they wait behind no write and no repair.
//!
//! Waking a sleeping CPU takes longer than a whole read, and the reader's CPU would pay for it. So after any
//! request one thread keeps polling for a while. It serves small requests itself, and before a large one lets
//! another take over the polling. Under a flood more threads poll beside it, for as long as they are kept busy.
//! Datagrams that have queued up are taken together, and those that need the disk are left to threads of their own.

mod connection;
mod datagrams;
mod pace;
mod permits;
mod sessions;

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read};
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use sk_memory_link::Parcel;
use sk_memory_link::datagram::{DatagramSocket, MAX_BATCH_BYTES};
use sk_protocol::ids::{Epoch, NodeName, Role};
use sk_protocol::memory::{DEMAND_READS, JobKey, PREFETCH_READS, READ_SESSIONS};
use sk_protocol::page::PAGE_BYTES;
use sk_transport::{Link, Listener, Peer};
use tokio::sync::mpsc;

use self::connection::{Connection, MAX_REQUEST_BYTES};
use self::datagrams::Asked;
use self::pace::Pace;
use self::permits::{Permit, Permits};
use self::sessions::Sessions;
use crate::frames::{Frames, SharedFrame};
use crate::monitor::Monitor;
use crate::store::Ready;

const SPIN: Duration = Duration::from_millis(3);
const MAX_THREADS: usize = 4;
/// A short time slice lets a woken thread run at once on a busy CPU.
const SLICE: Duration = Duration::from_micros(100);
/// Sending this many takes about as long as waking another thread to poll.
const SMALL_PAGES: usize = 128;
const SMALL_ENCRYPTED_PAGES: usize = 64;
/// Under a flood of datagrams, connections are looked at first once in this many turns.
const CONNECTIONS_TURN: u32 = 8;
/// No more datagrams are taken together than ask for about this many pages, since the first waits for the last.
const GATHERED_PAGES: usize = 32;
/// A fast disk takes many reads at once.
const DISK_THREADS: usize = 8;
/// Beyond this, requests are dropped, and their readers ask again.
const DISK_QUEUE: usize = 128;

type Links = mpsc::Receiver<(Peer, Link)>;

/// Offered before the node joins the rack, so that no reader is turned away.
pub struct Offered {
    address: SocketAddr,
    demand: Links,
    prefetch: Links,
    sessions: Links,
}

impl Offered {
    pub fn on(listener: &Listener) -> Self {
        let [demand, prefetch, sessions] =
            [DEMAND_READS, PREFETCH_READS, READ_SESSIONS].map(|service| listener.accept(service));
        Self { address: listener.local_address(), demand, prefetch, sessions }
    }

    pub fn serve(mut self, monitor: &Arc<Monitor>) -> io::Result<()> {
        // Demand reads have the number of the node's TCP port if it is free, which a firewall can know.
        let any_port = || DatagramSocket::bind(SocketAddr::new(self.address.ip(), 0));
        let (demand, prefetch) = (DatagramSocket::bind(self.address).or_else(|_| any_port())?, any_port()?);
        let (ports, sessions) = ([demand.port()?, prefetch.port()?], Arc::<Sessions>::default());
        tokio::spawn(Server::start(monitor, &sessions, "demand-reads", demand)?.admit_all(self.demand));
        tokio::spawn(Server::start(monitor, &sessions, "prefetch-reads", prefetch)?.admit_all(self.prefetch));
        tokio::spawn(async move {
            while let Some((name, link)) = next_reader(&mut self.sessions).await {
                let sessions = sessions.clone();
                tokio::spawn(async move { sessions.grant(name, link, ports).await });
            }
        });
        Ok(())
    }
}

async fn next_reader(links: &mut Links) -> Option<(NodeName, Link)> {
    loop {
        let (peer, link) = links.recv().await?;
        if let Some(name) = peer.node().filter(|name| name.role == Role::Compute) {
            return Some((name, link));
        }
    }
}

enum Work {
    /// It is in the thread's buffer.
    Datagram {
        length: usize,
        from: SocketAddr,
    },
    Connection {
        token: u64,
    },
}

/// For reads of one urgency.
struct Server {
    monitor: Arc<Monitor>,
    sessions: Arc<Sessions>,
    /// Not in the epoll set, since every sender would then pay for telling that.
    socket: DatagramSocket,
    epoll: OwnedFd,
    spin: Duration,
    /// A thread needs one to poll.
    permits: Permits,
    /// A connection is taken out while a thread serves it.
    idle: Mutex<BTreeMap<u64, Box<Connection>>>,
    /// Its threads start when they are first needed.
    disk_queue: OnceLock<SyncSender<Asked>>,
}

impl Server {
    fn start(
        monitor: &Arc<Monitor>,
        sessions: &Arc<Sessions>,
        name: &str,
        socket: DatagramSocket,
    ) -> io::Result<Arc<Self>> {
        let cpus = std::thread::available_parallelism()?.get();
        let threads = cpus.clamp(2, MAX_THREADS);
        let server = Arc::new(Self {
            monitor: monitor.clone(),
            sessions: sessions.clone(),
            socket,
            epoll: epoll::create(epoll::CreateFlags::CLOEXEC)?,
            spin: if cpus > 1 { SPIN } else { Duration::ZERO },
            permits: Permits::new(threads.min(cpus / 2)),
            idle: Mutex::default(),
            disk_queue: OnceLock::new(),
        });
        for _ in 0..threads {
            let server = server.clone();
            std::thread::Builder::new().name(name.into()).spawn(move || server.work())?;
        }
        Ok(server)
    }

    async fn admit_all(self: Arc<Self>, mut links: Links) {
        for token in 0.. {
            let Some((name, link)) = next_reader(&mut links).await else { return };
            if let Err(error) = self.admit(token, name, link) {
                tracing::warn!(peer = %name, %error, "cannot serve reads");
            }
        }
    }

    fn admit(&self, token: u64, name: NodeName, link: Link) -> io::Result<()> {
        let connection = Connection::new(name, link)?;
        let mut idle = self.idle.lock();
        let interest = EventFlags::IN | EventFlags::ONESHOT;
        epoll::add(&self.epoll, &connection.reader, EventData::new_u64(token), interest)?;
        idle.insert(token, Box::new(connection));
        Ok(())
    }

    fn work(self: Arc<Self>) {
        let _ = sk_sys::scheduling::set_slice(0, SLICE);
        let (mut permit, mut pace) = (None, Pace::new(self.spin));
        let mut buffer = vec![0; MAX_REQUEST_BYTES.max(MAX_BATCH_BYTES)];
        for turn in (0..CONNECTIONS_TURN).cycle() {
            permit.get_or_insert_with(|| self.permits.take());
            let work = pace.next(|| self.poll(turn == 0, &mut buffer), || self.sleep());
            let (began, is_behind) = (Instant::now(), pace.is_behind());
            if pace.take_flood() {
                self.permits.add();
            }
            match work {
                Work::Datagram { length, from } => {
                    self.serve_datagrams(&mut buffer, (length, from), is_behind)
                }
                Work::Connection { token } => self.serve_connection(token, &mut buffer, &mut permit),
            }
            let busy = began.elapsed();
            self.monitor.read_nanoseconds.inc_by(busy.as_nanos() as u64);
            permit = permit.and_then(|permit| permit.keep_if_needed(began, busy));
        }
    }

    fn poll(&self, connections_first: bool, buffer: &mut [u8]) -> Option<Work> {
        let mut datagram =
            || self.socket.receive_from(buffer).map(|(length, from)| Work::Datagram { length, from });
        let connection = || {
            let mut room = [MaybeUninit::uninit()];
            let (events, _) = epoll::wait(&self.epoll, &mut room, Some(&Timespec::default())).ok()?;
            events.first().map(|event| Work::Connection { token: event.data.u64() })
        };
        if connections_first { connection().or_else(datagram) } else { datagram().or_else(connection) }
    }

    fn sleep(&self) {
        // Whatever ends the wait, the next poll finds out where things stand.
        let _ = poll(
            &mut [PollFd::new(&self.socket, PollFlags::IN), PollFd::new(&self.epoll, PollFlags::IN)],
            None,
        );
    }

    /// The first is in the buffer. A lone request is answered without another look at the socket.
    fn serve_datagrams(self: &Arc<Self>, buffer: &mut [u8], first: (usize, SocketAddr), is_behind: bool) {
        let (mut all, mut pages, mut next) = (Vec::new(), 0, Some(first));
        while let Some((length, from)) = next {
            let asked = Asked::open(&self.sessions, &mut buffer[..length], from);
            pages += asked.as_ref().map_or(0, |asked| asked.pages.len()).max(1);
            asked.into_iter().for_each(|asked| asked.add_to(&mut all));
            next = if is_behind && pages < GATHERED_PAGES { self.socket.receive_from(buffer) } else { None };
        }
        for asked in all {
            let waiting = self.try_answer(asked, buffer).into_iter().flat_map(Asked::split);
            for asked in waiting.filter_map(|asked| self.try_answer(asked, buffer)) {
                let _ = self.disk_queue.get_or_init(|| self.start_disk_threads()).try_send(asked);
            }
        }
    }

    /// Gives the requests back if they would have to wait.
    fn try_answer(&self, asked: Asked, buffer: &mut [u8]) -> Option<Asked> {
        let Some(ready) = self.monitor.store.try_read(asked.job, &asked.pages) else { return Some(asked) };
        self.answer(asked, ready.frames, buffer);
        None
    }

    fn answer(&self, asked: Asked, frames: Vec<Option<SharedFrame>>, buffer: &mut [u8]) {
        if let Ok(map_epoch) = self.allow(asked.job, asked.pages.len()) {
            // The reader takes a failure for a loss.
            let _ = asked.answer(&self.socket, map_epoch, &Frames(frames), buffer);
        }
    }

    fn start_disk_threads(self: &Arc<Self>) -> SyncSender<Asked> {
        let (sender, queue) = sync_channel(DISK_QUEUE);
        let queue = Arc::new(Mutex::new(queue));
        for _ in 0..DISK_THREADS {
            let (server, queue) = (self.clone(), queue.clone());
            let thread = std::thread::Builder::new().name("disk-reads".into());
            if let Err(error) = thread.spawn(move || server.read_from_disk(&queue)) {
                tracing::warn!(%error, "cannot start a thread to read spilled pages");
            }
        }
        sender
    }

    fn read_from_disk(&self, queue: &Mutex<Receiver<Asked>>) {
        let mut buffer = vec![0; MAX_BATCH_BYTES];
        for asked in std::iter::from_fn(|| queue.lock().recv().ok()) {
            let mut attempts = std::iter::repeat_with(|| self.monitor.store.read(asked.job, &asked.pages));
            let frames = attempts.find_map(|frames| frames).expect("attempts do not run out");
            self.answer(asked, frames, &mut buffer);
        }
    }

    fn serve_connection(&self, token: u64, buffer: &mut [u8], permit: &mut Option<Permit>) {
        let mut connection = self.idle.lock().remove(&token).expect("an event is for an idle connection");
        let Ok(interest) = self.take_turn(&mut connection, buffer, permit) else { return };
        let (mut idle, data) = (self.idle.lock(), EventData::new_u64(token));
        if epoll::modify(&self.epoll, &connection.reader, data, interest | EventFlags::ONESHOT).is_ok() {
            idle.insert(token, connection);
        }
    }

    /// Serves the connection until it would block, and returns what to wait for.
    fn take_turn(
        &self,
        connection: &mut Connection,
        buffer: &mut [u8],
        permit: &mut Option<Permit>,
    ) -> io::Result<EventFlags> {
        // The socket's readiness tells of anything more, which saves a system call.
        let mut may_read = true;
        let small_pages = if connection.writer.is_encrypted() { SMALL_ENCRYPTED_PAGES } else { SMALL_PAGES };
        loop {
            if connection.outbox.bytes() > (small_pages + 1) * PAGE_BYTES {
                *permit = None;
            }
            match connection.outbox.write_to(&mut connection.writer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(EventFlags::OUT),
                outcome => outcome?,
            }
            if let Some((job, pages)) = connection.next_request()? {
                let store = &self.monitor.store;
                let ready = store.try_read(job, &pages).or_else(|| {
                    *permit = None;
                    Some(Ready { frames: store.read(job, &pages)?, may_lend: false })
                });
                // Other connections' answers hold the frames, and need a thread to send them. So they get a turn.
                let Some(Ready { frames, may_lend }) = ready else {
                    connection.put_off = Some((job, pages));
                    return Ok(EventFlags::OUT);
                };
                let map_epoch = self.allow(job, pages.len())?;
                let parcel =
                    Parcel::raw(map_epoch.0.to_le_bytes().into()).with_pages(pages.len(), Frames(frames));
                connection.outbox.push(if may_lend { parcel.lent() } else { parcel });
                continue;
            }
            if !may_read {
                return Ok(EventFlags::IN);
            }
            match connection.reader.read(buffer) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(length) => connection.inbox.extend_from_slice(&buffer[..length]),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(EventFlags::IN),
                Err(error) => return Err(error),
            }
            may_read = connection.reader.may_have_buffered();
        }
    }

    /// Call it once the pages have been looked up, so that the map whose epoch it gives is no older than the one that
    /// made the node give up any of them.
    fn allow(&self, job: JobKey, pages: usize) -> io::Result<Epoch> {
        let view = self.monitor.membership.view();
        if view.is_fenced(job.owner) {
            return Err(ErrorKind::PermissionDenied.into());
        }
        self.monitor.read_bytes.inc_by((pages * PAGE_BYTES) as u64);
        Ok(view.placement.epoch)
    }
}
