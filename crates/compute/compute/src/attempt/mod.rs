//! The life of one attempt, from the manager's order to its outcome.

mod execution;
mod readiness;

use std::convert::Infallible;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use sk_protocol::archive::log_path;
use sk_protocol::compute::{Attach, WindowSize};
use sk_protocol::job::{ArrayTask, Batch, Exit, JobSpec, JobState, OpenMode, Outcome, Program};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use crate::attach::{self, ATTACH_TIMEOUT, Pipes};
use crate::control::{BatchOutput, ToInit};
use crate::jobs::{Arrival, Job, Links};
use crate::monitor::Monitor;
use crate::program::FileNaming;
use crate::stop::Stop;
use crate::{earlier_run, steps, suspension};

/// `run` hears of the end after the manager, so that `jobs` agrees with it. It does not depend on that.
const MANAGER_TIMEOUT: Duration = Duration::from_millis(250);
/// Within this the job's children have been killed, or else their nodes fenced.
const CHILDREN_TIMEOUT: Duration = Duration::from_secs(5);
const RETURN_POLL_PERIOD: Duration = Duration::from_millis(5);
/// Logs are made in spite of a quota on files, so that a job can delete some. But they outlive their jobs.
const FILES_BEYOND_QUOTA_MAX: u64 = 4096;

pub struct Attempt {
    pub monitor: Arc<Monitor>,
    pub job: Arc<Job>,
    pub spec: Arc<JobSpec>,
    pub array_task: Option<ArrayTask>,
    pub may_have_run: bool,
    pub keeps_output: bool,
    pub keeps_errors: bool,
}

/// Where a job's standard streams lead.
enum Wiring {
    Attached([OwnedFd; 3], Option<WindowSize>),
    Batch,
}

impl Attempt {
    pub async fn run(self, attached: oneshot::Receiver<(Attach, Links)>) {
        let (tell_run, outcome_for_run) = oneshot::channel();
        let wired = match &self.spec.batch {
            Some(batch) if !matches!(self.job.arrival, Arrival::Start) => {
                Ok((batch.program.clone(), Wiring::Batch))
            }
            Some(batch) => {
                drop(attached);
                if self.may_have_run {
                    self.stop_if_it_has_run().await;
                }
                if !self.await_readiness().await {
                    return self.give_back().await;
                }
                let begun = async {
                    self.begin().await?;
                    self.check_quota_for_log().await
                };
                begun.await.map(|()| (batch.program.clone(), Wiring::Batch))
            }
            None if self.spec.sandbox_of.is_some() => {
                self.job.attach.lock().take();
                self.await_first_step().await
            }
            None => self.attach(attached, outcome_for_run).await,
        };
        let mut outcome = match wired {
            Ok((program, wiring)) => tokio::select! {
                outcome = async {
                    steps::await_open(&self.job).await;
                    self.execute(program, wiring).await
                } => outcome,
                never = steps::keep_open(&self.monitor.membership, &self.job) => match never {},
                never = self.warn_of_time_limit() => match never {},
            },
            Err(error) => self.outcome(Err(error), false),
        };

        let (monitor, attempt) = (&self.monitor, self.job.node.attempt);
        if !self.is_this_nodes(&outcome).await {
            return;
        }
        tracing::info!(job = %attempt.job, state = %outcome.state, reason = outcome.reason, "a job ended");
        monitor.jobs.remove(attempt);
        monitor.jobs_ended.inc();
        let tell_manager = monitor.membership.manager().ended(&self.job.node, outcome.clone());
        tokio::pin!(tell_manager);
        let answer = tokio::time::timeout(MANAGER_TIMEOUT, &mut tell_manager).await;
        if let Ok(Some(job)) = &answer
            && job.state == JobState::Completing
            && self.spec.batch.is_none()
            && let Ok(Ok(ended)) =
                tokio::time::timeout(CHILDREN_TIMEOUT, monitor.membership.manager().watch(job)).await
        {
            // This one has the peaks of the job's other nodes too.
            outcome.report = ended.report.or(outcome.report);
            outcome.account_for_oom_kills(None);
        }
        _ = tell_run.send(outcome);
        if answer.is_err() {
            _ = tell_manager.await;
        }
        _ = monitor.files.remove_scratch(attempt).await;
    }

    pub fn of_arrival(monitor: Arc<Monitor>, job: Job, array_task: Option<ArrayTask>) -> Self {
        Self {
            monitor,
            spec: job.spec.clone(),
            job: job.into(),
            array_task,
            may_have_run: false,
            keeps_output: false,
            keeps_errors: false,
        }
    }

    /// Rehearses a saved job in the background, and runs it to its end if the manager agrees.
    pub fn receive(self) {
        let (monitor, job) = (self.monitor.clone(), self.job.clone());
        // The next order may be for this job.
        monitor.jobs.add(job.clone());
        tokio::spawn(async move {
            // A job that comes back may find its last stay still ending.
            while !monitor.jobs.add(job.clone()) {
                tokio::time::sleep(RETURN_POLL_PERIOD).await;
            }
            if let Arrival::Move = job.arrival
                && let Err(error) = monitor.files.share_scratch(job.node.attempt).await
            {
                monitor.jobs.remove(job.node.attempt);
                let refusal = format!("its /tmp could not be taken over: {error}");
                monitor.membership.manager().rehearsed(&job.node, Some(refusal), false).await;
                return;
            }
            drop(job);
            self.run(oneshot::channel().1).await;
        });
    }

    fn start_trial(&self, job: Job) -> JoinHandle<Outcome> {
        let trial = Self::of_arrival(self.monitor.clone(), job, self.array_task);
        let batch = self.spec.batch.as_ref().expect("only batch jobs are stored");
        let program = batch.program.clone();
        tokio::spawn(async move { trial.execute(program, Wiring::Batch).await })
    }

    /// For a job of which nothing is left here. A rehearsal may have failed just after the manager had moved the job.
    async fn is_this_nodes(&self, outcome: &Outcome) -> bool {
        let (monitor, attempt) = (&self.monitor, self.job.node.attempt);
        let mut presence = self.job.void_checkpoint("it has ended").await;
        let (is_here, checkpoint) = (presence.is_here, presence.checkpoint.take());
        drop(presence);
        if is_here {
            return true;
        }
        if let Some((checkpoint, _)) = checkpoint {
            _ = checkpoint.leave().await;
        }
        // The manager may start the same attempt here again as soon as it has heard.
        _ = monitor.files.remove_scratch(attempt).await;
        monitor.jobs.remove(attempt);
        let loss =
            self.job.checkpoint_loss.get().filter(|_| matches!(self.job.arrival, Arrival::Restore { .. }));
        let (refusal, is_lost) =
            (loss.or(outcome.reason.as_ref()).cloned().unwrap_or("it ended".into()), loss.is_some());
        tracing::info!(job = %attempt.job, reason = refusal, "a job does not run here");
        monitor.membership.manager().rehearsed(&self.job.node, Some(refusal), is_lost).await
    }

    async fn stop_if_it_has_run(&self) {
        let reason = match earlier_run::is_on_record(&self.monitor, self.job.node.attempt).await {
            Ok(false) => return,
            Ok(true) => "it had already started, and `recover` has lost how it ended; see its output".into(),
            Err(error) => format!("it may have started before `recover`, and {error:#}"),
        };
        self.job.stop(JobState::NodeFail, reason);
    }

    /// Waits for the manager's leave to run the job, and starts its clock.
    async fn begin(&self) -> anyhow::Result<()> {
        let (manager, node, attempt) =
            (self.monitor.membership.manager().clone(), self.job.node.compute, self.job.node.attempt);
        // `recover` ends every session, and this node may not have heard yet. A job that has not begun outlives that.
        let leave = async {
            self.monitor.files.confirm_session().await;
            if attempt.attempt > 0 {
                // It fails only on a fenced node, which gets no leave.
                _ = self.monitor.files.forget_checkpoint(attempt.job).await;
            }
            manager.begin(node, attempt).await?;
            steps::begin(&self.monitor.membership, &self.job).await;
            anyhow::Ok(())
        };
        // After a refusal comes an order to stop, or the news of a fence.
        tokio::select! {
            biased;
            stop = self.job.stopped() => anyhow::bail!(stop.reason),
            Ok(()) = leave => {}
        }
        self.start_clock();
        Ok(())
    }

    async fn check_quota_for_log(&self) -> anyhow::Result<()> {
        let (files, uid) = (&self.monitor.files, self.job.node.user.uid);
        if !files.is_near_quota(uid) {
            return Ok(());
        }
        let usage = tokio::select! {
            biased;
            stop = self.job.stopped() => anyhow::bail!(stop.reason),
            usage = files.usage_of(uid) => usage,
        };
        // Whatever has failed the question will keep the log from being made.
        let Ok(usage) = usage else { return Ok(()) };
        let excess = usage.quota.files.map_or(0, |most| usage.files.saturating_sub(most));
        anyhow::ensure!(
            excess < FILES_BEYOND_QUOTA_MAX,
            "its log does not fit, since its user is {excess} files over the disk quota; remove logs with \
             `splitkernel logs --remove`, or other files with `splitkernel run`"
        );
        Ok(())
    }

    fn start_clock(&self) {
        let (manager, node, attempt) =
            (self.monitor.membership.manager().clone(), self.job.node.compute, self.job.node.attempt);
        self.job.clock.set_running(true);
        let kill_wait = Duration::from_secs(self.monitor.context.config.kill_wait_seconds);
        self.job.limit_time(kill_wait, move |limit| {
            let manager = manager.clone();
            async move { manager.overdue(node, attempt, limit).await }
        });
    }

    async fn warn_of_time_limit(&self) -> Infallible {
        if let Some(warning) = self.spec.warning {
            // Sent at the very start, it would come before the program could catch it.
            let moment = |limit: Duration| {
                let delay = limit.saturating_sub(Duration::from_secs(warning.seconds_before));
                if delay.is_zero() { limit / 2 } else { delay }
            };
            self.job.clock.reaches_moment_of(&self.job.time_limit, moment).await;
            if !self.job.earlier.get().is_some_and(|it| it.is_warned) {
                let mut presence = self.job.void_checkpoint("it was warned of its time limit").await;
                presence.is_warned = true;
                self.job.tell_init(ToInit::SignalTo(warning.recipients, warning.signal));
            }
        }
        std::future::pending().await
    }

    fn batch_output(&self, batch: &Batch) -> BatchOutput {
        let attempt = self.job.node.attempt;
        let mut naming = FileNaming::of_job(
            attempt.job,
            &self.spec.name,
            self.array_task,
            Some(self.job.earlier.get().map_or(self.job.node.compute.name, |it| it.first_node)),
        );
        naming.restarts = attempt.attempt;
        let expand = |pattern: &PathBuf| naming.expand(pattern);
        BatchOutput {
            log: log_path(attempt),
            log_limit: self.monitor.context.config.log_limit,
            output: batch.output.as_ref().map(expand),
            error: batch.error.as_ref().map(expand),
            input: batch.input.as_ref().map(expand),
            append: [self.keeps_output, self.keeps_errors]
                .map(|is_kept| is_kept || batch.open_mode.keeps_contents(attempt.attempt == 0)),
            notice: (batch.open_mode == OpenMode::TruncateOwn && attempt.attempt > 0).then(|| {
                format!("splitkernel: job {} was requeued, and its output begins again here\n", attempt.job)
            }),
        }
    }

    async fn attach(
        &self,
        attached: oneshot::Receiver<(Attach, Links)>,
        outcome: oneshot::Receiver<Outcome>,
    ) -> anyhow::Result<(Program, Wiring)> {
        let (attach, links) = tokio::select! {
            attached = self.await_command(attached) => attached?,
            stop = self.job.stopped() => anyhow::bail!(stop.reason),
        };
        if self.spec.is_step {
            let source = self.before_launch(steps::RootSource::of(&self.monitor, &self.job)).await??;
            self.before_launch(source.copy_root(&self.monitor, &self.job)).await?;
        }
        self.begin().await?;
        let (pipes, job_ends) = Pipes::new(&self.job.node.user, attach.merge_output)?;
        tokio::spawn(attach::serve(self.job.clone(), links, pipes, outcome));
        Ok((attach.program, Wiring::Attached(job_ends, attach.terminal)))
    }

    /// For a sandbox. It gets the managers' leave at once, so that no step has to wait for them.
    async fn await_first_step(&self) -> anyhow::Result<(Program, Wiring)> {
        let (monitor, job, (launcher, launched)) = (&self.monitor, &self.job, oneshot::channel());
        *job.launch_sandbox.lock() = Some(launcher);
        let source = self.before_launch(steps::RootSource::of(monitor, job)).await??;
        self.begin().await?;
        let program = self.before_launch(launched).await??;
        self.before_launch(source.copy_root(monitor, job)).await?;
        let null = || std::fs::File::options().read(true).write(true).open("/dev/null").map(OwnedFd::from);
        Ok((program, Wiring::Attached([null()?, null()?, null()?], None)))
    }

    /// Waits on behalf of a job that has no process yet, and so is suspended by a mere answer. It fails if the job is stopped.
    async fn before_launch<T>(&self, awaited: impl Future<Output = T>) -> anyhow::Result<T> {
        let (monitor, job, mut awaited) = (&self.monitor, &self.job, std::pin::pin!(awaited));
        let wait = async {
            loop {
                tokio::select! {
                    biased;
                    () = suspension::until_ordered(job) => suspension::obey_before_attaching(monitor, job).await,
                    result = &mut awaited => return result,
                }
            }
        };
        tokio::select! {
            result = wait => Ok(result),
            stop = job.stopped() => anyhow::bail!(stop.reason),
        }
    }

    /// A suspension of the job's parent freezes the `run` command, which afterwards gets its full time again.
    async fn await_command(
        &self,
        mut attached: oneshot::Receiver<(Attach, Links)>,
    ) -> anyhow::Result<(Attach, Links)> {
        let (monitor, job, has_parent) = (&self.monitor, &self.job, self.spec.parent.is_some());
        loop {
            tokio::select! {
                attached = &mut attached => return Ok(attached?),
                () = tokio::time::sleep(ATTACH_TIMEOUT) => anyhow::bail!("its `run` command never attached"),
                () = suspension::until_ordered(job), if has_parent => suspension::obey_before_attaching(monitor, job).await,
                never = suspension::refuse_orders(monitor, job), if !has_parent => match never {},
            }
        }
    }

    fn outcome(&self, exit: anyhow::Result<Exit>, started: bool) -> Outcome {
        match (self.job.stop_reason(), exit) {
            (Some(Stop { state, reason }), _) => Outcome::killed(state, reason),
            (None, Ok(exit)) => {
                let state = if exit == Exit::Code(0) { JobState::Completed } else { JobState::Failed };
                Outcome { state, exit, reason: None, report: None }
            }
            (None, Err(error)) if started => Outcome::killed(JobState::Failed, format!("{error:#}")),
            (None, Err(error)) => Outcome {
                exit: Exit::Code(125),
                ..Outcome::killed(JobState::Failed, format!("it could not start: {error:#}"))
            },
        }
    }
}
