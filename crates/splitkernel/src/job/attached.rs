//! `run`'s end of the link to its job.
//!
//! A job's own end comes over the link and needs no manager. A broken or silent link proves nothing: the job
//! may still be writing files. So then only the manager's word counts, which it gives once the fence holds.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::FutureExt;
use rustix::stdio::{stderr, stdout};
use sk_compute::streams::Streams;
use sk_protocol::compute::{ATTACH_SERVICE, Attach, Flow, FromJob, Stream, ToJob};
use sk_protocol::job::{Exit, JobInfo, JobState, Outcome, Program};
use sk_transport::{AsyncLink, AsyncReader, AsyncWriter};
use tokio::sync::mpsc;
use tokio::time::{Instant, Interval, MissedTickBehavior};

use super::signals::Signals;
use super::{Queue, stdio};

const TICK: Duration = Duration::from_secs(1);
/// How many ticks a job that is known to be over may keep us waiting without any progress.
const LAST_WORDS_TICKS: u64 = 3;
/// A dead node is fenced well within this. After it, the node lives and only our link to it is cut.
const FENCE_PATIENCE: Duration = Duration::from_secs(5);

/// Follows a job that has been given a node to its end. Fails only if the whole rack has gone.
pub async fn follow(queue: &Queue, job: JobInfo, program: Program, signals: &mut Signals) -> Result<Outcome> {
    let manager_said_ended = Cell::new(false);
    let verdict = async {
        let ended = queue.until_ended(job.clone(), |_| ()).await;
        manager_said_ended.set(ended.is_ok());
        ended.ok()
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
        let link = connect(queue, &job, program).await.ok()?;
        let silence_ticks = || {
            if manager_said_ended.get() {
                LAST_WORDS_TICKS
            } else {
                queue.config.grace_seconds.max(LAST_WORDS_TICKS)
            }
        };
        converse(link, signals, silence_ticks).await
    };
    tokio::select! {
        outcome = node_will_not_tell => return Ok(outcome),
        told = over_the_link => if let Some(outcome) = told { return Ok(outcome) },
    }

    let id = job.attempt.job;
    let give_up = async {
        tokio::time::sleep(FENCE_PATIENCE).await;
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
        _ => {
            let node = job.compute.map(|(node, _)| node.name.to_string()).unwrap_or_default();
            let reason = format!("the link to {node} broke, and output may be missing; run it again");
            Outcome::killed(JobState::NodeFail, reason)
        }
    })
}

pub fn outcome_of(job: JobInfo) -> Outcome {
    Outcome {
        state: job.state,
        exit: job.exit.unwrap_or(Exit::KILLED),
        reason: job.reason,
        report: job.report,
    }
}

async fn connect(queue: &Queue, job: &JobInfo, program: Program) -> io::Result<AsyncLink> {
    let (node, address) = job.compute.as_ref().ok_or(io::ErrorKind::NotFound)?;
    let mut link = queue.endpoint.connect(node.name, address, ATTACH_SERVICE).await?.into_async()?;
    link.send(&Attach { attempt: job.attempt, program, merge_output: stdio::outputs_are_one() }).await?;
    Ok(link)
}

/// One link's streams, and what its two directions need to know of each other.
struct Conversation {
    streams: Arc<Streams>,
    outcome: RefCell<Option<Outcome>>,
    last_signal: Cell<Option<i32>>,
    /// Counted in ticks and not by the clock, so that a `run` which was itself stopped draws no conclusions.
    ticks_without_output: Cell<u64>,
}

/// Gives nothing if the link failed before the outcome and all output had arrived.
async fn converse(
    link: AsyncLink,
    signals: &mut Signals,
    silence_ticks: impl Fn() -> u64,
) -> Option<Outcome> {
    let (streams, outbox) = Streams::new();
    let (reader, writer) = link.split();
    let this = Conversation {
        streams,
        outcome: None.into(),
        last_signal: None.into(),
        ticks_without_output: 0.into(),
    };
    let send = async {
        tokio::join!(this.streams.send(Stream::Input, stdio::read_input), this.talk(writer, outbox, signals))
    };
    let receive = async {
        tokio::try_join!(this.listen(reader, silence_ticks), async { Ok(this.deliver_output().await) })
    };
    let delivered = tokio::select! {
        received = receive => received.ok()?.1,
        () = this.abandon_output() => Ok(()),
        ((), never) = send => match never {},
    };
    let outcome = this.outcome.take()?;
    Some(match delivered {
        Err(error) if [Exit::Code(0), Exit::Signal(libc::SIGPIPE)].contains(&outcome.exit) => {
            let reason = Some(format!("its output could not be written: {error}"));
            Outcome { exit: Exit::Code(1), reason, ..outcome }
        }
        _ => outcome,
    })
}

impl Conversation {
    async fn talk(
        &self,
        mut link: AsyncWriter,
        mut outbox: mpsc::Receiver<(Stream, Flow)>,
        signals: &mut Signals,
    ) -> Infallible {
        // If sending fails, so will listening.
        loop {
            tokio::select! {
                Some((stream, flow)) = outbox.recv() => drop(link.send(&ToJob::Stream(stream, flow)).await),
                signal = signals.next() => {
                    if self.outcome.borrow().is_some() && signals.is_fatal(signal) {
                        sk_sys::launch::die_of(signal);
                    }
                    self.last_signal.set(Some(signal));
                    _ = link.send(&ToJob::Signal(signal)).await;
                    signals.follow(signal);
                }
            }
        }
    }

    /// Succeeds once the outcome and the ends of both output streams have arrived.
    async fn listen(&self, mut link: AsyncReader, silence_ticks: impl Fn() -> u64) -> io::Result<()> {
        let (mut ticks, mut silent_ticks, mut open_streams) = (ticks(), 0, 2);
        while open_streams > 0 || self.outcome.borrow().is_none() {
            tokio::select! {
                message = link.receive() => {
                    silent_ticks = 0;
                    match message?.ok_or(io::ErrorKind::UnexpectedEof)? {
                        FromJob::Stream(stream, flow) => {
                            open_streams -= i32::from(flow == Flow::End);
                            self.streams.handle(stream, flow)?;
                        }
                        FromJob::Ended(outcome) => *self.outcome.borrow_mut() = Some(outcome),
                        FromJob::Alive => {}
                    }
                }
                _ = ticks.tick() => silent_ticks += 1,
            }
            if silent_ticks >= silence_ticks() {
                return Err(io::ErrorKind::TimedOut.into());
            }
        }
        Ok(())
    }

    /// A reader that has left is no error: the job gets its `SIGPIPE`, as it would have without us.
    async fn deliver_output(&self) -> io::Result<()> {
        let deliver = async |stream, to| {
            let write = |data| {
                self.ticks_without_output.set(0);
                stdio::write_all(to, data)
            };
            let delivered = self.streams.receive(stream, write).await;
            if stream == Stream::Output {
                stdio::close_output();
            }
            delivered
                .or_else(|error| if error.kind() == io::ErrorKind::BrokenPipe { Ok(()) } else { Err(error) })
        };
        let (output, errors) =
            tokio::join!(deliver(Stream::Output, stdout()), deliver(Stream::Error, stderr()));
        output.and(errors)
    }

    /// Returns if the job was killed on purpose and nobody reads what it left. The reader may be waiting
    /// for our death, which without us would have come at once.
    async fn abandon_output(&self) {
        let was_killed = |outcome: &Outcome| {
            outcome.reason.is_some() || self.last_signal.get().map(Exit::Signal) == Some(outcome.exit)
        };
        let mut ticks = ticks();
        while self.ticks_without_output.get() < 2 || !self.outcome.borrow().as_ref().is_some_and(was_killed) {
            ticks.tick().await;
            self.ticks_without_output.update(|ticks| ticks + 1);
        }
    }
}

fn ticks() -> Interval {
    let mut ticks = tokio::time::interval_at(Instant::now() + TICK, TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticks
}
