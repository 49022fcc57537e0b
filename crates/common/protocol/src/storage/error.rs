//! Why an operation on a file failed.

use serde::{Deserialize, Serialize};

use super::InodeId;

/// The loss of one node is never an error: calls wait until the rack serves again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum FileError {
    #[error("no such file or directory")]
    NotFound,
    #[error("the file no longer exists")]
    InodeGone,
    #[error("the file exists")]
    Exists,
    #[error("not a directory")]
    NotDirectory,
    #[error("is a directory")]
    IsDirectory,
    #[error("the directory is not empty")]
    NotEmpty,
    #[error("the name is too long")]
    NameTooLong,
    #[error("the file would be too large")]
    TooLarge,
    #[error("invalid argument")]
    Invalid,
    #[error("the operation is not permitted")]
    NotPermitted,
    #[error("permission denied")]
    AccessDenied,
    #[error("someone else holds the lock")]
    Locked,
    #[error("the lock's holder waits for one of the caller's")]
    Deadlock,
    #[error("the storage nodes are full; delete files or add a storage node")]
    NoSpace,
    #[error("this client was fenced or silent for too long, and its session has ended; mount again")]
    SessionEnded,
    /// The chunk was overwritten, deleted or rewritten since its extent was read: fetch the layout again.
    #[error("the data has moved")]
    ChunkGone,
    /// A node that stored a new chunk has restarted since. The storage client deals with this by itself.
    #[error("the data is not known to be on two disks")]
    NotDurable,
    /// The storage client recalls the lease, and tries again.
    #[error("a compute node has a lease on the file")]
    Leased(InodeId),
    #[error("every copy of the data is damaged or lost")]
    Unreadable,
    #[error("programs on two nodes cannot share memory through a mapped file")]
    Mapped,
    #[error("the file has changed while a program on this machine runs it")]
    Running,
    #[error("no such extended attribute")]
    NoXattr,
    #[error("the rack's files do not have this feature, or not until every node has been upgraded")]
    Unsupported,
    #[error("a snapshot cannot be changed")]
    ReadOnly,
    #[error("the user's disk quota is used up; see `splitkernel quota`")]
    OverQuota,
    /// The metadata service refuses, though the disks may have room. Since version 15.
    #[error("the free room is too small, or is reserved for other files")]
    RoomTaken,
}

impl FileError {
    /// Linux's number for it, as in `errno(3)`.
    pub fn errno(self) -> i32 {
        match self {
            Self::NotPermitted => libc::EPERM,
            Self::AccessDenied => libc::EACCES,
            Self::NotFound => libc::ENOENT,
            Self::SessionEnded | Self::ChunkGone | Self::NotDurable | Self::Unreadable => libc::EIO,
            Self::Locked | Self::Leased(_) => libc::EAGAIN,
            Self::Deadlock => libc::EDEADLK,
            Self::Mapped => libc::EBUSY,
            Self::Running => libc::ETXTBSY,
            Self::NoXattr => libc::ENODATA,
            Self::Unsupported => libc::EOPNOTSUPP,
            Self::ReadOnly => libc::EROFS,
            Self::OverQuota => libc::EDQUOT,
            Self::Exists => libc::EEXIST,
            Self::NotDirectory => libc::ENOTDIR,
            Self::IsDirectory => libc::EISDIR,
            Self::Invalid => libc::EINVAL,
            Self::TooLarge => libc::EFBIG,
            Self::NoSpace | Self::RoomTaken => libc::ENOSPC,
            Self::NameTooLong => libc::ENAMETOOLONG,
            Self::NotEmpty => libc::ENOTEMPTY,
            Self::InodeGone => libc::ESTALE,
        }
    }
}
