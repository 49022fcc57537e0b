//! Leases, under which a compute node answers for inodes, and changes them, without asking.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::*;

/// A holder trusts its leases for this long after sending a request that found its session alive.
pub const LEASE_TERM: Duration = Duration::from_millis(1500);

/// The most *credit* that a holder has: room that the names group keeps for its steps' inline chunks, and cannot refuse.
pub const CREDIT_BYTES: u64 = 4 << 20;

/// An inode whose extended attributes take more memory is not leased, since they come with each grant.
pub const LEASED_XATTR_BYTES_MAX: u64 = 1024;

/// A directory, and a name in it.
pub type Place = (InodeId, Name);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaseMode {
    /// Nobody changes the inode, or takes one of its names away.
    Shared,
    /// A delegation: the holder changes the inode, and nobody else sees it.
    Exclusive,
}

/// How much to lease besides the inode that is asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaseScope {
    Inode,
    /// What the directory holds. Of its subdirectories only the attributes, and never exclusively.
    Directory,
    /// Also what lies deeper, up to a limit.
    Tree,
}

/// Whatever somebody else is using is left out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Want {
    pub inode: InodeId,
    /// An entry of the directory that is wanted however many others it has.
    pub name: Option<Name>,
    pub mode: LeaseMode,
    pub scope: LeaseScope,
    /// With [`LeaseScope::Tree`], the subdirectories that come with their contents are wanted in `mode` too.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub covers_subdirectories: bool,
    /// The holder knows the directory's entries. They are not sent again, and it is delegated however many it has.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub has_entries: bool,
}

impl Want {
    pub fn new(inode: InodeId, mode: LeaseMode, scope: LeaseScope) -> Self {
        Self { inode, name: None, mode, scope, covers_subdirectories: false, has_entries: false }
    }
}

/// All that a holder has to say, which takes effect in this order and in one log entry. A holder has at most one
/// under way, so neither side needs to guess what the other has seen.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseUpdate {
    /// What the holder has done under its delegations.
    pub steps: Vec<Step>,
    /// Attributes that the holder has shown after steps that are now lost. The real ones are made to look newer.
    pub outdated: Vec<Attributes>,
    /// These delegations become shared leases.
    pub downgraded: Vec<InodeId>,
    pub given_back: Vec<InodeId>,
    pub wants: Vec<Want>,
    /// The holder keeps its credit, which is topped up if there is room. Otherwise it gives that back.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub wants_credit: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grants {
    pub grants: Vec<Grant>,
    /// A nearly full rack takes no delegated changes, so that programs get `ENOSPC` from their own calls. Nor does
    /// one that awaits a snapshot.
    pub has_room: bool,
    /// The same for these users' new files and writes, and `EDQUOT`.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub users_near_quota: Vec<u32>,
    /// What the holder has after this update.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub credit_bytes: u64,
    /// Always set. A holder of version 14 grants no record lock by itself without it.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub allows_local_locks: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub attributes: Attributes,
    pub mode: LeaseMode,
    pub place: Option<Place>,
    /// Left out if they are large, or were not asked for.
    pub contents: Option<Contents>,
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub xattrs: Xattrs,
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub has_record_locks: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Contents {
    File { extents: Vec<Extent>, chunks: Vec<ChunkLocation> },
    Directory { entries: Vec<(Name, InodeId, FileKind)> },
    Symlink(Vec<u8>),
    Special,
}
