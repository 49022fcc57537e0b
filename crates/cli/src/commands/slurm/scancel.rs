//! `scancel`

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use sk_membership::ManagerError;
use sk_protocol::compute::Request;
use sk_protocol::job::{BEING_RESUMED, JobInfo, JobState, Recipients};
use sk_protocol::sharing::Qos;

use super::selection::{Selection, split_ids, states_among};
use super::{steps, this_cluster};
use crate::interruptions::Interruptions;
use crate::job::live::{NODE_TIMEOUT, is_on_a_node};
use crate::job::syntax::{self, NodeList};
use crate::job::{Queue, is_callers, option_variables};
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
    #[arg(long, group = "which", overrides_with = "user")]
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
    #[arg(short = 'M', long, hide = true, env = "SLURM_CLUSTERS", value_parser = this_cluster)]
    clusters: Option<String>,
}

/// One bad id does not save the other jobs.
pub async fn execute(rack: &Rack, mut arguments: Arguments) -> Result<()> {
    let defaults = option_variables::SCANCEL.words();
    if !defaults.is_empty() {
        arguments = option_variables::parse_command_line_after(&[], defaults)
            .context("with the SCANCEL_ variables")?;
    }
    let Arguments { user, name, state, partition, account, nodelist: nodes, .. } = arguments;
    let [users, names, states, partitions, accounts] =
        [user, name, state, partition, account].map(Vec::from_iter);
    let (steps, ids): (Vec<_>, Vec<_>) =
        split_ids(&arguments.jobs).into_iter().partition(|id| id.contains('.'));
    let (jobs, wanted_states) = (ids.clone(), states_among(&states)?);
    let selection = Selection {
        with_sandboxes: false,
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
    let mut found = selection.find(&queue).await?;
    let recipients = match (arguments.full, arguments.batch) {
        (true, _) => Recipients::All,
        (_, true) => Recipients::FirstProcess,
        _ => Recipients::Steps,
    };

    // A job that another has started ends with that one.
    let chosen: BTreeSet<_> = found.jobs.iter().map(|job| job.attempt.job).collect();
    found.jobs.retain(|job| {
        let parent = job.parent.or(job.step_of);
        !ids.is_empty()
            || parent.is_none_or(|parent| !chosen.contains(&parent) && singles_out(&selection, job))
    });
    found.jobs.sort_by_cached_key(is_callers);
    match arguments.signal {
        None => result = result.and(queue.cancel(found.jobs, &wanted_states).await),
        Some(libc::SIGKILL) => {
            // A job that cancels itself gets `SIGTERM`.
            let _survived = found.jobs.iter().any(is_callers).then(Interruptions::catch).transpose()?;
            result = result.and(queue.cancel(found.jobs.clone(), &wanted_states).await);
            for job in found.jobs.iter().filter(|job| is_on_a_node(job)) {
                // It may end of the cancellation before the signal comes.
                _ = signal(&queue, job, libc::SIGKILL, Recipients::All).await;
            }
        }
        Some(number) => {
            for job in &found.jobs {
                result = result.and(signal(&queue, job, number, recipients).await);
            }
        }
    }
    ensure!(found.unknown.is_empty() || arguments.quiet, "you have no job {}", found.unknown.join(" or "));
    result
}

/// Whether the filters mean a step or child that they match, though they do not match the job that has started it. They
/// do not if it matches only by a default, or by waiting for a moment while that job runs.
fn singles_out(selection: &Selection, part: &JobInfo) -> bool {
    let matches_by_chance = (!selection.states.is_empty() && part.state == JobState::Pending)
        || (!selection.qos.is_empty() && part.queueing.qos == Qos::default())
        || (!selection.partitions.is_empty() && part.labels.partition.is_none());
    !matches_by_chance || !selection.names.is_empty()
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
