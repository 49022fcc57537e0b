//! Inodes and their contents.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use super::{ChunkId, ChunkLocation};
use crate::ids::{AttemptId, JobId};
use crate::typed_number;
use crate::version::Version;

pub const NAME_BYTES_MAX: usize = 255;
pub const SYMLINK_BYTES_MAX: usize = 4095;
pub const FILE_BYTES_MAX: u64 = i64::MAX as u64;
/// The folder in [`InodeId::FILES`] that holds users' homes. Only root may give anything this name there.
pub const HOMES_NAME: &str = ".home";

/// One component of a path.
pub type Name = Vec<u8>;

/// An inode's extended attributes, by name: xattr(7).
pub type Xattrs = BTreeMap<Name, Vec<u8>>;

pub const ACCESS_ACL: &[u8] = b"system.posix_acl_access";
pub const DEFAULT_ACL: &[u8] = b"system.posix_acl_default";

typed_number! {
    /// An inode's number. It is never used twice.
    InodeId(u64)
}

impl InodeId {
    /// Holds `files`, `scratch` and `logs`, and cannot be changed. FUSE gives its root the same number.
    pub const ROOT: InodeId = InodeId(1);
    /// `/files`: what users see as `/rack`.
    pub const FILES: InodeId = InodeId(2);
    /// `/scratch`: a folder for each running job, named by [`scratch_name`].
    pub const SCRATCH: InodeId = InodeId(3);
    /// `/logs`: the output of batch jobs. Only root may enter it.
    pub const LOGS: InodeId = InodeId(4);
}

pub fn scratch_name(attempt: AttemptId) -> String {
    format!("{}.{}", attempt.job, attempt.attempt)
}

typed_number! {
    /// Goes up by one with each change to a file's bytes or size, or to a directory's entries.
    ///
    /// Cached bytes are current while it stays the same. Extents can change under one version, because
    /// the rack rewrites fragmented files, but the bytes that they give do not.
    DataVersion(u64)
}

/// Time since 1970, which may be negative.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileTime {
    pub seconds: i64,
    pub nanoseconds: u32,
}

impl From<SystemTime> for FileTime {
    fn from(time: SystemTime) -> Self {
        let nanoseconds = match time.duration_since(UNIX_EPOCH) {
            Ok(after) => after.as_nanos() as i128,
            Err(before) => -(before.duration().as_nanos() as i128),
        };
        Self {
            seconds: nanoseconds.div_euclid(1_000_000_000) as i64,
            nanoseconds: nanoseconds.rem_euclid(1_000_000_000) as u32,
        }
    }
}

impl From<FileTime> for SystemTime {
    fn from(time: FileTime) -> Self {
        let whole = Duration::from_secs(time.seconds.unsigned_abs());
        let second = if time.seconds < 0 { UNIX_EPOCH - whole } else { UNIX_EPOCH + whole };
        second.checked_add(Duration::from_nanos(time.nanoseconds.into())).unwrap_or(second)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileKind {
    Regular,
    Directory,
    Symlink,
    Fifo,
    Socket,
    CharDevice,
    BlockDevice,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    pub inode: InodeId,
    pub kind: FileKind,
    /// The permission, set-id and sticky bits (`0o7777`).
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    /// Zero for an inode that has lost its last name, and lives on while a session holds it.
    pub links: u32,
    /// Of a directory. Anything else may have several, and has the root here.
    pub parent: InodeId,
    pub device: u32,
    pub size: u64,
    /// The size without holes.
    pub stored_bytes: u64,
    /// The holes for which room is [reserved](super::Change::Reserve), also beyond the size.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub reserved_bytes: u64,
    /// Reading does not change it, as with `noatime`.
    pub accessed: FileTime,
    pub modified: FileTime,
    pub changed: FileTime,
    pub version: DataVersion,
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub has_xattrs: bool,
    /// The change time that programs see in place of `changed`. The kernel keeps that of a regular file in `/tmp` itself.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub shown_changed: Option<FileTime>,
}

impl Attributes {
    /// What counts as used, for `du`, `df` and quotas.
    pub fn allocated_bytes(&self) -> u64 {
        self.stored_bytes.saturating_add(self.reserved_bytes)
    }

    /// The mode that is left after a change of owner, or a write without `CAP_FSETID`, as `chmod(2)` describes.
    pub fn mode_without_set_id(&self) -> u16 {
        match self.kind {
            FileKind::Directory => self.mode,
            _ if self.mode & 0o010 != 0 => self.mode & !0o6000,
            _ => self.mode & !0o4000,
        }
    }
}

/// What to create. In a set-group-id directory the group is inherited, and by a directory the bit too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewInode {
    pub kind: FileKind,
    /// With the umask already applied.
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    /// For devices.
    pub device: u32,
    /// For symbolic links.
    pub target: Vec<u8>,
    /// The bits that the umask has taken from `mode`. A default ACL overrules the umask.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub masked_bits: u16,
}

impl NewInode {
    pub fn new(kind: FileKind, mode: u16, uid: u32, gid: u32) -> Self {
        Self { kind, mode, uid, gid, device: 0, target: Vec::new(), masked_bits: 0 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SetTime {
    /// By the clock of the names group's leader, like all other times.
    Now,
    To(FileTime),
}

/// The change time is always set. A size also sets the modification time, unless one is given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttributeChanges {
    pub mode: Option<u16>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub size: Option<u64>,
    pub accessed: Option<SetTime>,
    pub modified: Option<SetTime>,
    /// Takes the set-id bits from whatever mode the file has by then, as a write or a change of owner does.
    pub clears_set_id: bool,
    /// See [`Attributes::shown_changed`].
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub shown_changed: Option<FileTime>,
    /// The change fails with `Exists` if the file has bytes that this job has not [printed](super::Commit::printed_by).
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub if_printed_by: Option<JobId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RenameMode {
    Replace,
    NoReplace,
    Exchange,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum XattrMode {
    CreateOrReplace,
    Create,
    Replace,
}

/// Sets an extended attribute, or with no value removes it. An access ACL also sets the permission bits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct XattrChange {
    pub name: Name,
    pub value: Option<Vec<u8>>,
    pub mode: XattrMode,
    /// The caller is not in the file's group.
    pub clears_set_group_id: bool,
}

/// The file's `length` bytes from `offset` on are the chunk's from `chunk_offset` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub length: u32,
    pub chunk: ChunkId,
    pub chunk_offset: u32,
}

impl Extent {
    pub fn end(&self) -> u64 {
        self.offset + u64::from(self.length)
    }
}

/// Where part of a file's bytes are, at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub attributes: Attributes,
    /// Ascending and disjoint. The first may begin before the offset asked for. Gaps read as zeros.
    pub extents: Vec<Extent>,
    /// The chunks that `extents` name, ascending by id.
    pub chunks: Vec<ChunkLocation>,
    /// The ranges that are [lost](super::Change::MarkLost). Only builds of version 15 list any, and refuse to read them.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub lost: Vec<Range<u64>>,
    /// The lists are complete from the offset asked for up to here: `u64::MAX` if no more follow. It is a multiple
    /// of [`WORD_BYTES`] if it can be, since the next layout may be of a later version.
    pub complete_until: u64,
}

/// No reader sees a part of a write to so many aligned bytes.
pub const WORD_BYTES: u64 = 8;

impl Layout {
    /// Of a file that has no extents.
    pub fn empty(attributes: Attributes) -> Self {
        Self {
            attributes,
            extents: Vec::new(),
            chunks: Vec::new(),
            lost: Vec::new(),
            complete_until: u64::MAX,
        }
    }

    pub fn location(&self, chunk: ChunkId) -> Option<&ChunkLocation> {
        self.chunks.binary_search_by_key(&chunk, |location| location.id).ok().map(|index| &self.chunks[index])
    }
}

/// Part of a directory, in the order of the names, without `.` and `..`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub directory: Attributes,
    pub entries: Vec<(Name, InodeId, FileKind)>,
    pub more: bool,
}

/// For `statfs`. Bytes are those of files, so raw disk space is divided by the number of copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    pub total_bytes: u64,
    pub free_bytes: u64,
    pub inodes: u64,
    /// Tells which features the files have.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub rack_version: Option<Version>,
}
