//! Frees the folders that the kernel keeps only for the absent names that it has cached in them.
//!
//! Pruning leaves those, so they would be charged to a job that has merely looked for a file in each.

use std::io;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::mpsc::{self, SyncSender};
use std::time::Duration;

use sk_fuse::drop_unused_names;
use sk_sys::descriptors::spawn_apart;

/// Every job of the node has to look its names up again.
const PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct AbsentNames(OnceLock<SyncSender<()>>);

impl AbsentNames {
    /// For these mounts in the calling thread's namespace.
    pub fn start(&self, mounts: [PathBuf; 2]) -> io::Result<()> {
        let (sender, requests) = mpsc::sync_channel(0);
        spawn_apart("fuse-shrinker", move || {
            for () in requests {
                for error in mounts.iter().filter_map(|mount| drop_unused_names(mount).err()) {
                    tracing::warn!(%error, "cannot have the kernel drop unused names");
                }
                std::thread::sleep(PAUSE);
            }
        })?;
        _ = self.0.set(sender);
        Ok(())
    }

    /// In the background, unless that has just been done.
    pub fn drop_all(&self) {
        self.0.get().inspect(|sender| _ = sender.try_send(()));
    }
}
