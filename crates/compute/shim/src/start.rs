//! What a shim does before it has a job.

use std::fs::File;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};

use anyhow::Context;
use nix::sched::CloneFlags;
use rustix::mount::MountFlags;
use rustix::process::Signal;
use sk_protocol::config::RackConfig;
use sk_shared_memory::SharedMemory;
use sk_sys::lifeline::Lifeline;
use sk_transport::Endpoint;

use super::messages::{Readiness, Ready};
use super::serve::{self, Prepared};
use crate::announcements::{self, Announcements};
use crate::bounds::priority;
use crate::out_of_memory::KillNotices;
use crate::sandbox::SHARED_MEMORY_DIR;
use crate::{control, init};

/// Each FUSE thread has one, which most jobs never use. Taken from the heap, 132 KiB of each would be cleared.
const FUSE_BUFFER_BYTES: i32 = 16 << 20;

/// What a new shim has from the zygote.
pub struct Inherited {
    pub monitor: UnixStream,
    pub inits_socket: OwnedFd,
    pub cgroup: Option<PathBuf>,
    pub config: RackConfig,
}

pub fn become_shim(Inherited { monitor, inits_socket, cgroup, config }: Inherited) -> ! {
    let (announcer, announcements) = announcements::pair().expect("a new shim has descriptors to spare");
    let (kills_heard, kill_notices) = KillNotices::pair().expect("a new shim has descriptors to spare");
    let forked = match fork_init() {
        Ok((None, pid_requests)) => {
            drop((monitor, announcements, kill_notices));
            init::job_init(&inits_socket.into(), pid_requests, &announcer, kills_heard, cgroup.as_deref())
        }
        Ok((Some(init), pid_requests)) => Ok((init, pid_requests)),
        Err(error) => Err(error),
    };
    drop((inits_socket, announcer, kills_heard));
    let prepared = forked.and_then(|(init, pid_requests)| {
        prepare(init, pid_requests, announcements, kill_notices, config, &monitor)
    });
    let ready = |it: &Prepared| Ready {
        connection: it.shared_memory.connection(),
        lifeline: it.lifeline.1.as_raw_fd(),
    };
    let readiness: Readiness = prepared.as_ref().map(ready).map_err(|error| format!("{error:#}"));
    let outcome = control::send(&monitor, &readiness).map_err(anyhow::Error::from);
    let outcome = outcome.and_then(|()| serve::run(prepared?, monitor));
    std::process::exit(
        outcome.inspect_err(|error| tracing::warn!("a shim gives up: {error:#}")).is_err().into(),
    )
}

/// Gives `None` in the job's pid 1. Each side also gets its end of a socket between them. Nothing secret is in our memory yet.
fn fork_init() -> anyhow::Result<(Option<i32>, UnixStream)> {
    // A monitor that died before this call is noticed by its closed socket.
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    rustix::thread::set_name(c"spare-shim")?;
    // A session is a group to the scheduler, and any of its members may lower its priority (autogroups, in sched(7)).
    rustix::process::setsid().context("cannot make a session")?;
    priority::return_to_normal().context("cannot give up the monitor's priority")?;
    let flags = MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOEXEC;
    rustix::mount::mount("proc", "/proc", "proc", flags, None).context("cannot mount /proc")?;
    let (ours, inits) = UnixStream::pair()?;
    let own_namespace = File::open("/proc/self/ns/pid")?;
    nix::sched::unshare(CloneFlags::CLONE_NEWPID).context("cannot make a pid namespace")?;
    let init = sk_sys::launch::fork_single_threaded().context("cannot start the job's pid 1")?;
    if init.is_some() {
        nix::sched::setns(own_namespace, CloneFlags::CLONE_NEWPID)?;
    }
    Ok((init, if init.is_some() { ours } else { inits }))
}

fn prepare(
    init: i32,
    pid_requests: UnixStream,
    announcements: Announcements,
    kill_notices: KillNotices,
    config: RackConfig,
    monitor: &UnixStream,
) -> anyhow::Result<Prepared> {
    sk_sys::agent::Area::keep_ours_empty().context("its own memory is where agents' areas go")?;
    let endpoint = Endpoint::new(&control::receive(monitor)?, config.trusted_network)?;
    sk_sys::heap::map_blocks_from(FUSE_BUFFER_BYTES);
    let lifeline = Lifeline::new()?;
    let shared_memory = SharedMemory::mount(Path::new(SHARED_MEMORY_DIR)).context("cannot mount /dev/shm")?;
    Ok(Prepared {
        init,
        pid_requests,
        announcements,
        kill_notices: kill_notices.into(),
        endpoint,
        config,
        shared_memory,
        lifeline,
    })
}
