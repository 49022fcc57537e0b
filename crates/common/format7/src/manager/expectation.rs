//! What jobs are expected to use, which is usually far less than they reserve.
//!
//! Every reservation has its place, on disk if need be. Expectations only decide how many jobs DRAM serves well,
//! and where. A wrong one costs time.

use std::collections::{BTreeMap, VecDeque};
use std::hash::Hasher;

use crate::protocol::ids::MIB;
use crate::protocol::job::{JobReport, JobSpec};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

const KINDS_MAX: usize = 16_384;

/// Is the same for one user's runs of one command, though its dates and other numbers change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Kind(u64);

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

/// Of one job, or the sum of several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Expectation {
    /// Of the rack's DRAM, beyond a cache that it is guaranteed: halfway between its mean and its peak.
    pub memory_bytes: u64,
    /// Of its compute node's cache.
    pub cache_bytes: u64,
    /// The same on average over time, unless that is a guess. No job is made to wait for cache on a guess.
    pub known_cache_bytes: u64,
    /// Of that, in square MiB. Jobs grow and shrink each by itself, so these add up where their peaks do not.
    pub cache_variance: u64,
}

impl Expectation {
    pub fn plus(self, other: Self) -> Self {
        self.with(other, u64::saturating_add)
    }

    pub fn minus(self, other: Self) -> Self {
        self.with(other, u64::saturating_sub)
    }

    fn with(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self {
            memory_bytes: combine(self.memory_bytes, other.memory_bytes),
            cache_bytes: combine(self.cache_bytes, other.cache_bytes),
            known_cache_bytes: combine(self.known_cache_bytes, other.known_cache_bytes),
            cache_variance: combine(self.cache_variance, other.cache_variance),
        }
    }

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
}

/// What the latest runs of each kind of job have used.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Experience {
    pub kinds: BTreeMap<Kind, Use>,
    pub oldest_first: VecDeque<Kind>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Use {
    memory_bytes: u64,
    mean_bytes: u64,
    cache_bytes: u64,
}

impl Experience {
    /// A new kind of job is taken to use half of its reservation.
    pub fn expect(&self, kind: Option<Kind>, spec: &JobSpec) -> Expectation {
        let (reservation, pinned) = (spec.resources.memory.0, spec.resources.cache.map(|cache| cache.0));
        let known = kind.and_then(|kind| self.kinds.get(&kind));
        let peak = known.map_or(reservation / 2, |used| used.memory_bytes.min(reservation));
        let known_cache = pinned.or(known.map(|used| used.cache_bytes.min(peak)));
        let (need, mean) = (known_cache.unwrap_or(0), known.map_or(peak, |used| used.mean_bytes.min(peak)));
        let steady = if pinned.is_some() { need } else { mean.min(need) };
        Expectation {
            memory_bytes: mean.midpoint(peak).saturating_sub(pinned.unwrap_or(0)),
            cache_bytes: known_cache.unwrap_or(peak),
            known_cache_bytes: steady,
            // That of memory that grows steadily and is then freed.
            cache_variance: ((need - steady) / MIB).saturating_mul(steady / MIB) / 3,
        }
    }

    /// Believes a larger run at once, and smaller ones slowly.
    pub fn learn(&mut self, kind: Kind, report: &JobReport) {
        if !self.kinds.contains_key(&kind) {
            self.oldest_first.push_back(kind);
        }
        let used = self.kinds.entry(kind).or_default();
        let mut needed = report.needed_cache_bytes();
        if report.had_enough_cache() && used.memory_bytes > 0 {
            // It may have been given more than it needed, so an earlier run's smaller share stands.
            let share = used.cache_bytes as f64 / used.memory_bytes as f64;
            needed = needed.min((share * report.peak_memory_bytes as f64) as u64);
        }
        used.memory_bytes = report.peak_memory_bytes.max(used.memory_bytes / 4 * 3);
        // A very short job has no samples.
        let mean =
            Some(report.mean_memory_bytes).filter(|&mean| mean > 0).unwrap_or(report.peak_memory_bytes);
        used.mean_bytes = mean.max(used.mean_bytes / 4 * 3);
        used.cache_bytes = needed.max(used.cache_bytes / 4 * 3);
        if self.oldest_first.len() > KINDS_MAX {
            self.oldest_first.pop_front().map(|oldest| self.kinds.remove(&oldest));
        }
    }
}
