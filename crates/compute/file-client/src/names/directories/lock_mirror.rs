//! Copies jobs' locks on folders into a login machine's kernel.
//!
//! FUSE passes on no `flock` of a folder, so a login machine's kernel grants those by itself. A job's lock therefore counts
//! only once every login mount has taken the same lock in its own kernel, through a descriptor of its own: a *proxy*.
//!
//! Only a program that has the folder open can lock it. So a mount holds a proxy only while one has, and takes it before
//! it lets a program open a locked folder.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::fs::FlockOperation;
use rustix::io::Errno;
use sk_protocol::storage::{FileError, InodeId, LockMode};
use sk_storage_client::Session;
use tokio::sync::{OnceCell, mpsc, oneshot};

use crate::Result;
use crate::kernel_cache::KernelCache;
use crate::kernel_cache::prober::HeldFolder;

/// Nobody tells us of a lock that ends with its node, so we look this often while we hold a proxy.
const PROXY_REVIEW: Duration = Duration::from_millis(500);
/// Without a proxy, a lock that has ended costs only memory.
const IDLE_REVIEW: Duration = Duration::from_secs(60);

/// Asks for a folder's proxy to be brought up to date, and is told the outcome.
type Order = oneshot::Sender<Result<()>>;

pub struct LockMirror {
    session: Session,
    kernel_cache: Arc<KernelCache>,
    /// Set once `locked` has the folders that were locked before this session began.
    has_listed: OnceCell<()>,
    folders: Mutex<Folders>,
}

#[derive(Default)]
struct Folders {
    /// How many handles programs have.
    open: HashMap<InodeId, usize>,
    /// Those that a job may have locked. Each has a task, which owns its proxy.
    locked: HashMap<InodeId, mpsc::UnboundedSender<Order>>,
}

/// A program has the folder open until this is dropped.
pub struct FolderInUse(Arc<LockMirror>, InodeId);

impl LockMirror {
    pub fn new(session: Session, kernel_cache: Arc<KernelCache>) -> Self {
        Self { session, kernel_cache, has_listed: OnceCell::new(), folders: Mutex::default() }
    }

    /// Returns once the kernel has the folder's present lock, if it needs that. Gives `Locked` if a program here is in the way.
    pub async fn update(self: &Arc<Self>, folder: InodeId) -> Result<()> {
        let (order, outcome) = oneshot::channel();
        _ = self.task_of(&mut self.folders.lock(), folder).send(order);
        outcome.await.unwrap_or(Err(FileError::SessionEnded))
    }

    /// Call it before a program gets a handle for the folder.
    pub async fn before_open(self: &Arc<Self>, folder: InodeId) -> Result<FolderInUse> {
        self.has_listed.get_or_try_init(|| self.list_locked()).await?;
        let (in_use, is_locked) = {
            let mut folders = self.folders.lock();
            *folders.open.entry(folder).or_default() += 1;
            (FolderInUse(self.clone(), folder), folders.locked.contains_key(&folder))
        };
        match if is_locked { self.update(folder).await } else { Ok(()) } {
            // Another program here has the lock, so the job that wants it will be refused.
            Ok(()) | Err(FileError::Locked) => Ok(in_use),
            Err(error) => Err(error),
        }
    }

    async fn list_locked(self: &Arc<Self>) -> Result<()> {
        for (folder, _) in self.session.locked_folders(InodeId(0)..=InodeId(u64::MAX)).await? {
            self.task_of(&mut self.folders.lock(), folder);
        }
        Ok(())
    }

    fn task_of<'a>(
        self: &Arc<Self>,
        folders: &'a mut Folders,
        folder: InodeId,
    ) -> &'a mpsc::UnboundedSender<Order> {
        folders.locked.entry(folder).or_insert_with(|| {
            // Each order has a waiting request, and the task takes all of them at once.
            let (sender, orders) = mpsc::unbounded_channel();
            tokio::spawn(self.clone().follow(folder, orders));
            sender
        })
    }

    /// Until the folder is unlocked, or the session has ended.
    async fn follow(self: Arc<Self>, folder: InodeId, mut orders: mpsc::UnboundedReceiver<Order>) {
        let mut proxy = None;
        loop {
            let (mut waiting, review) =
                (Vec::new(), if proxy.is_some() { PROXY_REVIEW } else { IDLE_REVIEW });
            // After a timeout we look although nobody has asked.
            _ = tokio::time::timeout(review, orders.recv_many(&mut waiting, usize::MAX)).await;
            let found = self.session.locked_folders(folder..=folder).await;
            let mode = found.map(|found| found.first().map_or(LockMode::Unlocked, |&(_, mode)| mode));
            let outcome = match mode {
                Ok(mode) => self.copy(folder, mode, &mut proxy).await,
                Err(error) => Err(error),
            };
            waiting.into_iter().for_each(|order| _ = order.send(outcome));
            let mut folders = self.folders.lock();
            if orders.is_empty() && matches!(mode, Ok(LockMode::Unlocked) | Err(FileError::SessionEnded)) {
                folders.locked.remove(&folder);
                return;
            }
        }
    }

    async fn copy(&self, folder: InodeId, mode: LockMode, proxy: &mut Option<HeldFolder>) -> Result<()> {
        let is_open = self.folders.lock().open.contains_key(&folder);
        let operation = match mode {
            LockMode::Shared if is_open => FlockOperation::NonBlockingLockShared,
            LockMode::Exclusive if is_open => FlockOperation::NonBlockingLockExclusive,
            _ => {
                if let Some(proxy) = proxy.take() {
                    // Closing would unlock it too, but only after we have answered.
                    _ = proxy.flock(FlockOperation::Unlock).await;
                }
                return Ok(());
            }
        };
        let held = proxy.get_or_insert_with(|| self.kernel_cache.prober().hold_folder(folder));
        held.flock(operation).await.or_else(|error| Self::judge(folder, &error))
    }

    fn judge(folder: InodeId, error: &io::Error) -> Result<()> {
        match Errno::from_io_error(error) {
            // The folder has been removed, so it guards nothing.
            Some(Errno::STALE | Errno::NOENT) => return Ok(()),
            Some(Errno::WOULDBLOCK) => {}
            _ => {
                tracing::warn!(%error, folder = folder.0, "cannot copy a job's lock on a folder, so it is refused")
            }
        }
        Err(FileError::Locked)
    }
}

impl Drop for FolderInUse {
    fn drop(&mut self) {
        let (folder, Folders { open, locked }) = (&self.1, &mut *self.0.folders.lock());
        let count = open.get_mut(folder).expect("it was counted");
        *count -= 1;
        if *count == 0 {
            open.remove(folder);
            // A proxy would keep the mount busy.
            locked.get(folder).inspect(|task| _ = task.send(oneshot::channel().0));
        }
    }
}
