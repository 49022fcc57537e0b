//! The mount namespace from which jobs are started.
//!
//! A few threads live in it, and the rest of the monitor stays outside. So its mounts vanish with the process
//! however that ends, and no other thread can wander into a file system that the monitor itself serves.
//!
//! ```text
//! /tmp                       a tmpfs of our own; the host's is never shown to jobs anyway
//!   image/                   the root of every job, read-only
//!   storage/                 the file client's mounts
//!   shared-memory/           empty here; each shim mounts its job's in its own copy of the namespace
//!   machine-files/           a folder a job, with meminfo, cpuinfo and their kin
//! ```

pub mod image;
pub mod mounts;

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::Context;
use nix::sched::CloneFlags;
use parking_lot::Mutex;
use rustix::mount::{MountFlags, MountPropagationFlags, UnmountFlags};
use rustix::process::{Pid, PidfdFlags};
use tokio::sync::{mpsc, oneshot};

const STAGE_DIR: &str = "/tmp";
pub const IMAGE_DIR: &str = "/tmp/image";
pub const STORAGE_DIR: &str = "/tmp/storage";
pub const SHARED_MEMORY_DIR: &str = "/tmp/shared-memory";
pub const MACHINE_FILES_DIR: &str = "/tmp/machine-files";

/// Starting a process holds a thread until the new one has been given a CPU, which on a busy node is slow.
const THREADS: usize = 8;
const WAITING_TASKS_MAX: usize = 256;

/// Where a job's path is, before the job steps into the image.
pub fn in_image(path: impl AsRef<Path>) -> PathBuf {
    let path = path.as_ref();
    Path::new(IMAGE_DIR).join(path.strip_prefix("/").unwrap_or(path))
}

type Task = Box<dyn FnOnce() + Send>;

/// The threads inside the namespace. They are the parents of the shims, which die when they end.
#[derive(Clone)]
pub struct Sandbox {
    tasks: mpsc::Sender<Task>,
}

/// A shim, just started.
pub struct Spawned {
    pub pid: Pid,
    pub pidfd: OwnedFd,
}

impl Sandbox {
    pub async fn start() -> anyhow::Result<Self> {
        let (tasks, waiting) = mpsc::channel::<Task>(WAITING_TASKS_MAX);
        let waiting = Arc::new(Mutex::new(waiting));
        start_thread(waiting.clone())?;
        let sandbox = Self { tasks };
        let entered = sandbox.inside(enter_namespace).await;
        entered.context("cannot make a mount namespace; a compute node must run as root")?;
        sandbox.inside(move || (1..THREADS).try_for_each(|_| start_thread(waiting.clone()))).await?;
        Ok(sandbox)
    }

    pub async fn inside<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (reply, result) = oneshot::channel();
        _ = self.tasks.send(Box::new(move || _ = reply.send(work()))).await;
        result.await.expect("the threads live as long as the monitor")
    }

    /// The sockets are its own to the monitor, and that of the job's pid 1.
    pub async fn spawn_shim(
        &self,
        own: UnixStream,
        inits: UnixStream,
        cgroup: Option<PathBuf>,
    ) -> io::Result<Spawned> {
        self.inside(move || spawn_shim(own, inits, cgroup)).await
    }
}

/// The new thread is in its caller's namespace.
fn start_thread(waiting: Arc<Mutex<mpsc::Receiver<Task>>>) -> io::Result<()> {
    let next_task = move || waiting.lock().blocking_recv();
    let work = move || std::iter::from_fn(next_task).for_each(|task| task());
    std::thread::Builder::new().name("sandbox".into()).spawn(work).map(drop)
}

fn enter_namespace() -> anyhow::Result<()> {
    nix::sched::unshare(CloneFlags::CLONE_FS | CloneFlags::CLONE_NEWNS)?;
    rustix::process::chdir("/")?;
    rustix::process::umask(rustix::fs::Mode::from_bits_truncate(0o022));
    rustix::mount::mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?;
    // Our copies of these would show jobs other racks' files, and keep those mounts alive.
    for mount_point in rack_mounts(&fs::read("/proc/thread-self/mounts")?).into_iter().rev() {
        _ = rustix::mount::unmount(&mount_point, UnmountFlags::DETACH | UnmountFlags::NOFOLLOW);
    }
    rustix::mount::mount("stage", STAGE_DIR, "tmpfs", MountFlags::NOSUID | MountFlags::NODEV, c"mode=0700")?;
    Ok([STORAGE_DIR, SHARED_MEMORY_DIR, MACHINE_FILES_DIR].iter().try_for_each(fs::create_dir)?)
}

fn rack_mounts(table: &[u8]) -> Vec<PathBuf> {
    let ours = sk_fuse::mounts_in(table).filter(|(source, _)| source.starts_with(b"splitkernel"));
    ours.map(|(_, directory)| directory).collect()
}

/// Starts this very binary as pid 1 of a new namespace. The standard library does that with `vfork`, so it
/// costs the same however much memory the monitor has.
fn spawn_shim(own: UnixStream, inits: UnixStream, cgroup: Option<PathBuf>) -> io::Result<Spawned> {
    let own_namespace = File::open("/proc/thread-self/ns/pid")?;
    nix::sched::unshare(CloneFlags::CLONE_NEWPID)?;
    let child = Command::new("/proc/self/exe")
        .arg0("splitkernel")
        .arg("job-shim")
        .args(cgroup)
        .env_clear()
        .envs(std::env::vars_os().filter(|(name, _)| name == "SPLITKERNEL_LOG"))
        .stdin(OwnedFd::from(inits))
        .stdout(OwnedFd::from(own))
        .spawn();
    nix::sched::setns(own_namespace.as_fd(), CloneFlags::CLONE_NEWPID)
        .expect("a thread may always return to its own pid namespace");
    let mut child = child?;
    let pid = Pid::from_child(&child);
    match rustix::process::pidfd_open(pid, PidfdFlags::NONBLOCK) {
        Ok(pidfd) => Ok(Spawned { pid, pidfd }),
        Err(error) => child.kill().and_then(|()| child.wait()).and(Err(error.into())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_mounts_of_racks_are_left_behind() {
        let table = "/dev/vda / ext4 rw 0 0\n\
                     splitkernel /srv/my\\040rack/files fuse.splitkernel rw 0 0\n\
                     host:/ /mnt/far fuse.sshfs rw 0 0\n";
        assert_eq!(rack_mounts(table.as_bytes()), [Path::new("/srv/my rack/files")]);
    }
}
