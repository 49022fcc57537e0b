//! Open files. As in the kernel, a descriptor names an open file, which several may share, and that names an inode.

use std::ffi::{CString, OsString};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sk_protocol::codec::is_default;

/// A place in [`Manifest::inodes`](crate::Manifest::inodes).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct InodeIndex(pub usize);

/// A place in [`Manifest::files`](crate::Manifest::files).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileIndex(pub usize);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Descriptor {
    pub number: i32,
    pub file: FileIndex,
    pub closes_on_exec: bool,
    pub locks: Vec<Lock>,
    /// For a Unix socket that is a tripwire, by which `srun` ties a task to itself: the process group that gets `SIGKILL` when
    /// its peer is closed, or zero if that group has ended.
    #[serde(default, skip_serializing_if = "is_default")]
    pub killed_group: Option<crate::Pid>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lock {
    pub kind: LockKind,
    pub is_exclusive: bool,
    pub start: u64,
    /// Zero reaches to any end.
    pub length: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockKind {
    Flock,
    /// `F_SETLK`.
    OfProcess,
    /// `F_OFD_SETLK`.
    OfOpenFile,
}

/// The file systems whose inodes keep their numbers when a job moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Volume {
    Rack,
    Tmp,
    SharedMemory,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Inode {
    /// The number decides. The path is where it was last seen, and is used if it still leads there.
    Stored {
        volume: Volume,
        number: u64,
        path: CString,
        #[serde(default)]
        is_folder: bool,
    },
    /// A file of the system image, of `/proc` or of `/sys`, or a device. `device` and `number` are as the job saw them.
    Local {
        path: CString,
        device: u64,
        number: u64,
        fingerprint: Option<u64>,
        /// A hash of all of a large file, or of a site file's times. It then decides in place of the `fingerprint`. Since version 16.
        #[serde(default, skip_serializing_if = "is_default")]
        digest: Option<u64>,
    },
    /// The pipe that pid 1 gives the job under this descriptor.
    Stream(u8),
    /// `name` is that of a FIFO.
    Pipe {
        name: Option<InodeIndex>,
        owner: [u32; 2],
        capacity: u64,
        contents: Vec<u8>,
        /// The permissions of one that has no name, if they have been changed.
        #[serde(default, skip_serializing_if = "is_default")]
        mode: Option<u32>,
    },
    /// A small shared anonymous mapping, which the kernel holds.
    Memory { contents: Vec<u8> },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OpenFile {
    /// As `F_GETFL` gives them.
    pub flags: i32,
    pub kind: FileKind,
    /// `LOCK_SH` or `LOCK_EX`, if it has such a lock and only mappings keep it open.
    pub flock_of_mapping: Option<i32>,
    /// The `st_dev` and `st_ino` that the job has seen, for a pipe or a socket.
    #[serde(default)]
    pub identity: Option<[u64; 2]>,
    /// For an output file that takes writes only in order: where the next must begin. Since version 15.
    #[serde(default, skip_serializing_if = "is_default")]
    pub next_offset: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FileKind {
    Inode {
        inode: InodeIndex,
        offset: u64,
    },
    Event {
        count: u64,
        is_semaphore: bool,
    },
    /// `setting` is a `struct itimerspec`, and `flags` are those of `timerfd_settime`.
    Timer {
        clock: i32,
        flags: i32,
        setting: [u64; 4],
        ticks: u64,
    },
    Signals {
        mask: u64,
    },
    Epoll {
        watches: Vec<Watch>,
    },
    Socket(Socket),
}

/// An entry of an epoll set. The kernel knows it by its file together with the number that this had when it was added.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Watch {
    pub number: i32,
    pub file: FileIndex,
    pub events: u32,
    pub data: u64,
    /// For an edge-triggered entry, the events that hold and that the job has been told of.
    #[serde(default, skip_serializing_if = "is_default")]
    pub reported: u16,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Socket {
    pub family: i32,
    pub kind: i32,
    /// Its own `struct sockaddr`, if it is bound.
    pub address: Option<Vec<u8>>,
    /// The name that binding a Unix socket has made.
    pub name: Option<SocketName>,
    pub options: Vec<SocketOption>,
    pub state: SocketState,
    /// What `SO_PEERCRED` gives, for a Unix socket that listens or is connected.
    #[serde(default)]
    pub peer_credentials: Option<PeerCredentials>,
    /// Its own address and its peer's, for a connected Unix socket, or a TCP socket whose peer has been closed.
    #[serde(default)]
    pub former_addresses: Option<[Vec<u8>; 2]>,
}

/// Whether a `struct sockaddr_un` has a name that is in no file system.
pub fn is_abstract(address: &[u8]) -> bool {
    matches!(address, [_, _, 0, ..])
}

/// `struct ucred`. The process may be gone.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PeerCredentials {
    pub pid: crate::Pid,
    pub user: u32,
    pub group: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SocketName {
    /// A full path, even if the address is a relative one.
    pub path: CString,
    pub mode: u32,
    pub owner: [u32; 2],
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SocketOption {
    pub level: i32,
    pub name: i32,
    pub value: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SocketState {
    Unconnected,
    Listening {
        backlog: u32,
    },
    /// With no `peer`, the other end has been closed.
    Connected {
        peer: Option<FileIndex>,
        unread: Vec<u8>,
        may_send: bool,
        /// How many bytes at the end of `unread` were still in a TCP peer's send queue.
        #[serde(default, skip_serializing_if = "is_default")]
        undelivered: u64,
    },
}

/// A System V segment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Segment {
    pub id: i32,
    pub key: i32,
    pub bytes: u64,
    /// With `SHM_DEST` if it has been removed.
    pub mode: u32,
    pub owner: [u32; 2],
    /// The inode of `/dev/shm` that has its contents, or else the one page that the kernel has.
    pub file: Option<u64>,
    pub contents: Vec<u8>,
}

/// The names and attributes in the job's `/dev/shm`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SharedTree {
    pub inodes: Vec<SharedInode>,
    pub inodes_made: u64,
    pub objects_made: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SharedInode {
    pub number: u64,
    /// `st_mode`.
    pub mode: u32,
    pub owner: [u32; 2],
    pub links: u32,
    pub size: u64,
    /// Of access, modification and change. Each is whether it lies before 1970, and how far from then.
    pub times: [(bool, Duration); 3],
    pub link_target: OsString,
    pub seals: u32,
    pub object: Option<u32>,
    /// A folder's names, each with its inode and its place in the listing.
    pub entries: Vec<(OsString, u64, u64)>,
    /// From version 14.
    #[serde(default, skip_serializing_if = "is_default")]
    pub xattrs: Vec<(OsString, Vec<u8>)>,
    /// The pages that `fallocate` has promised. From version 14.
    #[serde(default, skip_serializing_if = "is_default")]
    pub allocated: Vec<std::ops::Range<u64>>,
}

impl Volume {
    pub const ALL: [Self; 3] = [Self::Rack, Self::Tmp, Self::SharedMemory];

    pub fn path(self) -> &'static str {
        match self {
            Self::Rack => "/rack",
            Self::Tmp => "/tmp",
            Self::SharedMemory => "/dev/shm",
        }
    }
}
