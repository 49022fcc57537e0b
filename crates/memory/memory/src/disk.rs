//! The file that takes the pages for which a node has no frames.
//!
//! It has no name and is never synced: a node that restarts is empty, and the other copy is on another node.

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags};
use sk_protocol::page::PAGE_BYTES;
use sk_protocol::size::MIB;

/// Jobs can then reserve three and a half times the memory nodes' DRAM. That is twice what they can use of it and of
/// caches as large again, and users ask for about twice what they use.
const USUAL_TIMES_CAPACITY: u64 = 7;
/// After a write has failed, the disk is given no more for this long.
const REST: Duration = Duration::from_secs(30);
const TMPFS_MAGIC: u64 = 0x0102_1994;

pub struct Disk {
    file: File,
    pub size_bytes: u64,
    failed: Mutex<Option<Instant>>,
}

impl Disk {
    /// Without a size, it takes no more than its part of half the free room, of which `sharers` want one.
    pub fn open(
        folder: &Path,
        size_bytes: Option<u64>,
        capacity_bytes: u64,
        sharers: u64,
    ) -> io::Result<Self> {
        if rustix::fs::statfs(folder)?.f_type as u64 == TMPFS_MAGIC {
            return Err(io::Error::other("it is in RAM"));
        }
        // Direct, or the kernel's cache would keep in DRAM what we mean to take out of it.
        let flags = OFlags::RDWR | OFlags::CREATE | OFlags::TRUNC | OFlags::DIRECT | OFlags::CLOEXEC;
        let path = folder.join("spill");
        let opened = rustix::fs::open(&path, flags, Mode::RUSR | Mode::WUSR);
        let _ = std::fs::remove_file(&path);
        let file = File::from(opened?);
        let share = free_bytes(&file)? / 2 / sharers / MIB * MIB;
        let size_bytes = size_bytes.unwrap_or(share.min(capacity_bytes.saturating_mul(USUAL_TIMES_CAPACITY)));
        Ok(Self { file, size_bytes, failed: Mutex::new(None) })
    }

    /// What it can hold now, in eighths of its size, since the manager moves pages whenever this changes.
    pub fn usable_bytes(&self) -> u64 {
        let has_failed = self.failed.lock().is_some_and(|at| at.elapsed() < REST);
        let ours = self.file.metadata().map_or(0, |file| file.blocks() * 512);
        let possible = if has_failed { ours } else { ours + free_bytes(&self.file).unwrap_or(0) };
        let eighth = (self.size_bytes / 8).max(1);
        if possible >= self.size_bytes { self.size_bytes } else { possible / eighth * eighth }
    }

    pub fn is_failing(&self) -> bool {
        self.failed.lock().is_some_and(|at| at.elapsed() < REST)
    }

    pub fn write(&self, first_slot: u64, pages: &[&[u8]]) -> io::Result<()> {
        let slices: Vec<_> = pages.iter().map(|page| IoSlice::new(page)).collect();
        let written = rustix::io::pwritev(&self.file, &slices, first_slot * PAGE_BYTES as u64);
        whole(written, pages.len()).inspect_err(|error| {
            if self.failed.lock().replace(Instant::now()).is_none_or(|last| last.elapsed() >= REST) {
                tracing::warn!(%error, "cannot spill pages to disk");
            }
        })
    }

    pub fn read(&self, first_slot: u64, pages: &mut [&mut [u8]]) -> io::Result<()> {
        let mut slices: Vec<_> = pages.iter_mut().map(|page| IoSliceMut::new(page)).collect();
        let read = rustix::io::preadv(&self.file, &mut slices, first_slot * PAGE_BYTES as u64);
        whole(read, pages.len()).inspect_err(|error| tracing::warn!(%error, "cannot read spilled pages"))
    }

    pub fn truncate(&self) {
        let _ = self.file.set_len(0);
    }
}

fn whole(outcome: rustix::io::Result<usize>, pages: usize) -> io::Result<()> {
    if outcome? == pages * PAGE_BYTES { Ok(()) } else { Err(io::Error::other("only a part got through")) }
}

fn free_bytes(file: &File) -> io::Result<u64> {
    let disk = rustix::fs::fstatvfs(file)?;
    Ok(disk.f_bavail * disk.f_frsize)
}
