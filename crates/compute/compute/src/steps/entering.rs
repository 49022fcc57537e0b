//! Runs one node's part of a step as a visitor, in its job's sandbox or on its job's first node.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use sk_protocol::compute::{Attach, JOB_COMMANDS_DIR};
use sk_protocol::ids::AttemptId;
use sk_protocol::job::{Exit, JobState, Outcome, Program, User};
use sk_protocol::steps::{CALLERS_SINCE, ROOTS_SINCE, STEP_SERVICE};
use sk_transport::{Link, LinkCredential, Peer};

use super::{is_known_part, may_run_steps};
use crate::attach::{self, ATTACH_TIMEOUT};
use crate::control::Visit;
use crate::jobs::{Job, Links, Running, lost_files};
use crate::monitor::Monitor;
use crate::visits::{self, Requests};

/// Each has three threads outside its job's bounds, until its output has been read. Further steps wait.
const STEPS_A_USER_MAX: usize = 1024;
const LAUNCH_POLL_PERIOD: Duration = Duration::from_millis(2);
/// The processes of a job that is killed may die just before the monitor hears why.
const NEWS_TIMEOUT: Duration = Duration::from_secs(1);

pub fn offer(monitor: Arc<Monitor>) {
    let (links, endpoint) = (monitor.context.listener.accept(STEP_SERVICE), monitor.context.endpoint.clone());
    visits::serve_in_turns(links, STEPS_A_USER_MAX, move |peer, link| {
        let credential = endpoint.credential_of(&peer, &link);
        serve(monitor.clone(), peer, link, credential)
    });
}

async fn serve(monitor: Arc<Monitor>, peer: Peer, link: Link, credential: LinkCredential) -> Option<()> {
    let (caller, names_user) = (link.job?, link.version() >= CALLERS_SINCE);
    let mut link = attach::prepare(link)?;
    let named_user: Option<User> = match names_user {
        true => Some(tokio::time::timeout(ATTACH_TIMEOUT, link.receive()).await.ok()?.ok()??),
        false => None,
    };
    let attempt: AttemptId = tokio::time::timeout(ATTACH_TIMEOUT, link.receive()).await.ok()?.ok()??;
    let takes_steps = |job: &Job| job.spec.sandbox_of.is_some() || job.registry.get().is_some();
    let job = monitor.jobs.get(attempt).filter(|it| takes_steps(it))?;
    if !may_run_steps(&peer, Some(caller), &job) && !is_part_of_roots_job(&monitor, caller, &job).await {
        return None;
    }
    if !is_known_part(caller, &job) {
        visits::check_visit_from_job(&monitor.membership, job.node.user.uid, caller.job, job.head().job)
            .await?;
    }
    let user = match (named_user, peer) {
        (Some(user), _) if job.node.user.uid == 0 => user,
        (_, Peer::User(user)) if user.uid != job.node.user.uid => user,
        _ => job.node.user.clone(),
    };
    let step = monitor.attachments.next_step();
    link.send(&step).await.ok()?;
    // The caller may be suspended meanwhile, for any time.
    let (request, charge) = tokio::select! {
        request = link.receive_charged::<Attach>() => request.ok()??,
        _ = job.stopped() => return None,
    };
    if !attach::can_be_executed(&request.program) {
        return None;
    }
    drop(charge);
    let (queue, attachment) = monitor.attachments.register(attempt, Some(step), user.uid, link);
    let (owner, merge_output) = (user.clone(), request.merge_output);
    let visit =
        visits::attend(Links { queue, credential }, &owner, merge_output, async |streams, requests| {
            run(&monitor, &job, user, request, streams, requests).await
        });
    tokio::join!(attachment, visit).1
}

/// For a caller in one sandbox that has dropped root's rights, and enters another. No sandbox knows of the others, so this
/// one case needs the managers.
async fn is_part_of_roots_job(monitor: &Monitor, caller: AttemptId, job: &Job) -> bool {
    if job.node.user.uid != 0 {
        return false;
    }
    let asked = tokio::time::timeout(ATTACH_TIMEOUT, monitor.membership.manager().job(caller.job)).await;
    matches!(asked, Ok(Ok(part)) if part.uid == 0 && part.step_of == Some(job.head().job))
}

async fn run(
    monitor: &Monitor,
    job: &Job,
    user: User,
    Attach { program, .. }: Attach,
    streams: [OwnedFd; 3],
    requests: Requests,
) -> Outcome {
    if let Err(refusal) = launch_sandbox(monitor, job, &user, &program) {
        return visits::outcome_of(Err(refusal));
    }
    let Some(running) = await_launch(job).await else { return end_of(job, "could not start") };
    let (pid_namespace, launch) = (running.pid_namespace, running.launch.clone());
    let visit = Visit { pid_namespace, job: launch, program, terminal: None, step_user: Some(user) };
    let exit = visits::run(job, running, visit, streams, requests).await;
    // The shim tells its reason before it kills, and so before it answers this.
    let has_shim = running.shim.refresh().await.is_ok();
    let is_ending = exit.is_err() && tokio::time::timeout(NEWS_TIMEOUT, job.ending()).await.is_ok();
    if !has_shim || is_ending || job.kill_reason().is_some() {
        return end_of(job, "was killed");
    }
    // As at a job's end, the next step must see all that this one wrote, and a fenced node reports no end.
    if let Err(error) = running.files.check_saved().await {
        return Outcome::killed(JobState::Failed, lost_files(error));
    }
    // The job must fail for a lost process even if this node does not live to the job's end.
    if job.spec.sandbox_of.is_some() && running.report().oom_kills > 0 {
        running.oom_kill_is_recorded.get_or_init(|| monitor.note_progress(job, running.report())).await;
    }
    monitor.publish_files().await;
    visits::outcome_of(exit)
}

/// Does nothing but for a sandbox's first step. The sandbox's own first process only keeps it from ending.
fn launch_sandbox(monitor: &Monitor, job: &Job, user: &User, step: &Program) -> anyhow::Result<()> {
    let mut idle = Program {
        arguments: vec![format!("{JOB_COMMANDS_DIR}/splitkernel").into(), "job-idle".into()],
        directory: "/".into(),
        ignored_signals: u64::MAX,
        ..Program::default()
    };
    let mut launcher = job.launch_sandbox.lock();
    // Until the rack has been upgraded, the job's node may be unable to tell its root. Only the job's owner may do so in its place.
    if launcher.is_some() && monitor.membership.view().version < ROOTS_SINCE {
        if user.uid == job.node.user.uid {
            (idle.image, idle.files_alias) = (step.image.clone(), step.files_alias.clone());
        }
        anyhow::ensure!(
            idle.image == step.image,
            "until the rack has been upgraded, the first step on a node must be its job's owner's, if it has an image"
        );
    }
    if let Some(launcher) = launcher.take() {
        _ = launcher.send(idle);
    }
    Ok(())
}

async fn await_launch(job: &Job) -> Option<&Running> {
    while job.running.get().is_none() {
        if tokio::time::timeout(LAUNCH_POLL_PERIOD, job.ending()).await.is_ok() {
            break;
        }
    }
    job.running.get()
}

/// What a step is told of a sandbox that has ended under it.
fn end_of(job: &Job, otherwise: &str) -> Outcome {
    let own = || (JobState::Failed, format!("its sandbox on {} {otherwise}", job.node.compute.name));
    let (state, reason) = job.stop_reason().map_or_else(own, |stop| (stop.state, stop.reason));
    Outcome { exit: Exit::KILLED, ..Outcome::killed(state, reason) }
}
