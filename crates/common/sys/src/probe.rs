//! Asks the kernel what it can do, for `doctor`.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

use linux_raw_sys::{general, ioctl};

/// The parts of userfaultfd(2) that paging rests on.
pub struct UserfaultfdSupport {
    pub write_protect: bool,
    pub fork_events: bool,
}

pub fn userfaultfd() -> io::Result<UserfaultfdSupport> {
    // SAFETY: the call takes only flags.
    let descriptor = unsafe { libc::syscall(libc::SYS_userfaultfd, libc::O_CLOEXEC) };
    if descriptor < 0 {
        return Err(io::Error::last_os_error());
    }
    // SAFETY: the descriptor is new, and nothing else knows of it.
    let descriptor = unsafe { OwnedFd::from_raw_fd(descriptor as i32) };
    let mut api: [u64; 3] = [general::UFFD_API.into(), 0, 0];
    // SAFETY: the kernel reads and writes the three words that we own. No memory is registered.
    if unsafe { libc::ioctl(descriptor.as_raw_fd(), ioctl::UFFDIO_API.into(), api.as_mut_ptr()) } < 0 {
        return Err(io::Error::last_os_error());
    }
    let has = |feature: u32| api[1] & u64::from(feature) != 0;
    Ok(UserfaultfdSupport {
        write_protect: has(general::UFFD_FEATURE_PAGEFAULT_FLAG_WP),
        fork_events: has(general::UFFD_FEATURE_EVENT_FORK),
    })
}
