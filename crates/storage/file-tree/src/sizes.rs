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
}

pub fn text_bytes(inode: &Inode) -> u64 {
    xattr_bytes(&inode.xattrs)
        + match &inode.body {
            Body::Directory(directory) => directory.entries.keys().map(|name| entry_bytes(name)).sum(),
            Body::Symlink(target) => target.len() as u64,
            Body::File(_) | Body::Special => 0,
        }
}
