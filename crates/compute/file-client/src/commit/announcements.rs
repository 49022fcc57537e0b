//! The one way by which a change of a file's bytes or size reaches other nodes' [mappings](crate::coherence::mappings).
//!
//! Writers and mappers meet in the file's locks of [`LockFamily::Mapping`]. The mapper has a shared lock on every version number that
//! its pages may lack, and a writer waits until its version is free. Number 0 stands for the mapping itself.
//!
//! A truncation or a hole leaves no bytes by which a late patch could see that it is too old. So these wait for a second set of
//! numbers, from [`SAVED`] on. A mapper frees a version there once it has also saved the stores that it had made until then.
//!
//! A mapper that is truncating the file [out of turn](Resize::OutOfTurn) frees those with its stores unsaved, and says so by a
//! lock on [`UNSAVED`]. A hole waits for that lock too.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::future::join_all;
use sk_protocol::storage::{Change, FileError, Lock, LockFamily, LockMode};

use super::Committer;
use crate::Result;
use crate::inode::{Inode, MappingClaim, Resizing};
use crate::kernel_cache::repeat_during;

/// The number in the second set that stands for version 0.
pub const SAVED: u64 = 1 << 63;
/// No claim to map a file covers these two. They are the [turn to truncate](crate::coherence::truncations::turns), and
/// the lock that those share who wait for it.
pub const TURN: u64 = u64::MAX;
pub const NEXT_TURN: u64 = TURN - 1;
/// Every mapper frees this number as soon as it follows the file, so other owners' locks on it can mean something else.
const UNSAVED: u64 = 1;
/// After waiting this long for those locks, a hole is refused.
const UNSAVED_TIMEOUT: Duration = Duration::from_secs(10);
const GIVING_WAY_PERIOD: Duration = Duration::from_millis(40);

/// A call that changes a file's size, by what its node's own mapping can do meanwhile.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Resize {
    /// During a truncation the kernel writes no page back. Others wait for its end, since it waits for no other truncation.
    InTurn,
    /// A truncation that does not have the turn to itself. Others must not wait for it, or two could wait for each other.
    OutOfTurn,
    /// A `fallocate`. The mapping follows the file, but the kernel takes no smaller size.
    Extension,
}

pub fn lock_on(versions: RangeInclusive<u64>, mode: LockMode) -> Lock {
    Lock {
        family: LockFamily::Mapping,
        owner: 0,
        pid: 0,
        mode,
        first: *versions.start(),
        last: *versions.end(),
    }
}

/// A node that waits for the second set holds this lock. Mappers then commit their stores without the usual delay.
pub fn demand_for_stores(mode: LockMode) -> Lock {
    Lock { owner: 1, ..lock_on(SAVED..=SAVED, mode) }
}

/// Each has an owner of its own, since it outlasts its truncation and may meet the next one's.
fn new_lock_on_unsaved() -> Lock {
    static NEXT_OWNER: AtomicU64 = AtomicU64::new(2);
    Lock { owner: NEXT_OWNER.fetch_add(1, Ordering::Relaxed), ..lock_on(UNSAVED..=UNSAVED, LockMode::Shared) }
}

impl Committer {
    /// Returns once no other node has a mapped page that lacks what we have committed.
    pub async fn announce(&self, inode: &Inode) -> Result<()> {
        let Some(version) = inode.state.lock().unannounced_version().filter(|_| inode.is_shared()) else {
            return Ok(());
        };
        self.await_free(inode, lock_on(version.0..=version.0, LockMode::Exclusive)).await?;
        inode.state.lock().mapping.note_announced(version);
        Ok(())
    }

    /// Commits this machine's writes to these files, and announces them.
    pub async fn publish(self: &Arc<Self>, inodes: &[Arc<Inode>]) -> Result<()> {
        let publish = async |inode| {
            self.commit_all(inode).await;
            if !inode.state.lock().mapping.has_unannounced_commit() {
                return Ok(());
            }
            match self.announce(inode).await {
                Err(FileError::InodeGone) => Ok(()),
                outcome => outcome,
            }
        };
        join_all(inodes.iter().map(publish)).await.into_iter().collect()
    }

    /// Does the `work` of a call that changes the size, and keeps other nodes' calls from waiting for it in a circle.
    pub async fn resize<T>(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        kind: Resize,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        if !inode.is_shared() {
            return work.await;
        }
        let _resizing = Resizing::begin(inode);
        *inode.is_extending.lock().await = kind == Resize::Extension;
        if kind == Resize::Extension && inode.state.lock().mapping.is_claimed() {
            // The kernel lacks even this call's own size until it has the answer.
            inode.state.lock().kernel_copy.forget();
        }
        let unsaved = OnceLock::new();
        let outcome =
            repeat_during(Box::pin(work), GIVING_WAY_PERIOD, || self.give_way(inode, kind, &unsaved)).await;
        if let Some(lock) = unsaved.into_inner() {
            self.runtime.spawn(self.clone().save_stores_and_unlock(inode.clone(), lock));
        }
        *inode.is_extending.lock().await = false;
        outcome
    }

    /// The write-back begins once the kernel has the truncation's answer.
    async fn save_stores_and_unlock(self: Arc<Self>, inode: Arc<Inode>, lock: Lock) {
        self.kernel_cache.write_back(&inode).await;
        self.commit_all(&inode).await;
        // It fails only if the file or the session is gone, and the lock with it.
        _ = self.set_lock(&inode, Lock { mode: LockMode::Unlocked, ..lock }).await;
    }

    async fn give_way(self: &Arc<Self>, inode: &Arc<Inode>, kind: Resize, unsaved: &OnceLock<Lock>) {
        let version = inode.state.lock().attributes().version;
        match kind {
            Resize::OutOfTurn if unsaved.get().is_none() && inode.state.lock().mapping.is_claimed() => {
                // It fails only if the file or the session is gone.
                _ = self.set_lock(inode, *unsaved.get_or_init(new_lock_on_unsaved)).await;
            }
            Resize::OutOfTurn => {}
            // A read of what another node has cut off waits for our end. So does the drop, but only beyond the file's end.
            Resize::Extension if !inode.state.lock().short_reads().is_empty() => {
                self.kernel_cache.try_to_write_back(inode).await;
                self.commit_all(inode).await;
            }
            Resize::Extension | Resize::InTurn => return,
        }
        // Its answer tells of the next version. It fails only if the file or the session is gone.
        _ = self.free_versions(inode, SAVED..=SAVED + version.0).await;
    }

    /// Returns once other nodes have saved what they had stored to the file before the call. Fails with `Mapped` if they cannot.
    pub async fn collect_others_stores(&self, inode: &Inode) -> Result<()> {
        if !self.is_mapped_elsewhere(inode).await? {
            return Ok(());
        }
        // Mappers look only for a new version, which an empty hole makes.
        let new_version = async {
            let (change, asked_at) =
                (Change::Punch { inode: inode.id, offset: 0, length: 0 }, Instant::now());
            let changed = self.session.change(change).await?;
            inode.state.lock().learn_own_commit(changed.attributes, asked_at);
            Ok(())
        };
        self.with_stores_saved(inode, new_version).await?;
        let saving = self.await_free(inode, lock_on(UNSAVED..=UNSAVED, LockMode::Exclusive));
        tokio::time::timeout(UNSAVED_TIMEOUT, saving).await.map_err(|_| FileError::Mapped)?
    }

    async fn is_mapped_elsewhere(&self, inode: &Inode) -> Result<bool> {
        Ok(inode.is_shared() && self.is_in_conflict(inode, lock_on(0..=0, LockMode::Exclusive)).await?)
    }

    /// Makes a change, and returns once other nodes' mappings have it, and none of their earlier stores can undo it.
    pub async fn with_stores_saved<T>(
        &self,
        inode: &Inode,
        change: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let was_mapped = self.is_mapped_elsewhere(inode).await?;
        if was_mapped {
            self.set_lock(inode, demand_for_stores(LockMode::Shared)).await?;
        }
        let outcome = async {
            let outcome = change.await?;
            let number = SAVED + inode.state.lock().attributes().version.0;
            if was_mapped || self.is_mapped_elsewhere(inode).await? {
                self.await_free(inode, lock_on(number..=number, LockMode::Exclusive)).await?;
            }
            Ok(outcome)
        };
        let outcome = outcome.await;
        if was_mapped {
            self.set_lock(inode, demand_for_stores(LockMode::Unlocked)).await?;
        }
        outcome
    }

    /// Gives up this node's lock on these numbers, if it has one.
    pub async fn free_versions(&self, inode: &Inode, numbers: RangeInclusive<u64>) -> Result<()> {
        // A claim may have yet to lock these.
        let claim = inode.mapping_claim.lock().await;
        if *claim == MappingClaim::None {
            return Ok(());
        }
        self.set_lock(inode, lock_on(numbers, LockMode::Unlocked)).await
    }

    pub async fn is_in_conflict(&self, inode: &Inode, lock: Lock) -> Result<bool> {
        // No file is delegated while another node maps it.
        Ok(!self.session.is_delegated(inode.id) && self.session.test_lock(inode.id, lock).await?.is_some())
    }

    async fn await_free(&self, inode: &Inode, lock: Lock) -> Result<()> {
        while self.is_in_conflict(inode, lock).await? {
            self.session.await_lock(inode.id, lock, Duration::ZERO).await?;
        }
        Ok(())
    }

    /// Fails with `Mapped` if other nodes keep it for longer than `patience`.
    pub async fn take_lock(&self, inode: &Inode, lock: Lock, patience: Duration) -> Result<()> {
        let began = Instant::now();
        loop {
            match self.set_lock(inode, lock).await {
                Err(FileError::Locked) if began.elapsed() >= patience => return Err(FileError::Mapped),
                Err(FileError::Locked) => self.session.await_lock(inode.id, lock, Duration::ZERO).await?,
                outcome => return outcome,
            }
        }
    }

    pub async fn set_lock(&self, inode: &Inode, lock: Lock) -> Result<()> {
        let asked_at = Instant::now();
        inode.learn(
            self.session.change(Change::SetLock { inode: inode.id, lock }).await?.attributes,
            asked_at,
        );
        Ok(())
    }
}
