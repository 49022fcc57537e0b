//! What a storage node tells the names group about its own disk, and what it is told.

use serde::{Deserialize, Serialize};

use super::{ChunkId, Disk, DiskMap, Life};
use crate::ids::{Epoch, GroupId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskReport {
    /// Begins a new life, unless `token` began the present one. Refused if the disk has served another `group`.
    Started { address: String, capacity_bytes: u64, token: u64, group: Option<GroupId> },
    /// Its disk has failed or is stuck, which ends its life. Its copies no longer count.
    Failed,
    /// Its disk has more or less room than it last said.
    Measured(Room),
    /// Asks which chunks it is thought to hold. Answered with `Held`.
    ListHeld { after: Option<ChunkId> },
    /// Its copies of these are missing or damaged.
    Lost(Vec<ChunkId>),
    /// It has compared its disk with the list, and has reported all that it lost.
    Checked(Life),
    /// Asks which of these it does not need. Refused unless this is the group that gave it its present life.
    Judge(GroupId, Life, Vec<ChunkId>),
    /// Asks which of these surplus copies it may delete, and takes back its word that it has them.
    Release(Vec<ChunkId>),
    /// Asks what to tell the manager.
    Standing,
}

/// What a node could hold, with what it holds already.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    /// Of chunks.
    pub capacity_bytes: u64,
    /// Of the names group's state, as it is in memory.
    pub names_bytes: u64,
    /// Its replica has a write that waits for room, whatever these figures say.
    pub replica_waits: bool,
    /// It is no member of the metadata service, so the names need not fit on its disk.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub is_spare: bool,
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
    /// All the members, so that a spare can tell a client whom to ask.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub voters: Vec<Disk>,
    /// What the names take in memory. A spare too keeps room for them.
    pub names_bytes: u64,
    pub map: DiskMap,
    /// For a node that hears no manager.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub revoked: crate::view::Revocations,
}

/// This detail of a storage node's status is 1 while it waits for the operator to accept the loss of confirmed changes.
pub const NAMES_LOG_IS_BEHIND: &str = "names_log_is_behind";
