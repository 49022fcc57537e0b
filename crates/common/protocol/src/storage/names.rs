//! Requests to the names group. All of them are linearizable, and a change is on two disks when answered.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::*;
use crate::ids::{Epoch, GroupId, Incarnation, JobId, LogMark, NodeId, NodeName};
use crate::rpc::Rpc;
use crate::version::Version;
use crate::view::Revocations;

/// The most extents in a [`Layout`], entries in a [`Listing`], or chunks in a request about chunks.
pub const PAGE_ITEMS_MAX: u32 = 4096;
/// The longest that the leader holds a request that waits for news.
pub const LONG_POLL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NamesRequest {
    /// Repeats with the same random `token` open one session.
    OpenSession {
        holder: SessionHolder,
        token: u64,
    },
    CloseSession(SessionId),
    Heartbeat(SessionHeartbeat),
    /// Without an identity it is root's, or needs no more than a descriptor that is open for writing.
    Change(ChangeId, Change, Option<Identity>),
    Query(SessionId, Query),
    /// Answered when the lock may be worth trying again, or after a second. Fails if this wait has closed a cycle.
    AwaitLock {
        session: SessionId,
        inode: InodeId,
        lock: Lock,
        /// Since the program asked.
        waited: Duration,
    },
    /// Asks for the inode's leases back. Answered once they are, or its delegation has ended, or after a second.
    Recall(SessionId, InodeId),
    /// Answered with all of the session's leases that are recalled, once one is that is not among these, or after
    /// a second.
    AwaitRecalls(SessionId, Vec<InodeId>),
    /// Answered with `Grants`.
    UpdateLeases(ChangeId, LeaseUpdate),
    /// Asks for the [`DiskMap`].
    Map,
    /// From a manager. Once answered, this incarnation and all before it have no session and can get none.
    Fence(NodeId),
    /// Asks for the node's first incarnation that is not fenced.
    FirstAllowed(NodeName),
    /// From a storage node, about its own disk.
    Disk(Disk, DiskReport),
    /// Asks for inode numbers that nobody else will get.
    ReserveInodes,
    /// Takes these steps, in order.
    Replay(ChangeId, Vec<Step>),
    /// Answered with `Leader`, once a quorum has confirmed it.
    ConfirmLeader,
    /// Answered with `Done` once the chunks committed so far have all their copies, or after a second with `NotDurable`.
    AwaitCopies,
    /// From the managers, who say how far they have come. Answered with `Introduced`.
    Introduce(Introduction),
    /// Answered with the `Conflict` that is left once the other sessions in this lock's way have freed the locks of files
    /// that were closed before, or after a second. Fails with `Locked` if one is still at it, so that it is worth asking again.
    ConfirmConflict(SessionId, InodeId, Lock),
    /// Answered with new `Inquiries`, or after a second. It also says that the session is seeing to the earlier ones.
    AwaitInquiries(SessionId),
    AnswerInquiry(Inquiry),
    /// From another member. Any member answers it, with `Silences`, or with `Done` if it knows of none.
    Silences,
    /// From a writer that has met full disks. Answered with `Done` if compaction is freeing room, and else with `NoSpace`.
    WantRoom,
    /// The same for a reservation that was refused. No disk need be full, so a checkpoint gives way only if it then fits.
    /// Since version 16.
    WantRoomFor {
        change: Change,
    },
    /// From the managers' leader, before it gives out ids up to this one. Answered with `AnnouncedJob`.
    AnnounceJob {
        last: JobId,
    },
    /// Answered at once, with `FeedNews`.
    PollFeed {
        session: SessionId,
        poll: FeedPoll,
    },
    ChangeCheckpoint(ChangeId, CheckpointChange),
    QueryCheckpoints(CheckpointQuery),
    /// From a manager, for jobs that have ended.
    ForgetCheckpoints(Vec<CheckpointId>),
    Administer(AdminChange),
    Inventory,
    /// Since version 14. A late copy of a plain `Administer` would undo a later change.
    AdministerOnce {
        id: ChangeId,
        change: AdminChange,
    },
    /// Since version 14, after `OverQuota`. Answered with `Reclaiming` if one of the user's orphans up to this number is about
    /// to be destroyed or the user's extents are being joined, and otherwise with `Done`.
    WantQuota {
        uid: u32,
        last_orphan: u64,
    },
    /// From a manager, since version 14. Adds these to the revocations that are kept, and is answered with all, in `Revoked`.
    Revoke {
        revoked: Revocations,
    },
    /// Since version 15, after a folder's `flock` has changed. Asks each login mount that may have it open to copy its locks into its kernel.
    /// Answered with `Done` once all have, or after a second with `Unanswered`. Fails with `Locked` if a program there is in the way.
    MirrorFolderLock {
        folder: InodeId,
        /// A random number for one try at the lock. A later request with the same number counts the answers to this one.
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        round: Option<u64>,
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        wait: FolderWait,
    },
    /// Since version 15. A login mount's answer if it could not copy a lock.
    RefuseInquiry {
        inquiry: Inquiry,
    },
    /// Since version 15. Answered with a page of `LockedFolders` among these inodes.
    ListLockedFolders {
        session: SessionId,
        first: InodeId,
        last: InodeId,
        /// If present, `first` is among the session's [`OpenFolders`], which has counted so many openings.
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        opening: Option<u64>,
    },
    /// Since version 15. Answered at once, with `Moves`.
    PollMoves {
        session: SessionId,
        cursor: Option<FeedCursor>,
    },
    /// Since version 16. A `Replay` and then each `Change`, in one log entry. Answered with `Outcomes`, unless a step fails.
    ReplayAndChange {
        id: ChangeId,
        steps: Vec<Step>,
        changes: Vec<(ChangeId, Change)>,
    },
    /// Since version 16. A `Change` that makes a file, which is delegated to its maker if it can be. Answered with `Created`.
    CreateAndDelegate {
        id: ChangeId,
        change: Change,
        user: Option<Identity>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Introduction {
    pub group: GroupId,
    pub high_water: HighWater,
    pub mark: LogMark,
    /// The mark that is kept gives way only if it is this one, which the sender has found in its log.
    pub replaces: Option<LogMark>,
}

/// The highest numbers that the managers have given out. The names group keeps them, in case all managers get old disks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HighWater {
    pub job: JobId,
    pub epoch: Epoch,
    /// The rack's version. This is also how the names group learns of it.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub version: Version,
}

impl HighWater {
    pub fn join(self, other: Self) -> Self {
        Self {
            job: self.job.max(other.job),
            epoch: self.epoch.max(other.epoch),
            version: self.version.max(other.version),
        }
    }
}

/// Asks a session to free its locks on those of the inode's handles that have been closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Inquiry {
    pub inode: InodeId,
    pub ticket: u64,
    /// It is from [`NamesRequest::MirrorFolderLock`] instead.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub is_for_mirror: bool,
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub wait: FolderWait,
}

/// What a job does if a program on a login machine has the folder's lock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FolderWait {
    #[default]
    None,
    /// It will try again, so the mount should stand in line for it.
    Waits,
    /// It has been waiting, and has stopped.
    GivesUp,
}

impl NamesRequest {
    /// For how long the leader may keep it while it waits for news.
    pub fn held_for(&self) -> Duration {
        let is_held = matches!(
            self,
            Self::AwaitLock { .. }
                | Self::Recall(..)
                | Self::AwaitRecalls(..)
                | Self::AwaitCopies
                | Self::ConfirmConflict(..)
                | Self::AwaitInquiries(..)
                | Self::MirrorFolderLock { .. }
        );
        if is_held { LONG_POLL } else { Duration::ZERO }
    }

    /// The session that sends it. Only such a request may renew a [term](super::LEASE_TERM).
    pub fn session(&self) -> Option<SessionId> {
        match *self {
            Self::Heartbeat(SessionHeartbeat { session, .. })
            | Self::Query(session, _)
            | Self::AwaitLock { session, .. }
            | Self::Recall(session, _)
            | Self::AwaitRecalls(session, _) => Some(session),
            Self::Change(id, ..)
            | Self::UpdateLeases(id, _)
            | Self::Replay(id, _)
            | Self::ReplayAndChange { id, .. }
            | Self::CreateAndDelegate { id, .. }
            | Self::AdministerOnce { id, .. }
            | Self::ChangeCheckpoint(id, _) => Some(id.session),
            Self::OpenSession { .. }
            | Self::CloseSession(_)
            | Self::Map
            | Self::Fence(_)
            | Self::FirstAllowed(_)
            | Self::Disk(..)
            | Self::ReserveInodes
            | Self::AwaitCopies
            | Self::Introduce(..)
            | Self::ConfirmConflict(..)
            | Self::AwaitInquiries(..)
            | Self::AnswerInquiry(_)
            | Self::Silences
            | Self::WantRoom
            | Self::WantRoomFor { .. }
            | Self::WantQuota { .. }
            | Self::AnnounceJob { .. }
            | Self::Revoke { .. }
            | Self::PollFeed { .. }
            | Self::PollMoves { .. }
            | Self::MirrorFolderLock { .. }
            | Self::RefuseInquiry { .. }
            | Self::ListLockedFolders { .. }
            | Self::QueryCheckpoints(_)
            | Self::ForgetCheckpoints(_)
            | Self::Administer(_)
            | Self::Inventory
            | Self::ConfirmLeader => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NamesReply {
    Done,
    Session(SessionId, DiskMap),
    /// `map` is there if the client's is old.
    Alive {
        orphans: u64,
        map: Option<DiskMap>,
        /// See [`Grants::has_room`].
        has_room: bool,
        /// See [`Grants::users_near_quota`].
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        users_near_quota: Vec<u32>,
        /// The leader's Raft term. Builds before version 14 send none.
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        term: Option<u64>,
        /// See [`SessionHeartbeat::ready_for_snapshot`].
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        awaited_snapshot: Option<u64>,
    },
    Attributes(Attributes),
    Changed(Changed),
    Layout(Layout),
    Listing(Listing),
    Xattrs(Xattrs),
    Target(Vec<u8>),
    Conflict(Option<Lock>),
    LockHolder(Option<(SessionHolder, Lock)>),
    Recalled(Vec<InodeId>),
    Grants(Grants),
    Location(ChunkLocation, DiskMap),
    Space(Space),
    Map(DiskMap),
    Life(Life),
    Started(GroupId, Life),
    /// Chunks, with their lengths.
    Held(Vec<(ChunkId, u32)>),
    Chunks(Vec<ChunkId>),
    Verdicts(Verdicts),
    Standing(Standing),
    Inodes(Range<u64>),
    Leader(Disk),
    Incarnation(Incarnation),
    /// In place of a `Location`: the whole of a chunk that is still [inline](NewChunk::inline).
    Inline(Blocks),
    /// In place of a `Layout`, if its query has asked for inline chunks.
    LayoutWithInline {
        layout: Layout,
        chunks: Vec<(ChunkId, Blocks)>,
    },
    /// Whether the rack has had other groups of managers, the most that any has said, and the mark that is kept for this one.
    Introduced {
        had_others: bool,
        high_water: HighWater,
        mark: LogMark,
    },
    Inquiries(Vec<Inquiry>),
    /// How long ago a leader counted them, and for how many of its ticks each session that had missed a heartbeat was silent.
    Silences(Duration, Vec<(SessionId, u64)>),
    /// The highest id that any manager has announced.
    AnnouncedJob {
        highest: JobId,
    },
    Revoked {
        revoked: Revocations,
    },
    FeedNews(FeedNews),
    Checkpoint(Box<CheckpointSpec>),
    Checkpoints(Vec<CheckpointId>),
    Tails(Vec<(CheckpointId, InodeId)>),
    Locks(Vec<Lock>),
    Inventory(Inventory),
    Reclaiming {
        last_orphan: u64,
    },
    Unanswered,
    /// In ascending order, each with the mode of its `flock`.
    LockedFolders {
        folders: Vec<(InodeId, LockMode)>,
    },
    Moves {
        cursor: FeedCursor,
        /// The folders that other sessions have renamed since the poll's cursor. Absent if any may have been.
        folders: Option<Vec<InodeId>>,
    },
    /// For each change, the attributes of its inode.
    Outcomes {
        outcomes: Vec<Result<Attributes, FileError>>,
    },
    Created {
        changed: Changed,
        grant: Option<Box<Grant>>,
    },
}

/// The service of the names group. Every storage node offers it, if only to point at the leader.
pub struct NamesRpc;

impl Rpc for NamesRpc {
    const SERVICE: &'static str = "names";
    type Request = NamesCall;
    type Response = NamesResponse;

    fn held_for(call: &NamesCall) -> Duration {
        call.request.held_for() + call.awaits_leader.unwrap_or_default()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamesCall {
    pub request: NamesRequest,
    /// The caller cannot reach the leader, so pass the request on.
    pub relay: bool,
    /// What earlier answers rested on.
    pub seen: Vec<LogMark>,
    /// Set in a search for the leader. A node that does not lead waits this long for a change of leader, [`LONG_POLL`] at
    /// most, and then answers [`NamesResponse::Candidates`]. A node of version 15 ignores it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub awaits_leader: Option<Duration>,
}

impl NamesCall {
    /// For the node that gets it, from a caller that has seen nothing.
    pub fn direct(request: NamesRequest) -> Self {
        Self { request, relay: false, seen: Vec::new(), awaits_leader: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly all are answers")]
pub enum NamesResponse {
    /// The leader's comes with the end of its log, which has all that the caller had seen.
    Answer(Result<NamesReply, FileError>, Option<LogMark>),
    /// Ask again, at this node and address if one is given. A change may or may not have been made.
    NotLeader(Option<(Disk, String)>),
    /// The nodes that lead or may be elected, as far as this one knows, with their addresses.
    Candidates { nodes: Vec<(Disk, String)> },
}
