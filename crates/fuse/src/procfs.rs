//! What the kernel says of a thread that has sent a request.

use std::io;

use rustix::io::Errno;

pub struct ThreadStat {
    pub is_runnable: bool,
    pub user_ticks: u64,
    pub last_cpu: usize,
}

/// On many kernels this waits for a thread that is in `execve`, which in turn waits for us as it closes its files.
pub fn thread_stat(thread: u32) -> io::Result<ThreadStat> {
    let text = std::fs::read(format!("/proc/{thread}/task/{thread}/stat"))?;
    parse(&String::from_utf8_lossy(&text)).ok_or(io::ErrorKind::InvalidData.into())
}

/// This never waits.
pub fn is_asleep(thread: u32) -> bool {
    let status = std::fs::read(format!("/proc/{thread}/task/{thread}/status")).unwrap_or_default();
    let state = status.split(|&byte| byte == b'\n').find_map(|line| line.strip_prefix(b"State:\t"));
    state.is_some_and(|state| !state.starts_with(b"R"))
}

pub fn is_gone(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::NOENT | Errno::SRCH))
}

/// proc_pid_stat(5): `state`, `utime` and `processor` are the 1st, 12th and 37th fields after the name.
fn parse(text: &str) -> Option<ThreadStat> {
    let fields: Vec<_> = text.rsplit_once(") ")?.1.split(' ').collect();
    Some(ThreadStat {
        is_runnable: *fields.first()? == "R",
        user_ticks: fields.get(11)?.parse().ok()?,
        last_cpu: fields.get(36)?.parse().ok()?,
    })
}
