//! The names group's snapshot. It may gain fields, and must change in no other way.
//!
//! It holds nothing that can be derived, such as an index. What comes by the million is a row, whose fields are known by
//! their places. A new field goes at the end of its row, with a default that is not written.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sk_file_tree::{SavedInodes, StoredTree};
use sk_protocol::ids::{AttemptId, GroupId, Incarnation, JobId, LogMark, NodeName};
use sk_protocol::storage::{
    Blocks, CheckpointSpec, ChunkId, DataVersion, Disk, DiskMap, FileTime, HighWater, InodeId, LeaseMode,
    Life, Lock, Name, Quota, Schedule, SessionHolder, SessionId, SnapshotInfo,
};

use super::Outcome;
use super::foreign_links::ForeignLink;

#[derive(Serialize, Deserialize)]
pub struct Snapshot {
    pub tree: StoredTree,
    pub extents: u64,
    pub untidy: BTreeSet<InodeId>,
    pub sessions: Sessions,
    pub locks: BTreeMap<InodeId, Vec<(SessionId, Lock)>>,
    pub leases: Leases,
    pub catalog: Catalog,
    pub managers: BTreeMap<GroupId, LogMark>,
    pub high_water: HighWater,
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub announced_job: JobId,
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub credits: BTreeMap<SessionId, u64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub checkpoints: Vec<Checkpoint>,
    /// The output files that only one job has written.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub printers: Vec<(InodeId, JobId)>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lock_offers: Vec<(AttemptId, LockOffer)>,
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub snapshots: Snapshots,
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub quotas: BTreeMap<u32, Quota>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub foreign_links: Vec<ForeignLink>,
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub revoked: sk_protocol::view::Revocations,
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub has_revised_rules: bool,
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub excused_extent_bytes: BTreeMap<u32, u64>,
}

/// The snapshots of the users' files.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Snapshots {
    /// Oldest first.
    pub list: Vec<SnapshotInfo>,
    pub last_periods: BTreeMap<Schedule, i64>,
    /// The version and the time of their folder.
    pub changes: u64,
    pub changed_at: FileTime,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Checkpoint {
    pub saved: Arc<SavedFiles>,
    /// The session of the node on which the job goes on. It may have ended.
    pub holder: Option<SessionId>,
    /// The shared files that the job has written since, as they were before.
    pub guards: SavedInodes,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tails: Vec<Tail>,
    /// The output files whose tails must be cut before the job can resume.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub required_cuts: Vec<InodeId>,
    /// The names that inodes which the job has read have lost since, each with its inode. No other may have one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub vacated: Vec<(InodeId, Name, InodeId)>,
}

/// The end of an output file, which only the job has written since its checkpoint.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Tail {
    pub inode: InodeId,
    pub start: u64,
    /// The session of the node on which the job ran.
    pub writer: SessionId,
}

/// The part of a checkpoint that never changes.
#[derive(Serialize, Deserialize)]
pub struct SavedFiles {
    pub spec: CheckpointSpec,
    /// The inodes of the folders that `spec` names.
    pub tops: Vec<InodeId>,
    /// All that was in those, and the removed files that the job had open.
    pub inodes: SavedInodes,
    /// Each folder must still have that name, for that inode.
    pub names: Vec<(InodeId, Name, InodeId)>,
    /// And these folders must not have changed.
    pub versions: Vec<(InodeId, DataVersion)>,
    /// The inodes of `names`, and of the folders above them. See [`CheckpointSpec::watches_lock_files`].
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub lock_inodes: Vec<InodeId>,
    /// Those of [`CheckpointSpec::read`] that are watched, and the folders above them.
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub read_inodes: Vec<InodeId>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct LockOffer {
    pub session: SessionId,
    pub locks: Vec<(InodeId, Lock)>,
    pub twins: Vec<(SessionId, InodeId, Lock)>,
}

#[derive(Serialize, Deserialize)]
pub struct Sessions {
    pub live: BTreeMap<SessionId, Session>,
    pub last: SessionId,
    pub era: u64,
    pub first_allowed: BTreeMap<NodeName, Incarnation>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Session {
    pub holder: SessionHolder,
    pub scratch: BTreeSet<AttemptId>,
    pub token: u64,
    pub finished_below: u64,
    pub answers: BTreeMap<u64, Outcome>,
    /// The chunks that were committed or abandoned, as the first and last of each run. None can be
    /// committed again, which is what makes it safe to delete one that no file uses.
    pub settled_chunks: BTreeMap<u64, u64>,
}

#[derive(Serialize, Deserialize)]
pub struct Leases {
    pub held: Vec<LeaseRow>,
    pub recalled: BTreeMap<InodeId, Recall>,
    pub lapsing: BTreeSet<SessionId>,
}

#[derive(Serialize, Deserialize)]
pub struct LeaseRow(pub InodeId, pub LeaseMode, pub Vec<SessionId>);

#[derive(Clone, Serialize, Deserialize)]
pub struct Recall {
    pub at: FileTime,
    /// A lone writer that has displaced readers need not wait for a delegation.
    pub only_writer: Option<SessionId>,
}

#[derive(Serialize, Deserialize)]
pub struct Catalog {
    pub map: DiskMap,
    pub records: BTreeMap<Disk, DiskRecord>,
    pub chunks: Vec<ChunkRow>,
    pub inline: Vec<(ChunkId, Blocks)>,
    pub losses: u64,
    pub trashed_ever: u64,
    pub life_before_era: Life,
}

/// The chunk's session and sequence number, its length, the bytes of it that are in use, and its holders.
#[derive(Serialize, Deserialize)]
pub struct ChunkRow(pub SessionId, pub u64, pub u32, pub u64, pub Arc<[Disk]>);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct DiskRecord {
    pub start_token: u64,
    /// It has compared its disk with this catalog since it last started.
    pub checked: bool,
    /// Its disk has failed since it last started.
    pub has_failed: bool,
    /// Counts the times it took back its word that it has some chunk.
    pub retractions: u64,
    pub held_bytes: u64,
    /// As it last measured them. The map's capacity weights the placement of chunks, so it changes only seldom.
    pub capacity_bytes: u64,
    pub names_limit: Option<u64>,
    pub replica_waits: bool,
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub is_spare: bool,
}
