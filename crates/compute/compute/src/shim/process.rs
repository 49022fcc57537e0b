//! Starts shims ahead of need, and makes sure that they end.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use parking_lot::Mutex;
use rustix::fs::{Dir, Mode, OFlags};
use rustix::process::{
    Pid, PidfdFlags, PidfdGetfdFlags, Signal, WaitId, WaitIdOptions, pidfd_getfd, pidfd_open,
    pidfd_send_signal, waitid,
};
use sk_fuse::Connections;
use sk_protocol::job::Exit;
use sk_transport::{Counter, Credential};
use tokio::io::AsyncWriteExt;
use tokio::io::unix::AsyncFd;
use tokio::net::UnixStream;
use tokio::net::unix::pipe;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::link::DIED;
use super::messages::Readiness;
use super::zygote::Zygote;
use crate::bounds::cgroup::{Cgroups, JobGroup};
use crate::control;
use crate::sandbox::Sandbox;
use crate::sandbox::image::Image;

const START_TIMEOUT: Duration = Duration::from_secs(30);
const STARTS_MAX: usize = 3;
/// A single failure may be a race with a change to the host, and does not take the node out of service.
const FAILURES_OF_A_FAULT: u32 = 2;
/// How long a shim that has been told to finish may take to exit.
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);
const SWEEP_INTERVAL: Duration = Duration::from_millis(250);
const MOUNTS_INTERVAL: Duration = Duration::from_secs(1);
const FOLDER: OFlags = OFlags::DIRECTORY.union(OFlags::CLOEXEC);

/// A shim and a pid 1 that wait for a job.
pub struct Spare {
    pub process: ShimProcess,
    pub socket: UnixStream,
    pub init_socket: std::os::unix::net::UnixStream,
}

/// Keeps one spare ready, so that a job does not wait for namespaces, a mount and a cgroup.
pub struct Spares {
    spawner: Arc<Spawner>,
    next: Mutex<JoinHandle<anyhow::Result<Spare>>>,
    /// How many tries in a row have failed, and why the last did.
    failures: Mutex<Option<(u32, String)>>,
}

struct Spawner {
    sandbox: Sandbox,
    image: Mutex<Image>,
    zygote: Mutex<Zygote>,
    credential: Vec<u8>,
    connections: Connections,
    cgroups: Option<Cgroups>,
    cpu_nanoseconds: Counter,
}

impl Spares {
    /// `cpu_nanoseconds` counts the CPU time of each shim as it ends, without that of its job.
    pub fn new(
        sandbox: Sandbox,
        image: Image,
        config: String,
        credential: &Credential,
        cgroups: Option<Cgroups>,
        cpu_nanoseconds: Counter,
    ) -> io::Result<Self> {
        let (zygote, credential) = (Zygote::new(config).into(), control::encode(credential));
        let connections = Connections::open()?;
        let spawner = Arc::new(Spawner {
            sandbox,
            image: image.into(),
            zygote,
            credential,
            connections,
            cgroups,
            cpu_nanoseconds,
        });
        Ok(Self {
            next: Mutex::new(tokio::spawn(spawner.clone().start())),
            spawner,
            failures: Mutex::default(),
        })
    }

    /// Finds out when the node ceases to be able to start jobs, and when it is able again. Also lets go of a disk that the
    /// host has unmounted, which the image and the spare would keep until the next job.
    pub async fn follow_the_host(&self) {
        let mut known = self.spawner.refresh_image().await.ok();
        loop {
            tokio::time::sleep(MOUNTS_INTERVAL).await;
            let build = self.spawner.refresh_image().await.ok();
            let has_changed = std::mem::replace(&mut known, build) != build;
            if (has_changed || build.is_none() || self.failures.lock().is_some())
                && let Ok(spare) = self.take().await
            {
                spare.process.kill_and_reap().await;
            }
        }
    }

    /// Why the node cannot start jobs.
    pub fn fault(&self) -> Option<String> {
        self.failures.lock().clone().filter(|&(count, _)| count >= FAILURES_OF_A_FAULT).map(|(_, why)| why)
    }

    /// Whether a job that began now is likely to get a spare.
    pub async fn is_ready(&self) -> bool {
        self.failures.lock().is_none() && self.spawner.refresh_image().await.is_ok()
    }

    /// The caller must end the process.
    pub async fn take(&self) -> anyhow::Result<Spare> {
        let spare = self.take_next().await;
        let mut failures = self.failures.lock();
        let count = failures.as_ref().map_or(0, |(count, _)| *count).saturating_add(1);
        *failures = spare.as_ref().err().map(|error| (count, format!("{error:#}")));
        spare
    }

    async fn take_next(&self) -> anyhow::Result<Spare> {
        let mut failure = anyhow!("they died while they waited");
        let image_build = self.spawner.refresh_image().await?;
        for _ in 0..STARTS_MAX {
            let next = std::mem::replace(&mut *self.next.lock(), tokio::spawn(self.spawner.clone().start()));
            match next.await? {
                Ok(spare) if spare.process.has_exited() => {
                    let status = spare.process.kill_and_reap().await;
                    tracing::error!(?status, "a spare shim died");
                }
                Ok(spare) if spare.process.image_build < image_build => {
                    _ = spare.process.kill_and_reap().await
                }
                Ok(spare) => return Ok(spare),
                Err(error) => failure = error,
            }
        }
        Err(failure.context("cannot start its processes"))
    }
}

impl Spawner {
    async fn start(self: Arc<Self>) -> anyhow::Result<Spare> {
        let ((mut socket, its_socket), (init_socket, inits_socket)) =
            (UnixStream::pair()?, std::os::unix::net::UnixStream::pair()?);
        let its_socket = its_socket.into_std()?;
        its_socket.set_nonblocking(false)?;
        let group = self.cgroups.as_ref().map(Cgroups::create).transpose().context("cannot make a cgroup")?;
        let group_path = group.as_ref().map(|group| group.path().to_owned());
        let spawner = self.clone();
        // In one task, so that no shim gets an image whose build has failed before its secrets were covered.
        let fork = move |zygote: &mut Zygote| {
            let image_build = spawner.image.lock().refresh()?;
            anyhow::Ok((
                zygote.fork_shim([its_socket.as_fd(), inits_socket.as_fd()], group_path)?,
                image_build,
            ))
        };
        let (pid, image_build) = self.with_zygote(fork).await?;
        let pidfd = pidfd_open(pid, PidfdFlags::NONBLOCK).inspect_err(|_| bury(pid))?;
        // The deprecation is about types that can swap their descriptor while registered.
        #[allow(deprecated)]
        let pidfd = AsyncFd::new(pidfd)?;
        let mut process = ShimProcess {
            pid,
            pidfd,
            image_build,
            proc: None,
            abort: None,
            lifeline: None,
            group,
            cpu_nanoseconds: self.cpu_nanoseconds.clone(),
        };
        let get_ready = async {
            _ = socket.write_all(&self.credential).await;
            let readiness: Readiness = control::receive_async(&mut socket).await.context("its shim died")?;
            let ready = readiness.map_err(|reason| anyhow!(reason))?;
            let abort = self.connections.abort_file(ready.connection)?;
            let lifeline = pidfd_getfd(process.pidfd.get_ref(), ready.lifeline, PidfdGetfdFlags::empty())?;
            process.lifeline = Some(pipe::Receiver::from_owned_fd(lifeline)?);
            let (pidfd, its_abort) = (process.pidfd.get_ref().try_clone()?, abort.try_clone()?);
            self.with_zygote(move |zygote| zygote.guard(pidfd.as_fd(), its_abort.as_fd())).await?;
            anyhow::Ok((rustix::fs::open(format!("/proc/{pid}/root/proc"), FOLDER, Mode::empty())?, abort))
        };
        match timeout(START_TIMEOUT, get_ready).await.unwrap_or_else(|_| Err(anyhow!("its shim hung"))) {
            Ok((proc, abort)) => {
                (process.proc, process.abort) = (Some(Arc::new(proc)), Some(abort));
                Ok(Spare { process, socket, init_socket })
            }
            Err(error) => {
                let status = process.kill_and_reap().await;
                tracing::error!(?status, "a shim could not start: {error:#}");
                Err(error)
            }
        }
    }

    async fn refresh_image(self: &Arc<Self>) -> anyhow::Result<u64> {
        let spawner = self.clone();
        self.sandbox.inside(move || spawner.image.lock().refresh()).await
    }

    async fn with_zygote<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&mut Zygote) -> T + Send + 'static,
    ) -> T {
        let spawner = self.clone();
        self.sandbox.inside(move || work(&mut spawner.zygote.lock())).await
    }
}

/// For a new shim that could not be given a pidfd.
fn bury(child: Pid) {
    _ = rustix::process::kill_process(child, Signal::KILL);
    tokio::task::spawn_blocking(move || waitid(WaitId::Pid(child), WaitIdOptions::EXITED).map(drop));
}

/// Our own child, so its pid is ours until we reap it.
pub struct ShimProcess {
    pid: Pid,
    pidfd: AsyncFd<OwnedFd>,
    /// Which build of the system image its mount namespace has.
    image_build: u64,
    /// Its own `/proc`, which lists it, its job, and nobody else.
    proc: Option<Arc<OwnedFd>>,
    /// Writing to it fails every request to its `/dev/shm`.
    abort: Option<File>,
    lifeline: Option<pipe::Receiver>,
    pub group: Option<JobGroup>,
    cpu_nanoseconds: Counter,
}

impl ShimProcess {
    pub fn pid(&self) -> u32 {
        self.pid.as_raw_pid() as u32
    }

    /// Returns as soon as it has crashed or been killed.
    ///
    /// Its socket and its job's pid 1 may never tell. Its first thread can be the one that closes its files, and so waits
    /// for its own `/dev/shm`.
    pub async fn death(&self) -> anyhow::Error {
        _ = self.lifeline.as_ref().expect("it was ready").readable().await;
        anyhow!(DIED)
    }

    /// For a shim that has been told to finish.
    pub async fn reap(self) -> Option<Exit> {
        _ = timeout(EXIT_TIMEOUT, self.exit()).await;
        self.kill_and_reap().await
    }

    /// Returns when the shim is gone, which is after every process of its job.
    pub async fn kill_and_reap(self) -> Option<Exit> {
        _ = pidfd_send_signal(&self.pidfd, Signal::KILL);
        while timeout(SWEEP_INTERVAL, self.exit()).await.is_err() {
            let proc = self.proc.clone();
            _ = tokio::task::spawn_blocking(move || proc.map(|proc| kill_job_in(&proc))).await;
            // One of its threads may be waiting for another's answer.
            _ = self.abort.as_ref().map(|mut abort| abort.write(b"1"));
        }
        let clock = nix::time::clock_getcpuclockid(nix::unistd::Pid::from_raw(self.pid.as_raw_pid()));
        let used = clock.and_then(|clock| clock.now()).map_or(Duration::ZERO, Duration::from);
        let status = waitid(WaitId::PidFd(self.pidfd.as_fd()), WaitIdOptions::EXITED | WaitIdOptions::NOHANG);
        self.cpu_nanoseconds.inc_by(used.as_nanos() as u64);
        // Letting go of the last mount of a namespace, or of a cgroup, waits for the kernel.
        tokio::task::spawn_blocking(move || drop((self.proc, self.group)));
        let status = status.ok()??;
        status.exit_status().map(Exit::Code).or(status.terminating_signal().map(Exit::Signal))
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
/// that the job holds.
fn kill_job_in(proc: &OwnedFd) -> rustix::io::Result<()> {
    for entry in Dir::read_from(proc)?.flatten() {
        if entry.file_name().to_bytes().iter().all(u8::is_ascii_digit)
            && let Ok(process) = rustix::fs::openat(proc, entry.file_name(), FOLDER, Mode::empty())
        {
            _ = pidfd_send_signal(process, Signal::KILL);
        }
    }
    Ok(())
}
