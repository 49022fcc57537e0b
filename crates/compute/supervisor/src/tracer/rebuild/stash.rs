//! The descriptors under which a job's inodes and open files wait while it is rebuilt. Every process inherits them all.

use std::collections::HashSet;

use rustix::process::{Resource, getrlimit};
use sk_manifest::{FileIndex, FileKind, InodeIndex, Manifest, Refusal};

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

    /// These descriptors only lead to the inodes, and no process keeps one.
    pub fn inode(&self, inode: InodeIndex) -> u64 {
        self.inodes[inode.0]
    }

    pub fn file(&self, file: FileIndex) -> u64 {
        self.files[file.0]
    }
}

/// One process has the whole stash open. Other nodes are taken to have this one's limit.
pub fn check_that_files_fit(manifest: &Manifest) -> Result<(), Refusal> {
    let Stash { inodes, files } = Stash::for_job(manifest);
    let needed = inodes.iter().chain(&files).max().map_or(0, |last| last + 1);
    match getrlimit(Resource::Nofile).maximum {
        Some(limit) if needed > limit => Err(Refusal::Lasting(format!(
            "rebuilding it would take {needed} open files in one process, and its node's hard limit is {limit}"
        ))),
        _ => Ok(()),
    }
}

pub fn renumber(batch: &mut Batch, from: u64, to: u64) {
    batch.call(libc::SYS_dup3, &[from, to]);
    batch.call(libc::SYS_close, &[from]);
}
