//! The mount namespace from which jobs are started.
//!
//! One thread and those that it starts live in it, and the rest of the monitor stays outside. So its mounts vanish with the process
//! however that ends, and no other thread can wander into a file system that the monitor itself serves.
//!
//! ```text
//! /tmp                       a tmpfs of our own; the host's is never shown to jobs anyway
//!   image/                   the root of every job, read-only
//!   job-rack/, job-commands/   what each image shows under /run
//!   storage/                 the file client's mounts
//!   shared-memory/           empty here; each shim mounts its job's in its own copy of the namespace
//!   machine-files/           a folder a job, with meminfo, cpuinfo and their kin
//!   process-files/           empty here; a shim mounts its paged processes' statm and its kin
//!   host-files/              empty here; each pid 1 puts its job's /etc/hosts in its own copy of the namespace
//!   container-image/         empty here; each pid 1 mounts its job's, if it has one, for its shim to see
//!   boot-id                  what jobs see as the machine's, new at each start of the node
//!   pids                     which job may use which pids
//! ```

pub mod image;
pub mod mounts;
pub mod scratch;
pub mod secrets;
pub mod site_folders;

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use anyhow::Context;
use nix::sched::CloneFlags;
use rustix::mount::{MountFlags, MountPropagationFlags, UnmountFlags};
use tokio::sync::{mpsc, oneshot};

/// The machine files that are bound over those of the same names in `/proc`.
pub const PROC_FILES: [&str; 3] = ["meminfo", "cpuinfo", "stat"];
/// Those that are bound into `/sys`, and where. The list of possible CPUs stays the host's, because programs size
/// arrays by it that they index with real CPU numbers.
pub const SYS_PATHS: [(&str, &str); 2] =
    [("online", "/sys/devices/system/cpu/online"), ("cgroup", "/sys/fs/cgroup")];

const STAGE_DIR: &str = "/tmp";
pub const IMAGE_DIR: &str = "/tmp/image";
pub const STORAGE_DIR: &str = "/tmp/storage";
pub const SHARED_MEMORY_DIR: &str = "/tmp/shared-memory";
pub const MACHINE_FILES_DIR: &str = "/tmp/machine-files";
pub const PROCESS_FILES_DIR: &str = "/tmp/process-files";
pub const HOST_FILES_DIR: &str = "/tmp/host-files";
pub const CONTAINER_IMAGE_DIR: &str = "/tmp/container-image";
pub const BOOT_ID: &str = "/tmp/boot-id";
pub const PID_TABLE: &str = "/tmp/pids";

/// Jobs get their own. The host's `/run` is full of sockets, which a read-only mount doesn't protect.
const NOT_FROM_HOST: [&str; 7] = ["/dev", "/proc", "/rack", "/run", "/sys", "/tmp", "/var/tmp"];
const WAITING_TASKS_MAX: usize = 256;

/// Where a job's path is, before the job steps into the image.
pub fn in_image(path: impl AsRef<Path>) -> PathBuf {
    let path = path.as_ref();
    Path::new(IMAGE_DIR).join(path.strip_prefix("/").unwrap_or(path))
}

/// Whether it is absolute, is not the root, and has no `..`.
fn is_plain(path: &Path) -> bool {
    let has_only_names = path.components().skip(1).all(|part| matches!(part, Component::Normal(_)));
    path.is_absolute() && has_only_names && path.parent().is_some()
}

type Task = Box<dyn FnOnce() + Send>;

/// The thread inside the namespace. It is the parent of the shims, which die when it ends.
#[derive(Clone)]
pub struct Sandbox {
    tasks: mpsc::Sender<Task>,
}

impl Sandbox {
    pub async fn start() -> anyhow::Result<Self> {
        let (tasks, mut waiting) = mpsc::channel::<Task>(WAITING_TASKS_MAX);
        let work = move || std::iter::from_fn(|| waiting.blocking_recv()).for_each(|task| task());
        std::thread::Builder::new().name("sandbox".into()).spawn(work)?;
        let sandbox = Self { tasks };
        let entered = sandbox.inside(enter_namespace).await;
        entered.context("cannot make a mount namespace; a compute node must run as root")?;
        Ok(sandbox)
    }

    pub async fn inside<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (reply, result) = oneshot::channel();
        _ = self.tasks.send(Box::new(move || _ = reply.send(work()))).await;
        result.await.expect("the thread lives as long as the monitor")
    }
}

fn enter_namespace() -> anyhow::Result<()> {
    nix::sched::unshare(CloneFlags::CLONE_FS | CloneFlags::CLONE_NEWNS)?;
    rustix::process::chdir("/")?;
    rustix::process::umask(rustix::fs::Mode::from_bits_truncate(0o022));
    rustix::mount::mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?;
    unmount_racks(|_| true)?;
    rustix::mount::mount("stage", STAGE_DIR, "tmpfs", MountFlags::NOSUID | MountFlags::NODEV, c"mode=0700")?;
    fs::write(BOOT_ID, fs::read("/proc/sys/kernel/random/uuid")?)?;
    Ok([
        STORAGE_DIR,
        SHARED_MEMORY_DIR,
        MACHINE_FILES_DIR,
        PROCESS_FILES_DIR,
        HOST_FILES_DIR,
        CONTAINER_IMAGE_DIR,
    ]
    .iter()
    .try_for_each(fs::create_dir)?)
}

/// Our copies of these would show jobs other racks' files, and keep those mounts alive.
fn unmount_racks(is_chosen: impl Fn(&PathBuf) -> bool) -> std::io::Result<()> {
    for mount_point in rack_mounts(&fs::read("/proc/thread-self/mounts")?).into_iter().rev().filter(is_chosen)
    {
        _ = rustix::mount::unmount(&mount_point, UnmountFlags::DETACH | UnmountFlags::NOFOLLOW);
    }
    Ok(())
}

fn rack_mounts(table: &[u8]) -> Vec<PathBuf> {
    let ours = sk_fuse::mounts_in(table).filter(|(name, _)| name.starts_with(b"splitkernel"));
    ours.map(|(_, directory)| directory).collect()
}

pub fn pid_namespace_of(pid: i32) -> std::io::Result<u64> {
    Ok(std::fs::metadata(format!("/proc/{pid}/ns/pid"))?.ino())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_mounts_of_racks_are_left_behind() {
        let table = "/dev/vda / ext4 rw 0 0\n\
                     splitkernel /srv/my\\040rack/files fuse.splitkernel rw 0 0\n\
                     /dev/loop3 /rack fuseblk.splitkernel rw 0 0\n\
                     host:/ /mnt/far fuse.sshfs rw 0 0\n";
        assert_eq!(rack_mounts(table.as_bytes()), ["/srv/my rack/files", "/rack"].map(Path::new));
    }
}
