//! The core file of a process that is to run on.
//!
//! Only the tracer can read its registers and memory, and the tracer must not wait for a file. So another thread does the
//! waiting, and asks the tracer for one piece at a time.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sk_sys::ptrace::Tracee;

use crate::core_file::{CoreFile, Pattern};

pub struct LiveCore {
    pub process: Tracee,
    pub stage: Stage,
}

pub enum Stage {
    /// The tracer has yet to confirm that the process is one of those that it traces.
    Named,
    Found,
    Created(File),
    Copying(CoreFile),
    Ended(io::Result<()>),
}

/// `ask_tracer` says whether the tracer has done its next part. No single wait is longer than `timeout`.
pub fn write(
    process: Tracee,
    timeout: Duration,
    ask_tracer: impl Fn(Arc<Mutex<LiveCore>>) -> bool,
) -> io::Result<()> {
    let core = Arc::new(Mutex::new(LiveCore { process, stage: Stage::Named }));
    while ask_tracer(core.clone()) {
        match &mut core.lock().stage {
            Stage::Ended(outcome) => return std::mem::replace(outcome, Ok(())),
            Stage::Copying(file) => file.wait(timeout)?.then_some(()).ok_or(io::ErrorKind::TimedOut)?,
            stage @ Stage::Found => {
                let creation = Pattern::in_working_directory().create(process.0, 0)?;
                *stage =
                    Stage::Created(creation.recv_timeout(timeout).map_err(|_| io::ErrorKind::TimedOut)??);
            }
            Stage::Named | Stage::Created(_) => {}
        }
    }
    Err(io::Error::other("its job has ended, or its supervisor is too busy"))
}
