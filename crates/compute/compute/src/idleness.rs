//! Tells which jobs hardly use their CPUs, as when they wait for another job's lock file or port.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use sk_protocol::ids::AttemptId;

/// A job is idle once it has used less CPU time than this within the window, and until it uses more within one.
const BUSY_SECONDS: f64 = 2.0;
const WINDOW: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Idleness(BTreeMap<AttemptId, Window>);

#[derive(Clone, Copy)]
struct Window {
    began: Instant,
    earlier_cpu_seconds: f64,
    follows_an_idle_one: bool,
}

impl Idleness {
    /// Takes all the running jobs, each with its CPU time so far, and gives the idle ones.
    pub fn observe(
        &mut self,
        now: Instant,
        jobs: impl IntoIterator<Item = (AttemptId, f64)>,
    ) -> Vec<AttemptId> {
        let advance = |(job, cpu_seconds): (AttemptId, f64)| {
            let next = |follows_an_idle_one| Window {
                began: now,
                earlier_cpu_seconds: cpu_seconds,
                follows_an_idle_one,
            };
            let quiet = self.0.get(&job).filter(|it| cpu_seconds - it.earlier_cpu_seconds < BUSY_SECONDS);
            (job, quiet.map_or(next(false), |&it| if now - it.began < WINDOW { it } else { next(true) }))
        };
        self.0 = jobs.into_iter().map(advance).collect();
        self.0.iter().filter(|(_, window)| window.follows_an_idle_one).map(|(&job, _)| job).collect()
    }
}

#[cfg(test)]
mod tests {
    use sk_protocol::ids::JobId;

    use super::*;

    #[test]
    fn a_job_is_idle_after_a_quiet_window_and_until_it_works_again() {
        let (mut idleness, start, job) =
            (Idleness::default(), Instant::now(), AttemptId { job: JobId(1), attempt: 0 });
        let seen = [(0, 0.0), (10, 10.0), (25, 10.5), (30, 10.6), (31, 11.6), (33, 13.6)].map(
            |(second, cpu_seconds)| {
                idleness.observe(start + Duration::from_secs(second), [(job, cpu_seconds)]) == [job]
            },
        );
        assert_eq!(seen, [false, false, false, true, true, false]);
    }
}
