//! One job's changes to its address spaces.

use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use sk_memory_link::PageSource;
use sk_protocol::checkpoints::Generation;
use sk_protocol::ids::AttemptId;
use sk_protocol::memory::{Edit, MAX_MAPPINGS, MAX_PAGES};
use sk_protocol::page::{DigestKey, Mapping, PageNumber, PageVersion, SpaceId};
use sk_protocol::placement::GroupId;

use super::Shared;
use crate::MemoryLost;
use crate::log::Inheritance;

/// A write waits while this many of its job's pages are unacknowledged.
const WINDOW_PAGES: usize = 16384;
/// A head passes a change on only when it has all of it. With parts of this size the next node works meanwhile, and the
/// pages are still in the head's CPU cache.
const PART_PAGES: usize = 128;
/// A thread looks for acknowledgements no more often, since every look takes cache lines from the other CPUs.
const POLL_INTERVAL: Duration = Duration::from_micros(20);
/// Other changes never wait, so a job that makes this many while its nodes are away is given up.
const MAX_UNACKNOWLEDGED: usize = 1 << 22;

pub struct WriteBatch {
    /// All of these get the pages, and share their frames.
    pub spaces: Vec<SpaceId>,
    /// In ascending order.
    pub pages: Vec<PageVersion>,
    pub data: Arc<dyn PageSource>,
}

/// Runs on the client's own thread or in [`JobPages::poll_writes`], and must not wait for a write or a flush.
pub type Done = Box<dyn FnOnce(Result<(), MemoryLost>) + Send>;

type Tell = Box<dyn FnOnce(MemoryLost) + Send>;

/// Changes take effect in the order of the calls. Only `write` and `flush` may block.
#[derive(Clone)]
pub struct JobPages(pub(crate) Arc<Job>);

/// The alignment keeps its fields off the cache line of its reference count.
#[repr(align(128))]
pub(crate) struct Job {
    client: Arc<Shared>,
    pub attempt: AttemptId,
    pub digest_key: DigestKey,
    pub reservation_bytes: AtomicU64,
    pub failure: OnceLock<MemoryLost>,
    on_failure: Mutex<Option<Tell>>,
    pages_in_flight: Mutex<usize>,
    window_opened: Condvar,
    writes_in_flight: AtomicUsize,
}

impl Job {
    pub fn fail(&self, failure: MemoryLost) {
        let failure = self.failure.get_or_init(|| failure).clone();
        if let Some(tell) = self.on_failure.lock().take() {
            let _ = self.client.callbacks.send(Box::new(|| tell(failure)));
        }
    }

    fn outcome(&self) -> Result<(), MemoryLost> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    fn record(&self, edit: Edit, data: Option<Part>) {
        if !matches!(edit, Edit::Close) {
            self.client.worker.start();
        }
        self.client.change(|log| {
            log.record(self.attempt, edit, data);
            if log.unacknowledged(self.attempt) > MAX_UNACKNOWLEDGED {
                self.fail(MemoryLost::Backlog);
                log.record(self.attempt, Edit::Close, None);
            }
        });
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        self.record(Edit::Close, None);
        self.client.jobs.lock().remove(&self.attempt);
    }
}

impl JobPages {
    pub(crate) fn new(
        client: Arc<Shared>,
        attempt: AttemptId,
        digest_key: DigestKey,
        reservation_bytes: u64,
    ) -> Self {
        let job = Arc::new(Job {
            client,
            attempt,
            digest_key,
            reservation_bytes: reservation_bytes.into(),
            failure: OnceLock::new(),
            on_failure: Mutex::default(),
            pages_in_flight: Mutex::new(0),
            window_opened: Condvar::new(),
            writes_in_flight: AtomicUsize::new(0),
        });
        job.client.jobs.lock().insert(attempt, Arc::downgrade(&job));
        Self(job)
    }

    pub fn set_reservation(&self, bytes: u64) {
        self.0.reservation_bytes.store(bytes, Relaxed);
        self.0.client.change(|log| log.set_reservation(self.0.attempt, bytes));
    }

    /// A job can fail while none of its calls is under way. Call this before any of them; `tell` runs as [`Done`] does.
    pub fn on_failure(&self, tell: impl FnOnce(MemoryLost) + Send + 'static) {
        *self.0.on_failure.lock() = Some(Box::new(tell));
    }

    /// Calls `done` once two nodes hold the pages, or the job is closed. The data has been dropped by then.
    pub fn write(&self, WriteBatch { spaces, pages, data }: WriteBatch, done: Done) {
        let mut in_flight = self.0.pages_in_flight.lock();
        self.0.window_opened.wait_while(&mut in_flight, |pages| *pages >= WINDOW_PAGES);
        *in_flight += pages.len();
        drop(in_flight);
        self.0.writes_in_flight.fetch_add(1, Relaxed);

        let batch = Arc::new(Batch(Some(InFlight {
            job: self.0.clone(),
            pages: pages.len(),
            data,
            done: done.into(),
        })));
        let mut first = 0;
        while first < pages.len() {
            let pages = first_change(&pages[first..]);
            let edit = Edit::Write { spaces: spaces.clone(), pages: pages.to_vec() };
            self.0.record(edit, Some(Part { batch: batch.clone(), first }));
            first += pages.len();
        }
    }

    /// Takes the acknowledgements that have come, runs the [`Done`]s that are then due, and says whether there was anything.
    ///
    /// Nobody has to call it. While somebody does, the client's own thread is not woken, and looks only every few milliseconds.
    pub fn poll_writes(&self) -> bool {
        if self.0.writes_in_flight.load(Relaxed) == 0 {
            return false;
        }
        thread_local!(static NEXT_POLL: Cell<Option<Instant>> = const { Cell::new(None) });
        let now = Instant::now();
        if NEXT_POLL.get().is_some_and(|next| now < next) {
            return false;
        }
        NEXT_POLL.set(Some(now + POLL_INTERVAL));
        let timer = sk_time_budget::time!("write back: acknowledgements");
        let has_worked = self.0.client.standby.poll();
        if !has_worked {
            timer.cancel();
        }
        has_worked
    }

    /// Has the client's own thread take acknowledgements at once again, until the next [`Self::poll_writes`].
    pub fn stop_polling_writes(&self) {
        self.0.client.standby.recall();
    }

    /// Gives the new space `child` the pages and the layout that `parent` has now.
    pub fn fork(&self, parent: SpaceId, child: SpaceId) {
        self.0.record(Edit::Fork { parent, child }, None);
    }

    /// For a job that is frozen and flushed. Gives nothing if it has been closed.
    pub fn inheritance(&self) -> Option<Inheritance> {
        self.0.client.log.lock().inheritance(self.0.attempt)
    }

    /// Gives a job that has made no change yet the spaces of its last stay, or of a checkpoint. Read none before a flush.
    pub fn inherit(&self, inheritance: Inheritance, checkpoint: Option<Generation>) {
        self.0.client.worker.start();
        self.0.client.change(|log| log.inherit(self.0.attempt, inheritance, checkpoint));
    }

    /// Gives a checkpoint a copy of every space as it is now. It has both its copies after the next flush.
    pub fn keep(&self, generation: Generation) {
        self.0.record(Edit::Keep(generation), None);
    }

    pub fn forget_checkpoints(&self, except: Option<Generation>) {
        self.0.record(Edit::Forget { except }, None);
    }

    pub fn discard(&self, space: SpaceId, pages: Range<PageNumber>) {
        self.0.record(Edit::Discard { space, pages }, None);
    }

    pub fn set_layout(&self, space: SpaceId, layout: Vec<Mapping>) {
        if layout.len() > MAX_MAPPINGS {
            self.0.fail(MemoryLost::TooManyMappings);
            return self.close();
        }
        self.0.record(Edit::SetLayout { space, layout: layout.into() }, None);
    }

    pub fn drop_space(&self, space: SpaceId) {
        self.0.record(Edit::DropSpace { space }, None);
    }

    /// Waits until every earlier change has all its copies.
    pub fn flush(&self) -> Result<(), MemoryLost> {
        let Job { client, attempt, .. } = &*self.0;
        self.stop_polling_writes();
        let mut log = client.log.lock();
        let mark = log.mark(*attempt);
        client.acknowledged.wait_while(&mut log, |log| !log.has_passed(*attempt, &mark));
        self.0.outcome()
    }

    /// In a process that serves one job: the groups that have been sent anything, in order.
    pub fn used_groups(&self) -> Vec<GroupId> {
        self.0.client.log.lock().used_groups()
    }

    /// Gives up the changes that still wait, and ignores later ones. A monitor's client also frees the job's memory.
    pub fn close(&self) {
        self.0.record(Edit::Close, None);
        self.0.client.acknowledged.notify_all();
    }
}

/// A region's pages all go down one chain, so a change ends with the first region that has a full part.
fn first_change(pages: &[PageVersion]) -> &[PageVersion] {
    let pages = &pages[..pages.len().min(MAX_PAGES)];
    let is_full = |run: &[PageVersion]| run[0].number.region() == run[run.len() - 1].number.region();
    // A small remainder is not worth a change of its own.
    pages
        .windows(PART_PAGES + PART_PAGES / 2)
        .position(is_full)
        .map_or(pages, |start| &pages[..start + PART_PAGES])
}

/// As much of a batch as fits in one change.
pub(crate) struct Part {
    batch: Arc<Batch>,
    first: usize,
}

impl Part {
    pub fn run(&self, first: usize, limit: usize) -> &[u8] {
        self.batch.0.as_ref().expect("only dropping takes it").data.run(self.first + first, limit)
    }
}

/// A write is done when neither the log nor any socket's queue refers to it.
struct Batch(Option<InFlight>);

struct InFlight {
    job: Arc<Job>,
    pages: usize,
    data: Arc<dyn PageSource>,
    done: Mutex<Done>,
}

impl Drop for Batch {
    fn drop(&mut self) {
        let Some(InFlight { job, pages, data, done }) = self.0.take() else { return };
        let callbacks = job.client.callbacks.clone();
        let _ = callbacks.send(Box::new(move || {
            drop(data);
            job.writes_in_flight.fetch_sub(1, Relaxed);
            *job.pages_in_flight.lock() -= pages;
            job.window_opened.notify_all();
            done.into_inner()(job.outcome());
        }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dense_write_is_cut_into_parts_and_a_scattered_one_only_at_the_limit() {
        let length = |count, stride| {
            let page = |index| PageVersion { number: PageNumber(index * stride), digest: Default::default() };
            first_change(&Vec::from_iter((0..count).map(page))).len()
        };
        assert_eq!([length(512u64, 1u64), length(150, 1), length(600, 8)], [PART_PAGES, 150, MAX_PAGES]);
    }
}
