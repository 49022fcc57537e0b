//! Keeps the names within what the members' memory and disks can hold.
//!
//! As the limit nears, first delegations end, since their steps cannot be refused. Then new names are refused, and last
//! new extents and the logs of new jobs. Whatever frees room is always allowed.

use sk_file_tree::EXTENT_BYTES;
use sk_protocol::storage::{COPIES, Change, DiskState, FileError, InodeId};

use super::{Names, Outcome};

/// What each takes in memory, roughly. Its encoding takes less.
const CHUNK_BYTES: u64 = 128;
const LEASE_BYTES: u64 = 96;

const INODES_MAX: usize = 10_000_000;
/// Well above what a few holders can have unsaved.
const FREE_BYTES_MIN: u64 = 128 << 20;
const FREE_NAMES_BYTES_MIN: u64 = 64 << 20;
const FREE_INODES_MIN: usize = 100_000;
/// Kept from new names, so that their files can be written, and a job can be started to delete some.
const KEPT_BYTES: u64 = 1 << 20;

impl Names {
    pub fn bytes(&self) -> u64 {
        self.tree.bytes()
            + self.extents * EXTENT_BYTES
            + self.catalog.chunk_count() as u64 * CHUNK_BYTES
            + self.leases.count() as u64 * LEASE_BYTES
            + self.checkpoints.bytes()
    }

    /// Whether clients may show changes to programs before they are saved.
    pub fn has_room(&self) -> bool {
        self.has_room_besides(0)
    }

    pub(super) fn takes_steps(&self) -> bool {
        self.has_room() && !self.awaits_a_snapshot()
    }

    pub(super) fn has_room_besides(&self, bytes: u64) -> bool {
        self.storable_bytes() >= FREE_BYTES_MIN
            && self.free_bytes() >= FREE_NAMES_BYTES_MIN + bytes
            && self.inode_count() + FREE_INODES_MIN <= INODES_MAX
    }

    pub fn takes_new_names(&self) -> bool {
        self.free_bytes() > KEPT_BYTES && self.inode_count() < INODES_MAX
    }

    pub(super) fn is_among_logs(&self, folder: InodeId) -> bool {
        self.tree.inode(folder).is_ok_and(|inode| inode.is_directory() && inode.attributes.links > 0)
            && self.tree.is_within(folder, InodeId::LOGS)
    }

    pub(super) fn check_room(&self, change: &Change) -> Outcome<()> {
        let fits = match change {
            Change::Create { parent, .. } | Change::Link { parent, .. } => {
                self.takes_new_names() || (self.free_bytes() > 0 && self.is_among_logs(*parent))
            }
            Change::CreateUnnamed { .. } | Change::LinkUnnamed { .. } => self.takes_new_names(),
            Change::SetXattr { change, .. } => change.value.is_none() || self.takes_new_names(),
            Change::Rename { name, new_name, .. } if new_name.len() <= name.len() => true,
            Change::Rename { .. } | Change::Commit(_) | Change::Punch { .. } => self.free_bytes() > 0,
            _ => true,
        };
        if fits { Ok(()) } else { Err(FileError::NoSpace) }
    }

    /// One disk that is full of something else must not stop the rack, so the smallest does not count if it can be done without.
    fn free_bytes(&self) -> u64 {
        let disks = self.catalog.map().disks.iter().filter(|(_, info)| info.state != DiskState::Down);
        let mut limits: Vec<_> =
            disks.filter_map(|(&disk, _)| self.catalog.record(disk)?.names_limit).collect();
        limits.sort_unstable();
        let limit = limits.get(usize::from(limits.len() >= COPIES)).copied().unwrap_or(u64::MAX);
        limit.saturating_sub(self.bytes() + self.credit_bytes())
    }
}
