//! The disks' free room, and the part of it that is kept for reserved bytes.
//!
//! A reserved byte counts as three copies, also in a scratch file, whose chunk gets a third whenever a disk is slow. Each disk
//! *holds* its share of those copies, and takes no other chunk into that room.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use sk_protocol::storage::{CHUNK_BYTES_MAX, DURABLE_COPIES, Disk};

/// One part in this many is kept besides, for small overwrites. A mapping makes those whenever a page is written back
/// before it is full.
const SLACK_PARTS: u64 = 32;

pub struct FreeRoom {
    /// The free bytes of the disks that are up. Disks that cannot hold two copies of one chunk are together.
    pub domains: Vec<Vec<(Disk, u64)>>,
    /// How many a new chunk gets on those disks.
    pub copies: u64,
    pub reserved_bytes: u64,
    /// The copies that committed chunks still lack. Most are on their disks already, and are counted there a moment later.
    pub owed_bytes: u64,
    /// The most that files could take on those disks, if they were empty.
    pub total_bytes: u64,
    /// A disk is down, and the others cannot have all copies of what is written and reserved.
    pub is_degraded: bool,
}

/// What a change asks for, in bytes of files.
#[derive(Clone, Copy, Debug)]
pub enum Demand {
    /// A new reservation, which replaces `freed_bytes` of data.
    Reservation { bytes: u64, freed_bytes: u64 },
    /// Unreserved bytes, in chunks that the disks have taken beside the room that they hold.
    Write { bytes: u64 },
    /// Unreserved bytes, in chunks that may lie in the held room, since their file has a reservation.
    WriteInHeldRoom { bytes: u64, may_use_slack: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Fits,
    /// It would fit once this much has been freed.
    Wait {
        lacking_bytes: u64,
    },
    Never,
}

pub fn with_slack(bytes: u64) -> u64 {
    bytes.saturating_add(bytes / SLACK_PARTS)
}

fn sum(bytes: impl IntoIterator<Item = u64>) -> u64 {
    bytes.into_iter().fold(0, u64::saturating_add)
}

/// `bytes * part / whole`, rounded up. It is all of `bytes` if the whole is nothing.
fn share(bytes: u64, part: u64, whole: u64) -> u64 {
    if whole == 0 { bytes } else { (u128::from(bytes) * u128::from(part)).div_ceil(whole.into()) as u64 }
}

/// A disk's last free bytes may be too few for a chunk of the kept bytes, so those cannot count on them.
fn fragment_bytes(kept_bytes: u64) -> u64 {
    kept_bytes.min(CHUNK_BYTES_MAX as u64)
}

impl FreeRoom {
    pub fn judge(&self, demand: Demand) -> Verdict {
        let kept = self.kept_bytes();
        let (needed, available) = match demand {
            Demand::Reservation { bytes: 0, .. }
            | Demand::Write { bytes: 0 }
            | Demand::WriteInHeldRoom { bytes: 0, .. } => return Verdict::Fits,
            Demand::Reservation { bytes, .. } if bytes > self.total_bytes => return Verdict::Never,
            Demand::Reservation { bytes, freed_bytes } => {
                let kept = kept.saturating_add(with_slack(bytes));
                (kept, self.writable_bytes(kept, self.owed_bytes).saturating_add(freed_bytes))
            }
            Demand::Write { bytes } => (kept.saturating_add(bytes), self.writable_bytes(kept, 0)),
            Demand::WriteInHeldRoom { bytes, may_use_slack } => {
                let untouchable = if may_use_slack { kept.min(self.reserved_bytes) } else { kept };
                (untouchable.saturating_add(bytes), self.writable_bytes(kept, self.owed_bytes))
            }
        };
        match needed.saturating_sub(available) {
            0 => Verdict::Fits,
            lacking_bytes => Verdict::Wait { lacking_bytes },
        }
    }

    /// What the reservations take of the room that `df` shows. Written bytes make do with fewer copies on a degraded rack, so
    /// reserved ones must too. Otherwise a disk's loss would leave other writers nothing.
    pub fn kept_bytes(&self) -> u64 {
        let copies = if self.is_degraded { self.copies.min(DURABLE_COPIES as u64) } else { self.copies };
        share(with_slack(self.reserved_bytes), copies, self.copies)
    }

    /// The most that a [`Demand::Write`] can have.
    pub fn unreserved_bytes(&self) -> u64 {
        let kept = self.kept_bytes();
        self.writable_bytes(kept, 0).saturating_sub(kept)
    }

    /// How much each disk must hold. The emptier it is, the more it holds, but a domain has one copy of each byte at most.
    pub fn holds(&self) -> BTreeMap<Disk, u64> {
        let kept = self.kept_bytes();
        let mut domains: Vec<_> =
            self.domains.iter().map(|disks| (sum(disks.iter().map(|&(_, free)| free)), disks)).collect();
        domains.sort_by_key(|&(free, _)| Reverse(free));
        let mut unplaced = kept.saturating_mul(self.copies);
        let mut free_in_the_rest = sum(domains.iter().map(|&(free, _)| free));
        let mut holds = BTreeMap::new();
        for (free, disks) in domains {
            let held = share(unplaced, free, free_in_the_rest).min(kept);
            (unplaced, free_in_the_rest) = (unplaced - held, free_in_the_rest.saturating_sub(free));
            let of_disk = |own| share(held, own, free).saturating_add(fragment_bytes(kept));
            holds.extend(disks.iter().map(|&(disk, own)| (disk, of_disk(own))));
        }
        holds
    }

    /// What could be written if every chunk took all its copies for as long as it found room for them.
    fn writable_bytes(&self, kept_bytes: u64, owed_bytes: u64) -> u64 {
        let usable = |&(_, free): &(Disk, u64)| free.saturating_sub(fragment_bytes(kept_bytes));
        let domains = || self.domains.iter().map(|disks| sum(disks.iter().map(usable)));
        let (all, emptiest) = (sum(domains()), domains().max().unwrap_or(0));
        // The emptiest domain takes one copy of each chunk at most, so the others need room for the rest.
        let beside_the_emptiest = (all - emptiest).checked_div(self.copies - 1).unwrap_or(u64::MAX);
        (all.saturating_sub(owed_bytes) / self.copies).min(beside_the_emptiest)
    }
}
