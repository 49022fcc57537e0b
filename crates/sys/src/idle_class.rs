//! The scheduling class of threads that should run only on an otherwise idle CPU.

use std::io;

/// Puts one of our threads in the idle class, or back in the normal one.
///
/// The scheduler treats a CPU that runs only such threads as idle, and preempts them at once.
pub fn set(thread: i32, idle: bool) -> io::Result<()> {
    let policy = if idle { libc::SCHED_IDLE } else { libc::SCHED_OTHER };
    let priority = 0i32;
    // SAFETY: the kernel reads one `sched_param`, which is a single int.
    match unsafe { libc::syscall(libc::SYS_sched_setscheduler, thread, policy, &raw const priority) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
