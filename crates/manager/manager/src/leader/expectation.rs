//! What jobs are expected to use, which is usually far less than they reserve.
//!
//! Every reservation has its place, on disk if need be. Expectations only decide how many jobs DRAM serves well,
//! and where. A wrong one costs time.

use std::hash::Hasher;

use sk_protocol::job::{JobReport, JobSpec};
use sk_protocol::manager::{JobUse, Shortage};
use sk_protocol::size::MIB;
use twox_hash::XxHash3_64;

use crate::state::stored::{Expectation, Kind, Use};

/// One part in this many of a job's cached memory is taken to be cold.
const COLD_PARTS: u64 = 8;

impl Kind {
    /// An attached job has none, since the manager never sees its command.
    pub fn of(spec: &JobSpec) -> Option<Self> {
        let arguments = spec.batch.as_ref()?.program.arguments.iter().map(|word| word.as_encoded_bytes());
        let mut hasher = XxHash3_64::new();
        for number in [spec.user.uid.into(), spec.resources.cpus.into(), spec.resources.memory.0] {
            hasher.write(&u64::to_le_bytes(number));
        }
        for word in arguments.chain([spec.name.as_bytes()]) {
            word.split(u8::is_ascii_digit).for_each(|letters| hasher.write(letters));
            hasher.write(&[0]);
        }
        Some(Self(hasher.finish()))
    }
}

impl Expectation {
    /// A job that is larger than a node's cache can use all of that, and no more.
    pub fn on_node(self, cache_bytes: u64) -> Self {
        let room = (cache_bytes.saturating_sub(self.known_cache_bytes) / MIB).saturating_pow(2);
        let most = Self {
            memory_bytes: u64::MAX,
            cache_bytes,
            known_cache_bytes: cache_bytes,
            cache_variance: room,
        };
        self.with(most, u64::min)
    }

    /// What known jobs are given: a standard deviation above their mean. A little paging costs less than an idle CPU.
    pub fn likely_cache_bytes(self) -> u64 {
        self.known_cache_bytes.saturating_add(self.cache_variance.isqrt() * MIB)
    }

    /// A new kind of job is taken to use half of its reservation at its peak, and two thirds of that on average.
    pub fn of(spec: &JobSpec, known: Option<Use>) -> Self {
        let (reservation, pinned) = (spec.resources.memory.0, spec.resources.cache.map(|cache| cache.0));
        let peak = known.map_or(reservation / 2, |used| used.memory_bytes.min(reservation));
        let known_cache = pinned.or(known.map(|used| used.cache_bytes.min(peak)));
        let mean = known.map_or(peak / 3 * 2, |used| used.mean_bytes.min(peak));
        let need = known_cache.unwrap_or(0);
        let steady = if pinned.is_some() { need } else { mean.min(need) };
        Self {
            memory_bytes: mean.saturating_sub(pinned.unwrap_or(0)),
            cache_bytes: known_cache.unwrap_or(peak),
            known_cache_bytes: steady,
            cache_variance: variance(steady, need),
        }
    }

    /// Whether nothing is known of the cache that the job needs.
    pub fn is_guess(self) -> bool {
        self.known_cache_bytes == 0
    }

    /// For a running job that has no `--cache`.
    pub(super) fn measured(self, used: &JobUse, shortage: Shortage) -> Self {
        let is_calm = shortage == Shortage::None;
        // Only a full cache shows which pages are cold, so a node that loses no time is filled a little further.
        let present = used.cached_bytes - if is_calm { used.cached_bytes / COLD_PARTS } else { 0 };
        let has_shown_its_need = (is_calm && used.evicted_bytes > 0) || (self.is_guess() && used.has_settled);
        let now = if has_shown_its_need { Self::default() } else { self }.at_least(present);
        let may_grow = self.is_guess() && !used.has_settled;
        Self { memory_bytes: now.known_cache_bytes.max(if may_grow { self.memory_bytes } else { 0 }), ..now }
    }

    /// What such a job has on the memory nodes may well be cold, and so counts only while the job grows.
    pub(super) fn measured_in_a_pinned_cache(self, used: &JobUse) -> Self {
        Self { memory_bytes: if used.has_settled { 0 } else { self.memory_bytes }, ..self }
    }

    /// For a job that is known to need this much cache.
    pub(super) fn at_least(self, bytes: u64) -> Self {
        let (mean, peak) = (self.known_cache_bytes.max(bytes), self.cache_bytes.max(bytes));
        Self { cache_bytes: peak, known_cache_bytes: mean, cache_variance: variance(mean, peak), ..self }
    }
}

/// In square MiB, of memory that grows steadily to its peak and is then freed.
fn variance(mean_bytes: u64, peak_bytes: u64) -> u64 {
    (peak_bytes.saturating_sub(mean_bytes) / MIB).saturating_mul(mean_bytes / MIB) / 3
}

impl Use {
    /// Believes a larger run at once, and smaller ones slowly.
    pub fn after(self, report: &JobReport) -> Self {
        let mut needed = report.needed_cache_bytes();
        if report.had_enough_cache() && self.memory_bytes > 0 {
            // It may have been given more than it needed, so an earlier run's smaller share stands.
            let share = self.cache_bytes as f64 / self.memory_bytes as f64;
            needed = needed.min((share * report.peak_memory_bytes as f64) as u64);
        }
        // A very short job has no samples.
        let mean =
            Some(report.mean_memory_bytes).filter(|&mean| mean > 0).unwrap_or(report.peak_memory_bytes);
        Self {
            memory_bytes: report.peak_memory_bytes.max(self.memory_bytes / 4 * 3),
            mean_bytes: mean.max(self.mean_bytes / 4 * 3),
            cache_bytes: needed.max(self.cache_bytes / 4 * 3),
        }
    }
}
