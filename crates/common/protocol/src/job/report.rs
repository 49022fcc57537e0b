//! The figures that a compute node gives for an attempt.

use serde::{Deserialize, Serialize};

use super::step_records::StepRecords;
use crate::ids::{JobId, NodeName};
use crate::miss_curve::{MissPoint, TOLERABLE_DELAY};
use crate::version::Version;

pub const OVER_ITS_TIME: &str = "it reached its time limit; ask for more with --time";
/// A wait that has taken more than this share of a job's time is named as a cause of its reaching its limit.
const LONG_WAIT_SHARE: f64 = 0.2;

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
    /// How many of its processes were killed because the job had outgrown its reservation.
    #[serde(skip_serializing_if = "crate::codec::is_default")]
    pub oom_kills: u32,
    /// The job has ended, and nothing was written to its log, so the rack need not keep that.
    #[serde(skip_serializing_if = "crate::codec::is_default")]
    pub log_is_empty: bool,
    /// The time during which one or more of its threads waited for another's lock on one of the rack's files.
    #[serde(skip_serializing_if = "crate::codec::is_default")]
    pub lock_wait_seconds: f64,
    /// Who had the last lock for which it waited for over a second.
    #[serde(skip_serializing_if = "crate::codec::is_default")]
    pub lock_holder: Option<Box<LockHolder>>,
    /// How much sooner it would have ended if no thread that could run had waited for a CPU. Brief threads are missed.
    #[serde(skip_serializing_if = "crate::codec::is_default")]
    pub cpu_wait_seconds: f64,
    /// Only a job that has run a step has this. It goes on from that of the job's earlier nodes.
    #[serde(skip_serializing_if = "crate::codec::is_default")]
    pub steps: Option<Box<StepRecords>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LockHolder {
    /// Of the locked file.
    pub inode: u64,
    /// `None` for a login machine.
    pub node: Option<NodeName>,
    /// The job and its user, if its node has said.
    pub job: Option<(JobId, u32)>,
}

/// A job's time, divided among what it did. The parts are in seconds, and add up to the whole.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct TimeSpent {
    /// Computing, and whatever it would also have waited for on any machine, such as a timer or a socket.
    pub running: f64,
    pub paging: f64,
    pub files: f64,
    pub locks: f64,
    pub awaiting_cpu: f64,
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
    /// An older manager could not read a stored report that has steps, or waits for locks and CPUs.
    pub const DETAILS_SINCE: Version = Version(16);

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
            lock_wait_seconds: self.lock_wait_seconds + earlier.lock_wait_seconds,
            lock_holder: self.lock_holder.clone().or(earlier.lock_holder.clone()),
            cpu_wait_seconds: self.cpu_wait_seconds + earlier.cpu_wait_seconds,
            usage: self.usage.zip(earlier.usage).map(|(here, earlier)| here.plus(earlier)),
            oom_kills: self.oom_kills.saturating_add(earlier.oom_kills),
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
        self.oom_kills = self.oom_kills.saturating_add(other.oom_kills);
    }

    /// Different threads can wait for different things at once. Such time goes to the first of paging, locks, files and
    /// CPUs, since the earlier waits can cause the later: the pager takes CPU time, and a write may wait for a page.
    pub fn time_spent(&self) -> TimeSpent {
        let mut left = self.wall_seconds;
        let waits =
            [self.delay_seconds, self.lock_wait_seconds, self.file_wait_seconds, self.cpu_wait_seconds];
        let [paging, locks, files, awaiting_cpu] = waits.map(|wait| {
            let part = wait.min(left).max(0.0);
            left -= part;
            part
        });
        TimeSpent { running: left, paging, files, locks, awaiting_cpu }
    }

    /// For a job that has reached its time limit. More time is the wrong advice for one that has mostly waited.
    pub fn why_overdue(&self) -> String {
        let TimeSpent { paging, locks, .. } = self.time_spent();
        let (seconds, cause, advice) = match paging >= locks {
            true => (paging, "paging", "ask for a larger --cache, or for more --time"),
            false => (locks, "waiting for locks on files", "`splitkernel jobs ID` says who held them"),
        };
        if seconds <= LONG_WAIT_SHARE * self.wall_seconds {
            return OVER_ITS_TIME.into();
        }
        format!(
            "it reached its time limit, and {cause} took {:.0}% of that time; {advice}",
            100.0 * seconds / self.wall_seconds
        )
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

#[cfg(test)]
mod tests {
    use super::*;

    fn after_ten_seconds(delay_seconds: f64, lock_wait_seconds: f64, cpu_wait_seconds: f64) -> JobReport {
        let (wall_seconds, file_wait_seconds) = (10.0, 1.0);
        JobReport {
            wall_seconds,
            delay_seconds,
            lock_wait_seconds,
            file_wait_seconds,
            cpu_wait_seconds,
            ..JobReport::default()
        }
    }

    #[test]
    fn waits_that_overlap_still_add_up_to_the_jobs_time() {
        let apart = TimeSpent { running: 3.0, paging: 1.0, files: 1.0, locks: 2.0, awaiting_cpu: 3.0 };
        assert_eq!(after_ten_seconds(1.0, 2.0, 3.0).time_spent(), apart);
        let overlapping = TimeSpent { running: 0.0, paging: 8.0, files: 1.0, locks: 0.0, awaiting_cpu: 1.0 };
        assert_eq!(after_ten_seconds(8.0, 0.0, 9.0).time_spent(), overlapping);
    }

    #[test]
    fn a_time_limit_is_blamed_on_a_wait_only_if_that_was_long() {
        assert_eq!(JobReport::default().why_overdue(), OVER_ITS_TIME);
        assert_eq!(after_ten_seconds(1.0, 1.0, 8.0).why_overdue(), OVER_ITS_TIME);
        assert!(after_ten_seconds(7.0, 1.0, 0.0).why_overdue().contains("paging took 70% of that time"));
        assert!(after_ten_seconds(1.0, 6.0, 0.0).why_overdue().contains("locks on files took 60%"));
    }
}
