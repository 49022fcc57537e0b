//! What a shim does before it has a job.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::Path;

use anyhow::Context;
use nix::sched::CloneFlags;
use rustix::mount::MountFlags;
use rustix::process::Signal;
use sk_protocol::config::RackConfig;
use sk_shared_memory::SharedMemory;
use sk_transport::Endpoint;

use super::messages::{Readiness, Setup};
use super::serve;
use crate::sandbox::SHARED_MEMORY_DIR;
use crate::{control, init};

/// A shim that is ready for a job.
pub struct Prepared {
    /// The job's pid 1, in our namespace.
    pub init: i32,
    pub endpoint: Endpoint,
    pub config: RackConfig,
    pub shared_memory: SharedMemory,
}

/// `splitkernel job-shim [CGROUP]`. Must be called before any thread is started.
pub fn job_shim() -> ! {
    if !rustix::process::getpid().is_init() {
        eprintln!("splitkernel: job-shim is started by compute nodes; use `splitkernel run`");
        std::process::exit(125)
    }
    let outcome = take_socket().map_err(anyhow::Error::from).and_then(|monitor| {
        let init = match fork_init() {
            Ok(None) => {
                drop(monitor);
                init::job_init(std::env::args_os().nth(2).as_deref().map(Path::new))
            }
            Ok(Some(init)) => Ok(init),
            Err(error) => Err(error),
        };
        let prepared = init.and_then(|init| prepare(init, &monitor));
        let readiness: Readiness = prepared.as_ref().map(drop).map_err(|error| format!("{error:#}"));
        control::send(&monitor, &readiness)?;
        serve::run(prepared?, monitor)
    });
    std::process::exit(outcome.is_err().into())
}

fn take_socket() -> io::Result<UnixStream> {
    // A monitor that died before this call is noticed by its closed socket.
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    let socket = io::stdout().as_fd().try_clone_to_owned()?;
    rustix::stdio::dup2_stdout(File::options().write(true).open("/dev/null")?)?;
    Ok(socket.into())
}

/// Gives `None` in the job's pid 1, whose socket to the monitor is our standard input. Nothing secret is in our memory yet.
fn fork_init() -> anyhow::Result<Option<i32>> {
    rustix::thread::set_name(c"spare-shim")?;
    // A session is a group to the scheduler, and any of its members may lower its priority (autogroups, in sched(7)).
    rustix::process::setsid().context("cannot make a session")?;
    nix::sched::unshare(CloneFlags::CLONE_NEWNS).context("cannot make a mount namespace")?;
    let flags = MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOEXEC;
    rustix::mount::mount("proc", "/proc", "proc", flags, None).context("cannot mount /proc")?;
    let own_namespace = File::open("/proc/self/ns/pid")?;
    nix::sched::unshare(CloneFlags::CLONE_NEWPID).context("cannot make a pid namespace")?;
    let init = sk_sys::launch::fork_single_threaded().context("cannot start the job's pid 1")?;
    if init.is_some() {
        nix::sched::setns(own_namespace, CloneFlags::CLONE_NEWPID)?;
        rustix::stdio::dup2_stdin(File::open("/dev/null")?)?;
    }
    Ok(init)
}

fn prepare(init: i32, monitor: &UnixStream) -> anyhow::Result<Prepared> {
    sk_sys::agent::Area::keep_ours_empty().context("its own memory is where agents' areas go")?;
    let setup: Setup = control::receive(monitor)?;
    let config: RackConfig = toml::from_str(&setup.config)?;
    let endpoint = Endpoint::new(&setup.credential, config.trusted_network)?;
    let shared_memory = SharedMemory::mount(Path::new(SHARED_MEMORY_DIR)).context("cannot mount /dev/shm")?;
    Ok(Prepared { init, endpoint, config, shared_memory })
}
