//! The monitor's conversation with a job's pid 1.

use std::os::fd::BorrowedFd;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, bail};
use sk_protocol::job::{Exit, kill_message};
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use tokio::sync::Notify;

use crate::control::{self, FromInit, Launch, ToInit};
use crate::jobs::Job;
use crate::shim::{FreezerOrder, Shim};
use crate::stop::Stop;

/// Pid 1 is asked first, so that it can save a batch job's last output. It may be stuck on that, though.
const KILL_TIMEOUT: Duration = Duration::from_secs(1);

pub struct InitProcess {
    control: UnixStream,
}

impl InitProcess {
    pub fn new(control: std::os::unix::net::UnixStream, streams: &[BorrowedFd<'_>]) -> anyhow::Result<Self> {
        // If it has died, `prepare` hears why.
        _ = control::send_descriptors(&control, streams);
        control.set_nonblocking(true)?;
        Ok(Self { control: UnixStream::from_std(control)? })
    }

    /// Returns once the job's first process is waiting for `run`. Gives the inodes of its output files.
    pub async fn prepare(&mut self, launch: &Launch, logs: BorrowedFd<'_>) -> anyhow::Result<Vec<u64>> {
        _ = self.control.write_all(&control::encode(launch)).await;
        match control::receive_async(&mut self.control).await.context("its pid 1 died")? {
            FromInit::Forked(outputs) => {
                Ok(control::send_descriptors(&self.control, &[logs]).map(|()| outputs)?)
            }
            FromInit::Failed(reason) => bail!(reason),
            _ => bail!("it ended before it began"),
        }
    }

    /// For a job that resumes. Returns once it has been rebuilt, and has run nothing. It writes no output before [`Self::run`].
    pub async fn rebuild(&mut self, shim: &Shim) -> anyhow::Result<()> {
        _ = self.control.write_all(&control::encode(&ToInit::Go)).await;
        shim.order(FreezerOrder::AwaitRebuilding).await
    }

    /// Call it between the claim of a checkpoint and the job's release. After a failure the job cannot go on from there.
    pub async fn replay_output(&mut self) -> anyhow::Result<()> {
        self.prepare_output(ToInit::Replay).await
    }

    /// See [`ToInit::BeginAgain`].
    pub async fn begin_again(&mut self, may_empty: bool) -> anyhow::Result<()> {
        self.prepare_output(ToInit::BeginAgain { may_empty }).await
    }

    async fn prepare_output(&mut self, order: ToInit) -> anyhow::Result<()> {
        _ = self.control.write_all(&control::encode(&order)).await;
        match control::receive_async(&mut self.control).await.context("its pid 1 died")? {
            FromInit::OutputReady => Ok(()),
            FromInit::Failed(reason) => bail!(reason),
            _ => bail!("it ended before it went on"),
        }
    }

    /// Lets the program go, and passes on signals and the job's stop until it has ended.
    pub async fn run(&mut self, job: &Job, shim: &Shim) -> anyhow::Result<Exit> {
        let (mut from_init, mut to_init) = self.control.split();
        let has_no_reason = Notify::new();
        let forward = async {
            let message_for = |stop: Stop| kill_message(job.node.attempt.job, Exit::KILLED, &stop.reason);
            let (mut message, mut waiting) = (ToInit::Go, job.for_init.lock().await);
            let mut is_terminating = false;
            while to_init.write_all(&control::encode(&message)).await.is_ok() {
                message = tokio::select! {
                    Some(message) = waiting.recv() => message,
                    stop = job.terminated(), if !is_terminating => {
                        is_terminating = true;
                        ToInit::Terminate(message_for(stop))
                    }
                    stop = job.stopped(), if !matches!(message, ToInit::Kill(_)) => ToInit::Kill(message_for(stop)),
                    () = has_no_reason.notified() => ToInit::Go,
                };
            }
            std::future::pending().await
        };
        tokio::pin!(forward);
        loop {
            let timed_out = async {
                job.stopped().await;
                tokio::time::sleep(KILL_TIMEOUT).await;
            };
            let message = tokio::select! {
                message = control::receive_async(&mut from_init) => message,
                () = timed_out => bail!("its pid 1 did not answer"),
                never = &mut forward => return never,
            };
            match message {
                Ok(FromInit::Drained(mark)) => job.note_drained(mark),
                Ok(FromInit::OomKill(reason)) => {
                    tracing::info!(job = %job.node.attempt.job, reason, "a process was killed");
                    let mut kills = job.running.get().expect("it was launched").oom_kills.lock();
                    *kills = (kills.0.saturating_add(1), Some(reason));
                }
                Ok(FromInit::LogIsEmpty) => {
                    job.running.get().expect("it was launched").log_is_empty.store(true, Ordering::Relaxed)
                }
                Ok(FromInit::Exiting) => job.note_exit(),
                Ok(FromInit::Killed) => {
                    // The shim tells its reason before it kills, and so before it answers this.
                    shim.refresh().await?;
                    if job.stop_reason().is_none() {
                        has_no_reason.notify_one();
                    }
                }
                Ok(FromInit::Ended(exit)) => return Ok(exit),
                Ok(FromInit::Failed(reason)) => bail!(reason),
                Ok(FromInit::Forked(_) | FromInit::OutputReady) | Err(_) => {
                    bail!("its pid 1 was killed on the compute node")
                }
            }
        }
    }
}
