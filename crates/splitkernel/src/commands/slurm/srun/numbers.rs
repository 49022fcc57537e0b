//! Numbers a job's steps. The count is kept on its first node.

use std::io::{self, Write};
use std::process::Command;

use anyhow::{Context, Result};
use sk_protocol::compute::JOB_COMMANDS_DIR;
use sk_protocol::ids::JobId;

use super::cpus::open;

/// It has a byte for each step so far.
const COUNT_FILE: &str = "steps";
/// On a job's other nodes, where its tasks run as child jobs, this has its id.
const HEAD_FILE: &str = "head";

pub fn note_head(job: JobId) -> io::Result<()> {
    write!(open(HEAD_FILE)?, "{job}")
}

/// The job of whose step this one is a part, if any.
pub fn head() -> io::Result<Option<JobId>> {
    Ok(io::read_to_string(open(HEAD_FILE)?)?.parse().ok().map(JobId))
}

pub fn next() -> Result<u32> {
    if let Some(head) = head()? {
        // An empty step there uses up a number.
        let answer = Command::new(format!("{JOB_COMMANDS_DIR}/srun"))
            .arg(format!("--jobid={head}"))
            .args(["--overlap", "-N1", "-n1", "/bin/sh", "-c", "echo $SLURM_STEP_ID"])
            .env_clear()
            .current_dir("/")
            .output()?;
        return String::from_utf8_lossy(&answer.stdout).trim().parse().ok().with_context(|| {
            format!(
                "job {head} has given the step no number: {}",
                String::from_utf8_lossy(&answer.stderr).trim()
            )
        });
    }
    let mut steps = open(COUNT_FILE)?;
    steps.lock()?;
    let number = steps.metadata()?.len();
    steps.write_all(b".")?;
    Ok(number as u32)
}
