//! Works out what the manager is told of the node's cache: what each job has of it, and whether it is short.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use sk_protocol::ids::AttemptId;
use sk_protocol::job::Resources;
use sk_protocol::manager::{CacheUse, JobUse, Shortage};

use crate::shim::Status;

/// The cache is short while paging takes this share of the node's CPU time, in a moving average over about so many seconds.
const SHORT_LOSS: f64 = 0.05;
const LOSS_SECONDS: f64 = 5.0;
/// A job has settled once it has not grown by a sixteenth for this long, and for a quarter of its time here.
const SETTLED_AFTER: Duration = Duration::from_secs(30);
/// Sizes are told in parts of this many to the cache.
const STEPS: u64 = 256;

/// One job at one moment.
#[derive(Clone, Copy)]
pub struct Sample {
    attempt: AttemptId,
    reservation_bytes: u64,
    cached_bytes: u64,
    whole_bytes: u64,
    locked_bytes: u64,
    /// So far. What a job loses in a cache that it has chosen says nothing of the node.
    lost_cpu_seconds: f64,
}

impl Sample {
    pub fn of(attempt: AttemptId, resources: &Resources, status: &Status) -> Self {
        let cpus = if resources.cache.is_some() { 0 } else { resources.cpus };
        Self {
            attempt,
            reservation_bytes: status.reservation_bytes,
            cached_bytes: status.cached_bytes,
            whole_bytes: status.bytes_to_fit,
            locked_bytes: status.locked_bytes,
            lost_cpu_seconds: status.delays.delay_with(0) * f64::from(cpus),
        }
    }
}

struct History {
    told: JobUse,
    lost_cpu_seconds: f64,
    began: Instant,
    /// When it last grew, and to what size.
    grew: (Instant, u64),
}

pub struct CacheGauge {
    cache_bytes: u64,
    cpus: usize,
    observed: Instant,
    jobs: BTreeMap<AttemptId, History>,
    loss: f64,
}

impl CacheGauge {
    pub fn new(cache_bytes: u64, cpus: usize, now: Instant) -> Self {
        Self { cache_bytes, cpus, observed: now, jobs: BTreeMap::new(), loss: 0.0 }
    }

    /// Takes all the running jobs.
    pub fn observe(&mut self, now: Instant, mut samples: Vec<Sample>) -> CacheUse {
        let (mut earlier, mut lost_cpu_seconds) = (std::mem::take(&mut self.jobs), 0.0);
        for sample in &samples {
            let last = earlier.remove(&sample.attempt);
            let lost_before = last.as_ref().map_or(0.0, |last| last.lost_cpu_seconds);
            lost_cpu_seconds += (sample.lost_cpu_seconds - lost_before).max(0.0);
            self.jobs.insert(sample.attempt, self.follow(now, last, sample));
        }
        let seconds = (now - std::mem::replace(&mut self.observed, now)).as_secs_f64();
        self.loss *= (-seconds / LOSS_SECONDS).exp();
        self.loss += lost_cpu_seconds / self.cpus.max(1) as f64 / LOSS_SECONDS;
        if earlier.values().any(|gone| gone.told.is_large_for(self.cache_bytes)) {
            // What was lost beside that job says nothing of what will be without it.
            self.loss = self.loss.min(SHORT_LOSS);
        }
        let shortage = if self.loss >= SHORT_LOSS { Shortage::Recent } else { Shortage::None };
        samples.sort_by_key(|sample| (Reverse(sample.reservation_bytes), sample.attempt));
        let largest = samples.iter().take(CacheUse::JOBS_MAX);
        CacheUse { shortage, jobs: largest.map(|sample| self.jobs[&sample.attempt].told).collect() }
    }

    fn follow(&self, now: Instant, last: Option<History>, sample: &Sample) -> History {
        let step = (self.cache_bytes / STEPS).max(1);
        let began = last.as_ref().map_or(now, |last| last.began);
        let has_not_grown = |&(_, bytes): &(Instant, u64)| sample.whole_bytes <= bytes + bytes / 16;
        let grew = last.map(|last| last.grew).filter(has_not_grown).unwrap_or((now, sample.whole_bytes));
        // A lock may cover far more than the job will ever touch.
        let most_locked = sample.cached_bytes.max(sample.reservation_bytes.min(self.cache_bytes / 2));
        let told = JobUse {
            attempt: sample.attempt,
            cached_bytes: sample.cached_bytes / step * step,
            evicted_bytes: sample.whole_bytes.saturating_sub(sample.cached_bytes) / step * step,
            locked_bytes: sample.locked_bytes.min(most_locked) / step * step,
            has_settled: now - grew.0 >= SETTLED_AFTER.max((now - began) / 4),
        };
        History { told, lost_cpu_seconds: sample.lost_cpu_seconds, began, grew }
    }
}

#[cfg(test)]
mod tests {
    use sk_protocol::ids::JobId;
    use sk_protocol::size::{ByteSize, GIB, MIB};

    use super::*;

    fn job(id: u64, bytes: u64, lost_cpu_seconds: f64) -> Sample {
        Sample {
            attempt: AttemptId { job: JobId(id), attempt: 0 },
            reservation_bytes: bytes,
            cached_bytes: bytes,
            whole_bytes: bytes,
            locked_bytes: 0,
            lost_cpu_seconds,
        }
    }

    /// What a node of 1G and 4 CPUs tells at each of 200 seconds.
    fn told(jobs_at: impl Fn(u64) -> Vec<Sample>) -> Vec<CacheUse> {
        let start = Instant::now();
        let mut gauge = CacheGauge::new(GIB, 4, start);
        (0..200).map(|second| gauge.observe(start + Duration::from_secs(second), jobs_at(second))).collect()
    }

    #[test]
    fn a_node_is_short_only_while_its_jobs_lose_time() {
        let told = told(|second| vec![job(1, GIB, second.min(100) as f64), job(100 + second, MIB, 0.0)]);
        let shortages = [0, 10, 90, 130].map(|second| told[second].shortage);
        assert_eq!(shortages, [Shortage::None, Shortage::Recent, Shortage::Recent, Shortage::None]);
    }

    #[test]
    fn slight_losses_and_those_in_a_pinned_cache_make_no_shortage() {
        let slight = told(|second| vec![job(1, GIB, second as f64 * 0.15)]);
        assert!(slight.iter().all(|told| told.shortage == Shortage::None));
        let mut status = Status::default();
        status.delays.add(Duration::from_secs(3), &[(GIB, 1)]);
        let lost = [None, Some(ByteSize(MIB))].map(|cache| {
            let resources = Resources { cpus: 2, cache, ..Resources::default() };
            Sample::of(job(1, 0, 0.0).attempt, &resources, &status).lost_cpu_seconds
        });
        assert_eq!(lost, [6.0, 0.0]);
    }

    #[test]
    fn a_job_settles_only_once_it_has_stopped_growing() {
        let told = told(|second| vec![job(1, second.min(120) * MIB, 0.0)]);
        let first = told.iter().position(|told| told.jobs[0].has_settled).unwrap();
        assert!((150..=160).contains(&first), "{first}");
        assert_eq!(told[first], told[199]);
    }

    #[test]
    fn locks_on_untouched_memory_count_for_half_the_cache_and_the_reservation_at_most() {
        let locked = [(4, 100), (4, 2000), (800, 2000)].map(|(cached_mib, reservation_mib)| {
            let (locked_bytes, reservation_bytes) = (4 * GIB, reservation_mib * MIB);
            let sample = Sample { locked_bytes, reservation_bytes, ..job(1, cached_mib * MIB, 0.0) };
            told(|_| vec![sample])[0].jobs[0].locked_bytes / MIB
        });
        assert_eq!(locked, [100, 512, 800]);
    }

    #[test]
    fn only_the_largest_of_many_jobs_are_told() {
        let told = told(|_| (1..=100).map(|id| job(id, id * MIB, 0.0)).collect());
        assert!(told[0].jobs.iter().map(|job| job.attempt.job.0).eq((37..=100).rev()));
    }
}
