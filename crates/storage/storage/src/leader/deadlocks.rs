//! Finds cycles among those who wait for record locks, as `fcntl(2)` does.
//!
//! Waiters ask again every second, so a new leader soon knows them all.

use std::collections::{HashMap, HashSet};
use std::time::Instant;

use sk_protocol::storage::{InodeId, Lock, SessionId};

use crate::names::Locks;

type Owner = (SessionId, u64);

#[derive(Clone, Copy, PartialEq)]
pub struct Wait {
    pub session: SessionId,
    pub inode: InodeId,
    pub lock: Lock,
    pub began: Instant,
    /// When it was last known to go on. A signal may have ended it since.
    pub renewed: Instant,
}

/// The threads of one process may wait for different locks.
#[derive(Default)]
pub struct Waits(HashMap<Owner, Vec<Wait>>);

impl Wait {
    fn owner(&self) -> Owner {
        (self.session, self.lock.owner)
    }
}

impl Waits {
    pub fn insert(&mut self, wait: Wait) {
        self.0.entry(wait.owner()).or_default().push(wait);
    }

    pub fn remove(&mut self, wait: &Wait) {
        if self.0.get_mut(&wait.owner()).is_some_and(|waits| {
            waits.retain(|other| other != wait);
            waits.is_empty()
        }) {
            self.0.remove(&wait.owner());
        }
    }

    /// Only waits that were under way when `newest` began count, so the last to join a cycle is the one to fail.
    pub fn is_closing_cycle(&self, newest: &Wait, locks: &Locks) -> bool {
        let (mut seen, mut to_follow) = (HashSet::new(), vec![newest]);
        while let Some(wait) = to_follow.pop() {
            for (session, held) in locks.conflicts(wait.inode, wait.session, wait.lock) {
                let holder = (session, held.owner);
                if holder == newest.owner() {
                    return true;
                }
                let waits = self.0.get(&holder).filter(|_| seen.insert(holder)).into_iter().flatten();
                to_follow.extend(waits.filter(|other| (other.began..other.renewed).contains(&newest.began)));
            }
        }
        false
    }
}
