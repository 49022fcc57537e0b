//! What this node and the others know of each other's [mappings](crate::coherence::mappings) of one file.

use sk_protocol::storage::DataVersion;

use super::State;

#[derive(Default)]
pub struct Mapping {
    /// No other node's mapping lacks this version.
    announced: DataVersion,
    /// The ends of handles whose stores those mappings may still lack.
    unannounced_releases: usize,
    /// From the batch with this number on, other nodes have waited for our mappings. So a change that a store missed was a race.
    first_checked_batch: Option<u64>,
    /// Patches up to this batch may come from pages that were outdated.
    last_outdated_batch: u64,
    /// A delegation stands in for the claim to map the file, which must be stored before that ends.
    has_noted_claim: bool,
    /// The file is a [database's](crate::files::databases) index, which this node has to itself.
    is_own_index: bool,
    /// It has been mapped since a lock last suggested that it is an index.
    was_mapped_since_sign: bool,
    /// A truncation was answered while the file was not mapped, and the kernel may have yet to zero the part that it adds.
    may_be_zeroed: bool,
}

impl Mapping {
    pub fn note_announced(&mut self, version: DataVersion) {
        self.announced = self.announced.max(version);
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

    pub fn note_claim(&mut self) {
        self.has_noted_claim = true;
    }

    pub fn has_noted_claim(&self) -> bool {
        self.has_noted_claim
    }

    pub fn is_own_index(&self) -> bool {
        self.is_own_index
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

    /// No handle is left that could back a mapping.
    pub(super) fn note_last_close(&mut self) {
        self.is_own_index = false;
        if std::mem::take(&mut self.has_noted_claim) {
            self.first_checked_batch = None;
        }
    }
}

impl State {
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

    pub fn note_own_index(&mut self) {
        self.mapping.is_own_index = self.handles.may_be_mapped();
    }
}
