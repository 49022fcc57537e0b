//! Requests to the names group. All of them are linearizable, and a change is on two disks when answered.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::*;
use crate::ids::{AttemptId, Epoch, NodeId};
use crate::rpc::Rpc;
use crate::typed_number;

/// The most extents in a [`Layout`], entries in a [`Listing`], or chunks in a request about chunks.
pub const PAGE_ITEMS_MAX: u32 = 4096;
pub const COMMIT_EXTENTS_MAX: usize = 1 << 16;

typed_number! {
    /// One client's dealings with the names group. Its locks, leases, scratch folders, open files and
    /// uncommitted chunks end with it, and it can change nothing afterwards. It is never used twice.
    SessionId(u64)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionHolder {
    /// Ends when this incarnation is fenced, or a later one opens a session.
    Node(NodeId),
    /// A login machine's mount, or a tool. Ends when it has been silent for the rack's grace time.
    Visitor { description: String },
}

/// Makes a change safe to send again: a repeat gets the first answer, whichever node leads by then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeId {
    pub session: SessionId,
    pub sequence: u64,
    /// The client waits for no change before this one, so their answers may be forgotten.
    pub finished_below: u64,
}

/// Each is answered with [`Changed`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Fails with `Exists` if the name is taken.
    Create {
        parent: InodeId,
        name: Name,
        inode: NewInode,
    },
    Link {
        inode: InodeId,
        parent: InodeId,
        name: Name,
    },
    Unlink {
        parent: InodeId,
        name: Name,
    },
    RemoveDirectory {
        parent: InodeId,
        name: Name,
    },
    /// Answered with the inode that moved.
    Rename {
        parent: InodeId,
        name: Name,
        new_parent: InodeId,
        new_name: Name,
        mode: RenameMode,
    },
    SetAttributes {
        inode: InodeId,
        changes: AttributeChanges,
    },
    Commit(Commit),
    /// `chunk` holds the bytes of `old`, one after the other, and takes over those that the file still has.
    Rewrite {
        inode: InodeId,
        old: Vec<Extent>,
        chunk: NewChunk,
    },
    /// Turns a range into a hole. The size stays.
    Punch {
        inode: InodeId,
        offset: u64,
        length: u64,
    },
    /// Grows a file to at least this size, as `fallocate` does.
    Extend {
        inode: InodeId,
        size: u64,
    },
    /// Fails with `Locked`, and never waits: see [`NamesRequest::AwaitLock`].
    SetLock {
        inode: InodeId,
        lock: Lock,
    },
    /// Makes a job's folder in [`InodeId::SCRATCH`], with mode 1777. It goes when the session does.
    MakeScratch {
        attempt: AttemptId,
        uid: u32,
        gid: u32,
    },
    /// Removes a job's folder with all that is in it.
    RemoveScratch(AttemptId),
    /// Until the lease is given back, whatever would change the inode or lock it exclusively fails with
    /// `Leased`. Fails with `Locked` if the inode is wanted for that.
    TakeLease(InodeId),
    GiveBackLease(InodeId),
}

impl Change {
    /// The directory that gains or loses a name, unless it is a rename, which may have two.
    pub fn directory(&self) -> Option<InodeId> {
        match self {
            Self::Create { parent, .. }
            | Self::Link { parent, .. }
            | Self::Unlink { parent, .. }
            | Self::RemoveDirectory { parent, .. } => Some(*parent),
            _ => None,
        }
    }

    /// An inode that it changes.
    pub fn subject(&self) -> InodeId {
        match self {
            Self::Create { parent, .. }
            | Self::Link { parent, .. }
            | Self::Unlink { parent, .. }
            | Self::RemoveDirectory { parent, .. }
            | Self::Rename { parent, .. } => *parent,
            Self::SetAttributes { inode, .. }
            | Self::Commit(Commit { inode, .. })
            | Self::Rewrite { inode, .. }
            | Self::Punch { inode, .. }
            | Self::Extend { inode, .. }
            | Self::SetLock { inode, .. }
            | Self::TakeLease(inode)
            | Self::GiveBackLease(inode) => *inode,
            Self::MakeScratch { .. } | Self::RemoveScratch(_) => InodeId::SCRATCH,
        }
    }
}

/// A change to a scratch folder that its client has made already, in a copy of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub change: Change,
    /// For the inode that it makes, if it makes one. From [`NamesRequest::ReserveInodes`].
    pub number: Option<InodeId>,
    pub at: FileTime,
}

/// What is true after a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changed {
    /// Of the inode in question.
    pub attributes: Attributes,
    /// See [`Change::directory`]. The kernel wants these before it lets anybody use the directory again.
    pub directory: Option<Attributes>,
}

/// Puts new bytes into a file, atomically, and grows it to the end of the last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    pub inode: InodeId,
    pub mode: CommitMode,
    /// Laid over the file in this order. Many may share a chunk, so scattered writes need only one.
    pub extents: Vec<Extent>,
    /// The chunks that `extents` name. Each is from this session, and is committed only once.
    pub chunks: Vec<NewChunk>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommitMode {
    Overwrite,
    /// Offsets count from the end that the file has when the commit applies.
    Append,
    /// Like `Overwrite`, but fails with `ChunkGone` if this version has passed.
    IfUnchanged(DataVersion),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewChunk {
    pub id: ChunkId,
    pub length: u32,
    pub receipts: Vec<Receipt>,
}

/// None of these writes to a disk, so opening a file does not either.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    Lookup {
        parent: InodeId,
        name: Name,
    },
    Attributes(InodeId),
    /// At most `limit` extents, of those that end after `offset`.
    Layout {
        inode: InodeId,
        offset: u64,
        limit: u32,
    },
    /// At most `limit` entries, of those whose names sort after `after`.
    List {
        directory: InodeId,
        after: Name,
        limit: u32,
    },
    ReadLink(InodeId),
    /// Finds a lock that is in the way of this one.
    TestLock {
        inode: InodeId,
        lock: Lock,
    },
    Locate(ChunkId),
    Space,
}

impl Query {
    /// The inode that it is about, or the root if it is about the whole rack.
    pub fn subject(&self) -> InodeId {
        match self {
            Self::Lookup { parent: inode, .. }
            | Self::Attributes(inode)
            | Self::Layout { inode, .. }
            | Self::List { directory: inode, .. }
            | Self::ReadLink(inode)
            | Self::TestLock { inode, .. } => *inode,
            Self::Locate(_) | Self::Space => InodeId::ROOT,
        }
    }
}

/// Keeps a session alive, and with it the unlinked files that it has open.
///
/// Opening a file is not recorded. Instead, an inode that loses its last name becomes a numbered orphan,
/// and is destroyed once every session has heard of that number and then said that it does not hold it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionHeartbeat {
    pub session: SessionId,
    /// `held` was listed after hearing that there had been this many orphans.
    pub orphans_heard: u64,
    pub held: Vec<InodeId>,
    /// The sequence numbers of chunks that will never be committed.
    pub abandoned: Vec<u64>,
    pub map_version: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NamesRequest {
    /// Repeats with the same random `token` open one session.
    OpenSession {
        holder: SessionHolder,
        token: u64,
    },
    CloseSession(SessionId),
    Heartbeat(SessionHeartbeat),
    Change(ChangeId, Change),
    Query(SessionId, Query),
    /// Answered when the lock may be worth trying again, or after a second.
    AwaitLock {
        session: SessionId,
        inode: InodeId,
        lock: Lock,
    },
    /// Asks for the inode's leases back. Answered once they are, or after a second.
    Recall(InodeId),
    /// From a lease's holder. Answered with `Recalled` as soon as it is, or after a second.
    AwaitRecall(SessionId, InodeId),
    /// Asks for the [`DiskMap`].
    Map,
    /// From a manager. Once answered, this incarnation and all before it have no session and can get none.
    Fence(NodeId),
    /// From a storage node, about its own disk.
    Disk(Disk, DiskReport),
    /// Asks for inode numbers that nobody else will get.
    ReserveInodes,
    /// Takes these steps, in order.
    Replay(ChangeId, Vec<Step>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskReport {
    /// Begins a new life, unless `token` began the present one.
    Started { address: String, capacity_bytes: u64, token: u64 },
    /// Asks which chunks it is thought to hold.
    ListHeld { after: Option<ChunkId> },
    /// Its copies of these are missing or damaged.
    Lost(Vec<ChunkId>),
    /// It has compared its disk with the list, and has reported all that it lost.
    Checked(Life),
    /// Asks which of these it does not need.
    Judge(Vec<ChunkId>),
    /// Asks which of these surplus copies it may delete, and takes back its word that it has them.
    Release(Vec<ChunkId>),
    /// Asks what to tell the manager.
    Standing,
}

/// The chunks that are in none of these are needed where they are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdicts {
    /// In no file, now or ever.
    pub garbage: Vec<ChunkId>,
    /// Other nodes have all the copies.
    pub surplus: Vec<ChunkId>,
    /// Not committed yet, or short of copies. Ask again later.
    pub undecided: Vec<ChunkId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The manager's view by which the leader judged.
    pub epoch: Epoch,
    /// Why the files are not fully replicated, or a draining node may not be switched off yet.
    pub shortfall: Option<String>,
    /// The node was counted out, and should say `Checked` again if it is well.
    pub missed: bool,
    /// It is a member of the names group.
    pub voter: bool,
    pub map: DiskMap,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NamesReply {
    Done,
    Session(SessionId, DiskMap),
    /// `map` is there if the client's is old.
    Alive {
        orphans: u64,
        map: Option<DiskMap>,
    },
    Attributes(Attributes),
    Changed(Changed),
    Layout(Layout),
    Listing(Listing),
    Target(Vec<u8>),
    Conflict(Option<Lock>),
    Recalled(bool),
    Location(ChunkLocation, DiskMap),
    Space(Space),
    Map(DiskMap),
    Life(Life),
    Chunks(Vec<ChunkId>),
    Verdicts(Verdicts),
    Standing(Standing),
    Inodes(Range<u64>),
}

/// The service of the names group. Every storage node offers it, if only to point at the leader.
pub struct NamesRpc;

impl Rpc for NamesRpc {
    const SERVICE: &'static str = "names";
    type Request = NamesCall;
    type Response = NamesResponse;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamesCall {
    pub request: NamesRequest,
    /// The caller cannot reach the leader, so pass the request on.
    pub relay: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NamesResponse {
    Answer(Result<NamesReply, FileError>),
    /// Ask again, at this node and address if one is given. A change may or may not have been made.
    NotLeader(Option<(Disk, String)>),
}
