//! Numbers a job's steps. The count is kept on its first node.

use std::fs::File;
use std::io;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::Result;
use sk_protocol::compute::JOB_COMMANDS_DIR;
use sk_protocol::ids::JobId;

use super::cpus::{open, path_of};

/// Its length is the number of steps so far. Neither file has data, so a job whose user is over a quota can make them.
const COUNT_FILE: &str = "steps";
/// For scripts that empty `/tmp` between their steps.
const COPY_OF_COUNT: &str = "/var/tmp/.srun-steps";
/// On a job's other nodes, where its tasks run as child jobs, this link has its id.
const HEAD_FILE: &str = "head";
const RETRY_PAUSE: Duration = Duration::from_millis(500);

pub fn note_head(job: JobId) -> io::Result<()> {
    std::os::unix::fs::symlink(job.to_string(), path_of(HEAD_FILE)?)
}

/// The job of whose step this one is a part, if any.
pub fn head() -> io::Result<Option<JobId>> {
    match path_of(HEAD_FILE)?.read_link() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        target => Ok(target?.to_string_lossy().parse().ok().map(JobId)),
    }
}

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
    if let Some(head) = head()? {
        return next_from(head);
    }
    let steps = open(COUNT_FILE)?;
    steps.lock()?;
    let copy = File::options().create(true).append(true).open(COPY_OF_COUNT)?;
    let number = steps.metadata()?.len().max(copy.metadata()?.len());
    [copy, steps].iter().try_for_each(|file| file.set_len(number + 1))?;
    Ok(number as u32)
}
