//! What this machine knows of each inode, as plain values.

pub mod batch;
pub mod buffers;
mod cached_writes;
mod ceiling;
pub mod changed_pages;
mod exposure;
pub mod folder;
pub mod folder_permissions;
mod handle_counts;
pub mod handles;
mod holds;
mod kept_index;
mod kernel_copy;
mod kernel_size;
mod layouts;
pub mod lease_state;
mod locks;
mod losses;
mod lost_marks;
mod mapping;
mod pending;
pub mod range_reader;
mod reprieve;
mod requests;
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
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_fuse::Owner;
use sk_protocol::ids::AttemptId;
use sk_protocol::storage::{Attributes, DataVersion, FileKind, FileTime, InodeId};
use tokio::sync::watch;

use self::cached_writes::CachedWrites;
use self::ceiling::Ceiling;
pub use self::ceiling::Descent;
use self::exposure::Exposure;
pub use self::exposure::whole_pages;
use self::folder::{CachedListing, KernelPlace};
use self::folder_permissions::FolderPermissions;
use self::handle_counts::HandleCounts;
use self::holds::Holds;
pub use self::holds::ORPHAN_LIFETIME_MIN;
use self::kernel_copy::KernelCopy;
use self::kernel_size::KernelSize;
pub use self::layouts::Layouts;
use self::lease_state::LeaseState;
use self::locks::LockOwners;
pub use self::locks::{IndexSign, LockOwner, NotedLocks};
pub use self::losses::Listener;
use self::losses::Losses;
use self::lost_marks::LostMarks;
use self::mapping::Mapping;
use self::pending::Pending;
pub use self::pending::Sealed;
use self::reprieve::Reprieve;
pub use self::reprieve::SCRATCH_WRITE_DELAY;
pub use self::requests::{PageRequest, Resizing, SizePromise};
use self::runners::Runners;
use self::size_guard::SizeGuard;
pub use self::table::Inodes;
use self::twins::Twins;
pub use self::unsaved_times::Times;
use self::unsaved_times::UnsavedTimes;
use self::waiters::Drops;
use self::waiters::Waiters;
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
    /// The number of the folder in which the kernel has last been shown it.
    last_folder: AtomicU64,
    pub state: Mutex<State>,
    /// How many of the file's batches have been committed or have failed.
    pub settled_batches: watch::Sender<u64>,
    /// The last closes under way. The kernel does not wait for them, so whoever wants their locks must.
    pub releases: watch::Sender<usize>,
    /// Held while the kernel's pages are dropped or a folder's permissions updated, so that a second open cannot pass the first.
    pub revalidating: tokio::sync::Mutex<()>,
    /// Held while our own `setattr` brings the kernel up to date.
    pub touching: Arc<tokio::sync::Mutex<()>>,
    pub mapping_claim: tokio::sync::Mutex<MappingClaim>,
    /// Held while a [database's](crate::files::databases) index is made ready for its first user on this machine.
    pub taking_over: tokio::sync::Mutex<()>,
    /// Whether other nodes tell us before they truncate the file.
    pub is_guarded: tokio::sync::Mutex<bool>,
    /// Held by the truncation that has this node's [turn](crate::coherence::truncations::turns).
    pub truncating: Arc<tokio::sync::Mutex<()>>,
    /// Whether a `fallocate` that may extend the file has the inode's lock. It keeps that while this is locked.
    pub is_extending: tokio::sync::Mutex<bool>,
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
            last_folder: AtomicU64::default(),
            state: Mutex::new(State::new(attributes, sharing, asked_at)),
            settled_batches: watch::Sender::new(0),
            releases: watch::Sender::new(0),
            revalidating: Default::default(),
            touching: Default::default(),
            mapping_claim: Default::default(),
            taking_over: Default::default(),
            is_guarded: Default::default(),
            truncating: Default::default(),
            is_extending: Default::default(),
            drops: Default::default(),
            fetching_layout: Default::default(),
            noted_locks: Default::default(),
        }
    }

    /// As far as the kernel has last been shown them.
    pub fn shares_folder_with(&self, other: &Self) -> bool {
        self.last_folder.load(Ordering::Relaxed) == other.last_folder.load(Ordering::Relaxed)
    }

    pub fn is_folder(&self) -> bool {
        self.state.lock().attributes.kind == FileKind::Directory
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
        // After a timeout the pages still count as outdated, and are compared or dropped.
        _ = tokio::time::timeout(OWN_COMMIT_TIMEOUT, settled.wait_for(is_known)).await;
    }

    pub async fn await_releases(&self) {
        _ = self.releases.subscribe().wait_for(|&count| count == 0).await;
    }
}

/// All that changes about one inode, under one lock.
///
/// No data can be reached from outside this folder. The rest of the client tells the state, or one of its parts, what has
/// happened, and asks it questions. A rule that spans several parts is a method of this type, in the file of its main part.
pub struct State {
    /// The newest that the storage monitors have told us.
    attributes: Attributes,
    asked_at: Instant,
    holds: Holds,
    /// It has had more than one name.
    was_linked: bool,
    /// It was made with `O_TMPFILE` and without `O_EXCL`, and has yet to be given its first name.
    is_unnamed: bool,
    /// The kernel's pages are no older than this version. `None` if they are in doubt.
    cached_version: Option<DataVersion>,
    /// The version whose size the kernel was given in the answer to its last truncation.
    truncated_version: Option<DataVersion>,
    /// The reads that wait for the ceiling, with their pages locked.
    short_reads: Vec<Range<u64>>,
    /// The kernel may have pages of which there is no twin.
    lacks_twins: bool,
    /// The job that opened it last, whose cache its pages may use.
    owner: Owner,
    written_at: Option<FileTime>,
    /// A hole that is being punched.
    punching: Option<Range<u64>>,

    // Each of these parts has private state of its own.
    pub handles: HandleCounts,
    pub lease: LeaseState,
    /// For anything but a folder.
    pub kernel_copy: KernelCopy,
    pub folder_permissions: FolderPermissions,
    pub kernel_size: KernelSize,
    pub ceiling: Ceiling,
    pub exposure: Exposure,
    pub twins: Twins,
    pub cached_writes: CachedWrites,
    pub waiters: Waiters,
    pub layouts: Layouts,
    pub pending: Pending,
    pub reprieve: Reprieve,
    pub losses: Losses,
    pub lost_marks: LostMarks,
    pub unsaved_times: UnsavedTimes,
    pub mapping: Mapping,
    pub guard: SizeGuard,
    pub lock_owners: LockOwners,
    pub runners: Runners,
    pub place: KernelPlace,
    pub listing: CachedListing,
}

impl State {
    fn new(attributes: Attributes, sharing: Sharing, asked_at: Instant) -> Self {
        Self {
            attributes,
            asked_at,
            holds: Holds::new(asked_at),
            was_linked: attributes.links > 1,
            is_unnamed: false,
            cached_version: Some(attributes.version),
            kernel_size: KernelSize::new(attributes.size),
            truncated_version: None,
            short_reads: Vec::new(),
            lacks_twins: false,
            owner: Owner::default(),
            written_at: None,
            punching: None,
            handles: HandleCounts::default(),
            lease: LeaseState::new(attributes.kind == FileKind::Directory),
            kernel_copy: KernelCopy::accepted(&attributes),
            folder_permissions: FolderPermissions::new((&attributes).into()),
            ceiling: Ceiling::new(attributes.size),
            exposure: Exposure::default(),
            twins: Twins::default(),
            cached_writes: CachedWrites::default(),
            waiters: Waiters::default(),
            layouts: Layouts::default(),
            pending: Pending::default(),
            reprieve: Reprieve::default(),
            losses: Losses::default(),
            lost_marks: LostMarks::default(),
            unsaved_times: UnsavedTimes::new(sharing != Sharing::Shared),
            mapping: Mapping::default(),
            guard: SizeGuard::default(),
            lock_owners: LockOwners::default(),
            runners: Runners::default(),
            place: KernelPlace::default(),
            listing: CachedListing::default(),
        }
    }
}

/// Identifies a file's contents, and puts them in order. The version alone does not: an append that
/// [joins the last](sk_storage_client::Session::commit_later) keeps it, though the file grows and its last chunk is replaced.
fn revision(attributes: &Attributes) -> (DataVersion, u64) {
    (attributes.version, if attributes.kind == FileKind::Regular { attributes.size } else { 0 })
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
        reserved_bytes: 0,
        accessed: FileTime::default(),
        modified: FileTime::default(),
        changed: FileTime::default(),
        version: DataVersion::default(),
        has_xattrs: false,
        shown_changed: None,
    }
}
