//! The supervisor's handle to one address space. Each call does what `sk_cache::control` asks, and waits where it must.

use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_cache::control::{self, change, fork};
use sk_cache::table::{ALL_PAGES, Entry, Inheritance, Origin, PAGE, Page, addresses_of, pages_of};
use sk_cache::{Cache, sharing};
use sk_protocol::page::SpaceId;
use sk_sys::agent::Agent;

use crate::Gauge;
use crate::event_loop::EventLoops;
use crate::fork_delay::ForkDelay;
use crate::job::Paged;

/// Nothing is evicted during a fork, so each lets eviction catch up first. But that may be waiting for the supervisor.
const ROOM_TIMEOUT: Duration = Duration::from_millis(20);

/// Dropping the last clone closes the space.
#[derive(Clone)]
pub struct Space(Arc<Handle>);

struct Handle {
    loops: Arc<EventLoops>,
    paged: Paged,
    fork_delay: Mutex<ForkDelay>,
}

/// Keeps a range's cached pages from being evicted.
pub struct Pin {
    space: Space,
    pages: Range<Page>,
}

/// While this lives, nothing is filled or evicted in its ranges, and faults at unknown addresses wait.
///
/// Take it before the kernel runs the call, tell it what the call did, and then drop it.
pub struct Change(Space);

/// While this lives and the child is unborn, the parent evicts nothing and fills one page at a time.
pub struct Fork(Option<Space>);

impl Space {
    pub(crate) fn new(loops: Arc<EventLoops>, paged: Paged) -> Self {
        Self(Arc::new(Handle { loops, paged, fork_delay: Mutex::default() }))
    }

    pub fn id(&self) -> SpaceId {
        self.0.paged.space.id
    }

    pub fn userfaultfd(&self) -> BorrowedFd<'_> {
        self.0.paged.process.uffd.as_fd()
    }

    pub fn gauge(&self) -> Gauge {
        Gauge { job: self.0.loops.job.clone(), space: self.id() }
    }

    /// Whether any of its pages has a version on the memory nodes, or on its way there.
    pub fn has_stored_pages(&self) -> bool {
        control::has_stored_pages(self.cache(), self.id())
    }

    /// The parts of `range` that it pages. They include what stacks have grown into, which takes no call.
    pub fn paged_within(&self, range: &Range<u64>) -> Vec<Range<u64>> {
        control::paged_within(self.cache(), self.id(), &pages_of(range)).iter().map(addresses_of).collect()
    }

    /// Whether the page at `address` is in the cache, or has a version on the memory nodes.
    pub fn has_contents(&self, address: u64) -> bool {
        self.cache().entry(self.id(), address / PAGE).has(Entry::CACHED | Entry::BUSY | Entry::STORED)
    }

    /// The addresses of the pages that have been made to fail every access since the last call.
    pub fn take_poisoned(&self) -> Vec<u64> {
        self.0.paged.process.past_end.lock().poisoned.drain(..).map(|page| page * PAGE).collect()
    }

    pub fn has_poison(&self) -> bool {
        !self.0.paged.process.past_end.lock().poisoned.is_empty()
    }

    /// Whether an access beyond the end of a file is waiting for [`Self::note_watch`].
    pub fn needs_watch(&self) -> bool {
        self.0.paged.process.past_end.lock().needs_watch()
    }

    /// Until then, each thread of the space stops before it returns from a call.
    pub fn note_watch(&self, until: std::time::Instant) {
        self.0.paged.process.past_end.lock().note_watch(until);
    }

    /// Unmaps the agent's staging area, so that the space gets no more huge pages. No [`Change`] may be under way.
    pub fn give_up_staging(&self) -> io::Result<()> {
        let _no_fills = self.change(std::slice::from_ref(&(0..u64::MAX)));
        self.0.paged.process.inside()?.give_up_staging()
    }

    /// Stops evictions from `range`. It fetches nothing: touch the pages afterwards to bring them in.
    pub fn pin(&self, range: Range<u64>) -> Pin {
        let pages = pages_of(&range);
        control::pin(self.cache(), self.id(), &pages);
        self.0.wait_until(|| !control::is_being_protected(self.cache(), self.id(), &pages));
        Pin { space: self.clone(), pages }
    }

    /// Waits for the fills and evictions in `ranges`. A space has one change at a time.
    pub fn change(&self, ranges: &[Range<u64>]) -> Change {
        let ranges = change::begin(self.cache(), self.id(), ranges.iter().map(pages_of).collect());
        self.0.wait_for_readers();
        self.0.wait_for_quiet(&ranges);
        Change(self.clone())
    }

    /// Whether a `fork` had better wait for one of this space's children to end. It says no after half a second at the latest.
    pub fn delays_fork(&self) -> bool {
        self.0.fork_delay.lock().goes_on(Instant::now(), || fork::crowding(self.cache(), self.id()))
    }

    /// Call this before the kernel runs a `fork`. A space has one fork at a time.
    pub fn begin_fork(&self) -> Fork {
        self.0.fork_delay.lock().note_fork(Instant::now());
        self.0.loops.job.wait_for_room(ROOM_TIMEOUT);
        fork::begin(self.cache(), self.id());
        self.0.wait_for_quiet(&[ALL_PAGES]);
        self.0.loops.meter.start_if_it_pays(&self.0.loops.job);
        fork::prepare(self.cache(), self.id());
        Fork(Some(self.clone()))
    }

    /// Completes a forked child. Call it before the child's first instruction.
    pub fn attach(&self, agent: Agent) -> io::Result<()> {
        self.0.paged.process.attach(agent)?;
        control::attach(self.cache(), self.id());
        self.0.loops.job.reclaimer.count_shared_pages(self.cache());
        Ok(())
    }

    /// Forgets the space, here and on the memory nodes. No thread may run in it any more.
    pub fn close(&self) {
        self.0.close();
    }

    fn cache(&self) -> &Cache {
        &self.0.loops.job.cache
    }
}

impl Handle {
    fn wait_until(&self, is_done: impl FnMut() -> bool) {
        self.loops.job.signals.wait_until(Duration::MAX, is_done);
    }

    fn wait_for_readers(&self) {
        self.wait_until(|| !control::is_being_read(&self.paged.space));
    }

    /// The caller has stopped new operations from starting there. Once the job has closed, none will end.
    fn wait_for_quiet(&self, ranges: &[Range<Page>]) -> bool {
        let (job, mut is_quiet) = (&self.loops.job, false);
        self.wait_until(|| {
            is_quiet = control::is_quiet(&job.cache, self.paged.space.id, ranges);
            is_quiet || job.signals.is_closed()
        });
        is_quiet
    }

    fn close(&self) {
        let (job, id) = (&self.loops.job, self.paged.space.id);
        if control::begin_closing(&job.cache, id) {
            self.wait_for_readers();
            if self.wait_for_quiet(&[ALL_PAGES]) {
                self.loops.housekeeping.note_parting();
                sharing::refund_copies(&job.cache, &self.paged.space);
                control::close(&job.cache, id);
            }
            job.remove(&self.paged);
        }
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.close();
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        control::unpin(self.space.cache(), self.space.id(), &self.pages);
    }
}

impl Change {
    /// `range` is now private anonymous memory. Pages that the kernel already has there are kept.
    pub fn mapped(&mut self, range: Range<u64>, origin: Origin) -> io::Result<()> {
        let pages = pages_of(&range);
        self.unmapped(range);
        if !pages.is_empty() {
            let process = &self.0.0.paged.process;
            process.uffd.register(addresses_of(&pages))?;
            let resident: Vec<Page> = process
                .inside()?
                .pagemap
                .populated(addresses_of(&pages))?
                .iter()
                .flat_map(pages_of)
                .collect();
            change::mapped(self.0.cache(), self.0.id(), pages, origin, &resident);
        }
        Ok(())
    }

    pub fn unmapped(&mut self, range: Range<u64>) {
        change::unmapped(self.0.cache(), self.0.id(), &self.include(&range));
    }

    /// The kernel dropped the pages of `range`, so they read as their origin again.
    pub fn discarded(&mut self, range: Range<u64>) {
        change::discarded(self.0.cache(), self.0.id(), &self.include(&range));
    }

    /// `from` now starts at `to`, in place of whatever was there.
    pub fn moved(&mut self, from: Range<u64>, to: u64) {
        if from.start != to {
            self.unmapped(to..to + (from.end - from.start));
            change::moved(self.0.cache(), self.0.id(), &self.include(&from), to / PAGE);
        }
    }

    /// Whether the page at `address` has no place in the cache, so that the kernel holds nothing of value there.
    pub fn is_absent(&self, address: u64) -> bool {
        !self.0.cache().entry(self.0.id(), address / PAGE).has(Entry::CACHED)
    }

    pub fn set_inheritance(&mut self, range: Range<u64>, inheritance: Inheritance) {
        change::set_inheritance(self.0.cache(), self.0.id(), &pages_of(&range), inheritance);
    }

    fn include(&self, range: &Range<u64>) -> Range<Page> {
        let pages = pages_of(range);
        change::include(self.0.cache(), self.0.id(), &pages);
        self.0.0.wait_for_quiet(std::slice::from_ref(&pages));
        pages
    }
}

impl Drop for Change {
    fn drop(&mut self) {
        change::end(self.0.cache(), self.0.id());
    }
}

impl Fork {
    /// The child's space, if the kernel got as far as copying the parent's.
    pub fn finish(mut self) -> Option<Space> {
        self.end()
    }

    fn end(&mut self) -> Option<Space> {
        let parent = self.0.take()?;
        let child = fork::end(parent.cache(), &parent.0.paged.space)?;
        Some(Space::new(
            parent.0.loops.clone(),
            parent.0.loops.job.find(child).expect("only its handle closes it"),
        ))
    }
}

impl Drop for Fork {
    fn drop(&mut self) {
        self.end();
    }
}
