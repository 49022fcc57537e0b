//! Calls on the rack's files of which FUSE hears too little, so that we must tell the file client, or refuse them.
//!
//! Telling it may take as long as the storage nodes do. So another thread waits for that, and the caller stays stopped
//! at the entry to its call.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, Statx, StatxFlags, fstatfs, open, openat, statx};
use sk_sys::ptrace::Tracee;
use sk_sys::rack_files;

use crate::call::{Call, LayoutCall};
use crate::procfs;
use crate::thread_memory::ThreadMemory;

const LOOK_INTERVAL: Duration = Duration::from_millis(1);

pub struct FileCalls {
    /// The job's `/rack`, opened with `O_PATH`.
    top: Arc<OwnedFd>,
    device: (u32, u32),
    under_way: HashMap<Tracee, Receiver<io::Result<()>>>,
    /// Kept while the call is handled afresh, which may be several times.
    outcomes: HashMap<Tracee, Verdict>,
}

#[derive(Clone, Copy)]
pub enum Verdict {
    Allow,
    /// The call returns 0 without being made.
    Done,
    Refuse(i32),
    /// The thread stays stopped until [`FileCalls::take_ended`] gives it.
    Wait,
}

enum Request {
    SaveAll,
    NoteMapping {
        inode: u64,
        is_writable: bool,
    },
    /// A fenced node never answers it.
    Space,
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
        let (under_way, outcomes) = Default::default();
        Ok(Self {
            top: Arc::new(top.into()),
            device: (found.stx_dev_major, found.stx_dev_minor),
            under_way,
            outcomes,
        })
    }

    pub fn next_look(&self) -> Option<Instant> {
        (!self.under_way.is_empty()).then(|| Instant::now() + LOOK_INTERVAL)
    }

    /// For every trapped call.
    pub fn judge(&mut self, tracee: Tracee, call: &Call) -> io::Result<Verdict> {
        Ok(match self.consult(tracee, call)? {
            // The kernel's would wait for every file system of the node, and the job can write to none of the others.
            Verdict::Allow if matches!(call, Call::Sync(None)) => Verdict::Done,
            verdict => verdict,
        })
    }

    fn consult(&mut self, tracee: Tracee, call: &Call) -> io::Result<Verdict> {
        if let Some(&verdict) = self.outcomes.get(&tracee) {
            return Ok(verdict);
        }
        let request = match call {
            Call::Sync(None) => Some(Request::SaveAll),
            Call::Sync(Some(descriptor)) => self.inode(tracee, *descriptor).map(|_| Request::SaveAll),
            Call::Layout(LayoutCall::Map(map)) if map.is_shared() && !map.has(libc::MAP_ANONYMOUS) => {
                let can_write = |_: &u64| {
                    procfs::descriptor_flags(tracee.0, map.descriptor)
                        .is_some_and(|it| it & libc::O_RDWR != 0)
                };
                let inode = self.inode(tracee, map.descriptor).filter(can_write);
                inode.map(|inode| Request::NoteMapping { inode, is_writable: map.is_writable() })
            }
            // Other programs make a `statfs` for us: see `opens`.
            Call::Open { flags } if flags & libc::O_PATH == 0 => None,
            Call::Open { .. } | Call::OpenHow(_) => {
                procfs::has_own_filter(tracee.0)?.then_some(Request::Space)
            }
            _ => None,
        };
        Ok(request.map_or(Verdict::Allow, |request| self.begin(tracee, request)))
    }

    fn begin(&mut self, tracee: Tracee, request: Request) -> Verdict {
        let ((tell, outcome), top) = (mpsc::channel(), self.top.clone());
        let work = move || tell.send(request.make(&top));
        if std::thread::Builder::new().name("file-call".into()).spawn(work).is_err() {
            return Verdict::Refuse(libc::ENOMEM);
        }
        let Ok(outcome) = outcome.recv_timeout(LOOK_INTERVAL) else {
            self.under_way.insert(tracee, outcome);
            return Verdict::Wait;
        };
        *self.outcomes.entry(tracee).or_insert(Verdict::of(outcome))
    }

    /// The threads whose calls are to be handled afresh.
    pub fn take_ended(&mut self) -> Vec<Tracee> {
        let mut ended = Vec::new();
        self.under_way.retain(|&tracee, outcome| {
            let verdict = match outcome.try_recv() {
                Err(TryRecvError::Empty) => return true,
                Err(TryRecvError::Disconnected) => Verdict::Refuse(libc::EIO),
                Ok(outcome) => Verdict::of(outcome),
            };
            self.outcomes.insert(tracee, verdict);
            ended.push(tracee);
            false
        });
        ended
    }

    /// The thread has left the entry to its call, or is gone.
    pub fn forget(&mut self, tracee: Tracee) {
        self.under_way.remove(&tracee);
        self.outcomes.remove(&tracee);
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

    fn inode(&self, tracee: Tracee, descriptor: i32) -> Option<u64> {
        self.find(tracee, descriptor).map(|found| found.stx_ino)
    }

    /// Gives `None` unless the descriptor is for one of the rack's shared files.
    fn find(&self, tracee: Tracee, descriptor: i32) -> Option<Statx> {
        let found = identify(&procfs::descriptor_path(tracee.0, descriptor)).ok()?;
        ((found.stx_dev_major, found.stx_dev_minor) == self.device).then_some(found)
    }
}

impl Verdict {
    fn of(outcome: io::Result<()>) -> Self {
        outcome.map_or_else(|error| Self::Refuse(error.raw_os_error().unwrap_or(libc::EIO)), |()| Self::Allow)
    }
}

impl Request {
    fn make(self, top: &OwnedFd) -> io::Result<()> {
        let open = || openat(top, ".", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty());
        match self {
            Self::SaveAll => rack_files::save_all(open()?.as_fd()),
            Self::NoteMapping { inode, is_writable } => {
                rack_files::note_mapping(open()?.as_fd(), inode, is_writable)
            }
            Self::Space => Ok(fstatfs(top).map(drop)?),
        }
    }
}
