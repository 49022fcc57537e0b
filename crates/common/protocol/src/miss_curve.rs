//! What paging would have cost a job with other sizes of cache.

use serde::{Deserialize, Serialize};

/// The share of its time that a job may be seen to lose, if paging is to cost it under a fifth. The rest is a margin for what
/// the pager cannot time, such as the kernel's part of a fault and the loss of huge pages, which can be as much again.
pub const TOLERABLE_DELAY: f64 = 0.08;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MissPoint {
    pub cache_bytes: u64,
    pub delay_seconds: f64,
}
