//! Finds out whether the disk still works, also while nobody uses it.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::io::Errno;
use sk_sys::shortage::is_shortage;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::body::{self, SECTOR_BYTES};
use super::{CHUNKS_FOLDER, PACKS_FOLDER};

const PROBE_FILE: &str = "probe";
const TICK: Duration = Duration::from_millis(500);
/// Ticks are counted, so that a node that was frozen does not blame its disk.
const STUCK_AFTER_TICKS: u32 = 20;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Trouble {
    #[error("its disk does not answer, so its copies do not count")]
    Stuck,
    /// This lasts, since a failed write may have dropped any bytes that were not synced.
    #[error(
        "its disk has failed, so its copies do not count; mend or replace it, and restart the node ({0})"
    )]
    Failed(String),
}

pub struct Health {
    folder: PathBuf,
    /// Of the folders from which the index was built.
    identity: Identity,
    trouble: watch::Sender<Option<Trouble>>,
}

impl Health {
    pub(super) fn new(folder: &Path) -> io::Result<Self> {
        Ok(Self { folder: folder.into(), identity: identify(folder)?, trouble: watch::Sender::new(None) })
    }

    pub fn trouble(&self) -> Option<Trouble> {
        self.trouble.borrow().clone()
    }

    pub fn watch(&self) -> watch::Receiver<Option<Trouble>> {
        self.trouble.subscribe()
    }

    /// A write has failed.
    pub(super) fn note(&self, error: &io::Error) {
        if !is_shortage(error) && Errno::from_io_error(error).is_some_and(|errno| errno != Errno::INTR) {
            self.set(Some(Trouble::Failed(error.to_string())));
        }
    }

    pub async fn keep_probing(&self) {
        loop {
            let (folder, identity) = (self.folder.clone(), self.identity);
            let mut outcome = std::pin::pin!(super::blocking(move || probe(&folder, identity)));
            for ticks in 1.. {
                match timeout(TICK, &mut outcome).await {
                    Ok(outcome) => {
                        outcome.unwrap_or_else(|error| self.note(&error));
                        break;
                    }
                    Err(_) if ticks == STUCK_AFTER_TICKS => self.set(Some(Trouble::Stuck)),
                    Err(_) => {}
                }
            }
            self.set(None);
            sleep(TICK * 2).await;
        }
    }

    fn set(&self, new: Option<Trouble>) {
        self.trouble.send_if_modified(|trouble| {
            !matches!(trouble, Some(Trouble::Failed(_))) && std::mem::replace(trouble, new) != *trouble
        });
    }
}

/// The device and inode of each folder of copies.
type Identity = [(u64, u64); 2];

fn identify(folder: &Path) -> io::Result<Identity> {
    let of = |name| fs::metadata(folder.join(name)).map(|found| (found.dev(), found.ino()));
    Ok([of(CHUNKS_FOLDER)?, of(PACKS_FOLDER)?])
}

/// By path, so that it also fails if the disk has been unmounted, emptied, or exchanged for another.
fn probe(folder: &Path, identity: Identity) -> io::Result<()> {
    if identify(folder)? != identity {
        return Err(Errno::STALE.into());
    }
    let path = folder.join(PROBE_FILE);
    // Wrong bytes that come only once are damage like any other, which does not condemn a disk.
    if keeps_a_write(&path)? || keeps_a_write(&path)? { Ok(()) } else { Err(Errno::IO.into()) }
}

/// A disk can take writes and still fail every read, or give old bytes.
fn keeps_a_write(path: &Path) -> io::Result<bool> {
    let token: [u8; 8] = rand::random();
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at(&token.repeat(SECTOR_BYTES / token.len()), 0)?;
    file.sync_data()?;
    Ok(body::read_from_disk(path, 0, token.len() as u32)?.data[..] == token)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;
    use crate::store::ChunkStore;

    #[test]
    fn a_disk_that_takes_writes_but_cannot_be_read_fails_its_probe() {
        let folder = tempfile::tempdir().unwrap();
        let identity = ChunkStore::open(folder.path(), None).unwrap().health.identity;
        probe(folder.path(), identity).unwrap();
        for (path, mode) in [(folder.path().into(), 0o755), (folder.path().join(PROBE_FILE), 0o222)] {
            fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
        }
        let as_a_user = move || {
            _ = rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(4242));
            assert_eq!(probe(folder.path(), identity).unwrap_err().kind(), io::ErrorKind::PermissionDenied);
            folder
        };
        std::thread::spawn(as_a_user).join().unwrap();
    }
}
