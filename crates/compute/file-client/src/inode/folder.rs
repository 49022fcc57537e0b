//! Where the kernel has a shared folder, and what it has of its listing.

use std::time::Instant;

use sk_protocol::storage::{Attributes, InodeId, Place};

/// An older name matters only if its lookup is still under way when the folder has left for another parent.
const NAMES_PER_PARENT_MAX: usize = 4;

/// The kernel has one name for a folder. It moves that whenever a thread applies a lookup that has found the folder elsewhere, or a
/// rename. We do not learn when that is, nor whether a lookup has got the locks for it. So the folder can be at any place that
/// the kernel has been told of, until we have [settled](crate::names::moved_folders) which.
#[derive(Default)]
pub struct KernelPlace {
    /// The oldest first.
    told: Vec<Told>,
    /// The subfolders that the kernel has elsewhere, once that has been looked into under the present lease.
    strays: Option<Vec<InodeId>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Told {
    pub place: Place,
    /// Who was last told, and when. The kernel looks up one name for one thread at a time.
    pub thread: u32,
    pub at: Instant,
}

impl KernelPlace {
    /// Whether the kernel has the folder in no other parent, and cannot be about to move it to one.
    pub fn is_only_in(&self, parent: InodeId) -> bool {
        self.told.iter().all(|told| told.place.0 == parent)
    }

    pub fn all(&self) -> impl Iterator<Item = &Place> {
        self.told.iter().map(|told| &told.place)
    }

    pub fn outside(&self, parent: InodeId) -> Vec<Told> {
        self.told.iter().filter(|told| told.place.0 != parent).cloned().collect()
    }

    /// For a lookup that has found the folder here, or a call that has made it.
    pub fn note_answer(&mut self, place: &Place, thread: u32, at: Instant) {
        let in_parent = || self.told.iter().enumerate().filter(|(_, told)| told.place.0 == place.0);
        let same = in_parent().find(|(_, told)| told.place == *place);
        let oldest = in_parent().next().filter(|_| in_parent().count() >= NAMES_PER_PARENT_MAX);
        if let Some((index, _)) = same.or(oldest) {
            self.told.remove(index);
        }
        self.told.push(Told { place: place.clone(), thread, at });
    }

    /// A rename has the old parent's lock, so no lookup that could move the folder is under way there.
    pub fn note_rename(&mut self, old_parent: InodeId, to: &Place, thread: u32, at: Instant) {
        self.told.retain(|told| told.place.0 != old_parent);
        self.note_answer(to, thread, at);
    }

    /// The kernel has applied these answers, and has found the folder in its true place afterwards.
    pub fn rule_out(&mut self, applied: &[Told]) {
        self.told.retain(|told| !applied.contains(told));
    }

    pub fn strays(&self) -> Option<Vec<InodeId>> {
        self.strays.clone()
    }

    pub fn note_strays(&mut self, strays: Vec<InodeId>) {
        self.strays = Some(strays);
    }

    pub fn forget_strays(&mut self) {
        self.strays = None;
    }
}

#[derive(Default)]
pub struct CachedListing {
    /// The folder's attributes that it belongs to. Every change to the entries moves their version.
    listed: Option<Attributes>,
    handles: usize,
    /// Whether the kernel has been given entries since its copy was dropped.
    has_pages: bool,
}

impl CachedListing {
    pub fn listed(&self) -> Option<Attributes> {
        self.listed
    }

    pub fn is_in_use(&self) -> bool {
        self.handles > 0
    }

    pub fn has_pages(&self) -> bool {
        self.has_pages
    }

    pub fn add_handle(&mut self) {
        self.handles += 1;
    }

    pub fn end_handle(&mut self) {
        self.handles -= 1;
    }

    pub fn note_pages(&mut self) {
        self.has_pages = true;
    }

    /// The kernel's copy has been dropped, and its next will belong to these attributes.
    pub fn begin_anew(&mut self, listed: Attributes) {
        *self = Self { listed: Some(listed), ..Self::default() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_that_is_named_again_while_it_is_being_ruled_out_stays_possible() {
        let [home, away]: [Place; 2] = [10, 11].map(|parent| (InodeId(parent), "name".into()));
        let (mut place, now) = (KernelPlace::default(), Instant::now());
        [&home, &away, &home].into_iter().for_each(|it| place.note_answer(it, 1, now));
        let others = place.outside(home.0);
        place.note_answer(&away, 2, now);
        place.rule_out(&others);
        assert!(!place.is_only_in(home.0));
        place.rule_out(&place.outside(home.0));
        assert!(place.is_only_in(home.0) && !place.is_only_in(away.0));
    }
}
