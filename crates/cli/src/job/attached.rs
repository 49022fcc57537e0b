//! `run`'s end of the link to its job.
//!
//! A job's own end comes over the link and needs no manager. A broken or silent link proves nothing: the job
//! may still be writing files. So then only the manager's word counts, which it gives once the fence holds.

use std::cell::Cell;
use std::io;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::FutureExt;
use sk_protocol::compute::{
    ALIVE_INTERVAL, ATTACH_BACKOFF_MAX, ATTACH_SERVICE, Attach, FromJob, REATTACH_SERVICE, Reattach,
    VISIT_SERVICE,
};
use sk_protocol::ids::{AttemptId, Incarnation};
use sk_protocol::job::{Exit, JobInfo, JobState, Outcome, Program};
use sk_protocol::manager::MOVE_AFTER;
use sk_transport::{AsyncLink, CallError, Packet, Service};

use super::conversation::{ToItsJob, converse};
use super::signals::Signals;
use super::{Queue, stdio, terminal};

/// How many ticks a job that was killed, or whose node is gone, may keep us waiting without any progress.
const DRAIN_TICKS: u64 = 3;
/// A dead node is fenced well within this. After it, the node lives and only our link to it is cut.
const FENCE_TIMEOUT: Duration = Duration::from_secs(5);

/// [`MOVE_AFTER`] is counted in this many parts, so that a suspension of our own job uses up only one.
const MOVE_TICKS: u32 = 20;

const RETRY_PAUSE: Duration = Duration::from_millis(200);

pub enum Reached {
    /// The job has begun.
    Link(AsyncLink),
    /// It is back in the queue, or on another node.
    Moved(Box<JobInfo>),
    Ended(Outcome),
}

/// Tries to attach to a job that has been given a node, for as long as it has that node.
pub async fn reach(queue: &Queue, job: &JobInfo, program: &Program, has_terminal: bool) -> Result<Reached> {
    let has_answered = Cell::new(false);
    let attach = async {
        loop {
            if let Ok(link) = dial(queue, job, ATTACH_SERVICE).await {
                has_answered.set(true);
                match introduce(link, job, program.clone(), has_terminal).await {
                    Ok(link) => return Ok(link),
                    Err(error) => {
                        if let Ok(refusal @ CallError::Incompatible(_)) = error.downcast() {
                            return Err(refusal);
                        }
                    }
                }
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    };
    let ask_to_move = async {
        for _ in 0..MOVE_TICKS {
            tokio::time::sleep(MOVE_AFTER / MOVE_TICKS).await;
        }
        if !has_answered.get() {
            _ = queue.manager.move_elsewhere(job.attempt).await;
        }
        std::future::pending().await
    };
    let leaves_the_node = async {
        let mut news = job.clone();
        while !news.state.has_ended() && (news.attempt, &news.compute) == (job.attempt, &job.compute) {
            news = queue.manager.watch(&news).await?;
        }
        if news.report.is_some() {
            // It has run, so its node's answer is on the way.
            for _ in 0..DRAIN_TICKS {
                tokio::time::sleep(ALIVE_INTERVAL).await;
            }
        }
        anyhow::Ok(news)
    };
    let news = tokio::select! {
        biased;
        link = attach => return Ok(Reached::Link(link?)),
        news = queue.while_rack_is_up(leaves_the_node) => news??,
        never = ask_to_move => return never,
    };
    Ok(match news.state {
        state if !state.has_ended() => Reached::Moved(news.into()),
        _ if news.report.is_some() || news.ended.is_none() => Reached::Ended(broken_link(job)),
        JobState::Failed if !has_answered.get() => {
            let reason = format!("{} cannot be reached from where its `run` command is", node_of(job));
            Reached::Ended(Outcome { exit: Exit::Code(125), ..Outcome::killed(JobState::NodeFail, reason) })
        }
        _ => Reached::Ended(outcome_of(news)),
    })
}

/// Follows a job that has begun to its end. Fails only if the whole rack has gone.
pub async fn follow(
    queue: &Queue,
    job: JobInfo,
    link: AsyncLink,
    has_terminal: bool,
    signals: &mut Signals,
) -> Result<Outcome> {
    let (has_ended, is_in_vain) = (Cell::new(false), Cell::new(false));
    let verdict = async {
        let ended = queue.until_ended(job.clone(), |_| ()).await;
        has_ended.set(ended.is_ok());
        is_in_vain.set(ended.as_ref().is_ok_and(|job| job.reason.is_some()));
        // What is left of a forgotten job does not show whether its node will tell.
        ended.ok().filter(|job| job.ended.is_some())
    };
    let verdict = verdict.shared();
    // Without a report the verdict is not the node's, which was fenced, or else the job never ran.
    let node_will_not_tell = async {
        match verdict.clone().await {
            Some(ended) if ended.report.is_none() => outcome_of(ended),
            _ => std::future::pending().await,
        }
    };
    let over_the_link = async {
        let _raw = has_terminal.then(terminal::Raw::enter);
        let silence_ticks = || {
            if is_in_vain.get() { DRAIN_TICKS } else { queue.config.grace_seconds.max(DRAIN_TICKS) }
        };
        let to_job = ToItsJob::default();
        // A job that has ended by itself has its last output on its node, which may only be out of reach for a moment.
        let watch_node = async {
            while !is_in_vain.get() {
                to_job.falls_silent(ALIVE_INTERVAL).await;
                if has_ended.get() && is_node_fenced(queue, &job).await {
                    is_in_vain.set(true);
                }
            }
            std::future::pending().await
        };
        let mut talk = std::pin::pin!(converse(&to_job, signals, has_terminal, silence_ticks));
        tokio::select! {
            outcome = &mut talk => return outcome,
            never = watch_node => return never,
            () = use_links(&to_job, (job.attempt, None), link, async || dial(queue, &job, REATTACH_SERVICE).await) => to_job.end(),
        }
        talk.await
    };
    tokio::select! {
        outcome = node_will_not_tell => return Ok(outcome),
        told = over_the_link => if let Some(outcome) = told { return Ok(outcome) },
    }
    outcome_without_link(queue, &job, verdict, signals).await
}

/// Runs one more program in a job that runs already, and gives how it ended.
pub async fn visit(queue: &Queue, job: &JobInfo, program: Program, has_terminal: bool) -> Result<Exit> {
    let link =
        dial(queue, job, VISIT_SERVICE).await.with_context(|| format!("{} does not answer", node_of(job)))?;
    let ignored_signals = program.ignored_signals;
    let link = introduce(link, job, program, has_terminal).await.ok();
    let mut link =
        link.context("it has ended or moved, or you have too many such commands on its node")?.split();
    let (mut signals, _raw) = (Signals::catch(ignored_signals)?, has_terminal.then(terminal::Raw::enter));
    let (to_job, silence_ticks) = (ToItsJob::default(), || queue.config.grace_seconds.max(DRAIN_TICKS));
    let mut talk = std::pin::pin!(converse(&to_job, &mut signals, has_terminal, silence_ticks));
    let outcome = tokio::select! {
        outcome = &mut talk => outcome,
        _ = to_job.carry(&mut link) => {
            to_job.end();
            talk.await
        }
    };
    match outcome.unwrap_or_else(|| broken_link(job)) {
        Outcome { reason: Some(reason), .. } => Err(anyhow::anyhow!(reason)),
        Outcome { exit, .. } => Ok(exit),
    }
}

/// Starts a step's part on a link to [`STEP_SERVICE`](sk_protocol::steps::STEP_SERVICE), and follows it to its end. Gives
/// `None` if the link has failed. While the node is silent, `verdict` is asked whether it is known to have died.
pub async fn follow_step(
    queue: &Queue,
    link: AsyncLink,
    (attempt, step): (AttemptId, u64),
    program: Program,
    signals: &mut Signals,
    dial: impl AsyncFn(Service) -> io::Result<AsyncLink>,
    verdict: impl AsyncFn() -> Option<Outcome>,
) -> io::Result<Option<Outcome>> {
    let (to_job, silence_ticks) = (ToItsJob::default(), || queue.config.grace_seconds.max(DRAIN_TICKS));
    let has_begun = Cell::new(false);
    // Once the node has the program, our death would prove nothing. So from here on, signals wait until we can pass them on.
    signals.become_relay()?;
    let over_the_link = async {
        // The node has shown that it has the attempt, so the incarnation does not matter.
        let Ok(link) = begin(link, (attempt, Incarnation(0)), program, false).await else { return Ok(None) };
        has_begun.set(true);
        let mut talk = std::pin::pin!(converse(&to_job, signals, false, silence_ticks));
        tokio::select! {
            outcome = &mut talk => return Ok(outcome),
            () = use_links(&to_job, (attempt, Some(step)), link, async || dial(REATTACH_SERVICE).await) => to_job.end(),
        }
        Ok(talk.await)
    };
    let node_has_died = async {
        let mut ticks_to_begin = 0;
        while ticks_to_begin < silence_ticks() {
            if has_begun.get() {
                to_job.falls_silent(ALIVE_INTERVAL).await;
            } else {
                tokio::time::sleep(ALIVE_INTERVAL).await;
                ticks_to_begin += 1;
            }
            if let Some(outcome) = verdict().await {
                return Some(outcome);
            }
        }
        None
    };
    tokio::select! {
        told = over_the_link => told,
        outcome = node_has_died => Ok(outcome),
    }
}

async fn is_node_fenced(queue: &Queue, job: &JobInfo) -> bool {
    let view = queue.manager.view().await.ok();
    view.zip(job.compute.as_ref()).is_some_and(|(view, (node, _))| view.is_fenced(*node))
}

/// Waits for the manager's `verdict` on a job whose link has broken, and cancels the job if none comes.
async fn outcome_without_link(
    queue: &Queue,
    job: &JobInfo,
    verdict: impl Future<Output = Option<JobInfo>>,
    signals: &mut Signals,
) -> Result<Outcome> {
    let id = job.attempt.job;
    let give_up = async {
        tokio::time::sleep(FENCE_TIMEOUT).await;
        _ = queue.manager.cancel(id).await;
        std::future::pending().await
    };
    let ended = tokio::select! {
        ended = queue.while_rack_is_up(verdict) => {
            ended.with_context(|| format!("the link to job {id} broke, and how it ended is unknown"))?
        }
        signal = signals.next_fatal() => sk_sys::launch::die_of(signal),
        never = give_up => never,
    };
    Ok(match ended {
        Some(ended) if ended.report.is_none() && ended.state != JobState::Cancelled => outcome_of(ended),
        _ => broken_link(job),
    })
}

fn broken_link(job: &JobInfo) -> Outcome {
    let reason = format!("the link to {} broke, and output may be missing; run it again", node_of(job));
    Outcome::killed(JobState::NodeFail, reason)
}

fn node_of(job: &JobInfo) -> String {
    job.compute.as_ref().map(|(node, _)| node.name.to_string()).unwrap_or_default()
}

pub fn outcome_of(job: JobInfo) -> Outcome {
    Outcome {
        state: job.state,
        exit: job.exit.unwrap_or(Exit::KILLED),
        reason: job.reason,
        report: job.report,
    }
}

async fn introduce(
    link: AsyncLink,
    job: &JobInfo,
    program: Program,
    has_terminal: bool,
) -> io::Result<AsyncLink> {
    let incarnation = job.compute.as_ref().ok_or(io::ErrorKind::NotFound)?.0.incarnation;
    begin(link, (job.attempt, incarnation), program, has_terminal).await
}

/// Returns once the program has begun.
async fn begin(
    mut link: AsyncLink,
    (attempt, incarnation): (AttemptId, Incarnation),
    program: Program,
    has_terminal: bool,
) -> io::Result<AsyncLink> {
    let (merge_output, terminal) =
        (has_terminal || stdio::outputs_are_one(), has_terminal.then(terminal::size));
    link.send(&Attach { attempt, incarnation, program, merge_output, terminal }).await?;
    link.receive::<Packet<FromJob>>().await?.ok_or(io::ErrorKind::UnexpectedEof)?;
    Ok(link)
}

async fn dial(queue: &Queue, job: &JobInfo, service: Service) -> io::Result<AsyncLink> {
    let (node, address) = job.compute.as_ref().ok_or(io::ErrorKind::NotFound)?;
    let link = queue.endpoint.connect(node.name, address, service).await?;
    _ = sk_sys::socket::limit_backoff(&link, ATTACH_BACKOFF_MAX);
    link.into_async()
}

/// Replaces a link that has gone silent, since TCP's backoff could miss every spell between two outages. Returns when
/// one that the node has taken up has ended.
async fn use_links(
    to_job: &ToItsJob,
    (attempt, step): (AttemptId, Option<u64>),
    first: AsyncLink,
    dial: impl AsyncFn() -> io::Result<AsyncLink>,
) {
    let mut link = first.split();
    // The node may still be on one of these, and would take its closing for our death.
    let mut earlier = Vec::new();
    for number in 1.. {
        let replacement = async {
            loop {
                to_job.falls_silent(ALIVE_INTERVAL).await;
                if let Ok(next) = dial().await {
                    return next;
                }
            }
        };
        let ends = async {
            _ = to_job.carry(&mut link).await;
            // The node drops a link on which we were slow to speak, and stays on the one before.
            if !to_job.has_resumed() {
                std::future::pending().await
            }
        };
        let mut next = tokio::select! {
            () = ends => return,
            next = replacement => next,
        };
        if to_job.has_resumed() {
            earlier.clear();
        }
        _ = next.send(&Reattach { attempt, number, step }).await;
        earlier.push(std::mem::replace(&mut link, next.split()));
    }
}

#[cfg(test)]
mod tests {
    use sk_protocol::compute::ToJob;
    use sk_protocol::ids::{JobId, NodeName, Role};
    use sk_transport::{Authority, Endpoint, Listener, Peer, Resumable};

    use super::*;

    #[tokio::test]
    async fn a_job_outlives_a_new_link_that_its_node_drops_unused() {
        let name = NodeName::new(Role::Compute, 0);
        let credential = Authority::generate().unwrap().issue(&Peer::Node(name)).unwrap();
        let endpoint = Endpoint::new(&credential, false).unwrap();
        let listener = Listener::bind(&endpoint, "127.0.0.1:0").unwrap();
        let (mut links, address) = (listener.accept(REATTACH_SERVICE), listener.local_address().to_string());
        let dial = async || endpoint.connect(name, &address, REATTACH_SERVICE).await?.into_async();
        let mut accept = async || links.recv().await.unwrap().1.into_async().unwrap();

        let (to_job, first) = (ToItsJob::default(), dial().await.unwrap());
        let node = async {
            let to_run = Resumable::<FromJob, ToJob>::default();
            let pass_one_message = async |link: AsyncLink| {
                let mut link = link.split();
                tokio::select! {
                    _ = to_run.carry(&mut link) => panic!("a link in use has ended"),
                    _ = async { tokio::join!(to_run.send(FromJob::Alive), to_job.receive()) } => {}
                }
                link
            };
            let _silent = pass_one_message(accept().await).await;
            drop(accept().await);
            let mut third = accept().await;
            third.receive::<Reattach>().await.unwrap();
            pass_one_message(third).await
        };
        let attempt = AttemptId { job: JobId(1), attempt: 0 };
        tokio::select! {
            () = use_links(&to_job, (attempt, None), first, dial) => panic!("it gave the job up"),
            _ = node => {}
        }
    }
}
