//! A fenced monitor starts afresh by replacing itself with `exec`.
//!
//! That is a crash in all but the pid, so a fence needs no clean-up code of its own: every thread ends at
//! once, which kills the jobs; every socket and mount closes; and nothing that the old incarnation knew can
//! reach a file, a log or a parent.

use rustix::process::{Pid, WaitOptions};

use crate::bounds::cgroup::JobGroup;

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
        children
            .into_iter()
            .for_each(|child| _ = rustix::process::waitpid(Some(child), WaitOptions::empty()));
        drop(cgroups);
    });
}
