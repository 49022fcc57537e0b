//! Numbers the steps of a job that has no sandboxes. The count is among its files, so that it moves with the job.

use std::io;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::Result;
use sk_protocol::compute::JOB_COMMANDS_DIR;
use sk_protocol::ids::JobId;

use super::ledger::Ledger;

const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// Runs an empty step on the job's first node, which uses up a number. It waits while the job is paused, or the managers
/// are out of reach. If the job ends, so do we.
fn next_from(head: JobId) -> Result<u32> {
    let mut has_explained = false;
    loop {
        let (answer, writer) = io::pipe()?;
        let mut step = Command::new(format!("{JOB_COMMANDS_DIR}/srun"))
            .arg(format!("--jobid={head}"))
            .args(["--overlap", "-N1", "-n1", "/bin/sh", "-c", "echo $SLURM_STEP_ID"])
            .env_clear()
            .current_dir("/")
            .stdin(Stdio::null())
            .stdout(writer.try_clone()?)
            .stderr(writer)
            .spawn()?;
        let answer = io::read_to_string(answer)?;
        // This fails if `SIGCHLD` is ignored.
        _ = step.wait();
        if let Some(number) = answer.lines().find_map(|line| line.parse().ok()) {
            return Ok(number);
        }
        if !std::mem::replace(&mut has_explained, true) {
            crate::output::notice(format_args!("waiting for a number for this step: {}", answer.trim()));
        }
        std::thread::sleep(RETRY_PAUSE);
    }
}

pub fn next() -> Result<u32> {
    let ledger = Ledger::open()?;
    match ledger.head()? {
        Some(head) => next_from(head),
        None => Ok(ledger.count_step()?),
    }
}
