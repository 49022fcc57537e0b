//! Reaches our own files through the kernel, above all to make it give up their pages.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use fuser::{INodeNo, Notifier};
use parking_lot::{Mutex, RwLock};
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags};
use sk_cache::shared::{self, Object, Run};
use sk_cache::table::addresses_of;
use sk_fuse::{Mount, limit_dirty_bytes};

use crate::background::in_background;

/// The evictor keeps so many files open. Others have their pages written back one by one.
const MOST_KEPT_FILES: usize = 256;

pub struct PageCache {
    pub device: u64,
    connection: u32,
    root: File,
    notifier: Notifier,
}

impl PageCache {
    pub fn of(mount: &Mount) -> io::Result<Self> {
        let root = File::open(mount.directory())?;
        Ok(Self {
            device: root.metadata()?.dev(),
            connection: mount.connection(),
            root,
            notifier: mount.notifier(),
        })
    }

    pub fn create_in(&self, folder: INodeNo) -> io::Result<File> {
        let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
        Ok(rustix::fs::openat(&self.root, folder.0.to_string(), flags, Mode::RUSR | Mode::WUSR)?.into())
    }

    /// It fails only if the file is gone. Closing the result writes back all of its dirty pages, and waits for that.
    pub fn open(&self, ino: INodeNo) -> Option<File> {
        let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NOFOLLOW;
        self.by_name(ino, |name| {
            rustix::fs::openat(&self.root, name, flags, Mode::empty()).ok().map(File::from)
        })
    }

    /// Writes change it unseen. This waits for our own answers, but not for the file's lock.
    pub fn size(&self, ino: INodeNo) -> Option<u64> {
        let find =
            |name: &str| rustix::fs::statx(&self.root, name, AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE);
        self.by_name(ino, find).ok().map(|status| status.stx_size)
    }

    /// So that it asks us again. This waits for nothing.
    pub fn forget_attributes(&self, ino: INodeNo) {
        _ = self.notifier.inval_inode(ino, -1, 0);
    }

    pub fn limit_dirty_bytes(&self, bytes: Option<u64>) {
        limit_dirty_bytes(self.connection, bytes);
    }

    fn by_name<T>(&self, ino: INodeNo, work: impl FnOnce(&str) -> T) -> T {
        let name = ino.0.to_string();
        let result = work(&name);
        // Its name in the root would keep it alive.
        _ = self.notifier.inval_entry(INodeNo::ROOT, name.as_ref());
        result
    }
}

/// The kernel's cache of one job's objects, each of which it knows as a file.
pub struct ObjectFiles {
    page_cache: Arc<PageCache>,
    inodes: RwLock<HashMap<Object, INodeNo>>,
    writable: Mutex<Writable>,
}

/// The files that can have dirty pages.
#[derive(Default)]
struct Writable {
    /// How often each is open for writing.
    handles: HashMap<INodeNo, u64>,
    /// The evictor's descriptors for them. It must not close one, which would write back the hot pages too.
    kept: HashMap<INodeNo, Arc<File>>,
}

impl ObjectFiles {
    pub fn new(page_cache: Arc<PageCache>) -> Self {
        Self { page_cache, inodes: RwLock::default(), writable: Mutex::default() }
    }

    pub fn add(&self, object: Object, ino: INodeNo) -> Object {
        self.inodes.write().insert(object, ino);
        object
    }

    pub fn remove(&self, object: Object) {
        self.inodes.write().remove(&object);
    }

    pub fn note_opened_for_writing(&self, ino: INodeNo) {
        *self.writable.lock().handles.entry(ino).or_default() += 1;
    }

    pub fn note_released(&self, ino: INodeNo) {
        let mut writable = self.writable.lock();
        writable.handles.entry(ino).and_modify(|handles| *handles -= 1);
        if writable.handles.get(&ino) == Some(&0) {
            writable.handles.remove(&ino);
            let kept = writable.kept.remove(&ino);
            drop(writable);
            kept.into_iter().for_each(|file| in_background("shm-close", move || drop(file)));
        }
    }

    fn file_to_write_back(&self, ino: INodeNo) -> Option<Arc<File>> {
        let writable = self.writable.lock();
        if writable.kept.contains_key(&ino) || writable.kept.len() == MOST_KEPT_FILES {
            return writable.kept.get(&ino).cloned();
        }
        writable.handles.get(&ino)?;
        drop(writable);
        let (file, mut writable) = (Arc::new(self.page_cache.open(ino)?), self.writable.lock());
        if writable.handles.contains_key(&ino) {
            writable.kept.entry(ino).or_insert_with(|| file.clone());
        }
        drop(writable);
        Some(file)
    }

    fn inode(&self, object: Object) -> Option<INodeNo> {
        self.inodes.read().get(&object).copied()
    }
}

impl shared::PageCache for ObjectFiles {
    /// Invalidating would write dirty pages back too, but with a round trip for each.
    fn start_write_back(&self, runs: &[Run]) {
        for runs in runs.chunk_by(|a, b| a.object == b.object) {
            let is_one_page = runs.len() == 1 && runs[0].indexes.end - runs[0].indexes.start == 1;
            let ino = self.inode(runs[0].object).filter(|_| !is_one_page);
            if let Some(file) = ino.and_then(|ino| self.file_to_write_back(ino)) {
                runs.iter()
                    .for_each(|run| _ = sk_sys::write_back::start(file.as_fd(), addresses_of(&run.indexes)));
            }
        }
    }

    fn invalidate(&self, run: &Run) {
        let (Some(ino), bytes) = (self.inode(run.object), addresses_of(&run.indexes)) else { return };
        _ = self.page_cache.notifier.inval_inode(ino, bytes.start as i64, (bytes.end - bytes.start) as i64);
    }
}
