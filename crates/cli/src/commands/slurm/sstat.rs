//! `sstat`

use anyhow::{Result, ensure};

use super::accounting::{Style, list_fields};
use super::fields::{FIELDS, Row, check_time_format};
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
    /// Running jobs. Each gets one line, for all its steps together
    #[arg(short, long, value_name = "IDS")]
    jobs: Vec<String>,
    #[arg(hide = true, value_name = "IDS")]
    more_jobs: Vec<String>,
    /// The columns, such as JobID,TotalCPU,MaxRSS
    #[arg(short = 'o', long, alias = "fields")]
    format: Vec<String>,
    #[command(flatten)]
    style: Style,
    /// This asks for what is so anyway.
    #[arg(short, long, hide = true)]
    allsteps: bool,
}

pub async fn execute(rack: &Rack, Arguments { jobs, more_jobs, format, style, .. }: Arguments) -> Result<()> {
    if style.helpformat {
        return list_fields();
    }
    let format = if format.is_empty() { USUAL_FORMAT.into() } else { format.join(",") };
    let columns = columns::for_accounting(FIELDS, &format)?;
    check_time_format()?;
    let jobs: Vec<_> = split_ids(&[jobs, more_jobs].concat())
        .iter()
        .map(|id| id.trim_end_matches(".batch").to_owned())
        .collect();
    for id in &jobs {
        ensure!(!id.contains('.'), "step {id} has no figures of its own; ask for its job's");
    }
    let (queue, named) = (Queue::connect(rack)?.with_timeout(), jobs.join(","));
    let mut found = Selection { jobs, ..Selection::default() }.find(&queue).await?;
    ensure!(found.unknown.is_empty(), "you have no job {}", found.unknown.join(" or "));
    found.jobs.retain(is_on_a_node);
    ensure!(!found.jobs.is_empty(), "no steps running for job {named}; `sacct` shows jobs that have ended");
    let is_whole = sacct::complete_usage(&queue, &mut found.jobs).await;
    let rows = found.jobs.into_iter().map(|job| Row::new(job, true));
    style.print(columns, rows.map(|row| Row { id: format!("{}.batch", row.id), ..row }).collect())?;
    is_whole
}
