//! Serves reads from threads that do nothing else, so that they wait behind no write and no repair.
//!
//! Waking a sleeping CPU takes longer than a whole read, and the reader's CPU would pay for it. So after any
//! request one thread keeps polling for a while. It serves small requests itself, and before a large one lets
//! another take over the polling. Under a flood more threads poll beside it, for as long as they are kept busy.

mod connection;
mod pace;
mod seats;

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read};
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::epoll::{self, EventData, EventFlags};
use sk_memory_link::Parcel;
use sk_protocol::ids::{NodeName, Role};
use sk_protocol::memory::JobKey;
use sk_protocol::page::{PAGE_BYTES, PageVersion};
use sk_transport::{Link, Peer};
use tokio::sync::mpsc;

use self::connection::{Connection, MAX_REQUEST_BYTES};
use self::pace::Pace;
use self::seats::{Seat, Seats};
use crate::frames::Frames;
use crate::monitor::Monitor;
use crate::store::Ready;

const SPIN: Duration = Duration::from_millis(3);
const MAX_THREADS: usize = 4;
/// A short time slice lets a woken thread run at once on a busy CPU.
const SLICE: Duration = Duration::from_micros(100);
/// Sending this many takes about as long as waking another thread to poll.
const SMALL_PAGES: usize = 128;
const SMALL_ENCRYPTED_PAGES: usize = 8;

struct Server {
    monitor: Arc<Monitor>,
    epoll: OwnedFd,
    spin: Duration,
    /// A thread needs one to poll.
    seats: Seats,
    /// A connection is taken out while a thread serves it.
    idle: Mutex<BTreeMap<u64, Box<Connection>>>,
}

pub fn serve(
    monitor: Arc<Monitor>,
    name: &'static str,
    mut links: mpsc::Receiver<(Peer, Link)>,
) -> io::Result<impl Future<Output = ()>> {
    let cpus = std::thread::available_parallelism()?.get();
    let spin = if cpus > 1 { SPIN } else { Duration::ZERO };
    let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
    let threads = cpus.clamp(2, MAX_THREADS);
    let seats = Seats::new(threads.min(cpus / 2));
    let server = Arc::new(Server { monitor, epoll, spin, seats, idle: Mutex::default() });
    for _ in 0..threads {
        let server = server.clone();
        std::thread::Builder::new().name(name.into()).spawn(move || server.work())?;
    }
    Ok(async move {
        for token in 0.. {
            let Some((peer, link)) = links.recv().await else { return };
            if let Some(name) = peer.node().filter(|name| name.role == Role::Compute)
                && let Err(error) = server.admit(token, name, link)
            {
                tracing::warn!(%peer, %error, "cannot serve reads");
            }
        }
    })
}

impl Server {
    fn admit(&self, token: u64, name: NodeName, link: Link) -> io::Result<()> {
        let connection = Connection::new(name, link)?;
        let mut idle = self.idle.lock();
        // It is writable at once, so it gets a turn in case TLS already holds its first request.
        let interest = EventFlags::OUT | EventFlags::ONESHOT;
        epoll::add(&self.epoll, &connection.reader, EventData::new_u64(token), interest)?;
        idle.insert(token, Box::new(connection));
        Ok(())
    }

    fn work(&self) {
        let _ = sk_sys::scheduling::set_slice(0, SLICE);
        let (mut seat, mut pace) = (None, Pace::new(self.spin));
        let mut buffer = vec![0; MAX_REQUEST_BYTES];
        loop {
            seat.get_or_insert_with(|| self.seats.take());
            let token = pace.next_event(&self.epoll);
            let began = Instant::now();
            if pace.take_flood() {
                self.seats.add();
            }
            let mut connection = self.idle.lock().remove(&token).expect("an event is for an idle connection");
            let Ok(interest) = self.take_turn(&mut connection, &mut buffer, &mut seat) else { continue };
            let mut idle = self.idle.lock();
            let data = EventData::new_u64(token);
            if epoll::modify(&self.epoll, &connection.reader, data, interest | EventFlags::ONESHOT).is_ok() {
                idle.insert(token, connection);
            }
            drop(idle);
            let busy = began.elapsed();
            self.monitor.read_nanoseconds.inc_by(busy.as_nanos() as u64);
            seat = seat.and_then(|seat| seat.keep_if_needed(began, busy));
        }
    }

    /// Serves the connection until it would block, and returns what to wait for.
    fn take_turn(
        &self,
        connection: &mut Connection,
        buffer: &mut [u8],
        seat: &mut Option<Seat>,
    ) -> io::Result<EventFlags> {
        // In the clear, the socket's readiness tells of anything more, which saves a system call.
        let mut may_read = true;
        let small_pages = if connection.writer.is_encrypted() { SMALL_ENCRYPTED_PAGES } else { SMALL_PAGES };
        loop {
            if connection.outbox.bytes() > (small_pages + 1) * PAGE_BYTES {
                *seat = None;
            }
            match connection.outbox.write_to(&mut connection.writer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(EventFlags::OUT),
                outcome => outcome?,
            }
            if let Some((job, pages)) = connection.next_request()? {
                connection.outbox.push(self.answer(job, &pages, seat)?);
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
            may_read = connection.reader.is_encrypted();
        }
    }

    fn answer(&self, job: JobKey, pages: &[PageVersion], seat: &mut Option<Seat>) -> io::Result<Parcel> {
        let store = &self.monitor.store;
        let Ready { frames, may_lend } = store.try_read(job, pages).unwrap_or_else(|| {
            *seat = None;
            Ready { frames: store.read(job, pages), may_lend: false }
        });
        // Taken afterwards, so that it is no older than the view that made the node give up any of the pages.
        let view = self.monitor.membership.view();
        if view.is_fenced(job.owner) {
            return Err(ErrorKind::PermissionDenied.into());
        }
        self.monitor.read_bytes.inc_by((pages.len() * PAGE_BYTES) as u64);
        let parcel =
            Parcel::raw(view.placement.epoch.0.to_le_bytes().into()).with_pages(pages.len(), Frames(frames));
        Ok(if may_lend { parcel.lent() } else { parcel })
    }
}
