//! What this machine knows of each inode, as plain values.

pub mod batch;
pub mod buffers;
mod cached_writes;
mod ceiling;
pub mod changed_pages;
mod exposure;
mod folder;
mod handle_counts;
pub mod handles;
mod kernel_copy;
mod layouts;
pub mod lease_state;
mod locks;
mod losses;
mod mapping;
mod pending;
pub mod range_reader;
mod runners;
mod size_guard;
mod slabs;
mod state;
mod table;
mod twins;
mod unsaved_times;
mod waiters;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_protocol::ids::AttemptId;
use sk_protocol::storage::{Attributes, DataVersion, FileKind, FileTime, InodeId};
use tokio::sync::watch;

pub use self::ceiling::Descent;
pub use self::layouts::Layouts;
pub use self::locks::{IndexSign, LockOwner, NotedLocks};
pub use self::pending::Sealed;
pub use self::state::State;
pub use self::table::Inodes;
use self::waiters::Drops;
pub use self::waiters::{HeldLock, Pass};

/// A commit can be waiting for another node, which may be waiting for us.
const OWN_COMMIT_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sharing {
    /// Any machine may change it at any time.
    Shared,
    /// Only this machine can reach it, so whatever the kernel caches stays true.
    Scratch(AttemptId),
}

/// What other nodes have been told of this one's writable mappings of a file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum MappingClaim {
    #[default]
    None,
    WithOthers,
    Alone,
}

pub struct Inode {
    pub id: InodeId,
    pub sharing: Sharing,
    /// It is a job's log, or a folder of them.
    pub is_log: AtomicBool,
    pub state: Mutex<State>,
    /// How many of the file's batches have been committed or have failed.
    pub settled_batches: watch::Sender<u64>,
    /// The last closes under way. The kernel does not wait for them, so whoever wants their locks must.
    pub releases: watch::Sender<usize>,
    /// Held while the kernel's pages are dropped, so that a second open cannot pass the first.
    pub revalidating: tokio::sync::Mutex<()>,
    /// Held while our own `setattr` brings the kernel up to date.
    pub touching: Arc<tokio::sync::Mutex<()>>,
    pub mapping_claim: tokio::sync::Mutex<MappingClaim>,
    /// Whether other nodes tell us before they truncate the file.
    pub is_guarded: tokio::sync::Mutex<bool>,
    pub drops: watch::Sender<Drops>,
    pub fetching_layout: tokio::sync::Mutex<()>,
    /// Held while the lease ends, so that no lock is noted too late.
    pub noted_locks: tokio::sync::Mutex<NotedLocks>,
}

impl Inode {
    pub fn new(attributes: Attributes, sharing: Sharing, asked_at: Instant) -> Self {
        Self {
            id: attributes.inode,
            sharing,
            is_log: (attributes.inode == InodeId::LOGS).into(),
            state: Mutex::new(State::new(attributes, asked_at)),
            settled_batches: watch::Sender::new(0),
            releases: watch::Sender::new(0),
            revalidating: Default::default(),
            touching: Default::default(),
            mapping_claim: Default::default(),
            is_guarded: Default::default(),
            drops: Default::default(),
            fetching_layout: Default::default(),
            noted_locks: Default::default(),
        }
    }

    pub fn is_shared(&self) -> bool {
        self.sharing == Sharing::Shared
    }

    /// Takes in an answer to a request sent at `asked_at`, and gives the attributes that programs should see.
    pub fn learn(&self, attributes: Attributes, asked_at: Instant) -> Attributes {
        let mut state = self.state.lock();
        state.learn(attributes, asked_at);
        state.visible_attributes()
    }

    /// Pages can seem outdated by a commit of our own, whose answer is still on its way. This waits for that answer.
    pub async fn outwait_own_commits(&self) {
        let (sealed, mut settled) =
            (self.state.lock().pending.sealed_count(), self.settled_batches.subscribe());
        let is_outdated = self.state.lock().has_outdated_pages();
        let is_known = |&count: &u64| count >= sealed || !is_outdated;
        _ = tokio::time::timeout(OWN_COMMIT_TIMEOUT, settled.wait_for(is_known)).await;
    }

    pub async fn await_releases(&self) {
        _ = self.releases.subscribe().wait_for(|&count| count == 0).await;
    }
}

/// A read or a write-back of cached pages, which the kernel keeps locked until it is answered.
pub struct PageRequest(Arc<Inode>, Range<u64>);

impl PageRequest {
    pub fn begin(inode: &Arc<Inode>, bytes: Range<u64>) -> Self {
        inode.state.lock().exposure.begin_request(&bytes);
        Self(inode.clone(), bytes)
    }
}

impl Drop for PageRequest {
    fn drop(&mut self) {
        self.0.state.lock().exposure.end_request(&self.1);
    }
}

/// An answer from which the kernel will take a size. Keep this until it has been sent.
#[must_use]
pub struct SizePromise(Arc<Inode>, u64);

impl SizePromise {
    pub fn make(inode: &Arc<Inode>, state: &mut State, size: u64, thread: u32) -> Self {
        state.let_kernel_grow(size);
        Self(inode.clone(), state.ceiling.promise(size, thread))
    }
}

impl Drop for SizePromise {
    fn drop(&mut self) {
        self.0.state.lock().ceiling.note_sent(self.1);
    }
}

/// A directory that the storage monitors have not described.
pub fn directory(inode: InodeId, mode: u16) -> Attributes {
    Attributes {
        inode,
        kind: FileKind::Directory,
        mode,
        uid: 0,
        gid: 0,
        // By convention, one link means that subdirectories are not counted.
        links: 1,
        parent: InodeId::ROOT,
        device: 0,
        size: 0,
        stored_bytes: 0,
        accessed: FileTime::default(),
        modified: FileTime::default(),
        changed: FileTime::default(),
        version: DataVersion::default(),
        has_xattrs: false,
    }
}
