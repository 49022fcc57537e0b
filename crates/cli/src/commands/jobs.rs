//! `splitkernel jobs`

use anyhow::Result;
use serde::Serialize;
use sk_protocol::compute::LiveJob;
use sk_protocol::ids::{JobId, NodeName};
use sk_protocol::job::{Exit, JobInfo, JobReport, JobState, TimeSpent, Timestamp};
use sk_protocol::manager::JobFilter;
use sk_protocol::view::RackView;

use crate::job::summary::{self, Advice};
use crate::job::syntax::JobName;
use crate::job::{Lookup, Queue};
use crate::output;
use crate::rack::Rack;

#[derive(clap::Args)]
pub struct Arguments {
    /// Sum up these jobs, also while they run, instead of listing all
    #[arg(value_name = "ID")]
    jobs: Vec<JobName>,
    /// Leave out the jobs that have ended
    #[arg(long)]
    active: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// One job in JSON. Times are milliseconds since 1970.
#[derive(Serialize)]
pub struct Listing {
    id: JobId,
    name: String,
    uid: u32,
    state: JobState,
    reason: Option<String>,
    node: Option<NodeName>,
    /// Counts from 0.
    attempt: u32,
    /// This attempt has gone on from a checkpoint of an earlier one.
    resumed: bool,
    /// Why it has not, though a node has failed under an earlier one.
    began_again: Option<String>,
    /// When its present checkpoint was taken.
    checkpoint: Option<Timestamp>,
    array_id: Option<JobId>,
    array_index: Option<u32>,
    cpus: u32,
    memory_bytes: u64,
    cache_bytes: Option<u64>,
    exit_code: Option<i32>,
    signal: Option<i32>,
    submitted: Timestamp,
    started: Option<Timestamp>,
    ended: Option<Timestamp>,
    report: Option<JobReport>,
    /// From the report, or from the figures so far.
    time_spent: Option<TimeSpent>,
    advice: Option<Advice>,
    /// The figures so far of a running job that was named.
    live: Option<LiveJob>,
}

impl Listing {
    pub fn of(job: &JobInfo, rack: &RackView) -> Self {
        let (exit_code, signal) = match job.exit_of_process() {
            Some(Exit::Code(code)) => (Some(code), None),
            Some(Exit::Signal(signal)) => (None, Some(signal)),
            None => (None, None),
        };
        Self {
            id: job.attempt.job,
            name: job.name.clone(),
            uid: job.uid,
            state: job.state,
            reason: job.reason.clone().or_else(|| summary::lack_of_checkpoint(job)),
            node: job.compute.as_ref().map(|(node, _)| node.name),
            attempt: job.attempt.attempt,
            resumed: job.resumes.is_some(),
            began_again: job.why_begun_again.clone(),
            checkpoint: job.protection.clone().and_then(Result::ok),
            array_id: job.array_task.map(|task| task.array),
            array_index: job.array_task.map(|task| task.index),
            cpus: job.resources.cpus,
            memory_bytes: job.resources.memory.0,
            cache_bytes: job.resources.cache.map(|cache| cache.0),
            exit_code,
            signal,
            submitted: job.submitted,
            started: job.started,
            ended: job.ended,
            report: job.report.clone(),
            time_spent: job.report.as_ref().map(JobReport::time_spent),
            advice: Advice::of(job, rack),
            live: None,
        }
    }
}

pub async fn execute(rack: &Rack, arguments: Arguments) -> Result<()> {
    let queue = Queue::connect(rack)?.with_timeout();
    let (mut lookup, mut jobs) = (Lookup::new(&queue), Vec::new());
    for name in &arguments.jobs {
        jobs.extend(
            lookup
                .find_or_recall(*name)
                .await?
                .into_iter()
                .filter(|job| !(arguments.active && job.state.has_ended())),
        );
    }
    if arguments.jobs.is_empty() {
        let filter = JobFilter { active_only: arguments.active, ..JobFilter::default() };
        jobs = queue.while_rack_is_up(queue.manager.jobs(filter)).await??;
    }
    let view = queue.while_rack_is_up(queue.manager.view()).await??;
    let live = if arguments.jobs.is_empty() { Default::default() } else { queue.live_figures(&jobs).await };
    if arguments.json {
        let listing = |job: &JobInfo| {
            let (listing, live) = (Listing::of(job, &view), live.get(&job.attempt).cloned());
            let time_spent = live.as_ref().map(|live| live.report.time_spent()).or(listing.time_spent);
            Listing { live, time_spent, ..listing }
        };
        output::print_json(&jobs.iter().map(listing).collect::<Vec<_>>())
    } else if arguments.jobs.is_empty() {
        let header = ["JOBID", "NAME", "UID", "STATE", "TIME", "CPUS", "MEM", "NODE", "REASON"];
        output::print_table(header, jobs.iter().map(row))
    } else {
        let describe = |job: &JobInfo| match live.get(&job.attempt) {
            Some(live) => summary::describe_live(job, &view, live),
            None => summary::describe(job, &view),
        };
        output::print_lines(jobs.iter().map(describe))
    }
}

fn row(job: &JobInfo) -> [String; 9] {
    let seconds = job.seconds_run();
    [
        JobName::of(job).to_string(),
        output::harmless(&job.name),
        job.uid.to_string(),
        job.state.to_string(),
        format!("{}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60),
        job.resources.cpus.to_string(),
        job.resources.memory.to_string(),
        job.compute.as_ref().map(|(node, _)| node.name.to_string()).unwrap_or_default(),
        summary::remark(job).unwrap_or_default(),
    ]
}
