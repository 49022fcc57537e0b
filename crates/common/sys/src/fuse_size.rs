//! Raises the kernel's size for a FUSE file, and leaves all its cached pages as they are.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};

const NOTIFY_STORE: i32 = 4;

/// A `fuse_out_header` and a `fuse_notify_store_out`: linux/fuse.h.
#[repr(C)]
struct StoreNotice {
    length: u32,
    code: i32,
    unique: u64,
    inode: u64,
    offset: u64,
    bytes: u32,
    padding: u32,
}

/// Announces a store of the file's new last byte, and withholds that byte.
///
/// The kernel raises its size first, and then fails to copy (`fuse_notify_store`). A real byte could overwrite what a
/// program has stored there in between. The call waits for the lock of the last page, and leaves that page unfilled in
/// the cache.
pub fn raise(connection: BorrowedFd<'_>, inode: u64, size: u64) -> io::Result<()> {
    let Some(offset) = size.checked_sub(1) else { return Ok(()) };
    let length = size_of::<StoreNotice>() as u32 + 1;
    let notice = StoreNotice { length, code: NOTIFY_STORE, unique: 0, inode, offset, bytes: 1, padding: 0 };
    let parts = [
        libc::iovec { iov_base: (&raw const notice).cast_mut().cast(), iov_len: size_of::<StoreNotice>() },
        libc::iovec { iov_base: std::ptr::null_mut(), iov_len: 1 },
    ];
    // SAFETY: the kernel only reads the parts, and checks their addresses itself.
    let written = unsafe { libc::writev(connection.as_raw_fd(), parts.as_ptr(), parts.len() as i32) };
    match io::Error::last_os_error() {
        error if written < 0 && error.raw_os_error() != Some(libc::EFAULT) => Err(error),
        _ => Ok(()),
    }
}
