//! The monitor's hold on a job's pid 1.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use anyhow::{Context, bail};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions};
use sk_protocol::job::{Exit, obituary};
use tokio::io::AsyncWriteExt;
use tokio::io::unix::AsyncFd;
use tokio::net::UnixStream;
use tokio::sync::mpsc;

use crate::control::{self, FromInit, Launch, ToInit};
use crate::jobs::Job;
use crate::sandbox::{Sandbox, Spawned};

/// Pid 1 is asked first, so that it can save a batch job's last output. It may be stuck on that, though.
const KILL_PATIENCE: Duration = Duration::from_secs(1);

pub struct InitProcess {
    pid: Pid,
    pidfd: AsyncFd<OwnedFd>,
    control: UnixStream,
}

impl InitProcess {
    pub async fn spawn(sandbox: &Sandbox, streams: &[BorrowedFd<'_>]) -> anyhow::Result<Self> {
        let (ours, theirs) = std::os::unix::net::UnixStream::pair()?;
        control::send_streams(&ours, streams)?;
        ours.set_nonblocking(true)?;
        let control = UnixStream::from_std(ours)?;
        let Spawned { pid, pidfd } = sandbox.spawn_init(theirs).await.context("cannot start a process")?;
        // The deprecation is about types that can swap their descriptor while registered.
        #[allow(deprecated)]
        Ok(Self { pid, pidfd: AsyncFd::new(pidfd)?, control })
    }

    pub fn pid(&self) -> i32 {
        self.pid.as_raw_pid()
    }

    /// Returns the pid of the job's first process, which then waits for `run`.
    pub async fn prepare(&mut self, launch: &Launch) -> anyhow::Result<i32> {
        self.control.write_all(&control::encode(launch)).await?;
        match control::receive_from_init(&mut self.control).await.context("its pid 1 died")? {
            FromInit::Forked => {}
            FromInit::Failed(reason) => bail!(reason),
            FromInit::Exiting | FromInit::Ended(_) => bail!("it ended before it began"),
        }
        let children = std::fs::read_to_string(format!("/proc/{0}/task/{0}/children", self.pid()))?;
        children.trim().parse().context("its first process died")
    }

    /// Lets the program go, and passes on signals and the job's stop until it has ended.
    pub async fn run(&mut self, job: &Job, signals: &mut mpsc::Receiver<i32>) -> anyhow::Result<Exit> {
        let (mut from_init, mut to_init) = self.control.split();
        let forward = async {
            let mut message = ToInit::Go;
            while to_init.write_all(&control::encode(&message)).await.is_ok() {
                message = tokio::select! {
                    Some(signal) = signals.recv() => ToInit::Signal(signal),
                    stop = job.stopped(), if !matches!(message, ToInit::Kill(_)) => {
                        ToInit::Kill(obituary(job.node.attempt.job, Exit::KILLED, &stop.reason))
                    }
                    else => break,
                };
            }
            std::future::pending().await
        };
        tokio::pin!(forward);
        loop {
            let out_of_patience = async {
                job.stopped().await;
                tokio::time::sleep(KILL_PATIENCE).await;
            };
            tokio::select! {
                message = control::receive_from_init(&mut from_init) => match message {
                    Ok(FromInit::Exiting) => job.note_exit(),
                    Ok(FromInit::Ended(exit)) => return Ok(exit),
                    Ok(FromInit::Failed(reason)) => bail!(reason),
                    Ok(FromInit::Forked) | Err(_) => bail!("its pid 1 was killed on the compute node"),
                },
                () = out_of_patience => bail!("its pid 1 did not answer"),
                never = &mut forward => return never,
            }
        }
    }

    /// Kills pid 1, and with it whatever is left of the job.
    pub fn kill(&self) {
        _ = rustix::process::pidfd_send_signal(&self.pidfd, Signal::KILL);
    }

    /// Returns when pid 1 is gone, which is after every other process.
    pub async fn reap(self) {
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG;
        while let Ok(mut ready) = self.pidfd.readable().await {
            match rustix::process::waitid(WaitId::PidFd(self.pidfd.as_fd()), options) {
                Ok(None) => ready.clear_ready(),
                _ => return,
            }
        }
    }
}
