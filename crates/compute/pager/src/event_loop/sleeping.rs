//! An event loop that sleeps until a fault, an answer or some work comes.

use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use sk_cache::reclaim::Reclaimer;

use super::EventLoop;
use crate::lanes;

/// Sleeping and being woken costs about this much, so a nearer answer is worth spinning for.
const SPIN: Duration = Duration::from_micros(60);
/// Work that could not be done is tried again after this long, in case nobody says when it can.
const RETRY: Duration = Duration::from_millis(5);

impl EventLoop {
    pub(super) fn sleep_and_serve(&mut self) {
        let all = self.all.clone();
        let (job, signals) = (&all.job, &all.job.signals);
        signals.answer_doorbell();
        let has_worked = self.receive() | self.work_in_background();
        let is_behind = job.reclaimer.is_due(&job.cache) || job.cache.has_prefetches();
        let timeout = if has_worked {
            Some(Duration::ZERO)
        } else if !all.lanes.is_idle(self.index) {
            all.lanes.sleep(self.index, RETRY);
            Some(Duration::ZERO)
        } else {
            is_behind.then_some(RETRY)
        };
        // Until another loop has made room, a crowd's faults are best left in the kernel's queue.
        if signals.crowds.load(SeqCst) > 0 && job.cache.is_short_of_room() && !has_worked {
            std::thread::sleep(SPIN);
        }
        let served = self.serve_reported(timeout);
        self.run_ahead_and_wake();
        if served > 0 && signals.crowds.load(SeqCst) == 0 && all.watchdog.count_faults(served) {
            all.watchdog.call(&all);
        }
    }

    pub(super) fn run_ahead_and_wake(&mut self) {
        if let Some(plan) = self.take_due_plan() {
            self.with_runahead(|context| plan.carry_out(context));
        } else if self.all.lanes.is_idle(self.index) {
            self.faults.plan = None;
        }
        self.wake_ready();
    }

    /// Says whether a fill was completed.
    pub(super) fn receive(&mut self) -> bool {
        let (began, mut has_completed) = (Instant::now(), false);
        while !self.all.lanes.is_idle(self.index) && !has_completed && began.elapsed() < SPIN {
            has_completed = self.with_lane(|lane| lane.poll(Instant::now()));
        }
        self.run_ahead_and_wake();
        has_completed
    }

    fn work_in_background(&mut self) -> bool {
        let all = self.all.clone();
        if all.job.cache.has_prefetches() && self.with_lane(lanes::prefetch) {
            self.run_ahead_and_wake();
            return true;
        }
        // A fetch must not wait for an eviction, and one loop must be left to read what an eviction may wait for.
        let is_due = all.job.reclaimer.is_due(&all.job.cache);
        if !all.lanes.is_idle(self.index) || !(is_due || all.runahead.has_work()) {
            return false;
        }
        let is_allowed = all.evicting.fetch_add(1, SeqCst) + 1 < *all.started.lock();
        let has_worked = is_allowed
            && ((is_due && all.reclaim(Reclaimer::step)) || self.with_runahead(|context| context.help()));
        all.evicting.fetch_sub(1, SeqCst);
        has_worked
    }
}
