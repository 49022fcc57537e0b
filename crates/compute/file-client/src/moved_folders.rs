//! Lets a call go through that has met a folder which another node has moved.
//!
//! A folder has one name in the kernel's cache, and a lookup that finds it elsewhere moves that name. It only tries the
//! locks for that, one of which every rename between folders holds (`fs/dcache.c`). If it fails, the kernel gives up its
//! locks and makes the call once more, beginning with a folder's permissions, and then reports `ESTALE`. So before we
//! answer that thread's next `getattr`, a thread of ours looks the new name up.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sk_protocol::storage::{InodeId, Place};

use crate::inode::Inodes;
use crate::kernel_cache::KernelCache;

/// A thread whose first try went through may never ask again.
const SIGHTINGS_MAX: usize = 1024;
/// Our lookup waits for the thread's own lock if its first try went through, and the folder has moved on since.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);

struct Sighting {
    thread: u32,
    folder: InodeId,
    place: Place,
}

pub struct MovedFolders {
    inodes: Arc<Inodes>,
    kernel_cache: Arc<KernelCache>,
    sightings: Mutex<VecDeque<Sighting>>,
}

impl MovedFolders {
    pub fn new(inodes: Arc<Inodes>, kernel_cache: Arc<KernelCache>) -> Self {
        Self { inodes, kernel_cache, sightings: Mutex::default() }
    }

    /// A lookup by `thread` has found the folder here.
    pub fn note_lookup(&self, thread: u32, folder: InodeId, place: Place) {
        let Ok(inode) = self.inodes.get(folder) else { return };
        let has_moved = inode.state.lock().place.as_ref().is_some_and(|old| old.0 != place.0);
        if !has_moved {
            inode.state.lock().place = Some(place);
        } else if !self.kernel_cache.prober().is_probing(thread) {
            let mut sightings = self.sightings.lock();
            sightings.truncate(SIGHTINGS_MAX - 1);
            sightings.push_front(Sighting { thread, folder, place });
        }
    }

    /// Returns once the kernel has the new name of each moved folder that `thread` has met.
    pub async fn catch_up(&self, thread: u32) {
        while let Some(Sighting { folder, place, .. }) = self.take_sighting(thread) {
            _ = tokio::time::timeout(LOOKUP_TIMEOUT, self.kernel_cache.prober().look_up(place.clone())).await;
            _ = self.inodes.get(folder).map(|inode| inode.state.lock().place = Some(place));
        }
    }

    fn take_sighting(&self, thread: u32) -> Option<Sighting> {
        let mut sightings = self.sightings.lock();
        let index = sightings.iter().position(|sighting| sighting.thread == thread)?;
        sightings.remove(index)
    }
}
