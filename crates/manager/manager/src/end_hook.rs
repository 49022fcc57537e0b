//! Runs the operator's `on_end` program for each job that has ended, on the leader's machine.
//!
//! The log does not record which jobs it has run for. It is run for those that the archive lacks, so a new leader repeats it
//! for the last half minute's. No job and no request ever waits for it.

use std::collections::{BTreeSet, HashSet};
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process_group};
use sk_protocol::ids::{AttemptId, JobId};
use sk_protocol::job::{CLUSTER_NAME, DEFAULT_PARTITION, Exit, JobInfo, JobState, Timestamp};
use tokio::process::Command;
use tokio::sync::{Semaphore, mpsc};

use crate::state::{ROOT, RackState};

const RUNNING_MAX: usize = 8;
/// The tasks of the largest array, twice.
const WAITING_MAX: usize = 20_000;
const TIMEOUT: Duration = Duration::from_secs(60);
const PATH: &str = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";

type Variables = Vec<(&'static str, String)>;

pub struct EndHook {
    waiting: mpsc::Sender<(JobId, Variables)>,
    /// Those of the unarchived ends that it has been run or queued for.
    announced: Mutex<HashSet<AttemptId>>,
}

impl EndHook {
    pub fn start(program: &Path) -> Self {
        let (waiting, mut next) = mpsc::channel::<(JobId, Variables)>(WAITING_MAX);
        let (program, turns) = (Arc::<Path>::from(program), Arc::new(Semaphore::new(RUNNING_MAX)));
        tokio::spawn(async move {
            while let (Ok(turn), Some((job, variables))) =
                (turns.clone().acquire_owned().await, next.recv().await)
            {
                let program = program.clone();
                tokio::spawn(async move {
                    if let Err(error) = run(&program, variables).await {
                        tracing::warn!(%job, "on_end has failed: {error:#}");
                    }
                    drop(turn);
                });
            }
        });
        Self { waiting, announced: Mutex::default() }
    }

    pub fn announce(&self, state: &RackState) {
        let (queue, mut announced) = (&state.queue, self.announced.lock());
        let ended = &queue.unarchived().jobs;
        announced.retain(|attempt| ended.contains(&attempt.job));
        let (mut mailed_arrays, mut dropped) = (BTreeSet::new(), 0);
        for &id in ended {
            let job = &queue.jobs[&id];
            if queue.spec_of(job).is_step || !announced.insert(AttemptId { job: id, attempt: job.attempt }) {
                continue;
            }
            let Ok(info) = state.job(id, ROOT) else { continue };
            let wants_mail = info.labels.mail.as_ref().is_some_and(|mail| match info.array_task {
                Some(task) if !mail.for_each_task => {
                    queue.submissions[&task.array].unfinished == 0
                        && mailed_arrays.insert(task.array)
                        && queue.tasks_of(task.array).any(|it| mail.is_wanted_for(queue.jobs[&it].state))
                }
                _ => mail.is_wanted_for(info.state),
            });
            let mut variables = variables_of(&info);
            if let Some(mail) = info.labels.mail.filter(|_| wants_mail) {
                variables.push(("SPLITKERNEL_MAIL_TO", mail.recipients));
                let tasks =
                    info.array_task.filter(|_| !mail.for_each_task).map(|it| queue.tasks_of(it.array));
                let failures =
                    tasks.map(|all| all.filter(|it| queue.jobs[it].state != JobState::Completed).count());
                variables.extend(failures.map(|count| ("SPLITKERNEL_FAILED_TASKS", count.to_string())));
            }
            dropped += usize::from(self.waiting.try_send((id, variables)).is_err());
        }
        if dropped > 0 {
            tracing::warn!(
                jobs = dropped,
                "on_end is left out for some jobs, since {WAITING_MAX} wait for it already"
            );
        }
    }
}

/// Under the names that Slurm gives its `EpilogSlurmctld` and `MailProg`, where it has any.
fn variables_of(job: &JobInfo) -> Variables {
    let seconds = |at: Timestamp| (at.0 / 1000).to_string();
    let nodes = job.compute.iter().map(|(node, _)| node.name).chain(job.other_nodes.iter().copied());
    let exit = match job.exit_of_process() {
        Some(Exit::Signal(signal)) => format!("0:{signal}"),
        Some(Exit::Code(code)) => format!("{code}:0"),
        None => "0:0".into(),
    };
    let all = [
        ("SLURM_CLUSTER_NAME", Some(CLUSTER_NAME.into())),
        ("SLURM_JOB_ID", Some(job.attempt.job.to_string())),
        ("SLURM_ARRAY_JOB_ID", job.array_task.map(|task| task.array.to_string())),
        ("SLURM_ARRAY_TASK_ID", job.array_task.map(|task| task.index.to_string())),
        ("SLURM_JOB_NAME", Some(job.name.clone())),
        ("SLURM_JOB_UID", Some(job.uid.to_string())),
        ("SLURM_JOB_ACCOUNT", job.labels.account.clone()),
        ("SLURM_JOB_PARTITION", job.labels.partition.clone().or(Some(DEFAULT_PARTITION.into()))),
        ("SLURM_JOB_COMMENT", job.labels.comment.clone()),
        ("SLURM_JOB_STATE", Some(job.state.to_string())),
        ("SLURM_JOB_EXIT_CODE2", Some(exit)),
        ("SLURM_JOB_NODELIST", Some(nodes.map(|name| name.to_string()).collect::<Vec<_>>().join(","))),
        ("SLURM_JOB_START_TIME", job.started.map(seconds)),
        ("SLURM_JOB_END_TIME", job.ended.map(seconds)),
        ("SLURM_JOB_WORK_DIR", job.output.as_ref().map(|files| files.directory.display().to_string())),
        ("SPLITKERNEL_REASON", job.reason.clone()),
        ("SPLITKERNEL_MEMORY_BYTES", Some(job.resources.memory.0.to_string())),
        ("SPLITKERNEL_PEAK_MEMORY_BYTES", job.report.as_ref().map(|it| it.peak_memory_bytes.to_string())),
    ];
    // A user's new line would add a header to a mail, and a zero byte cannot be passed at all.
    all.into_iter().filter_map(|(name, value)| Some((name, value?.replace(char::is_control, " ")))).collect()
}

/// Its errors go to the manager's log.
async fn run(program: &Path, variables: Variables) -> anyhow::Result<()> {
    let mut command = Command::new(program);
    command.env_clear().env("PATH", PATH).envs(variables).current_dir("/").process_group(0);
    let mut child =
        command.stdin(Stdio::null()).stdout(Stdio::null()).spawn().context("it could not be started")?;
    let Ok(status) = tokio::time::timeout(TIMEOUT, child.wait()).await else {
        _ = child
            .id()
            .and_then(|id| Pid::from_raw(id as i32))
            .map(|group| kill_process_group(group, Signal::KILL));
        anyhow::bail!("it was killed after {TIMEOUT:?}");
    };
    let status = status?;
    ensure!(status.success(), "{status}");
    Ok(())
}
