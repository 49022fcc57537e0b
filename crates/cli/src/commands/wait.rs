//! `splitkernel wait`

use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use sk_protocol::job::{JobInfo, JobState};

use super::jobs::Listing;
use crate::job::syntax::JobName;
use crate::job::{Lookup, Queue, summary};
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
    let queue = Queue::connect(rack)?;
    let view = queue.while_rack_is_up(queue.manager.view()).await??;
    let mut listings = Vec::new();
    let tell = |job: &JobInfo| {
        if !arguments.json {
            return output::print(summary::describe(job, &view));
        }
        if job.attempt.attempt > 0 {
            listings.retain(|&(id, _)| id != job.attempt.job);
        }
        listings.push((job.attempt.job, Listing::of(job, &view)));
        Ok(())
    };
    let code = for_jobs(&queue, &arguments.jobs, arguments.report.as_deref(), tell).await?;
    if arguments.json {
        output::print_json(&Vec::from_iter(listings.iter().map(|(_, listing)| listing)))?;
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
    let (mut lookup, mut jobs) = (Lookup::new(queue), VecDeque::new());
    for name in names {
        jobs.extend(lookup.find_or_recall(*name).await?);
    }
    let (count, progress, mut ends) = (jobs.len(), output::spinner(""), BTreeMap::new());
    let has_tasks = count > 1 && jobs.iter().any(|job| job.array_task.is_some());
    while let Some(job) = jobs.pop_front() {
        let done = count.saturating_sub(jobs.len() + 1);
        let show = |job: &JobInfo| {
            progress.set_message(format!(
                "{done} of {count} ended; job {} is {}",
                JobName::of(job),
                summary::verdict(job)
            ));
        };
        let job = queue.until_ended(job, show).await?;
        ends.insert(job.attempt.job, (job.attempt, job.state));
        report.map(|path| summary::ReportFile::create(path)?.write(job.report.as_ref())).transpose()?;
        progress.suspend(|| tell(&job))?;
        // While one task was awaited, an earlier one may have been requeued. The managers forget an array only after its end.
        let is_last_task = jobs.is_empty() && has_tasks;
        lookup = Lookup::new(queue);
        for name in names.iter().filter(|_| is_last_task) {
            let tasks = lookup.find(*name).await.unwrap_or_default().into_iter();
            jobs.extend(
                tasks.filter(|task| ends.get(&task.attempt.job).is_some_and(|end| end.0 < task.attempt)),
            );
        }
    }
    let all_succeeded = ends.values().all(|&(_, state)| state == JobState::Completed);
    Ok(if all_succeeded { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
