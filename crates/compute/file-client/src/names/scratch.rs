//! Jobs' `/tmp` folders, which are the only names in the root of the scratch mount.
//!
//! While a job moves, two nodes have its folder, and it is *sealed* on both: neither can change it. The node on which the
//! job goes on then unseals it. The other keeps the seal until its kernel has forgotten every inode, so that neither the
//! stores of dying processes nor old cached attributes can ever be seen.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_protocol::ids::{AttemptId, JobId};
use sk_protocol::job::User;
use sk_protocol::storage::{Attributes, Change, FileError, FileKind, InodeId, Name, NewInode, scratch_name};
use sk_storage_client::Session;

use crate::Result;
use crate::inode::{Inode, Inodes, Sharing};
use crate::kernel_cache::KernelCache;

pub const ORPHAN_PREFIX: &str = "orphan-";
const POLL_PERIOD: Duration = Duration::from_millis(5);
const POLL_PERIOD_MAX: Duration = Duration::from_secs(1);
/// How long a job that comes back waits for the kernel to forget its last stay.
const RETURN_TIMEOUT: Duration = Duration::from_secs(10);

pub struct ScratchFolders {
    session: Session,
    inodes: Arc<Inodes>,
    kernel_cache: Arc<KernelCache>,
    folders: Mutex<HashMap<Name, (InodeId, Sharing)>>,
    sealed: Arc<Mutex<HashSet<AttemptId>>>,
    orphans_named: AtomicU64,
}

impl ScratchFolders {
    pub fn new(session: Session, inodes: Arc<Inodes>, kernel_cache: Arc<KernelCache>) -> Self {
        let sealed = Arc::<Mutex<HashSet<_>>>::default();
        let (seals, known) = (sealed.clone(), Arc::downgrade(&inodes));
        session.refuse_changes_to(move |id| {
            let sharing = || Some(known.upgrade()?.get(id).ok()?.sharing);
            let has_seals = !seals.lock().is_empty();
            has_seals
                && matches!(sharing(), Some(Sharing::Scratch(attempt)) if seals.lock().contains(&attempt))
        });
        Self { session, inodes, kernel_cache, folders: Mutex::default(), sealed, orphans_named: 0.into() }
    }

    /// Stores the folder's names, and seals it. Its files must have been committed.
    pub async fn offer(&self, attempt: AttemptId) -> Result<()> {
        self.sealed.lock().insert(attempt);
        self.session.store_scratch_folder(self.folder(attempt)?).await
    }

    /// Stores the folder's names as they are now, for a checkpoint.
    pub async fn send_steps(&self, attempt: AttemptId) -> Result<()> {
        self.session.send_scratch_steps(self.folder(attempt)?).await
    }

    fn folder(&self, attempt: AttemptId) -> Result<InodeId> {
        Ok(self.folders.lock().get(scratch_name(attempt).as_bytes()).ok_or(FileError::NotFound)?.0)
    }

    /// Shows a folder that the claim of a checkpoint has restored.
    pub async fn adopt(&self, attempt: AttemptId) -> Result<()> {
        let name = scratch_name(attempt);
        let folder = self.session.lookup(InodeId::SCRATCH, name.as_bytes()).await?.inode;
        self.folders.lock().insert(name.into(), (folder, Sharing::Scratch(attempt)));
        Ok(())
    }

    /// Whether the kernel still knows a file from one of the job's folders. If so, it is asked to forget that.
    pub fn has_remains_of(&self, job: JobId) -> bool {
        let known = self.inodes.in_scratch_where(|attempt| attempt.job == job);
        let has_remains = !known.is_empty() || self.sealed.lock().iter().any(|attempt| attempt.job == job);
        self.kernel_cache.prune(known);
        has_remains
    }

    /// Afterwards no change to the folder's files is under way, and none can follow.
    pub async fn seal_and_remove(self: &Arc<Self>, attempt: AttemptId) -> Result<()> {
        if self.folder(attempt).is_ok() {
            self.sealed.lock().insert(attempt);
            self.remove(attempt).await?;
        }
        let is_changing = |inode: &Arc<Inode>| {
            let state = inode.state.lock();
            !state.pending.is_empty() || state.unsaved_times.is_saving()
        };
        while self.inodes.in_scratch(attempt).iter().any(is_changing) && !self.session.has_ended() {
            tokio::time::sleep(POLL_PERIOD).await;
        }
        Ok(())
    }

    /// Takes a folder that another node has offered. It is sealed.
    pub async fn share(&self, attempt: AttemptId) -> Result<()> {
        let began = Instant::now();
        while !self.sealed.lock().insert(attempt) {
            if began.elapsed() > RETURN_TIMEOUT {
                return Err(FileError::Exists);
            }
            tokio::time::sleep(POLL_PERIOD).await;
        }
        let shared = self.session.change(Change::ShareScratch(attempt)).await;
        let folder = shared.inspect_err(|_| self.unseal(attempt))?.attributes.inode;
        self.folders.lock().insert(scratch_name(attempt).into(), (folder, Sharing::Scratch(attempt)));
        Ok(())
    }

    /// Gives an orphan a name in the root of its mount, which only root can enter, so that the kernel can learn of it.
    pub fn name_orphan(&self, orphan: InodeId, sharing: Sharing) -> String {
        let name = format!("{ORPHAN_PREFIX}{}", self.orphans_named.fetch_add(1, Ordering::Relaxed));
        self.folders.lock().insert(name.clone().into(), (orphan, sharing));
        name
    }

    pub fn remove_orphans_name(&self, name: String) {
        if let Some((_, sharing)) = self.folders.lock().remove(name.as_bytes()) {
            self.kernel_cache.drop_top_name(sharing, name);
        }
    }

    pub fn unseal(&self, attempt: AttemptId) {
        self.sealed.lock().remove(&attempt);
    }

    async fn unseal_once_forgotten(self: Arc<Self>, attempt: AttemptId) {
        let began = Instant::now();
        while let known @ [_, ..] = &self.inodes.in_scratch(attempt)[..] {
            for inode in known {
                inode.state.lock().abandon();
                self.inodes.unmark_if_settled(inode);
            }
            self.kernel_cache.prune(known.to_vec());
            tokio::time::sleep((began.elapsed() / 8).clamp(POLL_PERIOD, POLL_PERIOD_MAX)).await;
        }
        self.unseal(attempt);
    }

    pub async fn create(&self, attempt: AttemptId, user: &User, entries: &[(&str, FileKind)]) -> Result<()> {
        let folder = self.session.make_scratch(attempt, user.uid, user.gid).await?;
        for &(name, kind) in entries {
            let mode = if kind == FileKind::Directory { 0o1777 } else { 0o666 };
            let inode = NewInode::new(kind, mode, user.uid, user.gid);
            self.session
                .change(Change::Create { parent: folder, name: name.as_bytes().into(), inode })
                .await?;
        }
        self.folders.lock().insert(scratch_name(attempt).into(), (folder, Sharing::Scratch(attempt)));
        Ok(())
    }

    pub async fn lookup(&self, name: &[u8]) -> Result<Attributes> {
        let (folder, sharing) = self.folders.lock().get(name).copied().ok_or(FileError::NotFound)?;
        let asked_at = Instant::now();
        let attributes = self.session.attributes(folder).await?;
        Ok(self.inodes.remember(attributes, sharing, asked_at).learn(attributes, asked_at))
    }

    pub async fn remove(self: &Arc<Self>, attempt: AttemptId) -> Result<()> {
        let name = scratch_name(attempt);
        let Some((folder, sharing)) = self.folders.lock().remove(name.as_bytes()) else { return Ok(()) };
        for inode in self.inodes.unsettled().iter().filter(|inode| inode.sharing == sharing) {
            inode.state.lock().abandon();
        }
        self.kernel_cache.drop_top_name(sharing, name);
        let removed = self.session.remove_scratch(attempt, folder).await;
        if self.sealed.lock().contains(&attempt) {
            tokio::spawn(self.clone().unseal_once_forgotten(attempt));
        }
        removed
    }
}
