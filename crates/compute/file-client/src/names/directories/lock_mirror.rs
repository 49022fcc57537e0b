//! Copies jobs' locks on folders into a login machine's kernel.
//!
//! FUSE passes on no `flock` of a folder, so a login machine's kernel grants those by itself. A job's lock therefore counts
//! only once the login mounts have taken the same lock in their own kernels, through a descriptor of their own: a *proxy*.
//!
//! Only a program that has the folder open can lock it. So a mount is asked, and holds a proxy, only while one has. It looks for a
//! job's lock before it lets a program open a folder.
//!
//! A job that is refused holds nothing while it waits. The mount stands in line for it, among the kernel's own waiters, and keeps
//! that *turn* until the job's next try.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::fs::FlockOperation;
use rustix::io::Errno;
use sk_protocol::storage::{FileError, FolderWait, InodeId, LockMode};
use sk_storage_client::{FolderWatch, Session};
use tokio::sync::{mpsc, oneshot};

use crate::Result;
use crate::kernel_cache::KernelCache;
use crate::kernel_cache::prober::HeldFolder;

/// Nobody tells us of a lock that ends with its node, so we look this often while we hold a proxy.
const REVIEW_PERIOD: Duration = Duration::from_millis(500);
/// A waiting job tries again every second. One that has not for this long has ended, or waits for another job.
const TURN_LIFETIME: Duration = Duration::from_secs(5);

/// Asks for a folder's proxy to be brought up to date. It is told whether the kernel agrees with the jobs' lock.
type Order = (FolderWait, oneshot::Sender<Result<bool>>);

pub struct LockMirror {
    session: Session,
    kernel_cache: Arc<KernelCache>,
    folders: Mutex<Folders>,
}

#[derive(Default)]
struct Folders {
    /// How many handles programs have.
    open: HashMap<InodeId, usize>,
    /// Those for which we may have a proxy or a turn. Each has a task, which owns both.
    followed: HashMap<InodeId, mpsc::UnboundedSender<Order>>,
}

/// A program has the folder open until this is dropped.
pub struct FolderInUse {
    mirror: Arc<LockMirror>,
    folder: InodeId,
    _watch: FolderWatch,
}

struct Turn {
    descriptor: HeldFolder,
    /// Absent once the kernel has granted the lock. That wait cannot be called off.
    granted: Option<oneshot::Receiver<()>>,
    wanted_until: Instant,
    /// The job's next try must reach us, even if no program has the folder open by then.
    _watch: FolderWatch,
}

#[derive(Default)]
struct Descriptors {
    proxy: Option<HeldFolder>,
    turn: Option<Turn>,
}

async fn unlock(descriptor: Option<HeldFolder>) {
    if let Some(descriptor) = descriptor {
        // Closing would unlock it too, but only after we have answered.
        _ = descriptor.flock(FlockOperation::Unlock).await;
    }
}

impl Descriptors {
    /// Never returns unless we stand in line.
    async fn await_turn(&mut self) {
        match &mut self.turn {
            Some(Turn { granted: granted @ Some(_), .. }) => {
                _ = granted.as_mut().expect("it has been matched").await;
                *granted = None;
            }
            _ => std::future::pending().await,
        }
    }

    fn take_turn_if_granted(&mut self) -> Option<HeldFolder> {
        let turn = self.turn.take_if(|turn| turn.granted.is_none() || turn.descriptor.has_lock());
        turn.map(|turn| turn.descriptor)
    }

    fn want_turn_until(&mut self, time: Instant) {
        self.turn.iter_mut().for_each(|turn| turn.wanted_until = time);
    }
}

impl LockMirror {
    pub fn new(session: Session, kernel_cache: Arc<KernelCache>) -> Self {
        Self { session, kernel_cache, folders: Mutex::default() }
    }

    /// Returns once the kernel has the folder's present lock, if it needs that. Gives false if a program here is in the way.
    pub async fn update(self: &Arc<Self>, folder: InodeId, wait: FolderWait) -> Result<bool> {
        let (tell, outcome) = oneshot::channel();
        {
            let Folders { open, followed } = &mut *self.folders.lock();
            if !open.contains_key(&folder) && !followed.contains_key(&folder) {
                return Ok(true);
            }
            let task = followed.entry(folder).or_insert_with(|| {
                // Each order has a waiting request, and the task takes all of them at once.
                let (sender, orders) = mpsc::unbounded_channel();
                tokio::spawn(self.clone().follow(folder, orders));
                sender
            });
            _ = task.send((wait, tell));
        }
        outcome.await.unwrap_or(Err(FileError::SessionEnded))
    }

    /// Call it before a program gets a handle for the folder.
    pub async fn before_open(self: &Arc<Self>, folder: InodeId) -> Result<FolderInUse> {
        *self.folders.lock().open.entry(folder).or_default() += 1;
        let in_use = FolderInUse { mirror: self.clone(), folder, _watch: self.session.watch_folder(folder) };
        if self.session.folder_lock(folder).await? != LockMode::Unlocked {
            // If another program here has the lock, the job that wants it will be refused.
            self.update(folder, FolderWait::None).await?;
        }
        Ok(in_use)
    }

    /// For as long as it has a descriptor or an order.
    async fn follow(self: Arc<Self>, folder: InodeId, mut orders: mpsc::UnboundedReceiver<Order>) {
        let mut held = Descriptors::default();
        loop {
            let mut waiting = Vec::new();
            tokio::select! {
                _ = orders.recv_many(&mut waiting, usize::MAX) => {}
                () = held.await_turn() => {}
                () = tokio::time::sleep(REVIEW_PERIOD) => {}
            }
            let wait = waiting.iter().map(|order| order.0).rfind(|&wait| wait != FolderWait::None);
            match wait {
                Some(FolderWait::Waits) => held.want_turn_until(Instant::now() + TURN_LIFETIME),
                Some(_) => held.want_turn_until(Instant::now()),
                None => {}
            }
            if held.turn.as_ref().is_some_and(|turn| turn.wanted_until <= Instant::now()) {
                unlock(held.take_turn_if_granted()).await;
            }
            if !waiting.is_empty() || held.proxy.is_some() {
                let outcome = self.copy(folder, wait == Some(FolderWait::Waits), &mut held).await;
                waiting.into_iter().for_each(|(_, tell)| _ = tell.send(outcome));
                if outcome == Err(FileError::SessionEnded) {
                    held = Descriptors::default();
                }
            }
            let mut folders = self.folders.lock();
            if orders.is_empty() && held.proxy.is_none() && held.turn.is_none() {
                folders.followed.remove(&folder);
                return;
            }
        }
    }

    /// Gives false if a program here is in the way.
    async fn copy(&self, folder: InodeId, job_waits: bool, held: &mut Descriptors) -> Result<bool> {
        let (at_once, in_turn) = match self.session.folder_lock(folder).await? {
            LockMode::Shared => (FlockOperation::NonBlockingLockShared, FlockOperation::LockShared),
            LockMode::Exclusive => (FlockOperation::NonBlockingLockExclusive, FlockOperation::LockExclusive),
            LockMode::Unlocked => {
                unlock(held.proxy.take()).await;
                return Ok(true);
            }
        };
        let is_open = self.folders.lock().open.contains_key(&folder);
        let has_lock = if is_open {
            self.take_proxy(folder, at_once, held).await?
        } else {
            unlock(held.proxy.take()).await;
            true
        };
        if job_waits && has_lock {
            held.want_turn_until(Instant::now());
            unlock(held.take_turn_if_granted()).await;
        } else if job_waits && held.turn.is_none() {
            let descriptor = self.kernel_cache.prober().hold_folder(folder);
            let (granted, wanted_until) =
                (Some(descriptor.await_flock(in_turn)), Instant::now() + TURN_LIFETIME);
            held.turn =
                Some(Turn { descriptor, granted, wanted_until, _watch: self.session.watch_folder(folder) });
        }
        Ok(has_lock)
    }

    async fn take_proxy(
        &self,
        folder: InodeId,
        operation: FlockOperation,
        held: &mut Descriptors,
    ) -> Result<bool> {
        loop {
            let proxy = held.proxy.get_or_insert_with(|| self.kernel_cache.prober().hold_folder(folder));
            let outcome =
                proxy.flock(operation).await.map(|()| true).or_else(|error| Self::judge(folder, &error));
            // It may be our own turn that is in the way.
            match outcome.is_ok_and(|has_lock| !has_lock).then(|| held.take_turn_if_granted()).flatten() {
                Some(turn) => held.proxy = Some(turn),
                None => return outcome,
            }
        }
    }

    fn judge(folder: InodeId, error: &io::Error) -> Result<bool> {
        match Errno::from_io_error(error) {
            // The folder has been removed, so it guards nothing.
            Some(Errno::STALE | Errno::NOENT) => Ok(true),
            Some(Errno::WOULDBLOCK) => Ok(false),
            _ => {
                tracing::warn!(%error, folder = folder.0, "cannot copy a job's lock on a folder, so it is refused");
                Err(FileError::Locked)
            }
        }
    }
}

impl Drop for FolderInUse {
    fn drop(&mut self) {
        let (folder, Folders { open, followed }) = (&self.folder, &mut *self.mirror.folders.lock());
        let count = open.get_mut(folder).expect("it was counted");
        *count -= 1;
        if *count == 0 {
            open.remove(folder);
            // A proxy would keep the mount busy.
            followed.get(folder).inspect(|task| _ = task.send((FolderWait::None, oneshot::channel().0)));
        }
    }
}
