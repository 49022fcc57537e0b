//! Clients' sessions, and the fences that end them.

use std::collections::{BTreeMap, BTreeSet};

use sk_protocol::ids::{AttemptId, Incarnation, NodeId, NodeName};
use sk_protocol::storage::{
    Change, ChangeId, ChunkId, FileError, FileTime, InodeId, NamesReply, SessionHolder, SessionId, Step,
    scratch_name,
};

use super::stored::{self, Session};
use super::{Names, Outcome};

/// No checkpoint has more, so the folder of a job that is suspended or moved is out of its way at once.
const NAMES_REMOVED_AT_ONCE_MAX: usize = 100_000;
const NAMES_PRUNED_AT_ONCE: usize = 4096;

#[derive(Clone, Default)]
pub struct Sessions {
    live: BTreeMap<SessionId, Session>,
    last: SessionId,
    /// The group's era, in which all live sessions began.
    era: u64,
    /// Earlier incarnations are fenced.
    first_allowed: BTreeMap<NodeName, Incarnation>,
}

impl From<Sessions> for stored::Sessions {
    fn from(Sessions { live, last, era, first_allowed }: Sessions) -> Self {
        Self { live, last, era, first_allowed }
    }
}

impl From<stored::Sessions> for Sessions {
    fn from(stored::Sessions { live, last, era, first_allowed }: stored::Sessions) -> Self {
        Self { live, last, era, first_allowed }
    }
}

impl Sessions {
    pub fn get(&self, id: SessionId) -> Outcome<&Session> {
        self.live.get(&id).ok_or(FileError::SessionEnded)
    }

    pub fn get_mut(&mut self, id: SessionId) -> Outcome<&mut Session> {
        self.live.get_mut(&id).ok_or(FileError::SessionEnded)
    }

    pub fn iter(&self) -> impl Iterator<Item = (SessionId, &Session)> {
        self.live.iter().map(|(id, session)| (*id, session))
    }

    /// How many answers and runs of chunks they remember.
    pub fn item_count(&self) -> usize {
        self.live.values().map(|session| 1 + session.answers.len() + session.settled_chunks.len()).sum()
    }

    /// Once false, false for ever.
    pub fn may_commit(&self, chunk: ChunkId) -> bool {
        self.get(chunk.session)
            .map_or(chunk.session > self.last, |session| !session.has_settled(chunk.sequence))
    }
}

impl Session {
    pub fn earlier_answer(&mut self, id: ChangeId) -> Option<Outcome> {
        self.finished_below = self.finished_below.max(id.finished_below);
        while self.answers.first_key_value().is_some_and(|(&sequence, _)| sequence < self.finished_below) {
            self.answers.pop_first();
        }
        // A straggling repeat of a finished change. Nobody listens for its answer.
        if id.sequence < self.finished_below {
            return Some(Err(FileError::Invalid));
        }
        self.answers.get(&id.sequence).copied()
    }

    pub fn remember_answer(&mut self, id: ChangeId, answer: Outcome) {
        self.answers.insert(id.sequence, answer);
    }

    fn has_settled(&self, sequence: u64) -> bool {
        self.settled_chunks.range(..=sequence).next_back().is_some_and(|(_, &last)| sequence <= last)
    }

    pub fn settle_chunk(&mut self, sequence: u64) {
        if self.has_settled(sequence) {
            return;
        }
        let last =
            sequence.checked_add(1).and_then(|next| self.settled_chunks.remove(&next)).unwrap_or(sequence);
        match self.settled_chunks.range_mut(..sequence).next_back() {
            Some((_, end)) if *end + 1 == sequence => *end = last,
            _ => drop(self.settled_chunks.insert(sequence, last)),
        }
    }
}

impl Names {
    pub(super) fn open_session(
        &mut self,
        holder: SessionHolder,
        token: u64,
        now: FileTime,
    ) -> Outcome<NamesReply> {
        if let SessionHolder::Node(node) = holder {
            if self.sessions.first_allowed.get(&node.name).is_some_and(|&first| node.incarnation < first) {
                return Err(FileError::SessionEnded);
            }
            self.fence_before(node, now);
        }
        let sessions = &mut self.sessions;
        let repeated =
            sessions.iter().find(|(_, session)| session.token == token && session.holder == holder);
        let id = repeated.map(|(id, _)| id).unwrap_or_else(|| {
            // By the clock, so that chunk ids stay unique even if all members are given old disks.
            let milliseconds = now.seconds.max(0) as u64 * 1000 + u64::from(now.nanoseconds / 1_000_000);
            sessions.last.0 = milliseconds.max(sessions.last.0 + 1);
            let session = Session {
                holder,
                token,
                scratch: BTreeSet::new(),
                finished_below: 0,
                answers: BTreeMap::new(),
                settled_chunks: BTreeMap::new(),
            };
            sessions.live.insert(sessions.last, session);
            sessions.last
        });
        Ok(NamesReply::Session(id, self.catalog.map().clone()))
    }

    pub fn node_of(&self, session: SessionId) -> Option<NodeId> {
        let SessionHolder::Node(node) = self.sessions.get(session).ok()?.holder else { return None };
        Some(node)
    }

    pub fn first_allowed(&self, node: NodeName) -> Incarnation {
        self.sessions.first_allowed.get(&node).copied().unwrap_or_default()
    }

    pub fn has_locks(&self, session: SessionId) -> bool {
        self.locks.any_held_by(session)
    }

    pub fn era(&self) -> u64 {
        self.sessions.era
    }

    /// Ends every session, since each may know of inode numbers that will now be given to other files.
    pub(super) fn begin_era(&mut self, era: u64, now: FileTime) {
        if era > self.sessions.era {
            self.sessions.era = era;
            // Disks keep the chunks of lost sessions, and would vouch for one of those in place of a new one with its id.
            self.sessions.last.0 = (self.sessions.last.0 + (1 << 32)).max(era << 32);
            self.catalog.begin_era(era);
            self.void_all();
            let live: Vec<_> = self.sessions.live.keys().copied().collect();
            live.into_iter().for_each(|id| self.end_session(id, now));
        }
    }

    pub(super) fn fence(&mut self, node: NodeId, now: FileTime) {
        self.fence_before(
            NodeId { incarnation: Incarnation(node.incarnation.0.saturating_add(1)), ..node },
            now,
        );
    }

    fn fence_before(&mut self, first: NodeId, now: FileTime) {
        let allowed = self.sessions.first_allowed.entry(first.name).or_default();
        *allowed = first.incarnation.max(*allowed);
        let is_fenced = |session: &Session| matches!(session.holder, SessionHolder::Node(node) if node.name == first.name && node < first);
        let fenced: Vec<_> =
            self.sessions.iter().filter(|(_, session)| is_fenced(session)).map(|(id, _)| id).collect();
        fenced.into_iter().for_each(|id| self.end_session(id, now));
    }

    pub(super) fn end_session(&mut self, id: SessionId, now: FileTime) {
        let Some(session) = self.sessions.live.remove(&id) else { return };
        self.locks.forget_session(id);
        self.leases.begin_lapse(id);
        self.credits.remove(&id);
        self.lock_offers.retain(|_, offer| offer.session != id);
        for attempt in session.scratch {
            _ = self.remove_scratch_unless_shared(attempt, now);
        }
    }

    pub(super) fn scratch_folder(&self, attempt: AttemptId) -> Outcome<InodeId> {
        self.tree.find(InodeId::SCRATCH, scratch_name(attempt).as_bytes())?.ok_or(FileError::NotFound)
    }

    pub(super) fn remove_scratch_unless_shared(
        &mut self,
        attempt: AttemptId,
        now: FileTime,
    ) -> Outcome<InodeId> {
        if self.sessions.iter().any(|(_, session)| session.scratch.contains(&attempt)) {
            return self.scratch_folder(attempt);
        }
        let top = self.scratch_folder(attempt)?;
        if self.rack_version() >= sk_protocol::version::Version(16)
            && self.tree.has_more_names_below(top, NAMES_REMOVED_AT_ONCE_MAX)
        {
            return self.tree.discard(InodeId::SCRATCH, scratch_name(attempt).as_bytes(), now);
        }
        let linked = self.linked_files_below(top);
        self.counting(&linked, |names| names.tree.change(Change::RemoveScratch(attempt), None, now))
    }

    /// One step in emptying the scratch folders that were too large to remove at once.
    pub(super) fn prune_scratch(&mut self, now: FileTime) -> Outcome<()> {
        for _ in 0..NAMES_PRUNED_AT_ONCE {
            let Some((own_name, parent)) = self.tree.first_discarded() else { break };
            match self.tree.inode(parent)?.directory()?.entries.first_key_value() {
                None => self.tree.remove_discarded(&own_name.clone(), parent, now),
                Some((name, &child)) if self.is_folder(child) => {
                    _ = self.tree.discard(parent, &name.clone(), now)?
                }
                Some((name, _)) => {
                    let change = Change::Unlink { parent, name: name.clone() };
                    self.change(SessionId::default(), Step { change, number: None, at: now })?;
                }
            }
        }
        Ok(())
    }

    pub(super) fn abandon(&mut self, session: SessionId, sequences: Vec<u64>) -> Outcome<()> {
        let session = self.sessions.get_mut(session)?;
        sequences.into_iter().for_each(|sequence| session.settle_chunk(sequence));
        Ok(())
    }
}
