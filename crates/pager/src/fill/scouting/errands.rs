//! Fills the pages that scouts have found, many with one request.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::{Mutex, MutexGuard};
use sk_protocol::page::{PAGE_BYTES, SpaceId};

use crate::fill::claim::{Fill, claim};
use crate::fill::finish::hold_back;
use crate::fill::load::Loaded;
use crate::fill::{Filler, SMALL_FILL, install, load};
use crate::policy::replacement::Reason;
use crate::process::Process;
use crate::state::JobState;
use crate::table::{Entry, Origin, Page};

/// Pages that a thread will soon want, no more than fit a filler's own buffer.
struct Errand {
    space: SpaceId,
    pages: Vec<Page>,
}

/// Idle pollers take these. Whoever adds to them stays until none is left, so they are few.
#[derive(Default)]
pub struct Errands {
    any: AtomicBool,
    queue: Mutex<VecDeque<Errand>>,
    /// Whether an expedition has work too.
    for_expeditions: AtomicBool,
}

impl Errands {
    pub fn any(&self) -> bool {
        self.any.load(Relaxed) || self.any_for_expeditions()
    }

    pub fn any_for_expeditions(&self) -> bool {
        self.for_expeditions.load(Relaxed)
    }

    /// Idle pollers spin on this, so it is written only to change it.
    pub fn set_for_expeditions(&self, any: bool) {
        if self.any_for_expeditions() != any {
            self.for_expeditions.store(any, Relaxed);
        }
    }

    /// Keeps off the job's lock for a moment, or until an expedition has work.
    pub(super) fn await_change(&self) {
        std::thread::yield_now();
        (0..256).take_while(|_| !self.any_for_expeditions()).for_each(|_| std::hint::spin_loop());
    }

    pub(super) fn add(&self, space: SpaceId, pages: &[Page]) {
        let mut queue = self.queue.lock();
        queue.extend(pages.chunks(SMALL_FILL as usize).map(|pages| Errand { space, pages: pages.into() }));
        self.any.store(!queue.is_empty(), Relaxed);
    }

    fn take(&self) -> Option<Errand> {
        let mut queue = self.any.load(Relaxed).then(|| self.queue.lock())?;
        self.any.store(queue.len() > 1, Relaxed);
        queue.pop_front()
    }
}

impl Filler<'_> {
    /// Runs the oldest errand, if there is one.
    pub fn run_errand(&mut self) -> bool {
        let Some(Errand { space, pages }) = self.job.errands.take() else { return false };
        self.fetch_scattered(self.job.lock_urgently(), space, pages);
        true
    }

    /// Fills those of a few pages that are still absent and have room.
    pub(super) fn fetch_scattered(
        &mut self,
        mut state: MutexGuard<JobState>,
        space: SpaceId,
        pages: Vec<Page>,
    ) {
        let claimed = claim_all(&mut state, space, pages);
        self.job.settle(state);
        claimed.inspect(|(process, fills)| self.fill_all(process, fills));
    }

    fn fill_all(&mut self, process: &Process, fills: &[Fill]) {
        let job = self.job;
        let loaded = load::load(job, self.reader, fills, &mut self.small).map_err(|reason| job.kill(reason));
        let fetched = loaded.as_ref().map_or(0, |loaded| loaded.fetched);
        let missing: Vec<Page> = match loaded {
            Ok(Loaded { contents, .. }) => {
                let install =
                    |(fill, contents): (&Fill, &[u8])| install::install(process, &fill.pages, contents);
                fills.iter().zip(contents.chunks(PAGE_BYTES)).flat_map(install).collect()
            }
            Err(()) => fills.iter().map(|fill| fill.pages[0]).collect(),
        };
        let mut state = job.lock_urgently();
        state.statistics.fetched_pages += fetched;
        let (space, ledger) = state.space(process.id);
        let mut waiters = Vec::new();
        for fill in fills {
            space.table.update(&fill.pages, ledger, |entry| entry.without(Entry::BUSY));
            waiters.extend(space.end(&fill.operation));
        }
        space.table.update(&missing, ledger, |entry| entry.without(Entry::RESIDENCY));
        if !missing.is_empty() {
            hold_back(job, space, &mut waiters);
        }
        job.progress.notify_all();
        job.settle_waking(state, waiters);
    }
}

/// Claims those pages that are still absent and have room, each by itself.
fn claim_all(state: &mut JobState, id: SpaceId, mut pages: Vec<Page>) -> Option<(Arc<Process>, Vec<Fill>)> {
    let room = state.room();
    if room < state.geometry.batch as i64 {
        state.ran_out_of_room();
    }
    let may_grow = state.may_grow_on_a_guess();
    let space = state.spaces.get(&id).filter(|space| space.takes_background_work())?;
    pages.retain(|&page| {
        let entry = space.table.entry(page);
        let is_zeros =
            || matches!(space.table.layout.at(page).map(|extent| &extent.origin), Some(Origin::Zero));
        (entry.has(Entry::STORED) || (may_grow && is_zeros()))
            && !entry.has(Entry::CACHED)
            && !space.is_changing(&(page..page + 1))
    });
    pages.truncate(room.max(0) as usize);
    pages.sort_unstable();
    pages.dedup();
    let process = space.process.clone();
    let fills: Vec<Fill> =
        pages.into_iter().map(|page| claim(state, id, vec![page], true, |_| Reason::Miss)).collect();
    (!fills.is_empty()).then_some((process, fills))
}
