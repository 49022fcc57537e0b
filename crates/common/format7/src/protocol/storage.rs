//! What the names group's commands and snapshots hold.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::ids::{AttemptId, HighWater, LogMark, NodeId};

pub type DataVersion = u64;
pub type Disk = u16;
pub type InodeId = u64;
pub type Life = u64;
pub type Name = Vec<u8>;
pub type SessionId = u64;

#[derive(Serialize, Deserialize)]
pub struct ChangeId {
    pub session: SessionId,
    pub sequence: u64,
    pub finished_below: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Identity {
    pub uid: u32,
    pub groups: Vec<u32>,
    pub privileged_over: Vec<Range<u32>>,
    pub links_are_protected: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Change {
    Create { parent: InodeId, name: Name, inode: NewInode },
    Link { inode: InodeId, parent: InodeId, name: Name },
    Unlink { parent: InodeId, name: Name },
    RemoveDirectory { parent: InodeId, name: Name },
    Rename { parent: InodeId, name: Name, new_parent: InodeId, new_name: Name, mode: RenameMode },
    SetAttributes { inode: InodeId, changes: AttributeChanges },
    Commit(Commit),
    Rewrite { inode: InodeId, old: Vec<Extent>, chunk: NewChunk },
    Punch { inode: InodeId, offset: u64, length: u64 },
    Extend { inode: InodeId, size: u64 },
    SetLock { inode: InodeId, lock: Lock },
    MakeScratch { attempt: AttemptId, uid: u32, gid: u32 },
    RemoveScratch(AttemptId),
}

#[derive(Serialize, Deserialize)]
pub struct Step {
    pub change: Change,
    pub number: Option<InodeId>,
    pub at: FileTime,
}

#[derive(Serialize, Deserialize)]
pub struct Commit {
    pub inode: InodeId,
    pub mode: CommitMode,
    pub extents: Vec<Extent>,
    pub chunks: Vec<NewChunk>,
    pub written_at: FileTime,
}

#[derive(Serialize, Deserialize)]
pub enum CommitMode {
    Overwrite,
    Append,
    AppendPart,
    IfUnchanged(DataVersion),
}

#[derive(Serialize, Deserialize)]
pub struct NewChunk {
    pub id: ChunkId,
    pub length: u32,
    pub receipts: Vec<Receipt>,
    pub map_version: u64,
    pub inline: Option<Blocks>,
}

#[derive(Serialize, Deserialize)]
pub struct FileTime {
    pub seconds: i64,
    pub nanoseconds: u32,
}

#[derive(Serialize, Deserialize)]
pub enum FileKind {
    Regular,
    Directory,
    Symlink,
    Fifo,
    Socket,
    CharDevice,
    BlockDevice,
}

#[derive(Serialize, Deserialize)]
pub struct Attributes {
    pub inode: InodeId,
    pub kind: FileKind,
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    pub links: u32,
    pub parent: InodeId,
    pub device: u32,
    pub size: u64,
    pub stored_bytes: u64,
    pub accessed: FileTime,
    pub modified: FileTime,
    pub changed: FileTime,
    pub version: DataVersion,
}

#[derive(Serialize, Deserialize)]
pub struct NewInode {
    pub kind: FileKind,
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    pub device: u32,
    pub target: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
pub enum SetTime {
    Now,
    To(FileTime),
}

#[derive(Serialize, Deserialize)]
pub struct AttributeChanges {
    pub mode: Option<u16>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub size: Option<u64>,
    pub accessed: Option<SetTime>,
    pub modified: Option<SetTime>,
    pub clears_set_id: bool,
}

#[derive(Serialize, Deserialize)]
pub enum RenameMode {
    Replace,
    NoReplace,
    Exchange,
}

#[derive(Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub length: u32,
    pub chunk: ChunkId,
    pub chunk_offset: u32,
}

#[derive(Serialize, Deserialize)]
pub struct ChunkId {
    pub session: SessionId,
    pub sequence: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Blocks {
    pub checksums: Vec<u64>,
    pub data: Bytes,
}

#[derive(Serialize, Deserialize)]
pub struct Receipt {
    pub disk: Disk,
    pub life: Life,
}

#[derive(Serialize, Deserialize)]
pub enum LeaseMode {
    Shared,
    Exclusive,
}

#[derive(Serialize, Deserialize)]
pub enum LeaseScope {
    Inode,
    Directory,
    Tree,
}

#[derive(Serialize, Deserialize)]
pub struct Want {
    pub inode: InodeId,
    pub name: Option<Name>,
    pub mode: LeaseMode,
    pub scope: LeaseScope,
}

#[derive(Serialize, Deserialize)]
pub struct LeaseUpdate {
    pub steps: Vec<Step>,
    pub outdated: Vec<Attributes>,
    pub downgraded: Vec<InodeId>,
    pub given_back: Vec<InodeId>,
    pub wants: Vec<Want>,
}

#[derive(Serialize, Deserialize)]
pub enum LockFamily {
    Flock,
    Record,
    Mapping,
    Append,
    Size,
}

#[derive(Serialize, Deserialize)]
pub enum LockMode {
    Shared,
    Exclusive,
    Unlocked,
}

#[derive(Serialize, Deserialize)]
pub struct Lock {
    pub family: LockFamily,
    pub owner: u64,
    pub pid: u32,
    pub mode: LockMode,
    pub first: u64,
    pub last: u64,
}

#[derive(Serialize, Deserialize)]
pub enum DiskState {
    Up,
    Draining,
    Down,
}

#[derive(Serialize, Deserialize)]
pub struct DiskInfo {
    pub address: String,
    pub capacity_bytes: u64,
    pub life: Life,
    pub state: DiskState,
}

#[derive(Serialize, Deserialize)]
pub struct DiskMap {
    pub version: u64,
    pub disks: BTreeMap<Disk, DiskInfo>,
}

#[derive(Serialize, Deserialize)]
pub enum SessionHolder {
    Node(NodeId),
    Visitor { description: String },
}

#[derive(Serialize, Deserialize)]
pub enum FileError {
    NotFound,
    InodeGone,
    Exists,
    NotDirectory,
    IsDirectory,
    NotEmpty,
    NameTooLong,
    TooLarge,
    Invalid,
    NotPermitted,
    AccessDenied,
    Locked,
    Deadlock,
    NoSpace,
    SessionEnded,
    ChunkGone,
    NotDurable,
    Leased(InodeId),
    Unreadable,
    Mapped,
    Running,
}

#[derive(Serialize, Deserialize)]
pub struct Introduction {
    pub group: u64,
    pub high_water: HighWater,
    pub mark: LogMark,
    pub replaces: Option<LogMark>,
}

#[derive(Serialize, Deserialize)]
pub struct Room {
    pub capacity_bytes: u64,
    pub names_bytes: u64,
    pub replica_waits: bool,
}
