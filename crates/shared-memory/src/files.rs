//! What the supervisor does to a job's shared files, from outside the job.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;

use fuser::INodeNo;
use rustix::fs::{AtFlags, CWD, StatxFlags, XattrFlags};

use crate::numbering::volume_of;
use crate::seals::{SEALS_ATTRIBUTE, Seals};
use crate::volume::Volume;

#[derive(Clone)]
pub struct SharedFiles(pub(crate) Arc<Volume>);

/// While this lives, no shared page leaves the kernel's cache.
pub struct Pinned(Arc<Volume>);

impl SharedFiles {
    /// A new file with no name.
    pub fn create(&self, bytes: u64) -> io::Result<File> {
        let file = self.0.page_cache.create_in(self.0.root())?;
        file.set_len(bytes).map(|()| file)
    }

    /// The seals of the file at `path`, if it is one of these. No other file system is asked anything.
    pub fn seals(&self, path: &Path) -> Option<Seals> {
        let found = rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
        let (device, ino) =
            (rustix::fs::makedev(found.stx_dev_major, found.stx_dev_minor), INodeNo(found.stx_ino));
        if device != self.0.page_cache.device || volume_of(ino) != self.0.number {
            return None;
        }
        self.0.with_state(|state| Some(state.tree.inode(ino).ok()?.seals))
    }

    /// `path` must lead to one of these files.
    pub fn set_seals(&self, path: &Path, seals: Seals) -> io::Result<()> {
        Ok(rustix::fs::setxattr(path, SEALS_ATTRIBUTE, &seals.bits().to_ne_bytes(), XattrFlags::empty())?)
    }

    /// For a call that writes to pages behind the page tables. Waits for eviction to catch up first.
    pub fn pin(&self) -> Pinned {
        self.0.pin();
        Pinned(self.0.clone())
    }
}

impl Drop for Pinned {
    fn drop(&mut self) {
        self.0.with_state(|state| state.pins -= 1);
    }
}
