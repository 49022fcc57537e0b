//! The seals of a memfd, as in fcntl(2). The kernel knows them only for tmpfs, so we keep and enforce them.
//!
//! `writes` sees to `write`, and the supervisor to mappings.

use fuser::{FileAttr, SetAttr};
pub use rustix::fs::SealFlags as Seals;

pub const AGAINST_WRITES: Seals = Seals::WRITE.union(Seals::FUTURE_WRITE);
pub const AGAINST_RESIZING: Seals = Seals::SHRINK.union(Seals::GROW);

pub fn forbid_size(seals: Seals, old: u64, new: u64) -> bool {
    (new < old && seals.contains(Seals::SHRINK)) || (new > old && seals.contains(Seals::GROW))
}

/// Whether the seals forbid this `setattr`, its size aside.
pub fn forbid_changes(seals: Seals, attributes: &FileAttr, changes: &SetAttr) -> bool {
    let changes_execution = changes.mode.is_some_and(|mode| (mode.bits() ^ attributes.perm) & 0o111 != 0);
    changes_execution && seals.contains(Seals::EXEC)
}
