//! Reaches our own files through the kernel, above all to make it give up their pages.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::Duration;

use fuser::{INodeNo, Notifier};
use parking_lot::RwLock;
use rustix::fs::{Mode, OFlags};
use sk_cache::shared::{self, Object, Run};
use sk_cache::table::addresses_of;
use sk_fuse::{Mount, Probe, ProbeState};

const PROBE_INTERVAL: Duration = Duration::from_millis(2);

pub struct PageCache {
    pub device: u64,
    root: File,
    notifier: Notifier,
}

impl PageCache {
    pub fn of(mount: &Mount) -> io::Result<Self> {
        let root = File::open(mount.directory())?;
        Ok(Self { device: root.metadata()?.dev(), root, notifier: mount.notifier() })
    }

    pub fn create_in(&self, folder: INodeNo) -> io::Result<File> {
        let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
        Ok(rustix::fs::openat(&self.root, folder.0.to_string(), flags, Mode::RUSR | Mode::WUSR)?.into())
    }

    /// It fails only if the file is gone.
    fn with_file<T>(&self, ino: INodeNo, work: impl FnOnce(&File) -> T) -> Option<T> {
        let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NOFOLLOW;
        let file = rustix::fs::openat(&self.root, ino.0.to_string(), flags, Mode::empty()).ok()?;
        let result = work(&file.into());
        // Its name in the root would keep it alive.
        _ = self.notifier.inval_entry(INodeNo::ROOT, ino.0.to_string().as_ref());
        Some(result)
    }
}

/// The kernel's cache of one job's objects, each of which it knows as a file.
pub struct ObjectFiles {
    page_cache: Arc<PageCache>,
    inodes: RwLock<HashMap<Object, INodeNo>>,
}

impl ObjectFiles {
    pub fn new(page_cache: Arc<PageCache>) -> Self {
        Self { page_cache, inodes: RwLock::default() }
    }

    pub fn add(&self, object: Object, ino: INodeNo) -> Object {
        self.inodes.write().insert(object, ino);
        object
    }

    pub fn remove(&self, object: Object) {
        self.inodes.write().remove(&object);
    }

    fn inode(&self, object: Object) -> Option<INodeNo> {
        self.inodes.read().get(&object).copied()
    }
}

impl shared::PageCache for ObjectFiles {
    /// Invalidating would write dirty pages back too, but with a round trip for each.
    fn start_write_back(&self, runs: &[Run]) {
        for runs in runs.chunk_by(|a, b| a.object == b.object) {
            let start = |file: &File| {
                runs.iter()
                    .for_each(|run| _ = sk_sys::write_back::start(file.as_fd(), addresses_of(&run.indexes)))
            };
            self.inode(runs[0].object).and_then(|ino| self.page_cache.with_file(ino, start));
        }
    }

    /// A read that is given up goes on by itself, until the write has been answered.
    fn probe(&self, run: &Run, readers_have_let_go: &mut dyn FnMut() -> bool) -> bool {
        let Some(ino) = self.inode(run.object) else { return false };
        let (page_cache, (mut probe, read)) =
            (self.page_cache.clone(), Probe::new(addresses_of(&run.indexes).start));
        _ = std::thread::Builder::new()
            .name("shm-probe".into())
            .spawn(move || page_cache.with_file(ino, read));
        loop {
            probe.wait(PROBE_INTERVAL);
            match (readers_have_let_go(), probe.state()) {
                (true, ProbeState::Blocked) | (_, ProbeState::BeyondEnd) => return false,
                (_, ProbeState::Passed | ProbeState::Abandoned) => return true,
                (_, ProbeState::Blocked | ProbeState::UnderWay) => {}
            }
        }
    }

    fn time_if_runnable(&self, thread: u32) -> Option<Duration> {
        sk_fuse::time_if_runnable(thread)
    }

    fn invalidate(&self, run: &Run) {
        let (Some(ino), bytes) = (self.inode(run.object), addresses_of(&run.indexes)) else { return };
        _ = self.page_cache.notifier.inval_inode(ino, bytes.start as i64, (bytes.end - bytes.start) as i64);
    }
}
