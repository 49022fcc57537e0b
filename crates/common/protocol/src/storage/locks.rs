//! Advisory locks, which hold across nodes and end with their session.

use serde::{Deserialize, Serialize};

/// As on Linux, locks of different families never conflict with each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockFamily {
    /// `flock`: give it the range `0..=u64::MAX`.
    Flock,
    /// `fcntl`
    Record,
    /// The file client's own, for a file that is mapped for writing. The range is one of versions.
    Mapping,
    /// On [`APPENDING`] or [`NEXT_TO_APPEND`]. Either keeps other sessions' appends out.
    Append,
    /// On [`GUARDING`] or [`TRUNCATING`]. Either keeps other sessions from making the file shorter.
    Size,
}

impl LockFamily {
    /// The others are the file client's own.
    pub fn is_for_programs(self) -> bool {
        matches!(self, Self::Flock | Self::Record)
    }
}

/// Shared by the sessions that must hear of a truncation before it is made.
pub const GUARDING: u64 = 0;
/// Taken by a session that waits for those to make way, and held until its truncation.
pub const TRUNCATING: u64 = 1;

/// Held from a session's [part of an append](super::CommitMode::AppendPart) until its rest.
pub const APPENDING: u64 = 0;
/// Taken by a session that waits for another's rest, and held until its own append.
pub const NEXT_TO_APPEND: u64 = 1;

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
    /// Whether this lock keeps another owner from taking that one.
    pub fn excludes(&self, wanted: &Lock) -> bool {
        matches!((self.mode, wanted.mode), (LockMode::Exclusive, LockMode::Shared) | (_, LockMode::Exclusive))
            && self.family == wanted.family
            && self.first <= wanted.last
            && wanted.first <= self.last
    }

    /// Whether this lock is of the same kind as that one, and has all its range.
    pub fn covers(&self, other: &Lock) -> bool {
        (self.family, self.mode) == (other.family, other.mode)
            && self.first <= other.first
            && other.last <= self.last
    }

    /// The only kind that a lease keeps out.
    pub fn is_exclusive_record(&self) -> bool {
        (self.family, self.mode) == (LockFamily::Record, LockMode::Exclusive)
    }
}
