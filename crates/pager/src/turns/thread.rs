//! What the kernel says of a job's threads.

use std::time::Duration;

use sk_sys::ptrace::Tracee;

use crate::state::JobState;

/// Faults name a thread by its id in the job's pid namespace, which we reach through one of its agents.
#[derive(Clone, Copy)]
pub struct Threads(Option<Tracee>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// It runs, or waits only for a CPU or a page.
    Busy,
    /// It waits in a system call.
    Blocked,
    Gone,
}

impl Threads {
    pub fn of(state: &JobState) -> Self {
        Self(state.spaces.values().find_map(|space| Some(Tracee(space.process.inside()?.agent.pid()))))
    }

    pub fn cpu_time(self, id: u32) -> Option<Duration> {
        self.read(id, "schedstat")?.split(' ').next()?.parse().ok().map(Duration::from_nanos)
    }

    pub fn activity(self, id: u32) -> Activity {
        match self.read(id, "syscall") {
            // A zombie has no stack.
            Some(call) if call.starts_with("-1 0x0 ") => Activity::Gone,
            Some(call) if call.starts_with("running") || call.starts_with("-1") => Activity::Busy,
            Some(_) => Activity::Blocked,
            None => Activity::Gone,
        }
    }

    fn read(self, id: u32, file: &str) -> Option<String> {
        let id = self.0?.resolve(id as i32).ok()?;
        std::fs::read_to_string(format!("/proc/{id}/task/{id}/{file}")).ok()
    }
}
