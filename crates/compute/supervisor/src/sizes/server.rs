//! The file system whose files are mounted over those in a job's `/proc`.
//!
//! Reading the kernel's text can wait for the process that it is about. So one thread does that, and another answers
//! all other requests at once, among them the lookups that the supervisor waits for.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Read};
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Sender};
use std::time::{Duration, Instant, SystemTime};

use fuser::{
    Errno, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation, INodeNo, InitFlags,
    KernelConfig, LockOwner, Notifier, OpenAccMode, OpenFlags, ReplyAttr, ReplyData, ReplyEmpty, ReplyEntry,
    ReplyOpen, Request,
};
use parking_lot::Mutex;
use rustix::fs::{CWD, Mode, OFlags};
use rustix::mount::{OpenTreeFlags, open_tree};
use sk_fuse::{Mount, MountSettings, fresh_attributes};
use sk_manifest::Counters;
use sk_pager::Footprint;
use sk_sys::ptrace::Tracee;
use zerocopy::IntoBytes;

use super::meter::{Meter, Uncounted};
use super::readers::with_rights_of;
use super::snapshot::Snapshot;
use super::texts::{self, Kind};
use super::{ProcFolders, pagemap};
use crate::procfs;

const SETTINGS: MountSettings = MountSettings {
    name: "splitkernel-sizes",
    threads: 1,
    read_ahead_bytes: 128 << 10,
    dirty_bytes: None,
    block_device: None,
};

/// One file that stands for one of the kernel's.
pub struct Cover {
    /// Below the job's `/proc`.
    pub path: String,
    pub kind: Kind,
    pub process: Tracee,
    /// The thread that it describes, which for a file of the whole process is the first.
    pub thread: Tracee,
    /// A rebuilt process has none while it is light or dead.
    pub meter: Option<Arc<Meter>>,
    pub offsets: Counters,
    pub snapshot: Snapshot,
}

/// By inode number, which in decimal is also a file's name.
pub type Covers = Arc<Mutex<HashMap<u64, Cover>>>;

const HOLD_POLL: Duration = Duration::from_micros(200);

/// A request that needs the kernel's own file. Each has a thread of the job waiting, which bounds their queue.
struct Inquiry {
    inode: INodeNo,
    thread: i32,
    question: Question,
}

enum Question {
    /// It has a handle if the thread is about to read.
    Attributes(Option<FileHandle>, ReplyAttr),
    Open(FileHandle, ReplyOpen),
    PartOfPagemap {
        offset: u64,
        size: u32,
        reply: ReplyData,
    },
}

struct Server {
    covers: Covers,
    inquiries: Sender<Inquiry>,
    opened: AtomicU64,
}

/// Mounts the file system, and serves it for as long as the process lives.
///
/// Only the serving threads hold its connection. So when the process is killed, a supervisor that waits for them is set free.
pub fn start(folders: ProcFolders) -> io::Result<Covers> {
    let served = Covers::default();
    let covers = served.clone();
    let (report, outcome) = mpsc::sync_channel(1);
    sk_sys::lifeline::spawn_without_descriptors("sizes", move || {
        let (inquiries, waiting) = mpsc::channel();
        let server = Server { covers: covers.clone(), inquiries, opened: AtomicU64::new(0) };
        // A copy that is not recursive lacks our covers, and still shows pids as the job sees them.
        let mounted = open_tree(CWD, folders.jobs, OpenTreeFlags::OPEN_TREE_CLONE)
            .map_err(io::Error::from)
            .and_then(|proc| Ok((proc, Mount::unwatched(server, &folders.covers, &SETTINGS)?)));
        let (proc, mount) = match mounted {
            Ok(mounted) => mounted,
            Err(error) => return drop(report.send(Err(error))),
        };
        _ = report.send(Ok(()));
        let kernel = mount.notifier();
        for Inquiry { inode, thread, question } in waiting {
            match question {
                Question::Attributes(handle, reply) => {
                    match refresh(&covers, &proc, &kernel, inode, handle.map(|handle| handle.0), thread) {
                        Ok(attributes) => reply.attr(&Duration::ZERO, &attributes),
                        Err(error) => reply.error(error.into()),
                    }
                }
                Question::PartOfPagemap { offset, size, reply } => {
                    match read_pagemap(&covers, &proc, inode, offset, size) {
                        Ok(entries) => reply.data(entries.as_bytes()),
                        Err(error) => reply.error(error.into()),
                    }
                }
                Question::Open(handle, reply) => match check_right_to_open(&covers, &proc, inode, thread) {
                    Ok(()) => grant_open(&covers, inode, handle, thread, reply),
                    Err(error) => reply.error(error.into()),
                },
            }
        }
    })?;
    outcome.recv().map_err(io::Error::other)?.map(|()| served)
}

fn check_right_to_open(covers: &Covers, proc: &OwnedFd, inode: INodeNo, reader: i32) -> io::Result<()> {
    let covered = covers.lock().get(&inode.0).map(|cover| (cover.path.clone(), cover.process));
    let (path, process) = covered.ok_or(rustix::io::Errno::SRCH)?;
    with_rights_of(reader, process, || open_original(proc, &path).map(drop))
}

fn read_pagemap(
    covers: &Covers,
    proc: &OwnedFd,
    inode: INodeNo,
    offset: u64,
    size: u32,
) -> io::Result<Vec<u64>> {
    let covered =
        covers.lock().get(&inode.0).and_then(|cover| Some((cover.path.clone(), cover.meter.clone()?)));
    let (path, meter) = covered.ok_or(rustix::io::Errno::SRCH)?;
    pagemap::read(&open_original(proc, &path)?, &meter, offset, size)
}

fn grant_open(covers: &Covers, inode: INodeNo, handle: FileHandle, reader: i32, reply: ReplyOpen) {
    covers.lock().entry(inode.0).and_modify(|cover| cover.snapshot.open(handle.0, reader));
    reply.opened(handle, FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH);
}

fn open_original(proc: &OwnedFd, path: &str) -> io::Result<File> {
    Ok(rustix::fs::openat(proc, path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?.into())
}

/// As in the kernel's `/proc`, a read from the start gets a new text, and any other goes on in the old one.
fn refresh(
    covers: &Covers,
    proc: &OwnedFd,
    kernel: &Notifier,
    inode: INodeNo,
    handle: Option<u64>,
    reader: i32,
) -> io::Result<FileAttr> {
    if covers.lock().get(&inode.0).is_some_and(|cover| cover.kind == Kind::Pagemap) {
        // It has no snapshot. A new time makes the kernel drop what it has read.
        return Ok(FileAttr {
            size: pagemap::FILE_BYTES,
            mtime: SystemTime::now(),
            ..blank_attributes(inode)
        });
    }
    let gone = || io::Error::from_raw_os_error(libc::ESRCH);
    let own_text = handle.and_then(|handle| outwait_other_readers(covers, inode, handle, reader));
    let work = {
        let covers = covers.lock();
        let Cover { path, kind, process, thread, meter, offsets, snapshot, .. } =
            covers.get(&inode.0).ok_or_else(gone)?;
        let may_go_on = handle.is_some_and(|handle| snapshot.has_been_read_by(handle));
        let is_due = own_text.is_none() && snapshot.is_due(*kind, handle, Instant::now());
        is_due
            .then(|| (path.clone(), *kind, *process, thread.0 == reader, meter.clone(), *offsets, may_go_on))
    };
    let text = match work {
        Some((path, kind, process, is_own, meter, offsets, may_go_on))
            if !may_go_on || procfs::read_offset(reader).is_none_or(|offset| offset == 0) =>
        {
            let mut original = Vec::with_capacity(4096);
            let mut read = || open_original(proc, &path)?.take(u64::MAX).read_to_end(&mut original);
            // The kernel leaves addresses out of it for some readers.
            if kind == Kind::Stat { with_rights_of(reader, process, read) } else { read() }?;
            let text = texts::add_offsets(kind, render(original, kind, meter.as_deref()), offsets);
            Some(if is_own { texts::show_running(kind, text) } else { text })
        }
        _ => None,
    };
    let mut covers = covers.lock();
    let Cover { kind, snapshot, .. } = covers.get_mut(&inode.0).ok_or_else(gone)?;
    let (length, swaps_old_text) =
        (snapshot.text.len(), own_text.is_some() || text.is_some() && snapshot.is_restored);
    own_text.into_iter().for_each(|text| snapshot.restore(text));
    text.into_iter().for_each(|text| snapshot.replace(*kind, text, Instant::now()));
    handle.into_iter().for_each(|handle| snapshot.note_read(*kind, handle, Instant::now()));
    let mtime = SystemTime::UNIX_EPOCH + Duration::from_secs(snapshot.version);
    let size = snapshot.text.len();
    drop(covers);
    // The kernel ignores attributes that it asked for before it last got some, so a new time may not make it drop the text.
    // After this it ignores our answer too, which is why a new length has to do without.
    if swaps_old_text && size == length {
        _ = kernel.inval_inode(inode, 0, 0);
    }
    Ok(FileAttr { size: size as u64, mtime, ..blank_attributes(inode) })
}

/// A read that needs another short text waits until the readers of the present one have closed it, or have had their time.
/// Returns the reader's own text, if it is in the middle of one that has to be put back.
///
/// `stat` and `status` hold a state, a name and a umask, which must not be old, so a read from their start always needs another.
fn outwait_other_readers(covers: &Covers, inode: INodeNo, handle: u64, reader: i32) -> Option<Arc<[u8]>> {
    let holds = |test: &dyn Fn(&Cover) -> bool| covers.lock().get(&inode.0).is_some_and(test);
    let wait_while = |test: &dyn Fn(&Cover) -> bool| {
        while holds(test) {
            std::thread::sleep(HOLD_POLL);
        }
    };
    let is_being_copied = |cover: &Cover| cover.snapshot.is_being_copied(handle, Instant::now());
    let is_held = |cover: &Cover| match cover.snapshot.is_due(cover.kind, Some(handle), Instant::now()) {
        true => cover.kind.slack_bytes().is_some() && is_being_copied(cover),
        false => matches!(cover.kind, Kind::Stat | Kind::Status | Kind::Io),
    };
    let own_text = covers.lock().get(&inode.0)?.snapshot.replaced_text_of(handle);
    if own_text.is_none() && !holds(&is_held) {
        return None;
    }
    let offset = procfs::read_offset(reader).unwrap_or(0) as usize;
    if offset == 0 {
        wait_while(&is_held);
        return None;
    }
    let own_text =
        own_text.filter(|own| holds(&|cover| offset < own.len().max(cover.snapshot.text.len())))?;
    wait_while(&is_being_copied);
    Some(own_text)
}

fn render(text: Vec<u8>, kind: Kind, meter: Option<&Meter>) -> Vec<u8> {
    let Some((meter, whole)) = meter.zip(meter.and_then(Meter::whole)) else { return text };
    match kind {
        Kind::Pagemap | Kind::Io | Kind::Schedstat => text,
        Kind::Statm => texts::statm(&text, whole),
        Kind::Stat => texts::stat(&text, whole),
        Kind::Status => texts::status(&text, whole, |resident| meter.note_resident(resident, whole)),
        Kind::SmapsRollup => {
            let mut shared = Footprint::default();
            for mapping in meter.shared_footprints().values() {
                shared.evicted += mapping.evicted;
                shared.shared += mapping.shared;
                shared.proportional += mapping.proportional;
            }
            texts::smaps(&text, |_| Uncounted { shared, ..whole })
        }
        Kind::Smaps => {
            let shared = meter.shared_footprints();
            texts::smaps(&text, |addresses| Uncounted {
                private: meter.within(addresses),
                shared: shared.get(&addresses.start).copied().unwrap_or_default(),
            })
        }
    }
}

fn blank_attributes(inode: INodeNo) -> FileAttr {
    match inode {
        INodeNo::ROOT => fresh_attributes(inode, FileType::Directory, 0o555),
        _ => fresh_attributes(inode, FileType::RegularFile, 0o444),
    }
}

impl Filesystem for Server {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        config
            .add_capabilities(InitFlags::FUSE_AUTO_INVAL_DATA)
            .map_err(|_| io::ErrorKind::Unsupported.into())
    }

    fn lookup(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEntry) {
        match name.to_str().and_then(|name| name.parse().ok()) {
            Some(number) => reply.entry(&Duration::ZERO, &blank_attributes(INodeNo(number)), Generation(0)),
            None => reply.error(Errno::ENOENT),
        }
    }

    fn getattr(&self, request: &Request, inode: INodeNo, handle: Option<FileHandle>, reply: ReplyAttr) {
        if inode == INodeNo::ROOT {
            return reply.attr(&Duration::from_secs(u32::MAX.into()), &blank_attributes(inode));
        }
        if let Some(handle) = handle {
            self.covers.lock().entry(inode.0).and_modify(|cover| cover.snapshot.note_waiting(handle.0));
        }
        _ = self.inquiries.send(Inquiry {
            inode,
            thread: request.pid() as i32,
            question: Question::Attributes(handle, reply),
        });
    }

    fn open(&self, request: &Request, inode: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        if flags.acc_mode() != OpenAccMode::O_RDONLY {
            return reply.error(Errno::EACCES);
        }
        let (handle, thread) = (FileHandle(self.opened.fetch_add(1, Relaxed)), request.pid() as i32);
        let kind = self.covers.lock().get(&inode.0).map(|cover| cover.kind);
        match kind {
            Some(Kind::Smaps | Kind::SmapsRollup | Kind::Pagemap | Kind::Io) => {
                _ = self.inquiries.send(Inquiry { inode, thread, question: Question::Open(handle, reply) })
            }
            _ => grant_open(&self.covers, inode, handle, thread, reply),
        }
    }

    fn read(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        match self.covers.lock().get(&inode.0) {
            Some(Cover { kind: Kind::Pagemap, .. }) => {
                _ = self.inquiries.send(Inquiry {
                    inode,
                    thread: 0,
                    question: Question::PartOfPagemap { offset, size, reply },
                })
            }
            Some(cover) => reply.data(sk_fuse::part_of(&cover.snapshot.text, offset, size)),
            None => reply.error(Errno::ESRCH),
        }
    }

    fn release(
        &self,
        _: &Request,
        inode: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.covers.lock().entry(inode.0).and_modify(|cover| cover.snapshot.close(cover.kind, handle.0));
        reply.ok();
    }
}
