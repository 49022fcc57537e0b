//! The few things that a replica asks of its disk. Tests supply a disk that loses power.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use sk_sys::shortage;
use tokio::sync::watch;

use crate::status::GroupStatus;

const PIECE_BYTES: usize = 4 << 20;

pub trait Disk: Send + Sync + 'static {
    /// From the disk itself, as far as the page cache can be made to forget.
    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>>;
    /// Atomic, and durable on return.
    fn replace(&self, name: &str, contents: &[u8]) -> io::Result<()>;
    /// Durable on return. If power fails before then, any part of it may have been written.
    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Like [`Disk::replace`], but it never waits for room.
    fn try_replace(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        self.replace(name, contents)
    }

    /// For what is only evidence.
    fn keep_if_possible(&self, name: &str, contents: &[u8]) {
        _ = self.try_replace(name, contents);
    }

    /// How much would be free without these files.
    fn room_without(&self, _names: &[&str]) -> io::Result<u64> {
        Ok(0)
    }

    /// Cuts a file off, if it is longer. That takes no room.
    fn shorten(&self, _name: &str, _length: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

pub struct Folder(PathBuf);

impl Folder {
    pub fn open(path: &Path) -> io::Result<Self> {
        fs::create_dir_all(path)?;
        // The folder's own name must be durable too.
        for folder in path.canonicalize()?.ancestors().take(3) {
            File::open(folder)?.sync_all()?;
        }
        Ok(Self(path.into()))
    }
}

impl Disk for Folder {
    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let mut file = match File::open(self.0.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            other => other?,
        };
        _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
        let mut contents = Vec::new();
        file.read_to_end(&mut contents).map(|_| Some(contents))
    }

    fn replace(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        let temporary = self.0.join(format!("{name}.new"));
        let mut file = File::create(&temporary)?;
        // On a full disk, half a file would keep the next start from finding room.
        write_in_pieces(&mut file, contents)
            .and_then(|()| file.sync_all())
            .inspect_err(|_| _ = fs::remove_file(&temporary))?;
        let replaced = File::open(self.0.join(name));
        fs::rename(temporary, self.0.join(name))?;
        File::open(&self.0)?.sync_all()?;
        // Whoever closes the old file last waits until its blocks are freed, and the log's thread must not.
        if let Ok(file) = replaced
            && file.metadata().is_ok_and(|file| file.len() > PIECE_BYTES as u64)
        {
            _ = std::thread::Builder::new().name("raft-discard".into()).spawn(|| drop(file));
        }
        Ok(())
    }

    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let file = File::options().write(true).open(self.0.join(name))?;
        file.write_all_at(bytes, offset)?;
        file.sync_data()
    }

    fn room_without(&self, names: &[&str]) -> io::Result<u64> {
        let disk = rustix::fs::statvfs(&self.0)?;
        if disk.f_files > 0 && disk.f_favail == 0 {
            // Shorter files take no fewer inodes.
            return Ok(0);
        }
        let files = names.iter().flat_map(|name| fs::metadata(self.0.join(name)));
        Ok(disk.f_bavail * disk.f_frsize + files.map(|file| file.len()).sum::<u64>())
    }

    fn shorten(&self, name: &str, length: u64) -> io::Result<()> {
        let file = match File::options().write(true).open(self.0.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            other => other?,
        };
        file.set_len(length.min(file.metadata()?.len()))?;
        file.sync_all()
    }
}

/// A sync of the log waits behind whatever the disk has been given, so it is given little of a large file at a time.
fn write_in_pieces(file: &mut File, contents: &[u8]) -> io::Result<()> {
    let (pieces, rest) = contents.as_chunks::<PIECE_BYTES>();
    pieces.iter().try_for_each(|piece| file.write_all(piece).and_then(|()| file.sync_data()))?;
    file.write_all(rest)
}

/// Raft cannot go on after a failed write, so to it a full disk is only a slow one. The status says why.
pub struct Unfailing {
    disk: Arc<dyn Disk>,
    status: watch::Sender<GroupStatus>,
    waiting_writes: Mutex<usize>,
    /// Each attempt to write holds this for reading.
    is_stopped: RwLock<bool>,
}

impl Unfailing {
    pub fn new(disk: Arc<dyn Disk>, status: watch::Sender<GroupStatus>) -> Self {
        Self { disk, status, waiting_writes: Mutex::new(0), is_stopped: RwLock::new(false) }
    }

    /// Waits for the attempts under way, and has all later ones find the disk full. Gives the disk itself.
    pub fn stop(&self) -> &dyn Disk {
        *self.is_stopped.write() = true;
        &*self.disk
    }

    /// Other shortages, such as one of descriptors, do not count.
    pub fn waits_for_space(&self) -> bool {
        self.status.borrow().shortage == Some(shortage::advice(&io::ErrorKind::StorageFull.into()))
    }

    fn attempt(&self, attempt: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let is_stopped = self.is_stopped.read();
        if *is_stopped { Err(io::ErrorKind::StorageFull.into()) } else { attempt() }
    }

    fn write(&self, mut attempt: impl FnMut() -> io::Result<()>) -> io::Result<()> {
        let mut has_waited = false;
        let outcome = shortage::outlast(
            || self.attempt(&mut attempt),
            |advice| {
                tracing::error!("{advice}");
                has_waited = true;
                let mut waiting = self.waiting_writes.lock();
                *waiting += 1;
                self.status.send_modify(|status| status.shortage = Some(advice));
            },
        );
        if has_waited {
            let mut waiting = self.waiting_writes.lock();
            *waiting -= 1;
            if *waiting == 0 {
                tracing::info!("the replica no longer waits for its disk");
                self.status.send_modify(|status| status.shortage = None);
            }
        }
        outcome
    }
}

impl Disk for Unfailing {
    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.disk.read(name)
    }

    fn replace(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        self.write(|| self.disk.replace(name, contents))
    }

    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write(|| self.disk.write_at(name, offset, bytes))
    }

    fn try_replace(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        self.attempt(|| self.disk.try_replace(name, contents))
    }

    fn room_without(&self, names: &[&str]) -> io::Result<u64> {
        self.disk.room_without(names)
    }
}
