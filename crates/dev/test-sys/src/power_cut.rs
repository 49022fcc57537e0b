//! What a power cut does to a file system, for fault tests.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

/// `_IOR('X', 125, __u32)`, which ext4 and XFS both know.
const SHUTDOWN: libc::Ioctl = 0x8004_587d;
const WITHOUT_FLUSHING: u32 = 2;

/// Stops the file system that `folder` is on. Nothing more reaches its device, so what was not synced is
/// gone when it is mounted again.
pub fn drop_unsynced_writes(folder: &File) -> io::Result<()> {
    // SAFETY: the kernel only reads the flag, which lives for the whole program.
    match unsafe { libc::ioctl(folder.as_raw_fd(), SHUTDOWN, &WITHOUT_FLUSHING) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
