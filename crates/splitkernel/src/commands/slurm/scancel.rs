//! `scancel`

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use sk_membership::ManagerError;
use sk_protocol::compute::Request;
use sk_protocol::ids::JobId;
use sk_protocol::job::{BEING_RESUMED, CLUSTER_NAME, JobInfo, JobState, Recipients};
use sk_protocol::sharing::Qos;

use super::selection::{Selection, split_ids};
use super::steps;
use crate::job::live::NODE_TIMEOUT;
use crate::job::syntax::{self, JobName, NodeList};
use crate::job::{Queue, option_variables, turn_to_be_cancelled};
use crate::rack::Rack;

#[derive(clap::Args)]
#[command(args_override_self = true, infer_long_args = true)]
#[command(group(clap::ArgGroup::new("which").required(true).multiple(true)))]
pub struct Arguments {
    /// An array's id stands for all its tasks, and 40_3 or 40_[1-5] for some. 40.2 is a step
    #[arg(value_name = "ID", group = "which")]
    jobs: Vec<String>,
    /// Only the jobs of this user
    #[arg(short, long, group = "which")]
    user: Option<String>,
    /// Only yours
    #[arg(long, group = "which")]
    me: bool,
    /// Only those with this name
    #[arg(short, long, short_alias = 'J', aliases = ["jobname", "job-name"], group = "which")]
    name: Option<String>,
    /// Only those in this state: PENDING, RUNNING or SUSPENDED
    #[arg(short = 't', long, group = "which")]
    state: Option<String>,
    /// Only those that named this partition
    #[arg(short, long, group = "which")]
    partition: Option<String>,
    /// Only those that named this account
    #[arg(short = 'A', long, group = "which")]
    account: Option<String>,
    /// Only those of this class: low, normal or urgent
    #[arg(short, long, group = "which")]
    qos: Option<Qos>,
    /// Only those on these nodes
    #[arg(short = 'w', long, value_name = "NODES", group = "which")]
    nodelist: Option<NodeList>,
    /// Send this signal to the tasks of srun, instead of cancelling
    #[arg(short, long, value_parser = syntax::signal)]
    signal: Option<i32>,
    /// Send it to the script instead
    #[arg(short, long)]
    batch: bool,
    /// Send it to every process
    #[arg(short, long)]
    full: bool,
    /// Do not complain of unknown jobs
    #[arg(short = 'Q', long)]
    quiet: bool,
    /// These ask for what is so anyway.
    #[arg(short, long, short_alias = 'H', aliases = ["ctld", "hurry"], hide = true, action = clap::ArgAction::Count)]
    verbose: u8,
    /// Another cluster's job may have the id of one of ours.
    #[arg(short = 'M', long, hide = true, value_parser = ["all", CLUSTER_NAME])]
    clusters: Option<String>,
}

/// One bad id does not save the other jobs.
pub async fn execute(rack: &Rack, mut arguments: Arguments) -> Result<()> {
    let defaults = option_variables::SCANCEL.words();
    if !defaults.is_empty() {
        arguments =
            option_variables::parse_command_line_after(defaults).context("with the SCANCEL_ variables")?;
    }
    let Arguments { user, name, state, partition, account, nodelist: nodes, .. } = arguments;
    let [users, names, states, partitions, accounts] =
        [user, name, state, partition, account].map(Vec::from_iter);
    let (steps, ids): (Vec<_>, Vec<_>) =
        split_ids(&arguments.jobs).into_iter().partition(|id| id.contains('.'));
    let is_filtered = nodes.is_some()
        || arguments.qos.is_some()
        || [&users, &names, &states, &partitions, &accounts].iter().any(|it| !it.is_empty());
    let (takes_whole_arrays, jobs) =
        (arguments.signal.is_none() && !is_filtered && !arguments.me, ids.clone());
    let selection = Selection {
        jobs,
        users,
        names,
        states,
        partitions,
        accounts,
        qos: Vec::from_iter(arguments.qos),
        nodes,
        active_only: true,
    };
    let queue = Queue::connect(rack)?.with_timeout();
    let (selection, mut result) = (selection.and_me(arguments.me), Ok(()));
    if !steps.is_empty() {
        let (filters, signal) =
            (Selection { jobs: Vec::new(), ..selection.clone() }, arguments.signal.unwrap_or(libc::SIGKILL));
        result = steps::signal(&queue, filters, &steps, signal).await.and_then(|unknown| {
            ensure!(
                unknown.is_empty() || arguments.quiet,
                "you have no running step {}",
                unknown.join(" or ")
            );
            Ok(())
        });
        // With no ids, the selection would be of all jobs.
        if ids.is_empty() {
            return result;
        }
    }
    let found = selection.find(&queue).await?;
    let recipients = match (arguments.full, arguments.batch) {
        (true, _) => Recipients::All,
        (_, true) => Recipients::FirstProcess,
        _ => Recipients::Steps,
    };

    let named: BTreeSet<_> = ids.iter().filter_map(|id| id.parse().ok().map(JobId)).collect();
    // One request an array, and not one a task.
    let whole =
        |job: &JobInfo| Some(JobName::of(job).id).filter(|id| takes_whole_arrays && named.contains(id));
    let mut groups: Vec<_> = found.jobs.chunk_by(|a, b| whole(a).is_some() && whole(a) == whole(b)).collect();
    groups.sort_by_cached_key(|tasks| turn_to_be_cancelled(tasks));
    for job in groups.into_iter().map(|tasks| &tasks[0]) {
        let outcome = match arguments.signal {
            None if let Some(id) = whole(job) => queue.cancel(JobName { id, array_index: None }).await,
            None => cancel(&queue, job).await,
            Some(libc::SIGKILL) => {
                // It may end of the cancellation before the signal comes.
                let cancelled = cancel(&queue, job).await;
                _ = signal(&queue, job, libc::SIGKILL, Recipients::All).await;
                cancelled
            }
            Some(number) => signal(&queue, job, number, recipients).await,
        };
        result = result.and(outcome);
    }
    ensure!(found.unknown.is_empty() || arguments.quiet, "you have no job {}", found.unknown.join(" or "));
    result
}

async fn cancel(queue: &Queue, job: &JobInfo) -> Result<()> {
    Ok(queue.while_rack_is_up(queue.manager.cancel_task(job.attempt.job)).await??)
}

/// Follows a job that moves, or is suspended or resumed, meanwhile.
async fn signal(queue: &Queue, job: &JobInfo, signal: i32, recipients: Recipients) -> Result<()> {
    let mut job = job.clone();
    while let Err(refusal) = ask_node(queue, &job, signal, recipients).await? {
        let mut news = queue.manager.job(job.attempt.job).await?;
        while news.reason.as_deref() == Some(BEING_RESUMED) {
            news = queue.manager.watch(&news).await?;
        }
        let place = |it: &JobInfo| (it.stay, it.last_move, it.compute.is_some(), it.reason.clone());
        ensure!(
            news.attempt == job.attempt && !news.state.has_ended() && place(&news) != place(&job),
            refusal
        );
        job = news;
    }
    Ok(())
}

/// The inner error is the node's refusal, after which the signal has surely not been sent.
async fn ask_node(
    queue: &Queue,
    job: &JobInfo,
    signal: i32,
    recipients: Recipients,
) -> Result<Result<(), String>> {
    if job.state == JobState::Suspended && job.compute.is_none() {
        return match queue.manager.hold_signal(job.attempt.job, signal, recipients).await {
            Err(ManagerError::Refused(refusal)) => Ok(Err(refusal)),
            answer => Ok(Ok(answer?)),
        };
    }
    let request = Request::Signal { attempt: job.attempt, signal, recipients };
    Ok(queue.ask_node(job, request, NODE_TIMEOUT).await?.map(drop))
}
