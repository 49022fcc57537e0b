//! The descriptors that a process or a thread is born with.

/// Closes every descriptor but the standard three, so that a daemon holds none of its caller's pipes open.
///
/// Call it first thing in `main`, before anything has been opened.
pub fn close_inherited() {
    // SAFETY: this early in a process, no value owns a descriptor above 2.
    unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, 0) };
}

/// Starts a thread with a descriptor table of its own, which has only the standard streams.
///
/// `work` must use no descriptor of another thread's, and hand none of its own to one.
pub fn spawn_apart(
    name: &str,
    work: impl FnOnce() + Send + 'static,
) -> std::io::Result<std::thread::JoinHandle<()>> {
    std::thread::Builder::new().name(name.into()).spawn(|| {
        // SAFETY: with this flag, other threads keep their descriptors.
        if unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE) } == 0 {
            work();
        }
    })
}

/// Whether a read of this file takes hold of its buffer's pages before it knows that there are any bytes for them.
pub fn pins_buffers(file: std::os::fd::BorrowedFd) -> bool {
    const BEYOND_ANY_END: i64 = 1 << 60;
    // SAFETY: nothing is mapped at address zero, so the kernel can write nowhere.
    let result = unsafe {
        libc::pread(std::os::fd::AsRawFd::as_raw_fd(&file), std::ptr::null_mut(), 1, BEYOND_ANY_END)
    };
    result < 0 && std::io::Error::last_os_error().raw_os_error() == Some(libc::EFAULT)
}
