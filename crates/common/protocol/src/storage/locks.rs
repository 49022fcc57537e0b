//! Advisory locks, which hold across nodes and end with their session.

use serde::{Deserialize, Serialize};

/// As on Linux, locks of the two families never conflict with each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockFamily {
    /// `flock`: give it the range `0..=u64::MAX`.
    Flock,
    /// `fcntl`
    Record,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockMode {
    Shared,
    Exclusive,
    Unlocked,
}

/// Setting one replaces whatever its owner had in that range, as `fcntl(2)` describes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    pub family: LockFamily,
    /// Tells owners within one session apart: the kernel's lock owner.
    pub owner: u64,
    /// Only reported back, for `F_GETLK`.
    pub pid: u32,
    pub mode: LockMode,
    pub first: u64,
    /// Inclusive.
    pub last: u64,
}

impl Lock {
    /// The only kind that a lease keeps out.
    pub fn is_exclusive_record(&self) -> bool {
        (self.family, self.mode) == (LockFamily::Record, LockMode::Exclusive)
    }
}
