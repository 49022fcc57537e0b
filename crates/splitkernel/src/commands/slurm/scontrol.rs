//! `scontrol`, as far as scripts use it. Without it, they might reach a real Slurm with our jobs' ids.

use anyhow::{Context, Result};
use sk_protocol::job::JobInfo;

use super::columns;
use super::fields::{FIELDS, Row};
use crate::interruptions::Interruptions;
use crate::job::Queue;
use crate::job::syntax::{JobName, NodeList};
use crate::output;
use crate::rack::Rack;

const JOB_FORMAT: &str = "JobId=%A JobName=%j\n   UserId=%u(%U) Account=%a Partition=%P\n   JobState=%T Reason=%r\n   \
    RunTime=%M TimeLimit=%l\n   SubmitTime=%V StartTime=%S EndTime=%e\n   NodeList=%N NumNodes=%D NumCPUs=%C \
    MinMemoryNode=%m\n   WorkDir=%Z\n   Comment=%k\n   ";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Stop a running batch job, and queue it again
    Requeue { job: JobName },
    /// Show a job or a list of nodes
    #[command(subcommand)]
    Show(Show),
}

#[derive(clap::Subcommand)]
pub enum Show {
    /// A job, as pairs of a name and a value
    #[command(alias = "jobid")]
    Job { job: JobName },
    /// Each node of a list on a line of its own
    #[command(alias = "hostname")]
    Hostnames {
        #[arg(env = "SLURM_JOB_NODELIST")]
        nodes: NodeList,
    },
}

impl Command {
    pub async fn execute(self, rack: &Rack) -> Result<()> {
        match self {
            Self::Requeue { job } => {
                // A job that requeues itself gets `SIGTERM`, perhaps before we hear that all went well.
                let _survived = rack.is_seen_from_a_job().then(Interruptions::catch).transpose()?;
                let queue = Queue::connect(rack)?.with_timeout();
                // The first task has its array's id, and to a script that id is its own.
                let own = std::env::var("SLURM_JOB_ID").is_ok_and(|id| id == job.to_string());
                let mut result = Ok(());
                for task in queue.find(job).await?.iter().filter(|task| !own || task.attempt.job == job.id) {
                    let requeued = queue.manager.requeue(task.attempt).await;
                    result = result.and(requeued.with_context(|| format!("job {}", JobName::of(task))));
                }
                result
            }
            Self::Show(Show::Job { job }) => {
                Queue::connect(rack)?.with_timeout().find(job).await?.into_iter().try_for_each(show)
            }
            Self::Show(Show::Hostnames { nodes }) => nodes.0.iter().try_for_each(output::print),
        }
    }
}

fn show(job: JobInfo) -> Result<()> {
    let mut columns = columns::by_letters(FIELDS, JOB_FORMAT)?;
    let rest = columns::by_names(FIELDS, "Restarts: ,ExitCode:\n")?;
    columns.extend(
        rest.into_iter().map(|it| columns::Column { before: format!("{}=", it.field.names[0]), ..it }),
    );
    columns::print(&columns, &[Row::new(job, true)], false)
}
