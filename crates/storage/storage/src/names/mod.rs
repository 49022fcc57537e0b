//! The state that the names group replicates. It has no socket, clock or disk: the leader puts the time
//! into each command.

mod catalog;
mod changes;
mod checkpoints;
mod contents;
mod copysets;
mod credit;
mod feed;
mod foreign_links;
mod free_room;
mod inline;
mod lease_updates;
mod leases;
mod levelling;
mod locks;
mod printers;
mod queries;
mod quotas;
mod relocation;
mod reservations;
mod reservations_before_16;
mod room;
mod sessions;
mod snapshots;
mod stored;
#[cfg(test)]
mod tests;
mod untidy;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use sk_consensus::StateMachine;
use sk_file_tree::Tree;
use sk_protocol::codec;
use sk_protocol::ids::{AttemptId, GroupId, JobId, LogMark, NodeId};
use sk_protocol::storage::{
    AdminChange, Attributes, Change, ChangeId, CheckpointChange, CheckpointId, ChunkId, Disk, DiskState,
    FileError, FileTime, HighWater, Identity, InodeId, Introduction, LeaseUpdate, Life, NamesReply, NewChunk,
    Quota, Receipt, Room, SessionHolder, SessionId, Step,
};
use sk_protocol::view::{Revocations, new_revocations};

pub use self::catalog::Catalog;
use self::checkpoints::Checkpoints;
use self::credit::Credits;
use self::feed::Feed;
pub use self::free_room::Verdict;
use self::leases::Leases;
pub use self::levelling::Levelling;
pub use self::locks::Locks;
use self::quotas::Usage;
use self::sessions::Sessions;
pub use self::untidy::Kept;

const INODES_RESERVED_AT_ONCE: u64 = 1 << 16;

type Outcome<T = Attributes> = Result<T, FileError>;

/// Clones share the large maps, so a snapshot can be written while commands go on.
#[derive(Clone, Default)]
pub struct Names {
    tree: Tree,
    /// Of all files together.
    extents: u64,
    /// Files that waste space or have too many extents.
    untidy: BTreeSet<InodeId>,
    sessions: Sessions,
    locks: Locks,
    leases: Leases,
    credits: Credits,
    catalog: Catalog,
    /// Each group of managers that the rack has had, and how far its log has come.
    managers: BTreeMap<GroupId, LogMark>,
    high_water: HighWater,
    /// The managers may have given out ids up to this one. Unlike `high_water`, it is no proof that they have.
    announced_job: JobId,
    /// A copy of the managers', which outlasts their disks.
    revoked: Revocations,
    /// See [`Command::ReviseRules`].
    has_revised_rules: bool,
    checkpoints: Checkpoints,
    printers: printers::Printers,
    /// By the stay that is being rehearsed.
    lock_offers: BTreeMap<AttemptId, stored::LockOffer>,
    snapshots: stored::Snapshots,
    quotas: BTreeMap<u32, Quota>,
    /// See [`Command::ExcuseExtents`].
    excused_extent_bytes: BTreeMap<u32, u64>,
    usage: Usage,
    foreign_links: foreign_links::ForeignLinks,
    feed: Feed<(InodeId, sk_protocol::storage::DataVersion)>,
    moves: Feed<InodeId>,
}

/// An entry of the log, and so a stored type. What a command does, its limits included, must never change: replicas of
/// two releases apply the same log, and a new release applies the log that the last one left.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    OpenSession {
        holder: SessionHolder,
        token: u64,
        now: FileTime,
    },
    EndSession(SessionId, FileTime),
    Fence(NodeId, FileTime),
    Change(ChangeId, Change, Option<Identity>, FileTime),
    Recall(SessionId, InodeId, FileTime),
    UpdateLeases(ChangeId, LeaseUpdate, FileTime),
    /// The session has ended, and its term has since run out.
    EndLeases(SessionId),
    /// The same, but what was recalled from it may be leased again at once, since nobody contends for it. Since version 13.
    FreeLeases {
        session: SessionId,
    },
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
    DiskFailed(Disk),
    DiskMeasured(Disk, Room),
    SetDiskState(Disk, DiskState),
    /// Nodes that it does not list keep theirs.
    SetDomains(sk_protocol::domains::Domains),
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
    ReserveInodes,
    Replay(ChangeId, Vec<Step>),
    /// An operator's override may have lost changes.
    BeginEra(u64, FileTime),
    /// Chunk stores have these inline chunks now.
    Checkpoint(Vec<NewChunk>),
    Introduce(Introduction),
    AnnounceJob {
        last: JobId,
    },
    /// Since version 14.
    Revoke {
        revoked: Revocations,
    },
    ChangeCheckpoint(ChangeId, CheckpointChange, FileTime),
    ForgetCheckpoints(Vec<CheckpointId>),
    Administer(AdminChange, FileTime),
    /// Since version 14.
    AdministerOnce {
        id: ChangeId,
        change: AdminChange,
        now: FileTime,
    },
    /// Since version 14. The first builds of that version refused some changes that later ones take, and their logs must be
    /// applied as they were then. The later rules hold from this entry on.
    ReviseRules,
    /// Since version 14. This much of what a user's extents are charged is due to holes, so no rewrite can free it, and it
    /// does not count as an overdraft.
    ExcuseExtents {
        uid: u32,
        bytes: u64,
    },
    /// Does nothing while anything is delegated.
    TakeSnapshots(FileTime),
    /// One step in freeing what only deleted snapshots showed.
    PruneSnapshots,
    /// Since version 16.
    ReplayAndChange {
        id: ChangeId,
        steps: Vec<Step>,
        changes: Vec<(ChangeId, Change)>,
        now: FileTime,
    },
    /// Since version 16. Its reply lacks the grant, which [`Names::add_grant`] adds.
    CreateAndDelegate {
        id: ChangeId,
        change: Change,
        user: Option<Identity>,
        now: FileTime,
    },
    /// Since version 16. One step in emptying the scratch folders that were too large to remove at once.
    PruneScratch {
        now: FileTime,
    },
}

impl Command {
    pub fn reserves_room(&self) -> bool {
        match self {
            Self::Change(_, change, ..) => change.reserves_room(),
            Self::ReplayAndChange { changes, .. } => changes.iter().any(|(_, change)| change.reserves_room()),
            _ => false,
        }
    }
}

impl StateMachine for Names {
    type Command = Command;
    type Reply = Outcome<NamesReply>;

    const FROM_SNAPSHOT: Option<sk_consensus::FromSnapshot<Self>> = Some(Self::from_snapshot);
    const COPY_FOR_DRAFT: Option<fn(&Self) -> Self> = Some(Self::clone);

    fn apply(&mut self, command: Command) -> Self::Reply {
        match command {
            Command::OpenSession { holder, token, now } => return self.open_session(holder, token, now),
            Command::EndSession(session, now) => self.end_session(session, now),
            Command::BeginEra(era, now) => self.begin_era(era, now),
            Command::Introduce(said) => {
                let kept = self.managers.entry(said.group).or_default();
                if said.replaces == Some(*kept) {
                    *kept = said.mark;
                }
                let (mark, had_others) = (*kept, self.managers.len() > 1);
                self.high_water = self.high_water.join(said.high_water);
                return Ok(NamesReply::Introduced { had_others, high_water: self.high_water, mark });
            }
            Command::AnnounceJob { last } => {
                self.announced_job = self.announced_job.max(last);
                return Ok(NamesReply::AnnouncedJob { highest: self.announced_job });
            }
            Command::Revoke { revoked } => {
                self.revoked.extend(new_revocations(&self.revoked, &revoked));
                return Ok(NamesReply::Revoked { revoked: self.revoked.clone() });
            }
            Command::Fence(node, now) => self.fence(node, now),
            Command::Change(id, change, user, now) => {
                let directory = change.directory();
                let attributes = self.change_once(id, change, user, now)?;
                return Ok(NamesReply::Changed(self.tree.changed(attributes, directory)));
            }
            Command::CreateAndDelegate { id, change, user, now } => {
                let directory = change.directory();
                let attributes =
                    self.once(id, |names| names.create_and_delegate(id.session, change, user, now))?;
                return Ok(NamesReply::Changed(self.tree.changed(attributes, directory)));
            }
            Command::ReserveInodes => {
                return Ok(NamesReply::Inodes(self.tree.reserve_numbers(INODES_RESERVED_AT_ONCE)));
            }
            Command::Replay(id, steps) => drop(self.once(id, |names| names.replay(id.session, steps))?),
            Command::ReplayAndChange { id, steps, changes, now } => {
                self.once(id, |names| names.replay(id.session, steps))?;
                let outcomes =
                    changes.into_iter().map(|(id, change)| self.change_once(id, change, None, now));
                return Ok(NamesReply::Outcomes { outcomes: outcomes.collect() });
            }
            Command::Recall(session, inode, now) => {
                self.void_for_recall(session, inode);
                self.leases.recall(inode, session, now)
            }
            Command::ChangeCheckpoint(id, change, now) => {
                self.once(id, |names| names.change_checkpoint(id.session, change, now))?;
            }
            Command::Administer(change, now) => self.administer(change, now)?,
            Command::AdministerOnce { id, change, now } => {
                self.once(id, |names| {
                    names.administer(change, now).and(names.tree.attributes(InodeId::ROOT))
                })?;
            }
            Command::ReviseRules => self.has_revised_rules = true,
            Command::ExcuseExtents { uid, bytes } => self.excuse_extents(uid, bytes),
            Command::TakeSnapshots(now) => self.take_snapshots(now),
            Command::PruneSnapshots => self.prune_snapshots(),
            Command::PruneScratch { now } => self.prune_scratch(now)?,
            Command::ForgetCheckpoints(ids) => self.forget_checkpoints(ids),
            Command::UpdateLeases(id, update, now) => {
                self.once(id, |names| names.update_leases(id.session, update, now))?;
            }
            Command::EndLeases(session) => self.leases.end_lapse(session),
            Command::FreeLeases { session } => self.leases.free(session),
            Command::Abandon(session, sequences) => self.abandon(session, sequences)?,
            Command::DestroyOrphans(numbers) => {
                for number in numbers {
                    if !self.tree.orphan(number).is_some_and(|orphan| self.is_held_by_a_checkpoint(orphan)) {
                        self.destroy_orphan(number);
                    }
                }
            }
            Command::DiskStarted { disk, address, capacity_bytes, token, configured } => {
                configured.into_iter().for_each(|(disk, address)| self.catalog.expect_disk(disk, address));
                let keeps_weight = self.rack_version() >= sk_protocol::version::Version(16);
                let life = self.catalog.start_disk(disk, address, capacity_bytes, token, keeps_weight);
                return Ok(NamesReply::Life(life));
            }
            Command::DiskChecked(disk, life) => self.catalog.mark_checked(disk, life),
            Command::DiskMeasured(disk, room) => self.catalog.set_room(disk, room),
            Command::DiskFailed(disk) => self.catalog.fail_disk(disk),
            Command::SetDomains(changed) => self.catalog.set_domains(changed),
            Command::SetDiskState(disk, state) => self.catalog.set_state(disk, state),
            Command::AddCopies { receipt, retractions, chunks } => {
                self.catalog.add_copies(receipt, retractions, &chunks)?
            }
            Command::Checkpoint(chunks) => chunks.iter().for_each(|chunk| self.catalog.checkpoint(chunk)),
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
        self.begin_snapshot()()
    }

    fn begin_snapshot(&self) -> Box<dyn FnOnce() -> Vec<u8>> {
        let frozen = self.clone();
        Box::new(move || codec::encode(&stored::Snapshot::from(frozen)))
    }

    fn estimated_bytes(&self) -> u64 {
        self.tree.bytes() + self.range_count() * sk_file_tree::EXTENT_BYTES
    }

    fn restore(&mut self, snapshot: &[u8]) -> anyhow::Result<()> {
        *self = Self::from_snapshot(snapshot)?;
        Ok(())
    }
}

impl Names {
    fn from_snapshot(snapshot: &[u8]) -> anyhow::Result<Self> {
        Ok(codec::decode_stored::<stored::Snapshot>(snapshot)?.into())
    }
}

impl From<Names> for stored::Snapshot {
    fn from(names: Names) -> Self {
        Self {
            tree: names.tree.into(),
            extents: names.extents,
            untidy: names.untidy,
            sessions: names.sessions.into(),
            locks: names.locks.into(),
            leases: names.leases.into(),
            catalog: names.catalog.into(),
            managers: names.managers,
            high_water: names.high_water,
            announced_job: names.announced_job,
            revoked: names.revoked,
            has_revised_rules: names.has_revised_rules,
            credits: names.credits,
            snapshots: names.snapshots,
            quotas: names.quotas,
            excused_extent_bytes: names.excused_extent_bytes,
            foreign_links: names.foreign_links.iter().collect(),
            printers: names.printers.0.into_iter().collect(),
            checkpoints: names.checkpoints.iter().cloned().collect(),
            lock_offers: names.lock_offers.into_iter().collect(),
        }
    }
}

impl From<stored::Snapshot> for Names {
    fn from(stored: stored::Snapshot) -> Self {
        let mut names = Self {
            tree: stored.tree.into(),
            extents: stored.extents,
            untidy: stored.untidy,
            sessions: stored.sessions.into(),
            locks: stored.locks.into(),
            leases: stored.leases.into(),
            catalog: stored.catalog.into(),
            managers: stored.managers,
            high_water: stored.high_water,
            announced_job: stored.announced_job,
            revoked: stored.revoked,
            has_revised_rules: stored.has_revised_rules,
            credits: stored.credits,
            snapshots: stored.snapshots,
            quotas: stored.quotas,
            excused_extent_bytes: stored.excused_extent_bytes,
            usage: Usage::default(),
            foreign_links: Default::default(),
            checkpoints: Checkpoints::default(),
            printers: printers::Printers(stored.printers.into_iter().collect()),
            lock_offers: stored.lock_offers.into_iter().collect(),
            feed: Feed::default(),
            moves: Feed::default(),
        };
        names.usage = Usage::of(&names.tree);
        stored.foreign_links.into_iter().for_each(|link| names.add_foreign_link(link));
        names.pin_newly_kept();
        stored.checkpoints.into_iter().for_each(|checkpoint| names.add_checkpoint(checkpoint));
        names
    }
}

impl Names {
    /// As the managers have told it. A command that only newer builds know waits for it.
    pub fn rack_version(&self) -> sk_protocol::version::Version {
        self.high_water.version
    }

    /// The version rises by an entry of the log, and only when no older build is left. So rules may depend on it.
    pub fn has_version_14(&self) -> bool {
        self.rack_version() >= sk_protocol::version::Version(14)
    }

    pub fn has_revised_rules(&self) -> bool {
        self.has_revised_rules
    }

    pub fn revoked(&self) -> &Revocations {
        &self.revoked
    }

    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    pub fn locks(&self) -> &Locks {
        &self.locks
    }

    pub fn tree(&self) -> &Tree {
        &self.tree
    }

    fn once(&mut self, id: ChangeId, work: impl FnOnce(&mut Self) -> Outcome) -> Outcome {
        if let Some(answer) = self.sessions.get_mut(id.session)?.earlier_answer(id) {
            return answer;
        }
        let answer = work(self);
        self.sessions.get_mut(id.session)?.remember_answer(id, answer);
        answer
    }
}
