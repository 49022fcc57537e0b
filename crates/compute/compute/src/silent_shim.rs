//! Looks at a job's threads from the monitor, while its shim gives no status and so cannot say whether they are stuck.
//!
//! Silence alone proves nothing, since a shim may only be starved. But it may also be what the job is stuck on.

use sk_sys::procfs::{numbers_in, read_of_thread, stat_field};

use crate::bounds::stalls::StallFinder;
use crate::sandbox::pid_namespace_of;

pub struct SilentShim {
    pid: u32,
    jobs_pid_namespace: u64,
    finder: StallFinder,
}

impl SilentShim {
    pub fn new(pid: u32, jobs_pid_namespace: u64) -> Self {
        Self { pid, jobs_pid_namespace, finder: StallFinder::default() }
    }

    /// Whether a thread of the job has been in one page fault for long, inside a call that may hold a file's lock.
    pub fn job_keeps_a_lock(&mut self) -> bool {
        let threads_of = |pid| numbers_in(&format!("/proc/{pid}/task"));
        let is_jobs = |&pid: &u32| pid_namespace_of(pid as i32).is_ok_and(|it| it == self.jobs_pid_namespace);
        let threads: Vec<_> = numbers_in("/proc").filter(is_jobs).flat_map(threads_of).collect();
        let wants_a_cpu =
            |thread| read_of_thread(thread, "stat").is_ok_and(|it| stat_field(&it, 3) == Some("R"));
        self.finder.look(&threads, threads_of(self.pid).any(wants_a_cpu)).keeps_a_lock
    }
}
