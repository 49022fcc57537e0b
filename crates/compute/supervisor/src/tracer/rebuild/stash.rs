//! The descriptors under which a job's inodes and open files wait while it is rebuilt. Every process inherits them all.

use std::collections::HashSet;

use sk_manifest::{FileIndex, FileKind, InodeIndex, Manifest};

use crate::batch::Batch;

/// The descriptors below the stash are kept closed, so a batch knows which numbers its calls will get.
pub const FIRST_NEW: u64 = 0;
pub const SECOND_NEW: u64 = 1;
pub const THIRD_NEW: u64 = 2;

pub struct Stash {
    inodes: Vec<u64>,
    files: Vec<u64>,
}

impl Stash {
    pub fn for_job(manifest: &Manifest) -> Self {
        let own =
            manifest.live_processes().flat_map(|live| &live.descriptors).map(|descriptor| descriptor.number);
        let watches = manifest.files.iter().flat_map(|file| match &file.kind {
            FileKind::Epoll { watches } => &watches[..],
            _ => &[],
        });
        let used: HashSet<_> =
            own.chain(watches.map(|watch| watch.number)).map(|number| number as u64).collect();
        let mut free = (THIRD_NEW + 1..).filter(|number| !used.contains(number));
        Self {
            inodes: free.by_ref().take(manifest.inodes.len()).collect(),
            files: free.take(manifest.files.len()).collect(),
        }
    }

    /// The lowest limit on open files under which the job can be rebuilt.
    pub fn descriptors_needed(&self) -> u64 {
        self.inodes.iter().chain(&self.files).max().map_or(0, |last| last + 1)
    }

    /// These descriptors only lead to the inodes, and no process keeps one.
    pub fn inode(&self, inode: InodeIndex) -> u64 {
        self.inodes[inode.0]
    }

    pub fn file(&self, file: FileIndex) -> u64 {
        self.files[file.0]
    }
}

pub fn renumber(batch: &mut Batch, from: u64, to: u64) {
    batch.call(libc::SYS_dup3, &[from, to]);
    batch.call(libc::SYS_close, &[from]);
}
