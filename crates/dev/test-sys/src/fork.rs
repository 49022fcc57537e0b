//! Runs a closure in a process of its own, which inherits our mappings and descriptors.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};

/// Returns the child's pid. The child exits with what `body` returns. The caller must be its process's only thread.
pub fn fork(body: impl FnOnce() -> i32) -> io::Result<i32> {
    assert_eq!(std::fs::read_dir("/proc/self/task")?.count(), 1, "only a lone thread may fork");
    // SAFETY: there is no other thread whose locks or half-made changes the child could inherit.
    match unsafe { libc::fork() } {
        -1 => Err(io::Error::last_os_error()),
        0 => std::process::exit(catch_unwind(AssertUnwindSafe(body)).unwrap_or(101)),
        child => Ok(child),
    }
}
