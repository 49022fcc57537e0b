//! A pipe that closes as soon as this process is killed, even if one of its threads cannot exit.

use std::io::{self, PipeReader};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::mpsc;

/// Holds a pipe's only write end, in a thread with a descriptor table of its own.
///
/// The table that the other threads share stays open until the last of them is gone.
pub struct Lifeline {
    _release: mpsc::Sender<()>,
}

impl Lifeline {
    /// The reader sees the end of the file when the lifeline is dropped or the process is killed or crashes. It will leave no core file.
    pub fn new() -> io::Result<(Self, PipeReader)> {
        // For a core file, no thread exits until all have stopped, which the one that is stuck never does.
        rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)?;
        let (reader, writer) = io::pipe()?;
        let descriptor = writer.as_raw_fd();
        let (release, released) = mpsc::channel();
        let (report, outcome) = mpsc::channel();
        std::thread::Builder::new().name("lifeline".into()).spawn(move || {
            let _ = report.send(keep_only(descriptor));
            let _ = released.recv();
        })?;
        outcome.recv().map_err(io::Error::other)??;
        Ok((Self { _release: release }, reader))
    }
}

/// Starts a thread with a descriptor table of its own, which has only the standard streams. The threads that it starts share that table.
///
/// What they open is closed as soon as the process is killed. `body` must not use or drop a descriptor of another thread's.
pub fn spawn_without_descriptors(name: &str, body: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let run = move || {
        // SAFETY: descriptors are closed only in this thread's new private table, and `body` uses none that it has not opened.
        if unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE) } == 0 {
            body();
        }
    };
    std::thread::Builder::new().name(name.into()).spawn(run).map(drop)
}

fn keep_only(descriptor: RawFd) -> io::Result<()> {
    let kept = descriptor.cast_unsigned();
    // SAFETY: descriptors are closed only in the calling thread's new private table, and that thread uses no
    // descriptor from here on. The kernel closes the kept one when the thread exits.
    let failed = unsafe {
        libc::unshare(libc::CLONE_FILES) != 0
            || (kept > 0 && libc::syscall(libc::SYS_close_range, 0, kept - 1, 0) != 0)
            || libc::syscall(libc::SYS_close_range, kept + 1, u32::MAX, 0) != 0
    };
    if failed { Err(io::Error::last_os_error()) } else { Ok(()) }
}
