//! The part of an attempt in which it has a shim, CPUs, a cache and folders.

use std::convert::Infallible;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::Context;
use sk_file_client::JobFiles;
use sk_protocol::archive::EMPTY_LOGS_GO_SINCE;
use sk_protocol::checkpoints::Schedule;
use sk_protocol::job::{Exit, JobReport, JobState, OpenMode, Outcome, Program, VirtualNode};
use sk_protocol::storage::PRINTERS_SINCE;

use super::{Attempt, Wiring};
use crate::bounds::Bounds;
use crate::bounds::cgroup::JobGroup;
use crate::checkpoints::{self, output, restoring, standby};
use crate::control::Launch;
use crate::jobs::{Arrival, Running, lost_files};
use crate::monitor::Monitor;
use crate::process::InitProcess;
use crate::program::describe_job;
use crate::shim::{Admission, Notice, Shim, ShimProcess, Spare};
use crate::stop::Stop;
use crate::{arriving, growth, lock_holders, sandbox, self_fence, steps, suspension, watch};

/// A shim that is this slow to finish is stuck. The job's report is then a moment out of date.
const FINISH_TIMEOUT: Duration = Duration::from_secs(5);
/// A job that takes longer to start may be waiting for ever, as for the other end of a FIFO that is its input.
const SLOW_START: Duration = Duration::from_secs(5);
/// The managers hold the records of a job's steps for a while, and those of an array's tasks until the last has ended.
const RECORDED_STEPS: u32 = 256;
const RECORDED_STEPS_OF_A_TASK: u32 = 16;

impl Attempt {
    /// Lends the job a shim, its CPUs, memory and folders, runs it, and takes them back.
    pub(super) async fn execute(&self, mut program: Program, wiring: Wiring) -> Outcome {
        let (monitor, node) =
            (&self.monitor, &VirtualNode { resources: self.job.resources(), ..self.job.node.clone() });
        steps::describe(&self.job, &mut program);
        describe_job(&mut program, node, &self.spec, self.array_task);
        let (source, checkpoint) = match arriving::open_checkpoint(monitor, &self.job).await {
            Ok(opened) => opened.unzip(),
            Err(error) => return self.outcome(Err(error), false),
        };
        let has_standbys = self.spec.checkpoint_schedule() != Schedule::Never;
        let resumes = checkpoint.is_some();
        let Spare { process, socket, init_socket } = match monitor.spares.take().await {
            Ok(spare) => spare,
            Err(error) => return self.outcome_of_the_nodes_fault(error),
        };
        monitor.memory.delegate(node.memory_id());
        let mut views = monitor.membership.watch();
        let view = views.borrow_and_update().clone();
        let admission = Admission {
            node: node.clone(),
            cpus: monitor.cpus.lock().take(node.memory_id(), node.resources.cpus as usize),
            cache_bytes: monitor.cache.lock().add(node, Instant::now()),
            bounds: monitor.bounds.of_job(&node.resources),
            view: view.clone(),
            checkpoint: source,
            has_standbys,
            recorded_steps: match self.array_task {
                _ if view.version < JobReport::DETAILS_SINCE => 0,
                Some(_) => RECORDED_STEPS_OF_A_TASK,
                None => RECORDED_STEPS,
            },
            earlier_steps: self.job.earlier.get().and_then(|it| it.report.steps.clone()),
        };
        let (cpus, bounds) = (admission.cpus.clone(), admission.bounds);
        let (shim, admitted) = Shim::admit(socket, admission, self.listener());
        _ = self.job.shim.set(shim.clone());
        let boot_time = self.job.earlier.get().and_then(|it| it.boot_time);
        let job = Arc::downgrade(&self.job);
        let report = Box::new(move || job.upgrade()?.running.get().map(Running::report));
        let machine_files = monitor.machine_files.open(
            shim.clone(),
            report,
            node.resources.memory.0,
            cpus.clone(),
            boot_time,
        );
        let (streams, terminal, batch) = match wiring {
            Wiring::Attached(streams, terminal) => (streams.into(), terminal, None),
            Wiring::Batch => (Vec::new(), None, self.spec.batch.as_ref().map(|it| self.batch_output(it))),
        };
        let start = async {
            let limited = process.group.as_ref().map(|group| group.limit(bounds, &cpus));
            limited.transpose().context("cannot limit its cgroup")?;
            // If the node is fenced, `publish_files` below keeps the outcome from anybody.
            let make_tmp = async {
                if !resumes {
                    let entries = sandbox::scratch::entries();
                    _ = monitor.files.create_scratch_with(node.attempt, &node.user, &entries).await;
                }
            };
            let (shared_memory, ()) = tokio::join!(admitted, make_tmp);
            let output_mark = output::earlier_mark(&self.job)?;
            let shown = output::show(monitor, output_mark.as_ref()).await?;
            let launch = Launch {
                attempt: node.attempt,
                node: node.compute.name,
                node_addresses: monitor.node_names.addresses(),
                user: node.user.clone(),
                program,
                shared_root: self.job.shared_root.get().cloned(),
                cpus: cpus.clone(),
                bounds,
                files: monitor.mounts.files(),
                scratch: monitor.mounts.scratch(node.attempt),
                shared_memory: shared_memory?,
                machine_files: machine_files.path.clone(),
                mounts: monitor.context.config.mounts.clone(),
                site_folders: monitor.context.config.site_folders.keys().cloned().collect(),
                batch,
                terminal,
                script: self.spec.batch.as_ref().and_then(|batch| batch.script.clone()),
                has_private_network: self.spec.batch.as_ref().is_some_and(|batch| batch.private_network),
                rack_dir: monitor.context.rack_dir.clone(),
                resumes,
                output_mark,
                output_paths: shown.iter().map(|(&inode, it)| (inode, it.path(&monitor.mounts))).collect(),
                has_standbys,
                submitted: node.submitted,
            };
            self.launch(launch.into(), streams, init_socket, &shim).await
        };
        let run = async {
            let mut init = tokio::select! {
                init = start => init?,
                never = self.refuse_orders_if_slow_to_start(), if matches!(self.job.arrival, Arrival::Start) => match never {},
                stop = self.job.stopped() => anyhow::bail!(stop.reason),
            };
            if let Some(_checkpoint) = checkpoint {
                if let (Arrival::Restore { .. }, Some(earlier)) = (&self.job.arrival, self.job.earlier.get())
                {
                    monitor.note_progress(&self.job, earlier.report.clone()).await;
                }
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
                never = watch::keep_watching(&self.job, running, process.pid(), monitor.bounds, &monitor.jobs, grace) => match never {},
                never = lock_holders::keep_finding(monitor, running) => match never {},
                never = shim.keep_asking() => match never {},
                failure = growth::keep_following(monitor, &self.job, &shim, process.group.as_ref(), node.resources.memory) => match failure? {},
            }
        };
        let exit = tokio::select! {
            exit = run => exit,
            death = process.death() => Err(death),
            never = shim.keep_showing(view, views) => match never {},
            never = self.stop_if_isolated(&shim) => match never {},
        };
        self.job.note_over();
        let outcome = self.conclude(exit, process, &shim, monitor.bounds.of_job(&self.job.resources())).await;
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

    async fn refuse_orders_if_slow_to_start(&self) -> Infallible {
        tokio::time::sleep(SLOW_START).await;
        suspension::refuse_orders(&self.monitor, &self.job).await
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
        let outputs = init.prepare(&launch, self.monitor.logs.as_fd()).await?;
        let pid_namespace = shim.trace().await?;
        let files = self.admit_to_files(pid_namespace);
        files.set_outputs(&outputs);
        let is_printer = self.monitor.membership.view().version >= PRINTERS_SINCE
            && self.spec.batch.as_ref().is_some_and(|batch| batch.open_mode == OpenMode::TruncateOwn);
        if is_printer {
            files.print_as(launch.attempt.job);
        }
        let begins_again = !launch.resumes && launch.batch.as_ref().is_some_and(|it| it.notice.is_some());
        let running = self.job.running.get_or_init(|| Running {
            shim: shim.clone(),
            since,
            clock: self.job.clock.clone(),
            earlier_report: self.job.earlier.get().map(|it| it.report.clone()),
            oom_kills: Default::default(),
            oom_kill_is_recorded: Default::default(),
            has_detailed_report: self.monitor.membership.view().version >= JobReport::DETAILS_SINCE,
            lock_holder: Default::default(),
            log_is_empty: false.into(),
            pid_namespace,
            launch,
            files,
        });
        // The job must own its `files` by now. If it is stopped meanwhile, they keep pid 1's truncation conditional until it dies.
        if begins_again {
            running.files.sparing_others_lines(init.begin_again(is_printer)).await?;
        }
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
        let may_say = self.monitor.membership.view().version >= EMPTY_LOGS_GO_SINCE;
        outcome.report = self.job.running.get().map(|running| JobReport {
            log_is_empty: may_say && running.log_is_empty.load(Ordering::Relaxed),
            ..running.report()
        });
        outcome.account_for_oom_kills(self.job.running.get().and_then(|it| it.oom_kills.lock().1.clone()));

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
            Notice::PagesLost(reason) => _ = job.upgrade().map(|job| restoring::give_up(&job, &reason)),
            Notice::MustVoid { number, reason } => {
                let Some(job) = job.upgrade() else { return };
                // It must not wait for a checkpoint that is being taken, which waits for the parked thread.
                tokio::spawn(async move {
                    let running = job.running.get().expect("it has been saved");
                    running.files.void_checkpoint(&reason).await;
                    running.shim.voided(number).await
                });
            }
            Notice::WantsMemory(wanted) => {
                _ = job.upgrade().map(|job| job.wanted_memory.send_replace(Some(wanted)))
            }
            Notice::Unreachable(peer, error) => membership.unreachable(peer, &error),
        }
    }

    async fn stop_if_isolated(&self, shim: &Shim) -> Infallible {
        let Monitor { context, membership, files, .. } = &*self.monitor;
        let last_heard = || membership.last_heard().max(files.last_heard());
        let Stop { state, reason } =
            self_fence::guard(context.config.isolation_limit(), last_heard, |left| shim.run_for(left)).await;
        self.job.stop(state, reason);
        std::future::pending().await
    }
}
