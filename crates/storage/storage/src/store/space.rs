//! Shares a file system's free space between chunks and the names group's files, which must never find it full.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use parking_lot::Mutex;
use sk_protocol::config::RackConfig;
use sk_protocol::ids::Role;
use sk_protocol::storage::{CHUNK_BYTES_MAX, COPIES, ChunkId, HOLD_LASTS, Room};
use sk_sys::spill_claim::SpillClaim;

/// Chunks leave this much free, or a quarter of a small disk. Names may grow into one half. The other is for the log's
/// latest entries, and for what was accepted before the group heard that room was short.
const RESERVED_BYTES: u64 = 256 << 20;
/// Chunks leave this many inodes free, or a quarter of all. A replica needs a new file for each snapshot and each start.
const RESERVED_INODES: u64 = 1024;

/// Compaction needs room to free room. It has one part in this many to itself, in whole chunks, up to the limit.
const COMPACTION_PARTS: u64 = 32;
const COMPACTION_CHUNKS_MAX: u64 = 64;
/// A snapshot, a log that is as long, and the next snapshot.
const DISK_BYTES_PER_NAMES_BYTE: u64 = 3;
/// Besides the state itself, a member has all those in memory, the next snapshot twice, and if it leads, a draft.
const MEMORY_BYTES_PER_NAMES_BYTE: u64 = 8;
const NAMES_BYTES_MAX: u64 = 8 << 30;

/// How much of a disk's room for chunks is kept from writers.
pub fn kept_for_compaction(capacity_bytes: u64) -> u64 {
    let chunk_bytes = CHUNK_BYTES_MAX as u64;
    (capacity_bytes / COMPACTION_PARTS / chunk_bytes).min(COMPACTION_CHUNKS_MAX) * chunk_bytes
}

/// Which of a disk's room a chunk may take. Each may also take that of those before it.
#[derive(Clone, Copy)]
pub enum Claim {
    Unreserved,
    /// What the disk holds for reserved bytes.
    Held,
    Compaction,
}

impl Claim {
    pub fn of(chunk: ChunkId) -> Self {
        match () {
            () if chunk.is_compacted() => Self::Compaction,
            () if chunk.is_reserved() => Self::Held,
            () => Self::Unreserved,
        }
    }
}

/// A disk's room for chunks at one moment.
pub(super) struct Measurement {
    /// If no other storage node wrote to this file system.
    room: Room,
    used_bytes: u64,
    held_bytes: u64,
    /// What the file system has left for the chunks of all its storage nodes, and their number.
    shared_bytes: u64,
    storage_nodes: u64,
}

impl Measurement {
    /// What writers may fill, if the file system's other storage nodes take no more.
    pub fn bytes_if_alone(&self) -> u64 {
        self.room.capacity_bytes - kept_for_compaction(self.room.capacity_bytes)
    }

    /// The same, if they take as much as this one.
    pub fn own_room(&self) -> Room {
        let free = self.shared_bytes.saturating_sub(kept_for_compaction(self.room.capacity_bytes));
        let capacity_bytes = self.bytes_if_alone().min(self.used_bytes + free / self.storage_nodes);
        Room { capacity_bytes, ..self.room }
    }

    pub fn fits(&self, bytes: u64, claim: Claim) -> bool {
        let wanted = self.used_bytes + bytes;
        match claim {
            Claim::Unreserved if self.held_bytes > 0 => {
                wanted.saturating_add(self.held_bytes) <= self.own_room().capacity_bytes
            }
            Claim::Unreserved | Claim::Held => wanted <= self.bytes_if_alone(),
            Claim::Compaction => wanted <= self.room.capacity_bytes,
        }
    }
}

pub struct Space {
    folder: File,
    /// The operator's bound on chunks. It bounds names too, apart from them.
    capacity_bytes: u64,
    names_bytes: AtomicU64,
    names_file_bytes: AtomicU64,
    /// How many members may have their files on this file system.
    sharers: AtomicU64,
    /// What managers and memory nodes count on, of this file system's free space.
    owed_to_managers: AtomicU64,
    claimed_for_spilling: AtomicU64,
    /// How many have their chunks on this file system.
    storage_nodes: AtomicU64,
    /// The room that is kept for reserved bytes, and when the leader last said so.
    hold: Mutex<(u64, Instant)>,
}

impl Space {
    pub(super) fn new(folder: File, capacity_bytes: Option<u64>) -> Self {
        let capacity_bytes = capacity_bytes.unwrap_or(u64::MAX);
        Self {
            folder,
            capacity_bytes,
            names_bytes: 0.into(),
            names_file_bytes: 0.into(),
            sharers: 1.into(),
            owed_to_managers: 0.into(),
            claimed_for_spilling: 0.into(),
            storage_nodes: 1.into(),
            hold: Mutex::new((0, Instant::now())),
        }
    }

    pub fn hold(&self, bytes: u64) {
        *self.hold.lock() = (bytes, Instant::now());
    }

    pub fn held_bytes(&self) -> u64 {
        let (bytes, since) = *self.hold.lock();
        if since.elapsed() < HOLD_LASTS { bytes } else { 0 }
    }

    /// On one machine, several nodes would each count on the same free space and memory.
    pub fn count_sharers(&self, folders: &[PathBuf]) -> io::Result<()> {
        let device = self.folder.metadata()?.dev();
        let here = folders.iter().flat_map(fs::metadata).filter(|folder| folder.dev() == device);
        let distinct: BTreeSet<_> = here.map(|folder| folder.ino()).collect();
        self.sharers.store(distinct.len().clamp(1, COPIES) as u64, Ordering::Relaxed);
        Ok(())
    }

    /// What the names take in memory.
    pub fn set_names_bytes(&self, bytes: u64) {
        self.names_bytes.store(bytes, Ordering::Relaxed);
    }

    pub fn names_bytes(&self) -> u64 {
        self.names_bytes.load(Ordering::Relaxed)
    }

    /// What this node's replica takes on the disk.
    pub fn set_names_file_bytes(&self, bytes: u64) {
        self.names_file_bytes.store(bytes, Ordering::Relaxed);
    }

    /// If they find the file system full, managers stop and memory nodes kill jobs. So chunks must leave them room.
    pub fn measure_neighbours(&self, config: &RackConfig) {
        let device = self.folder.metadata().map(|ours| ours.dev()).ok();
        let here = |role| -> BTreeSet<_> {
            let folders = config.nodes_of(role).map(|(_, node)| &*node.data_dir);
            folders
                .filter(|folder| fs::metadata(folder).is_ok_and(|theirs| Some(theirs.dev()) == device))
                .collect()
        };
        // The managers' files hold at least one copy of their state.
        let managers = here(Role::Manager)
            .into_iter()
            .map(|folder| bytes_below(folder) * (DISK_BYTES_PER_NAMES_BYTE - 1));
        let claims = here(Role::Memory).into_iter().map(SpillClaim::read);
        self.storage_nodes.store(here(Role::Storage).len().max(1) as u64, Ordering::Relaxed);
        self.owed_to_managers.store(managers.sum(), Ordering::Relaxed);
        self.claimed_for_spilling.store(claims.fold(0, u64::saturating_add), Ordering::Relaxed);
    }

    /// With chunks of `used_bytes` on the disk.
    pub(super) fn measure(&self, used_bytes: u64) -> io::Result<Measurement> {
        let disk = rustix::fs::fstatvfs(&self.folder)?;
        let reserved = RESERVED_BYTES.min(disk.f_blocks * disk.f_frsize / 4);
        let (free, names_files) =
            (disk.f_bavail * disk.f_frsize, self.names_file_bytes.load(Ordering::Relaxed));
        let sharers = self.sharers.load(Ordering::Relaxed);
        let owed_to_names =
            sharers * (self.names_bytes() * DISK_BYTES_PER_NAMES_BYTE).saturating_sub(names_files);
        let system = rustix::system::sysinfo();
        let names_limits = [
            (free + sharers * names_files).saturating_sub(reserved / 2) / sharers / DISK_BYTES_PER_NAMES_BYTE,
            system.totalram * u64::from(system.mem_unit) / sharers / MEMORY_BYTES_PER_NAMES_BYTE,
            self.capacity_bytes,
        ];
        let spare_inodes = disk.f_favail.saturating_sub(RESERVED_INODES.min(disk.f_files / 4));
        // A file system that makes inodes as it needs them, such as Btrfs, says that it has none.
        let in_new_files =
            if disk.f_files == 0 { u64::MAX } else { spare_inodes.saturating_mul(CHUNK_BYTES_MAX as u64) };
        // The claims may add up to more than there is, as when others have filled the disk since. Files keep a quarter.
        let shared = free.saturating_add(used_bytes.saturating_mul(self.sharers.load(Ordering::Relaxed)));
        let for_spilling = self.claimed_for_spilling.load(Ordering::Relaxed).min(shared / 4 * 3);
        let for_chunks = free
            .saturating_sub(reserved + owed_to_names)
            .saturating_sub(self.owed_to_managers.load(Ordering::Relaxed) + for_spilling)
            .min(in_new_files);
        let room = Room {
            capacity_bytes: self.capacity_bytes.min(used_bytes + for_chunks),
            names_bytes: names_limits.into_iter().fold(NAMES_BYTES_MAX, u64::min),
            ..Room::default()
        };
        let storage_nodes = self.storage_nodes.load(Ordering::Relaxed);
        Ok(Measurement {
            room,
            used_bytes,
            held_bytes: self.held_bytes(),
            shared_bytes: for_chunks,
            storage_nodes,
        })
    }
}

fn bytes_below(folder: &Path) -> u64 {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let bytes = |entry: fs::DirEntry| {
        entry
            .metadata()
            .map_or(0, |found| if found.is_dir() { bytes_below(&entry.path()) } else { found.len() })
    };
    entries.map(bytes).sum()
}
