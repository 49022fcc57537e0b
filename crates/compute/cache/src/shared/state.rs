//! All that the lock of a job's shared objects guards, and their space's side of [`Process`].

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use sk_protocol::page::PAGE_BYTES;

use super::copies::{ZEROS, copy_of};
use super::holdings::Holdings;
use super::invalidations::Run;
use super::object::Object;
use super::request::{Obstacle, Request};
use crate::budget::Budget;
use crate::cache::Prefetch;
use crate::host::{Host, Purpose, SpinLock};
use crate::miss::Fault;
use crate::process::{Frame, Piece, Process, Slot, Stop, Stopped};
use crate::table::{Page, runs};

#[derive(Default)]
pub(super) struct State {
    pub held: Holdings,
    /// The kernel bounds these: one for each thread, and a few write-backs.
    pub waiting: Vec<(Obstacle, Request)>,
    pub ready: VecDeque<Request>,
    pub faults: VecDeque<Fault>,
    pub prefetches: VecDeque<Prefetch>,
    /// A space has one change at a time.
    pub is_discarding: bool,
    /// Where saving goes on from.
    pub hand: Page,
    pub objects: u32,
    pub removed: Vec<Object>,
}

impl State {
    /// Has the requests try again that wait for some obstacles. Says whether there were any.
    pub fn release(&mut self, is_gone: impl Fn(&Obstacle) -> bool) -> bool {
        let before = self.ready.len();
        self.ready.extend(self.waiting.extract_if(.., |(it, _)| is_gone(it)).map(|(_, request)| request));
        self.ready.len() > before
    }

    /// The run that the kernel is to drop next. No request that an eviction may have to wait for waits for room any longer.
    pub fn begin_invalidation(&mut self, purpose: Purpose) -> Option<Run> {
        let run = self.held.invalidations.current(purpose)?.clone();
        let is_in_the_way = |(obstacle, request): &mut (Obstacle, Request)| {
            let may_lack_room = obstacle.page().is_some() && !request.asker.is_urgent;
            purpose == Purpose::Eviction && may_lack_room && request.may_hold_up(&run)
        };
        for (_, mut request) in self.waiting.extract_if(.., is_in_the_way) {
            request.asker.is_urgent = true;
            self.ready.push_back(request);
        }
        Some(run)
    }

    pub fn wake(&mut self, pages: &Range<Page>) -> bool {
        self.release(|obstacle| obstacle.page().is_some_and(|page| pages.contains(&page)))
    }
}

/// A shard may be locked under this lock, but nobody may be resumed: that takes it again.
pub(super) struct Guarded {
    state: SpinLock<State>,
    host: Arc<dyn Host>,
    budget: Arc<Budget>,
    /// What the state came to, for those who look often.
    pub has_ready: AtomicBool,
    pub has_waiting: AtomicBool,
    pub has_prefetches: AtomicBool,
    pub has_surplus: AtomicBool,
    /// The cache has this too, and calls for work while it is set.
    pub must_save: Arc<AtomicBool>,
}

impl Guarded {
    pub fn new(host: Arc<dyn Host>, budget: Arc<Budget>, must_save: Arc<AtomicBool>) -> Self {
        let (state, has_ready, has_waiting, has_prefetches, has_surplus) = Default::default();
        Self { state, host, budget, has_ready, has_waiting, has_prefetches, has_surplus, must_save }
    }

    pub fn with<T>(&self, work: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock_or_sleep(&*self.host);
        let result = work(&mut state);
        state.held.copies.charge(&self.budget);
        state.held.invalidations.charge(&self.budget);
        if state.held.copies.take_surplus(&self.budget) {
            self.has_surplus.store(true, SeqCst);
        }
        let is_full = || state.waiting.iter().any(|(obstacle, _)| *obstacle == Obstacle::DirtyPages);
        let must_save = state.held.copies.is_due_for_saving(&self.budget)
            || (state.held.copies.has_dirty_pages() && is_full());
        for (flag, value) in [
            (&self.has_ready, !state.ready.is_empty() || !state.faults.is_empty()),
            (&self.has_waiting, !state.waiting.is_empty()),
            (&self.has_prefetches, !state.prefetches.is_empty()),
            (&*self.must_save, must_save),
        ] {
            // Threads that spin watch these, so they are written only when they change.
            if flag.load(SeqCst) != value {
                flag.store(value, SeqCst);
            }
        }
        result
    }

    /// Says whether the piece had anything but zeros. The kernel has to ask for those anyway, and then they cost nothing.
    fn keep(&self, piece: &Piece) -> bool {
        // A page of zeros is never stored, so a piece has only those or none.
        if piece.contents[..PAGE_BYTES] == ZEROS {
            return false;
        }
        let copies: Vec<_> = (piece.first..).zip(piece.contents.chunks(PAGE_BYTES).map(copy_of)).collect();
        self.with(|state| {
            copies.into_iter().for_each(|(page, copy)| state.held.copies.add_fetched(page, copy))
        });
        true
    }
}

/// We cannot put a page in the kernel's cache: only answer when it asks. So fills end in copies of our own. The space neither
/// forks nor has its pages read to evict them, so the rest is never asked of it.
impl Process for Guarded {
    fn install(&self, piece: &Piece) -> Result<(), Stopped> {
        if self.keep(piece) { Ok(()) } else { Err(Stopped { pages: 0, why: Stop::Refused }) }
    }

    /// A request for a lost page is never answered, or the program would see an error before it is killed.
    fn poison(&self, _: Page) -> io::Result<()> {
        Ok(())
    }

    fn wake(&self, pages: &Range<Page>) {
        if self.with(|state| state.wake(pages)) {
            self.host.has_requests();
        }
    }

    fn drop_pages(&self, victims: &[Range<Page>]) -> io::Result<Vec<Range<Page>>> {
        self.with(|state| {
            let pages = victims.iter().cloned().flatten();
            let in_kernel = runs(pages.filter(|&page| !state.held.copies.drop_fetched(page)));
            for (object, indexes) in in_kernel.into_iter().flat_map(Object::within) {
                state.held.invalidations.push(Purpose::Eviction, Run { object, indexes });
            }
        });
        self.host.has_invalidations(Purpose::Eviction);
        Ok(Vec::new())
    }

    /// The pages stay busy until a request comes for one, which tells their stream how far it has come.
    fn stage(&self, pieces: &[Piece], _: bool) -> Option<Slot> {
        (pieces.iter().filter(|piece| self.keep(piece)).count() > 0).then_some(Slot(0))
    }

    /// Landing finds out which pages were not kept.
    fn stage_more(&self, _: Slot, pieces: &[Piece]) -> bool {
        pieces.iter().for_each(|piece| _ = self.keep(piece));
        true
    }

    fn unstage(&self, slot: Slot, region: &Range<Page>) -> Vec<Page> {
        self.land(slot, region)
    }

    fn land(&self, _: Slot, region: &Range<Page>) -> Vec<Page> {
        self.with(|state| region.clone().filter(|&page| !state.held.copies.is_fetched(page)).collect())
    }

    fn peek(&self, _: u64, _: &mut [u8]) -> bool {
        false
    }

    fn protect(&self, _: &Range<Page>) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn unprotect(&self, _: &Range<Page>) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn read(&self, _: &[Range<Page>], _: &mut [u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn frames(&self, _: &Range<Page>) -> io::Result<Vec<Option<Frame>>> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
