//! What a session has open and under way, which its heartbeats tell the names group.

use std::cmp::Ordering;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use parking_lot::Mutex;
use sk_protocol::storage::{ChangeId, ChunkId, ChunkKind, Held, InodeId, SessionHeartbeat, SessionId};

/// They make one log entry. The rest go with the next heartbeats.
const ABANDONED_AT_ONCE_MAX: usize = 1 << 16;

#[derive(Clone)]
pub(crate) struct Ledger {
    session: SessionId,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    next_change: u64,
    changes_under_way: BTreeSet<u64>,
    /// For each [`ChunkKind`].
    chunk_counts: [u64; 5],
    abandoned: Vec<u64>,
    held: HashMap<InodeId, u32>,
    orphans_heard: u64,
    /// A count of orphans, and the first change begun after hearing it. An earlier one may be creating
    /// one of those orphans and not hold it yet, so the count is confirmed only once they are all done.
    orphans_unconfirmed: Option<(u64, u64)>,
    heartbeats: u64,
    term_heard: u64,
}

impl State {
    fn finished_below(&self) -> u64 {
        self.changes_under_way.first().copied().unwrap_or(self.next_change)
    }
}

impl Ledger {
    pub fn new(session: SessionId) -> Self {
        Self { session, state: Arc::default() }
    }

    pub fn begin_change(&self) -> UnderWay<'_> {
        let mut state = self.state.lock();
        let sequence = state.next_change;
        state.next_change += 1;
        state.changes_under_way.insert(sequence);
        let id = ChangeId { session: self.session, sequence, finished_below: state.finished_below() };
        UnderWay { ledger: self, id }
    }

    pub fn new_chunk(&self, kind: ChunkKind) -> Uncommitted {
        let mut state = self.state.lock();
        let count = &mut state.chunk_counts[kind as usize];
        let id = ChunkId::new(self.session, std::mem::replace(count, *count + 1), kind);
        Uncommitted { id, ledger: Mutex::new(Some(self.clone())) }
    }

    pub fn hold(&self, inode: InodeId) -> Hold {
        *self.state.lock().held.entry(inode).or_default() += 1;
        Hold { ledger: self.clone(), inode }
    }

    pub fn heartbeat(&self, map_version: u64) -> SessionHeartbeat {
        let mut state = self.state.lock();
        let finished_below = state.finished_below();
        if let Some((orphans, _)) = state.orphans_unconfirmed.take_if(|(_, after)| *after <= finished_below) {
            state.orphans_heard = orphans;
        }
        let left = state.abandoned.len().saturating_sub(ABANDONED_AT_ONCE_MAX);
        state.heartbeats += 1;
        SessionHeartbeat {
            mirrors_folder_locks: false,
            open_folders: None,
            session: self.session,
            sequence: state.heartbeats,
            term_heard: state.term_heard,
            ready_for_snapshot: None,
            orphans_heard: state.orphans_heard,
            held: Held::new(state.held.keys().copied().collect()),
            abandoned: state.abandoned.split_off(left),
            map_version,
        }
    }

    /// Compares a leader's Raft term with the highest so far.
    pub fn hear_of_term(&self, term: u64) -> Ordering {
        let mut state = self.state.lock();
        let order = term.cmp(&state.term_heard);
        state.term_heard = term.max(state.term_heard);
        order
    }

    /// Returns whether that is news.
    pub fn hear_of_orphans(&self, orphans: u64) -> bool {
        let mut state = self.state.lock();
        let news = orphans > state.orphans_heard && state.orphans_unconfirmed.is_none();
        if news {
            state.orphans_unconfirmed = Some((orphans, state.next_change));
        }
        news
    }
}

pub(crate) struct UnderWay<'a> {
    ledger: &'a Ledger,
    pub id: ChangeId,
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.ledger.state.lock().changes_under_way.remove(&self.id.sequence);
    }
}

/// A chunk's id, which is given up unless it is committed.
pub(crate) struct Uncommitted {
    pub id: ChunkId,
    ledger: Mutex<Option<Ledger>>,
}

impl Uncommitted {
    pub fn mark_committed(&self) {
        self.ledger.lock().take();
    }
}

impl Drop for Uncommitted {
    fn drop(&mut self) {
        if let Some(ledger) = self.ledger.get_mut() {
            ledger.state.lock().abandoned.push(self.id.sequence);
        }
    }
}

/// Keeps an inode alive after its last name is removed, on any node.
pub struct Hold {
    ledger: Ledger,
    inode: InodeId,
}

impl Drop for Hold {
    fn drop(&mut self) {
        let mut state = self.ledger.state.lock();
        let count = state.held.get_mut(&self.inode).expect("a hold is counted");
        *count -= 1;
        if *count == 0 {
            state.held.remove(&self.inode);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heartbeat_is_bounded_and_yet_loses_no_hold_or_abandoned_chunk() {
        let ledger = Ledger::new(SessionId(1));
        let count = Held::LISTED_MAX as u64 + 1000;
        let _holds: Vec<_> = (0..count).map(|number| ledger.hold(InodeId(2 * number))).collect();
        (0..=ABANDONED_AT_ONCE_MAX).for_each(|_| drop(ledger.new_chunk(ChunkKind::Ordinary)));
        let SessionHeartbeat { held: Held { mut listed, all_from }, abandoned, .. } = ledger.heartbeat(0);
        listed.sort();
        assert!(listed.iter().map(|inode| inode.0).eq((0..Held::LISTED_MAX as u64).map(|number| 2 * number)));
        assert_eq!(all_from, Some(InodeId(2 * Held::LISTED_MAX as u64)));
        assert_eq!((abandoned.len(), ledger.heartbeat(0).abandoned), (ABANDONED_AT_ONCE_MAX, vec![0]));
    }

    #[test]
    fn a_file_that_is_unlinked_while_its_creation_is_on_the_way_back_is_not_given_up() {
        let ledger = Ledger::new(SessionId(1));
        let creation = ledger.begin_change();
        ledger.hear_of_orphans(1);
        assert_eq!(ledger.heartbeat(0).orphans_heard, 0);
        let _hold = ledger.hold(InodeId(9));
        drop(creation);
        let heartbeat = ledger.heartbeat(0);
        assert_eq!((heartbeat.orphans_heard, heartbeat.held.listed), (1, vec![InodeId(9)]));
    }
}
