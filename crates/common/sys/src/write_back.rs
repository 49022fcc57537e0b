//! Cleans part of the kernel's cache of a file.

use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};

/// `BLKFLSBUF`, which the rack's files take as a disk does.
pub const DROP_PAGES: u32 = 0x1261;

/// Has the kernel write and drop all that it caches of a file in `/rack`, mapped or not. Only root may.
pub fn drop_pages(file: BorrowedFd<'_>) -> io::Result<()> {
    // SAFETY: the request takes no argument.
    match unsafe { libc::ioctl(file.as_raw_fd(), DROP_PAGES.into(), 0) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Starts writing the dirty pages in a range of bytes, in large requests, and does not wait for the end.
pub fn start(file: BorrowedFd<'_>, bytes: Range<u64>) -> io::Result<()> {
    sync_range(file, bytes.start as i64, (bytes.end - bytes.start) as i64, libc::SYNC_FILE_RANGE_WRITE)
}

/// Writes all of a file's dirty pages, and waits until its file system has taken them. They stay in the cache.
pub fn complete(file: BorrowedFd<'_>) -> io::Result<()> {
    let waits = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    sync_range(file, 0, 0, libc::SYNC_FILE_RANGE_WRITE | waits)
}

fn sync_range(file: BorrowedFd<'_>, offset: i64, length: i64, flags: u32) -> io::Result<()> {
    // SAFETY: the call takes no pointers.
    match unsafe { libc::sync_file_range(file.as_raw_fd(), offset, length, flags) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
