//! Who holds which lease, and what that keeps others from.
//!
//! While an inode is leased, nothing about it changes but by the steps of an exclusive holder, a directory's names
//! included, and nobody else has an exclusive record lock on it. Nobody at all is told of an inode that is leased
//! exclusively. A lease ends when it is given back, or once its session has ended and its term has then run out.

use std::collections::{BTreeMap, BTreeSet};

use imbl::{OrdMap, OrdSet};
use sk_protocol::storage::{
    Change, FileError, FileTime, InodeId, LeaseMode, LockFamily, LockMode, Query, SessionId,
};

use super::stored::{self, LeaseRow, Recall};
use super::{Names, Outcome};

/// After a recall, the inode is not leased again until the clock's seconds have moved this far, either way.
const QUIET_SECONDS: u64 = 2;

#[derive(Clone, Default)]
pub struct Leases {
    held: OrdMap<InodeId, Holders>,
    /// The same leases, so that the end of a session takes time only for its own.
    by_session: OrdSet<(SessionId, InodeId)>,
    delegations: usize,
    recalled: BTreeMap<InodeId, Recall>,
    /// Sessions that have ended, but whose nodes may not know, and may still trust their leases.
    lapsing: BTreeSet<SessionId>,
}

#[derive(Clone)]
struct Holders {
    mode: LeaseMode,
    sessions: Vec<SessionId>,
}

impl From<Leases> for stored::Leases {
    fn from(Leases { held, by_session: _, delegations: _, recalled, lapsing }: Leases) -> Self {
        let row = |(&inode, holders): (_, &Holders)| LeaseRow(inode, holders.mode, holders.sessions.clone());
        Self { held: held.iter().map(row).collect(), recalled, lapsing }
    }
}

impl From<stored::Leases> for Leases {
    fn from(stored::Leases { held, recalled, lapsing }: stored::Leases) -> Self {
        let mut leases = Self { recalled, lapsing, ..Self::default() };
        for LeaseRow(inode, mode, sessions) in held {
            leases.by_session.extend(sessions.iter().map(|&session| (session, inode)));
            leases.delegations += usize::from(mode == LeaseMode::Exclusive);
            leases.held.insert(inode, Holders { mode, sessions });
        }
        leases
    }
}

impl Leases {
    pub fn is_leased(&self, inode: InodeId) -> bool {
        self.held.contains_key(&inode)
    }

    pub fn is_delegated(&self, inode: InodeId) -> bool {
        self.held.get(&inode).is_some_and(|holders| holders.mode == LeaseMode::Exclusive)
    }

    pub(super) fn leased_within(&self, [first, last]: [InodeId; 2]) -> impl Iterator<Item = InodeId> {
        self.held.range(first..=last.max(first)).map(|(&inode, _)| inode)
    }

    pub fn has_delegations(&self) -> bool {
        self.delegations > 0
    }

    pub fn count(&self) -> usize {
        self.held.len()
    }

    pub fn mode_of(&self, inode: InodeId, session: SessionId) -> Option<LeaseMode> {
        self.held
            .get(&inode)
            .filter(|holders| holders.sessions.contains(&session))
            .map(|holders| holders.mode)
    }

    /// The leases of this session that somebody waits for.
    pub fn recalled_from(&self, session: SessionId) -> impl Iterator<Item = InodeId> {
        self.recalled.keys().copied().filter(move |&inode| self.mode_of(inode, session).is_some())
    }

    pub fn is_in_the_way(&self, session: SessionId) -> bool {
        self.recalled_from(session).next().is_some()
    }

    /// The sessions that somebody waits for.
    pub fn in_the_way(&self) -> BTreeSet<SessionId> {
        let holders = self.recalled.keys().filter_map(|inode| self.held.get(inode));
        holders.flat_map(|holders| holders.sessions.iter().copied()).collect()
    }

    pub fn lapsing(&self) -> impl Iterator<Item = SessionId> {
        self.lapsing.iter().copied()
    }

    pub(super) fn is_leased_to_others(&self, inode: InodeId, session: SessionId) -> bool {
        self.held.get(&inode).is_some_and(|holders| holders.sessions != [session])
    }

    pub(super) fn check_free(&self, inode: InodeId) -> Outcome<()> {
        if self.is_leased(inode) { Err(FileError::Leased(inode)) } else { Ok(()) }
    }

    pub(super) fn check_not_delegated(&self, inode: InodeId) -> Outcome<()> {
        if self.is_delegated(inode) { Err(FileError::Leased(inode)) } else { Ok(()) }
    }

    pub(super) fn recall(&mut self, inode: InodeId, by: SessionId, now: FileTime) {
        let Some(holders) = self.held.get(&inode) else { return };
        let is_alone = self.recalled.get(&inode).is_none_or(|earlier| earlier.only_writer == Some(by));
        let only_writer = (is_alone && holders.mode == LeaseMode::Shared).then_some(by);
        self.recalled.insert(inode, Recall { at: now, only_writer });
    }

    pub(super) fn forget_old_recalls(&mut self, now: FileTime) {
        let is_recent = |recall: &Recall| recall.at.seconds.abs_diff(now.seconds) < QUIET_SECONDS;
        self.recalled.retain(|inode, recall| is_recent(recall) || self.held.contains_key(inode));
    }

    /// Does nothing if somebody else uses the inode, or wants to. It never weakens a lease.
    pub(super) fn grant(&mut self, inode: InodeId, session: SessionId, mode: LeaseMode) {
        if let Some(recall) = self.recalled.get(&inode) {
            if (mode, recall.only_writer) != (LeaseMode::Exclusive, Some(session)) || self.is_leased(inode) {
                return;
            }
            self.recalled.remove(&inode);
        }
        let was_delegated = self.is_delegated(inode);
        let holders = self.held.entry(inode).or_insert(Holders { mode, sessions: vec![session] });
        match (mode, holders.mode) {
            (LeaseMode::Exclusive, _) if holders.sessions == [session] => holders.mode = mode,
            (LeaseMode::Shared, LeaseMode::Shared) if !holders.sessions.contains(&session) => {
                holders.sessions.push(session)
            }
            _ => {}
        }
        self.delegations += usize::from(!was_delegated && holders.mode == LeaseMode::Exclusive);
        if holders.sessions.contains(&session) {
            self.by_session.insert((session, inode));
        }
    }

    pub(super) fn downgrade(&mut self, inode: InodeId, session: SessionId) {
        if let Some(holders) = self.held.get_mut(&inode).filter(|holders| holders.sessions == [session]) {
            self.delegations -= usize::from(holders.mode == LeaseMode::Exclusive);
            holders.mode = LeaseMode::Shared;
        }
    }

    pub(super) fn give_back(&mut self, inode: InodeId, session: SessionId) {
        let Some(holders) = self.held.get_mut(&inode) else { return };
        holders.sessions.retain(|&holder| holder != session);
        self.by_session.remove(&(session, inode));
        if holders.sessions.is_empty() {
            self.delegations -= usize::from(holders.mode == LeaseMode::Exclusive);
            self.held.remove(&inode);
        }
    }

    pub(super) fn begin_lapse(&mut self, session: SessionId) {
        if self.held_by(session).next().is_some() {
            self.lapsing.insert(session);
        }
    }

    pub(super) fn end_lapse(&mut self, session: SessionId) {
        if self.lapsing.remove(&session) {
            let inodes: Vec<_> = self.held_by(session).collect();
            inodes.into_iter().for_each(|inode| self.give_back(inode, session));
        }
    }

    pub(super) fn free(&mut self, session: SessionId) {
        let recalled: Vec<_> = self.recalled_from(session).collect();
        self.end_lapse(session);
        for inode in recalled.iter().filter(|inode| !self.held.contains_key(*inode)) {
            self.recalled.remove(inode);
        }
    }

    pub fn held_by(&self, session: SessionId) -> impl Iterator<Item = InodeId> {
        self.by_session.range((session, InodeId(0))..=(session, InodeId(u64::MAX))).map(|&(_, inode)| inode)
    }
}

impl Names {
    pub fn leases(&self) -> &Leases {
        &self.leases
    }

    pub(super) fn touched_by(&self, change: &Change) -> Vec<InodeId> {
        change.touched(|parent, name| self.tree.find(parent, name).ok().flatten())
    }

    /// Fails if the change could make untrue what the holder of a lease knows, or miss what it has done.
    pub(super) fn check_change(&self, session: SessionId, change: &Change) -> Outcome<()> {
        match change {
            // Whoever takes a lock is promised the file's present contents.
            Change::SetLock { inode, lock }
                if !lock.is_exclusive_record()
                    && lock.mode != LockMode::Unlocked
                    && self.leases.mode_of(*inode, session).is_none() =>
            {
                self.leases.check_not_delegated(*inode)
            }
            _ => self.touched_by(change).into_iter().try_for_each(|inode| self.leases.check_free(inode)),
        }
    }

    /// Fails if the answer could be out of date.
    pub(super) fn check_query(&self, query: &Query) -> Outcome<()> {
        match query {
            Query::TestLock { inode, lock } if lock.is_exclusive_record() => self.leases.check_free(*inode),
            // The holder of a delegation may have granted an exclusive lock itself.
            Query::TestLock { inode, lock } if lock.family == LockFamily::Record => {
                self.leases.check_not_delegated(*inode)
            }
            Query::TestLock { .. } | Query::LockHolder { .. } => Ok(()),
            Query::Lookup { parent, name } => {
                self.leases.check_not_delegated(*parent)?;
                self.tree
                    .find(*parent, name)
                    .ok()
                    .flatten()
                    .map_or(Ok(()), |child| self.leases.check_not_delegated(child))
            }
            _ => self.leases.check_not_delegated(query.subject()),
        }
    }
}
