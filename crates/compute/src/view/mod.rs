//! The files from which programs learn the size of their machine, served so that each job reads its own.
//!
//! One tiny file system serves all jobs and answers by who asks, so starting a job adds nothing to it.

mod contents;

use std::ffi::OsStr;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use fuser::{
    Errno, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation, INodeNo, LockOwner, OpenFlags,
    ReplyAttr, ReplyData, ReplyDirectory, ReplyEntry, ReplyOpen, Request,
};
use sk_fuse::{Mount, MountSettings, fresh_attributes};

use self::contents::Machine;
use crate::jobs::Jobs;

/// What is bound over the files of the same names in `/proc`.
pub const PROC_FILES: [&str; 3] = ["meminfo", "cpuinfo", "stat"];
/// What is bound into `/sys`, and where. The list of possible CPUs stays the host's, because programs size
/// arrays by it that they index with real CPU numbers.
pub const SYS_PATHS: [(&str, &str); 2] =
    [("online", "/sys/devices/system/cpu/online"), ("cgroup", "/sys/fs/cgroup")];

const FOREVER: Duration = Duration::from_secs(u32::MAX as u64);
const ROOT: INodeNo = INodeNo::ROOT;
const CGROUP: INodeNo = INodeNo(2);

type Render = fn(&View, &Machine) -> String;

/// The parent, name and contents of each inode from 1 on. Folders have no contents.
const INODES: [(INodeNo, &str, Option<Render>); 13] = [
    (INodeNo(0), "", None),
    (ROOT, "cgroup", None),
    (ROOT, "meminfo", Some(|_, machine| machine.meminfo())),
    (ROOT, "cpuinfo", Some(|view, machine| machine.cpuinfo(&view.host_cpuinfo))),
    (
        ROOT,
        "stat",
        Some(|_, machine| machine.stat(&std::fs::read_to_string("/proc/stat").unwrap_or_default())),
    ),
    (ROOT, "online", Some(|_, machine| machine.cpu_list())),
    (CGROUP, "cgroup.controllers", Some(|_, _| "cpuset cpu memory\n".into())),
    (CGROUP, "cpu.max", Some(|_, machine| format!("{}00000 100000\n", machine.cpus.len()))),
    (CGROUP, "cpuset.cpus.effective", Some(|_, machine| machine.cpu_list())),
    (CGROUP, "memory.current", Some(|_, machine| format!("{}\n", machine.used_bytes))),
    (CGROUP, "memory.high", Some(|_, _| "max\n".into())),
    (CGROUP, "memory.max", Some(|_, machine| format!("{}\n", machine.memory_bytes))),
    (CGROUP, "memory.swap.max", Some(|_, _| "0\n".into())),
];

struct View {
    jobs: Arc<Jobs>,
    host_cpuinfo: String,
}

pub fn mount(directory: &Path, jobs: Arc<Jobs>) -> io::Result<Mount> {
    let view = View { jobs, host_cpuinfo: std::fs::read_to_string("/proc/cpuinfo")? };
    let settings =
        MountSettings { name: "splitkernel-view", threads: 1, read_ahead_bytes: 0, dirty_bytes: None };
    Mount::new(view, directory, &settings)
}

fn children(parent: INodeNo) -> impl Iterator<Item = (INodeNo, &'static str)> {
    (1..)
        .zip(INODES)
        .filter(move |(_, inode)| inode.0 == parent)
        .map(|(number, inode)| (INodeNo(number), inode.1))
}

fn render_of(ino: INodeNo) -> Option<Render> {
    INODES[ino.0 as usize - 1].2
}

fn attributes(ino: INodeNo) -> FileAttr {
    match render_of(ino) {
        Some(_) => fresh_attributes(ino, FileType::RegularFile, 0o444),
        None => fresh_attributes(ino, FileType::Directory, 0o555),
    }
}

impl Filesystem for View {
    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        match children(parent).find(|(_, child)| *child == name) {
            Some((ino, _)) => reply.entry(&FOREVER, &attributes(ino), Generation(0)),
            None => reply.error(Errno::ENOENT),
        }
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&FOREVER, &attributes(ino));
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_NOFLUSH);
    }

    fn read(
        &self,
        request: &Request,
        ino: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let job = self.jobs.of_process(request.pid() as i32);
        let found = job.as_ref().and_then(|job| Some((job, job.running.get()?, render_of(ino)?)));
        let Some((job, running, render)) = found else { return reply.error(Errno::ESRCH) };
        let memory_bytes = job.node.resources.memory.0;
        let text = render(
            self,
            &Machine { memory_bytes, used_bytes: running.memory.used_bytes(), cpus: &running.cpus },
        );
        let rest = text.as_bytes().get(offset as usize..).unwrap_or_default();
        reply.data(&rest[..rest.len().min(size as usize)]);
    }

    fn readdir(&self, _: &Request, ino: INodeNo, _: FileHandle, offset: u64, mut reply: ReplyDirectory) {
        for (child, name) in children(ino).filter(|(child, _)| child.0 > offset) {
            if reply.add(child, child.0, attributes(child).kind, name) {
                break;
            }
        }
        reply.ok();
    }
}
