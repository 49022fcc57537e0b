//! Adds a job's own mounts to the node's image, and steps inside.

use std::fs::File;
use std::io;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Context;
use nix::sched::CloneFlags;
use rustix::fs::Mode;
use rustix::mount::MountFlags;
use sk_manifest::Seed;
use sk_protocol::compute::SCRIPT_PATH;

use super::host;
use super::mounts::{self, cover};
use crate::bounds::limits;
use crate::control::Launch;
use crate::sandbox::mounts::{Access, bind};
use crate::sandbox::{IMAGE_DIR, PROC_FILES, SYS_PATHS, in_image, scratch};

/// The parts of `/proc` through which user 0 could change the machine, even with no capabilities.
const MACHINE_CONTROLS: [&str; 8] =
    ["sys", "sysrq-trigger", "irq", "bus", "fs", "acpi", "scsi", "dynamic_debug"];

/// What needs no job, and so is done ahead. The mount namespace is the shim's, and so this job's alone.
pub fn prepare() -> anyhow::Result<()> {
    nix::sched::unshare(CloneFlags::CLONE_NEWIPC | CloneFlags::CLONE_NEWCGROUP)
        .context("cannot make the job's namespaces")?;
    let flags = MountFlags::NOSUID | MountFlags::NOEXEC;
    let options = c"newinstance,ptmxmode=0666,mode=0620,max=256";
    rustix::mount::mount("devpts", in_image("/dev/pts"), "devpts", flags, options)
        .context("cannot mount /dev/pts")?;
    rustix::mount::mount("proc", in_image("/proc"), "proc", flags | MountFlags::NODEV, None)
        .context("cannot mount /proc")
}

/// A resumed job has a `seed`. Gives the warnings for the job's user, and the files that must stay open while the job runs.
pub fn enter(launch: &Launch, seed: Option<&Seed>) -> anyhow::Result<(Vec<String>, Vec<File>)> {
    let script_time = seed.and_then(|it| it.script_time);
    limits::limit_ipc(launch.bounds).context("cannot limit the job's semaphores and queues")?;
    limits::limit_processes(launch.bounds).context("cannot limit the job's processes")?;
    bind(&launch.files, in_image("/rack"), Access::Writable)?;
    scratch::mount(&launch.scratch).context("cannot mount its /tmp and /var/tmp")?;
    bind(&launch.shared_memory, in_image("/dev/shm"), Access::Writable)?;
    let warnings = match seed {
        Some(seed) => mounts::bind_earlier(launch, seed).map(|()| Vec::new())?,
        None => mounts::bind_named(launch)?,
    };
    launch
        .script
        .as_deref()
        .map(|script| add_script(script, script_time))
        .transpose()
        .context("cannot put the script in place")?;
    add_files_alias(launch).context("cannot link to the rack's files")?;
    cover_proc(&launch.machine_files, launch.user.uid == 0)?;
    host::enter(launch).context("cannot give it its node's name")?;
    for (name, path) in SYS_PATHS.into_iter().filter(|(_, path)| in_image(path).exists()) {
        bind(launch.machine_files.join(name), in_image(path), Access::ReadOnly)?;
    }
    let mut image_files = Vec::new();
    if let Some(image) = &launch.program.image {
        image_files = super::container::replace_root(image, seed, launch)
            .with_context(|| format!("cannot use the image {}", image.display()))?;
    }

    // Unlike `pivot_root`, this needs no unmounting. It also makes the kernel refuse new user namespaces,
    // in which a job could mount a local tmpfs (user_namespaces(7)).
    rustix::process::chroot(IMAGE_DIR)?;
    rustix::process::chdir("/")?;
    Ok((warnings, image_files))
}

/// It is read-only, so that a script which writes beside `$0` fails, and does not lose what it wrote.
fn add_script(script: &[u8], time: Option<Duration>) -> io::Result<()> {
    let path = in_image(SCRIPT_PATH);
    cover(&path.with_file_name(""), || {
        std::fs::write(&path, script)?;
        time.into_iter().try_for_each(|time| File::open(&path)?.set_modified(UNIX_EPOCH + time))?;
        Ok(rustix::fs::chmod(&path, Mode::from_bits_truncate(0o555))?)
    })
}

/// For an alias in the rack's folder, where the job's user could not make it.
fn add_files_alias(launch: &Launch) -> io::Result<()> {
    let (alias, folder) = (launch.rack_dir.join("files"), in_image(&launch.rack_dir));
    let is_in_image = !scratch::contains(&launch.rack_dir) && folder.is_dir();
    if launch.program.files_alias.as_ref() == Some(&alias) && is_in_image {
        cover(&folder, || std::os::unix::fs::symlink("/rack", in_image(alias)))?;
    }
    Ok(())
}

fn cover_proc(machine_files: &Path, user_is_root: bool) -> anyhow::Result<()> {
    let proc = in_image("/proc");
    for name in PROC_FILES {
        bind(machine_files.join(name), proc.join(name), Access::ReadOnly)?;
    }
    if user_is_root {
        for control in MACHINE_CONTROLS.iter().map(|name| proc.join(name)).filter(|path| path.exists()) {
            bind(&control, &control, Access::ReadOnly)?;
        }
    }
    Ok(())
}
