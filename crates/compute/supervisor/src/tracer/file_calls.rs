//! Calls on the rack's files of which FUSE hears too little, so that we must tell the file client, or refuse them.
//!
//! Telling it may take as long as the storage nodes do. So that is an [errand](super::errands), and the caller stays stopped
//! at the entry to its call, or at its exit.

use std::collections::{BTreeSet, HashSet};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::sync::Arc;

use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, Statx, StatxFlags, fstatfs, open, openat, statx};
use sk_sys::maps::Maps;
use sk_sys::ptrace::{Stop, Tracee};
use sk_sys::rack_files;

use super::errands::{Errands, Verdict};
use super::tracees::Tracees;
use crate::call::{Call, LayoutCall, Map};
use crate::filter::own::has_own_filter;
use crate::procfs;
use crate::thread_memory::ThreadMemory;
use crate::working_folder::WorkingFolder;

const WHOLE_SPACE: Range<u64> = 0..u64::MAX;

pub struct FileCalls {
    /// The job's `/rack`, opened with `O_PATH`.
    top: Arc<OwnedFd>,
    device: (u32, u32),
    /// The files that the job has ever mapped in a way that lets it store to them.
    mapped_files: HashSet<u64>,
}

enum Request {
    SaveAll,
    NoteMapping {
        inode: u64,
        bytes: Range<u64>,
        is_writable: bool,
    },
    /// A mapping of this file is about to end. The kernel would write its stores back, but not wait until they are saved.
    SaveStores {
        inode: u64,
    },
    /// A fenced node never answers it.
    Space,
    Correct(Box<WorkingFolder>),
}

/// Its file system is not asked.
fn identify(path: &Path) -> io::Result<Statx> {
    Ok(statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::INO | StatxFlags::TYPE)?)
}

impl FileCalls {
    /// The job's first process has yet to run its program.
    pub fn new(first: i32) -> io::Result<Self> {
        let top = File::from(open(
            format!("/proc/{first}/root/rack"),
            OFlags::PATH | OFlags::CLOEXEC,
            Mode::empty(),
        )?);
        let found = identify(&procfs::own_path(&top))?;
        Ok(Self {
            top: Arc::new(top.into()),
            device: (found.stx_dev_major, found.stx_dev_minor),
            mapped_files: HashSet::new(),
        })
    }

    /// For every trapped call.
    pub fn judge(
        &mut self,
        errands: &mut Errands,
        tracees: &Tracees,
        tracee: Tracee,
        call: &Call,
    ) -> io::Result<Verdict> {
        Ok(match self.consult(errands, tracees, tracee, call)? {
            // The kernel's would wait for every file system of the node, and the job can write to none of the others.
            Verdict::Allow if matches!(call, Call::Sync(None)) => Verdict::Done,
            verdict => verdict,
        })
    }

    fn consult(
        &mut self,
        errands: &mut Errands,
        tracees: &Tracees,
        tracee: Tracee,
        call: &Call,
    ) -> io::Result<Verdict> {
        if let Some(verdict) = errands.outcome(tracee, Stop::Trapped) {
            return Ok(verdict);
        }
        let request = match call {
            Call::Sync(None) => Some(Request::SaveAll),
            Call::Sync(Some(descriptor)) => self.inode(tracee, *descriptor).map(|_| Request::SaveAll),
            Call::Layout(LayoutCall::Map(map)) => {
                let inode = self.stored_to_through(tracee, map);
                let bytes = map.offset..map.offset.saturating_add(map.length);
                inode.map(|inode| Request::NoteMapping { inode, bytes, is_writable: map.is_writable() })
            }
            Call::Layout(LayoutCall::Remap(remap))
                if remap.new_length > remap.from.end - remap.from.start =>
            {
                let grown = self
                    .mapped_within(tracee, Some(remap.from.start..remap.from.start.saturating_add(1)))
                    .pop_first();
                grown.map(|inode| Request::NoteMapping { inode, bytes: 0..u64::MAX, is_writable: false })
            }
            Call::NameWorkingFolder => self
                .working_folder(tracee)
                .filter(|folder| !folder.is_surely_in_place())
                .map(|folder| Request::Correct(folder.into())),
            // Other programs make a `statfs` for us: see `opens`.
            Call::Open { flags } if flags & libc::O_PATH == 0 => None,
            Call::Open { .. } | Call::OpenHow(_) => has_own_filter(tracee.0)?.then_some(Request::Space),
            _ => None,
        };
        let mut requests = self.saves_within(tracee, unmapped_by(tracees, tracee, call));
        if let Some(Request::NoteMapping { inode, .. }) = request {
            self.mapped_files.insert(inode);
        }
        requests.extend(request);
        Ok(self.begin(errands, tracee, Stop::Trapped, requests))
    }

    /// The rack's file to which the thread could store through this new mapping, now or after an `mprotect`.
    pub fn stored_to_through(&self, tracee: Tracee, map: &Map) -> Option<u64> {
        (map.is_shared() && !map.has(libc::MAP_ANONYMOUS)).then_some(())?;
        let can_write = |_: &u64| {
            procfs::descriptor_flags(tracee.0, map.descriptor).is_some_and(|it| it & libc::O_RDWR != 0)
        };
        self.inode(tracee, map.descriptor).filter(can_write)
    }

    /// Returns true if the thread is to stay at its exit for now, since that will end its process's mappings.
    pub fn delays_exit(&self, errands: &mut Errands, tracees: &Tracees, tracee: Tracee) -> bool {
        if errands.outcome(tracee, Stop::Exiting).is_some() {
            return false;
        }
        let mut others = tracees.space_of(tracee).users.iter().filter(|&&user| user != tracee);
        let is_last = !self.mapped_files.is_empty() && others.all(|&user| tracees.task(user).is_exiting());
        let requests = self.saves_within(tracee, is_last.then_some(WHOLE_SPACE));
        matches!(self.begin(errands, tracee, Stop::Exiting, requests), Verdict::Wait)
    }

    fn saves_within(&self, tracee: Tracee, ranges: impl IntoIterator<Item = Range<u64>>) -> Vec<Request> {
        self.mapped_within(tracee, ranges).into_iter().map(|inode| Request::SaveStores { inode }).collect()
    }

    /// The files to which the thread could store at these addresses.
    fn mapped_within(&self, tracee: Tracee, ranges: impl IntoIterator<Item = Range<u64>>) -> BTreeSet<u64> {
        let mut ranges = ranges.into_iter().peekable();
        if self.mapped_files.is_empty() || ranges.peek().is_none() {
            return BTreeSet::new();
        }
        // It fails only if the thread is gone.
        let Ok(maps) = Maps::open(tracee.0) else { return BTreeSet::new() };
        let device = rustix::fs::makedev(self.device.0, self.device.1);
        ranges
            .flat_map(|range| maps.shared_within(&range).unwrap_or_default())
            .filter(|mapping| mapping.device == device && self.mapped_files.contains(&mapping.inode))
            .map(|mapping| mapping.inode)
            .collect()
    }

    fn begin(&self, errands: &mut Errands, tracee: Tracee, stop: Stop, requests: Vec<Request>) -> Verdict {
        if requests.is_empty() {
            return Verdict::Allow;
        }
        let top = self.top.clone();
        errands.begin(tracee, stop, move || {
            requests.into_iter().try_for_each(|request| request.make(&top, tracee))
        })
    }

    /// FUSE tells an append from another write only by its descriptor's `O_APPEND`. So a write whose own flags say the
    /// opposite would be put in the wrong place, over other nodes' bytes.
    pub fn would_be_misplaced(&self, tracee: Tracee, descriptor: i32, write_flags: i32) -> bool {
        let appends = write_flags & libc::RWF_APPEND != 0;
        (appends || write_flags & libc::RWF_NOAPPEND != 0)
            && self.inode(tracee, descriptor).is_some()
            && procfs::descriptor_flags(tracee.0, descriptor)
                .is_some_and(|it| (it & libc::O_APPEND != 0) != appends)
    }

    /// The same for an `io_submit`, which has its writes' flags in memory: `struct iocb` in linux/aio_abi.h.
    pub fn would_misplace_any(&self, thread: &ThreadMemory, pointers: u64, count: u64) -> bool {
        const WRITES: [u16; 2] = [1, 8];
        let read = |index: u64| {
            let [address] = thread.read_words(pointers.checked_add(8 * index)?).ok()?;
            thread.read_words(address).ok()
        };
        (0..count.min(i32::MAX as u64)).map_while(read).any(|[_, key_and_flags, command_and_file]| {
            WRITES.contains(&(command_and_file as u16))
                && self.would_be_misplaced(
                    thread.tracee,
                    (command_and_file >> 32) as i32,
                    (key_and_flags >> 32) as i32,
                )
        })
    }

    /// FUSE hears nothing of a directory's `flock`, which would hold on this node alone. Gives the `ioctl` to make instead.
    pub fn command_for_flock(&self, tracee: Tracee, descriptor: i32, operation: i32) -> Option<u32> {
        let kind = FileType::from_raw_mode(self.find(tracee, descriptor)?.stx_mode.into());
        rack_files::flock_command(operation).filter(|_| kind.is_dir())
    }

    /// Gives `None` unless it is one of the rack's shared folders.
    pub fn working_folder(&self, tracee: Tracee) -> Option<WorkingFolder> {
        let identity = self.find_at(format!("/proc/{}/cwd", tracee.0).as_ref())?;
        Some(WorkingFolder { thread: tracee.0, identity })
    }

    pub fn inode(&self, tracee: Tracee, descriptor: i32) -> Option<u64> {
        self.find(tracee, descriptor).map(|found| found.stx_ino)
    }

    /// Gives `None` unless the descriptor is for one of the rack's shared files.
    fn find(&self, tracee: Tracee, descriptor: i32) -> Option<Statx> {
        self.find_at(&procfs::descriptor_path(tracee.0, descriptor))
    }

    fn find_at(&self, link: &Path) -> Option<Statx> {
        let found = identify(link).ok()?;
        ((found.stx_dev_major, found.stx_dev_minor) == self.device).then_some(found)
    }
}

/// The addresses whose mappings the call would end.
fn unmapped_by(tracees: &Tracees, tracee: Tracee, call: &Call) -> impl Iterator<Item = Range<u64>> {
    let is_own = |user: &Tracee| tracees.task(*user).process == tracees.task(tracee).process;
    let ranges = match call {
        Call::Layout(LayoutCall::Unmap(range)) => [Some(range.clone()), None],
        Call::Layout(LayoutCall::Map(map)) => [map.replaces(), None],
        Call::Layout(LayoutCall::Remap(remap)) => {
            [Some(remap.kept().end..remap.from.end).filter(|cut| !cut.is_empty()), remap.onto.clone()]
        }
        // The child of a `vfork` leaves the space to its parent.
        Call::ExitGroup | Call::Execute { .. } if tracees.space_of(tracee).users.iter().all(is_own) => {
            [Some(WHOLE_SPACE), None]
        }
        _ => [None, None],
    };
    ranges.into_iter().flatten()
}

impl Request {
    fn make(self, top: &OwnedFd, tracee: Tracee) -> io::Result<()> {
        let open = || openat(top, ".", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty());
        match self {
            Self::SaveAll => rack_files::save_all(open()?.as_fd(), tracee.0),
            Self::NoteMapping { inode, bytes, is_writable } => {
                rack_files::note_mapping(open()?.as_fd(), inode, tracee.0, bytes, is_writable)
            }
            Self::SaveStores { inode } => {
                // Such a call cannot report a loss. The file client fails the job instead.
                _ = open().map(|directory| rack_files::save_stores(directory.as_fd(), inode));
                Ok(())
            }
            Self::Correct(folder) => folder.correct(open),
            Self::Space => Ok(fstatfs(top).map(drop)?),
        }
    }
}
