//! An open file, and the table of handles.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use fuser::OpenAccMode;
use parking_lot::{Mutex, RwLock};
use sk_fuse::ReadPattern;
use sk_protocol::storage::{FileKind, Lock, LockFamily, LockMode};
use sk_storage_client::Hold;
use tokio::sync::watch;

use crate::callers::jobs::{Effect, JobRecord};
use crate::inode::{Inode, Sharing, State};

pub struct OpenFile {
    pub id: u64,
    pub inode: Arc<Inode>,
    pub access: OpenAccMode,
    /// Losses after this many are this handle's to report.
    pub losses_at_open: u64,
    pub read_pattern: Mutex<ReadPattern>,
    job: OnceLock<Weak<JobRecord>>,
    pub opening_thread: OnceLock<u32>,
    /// It has had `O_APPEND`.
    appends: AtomicBool,
    /// The thread and the end of its last write request.
    pub last_write: Mutex<Option<(u32, u64)>>,
    /// With `O_SYNC`, a thread and the offset of its first write request through the cache since it last synced.
    unsynced_from: Mutex<Option<(u32, u64)>>,
    pub has_locked_byte_0: AtomicBool,
    /// A supervisor has asked for its locks, and its job has not locked or closed it since.
    pub are_locks_described: AtomicBool,
    /// It is the standard output or error of a job, or of a step's task.
    pub is_output: AtomicBool,
    /// For an output file that has been opened with `SEQUENTIAL_OUTPUT_FLAGS`: where its next write must begin.
    pub next_offset: Mutex<Option<u64>>,
    size_at_open: u64,
    /// One of this process's threads has opened it, and will tell nobody what it reads.
    pub is_ours: AtomicBool,
    pub reads: watch::Sender<Reads>,
    _hold: Hold,
}

#[derive(Clone, Copy, Default)]
pub struct Reads {
    pub begun: u64,
    pub answered: u64,
}

impl OpenFile {
    pub fn new(id: u64, inode: Arc<Inode>, access: OpenAccMode, hold: Hold) -> Self {
        let losses_at_open = match inode.sharing {
            Sharing::Shared => inode.state.lock().losses.count(),
            Sharing::Scratch(_) => 0,
        };
        let size_at_open = inode.state.lock().size();
        let (
            read_pattern,
            job,
            appends,
            last_write,
            has_locked_byte_0,
            are_locks_described,
            is_output,
            reads,
        ) = Default::default();
        Self {
            id,
            inode,
            access,
            losses_at_open,
            read_pattern,
            job,
            appends,
            last_write,
            has_locked_byte_0,
            are_locks_described,
            is_output,
            reads,
            is_ours: false.into(),
            next_offset: Mutex::default(),
            unsynced_from: Mutex::default(),
            size_at_open,
            opening_thread: OnceLock::new(),
            _hold: hold,
        }
    }

    pub fn note_unsynced_write(&self, thread: u32, offset: u64) {
        let mut first = self.unsynced_from.lock();
        if first.is_none_or(|(earlier, _)| earlier != thread) {
            *first = Some((thread, offset));
        }
    }

    /// Where the bytes begin that the thread's sync is for. If another thread has written meanwhile, it may be later or unknown.
    pub fn take_unsynced_offset(&self, thread: u32) -> Option<u64> {
        self.unsynced_from.lock().take_if(|(writer, _)| *writer == thread).map(|(_, offset)| offset)
    }

    /// Whether a seek to the file's end can have given this offset, at some time since the open.
    pub fn may_have_ended_at(&self, offset: u64) -> bool {
        (self.size_at_open..=self.inode.state.lock().size()).contains(&offset)
    }

    /// The first job to use it. A job's output is opened before the job is known.
    pub fn job(&self) -> Option<Arc<JobRecord>> {
        self.job.get()?.upgrade()
    }

    pub fn note_user(&self, job: Option<&Arc<JobRecord>>) {
        let Some(job) = job.filter(|_| self.job.get().is_none()) else { return };
        let mut state = self.inode.state.lock();
        if self.job.set(Arc::downgrade(job)).is_ok() {
            state.owner = job.owner;
            if self.is_mappable() {
                state.losses.add_mappable_handle(job, self.inode.id);
            }
        }
    }

    /// The kernel's own name for its owner is an address, which it uses again before we hear that the file was closed.
    pub fn flock(&self, mode: LockMode, pid: u32) -> Lock {
        Lock { family: LockFamily::Flock, owner: self.id, pid, mode, first: 0, last: u64::MAX }
    }

    /// Says whether that is news.
    pub fn note_appending(&self) -> bool {
        let is_new = self.access != OpenAccMode::O_RDONLY && !self.appends.swap(true, Ordering::Relaxed);
        if is_new {
            self.inode.state.lock().handles.note_appender();
        }
        is_new
    }

    /// A log is never undone. A job that goes on from a checkpoint gets a new one.
    pub fn unless_log(&self, effect: Effect) -> Effect {
        if self.inode.is_log.load(Ordering::Relaxed) { Effect::None } else { effect }
    }

    pub fn has_appended(&self) -> bool {
        self.appends.load(Ordering::Relaxed)
    }

    /// It may show a file without writes that were lost, as another node would.
    pub fn is_onlooker(&self) -> bool {
        self.access == OpenAccMode::O_RDONLY && self.inode.is_shared()
    }

    /// Whether it must be [shown](crate::coherence::watcher) other machines' writes.
    pub fn is_watched(&self, state: &State) -> bool {
        self.access != OpenAccMode::O_WRONLY
            && self.inode.is_shared()
            && state.attributes.kind == FileKind::Regular
    }

    pub fn is_mappable(&self) -> bool {
        self.access == OpenAccMode::O_RDWR && self.inode.is_shared()
    }
}

/// Open files or directories, by the number that the kernel has for them.
pub struct Handles<T> {
    open: RwLock<HashMap<u64, Arc<T>>>,
    next_id: AtomicU64,
}

impl<T> Default for Handles<T> {
    fn default() -> Self {
        Self { open: RwLock::default(), next_id: AtomicU64::new(1) }
    }
}

impl<T> Handles<T> {
    pub fn insert(&self, make: impl FnOnce(u64) -> T) -> (u64, Arc<T>) {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let value = Arc::new(make(id));
        self.open.write().insert(id, value.clone());
        (id, value)
    }

    pub fn get(&self, id: u64) -> Arc<T> {
        self.open.read().get(&id).expect("the kernel uses a handle only until it releases it").clone()
    }

    pub fn find(&self, id: u64) -> Option<Arc<T>> {
        self.open.read().get(&id).cloned()
    }

    pub fn all(&self) -> Vec<Arc<T>> {
        self.open.read().values().cloned().collect()
    }

    pub fn remove(&self, id: u64) -> Option<Arc<T>> {
        self.open.write().remove(&id)
    }
}
