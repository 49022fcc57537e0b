//! The file that takes the pages for which a node has no frames.
//!
//! It has no name and is never synced: a node that restarts is empty, and the other copy is on another node.

mod health;

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use sk_protocol::page::PAGE_BYTES;
use sk_protocol::size::MIB;
use sk_sys::spill_claim::SpillClaim;

use self::health::Health;
use crate::budget::Budget;

/// Jobs can then reserve three and a half times the memory nodes' DRAM. That is twice what they can use of it and of
/// caches as large again, and users ask for about twice what they use.
const USUAL_TIMES_CAPACITY: u64 = 7;
const TMPFS_MAGIC: u64 = 0x0102_1994;

/// Only the calls that say so wait for the disk.
pub struct Disk {
    file: File,
    pub size_bytes: u64,
    usable_bytes: AtomicU64,
    claim: SpillClaim,
    health: Mutex<Health>,
}

impl Disk {
    /// Without a size, it takes its part of half the free room, of which it and the nodes with `other_folders` want one each.
    /// It keeps a larger claim from before a restart, as far as that still fits, since admitted jobs count on it.
    pub fn open(
        folder: &Path,
        size_bytes: Option<u64>,
        capacity_bytes: u64,
        other_folders: &[&Path],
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
        let (free, device) = (free_bytes(&file)?, file.metadata()?.dev());
        let share = free / 2 / (1 + other_folders.len() as u64) / MIB * MIB;
        let here = other_folders.iter().filter(|other| other.metadata().is_ok_and(|it| it.dev() == device));
        let unclaimed = here.map(|other| SpillClaim::read(other)).fold(free, u64::saturating_sub);
        let kept = SpillClaim::read(folder).min(unclaimed) / MIB * MIB;
        let usual_bytes =
            capacity_bytes.saturating_mul(USUAL_TIMES_CAPACITY).min(Budget::spill_bytes_max(capacity_bytes));
        let size_bytes = size_bytes.unwrap_or(share.max(kept).min(usual_bytes));
        // Even a `spill` that is too large for the disk leaves a quarter of it to files.
        let claim = SpillClaim::create(folder, size_bytes.min(kept.max(share / 2 * 3)))?;
        let disk =
            Self { file, size_bytes, claim, usable_bytes: AtomicU64::new(0), health: Mutex::default() };
        disk.measure();
        Ok(disk)
    }

    /// As last measured. It is in eighths of the size, since the manager moves pages whenever this changes.
    pub fn usable_bytes(&self) -> u64 {
        self.usable_bytes.load(Relaxed)
    }

    /// Finds out what the disk can hold now. It waits.
    pub fn measure(&self) {
        let measure = |file: &File| {
            let ours = file.metadata()?.blocks() * 512;
            self.claim.note_taken(ours);
            Ok((ours, free_bytes(file)?))
        };
        let Ok((ours, free)) = self.timed(measure) else {
            return;
        };
        let possible = if self.is_full() { ours } else { ours + free };
        let eighth = (self.size_bytes / 8).max(1);
        let usable = if possible >= self.size_bytes { self.size_bytes } else { possible / eighth * eighth };
        self.usable_bytes.store(usable, Relaxed);
    }

    /// Whether a write has lately found no room.
    pub fn is_full(&self) -> bool {
        self.health.lock().is_full()
    }

    /// Whether something else has taken room that the node counted on.
    pub fn has_shrunk(&self) -> bool {
        self.usable_bytes() < self.size_bytes || self.is_full()
    }

    /// The node has long refused a write. If that is this disk's fault, the job is better off without the node.
    pub fn blame(&self, has_free_slots: bool) {
        if self.has_shrunk() && (self.is_full() || !has_free_slots) {
            self.health.lock().note_too_small();
        } else if has_free_slots {
            self.health.lock().note_slow();
        }
    }

    /// Writes wait for this disk, and the rack can do without it. So it should, if the disk is far too slow.
    pub fn blame_if_it_lags(&self) {
        let mut health = self.health.lock();
        if health.lags() {
            health.note_slow();
        }
    }

    /// See [`Health::end_rest`].
    pub fn end_rest(&self) {
        self.health.lock().end_rest();
    }

    /// See [`Health::answers`].
    pub fn answers(&self) -> bool {
        self.health.lock().answers()
    }

    /// It has its room back, or no page counts on that any more.
    pub fn note_large_enough(&self) {
        self.health.lock().note_large_enough();
    }

    /// See [`Health::failure`].
    pub fn failure(&self) -> Option<String> {
        self.health.lock().failure()
    }

    /// Call it from a thread that never waits for the disk.
    pub fn pass(&self, time: Duration) {
        self.health.lock().pass(time);
    }

    pub fn note_corrupt_page(&self) {
        self.health.lock().note_corrupt_page();
    }

    /// It waits.
    pub fn write(&self, first_slot: u64, pages: &[&[u8]]) -> io::Result<()> {
        let slices: Vec<_> = pages.iter().map(|page| IoSlice::new(page)).collect();
        let began = Instant::now();
        let is_whole =
            self.timed(|file| match rustix::io::pwritev(file, &slices, first_slot * PAGE_BYTES as u64) {
                Err(Errno::NOSPC | Errno::DQUOT | Errno::FBIG) => Ok(false),
                outcome => Ok(outcome? == pages.len() * PAGE_BYTES),
            })?;
        if is_whole {
            self.health.lock().note_write(pages.len() * PAGE_BYTES, began.elapsed());
            return Ok(());
        }
        tracing::warn!("the disk has no room for spilled pages");
        self.health.lock().note_full();
        Err(io::ErrorKind::StorageFull.into())
    }

    /// It waits.
    pub fn read(&self, first_slot: u64, pages: &mut [&mut [u8]]) -> io::Result<()> {
        let mut slices: Vec<_> = pages.iter_mut().map(|page| IoSliceMut::new(page)).collect();
        self.timed(|file| {
            let bytes = rustix::io::preadv(file, &mut slices, first_slot * PAGE_BYTES as u64)?;
            if bytes == slices.len() * PAGE_BYTES { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
        })
    }

    /// It waits.
    pub fn truncate(&self) {
        // A failure is noted, and costs only room.
        let _ = self.timed(|file| file.set_len(0));
    }

    /// Any error fails the disk.
    fn timed<T>(&self, call: impl FnOnce(&File) -> io::Result<T>) -> io::Result<T> {
        let under_way = self.health.lock().begin();
        let outcome = call(&self.file);
        let mut health = self.health.lock();
        health.end(under_way);
        outcome.inspect_err(|error| health.note_error(error))
    }
}

fn free_bytes(file: &File) -> io::Result<u64> {
    let disk = rustix::fs::fstatvfs(file)?;
    Ok(disk.f_bavail * disk.f_frsize)
}
