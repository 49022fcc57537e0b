//! Jobs' shared memory, paged: `/dev/shm`, and through it memfds, System V segments and shared anonymous mappings.
//!
//! It is a file system, because `read` and `write` on a tmpfs file would go round userfaultfd. The kernel's
//! page cache is the cache, so mapped pages are truly shared and futexes work. This crate has the names, sizes and seals.
//! The bytes are objects in the job's cache ([`sk_cache::shared`]), which pages them together with its private memory.
//! Each job has a mount of its own, and its files are in a folder of that, its *volume*.

mod background;
mod caller;
mod files;
mod flusher;
mod kernel;
mod numbering;
mod object_files;
mod page_cache;
mod room;
mod saved;
mod seals;
mod throttle;
mod touches;
mod tree;
mod volume;
mod writes;

use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::RwLock;
use sk_fuse::{Mount, MountSettings};
use sk_pager::JobMemory;
pub use sk_pager::SharedPin as Pinned;

pub use crate::files::SharedFiles;
use crate::kernel::Kernel;
use crate::numbering::VOLUME_NUMBERS;
use crate::page_cache::PageCache;
pub use crate::seals::{AGAINST_WRITES, Seals};
pub use crate::touches::{MappedPart, Sharing, Touches};
pub use crate::volume::PUNCHED;
use crate::volume::Volume;

/// Reading further ahead made no scan faster, and random access several times slower.
const SETTINGS: MountSettings = MountSettings {
    name: "splitkernel-shm",
    threads: 4,
    read_ahead_bytes: 32 << 10,
    dirty_bytes: None,
    block_device: None,
};

type Volumes = Arc<RwLock<HashMap<u64, Arc<Volume>>>>;

pub struct SharedMemory {
    page_cache: Arc<PageCache>,
    mount: Mount,
    volumes: Volumes,
    opened: AtomicU64,
}

impl SharedMemory {
    /// If this process is killed, somebody else must abort [`SharedMemory::connection`].
    pub fn mount(directory: &Path) -> io::Result<Self> {
        let volumes = Volumes::default();
        let kernel = Kernel { volumes: volumes.clone(), colocation: Default::default() };
        let mount = Mount::unwatched(kernel, directory, &SETTINGS)?;
        Ok(Self { page_cache: Arc::new(PageCache::of(&mount)?), mount, volumes, opened: AtomicU64::new(0) })
    }

    /// Makes a job's folder. It costs no thread and no message until the job has stored a fair amount.
    pub fn open(&self, memory: &JobMemory, size_bytes: u64) -> JobFolder {
        let number = self.opened.fetch_add(1, Ordering::Relaxed) % VOLUME_NUMBERS + 1;
        let volume = Arc::new(Volume::new(number, memory, size_bytes, self.page_cache.clone()));
        assert!(self.volumes.write().insert(number, volume.clone()).is_none());
        JobFolder { path: self.mount.directory().join(volume.root().0.to_string()), volume }
    }

    pub fn connection(&self) -> u32 {
        self.mount.connection()
    }
}

/// One job's `/dev/shm`. It lasts as long as the process.
#[derive(Clone)]
pub struct JobFolder {
    path: PathBuf,
    volume: Arc<Volume>,
}

impl JobFolder {
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// For a frozen job, before [`JobMemory::flush_frozen`], which waits until the memory nodes have the pages.
    pub fn flush(&self) {
        let Volume { shared, files, page_cache, .. } = &*self.volume;
        // Locked pages must stay in the kernel's cache.
        let mut clean = shared.objects().locked_objects();
        clean.retain(|&object| files.inode(object).is_some_and(|ino| page_cache.sync(ino)));
        shared.flush(&clean);
    }

    pub fn files(&self) -> SharedFiles {
        SharedFiles(self.volume.clone())
    }
}
