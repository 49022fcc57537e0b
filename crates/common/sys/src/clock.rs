//! The time with which the kernel stamps files.

use std::time::{Duration, SystemTime};

use rustix::fs::{MemfdFlags, Timespec, Timestamps, UTIME_NOW, fstat, futimens, memfd_create};

/// For a file system some of whose times the kernel sets itself. It is later than every stamp so far, and no later than the next.
///
/// No clock gives that. But since Linux 6.13, a file whose times have been read gets a fine stamp at its next change, and
/// no file is stamped earlier afterwards (`Documentation/filesystems/multigrain-ts.rst`).
pub fn file_time() -> SystemTime {
    let stamp = memfd_create("clock", MemfdFlags::CLOEXEC).and_then(|file| {
        let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
        fstat(&file)?;
        futimens(&file, &Timestamps { last_access: now, last_modification: now })?;
        fstat(&file)
    });
    stamp.map_or_else(
        |_| SystemTime::now(),
        |stamp| SystemTime::UNIX_EPOCH + Duration::new(stamp.st_mtime as u64, stamp.st_mtime_nsec as u32),
    )
}
