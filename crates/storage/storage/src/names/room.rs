//! Keeps the names within what the members' memory and disks can hold.
//!
//! As the limit nears, first delegations end, since their steps cannot be refused. Then new names are refused, and last
//! new extents and the logs of new jobs. Whatever frees room is always allowed, but changing what a snapshot shows frees none.

use sk_file_tree::EXTENT_BYTES;
use sk_protocol::storage::{COPIES, Change, DiskState, FileError, InodeId, SessionId};

use super::locks::ASSURED_LOCKS_PER_INODE;
use super::{Names, Outcome};

/// What each takes in memory, roughly. Its encoding takes less.
const CHUNK_BYTES: u64 = 128;
const LEASE_BYTES: u64 = 96;
const LOCK_BYTES: u64 = 128;
const FOREIGN_LINK_BYTES: u64 = 384;
const SESSION_ITEM_BYTES: u64 = 384;

const INODES_MAX: usize = 10_000_000;
/// Well above what a few holders can have unsaved.
const FREE_BYTES_MIN: u64 = 128 << 20;
const FREE_NAMES_BYTES_MIN: u64 = 64 << 20;
const FREE_INODES_MIN: usize = 100_000;
/// Kept from new names, so that their files can be written, and a job can be started to delete some.
const KEPT_BYTES: u64 = 1 << 20;
const LOCK_OVERDRAFT_BYTES_MAX: u64 = 8 << 20;

impl Names {
    /// All that a replica's snapshot holds, as far as it can grow.
    pub fn bytes(&self) -> u64 {
        let inline = self.catalog.inline();
        let since_version_14 = self.foreign_links.iter().len() as u64 * FOREIGN_LINK_BYTES
            + self.locks.count() as u64 * LOCK_BYTES
            + self.sessions.item_count() as u64 * SESSION_ITEM_BYTES
            + (inline.weight() - inline.excess());
        self.tree.bytes()
            + self.range_count() * EXTENT_BYTES
            + self.catalog.chunk_count() as u64 * CHUNK_BYTES
            + self.leases.count() as u64 * LEASE_BYTES
            + self.checkpoints.bytes()
            + if self.has_version_14() { since_version_14 } else { 0 }
    }

    /// All files' extents and flagged ranges.
    pub(super) fn range_count(&self) -> u64 {
        self.extents + self.usage.total().flagged_ranges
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

    pub(super) fn check_room(&self, session: SessionId, change: &Change) -> Outcome<()> {
        let fits = match change {
            Change::Create { parent, .. } | Change::Link { parent, .. } => {
                self.takes_new_names() || (self.free_bytes() > 0 && self.is_among_logs(*parent))
            }
            Change::CreateUnnamed { .. } | Change::LinkUnnamed { .. } => self.takes_new_names(),
            Change::SetXattr { change, .. } => change.value.is_none() || self.takes_new_names(),
            Change::Rename { name, new_name, .. } if new_name.len() <= name.len() => true,
            Change::Rename { .. }
            | Change::Commit(_)
            | Change::Punch { .. }
            | Change::Reserve { .. }
            | Change::Zero { .. } => self.free_bytes() > 0,
            Change::SetLock { inode, lock } if self.has_version_14() && lock.family.is_for_programs() => {
                let (hoard, free) = (self.locks.count() as u64 * LOCK_BYTES, self.free_bytes());
                let is_assured = self.is_next_lock_assured(*inode, hoard);
                // Locks leave names as much room as they take.
                free > KEPT_BYTES + hoard || is_assured || !self.locks.would_grow(*inode, session, *lock)
            }
            _ => true,
        };
        if fits && (!self.has_version_14() || self.has_room_to_keep(change)) {
            Ok(())
        } else {
            Err(FileError::NoSpace)
        }
    }

    /// A file's first locks may go beyond the limit, into the room that each disk keeps for the log. The fewer the file has,
    /// the further they may go, so that a program which hoards locks leaves the others theirs.
    fn is_next_lock_assured(&self, inode: InodeId, hoard_bytes: u64) -> bool {
        let (held, limit) = (self.locks.count_on(inode), self.limit_bytes());
        if !self.has_revised_rules() {
            return held < ASSURED_LOCKS_PER_INODE && (self.free_bytes() > 0 || hoard_bytes < KEPT_BYTES / 2);
        }
        let beyond = hoard_bytes.min((self.bytes() + self.credit_bytes()).saturating_sub(limit));
        let allowance = (limit / 32).clamp(KEPT_BYTES / 2, LOCK_OVERDRAFT_BYTES_MAX);
        let (lacking, assured) =
            (ASSURED_LOCKS_PER_INODE.saturating_sub(held) as u64, ASSURED_LOCKS_PER_INODE as u64);
        lacking > 0 && beyond < allowance + allowance * lacking / assured
    }

    /// A snapshot keeps each inode whole at its first change.
    fn has_room_to_keep(&self, change: &Change) -> bool {
        let kept: u64 = self.touched_by(change).into_iter().map(|id| self.tree.bytes_to_keep(id)).sum();
        kept == 0 || kept + KEPT_BYTES / 2 <= self.free_bytes() || matches!(change, Change::SetLock { .. })
    }

    fn free_bytes(&self) -> u64 {
        self.limit_bytes().saturating_sub(self.bytes() + self.credit_bytes())
    }

    /// One disk that is full of something else must not stop the rack, so the smallest does not count if it can be done without.
    fn limit_bytes(&self) -> u64 {
        let disks = self.catalog.map().disks.iter().filter(|(_, info)| info.state != DiskState::Down);
        let mut limits: Vec<_> = disks
            .filter_map(|(&disk, _)| self.catalog.record(disk).filter(|record| !record.is_spare)?.names_limit)
            .collect();
        limits.sort_unstable();
        limits.get(usize::from(limits.len() >= COPIES)).copied().unwrap_or(u64::MAX)
    }
}
