//! Serves faults, and fetches ahead of them.

mod claim;
mod install;
mod load;
mod loan;
mod plan;
mod scouting;
mod staging;
mod unprotect;

use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use claim::Fill;
use loan::Loan;
use parking_lot::MutexGuard;
pub use plan::Hint;
use plan::Plan;
pub use scouting::{Errands, FaultLogs, Scouts};
use sk_memory_client::Reader;
use sk_sys::buffer::PageBuffer;
use sk_sys::userfaultfd::Fault;
use staging::Landing;
pub use staging::{Parked, Staging};

use crate::KillReason;
use crate::job::Job;
use crate::process::Process;
use crate::rescue::kill_if_being_copied;
use crate::state::{ForkState, JobState, Operation, SpaceState, Waiter};
use crate::table::{Entry, PAGE, Page, addresses_of, overlap};

/// Fills of up to this many pages need no buffer from the job's pool.
const SMALL_FILL: u64 = 32;

/// One thread's means of filling pages.
pub struct Filler<'a> {
    job: &'a Job,
    reader: &'a mut Reader,
    small: PageBuffer,
    served: Option<(Arc<Process>, Range<Page>)>,
    last_thread: u32,
    trip: Option<(scouting::Trip, Waiter)>,
}

impl<'a> Filler<'a> {
    pub fn new(job: &'a Job, reader: &'a mut Reader) -> Self {
        Self {
            job,
            reader,
            small: PageBuffer::new((SMALL_FILL * PAGE) as usize),
            served: None,
            last_thread: 0,
            trip: None,
        }
    }

    /// Serves a fault. Its thread may go on waiting until [`Filler::wake_served`].
    ///
    /// `alone` says that the caller holds [`Process::forking`] exclusively.
    pub fn serve(&mut self, process: &Arc<Process>, fault: Fault, alone: bool) {
        let registers = self.job.fault_logs.registers(fault.address / PAGE);
        let waiter = Waiter {
            process: process.clone(),
            page: fault.address / PAGE,
            thread: fault.thread,
            site: registers.map(|registers| (registers.instruction, registers.address)),
            since: Instant::now(),
            stays_asleep: false,
        };
        self.last_thread = fault.thread;
        let mut state = self.job.lock_urgently();
        if self.job.is_killed()
            && !fault.protected
            && state.spaces.get(&process.id).is_some_and(|space| refuse_if_pinned(space, waiter.page))
        {
            return;
        }
        match plan::for_fault(&mut state, &waiter, fault.protected, alone) {
            Plan::Fill(mut fill) => {
                fill.loan = Loan::seek(&mut state, process.id, &fill);
                let trip = scouting::plan(&mut state, &waiter, &fill, registers);
                let misses = state.statistics.misses;
                self.job.settle(state);
                self.trip = trip.map(|trip| (trip, waiter.clone()));
                self.fill(process, fill, Some(Waiter { stays_asleep: self.has_trip(), ..waiter }));
                scouting::start_logs_after(self.job, misses);
            }
            Plan::Land(parked) => {
                self.job.settle(state);
                self.served = Some((process.clone(), parked.operation.pages.clone()));
                land(self.job, process, parked, Some(waiter));
            }
            Plan::Unprotect(operation) => {
                self.job.settle(state);
                self.unprotect(&operation, waiter);
            }
            Plan::Wait => {
                state.space(process.id).0.waiting.push(waiter);
                self.job.settle(state);
                if !fault.protected {
                    kill_if_being_copied(self.job, process, fault.address / PAGE);
                }
            }
            Plan::WaitForRoom => {
                state.ran_out_of_room();
                state.waiting_for_room.push(waiter);
                self.job.settle(state);
            }
            Plan::WaitForTurn => {
                let displaced = state.roster.hold(waiter);
                self.job.settle_waking(state, displaced.into_iter().collect());
            }
            Plan::Wake => self.job.settle_waking(state, vec![waiter]),
            Plan::Ignore => {}
            Plan::Vanished => {
                drop(state);
                self.job.kill(KillReason::dropped_unseen(fault.address));
            }
        }
    }

    /// The thread that [`Filler::wake_served`] would wake.
    pub fn served_thread(&self) -> Option<u32> {
        self.served.as_ref().map(|_| self.last_thread)
    }

    /// Lets the thread of the last fault go on. It may take the caller's CPU, so the caller must hold nothing.
    pub fn wake_served(&mut self) {
        self.scout();
        if let Some((process, pages)) = self.served.take() {
            process.wake(&pages);
        }
    }

    /// Fetches the next region that a stream is heading for, if there is one and it has room.
    pub fn prefetch(&mut self, state: &mut MutexGuard<JobState>) -> bool {
        let Some((process, fill)) = plan::for_hint(state) else { return false };
        if crate::worker::is_needed(self.job, state) {
            self.job.work.notify_one();
        }
        MutexGuard::unlocked(state, || {
            self.fill(&process, fill, None);
            self.wake_served();
        });
        true
    }

    fn fill(&mut self, process: &Arc<Process>, mut fill: Fill, waiter: Option<Waiter>) {
        let began = Instant::now();
        let mut buffer = fill.buffer.take();
        let space = buffer.as_deref_mut().unwrap_or(&mut self.small);
        let loaded = load::load(self.job, self.reader, process.id, std::slice::from_ref(&fill), space)
            .map_err(|reason| self.job.kill(reason));
        let fetched = loaded.as_ref().map_or(0, |loaded| loaded.fetched);
        let (staged, missing) = match loaded {
            Ok(loaded) if !loaded.past_end.is_empty() => {
                let awaited = waiter.as_ref().map(|waiter| waiter.page);
                (None, install::install_within_file(process, &fill.pages, loaded, awaited))
            }
            Ok(load::Loaded { contents, .. }) => {
                let stage = |slot: &staging::Slot| {
                    slot.fill(process.inside().expect("it has slots"), (!fill.is_blank()).then_some(contents))
                };
                match fill.slot.filter(stage) {
                    Some(slot) => (Some(slot), Vec::new()),
                    None => (None, install::install(process, &fill.pages, contents)),
                }
            }
            Err(()) => (None, fill.pages.clone()),
        };

        let mut state = self.job.lock_urgently();
        fill.loan.take().into_iter().for_each(|loan| loan.end(self.job, &mut state));
        state.statistics.misses += u64::from(fetched > 0 && waiter.is_some());
        state.statistics.fetched_pages += fetched;
        match &waiter {
            _ if fetched == 0 => {}
            Some(waiter) => state.statistics.record_delay(waiter.thread, began.elapsed()),
            None => state.statistics.record_background_work(began.elapsed()),
        }
        if buffer.is_some() {
            let now = state.ledger.now;
            state.fill_buffers.take_back(buffer, now);
        }
        let (space, ledger) = state.space(process.id);
        if let Some(slot) = staged {
            let parked = Parked { operation: fill.operation, slot, since: ledger.now };
            let pages = &parked.operation.pages;
            let is_awaited =
                waiter.is_some() || space.waiting.iter().any(|waiter| pages.contains(&waiter.page));
            if !is_awaited && space.takes_background_work() && !space.is_changing(pages) {
                space.staging.parked.push(parked);
                self.job.progress.notify_all();
                return self.job.settle(state);
            }
            self.job.settle(state);
            self.served = Some((process.clone(), pages.clone()));
            return land(self.job, process, parked, waiter);
        }
        fill.slot.into_iter().for_each(|slot| space.staging.give_back(slot, false));
        if missing.len() < fill.pages.len() {
            self.served = Some((process.clone(), fill.operation.pages.clone()));
        }
        conclude(self.job, state, process, &fill.operation, &fill.pages, &missing, waiter);
    }

    fn unprotect(&self, operation: &Operation, waiter: Waiter) {
        let process = waiter.process.clone();
        let unprotect = |pages: &Range<Page>| process.uffd.unprotect(addresses_of(pages));
        let page = waiter.page;
        let failed = unprotect(&operation.pages).or_else(|_| unprotect(&(page..page + 1))).is_err();
        end(self.job, self.job.lock_urgently(), &process, operation, Some(waiter), failed);
    }
}

/// Lands the parked regions of `process` that overlap `pages`, so that others can work on them.
pub fn land_parked(
    job: &Job,
    state: &mut MutexGuard<JobState>,
    process: &Process,
    pages: &Range<Page>,
) -> bool {
    let is_wanted = |parked: &Parked| !overlap(&parked.operation.pages, pages).is_empty();
    let Some(parked) = state.spaces.get_mut(&process.id).and_then(|space| space.staging.unpark(is_wanted))
    else {
        return false;
    };
    let pages = parked.operation.pages.clone();
    MutexGuard::unlocked(state, || {
        land(job, process, parked, None);
        process.wake(&pages);
    });
    true
}

fn land(job: &Job, process: &Process, parked: Parked, waiter: Option<Waiter>) {
    let pages: Vec<Page> = parked.operation.pages.clone().collect();
    let landing = parked.slot.land(process.inside().expect("it has slots"), &parked.operation.pages);
    // The agent is dead, so the process is being killed.
    let Landing { huge, missing } =
        landing.unwrap_or_else(|_| Landing { huge: false, missing: pages.clone() });
    let mut state = job.lock_urgently();
    let (space, ledger) = state.space(process.id);
    space.staging.give_back(parked.slot, huge || !missing.is_empty());
    let now = ledger.now;
    space.table.update(&pages, ledger, |entry| entry.stamped(now));
    let region = space.table.region_mut(pages[0], ledger);
    region.refuses_huge = !missing.is_empty();
    conclude(job, state, process, &parked.operation, &pages, &missing, waiter);
}

fn conclude(
    job: &Job,
    mut state: MutexGuard<JobState>,
    process: &Process,
    operation: &Operation,
    pages: &[Page],
    missing: &[Page],
    waiter: Option<Waiter>,
) {
    let (space, ledger) = state.space(process.id);
    space.table.update(pages, ledger, |entry| entry.without(Entry::BUSY));
    space.table.update(missing, ledger, |entry| entry.without(Entry::RESIDENCY));
    let failed = waiter.as_ref().is_some_and(|waiter| missing.contains(&waiter.page));
    end(job, state, process, operation, waiter, failed);
}

fn end(
    job: &Job,
    mut state: MutexGuard<JobState>,
    process: &Process,
    operation: &Operation,
    waiter: Option<Waiter>,
    failed: bool,
) {
    let space = state.space(process.id).0;
    let mut waiters = space.end(operation);
    if failed {
        waiters.extend(waiter);
        hold_back(job, space, &mut waiters);
    } else if let Some(waiter) = waiter.filter(|waiter| !waiter.stays_asleep) {
        state.statistics.record_stall(waiter.since.elapsed());
    }
    job.progress.notify_all();
    job.settle_waking(state, waiters);
}

/// Leaves in `waiters` only those who should fault again at once, after a page did not go in.
fn hold_back(job: &Job, space: &mut SpaceState, waiters: &mut Vec<Waiter>) {
    waiters.retain(|waiter| !job.is_killed() || !refuse_if_pinned(space, waiter.page));
    // The kernel refuses us while it has an event to report, and it reports faults first. So a thread that
    // is woken before the fork or the change has ended could keep the event from ever being read.
    if space.change.is_some() || space.fork == ForkState::UnderWay || job.is_killed() {
        // The supervisor is the one who ends those, so it must try again instead.
        let may_wait =
            |waiter: &mut Waiter| job.is_killed() || !space.is_in_hand(&(waiter.page..waiter.page + 1));
        let mut parked: Vec<_> = waiters.extract_if(.., may_wait).collect();
        space.waiting.append(&mut parked);
    }
}

/// A killed job's threads wait for their pages until the signal comes. The supervisor gets no signal, and the job
/// cannot end without it, so its accesses must fail instead. Returns whether the waiter was woken.
fn refuse_if_pinned(space: &SpaceState, page: Page) -> bool {
    let pages = page..page + 1;
    space.pins.iter().any(|pin| pin.contains(&page))
        && match space.process.uffd.poison(addresses_of(&pages)).map_err(|error| error.kind()) {
            Err(ErrorKind::AlreadyExists | ErrorKind::WouldBlock) => {
                space.process.wake(&pages);
                true
            }
            outcome => outcome.is_ok(),
        }
}
