//! The life of one attempt, from the manager's order to its outcome.

use std::os::fd::{AsFd, OwnedFd};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use sk_pager::{JobMemory, KillReason, Usage};
use sk_protocol::compute::Attach;
use sk_protocol::job::{ArrayTask, Batch, Exit, JobSpec, JobState, Outcome, Program};
use sk_shared_memory::JobFolder;
use sk_supervisor::{Machine, Supervisor};
use sk_transport::AsyncLink;
use tokio::sync::{mpsc, oneshot};

use crate::attach::{self, ATTACH_PATIENCE, Pipes};
use crate::control::{BatchOutput, Launch};
use crate::jobs::{Job, Running, Stop, pid_namespace_of};
use crate::logs;
use crate::monitor::Monitor;
use crate::process::InitProcess;
use crate::program::{describe_job, expand_file_pattern};

/// The private memory of a job's pid 1, nearly all of it the relocated data of this binary.
const INIT_BYTES: u64 = 768 << 10;
/// The records of such a job's pages are worth giving back, or the next job's might come on top of them.
const LARGE_JOB_BYTES: u64 = 2 << 30;
const WAITING_SIGNALS_MAX: usize = 64;
/// `run` hears of the end after the manager, so that `jobs` agrees with it. It does not depend on that.
const MANAGER_PATIENCE: Duration = Duration::from_millis(250);

pub struct Attempt {
    pub monitor: Arc<Monitor>,
    pub job: Arc<Job>,
    pub spec: Arc<JobSpec>,
    pub array_task: Option<ArrayTask>,
}

/// Where a job's standard streams lead.
enum Wiring {
    Attached([OwnedFd; 3]),
    Batch(BatchOutput),
}

impl Attempt {
    pub async fn run(self, attached: oneshot::Receiver<(Attach, AsyncLink)>) {
        let (signal_sender, signals) = mpsc::channel(WAITING_SIGNALS_MAX);
        let (tell_run, outcome_for_run) = oneshot::channel();
        let wired = match &self.spec.batch {
            Some(batch) => {
                drop(attached);
                Ok((batch.program.clone(), Wiring::Batch(self.batch_output(batch))))
            }
            None => self.attach(attached, signal_sender, outcome_for_run).await,
        };
        let outcome = match wired {
            Ok((program, wiring)) => self.execute(program, wiring, signals).await,
            Err(error) => self.outcome(Err(error), false),
        };

        let (monitor, attempt) = (&self.monitor, self.job.node.attempt);
        tracing::info!(job = %attempt.job, state = %outcome.state, reason = outcome.reason, "a job ended");
        monitor.jobs.remove(attempt);
        monitor.jobs_ended.inc();
        let tell_manager =
            monitor.membership.manager().ended(self.job.node.compute, attempt, outcome.clone());
        tokio::pin!(tell_manager);
        let manager_knows = tokio::time::timeout(MANAGER_PATIENCE, &mut tell_manager).await.is_ok();
        _ = tell_run.send(outcome);
        if !manager_knows {
            _ = tell_manager.await;
        }
        _ = monitor.files.remove_scratch(attempt).await;
        logs::prune_now_and_then(monitor, attempt.job).await;
    }

    fn batch_output(&self, batch: &Batch) -> BatchOutput {
        let attempt = self.job.node.attempt;
        let expand =
            |pattern: &PathBuf| expand_file_pattern(pattern, attempt.job, &self.spec.name, self.array_task);
        BatchOutput {
            log: self.monitor.mounts.logs().join(logs::name_of(attempt)),
            output: batch.output.as_ref().map(expand),
            error: batch.error.as_ref().map(expand),
            append: attempt.attempt > 0,
        }
    }

    async fn attach(
        &self,
        attached: oneshot::Receiver<(Attach, AsyncLink)>,
        signals: mpsc::Sender<i32>,
        outcome: oneshot::Receiver<Outcome>,
    ) -> anyhow::Result<(Program, Wiring)> {
        let (attach, link) = tokio::select! {
            Ok(attached) = attached => attached,
            stop = self.job.stopped() => anyhow::bail!(stop.reason),
            () = tokio::time::sleep(ATTACH_PATIENCE) => anyhow::bail!("its `run` command never attached"),
        };
        let (pipes, job_ends) = Pipes::new(&self.job.node.user, attach.merge_output)?;
        tokio::spawn(attach::serve(self.job.clone(), link, pipes, signals, outcome));
        Ok((attach.program, Wiring::Attached(job_ends)))
    }

    /// Lends the job its CPUs, memory and folders, runs it, and takes them back.
    async fn execute(&self, mut program: Program, wiring: Wiring, signals: mpsc::Receiver<i32>) -> Outcome {
        let (monitor, node) = (&self.monitor, &self.job.node);
        describe_job(&mut program, node, &self.spec.name, self.array_task);
        let cpus = monitor.cpus.lock().take(node.resources.cpus as usize);
        let memory = monitor.pager.admit(node, self.killer());
        memory.run_on(&cpus);
        let init_account = memory.account();
        init_account.set(Usage { local_bytes: INIT_BYTES, total_bytes: INIT_BYTES });
        let shared_memory = monitor.shared_memory.open(memory.clone(), node.resources.memory.0);
        let machine_files = monitor.machine_files.open(memory.clone(), node.resources.memory.0, cpus.clone());
        // If the node is fenced, `publish_files` below keeps the outcome from anybody.
        _ = monitor.files.create_scratch(node.attempt, &node.user).await;
        let (streams, batch) = match wiring {
            Wiring::Attached(streams) => (streams.into(), None),
            Wiring::Batch(batch) => (Vec::new(), Some(batch)),
        };
        let launch = Launch {
            user: node.user.clone(),
            program,
            cpus: cpus.clone(),
            files: monitor.mounts.files(),
            scratch: monitor.mounts.scratch(node.attempt),
            shared_memory: shared_memory.path().into(),
            machine_files: machine_files.path.clone(),
            mounts: monitor.context.config.mounts.clone(),
            batch,
        };

        let exit = self.launch(&launch, streams, &memory, &shared_memory, signals).await;
        let supervisor = self.job.supervisor.lock().take();
        let mut outcome = self.outcome(exit, supervisor.is_some());
        outcome.report = self.job.running.get().map(Running::report);

        monitor.cpus.lock().give_back(&cpus);
        let was_large =
            outcome.report.as_ref().is_some_and(|report| report.peak_memory_bytes > LARGE_JOB_BYTES);
        let ending = memory.clone();
        let release = tokio::task::spawn_blocking(move || {
            // A flush may still hold the supervisor, whose thread has nothing left to do by now anyway.
            supervisor.and_then(Arc::into_inner).into_iter().for_each(Supervisor::join);
            drop((shared_memory, machine_files));
            memory.close();
            if was_large {
                sk_sys::heap::give_back_free_memory();
            }
        });
        // This also proves that the job did not end because its node was fenced.
        monitor.publish_files().await;
        _ = see_out(&ending, release).await;
        outcome
    }

    /// Whatever it returns, no process of the job is left but perhaps pid 1.
    async fn launch(
        &self,
        launch: &Launch,
        streams: Vec<OwnedFd>,
        memory: &JobMemory,
        shared_memory: &JobFolder,
        mut signals: mpsc::Receiver<i32>,
    ) -> anyhow::Result<Exit> {
        let since = Instant::now();
        let borrowed: Vec<_> = streams.iter().map(AsFd::as_fd).collect();
        let mut init = InitProcess::spawn(&self.monitor.sandbox, &borrowed).await?;
        drop(streams);
        let run = async {
            let first_process = tokio::select! {
                prepared = init.prepare(launch) => prepared?,
                stop = self.job.stopped() => anyhow::bail!(stop.reason),
            };
            let pid_namespace = pid_namespace_of(init.pid())?;
            let (memory, cpus) = (memory.clone(), launch.cpus.clone());
            _ = self.job.running.set(Running { memory: memory.clone(), since, pid_namespace });
            let machine = Machine { memory_bytes: self.job.node.resources.memory.0, cpus };
            let files = shared_memory.files();
            let start =
                tokio::task::spawn_blocking(move || Supervisor::start(first_process, memory, files, machine));
            let supervisor = start.await?.context("cannot trace its first process")?;
            *self.job.supervisor.lock() = Some(Arc::new(supervisor));
            self.monitor.jobs_started.inc();
            init.run(&self.job, &mut signals).await
        };
        let exit = run.await;
        if exit.is_ok() {
            // Taking the namespaces down is slow, and nobody needs to wait for it.
            tokio::spawn(init.reap());
        } else {
            init.kill();
            shared_memory.abandon();
            see_out(memory, init.reap()).await;
        }
        exit
    }

    fn killer(&self) -> Box<dyn Fn(KillReason) + Send + Sync> {
        // The job holds its memory, which holds this.
        let job = Arc::downgrade(&self.job);
        Box::new(move |reason| {
            let state = match reason {
                KillReason::OutOfMemory { .. } => JobState::OutOfMemory,
                KillReason::MemoryLost(_) => JobState::NodeFail,
                KillReason::Supervision(_) => JobState::Failed,
            };
            if let Some(job) = job.upgrade() {
                job.stop(state, reason.to_string());
            }
        })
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

/// Waits for a step in the end of a job that has been killed or has exited. If that is slow, a thread of ours may be
/// waiting for one of the job's pages.
async fn see_out<T>(memory: &JobMemory, step: impl Future<Output = T>) -> T {
    let mut step = std::pin::pin!(step);
    loop {
        if let Ok(outcome) = tokio::time::timeout(Duration::from_secs(1), &mut step).await {
            return outcome;
        }
        let memory = memory.clone();
        _ = tokio::task::spawn_blocking(move || memory.end_waits()).await;
    }
}
