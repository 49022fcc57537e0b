//! Estimates of what inodes and names take in memory. The names group's limits go by them, so they must never change.

use crate::inode::{Body, Inode};
use crate::xattrs::xattr_bytes;

/// What each takes in memory, roughly.
pub const EXTENT_BYTES: u64 = 96;
pub const INODE_BYTES: u64 = 320;

/// What a name takes in memory.
pub fn entry_bytes(name: &[u8]) -> u64 {
    80 + name.len() as u64
}

/// Roughly what a copy of the inode takes in memory.
pub fn saved_bytes(inode: &Inode) -> u64 {
    INODE_BYTES
        + text_bytes(inode)
        + inode.file().map_or(0, |file| file.extents.count() as u64 * EXTENT_BYTES)
        + inode.flagged_count() * EXTENT_BYTES
}

pub fn text_bytes(inode: &Inode) -> u64 {
    xattr_bytes(&inode.xattrs)
        + match &inode.body {
            Body::Directory(directory) => directory.entries.keys().map(|name| entry_bytes(name)).sum(),
            Body::Symlink(target) => target.len() as u64,
            Body::File(_) | Body::Special => 0,
        }
}

/// So much of an inode's records counts only towards the limit on files.
const FREE_RECORD_BYTES: u64 = 1024;

/// What inodes count towards their owner's quota.
#[derive(Clone, Copy, Default, Debug, PartialEq)]
pub struct Charge {
    /// Stored or reserved.
    pub data_bytes: u64,
    /// The part of those that is only reserved, and the part of that which is in scratch files.
    pub reserved_bytes: u64,
    pub reserved_scratch_bytes: u64,
    pub flagged_ranges: u64,
    /// Extended attributes, the targets of links, and extents that take more than their data.
    pub record_bytes: u64,
    /// The part of those that is due to extents.
    pub extent_bytes: u64,
    /// Each hard link counts, since its name takes the storage nodes' memory too.
    pub files: u64,
}

impl Charge {
    pub fn of(inode: &Inode) -> Self {
        let (extents, target) = match &inode.body {
            Body::File(file) => (file.extents.count(), 0),
            Body::Symlink(target) => (0, target.len()),
            _ => (0, 0),
        };
        let files = if inode.is_directory() { 1 } else { inode.attributes.links.max(1).into() };
        let (reserved_bytes, flagged_ranges) = (inode.attributes.reserved_bytes, inode.flagged_count());
        let is_scratch = inode.flagged().is_some_and(|flagged| flagged.is_scratch);
        Self {
            files,
            reserved_bytes,
            reserved_scratch_bytes: if is_scratch { reserved_bytes } else { 0 },
            flagged_ranges,
            ..Self::of_parts(
                inode.attributes.allocated_bytes(),
                extents as u64 + flagged_ranges,
                xattr_bytes(&inode.xattrs) + target as u64,
            )
        }
    }

    pub fn of_parts(data_bytes: u64, extents: u64, text_bytes: u64) -> Self {
        let excess = (extents * EXTENT_BYTES).saturating_sub(data_bytes);
        let record_bytes = (text_bytes + excess).saturating_sub(FREE_RECORD_BYTES);
        Self { data_bytes, record_bytes, extent_bytes: excess.min(record_bytes), files: 1, ..Self::default() }
    }

    pub fn bytes(self) -> u64 {
        self.data_bytes.saturating_add(self.record_bytes)
    }

    pub fn plus(self, other: Self) -> Self {
        self.combine(other, u64::saturating_add)
    }

    pub fn minus(self, other: Self) -> Self {
        self.combine(other, u64::saturating_sub)
    }

    fn combine(self, other: Self, by: fn(u64, u64) -> u64) -> Self {
        Self {
            data_bytes: by(self.data_bytes, other.data_bytes),
            reserved_bytes: by(self.reserved_bytes, other.reserved_bytes),
            reserved_scratch_bytes: by(self.reserved_scratch_bytes, other.reserved_scratch_bytes),
            flagged_ranges: by(self.flagged_ranges, other.flagged_ranges),
            record_bytes: by(self.record_bytes, other.record_bytes),
            extent_bytes: by(self.extent_bytes, other.extent_bytes),
            files: by(self.files, other.files),
        }
    }
}
