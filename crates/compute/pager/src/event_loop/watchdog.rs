//! Has the event loops poll while faults are frequent, and rescues a poller that cannot get its CPU.
//!
//! While they poll it takes no lock, since the holder might be the very poller that it has to rescue.

use std::mem::MaybeUninit;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::thread::Thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{Timespec, epoll};
use sk_cache::Host;

use super::EventLoops;
use crate::poller::Poller;
use crate::signals::{ALARM, DOORBELL, Signals};

/// Polling starts when this many faults come with no gap as long as [`QUIET`].
const BUSY_FAULTS: usize = 16;
const QUIET: Duration = Duration::from_millis(2);
/// But not before the job has had this many in all. Polling would cost a short job more CPU time than the rest of its life.
const FIRST_FAULTS: usize = 256;
/// How often the pollers are checked, and so the longest that a preempted one holds up a fault.
const INTERVAL: Duration = Duration::from_millis(1);
/// Polling ends after this many checks with no fault.
const QUIET_CHECKS: u32 = 8;
/// Or when this much more has gone wrong than right, in faults that were served in good time.
const MOST_TROUBLE: u64 = 96;
const LATE_FAULT: u64 = 2;
const RESCUE: u64 = 8;
const NEGLECT: u64 = 32;
/// After finding the CPUs too busy to poll on, the loops sleep for longer each time that it happens soon.
const SHORTEST_PAUSE: Duration = Duration::from_millis(4);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

pub struct Watchdog {
    thread: OnceLock<Option<Thread>>,
    /// Faults in a row, and when the last came.
    pace: Mutex<(usize, Instant)>,
    faults: AtomicUsize,
}

impl Watchdog {
    pub fn new() -> Self {
        Self { thread: OnceLock::new(), pace: Mutex::new((0, Instant::now())), faults: 0.into() }
    }

    /// Takes faults that a sleeping loop has served, and says whether they have become frequent.
    pub fn count_faults(&self, faults: usize) -> bool {
        let (Some(mut pace), now) = (self.pace.try_lock(), Instant::now()) else { return false };
        let in_a_row = if now - pace.1 < QUIET { pace.0 + faults } else { 0 };
        *pace = (in_a_row % BUSY_FAULTS, now);
        self.faults.fetch_add(faults, Relaxed) >= FIRST_FAULTS && in_a_row >= BUSY_FAULTS
    }

    pub fn call(&self, all: &Arc<EventLoops>) {
        let start = || {
            all.start(all.job.cpus.get()?.len().min(all.job.signals.pollers.len())).ok()?;
            let watched = all.clone();
            all.job.spawn("watchdog", move || run(&watched)).ok()
        };
        self.thread.get_or_init(start).iter().for_each(Thread::unpark);
    }

    pub fn close(&self) {
        self.thread.get().into_iter().flatten().for_each(Thread::unpark);
    }
}

fn run(all: &EventLoops) {
    let (signals, mut pause) = (&all.job.signals, SHORTEST_PAUSE);
    loop {
        std::thread::park();
        if signals.is_closed() {
            return;
        }
        let began = Instant::now();
        signals.start_polling();
        let has_died_down = watch(all);
        signals.stop_polling();
        all.job.cache.settle();
        if has_died_down {
            all.runahead.end_all();
        } else {
            pause = if began.elapsed() > 10 * SHORTEST_PAUSE {
                SHORTEST_PAUSE
            } else {
                LONGEST_PAUSE.min(2 * pause)
            };
            std::thread::sleep(pause);
        }
        if signals.is_closed() {
            return;
        }
    }
}

/// Returns when the faults have died down (true), or when the pollers cannot get the CPU time (false).
fn watch(all: &EventLoops) -> bool {
    let signals = &*all.job.signals;
    let (mut beats, mut swept) = (vec![u64::MAX; signals.pollers.len()], u64::MAX);
    let (mut quiet_checks, mut trouble) = (0, 0u64);
    while quiet_checks < QUIET_CHECKS && !signals.is_closed() {
        std::thread::sleep(INTERVAL);
        let (now, mut served, mut is_any_at_work) = (Instant::now(), 0, false);
        let is_unswept = std::mem::replace(&mut swept, all.last_sweep.load(Relaxed)) == swept;
        for (index, poller) in signals.pollers.iter().enumerate() {
            let is_stuck = std::mem::replace(&mut beats[index], poller.beats()) == beats[index];
            is_any_at_work |= poller.is_in_step();
            if is_stuck
                && !poller.is_promoted()
                && (poller.is_in_step() || all.lanes.is_unattended(index, now))
            {
                trouble += if poller.is_in_step() { RESCUE } else { 0 };
                poller.promote();
                poller.rouse();
            }
            served += poller.served.swap(0, Relaxed);
            trouble += LATE_FAULT * poller.late.swap(0, Relaxed);
        }
        let has_work = || {
            all.job.reclaimer.is_urgent(&all.job.cache)
                || all.job.reclaimer.has_unfinished()
                || all.job.cache.has_prefetches()
        };
        if is_unswept && served == 0 && has_events(signals) {
            // Pollers that are at work will come to it, unless that work waits for it.
            trouble += if is_any_at_work { RESCUE } else { NEGLECT };
            signals.pollers.iter().for_each(Poller::rouse);
            signals.pollers.iter().filter(|poller| !poller.is_promoted()).take(1).for_each(Poller::promote);
        } else if has_work() && !signals.is_killed() {
            signals.pollers.iter().filter(|poller| poller.is_resting()).for_each(Poller::rouse);
        }
        quiet_checks = if served == 0 && !is_any_at_work { quiet_checks + 1 } else { 0 };
        trouble = trouble.saturating_sub(served);
        if trouble >= MOST_TROUBLE || signals.crowds.load(Relaxed) > 0 {
            return false;
        }
    }
    true
}

fn has_events(signals: &Signals) -> bool {
    let mut events = [MaybeUninit::uninit(); 3];
    let ready = epoll::wait(&signals.epoll, &mut events, Some(&Timespec::default()));
    ready.is_ok_and(|(events, _)| events.iter().any(|event| !matches!(event.data.u64(), DOORBELL | ALARM)))
}
