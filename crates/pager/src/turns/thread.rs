//! What the kernel says of one of the job's threads.

use std::time::Duration;

use sk_sys::ptrace::Tracee;

/// By its id on this node.
#[derive(Clone, Copy)]
pub struct Thread(i32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// It runs, or waits only for a CPU or a page.
    Busy,
    InSystemCall,
    Gone,
}

impl Thread {
    /// Faults name a thread by its id in the job's namespace, where `agent` is too.
    pub fn find(agent: i32, id: u32) -> Option<Self> {
        Tracee(agent).resolve(id as i32).ok().map(Self)
    }

    pub fn cpu_time(self) -> Option<Duration> {
        self.read("schedstat")?.split(' ').next()?.parse().ok().map(Duration::from_nanos)
    }

    pub fn activity(self) -> Activity {
        match self.read("syscall") {
            // A zombie has no stack.
            Some(call) if call.starts_with("-1 0x0 ") => Activity::Gone,
            Some(call) if call.starts_with("running") || call.starts_with("-1") => Activity::Busy,
            Some(_) => Activity::InSystemCall,
            None => Activity::Gone,
        }
    }

    fn read(self, file: &str) -> Option<String> {
        std::fs::read_to_string(format!("/proc/{0}/task/{0}/{file}", self.0)).ok()
    }
}
