//! The form in which a [`Tree`] is stored. It may gain fields, and must change in no other way.
//!
//! Inodes and extents come by the million, so they are rows, whose fields are known by their places. A new field goes at
//! the end of its row, with a default that is not written.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sk_protocol::storage::{
    Attributes, ChunkId, DataVersion, Extent, FileKind, FileTime, InodeId, Name, SessionId, SnapshotNumber,
    Xattrs,
};

use crate::history::{History, Pruning};
use crate::sizes::entry_bytes;
use crate::{Body, Directory, File, FlaggedRanges, Inode, Ranges, Tree};

/// It shares its inodes with the tree, and each becomes a row only as it is written.
#[derive(Serialize, Deserialize)]
pub struct StoredTree {
    #[serde(serialize_with = "write_rows", deserialize_with = "read_rows")]
    inodes: Inodes,
    last_inode: InodeId,
    orphans: BTreeMap<u64, InodeId>,
    orphans_ever: u64,
    text_bytes: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    history: Option<StoredHistory>,
}

pub type Inodes = OrdMap<InodeId, Arc<Inode>>;

/// The fields of [`Attributes`], of which the body gives the kind.
#[derive(Serialize, Deserialize)]
struct InodeRow<'a>(
    InodeId,
    Access,
    Place,
    Sizes,
    [Time; 3],
    DataVersion,
    StoredBody<'a>,
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")] Option<Cow<'a, Xattrs>>,
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")] Option<Time>,
);

/// The mode, the user and the group.
type Access = (u16, u32, u32);
/// The number of links, the parent and the device.
type Place = (u32, InodeId, u32);
/// With holes, and without.
type Sizes = (u64, u64);
/// Seconds and nanoseconds. A row has the times of access, modification and change.
type Time = (i64, u32);

/// The variants are stored under the letters that `find -type` has for them.
#[derive(Serialize, Deserialize)]
enum StoredBody<'a> {
    /// The extents, the whole length of their chunks, and any flagged ranges.
    #[serde(rename = "f")]
    File(
        Vec<ExtentRow>,
        u64,
        #[serde(default, skip_serializing_if = "Option::is_none")] Option<StoredFlagged>,
    ),
    #[serde(rename = "d")]
    Directory(Cow<'a, BTreeMap<Name, InodeId>>),
    #[serde(rename = "l")]
    Symlink(Vec<u8>),
    #[serde(rename = "p")]
    Fifo,
    #[serde(rename = "s")]
    Socket,
    #[serde(rename = "c")]
    CharDevice,
    #[serde(rename = "b")]
    BlockDevice,
}

/// The offset in the file, the length, the chunk's session and sequence number, and the offset in the chunk.
#[derive(Serialize, Deserialize)]
struct ExtentRow(u64, u32, SessionId, u64, u32);

/// See [`FlaggedRanges`]. Each range is its start and its end. Since version 15.
#[derive(Serialize, Deserialize)]
struct StoredFlagged {
    reserved: Vec<(u64, u64)>,
    is_scratch: bool,
    lost: Vec<(u64, u64)>,
}

impl From<&FlaggedRanges> for StoredFlagged {
    fn from(FlaggedRanges { reserved, is_scratch, lost }: &FlaggedRanges) -> Self {
        let rows = |ranges: &Ranges| ranges.iter().map(|range| (range.start, range.end)).collect();
        Self { reserved: rows(reserved), is_scratch: *is_scratch, lost: rows(lost) }
    }
}

impl From<StoredFlagged> for FlaggedRanges {
    fn from(StoredFlagged { reserved, is_scratch, lost }: StoredFlagged) -> Self {
        let ranges = |rows: Vec<(u64, u64)>| rows.into_iter().map(|(start, end)| start..end).collect();
        Self { reserved: ranges(reserved), is_scratch, lost: ranges(lost) }
    }
}

/// See [`History`].
#[derive(Serialize, Deserialize)]
struct StoredHistory {
    snapshots: BTreeSet<SnapshotNumber>,
    last: SnapshotNumber,
    changed_after: Vec<(InodeId, SnapshotNumber)>,
    inodes: Vec<OldInodeRow>,
    names: Vec<((InodeId, Name, SnapshotNumber), Option<InodeId>)>,
    pruning: Option<Pruning>,
}

/// The snapshots after the first number, and up to the second, show the inode so.
#[derive(Serialize, Deserialize)]
struct OldInodeRow(SnapshotNumber, SnapshotNumber, SharedInode);

/// It is a row only while it is written or read, so that the tree is never in memory twice.
#[derive(Deserialize)]
#[serde(from = "InodeRow")]
struct SharedInode(Arc<Inode>);

impl From<InodeRow<'_>> for SharedInode {
    fn from(row: InodeRow) -> Self {
        Self(Arc::new(row.into()))
    }
}

impl Serialize for SharedInode {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        InodeRow::from(&*self.0).serialize(serializer)
    }
}

impl From<Tree> for StoredTree {
    fn from(Tree { inodes, last_inode, orphans, orphans_ever, text_bytes, history }: Tree) -> Self {
        let history = (history.last.0 > 0).then(|| history.into());
        Self { inodes, last_inode, orphans, orphans_ever, text_bytes, history }
    }
}

impl From<StoredTree> for Tree {
    fn from(
        StoredTree { inodes, last_inode, orphans, orphans_ever, text_bytes, history }: StoredTree,
    ) -> Self {
        let history = history.map(History::from).unwrap_or_default();
        let mut tree = Self { inodes, last_inode, orphans, orphans_ever, text_bytes, history };
        tree.find_private_inodes();
        tree
    }
}

impl From<History> for StoredHistory {
    fn from(History { snapshots, last, changed_after, inodes, names, pruning, .. }: History) -> Self {
        let row = |((_, until), (after, old))| OldInodeRow(after, until, SharedInode(old));
        let (changed_after, names) = (changed_after.into_iter().collect(), names.into_iter().collect());
        Self { snapshots, last, changed_after, inodes: inodes.into_iter().map(row).collect(), names, pruning }
    }
}

impl From<StoredHistory> for History {
    fn from(StoredHistory { snapshots, last, changed_after, inodes, names, pruning }: StoredHistory) -> Self {
        let bytes = names.iter().map(|((_, name, _), _)| entry_bytes(name)).sum();
        let (changed_after, names) = (changed_after.into_iter().collect(), names.into_iter().collect());
        let mut history = Self { snapshots, last, changed_after, names, pruning, bytes, ..Self::default() };
        for OldInodeRow(after, until, SharedInode(old)) in inodes {
            history.add_inode(after, until, old);
        }
        history
    }
}

pub fn write_rows<S: Serializer>(inodes: &Inodes, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(inodes.iter().map(|(_, inode)| InodeRow::from(&**inode)))
}

pub fn read_rows<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Inodes, D::Error> {
    let inodes = Vec::<SharedInode>::deserialize(deserializer)?;
    Ok(inodes.into_iter().map(|SharedInode(inode)| (inode.attributes.inode, inode)).collect())
}

impl<'a> From<&'a Inode> for InodeRow<'a> {
    fn from(Inode { attributes, body, xattrs }: &'a Inode) -> Self {
        let Attributes {
            inode,
            kind,
            mode,
            uid,
            gid,
            links,
            parent,
            device,
            size,
            stored_bytes,
            reserved_bytes: _,
            accessed,
            modified,
            changed,
            version,
            has_xattrs: _,
            shown_changed,
        } = *attributes;
        let row = |&Extent { offset, length, chunk, chunk_offset }| {
            ExtentRow(offset, length, chunk.session, chunk.sequence, chunk_offset)
        };
        let body = match (body, kind) {
            (Body::File(File { extents, chunk_bytes, flagged }), _) => StoredBody::File(
                extents.iter().map(row).collect(),
                *chunk_bytes,
                flagged.as_deref().map(Into::into),
            ),
            (Body::Directory(Directory { entries }), _) => StoredBody::Directory(Cow::Borrowed(entries)),
            (Body::Symlink(target), _) => StoredBody::Symlink(target.clone()),
            (Body::Special, FileKind::Socket) => StoredBody::Socket,
            (Body::Special, FileKind::CharDevice) => StoredBody::CharDevice,
            (Body::Special, FileKind::BlockDevice) => StoredBody::BlockDevice,
            (Body::Special, _) => StoredBody::Fifo,
        };
        let times = [accessed, modified, changed].map(|time| (time.seconds, time.nanoseconds));
        Self(
            inode,
            (mode, uid, gid),
            (links, parent, device),
            (size, stored_bytes),
            times,
            version,
            body,
            // Fields go by their places, so only those at the end can be left out.
            (!xattrs.is_empty() || shown_changed.is_some()).then_some(Cow::Borrowed(xattrs)),
            shown_changed.map(|time| (time.seconds, time.nanoseconds)),
        )
    }
}

impl From<InodeRow<'_>> for Inode {
    fn from(row: InodeRow) -> Self {
        let InodeRow(
            inode,
            (mode, uid, gid),
            (links, parent, device),
            (size, stored_bytes),
            times,
            version,
            body,
            xattrs,
            shown_changed,
        ) = row;
        let xattrs = xattrs.unwrap_or_default();
        let extent = |ExtentRow(offset, length, session, sequence, chunk_offset)| Extent {
            offset,
            length,
            chunk: ChunkId { session, sequence },
            chunk_offset,
        };
        let (kind, body) = match body {
            StoredBody::File(rows, chunk_bytes, flagged) => {
                let flagged = flagged.map(|stored| Box::new(stored.into()));
                let extents = rows.into_iter().map(extent).collect();
                (FileKind::Regular, Body::File(File { extents, chunk_bytes, flagged }))
            }
            StoredBody::Directory(entries) => {
                (FileKind::Directory, Body::Directory(Directory { entries: entries.into_owned() }))
            }
            StoredBody::Symlink(target) => (FileKind::Symlink, Body::Symlink(target)),
            StoredBody::Fifo => (FileKind::Fifo, Body::Special),
            StoredBody::Socket => (FileKind::Socket, Body::Special),
            StoredBody::CharDevice => (FileKind::CharDevice, Body::Special),
            StoredBody::BlockDevice => (FileKind::BlockDevice, Body::Special),
        };
        let [accessed, modified, changed] =
            times.map(|(seconds, nanoseconds)| FileTime { seconds, nanoseconds });
        let attributes = Attributes {
            inode,
            kind,
            mode,
            uid,
            gid,
            links,
            parent,
            device,
            size,
            stored_bytes,
            reserved_bytes: 0,
            accessed,
            modified,
            changed,
            version,
            has_xattrs: !xattrs.is_empty(),
            shown_changed: shown_changed.map(|(seconds, nanoseconds)| FileTime { seconds, nanoseconds }),
        };
        let mut inode = Self { attributes, body, xattrs: xattrs.into_owned() };
        inode.attributes.reserved_bytes = inode.reserved_bytes_in(0..u64::MAX);
        inode
    }
}
