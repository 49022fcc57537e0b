//! One inode's state, all under one lock.
//!
//! No data can be reached from outside this folder. The rest of the client tells the state, or one of its parts, what has
//! happened, and asks it questions. A rule that spans several parts is a method of [`State`], in the file of its main part.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::{Instant, SystemTime};

use sk_fuse::Owner;
use sk_protocol::storage::{Attributes, DataVersion, FileKind, FileTime};
use sk_storage_client::Hold;

use super::cached_writes::CachedWrites;
use super::ceiling::Ceiling;
use super::exposure::Exposure;
use super::folder::{CachedListing, KernelPlace};
use super::handle_counts::HandleCounts;
use super::handles::ORPHAN_LIFETIME_MIN;
use super::kernel_copy::KernelCopy;
use super::layouts::Layouts;
use super::lease_state::LeaseState;
use super::locks::LockOwners;
use super::losses::Losses;
use super::mapping::Mapping;
use super::pending::Pending;
use super::runners::Runners;
use super::size_guard::SizeGuard;
use super::twins::Twins;
use super::unsaved_times::UnsavedTimes;
use super::waiters::Waiters;

pub struct State {
    /// The newest that the storage monitors have told us.
    pub(super) attributes: Attributes,
    asked_at: Instant,
    /// When we last asked and were told that the file has a name.
    linked_at: Instant,
    /// Left by a slow lookup, for the `open` that may follow.
    lookups_hold: Weak<Hold>,
    /// It has had more than one name.
    was_linked: bool,
    /// It was made with `O_TMPFILE` and without `O_EXCL`, and has yet to be given its first name.
    is_unnamed: bool,
    /// The kernel's pages are no older than this version. `None` if they are in doubt.
    cached_version: Option<DataVersion>,
    /// The size that the kernel has once it has taken our answers, and seldom more.
    kernel_size: u64,
    /// The version whose size the kernel was given in the answer to its last truncation.
    truncated_version: Option<DataVersion>,
    /// The reads that wait for the ceiling, with their pages locked.
    short_reads: Vec<Range<u64>>,
    /// The kernel may have pages of which there is no twin.
    pub(super) lacks_twins: bool,
    /// The job that opened it last, whose cache its pages may use.
    pub(super) owner: Owner,
    written_at: Option<FileTime>,
    /// A hole that is being punched.
    punching: Option<Range<u64>>,

    // Each of these parts has private state of its own.
    pub handles: HandleCounts,
    pub lease: LeaseState,
    pub kernel_copy: KernelCopy,
    pub ceiling: Ceiling,
    pub exposure: Exposure,
    pub twins: Twins,
    pub cached_writes: CachedWrites,
    pub waiters: Waiters,
    pub layouts: Layouts,
    pub pending: Pending,
    pub losses: Losses,
    pub unsaved_times: UnsavedTimes,
    pub mapping: Mapping,
    pub guard: SizeGuard,
    pub lock_owners: LockOwners,
    pub runners: Runners,
    pub place: KernelPlace,
    pub listing: CachedListing,
}

impl State {
    pub(super) fn new(attributes: Attributes, asked_at: Instant) -> Self {
        Self {
            attributes,
            asked_at,
            linked_at: asked_at,
            lookups_hold: Weak::new(),
            was_linked: attributes.links > 1,
            is_unnamed: false,
            cached_version: Some(attributes.version),
            kernel_size: attributes.size,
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

    pub fn kernel_size(&self) -> u64 {
        self.kernel_size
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

    /// For as long as this hold lives, the file can be opened although it has lost its last name.
    pub fn note_hold(&mut self, hold: &Arc<Hold>) {
        self.lookups_hold = Arc::downgrade(hold);
    }

    pub fn is_held(&self) -> bool {
        self.lookups_hold.strong_count() > 0
    }

    /// Whether a hold that was taken at this time has surely come before the file could be destroyed.
    pub fn can_be_held_at(&self, time: Instant) -> bool {
        self.handles.is_open() || time < self.linked_at + ORPHAN_LIFETIME_MIN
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

    /// The kernel has taken this size, or will take it from an answer for which it holds the inode's lock.
    pub fn note_kernel_size(&mut self, size: u64) {
        self.kernel_size = size;
    }

    /// For the answer to a forced `setattr`.
    pub fn offer_to_kernel(&mut self, attributes: &Attributes) {
        (self.kernel_copy, self.kernel_size) = (KernelCopy::offered(attributes), attributes.size);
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

    /// But for its count of links, which matters only after a lookup.
    pub fn kernel_is_current(&self) -> bool {
        self.kernel_copy.has_permissions_of(&self.attributes) && !self.has_outdated_pages()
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
        if let Some((accessed, modified)) = self.unsaved_times.get() {
            (attributes.accessed, attributes.modified) = (accessed, modified);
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
        self.written_at = Some(SystemTime::now().into());
    }

    pub fn is_settled(&self) -> bool {
        self.pending.is_empty()
            && self.unsaved_times.get().is_none()
            && !self.mapping.has_unannounced_releases()
    }

    /// Nobody can read the file again, so what is not yet on its way need never be sent.
    pub fn abandon(&mut self) {
        self.pending.discard_open();
        self.unsaved_times.discard();
        self.losses.abandon();
    }
}
