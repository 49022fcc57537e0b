//! Jobs' `/tmp` folders, which are the only names in the root of the scratch mount.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use sk_protocol::ids::AttemptId;
use sk_protocol::job::User;
use sk_protocol::storage::{Attributes, FileError, InodeId, Name, scratch_name};
use sk_storage_client::Session;

use crate::Result;
use crate::inode::{Inodes, Sharing};
use crate::kernel_cache::KernelCache;

pub struct ScratchFolders {
    session: Session,
    inodes: Arc<Inodes>,
    kernel_cache: Arc<KernelCache>,
    folders: Mutex<HashMap<Name, (InodeId, Sharing)>>,
}

impl ScratchFolders {
    pub fn new(session: Session, inodes: Arc<Inodes>, kernel_cache: Arc<KernelCache>) -> Self {
        Self { session, inodes, kernel_cache, folders: Mutex::default() }
    }

    pub async fn create(&self, attempt: AttemptId, user: &User) -> Result<()> {
        let folder = self.session.make_scratch(attempt, user.uid, user.gid).await?;
        self.folders.lock().insert(scratch_name(attempt).into(), (folder, Sharing::Scratch(attempt)));
        Ok(())
    }

    pub async fn lookup(&self, name: &[u8]) -> Result<Attributes> {
        let (folder, sharing) = self.folders.lock().get(name).copied().ok_or(FileError::NotFound)?;
        let asked_at = Instant::now();
        let attributes = self.session.attributes(folder).await?;
        Ok(self.inodes.remember(attributes, sharing, asked_at).learn(attributes, asked_at))
    }

    pub async fn remove(&self, attempt: AttemptId) -> Result<()> {
        let name = scratch_name(attempt);
        let Some((folder, sharing)) = self.folders.lock().remove(name.as_bytes()) else { return Ok(()) };
        for inode in self.inodes.unsettled().iter().filter(|inode| inode.sharing == sharing) {
            inode.state.lock().abandon();
        }
        self.kernel_cache.drop_scratch_folder(name);
        self.session.remove_scratch(attempt, folder).await
    }
}
