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
    let (offset, length) = (bytes.start as i64, (bytes.end - bytes.start) as i64);
    // SAFETY: the call takes no pointers.
    match unsafe { libc::sync_file_range(file.as_raw_fd(), offset, length, libc::SYNC_FILE_RANGE_WRITE) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
