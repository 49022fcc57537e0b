//! How a client hears that other sessions have written to the files that it has open.

use serde::{Deserialize, Serialize};

use super::{DataVersion, InodeId};

/// A place in one replica's list of recent writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedCursor {
    /// Chosen at random whenever a replica begins a list, so that a cursor fits no other.
    pub feed: u64,
    pub position: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedPoll {
    /// From the last answer.
    pub cursor: Option<FeedCursor>,
    /// Files whose writes the client may have missed, with the versions that it has cached. At most
    /// [`PAGE_ITEMS_MAX`](super::PAGE_ITEMS_MAX) are looked at.
    pub unchecked: Vec<(InodeId, DataVersion)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedNews {
    pub cursor: FeedCursor,
    /// The leader's list does not reach back to the poll's cursor, so the client must check all its open files.
    pub has_gap: bool,
    /// The files that other sessions have written since the cursor, and the unchecked ones that are outdated, each with a
    /// version that has those writes.
    pub written: Vec<(InodeId, DataVersion)>,
}
