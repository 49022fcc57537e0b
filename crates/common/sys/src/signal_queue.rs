//! Sends a number to a process as the value of a real-time signal (sigqueue(3)). These arrive in order, and none is merged.

use std::io;
use std::os::fd::{IntoRawFd, OwnedFd};
use std::sync::atomic::{AtomicI32, Ordering};

use rustix::pipe::{PipeFlags, pipe_with};

static WRITER: AtomicI32 = AtomicI32::new(-1);

pub fn send(pid: i32, signal: i32, value: u64) -> io::Result<()> {
    let value = libc::sigval { sival_ptr: std::ptr::without_provenance_mut(value as usize) };
    // SAFETY: the pointer is only a number, and nobody follows it.
    if unsafe { libc::sigqueue(pid, signal, value) } == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Replaces the signal's handler for good. Gives a pipe that gets each value in native byte order, and 0 for a plain `kill`.
pub fn receive(signal: i32) -> io::Result<OwnedFd> {
    extern "C" fn handle(_: i32, info: &libc::siginfo_t, _: *mut libc::c_void) {
        // SAFETY: a queued signal has a value. `write` may be called from a handler, and `errno` is put back.
        unsafe {
            let value = if info.si_code == libc::SI_QUEUE { info.si_value().sival_ptr as u64 } else { 0 };
            let errno = *libc::__errno_location();
            libc::write(WRITER.load(Ordering::SeqCst), (&raw const value).cast(), size_of::<u64>());
            *libc::__errno_location() = errno;
        }
    }
    let (reader, writer) = pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK)?;
    WRITER.store(writer.into_raw_fd(), Ordering::SeqCst);
    // SAFETY: all zeros are a valid action, and the handler has the form that `SA_SIGINFO` asks for.
    let outcome = unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = handle as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_RESTART;
        libc::sigaction(signal, &action, std::ptr::null_mut())
    };
    if outcome == 0 { Ok(reader) } else { Err(io::Error::last_os_error()) }
}
