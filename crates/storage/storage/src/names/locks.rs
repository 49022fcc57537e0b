//! Who holds which advisory lock.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use sk_protocol::storage::{APPENDING, FileError, InodeId, Lock, LockFamily, LockMode, SessionId};

use super::Outcome;

/// Every change to an inode's locks looks at all of them.
const LOCKS_PER_INODE_MAX: usize = 1 << 16;
/// Locks are in every replica's memory. Once the rack has this many, a file gets no more than its first few. Each such file
/// is open, and so is charged to a job.
const LOCKS_MAX: usize = 1 << 20;
pub const ASSURED_LOCKS_PER_INODE: usize = 64;

type ByInode = BTreeMap<InodeId, Vec<(SessionId, Lock)>>;

#[derive(Clone, Default)]
pub struct Locks {
    held: ByInode,
    /// The files on which each session has any, so that its end takes time only for those.
    by_session: BTreeSet<(SessionId, InodeId)>,
    count: usize,
}

impl From<Locks> for ByInode {
    fn from(locks: Locks) -> Self {
        locks.held
    }
}

impl From<ByInode> for Locks {
    fn from(held: ByInode) -> Self {
        let mut locks = Self::default();
        held.into_iter().for_each(|(inode, of_inode)| locks.replace(inode, of_inode));
        locks
    }
}

impl Locks {
    pub fn conflict(&self, inode: InodeId, session: SessionId, wanted: &Lock) -> Option<Lock> {
        self.conflicts(inode, session, *wanted).next().map(|(_, held)| held)
    }

    pub fn conflicts(
        &self,
        inode: InodeId,
        session: SessionId,
        wanted: Lock,
    ) -> impl Iterator<Item = (SessionId, Lock)> {
        let in_the_way = move |(holder, held): &&(SessionId, Lock)| {
            held.excludes(&wanted) && (*holder, held.owner) != (session, wanted.owner)
        };
        self.held.get(&inode).into_iter().flatten().filter(in_the_way).copied()
    }

    pub fn of_programs(&self, inode: InodeId, session: SessionId) -> impl Iterator<Item = Lock> {
        let all = self.held.get(&inode).into_iter().flatten();
        all.filter(move |(holder, held)| *holder == session && held.family.is_for_programs())
            .map(|(_, held)| *held)
    }

    /// Those of the inodes that have a `flock`, each with its mode.
    pub fn flocks_within(
        &self,
        inodes: RangeInclusive<InodeId>,
    ) -> impl Iterator<Item = (InodeId, LockMode)> {
        let inodes = (!inodes.is_empty()).then(|| self.held.range(inodes)).into_iter().flatten();
        inodes
            .filter_map(|(&inode, _)| Some((inode, self.of_family(inode, LockFamily::Flock).next()?.1.mode)))
    }

    /// Adds a lock whatever it conflicts with.
    pub(super) fn insert(&mut self, inode: InodeId, session: SessionId, lock: Lock) {
        let mut locks = self.take(inode);
        locks.push((session, lock));
        self.replace(inode, locks);
    }

    /// Does nothing unless the session has exactly this lock.
    pub(super) fn remove(&mut self, inode: InodeId, session: SessionId, lock: Lock) {
        let mut locks = self.take(inode);
        locks.retain(|held| *held != (session, lock));
        self.replace(inode, locks);
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// Whether setting this would leave more locks. An unlock does if it splits a range.
    pub fn would_grow(&self, inode: InodeId, session: SessionId, new: Lock) -> bool {
        self.with(inode, session, new).is_ok_and(|locks| locks.len() > self.count_on(inode))
    }

    pub fn count_on(&self, inode: InodeId) -> usize {
        self.held.get(&inode).map_or(0, Vec::len)
    }

    pub fn any_held_by(&self, session: SessionId) -> bool {
        self.locked_by(session).next().is_some()
    }

    fn locked_by(&self, session: SessionId) -> impl Iterator<Item = InodeId> {
        self.by_session.range((session, InodeId(0))..=(session, InodeId(u64::MAX))).map(|&(_, inode)| inode)
    }

    pub fn has_exclusive_record(&self, inode: InodeId) -> bool {
        self.held.get(&inode).is_some_and(|locks| locks.iter().any(|(_, held)| held.is_exclusive_record()))
    }

    pub fn has_records(&self, inode: InodeId) -> bool {
        self.of_family(inode, LockFamily::Record).next().is_some()
    }

    /// Whether there is a lock that the session's commits must heed or end, as delegated ones would not.
    pub fn bars_delegation(&self, inode: InodeId, to: SessionId) -> bool {
        self.of_family(inode, LockFamily::Mapping).any(|(holder, _)| *holder != to)
            || self.of_family(inode, LockFamily::Append).next().is_some()
            || !self.may_truncate(inode, to)
    }

    pub fn may_truncate(&self, inode: InodeId, session: SessionId) -> bool {
        self.of_family(inode, LockFamily::Size).all(|(holder, _)| *holder == session)
    }

    pub fn may_append(&self, inode: InodeId, session: SessionId) -> bool {
        // Whoever is in the middle of an append comes before whoever is next.
        let first = self.of_family(inode, LockFamily::Append).min_by_key(|(_, held)| held.first);
        first.is_none_or(|(holder, _)| *holder == session)
    }

    /// This is not refused for lack of room, since a file has only one such lock.
    pub fn note_append(&mut self, inode: InodeId, session: SessionId, is_part: bool) {
        let (family, mode) = (LockFamily::Append, LockMode::Exclusive);
        let mut locks = self.take(inode);
        locks.retain(|(holder, held)| (*holder, held.family) != (session, family));
        if is_part {
            locks.push((session, Lock { family, owner: 0, pid: 0, mode, first: APPENDING, last: APPENDING }));
        }
        self.replace(inode, locks);
    }

    fn of_family(&self, inode: InodeId, family: LockFamily) -> impl Iterator<Item = &(SessionId, Lock)> {
        self.held.get(&inode).into_iter().flatten().filter(move |(_, held)| held.family == family)
    }

    pub fn set(&mut self, inode: InodeId, session: SessionId, new: Lock) -> Outcome<()> {
        let locks = self.with(inode, session, new)?;
        // An unlock too adds one, if it splits a range.
        let has_grown = locks.len() > self.count_on(inode);
        // The file client's own are few, and whoever may only read a file must not keep others from writing it.
        if new.family.is_for_programs() && has_grown && !self.has_room_for(locks.len()) {
            return Err(FileError::NoSpace);
        }
        self.replace(inode, locks);
        Ok(())
    }

    /// For a lock that a program was given under a lease, so there must be room. A session has only a few of those.
    pub fn set_granted(&mut self, inode: InodeId, session: SessionId, new: Lock) -> Outcome<()> {
        self.with(inode, session, new).map(|locks| self.replace(inode, locks))
    }

    /// The file's locks, as they would be with this one.
    fn with(&self, inode: InodeId, session: SessionId, mut new: Lock) -> Outcome<Vec<(SessionId, Lock)>> {
        if new.first > new.last {
            return Err(FileError::Invalid);
        }
        if self.conflict(inode, session, &new).is_some() {
            return Err(FileError::Locked);
        }
        let before = self.held.get(&inode).map_or(&[][..], Vec::as_slice);
        let (first, last) = (new.first, new.last);
        let mut kept = Vec::new();
        for &(holder, held) in before {
            let touches = held.first <= last.saturating_add(1) && first <= held.last.saturating_add(1);
            if (holder, held.owner, held.family) != (session, new.owner, new.family) || !touches {
                kept.push((holder, held));
            } else if held.mode == new.mode {
                (new.first, new.last) = (new.first.min(held.first), new.last.max(held.last));
            } else {
                kept.extend((held.first < first).then(|| (holder, Lock { last: first - 1, ..held })));
                kept.extend((held.last > last).then(|| (holder, Lock { first: last + 1, ..held })));
            }
        }
        kept.extend((new.mode != LockMode::Unlocked).then_some((session, new)));
        Ok(kept)
    }

    fn replace(&mut self, inode: InodeId, locks: Vec<(SessionId, Lock)>) {
        self.take(inode);
        self.count += locks.len();
        self.by_session.extend(holders(&locks).map(|session| (session, inode)));
        if !locks.is_empty() {
            self.held.insert(inode, locks);
        }
    }

    fn take(&mut self, inode: InodeId) -> Vec<(SessionId, Lock)> {
        let locks = self.held.remove(&inode).unwrap_or_default();
        self.count -= locks.len();
        holders(&locks).for_each(|session| _ = self.by_session.remove(&(session, inode)));
        locks
    }

    fn has_room_for(&self, of_one_inode: usize) -> bool {
        of_one_inode <= ASSURED_LOCKS_PER_INODE
            || (of_one_inode <= LOCKS_PER_INODE_MAX && self.count < LOCKS_MAX)
    }

    pub fn forget_session(&mut self, session: SessionId) {
        for inode in self.locked_by(session).collect::<Vec<_>>() {
            let mut locks = self.take(inode);
            locks.retain(|(holder, _)| *holder != session);
            self.replace(inode, locks);
        }
    }

    pub fn forget_inode(&mut self, inode: InodeId) {
        self.take(inode);
    }
}

/// A session may come more than once, but not for each lock of a run.
fn holders(locks: &[(SessionId, Lock)]) -> impl Iterator<Item = SessionId> {
    locks.chunk_by(|one, next| one.0 == next.0).map(|run| run[0].0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SESSION: SessionId = SessionId(1);

    fn lock(mode: LockMode, first: u64, last: u64) -> Lock {
        Lock { family: LockFamily::Record, owner: 1, pid: 1, mode, first, last }
    }

    /// Each holds the first three bytes of every four.
    fn full_files(count: usize) -> Locks {
        let ranges =
            (0..LOCKS_PER_INODE_MAX as u64).map(|at| (SESSION, lock(LockMode::Shared, 4 * at, 4 * at + 2)));
        ByInode::from_iter((0..count as u64).map(|inode| (InodeId(inode), ranges.clone().collect()))).into()
    }

    #[test]
    fn unlocking_cannot_split_a_files_locks_past_their_limit() {
        let mut locks = full_files(1);
        assert_eq!(locks.set(InodeId(0), SESSION, lock(LockMode::Unlocked, 1, 1)), Err(FileError::NoSpace));
        assert!(locks.conflict(InodeId(0), SessionId(2), &lock(LockMode::Exclusive, 1, 1)).is_some());
        locks.set(InodeId(0), SESSION, lock(LockMode::Unlocked, 0, u64::MAX)).unwrap();
        assert!(!locks.any_held_by(SESSION));
    }

    #[test]
    fn a_readers_locks_leave_room_for_those_that_writing_takes() {
        let mut locks = full_files(1);
        for family in [LockFamily::Mapping, LockFamily::Append, LockFamily::Size] {
            assert_eq!(
                locks.set(InodeId(0), SessionId(2), Lock { family, ..lock(LockMode::Shared, 0, 0) }),
                Ok(())
            );
        }
    }

    #[test]
    fn a_hoard_of_locks_is_bounded_and_leaves_every_file_its_first_few() {
        let (mut locks, other) = (full_files(LOCKS_MAX / LOCKS_PER_INODE_MAX), InodeId(1000));
        let is_granted = |at: &u64| locks.set(other, SESSION, lock(LockMode::Shared, 2 * at, 2 * at)).is_ok();
        assert_eq!((0..1000).take_while(is_granted).count(), ASSURED_LOCKS_PER_INODE);
    }
}
