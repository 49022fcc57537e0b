//! Starts shims ahead of need, and makes sure that they end.

use std::fs::File;
use std::io::Read;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use parking_lot::Mutex;
use rustix::fs::{Dir, Mode, OFlags};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, pidfd_send_signal, waitid};
use sk_transport::Counter;
use tokio::io::AsyncWriteExt;
use tokio::io::unix::AsyncFd;
use tokio::net::UnixStream;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::messages::{Readiness, Setup};
use crate::bounds::cgroup::{Cgroups, JobGroup};
use crate::control;
use crate::sandbox::{Sandbox, Spawned};

const START_TIMEOUT: Duration = Duration::from_secs(30);
const STARTS_MAX: usize = 3;
/// How long a shim that has been told to finish may take to exit.
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);
const SWEEP_INTERVAL: Duration = Duration::from_millis(250);
const FOLDER: OFlags = OFlags::DIRECTORY.union(OFlags::CLOEXEC);

/// A shim and a pid 1 that wait for a job.
pub struct Spare {
    pub process: ShimProcess,
    pub socket: UnixStream,
    pub init_socket: std::os::unix::net::UnixStream,
}

/// Keeps one spare ready, so that a job does not wait for an `exec`, namespaces, a mount and a cgroup.
pub struct Spares {
    recipe: Arc<Recipe>,
    next: Mutex<JoinHandle<anyhow::Result<Spare>>>,
}

struct Recipe {
    sandbox: Sandbox,
    setup: Vec<u8>,
    cgroups: Option<Cgroups>,
    cpu_nanoseconds: Counter,
}

impl Spares {
    /// `cpu_nanoseconds` counts the CPU time of each shim as it ends, without that of its job.
    pub fn new(sandbox: Sandbox, setup: &Setup, cgroups: Option<Cgroups>, cpu_nanoseconds: Counter) -> Self {
        let recipe = Arc::new(Recipe { sandbox, setup: control::encode(setup), cgroups, cpu_nanoseconds });
        Self { next: Mutex::new(tokio::spawn(recipe.clone().start())), recipe }
    }

    /// The caller must end the process.
    pub async fn take(&self) -> anyhow::Result<Spare> {
        let mut failure = anyhow!("they died while they waited");
        for _ in 0..STARTS_MAX {
            let next = std::mem::replace(&mut *self.next.lock(), tokio::spawn(self.recipe.clone().start()));
            match next.await? {
                Ok(spare) if spare.process.has_exited() => spare.process.kill_and_reap().await,
                Ok(spare) => return Ok(spare),
                Err(error) => failure = error,
            }
        }
        Err(failure.context("cannot start its processes"))
    }
}

impl Recipe {
    async fn start(self: Arc<Self>) -> anyhow::Result<Spare> {
        let ((mut socket, its_socket), (init_socket, inits_socket)) =
            (UnixStream::pair()?, std::os::unix::net::UnixStream::pair()?);
        let its_socket = its_socket.into_std()?;
        its_socket.set_nonblocking(false)?;
        let group = self.cgroups.as_ref().map(Cgroups::create).transpose().context("cannot make a cgroup")?;
        let group_path = group.as_ref().map(|group| group.path().to_owned());
        let Spawned { pid, pidfd } = self.sandbox.spawn_shim(its_socket, inits_socket, group_path).await?;
        // The deprecation is about types that can swap their descriptor while registered.
        #[allow(deprecated)]
        let pidfd = AsyncFd::new(pidfd)?;
        let mut process =
            ShimProcess { pid, pidfd, proc: None, group, cpu_nanoseconds: self.cpu_nanoseconds.clone() };
        let get_ready = async {
            _ = socket.write_all(&self.setup).await;
            let readiness: Readiness = control::receive_async(&mut socket).await.context("its shim died")?;
            readiness.map_err(|reason| anyhow!(reason))?;
            anyhow::Ok(rustix::fs::open(format!("/proc/{pid}/root/proc"), FOLDER, Mode::empty())?)
        };
        match timeout(START_TIMEOUT, get_ready).await.unwrap_or_else(|_| Err(anyhow!("its shim hung"))) {
            Ok(proc) => {
                process.proc = Some(Arc::new(proc));
                Ok(Spare { process, socket, init_socket })
            }
            Err(error) => {
                process.kill_and_reap().await;
                Err(error)
            }
        }
    }
}

/// Our own child, so its pid is ours until we reap it.
pub struct ShimProcess {
    pid: Pid,
    pidfd: AsyncFd<OwnedFd>,
    /// Its own `/proc`, which lists it, its job, and nobody else.
    proc: Option<Arc<OwnedFd>>,
    pub group: Option<JobGroup>,
    cpu_nanoseconds: Counter,
}

impl ShimProcess {
    /// For a shim that has been told to finish.
    pub async fn reap(self) {
        _ = timeout(EXIT_TIMEOUT, self.exit()).await;
        self.kill_and_reap().await;
    }

    /// Returns when the shim is gone, which is after every process of its job.
    pub async fn kill_and_reap(self) {
        _ = pidfd_send_signal(&self.pidfd, Signal::KILL);
        while timeout(SWEEP_INTERVAL, self.exit()).await.is_err() {
            let proc = self.proc.clone();
            _ = tokio::task::spawn_blocking(move || proc.map(|proc| kill_job_in(&proc))).await;
        }
        let clock = nix::time::clock_getcpuclockid(nix::unistd::Pid::from_raw(self.pid.as_raw_pid()));
        let used = clock.and_then(|clock| clock.now()).map_or(Duration::ZERO, Duration::from);
        _ = waitid(WaitId::PidFd(self.pidfd.as_fd()), WaitIdOptions::EXITED | WaitIdOptions::NOHANG);
        self.cpu_nanoseconds.inc_by(used.as_nanos() as u64);
        // Letting go of the last mount of a namespace, or of a cgroup, waits for the kernel.
        tokio::task::spawn_blocking(move || drop((self.proc, self.group)));
    }

    fn has_exited(&self) -> bool {
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        !matches!(waitid(WaitId::PidFd(self.pidfd.as_fd()), options), Ok(None))
    }

    async fn exit(&self) {
        while let Ok(mut ready) = self.pidfd.readable().await
            && !self.has_exited()
        {
            ready.clear_ready();
        }
    }
}

/// The kernel kills a namespace only once every thread of its pid 1 is gone, and one of those may be waiting for a lock
/// that the job holds. It may as well be waiting for the shim's own `/dev/shm`, so that mount's watchdog is spared.
fn kill_job_in(proc: &OwnedFd) -> rustix::io::Result<()> {
    for entry in Dir::read_from(proc)?.flatten() {
        if entry.file_name().to_bytes().iter().all(u8::is_ascii_digit)
            && let Ok(process) = rustix::fs::openat(proc, entry.file_name(), FOLDER, Mode::empty())
            && !is_in_shims_namespace(&process)
        {
            _ = pidfd_send_signal(process, Signal::KILL);
        }
    }
    Ok(())
}

/// A job's process has a second pid, in the job's own namespace.
fn is_in_shims_namespace(process: &OwnedFd) -> bool {
    let mut status = Vec::new();
    let file = rustix::fs::openat(process, "status", OFlags::CLOEXEC, Mode::empty());
    _ = file.map(|file| File::from(file).read_to_end(&mut status));
    let status = String::from_utf8_lossy(&status);
    let pids = status.lines().find_map(|line| line.strip_prefix("NSpid:"));
    pids.is_some_and(|pids| pids.split_whitespace().count() == 1)
}
