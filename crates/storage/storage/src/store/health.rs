//! Finds out whether the disk still works, also while nobody uses it.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::io::Errno;
use sk_sys::shortage::is_shortage;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::body::SECTOR_BYTES;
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
    trouble: watch::Sender<Option<Trouble>>,
}

impl Health {
    pub(super) fn new(folder: &Path) -> Self {
        Self { folder: folder.into(), trouble: watch::Sender::new(None) }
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
            let folder = self.folder.clone();
            let mut outcome = std::pin::pin!(super::blocking(move || probe(&folder)));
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

/// By path, so that it also fails if the disk has been unmounted or emptied.
fn probe(folder: &Path) -> io::Result<()> {
    [CHUNKS_FOLDER, PACKS_FOLDER].iter().try_for_each(|name| fs::metadata(folder.join(name)).map(drop))?;
    let file = File::options().write(true).create(true).truncate(false).open(folder.join(PROBE_FILE))?;
    file.write_all_at(&[0; SECTOR_BYTES], 0)?;
    file.sync_data()
}
