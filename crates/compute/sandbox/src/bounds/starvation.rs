//! Tells whether other work on the machine keeps a job's pager from its CPUs. Slow faults are then not the job's doing.
//!
//! The same readings show how long the job's own threads have waited for a CPU.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use sk_sys::procfs::{scheduled_times, stat_field};

use super::procfs::{numbers_in, read};

#[derive(Default)]
pub struct Starvation {
    looked: Option<Instant>,
    times: HashMap<u32, Times>,
    job_delay: Duration,
}

/// From `/proc/PID/schedstat`. A wait is counted only once it is over.
#[derive(Clone, Copy, Default)]
struct Times {
    ran: Duration,
    waited: Duration,
    /// It is one of those that serve faults, and wants a CPU.
    is_due: bool,
}

impl Starvation {
    /// How much the job's own threads have been delayed so far by waiting for a CPU.
    pub fn job_delay(&self) -> Duration {
        self.job_delay
    }

    /// Since the last look: one of the shim's threads or an agent waited for a CPU for a quarter of the time, and not
    /// because the job itself was using one.
    pub fn look(&mut self, job_threads: &[u32]) -> bool {
        let (before, interval) = (std::mem::take(&mut self.times), self.looked.replace(Instant::now()));
        let (mut ran, mut longest_wait) = (Duration::ZERO, Duration::ZERO);
        let (mut job_ran, mut job_waited) = (Duration::ZERO, Duration::ZERO);
        let interval = interval.map_or(Duration::MAX, |looked| looked.elapsed());
        let shims = numbers_in("/proc/self/task").map(|thread| (thread, true));
        for (thread, is_shims) in shims.chain(job_threads.iter().map(|&thread| (thread, false))) {
            let serves_faults = is_shims || read(thread, "comm") == "sk-agent\n";
            let Some(now) = Times::of(thread, serves_faults) else { continue };
            let before = before.get(&thread).copied().unwrap_or_default();
            ran += now.ran.saturating_sub(before.ran);
            if !serves_faults {
                job_ran += now.ran.saturating_sub(before.ran);
                job_waited += now.waited.saturating_sub(before.waited);
            }
            if before.is_due && now.ran == before.ran {
                longest_wait = interval;
            } else if serves_faults {
                longest_wait = longest_wait.max(now.waited.saturating_sub(before.waited));
            }
            self.times.insert(thread, now);
        }
        self.job_delay += delay(interval, job_ran, job_waited);
        longest_wait > interval / 4 && ran < interval / 2
    }
}

/// Threads that could run side by side share their waits: two on one CPU wait for the whole interval together, and delay
/// the job by half of it. A wait is counted when it ends, so one thread's may be longer than the interval.
fn delay(interval: Duration, ran: Duration, waited: Duration) -> Duration {
    waited.div_f64(((ran + waited).div_duration_f64(interval)).max(1.0))
}

impl Times {
    fn of(thread: u32, serves_faults: bool) -> Option<Self> {
        let (ran, waited) = scheduled_times(&read(thread, "schedstat"))?;
        let is_due = serves_faults && stat_field(&read(thread, "stat"), 3) == Some("R");
        Some(Self { ran, waited, is_due })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_is_delayed_by_the_mean_wait_of_the_threads_that_could_run() {
        let delay_in_eight = |ran, waited| {
            delay(Duration::from_secs(8), Duration::from_secs(ran), Duration::from_secs(waited)).as_secs()
        };
        assert_eq!(
            [(1, 2), (8, 8), (8, 24), (32, 0)].map(|(ran, waited)| delay_in_eight(ran, waited)),
            [2, 4, 6, 0]
        );
    }
}
