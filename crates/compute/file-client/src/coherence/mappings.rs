//! Files that are mapped for writing while other nodes change them.
//!
//! A store is found by comparing its page with a twin, so one that puts back the bytes of an outdated page would be
//! missed. Hence a node that maps a file keeps its pages current, and a writer's `fsync` or `close` waits until it has.
//!
//! They meet in the file's locks of [`LockFamily::Mapping`]. The mapper has a shared lock on every version number that
//! its pages may lack, and a writer waits until its version is free. Number 0 stands for the mapping itself.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use sk_protocol::storage::{Change, DataVersion, FileError, Lock, LockFamily, LockMode};
use sk_storage_client::Session;

use crate::Result;
use crate::coherence::pace::Paces;
use crate::coherence::revalidator::Revalidator;
use crate::inode::handles::OpenFile;
use crate::inode::{Inode, MappingClaim};

/// A node gives a file up a moment after its last close.
pub const HANDOVER_TIME: Duration = Duration::from_secs(3);

pub struct Mappings {
    session: Session,
    revalidator: Arc<Revalidator>,
    paces: Paces,
}

fn lock_on(versions: RangeInclusive<u64>, mode: LockMode) -> Lock {
    Lock {
        family: LockFamily::Mapping,
        owner: 0,
        pid: 0,
        mode,
        first: *versions.start(),
        last: *versions.end(),
    }
}

impl Mappings {
    pub fn new(session: Session, revalidator: Arc<Revalidator>) -> Self {
        Self { session, revalidator, paces: Default::default() }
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
            MappingClaim::Alone => self.take(inode, lock_on(0..=0, LockMode::Exclusive), patience).await?,
            _ => self.take(inode, lock_on(0..=u64::MAX, LockMode::Shared), patience).await?,
        }
        if std::mem::replace(&mut *claim, wanted) == MappingClaim::None {
            tokio::spawn(self.clone().follow(inode.clone()));
            if wanted == MappingClaim::Alone {
                self.take(inode, lock_on(1..=u64::MAX, LockMode::Shared), patience).await?;
            }
        }
        Ok(())
    }

    /// For a login machine, where nobody tells us of mappings. So any handle that could back one counts.
    pub async fn claim_for(self: &Arc<Self>, file: &OpenFile) -> Result<()> {
        if !file.is_mappable() {
            return Ok(());
        }
        if !self.note_claim(&file.inode) {
            self.register(&file.inode, MappingClaim::WithOthers, HANDOVER_TIME).await?;
        }
        self.begin_store_checks(&file.inode).await;
        Ok(())
    }

    /// Says whether a delegation keeps other nodes away until [`Mappings::store_noted_claim`] has returned.
    fn note_claim(&self, inode: &Inode) -> bool {
        // With the state locked, so that the end of the delegation finds the note.
        let mut state = inode.state.lock();
        let is_covered = self.session.begin_local_locks(inode.id);
        if is_covered {
            state.mapping.note_claim();
        }
        is_covered
    }

    /// Call it before the file's lease is given back.
    pub async fn store_noted_claim(self: &Arc<Self>, inode: &Arc<Inode>) {
        if inode.state.lock().mapping.has_noted_claim() {
            // No other node has a claim, so it fails only if the file or the session is gone.
            _ = self.register(inode, MappingClaim::WithOthers, Duration::ZERO).await;
        }
    }

    /// Whether another node has the file to itself.
    pub async fn is_claimed_elsewhere(&self, inode: &Inode) -> Result<bool> {
        let lock = lock_on(0..=0, LockMode::Shared);
        Ok(!self.session.is_delegated(inode.id) && self.session.test_lock(inode.id, lock).await?.is_some())
    }

    async fn take(&self, inode: &Inode, lock: Lock, patience: Duration) -> Result<()> {
        let began = Instant::now();
        loop {
            match self.set(inode, lock).await {
                Err(FileError::Locked) if began.elapsed() >= patience => return Err(FileError::Mapped),
                Err(FileError::Locked) => self.session.await_lock(inode.id, lock, Duration::ZERO).await?,
                outcome => return outcome,
            }
        }
    }

    async fn set(&self, inode: &Inode, lock: Lock) -> Result<()> {
        let asked_at = Instant::now();
        inode.learn(
            self.session.change(Change::SetLock { inode: inode.id, lock }).await?.attributes,
            asked_at,
        );
        Ok(())
    }

    /// Until no handle is left that could back a mapping.
    async fn follow(self: Arc<Self>, inode: Arc<Inode>) {
        let (mut freed, pace) = (DataVersion::default(), self.paces.of(&inode));
        loop {
            pace.await_turn_if(|| inode.state.lock().handles.may_be_mapped()).await;
            if let Ok(mut claim) = inode.mapping_claim.try_lock()
                && inode.state.lock().end_store_checks()
            {
                *claim = MappingClaim::None;
                // It fails only if the file or the session is gone, and the lock with it.
                _ = self.set(&inode, lock_on(0..=u64::MAX, LockMode::Unlocked)).await;
                return;
            }
            match self.catch_up(&inode, freed).await {
                Ok(version) => freed = version,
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
            self.revalidator.refresh_pages(inode).await;
            // A claim may have yet to lock these.
            let _claim = inode.mapping_claim.lock().await;
            self.set(inode, lock_on(1..=version.0, LockMode::Unlocked)).await?;
        } else if inode.state.lock().cached_version().is_none() {
            // Mapped pages are used with no request, so nothing else would replace those that are in doubt.
            self.revalidator.refresh_pages(inode).await;
        }
        Ok(version)
    }

    /// Returns once no other node has a mapped page that lacks what we have committed.
    pub async fn announce(&self, inode: &Inode) -> Result<()> {
        let Some(version) = inode.state.lock().unannounced_version().filter(|_| inode.is_shared()) else {
            return Ok(());
        };
        let lock = lock_on(version.0..=version.0, LockMode::Exclusive);
        // No file is delegated while another node maps it.
        while !self.session.is_delegated(inode.id) && self.session.test_lock(inode.id, lock).await?.is_some()
        {
            self.session.await_lock(inode.id, lock, Duration::ZERO).await?;
        }
        inode.state.lock().mapping.note_announced(version);
        Ok(())
    }
}
