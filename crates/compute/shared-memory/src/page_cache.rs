//! Reaches our own files through the kernel.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use fuser::{INodeNo, Notifier};
use rustix::fs::{AtFlags, Mode, OFlags, Statx, StatxFlags, StatxTimestamp};
use sk_fuse::{Mount, limit_dirty_bytes};

pub struct PageCache {
    pub device: u64,
    /// Here every file goes by its number. Whoever looks one up must [forget its name](Self::forget_name).
    pub directory: PathBuf,
    connection: u32,
    root: OwnedFd,
    notifier: Notifier,
}

impl PageCache {
    pub fn of(mount: &Mount) -> io::Result<Self> {
        // This sends no request. Nobody could abort the connection yet if we were killed while waiting for one.
        let root = rustix::fs::open(mount.directory(), OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        Ok(Self {
            device: rustix::fs::makedev(0, mount.connection()),
            directory: mount.directory().into(),
            connection: mount.connection(),
            root,
            notifier: mount.notifier(),
        })
    }

    pub fn create_in(&self, folder: INodeNo) -> io::Result<File> {
        let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
        Ok(rustix::fs::openat(&self.root, folder.0.to_string(), flags, Mode::RUSR | Mode::WUSR)?.into())
    }

    /// Waits for a write that has the file's lock, and then until all of its dirty pages are written back. Says whether they are.
    pub fn sync(&self, ino: INodeNo) -> bool {
        let (path, (tell, outcome)) = (self.directory.join(ino.0.to_string()), std::sync::mpsc::channel());
        // No signal ends this wait, so its thread must not keep the connection open.
        let sync = move || _ = tell.send(File::open(path).and_then(|file| file.sync_all()).is_ok());
        _ = sk_sys::descriptors::spawn_apart("shm-sync", sync).map(|thread| thread.join());
        self.forget_name(ino);
        outcome.try_recv() == Ok(true)
    }

    /// Has the kernel unmap the pages, send us the dirty ones, and drop them all.
    pub fn invalidate(&self, ino: INodeNo, bytes: Range<u64>) {
        _ = self.notifier.inval_inode(ino, bytes.start as i64, (bytes.end - bytes.start) as i64);
    }

    /// Writes change it unseen. This waits for our own answers, but not for the file's lock.
    pub fn size(&self, ino: INodeNo) -> Option<u64> {
        self.status(ino).map(|status| status.stx_size)
    }

    /// The same for the times of its modification and its change.
    pub fn times(&self, ino: INodeNo) -> Option<(SystemTime, SystemTime)> {
        let time = |it: StatxTimestamp| {
            UNIX_EPOCH.checked_add(Duration::new(it.tv_sec.try_into().ok()?, it.tv_nsec))
        };
        self.status(ino).and_then(|status| time(status.stx_mtime).zip(time(status.stx_ctime)))
    }

    fn status(&self, ino: INodeNo) -> Option<Statx> {
        let status = rustix::fs::statx(
            &self.root,
            ino.0.to_string(),
            AtFlags::STATX_DONT_SYNC,
            StatxFlags::BASIC_STATS,
        );
        self.forget_name(ino);
        status.ok()
    }

    /// So that it asks us again. This waits for nothing.
    pub fn forget_attributes(&self, ino: INodeNo) {
        _ = self.notifier.inval_inode(ino, -1, 0);
    }

    pub fn limit_dirty_bytes(&self, bytes: Option<u64>) {
        limit_dirty_bytes(self.connection, bytes);
    }

    /// Its name in the root would keep it alive.
    pub fn forget_name(&self, ino: INodeNo) {
        self.drop_name(INodeNo::ROOT, ino.0.to_string().as_ref());
    }

    pub fn drop_name(&self, folder: INodeNo, name: &std::ffi::OsStr) {
        _ = self.notifier.inval_entry(folder, name);
    }
}
