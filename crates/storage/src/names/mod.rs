//! The state that the names group replicates. It has no socket, clock or disk: the leader puts the time
//! into each command.

mod catalog;
mod contents;
mod extents;
mod inode;
mod leases;
mod locks;
mod queries;
mod sessions;
#[cfg(test)]
mod tests;
mod tree;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use sk_consensus::StateMachine;
use sk_protocol::ids::NodeId;
use sk_protocol::storage::{
    Attributes, Change, ChangeId, Changed, ChunkId, Disk, DiskState, FileError, InodeId, Life, NamesReply,
    Receipt, SessionHolder, SessionId, Timestamp,
};

pub use self::catalog::Catalog;
use self::inode::Inode;
use self::leases::Leases;
use self::locks::Locks;
use self::sessions::Sessions;

type Outcome<T = Attributes> = Result<T, FileError>;

/// Clones share the large maps, so a snapshot can be written while commands go on.
#[derive(Clone, Serialize, Deserialize)]
pub struct Names {
    inodes: OrdMap<InodeId, Arc<Inode>>,
    last_inode: InodeId,
    /// Inodes without a name, which some session may still have open, by the order in which they lost it.
    orphans: BTreeMap<u64, InodeId>,
    orphans_ever: u64,
    /// Files that waste space or have too many extents.
    untidy: BTreeSet<InodeId>,
    sessions: Sessions,
    locks: Locks,
    leases: Leases,
    catalog: Catalog,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    OpenSession {
        holder: SessionHolder,
        token: u64,
        now: Timestamp,
    },
    EndSession(SessionId, Timestamp),
    Fence(NodeId, Timestamp),
    Change(ChangeId, Change, Timestamp),
    Recall(InodeId, Timestamp),
    /// These chunks of a session will never be committed.
    Abandon(SessionId, Vec<u64>),
    /// No session holds the orphans with these numbers.
    DestroyOrphans(Vec<u64>),
    /// `configured` makes the nodes that have not started yet count towards the number of copies.
    DiskStarted {
        disk: Disk,
        address: String,
        capacity_bytes: u64,
        token: u64,
        configured: Vec<(Disk, String)>,
    },
    DiskChecked(Disk, Life),
    SetDiskState(Disk, DiskState),
    /// Void if the node has lost or released anything since `retractions` was read.
    AddCopies {
        receipt: Receipt,
        retractions: u64,
        chunks: Vec<ChunkId>,
    },
    LoseCopies(Disk, Vec<ChunkId>),
    /// Forgets copies, wherever enough others remain.
    TrimCopies(Vec<(ChunkId, Disk)>),
    ReleaseCopies(Disk, Vec<ChunkId>),
}

impl Default for Names {
    fn default() -> Self {
        Self {
            inodes: tree::first_inodes().map(|inode| (inode.attributes.inode, Arc::new(inode))).collect(),
            last_inode: InodeId::LOGS,
            orphans: BTreeMap::new(),
            orphans_ever: 0,
            untidy: BTreeSet::new(),
            sessions: Sessions::default(),
            locks: Locks::default(),
            leases: Leases::default(),
            catalog: Catalog::default(),
        }
    }
}

impl StateMachine for Names {
    type Command = Command;
    type Reply = Outcome<NamesReply>;

    fn apply(&mut self, command: Command) -> Self::Reply {
        match command {
            Command::OpenSession { holder, token, now } => return self.open_session(holder, token, now),
            Command::EndSession(session, now) => self.end_session(session, now),
            Command::Fence(node, now) => self.fence(node, now),
            Command::Change(id, change, now) => {
                let directory = change.directory();
                let attributes = self.change_once(id, change, now)?;
                let directory = directory.and_then(|id| Some(self.inode(id).ok()?.attributes));
                return Ok(NamesReply::Changed(Changed { attributes, directory }));
            }
            Command::Recall(inode, now) => self.leases.recall(inode, now),
            Command::Abandon(session, sequences) => self.abandon(session, sequences)?,
            Command::DestroyOrphans(numbers) => {
                numbers.into_iter().for_each(|number| self.destroy_orphan(number))
            }
            Command::DiskStarted { disk, address, capacity_bytes, token, configured } => {
                configured.into_iter().for_each(|(disk, address)| self.catalog.expect_disk(disk, address));
                return Ok(NamesReply::Life(self.catalog.start_disk(disk, address, capacity_bytes, token)));
            }
            Command::DiskChecked(disk, life) => self.catalog.mark_checked(disk, life),
            Command::SetDiskState(disk, state) => self.catalog.set_state(disk, state),
            Command::AddCopies { receipt, retractions, chunks } => {
                self.catalog.add_copies(receipt, retractions, &chunks)?
            }
            Command::LoseCopies(disk, chunks) => self.catalog.lose_copies(disk, &chunks),
            Command::TrimCopies(copies) => {
                copies.into_iter().for_each(|(chunk, disk)| self.catalog.trim(chunk, disk))
            }
            Command::ReleaseCopies(disk, chunks) => {
                return Ok(NamesReply::Chunks(self.catalog.release(disk, chunks)));
            }
        }
        Ok(NamesReply::Done)
    }

    fn snapshot(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("the state is plain data")
    }

    fn begin_snapshot(&self) -> Box<dyn FnOnce() -> Vec<u8>> {
        let frozen = self.clone();
        Box::new(move || frozen.snapshot())
    }

    fn restore(&mut self, snapshot: &[u8]) -> anyhow::Result<()> {
        *self = postcard::from_bytes(snapshot)?;
        Ok(())
    }
}

impl Names {
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    fn change_once(&mut self, id: ChangeId, change: Change, now: Timestamp) -> Outcome {
        if let Some(answer) = self.sessions.get_mut(id.session)?.earlier_answer(id) {
            return answer;
        }
        let answer = self.change(id.session, change, now);
        self.sessions.get_mut(id.session)?.remember_answer(id, answer);
        answer
    }

    /// A change that fails leaves everything as it was.
    fn change(&mut self, session: SessionId, change: Change, now: Timestamp) -> Outcome {
        self.check_leases(&change)?;
        let inode = match change {
            Change::Create { parent, name, inode } => self.create(parent, name, inode, now)?,
            Change::Link { inode, parent, name } => self.link(inode, parent, name, now)?,
            Change::Unlink { parent, name } => self.remove(parent, &name, false, now)?,
            Change::RemoveDirectory { parent, name } => self.remove(parent, &name, true, now)?,
            Change::Rename { parent, name, new_parent, new_name, mode } => {
                self.rename((parent, name), (new_parent, new_name), mode, now)?
            }
            Change::SetAttributes { inode, changes } => self.set_attributes(inode, changes, now)?,
            Change::Commit(commit) => self.commit(session, commit, now)?,
            Change::Rewrite { inode, old, chunk } => self.rewrite(session, inode, &old, chunk)?,
            Change::Punch { inode, offset, length } => {
                self.punch(inode, offset..offset.saturating_add(length), now)?
            }
            Change::Extend { inode, size } => self.extend(inode, size, now)?,
            Change::SetLock { inode, lock } => {
                self.inode(inode)?;
                self.locks.set(inode, session, lock)?;
                inode
            }
            Change::MakeScratch { attempt, uid, gid } => {
                let folder = self.make_scratch(attempt, uid, gid, now)?;
                self.sessions.get_mut(session)?.scratch.insert(attempt);
                folder
            }
            Change::RemoveScratch(attempt) => {
                self.sessions.get_mut(session)?.scratch.remove(&attempt);
                self.remove_scratch(attempt, now)?
            }
            Change::TakeLease(inode) => self.take_lease(session, inode, now)?,
            Change::GiveBackLease(inode) => {
                self.leases.give_back(inode, session);
                inode
            }
        };
        Ok(self.inode(inode)?.attributes)
    }

    fn inode(&self, id: InodeId) -> Outcome<&Inode> {
        self.inodes.get(&id).map(Arc::as_ref).ok_or(FileError::InodeGone)
    }

    fn inode_mut(&mut self, id: InodeId) -> Outcome<&mut Inode> {
        self.inodes.get_mut(&id).map(Arc::make_mut).ok_or(FileError::InodeGone)
    }
}
