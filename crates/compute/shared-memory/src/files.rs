//! What the supervisor does to a job's shared files, from outside the job.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use fuser::INodeNo;
use parking_lot::MutexGuard;
use rustix::fs::{AtFlags, CWD, StatxFlags};
use sk_pager::SharedLock;

use crate::Pinned;
use crate::numbering::volume_of;
use crate::seals::Seals;
use crate::touches::{MappedPart, Touches};
use crate::tree::Inode;
use crate::volume::{Asked, Volume};

#[derive(Clone)]
pub struct SharedFiles(pub(crate) Arc<Volume>);

impl SharedFiles {
    /// A new file with no name.
    pub fn create(&self, bytes: u64) -> io::Result<File> {
        let file = self.0.page_cache.create_in(self.0.root())?;
        file.set_len(bytes).map(|()| file)
    }

    /// The seals of the file at `path`, if it is one of these.
    pub fn seals(&self, path: &Path) -> Option<Seals> {
        self.with_inode(path, |inode| inode.seals)
    }

    /// No other file system is asked anything.
    fn with_inode<T>(&self, path: &Path, work: impl FnOnce(&mut Inode) -> T) -> Option<T> {
        let found = rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
        let (device, ino) =
            (rustix::fs::makedev(found.stx_dev_major, found.stx_dev_minor), INodeNo(found.stx_ino));
        if device != self.0.page_cache.device || volume_of(ino) != self.0.number {
            return None;
        }
        self.0.with_tree(|tree| Some(work(tree.inode(ino).ok()?)))
    }

    /// A write that has begun goes on. An `fsync` of the file waits for that.
    pub fn set_seals(&self, path: &Path, seals: Seals) {
        self.with_inode(path, |inode| inode.seals = seals);
    }

    pub fn device(&self) -> u64 {
        self.0.page_cache.device
    }

    /// Every miss in shared memory waits while this is held.
    pub fn touches(&self) -> MutexGuard<'_, Touches> {
        self.0.touches.lock()
    }

    /// Counts the pages of this part that its process has used, and that only the memory nodes have.
    pub fn evicted_pages(&self, part: &MappedPart) -> u64 {
        let runs = self.touches().runs(part);
        let object = self.0.with_tree(|tree| tree.inode(INodeNo(part.inode)).ok()?.object);
        let objects = self.0.shared.objects();
        object.map_or(0, |object| runs.iter().map(|run| objects.evicted_pages(object, run)).sum())
    }

    /// Keeps some pages of a file on this node, for `mlock`.
    pub fn lock(&self, inode: u64, pages: Range<u64>) -> Option<SharedLock> {
        let (object, ()) = self.0.with_file(Asked { thread: 0, ino: INodeNo(inode) }, |_| Ok(())).ok()?;
        Some(self.0.shared.lock(object, pages))
    }

    /// For a call that writes to pages behind the page tables. Waits for eviction to catch up first.
    pub fn pin(&self) -> Pinned {
        self.0.shared.pin()
    }
}
