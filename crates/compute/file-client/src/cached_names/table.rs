//! Which names the kernel may be trusting, with no clock, thread or kernel of its own.

use std::collections::HashMap;
use std::time::Duration;

use sk_protocol::storage::{InodeId, Place};
use tokio::sync::oneshot;

/// Closes once the kernel no longer trusts a name.
pub type Gone = oneshot::Receiver<()>;

#[derive(Default)]
pub struct Table {
    entries: HashMap<InodeId, Entry>,
    places: HashMap<Place, InodeId>,
    serials: u64,
    /// The last goes first: a lease that somebody waits for is released after its neighbours.
    due: Vec<Expiry>,
    /// What each expirer's thread is working on, and whether its lookup has come.
    expiring: HashMap<u32, (Expiry, bool)>,
    /// The name that the primer is looking up, while nothing can have moved it since the primer began.
    priming: Option<Place>,
    /// How many changes that move, remove or add a name are under way in each directory.
    changing: HashMap<InodeId, u32>,
}

struct Entry {
    place: Place,
    serial: u64,
    /// Unknown until the primer's call has returned, since only then has the lifetime surely begun.
    trusted_until: Option<Duration>,
    /// Not empty once it is recalled.
    waiters: Vec<oneshot::Sender<()>>,
}

/// A name for an expirer to take back from the kernel.
#[derive(Clone)]
pub struct Expiry {
    pub place: Place,
    pub inode: InodeId,
    serial: u64,
}

impl Entry {
    fn expiry(&self, inode: InodeId) -> Option<Expiry> {
        let is_due = self.trusted_until.is_some() && !self.waiters.is_empty();
        is_due.then(|| Expiry { place: self.place.clone(), inode, serial: self.serial })
    }
}

impl Table {
    pub fn contains(&self, inode: InodeId) -> bool {
        self.entries.contains_key(&inode)
    }

    pub fn inode_at(&self, place: &Place) -> Option<InodeId> {
        self.places.get(place).copied()
    }

    /// Says whether it is worth looking the name up.
    pub fn begin_priming(&mut self, place: &Place) -> bool {
        self.priming = (!self.changing.contains_key(&place.0)).then(|| place.clone());
        self.priming.is_some()
    }

    /// The primer's lookup has come. Says whether its answer may have a lifetime.
    pub fn prime(&mut self, place: &Place, inode: InodeId) -> bool {
        if self.priming.as_ref() != Some(place)
            || self
                .entries
                .get(&inode)
                .is_some_and(|entry| entry.place != *place || !entry.waiters.is_empty())
            || self.inode_at(place).is_some_and(|other| other != inode)
        {
            return false;
        }
        self.serials += 1;
        self.places.insert(place.clone(), inode);
        let entry =
            Entry { place: place.clone(), serial: self.serials, trusted_until: None, waiters: Vec::new() };
        self.entries.insert(inode, entry);
        true
    }

    /// The primer's call has returned. Says whether an expirer has work.
    pub fn end_priming(&mut self, place: &Place, trusted_until: Duration) -> bool {
        self.priming = None;
        if let Some(inode) = self.inode_at(place)
            && let Some(entry) = self.entries.get_mut(&inode).filter(|entry| entry.trusted_until.is_none())
        {
            entry.trusted_until = Some(trusted_until);
            self.due.extend(entry.expiry(inode));
        }
        !self.due.is_empty()
    }

    /// Gives `None` if the kernel trusts no name of this inode. Otherwise an expirer may have new work.
    pub fn recall(&mut self, inode: InodeId) -> Option<Gone> {
        let entry = self.entries.get_mut(&inode)?;
        let ((waiter, gone), is_first) = (oneshot::channel(), entry.waiters.is_empty());
        entry.waiters.retain(|waiter| !waiter.is_closed());
        entry.waiters.push(waiter);
        self.due.extend(entry.expiry(inode).filter(|_| is_first));
        Some(gone)
    }

    pub fn has_work(&self) -> bool {
        !self.due.is_empty()
    }

    pub fn begin_expiry(&mut self, thread: u32) -> Option<Expiry> {
        while let Some(expiry) = self.due.pop() {
            if self.is_pending(&expiry) {
                self.expiring.insert(thread, (expiry.clone(), false));
                return Some(expiry);
            }
        }
        None
    }

    /// If this is an expirer's lookup of its name, gives the inode that has it. The answer must have no lifetime.
    pub fn note_lookup(&mut self, thread: u32, place: &Place) -> Option<InodeId> {
        let (expiry, _) =
            self.expiring.get(&thread).filter(|(it, _)| it.place == *place && self.is_pending(it))?;
        let expiry = expiry.clone();
        self.expiring.insert(thread, (expiry, true)).map(|(expiry, _)| expiry.inode)
    }

    /// The expirer's call has returned. Says whether the kernel may still trust the name.
    pub fn end_expiry(&mut self, thread: u32) -> bool {
        let Some((expiry, was_answered)) = self.expiring.remove(&thread) else { return false };
        if was_answered {
            self.note_expired(&expiry);
        }
        self.is_pending(&expiry)
    }

    fn is_pending(&self, expiry: &Expiry) -> bool {
        self.entries.get(&expiry.inode).is_some_and(|entry| entry.serial == expiry.serial)
    }

    pub fn note_expired(&mut self, expiry: &Expiry) {
        if self.is_pending(expiry) {
            self.remove(expiry.inode);
        }
    }

    /// Also for an inode that the kernel has forgotten, and so has no name for.
    pub fn remove(&mut self, inode: InodeId) {
        self.entries.remove(&inode).map(|entry| self.places.remove(&entry.place));
    }

    /// `now` must not be ahead of the clock that the kernel goes by. Gives the number of names that were waited out.
    pub fn remove_outlived(&mut self, now: Duration) -> usize {
        let is_over = |entry: &Entry| entry.trusted_until.is_some_and(|until| until < now);
        let over: Vec<_> =
            self.entries.extract_if(|_, entry| is_over(entry)).map(|(_, entry)| entry).collect();
        over.iter().for_each(|entry| _ = self.places.remove(&entry.place));
        self.due.retain(|expiry| self.entries.contains_key(&expiry.inode));
        over.iter().filter(|entry| !entry.waiters.is_empty()).count()
    }

    pub fn begin_change(&mut self, directory: InodeId) {
        self.priming.take_if(|(parent, _)| *parent == directory);
        *self.changing.entry(directory).or_default() += 1;
    }

    pub fn end_change(&mut self, directory: InodeId) {
        self.changing.entry(directory).and_modify(|count| *count -= 1);
        if self.changing.get(&directory) == Some(&0) {
            self.changing.remove(&directory);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    const FOLDER: InodeId = InodeId(10);
    const FILE: InodeId = InodeId(11);
    const EXPIRER: u32 = 7;
    const SECOND: Duration = Duration::from_secs(1);

    fn place() -> Place {
        (FOLDER, "a".into())
    }

    fn prime(table: &mut Table) -> bool {
        table.begin_priming(&place()) && table.prime(&place(), FILE)
    }

    fn is_gone(gone: &mut Gone) -> bool {
        gone.try_recv() == Err(TryRecvError::Closed)
    }

    #[test]
    fn a_name_neither_expires_nor_runs_out_before_the_kernel_is_known_to_have_it() {
        let mut table = Table::default();
        assert!(prime(&mut table));
        let mut gone = table.recall(FILE).unwrap();
        table.remove_outlived(Duration::MAX);
        assert!(table.begin_expiry(EXPIRER).is_none() && !is_gone(&mut gone));
        assert!(table.end_priming(&place(), SECOND));
        assert!(table.begin_expiry(EXPIRER).is_some() && !prime(&mut table));
    }

    #[test]
    fn only_the_expirers_own_lookup_shows_that_a_name_has_expired() {
        let mut table = Table::default();
        prime(&mut table);
        table.end_priming(&place(), SECOND);
        let mut gone = table.recall(FILE).unwrap();
        table.begin_expiry(EXPIRER);
        assert!(table.note_lookup(EXPIRER + 1, &place()).is_none() && !is_gone(&mut gone));
        assert!(table.note_lookup(EXPIRER, &place()).is_some() && !is_gone(&mut gone));
        assert!(!table.end_expiry(EXPIRER) && is_gone(&mut gone));
    }

    #[test]
    fn a_late_expiry_does_not_count_for_a_name_that_was_cached_again() {
        let mut table = Table::default();
        prime(&mut table);
        table.end_priming(&place(), SECOND);
        let mut gone = table.recall(FILE).unwrap();
        table.begin_expiry(EXPIRER);
        assert_eq!(table.remove_outlived(2 * SECOND), 1);
        assert!(is_gone(&mut gone) && prime(&mut table));
        table.note_lookup(EXPIRER, &place());
        table.end_expiry(EXPIRER);
        assert!(table.contains(FILE));
    }

    #[test]
    fn a_lookup_that_a_rename_may_have_overtaken_gets_no_lifetime() {
        let mut table = Table::default();
        assert!(table.begin_priming(&place()));
        table.begin_change(FOLDER);
        table.end_change(FOLDER);
        assert!(!table.prime(&place(), FILE));
    }
}
