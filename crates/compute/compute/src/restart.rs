//! A fenced monitor starts afresh by replacing itself with `exec`.
//!
//! That is a crash in all but the pid, so a fence needs no clean-up code of its own: every thread ends at
//! once, which kills the jobs; every socket and mount closes; and nothing that the old incarnation knew can
//! reach a file, a log or a parent.

use std::io::Write;

use rustix::process::{Pid, WaitOptions};
use sk_fuse::Connections;

use crate::bounds::cgroup::JobGroup;
use crate::bounds::procfs::{numbers_in, read};
use crate::sandbox::SHARED_MEMORY_DIR;

/// Returns only if that failed.
pub fn start_afresh() -> anyhow::Error {
    let error = sk_sys::restart::replace_this_process();
    anyhow::Error::new(error).context("this node was fenced and could not restart itself; start it again")
}

/// Buries the earlier incarnation's jobs.
pub fn tidy_up(cgroups: Option<Vec<JobGroup>>) {
    let children = std::fs::read_to_string(format!("/proc/self/task/{}/children", std::process::id()));
    let children: Vec<_> =
        children.unwrap_or_default().split(' ').filter_map(|pid| Pid::from_raw(pid.parse().ok()?)).collect();
    tokio::task::spawn_blocking(move || {
        free_killed_shims();
        children
            .into_iter()
            .for_each(|child| _ = rustix::process::waitpid(Some(child), WaitOptions::empty()));
        drop(cgroups);
    });
}

/// A shim that was killed together with its monitor and its zygote may be waiting for its own `/dev/shm`, and its job with it.
fn free_killed_shims() {
    for pid in numbers_in("/proc").filter(|&pid| is_killed_shim(pid)) {
        for thread in numbers_in(&format!("/proc/{pid}/task")) {
            let connection = || connection_in(&read(pid, &format!("task/{thread}/mountinfo")));
            let Some(number) = connection() else { continue };
            let abort = Connections::open().and_then(|all| all.abort_file(number));
            // The number is nobody else's as long as the thread has the mount.
            if connection() == Some(number) && is_killed_shim(pid) {
                _ = abort.and_then(|mut abort| abort.write(b"1"));
            }
        }
    }
}

/// Root's, and pid 1 of its namespace, so that no job can pass for one.
fn is_killed_shim(pid: u32) -> bool {
    if !matches!(read(pid, "comm").trim_end(), "job-shim" | "spare-shim") {
        return false;
    }
    let status = read(pid, "status");
    let field = |name| status.lines().find_map(|line| line.strip_prefix(name)).unwrap_or_default().trim();
    let is_killed =
        u64::from_str_radix(field("ShdPnd:"), 16).is_ok_and(|set| set >> (libc::SIGKILL - 1) & 1 == 1);
    field("Uid:") == "0\t0\t0\t0"
        && field("NSpid:").ends_with("\t1")
        && (is_killed || field("State:").starts_with('Z'))
}

/// From a shim's table of mounts. See proc_pid_mountinfo(5).
fn connection_in(mounts: &str) -> Option<u32> {
    mounts.lines().find_map(|line| match line.split(' ').collect::<Vec<_>>()[..] {
        [_, _, device, _, SHARED_MEMORY_DIR, ..] => device.strip_prefix("0:")?.parse().ok(),
        _ => None,
    })
}
