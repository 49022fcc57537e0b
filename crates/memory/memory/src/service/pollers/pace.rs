//! Whether a thread that waits for the next request spins or sleeps.

use std::time::{Duration, Instant};

use sk_sys::procfs;

/// A longer gap between two looks may mean that another thread has had the CPU.
const GAP: Duration = Duration::from_micros(10);
/// Once other threads have had a poller's CPU for this long, beyond their usual share, they need it more.
const CROWDED: Duration = Duration::from_micros(500);
/// A node has about ten times an ordinary thread's weight. So a thread that always wants its CPU gets only a tenth, and
/// may get that in spells far shorter than [`CROWDED`]. Others' usual share is taken to be one part in this many.
const USUAL_SHARE: u32 = 32;
/// No request can wake a poller that has given way. So it then sleeps instead, for this many times as long.
const BACKOFF: u32 = 10;
const MAX_BACKOFF: Duration = Duration::from_millis(50);
/// This many requests in a row that were already waiting make a flood.
const FLOOD: u32 = 16;

pub struct Pace {
    spin: Duration,
    /// The requests in a row that were already waiting.
    flood: u32,
    /// Only a node that shares its CPUs with jobs counts short gaps. Elsewhere they are mostly the nodes' own threads, and
    /// sleeping for those slows a job's misses by a third.
    crowding: Option<Crowding>,
    crowded_until: Instant,
    /// Tells how long this thread has waited behind others for a CPU, in all.
    time_queued: fn() -> Option<Duration>,
    /// That time as of the last gap, or of when this spell of spinning began, and when that was. There is none between spells.
    queued_before: Option<(Duration, Instant)>,
}

/// A leaky bucket of the time that other threads have had of a spinning poller's CPU.
#[derive(Default)]
struct Crowding {
    level: Duration,
    /// The last one, unless the bucket has been empty since.
    backoff: Duration,
}

impl Crowding {
    /// The poller has been awake for `elapsed`, and `queued` for part of that. Returns for how long it should not spin.
    fn add(&mut self, queued: Duration, elapsed: Duration) -> Option<Duration> {
        let left = self.level.saturating_sub(elapsed.saturating_sub(queued) / USUAL_SHARE);
        if left.is_zero() {
            self.backoff = Duration::ZERO;
        }
        let level = (self.level + queued).saturating_sub(elapsed / USUAL_SHARE);
        // The bucket stays full, so that the next try costs a thread that still wants the CPU only one wait.
        self.level = level.min(CROWDED);
        (level > CROWDED).then(|| {
            self.backoff = (level * BACKOFF).max(2 * self.backoff).min(MAX_BACKOFF);
            self.backoff
        })
    }
}

fn time_queued() -> Option<Duration> {
    let schedstat = procfs::read("thread-self", "schedstat").ok()?;
    procfs::scheduled_times(&schedstat).map(|(_, queued)| queued)
}

impl Pace {
    pub fn new(spin: Duration, is_beside_jobs: bool) -> Self {
        let (crowding, crowded_until) = (is_beside_jobs.then(Crowding::default), Instant::now());
        Self { spin, flood: 0, crowding, crowded_until, time_queued, queued_before: None }
    }

    /// Says whether there is a flood, and if so begins to count again.
    pub fn take_flood(&mut self) -> bool {
        let is_flood = self.flood >= FLOOD;
        if is_flood {
            self.flood = 0;
        }
        is_flood
    }

    /// Calls `step` until it says that it has worked, and returns when that call began. `sleep` returns when it may.
    pub fn next(&mut self, mut step: impl FnMut() -> bool, sleep: impl Fn()) -> Instant {
        let began = Instant::now();
        if step() {
            self.flood += 1;
            return began;
        }
        self.flood = 0;
        let mut last = began;
        loop {
            let may_spin = last - began < self.spin && last >= self.crowded_until;
            if may_spin {
                self.queued_before.get_or_insert_with(|| ((self.time_queued)().unwrap_or_default(), last));
                std::thread::yield_now();
            } else {
                // Waking a CPU that has halted counts as waiting for it, and says nothing of other threads.
                self.queued_before = None;
                sleep();
            }
            let now = Instant::now();
            if may_spin {
                self.take_gap(now, now - last);
            }
            last = now;
            if step() {
                return now;
            }
        }
    }

    /// Backs off if other threads had the CPU. If a hypervisor had it, sleeping would only make each request wait for a
    /// halted CPU as well. On a kernel that does not tell, every gap is taken to be another thread's.
    fn take_gap(&mut self, now: Instant, gap: Duration) {
        let least = if self.crowding.is_some() { GAP } else { CROWDED };
        let Some((before, then)) = self.queued_before.filter(|_| gap > least) else { return };
        let queued = (self.time_queued)().unwrap_or(before + gap);
        self.queued_before = Some((queued, now));
        let lost = queued.saturating_sub(before);
        let backoff = match &mut self.crowding {
            Some(crowding) => crowding.add(lost, now - then),
            None => (lost > gap / 2).then(|| (gap * BACKOFF).min(MAX_BACKOFF)),
        };
        self.crowded_until = now + backoff.unwrap_or_default();
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// How often a thread sleeps while it waits for one request, if each of its ten looks is followed by a gap.
    fn sleeps(is_beside_jobs: bool, time_queued: fn() -> Option<Duration>) -> u32 {
        let (mut pace, sleeps, mut looks) =
            (Pace { time_queued, ..Pace::new(Duration::MAX, is_beside_jobs) }, Cell::new(0), 0);
        let step = || {
            std::thread::sleep(2 * CROWDED);
            looks += 1;
            looks == 10
        };
        pace.next(step, || sleeps.set(sleeps.get() + 1));
        sleeps.get()
    }

    #[test]
    fn a_poller_stops_spinning_for_other_threads_but_not_for_a_hypervisor() {
        thread_local!(static QUEUED: Cell<Duration> = const { Cell::new(Duration::ZERO) });
        let growing = || Some(QUEUED.replace(QUEUED.get() + Duration::from_secs(3600)));
        for is_beside_jobs in [false, true] {
            assert!(sleeps(is_beside_jobs, growing) > 0 && sleeps(is_beside_jobs, || None) > 0);
            assert_eq!(sleeps(is_beside_jobs, || Some(Duration::from_secs(7))), 0);
        }
    }

    #[test]
    fn only_a_poller_beside_jobs_adds_up_short_gaps() {
        thread_local!(static QUEUED: Cell<Duration> = const { Cell::new(Duration::ZERO) });
        let backs_off = |is_beside_jobs| {
            let time_queued = || Some(QUEUED.replace(QUEUED.get() + CROWDED / 2));
            let mut pace = Pace { time_queued, ..Pace::new(Duration::MAX, is_beside_jobs) };
            let mut now = Instant::now();
            pace.queued_before = time_queued().zip(Some(now));
            (0..100).any(|_| {
                now += 4 * CROWDED;
                pace.take_gap(now, CROWDED / 2);
                pace.crowded_until > now
            })
        };
        assert_eq!([backs_off(false), backs_off(true)], [false, true]);
    }

    /// The share of ten seconds for which a poller spins, if another thread has its CPU for `gap` after each `run`.
    fn share_spun(run: Duration, gap: Duration) -> f64 {
        let (mut crowding, mut spun, mut time) = (Crowding::default(), Duration::ZERO, Duration::ZERO);
        while time < Duration::from_secs(10) {
            spun += run + gap;
            time += run + gap + crowding.add(gap, run + gap).unwrap_or_default();
        }
        spun.div_duration_f64(time)
    }

    #[test]
    fn a_poller_leaves_its_cpu_to_a_lighter_thread_that_gets_only_short_spells() {
        for gap in [20, 100, 300].map(Duration::from_micros) {
            assert!(share_spun(10 * gap, gap) < 0.1, "{gap:?}");
        }
    }

    #[test]
    fn a_poller_goes_on_spinning_beside_threads_that_seldom_run() {
        assert_eq!(share_spun(Duration::from_millis(1), Duration::from_micros(20)), 1.0);
        assert_eq!(share_spun(Duration::from_millis(100), Duration::from_micros(400)), 1.0);
        assert!(share_spun(Duration::from_millis(250), Duration::from_millis(1)) > 0.9);
    }

    #[test]
    fn this_kernel_tells_how_long_a_thread_has_been_queued() {
        assert!(time_queued().is_some());
    }
}
