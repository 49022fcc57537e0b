//! Files that are mapped for writing while other nodes change them.
//!
//! A store is found by comparing its page with a twin, so one that puts back the bytes of an outdated page would be
//! missed. Hence a node that maps a file keeps its pages current, and writers [wait until it has](crate::commit::announcements).

use std::sync::Arc;
use std::time::{Duration, Instant};

use sk_protocol::storage::{DataVersion, FileError, LockMode};
use sk_storage_client::Session;
use tokio::sync::watch;

use crate::Result;
use crate::coherence::pace::Paces;
use crate::coherence::revalidator::Revalidator;
use crate::commit::Committer;
use crate::commit::announcements::{NEXT_TURN, SAVED, demand_for_stores, lock_on};
use crate::inode::handles::OpenFile;
use crate::inode::{Inode, MappingClaim};
use crate::kernel_cache::KernelCache;

/// A node gives a file up a moment after its last close.
pub const HANDOVER_TIME: Duration = Duration::from_secs(3);

pub struct Mappings {
    session: Session,
    kernel_cache: Arc<KernelCache>,
    committer: Arc<Committer>,
    revalidator: Arc<Revalidator>,
    paces: Paces,
}

impl Mappings {
    pub fn new(session: Session, revalidator: Arc<Revalidator>) -> Self {
        let (kernel_cache, committer) = (revalidator.kernel_cache.clone(), revalidator.committer.clone());
        Self { session, kernel_cache, committer, revalidator, paces: Default::default() }
    }

    /// A program is about to map the file by a handle that can write. Fails with `Mapped` if that could not work.
    pub async fn claim(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        wanted: MappingClaim,
        patience: Duration,
    ) -> Result<()> {
        self.register(inode, wanted, patience).await?;
        self.begin_store_checks(inode).await;
        Ok(())
    }

    async fn begin_store_checks(&self, inode: &Arc<Inode>) {
        // Not with the claim locked: this can wait for an `fsync`, and that for a node that waits for us.
        self.revalidator.revalidate(inode).await;
        inode.state.lock().begin_store_checks();
        self.revalidator.revalidate(inode).await;
    }

    /// Tells the other nodes, and leaves the kernel's copy as it is.
    pub async fn register(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        wanted: MappingClaim,
        patience: Duration,
    ) -> Result<()> {
        let mut claim = inode.mapping_claim.lock().await;
        if wanted <= *claim || !inode.state.lock().handles.may_be_mapped() {
            return Ok(());
        }
        match wanted {
            MappingClaim::Alone => {
                self.committer.take_lock(inode, lock_on(0..=0, LockMode::Exclusive), patience).await?
            }
            _ => {
                self.committer
                    .take_lock(inode, lock_on(0..=NEXT_TURN - 1, LockMode::Shared), patience)
                    .await?
            }
        }
        if std::mem::replace(&mut *claim, wanted) == MappingClaim::None {
            tokio::spawn(self.clone().follow(inode.clone()));
            if wanted == MappingClaim::Alone {
                self.committer
                    .take_lock(inode, lock_on(1..=NEXT_TURN - 1, LockMode::Shared), patience)
                    .await?;
            }
        }
        Ok(())
    }

    /// For a login machine, where nobody tells us of mappings. So any handle that could back one counts.
    pub async fn claim_for(self: &Arc<Self>, file: &OpenFile) -> Result<()> {
        if !file.is_mappable() {
            return Ok(());
        }
        self.register(&file.inode, MappingClaim::WithOthers, HANDOVER_TIME).await?;
        self.begin_store_checks(&file.inode).await;
        Ok(())
    }

    /// Whether another node has the file to itself.
    pub async fn is_claimed_elsewhere(&self, inode: &Inode) -> Result<bool> {
        self.committer.is_in_conflict(inode, lock_on(0..=0, LockMode::Shared)).await
    }

    /// Until no handle is left that could back a mapping.
    async fn follow(self: Arc<Self>, inode: Arc<Inode>) {
        let (freed, pace) = (watch::Sender::new(DataVersion::default()), self.paces.of(&inode));
        tokio::spawn(self.clone().follow_with_stores(inode.clone(), freed.subscribe()));
        loop {
            pace.await_turn_if(|| inode.state.lock().handles.may_be_mapped()).await;
            if let Ok(mut claim) = inode.mapping_claim.try_lock()
                && inode.state.lock().end_store_checks()
            {
                *claim = MappingClaim::None;
                // It fails only if the file or the session is gone, and the lock with it.
                _ = self.committer.set_lock(&inode, lock_on(0..=u64::MAX, LockMode::Unlocked)).await;
                return;
            }
            let before = *freed.borrow();
            match self.catch_up(&inode, before).await {
                Ok(version) => _ = freed.send_if_modified(|it| std::mem::replace(it, version) != version),
                Err(FileError::SessionEnded) => return,
                Err(error) => tracing::debug!(%error, "cannot follow a mapped file, and will try again"),
            }
        }
    }

    async fn catch_up(&self, inode: &Arc<Inode>, freed: DataVersion) -> Result<DataVersion> {
        // The last unlock's answer may have told of a newer one, whose writer is waiting.
        let mut version = inode.state.lock().attributes().version;
        if version <= freed {
            let asked_at = Instant::now();
            version = inode.learn(self.session.attributes(inode.id).await?, asked_at).version;
        }
        if version > freed {
            inode.outwait_own_commits().await;
            self.revalidator.refresh_pages_and_size(inode).await;
            self.committer.free_versions(inode, 1..=version.0).await?;
        } else if inode.state.lock().cached_version().is_none() {
            // Mapped pages are used with no request, so nothing else would replace those that are in doubt.
            self.revalidator.refresh_pages(inode).await;
        }
        Ok(version)
    }

    /// Frees the second set. It has a task of its own, since a patch may be queued behind an append that waits for a writer.
    async fn follow_with_stores(self: Arc<Self>, inode: Arc<Inode>, mut shown: watch::Receiver<DataVersion>) {
        while shown.changed().await.is_ok() {
            let version = *shown.borrow_and_update();
            // These fail only if the file or the session is gone, and the lock with it.
            if self.save_stores(&inode).await.is_ok() {
                _ = self.committer.free_versions(&inode, SAVED..=SAVED + version.0).await;
            }
        }
    }

    /// Returns once the stores so far are committed or lost, unless nobody can be waiting for that.
    async fn save_stores(&self, inode: &Arc<Inode>) -> Result<()> {
        let is_demanded = || self.committer.is_in_conflict(inode, demand_for_stores(LockMode::Exclusive));
        // A login machine keeps the dirty pages that another machine's change has left alone.
        if self.kernel_cache.may_have_pinned_pages(inode) && is_demanded().await? {
            self.kernel_cache.write_back(inode).await;
        }
        if inode.state.lock().pending.has_patches() && is_demanded().await? {
            self.committer.commit_all(inode).await;
        }
        Ok(())
    }
}
