//! Changes a mount that is not attached yet: mount_setattr(2).

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};

/// Adds `MOUNT_ATTR_` flags.
pub fn restrict(mount: BorrowedFd, flags: u32) -> io::Result<()> {
    let attributes = libc::mount_attr { attr_set: flags.into(), attr_clr: 0, propagation: 0, userns_fd: 0 };
    let (mount, size) = (mount.as_raw_fd(), size_of_val(&attributes));
    // SAFETY: the path and the attributes outlive the call, which only reads them, and `size` is the latter's.
    let result = unsafe {
        libc::syscall(
            libc::SYS_mount_setattr,
            mount,
            c"".as_ptr(),
            libc::AT_EMPTY_PATH,
            &raw const attributes,
            size,
        )
    };
    if result == -1 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
