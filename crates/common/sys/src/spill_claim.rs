//! Tells the storage nodes on a file system how much of its free space a memory node counts on.
//!
//! Allocating that space would be simpler, but would take half of a workstation's disk for as long as a rack is up.
//!
//! The file has two numbers: what the node has yet to take, and its whole claim. Older builds know only the first.
//! The node keeps the file locked while it runs.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

const FILE_NAME: &str = "spill-claim";
const REST_OFFSET: u64 = 0;
const WHOLE_OFFSET: u64 = 8;

pub struct SpillClaim {
    file: File,
    whole_bytes: u64,
    written_bytes: AtomicU64,
}

impl SpillClaim {
    /// An earlier claim in the folder stands until [`Self::note_taken`] overwrites it.
    pub fn create(folder: &Path, whole_bytes: u64) -> io::Result<Self> {
        let file = File::options().write(true).create(true).truncate(false).open(folder.join(FILE_NAME))?;
        Ok(Self { file, whole_bytes, written_bytes: AtomicU64::new(u64::MAX) })
    }

    /// For a node that spills nothing, or on whose room no job counts.
    pub fn withdraw(folder: &Path) {
        _ = std::fs::remove_file(folder.join(FILE_NAME));
    }

    /// The spill file has this much now, so only the rest is still claimed.
    pub fn note_taken(&self, bytes: u64) {
        // A reader may have the lock for a moment. The whole claim then counts until the next call.
        _ = self.file.try_lock();
        let rest = self.whole_bytes.saturating_sub(bytes);
        let numbers = [rest, self.whole_bytes].map(u64::to_le_bytes);
        if self.written_bytes.load(Ordering::Relaxed) != rest
            && self.file.write_all_at(numbers.as_flattened(), REST_OFFSET).is_ok()
        {
            self.written_bytes.store(rest, Ordering::Relaxed);
        }
    }

    /// What the memory node with this folder has yet to take. For one that is down that is its whole claim, since its
    /// spill file is gone and it may come back.
    pub fn read(folder: &Path) -> u64 {
        let Ok(file) = File::open(folder.join(FILE_NAME)) else { return 0 };
        let number_at = |offset| {
            let mut bytes = [0; 8];
            file.read_exact_at(&mut bytes, offset).map_or(0, |()| u64::from_le_bytes(bytes))
        };
        let is_down = file.try_lock_shared().is_ok();
        number_at(REST_OFFSET).max(if is_down { number_at(WHOLE_OFFSET) } else { 0 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_is_down_claims_the_room_of_its_spilled_pages_too() {
        let folder = tempfile::tempdir().unwrap();
        let claim = SpillClaim::create(folder.path(), 100).unwrap();
        claim.note_taken(30);
        assert_eq!(SpillClaim::read(folder.path()), 70);
        drop(claim);
        assert_eq!(SpillClaim::read(folder.path()), 100);
    }
}
