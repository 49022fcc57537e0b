//! The descriptors that a process is born with.

/// Closes every descriptor but the standard three, so that a daemon holds none of its caller's pipes open.
///
/// Call it first thing in `main`, before anything has been opened.
pub fn close_inherited() {
    // SAFETY: this early in a process, no value owns a descriptor above 2.
    unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, 0) };
}
