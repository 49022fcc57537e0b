//! The seals of a memfd, as in fcntl(2). The kernel knows them only for tmpfs, so we keep and enforce them.
//!
//! A `write` changes the kernel's cache before we hear of it, which is too late to refuse. But first the kernel takes
//! away the file's capabilities, if it has any, with an empty `setattr`. So a file that is sealed against writes claims to
//! have some, and that request is refused. The supervisor sees to mappings.

use fuser::{FileAttr, SetAttr};
pub use rustix::fs::SealFlags as Seals;

pub const AGAINST_WRITES: Seals = Seals::WRITE.union(Seals::FUTURE_WRITE);
pub const CAPABILITY_ATTRIBUTE: &str = "security.capability";
/// Setting it changes nothing, but waits for writes in progress, and makes the kernel ask about capabilities again.
pub const SEALS_ATTRIBUTE: &str = "security.seals";

pub fn forbid_size(seals: Seals, old: u64, new: u64) -> bool {
    (new < old && seals.contains(Seals::SHRINK)) || (new > old && seals.contains(Seals::GROW))
}

/// Whether the seals forbid this `setattr`, its size aside.
pub fn forbid_changes(seals: Seals, attributes: &FileAttr, changes: &SetAttr) -> bool {
    let SetAttr { mode, uid, gid, size, atime, mtime, .. } = changes;
    let precedes_write =
        mode.is_none() && uid.or(*gid).is_none() && size.is_none() && atime.or(*mtime).is_none();
    let changes_execution = mode.is_some_and(|mode| (mode.bits() ^ attributes.perm) & 0o111 != 0);
    (precedes_write && seals.intersects(AGAINST_WRITES)) || (changes_execution && seals.contains(Seals::EXEC))
}
