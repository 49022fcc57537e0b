//! Telling login mounts of jobs' locks on folders. A mount's kernel grants those locks without asking anybody.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use sk_protocol::storage::{
    FileError, FolderWait, InodeId, LockMode, NamesReply, NamesRequest, OpenFolders, PAGE_ITEMS_MAX,
};
use sk_protocol::version::Version;

use super::{Session, expect_reply};

/// The folders whose locks this session wants to hear of.
#[derive(Default)]
pub(super) struct Watched {
    counts: HashMap<InodeId, usize>,
    openings: u64,
}

/// The session is asked to copy the folder's locks until this is dropped.
pub struct FolderWatch(Arc<Mutex<Watched>>, InodeId);

impl Session {
    /// For a heartbeat. Before version 16 it gives none, since a node that relays an announcement may drop its `opening`.
    pub(super) fn list_open_folders(&self) -> Option<OpenFolders> {
        if *self.0.rack_version.lock() < Version(16) {
            let session = self.clone();
            tokio::spawn(async move { session.has_version(Version(16)).await });
            return None;
        }
        let Watched { counts, openings } = &*self.0.watched_folders.lock();
        let fits = counts.len() <= PAGE_ITEMS_MAX as usize;
        Some(OpenFolders { openings: *openings, all: fits.then(|| counts.keys().copied().collect()) })
    }

    /// It holds for the locks that are taken after the next [`Session::folder_lock`], or at once if the folder is watched already.
    pub fn watch_folder(&self, folder: InodeId) -> FolderWatch {
        let mut watched = self.0.watched_folders.lock();
        *watched.counts.entry(folder).or_default() += 1;
        watched.openings += 1;
        FolderWatch(self.0.watched_folders.clone(), folder)
    }

    /// The mode of the folder's `flock` among jobs. Before version 15 it gives none.
    pub async fn folder_lock(&self, folder: InodeId) -> Result<LockMode, FileError> {
        if !self.has_version(Version(15)).await? {
            return Ok(LockMode::Unlocked);
        }
        let opening = {
            let watched = self.0.watched_folders.lock();
            watched.counts.contains_key(&folder).then_some(watched.openings)
        };
        let request =
            NamesRequest::ListLockedFolders { session: self.0.id, first: folder, last: folder, opening };
        let found =
            expect_reply!(self.ask(request).await?, NamesReply::LockedFolders { folders } => folders)?;
        Ok(found.first().map_or(LockMode::Unlocked, |&(_, mode)| mode))
    }

    /// Has the login mounts that watch the folder copy its `flock` into their kernels. Gives false if one has not answered within
    /// a second, and `Locked` if a program there is in the way. With the same `round` again, late answers count too.
    /// Before version 15 it does nothing.
    pub async fn mirror_folder_lock(
        &self,
        folder: InodeId,
        round: Option<u64>,
        wait: FolderWait,
    ) -> Result<bool, FileError> {
        Ok(!self.has_version(Version(15)).await?
            || self.ask(NamesRequest::MirrorFolderLock { folder, round, wait }).await? == NamesReply::Done)
    }
}

impl Drop for FolderWatch {
    fn drop(&mut self) {
        let counts = &mut self.0.lock().counts;
        let count = counts.get_mut(&self.1).expect("it was counted");
        *count -= 1;
        if *count == 0 {
            counts.remove(&self.1);
        }
    }
}
