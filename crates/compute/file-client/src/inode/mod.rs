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
    /// Held while the kernel's pages are dropped, so that a second open cannot pass the first.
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
    pub reprieve: reprieve::Reprieve,
}

impl Inode {
    pub fn new(attributes: Attributes, sharing: Sharing, asked_at: Instant) -> Self {
        Self {
            id: attributes.inode,
            sharing,
            is_log: (attributes.inode == InodeId::LOGS).into(),
            last_folder: AtomicU64::default(),
            state: Mutex::new(State {
                unsaved_times: UnsavedTimes::new(sharing != Sharing::Shared),
                ..State::new(attributes, asked_at)
            }),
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
            reprieve: Default::default(),
        }
    }

    /// As far as the kernel has last been shown them.
    pub fn shares_folder_with(&self, other: &Self) -> bool {
        self.last_folder.load(Ordering::Relaxed) == other.last_folder.load(Ordering::Relaxed)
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
    pub kernel_copy: KernelCopy,
    pub kernel_size: KernelSize,
    pub ceiling: Ceiling,
    pub exposure: Exposure,
    pub twins: Twins,
    pub cached_writes: CachedWrites,
    pub waiters: Waiters,
    pub layouts: Layouts,
    pub pending: Pending,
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
    fn new(attributes: Attributes, asked_at: Instant) -> Self {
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
            ceiling: Ceiling::new(attributes.size),
            exposure: Exposure::default(),
            twins: Twins::default(),
            cached_writes: CachedWrites::default(),
            waiters: Waiters::default(),
            layouts: Layouts::default(),
            pending: Pending::default(),
            losses: Losses::default(),
            lost_marks: LostMarks::default(),
            unsaved_times: UnsavedTimes::default(),
            mapping: Mapping::default(),
            guard: SizeGuard::default(),
            lock_owners: LockOwners::default(),
            runners: Runners::default(),
            place: KernelPlace::default(),
            listing: CachedListing::default(),
        }
    }

    /// Without the pending writes.
    pub fn attributes(&self) -> Attributes {
        self.attributes
    }

    pub fn asked_at(&self) -> Instant {
        self.asked_at
    }

    pub fn was_linked(&self) -> bool {
        self.was_linked
    }

    pub fn cached_version(&self) -> Option<DataVersion> {
        self.cached_version
    }

    pub fn owner(&self) -> Owner {
        self.owner
    }

    pub fn written_at(&self) -> Option<FileTime> {
        self.written_at
    }

    pub fn is_unnamed(&self) -> bool {
        self.is_unnamed
    }

    pub fn await_first_name(&mut self) {
        self.is_unnamed = true;
    }

    pub fn note_link(&mut self) {
        self.is_unnamed = false;
    }

    /// All the kernel's pages are about to be dropped, so that it will have none of an older version than the present.
    pub fn begin_dropping_outdated_pages(&mut self) {
        self.cached_version = Some(self.attributes.version);
        self.kernel_copy.forget();
        self.mapping.note_outdated_until(u64::MAX);
    }

    pub fn end_dropping_outdated_pages(&mut self) {
        self.mapping.note_outdated_until(self.pending.newest_batch());
    }

    /// For an answer that sets the size under the inode's lock.
    pub fn note_kernel_size(&mut self, size: u64) {
        self.kernel_size.note_answer(size, self.size());
    }

    /// For the answer to a forced `setattr`.
    pub fn offer_to_kernel(&mut self, attributes: &Attributes) {
        self.kernel_copy = KernelCopy::offered(attributes);
        self.note_kernel_size(attributes.size);
    }

    pub fn note_answer_to_truncation(&mut self, size: u64) {
        self.truncated_version = (size == self.attributes.size).then_some(self.attributes.version);
    }

    pub fn kernel_has_size_of(&self, version: DataVersion) -> bool {
        self.truncated_version == Some(version)
            || (self.kernel_is_current() && self.cached_version == Some(version))
    }

    pub fn short_reads(&self) -> &[Range<u64>] {
        &self.short_reads
    }

    /// Gives its whole pages.
    pub fn first_short_read_in(&self, pages: &Range<u64>) -> Option<Range<u64>> {
        let reads = self.short_reads.iter().filter(|read| read.start < pages.end && pages.start < read.end);
        reads.min_by_key(|read| read.start).map(whole_pages)
    }

    pub fn begin_short_read(&mut self, range: Range<u64>) {
        self.short_reads.push(range);
    }

    pub fn end_short_read(&mut self, range: &Range<u64>) {
        self.short_reads.retain(|read| read != range);
    }

    pub fn punching(&self) -> Option<Range<u64>> {
        self.punching.clone()
    }

    pub fn begin_punch(&mut self, hole: Range<u64>) {
        self.punching = Some(hole);
    }

    pub fn end_punch(&mut self) {
        self.punching = None;
    }

    /// If nobody else's change came between, the kernel's pages are still current.
    pub fn learn_own_commit(&mut self, attributes: Attributes, asked_at: Instant) {
        if self.lacks_only(attributes.version) {
            self.cached_version = Some(attributes.version);
        }
        self.mapping.note_own_commit(attributes.version);
        self.learn(attributes, asked_at);
    }

    /// Answers can pass each other, so an older one never replaces a newer.
    pub fn learn(&mut self, attributes: Attributes, asked_at: Instant) {
        let known = &self.attributes;
        let age = (revision(&attributes), attributes.changed, asked_at);
        if age >= (revision(known), known.changed, self.asked_at) {
            if revision(&attributes) != revision(known) {
                self.layouts.clear();
            }
            self.attributes = attributes;
        }
        self.asked_at = self.asked_at.max(asked_at);
        self.was_linked |= attributes.links > 1;
        if attributes.links > 0 {
            self.holds.note_linked(asked_at);
        }
    }

    pub fn has_outdated_pages(&self) -> bool {
        self.attributes.kind == FileKind::Regular && self.cached_version != Some(self.attributes.version)
    }

    /// Whether the one version that the pages lack may come from a commit of ours that is under way, and waits for nobody.
    pub fn may_await_own_commit(&self) -> bool {
        self.lacks_only(self.attributes.version) && !self.pending.has_appends()
    }

    fn lacks_only(&self, version: DataVersion) -> bool {
        self.cached_version.map(|cached| DataVersion(cached.0 + 1)) == Some(version)
    }

    /// But for its count of links, which matters only after a lookup.
    pub fn kernel_is_current(&self) -> bool {
        self.kernel_copy.has_permissions_of(&self.attributes) && !self.has_outdated_pages()
    }

    pub fn size(&self) -> u64 {
        self.attributes.size.max(self.pending.end())
    }

    pub fn is_emptied(&self) -> bool {
        self.attributes.kind == FileKind::Regular
            && self.size() == 0
            && self.attributes.version != DataVersion::default()
    }

    /// As they will be once the pending writes are committed.
    pub fn visible_attributes(&self) -> Attributes {
        let mut attributes = Attributes { size: self.size(), ..self.attributes };
        if let Some(written_at) = self.written_at.filter(|_| !self.pending.is_empty()) {
            attributes.stored_bytes = attributes.size.min(attributes.stored_bytes + self.pending.bytes());
            attributes.reserved_bytes = attributes.reserved_bytes.saturating_sub(self.pending.bytes());
            attributes.modified = written_at;
            attributes.changed = attributes.changed.max(written_at);
        }
        if let Some(Times { accessed, modified, changed }) = self.unsaved_times.get() {
            (attributes.accessed, attributes.modified, attributes.shown_changed) =
                (accessed, modified, changed);
        }
        attributes
    }

    /// Call it when the kernel's pages are about to change. Says whether their twins must follow. They outlive the
    /// last mappable handle until then, so that a database which opens its files again still finds them cached.
    pub fn keeps_twins(&mut self, fills_pages: bool) -> bool {
        if !self.handles.may_be_mapped() {
            self.lacks_twins |= fills_pages;
            self.drop_twins();
        }
        self.handles.may_be_mapped()
    }

    pub fn drop_twins(&mut self) {
        self.lacks_twins |= !self.twins.is_empty();
        self.twins.clear();
    }

    /// Writes that the kernel has seen will never be committed.
    pub fn distrust_cache(&mut self) {
        self.cached_version = None;
    }

    pub fn note_write(&mut self) {
        self.written_at = Some(sk_sys::clock::file_time().into());
        self.unsaved_times.note_write(&self.attributes);
    }

    pub fn is_settled(&self) -> bool {
        self.pending.is_empty()
            && self.unsaved_times.get().is_none()
            && !self.mapping.has_unannounced_releases()
            && !self.losses.await_syncfs()
    }

    /// Nobody can read the file again, so what is not yet on its way need never be sent.
    pub fn abandon(&mut self) {
        self.pending.discard_open();
        self.unsaved_times.discard();
        self.losses.abandon();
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
