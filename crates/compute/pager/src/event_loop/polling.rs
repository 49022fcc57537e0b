//! An event loop that takes the place of its CPU's idle loop. [`crate::poller`] says why.
//!
//! It runs only while no thread of the job wants its CPU. So what it leaves undone when it wakes a thread waits until
//! that faults again. Unless another poller has nothing to do, it therefore keeps the thread asleep a little longer.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use sk_cache::reclaim::Reclaimer;
use sk_time_budget::time;

use super::{EventLoop, Step};
use crate::lanes;
use crate::poller::Poller;

/// A gap this long between two steps means that another thread had the CPU, and it has probably just faulted.
const PREEMPTED: Duration = Duration::from_micros(3);
/// How often the userfaultfds are read for what the logs missed: by a poller that has nothing to do, and by any.
const IDLE_SWEEP: Duration = Duration::from_micros(150);
pub const BUSY_SWEEP: Duration = Duration::from_micros(700);
/// How often a poller with nothing to do looks at what others write.
const IDLE_LOOK: Duration = Duration::from_micros(8);
const PAUSES_PER_LOOK: u32 = 32;
/// A poller that had nothing to do this recently will take what is left undone.
pub const LATELY: Duration = Duration::from_micros(25);
/// A CPU is vacant if no thread has waited there for this long. A shorter gap is only one between two misses.
const VACANT_AFTER: Duration = Duration::from_micros(300);
/// More evictions at once only queue for a process's agent and its page tables.
const MOST_EVICTING: usize = 4;
/// Reading and hashing this many victims takes about as long as a short round trip.
const EXAMINED_BETWEEN_POLLS: usize = 4;
/// The longest that a thread is kept asleep for work that has to be done anyway.
const LONGEST_HOLD: Duration = Duration::from_micros(1500);
/// And for the fetches of other threads on this CPU.
const HOLD_FOR_DEMANDS: Duration = Duration::from_micros(60);
const FAILED_RECLAIM_PAUSE: Duration = Duration::from_micros(50);
/// A step that fails while pages are being written back has most likely chosen victims, and found no buffer for them.
const PAUSE_FOR_A_BUFFER: Duration = Duration::from_micros(400);
/// A poller that has had nothing to do for this long sleeps until it is roused.
const REST_AFTER: Duration = Duration::from_millis(4);
/// And after this long, if no thread lives on its CPU and another like it is awake.
const SPARE_REST_AFTER: Duration = Duration::from_micros(300);

struct Times {
    /// The end of the last step.
    clock: Instant,
    looked: Instant,
    worked: Instant,
    /// When a thread last waited for it.
    served: Instant,
    /// Since when some thread has been ready.
    holding: Option<Instant>,
}

impl EventLoop {
    pub(super) fn poll(&mut self, cpu: usize) {
        let all = self.all.clone();
        let (signals, now) = (&all.job.signals, Instant::now());
        let me = &signals.pollers[self.index];
        let _ = sk_sys::cpus::confine_to([cpu]);
        me.enter();
        let mut times =
            Times { clock: now - IDLE_SWEEP, looked: now, worked: now, served: now, holding: None };
        while signals.is_polling() {
            let now = Instant::now();
            let was_preempted = now - times.clock > PREEMPTED;
            let is_due = now - times.looked >= IDLE_LOOK;
            if !(was_preempted || is_due || self.is_busy() || self.faults.has_news()) {
                times.clock = now;
                // Reading the clock is work, which a hyperthread beside us would feel.
                (0..PAUSES_PER_LOOK)
                    .take_while(|_| !self.faults.has_news())
                    .for_each(|_| std::hint::spin_loop());
                continue;
            }
            me.beat();
            let may_wake = self.step(me, now, was_preempted, &mut times);
            me.beat();
            self.faults.follow_log(&all.logs, self.index);
            if may_wake {
                self.leave_cpu(me, &mut times);
            } else {
                times.clock = Instant::now();
            }
        }
        me.leave();
        all.job.pages.stop_polling_writes();
        self.faults.forget();
        self.unseat_all();
        all.known.forget();
        self.wake_ready();
        all.job.use_any_cpu();
    }

    fn is_busy(&self) -> bool {
        !self.ready.is_empty() || !self.all.lanes.is_idle(self.index)
    }

    /// Does a little of what is most urgent. Says whether the job's threads may have the CPU now.
    fn step(&mut self, me: &Poller, now: Instant, was_preempted: bool, times: &mut Times) -> bool {
        let had_news = self.faults.has_news();
        let is_explained = had_news && self.serve_logged(now);
        if is_explained && was_preempted {
            me.record_absence(now - times.clock);
        }
        // Faults in system calls are not logged.
        let is_ours = if had_news { self.faults.has_unexplained() } else { was_preempted };
        let interval = if self.is_busy() {
            BUSY_SWEEP
        } else if self.faults.has_log() {
            IDLE_SWEEP
        } else {
            LATELY
        };
        let (stamp, last_sweep) = (self.all.lanes.stamp(now), &self.all.last_sweep);
        if is_ours || stamp > last_sweep.load(Relaxed) + interval.as_nanos() as u64 {
            last_sweep.store(stamp, Relaxed);
            let served = self.serve_reported(Some(Duration::ZERO));
            if served > 0 && !is_ours {
                me.late.fetch_add(served as u64, Relaxed);
                self.all
                    .job
                    .signals
                    .pollers
                    .iter()
                    .filter(|other| other.is_resting())
                    .for_each(Poller::rouse);
            }
        }
        if self.ready.is_empty() {
            self.all.job.pages.poll_writes();
        }
        if self.all.lanes.is_idle(self.index) {
            self.load = lanes::Load::default();
        } else {
            self.with_lane(|lane| lane.poll(now));
        }
        if self.load.demands == 0 && self.ready.is_empty() {
            self.faults.plan = None;
            return self.work_unasked(me, now, times);
        }
        (times.worked, times.served) = (now, now);
        self.work_for_threads(me, now, times)
    }

    /// Some thread waits for us.
    fn work_for_threads(&mut self, me: &Poller, now: Instant, times: &mut Times) -> bool {
        let all = self.all.clone();
        let job = &all.job;
        if let Some(waiter) = self.ready.first().filter(|_| times.holding.is_none()) {
            times.holding = Some(now);
            me.set_spare(false);
            self.hold(waiter);
        }
        let held = times.holding.map_or(Duration::ZERO, |since| now - since);
        if let Some(plan) = self.take_due_plan() {
            self.at_length(me);
            job.signals
                .pollers
                .iter()
                .filter(|other| other.is_resting() && plan.is_long())
                .for_each(Poller::rouse);
            self.with_runahead(|context| plan.carry_out(context));
            times.holding = Some(Instant::now());
            return false;
        }
        let is_alone = || all.last_idle.load(Relaxed) + (LATELY.as_nanos() as u64) < all.lanes.stamp(now);
        if held < LONGEST_HOLD {
            if job.cache.has_prefetches() && is_alone() && self.with_lane(lanes::prefetch) {
                return false;
            }
            if self.load.demands + self.load.prefetches > 0 && is_alone() && self.evict_meanwhile(me, now) {
                return false;
            }
            if job.reclaimer.is_urgent(&job.cache) && is_alone() && self.reclaim(me, now, Reclaimer::step) {
                return false;
            }
            if self.load.prefetches > 0 && is_alone() {
                return false;
            }
        }
        !self.ready.is_empty() && (self.load.demands == 0 || held > HOLD_FOR_DEMANDS)
    }

    /// No thread waits for us, so whatever we do is for the others.
    fn work_unasked(&mut self, me: &Poller, now: Instant, times: &mut Times) -> bool {
        let all = self.all.clone();
        let job = &all.job;
        times.looked = now;
        let has_worked = (job.reclaimer.is_urgent(&job.cache) && self.reclaim(me, now, Reclaimer::step))
            || (job.cache.has_prefetches() && self.with_lane(lanes::prefetch))
            || (self.load.prefetches > 0 && {
                self.evict_meanwhile(me, now);
                true
            })
            || all.lanes.take_over(now, &mut self.ready)
            || (job.reclaimer.is_due(&job.cache) && self.reclaim(me, now, Reclaimer::step))
            || (all.runahead.has_work() && {
                self.at_length(me);
                self.with_runahead(|context| context.help())
            });
        if has_worked {
            (times.worked, times.looked) = (now, now - IDLE_LOOK);
            me.served.fetch_add(1, Relaxed);
            return !self.ready.is_empty();
        }
        all.last_idle.store(all.lanes.stamp(now), Relaxed);
        if now - times.served > VACANT_AFTER {
            all.last_vacant.store(all.lanes.stamp(now), Relaxed);
        }
        true
    }

    /// Does a little of an eviction while a fetch is on its way. Says whether there was any to do.
    fn evict_meanwhile(&mut self, me: &Poller, now: Instant) -> bool {
        let job = &self.all.job;
        if !job.reclaimer.is_due(&job.cache) {
            return false;
        }
        let timer = time!("evict: digest during a fetch");
        if job.reclaimer.examine(&job.cache, EXAMINED_BETWEEN_POLLS) {
            return true;
        }
        timer.cancel();
        self.all.evicting.load(Relaxed) == 0 && self.reclaim(me, now, Reclaimer::short_step)
    }

    fn reclaim(&mut self, me: &Poller, now: Instant, step: Step) -> bool {
        let (stamp, writing) = (self.all.lanes.stamp(now), self.all.job.signals.write_backs());
        if stamp < self.all.next_reclaim.load(Relaxed)
            && writing.start == self.all.ended_at_failure.load(Relaxed)
        {
            return false;
        }
        let evicting = &self.all.evicting;
        if evicting
            .fetch_update(Relaxed, Relaxed, |count| (count < MOST_EVICTING).then_some(count + 1))
            .is_err()
        {
            return false;
        }
        self.at_length(me);
        let has_worked = self.all.reclaim(step);
        evicting.fetch_sub(1, Relaxed);
        if !has_worked {
            let pause = if writing.is_empty() { FAILED_RECLAIM_PAUSE } else { PAUSE_FOR_A_BUFFER };
            self.all.ended_at_failure.store(writing.start, Relaxed);
            self.all.next_reclaim.store(self.all.lanes.stamp(Instant::now() + pause), Relaxed);
        }
        has_worked
    }

    /// For something long. Every thread that wakes meanwhile would choose this CPU if it looked idle.
    fn at_length(&self, me: &Poller) {
        if !me.is_promoted() {
            me.promote();
        }
        let job = &self.all.job;
        if job.cache.has_prefetches() || self.all.runahead.has_work() || job.reclaimer.is_urgent(&job.cache) {
            job.signals.pollers.iter().find(|other| other.is_resting()).inspect(|other| other.rouse());
        }
    }

    fn may_rest(&self, me: &Poller, times: &Times) -> bool {
        let (idle, is_spare) = (times.clock - times.worked, times.clock - times.served > REST_AFTER);
        me.set_spare(is_spare);
        let earlier = &self.all.job.signals.pollers[..self.index];
        idle > REST_AFTER
            || (is_spare && idle > SPARE_REST_AFTER && earlier.iter().any(Poller::is_spare_and_awake))
    }

    /// Wakes the threads that are ready, one of which will most likely take this CPU.
    fn leave_cpu(&mut self, me: &Poller, times: &mut Times) {
        let all = self.all.clone();
        // The scheduler would leave two threads on one CPU for good, as they sleep in turn and the other CPUs look no
        // idler. But it sends a thread elsewhere if its own CPU has load, which a promoted poller gives it.
        let [last, before] = self.faults.last_threads;
        let is_crowded = last != before
            && before != 0
            && !self.ready.is_empty()
            && all.last_vacant.load(Relaxed) + (LATELY.as_nanos() as u64) > all.lanes.stamp(Instant::now());
        if is_crowded {
            self.faults.last_threads = [0; 2];
            me.promote();
            let last = self.ready.pop();
            me.will_wake.store(0, std::sync::atomic::Ordering::SeqCst);
            last.into_iter().for_each(|waiter| sk_cache::Host::resume(&*all.job.signals, waiter));
        }
        if me.is_promoted() {
            me.demote();
            // If polling has just ended, whoever ended it may have missed that.
            if !all.job.signals.is_polling() {
                me.promote();
            }
        }
        times.clock = Instant::now();
        if let Some(since) = times.holding.take() {
            sk_time_budget::waited!("of those, with the page in", times.clock - since);
        }
        if !self.ready.is_empty() {
            self.wake_ready();
        } else if times.clock - times.served > VACANT_AFTER && self.attend(me) {
            (times.worked, times.clock) = (Instant::now(), Instant::now());
        } else if self.may_rest(me, times) && all.job.signals.is_polling() {
            me.rest();
            times.worked = Instant::now();
        } else {
            // A thread that has had more than its share does not preempt even us, until the next tick.
            std::thread::yield_now();
        }
    }
}
