//! Asks the kernel what processes share, and how much of a file it has cached.

use std::cmp::Ordering;
use std::io;
use std::os::fd::{AsFd, AsRawFd};

const PAGE_BYTES: usize = 4096;

/// Whether two processes are one address space, as after `vfork` or `clone(CLONE_VM)`. See kcmp(2).
pub fn same_address_space(first: u32, second: u32) -> bool {
    compare_address_spaces(first, second) == Some(Ordering::Equal)
}

/// An order with no meaning, by which to find those that are the same. Gives `None` if either process is gone.
pub fn compare_address_spaces(first: u32, second: u32) -> Option<Ordering> {
    const KCMP_VM: libc::c_long = 1;
    compare(first, second, KCMP_VM)
}

/// Likewise.
pub fn compare_descriptor_tables(first: u32, second: u32) -> Option<Ordering> {
    const KCMP_FILES: libc::c_long = 2;
    compare(first, second, KCMP_FILES)
}

fn compare(first: u32, second: u32, kind: libc::c_long) -> Option<Ordering> {
    // SAFETY: these comparisons take no pointers.
    match unsafe { libc::syscall(libc::SYS_kcmp, first, second, kind, 0, 0) } {
        0 => Some(Ordering::Equal),
        1 => Some(Ordering::Less),
        2 => Some(Ordering::Greater),
        _ => None,
    }
}

/// How much of a file is in the kernel's page cache. See cachestat(2).
pub fn cached_bytes(file: impl AsFd) -> io::Result<u64> {
    cached_bytes_within(file, &(0..i64::MAX as u64))
}

/// The same for the pages of a range of bytes, which must not be empty.
pub fn cached_bytes_within(file: impl AsFd, bytes: &std::ops::Range<u64>) -> io::Result<u64> {
    Ok(cachestat(file, bytes)?[0] * PAGE_BYTES as u64)
}

/// Whether any page of the range is dirty, or is being written back.
pub fn has_unsaved_pages(file: impl AsFd, bytes: &std::ops::Range<u64>) -> io::Result<bool> {
    let [_, dirty, being_written, ..] = cachestat(file, bytes)?;
    Ok(dirty + being_written > 0)
}

fn cachestat(file: impl AsFd, bytes: &std::ops::Range<u64>) -> io::Result<[u64; 5]> {
    const SYS_CACHESTAT: libc::c_long = 451;
    let range = [bytes.start, bytes.end - bytes.start];
    let mut counts = [0u64; 5];
    let descriptor = file.as_fd().as_raw_fd();
    // SAFETY: the arrays have the layouts of `cachestat_range` and `cachestat`, and outlive the call.
    match unsafe { libc::syscall(SYS_CACHESTAT, descriptor, &raw const range, &raw mut counts, 0) } {
        0 => Ok(counts),
        _ => Err(io::Error::last_os_error()),
    }
}
