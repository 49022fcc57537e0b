//! Cleans part of the kernel's cache of a file.

use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};

/// Starts writing the dirty pages in a range of bytes, in large requests, and does not wait for the end.
pub fn start(file: BorrowedFd<'_>, bytes: Range<u64>) -> io::Result<()> {
    let (offset, length) = (bytes.start as i64, (bytes.end - bytes.start) as i64);
    // SAFETY: the call takes no pointers.
    match unsafe { libc::sync_file_range(file.as_raw_fd(), offset, length, libc::SYNC_FILE_RANGE_WRITE) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
