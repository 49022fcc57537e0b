//! Lets a monitor start afresh under its own pid, as if it had crashed and been started again.

use std::ffi::CString;
use std::os::unix::ffi::OsStringExt;

/// Returns only if that failed.
pub fn replace_this_process() -> std::io::Error {
    let arguments: Vec<_> = std::env::args_os().flat_map(|word| CString::new(word.into_vec())).collect();
    // `Command::exec` would first make `SIGPIPE` deadly, while other threads still write to closed links.
    let Err(error) = nix::unistd::execv(c"/proc/self/exe", &arguments);
    error.into()
}

/// Takes back the name that [`replace_this_process`] changed.
pub fn restore_name() {
    _ = std::fs::write("/proc/self/comm", "splitkernel");
}
