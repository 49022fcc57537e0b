//! Cleans part of the kernel's cache of a file.

use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};

use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, pidfd_open};

const WRITE_AND_WAIT: u32 =
    libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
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
    sync_range(file, 0, 0, WRITE_AND_WAIT)
}

/// The same for a range of bytes, which must not be empty.
pub fn complete_within(file: BorrowedFd<'_>, bytes: Range<u64>) -> io::Result<()> {
    sync_range(file, bytes.start as i64, (bytes.end - bytes.start) as i64, WRITE_AND_WAIT)
}

/// Has the kernel reclaim a process's pages at these addresses. It passes over a file's page that is dirty, pinned, or mapped
/// by another process too: process_madvise(2).
pub fn page_out(process: u32, mut addresses: Range<u64>) -> io::Result<()> {
    let process = pidfd_open(Pid::from_raw(process as i32).ok_or(Errno::SRCH)?, PidfdFlags::empty())?;
    // One call takes under 2 GiB.
    while !addresses.is_empty() {
        let range = libc::iovec {
            iov_base: addresses.start as _,
            iov_len: (addresses.end - addresses.start) as usize,
        };
        // SAFETY: the kernel only reads `range`, and this advice changes no contents of any memory.
        let done = unsafe {
            libc::syscall(
                libc::SYS_process_madvise,
                process.as_raw_fd(),
                &raw const range,
                1_usize,
                libc::MADV_PAGEOUT,
                0,
            )
        };
        if done <= 0 {
            return Err(io::Error::last_os_error());
        }
        addresses.start += done as u64;
    }
    Ok(())
}

fn sync_range(file: BorrowedFd<'_>, offset: i64, length: i64, flags: u32) -> io::Result<()> {
    // SAFETY: the call takes no pointers.
    match unsafe { libc::sync_file_range(file.as_raw_fd(), offset, length, flags) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
