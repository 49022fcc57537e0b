//! What this machine knows of each inode, as plain values.

pub mod batch;
pub mod buffers;
mod cached_writes;
mod ceiling;
pub mod changed_pages;
mod exposure;
pub mod handles;
mod kernel_copy;
mod layouts;
pub mod lease_state;
mod locks;
mod losses;
mod pending;
pub mod range_reader;
mod slabs;
mod table;
mod twins;

use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use sk_fuse::Owner;
use sk_protocol::ids::AttemptId;
use sk_protocol::storage::{Attributes, DataVersion, FileKind, FileTime, InodeId};
use sk_storage_client::Hold;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot, watch};

pub use self::cached_writes::CachedWrites;
pub use self::ceiling::{Ceiling, Descent};
use self::exposure::Exposure;
pub use self::kernel_copy::KernelCopy;
pub use self::layouts::Layouts;
use self::lease_state::LeaseState;
pub use self::locks::{IndexSign, LockOwner, NotedLocks, is_full_unlock};
use self::losses::Losses;
pub use self::pending::{Pending, Sealed};
pub use self::table::Inodes;
use self::twins::Twins;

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

/// Which patches, by their batches' numbers, must be checked for another node's changes to the same bytes.
#[derive(Clone, Copy, Default)]
pub struct StoreChecks {
    /// From this one on, other nodes have waited for our mappings. So a change that a store missed was a race.
    pub first: Option<u64>,
    /// Up to this one they may come from pages that were outdated.
    pub last_outdated: u64,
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

pub struct State {
    /// The newest that the storage monitors have told us.
    pub attributes: Attributes,
    pub asked_at: Instant,
    /// When we last asked and were told that the file has a name.
    pub linked_at: Instant,
    /// Left by a slow lookup, for the `open` that may follow.
    pub lookups_hold: Weak<Hold>,
    /// The kernel's pages are no older than this version. `None` if they are in doubt.
    pub cached_version: Option<DataVersion>,
    /// No other node's mapping lacks this version.
    pub announced: DataVersion,
    /// The ends of handles whose stores those mappings may still lack.
    pub unannounced_releases: usize,
    /// Where the kernel has a shared directory.
    pub kernel_parent: Option<InodeId>,
    /// The subfolders that the kernel has elsewhere, once that has been looked into under the present lease.
    pub strays: Option<Vec<InodeId>>,
    pub kernel_copy: KernelCopy,
    pub lease: LeaseState,
    /// The size that the kernel has once it has taken our answers, and seldom more.
    pub kernel_size: u64,
    /// The version whose size the kernel was given in the answer to its last truncation.
    pub truncated_version: Option<DataVersion>,
    pub ceiling: Ceiling,
    /// The reads that wait for the ceiling, with their pages locked.
    pub short_reads: Vec<Range<u64>>,
    pub store_checks: StoreChecks,
    /// A delegation stands in for the claim to map the file, which must be stored before that ends.
    pub has_noted_claim: bool,
    /// It is a [database's](crate::files::databases) index, which this node has to itself.
    pub is_own_index: bool,
    pub was_mapped_since_sign: bool,
    /// It has had more than one name.
    pub was_linked: bool,
    /// It was made with `O_TMPFILE` and without `O_EXCL`, and has yet to be given its first name.
    pub is_unnamed: bool,
    /// The kernel may have pages of which there is no twin.
    pub lacks_twins: bool,
    /// The job that opened it last, whose cache its pages may use.
    pub owner: Owner,
    pub listing: CachedListing,
    pub layouts: Layouts,
    pub pending: Pending,
    pub written_at: Option<FileTime>,
    /// A scratch file's access and modification times, which the kernel sets at each close.
    pub unsaved_times: Option<(FileTime, FileTime)>,
    pub saving_times: bool,
    pub losses: Losses,
    pub twins: Twins,
    pub exposure: Exposure,
    pub cached_writes: CachedWrites,
    /// Each with its pages, and since when it has waited.
    pub waiting_passes: Vec<(Range<u64>, Instant, oneshot::Sender<Pass>)>,
    /// A touch for those is on its way.
    pub awaits_touch: bool,
    /// Those who want the next touch to keep the inode's lock for them.
    pub lock_waiters: Vec<oneshot::Sender<HeldLock>>,
    /// A hole that is being punched.
    pub punching: Option<Range<u64>>,
    pub open_handles: usize,
    pub reading_handles: usize,
    pub writing_handles: usize,
    pub appending_handles: usize,
    /// When the last `write` through the cache began, unless its guard has lapsed.
    pub cached_write_at: Option<Instant>,
    /// A lease guards the size, and a lock must before that ends.
    pub noted_guard: Option<OwnedSemaphorePermit>,
    /// Those of the handles that could back a writable shared mapping.
    pub mappable_handles: usize,
    /// A descriptor of one of those has been closed, so a mapping may have outlived the last.
    pub may_be_mapped_after_close: bool,
    pub lock_owners: Vec<LockOwner>,
    /// The handles by which programs run the file, each with the version that it started.
    pub runners: Vec<(u64, DataVersion)>,
    /// Whether the version that was run last begins as ELF.
    pub is_elf: Option<(DataVersion, bool)>,
}

/// What the kernel has of a directory's listing.
#[derive(Default)]
pub struct CachedListing {
    /// Every change to the entries moves the version.
    pub state: Option<Attributes>,
    pub handles: usize,
    /// Whether the kernel has been given entries since its copy was dropped.
    pub has_pages: bool,
}

impl CachedListing {
    pub fn is_in_use(&self) -> bool {
        self.handles > 0
    }
}

impl Inode {
    pub fn new(attributes: Attributes, sharing: Sharing, asked_at: Instant) -> Self {
        let state = State {
            attributes,
            asked_at,
            linked_at: asked_at,
            lookups_hold: Weak::new(),
            cached_version: Some(attributes.version),
            announced: DataVersion::default(),
            unannounced_releases: 0,
            kernel_size: attributes.size,
            truncated_version: None,
            ceiling: Ceiling::new(attributes.size),
            short_reads: Vec::new(),
            store_checks: StoreChecks::default(),
            has_noted_claim: false,
            is_own_index: false,
            was_mapped_since_sign: false,
            kernel_parent: None,
            strays: None,
            lease: LeaseState::new(attributes.kind == FileKind::Directory),
            kernel_copy: KernelCopy::accepted(&attributes),
            was_linked: attributes.links > 1,
            is_unnamed: false,
            lacks_twins: false,
            owner: Owner::default(),
            listing: CachedListing::default(),
            layouts: Layouts::default(),
            pending: Pending::default(),
            written_at: None,
            unsaved_times: None,
            saving_times: false,
            losses: Losses::default(),
            twins: Twins::default(),
            cached_writes: CachedWrites::default(),
            waiting_passes: Vec::new(),
            awaits_touch: false,
            lock_waiters: Vec::new(),
            exposure: Exposure::default(),
            punching: None,
            open_handles: 0,
            reading_handles: 0,
            writing_handles: 0,
            appending_handles: 0,
            cached_write_at: None,
            noted_guard: None,
            mappable_handles: 0,
            may_be_mapped_after_close: false,
            lock_owners: Vec::new(),
            runners: Vec::new(),
            is_elf: None,
        };
        Self {
            id: attributes.inode,
            sharing,
            is_log: (attributes.inode == InodeId::LOGS).into(),
            state: Mutex::new(state),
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
            (self.state.lock().pending.sealed_count, self.settled_batches.subscribe());
        let is_outdated = self.state.lock().has_outdated_pages();
        let is_known = |&count: &u64| count >= sealed || !is_outdated;
        _ = tokio::time::timeout(OWN_COMMIT_TIMEOUT, settled.wait_for(is_known)).await;
    }

    pub async fn await_releases(&self) {
        _ = self.releases.subscribe().wait_for(|&count| count == 0).await;
    }
}

impl State {
    /// If nobody else's change came between, the kernel's pages are still current.
    pub fn learn_own_commit(&mut self, attributes: Attributes, asked_at: Instant) {
        if self.lacks_only(attributes.version) {
            self.cached_version = Some(attributes.version);
        }
        self.learn(attributes, asked_at);
    }

    /// Answers can pass each other, so an older one never replaces a newer.
    pub fn learn(&mut self, attributes: Attributes, asked_at: Instant) {
        let known = &self.attributes;
        let age = (attributes.version, attributes.changed, asked_at);
        if age >= (known.version, known.changed, self.asked_at) {
            if attributes.version != known.version {
                self.layouts.clear();
            }
            self.attributes = attributes;
        }
        self.asked_at = self.asked_at.max(asked_at);
        self.was_linked |= attributes.links > 1;
        if attributes.links > 0 {
            self.linked_at = self.linked_at.max(asked_at);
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

    /// Those who run a version that another node has overwritten. They share the kernel's pages with all who have the file
    /// open, so it may be given none of the new version's. The kernel itself lets nobody here write a file that runs.
    pub fn outdated_runners(&self) -> impl Iterator<Item = u64> {
        let is_outdated = |version| self.writing_handles == 0 && version < self.attributes.version;
        self.runners.iter().filter(move |(_, version)| is_outdated(*version)).map(|&(handle, _)| handle)
    }

    /// But for its count of links, which matters only after a lookup.
    pub fn kernel_is_current(&self) -> bool {
        self.kernel_copy.has_permissions_of(&self.attributes) && !self.has_outdated_pages()
    }

    /// Whether other nodes must tell us before they [truncate](crate::coherence::truncations) the file.
    pub fn needs_guard(&self) -> bool {
        self.reading_handles > 0 && (self.appending_handles > 0 || self.cached_write_at.is_some())
    }

    /// Call it before any answer that may make the kernel take this size.
    pub fn let_kernel_grow(&mut self, size: u64) {
        self.kernel_size = self.kernel_size.max(size);
    }

    pub fn size(&self) -> u64 {
        self.attributes.size.max(self.pending.end())
    }

    /// As they will be once the pending writes are committed.
    pub fn visible_attributes(&self) -> Attributes {
        let mut attributes = Attributes { size: self.size(), ..self.attributes };
        if let Some(written_at) = self.written_at.filter(|_| !self.pending.is_empty()) {
            attributes.stored_bytes = attributes.size.min(attributes.stored_bytes + self.pending.bytes());
            attributes.modified = written_at;
            attributes.changed = attributes.changed.max(written_at);
        }
        if let Some((accessed, modified)) = self.unsaved_times {
            (attributes.accessed, attributes.modified) = (accessed, modified);
        }
        attributes
    }

    /// Call it when the kernel's pages are about to change. Says whether their twins must follow. They outlive the
    /// last mappable handle until then, so that a database which opens its files again still finds them cached.
    pub fn keeps_twins(&mut self, fills_pages: bool) -> bool {
        if self.mappable_handles == 0 {
            self.lacks_twins |= fills_pages;
            self.drop_twins();
        }
        self.mappable_handles > 0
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
        self.written_at = Some(SystemTime::now().into());
    }

    pub fn is_settled(&self) -> bool {
        self.pending.is_empty() && self.unsaved_times.is_none() && self.unannounced_releases == 0
    }

    /// Nobody can read the file again, so what is not yet on its way need never be sent.
    pub fn abandon(&mut self) {
        self.pending.discard_open();
        self.unsaved_times = None;
        self.losses.abandon();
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

/// What a `write` through the cache must wait for.
#[derive(Default)]
pub struct Drops {
    /// The pages of each.
    pub passes: Vec<Range<u64>>,
    pub under_way: u32,
}

/// No `write` copies into the file's pages while this lives.
pub struct Pass(Arc<Inode>, Range<u64>);

impl Pass {
    pub fn new(inode: &Arc<Inode>, pages: Range<u64>) -> Self {
        inode.drops.send_modify(|drops| drops.passes.push(pages.clone()));
        Self(inode.clone(), pages)
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        self.0.drops.send_modify(|Drops { passes, .. }| {
            passes.swap_remove(passes.iter().position(|pages| *pages == self.1).expect("it was given"));
        });
    }
}

/// The kernel holds the inode's lock until all of these are dropped.
pub type HeldLock = mpsc::Sender<()>;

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
