//! Tells the storage nodes on a file system how much of its free space a memory node counts on.
//!
//! Allocating that space would be simpler, but would take half of a workstation's disk for as long as a rack is up.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

const FILE_NAME: &str = "spill-claim";

pub struct SpillClaim {
    file: File,
    whole_bytes: u64,
    written_bytes: AtomicU64,
}

impl SpillClaim {
    pub fn create(folder: &Path, whole_bytes: u64) -> io::Result<Self> {
        Ok(Self {
            file: File::create(folder.join(FILE_NAME))?,
            whole_bytes,
            written_bytes: AtomicU64::new(0),
        })
    }

    /// For a node that spills nothing.
    pub fn withdraw(folder: &Path) {
        _ = std::fs::remove_file(folder.join(FILE_NAME));
    }

    /// The spill file has this much now, so only the rest is still claimed.
    pub fn note_taken(&self, bytes: u64) {
        let rest = self.whole_bytes.saturating_sub(bytes);
        if self.written_bytes.load(Ordering::Relaxed) != rest
            && self.file.write_all_at(&rest.to_le_bytes(), 0).is_ok()
        {
            self.written_bytes.store(rest, Ordering::Relaxed);
        }
    }

    /// What the memory node with this folder has yet to take. One that is down keeps its claim, since it may come back.
    pub fn read(folder: &Path) -> u64 {
        let mut bytes = [0; 8];
        let outcome = File::open(folder.join(FILE_NAME)).and_then(|file| file.read_exact_at(&mut bytes, 0));
        outcome.map_or(0, |()| u64::from_le_bytes(bytes))
    }
}
