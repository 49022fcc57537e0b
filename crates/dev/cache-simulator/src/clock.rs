//! Virtual time.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use crate::tasks;

pub const STEP: Duration = Duration::from_micros(2);

/// Only differences between these times matter.
pub fn clock() -> Instant {
    static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);
    *EPOCH + Duration::from_nanos(STEP.as_nanos() as u64 * tasks::now())
}
