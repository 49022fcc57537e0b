//! Reaches our own files through the kernel, above all to make it give up their pages.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;

use fuser::{INodeNo, Notifier};
use rustix::fs::{Mode, OFlags};
use sk_fuse::Mount;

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

    /// Unmaps the pages, writes the dirty ones back, and drops them. It waits for our own answers to the
    /// kernel, so hold no lock. A step fails only if the file is gone.
    pub fn evict(&self, ino: INodeNo, bytes: Range<u64>) {
        // Invalidating would write them back too, but with a round trip for each page.
        let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NOFOLLOW;
        if let Ok(file) = rustix::fs::openat(&self.root, ino.0.to_string(), flags, Mode::empty()) {
            _ = sk_sys::write_back::start(file.as_fd(), bytes.clone());
            self.forget_name(ino);
        }
        _ = self.notifier.inval_inode(ino, bytes.start as i64, (bytes.end - bytes.start) as i64);
    }

    /// An inode's name in the root keeps it alive. That of a job's folder keeps all its files and their pages.
    pub fn forget_name(&self, ino: INodeNo) {
        _ = self.notifier.inval_entry(INodeNo::ROOT, ino.0.to_string().as_ref());
    }
}
