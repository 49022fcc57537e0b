//! Drives the change log: callers send for themselves. One thread follows views, and hears acknowledgements unless
//! callers poll for them.

mod fetch;
mod fetcher;
mod job;
mod reader;
mod worker;

use std::collections::BTreeMap;
use std::ops::DerefMut;
use std::sync::{Arc, Weak};

use parking_lot::{Condvar, Mutex};
use sk_membership::Observer;
use sk_memory_link::{Dialer, LinkOwner, PageSource, Parcel, Priority, Sender, Standby, spin_for};
use sk_protocol::config::RackConfig;
use sk_protocol::ids::{AttemptId, NodeId};
use sk_protocol::memory::{Downstream, Upstream};
use sk_protocol::page::DigestKey;
use sk_protocol::placement::GroupId;
use sk_protocol::size::ByteSize;
use sk_transport::Endpoint;
use tokio::sync::mpsc;

use self::fetch::{Connector, Driver};
pub use self::fetch::{LinkEstimate, Urgency};
pub use self::fetcher::{Fetched, Fetcher};
pub use self::job::{Done, JobPages, WriteBatch};
use self::job::{Job, Part};
pub use self::reader::Reader;
use self::worker::Worker;
use crate::MemoryLost;
use crate::log::{ChangeLog, Entry, Outgoing};

/// One process's way to the memory nodes. It lasts as long as the process.
#[derive(Clone)]
pub struct MemoryClient(Arc<Shared>);

pub(crate) struct Shared {
    me: NodeId,
    pub log: Mutex<ChangeLog<Part>>,
    pub acknowledged: Condvar,
    pub jobs: Mutex<BTreeMap<AttemptId, Weak<Job>>>,
    /// Callers' code runs from here, where none of our locks is held. The jobs' windows bound it.
    pub callbacks: mpsc::UnboundedSender<Box<dyn FnOnce() + Send>>,
    connector: Arc<Connector>,
    dialer: Dialer,
    pub standby: Arc<Standby>,
    pub worker: Worker,
}

impl MemoryClient {
    pub fn start(endpoint: Endpoint, membership: impl Into<Observer>, config: &RackConfig) -> Self {
        let membership = membership.into();
        let new_log = if membership.job().is_some() { ChangeLog::for_one_job } else { ChangeLog::new };
        let worker = Worker::new("memory-client");
        let runtime = worker.runtime.clone();
        let standby = Standby::start(&runtime).expect("a compute node can open two descriptors as it starts");
        let (callbacks, mut due) = mpsc::unbounded_channel();
        let (me, mut views) = (membership.id(), membership.watch());
        let view = views.borrow_and_update().clone();
        let shared = Arc::new_cyclic(|owner: &Weak<Shared>| Shared {
            dialer: Dialer::new(
                endpoint.clone(),
                membership.clone(),
                runtime.clone(),
                standby.reactor.clone(),
                owner.clone(),
            ),
            standby,
            log: Mutex::new(new_log(me, view)),
            connector: Connector::start(endpoint, membership, config),
            me,
            acknowledged: Condvar::new(),
            jobs: Mutex::default(),
            callbacks,
            worker,
        });
        let follower = shared.clone();
        runtime.spawn(async move {
            while views.changed().await.is_ok() {
                let view = views.borrow_and_update().clone();
                // A full node may have to end a job that writes nothing, so each head needs a link to tell it by.
                for head in follower.change(|log| log.follow(view.clone())) {
                    follower.dialer.queue(head, Parcel::of(&Downstream::Ping)).flush();
                }
                follower.dialer.forget(|node| view.is_fenced(node));
            }
        });
        runtime.spawn(shared.standby.reactor.spawn(Priority::Demand, async move {
            while let Some(callback) = due.recv().await {
                callback();
            }
        }));
        // A monitor must follow every view. A job's log can catch up when it has something to send.
        if shared.connector.membership.job().is_none() {
            shared.worker.start();
        }
        Self(shared)
    }

    /// Sends nothing until the job first evicts something.
    pub fn open_job(&self, attempt: AttemptId, digest_key: DigestKey, reservation_bytes: u64) -> JobPages {
        self.0.log.lock().open(attempt, digest_key, reservation_bytes);
        JobPages::new(self.0.clone(), attempt, digest_key, reservation_bytes)
    }

    /// For a job whose changes a process of its own will send. That must follow no view older than the present one.
    pub fn delegate(&self, attempt: AttemptId) {
        self.0.log.lock().open(attempt, DigestKey([0; 16]), 0);
    }

    /// Frees the memory of such a job, whose process must have been killed. `used_groups` is what that said, if it ended in order.
    pub fn close_delegated(&self, attempt: AttemptId, used_groups: Option<&[GroupId]>) {
        self.0.change(|log| {
            // The job's process may have heard of a view before our own thread has.
            log.follow(self.0.connector.membership.view());
            log.close_delegated(attempt, used_groups);
        });
    }

    /// A reader has sockets of its own, so keep one per thread.
    pub fn reader(&self, urgency: Urgency) -> Reader {
        Reader::new(self.driver(), urgency)
    }

    /// A fetcher has sockets of its own, so keep one per thread.
    pub fn fetcher<B: DerefMut<Target = [u8]> + Send>(&self) -> Fetcher<B> {
        Fetcher::new(self.driver())
    }

    fn driver(&self) -> Driver {
        self.0.connector.worker.start();
        Driver::new(self.0.connector.clone())
    }
}

impl Shared {
    /// Acts on the log, then sends what that gave rise to.
    pub fn change<T>(&self, act: impl FnOnce(&mut ChangeLog<Part>) -> T) -> T {
        let mut log = spin_for(|| self.log.try_lock()).unwrap_or_else(|| self.log.lock());
        let result = act(&mut log);
        let senders: Vec<Arc<Sender>> =
            log.take_outgoing().into_iter().map(|outgoing| self.queue(outgoing)).collect();
        drop(log);
        senders.iter().for_each(|sender| sender.flush());
        result
    }

    fn queue(&self, Outgoing { to, change, entry, pages }: Outgoing<Part>) -> Arc<Sender> {
        let is_repeat = change.is_repeat;
        let parcel =
            Parcel::of(&Downstream::Change(change)).with_pages(pages.len(), Selection { entry, pages });
        // The log keeps the pages still until they are acknowledged, which may be before a repeat has been read.
        self.dialer.queue(to, if is_repeat { parcel } else { parcel.lent() })
    }
}

impl LinkOwner for Shared {
    fn receive(&self, from: NodeId, message: Upstream) {
        if let Upstream::OverReservation { job }
        | Upstream::Damaged { job }
        | Upstream::NoRoom { job, .. }
        | Upstream::NotKept { job, .. } = &message
        {
            let job = self.jobs.lock().get(&job.attempt).and_then(Weak::upgrade);
            if let Some(job) = job {
                let (node, reservation) =
                    (from.name, ByteSize(job.reservation_bytes.load(std::sync::atomic::Ordering::Relaxed)));
                job.fail(match message {
                    Upstream::Damaged { .. } => MemoryLost::Damaged { from: self.me.name, to: node },
                    Upstream::NoRoom { node, overdraft: Some(overdraft), .. } => {
                        MemoryLost::OverShare { node, overdraft }
                    }
                    Upstream::NoRoom { node, .. } => {
                        MemoryLost::NoRoom { node, seconds: self.connector.grace.as_secs() }
                    }
                    Upstream::NotKept { .. } => MemoryLost::NotKept,
                    _ => MemoryLost::OverReservation { node, reservation },
                });
            }
        }
        // The job is dropped after the log's lock, which dropping it may take.
        let _failed = self.change(|log| {
            let failed = log.loss_in(&message).and_then(|(job, loss)| {
                self.jobs.lock().get(&job.attempt).and_then(Weak::upgrade).inspect(|job| job.fail(loss))
            });
            log.handle(from, message);
            failed
        });
        self.acknowledged.notify_all();
    }

    fn connected(&self, peer: NodeId, open: &mut dyn FnMut() -> bool) {
        self.change(|log| open().then(|| log.link_was_reset(peer)));
    }
}

/// The pages of a write that go to one node.
struct Selection {
    entry: Arc<Entry<Part>>,
    pages: Vec<usize>,
}

impl PageSource for Selection {
    fn page(&self, index: usize) -> &[u8] {
        self.run(index, 1)
    }

    fn run(&self, first: usize, limit: usize) -> &[u8] {
        // The indexes ascend, so a run is adjacent exactly as far as its last page is.
        let (start, rest) = (self.pages[first], &self.pages[first..first + limit]);
        let is_adjacent = |length: usize| rest[length - 1] == start + length - 1;
        let length = if is_adjacent(limit) {
            limit
        } else {
            (2..=limit).take_while(|&length| is_adjacent(length)).count() + 1
        };
        self.entry.data.as_ref().expect("a write has data").run(start, length)
    }
}
