//! What comes of asking the supervisor to kill a job's largest process.

/// The process that is about to be killed.
pub struct Victim {
    /// As the job sees it.
    pub pid: i32,
    pub name: String,
    /// As the shim sees it.
    pub outer_pid: i32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum OomKill {
    /// The job has freed memory or lost a process since it was found to be too large, and may fit.
    NotNeeded,
    /// The largest process has been killed, now or earlier, or is ending by itself. Ask again.
    Dying,
    /// A frozen job must stay as it may have been saved. Ask again.
    Frozen,
    NoProcess,
}
