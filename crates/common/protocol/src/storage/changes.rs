//! The changes that a client can ask of the names group.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::*;
use crate::ids::{AttemptId, JobId};

pub const COMMIT_EXTENTS_MAX: usize = 1 << 16;
/// From this version on, the metadata service knows which output files only one job has written.
pub const PRINTERS_SINCE: crate::version::Version = crate::version::Version(15);

/// Makes a change safe to send again: a repeat gets the first answer, whichever node leads by then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeId {
    pub session: SessionId,
    pub sequence: u64,
    /// The client waits for no change before this one, so their answers may be forgotten.
    pub finished_below: u64,
}

/// Whose rights a change needs. The kernel has checked them too, but against attributes and names that may be old.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub uid: u32,
    /// With the primary one.
    pub groups: Vec<u32>,
    /// The users whose files its capabilities reach, as in a user namespace.
    pub privileged_over: Vec<Range<u32>>,
    /// Its machine has `fs.protected_hardlinks` set.
    pub links_are_protected: bool,
}

impl Identity {
    pub const READ: u16 = 0o4;
    pub const WRITE: u16 = 0o2;
    /// Or search, in a directory.
    pub const EXECUTE: u16 = 0o1;

    pub fn check_access(&self, inode: &Attributes, wanted: u16) -> Result<(), FileError> {
        let allowed = match () {
            () if self.is_privileged_over(inode) => wanted,
            () if self.uid == inode.uid => inode.mode >> 6,
            () if self.groups.contains(&inode.gid) => inode.mode >> 3,
            () => inode.mode,
        };
        if allowed & wanted == wanted { Ok(()) } else { Err(FileError::AccessDenied) }
    }

    pub fn is_privileged_over(&self, inode: &Attributes) -> bool {
        self.privileged_over.iter().any(|uids| uids.contains(&inode.uid))
    }
}

/// Each is answered with [`Changed`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Fails with `Exists` if the name is taken.
    Create {
        parent: InodeId,
        name: Name,
        inode: NewInode,
    },
    Link {
        inode: InodeId,
        parent: InodeId,
        name: Name,
    },
    Unlink {
        parent: InodeId,
        name: Name,
    },
    RemoveDirectory {
        parent: InodeId,
        name: Name,
        /// The folder that the caller's kernel has found there, and will take for removed. If that has only moved, the change
        /// fails with `InodeGone`.
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        victim: Option<InodeId>,
    },
    /// Answered with the inode that moved.
    Rename {
        parent: InodeId,
        name: Name,
        new_parent: InodeId,
        new_name: Name,
        mode: RenameMode,
        /// As for `RemoveDirectory`, at the new name.
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        victim: Option<InodeId>,
    },
    SetAttributes {
        inode: InodeId,
        changes: AttributeChanges,
    },
    Commit(Commit),
    /// `chunk` holds the bytes of `old`, one after the other, and takes over those that the file still has.
    Rewrite {
        inode: InodeId,
        old: Vec<Extent>,
        chunk: NewChunk,
        /// It takes over the snapshots' extents too, but only whole ones, and joins none. Since version 14.
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        in_snapshots: bool,
    },
    /// Turns a range into a hole. The size stays.
    Punch {
        inode: InodeId,
        offset: u64,
        length: u64,
    },
    /// Grows a file to at least this size, as `fallocate` does.
    Extend {
        inode: InodeId,
        size: u64,
    },
    /// Sets room aside for the first write to each hole in the range, until that is punched out or cut off. The size stays. Since version 15.
    Reserve {
        inode: InodeId,
        offset: u64,
        length: u64,
        /// The file's chunks have fewer copies. That counts only before version 16.
        is_scratch: bool,
    },
    /// Turns a range into a hole and reserves it, or does neither. Since version 16.
    Zero {
        inode: InodeId,
        offset: u64,
        length: u64,
    },
    /// Stores to these ranges were lost, and their program may never hear of it. The rack's status names the file until they are
    /// overwritten, punched out or cut off. Reads give what was last saved. Since version 15.
    MarkLost {
        inode: InodeId,
        ranges: Vec<Range<u64>>,
    },
    /// The program has heard of the loss after all. A marked range that reaches beyond these stays whole. Since version 15.
    UnmarkLost {
        inode: InodeId,
        ranges: Vec<Range<u64>>,
    },
    /// Fails with `Locked`, and never waits: see [`NamesRequest::AwaitLock`].
    SetLock {
        inode: InodeId,
        lock: Lock,
    },
    /// Makes a job's folder in [`InodeId::SCRATCH`], with mode 1777. It goes when the session does.
    MakeScratch {
        attempt: AttemptId,
        uid: u32,
        gid: u32,
    },
    /// Makes another session's folder this one's too, for a job that is moving. It goes when the last of them lets go.
    ShareScratch(AttemptId),
    /// Removes a job's folder with all that is in it, unless another session shares it.
    RemoveScratch(AttemptId),
    SetXattr {
        inode: InodeId,
        change: XattrChange,
    },
    /// Makes an orphan that inherits from `parent`, as `O_TMPFILE` does.
    CreateUnnamed {
        parent: InodeId,
        inode: NewInode,
    },
    /// Gives such a file its first name.
    LinkUnnamed {
        inode: InodeId,
        parent: InodeId,
        name: Name,
    },
}

impl Change {
    /// Whether it may change a file's bytes or size.
    pub fn writes_data(&self) -> bool {
        match self {
            Self::Commit(_)
            | Self::Punch { .. }
            | Self::Zero { .. }
            | Self::Extend { .. }
            | Self::MarkLost { .. }
            | Self::UnmarkLost { .. } => true,
            Self::SetAttributes { changes, .. } => changes.size.is_some(),
            _ => false,
        }
    }

    pub fn reserves_room(&self) -> bool {
        matches!(self, Self::Reserve { .. } | Self::Zero { .. })
    }

    /// The directory that gains or loses a name, unless it is a rename, which may have two.
    pub fn directory(&self) -> Option<InodeId> {
        match self {
            Self::Create { parent, .. }
            | Self::Link { parent, .. }
            | Self::LinkUnnamed { parent, .. }
            | Self::Unlink { parent, .. }
            | Self::RemoveDirectory { parent, .. } => Some(*parent),
            _ => None,
        }
    }

    /// The name that it gives to something, with its directory.
    pub fn new_name(&self) -> Option<(InodeId, &[u8])> {
        match self {
            Self::Create { parent, name, .. }
            | Self::Link { parent, name, .. }
            | Self::LinkUnnamed { parent, name, .. }
            | Self::Rename { new_parent: parent, new_name: name, .. } => Some((*parent, name)),
            _ => None,
        }
    }

    /// An inode that it changes.
    pub fn subject(&self) -> InodeId {
        match self {
            Self::Create { parent, .. }
            | Self::Link { parent, .. }
            | Self::LinkUnnamed { parent, .. }
            | Self::Unlink { parent, .. }
            | Self::RemoveDirectory { parent, .. }
            | Self::CreateUnnamed { parent, .. }
            | Self::Rename { parent, .. } => *parent,
            Self::SetAttributes { inode, .. }
            | Self::Commit(Commit { inode, .. })
            | Self::Rewrite { inode, .. }
            | Self::SetXattr { inode, .. }
            | Self::Punch { inode, .. }
            | Self::Extend { inode, .. }
            | Self::Reserve { inode, .. }
            | Self::Zero { inode, .. }
            | Self::MarkLost { inode, .. }
            | Self::UnmarkLost { inode, .. }
            | Self::SetLock { inode, .. } => *inode,
            Self::MakeScratch { .. } | Self::ShareScratch(_) | Self::RemoveScratch(_) => InodeId::SCRATCH,
        }
    }

    pub fn new_chunks(&self) -> &[NewChunk] {
        match self {
            Self::Commit(commit) => &commit.chunks,
            Self::Rewrite { chunk, .. } => std::slice::from_ref(chunk),
            _ => &[],
        }
    }

    /// What it takes of its holder's credit, as a step.
    pub fn inline_weight(&self) -> u64 {
        self.new_chunks().iter().filter_map(|chunk| chunk.inline.as_ref()).map(Blocks::inline_weight).sum()
    }

    /// The inodes whose leases it conflicts with. `find` looks up a name.
    pub fn touched(&self, find: impl Fn(InodeId, &[u8]) -> Option<InodeId>) -> Vec<InodeId> {
        let with_child = |parent: &InodeId, name: &Name| [*parent].into_iter().chain(find(*parent, name));
        match self {
            Self::Link { inode, parent, .. } | Self::LinkUnnamed { inode, parent, .. } => {
                vec![*parent, *inode]
            }
            Self::Unlink { parent, name } | Self::RemoveDirectory { parent, name, .. } => {
                with_child(parent, name).collect()
            }
            Self::Rename { parent, name, new_parent, new_name, .. } => {
                with_child(parent, name).chain(with_child(new_parent, new_name)).collect()
            }
            Self::SetLock { lock, .. } if !lock.is_exclusive_record() => Vec::new(),
            _ => vec![self.subject()],
        }
    }

    /// Whether it may be a step of a node that holds all the touched inodes exclusively.
    pub fn can_be_delegated(&self) -> bool {
        match self {
            Self::Commit(commit) => matches!(commit.mode, CommitMode::Overwrite | CommitMode::Append),
            Self::SetAttributes { changes, .. } => changes.if_printed_by.is_none(),
            Self::Rewrite { .. }
            | Self::Reserve { .. }
            | Self::Zero { .. }
            | Self::MarkLost { .. }
            | Self::UnmarkLost { .. }
            | Self::SetLock { .. }
            | Self::CreateUnnamed { .. }
            | Self::LinkUnnamed { .. }
            | Self::MakeScratch { .. }
            | Self::ShareScratch(_)
            | Self::RemoveScratch(_) => false,
            _ => true,
        }
    }
}

/// A change that its client has made already, in its own copy of a scratch folder or of delegated inodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub change: Change,
    /// For the inode that it makes, if it makes one. From [`NamesRequest::ReserveInodes`].
    pub number: Option<InodeId>,
    pub at: FileTime,
}

/// What is true after a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changed {
    /// Of the inode in question.
    pub attributes: Attributes,
    /// See [`Change::directory`]. The kernel wants these before it lets anybody use the directory again.
    pub directory: Option<Attributes>,
}

/// Puts new bytes into a file, atomically, and grows it to the end of the last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    pub inode: InodeId,
    pub mode: CommitMode,
    /// Laid over the file in this order. Many may share a chunk, so scattered writes need only one.
    pub extents: Vec<Extent>,
    /// The chunks that `extents` name. Each is from this session, and is committed only once.
    pub chunks: Vec<NewChunk>,
    /// When the program wrote the last of these bytes, by its own machine's clock.
    pub written_at: FileTime,
    /// The writer is an ordinary user, so the file loses whatever set-id bits it has by now. Since version 14.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub clears_set_id: bool,
    /// The file is one of this job's output files, and the job has written all these bytes. It needs [`PRINTERS_SINCE`].
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub printed_by: Option<JobId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommitMode {
    Overwrite,
    /// Offsets count from the end that the file has when the commit applies. Fails with `Locked` if it is another
    /// session's turn to append, and otherwise ends this one's.
    Append,
    /// Like `Append`, but more of the same `write` may follow, so the session keeps its turn.
    AppendPart,
    /// Like `Overwrite`, but fails with `ChunkGone` if this version has passed.
    IfUnchanged(DataVersion),
    /// Like `Overwrite`, but fails with `ChunkGone` unless the new extents lie within the file, and replace just the `old`
    /// ones and holes. Neither list may overlap itself. It needs version 14.
    Replace {
        old: Vec<Extent>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewChunk {
    pub id: ChunkId,
    pub length: u32,
    pub receipts: Vec<Receipt>,
    /// Of the map that the writer had before it asked for them.
    pub map_version: u64,
    /// The chunk itself, in place of receipts. The log entry then makes it durable, which saves a sync. A names group
    /// that has no room for it answers `NotDurable`.
    pub inline: Option<Blocks>,
}
