//! The figures that a compute node gives for an attempt.

use serde::{Deserialize, Serialize};

use crate::miss_curve::{MissPoint, TOLERABLE_DELAY};

/// What a job's memory cost. These names are the `--report` file's.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct JobReport {
    pub wall_seconds: f64,
    pub peak_memory_bytes: u64,
    /// Over time, from samples.
    pub mean_memory_bytes: u64,
    pub peak_cache_bytes: u64,
    /// The most that could not be paged: small file mappings, and pinned or locked pages.
    pub peak_unpaged_bytes: u64,
    pub faults: u64,
    /// The faults that waited for a memory node.
    pub misses: u64,
    pub fetched_bytes: u64,
    pub written_back_bytes: u64,
    pub fault_p50_us: u64,
    pub fault_p99_us: u64,
    pub fault_max_us: u64,
    pub stall_seconds: f64,
    /// How much sooner it would have ended with a cache that fits.
    pub delay_seconds: f64,
    /// What that would have been with other caches, from the largest that it had upwards. Empty if it lost nothing.
    pub miss_curve: Vec<MissPoint>,
    /// The time during which one or more of its requests to `/rack` or `/tmp` were unanswered.
    pub file_wait_seconds: f64,
    /// Builds before version 13 did not measure this.
    #[serde(skip_serializing_if = "crate::codec::is_default")]
    pub usage: Option<Usage>,
}

/// What all of a job's processes have used, for the accounts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub user_cpu_seconds: f64,
    pub system_cpu_seconds: f64,
    /// Of `/rack` and `/tmp`, without what the kernel's cache has answered.
    pub file_read_bytes: u64,
    pub file_written_bytes: u64,
}

impl Usage {
    pub fn plus(self, other: Self) -> Self {
        Self {
            user_cpu_seconds: self.user_cpu_seconds + other.user_cpu_seconds,
            system_cpu_seconds: self.system_cpu_seconds + other.system_cpu_seconds,
            file_read_bytes: self.file_read_bytes + other.file_read_bytes,
            file_written_bytes: self.file_written_bytes + other.file_written_bytes,
        }
    }
}

impl JobReport {
    /// Adds what the job did on earlier nodes. The fault latencies, but for the longest, are those of the last node.
    pub fn after(self, earlier: &Self) -> Self {
        let seconds_before = earlier.wall_seconds.min(self.wall_seconds);
        let byte_seconds = earlier.mean_memory_bytes as f64 * seconds_before
            + self.mean_memory_bytes as f64 * (self.wall_seconds - seconds_before);
        Self {
            peak_memory_bytes: self.peak_memory_bytes.max(earlier.peak_memory_bytes),
            mean_memory_bytes: (byte_seconds / self.wall_seconds) as u64,
            peak_cache_bytes: self.peak_cache_bytes.max(earlier.peak_cache_bytes),
            peak_unpaged_bytes: self.peak_unpaged_bytes.max(earlier.peak_unpaged_bytes),
            faults: self.faults + earlier.faults,
            misses: self.misses + earlier.misses,
            fetched_bytes: self.fetched_bytes + earlier.fetched_bytes,
            written_back_bytes: self.written_back_bytes + earlier.written_back_bytes,
            fault_max_us: self.fault_max_us.max(earlier.fault_max_us),
            stall_seconds: self.stall_seconds + earlier.stall_seconds,
            delay_seconds: self.delay_seconds + earlier.delay_seconds,
            file_wait_seconds: self.file_wait_seconds + earlier.file_wait_seconds,
            usage: self.usage.zip(earlier.usage).map(|(here, earlier)| here.plus(earlier)),
            ..self
        }
    }

    /// Takes in the figures of another of the job's nodes. `--mem` and `--cache` are for each node, so the neediest decides.
    pub fn cover(&mut self, other: &Self) {
        if other.needed_cache_bytes() > self.needed_cache_bytes() {
            (self.miss_curve, self.delay_seconds) = (other.miss_curve.clone(), other.delay_seconds);
        }
        self.peak_memory_bytes = self.peak_memory_bytes.max(other.peak_memory_bytes);
        self.peak_cache_bytes = self.peak_cache_bytes.max(other.peak_cache_bytes);
        self.peak_unpaged_bytes = self.peak_unpaged_bytes.max(other.peak_unpaged_bytes);
    }

    /// Whether paging cost this run under a fifth.
    pub fn had_enough_cache(&self) -> bool {
        self.delay_seconds <= self.tolerable_seconds()
    }

    /// The smallest cache that this run shows to cost under a fifth. It says nothing about less than it had.
    pub fn needed_cache_bytes(&self) -> u64 {
        let enough = self.miss_curve.iter().find(|point| point.delay_seconds <= self.tolerable_seconds());
        // Eviction begins a little before a cache is full.
        enough.map_or(self.peak_cache_bytes.saturating_add(self.peak_cache_bytes / 16), |point| {
            point.cache_bytes
        })
    }

    fn tolerable_seconds(&self) -> f64 {
        // Stalls and background work overlap, so in a job that does little else they add up to more than its time.
        TOLERABLE_DELAY * (self.wall_seconds - self.delay_seconds).max(0.0)
    }
}
