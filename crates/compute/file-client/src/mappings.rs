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
use crate::inode::{Inode, MappingClaim};
use crate::revalidator::Revalidator;

/// How often a mapped file's version is asked for, and how often any is.
const FILE_PERIOD: Duration = Duration::from_millis(40);
const NODE_PERIOD: Duration = Duration::from_millis(4);
/// A node gives a file up a moment after its last close.
const HANDOVER_TIME: Duration = Duration::from_secs(3);

pub struct Mappings {
    session: Session,
    revalidator: Arc<Revalidator>,
    pace: tokio::sync::Mutex<()>,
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
        Self { session, revalidator, pace: Default::default() }
    }

    /// A program is about to map the file for writing. Fails with `Mapped` if that could not work.
    pub async fn claim(self: &Arc<Self>, inode: &Arc<Inode>) -> Result<()> {
        let mut claim = inode.mapping_claim.lock().await;
        let wanted = {
            let state = inode.state.lock();
            // SQLite's WAL mode and LMDB say so that they are alive. They take the mapping for memory that all their
            // users share, and read other files by what it says, with no lock or `open` that would show those afresh.
            let is_shared_memory = state.lock_owners.iter().any(|held| held.has_shared_one_byte);
            match state.mappable_handles {
                0 => MappingClaim::None,
                _ if is_shared_memory => MappingClaim::Alone,
                _ => MappingClaim::WithOthers,
            }
        };
        if wanted <= *claim {
            return Ok(());
        }
        match wanted {
            MappingClaim::Alone => self.take(inode, lock_on(0..=0, LockMode::Exclusive)).await?,
            _ => self.take(inode, lock_on(0..=u64::MAX, LockMode::Shared)).await?,
        }
        if std::mem::replace(&mut *claim, wanted) == MappingClaim::None {
            tokio::spawn(self.clone().follow(inode.clone()));
            if wanted == MappingClaim::Alone {
                self.take(inode, lock_on(1..=u64::MAX, LockMode::Shared)).await?;
            }
        }
        self.revalidator.revalidate(inode).await;
        Ok(())
    }

    /// For a write-back. Nobody tells us of a mapping on a login machine, or of one that is made writable later.
    pub fn claim_late(self: &Arc<Self>, inode: &Arc<Inode>, runtime: &tokio::runtime::Handle) {
        if inode.mapping_claim.try_lock().is_ok_and(|claim| *claim == MappingClaim::None) {
            let (this, inode) = (self.clone(), inode.clone());
            // The next write-back tries again.
            runtime.spawn(async move { this.claim(&inode).await });
        }
    }

    async fn take(&self, inode: &Inode, lock: Lock) -> Result<()> {
        let began = Instant::now();
        loop {
            match self.set(inode, lock).await {
                Err(FileError::Locked) if began.elapsed() > HANDOVER_TIME => return Err(FileError::Mapped),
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
        let mut freed = DataVersion::default();
        loop {
            tokio::time::sleep(FILE_PERIOD).await;
            let pace = self.pace.lock().await;
            tokio::time::sleep(NODE_PERIOD).await;
            drop(pace);
            if let Ok(mut claim) = inode.mapping_claim.try_lock()
                && inode.state.lock().mappable_handles == 0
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
        let asked_at = Instant::now();
        let version = inode.learn(self.session.attributes(inode.id).await?, asked_at).version;
        if version > freed {
            self.revalidator.drop_outdated_pages(inode).await;
            // A claim may have yet to lock these.
            let _claim = inode.mapping_claim.lock().await;
            self.set(inode, lock_on(1..=version.0, LockMode::Unlocked)).await?;
        }
        Ok(version)
    }

    /// Returns once no other node has a mapped page that lacks what we have committed.
    pub async fn announce(&self, inode: &Inode) -> Result<()> {
        let version = {
            let state = inode.state.lock();
            if !inode.is_shared() || state.announced >= state.attributes.version {
                return Ok(());
            }
            state.attributes.version
        };
        let lock = lock_on(version.0..=version.0, LockMode::Exclusive);
        // No file is delegated while another node maps it.
        while !self.session.is_delegated(inode.id) && self.session.test_lock(inode.id, lock).await?.is_some()
        {
            self.session.await_lock(inode.id, lock, Duration::ZERO).await?;
        }
        let announced = &mut inode.state.lock().announced;
        *announced = version.max(*announced);
        Ok(())
    }
}
