//! The locks that a job holds on the rack's files, and how they go with it when it moves.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use sk_protocol::ids::AttemptId;
use sk_protocol::storage::{CheckpointChange, InodeId, Lock, SessionHolder};

use crate::{JobFiles, Result};

impl JobFiles {
    /// The time during which it has waited for at least one lock that another had.
    pub fn waited_for_locks(&self) -> Duration {
        self.record().lock_waits.waited()
    }

    /// Returns once it has waited so long for one lock, with the file, and the holder and its lock if those can be found.
    pub async fn long_lock_wait(&self, time: Duration) -> (InodeId, Option<(SessionHolder, Lock)>) {
        let (inode, lock) = self.record().lock_waits.one_as_long_as(time).await;
        (inode, self.client().session.lock_holder(inode, lock).await.ok().flatten())
    }

    /// Whether a lock that this node has taken is this job's.
    pub fn has_taken(&self, inode: InodeId, lock: &Lock) -> bool {
        self.client().files.all().iter().filter(|file| file.inode.id == inode).any(|file| {
            file.job().is_some_and(|job| Arc::ptr_eq(&job, self.record()))
                && file
                    .inode
                    .state
                    .lock()
                    .lock_owners
                    .iter()
                    .any(|held| held.handle == file.id && held.owns(lock))
        })
    }

    /// For a frozen job. Fails if its supervisor has not asked for all of them, since the job would then lose one.
    pub(super) async fn described_locks(&self) -> anyhow::Result<Vec<(InodeId, Lock)>> {
        let mut all = Vec::new();
        for file in self.client().files.all() {
            if file.job().is_some_and(|job| Arc::ptr_eq(&job, self.record())) {
                let locks = self.client().locks.taken_through(&file).await?;
                let is_described = file.are_locks_described.swap(false, Ordering::Relaxed);
                anyhow::ensure!(
                    locks.is_empty() || is_described,
                    "it holds a lock on one of the rack's files that cannot move"
                );
                all.extend(locks.into_iter().map(|lock| (file.inode.id, lock)));
            }
        }
        Ok(all)
    }

    /// Lets the frozen job's next stay take its locks too. Afterwards, even after a failure, call [`Self::settle_locks`].
    pub async fn offer_locks(&self, stay: AttemptId) -> anyhow::Result<()> {
        let (session, locks) = (&self.client().session, self.described_locks().await?);
        if !locks.is_empty() {
            *self.record().shared_locks.lock() = Some(stay);
            session.change_checkpoint(CheckpointChange::OfferLocks { stay, locks }).await?;
        }
        Ok(())
    }

    /// Until [`Self::settle_locks`], the job can take only the locks that were offered for this stay.
    pub fn expect_locks(&self, stay: AttemptId) {
        *self.record().rehearsed_stay.lock() = Some(stay);
    }

    /// Both nodes call it once the manager has decided, and before the job runs. It fails only if this node is fenced.
    pub async fn settle_locks(&self, has_moved: bool) -> Result<()> {
        *self.record().rehearsed_stay.lock() = None;
        let Some(stay) = self.record().shared_locks.lock().take() else { return Ok(()) };
        self.client().session.change_checkpoint(CheckpointChange::SettleLocks { stay, has_moved }).await
    }
}
