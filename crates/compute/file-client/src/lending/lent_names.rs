//! Which inode the kernel was last lent at each name.
//!
//! A rename or `rmdir` of a lent name comes with no lookup, and FUSE does not say which inode the kernel has found. The loan
//! may have been recalled since, and the name given to another inode. So a record outlasts its loan.

use std::collections::HashMap;
use std::time::Instant;

use sk_protocol::storage::{InodeId, Place};

const RECORDS_BEFORE_PRUNING_MIN: usize = 1024;

#[derive(Default)]
pub struct LentNames {
    inodes: HashMap<Place, (InodeId, Instant)>,
    places: HashMap<InodeId, Place>,
    count_after_pruning: usize,
}

impl LentNames {
    /// The inode, and since when the kernel has had it there.
    pub fn at(&self, place: &Place) -> Option<(InodeId, Instant)> {
        self.inodes.get(place).copied()
    }

    pub fn note_loan(&mut self, inode: InodeId, place: Place, now: Instant) {
        self.forget(inode);
        self.places.insert(inode, place.clone());
        self.inodes.insert(place, (inode, now));
    }

    /// The kernel moves a name together with its lifetime.
    pub fn note_rename(&mut self, inode: InodeId, from: &Place, to: Place, now: Instant) {
        if self.places.get(&inode) == Some(from) {
            self.note_loan(inode, to, now);
        }
    }

    pub fn forget(&mut self, inode: InodeId) {
        if let Some(place) = self.places.remove(&inode)
            && self.at(&place).is_some_and(|(there, _)| there == inode)
        {
            self.inodes.remove(&place);
        }
    }

    /// Gives all the inodes each time that their number has doubled. Pass those that the kernel has dropped to [`Self::prune`].
    pub fn due_for_pruning(&self) -> Option<Vec<InodeId>> {
        let is_due = self.places.len() >= RECORDS_BEFORE_PRUNING_MIN.max(2 * self.count_after_pruning);
        is_due.then(|| self.places.keys().copied().collect())
    }

    pub fn prune(&mut self, dropped: Vec<InodeId>) {
        dropped.into_iter().for_each(|inode| self.forget(inode));
        self.count_after_pruning = self.places.len();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_exchange_swaps_two_lent_names() {
        let (mut lent, now) = (LentNames::default(), Instant::now());
        let [a, b]: [Place; 2] = ["a", "b"].map(|name| (InodeId::FILES, name.into()));
        lent.note_loan(InodeId(10), a.clone(), now);
        lent.note_loan(InodeId(11), b.clone(), now);
        lent.note_rename(InodeId(10), &a, b.clone(), now);
        lent.note_rename(InodeId(11), &b, a.clone(), now);
        assert_eq!([&a, &b].map(|place| lent.at(place).map(|it| it.0.0)), [Some(11), Some(10)]);
    }
}
