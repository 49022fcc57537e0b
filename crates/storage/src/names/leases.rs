//! Leases, which let compute nodes answer questions about an inode by themselves.
//!
//! While an inode is leased, nothing about it changes, a directory's names included, and nobody has an
//! exclusive record lock on it. A lease has no term: it ends when it is given back, or with its session.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use sk_protocol::storage::{Change, FileError, FileTime, InodeId, SessionId};

use super::{Names, Outcome};

/// After a recall, writers have the inode to themselves until the clock's seconds have moved this far.
const QUIET_SECONDS: u64 = 2;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Leases(BTreeMap<InodeId, Leased>);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Leased {
    holders: BTreeSet<SessionId>,
    recalled_at: Option<FileTime>,
}

impl Leases {
    pub fn is_leased(&self, inode: InodeId) -> bool {
        self.0.get(&inode).is_some_and(|leased| !leased.holders.is_empty())
    }

    pub fn count(&self) -> usize {
        self.0.values().filter(|leased| !leased.holders.is_empty()).count()
    }

    pub fn may_keep(&self, inode: InodeId, session: SessionId) -> bool {
        self.0
            .get(&inode)
            .is_some_and(|leased| leased.recalled_at.is_none() && leased.holders.contains(&session))
    }

    /// Whether somebody waits for a lease that this session has.
    pub fn is_in_the_way(&self, session: SessionId) -> bool {
        self.0.values().any(|leased| leased.recalled_at.is_some() && leased.holders.contains(&session))
    }

    pub(super) fn check_free(&self, inode: InodeId) -> Outcome<()> {
        if self.is_leased(inode) { Err(FileError::Leased(inode)) } else { Ok(()) }
    }

    pub(super) fn recall(&mut self, inode: InodeId, now: FileTime) {
        self.0.entry(inode).and_modify(|leased| leased.recalled_at = Some(now));
    }

    pub(super) fn give_back(&mut self, inode: InodeId, session: SessionId) {
        self.0.entry(inode).and_modify(|leased| _ = leased.holders.remove(&session));
    }

    pub(super) fn forget_session(&mut self, session: SessionId) {
        self.0.values_mut().for_each(|leased| _ = leased.holders.remove(&session));
    }

    fn grant(&mut self, inode: InodeId, session: SessionId, now: FileTime) -> Outcome<()> {
        let is_recent = |time: FileTime| time.seconds.abs_diff(now.seconds) < QUIET_SECONDS;
        self.0.retain(|_, leased| !leased.holders.is_empty() || leased.recalled_at.is_some_and(is_recent));
        let leased = self.0.entry(inode).or_default();
        if leased.recalled_at.is_some() {
            return Err(FileError::Locked);
        }
        leased.holders.insert(session);
        Ok(())
    }
}

impl Names {
    pub fn leases(&self) -> &Leases {
        &self.leases
    }

    pub(super) fn take_lease(&mut self, session: SessionId, id: InodeId, now: FileTime) -> Outcome<InodeId> {
        // An orphan is destroyed without a recall.
        if self.tree.inode(id)?.attributes.links == 0 || self.locks.has_exclusive_record(id) {
            return Err(FileError::Locked);
        }
        self.leases.grant(id, session, now).map(|()| id)
    }

    /// Fails if the change could make untrue what the holder of a lease knows.
    pub(super) fn check_leases(&self, change: &Change) -> Outcome<()> {
        let free = |inode: &InodeId| self.leases.check_free(*inode);
        let free_with_child = |parent, name| {
            free(parent)?;
            self.tree.find(*parent, name)?.iter().try_for_each(free)
        };
        match change {
            Change::Create { parent, .. } => free(parent),
            Change::Link { inode, parent, .. } => free(inode).and(free(parent)),
            Change::Unlink { parent, name } | Change::RemoveDirectory { parent, name } => {
                free_with_child(parent, name)
            }
            Change::Rename { parent, name, new_parent, new_name, .. } => {
                free_with_child(parent, name).and(free_with_child(new_parent, new_name))
            }
            Change::SetAttributes { inode, .. }
            | Change::Punch { inode, .. }
            | Change::Extend { inode, .. } => free(inode),
            Change::Commit(commit) => free(&commit.inode),
            Change::SetLock { inode, lock } if lock.is_exclusive_record() => free(inode),
            // A rewrite keeps bytes and attributes as they are, and nobody leases scratch files.
            Change::SetLock { .. }
            | Change::Rewrite { .. }
            | Change::MakeScratch { .. }
            | Change::RemoveScratch(_)
            | Change::TakeLease(_)
            | Change::GiveBackLease(_) => Ok(()),
        }
    }
}
