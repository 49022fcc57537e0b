//! `O_DIRECT`, with which a read pins pages and writes to them behind the page tables.
//!
//! The eviction of shared memory cannot see such pins, and would lose the write. So these reads go through the kernel's
//! cache instead.

use rustix::fs::{FileType, OFlags, fcntl_getfl, fcntl_setfl};
use sk_sys::ptrace::Tracee;

use crate::procfs;

/// Gives an open file that can be read these `flags`, or its present ones, without `O_DIRECT`. Returns `None` if it
/// is no such file: on a pipe the flag means something else, and direct writes only read the pages that they pin.
pub(super) fn read_through_cache(tracee: Tracee, descriptor: i32, flags: Option<i32>) -> Option<()> {
    procfs::open_file(tracee.0, descriptor).filter(|(kind, _)| *kind == FileType::RegularFile)?;
    let file = tracee.descriptor(descriptor).ok()?;
    let present = fcntl_getfl(&file).ok().filter(|it| !it.intersects(OFlags::WRONLY | OFlags::PATH))?;
    let wanted = flags.map_or(present, |flags| OFlags::from_bits_retain(flags as u32));
    // We could set `O_NOATIME` where the thread may not.
    fcntl_setfl(&file, wanted - OFlags::DIRECT - (OFlags::NOATIME - present)).ok()
}
