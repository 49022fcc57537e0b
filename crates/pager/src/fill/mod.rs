//! Serves faults.

mod install;
mod load;
mod plan;

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use plan::{Fill, Plan};
use sk_memory_client::Reader;
use sk_sys::buffer::PageBuffer;
use sk_sys::userfaultfd::Fault;

use crate::KillReason;
use crate::job::Job;
use crate::process::Process;
use crate::state::{ForkState, Operation, Waiter};
use crate::table::{Entry, PAGE, Page, addresses_of};

/// Fills of up to this many pages need no buffer from the job's pool.
const SMALL_FILL: u64 = 16;

/// One thread's means of serving faults.
pub struct Filler<'a> {
    job: &'a Job,
    reader: &'a mut Reader,
    small: PageBuffer,
}

impl<'a> Filler<'a> {
    pub fn new(job: &'a Job, reader: &'a mut Reader) -> Self {
        Self { job, reader, small: PageBuffer::new((SMALL_FILL * PAGE) as usize) }
    }

    /// `alone` says that the caller holds [`Process::forking`] exclusively.
    pub fn serve(&mut self, process: &Arc<Process>, fault: Fault, alone: bool) {
        let waiter = Waiter { process: process.clone(), page: fault.address / PAGE, since: Instant::now() };
        let mut state = self.job.state.lock();
        match plan::for_fault(&mut state, &waiter, fault.protected, alone) {
            Plan::Fill(fill) => {
                self.job.settle(state);
                self.fill(fill, waiter);
            }
            Plan::Unprotect(operation) => {
                self.job.settle(state);
                self.unprotect(&operation, waiter);
            }
            Plan::Wait => state.space(process.id).0.waiting.push(waiter),
            Plan::WaitForRoom => {
                state.waiting_for_room.push(waiter);
                self.job.settle(state);
            }
            Plan::Wake => self.job.settle_waking(state, vec![waiter]),
            Plan::Ignore => {}
            Plan::Vanished => {
                drop(state);
                let address = fault.address;
                self.job
                    .kill(KillReason::Supervision(format!("its page at {address:#x} was dropped unseen")));
            }
        }
    }

    fn fill(&mut self, mut fill: Fill, waiter: Waiter) {
        let process = &waiter.process;
        let mut buffer = fill.buffer.take();
        let space = buffer.as_deref_mut().unwrap_or(&mut self.small);
        let loaded = load::load(self.job, self.reader, process.id, &fill, space);
        let missing = match &loaded {
            Ok((contents, _)) => install::install(process, &fill.pages, contents),
            Err(_) => fill.pages.clone(),
        };
        let fetched = loaded.map(|(_, fetched)| fetched).map_err(|reason| self.job.kill(reason));

        let mut state = self.job.state.lock();
        state.statistics.misses += u64::from(fetched.is_ok_and(|pages| pages > 0));
        state.statistics.fetched_pages += fetched.unwrap_or(0);
        if buffer.is_some() {
            state.fill_buffers.take_back(buffer);
        }
        let (space, ledger) = state.space(process.id);
        space.table.update(&fill.pages, ledger, |entry| entry.without(Entry::BUSY));
        space.table.update(&missing, ledger, |entry| entry.without(Entry::RESIDENCY));
        if !missing.contains(&waiter.page) {
            state.statistics.record_stall(waiter.since.elapsed());
            self.job.finish(state, process.id, &fill.operation);
        } else {
            self.retry_later(state, &fill.operation, waiter);
        }
    }

    fn unprotect(&self, operation: &Operation, waiter: Waiter) {
        let unprotect = |pages: &Range<Page>| waiter.process.uffd.unprotect(addresses_of(pages));
        let result = unprotect(&operation.pages).or_else(|_| unprotect(&(waiter.page..waiter.page + 1)));
        let mut state = self.job.state.lock();
        if result.is_ok() {
            state.statistics.record_stall(waiter.since.elapsed());
            self.job.finish(state, waiter.process.id, operation);
        } else {
            self.retry_later(state, operation, waiter);
        }
    }

    /// The kernel refuses us while it has an event to report, and it reports faults first. So a thread that is
    /// woken before the fork or the change has ended could keep the event from ever being read.
    fn retry_later(
        &self,
        mut state: parking_lot::MutexGuard<crate::state::JobState>,
        operation: &Operation,
        waiter: Waiter,
    ) {
        let space = state.space(waiter.process.id).0;
        let mut waiters = space.end(operation);
        waiters.push(waiter);
        if space.change.is_some() || space.fork == ForkState::UnderWay || self.job.is_killed() {
            space.waiting.append(&mut waiters);
        }
        self.job.progress.notify_all();
        self.job.settle_waking(state, waiters);
    }
}
