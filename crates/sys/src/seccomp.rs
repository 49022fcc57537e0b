//! Installs seccomp filters.

use std::io;

pub use libc::sock_filter as Instruction;

/// Adds a filter to the calling thread, for good. It needs `CAP_SYS_ADMIN` or `no_new_privs`.
pub fn install(program: &[Instruction]) -> io::Result<()> {
    let program = libc::sock_fprog {
        len: program.len().try_into().map_err(io::Error::other)?,
        filter: program.as_ptr().cast_mut(),
    };
    // Without this flag some kernels turn on speculation barriers, which slow the program down.
    let flags = libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    // SAFETY: the kernel only reads the program, which outlives the call.
    match unsafe { libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
