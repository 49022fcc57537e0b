//! The end of a process.

use serde::{Deserialize, Serialize};

/// How a job's first process or a step ended, as `waitpid` tells it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Exit {
    Code(i32),
    Signal(i32),
}

impl Exit {
    pub const KILLED: Exit = Exit::Signal(libc::SIGKILL);
}
