//! What a file that exists only in memory starts out as.

use fuser::{FileAttr, FileType, INodeNo};

/// Empty, made just now, owned by root, and with one name.
pub fn fresh_attributes(ino: INodeNo, kind: FileType, perm: u16) -> FileAttr {
    let now = sk_sys::clock::file_time();
    FileAttr {
        ino,
        size: 0,
        blocks: 0,
        atime: now,
        mtime: now,
        ctime: now,
        crtime: now,
        kind,
        perm,
        nlink: 1,
        uid: 0,
        gid: 0,
        rdev: 0,
        blksize: 4096,
        flags: 0,
    }
}

/// What a read of such a file gives.
pub fn part_of(contents: &[u8], offset: u64, size: u32) -> &[u8] {
    let rest = contents.get(offset as usize..).unwrap_or_default();
    &rest[..rest.len().min(size as usize)]
}
