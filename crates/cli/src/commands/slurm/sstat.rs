//! `sstat`

use anyhow::{Result, ensure};

use super::accounting::{Style, list_fields};
use super::fields::{FIELDS, Row, check_time_format};
use super::sacct::Wanted;
use super::selection::{Selection, split_ids};
use super::{columns, sacct};
use crate::job::Queue;
use crate::job::live::is_on_a_node;
use crate::rack::Rack;

const USUAL_FORMAT: &str = "JobID,MaxRSS,AveCPU,NTasks,MaxPages,MaxDiskRead%12,MaxDiskWrite%12";

#[derive(clap::Args)]
#[command(args_override_self = true, infer_long_args = true)]
#[command(group(clap::ArgGroup::new("which").args(["jobs", "more_jobs", "helpformat"]).required(true).multiple(true)))]
pub struct Arguments {
    /// Running jobs, each of which gets one line for all its steps together, or steps such as 40.2
    #[arg(short, long, value_name = "IDS")]
    jobs: Vec<String>,
    #[arg(hide = true, value_name = "IDS")]
    more_jobs: Vec<String>,
    /// The columns, such as JobID,TotalCPU,MaxRSS
    #[arg(short = 'o', long, alias = "fields")]
    format: Vec<String>,
    #[command(flatten)]
    style: Style,
    /// Give a line to each job's script, and to each of its running steps
    #[arg(short, long)]
    allsteps: bool,
}

pub async fn execute(
    rack: &Rack,
    Arguments { jobs, more_jobs, format, style, allsteps }: Arguments,
) -> Result<()> {
    if style.helpformat {
        return list_fields();
    }
    let format = if format.is_empty() { USUAL_FORMAT.into() } else { format.join(",") };
    let columns = columns::for_accounting(FIELDS, &format)?;
    check_time_format()?;
    let wanted = Wanted::among(split_ids(&[jobs, more_jobs].concat()))?;
    let jobs = wanted.jobs();
    let (queue, named) = (Queue::connect(rack)?.with_timeout(), jobs.join(","));
    let mut found = Selection { jobs, ..Selection::default() }.find(&queue).await?;
    ensure!(found.unknown.is_empty(), "you have no job {}", found.unknown.join(" or "));
    found.jobs.retain(is_on_a_node);
    ensure!(!found.jobs.is_empty(), "no steps running for job {named}; `sacct` shows jobs that have ended");
    let mut parts = vec![Vec::new(); found.jobs.len()];
    let (is_whole, mut rows) = (sacct::ask_nodes(&queue, &mut found.jobs, &mut parts).await, Vec::new());
    for (job, parts) in found.jobs.into_iter().zip(parts) {
        if allsteps || wanted.names_steps() {
            rows.extend(wanted.steps_of(&job, &parts)?.into_iter().filter(|step| step.job.ended.is_none()));
        } else {
            let row = Row::new(sacct::with_usage_of(&parts, job), true);
            rows.push(Row { id: format!("{}.batch", row.id), ..row });
        }
    }
    ensure!(!rows.is_empty(), "no such step is running in job {named}; `sacct` shows those that have ended");
    style.print(columns, rows)?;
    is_whole
}
