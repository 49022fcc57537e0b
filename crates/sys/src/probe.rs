//! Asks the kernel what it can do, for `doctor`.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

const UFFDIO_API: u64 = 0xC018_AA3F;
const UFFD_API: u64 = 0xAA;

/// The parts of userfaultfd(2) that paging rests on.
pub struct UserfaultfdSupport {
    pub write_protect: bool,
    pub fork_events: bool,
    pub moves: bool,
}

pub fn userfaultfd() -> io::Result<UserfaultfdSupport> {
    // SAFETY: the call takes only flags.
    let descriptor = unsafe { libc::syscall(libc::SYS_userfaultfd, libc::O_CLOEXEC) };
    if descriptor < 0 {
        return Err(io::Error::last_os_error());
    }
    // SAFETY: the descriptor is new, and nothing else knows of it.
    let descriptor = unsafe { OwnedFd::from_raw_fd(descriptor as i32) };
    let mut api = [UFFD_API, 0, 0];
    // SAFETY: the kernel reads and writes the three words that we own. No memory is registered.
    if unsafe { libc::ioctl(descriptor.as_raw_fd(), UFFDIO_API, api.as_mut_ptr()) } < 0 {
        return Err(io::Error::last_os_error());
    }
    let has = |bit: u32| api[1] & 1 << bit != 0;
    Ok(UserfaultfdSupport { write_protect: has(0), fork_events: has(1), moves: has(16) })
}
