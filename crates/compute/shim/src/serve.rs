//! A shim's main thread: it opens the job's memory, starts its supervisor, and answers the monitor.

use std::collections::BTreeSet;
use std::fs::File;
use std::mem::ManuallyDrop;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use parking_lot::Mutex;
use rustix::process::{Pid, WaitOptions};
use sk_manifest::Reader;
use sk_membership::Observer;
use sk_memory_client::{MemoryClient, MemoryLost};
use sk_pager::{Account, JobMemory, KillReason, Pager, Usage};
use sk_protocol::checkpoints::Generation;
use sk_protocol::config::{RackConfig, Sharing};
use sk_protocol::job::{JobReport, JobState};
use sk_protocol::size::ByteSize;
use sk_protocol::view::RackView;
use sk_shared_memory::{JobFolder, SharedMemory};
use sk_supervisor::{Checkpoint, Machine, PagingScope, ProcFolders, SiteFolder, Standby, Supervisor, Void};
use sk_sys::lifeline::Lifeline;
use sk_transport::Endpoint;
use tokio::io::AsyncWriteExt;
use tokio::net::unix::OwnedReadHalf;
use tokio::sync::{mpsc, watch};

use super::freezer::Freezer;
use super::holdings;
use super::inspection::{admit_visitor, answer_later};
use super::messages::{Admission, Answer, FromShim, Notice, Question, Source, Status, ToShim};
use super::{container_image, saving, spare_files};
use crate::announcements::Announcements;
use crate::bounds::process_table;
use crate::curve::{Curve, Mean};
use crate::out_of_memory::{KillNotices, OutOfMemory};
use crate::sampler::Sampler;
use crate::sandbox::{PROCESS_FILES_DIR, in_image, pid_namespace_of};
use crate::steps::Steps;
use crate::stop::Stop;
use crate::{control, self_fence};

/// The private memory of a job's pid 1, nearly all of it the relocated data of this binary.
const INIT_BYTES: u64 = 768 << 10;
const FLUSH_TIMEOUT: Duration = super::saving::DESCRIPTION_TIMEOUT;
const OUTBOX_MESSAGES: usize = 256;

type Outbox = mpsc::Sender<FromShim>;

/// A shim that is ready for a job.
pub struct Prepared {
    /// The job's pid 1, in our namespace.
    pub init: i32,
    /// For the supervisor, to ask pid 1 for more pids.
    pub pid_requests: UnixStream,
    pub announcements: Announcements,
    pub kill_notices: Arc<KillNotices>,
    pub endpoint: Endpoint,
    pub config: RackConfig,
    pub shared_memory: SharedMemory,
    /// The monitor takes a copy of its far end.
    pub lifeline: (Lifeline, std::io::PipeReader),
}

/// The job that this process serves.
struct Tenant {
    init: i32,
    machine: Machine,
    memory: JobMemory,
    memory_max: Option<ByteSize>,
    /// Takes the answers to [`Notice::WantsMemory`], once the job is traced.
    grants: Option<mpsc::Sender<Result<(), String>>>,
    kill_notices: Arc<KillNotices>,
    shared_memory: JobFolder,
    /// Until the supervisor takes it.
    checkpoint: Option<Checkpoint>,
    views: watch::Sender<Arc<RackView>>,
    has_standbys: bool,
    /// See [`Manifest::mount_points`](sk_manifest::Manifest::mount_points).
    mount_points: BTreeSet<PathBuf>,
    /// The number of the last [`Notice::MustVoid`] that has been answered.
    voided: watch::Sender<u64>,
    supervisor: Option<Arc<Supervisor>>,
    freezer: Option<Freezer>,
    sampler: Arc<Sampler>,
    steps: Steps,
    deadline: Arc<Mutex<Instant>>,
    statuses_given: u64,
    delays: Curve,
    largest_cache_bytes: u64,
    memory_over_time: Mean,
    _init_account: Account,
}

/// Nothing is ever taken down in order. The process exits, which the job's memory must be safe against anyway.
pub fn run(prepared: Prepared, monitor: UnixStream) -> anyhow::Result<()> {
    let prepared = ManuallyDrop::new(prepared);
    let runtime = ManuallyDrop::new(tokio::runtime::Builder::new_current_thread().enable_all().build()?);
    monitor.set_nonblocking(true)?;
    runtime.block_on(async {
        let (reader, mut writer) = tokio::net::UnixStream::from_std(monitor)?.into_split();
        let (outbox, mut to_send) = mpsc::channel(OUTBOX_MESSAGES);
        let mut answering = std::pin::pin!(answer(&prepared, reader, outbox));
        let last_word = loop {
            tokio::select! {
                biased;
                Some(message) = to_send.recv() => writer.write_all(&control::encode(&message)).await?,
                last_word = &mut answering => break last_word?,
            }
        };
        for message in std::iter::from_fn(|| to_send.try_recv().ok()).chain([last_word]) {
            writer.write_all(&control::encode(&message)).await?;
        }
        anyhow::Ok(())
    })?;
    // Otherwise the kernel would forget the CPU time of the job.
    _ = rustix::io::retry_on_intr(|| {
        rustix::process::waitpid(Pid::from_raw(prepared.init), WaitOptions::empty())
    });
    Ok(())
}

/// Returns the last answer, which is that to `Finish`.
async fn answer(prepared: &Prepared, mut monitor: OwnedReadHalf, outbox: Outbox) -> anyhow::Result<FromShim> {
    let ToShim::Ask(number, Question::Admit(admission)) = control::receive_async(&mut monitor).await? else {
        bail!("a shim's first order must be its job")
    };
    let mut tenant = match Tenant::admit(prepared, *admission, &outbox) {
        Ok(tenant) => ManuallyDrop::new(tenant),
        Err(error) => {
            _ = outbox.send(FromShim::Answer(number, Err(format!("{error:#}")))).await;
            // The monitor kills us. It would take an exit for a crash, and report that in place of the reason.
            loop {
                control::receive_async::<ToShim>(&mut monitor).await?;
            }
        }
    };
    let admitted = Answer::Admitted { shared_memory: tenant.shared_memory.path().into() };
    _ = outbox.send(FromShim::Answer(number, Ok(admitted))).await;
    loop {
        let (number, question) = match control::receive_async(&mut monitor).await? {
            ToShim::Ask(number, question) => (number, question),
            ToShim::View(change) => {
                let view = change.apply(&tenant.views.borrow(), Default::default());
                tenant.views.send_replace(Arc::new(view));
                continue;
            }
            ToShim::RunFor(time) => {
                *tenant.deadline.lock() = Instant::now() + time;
                continue;
            }
            ToShim::Voided(number) => {
                tenant.voided.send_replace(number);
                continue;
            }
            ToShim::Reservation(bytes, bounds) => {
                tenant.sampler.set_bounds(bounds);
                tenant.memory.raise_reservation(bytes);
                continue;
            }
            ToShim::Grown(answer) => {
                _ = tenant.grants.as_ref().map(|grants| grants.try_send(answer));
                continue;
            }
            ToShim::Step(note) => {
                tenant.steps.note(note);
                continue;
            }
            ToShim::CacheBytes(bytes) => {
                let is_smaller = bytes < tenant.memory.cache_bytes();
                tenant.memory.set_cache_bytes(bytes);
                tenant.supervisor.iter().filter(|_| is_smaller).for_each(|it| it.note_smaller_cache());
                continue;
            }
        };
        let answer = match question {
            Question::Admit(_) => bail!("a shim serves one job"),
            Question::Trace => tenant.trace(prepared, outbox.clone()),
            Question::Status => Ok(Answer::Status(tenant.status().into())),
            Question::Visit { pid, patience } => {
                let (supervisor, init) = (tenant.supervisor.clone(), tenant.init);
                answer_later(number, outbox.clone(), move || {
                    admit_visitor(supervisor.as_deref(), init, pid, patience)
                });
                continue;
            }
            Question::Steps => {
                answer_later(number, outbox.clone(), || Ok(Answer::Steps(process_table::steps())));
                continue;
            }
            Question::Root => {
                answer_later(number, outbox.clone(), || Ok(Answer::Root(crate::container_image::root()?)));
                continue;
            }
            Question::Count => {
                let sampler = tenant.sampler.clone();
                answer_later(number, outbox.clone(), move || {
                    sampler.measure_cpu_time();
                    Ok(Answer::Tasks(process_table::own_tasks()))
                });
                continue;
            }
            Question::Flush { is_for_saving } => {
                match tenant.start_flush(number, is_for_saving, outbox.clone()) {
                    Ok(()) => continue,
                    Err(error) => Err(error),
                }
            }
            Question::Freezer(order) => {
                match tenant
                    .freezer
                    .as_ref()
                    .context("it has yet to start")
                    .and_then(|it| it.order(number, order))
                {
                    Ok(()) => continue,
                    Err(error) => Err(error),
                }
            }
            Question::Finish => {
                // So that nothing is sent after we have said where anything was.
                tenant.memory.close();
                tenant.sampler.measure_cpu_time();
                if tenant.memory.report().fetched_bytes > 0 {
                    let rows = serde_json::to_string(&sk_time_budget::rows())?;
                    tracing::info!("{}{rows}", sk_time_budget::LOG_LABEL);
                }
                let answer = Answer::Finished(tenant.status().into(), tenant.memory.pages().used_groups());
                return Ok(FromShim::Answer(number, Ok(answer)));
            }
        };
        _ = outbox.send(FromShim::Answer(number, answer.map_err(|error| format!("{error:#}")))).await;
    }
}

impl Tenant {
    fn admit(prepared: &Prepared, admission: Admission, outbox: &Outbox) -> anyhow::Result<Self> {
        let Admission { node, cpus, cache_bytes, bounds, view, checkpoint: source, has_standbys, .. } =
            admission;
        let open = |path| Checkpoint::open(Reader::new(File::open(path)?)?);
        let mut checkpoint = source.as_ref().map(|it| open(&it.path)).transpose()?;
        rustix::thread::set_name(c"job-shim")?;
        name_job_in_panics(node.attempt.job);
        let (views, reports) = (watch::Sender::new(view), outbox.clone());
        let sampler = Arc::<Sampler>::default();
        sampler.set_rebuilding(checkpoint.is_some());
        let sampler_for_reports = sampler.clone();
        let observer = Observer::Job {
            node: node.compute,
            attempt: node.memory_id(),
            views: views.subscribe(),
            // A peer that stays out of reach is reported again.
            report: Arc::new(move |peer, error| {
                sampler_for_reports.note_slow_memory_node();
                _ = reports.try_send(FromShim::Notice(Notice::Unreachable(peer, error)));
            }),
        };
        let client = MemoryClient::start(prepared.endpoint.clone(), observer, &prepared.config);
        let stop_for_pager = Arc::new(stopper(outbox)?);
        let notify = stop_for_pager.clone();
        let stop = Arc::new(move |stop| notify(Notice::Stop(stop)));
        let deadline = Arc::new(Mutex::new(Instant::now() + prepared.config.isolation_limit()));
        tokio::spawn(kill_job_at(deadline.clone(), stop.clone()));
        let kill = Box::new(move |reason| stop_for_pager(stop_for(&reason)));
        let memory =
            Pager::start(client).admit(&node, cache_bytes, checkpoint.as_ref().map(|it| it.pager), kill);
        source.iter().try_for_each(|source| saving::inherit(&memory, source))?;
        memory.run_on(&cpus);
        let init_account = memory.account();
        init_account.set(Usage { local_bytes: INIT_BYTES, total_bytes: INIT_BYTES });
        sampler.start(bounds, node.user.uid, move |reason| stop(reason))?;
        sampler.start_looking_for_stalls(memory.clone())?;
        let memory_max = node.resources.memory_max;
        // Its size must not refuse a file that the job could grow to hold.
        let shared_memory =
            prepared.shared_memory.open(&memory, memory_max.unwrap_or_default().max(node.resources.memory).0);
        let seed = checkpoint.as_ref().map(|it| it.manifest.seed());
        let mount_points = container_image::mount_points(&prepared.config.mounts, seed.as_ref());
        if let Some((checkpoint, mut seed)) = checkpoint.as_mut().zip(seed) {
            checkpoint.restore_shared_tree(&shared_memory.files())?;
            checkpoint
                .spares
                .extend(source.iter().flat_map(|it| spare_files::list(&checkpoint.manifest, it)));
            // Pid 1 reads this only once it is launched, which waits for our answer.
            let init = prepared.pid_requests.try_clone()?;
            // After a refusal, any other job is tried again later. This one would begin again.
            let is_standby = |it: &Source| it.generation.is_some_and(|it| it != Generation::PINNED);
            let awaits_ports = source.as_ref().is_some_and(|it| is_standby(it) && !it.has_private_network);
            let ports = if awaits_ports { holdings::own_ports(&checkpoint.manifest) } else { Vec::new() };
            if let Some(trial) = source.filter(|it| it.is_trial) {
                checkpoint.manifest.reduce_for_trial(trial.has_private_network);
                // The original holds them in the node's table.
                seed.pids.clear();
            }
            tokio::task::spawn_blocking(move || {
                holdings::await_ports(&ports);
                control::send(init, &seed)
            });
        }
        let proc_folders = ProcFolders { jobs: in_image("/proc"), covers: PROCESS_FILES_DIR.into() };
        let site_folders = prepared.config.site_folders.iter().map(|(path, &sharing)| SiteFolder {
            path: path.clone(),
            mount: in_image(path),
            is_shared: sharing == Sharing::Shared,
        });
        Ok(Self {
            init: prepared.init,
            machine: Machine {
                cpus,
                proc_folders,
                most_tasks: bounds.tasks,
                pinned_cache_bytes: node.resources.cache.map(|size| size.0),
                site_folders: site_folders.collect(),
            },
            memory_max,
            grants: None,
            shared_memory,
            checkpoint,
            steps: Steps::new(admission.recorded_steps, admission.earlier_steps, memory.clone()),
            memory,
            views,
            has_standbys,
            mount_points,
            voided: watch::Sender::default(),
            supervisor: None,
            freezer: None,
            sampler,
            deadline,
            kill_notices: prepared.kill_notices.clone(),
            statuses_given: 0,
            delays: Curve::default(),
            largest_cache_bytes: 0,
            memory_over_time: Mean::since(Instant::now()),
            _init_account: init_account,
        })
    }

    fn trace(&mut self, prepared: &Prepared, outbox: Outbox) -> anyhow::Result<Answer> {
        let child_of = |pid| {
            std::fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).ok()?.trim().parse().ok()
        };
        let first_process = child_of(self.init).and_then(child_of).context("its first process died")?;
        let network = format!("/proc/{first_process}/ns/net");
        if std::fs::read_link(&network)? != std::fs::read_link("/proc/self/ns/net")? {
            sk_sys::socket_list::look_in(File::open(network)?);
        }
        let (memory, files) = (self.memory.clone(), self.shared_memory.files());
        let supervisor = Supervisor::start(
            first_process,
            memory,
            files,
            self.machine.clone(),
            prepared.pid_requests.try_clone()?,
            self.checkpoint.take(),
            Standby::new(self.has_standbys, voider(outbox.clone(), self.voided.clone())),
        );
        let supervisor = Arc::new(supervisor.context("cannot trace its first process")?);
        tokio::spawn(prepared.announcements.serve(supervisor.clone())?);
        let (grant, grants) = mpsc::channel(1);
        self.grants = Some(grant);
        OutOfMemory {
            memory: self.memory.clone(),
            memory_max: self.memory_max,
            grace: Duration::from_secs(prepared.config.grace_seconds),
            supervisor: supervisor.clone(),
            views: self.views.subscribe(),
            outbox: outbox.clone(),
            grants,
            notices: prepared.kill_notices.clone(),
        }
        .start();
        self.freezer = Some(Freezer::start(
            self.init,
            supervisor.clone(),
            saving::Belongings {
                memory: self.memory.clone(),
                shared_memory: self.shared_memory.clone(),
                mount_points: self.mount_points.clone(),
            },
            self.sampler.clone(),
            self.views.subscribe(),
            outbox,
        ));
        self.supervisor = Some(supervisor);
        Ok(Answer::Tracing { pid_namespace: pid_namespace_of(self.init)? })
    }

    fn status(&mut self) -> Status {
        let demand = self.memory.take_demand();
        self.statuses_given += 1;
        self.delays.add(demand.lost, &demand.sparing_sizes);
        self.largest_cache_bytes = self.largest_cache_bytes.max(demand.used_limit_bytes);
        // Pages that forked processes share are counted again for each, but not in the peak.
        let mean_bytes = self.memory_over_time.add(Instant::now(), demand.bytes_to_fit);
        let report = self.memory.report();
        self.supervisor.iter().for_each(|supervisor| self.steps.keep_surveying(supervisor));
        Status {
            number: self.statuses_given,
            stalls: self.sampler.stalls(),
            reservation_bytes: self.memory.reservation_bytes(),
            used_bytes: self.memory.used_bytes(),
            cached_bytes: demand.local_bytes,
            unevictable_bytes: demand.unevictable_bytes,
            locked_bytes: demand.locked_bytes,
            bytes_to_fit: demand.bytes_to_fit,
            delays: self.delays.clone(),
            largest_cache_bytes: self.largest_cache_bytes,
            is_paging: demand.is_paging,
            report: JobReport {
                mean_memory_bytes: mean_bytes.min(report.peak_memory_bytes),
                oom_kills: self.kill_notices.sent(),
                usage: Some(self.sampler.cpu_time()),
                cpu_wait_seconds: self.sampler.cpu_wait().as_secs_f64(),
                steps: self.steps.records(report.peak_memory_bytes),
                ..report
            },
        }
    }

    fn start_flush(&self, number: u64, is_for_saving: bool, outbox: Outbox) -> anyhow::Result<()> {
        let (memory, supervisor) =
            (self.memory.clone(), self.supervisor.clone().context("it has yet to start")?);
        let scope = match is_for_saving {
            true => saving::paging_scope(self.views.borrow().version),
            false => PagingScope::EveryProcess,
        };
        let flush = move || {
            let answer = (supervisor.page_processes(scope, FLUSH_TIMEOUT))
                .and_then(|()| memory.flush().map(|()| Answer::Flushed).map_err(|error| error.to_string()));
            _ = outbox.blocking_send(FromShim::Answer(number, answer));
        };
        // It moves agents to its own CPU, so that must be one of the job's.
        Ok(self.memory.spawn_thread("flush", flush)?)
    }
}

/// Tells the monitor the first reason that it is given. It never waits, since its place in the outbox is kept for it.
fn stopper(outbox: &Outbox) -> anyhow::Result<impl Fn(Notice) + Send + Sync + use<>> {
    let place = Mutex::new(Some(outbox.clone().try_reserve_owned().ok().context("the outbox is full")?));
    Ok(move |notice| _ = place.lock().take().map(|place| place.send(FromShim::Notice(notice))))
}

/// Has the monitor void the job's checkpoint, for a thread outside the runtime.
fn voider(outbox: Outbox, voided: watch::Sender<u64>) -> Void {
    let runtime = tokio::runtime::Handle::current();
    Box::new(move |reason| {
        let number = *voided.borrow() + 1;
        runtime.block_on(async {
            _ = outbox.send(FromShim::Notice(Notice::MustVoid { number, reason })).await;
            _ = voided.subscribe().wait_for(|&answered| answered >= number).await;
        })
    })
}

async fn kill_job_at(deadline: Arc<Mutex<Instant>>, stop: Arc<impl Fn(Stop)>) {
    self_fence::expiry(|| *deadline.lock()).await;
    stop(self_fence::stop());
    self_fence::kill_own_job().await;
}

fn stop_for(reason: &KillReason) -> Notice {
    let state = match reason {
        KillReason::OutOfMemory { .. } => JobState::OutOfMemory,
        KillReason::MemoryLost(MemoryLost::Failed(_) | MemoryLost::Corrupt(_) | MemoryLost::NotKept) => {
            return Notice::PagesLost(reason.to_string());
        }
        KillReason::MemoryLost(_) => JobState::NodeFail,
        KillReason::Supervision(_) => JobState::Failed,
    };
    Notice::Stop(Stop { state, reason: reason.to_string() })
}

fn name_job_in_panics(job: sk_protocol::ids::JobId) {
    sk_sys::panics::make_fatal_after(move |panic| tracing::error!(%job, %panic, "a job's shim has failed"));
}
