//! What the kernel says of a thread that has sent a request.

use std::io;

use rustix::io::Errno;

/// Lets a test be such a kernel.
#[cfg(test)]
pub static IN_EXECVE: parking_lot::RwLock<()> = parking_lot::RwLock::new(());

/// On many kernels this waits for a thread that is in `execve`, which in turn waits for us as it closes its files. So no
/// thread that serves requests may call it, nor one that holds a lock.
pub fn last_cpu(thread: u32) -> io::Result<usize> {
    #[cfg(test)]
    drop(IN_EXECVE.read());
    let text = std::fs::read(format!("/proc/{thread}/task/{thread}/stat"))?;
    parse(&String::from_utf8_lossy(&text)).ok_or(io::ErrorKind::InvalidData.into())
}

pub fn this_thread() -> u32 {
    rustix::thread::gettid().as_raw_pid() as u32
}

/// This never waits. In doubt, it says yes.
pub fn is_runnable(thread: u32) -> bool {
    match std::fs::read(format!("/proc/{thread}/task/{thread}/status")) {
        Ok(status) => {
            let state = status.split(|&byte| byte == b'\n').find_map(|line| line.strip_prefix(b"State:\t"));
            state.is_none_or(|state| state.starts_with(b"R"))
        }
        Err(error) => !is_gone(&error),
    }
}

fn is_gone(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::NOENT | Errno::SRCH))
}

/// proc_pid_stat(5): `processor` is the 37th field after the name.
fn parse(text: &str) -> Option<usize> {
    text.rsplit_once(") ")?.1.split(' ').nth(36)?.parse().ok()
}
