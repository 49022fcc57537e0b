//! Frees the folders that the kernel keeps only for the absent names that it has cached in them.
//!
//! Pruning leaves those, so they would be charged to a job that has merely looked for a file in each.

use std::io;
use std::sync::OnceLock;
use std::sync::mpsc::{self, SyncSender};
use std::time::Duration;

use sk_fuse::NameCache;

/// Every job of the node has to look its names up again.
const PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct AbsentNames(OnceLock<SyncSender<()>>);

impl AbsentNames {
    pub fn start(&self, caches: [NameCache; 2]) -> io::Result<()> {
        let (sender, requests) = mpsc::sync_channel(0);
        std::thread::Builder::new().name("fuse-shrinker".into()).spawn(move || {
            for () in requests {
                for error in caches.iter().filter_map(|cache| cache.shrink().err()) {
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
