//! A frozen job's kernel state as a plain value, from which another shim can rebuild the job.
//!
//! The supervisor makes a [`Manifest`] and follows one. The memory itself stays on the memory nodes, and the files on
//! the storage nodes. A *checkpoint file* holds the manifest, and then the page tables, which are too large to keep in
//! memory twice (see [`Writer`]).
//!
//! A job can influence what its manifest says. So a manifest is bounded and checked when it is read, and is carried out
//! by processes that have only the job's own rights.

mod check;
mod files;
mod memory;
mod processes;
mod stream;
mod trial;
mod upgrade;

use std::collections::BTreeSet;
use std::ffi::CString;
use std::hash::Hasher;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sk_protocol::codec::is_default;
pub use sk_protocol::steps::ImageEntry;

pub use self::check::Invalid;
pub use self::files::*;
pub use self::memory::*;
pub use self::processes::*;
pub use self::stream::{Place, Reader, Writer};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub class: NodeClass,
    /// How often the job had been rebuilt before.
    pub generation: u32,
    pub clocks: Clocks,
    /// The job's first process comes first, and each parent before its children.
    pub processes: Vec<Process>,
    pub inodes: Vec<Inode>,
    pub files: Vec<OpenFile>,
    pub segments: Vec<Segment>,
    /// The `st_dev` that the job has seen for each of [`MOUNTS`].
    pub devices: [u64; MOUNTS.len()],
    /// The contents of its vDSO. With these it can go on under a kernel that has another.
    #[serde(default)]
    pub vdso: Vec<u8>,
    /// The inode number of the folder that has its container image. The shim fills this in.
    #[serde(default)]
    pub container_image: Option<u64>,
    /// How many System V objects it has made at most. The ids of those that are gone must not be given again.
    #[serde(default, skip_serializing_if = "is_default")]
    pub ipc_objects_made: u64,
    /// What times(2) would have returned, at the moment of `clocks`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub ticks: Option<u64>,
    /// When its first node wrote its script, since 1970. The shim fills this in.
    #[serde(default, skip_serializing_if = "is_default")]
    pub script_time: Option<Duration>,
    /// What its root shows of its container image and of `[mounts]`, by path. The shim fills this in.
    #[serde(default, skip_serializing_if = "is_default")]
    pub image_entries: Vec<(CString, ImageEntry)>,
    /// The paths that `[mounts]` had on the node where it began. The shim fills this in. Since version 16.
    #[serde(default, skip_serializing_if = "is_default")]
    pub mount_points: Option<BTreeSet<CString>>,
}

/// The mounts that each job or each node makes for itself, so that their device numbers change when a job moves.
pub const MOUNTS: [&str; 5] = ["/", "/proc", "/rack", "/tmp", "/dev/shm"];

/// What programs learn of their machine once, and rely on from then on. A job resumes only where all of it is the same.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeClass {
    /// The words of `cpuid` that name instruction sets, and the size of their registers.
    pub processor: Vec<u32>,
    /// As in `/sys/devices/system/cpu/possible`. Programs size arrays by it that they index with CPU numbers.
    pub possible_cpus: String,
    /// A hash of the vDSO, into which programs keep pointers.
    pub vdso: u64,
}

/// The job's clocks at the checkpoint. They go on from there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clocks {
    pub monotonic: Duration,
    pub boot: Duration,
}

/// What a resumed job's pid 1 must know before it forks the first process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seed {
    pub first_process: Pid,
    /// Every id that is in use, for a thread, a process group or a session.
    pub pids: BTreeSet<Pid>,
    pub clocks: Clocks,
    pub container_image: Option<u64>,
    pub image_entries: Vec<(CString, ImageEntry)>,
    /// It is false for a checkpoint from before version 14, which has no `image_entries`.
    pub lists_entries: bool,
    pub script_time: Option<Duration>,
    pub mount_points: Option<BTreeSet<CString>>,
}

/// Why a job was not described. It has come to no harm.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The job is in a state that usually passes within moments.
    #[error("{0}")]
    NotNow(String),
    #[error("{0}")]
    Lasting(String),
}

impl From<std::io::Error> for Refusal {
    fn from(error: std::io::Error) -> Self {
        Self::NotNow(format!("it could not be described: {error}"))
    }
}

impl Manifest {
    pub fn seed(&self) -> Seed {
        let first_process = self.processes[0].pid;
        let shared = self.processes.iter().flat_map(|process| [process.pid, process.group, process.session]);
        let threads = self.live_processes().flat_map(|live| &live.threads).map(|thread| thread.tid);
        let listeners = self.listeners().map(|(.., by)| by.pid);
        // The first process's parent was forked just before it.
        let pids = shared
            .chain(threads)
            .chain(listeners)
            .chain([first_process - 1])
            .filter(|pid| JOB_PIDS.contains(pid));
        Seed {
            first_process,
            pids: pids.collect(),
            clocks: self.clocks,
            container_image: self.container_image,
            image_entries: self.image_entries.clone(),
            // The two fields came with the same version, and a later checkpoint always has this one.
            lists_entries: self.ticks.is_some(),
            script_time: self.script_time,
            mount_points: self.mount_points.clone(),
        }
    }

    pub fn live_processes(&self) -> impl Iterator<Item = &Live> {
        self.processes.iter().filter_map(Process::live)
    }

    /// Each Unix socket that listens, with its backlog and the process that its clients are told of.
    pub fn listeners(&self) -> impl Iterator<Item = (FileIndex, u32, PeerCredentials)> {
        self.files.iter().enumerate().filter_map(|(index, file)| match file.kind {
            FileKind::Socket(Socket {
                state: SocketState::Listening { backlog }, peer_credentials, ..
            }) => Some((FileIndex(index), backlog, peer_credentials?)),
            _ => None,
        })
    }

    /// The processes that could have added this entry to the set `epoll`. There are none unless it is for a signalfd.
    pub fn signal_listeners(&self, epoll: FileIndex, watch: &Watch) -> impl Iterator<Item = &Live> {
        let is_for_signals = matches!(self.files[watch.file.0].kind, FileKind::Signals { .. });
        let has_both = move |live: &&Live| {
            [epoll, watch.file].iter().all(|&file| live.descriptors.iter().any(|it| it.file == file))
        };
        is_for_signals.then(|| self.live_processes().filter(has_both)).into_iter().flatten()
    }

    /// Such a socket can send to anybody, with no call that the supervisor sees.
    pub fn has_datagram_socket(&self) -> bool {
        const SOCK_DGRAM: i32 = 2;
        self.files.iter().any(|file| matches!(file.kind, FileKind::Socket(Socket { kind: SOCK_DGRAM, .. })))
    }

    /// The inodes of `volume` that the job has open or mapped, works in, or has bound into its root. Some may have no name left.
    pub fn held_inodes(&self, volume: Volume) -> impl Iterator<Item = u64> {
        let numbers = self.inodes.iter().filter_map(move |inode| match inode {
            Inode::Stored { volume: its, number, .. } if *its == volume => Some(*number),
            _ => None,
        });
        let bound = self.image_entries.iter().filter_map(move |(_, entry)| match entry {
            ImageEntry::File(number) if volume == Volume::Rack => Some(*number),
            _ => None,
        });
        BTreeSet::from_iter(numbers.chain(bound)).into_iter()
    }
}

impl NodeClass {
    /// Says what a job from the `other` class would miss here.
    pub fn difference_from(&self, other: &Self) -> Option<&'static str> {
        let differences = [
            (self.processor != other.processor, "its processor has other instruction sets"),
            (self.possible_cpus != other.possible_cpus, "its machine has another number of CPUs"),
            (self.vdso != other.vdso, "its kernel has another vDSO"),
        ];
        differences.into_iter().find_map(|(differs, what)| differs.then_some(what))
    }
}

/// The hash for contents that no adversary chooses.
pub fn hash(bytes: &[u8]) -> u64 {
    twox_hash::XxHash3_64::oneshot(bytes)
}

/// The same, for contents that are too large to hold.
pub fn hash_all(mut source: impl std::io::Read) -> std::io::Result<u64> {
    let (mut hasher, mut piece) = (twox_hash::XxHash3_64::new(), vec![0; 64 << 10]);
    loop {
        match source.read(&mut piece) {
            Ok(0) => return Ok(hasher.finish()),
            Ok(length) => hasher.write(&piece[..length]),
            Err(error) if error.kind() == std::io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
}
