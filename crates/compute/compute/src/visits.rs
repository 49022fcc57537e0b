//! The monitor's side of `srun --jobid`: it starts a *visitor* in a running job, and connects it to that command.

use std::collections::HashMap;
use std::os::fd::{AsFd, OwnedFd};
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use sk_membership::{ManagerError, Membership};
use sk_protocol::compute::{Attach, VISIT_SERVICE};
use sk_protocol::ids::JobId;
use sk_protocol::job::{Exit, JobState, Outcome};
use sk_transport::{Endpoint, Link, LinkCredential, Listener, Peer};
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use tokio::sync::{MutexGuard, Notify, Semaphore, mpsc, oneshot};

use crate::attach::{self, ATTACH_TIMEOUT, Attached, Pipes};
use crate::control::{self, ToInit, Visit};
use crate::jobs::{Job, Jobs, Links, Presence, may_see};

/// Each has a process and three threads outside its job's bounds, until its output has been read.
const VISITS_A_USER_MAX: usize = 64;
const WAITING_MESSAGES_MAX: usize = 64;
const PAUSE_PATIENCE: Duration = Duration::from_secs(10);
const PAUSE_POLL_PERIOD: Duration = Duration::from_millis(50);

/// What a visitor's `srun` asks for.
struct Requests {
    messages: mpsc::Sender<ToInit>,
    is_given_up: Notify,
}

impl Attached for Requests {
    fn stop(&self, _: JobState, _: String) {
        self.is_given_up.notify_one();
    }

    fn tell(&self, message: ToInit) {
        _ = self.messages.try_send(message);
    }
}

pub fn offer(listener: &Listener, endpoint: Endpoint, membership: Membership, jobs: Arc<Jobs>) {
    let (mut links, mut turns) = (listener.accept(VISIT_SERVICE), HashMap::new());
    tokio::spawn(async move {
        while let Some((peer, link)) = links.recv().await {
            let own =
                turns.entry(peer.to_string()).or_insert_with(|| Arc::new(Semaphore::new(VISITS_A_USER_MAX)));
            if let Ok(turn) = own.clone().try_acquire_owned() {
                let credential = endpoint.credential_of(&peer, &link);
                let visit = serve(jobs.clone(), membership.clone(), peer, link, credential.clone());
                tokio::spawn(async move {
                    tokio::select! {
                        _ = visit => {}
                        () = credential.await_revocation() => {}
                    }
                    drop(turn);
                });
            }
        }
    });
}

/// A visitor's requests count as its host's. So a job of a revoked credential may not visit one of a later credential.
/// Gives `None` for a refusal.
async fn check_visit_from_job(membership: &Membership, uid: u32, visitor: JobId, host: JobId) -> Option<()> {
    let view = membership.view();
    if visitor == host || !view.revoked.contains_key(&uid) {
        return Some(());
    }
    // A step on another node, or a job of a nested `run`, may be later than the revocation.
    let head_submitted = async |id| {
        let mut job = membership.manager().job(id).await?;
        while let Some(parent) = job.parent {
            job = membership.manager().job(parent).await?;
        }
        Ok::<_, ManagerError>(job.submitted)
    };
    let both = async { tokio::try_join!(head_submitted(visitor), head_submitted(host)) };
    let (visitor, host) = tokio::time::timeout(ATTACH_TIMEOUT, both).await.ok()?.ok()?;
    (!view.is_job_revoked(uid, visitor) || view.is_job_revoked(uid, host)).then_some(())
}

async fn serve(
    jobs: Arc<Jobs>,
    membership: Membership,
    peer: Peer,
    link: Link,
    credential: LinkCredential,
) -> Option<()> {
    let caller = link.job;
    let mut link = attach::prepare(link)?;
    let request = tokio::time::timeout(ATTACH_TIMEOUT, link.receive_charged::<Attach>());
    let (request, _charge) = request.await.ok()?.ok()??;
    let is_own = |job: &Arc<Job>| peer.node().is_none() && may_see(&peer, job.node.user.uid);
    let job =
        jobs.get(request.attempt).filter(is_own).filter(|_| attach::can_be_executed(&request.program))?;
    if let Some(caller) = caller {
        check_visit_from_job(&membership, job.node.user.uid, caller.job, request.attempt.job).await?;
    }
    let (pipes, streams) = Pipes::new(&job.node.user, request.merge_output).ok()?;
    let ((only_link, queue), (messages, received)) = (mpsc::channel(1), mpsc::channel(WAITING_MESSAGES_MAX));
    only_link.try_send(link).ok()?;
    let (requests, (tell_srun, outcome)) =
        (Arc::new(Requests { messages, is_given_up: Notify::new() }), oneshot::channel());
    let follow = async {
        let exit = tokio::select! {
            exit = run(job, request, streams, received) => exit,
            () = requests.is_given_up.notified() => Ok(Exit::KILLED),
        };
        let reason = exit.as_ref().err().map(|error| format!("{error:#}"));
        _ = tell_srun.send(Outcome {
            state: JobState::Completed,
            exit: exit.unwrap_or(Exit::Code(125)),
            reason,
            report: None,
        });
    };
    tokio::join!(attach::serve(requests.clone(), Links { queue, credential }, pipes, outcome), follow);
    Some(())
}

/// Dropping this closes the socket to the visitor's parent, which then kills it.
async fn run(
    job: Arc<Job>,
    Attach { program, terminal, .. }: Attach,
    streams: [OwnedFd; 3],
    mut messages: mpsc::Receiver<ToInit>,
) -> anyhow::Result<Exit> {
    let running = job.running.get().context("it has yet to start")?;
    let (mut from_parent, mut to_parent) = start_parent(streams)?.into_split();
    let visit =
        Visit { pid_namespace: running.pid_namespace, job: running.launch.clone(), program, terminal };
    to_parent.write_all(&control::encode(&visit)).await?;
    let started: Result<i32, String> = control::receive_async(&mut from_parent).await?;
    let pid = started.map_err(anyhow::Error::msg)?;
    {
        // From its admission until its end, the supervisor refuses to describe the job.
        let presence = await_unpaused(&job).await?;
        ensure!(presence.is_here, "it is moving to another node; try again");
        running.shim.admit_visitor(pid).await?;
    }
    to_parent.write_all(&control::encode(&ToInit::Go)).await?;
    let pass_on = async {
        while let Some(message) = messages.recv().await {
            match message {
                // Pid 1 knows how to make a signal act on all of a traced process's threads at once.
                ToInit::Signal(signal) => job.tell_init(ToInit::SignalVisitor { pid, signal }),
                other => _ = to_parent.write_all(&control::encode(&other)).await,
            }
        }
        std::future::pending().await
    };
    tokio::select! {
        exit = control::receive_async(&mut from_parent) => Ok(exit?),
        never = pass_on => never,
    }
}

/// Voids the job's checkpoint. The lock is not kept while the job is paused, since it takes that lock to let the job go on.
async fn await_unpaused(job: &Job) -> anyhow::Result<MutexGuard<'_, Presence>> {
    let began = Instant::now();
    loop {
        let presence = job.void_checkpoint("`srun --jobid` has run a program in it").await;
        if !(presence.is_paused && presence.is_here) {
            return Ok(presence);
        }
        drop(presence);
        ensure!(began.elapsed() < PAUSE_PATIENCE, "it is paused");
        tokio::time::sleep(PAUSE_POLL_PERIOD).await;
    }
}

fn start_parent(streams: [OwnedFd; 3]) -> anyhow::Result<UnixStream> {
    let (socket, its_socket) = std::os::unix::net::UnixStream::pair()?;
    control::send_descriptors(&socket, &streams.each_ref().map(AsFd::as_fd))?;
    let mut parent = tokio::process::Command::new("/proc/self/exe");
    parent.arg0("splitkernel").arg("job-visit").env_clear().stdin(OwnedFd::from(its_socket));
    parent.stdout(Stdio::null()).stderr(Stdio::null()).spawn().context("cannot start a process")?;
    socket.set_nonblocking(true)?;
    Ok(UnixStream::from_std(socket)?)
}
