//! What this node and the others know of each other's [mappings](crate::coherence::mappings) of one file.

use std::ops::Range;

use sk_protocol::storage::{DataVersion, FileError};

use super::kept_index::KeptIndex;
use super::{IndexSign, State};

#[derive(Default)]
pub struct Mapping {
    /// No other node's mapping lacks this version.
    announced: DataVersion,
    /// The version that this machine's last commit made.
    committed: DataVersion,
    /// How many of this machine's calls are changing the file's size.
    resizes: usize,
    /// The ends of handles whose stores those mappings may still lack.
    unannounced_releases: usize,
    /// From the batch with this number on, other nodes have waited for our mappings. So a change that a store missed was a race.
    first_checked_batch: Option<u64>,
    /// Patches up to this batch may come from pages that were outdated.
    last_outdated_batch: u64,
    /// The file is a [database's](crate::files::databases) index, which this node has had to itself since it counted so many losses.
    own_index_since: Option<u64>,
    /// That index has found no room, so from then on it is only here.
    kept_index: Option<KeptIndex>,
    /// A program was refused byte 0 while this node lacked the index. So it takes the index for one that others keep current.
    has_misled_joiner: bool,
    /// It has been mapped since a lock last suggested that it is an index.
    was_mapped_since_sign: bool,
    /// A truncation was answered while the file was not mapped, and the kernel may have yet to zero the part that it adds.
    may_be_zeroed: bool,
}

impl Mapping {
    pub fn note_announced(&mut self, version: DataVersion) {
        self.announced = self.announced.max(version);
    }

    pub(super) fn note_own_commit(&mut self, version: DataVersion) {
        self.committed = self.committed.max(version);
    }

    pub fn has_unannounced_commit(&self) -> bool {
        self.announced < self.committed
    }

    pub(super) fn begin_resize(&mut self) {
        self.resizes += 1;
    }

    pub(super) fn end_resize(&mut self) {
        self.resizes -= 1;
    }

    /// Meanwhile the kernel takes no other size, and during a truncation it writes no page back.
    pub fn is_resizing(&self) -> bool {
        self.resizes > 0
    }

    pub fn begin_unannounced_release(&mut self) {
        self.unannounced_releases += 1;
    }

    pub fn end_unannounced_release(&mut self) {
        self.unannounced_releases -= 1;
    }

    pub fn has_unannounced_releases(&self) -> bool {
        self.unannounced_releases > 0
    }

    /// Whether other nodes wait for this one's mappings.
    pub fn is_claimed(&self) -> bool {
        self.first_checked_batch.is_some()
    }

    /// Says whether the file is unmapped. If so, its first mapping will wait until this truncation is over.
    pub fn leave_truncation_to_kernel(&mut self) -> bool {
        self.may_be_zeroed = !self.is_claimed();
        self.may_be_zeroed
    }

    /// Whether this patch must be checked for another node's changes to the same bytes.
    pub fn must_check(&self, batch: u64) -> bool {
        self.first_checked_batch.is_some_and(|first| batch >= first)
    }

    pub fn may_be_outdated(&self, batch: u64) -> bool {
        batch <= self.last_outdated_batch
    }

    pub fn note_outdated_until(&mut self, batch: u64) {
        self.last_outdated_batch = batch;
    }

    pub fn is_own_index(&self) -> bool {
        self.own_index_since.is_some()
    }

    pub fn kept_index(&self) -> Option<&KeptIndex> {
        self.kept_index.as_ref()
    }

    /// A program has asked to have byte 0 to itself, as LMDB does to learn whether it must set the index up.
    pub fn note_founding(&mut self, is_granted: bool) {
        self.has_misled_joiner = !is_granted;
    }

    pub fn has_misled_joiner(&self) -> bool {
        self.has_misled_joiner && !self.is_own_index()
    }

    pub fn note_index_sign(&mut self) {
        self.was_mapped_since_sign = false;
    }

    pub fn note_mapped(&mut self) {
        self.was_mapped_since_sign = true;
    }

    pub fn was_mapped_since_sign(&self) -> bool {
        self.was_mapped_since_sign
    }
}

impl State {
    /// Whether no other machine can be using the file as an index. LMDB's first user fills it in before it is claimed.
    pub fn is_index_only_here(&self) -> bool {
        self.mapping.is_own_index()
            || self.mapping.kept_index.is_some()
            || self.lock_owners.iter().any(|held| held.index_sign == Some(IndexSign::Founder))
    }

    /// Does nothing if the index's last user has left.
    pub fn keep_in_index(
        &mut self,
        change: impl FnOnce(&mut KeptIndex) -> Result<(), FileError>,
    ) -> Result<(), FileError> {
        let is_in_use = self.is_index_only_here() && self.handles.may_be_mapped();
        if is_in_use { change(self.mapping.kept_index.get_or_insert_default()) } else { Ok(()) }
    }

    /// No handle is left that could back a mapping.
    pub(super) fn end_use_as_index(&mut self) {
        (self.mapping.own_index_since, self.mapping.has_misled_joiner) = (None, false);
        if self.mapping.kept_index.take().is_some() {
            self.distrust_cache();
        }
    }

    /// This machine has punched these bytes out, or cut them off.
    pub fn note_erased(&mut self, range: Range<u64>) {
        self.mapping.kept_index.iter_mut().for_each(|kept| kept.erase(&range));
        self.twins.zero(range);
    }

    /// The present version, if another node's mapping may lack it.
    pub fn unannounced_version(&self) -> Option<DataVersion> {
        Some(self.attributes.version).filter(|&version| self.mapping.announced < version)
    }

    /// No mapping may be made until the kernel's copy is current again.
    pub fn begin_store_checks(&mut self) {
        if std::mem::take(&mut self.mapping.may_be_zeroed) {
            self.kernel_copy.forget();
        }
        self.mapping.first_checked_batch.get_or_insert(self.pending.newest_batch() + 1);
    }

    /// Does nothing while a handle is left that could back a mapping. Says whether it has ended them.
    pub fn end_store_checks(&mut self) -> bool {
        let is_unmapped = !self.handles.may_be_mapped();
        self.mapping.first_checked_batch.take_if(|_| is_unmapped);
        is_unmapped
    }

    /// Whether the kernel may have stores that others could want.
    pub fn may_have_stores(&self) -> bool {
        self.handles.may_be_mapped() && self.mapping.is_claimed()
    }

    pub fn note_own_index(&mut self) {
        if self.handles.may_be_mapped() {
            self.mapping.own_index_since.get_or_insert(self.losses.count());
        }
    }

    /// Fails if the file is an index that has lost stores while in use. What was saved of it describes an older state of its
    /// database, so nobody may have it until all its users have closed it, and the next sets it up anew.
    pub fn check_index(&self) -> Result<(), FileError> {
        self.mapping.own_index_since.map_or(Ok(()), |count| self.losses.since(count))
    }
}
