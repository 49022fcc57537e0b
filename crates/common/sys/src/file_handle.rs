//! Opens a FUSE file by its inode number, without a path: open_by_handle_at(2).

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};

/// `FILEID_INO64_GEN` in linux/exportfs.h.
const FUSE_HANDLE: i32 = 0x81;

#[repr(C)]
struct Handle {
    bytes: u32,
    kind: i32,
    /// The inode's upper half, its lower half, and its generation.
    words: [u32; 3],
}

/// For reading, and without waiting for a lease. The kernel must know the inode, with generation 0, in the mount that `mount` is open in.
pub fn open_fuse_inode(mount: BorrowedFd, inode: u64) -> io::Result<OwnedFd> {
    open(mount, inode, libc::O_RDONLY | libc::O_NONBLOCK)
}

/// The same with `O_PATH`, which sends the file system no request.
pub fn locate_fuse_inode(mount: BorrowedFd, inode: u64) -> io::Result<OwnedFd> {
    open(mount, inode, libc::O_PATH)
}

/// It takes `CAP_DAC_READ_SEARCH`, which Linux checks before it looks at the handle.
pub fn is_permitted() -> bool {
    let located = std::fs::File::open("/proc").and_then(|any| locate_fuse_inode(any.as_fd(), 0));
    !located.is_err_and(|error| error.raw_os_error() == Some(libc::EPERM))
}

fn open(mount: BorrowedFd, inode: u64, flags: i32) -> io::Result<OwnedFd> {
    let words = [(inode >> 32) as u32, inode as u32, 0];
    let handle = Handle { bytes: size_of_val(&words) as u32, kind: FUSE_HANDLE, words };
    let flags = flags | libc::O_CLOEXEC;
    // SAFETY: the handle has the layout of `struct file_handle` and the length that it states. The descriptor is new.
    unsafe {
        match libc::syscall(libc::SYS_open_by_handle_at, mount.as_raw_fd(), &raw const handle, flags) {
            -1 => Err(io::Error::last_os_error()),
            descriptor => Ok(OwnedFd::from_raw_fd(descriptor as RawFd)),
        }
    }
}
