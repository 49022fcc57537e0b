//! Starts the monitor's parts, and carries out the manager's orders until the node is fenced.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use sk_file_client::FileClient;
use sk_membership::Membership;
use sk_memory_client::MemoryClient;
use sk_protocol::compute::ComputeRpc;
use sk_protocol::config::RackConfig;
use sk_protocol::job::{Order, time_limit};
use sk_protocol::size::GIB;
use sk_protocol::storage::{FileError, SessionHolder};
use sk_sandbox::pid_table::PidTable;
use sk_storage_client::StorageClient;
use sk_transport::NodeContext;
use tokio::net::UnixListener;
use tokio::sync::oneshot;

use crate::attempt::Attempt;
use crate::bounds::cgroup::Cgroups;
use crate::bounds::{Bounds, priority};
use crate::cache::NodeCache;
use crate::cpus::CpuPool;
use crate::jobs::{Arrival, Job, Jobs, Wanted};
use crate::machine_files::MachineFiles;
use crate::monitor::Monitor;
use crate::node_names::NodeNames;
use crate::sandbox::image::Image;
use crate::sandbox::secrets::Secrets;
use crate::sandbox::{MACHINE_FILES_DIR, PID_TABLE, STORAGE_DIR, Sandbox, image, mounts};
use crate::shim::Spares;
use crate::stop::Stop;
use crate::{attach, relay, restart, service, status};

const DEFAULT_CACHE_BYTES: u64 = GIB;

pub async fn run(context: NodeContext) -> anyhow::Result<()> {
    // A node that cannot run jobs must not join the rack.
    crate::sandbox::site_folders::check_machine(&context.config)?;
    let secrets = Secrets::new(&context.rack_dir, &context.config, image::mount_points(&context.config)?)?;
    priority::raise_monitors()?;
    let cgroups = Cgroups::take_over()
        .inspect_err(
            |error| tracing::info!(%error, "jobs get no cgroups; `splitkernel doctor` says what that means"),
        )
        .ok();
    restart::tidy_up(cgroups.as_ref().map(Cgroups::leftovers));
    let sandbox = Sandbox::start().await?;
    let cpus = CpuPool::of_this_process()?;
    let cache_bytes = cache_bytes(&context);
    let membership =
        Membership::enter(&context, cache_bytes, cpus.size() as u32, sk_sys::restart::has_replaced_itself())
            .await?;
    let files = open_files(&context, &membership).await?;
    let serve = async {
        let monitor =
            Monitor::start(context, membership.clone(), files, sandbox, secrets, cgroups, cpus).await?;
        // The mounts belong to another thread's namespace and must never be dropped in ours.
        std::mem::forget(monitor.clone());
        tokio::select! {
            () = monitor.follow_orders() => {}
            () = monitor.spares.follow_the_host() => {}
            () = status::keep_reporting(&monitor) => {}
            () = monitor.files.fenced() => {}
        }
        anyhow::Ok(())
    };
    tokio::select! {
        served = serve => served?,
        () = membership.fenced() => {}
    }
    tracing::warn!("this node was fenced; it kills its jobs and joins again");
    Err(restart::start_afresh())
}

fn cache_bytes(context: &NodeContext) -> u64 {
    context.node().capacity.map_or(DEFAULT_CACHE_BYTES, |size| size.0)
}

/// Joins again if the storage monitors have fenced this incarnation. They may have fenced far later ones, if the managers
/// have lost their disks and their clock has gone back.
async fn open_files(context: &NodeContext, membership: &Membership) -> anyhow::Result<FileClient> {
    let NodeContext { endpoint, config, name, .. } = context;
    loop {
        let storage = StorageClient::new(endpoint.clone(), config);
        storage.learn_addresses(&membership.view());
        match FileClient::start(&storage, config, SessionHolder::Node(membership.id())).await {
            Err(error) if error.downcast_ref() == Some(&FileError::SessionEnded) => {
                let first = storage.first_allowed(*name).await?;
                membership.rejoin_as(first).await?;
            }
            opened => return opened,
        }
    }
}

impl Monitor {
    async fn start(
        context: NodeContext,
        membership: Membership,
        files: FileClient,
        sandbox: Sandbox,
        secrets: Secrets,
        cgroups: Option<Cgroups>,
        cpus: CpuPool,
    ) -> anyhow::Result<Arc<Self>> {
        let (endpoint, config) = (&context.endpoint, context.config.clone());
        let memory = MemoryClient::start(endpoint.clone(), membership.clone(), &config);
        let (jobs, cache_bytes) = (Arc::new(Jobs::default()), cache_bytes(&context));

        let for_mount = files.clone();
        let (runtime, binary) = (tokio::runtime::Handle::current(), image::own_binary());
        let build = move || {
            let mounts = for_mount.mount(Path::new(STORAGE_DIR)).context("cannot mount the rack's files")?;
            let machine_files = MachineFiles::mount(Path::new(MACHINE_FILES_DIR), runtime)?;
            PidTable::create(Path::new(PID_TABLE)).context("cannot make the table of pids")?;
            let (image, relay) = Image::new(config, secrets, binary)?;
            relay.set_nonblocking(true)?;
            let logs = mounts::copy_of(&mounts.logs()).context("cannot open the folder of logs")?;
            anyhow::Ok((mounts, logs, machine_files, image, relay))
        };
        let (mounts, logs, machine_files, image, relay) = sandbox.inside(build).await?;

        let monitor = Arc::new(Self {
            jobs_started: context.metrics.counter("jobs_started", "Jobs that this node has started"),
            jobs_ended: context.metrics.counter("jobs_ended", "Jobs that have ended on this node"),
            node_names: NodeNames::start(context.config.clone(), &membership).await,
            cpus: Mutex::new(cpus),
            cache: Mutex::new(NodeCache::new(cache_bytes)),
            bounds: Bounds::of_node(cache_bytes),
            spares: start_spares(&context, sandbox, image, cgroups)?,
            context,
            membership,
            memory,
            files,
            mounts,
            logs,
            log_reads: Default::default(),
            machine_files,
            jobs,
            attachments: Default::default(),
            last_order: Default::default(),
        });
        monitor.offer_services(UnixListener::from_std(relay)?);
        Ok(monitor)
    }

    fn offer_services(self: &Arc<Self>, relay: UnixListener) {
        tokio::spawn(relay::serve(self.clone(), relay));
        let monitor = self.clone();
        self.context
            .listener
            .serve::<ComputeRpc, _>(move |peer, request| service::answer(monitor.clone(), peer, request));
        crate::visits::offer(
            &self.context.listener,
            self.context.endpoint.clone(),
            self.membership.clone(),
            self.jobs.clone(),
        );
        crate::steps::offer(self);
        attach::offer(&self.context, self.jobs.clone(), self.attachments.clone());
    }

    async fn follow_orders(self: &Arc<Self>) {
        let kill_wait = Duration::from_secs(self.context.config.kill_wait_seconds);
        let mut orders = self.membership.manager().orders(self.membership.id());
        loop {
            let (number, order) = orders.next().await;
            match order {
                Order::Start { virtual_node, spec, array_task, may_have_run, keeps_output, keeps_errors } => {
                    let (attach, attached) = oneshot::channel();
                    let job = Arc::new(Job::new(virtual_node, spec.clone(), Arrival::Start));
                    *job.attach.lock() = Some(attach);
                    if self.jobs.add(job.clone()) {
                        tokio::spawn(
                            Attempt {
                                monitor: self.clone(),
                                job,
                                spec,
                                array_task,
                                may_have_run,
                                keeps_output,
                                keeps_errors,
                            }
                            .run(attached),
                        );
                    }
                }
                Order::Stop { attempt, state, reason, at_once: true } => {
                    self.jobs.get(attempt).inspect(|job| job.stop(state, reason));
                }
                Order::Stop { attempt, state, reason, at_once: false } => {
                    self.jobs.get(attempt).inspect(|job| job.terminate(Stop { state, reason }, kill_wait));
                }
                Order::Suspend { attempt, unless_locking } => {
                    self.jobs.want(attempt, Wanted::Suspended { order: number, unless_locking })
                }
                Order::Save { attempt, stay } => self.jobs.want(attempt, Wanted::Moved { stay }),
                Order::Rehearse { virtual_node, spec, array_task, progress } => {
                    let job = Job::new(virtual_node, spec, Arrival::Move);
                    job.go_on_from(*progress);
                    Attempt::of_arrival(self.clone(), job, array_task).receive();
                }
                Order::Restore { virtual_node, spec, array_task, from, signals } => {
                    let job = Job::new(virtual_node, spec, Arrival::Restore { from, signals });
                    Attempt::of_arrival(self.clone(), job, array_task).receive();
                }
                Order::LimitTime { attempt, seconds } => {
                    self.jobs
                        .get(attempt)
                        .inspect(|job| _ = job.time_limit.send_replace(time_limit(seconds)));
                }
                Order::RaiseMemory { attempt, memory } => {
                    self.jobs.get(attempt).inspect(|job| job.raise_memory(memory));
                }
                Order::Resume { attempt } => self.jobs.want(attempt, Wanted::Running),
            }
            *self.last_order.lock() = number;
        }
    }
}

fn start_spares(
    context: &NodeContext,
    sandbox: Sandbox,
    image: Image,
    cgroups: Option<Cgroups>,
) -> anyhow::Result<Spares> {
    let config = toml::to_string(&RackConfig { nodes: Default::default(), ..(*context.config).clone() })?;
    let cpu_time =
        context.metrics.counter("shim_cpu_nanoseconds", "Spent by the shims of jobs that have ended");
    Ok(Spares::new(sandbox, image, config, &context.credential, cgroups, cpu_time)?)
}
