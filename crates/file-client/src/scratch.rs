//! Jobs' `/tmp` folders, which are the only names in the root of the scratch mount.

use std::collections::HashMap;
use std::time::Instant;

use parking_lot::Mutex;
use sk_protocol::ids::AttemptId;
use sk_protocol::job::User;
use sk_protocol::storage::{Attributes, FileError, InodeId, Name, scratch_name};

use crate::client::{Client, Result};
use crate::inode::Sharing;

pub type ScratchFolders = Mutex<HashMap<Name, (InodeId, Sharing)>>;

impl Client {
    pub async fn create_scratch(&self, attempt: AttemptId, user: &User) -> Result<()> {
        let folder = self.session.make_scratch(attempt, user.uid, user.gid).await?;
        self.scratch.lock().insert(scratch_name(attempt).into(), (folder, Sharing::Scratch(attempt)));
        Ok(())
    }

    pub async fn lookup_scratch(&self, name: &[u8]) -> Result<Attributes> {
        let (folder, sharing) = self.scratch.lock().get(name).copied().ok_or(FileError::NotFound)?;
        let asked_at = Instant::now();
        let attributes = self.session.attributes(folder).await?;
        Ok(self.inodes.remember(attributes, sharing, asked_at).learn(attributes, asked_at))
    }

    pub async fn remove_scratch(&self, attempt: AttemptId) -> Result<()> {
        let name = scratch_name(attempt);
        let Some((folder, sharing)) = self.scratch.lock().remove(name.as_bytes()) else { return Ok(()) };
        for inode in self.inodes.unsettled().iter().filter(|inode| inode.sharing == sharing) {
            inode.state.lock().abandon();
        }
        // The kernel then forgets the folder's files, and frees their pages.
        if let Some(notifier) = self.notifiers.of(sharing).get().cloned() {
            self.runtime.spawn_blocking(move || notifier.inval_entry(fuser::INodeNo::ROOT, name.as_ref()));
        }
        self.session.remove_scratch(attempt, folder).await
    }
}
