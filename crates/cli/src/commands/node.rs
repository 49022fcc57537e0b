//! `splitkernel node`

use std::net::{SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Resource, getrlimit, setrlimit};
use sk_protocol::config::{NodeConfig, RackConfig};
use sk_protocol::ids::{NodeName, Role};
use sk_protocol::size::ByteSize;
use sk_transport::{
    Credential, CredentialError, Endpoint, Listener, Metrics, MetricsRpc, NodeContext, Peer, RevocationsRpc,
};

use crate::cpus::Cpus;
use crate::host::{self, Disk};
use crate::rack::Rack;

/// A node that waits a second for a CPU is taken for sick or loses its seat, and the whole rack waits with it.
const NICENESS: i32 = -10;

/// Options replace what the rack's file says about this node.
#[derive(clap::Args)]
pub struct Arguments {
    /// A node such as memory-2, or a role, meaning the node of that role whose address is this machine's
    #[arg(value_name = "ROLE|NODE")]
    node: String,
    /// The address at which peers reach this node
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<String>,
    /// Say that the node's disk, which was last used at this other address, has moved and is not a copy
    #[arg(long, value_name = "HOST:PORT")]
    moved_from: Option<String>,
    /// The address to bind [default: the node's own, or every interface if that is a host name]
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
    /// The node's disk
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// A memory node's frames, a compute node's page cache or a storage node's disk
    #[arg(long, value_name = "SIZE")]
    capacity: Option<ByteSize>,
    /// The node's credential [default: credentials/NODE.pem in the rack's folder]
    #[arg(long, value_name = "FILE")]
    credential: Option<PathBuf>,
}

/// The node runs it with its own rights, so nobody else may be able to change it.
fn check_program(path: &std::path::Path) -> Result<()> {
    crate::trust::check(path)?;
    ensure!(
        path.is_file() && rustix::fs::access(path, rustix::fs::Access::EXEC_OK).is_ok(),
        "it is no executable file"
    );
    Ok(())
}

pub fn execute(rack: &Rack, arguments: Arguments) -> Result<()> {
    sk_sys::restart::restore_name();
    let mut config = rack.config()?;
    rack.check_trust()?;
    let name = choose_node(&config, &arguments.node)?;
    let node = describe_node(&config, name, &arguments)?;
    config.nodes.insert(name, node.clone());

    host::require_fitness_for(name.role)?;
    if let Some(program) = config.jobs.on_end.as_ref().filter(|_| name.role == Role::Manager) {
        check_program(program).with_context(|| format!("on_end in rack.toml is {}", program.display()))?;
    }
    if let Some(cpus) = &node.cpus {
        cpus.parse::<Cpus>()?.confine_this_process()?;
    }
    let mut open_files = getrlimit(Resource::Nofile);
    open_files.current = open_files.maximum;
    setrlimit(Resource::Nofile, open_files)?;

    let path = arguments.credential.unwrap_or_else(|| Credential::path(rack.dir(), &Peer::Node(name)));
    crate::trust::check(&path).map_err(|cause| CredentialError::File { path: path.clone(), cause })?;
    let credential = Credential::load(&path)?;
    let endpoint = Endpoint::new(&credential, config.trusted_network)?;
    endpoint.keep_addresses_through_restarts();
    let holder = endpoint.identity();
    ensure!(holder.node() == Some(name), "{} belongs to {holder}; give {name} its own", path.display());
    if name.role == Role::Compute {
        sk_fuse::free_killed_servers();
    }
    let _disk = Disk::claim(&node.data_dir, name)?;

    if name.role == Role::Memory {
        // Its heap counts towards its capacity.
        sk_sys::heap::limit_arenas(2);
    }
    // A compute monitor goes further still.
    if name.role != Role::Compute {
        // Without root's rights it takes its chances.
        _ = sk_sys::scheduling::set_niceness(NICENESS);
    }
    crate::logging::start();
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(workers(name.role))
        .enable_all()
        .build()?;
    let outcome = runtime.block_on(async {
        let address = arguments.listen.unwrap_or_else(|| address_to_bind(&node.address));
        let listener = Listener::bind(&endpoint, &address)
            .map_err(|error| host::cannot_listen(name, &address, &error))?;
        let metrics = Metrics::for_node(name);
        let served = metrics.clone();
        listener.serve::<MetricsRpc, _>(move |_, ()| std::future::ready(served.encode()));
        let served = endpoint.clone();
        listener.serve::<RevocationsRpc, _>(move |_, ()| std::future::ready(served.revocations()));
        tracing::info!(node = %name, address, version = env!("CARGO_PKG_VERSION"), "starting");
        let rack_dir = rack.dir().into();
        run_monitor(NodeContext {
            name,
            config: Arc::new(config),
            rack_dir,
            credential,
            endpoint,
            listener,
            metrics,
        })
        .await
    });
    runtime.shutdown_background();
    outcome
}

async fn run_monitor(context: NodeContext) -> Result<()> {
    match context.name.role {
        Role::Manager => sk_manager::run(context).await,
        Role::Compute => sk_compute::run(context).await,
        Role::Memory => sk_memory::run(context).await,
        Role::Storage => sk_storage::run(context).await,
    }
}

/// Storage nodes move their data on the runtime, and memory nodes their writes and repairs.
fn workers(role: Role) -> usize {
    match role {
        Role::Memory | Role::Storage => {
            std::thread::available_parallelism().map_or(2, |cpus| cpus.get().clamp(2, 4))
        }
        Role::Manager | Role::Compute => 2,
    }
}

/// A host name means every interface, since Debian resolves a machine's own name to a loopback address.
fn address_to_bind(address: &str) -> String {
    let is_literal = address.parse::<SocketAddr>().is_ok() || address.starts_with("localhost:");
    match address.to_socket_addrs().ok().and_then(|mut found| found.next()).filter(|_| !is_literal) {
        Some(SocketAddr::V4(found)) => format!("0.0.0.0:{}", found.port()),
        Some(SocketAddr::V6(found)) => format!("[::]:{}", found.port()),
        None => address.into(),
    }
}

fn choose_node(config: &RackConfig, wanted: &str) -> Result<NodeName> {
    let Ok(role) = wanted.parse::<Role>() else { return Ok(wanted.parse()?) };
    let is_local = |address: &str| {
        address.rsplit_once(':').is_some_and(|(host, _)| UdpSocket::bind(format!("{host}:0")).is_ok())
    };
    let local: Vec<_> = config.nodes_of(role).filter(|(_, node)| is_local(&node.address)).collect();
    match local.as_slice() {
        [(name, _)] => Ok(*name),
        [] => bail!("no {role} node in the rack's file has an address of this machine; add one, or name it"),
        [(first, _), ..] => bail!("this machine has several {role} nodes; name one, such as {first}"),
    }
}

fn describe_node(config: &RackConfig, name: NodeName, arguments: &Arguments) -> Result<NodeConfig> {
    let listed = config.nodes.get(&name);
    let unlisted = || format!("{name} is not in the rack's file; add it, or give --address and --data-dir");
    let address = arguments.address.as_ref().or(listed.map(|node| &node.address)).with_context(unlisted)?;
    let data_dir =
        arguments.data_dir.as_ref().or(listed.map(|node| &node.data_dir)).with_context(unlisted)?;
    Ok(NodeConfig {
        address: address.clone(),
        moved_from: arguments.moved_from.clone().or(listed.and_then(|node| node.moved_from.clone())),
        data_dir: std::path::absolute(data_dir)?,
        capacity: arguments.capacity.or(listed.and_then(|node| node.capacity)),
        cpus: listed.and_then(|node| node.cpus.clone()),
        domain: listed.and_then(|node| node.domain.clone()),
    })
}
