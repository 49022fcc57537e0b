//! Which thread gets a contended CPU.

use std::io;
use std::time::Duration;

/// Puts one of our threads in the idle class, or back in the normal one.
///
/// The scheduler treats a CPU that runs only such threads as idle, and preempts them at once.
pub fn set_idle(thread: i32, idle: bool) -> io::Result<()> {
    set_policy(thread, if idle { libc::SCHED_IDLE } else { libc::SCHED_OTHER }, 0)
}

/// Puts one of our threads ahead of all ordinary ones, or back in the normal class.
pub fn set_real_time(thread: i32, real_time: bool) -> io::Result<()> {
    set_policy(thread, if real_time { libc::SCHED_RR } else { libc::SCHED_OTHER }, real_time.into())
}

fn set_policy(thread: i32, policy: i32, priority: i32) -> io::Result<()> {
    // SAFETY: the kernel reads one `sched_param`, which is a single int.
    match unsafe { libc::syscall(libc::SYS_sched_setscheduler, thread, policy, &raw const priority) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Gives a thread a short time slice. Since Linux 6.12 it then runs soon after waking, but gets no more time.
pub fn set_slice(thread: i32, slice: Duration) -> io::Result<()> {
    // The call also sets the niceness.
    let niceness =
        rustix::process::getpriority_process(rustix::process::Pid::from_raw(thread))?.cast_unsigned();
    let attributes: [u64; 6] =
        [48, libc::SCHED_FLAG_KEEP_POLICY as u64, niceness.into(), slice.as_nanos() as u64, 0, 0];
    // SAFETY: the kernel reads one `sched_attr`, whose first field says that it has these 48 bytes.
    match unsafe { libc::syscall(libc::SYS_sched_setattr, thread, attributes.as_ptr(), 0) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Whether `thread` is one of this process's.
pub fn is_own_thread(thread: u32) -> bool {
    // SAFETY: signal 0 sends nothing.
    unsafe { libc::syscall(libc::SYS_tgkill, std::process::id(), thread, 0) == 0 }
}

/// Gives the calling thread, and those that it starts, this niceness. Going below zero needs root.
///
/// Where sessions share the CPUs equally, niceness counts only within each: see "The autogroup feature" in sched(7). So
/// a process that has a session of its own gives that the same.
pub fn set_niceness(niceness: i32) -> io::Result<()> {
    rustix::process::setpriority_process(None, niceness)?;
    if rustix::process::getsid(None)? == rustix::process::getpid() {
        // Not every kernel has the file.
        _ = std::fs::write("/proc/self/autogroup", niceness.to_string());
    }
    Ok(())
}
