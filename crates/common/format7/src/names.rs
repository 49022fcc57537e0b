//! The names group's commands and snapshot.
//!
//! Its commands mean today what they meant then, so each is only encoded anew. A type that is the same in both formats
//! is read from the one and written to the other.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use sk_protocol::codec;

use crate::decode;
use crate::protocol::ids::{AttemptId, HighWater, Incarnation, LogMark, NodeId, NodeName};
use crate::protocol::storage::*;

pub struct Files;

impl crate::files::Machine for Files {
    fn stays_old(&self) -> bool {
        false
    }

    fn command(&self, old: &[u8]) -> Result<Vec<u8>> {
        Ok(codec::encode(&decode::<Command>(old)?))
    }

    fn state(&self, old: &[u8]) -> Result<Vec<u8>> {
        Ok(codec::encode(&decode::<Names>(old)?))
    }
}

#[derive(Serialize, Deserialize)]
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
    EndLeases(SessionId),
    Abandon(SessionId, Vec<u64>),
    DestroyOrphans(Vec<u64>),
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
    AddCopies {
        receipt: Receipt,
        retractions: u64,
        chunks: Vec<ChunkId>,
    },
    LoseCopies(Disk, Vec<ChunkId>),
    TrimCopies(Vec<(ChunkId, Disk)>),
    ReleaseCopies(Disk, Vec<ChunkId>),
    ReserveInodes,
    Replay(ChangeId, Vec<Step>),
    BeginEra(u64, FileTime),
    Checkpoint(Vec<NewChunk>),
    Introduce(Introduction),
}

/// A map that was written as one, and becomes a list of rows. The old encoding does not tell a map from a list of pairs.
type Rows<T> = Vec<T>;

#[derive(Serialize, Deserialize)]
struct Names {
    tree: Tree,
    extents: u64,
    untidy: Vec<InodeId>,
    sessions: Sessions,
    locks: BTreeMap<InodeId, Vec<(SessionId, Lock)>>,
    leases: Leases,
    catalog: Catalog,
    managers: BTreeMap<u64, LogMark>,
    high_water: HighWater,
}

#[derive(Serialize, Deserialize)]
struct Tree {
    inodes: Rows<InodeRow>,
    last_inode: InodeId,
    orphans: BTreeMap<u64, InodeId>,
    orphans_ever: u64,
    text_bytes: u64,
}

#[derive(Deserialize)]
struct OldInode {
    _key: InodeId,
    attributes: Attributes,
    body: OldBody,
}

#[derive(Deserialize)]
enum OldBody {
    File { extents_by_end: Vec<(u64, Extent)>, chunk_bytes: u64 },
    Directory(BTreeMap<Name, InodeId>),
    Symlink(Vec<u8>),
    Special,
}

#[derive(Serialize, Deserialize)]
#[serde(from = "OldInode")]
struct InodeRow(
    InodeId,
    (u16, u32, u32),
    (u32, InodeId, u32),
    (u64, u64),
    [(i64, u32); 3],
    DataVersion,
    Body,
);

#[derive(Serialize)]
#[serde(rename_all = "lowercase")]
enum Body {
    F(Vec<(u64, u32, SessionId, u64, u32)>, u64),
    D(BTreeMap<Name, InodeId>),
    L(Vec<u8>),
    P,
    S,
    C,
    B,
}

impl From<OldInode> for InodeRow {
    fn from(OldInode { attributes: old, body, .. }: OldInode) -> Self {
        let row = |(_, it): (u64, Extent)| {
            (it.offset, it.length, it.chunk.session, it.chunk.sequence, it.chunk_offset)
        };
        let body = match (body, old.kind) {
            (OldBody::File { extents_by_end, chunk_bytes }, _) => {
                Body::F(extents_by_end.into_iter().map(row).collect(), chunk_bytes)
            }
            (OldBody::Directory(entries), _) => Body::D(entries),
            (OldBody::Symlink(target), _) => Body::L(target),
            (OldBody::Special, FileKind::Socket) => Body::S,
            (OldBody::Special, FileKind::CharDevice) => Body::C,
            (OldBody::Special, FileKind::BlockDevice) => Body::B,
            (OldBody::Special, _) => Body::P,
        };
        let times = [old.accessed, old.modified, old.changed].map(|time| (time.seconds, time.nanoseconds));
        let (access, place) = ((old.mode, old.uid, old.gid), (old.links, old.parent, old.device));
        Self(old.inode, access, place, (old.size, old.stored_bytes), times, old.version, body)
    }
}

#[derive(Serialize, Deserialize)]
struct Sessions {
    live: BTreeMap<SessionId, Session>,
    last: SessionId,
    era: u64,
    first_allowed: BTreeMap<NodeName, Incarnation>,
}

#[derive(Serialize, Deserialize)]
struct Session {
    holder: SessionHolder,
    scratch: Vec<AttemptId>,
    token: u64,
    finished_below: u64,
    answers: BTreeMap<u64, Result<Attributes, FileError>>,
    settled_chunks: BTreeMap<u64, u64>,
}

#[derive(Serialize, Deserialize)]
struct Leases {
    held: Rows<(InodeId, LeaseMode, Vec<SessionId>)>,
    recalled: BTreeMap<InodeId, Recall>,
    lapsing: Vec<SessionId>,
}

#[derive(Serialize, Deserialize)]
struct Recall {
    at: FileTime,
    only_writer: Option<SessionId>,
}

#[derive(Serialize, Deserialize)]
struct Catalog {
    map: DiskMap,
    records: BTreeMap<Disk, DiskRecord>,
    chunks: Rows<ChunkRow>,
    inline: Rows<(ChunkId, Blocks)>,
    /// Format 8 derives this and the next.
    #[serde(skip_serializing)]
    _inline_weight: usize,
    #[serde(skip_serializing)]
    _short: [Vec<ChunkId>; 3],
    losses: u64,
    trashed_ever: u64,
    life_before_era: Life,
}

/// The id, the length, the bytes in use, and the holders.
#[derive(Serialize, Deserialize)]
struct ChunkRow(SessionId, u64, u32, u64, #[serde(deserialize_with = "sorted")] Vec<Disk>);

fn sorted<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Vec<Disk>, D::Error> {
    let mut holders = Vec::deserialize(deserializer)?;
    holders.sort_unstable();
    Ok(holders)
}

#[derive(Serialize, Deserialize)]
struct DiskRecord {
    start_token: u64,
    checked: bool,
    has_failed: bool,
    retractions: u64,
    held_bytes: u64,
    capacity_bytes: u64,
    names_limit: Option<u64>,
    replica_waits: bool,
}
