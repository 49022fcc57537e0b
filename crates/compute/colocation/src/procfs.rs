//! What the kernel says of a thread that has sent a request.

use std::io;

use rustix::io::Errno;
use sk_sys::procfs::{field, read_of_thread, stat_field};

/// Lets a test be such a kernel.
#[cfg(test)]
pub static IN_EXECVE: parking_lot::RwLock<()> = parking_lot::RwLock::new(());

/// On many kernels this waits for a thread that is in `execve`, which in turn waits for us as it closes its files. So no
/// thread that serves requests may call it, nor one that holds a lock.
pub fn last_cpu(thread: u32) -> io::Result<usize> {
    #[cfg(test)]
    drop(IN_EXECVE.read());
    let stat = read_of_thread(thread, "stat")?;
    stat_field(&stat, 39).and_then(|cpu| cpu.parse().ok()).ok_or(io::ErrorKind::InvalidData.into())
}

pub fn this_thread() -> u32 {
    rustix::thread::gettid().as_raw_pid() as u32
}

/// This never waits. In doubt, it says yes.
pub fn is_runnable(thread: u32) -> bool {
    match read_of_thread(thread, "status") {
        Ok(status) => field(&status, "State:").is_none_or(|state| state.starts_with('R')),
        Err(error) => !is_gone(&error),
    }
}

fn is_gone(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::NOENT | Errno::SRCH))
}
