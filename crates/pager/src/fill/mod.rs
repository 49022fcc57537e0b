//! Serves faults, and fetches ahead of them.
//!
//! A fill goes through the modules in this order: `plan` and `claim` under the job's lock, `load` and `install` (or
//! `staging`, for a huge page) without it, and `finish` under it again. `deliver` drives those after the claim.

mod claim;
mod deliver;
mod finish;
mod install;
mod landing;
mod load;
mod loan;
mod plan;
mod scouting;
mod staging;
mod unprotect;

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use claim::Fill;
use finish::{end, refuse_if_pinned};
pub use landing::land_parked;
use loan::Loan;
use parking_lot::MutexGuard;
pub use plan::Hint;
use plan::Plan;
pub use scouting::{Errands, FaultLogs, Scouts, expedition};
use sk_memory_client::Reader;
use sk_sys::buffer::PageBuffer;
use sk_sys::fault_log::Registers;
use sk_sys::userfaultfd::Fault;
pub use staging::Staging;

use crate::KillReason;
use crate::job::Job;
use crate::process::Process;
use crate::rescue::kill_if_being_copied;
use crate::state::{JobState, Operation, Waiter};
use crate::table::{PAGE, Page, addresses_of};

/// Fills of up to this many pages need no buffer from the job's pool.
const SMALL_FILL: u64 = 32;

/// One thread's means of filling pages.
pub struct Filler<'a> {
    job: &'a Job,
    reader: &'a mut Reader,
    small: PageBuffer,
    /// Pages that are in place, and whose threads have yet to be woken.
    served: Option<(Arc<Process>, Range<Page>)>,
    last_thread: u32,
    outing: Option<(scouting::Outing, Waiter)>,
}

impl<'a> Filler<'a> {
    pub fn new(job: &'a Job, reader: &'a mut Reader) -> Self {
        Self {
            job,
            reader,
            small: PageBuffer::new((SMALL_FILL * PAGE) as usize),
            served: None,
            last_thread: 0,
            outing: None,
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
            Plan::Fill(fill) => self.serve_miss(state, process, fill, waiter, registers),
            Plan::Land(parked) => self.land(state, process, parked, Some(waiter)),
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

    fn serve_miss(
        &mut self,
        mut state: MutexGuard<JobState>,
        process: &Arc<Process>,
        mut fill: Fill,
        waiter: Waiter,
        registers: Option<Registers>,
    ) {
        fill.loan = Loan::seek(&mut state, process.id, &fill);
        let outing = scouting::plan(&mut state, &waiter, &fill, registers);
        let misses = state.statistics.misses;
        self.job.settle(state);
        self.outing = outing.map(|outing| (outing, waiter.clone()));
        self.fill(process, fill, Some(Waiter { stays_asleep: self.has_outing(), ..waiter }));
        scouting::start_logs_after(self.job, misses);
    }

    fn unprotect(&self, operation: &Operation, waiter: Waiter) {
        let process = waiter.process.clone();
        let unprotect = |pages: &Range<Page>| process.uffd.unprotect(addresses_of(pages));
        let page = waiter.page;
        let failed = unprotect(&operation.pages).or_else(|_| unprotect(&(page..page + 1))).is_err();
        end(self.job, self.job.lock_urgently(), &process, operation, Some(waiter), failed);
    }
}
