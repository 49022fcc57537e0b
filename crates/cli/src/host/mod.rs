//! This machine, and a whole rack that runs on it.
//!
//! ```text
//! rack.toml       the nodes and their ports
//! credentials/    the authority, a file for each node, and the administrator's
//! disks/NODE/     each node's own disk
//! logs/NAME.log   each process's log
//! run/NAME.pid    which process that is
//! files/          the rack's files, mounted
//! ```

mod disk;
mod fitness;
mod mounts;
mod ports;
mod process;
mod shape;

use std::cell::Cell;
use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::net::TcpListener;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
pub use disk::Disk;
pub use fitness::{Finding, Machine, examine, require_fitness_for, total_memory};
pub use ports::cannot_listen;
pub use process::Process;
use rustix::process::Signal;
pub use shape::Shape;
use sk_protocol::config::RackConfig;
use sk_protocol::ids::{NodeName, Role};

use crate::cpus::Cpus;
use crate::rack::Rack;

/// The name of the process that serves `files/`. All others are called after their nodes.
const MOUNT: &str = "mount";
/// The mount allows itself the grace time to save what it holds, and needs a little longer to end.
const UNMOUNT_WAIT_BEYOND_GRACE: Duration = Duration::from_secs(15);
const KILL_WAIT: Duration = Duration::from_secs(30);
/// A process that was sent `SIGKILL` a moment ago may still be handing back its memory.
const DYING_WAIT: Duration = Duration::from_secs(10);

/// The right to start and stop a rack's processes, which one command has at a time.
pub struct Host<'a> {
    rack: &'a Rack,
    _lock: File,
    /// The device of a mount that is about to be replaced.
    dead_mount: Cell<Option<(u32, u32)>>,
    /// Why the mount that this command has ended may not have saved everything.
    mount_failure: Cell<Option<String>>,
}

/// A process that this command started.
pub struct Started {
    name: String,
    process: Process,
    log: PathBuf,
}

impl<'a> Host<'a> {
    /// Whether `up` has ever run in this folder.
    pub fn was_used(rack: &Rack) -> bool {
        rack.dir().join("run").is_dir()
    }

    pub fn process_of(rack: &Rack, name: &str) -> Option<Process> {
        Self::recall(rack, &rack.dir().join(format!("run/{name}.pid")))
    }

    fn recall(rack: &Rack, record: &Path) -> Option<Process> {
        Process::recall(record).filter(|process| !process.serves_another_rack(rack.dir()))
    }

    pub fn lock(rack: &'a Rack) -> Result<Self> {
        crate::trust::restrict_umask();
        let lock = || {
            fs::create_dir_all(rack.dir())?;
            rack.check_trust()?;
            fs::create_dir_all(rack.dir().join("run"))?;
            DirBuilder::new().recursive(true).mode(0o700).create(rack.dir().join("logs"))?;
            // Unlike `run`, this folder is one that other users cannot open, and so cannot lock.
            let folder = File::open(rack.dir().join("logs"))?;
            folder.lock().map(|()| folder)
        };
        let lock = lock().with_context(|| {
            format!("cannot write to {}; try as root, or choose another --rack", rack.dir().display())
        })?;
        Ok(Self { rack, _lock: lock, dead_mount: Cell::new(None), mount_failure: Cell::new(None) })
    }

    pub fn is_running(&self, name: &str) -> bool {
        Self::process_of(self.rack, name)
            .is_some_and(|process| !(process.is_dying() && process.dies_by(Instant::now() + DYING_WAIT)))
    }

    /// Goes by the records of processes, so it needs no settings.
    pub fn runs_any(&self, role: Role) -> Result<bool> {
        let records = fs::read_dir(self.rack.dir().join("run"))?.flatten();
        let mut nodes = records.filter_map(|it| it.path().file_stem()?.to_str()?.parse::<NodeName>().ok());
        Ok(nodes.any(|node| node.role == role && self.is_running(&node.to_string())))
    }

    pub fn start_node(&self, config: &RackConfig, node: NodeName) -> Result<Started> {
        let address = &config.nodes[&node].address;
        TcpListener::bind(address).map_err(|error| cannot_listen(node, address, &error))?;
        let name = node.to_string();
        self.start(&name, self.command().args(["node", &name]))
    }

    /// Does nothing if the files are mounted already.
    pub fn start_mount(&self, config: &RackConfig) -> Result<Option<Started>> {
        if self.is_running(MOUNT) && self.is_mounted()? {
            return Ok(None);
        }
        // A dead mount stays until the new one replaces it, so that nothing is written to the disk below.
        self.end_mount_process()?;
        self.dead_mount.set(self.mount_device()?);
        // The mount is no part of a compute node, and stays off its CPUs as the other nodes do.
        if let Some(cpus) = config.nodes_of(Role::Manager).find_map(|(_, node)| node.cpus.as_ref()) {
            let ours = Cpus::allowed()?;
            cpus.parse::<Cpus>()?.confine_this_process()?;
            let started = self.start(MOUNT, self.command().arg("mount").arg(self.rack.files_dir()));
            return ours.confine_this_process().and(started).map(Some);
        }
        self.start(MOUNT, self.command().arg("mount").arg(self.rack.files_dir())).map(Some)
    }

    pub fn is_mounted(&self) -> Result<bool> {
        Ok(self.mount_device()?.is_some_and(|device| Some(device) != self.dead_mount.get()))
    }

    fn mount_device(&self) -> Result<Option<(u32, u32)>> {
        let files = self.rack.dir().canonicalize()?.join("files");
        Ok(mounts::fuse_mounts_under(&files)?.first().and_then(|_| sk_fuse::device_of(&files).ok()))
    }

    fn command(&self) -> Command {
        let mut command = Command::new(std::env::current_exe().unwrap_or_else(|_| "/proc/self/exe".into()));
        command.arg("--detach").arg("--rack").arg(self.rack.dir()).current_dir("/");
        command
    }

    fn start(&self, name: &str, command: &mut Command) -> Result<Started> {
        let log = self.rack.dir().join(format!("logs/{name}.log"));
        let output = File::options().create(true).append(true).open(&log)?;
        let (waiting, mut recorded) = std::io::pipe()?;
        let child = command.stdin(waiting).stdout(output.try_clone()?).stderr(output).spawn();
        let pid = child.with_context(|| format!("cannot start {name}"))?.id();
        let process = Process::open(pid).context("this kernel has no pidfd; use Linux 6.16 or later")?;
        process.record(&self.rack.dir().join(format!("run/{name}.pid")))?;
        recorded.write_all(&[0])?;
        Ok(Started { name: name.into(), process, log })
    }

    /// Undoes a start that went wrong.
    pub fn stop(&self, started: Vec<Started>) -> Result<()> {
        if started.iter().any(|started| started.name == MOUNT) {
            self.stop_mount()?;
        }
        kill_all(started.into_iter().map(|started| started.process).collect())
    }

    /// Ends the mount and freezes the compute nodes, so that no more changes to files are confirmed.
    pub fn stop_writers(&self, config: &RackConfig) -> Result<()> {
        self.stop_mount()?;
        let mut monitors = config
            .nodes_of(Role::Compute)
            .filter_map(|(node, _)| Self::process_of(self.rack, &node.to_string()));
        monitors.try_for_each(|monitor| monitor.signal(Signal::STOP))
    }

    /// Needs no configuration, so it also works after that was damaged. Nodes are built to crash,
    /// and have no other way to stop. If the mount could not save its files, the rack stops all the same, and this fails.
    pub fn stop_all(&self) -> Result<()> {
        self.stop_mount()?;
        let records: Vec<_> =
            fs::read_dir(self.rack.dir().join("run"))?.flatten().map(|entry| entry.path()).collect();
        kill_all(records.iter().filter_map(|record| Self::recall(self.rack, record)).collect())?;
        for record in records {
            fs::remove_file(record)?;
        }
        mounts::unmount_under(&self.rack.dir().canonicalize()?)?;
        match self.mount_failure.take() {
            None => Ok(()),
            Some(why) => bail!(
                "the rack has stopped, but changes to {} may be lost, so check what was last written there: {why}",
                self.rack.files_dir().display()
            ),
        }
    }

    fn stop_mount(&self) -> Result<()> {
        self.end_mount_process()?;
        mounts::unmount_under(&self.rack.dir().canonicalize()?.join("files"))
    }

    fn end_mount_process(&self) -> Result<()> {
        let Some(mount) = Self::process_of(self.rack, MOUNT) else { return Ok(()) };
        let grace = self.rack.config().unwrap_or_default().grace_seconds;
        let log = self.rack.dir().join(format!("logs/{MOUNT}.log"));
        let logged_before = fs::metadata(&log).map_or(0, |found| found.len() as usize);
        mount.signal(Signal::TERM)?;
        mount.signal(Signal::CONT)?;
        let failure =
            if mount.dies_by(Instant::now() + Duration::from_secs(grace) + UNMOUNT_WAIT_BEYOND_GRACE) {
                // It is no child of ours, so only its last message tells how it has ended.
                let log = fs::read(&log).unwrap_or_default();
                let last_lines = String::from_utf8_lossy(log.get(logged_before..).unwrap_or_default());
                last_lines.lines().rev().find_map(|line| line.strip_prefix("splitkernel: ")).map(String::from)
            } else {
                Some("the mount did not end within the grace time".into())
            };
        self.mount_failure.set(failure);
        kill_all(vec![mount])
    }
}

/// A compute node's children are the first processes of its jobs, and end only after the rest have.
fn kill_all(mut processes: Vec<Process>) -> Result<()> {
    let children = processes.iter().flat_map(Process::children);
    // A zygote ends by itself, once it has freed the shims that were killed while they waited for their own mounts.
    let (zygotes, others): (Vec<_>, Vec<_>) = children.partition(|child| child.is_named("shim-zygote"));
    processes.extend(others);
    // All stop before any dies, so that none sets about repairing the loss of the others.
    for signal in [Signal::STOP, Signal::KILL] {
        processes.iter().try_for_each(|process| process.signal(signal))?;
    }
    for zygote in zygotes {
        zygote.signal(Signal::CONT)?;
        zygote.ends_by(Instant::now() + DYING_WAIT);
        zygote.signal(Signal::KILL)?;
        processes.push(zygote);
    }
    let deadline = Instant::now() + KILL_WAIT;
    for process in processes {
        let pid = process.pid;
        ensure!(
            process.dies_by(deadline),
            "process {pid} does not die; /proc/{pid}/stack shows what it waits for"
        );
    }
    Ok(())
}

impl Started {
    /// Fails with the process's own last message if it has ended.
    pub fn check(&self) -> Result<()> {
        if !self.process.has_ended() {
            return Ok(());
        }
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        match log.lines().last().and_then(|line| line.strip_prefix("splitkernel: ")) {
            Some(complaint) => bail!("{} could not start: {complaint}", self.name),
            None => bail!("{} stopped unexpectedly; see {}", self.name, self.log.display()),
        }
    }
}
