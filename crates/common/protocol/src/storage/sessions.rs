//! How the names group knows its clients, and that they are still there.

use serde::{Deserialize, Serialize};

use super::InodeId;
use crate::ids::{NodeId, NodeName, Role};
use crate::typed_number;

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

impl SessionHolder {
    /// For a storage node's own work, which loses nothing if the session ends.
    pub fn storage_node(name: NodeName, purpose: &str) -> Self {
        Self::Visitor { description: format!("{name} {purpose}") }
    }

    pub fn is_storage_node(&self) -> bool {
        let Self::Visitor { description } = self else { return false };
        description
            .split_once(' ')
            .is_some_and(|(name, _)| name.parse().is_ok_and(|it: NodeName| it.role == Role::Storage))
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
    pub held: Held,
    /// The sequence numbers of chunks that will never be committed.
    pub abandoned: Vec<u64>,
    pub map_version: u64,
    /// Counts the session's heartbeats from 1, since they can pass each other. Builds before version 14 send 0.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub sequence: u64,
    /// `held` was listed after hearing from the leader of this Raft term.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub term_heard: u64,
    /// The token of an awaited snapshot. The session has committed all its writes, and commits each new one at once.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub ready_for_snapshot: Option<u64>,
    /// The session is a login mount's, and answers [`MirrorFolderLock`](super::NamesRequest::MirrorFolderLock). This never changes.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub mirrors_folder_locks: bool,
    /// From a login mount, since version 16. It was made after hearing of `term_heard`.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub open_folders: Option<OpenFolders>,
}

/// The folders that a login mount's programs have open, and so may lock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenFolders {
    /// How often the mount had opened a folder when it made the list.
    pub openings: u64,
    /// Absent if they are too many to list.
    pub all: Option<Vec<InodeId>>,
}

/// The inodes that a session holds. If they are too many to list, it claims more than it has, which only delays deletions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    pub listed: Vec<InodeId>,
    /// It may hold any inode from this one on.
    pub all_from: Option<InodeId>,
}

impl Held {
    /// They take 10 MiB at most.
    pub const LISTED_MAX: usize = 1 << 20;

    pub fn new(mut listed: Vec<InodeId>) -> Self {
        let all_from =
            (listed.len() > Self::LISTED_MAX).then(|| *listed.select_nth_unstable(Self::LISTED_MAX).1);
        listed.truncate(Self::LISTED_MAX);
        Self { listed, all_from }
    }
}
