//! The limits on reserved room by which log entries are applied until the rack's version is 16. They must never change.

use sk_file_tree::Charge;
use sk_protocol::storage::{Change, FileError, Space};

use super::free_room::with_slack;
use super::reservations::{is_small_overwrite, unreserved_bytes_of};
use super::{Names, Outcome};

impl Names {
    pub(super) fn check_unreserved_room_before_16(&self, change: &Change) -> Outcome<()> {
        let (needed, free) = match *change {
            Change::Reserve { inode, offset, length, is_scratch } => {
                let holes = self.tree.inode(inode)?.unallocated(offset..offset.saturating_add(length));
                let needed = self.as_shared_bytes(holes.bytes_in(0..u64::MAX), is_scratch);
                let space = self.unreserved_space_before_16();
                if needed > space.total_bytes {
                    return Err(FileError::NoSpace);
                }
                (needed, space.free_bytes)
            }
            Change::Commit(ref commit) if self.has_reservations() => {
                let inode = self.tree.inode(commit.inode)?;
                let (needed, is_scratch) =
                    (unreserved_bytes_of(commit, inode), commit.chunks.iter().all(|it| it.id.is_scratch()));
                let free = match is_small_overwrite(change, inode, needed) {
                    true => self.disks_space().free_bytes.saturating_sub(self.reserved_shared_bytes()),
                    false => self.unreserved_space_before_16().free_bytes,
                };
                (self.as_shared_bytes(needed, is_scratch), free)
            }
            _ => return Ok(()),
        };
        if needed <= free { Ok(()) } else { Err(FileError::RoomTaken) }
    }

    pub(super) fn unreserved_space_before_16(&self) -> Space {
        let (space, chunks) = (self.disks_space(), self.catalog.chunk_bytes());
        let capacity = self.space_with(self.copies_on_disks_that_are_up()).total_bytes;
        let wanted = chunks.shared + self.as_shared_bytes(chunks.scratch, true);
        let free = space.free_bytes.min(capacity.saturating_sub(wanted));
        Space { free_bytes: free.saturating_sub(with_slack(self.reserved_shared_bytes())), ..space }
    }

    fn reserved_shared_bytes(&self) -> u64 {
        let Charge { reserved_bytes, reserved_scratch_bytes, .. } = self.usage.total();
        reserved_bytes.saturating_sub(reserved_scratch_bytes)
            + self.as_shared_bytes(reserved_scratch_bytes, true)
    }

    /// Space is counted in bytes of shared files, which have more copies than scratch files.
    fn as_shared_bytes(&self, bytes: u64, is_scratch: bool) -> u64 {
        let copies = self.copies_on_disks_that_are_up() as u64;
        let own_copies =
            if is_scratch { copies.min(self.catalog.map().durable_copies() as u64) } else { copies };
        (u128::from(bytes) * u128::from(own_copies)).div_ceil(copies.into()) as u64
    }
}
