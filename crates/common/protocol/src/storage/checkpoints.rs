//! The files' part of a job's checkpoint, and the locks that go with a moving job.
//!
//! A job may go on from a checkpoint only while nobody can have seen what it has done since. The names group keeps a record
//! for as long as that holds. To *void* a checkpoint is to remove its record.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{DataVersion, InodeId, Lock, Place, SessionId};
use crate::ids::{AttemptId, JobId};
use crate::version::Version;

/// How many of the rack's files a job may write after a checkpoint, and keep it.
pub const GUARDS_MAX: usize = 64;
/// A file of up to this size may say who holds a lock, as a pid file does.
pub const LOCK_FILE_BYTES_MAX: u64 = 256;
/// See [`CheckpointSpec::inputs`].
pub const INPUTS_SINCE: Version = Version(15);
/// See [`CheckpointSpec::read`].
pub const READ_FILES_SINCE: Version = Version(16);
/// See [`CheckpointChange::KeepOutput`].
pub const KEPT_OUTPUT_SINCE: Version = Version(16);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointId {
    pub job: JobId,
    /// Drawn at random for each of the job's checkpoints.
    pub token: u64,
}

/// What a checkpoint needs of the rack's files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointSpec {
    pub id: CheckpointId,
    /// The scratch folders that are saved with it.
    pub folders: Vec<AttemptId>,
    /// The shared files that the job has open or mapped. They are kept if they lose their names.
    pub in_rack: Vec<InodeId>,
    /// The same in its scratch folders.
    pub in_tmp: Vec<InodeId>,
    /// The programs that the job runs, which must stay as they are.
    pub programs: Vec<(InodeId, DataVersion)>,
    /// Whoever takes a lock that conflicts with one of these voids the checkpoint.
    pub locks: Vec<(InodeId, Lock)>,
    /// Whoever removes or replaces one of these voids it too, as when a dead job's lock file is cleared.
    pub made: MadeNames,
    /// The job exists nowhere else, so the checkpoint does not give way when the disks are full, and `made` is not watched.
    pub is_only_copy: bool,
    /// For the compute node that resumes the job.
    pub note: Bytes,
    /// It is void even if one of `made` is put back, and also once a folder above one is renamed, or another node overwrites
    /// a small file among them. Since version 14.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub watches_lock_files: bool,
    /// Those of `in_rack` that the job can read. A resumed job would read on in a new edition, so whoever overwrites or
    /// shortens one voids the checkpoint. A suspended job's lists none. It needs [`INPUTS_SINCE`].
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub inputs: BTreeSet<InodeId>,
    /// A resumed job may open these again, so it is void once one is changed, or another inode has the name of one or of a
    /// folder above one. A suspended job's are not watched. It needs [`READ_FILES_SINCE`].
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub read: ReadFiles,
}

/// The shared files that a job has opened for reading, and the symbolic links that it has met.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadFiles {
    /// Each with its version when the job last closed it. If it has another by the checkpoint, it may go on growing.
    pub files: BTreeMap<InodeId, Option<DataVersion>>,
    /// The folders in which the job has found them, and the top folder of each snapshot in which it has read.
    pub folders: BTreeSet<InodeId>,
    /// The lowest and the highest of the inodes for which those two had no room. All between them are watched.
    pub others: Option<[InodeId; 2]>,
}

impl ReadFiles {
    const FILES_MAX: usize = 1 << 14;
    const FOLDERS_MAX: usize = 1 << 14;

    pub fn insert(&mut self, file: InodeId, folder: InodeId) {
        if self.files.len() < Self::FILES_MAX || self.files.contains_key(&file) {
            self.files.insert(file, None);
        } else {
            self.widen(file);
        }
        if self.folders.len() < Self::FOLDERS_MAX {
            self.folders.insert(folder);
        } else if !self.folders.contains(&folder) {
            self.widen(folder);
        }
    }

    pub fn note_close(&mut self, file: InodeId, version: DataVersion) {
        self.files.entry(file).and_modify(|known| *known = Some(version));
    }

    fn widen(&mut self, inode: InodeId) {
        let [lowest, highest] = self.others.unwrap_or([inode; 2]);
        self.others = Some([lowest.min(inode), highest.max(inode)]);
    }
}

/// A program or a library among the shared files, whose code a job has mapped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CodeFile {
    pub inode: InodeId,
    pub version: DataVersion,
    /// For messages to users.
    pub name: String,
    /// Otherwise it is a library.
    pub is_program: bool,
}

/// The names that a job has made among the shared files. To empty a small file counts as making its name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MadeNames {
    pub names: BTreeSet<Place>,
    /// Once `names` is full, a folder stands for all the names in it.
    pub folders: BTreeSet<InodeId>,
}

impl MadeNames {
    const NAMES_MAX: usize = 1024;
    pub const FOLDERS_MAX: usize = 1 << 16;

    pub fn insert(&mut self, place: Place) {
        if self.names.len() < Self::NAMES_MAX {
            self.names.insert(place);
        } else if self.is_complete() {
            self.folders.insert(place.0);
        }
    }

    pub fn is_complete(&self) -> bool {
        self.folders.len() <= Self::FOLDERS_MAX
    }
}

/// A change that names a void checkpoint fails with `NotFound`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CheckpointChange {
    /// Replaces the job's last checkpoint. The session becomes its *holder*, the one on whose node the job goes on.
    Save(Box<CheckpointSpec>),
    /// Saves a shared file as it is, before the job's first change to it. Any other session that then looks at the file
    /// voids the checkpoint.
    Guard { id: CheckpointId, inode: InodeId },
    /// A fenced node cannot do this, so a job that waits for it cannot spoil its successor.
    Void(CheckpointId),
    /// Voids whichever checkpoint the job has, since it is about to begin again.
    Forget(JobId),
    /// Makes the session the holder, puts the guarded files back, and restores the folders under these names. Fails with
    /// `Locked` while the last holder could still change anything.
    Claim { id: CheckpointId, folders: Vec<AttemptId> },
    /// Nothing of the job is left on the holder's node.
    Leave(CheckpointId),
    /// Lets the node that rehearses this stay of a moving job take twins of the session's locks.
    OfferLocks { stay: AttemptId, locks: Vec<(InodeId, Lock)> },
    /// Takes a lock beside an offered one that covers it.
    TwinLock { stay: AttemptId, inode: InodeId, lock: Lock },
    /// Ends the offer, and frees the locks of the node on which the job does not go on. It may be repeated.
    SettleLocks { stay: AttemptId, has_moved: bool },
    /// The job's output file has this length, and what the holder adds from now on is the job's *tail*. Any other session's
    /// write ends that.
    BeginTail { id: CheckpointId, inode: InodeId, length: u64 },
    /// The tail must stay: it is about to be synced, or another job on the holder's node is about to write to the file.
    KeepTail { id: CheckpointId, inode: InodeId },
    /// For a claimed checkpoint: removes the tail from the file. Fails with `NotFound` if the tail must stay,
    /// or with `Exists` if the job then cannot resume.
    CutTail { id: CheckpointId, inode: InodeId },
    /// The job is about to print to a file from which its earlier output cannot be copied, since others' lines lie among
    /// its own. So it can resume only if its tail is cut.
    RequireCut { id: CheckpointId, inode: InodeId },
    /// The output file has been synced, so the job that has [printed](super::Commit::printed_by) it must not empty it when it
    /// begins again. It needs [`KEPT_OUTPUT_SINCE`].
    KeepOutput { inode: InodeId },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CheckpointQuery {
    /// Answered with `Checkpoints`.
    List,
    /// Answered with `Checkpoint`, or with `NotFound`.
    Find(JobId),
    /// Answered with `Done`, or with `NotFound` if it is void.
    Check(CheckpointId),
    /// Answered with the `Locks` that the session's programs have on the file.
    Locks { session: SessionId, inode: InodeId },
    /// Answered with the `Tails` that other sessions have in this file, or in all files.
    Tails { session: SessionId, inode: Option<InodeId> },
    /// Answered with `Done` if a job that begins again could empty this file, and else with `NotFound`. It needs
    /// [`KEPT_OUTPUT_SINCE`].
    MayBeEmptied { inode: InodeId },
}
