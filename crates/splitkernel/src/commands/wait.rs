//! `splitkernel wait`

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use sk_protocol::job::{JobInfo, JobState};

use super::jobs::Listing;
use crate::job::syntax::JobName;
use crate::job::{Queue, summary};
use crate::output;
use crate::rack::Rack;

#[derive(clap::Args)]
pub struct Arguments {
    /// An array's id stands for all its tasks, and 40_3 for one of them
    #[arg(required = true, value_name = "ID")]
    jobs: Vec<JobName>,
    /// Write what the last job's memory cost to this file, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Print the jobs as `jobs --json` does
    #[arg(long)]
    json: bool,
}

pub async fn execute(rack: &Rack, arguments: Arguments) -> Result<ExitCode> {
    let mut listings = Vec::new();
    let tell = |job: &JobInfo| {
        if !arguments.json {
            return output::print(summary::describe(job));
        }
        listings.push(Listing::of(job));
        Ok(())
    };
    let queue = Queue::connect(rack)?;
    let code = for_jobs(&queue, &arguments.jobs, arguments.report.as_deref(), tell).await?;
    if arguments.json {
        output::print_json(&listings)?;
    }
    Ok(code)
}

/// Gives each job to `tell` when it has ended, and shows progress on a terminal meanwhile.
pub async fn for_jobs(
    queue: &Queue,
    names: &[JobName],
    report: Option<&Path>,
    mut tell: impl FnMut(&JobInfo) -> Result<()>,
) -> Result<ExitCode> {
    let mut jobs = Vec::new();
    for name in names {
        jobs.extend(queue.find_or_recall(*name).await?);
    }
    let (count, progress, mut all_succeeded) = (jobs.len(), output::spinner(""), true);
    for (done, job) in jobs.into_iter().enumerate() {
        let show = |job: &JobInfo| {
            progress.set_message(format!(
                "{done} of {count} ended; job {} is {}",
                JobName::of(job),
                summary::verdict(job)
            ));
        };
        let job = queue.until_ended(job, show).await?;
        all_succeeded &= job.state == JobState::Completed;
        report.map(|path| summary::ReportFile::create(path)?.write(job.report.as_ref())).transpose()?;
        progress.suspend(|| tell(&job))?;
    }
    Ok(if all_succeeded { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
