//! Snapshots of the users' files, and quotas.

use serde::{Deserialize, Serialize};

use super::{FileTime, InodeId};

/// The folder in [`InodeId::FILES`] that has the snapshots. No listing shows it.
pub const SNAPSHOTS_NAME: &str = ".snapshots";
pub const SNAPSHOTS_MAX: usize = 1000;

crate::typed_number! {
    /// Counts a rack's snapshots from 1, in the order in which they were taken. It is never used twice.
    SnapshotNumber(u32)
}

/// In a snapshot, an inode has the snapshot's number above these bits of its own.
const INODE_BITS: u32 = 44;

impl SnapshotNumber {
    pub const MAX: Self = Self((1 << (63 - INODE_BITS)) - 1);
}

impl InodeId {
    /// The folder [`SNAPSHOTS_NAME`].
    pub const SNAPSHOTS: InodeId = InodeId(1 << INODE_BITS);

    pub fn in_snapshot(self, number: SnapshotNumber) -> Self {
        Self(u64::from(number.0) << INODE_BITS | self.0)
    }

    /// The other way round.
    pub fn split_snapshot(self) -> Option<(SnapshotNumber, Self)> {
        let own = Self(self.0 % (1 << INODE_BITS));
        (self > Self::SNAPSHOTS).then_some((SnapshotNumber((self.0 >> INODE_BITS) as u32), own))
    }

    pub fn is_read_only(self) -> bool {
        self >= Self::SNAPSHOTS
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotInfo {
    pub name: String,
    /// Drawn by whoever asked for it, so that a request can be repeated.
    pub token: u64,
    pub schedule: Option<Schedule>,
    /// `None` until every node has saved what it changed under its delegations.
    pub taken: Option<(SnapshotNumber, FileTime)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Schedule {
    Hourly,
    Daily,
}

/// It must be easy to type in a path, and safe to print.
pub fn is_snapshot_name(name: &str) -> bool {
    let is_allowed = |letter: char| letter.is_ascii_alphanumeric() || "._-:+".contains(letter);
    name.len() <= 64
        && name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.chars().all(is_allowed)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub bytes: Option<u64>,
    pub files: Option<u64>,
}

/// What one user owns, with `/tmp`, logs and removed files that are still open. Holes and extra copies do not count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskUsage {
    pub uid: u32,
    pub bytes: u64,
    pub files: u64,
    /// Old contents that only snapshots and checkpoints keep. The quota does not count them.
    pub kept_bytes: u64,
    pub quota: Quota,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    /// Oldest first.
    pub snapshots: Vec<SnapshotInfo>,
    pub users: Vec<DiskUsage>,
}

/// Only the rack's administrator may make these. Each can be repeated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminChange {
    /// Fails with `Exists` if the name is taken, `TooLarge` if there are too many, and `NotEmpty` if an ordinary file has
    /// the name [`SNAPSHOTS_NAME`].
    RequestSnapshot {
        name: String,
        token: u64,
        /// With the hours or days since 1970. No period gets a second snapshot, even if its first is deleted.
        period: Option<(Schedule, i64)>,
    },
    DeleteSnapshot {
        token: u64,
    },
    LimitBytes {
        uid: u32,
        bytes: Option<u64>,
    },
    LimitFiles {
        uid: u32,
        files: Option<u64>,
    },
}
