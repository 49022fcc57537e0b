//! Starts a *visitor* in a running job, and connects it to its `srun`: one with `--jobid`, or a step's on another node.

use std::collections::HashMap;
use std::os::fd::{AsFd, OwnedFd};
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use sk_membership::{ManagerError, Membership};
use sk_protocol::compute::{Attach, Relayed, VISIT_SERVICE};
use sk_protocol::ids::JobId;
use sk_protocol::job::{Exit, JobState, Outcome, User};
use sk_transport::{Endpoint, Link, LinkCredential, Listener, Peer};
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use tokio::sync::{MutexGuard, Notify, Semaphore, mpsc, oneshot};

use crate::attach::{self, ATTACH_TIMEOUT, Attached, Pipes};
use crate::control::{self, ToInit, Visit};
use crate::jobs::{Job, Jobs, Links, Presence, Running, may_see};

/// Each has a process and three threads outside its job's bounds, until its output has been read.
const VISITS_A_USER_MAX: usize = 64;
const WAITING_MESSAGES_MAX: usize = 64;
/// A job that is paused for longer than a checkpoint takes is suspended or frozen.
const PAUSE_PATIENCE: Duration = Duration::from_secs(10);
/// A step waits out whatever holds up its job, since it would not have failed on the job's first node.
const STEPS_PATIENCE: Duration = Duration::from_secs(365 * 86_400);
const PAUSE_POLL_PERIOD: Duration = Duration::from_millis(50);

/// What a visitor's `srun` has asked for.
enum Request {
    ToInit(ToInit),
    Relay(Relayed),
}

/// The ends of [`Requests`] that the link's messages go into.
struct Caller {
    messages: mpsc::Sender<Request>,
    is_gone: Arc<Notify>,
}

pub struct Requests {
    messages: mpsc::Receiver<Request>,
    is_given_up: Arc<Notify>,
}

impl Attached for Caller {
    fn stop(&self, _: JobState, _: String) {
        self.is_gone.notify_one();
    }

    fn tell(&self, message: ToInit) {
        _ = self.messages.try_send(Request::ToInit(message));
    }

    fn relay(&self, relayed: Relayed) {
        _ = self.messages.try_send(Request::Relay(relayed));
    }
}

pub fn offer(listener: &Listener, endpoint: Endpoint, membership: Membership, jobs: Arc<Jobs>) {
    serve_in_turns(listener.accept(VISIT_SERVICE), VISITS_A_USER_MAX, move |peer, link| {
        let credential = endpoint.credential_of(&peer, &link);
        let visit = serve(jobs.clone(), membership.clone(), peer, link, credential.clone());
        async move {
            tokio::select! {
                served = visit => served,
                () = credential.await_revocation() => None,
            }
        }
    });
}

/// Drops the links of a user who has so many already.
pub fn serve_in_turns<Served: Future<Output = Option<()>> + Send + 'static>(
    mut links: mpsc::Receiver<(Peer, Link)>,
    links_a_user_max: usize,
    serve: impl Fn(Peer, Link) -> Served + Send + 'static,
) {
    let mut turns = HashMap::new();
    tokio::spawn(async move {
        while let Some((peer, link)) = links.recv().await {
            let own =
                turns.entry(peer.to_string()).or_insert_with(|| Arc::new(Semaphore::new(links_a_user_max)));
            if let Ok(turn) = own.clone().try_acquire_owned() {
                let served = serve(peer, link);
                tokio::spawn(async move {
                    served.await;
                    drop(turn);
                });
            }
        }
    });
}

/// A visitor's requests count as its host's. So a job of a revoked credential may not visit one of a later credential.
/// Gives `None` for a refusal.
pub async fn check_visit_from_job(
    membership: &Membership,
    uid: u32,
    visitor: JobId,
    host: JobId,
) -> Option<()> {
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
    let ((only_link, queue), Attach { program, terminal, merge_output, .. }) = (mpsc::channel(1), request);
    only_link.try_send(link).ok()?;
    let visit = async |streams, requests| {
        let Some(running) = job.running.get() else { return outcome_of(Err(anyhow!("it has yet to start"))) };
        let (pid_namespace, launch) = (running.pid_namespace, running.launch.clone());
        let visit = Visit { pid_namespace, job: launch, program, terminal, step_user: None };
        outcome_of(run(&job, running, visit, streams, requests).await)
    };
    attend(Links { queue, credential }, &job.node.user, merge_output, visit).await
}

/// Connects the links to a visit, which is given the visitor's standard streams.
pub async fn attend<Visited: Future<Output = Outcome>>(
    links: Links,
    user: &User,
    merge_output: bool,
    visit: impl FnOnce([OwnedFd; 3], Requests) -> Visited,
) -> Option<()> {
    let (pipes, streams) = Pipes::new(user, merge_output).ok()?;
    let ((messages, received), is_gone) = (mpsc::channel(WAITING_MESSAGES_MAX), Arc::new(Notify::new()));
    let requests = Requests { messages: received, is_given_up: is_gone.clone() };
    let (tell_srun, outcome) = oneshot::channel();
    let visit = visit(streams, requests);
    tokio::join!(attach::serve(Arc::new(Caller { messages, is_gone }), links, pipes, outcome), async {
        _ = tell_srun.send(visit.await);
    });
    Some(())
}

pub fn outcome_of(exit: anyhow::Result<Exit>) -> Outcome {
    let reason = exit.as_ref().err().map(|error| format!("{error:#}"));
    Outcome { state: JobState::Completed, exit: exit.unwrap_or(Exit::Code(125)), reason, report: None }
}

/// Returns only once the visitor has ended, so that it never sees the end of an input that was cut short.
/// Dropping this closes the socket to the visitor's parent, which then kills it.
pub async fn run(
    job: &Job,
    running: &Running,
    visit: Visit,
    streams: [OwnedFd; 3],
    Requests { mut messages, is_given_up }: Requests,
) -> anyhow::Result<Exit> {
    let (parent, pid) = tokio::select! {
        admitted = start(job, running, visit, streams) => admitted?,
        () = is_given_up.notified() => return Ok(Exit::KILLED),
    };
    let (mut from_parent, mut to_parent) = parent.into_split();
    to_parent.write_all(&control::encode(&ToInit::Go)).await?;
    let pass_on = async {
        loop {
            let message = tokio::select! {
                Some(message) = messages.recv() => message,
                () = is_given_up.notified() => break,
            };
            match message {
                // Pid 1 knows how to make a signal act on all of a traced process's threads at once.
                Request::ToInit(ToInit::Signal(signal)) => {
                    job.tell_init(ToInit::SignalVisitor { pid, signal })
                }
                Request::Relay(relayed) => job.tell_init(ToInit::RelayToVisitor { pid, relayed }),
                Request::ToInit(other) => _ = to_parent.write_all(&control::encode(&other)).await,
            }
        }
        _ = to_parent.shutdown().await;
        std::future::pending().await
    };
    tokio::select! {
        exit = control::receive_async(&mut from_parent) => Ok(exit?),
        never = pass_on => never,
    }
}

/// Gives the socket to the parent of a visitor that waits to be let go, and the visitor's pid in the job.
async fn start(
    job: &Job,
    running: &Running,
    visit: Visit,
    streams: [OwnedFd; 3],
) -> anyhow::Result<(UnixStream, i32)> {
    let is_step = visit.step_user.is_some();
    let patience = if is_step { STEPS_PATIENCE } else { PAUSE_PATIENCE };
    let _turn = if is_step { Some(job.entrance.lock().await) } else { None };
    let mut parent = start_parent(streams)?;
    parent.write_all(&control::encode(&visit)).await?;
    let started: Result<i32, String> = control::receive_async(&mut parent).await?;
    let pid = started.map_err(anyhow::Error::msg)?;
    // From its admission until its end, the supervisor refuses to describe the job.
    let presence = await_unpaused(job, patience).await?;
    ensure!(presence.is_here, "it is moving to another node; try again");
    running.shim.admit_visitor(pid, patience).await?;
    Ok((parent, pid))
}

/// Voids the job's checkpoint. The lock is not kept while the job is paused, since it takes that lock to let the job go on.
async fn await_unpaused(job: &Job, patience: Duration) -> anyhow::Result<MutexGuard<'_, Presence>> {
    let began = Instant::now();
    loop {
        let presence = job.void_checkpoint("`srun --jobid` has run a program in it").await;
        if !(presence.is_paused && presence.is_here) {
            return Ok(presence);
        }
        drop(presence);
        ensure!(began.elapsed() < patience && job.kill_reason().is_none(), "it is paused");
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
