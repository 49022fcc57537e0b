//! Reaches a file on which a program has a write lease, so that nobody else can open it: fcntl(2).

use std::fs::File;
use std::io;
use std::path::Path;

use rustix::fs::{AtFlags, StatxFlags, statx};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use sk_protocol::storage::InodeId;

/// Reading it can take milliseconds.
const ALL_LOCKS: &str = "/proc/locks";

/// The lines about leases on files with this number, in a list of locks: proc_locks(5).
fn leases_on(file: InodeId, list: impl AsRef<Path>) -> Vec<String> {
    let (locks, ending) = (std::fs::read_to_string(list), format!(":{} 0 EOF", file.0));
    let is_its = |line: &&str| line.contains("LEASE") && line.ends_with(&ending);
    locks.unwrap_or_default().lines().filter(is_its).map(String::from).collect()
}

pub async fn has_write_lease(file: InodeId) -> bool {
    let look = move || leases_on(file, ALL_LOCKS).iter().any(|line| line.contains("WRITE"));
    tokio::task::spawn_blocking(look).await.unwrap_or(false)
}

/// Copies the descriptor by which the lease is held, unless the process that took the lease has closed it.
///
/// Closing the copy waits for the file's write-backs, as the program's own `close` would.
pub fn borrow_descriptor(mount: &File, file: InodeId) -> io::Result<File> {
    let identity = |file: &File| {
        let found = statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
        Some(((found.stx_dev_major, found.stx_dev_minor), found.stx_ino))
    };
    let borrow_from = |line: String| {
        let pid = line.split_ascii_whitespace().nth_back(3)?.parse().ok().filter(|&pid| pid > 0)?;
        let process = pidfd_open(Pid::from_raw(pid)?, PidfdFlags::empty()).ok()?;
        std::fs::read_dir(format!("/proc/{pid}/fdinfo")).ok()?.flatten().find_map(|entry| {
            leases_on(file, entry.path()).first()?;
            let number = entry.file_name().to_str()?.parse().ok()?;
            let copy = pidfd_getfd(&process, number, PidfdGetfdFlags::empty()).ok()?.into();
            (identity(&copy)? == (identity(mount)?.0, file.0)).then_some(copy)
        })
    };
    leases_on(file, ALL_LOCKS).into_iter().find_map(borrow_from).ok_or(io::ErrorKind::WouldBlock.into())
}
