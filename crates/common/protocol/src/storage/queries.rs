//! The questions that a client can ask of the names group.

use serde::{Deserialize, Serialize};

use super::*;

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
        /// Also asks for the bytes of the inline chunks that extents before here name. Those are gone as soon as they are overwritten.
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        inline_until: Option<u64>,
    },
    /// At most `limit` entries, of those whose names sort after `after`.
    List {
        directory: InodeId,
        after: Name,
        limit: u32,
    },
    ReadLink(InodeId),
    Xattrs(InodeId),
    /// Finds a lock that is in the way of this one.
    TestLock {
        inode: InodeId,
        lock: Lock,
    },
    /// Like `TestLock`, but only for telling a user, so it recalls no lease and voids no checkpoint. Since version 16.
    LockHolder {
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
            | Self::Xattrs(inode)
            | Self::TestLock { inode, .. }
            | Self::LockHolder { inode, .. } => *inode,
            Self::Locate(_) | Self::Space => InodeId::ROOT,
        }
    }
}
