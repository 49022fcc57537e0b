//! Descriptors, and the open files that they share.

use std::cmp::Ordering;
use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io;
use std::mem::MaybeUninit;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use libc::{O_ASYNC, O_CLOEXEC, O_DIRECT, O_PATH};
use nix::fcntl::{FcntlArg, fcntl};
use rustix::event::PollFlags;
use rustix::fs::{FlockOperation, RawDir, SeekFrom, flock};
use sk_manifest::{Descriptor, FileIndex, FileKind, Inode, InodeIndex, LockKind, OpenFile, Volume, Watch};
use sk_sys::ptrace::Tracee;

use super::inodes::Inodes;
use super::locks::{self, RackLocks};
use super::sockets::{Sockets, is_ready};
use super::{Result, events, lasting, not_now};
use crate::batch::Caller;
use crate::identity::Identity;
use crate::job::Job;
use crate::procfs::{self, Fields};
use crate::tracer::spent_edges;

/// In any file system, a listing that is continued from here is over.
const END_OF_FOLDER: u64 = i64::MAX as u64;
/// The kernel walks a whole epoll set for each comparison with one of its entries, and the job is frozen meanwhile.
const WATCHES_MAX: usize = 4096;

pub struct Files<'a> {
    pub inodes: Inodes<'a>,
    sockets: Sockets,
    job: &'a Job,
    rack_locks: RackLocks,
    all: Vec<OpenFile>,
    /// One descriptor for each open file, in the order that `kcmp` gives the files.
    holders: Vec<Holder>,
    /// Those of them through which a regular file could have been mapped.
    mappable: HashMap<InodeIndex, Vec<Holder>>,
    /// The files that we have made up for mappings, by their inodes and whether they are writable.
    mapped: HashMap<(InodeIndex, bool), FileIndex>,
    /// Those of them that are in `/tmp` or `/dev/shm`, each with a link that leads to it.
    lockable: Vec<(FileIndex, PathBuf)>,
    /// The locks that descriptors have shown.
    seen_locks: Vec<(FileIndex, LockKind)>,
}

#[derive(Clone, Copy)]
pub struct Holder {
    pub process: Tracee,
    pub number: i32,
    pub file: FileIndex,
}

impl<'a> Files<'a> {
    pub fn new(job: &'a Job, any_process: Tracee) -> io::Result<Self> {
        let (sockets, all, holders, mappable, mapped, lockable, seen_locks) = Default::default();
        Ok(Self {
            inodes: Inodes::new(job, any_process)?,
            sockets,
            job,
            rack_locks: RackLocks::default(),
            all,
            holders,
            mappable,
            mapped,
            lockable,
            seen_locks,
        })
    }

    pub fn descriptors_of(&mut self, process: Tracee) -> Result<Vec<Descriptor>> {
        let mut descriptors = Vec::new();
        for entry in std::fs::read_dir(format!("/proc/{}/fd", process.0))? {
            let number = procfs::number(&entry?.file_name().to_string_lossy(), 10)? as i32;
            let details = Fields::of(process.0, &format!("fdinfo/{number}"))?;
            let flags = details.number("flags:", 8)? as i32;
            let file =
                match self.search(|other| other.process.compare_files(other.number, process, number))? {
                    Ok(place) => self.holders[place].file,
                    Err(place) => {
                        let kind = self.kind_of(process, number, flags, &details)?;
                        let file = self.add(flags & !O_CLOEXEC, kind);
                        self.all[file.0].identity = self.identity_of(file, process, number)?;
                        self.all[file.0].next_offset = self.next_offset_of(file, process, number)?;
                        self.holders.insert(place, Holder { process, number, file });
                        self.note_if_mappable(self.holders[place]);
                        file
                    }
                };
            let locks = match self.inode_of(file).map(|inode| &self.inodes.all[inode.0]) {
                Some(Inode::Stored { volume: Volume::Rack, .. }) => locks::listed_in(&details)
                    .and_then(|_| self.rack_locks.take(self.job, process, number, file))?,
                // The original and its copy could not both have the lock, and a dead node's lock is soon another's.
                Some(Inode::Local { path, .. })
                    if self.job.site_folders.borrow().contain(path)
                        && details.all("lock:").next().is_some() =>
                {
                    return not_now(format!("holds a lock on {path:?}"));
                }
                _ => locks::listed_in(&details)?,
            };
            self.seen_locks.extend(locks.iter().map(|lock| (file, lock.kind)));
            descriptors.push(Descriptor {
                number,
                file,
                closes_on_exec: flags & O_CLOEXEC != 0,
                locks,
                killed_group: None,
            });
        }
        Ok(descriptors)
    }

    /// Call it after [`Self::descriptors_of`], with a thread of that process.
    pub fn ask_for_peers(&mut self, caller: &mut Caller) -> io::Result<()> {
        self.sockets.ask_for_peers(caller, &self.job.resumed.borrow(), &mut self.all)
    }

    pub fn for_mapping(&mut self, link: &Path, may_write: bool) -> Result<FileIndex> {
        let inode = self.inodes.describe(link)?;
        if let (Inode::Stored { volume: Volume::Rack, path, .. }, true) =
            (&self.inodes.all[inode.0], may_write)
        {
            return lasting(format!("has mapped {path:?} for writing"));
        }
        if !self.mapped.contains_key(&(inode, may_write)) {
            let site_folders = self.job.site_folders.borrow();
            if let Inode::Local { path, .. } = &self.inodes.all[inode.0]
                && site_folders.contain(path)
                && site_folders.may_be_locked(link)?
            {
                return not_now(format!("has mapped {path:?}, and may hold a lock on it"));
            }
            let flags = if may_write { libc::O_RDWR } else { libc::O_RDONLY };
            let file = self.add(flags, FileKind::Inode { inode, offset: 0 });
            self.mapped.insert((inode, may_write), file);
            if let Inode::Stored { volume: Volume::Tmp | Volume::SharedMemory, .. } = self.inodes.all[inode.0]
            {
                self.lockable.push((file, link.into()));
            }
        }
        Ok(self.mapped[&(inode, may_write)])
    }

    /// Gives another open file that is like this one.
    pub fn reopened(&mut self, file: FileIndex) -> FileIndex {
        self.add(self.all[file.0].flags, self.all[file.0].kind.clone())
    }

    fn note_if_mappable(&mut self, holder: Holder) {
        if let Some(inode) = self.inode_of(holder.file)
            && let Inode::Stored { .. } | Inode::Local { fingerprint: Some(_), .. } = self.inodes.all[inode.0]
            && self.all[holder.file.0].flags & (O_PATH | libc::O_WRONLY) == 0
        {
            self.mappable.entry(inode).or_default().push(holder);
        }
    }

    /// The open files that a result of [`Self::for_mapping`] may stand for.
    pub fn holders_like(&self, made_up: FileIndex) -> Vec<Holder> {
        self.inode_of(made_up).and_then(|inode| self.mappable.get(&inode)).cloned().unwrap_or_default()
    }

    /// Adds what leads from one open file to another. `in_mappings` has the files that mappings still name.
    pub fn finish(mut self, in_mappings: &HashSet<FileIndex>) -> Result<(Vec<Inode>, Vec<OpenFile>)> {
        self.holders.iter().try_for_each(|holder| self.refuse_if_awaiting_a_writer(holder))?;
        self.rack_locks.finish()?;
        // A descriptor's lock would hide one that only a mapping keeps.
        let is_mapped = |inode| {
            self.inodes
                .aliases(inode)
                .any(|it| [false, true].iter().any(|&may_write| self.mapped.contains_key(&(it, may_write))))
        };
        let mut of_open_files = self.seen_locks.iter().filter(|(_, kind)| *kind != LockKind::OfProcess);
        if of_open_files.any(|&(holder, _)| self.inode_of(holder).is_some_and(is_mapped)) {
            return not_now("it has a lock on a file that it has both open and mapped");
        }
        std::mem::take(&mut self.lockable)
            .iter()
            .filter(|(file, _)| in_mappings.contains(file))
            .try_for_each(|(file, link)| self.find_lock_of_mapping(*file, link))?;
        self.sockets.pair(&mut self.all)?;
        self.sockets.add_unread_bytes(&mut self.all)?;
        // Only now has all that the connections had sent arrived, and made its events.
        for epoll in self.holders.clone() {
            if let FileKind::Epoll { .. } = self.all[epoll.file.0].kind {
                self.all[epoll.file.0].kind = FileKind::Epoll { watches: self.watches_of(epoll)? };
            }
        }
        Ok((self.inodes.all, self.all))
    }

    fn add(&mut self, flags: i32, kind: FileKind) -> FileIndex {
        self.all.push(OpenFile { flags, kind, flock_of_mapping: None, identity: None, next_offset: None });
        FileIndex(self.all.len() - 1)
    }

    /// Gives nothing for a file whose inode keeps its number anyway.
    fn identity_of(&self, file: FileIndex, process: Tracee, number: i32) -> io::Result<Option<[u64; 2]>> {
        let inode = self.inode_of(file).map(|inode| &self.inodes.all[inode.0]);
        let is_pipe = matches!(inode, Some(Inode::Stream(_) | Inode::Pipe { name: None, .. }));
        if !is_pipe && !matches!(self.all[file.0].kind, FileKind::Socket(_)) {
            return Ok(None);
        }
        let found = Identity::of(procfs::descriptor_path(process.0, number))?;
        // A FIFO that has been removed becomes a plain pipe.
        let is_fifo = std::fs::read_link(procfs::descriptor_path(process.0, number))?.is_absolute();
        Ok((!is_fifo).then(|| self.job.resumed.borrow().shown_identity([found.device, found.number])))
    }

    /// It does not go by `O_NONBLOCK`, which the program may have cleared.
    fn next_offset_of(&self, file: FileIndex, process: Tracee, number: i32) -> io::Result<Option<u64>> {
        match self.inode_of(file).map(|inode| &self.inodes.all[inode.0]) {
            Some(Inode::Stored { volume: Volume::Rack, is_folder: false, .. })
                if self.all[file.0].flags & (O_ASYNC | libc::O_APPEND) == O_ASYNC =>
            {
                sk_sys::rack_files::next_offset(std::os::fd::AsFd::as_fd(&process.descriptor(number)?))
            }
            _ => Ok(None),
        }
    }

    fn inode_of(&self, file: FileIndex) -> Option<InodeIndex> {
        if let FileKind::Inode { inode, .. } = self.all[file.0].kind { Some(inode) } else { None }
    }

    /// A FIFO's reader sees no end before its first writer has come and gone. A rebuilt one has had a writer of ours.
    fn refuse_if_awaiting_a_writer(&self, reader: &Holder) -> Result<()> {
        let inode = self.inode_of(reader.file);
        let is_fifo =
            inode.is_some_and(|it| matches!(self.inodes.all[it.0], Inode::Pipe { name: Some(_), .. }));
        let writes = |it: &Holder| {
            self.inode_of(it.file) == inode && self.all[it.file.0].flags & libc::O_ACCMODE != libc::O_RDONLY
        };
        if !is_fifo
            || self.holders.iter().any(writes)
            || is_ready(&reader.process.descriptor(reader.number)?, PollFlags::HUP)?
        {
            return Ok(());
        }
        not_now("it has a FIFO that awaits its first writer")
    }

    /// A lock outlasts its descriptor while the file stays mapped, as a JVM's does. Then only trying to take it shows it.
    fn find_lock_of_mapping(&mut self, file: FileIndex, link: &Path) -> Result<()> {
        let has_it =
            |other: &OpenFile| other.flock_of_mapping.is_some() && other.kind == self.all[file.0].kind;
        if self.all.iter().any(has_it) {
            return Ok(());
        }
        let probe = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(link)?;
        let mut range =
            libc::flock { l_type: libc::F_WRLCK as i16, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
        fcntl(&probe, FcntlArg::F_OFD_GETLK(&mut range)).map_err(io::Error::from)?;
        if range.l_pid == -1 {
            return lasting("it has a lock on part of a file, which only a mapping keeps open");
        }
        let is_refused = |operation| flock(&probe, operation).is_err();
        if is_refused(FlockOperation::NonBlockingLockExclusive) {
            let is_exclusive = is_refused(FlockOperation::NonBlockingLockShared);
            self.all[file.0].flock_of_mapping =
                Some(if is_exclusive { libc::LOCK_EX } else { libc::LOCK_SH });
        }
        Ok(())
    }

    fn search(&self, compare: impl Fn(&Holder) -> io::Result<Ordering>) -> io::Result<Result<usize, usize>> {
        let mut failure = None;
        let found = self.holders.binary_search_by(|holder| {
            compare(holder).map_err(|error| failure = Some(error)).unwrap_or(Ordering::Equal)
        });
        failure.map_or(Ok(found), Err)
    }

    fn kind_of(&mut self, process: Tracee, number: i32, flags: i32, details: &Fields) -> Result<FileKind> {
        let link = procfs::descriptor_path(process.0, number);
        if let Some(kind) = std::fs::read_link(&link)?.to_str().and_then(|it| it.strip_prefix("anon_inode:"))
        {
            return events::describe(process, number, kind, details);
        }
        let found = Identity::of(&link)?;
        // A socket may be a tripwire, which shows only later.
        let refused_flags = if found.kind.is_socket() { O_DIRECT } else { O_ASYNC | O_DIRECT };
        if flags & refused_flags != 0 && !found.kind.is_file() {
            return lasting("has a pipe or a socket with O_ASYNC or O_DIRECT");
        }
        if found.kind.is_socket() && flags & O_PATH == 0 {
            let index = FileIndex(self.all.len());
            return self
                .sockets
                .describe(process, number, found.number, index, &self.inodes)
                .map(FileKind::Socket);
        }
        let (inode, mut offset) = (self.inodes.describe(&link)?, details.number("pos:", 10)?);
        // The place that a listing or a generated text has reached means nothing on another node, unless it is the end.
        if found.kind.is_dir() && offset != 0 {
            if !is_listed_to_the_end(process, number, offset)? {
                return not_now("is in the middle of listing a folder");
            }
            offset = END_OF_FOLDER;
        }
        match &self.inodes.all[inode.0] {
            Inode::Local { path, fingerprint: None, .. } if found.kind.is_file() && offset != 0 => {
                not_now(format!("is reading {path:?}"))
            }
            _ => Ok(FileKind::Inode { inode, offset }),
        }
    }

    fn watches_of(&self, epoll: Holder) -> Result<Vec<Watch>> {
        let (mut watches, mut counts) = (Vec::new(), HashMap::new());
        let fields = Fields::of(epoll.process.0, &format!("fdinfo/{}", epoll.number))?;
        if fields.all("tfd:").count() > WATCHES_MAX {
            return lasting(format!("it has an epoll set with over {WATCHES_MAX} entries"));
        }
        for line in fields.all("tfd:") {
            let word =
                |place, radix| procfs::number(line.split_ascii_whitespace().nth(place).unwrap_or(""), radix);
            let number = word(0, 10)? as i32;
            let entry =
                [epoll.number, number, *counts.entry(number).and_modify(|count| *count += 1).or_insert(0)];
            let Ok(place) =
                self.search(|it| it.process.compare_with_watched(it.number, epoll.process, entry))?
            else {
                return not_now("it has an epoll set with a file that has no descriptor");
            };
            // The kernel gives every entry this event, and takes it away only from a one-shot entry that has fired.
            let can_hang_up = matches!(
                self.all[self.holders[place].file.0].kind,
                FileKind::Inode { .. } | FileKind::Socket(_)
            );
            if can_hang_up && word(2, 16)? & libc::EPOLLHUP as u64 == 0 {
                return not_now("it has a one-shot epoll entry that has fired, and has yet to be set again");
            }
            let watch = Watch {
                number,
                file: self.holders[place].file,
                events: word(2, 16)? as u32,
                data: word(4, 16)?,
                reported: 0,
            };
            let [file, set] = [self.holders[place], epoll].map(|it| (it.process, it.number));
            let reported = spent_edges::reported(&watch, &self.all, &self.inodes.all, file, set)?;
            watches.push(Watch { reported, ..watch });
        }
        Ok(watches)
    }
}

fn is_listed_to_the_end(process: Tracee, number: i32, offset: u64) -> io::Result<bool> {
    let (folder, mut buffer) = (process.descriptor(number)?, [MaybeUninit::uninit(); 512]);
    let is_over = RawDir::new(&folder, &mut buffer).next().is_none();
    rustix::fs::seek(&folder, SeekFrom::Start(offset))?;
    Ok(is_over)
}
