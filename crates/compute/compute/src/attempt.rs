//! The life of one attempt, from the manager's order to its outcome.

use std::convert::Infallible;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use sk_file_client::JobFiles;
use sk_protocol::archive::log_path;
use sk_protocol::checkpoints::Schedule;
use sk_protocol::codec;
use sk_protocol::compute::{Attach, WindowSize};
use sk_protocol::job::{ArrayTask, Batch, Exit, JobSpec, JobState, Outcome, Program};
use sk_protocol::storage::FileError;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use crate::attach::{self, ATTACH_TIMEOUT, Pipes};
use crate::bounds::Bounds;
use crate::bounds::cgroup::JobGroup;
use crate::checkpoints::{self, standby};
use crate::control::{BatchOutput, Launch, ToInit};
use crate::jobs::{Arrival, Job, Links, Running};
use crate::monitor::Monitor;
use crate::process::InitProcess;
use crate::program::{FileNaming, describe_job};
use crate::sandbox;
use crate::shim::{Admission, Notice, Shim, ShimProcess, Spare};
use crate::stop::Stop;
use crate::{arriving, earlier_run, self_fence, suspension, watch};

/// A shim that is this slow to finish is stuck. The job's report is then a moment out of date.
const FINISH_TIMEOUT: Duration = Duration::from_secs(5);
/// `run` hears of the end after the manager, so that `jobs` agrees with it. It does not depend on that.
const MANAGER_TIMEOUT: Duration = Duration::from_millis(250);
/// Within this the job's children have been killed, or else their nodes fenced.
const CHILDREN_TIMEOUT: Duration = Duration::from_secs(5);
const RETURN_POLL_PERIOD: Duration = Duration::from_millis(5);

pub struct Attempt {
    pub monitor: Arc<Monitor>,
    pub job: Arc<Job>,
    pub spec: Arc<JobSpec>,
    pub array_task: Option<ArrayTask>,
    pub may_have_run: bool,
}

/// Where a job's standard streams lead.
enum Wiring {
    Attached([OwnedFd; 3], Option<WindowSize>),
    Batch(BatchOutput),
}

impl Attempt {
    pub async fn run(self, attached: oneshot::Receiver<(Attach, Links)>) {
        let (tell_run, outcome_for_run) = oneshot::channel();
        let wired = match &self.spec.batch {
            Some(batch) if !matches!(self.job.arrival, Arrival::Start) => {
                Ok((batch.program.clone(), Wiring::Batch(self.batch_output(batch))))
            }
            Some(batch) => {
                drop(attached);
                if self.may_have_run {
                    self.stop_if_it_has_run().await;
                }
                self.begin().await.map(|()| (batch.program.clone(), Wiring::Batch(self.batch_output(batch))))
            }
            None => self.attach(attached, outcome_for_run).await,
        };
        let outcome = match wired {
            Ok((program, wiring)) => tokio::select! {
                outcome = self.execute(program, wiring) => outcome,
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
        {
            _ = tokio::time::timeout(CHILDREN_TIMEOUT, monitor.membership.manager().watch(job)).await;
        }
        _ = tell_run.send(outcome);
        if answer.is_err() {
            _ = tell_manager.await;
        }
        _ = monitor.files.remove_scratch(attempt).await;
    }

    pub fn of_arrival(monitor: Arc<Monitor>, job: Job, array_task: Option<ArrayTask>) -> Self {
        Self { monitor, spec: job.spec.clone(), job: job.into(), array_task, may_have_run: false }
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
        let (program, wiring) = (batch.program.clone(), Wiring::Batch(self.batch_output(batch)));
        tokio::spawn(async move { trial.execute(program, wiring).await })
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
        let refusal = outcome.reason.clone().unwrap_or("it ended".into());
        let is_lost =
            matches!(self.job.arrival, Arrival::Restore { .. }) && outcome.state == JobState::NodeFail;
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
            manager.begin(node, attempt).await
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

    fn start_clock(&self) {
        let (manager, node, attempt) =
            (self.monitor.membership.manager().clone(), self.job.node.compute, self.job.node.attempt);
        self.job.clock.set_running(true);
        let kill_wait = Duration::from_secs(self.monitor.context.config.kill_wait_seconds);
        self.job.limit_time(kill_wait, async move { manager.overdue(node, attempt).await });
    }

    async fn stop_if_isolated(&self, shim: &Shim) -> Infallible {
        let Monitor { context, membership, files, .. } = &*self.monitor;
        let last_heard = || membership.last_heard().max(files.last_heard());
        let Stop { state, reason } =
            self_fence::guard(context.config.isolation_limit(), last_heard, |left| shim.run_for(left)).await;
        self.job.stop(state, reason);
        std::future::pending().await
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
            append: batch.open_mode.keeps_contents(attempt.attempt == 0),
        }
    }

    async fn attach(
        &self,
        attached: oneshot::Receiver<(Attach, Links)>,
        outcome: oneshot::Receiver<Outcome>,
    ) -> anyhow::Result<(Program, Wiring)> {
        let (attach, links) = tokio::select! {
            Ok(attached) = attached => attached,
            stop = self.job.stopped() => anyhow::bail!(stop.reason),
            () = tokio::time::sleep(ATTACH_TIMEOUT) => anyhow::bail!("its `run` command never attached"),
            never = suspension::refuse_orders(&self.monitor, &self.job) => match never {},
        };
        self.begin().await?;
        let (pipes, job_ends) = Pipes::new(&self.job.node.user, attach.merge_output)?;
        tokio::spawn(attach::serve(self.job.clone(), links, pipes, outcome));
        Ok((attach.program, Wiring::Attached(job_ends, attach.terminal)))
    }

    /// Lends the job a shim, its CPUs, memory and folders, runs it, and takes them back.
    async fn execute(&self, mut program: Program, wiring: Wiring) -> Outcome {
        let (monitor, node) = (&self.monitor, &self.job.node);
        describe_job(&mut program, node, &self.spec, self.array_task);
        let (source, checkpoint) = match arriving::open_checkpoint(monitor, &self.job).await {
            Ok(opened) => opened.unzip(),
            Err(error) => return self.outcome(Err(error), false),
        };
        let has_standbys = self.spec.checkpoint_schedule() != Schedule::Never;
        let resumes = checkpoint.is_some();
        let Spare { process, socket, init_socket } = match monitor.spares.take().await {
            Ok(spare) => spare,
            Err(error) => return self.outcome(Err(error), false),
        };
        monitor.memory.delegate(node.memory_id());
        let mut views = monitor.membership.watch();
        let admission = Admission {
            node: node.clone(),
            cpus: monitor.cpus.lock().take(node.memory_id(), node.resources.cpus as usize),
            cache_bytes: monitor.cache.lock().add(node, Instant::now()),
            bounds: monitor.bounds.of_job(&node.resources),
            view: views.borrow_and_update().clone(),
            checkpoint: source,
        };
        let (cpus, bounds) = (admission.cpus.clone(), admission.bounds);
        let (shim, admitted) = Shim::admit(socket, admission, self.listener());
        _ = self.job.shim.set(shim.clone());
        let machine_files = monitor.machine_files.open(shim.clone(), node.resources.memory.0, cpus.clone());
        let (streams, terminal, batch) = match wiring {
            Wiring::Attached(streams, terminal) => (streams.into(), terminal, None),
            Wiring::Batch(batch) => (Vec::new(), None, Some(batch)),
        };
        let start = async {
            let limited = process.group.as_ref().map(|group| group.limit(bounds, &cpus));
            limited.transpose().context("cannot limit its cgroup")?;
            // If the node is fenced, `publish_files` below keeps the outcome from anybody.
            let make_tmp = async {
                if !resumes {
                    let subfolders = sandbox::scratch::subfolders(monitor.membership.view().version);
                    _ = monitor.files.create_scratch_with(node.attempt, &node.user, &subfolders).await;
                }
            };
            let (shared_memory, ()) = tokio::join!(admitted, make_tmp);
            let launch = Launch {
                attempt: node.attempt,
                node: node.compute.name,
                node_addresses: monitor.node_names.addresses(),
                user: node.user.clone(),
                program,
                cpus: cpus.clone(),
                bounds,
                files: monitor.mounts.files(),
                scratch: monitor.mounts.scratch(node.attempt),
                shared_memory: shared_memory?,
                machine_files: machine_files.path.clone(),
                mounts: monitor.context.config.mounts.clone(),
                batch,
                terminal,
                script: self.spec.batch.as_ref().and_then(|batch| batch.script.clone()),
                has_private_network: self.spec.batch.as_ref().is_some_and(|batch| batch.private_network),
                rack_dir: monitor.context.rack_dir.clone(),
                resumes,
                output_mark: self
                    .job
                    .earlier
                    .get()
                    .and_then(|it| it.output_mark.as_deref())
                    .map(codec::decode)
                    .transpose()?,
                has_standbys,
            };
            self.launch(launch.into(), streams, init_socket, &shim).await
        };
        let run = async {
            let mut init = tokio::select! {
                init = start => init?,
                stop = self.job.stopped() => anyhow::bail!(stop.reason),
            };
            if let Some(_checkpoint) = checkpoint {
                arriving::take_over(monitor, &self.job, &mut init, &shim).await?;
                self.start_clock();
            }
            let running = self.job.running.get().expect("it was launched");
            if has_standbys {
                tokio::spawn(standby::keep_protecting(monitor.clone(), self.job.clone()));
            }
            let rehearse = |job| self.start_trial(job);
            let grace = Duration::from_secs(monitor.context.config.grace_seconds);
            tokio::select! {
                exit = init.run(&self.job, &shim) => exit,
                () = suspension::follow_orders(monitor, &self.job, running, &rehearse) => anyhow::bail!("it has left"),
                never = watch::keep_watching(&self.job, running, bounds, &monitor.jobs, grace) => match never {},
            }
        };
        let exit = tokio::select! {
            exit = run => exit,
            death = process.death() => Err(death),
            never = shim.keep_showing(views) => match never {},
            never = self.stop_if_isolated(&shim) => match never {},
        };
        self.job.note_over();
        let outcome = self.conclude(exit, process, &shim, bounds).await;
        monitor.cpus.lock().give_back(node.memory_id());
        monitor.cache.lock().remove(node.memory_id());
        tokio::task::spawn_blocking(move || drop(machine_files));
        let saved = match self.job.running.get() {
            Some(running) => running.files.check_saved().await,
            None => Ok(()),
        };
        // This also proves that the job did not end because its node was fenced.
        monitor.publish_files().await;
        match saved {
            Err(error) => {
                Outcome { report: outcome.report, ..Outcome::killed(JobState::Failed, lost_files(error)) }
            }
            Ok(()) => outcome,
        }
    }

    /// Returns once the job's first process is traced, and waits to be let go.
    async fn launch(
        &self,
        launch: Arc<Launch>,
        streams: Vec<OwnedFd>,
        init_socket: UnixStream,
        shim: &Shim,
    ) -> anyhow::Result<InitProcess> {
        let since = Instant::now();
        let mut init = InitProcess::new(init_socket, &streams.iter().map(AsFd::as_fd).collect::<Vec<_>>())?;
        drop(streams);
        init.prepare(&launch, self.monitor.logs.as_fd()).await?;
        let pid_namespace = shim.trace().await?;
        let files = self.admit_to_files(pid_namespace);
        _ = self.job.running.set(Running {
            shim: shim.clone(),
            since,
            clock: self.job.clock.clone(),
            earlier_report: self.job.earlier.get().map(|it| it.report.clone()),
            pid_namespace,
            launch,
            files,
        });
        self.monitor.jobs_started.inc();
        Ok(init)
    }

    /// Ends the shim, in whatever state it is, and frees the job's memory. Afterwards no process is left but perhaps pid 1.
    async fn conclude(
        &self,
        exit: anyhow::Result<Exit>,
        process: ShimProcess,
        shim: &Shim,
        bounds: Bounds,
    ) -> Outcome {
        let (exit, used_groups, has_died) = match exit {
            Ok(exit) => {
                let finished = tokio::time::timeout(FINISH_TIMEOUT, shim.finish()).await;
                let has_died = matches!(finished, Ok(Err(_)));
                (Ok(exit), finished.ok().and_then(Result::ok), has_died)
            }
            // A dead shim is the better reason.
            Err(error) => {
                match shim
                    .refresh()
                    .await
                    .err()
                    .or(tokio::time::timeout(Duration::ZERO, process.death()).await.ok())
                {
                    None => (Err(error), None, false),
                    Some(death) => (Err(death), None, true),
                }
            }
        };
        let has_exited = exit.is_ok();
        let mut outcome = match process.group.as_ref().is_some_and(JobGroup::ran_out_of_memory) {
            true => Outcome::killed(JobState::OutOfMemory, bounds.out_of_memory().reason),
            false => self.outcome(exit, self.job.running.get().is_some()),
        };
        outcome.report = self.job.running.get().map(Running::report);

        let (monitor, job, attempt) = (self.monitor.clone(), self.job.clone(), self.job.node.memory_id());
        let ending = tokio::spawn(async move {
            let status = if has_exited { process.reap().await } else { process.kill_and_reap().await };
            if has_died {
                tracing::error!(job = %attempt.job, ?status, "a job's shim died");
            }
            tokio::spawn(async move {
                let unneeded = checkpoints::pages_unneeded(&monitor, &job, &*job.presence.lock().await);
                drop(job);
                unneeded.await;
                monitor.memory.close_delegated(attempt, used_groups.as_deref());
            });
        });
        // Taking the namespaces down is slow, and after an exit nobody needs to wait for it.
        if !has_exited {
            _ = ending.await;
        }
        outcome
    }

    fn admit_to_files(&self, pid_namespace: u64) -> JobFiles {
        let job = Arc::downgrade(&self.job);
        self.monitor.files.admit(self.job.node.user.uid, pid_namespace, move |error| {
            job.upgrade().inspect(|job| job.stop(JobState::Failed, lost_files(error)));
        })
    }

    fn listener(&self) -> impl Fn(Notice) + Send + Sync + use<> {
        // The job holds its shim, which holds this.
        let (job, membership) = (Arc::downgrade(&self.job), self.monitor.membership.clone());
        move |notice| match notice {
            Notice::Stop(Stop { state, reason }) => _ = job.upgrade().inspect(|job| job.stop(state, reason)),
            Notice::MustVoid { number, reason } => {
                let Some(job) = job.upgrade() else { return };
                // It must not wait for a checkpoint that is being taken, which waits for the parked thread.
                tokio::spawn(async move {
                    let running = job.running.get().expect("it has been saved");
                    running.files.void_checkpoint(&reason).await;
                    running.shim.voided(number).await
                });
            }
            Notice::Unreachable(peer, error) => membership.unreachable(peer, &error),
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

fn lost_files(error: FileError) -> String {
    format!("its last changes to files could not be saved: {error}")
}
