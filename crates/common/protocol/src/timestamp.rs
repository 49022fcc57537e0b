//! The dates of jobs.

use std::time::{SystemTime, UNIX_EPOCH};

use crate::typed_number;

typed_number! {
    /// Milliseconds since 1970, by the clock of the manager that led at the time.
    Timestamp(u64)
}

impl Timestamp {
    pub fn now() -> Self {
        Self(SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64))
    }
}
