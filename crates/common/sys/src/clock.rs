//! Times of the kernel's that no clock gives.

use std::os::fd::OwnedFd;
use std::sync::OnceLock;
use std::time::{Duration, SystemTime};

use rustix::fs::{MemfdFlags, Timespec, Timestamps, UTIME_NOW, fstat, futimens, memfd_create};

/// For a file system some of whose times the kernel sets itself. It is later than every stamp so far, and no later than the next.
///
/// No clock gives that. But since Linux 6.13, a file whose times have been read gets a fine stamp at its next change, and
/// no file is stamped earlier afterwards (`Documentation/filesystems/multigrain-ts.rst`).
pub fn file_time() -> SystemTime {
    static FILE: OnceLock<OwnedFd> = OnceLock::new();
    let open = || memfd_create("clock", MemfdFlags::CLOEXEC).map(|new| FILE.get_or_init(|| new));
    let stamp = FILE.get().map_or_else(open, Ok).and_then(|file| {
        let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
        let stamp = || {
            futimens(file, &Timestamps { last_access: now, last_modification: now })?;
            let found = fstat(file)?;
            Ok(SystemTime::UNIX_EPOCH + Duration::new(found.st_mtime as u64, found.st_mtime_nsec as u32))
        };
        // The first stamp is a coarse one if the coarse clock has passed the file's last.
        let began = SystemTime::now();
        stamp().and_then(|first| if first >= began { Ok(first) } else { stamp() })
    });
    stamp.unwrap_or_else(|_| SystemTime::now())
}

/// What times(2) returns: hundredths of a second since a moment that differs between machines.
pub fn ticks() -> u64 {
    // SAFETY: with a null pointer, the call stores nothing.
    unsafe { libc::syscall(libc::SYS_times, 0usize) as u64 }
}
