//! The files from which programs learn the size of their machine, served so that each job reads its own.
//!
//! One tiny file system serves all jobs, with a folder for each. The files go through the kernel's cache, because a direct
//! read would pin the reader's buffer, and an eviction meanwhile would lose what was read.

mod contents;

use std::collections::HashMap;
use std::ffi::OsStr;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use fuser::{
    Errno, FileAttr, FileHandle, FileType, Filesystem, Generation, INodeNo, InitFlags, KernelConfig,
    LockOwner, Notifier, OpenFlags, ReplyAttr, ReplyData, ReplyDirectory, ReplyEntry, ReplyXattr, Request,
};
use parking_lot::Mutex;
use sk_fuse::{Mount, MountSettings, fresh_attributes};
use sk_protocol::job::{JobReport, StepNote};
use tokio::runtime::Handle;

use self::contents::Machine;
use crate::shim::Shim;

const FOREVER: Duration = Duration::from_secs(u32::MAX as u64);
/// A file's contents are made anew at most this often, so that the reads of one reader seldom mix two versions.
const SNAPSHOT_LIFE: Duration = Duration::from_millis(10);
const COUNT_TIMEOUT: Duration = Duration::from_secs(2);
/// An inode's number is its folder's, plus its place in [`INODES`].
const INODES_EACH: u64 = 32;
const ROOT: usize = 0;
const CGROUP: usize = 1;

type Render = fn(&Server, &Machine) -> String;

/// The parent, name and contents of a job's inodes. Folders have no contents.
const INODES: [(usize, &str, Option<Render>); 23] = [
    (usize::MAX, "", None),
    (ROOT, "cgroup", None),
    (ROOT, "meminfo", Some(|_, machine| machine.meminfo())),
    (ROOT, "cpuinfo", Some(|server, machine| machine.cpuinfo(&server.host_cpuinfo))),
    (
        ROOT,
        "stat",
        Some(|_, machine| machine.stat(&std::fs::read_to_string("/proc/stat").unwrap_or_default())),
    ),
    (ROOT, "online", Some(|_, machine| machine.cpu_list())),
    (CGROUP, "cgroup.controllers", Some(|_, _| "cpuset cpu memory pids\n".into())),
    (CGROUP, "cpu.max", Some(|_, machine| format!("{}00000 100000\n", machine.cpus.len()))),
    (CGROUP, "cpuset.cpus.effective", Some(|_, machine| machine.cpu_list())),
    (CGROUP, "memory.current", Some(|_, machine| machine.memory_current())),
    (CGROUP, "memory.high", Some(|_, _| "max\n".into())),
    (CGROUP, "memory.max", Some(|_, machine| format!("{}\n", machine.memory_bytes))),
    (CGROUP, "memory.peak", Some(|_, machine| machine.memory_peak())),
    (CGROUP, "memory.stat", Some(|_, machine| machine.memory_stat())),
    (CGROUP, "memory.swap.current", Some(|_, _| "0\n".into())),
    (CGROUP, "memory.swap.max", Some(|_, _| "0\n".into())),
    (CGROUP, "memory.low", Some(|_, _| "0\n".into())),
    (CGROUP, "memory.min", Some(|_, _| "0\n".into())),
    (CGROUP, "memory.events", Some(|_, machine| machine.memory_events())),
    (CGROUP, "cpu.stat", Some(|_, machine| machine.cpu_stat())),
    (CGROUP, "io.stat", Some(|_, machine| machine.io_stat())),
    (CGROUP, "cpuset.cpus", Some(|_, machine| machine.cpu_list())),
    (CGROUP, "pids.current", Some(|_, machine| machine.pids_current())),
];

type Folders = Arc<Mutex<HashMap<u64, Folder>>>;

/// The job's figures, with those of its earlier nodes. It has none until it runs.
type Reporter = Box<dyn Fn() -> Option<JobReport> + Send>;

struct Folder {
    shim: Shim,
    report: Reporter,
    tasks: Arc<Tasks>,
    memory_bytes: u64,
    cpus: Vec<usize>,
    boot_time: Option<u64>,
    snapshots: HashMap<usize, Snapshot>,
}

/// The job's threads, as last counted.
#[derive(Default)]
struct Tasks {
    count: AtomicU64,
    /// The job can make a count take long, so it gets one at a time.
    turn: Arc<tokio::sync::Mutex<()>>,
}

struct Snapshot {
    text: String,
    taken: Instant,
    /// When this changes, the kernel drops what it has cached.
    modified: SystemTime,
}

pub struct MachineFiles {
    mount: Mount,
    folders: Folders,
    opened: Mutex<u64>,
}

/// One job's folder, until this is dropped.
pub struct MachineFolder {
    pub path: PathBuf,
    number: u64,
    folders: Folders,
    notifier: Notifier,
}

/// This machine's `btime`.
pub fn boot_time() -> Option<u64> {
    let stat = std::fs::read_to_string("/proc/stat").ok()?;
    stat.lines().find_map(|line| line.strip_prefix("btime ")?.parse().ok())
}

impl MachineFiles {
    pub fn mount(directory: &Path, runtime: Handle) -> io::Result<Self> {
        let folders = Folders::default();
        let server = Server {
            folders: folders.clone(),
            host_cpuinfo: std::fs::read_to_string("/proc/cpuinfo")?.into(),
            runtime,
        };
        let settings = MountSettings {
            name: "splitkernel-machine",
            threads: 1,
            read_ahead_bytes: 128 << 10,
            dirty_bytes: None,
            block_device: None,
        };
        Ok(Self { mount: Mount::new(server, directory, &settings)?, folders, opened: Mutex::new(0) })
    }

    pub fn open(
        &self,
        shim: Shim,
        report: Reporter,
        memory_bytes: u64,
        cpus: Vec<usize>,
        boot_time: Option<u64>,
    ) -> MachineFolder {
        let mut number = self.opened.lock();
        *number += 1;
        self.folders.lock().insert(
            *number,
            Folder {
                shim,
                report,
                tasks: Arc::default(),
                memory_bytes,
                cpus,
                boot_time,
                snapshots: HashMap::new(),
            },
        );
        let path = self.mount.directory().join(number.to_string());
        MachineFolder {
            path,
            number: *number,
            folders: self.folders.clone(),
            notifier: self.mount.notifier(),
        }
    }
}

impl Drop for MachineFolder {
    fn drop(&mut self) {
        self.folders.lock().remove(&self.number);
        _ = self.notifier.inval_entry(INodeNo::ROOT, self.number.to_string().as_ref());
    }
}

#[derive(Clone)]
struct Server {
    folders: Folders,
    host_cpuinfo: Arc<str>,
    runtime: Handle,
}

/// A count that its reader has given up goes on, and later readers get its result in place of one of their own.
async fn count(shim: Shim, tasks: Arc<Tasks>) {
    let Ok(turn) = tasks.turn.clone().try_lock_owned() else { return drop(tasks.turn.lock().await) };
    let counting = async move {
        shim.count().await.inspect(|&count| tasks.count.store(count, Relaxed));
        drop(turn);
    };
    _ = tokio::spawn(counting).await;
}

fn place_of(ino: INodeNo) -> usize {
    (ino.0 % INODES_EACH) as usize
}

fn children(parent: INodeNo) -> impl Iterator<Item = (INodeNo, &'static str)> {
    let all = (parent.0 - parent.0 % INODES_EACH..).zip(INODES);
    all.filter(move |(_, inode)| inode.0 == place_of(parent))
        .map(|(number, inode)| (INodeNo(number), inode.1))
}

/// With no size yet.
fn blank_attributes(ino: INodeNo) -> FileAttr {
    match INODES[place_of(ino)].2 {
        Some(_) => fresh_attributes(ino, FileType::RegularFile, 0o444),
        None => fresh_attributes(ino, FileType::Directory, 0o555),
    }
}

/// The kernel asks for a file's attributes before every read.
fn life_of(attributes: &FileAttr) -> Duration {
    if attributes.kind == FileType::Directory { FOREVER } else { Duration::ZERO }
}

impl Server {
    fn reply_attributes(&self, ino: INodeNo, reply: ReplyAttr) {
        match self.attributes(ino) {
            Some(attributes) => reply.attr(&life_of(&attributes), &attributes),
            None => reply.error(Errno::ESRCH),
        }
    }

    fn attributes(&self, ino: INodeNo) -> Option<FileAttr> {
        let Some(render) = INODES[place_of(ino)].2 else { return Some(blank_attributes(ino)) };
        let mut folders = self.folders.lock();
        let Folder { shim, report, tasks, memory_bytes, cpus, boot_time, snapshots } =
            folders.get_mut(&(ino.0 / INODES_EACH))?;
        if snapshots.get(&place_of(ino)).is_none_or(|snapshot| snapshot.taken.elapsed() > SNAPSHOT_LIFE) {
            let status = shim.last_status();
            *memory_bytes = status.reservation_bytes.max(*memory_bytes);
            let report = report().unwrap_or(status.report);
            let text = render(
                self,
                &Machine {
                    memory_bytes: *memory_bytes,
                    used_bytes: status.used_bytes,
                    peak_bytes: report.peak_memory_bytes,
                    usage: report.usage.unwrap_or_default(),
                    oom_kills: report.oom_kills,
                    tasks: tasks.count.load(Relaxed),
                    cpus,
                    boot_time: *boot_time,
                },
            );
            snapshots
                .insert(place_of(ino), Snapshot { text, taken: Instant::now(), modified: SystemTime::now() });
        }
        let snapshot = &snapshots[&place_of(ino)];
        Some(FileAttr { size: snapshot.text.len() as u64, mtime: snapshot.modified, ..blank_attributes(ino) })
    }
}

impl Filesystem for Server {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        config
            .add_capabilities(InitFlags::FUSE_AUTO_INVAL_DATA)
            .map_err(|_| io::ErrorKind::Unsupported.into())
    }

    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let found = match parent {
            INodeNo::ROOT => {
                name.to_str().and_then(|name| Some(INodeNo(name.parse::<u64>().ok()? * INODES_EACH)))
            }
            _ => children(parent).find(|(_, child)| *child == name).map(|(ino, _)| ino),
        };
        match found.map(blank_attributes) {
            Some(attributes) => {
                reply.entry_with_ttls(&life_of(&attributes), &FOREVER, &attributes, Generation(0))
            }
            None => reply.error(Errno::ENOENT),
        }
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let name = INODES[place_of(ino)].1;
        let is_counted = matches!(name, "cpu.stat" | "pids.current");
        let needs_shim =
            is_counted || matches!(name, "meminfo" | "memory.current" | "memory.peak" | "memory.stat");
        let folder =
            self.folders.lock().get(&(ino.0 / INODES_EACH)).map(|it| (it.shim.clone(), it.tasks.clone()));
        match folder.filter(|_| needs_shim) {
            // This thread serves all jobs, and must wait for the shim of none.
            Some((shim, tasks)) => {
                let server = self.clone();
                self.runtime.spawn(async move {
                    if is_counted {
                        _ = tokio::time::timeout(COUNT_TIMEOUT, count(shim.clone(), tasks)).await;
                    }
                    _ = shim.refresh().await;
                    server.reply_attributes(ino, reply);
                });
            }
            None => self.reply_attributes(ino, reply),
        }
    }

    fn read(
        &self,
        _: &Request,
        ino: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let folders = self.folders.lock();
        let snapshot =
            folders.get(&(ino.0 / INODES_EACH)).and_then(|folder| folder.snapshots.get(&place_of(ino)));
        let Some(snapshot) = snapshot else { return reply.error(Errno::ESRCH) };
        reply.data(sk_fuse::part_of(snapshot.text.as_bytes(), offset, size));
    }

    /// No file has attributes, but this is how `srun` tells of its steps.
    fn getxattr(&self, _: &Request, ino: INodeNo, name: &OsStr, _: u32, reply: ReplyXattr) {
        let note = name.to_str().and_then(|name| name.strip_prefix(StepNote::PREFIX));
        let shim = self.folders.lock().get(&(ino.0 / INODES_EACH)).map(|folder| folder.shim.clone());
        let Some((shim, note)) = shim.zip(note.and_then(|note| serde_json::from_str(note).ok())) else {
            return reply.error(Errno::EOPNOTSUPP);
        };
        self.runtime.spawn(async move {
            shim.note_step(note).await;
            // The note is judged by the job's peak, so the step must not grow before the shim has read it.
            _ = shim.refresh().await;
            reply.size(0);
        });
    }

    fn readdir(&self, _: &Request, ino: INodeNo, _: FileHandle, offset: u64, mut reply: ReplyDirectory) {
        for (child, name) in children(ino).filter(|(child, _)| child.0 > offset) {
            if reply.add(child, child.0, blank_attributes(child).kind, name) {
                break;
            }
        }
        reply.ok();
    }
}
