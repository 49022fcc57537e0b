//! Who holds which advisory lock.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use sk_protocol::storage::{FileError, InodeId, Lock, LockMode, SessionId};

use super::Outcome;

/// Every change to an inode's locks looks at all of them.
const LOCKS_PER_INODE_MAX: usize = 1 << 16;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Locks(BTreeMap<InodeId, Vec<(SessionId, Lock)>>);

impl Locks {
    pub fn conflict(&self, inode: InodeId, session: SessionId, wanted: &Lock) -> Option<Lock> {
        let in_the_way = |(holder, held): &&(SessionId, Lock)| {
            let excludes = matches!(
                (held.mode, wanted.mode),
                (LockMode::Exclusive, LockMode::Shared) | (_, LockMode::Exclusive)
            );
            excludes
                && held.family == wanted.family
                && (*holder, held.owner) != (session, wanted.owner)
                && held.first <= wanted.last
                && wanted.first <= held.last
        };
        self.0.get(&inode)?.iter().find(in_the_way).map(|(_, held)| *held)
    }

    pub fn any_held_by(&self, session: SessionId) -> bool {
        self.0.values().flatten().any(|(holder, _)| *holder == session)
    }

    pub fn has_exclusive_record(&self, inode: InodeId) -> bool {
        self.0.get(&inode).is_some_and(|locks| locks.iter().any(|(_, held)| held.is_exclusive_record()))
    }

    pub fn set(&mut self, inode: InodeId, session: SessionId, mut new: Lock) -> Outcome<()> {
        if new.first > new.last {
            return Err(FileError::Invalid);
        }
        if self.conflict(inode, session, &new).is_some() {
            return Err(FileError::Locked);
        }
        if new.mode != LockMode::Unlocked && self.0.get(&inode).map_or(0, Vec::len) >= LOCKS_PER_INODE_MAX {
            return Err(FileError::NoSpace);
        }
        let (first, last) = (new.first, new.last);
        let mut kept = Vec::new();
        for (holder, held) in self.0.remove(&inode).unwrap_or_default() {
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
        if !kept.is_empty() {
            self.0.insert(inode, kept);
        }
        Ok(())
    }

    pub fn forget_session(&mut self, session: SessionId) {
        self.0.retain(|_, locks| {
            locks.retain(|(holder, _)| *holder != session);
            !locks.is_empty()
        });
    }

    pub fn forget_inode(&mut self, inode: InodeId) {
        self.0.remove(&inode);
    }
}
