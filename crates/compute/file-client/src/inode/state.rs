//! The rules for the fields of [`State`] that belong to none of its parts: attributes, versions and sizes.

use std::ops::Range;
use std::time::Instant;

use sk_fuse::Owner;
use sk_protocol::storage::{Attributes, DataVersion, FileKind, FileTime};

use super::kernel_copy::KernelCopy;
use super::{State, Times, revision, whole_pages};

impl State {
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
        match self.attributes.kind {
            FileKind::Directory => self.folder_permissions.are_known_as((&self.attributes).into()),
            _ => self.kernel_copy.has_permissions_of(&self.attributes) && !self.has_outdated_pages(),
        }
    }

    /// For a program's own change, of which no other thread can know before the kernel has taken it.
    pub fn follow_permissions(&mut self, changed: &Attributes) {
        self.kernel_copy.follow_permissions(changed);
        self.folder_permissions.follow(changed.into());
    }

    /// The kernel has dropped references to the inode. Any of our answers may be the one from which it makes the inode again.
    pub fn note_forgotten(&mut self) {
        self.kernel_copy.forget();
        self.folder_permissions.note_forgotten();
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

    /// Whether the open batch may replace bytes that are committed.
    fn may_replace_stored_bytes(&self) -> bool {
        let Attributes { size, stored_bytes, .. } = self.attributes;
        stored_bytes > 0 && self.pending.has_open_write_below(size)
    }

    /// For a truncation or a hole in a scratch file. Takes back the writes to the range, and says whether the others may be committed later.
    pub fn erase_unsent(&mut self, range: Range<u64>) -> bool {
        // Otherwise a read could meanwhile find the older bytes that they had replaced.
        let is_erased = !self.may_replace_stored_bytes() && self.pending.erase(range.clone());
        if is_erased {
            self.note_erased(range);
        }
        is_erased
    }

    /// Nobody can read the file again, so what is not yet on its way need never be sent.
    pub fn abandon(&mut self) {
        self.pending.discard_open();
        self.unsaved_times.discard();
        self.losses.abandon();
    }
}
