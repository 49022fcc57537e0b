//! Locks across nodes. Taking one revalidates the file, and giving one up first publishes the job's writes to any file.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use parking_lot::Mutex;
use sk_protocol::storage::{
    Change, CheckpointChange, FileError, FolderWait, InodeId, Lock, LockFamily, LockMode,
};
use sk_storage_client::Session;
use tokio::sync::{Notify, Semaphore};

use crate::Result;
use crate::callers::standbys::Standbys;
use crate::coherence::revalidator::Revalidator;
use crate::commit::Committer;
use crate::inode::handles::OpenFile;
use crate::inode::{Inode, Inodes, LockOwner, NotedLocks};
use crate::kernel_cache::KernelCache;

/// A recall waits until the noted locks are stored, one commit each, and a node that misses its deadline loses all its jobs.
const FILES_WITH_NOTED_LOCKS_MAX: usize = 32;
/// Each waiter keeps a request open and then tries again, every second, on the link that all the node's jobs share.
/// More waiters than this take turns.
const WAITS_FOR_A_USER_MAX: usize = 512;
/// Between tries at a folder that a program on a login machine has locked.
const FIRST_FOLDER_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_FOLDER_PAUSE: Duration = Duration::from_secs(1);
/// For how long a call with `LOCK_NB` waits for a login mount that has the folder open.
const DOUBT_TIMEOUT: Duration = Duration::from_secs(3);

pub enum LockOutcome {
    Done,
    Interrupted,
}

pub struct Locks {
    session: Session,
    standbys: Arc<Standbys>,
    inodes: Arc<Inodes>,
    kernel_cache: Arc<KernelCache>,
    committer: Arc<Committer>,
    revalidator: Arc<Revalidator>,
    places_for_notes: Arc<Semaphore>,
    /// By the job's user. All of a login machine's users count as one.
    turns_to_wait: Mutex<HashMap<Option<u32>, Arc<Semaphore>>>,
}

impl Locks {
    pub fn new(
        session: Session,
        standbys: Arc<Standbys>,
        inodes: Arc<Inodes>,
        kernel_cache: Arc<KernelCache>,
        committer: Arc<Committer>,
        revalidator: Arc<Revalidator>,
    ) -> Self {
        Self {
            session,
            standbys,
            inodes,
            kernel_cache,
            committer,
            revalidator,
            places_for_notes: Semaphore::new(FILES_WITH_NOTED_LOCKS_MAX).into(),
            turns_to_wait: Mutex::default(),
        }
    }

    /// A wait ends when `interrupt` is notified.
    pub async fn set(
        &self,
        file: &OpenFile,
        lock: Lock,
        may_wait: bool,
        interrupt: Option<&Notify>,
    ) -> Result<LockOutcome> {
        let inode = &file.inode;
        if lock.mode == LockMode::Unlocked {
            self.unlock(file, lock).await?;
            return Ok(LockOutcome::Done);
        }
        if let Some(job) = file.job()
            && let Some(stay) = { *job.rehearsed_stay.lock() }
        {
            *job.shared_locks.lock() = Some(stay);
            self.session
                .change_checkpoint(CheckpointChange::TwinLock { stay, inode: inode.id, lock })
                .await?;
            Self::note_owner(file, &lock, true);
            return Ok(LockOutcome::Done);
        }
        // A conversion lets others in, as an unlock does.
        if lock.mode == LockMode::Shared || lock.family == LockFamily::Flock {
            self.publish_for(file, &lock).await?;
        }
        let outcome = if inode.is_folder() {
            self.lock_folder(file, lock, may_wait, interrupt).await?
        } else if self.lock_under_lease(file, lock).await? {
            LockOutcome::Done
        } else {
            self.lock_at_storage(file, lock, interrupt.filter(|_| may_wait)).await?
        };
        if let LockOutcome::Interrupted = outcome {
            return Ok(LockOutcome::Interrupted);
        }
        self.revalidator.revalidate(inode).await;
        Ok(LockOutcome::Done)
    }

    /// A folder's lock must also be taken in [the login machines' kernels](crate::names::directories::lock_mirror).
    ///
    /// While a program there is in the way we hold nothing, since that program may be waiting for a job that shares the lock.
    async fn lock_folder(
        &self,
        file: &OpenFile,
        lock: Lock,
        may_wait: bool,
        interrupt: Option<&Notify>,
    ) -> Result<LockOutcome> {
        let (folder, job, end_of_wait) = (file.inode.id, file.job(), interrupt.filter(|_| may_wait));
        let (mut pause, mut has_asked) = (FIRST_FOLDER_PAUSE, false);
        while let LockOutcome::Done = self.lock_at_storage(file, lock, end_of_wait).await? {
            has_asked = true;
            let refusal =
                match unless_interrupted(end_of_wait, self.mirror(folder, may_wait, interrupt)).await {
                    Some(Ok(())) => return Ok(LockOutcome::Done),
                    outcome => outcome.and_then(Result::err),
                };
            self.unlock(file, Lock { mode: LockMode::Unlocked, ..lock }).await?;
            match refusal {
                None => break,
                Some(FileError::Locked) if may_wait => {}
                Some(error) => return Err(error),
            }
            let _waiting = job.as_ref().map(|job| job.lock_waits.begin(folder, lock));
            if unless_interrupted(end_of_wait, tokio::time::sleep(pause)).await.is_none() {
                break;
            }
            pause = LONGEST_FOLDER_PAUSE.min(2 * pause);
        }
        if has_asked {
            // A mount that does not answer gives our turn up a little later.
            _ = self.session.mirror_folder_lock(folder, None, FolderWait::GivesUp).await;
        }
        Ok(LockOutcome::Interrupted)
    }

    /// A silent mount may hold the lock, until its session is ended. So a call that may not wait that long is refused.
    async fn mirror(&self, folder: InodeId, may_wait: bool, interrupt: Option<&Notify>) -> Result<()> {
        let (round, began) = (RandomState::new().hash_one(folder), Instant::now());
        let wait = if may_wait { FolderWait::Waits } else { FolderWait::None };
        while !self.session.mirror_folder_lock(folder, Some(round), wait).await? {
            let is_interrupted = || interrupt.is_some_and(|it| it.notified().now_or_never().is_some());
            if !may_wait && (began.elapsed() >= DOUBT_TIMEOUT || is_interrupted()) {
                return Err(FileError::Locked);
            }
        }
        Ok(())
    }

    async fn lock_under_lease(&self, file: &OpenFile, lock: Lock) -> Result<bool> {
        if lock.family != LockFamily::Record
            || (lock.mode == LockMode::Exclusive && !self.session.is_delegated(file.inode.id))
        {
            return Ok(false);
        }
        self.session.check_not_fenced().await?;
        let (mut noted, asked_at) = (file.inode.noted_locks.lock().await, Instant::now());
        if noted.is_crowded() {
            self.store_noted_locks(&file.inode, &mut noted).await?;
        }
        let Some(attributes) = self.session.leased(file.inode.id) else {
            self.session.note_demand(file.inode.id);
            return Ok(false);
        };
        file.inode.learn(attributes, asked_at);
        if lock.mode == LockMode::Exclusive || noted.has_exclusive() {
            // Only the names group knows how ranges conflict, so it decides as soon as there is a second owner.
            let is_alone = Arc::strong_count(&noted.requests) == 1
                && file.inode.state.lock().lock_owners.iter().all(|held| held.owns(&lock) && !held.is_stored);
            if !is_alone || !self.session.begin_local_locks(file.inode.id) {
                return Ok(false);
            }
        }
        noted.is_overdrawn =
            noted.is_overdrawn && file.inode.state.lock().lock_owners.iter().any(|held| held.is_stored);
        if noted.is_overdrawn || !noted.note_lock(lock, &self.places_for_notes) {
            return Ok(false);
        }
        Self::note_owner(file, &lock, false);
        Ok(true)
    }

    async fn lock_at_storage(
        &self,
        file: &OpenFile,
        lock: Lock,
        interrupt: Option<&Notify>,
    ) -> Result<LockOutcome> {
        let (inode, began, mut has_inquired) = (&file.inode, Instant::now(), false);
        let _request = match lock.family {
            LockFamily::Record => Some(inode.noted_locks.lock().await.requests.clone()),
            _ => None,
        };
        let job = file.job();
        let mut waiting = None;
        loop {
            if lock.family == LockFamily::Record {
                // Stored later, they would undo this lock.
                self.store_noted_locks(inode, &mut *inode.noted_locks.lock().await).await?;
            }
            let asked_at = Instant::now();
            match (self.session.change(Change::SetLock { inode: inode.id, lock }).await, interrupt) {
                (Ok(changed), _) => {
                    inode.learn(changed.attributes, asked_at);
                    Self::note_owner(file, &lock, true);
                    return Ok(LockOutcome::Done);
                }
                (Err(FileError::Locked), Some(interrupt)) => {
                    waiting = waiting.or_else(|| Some(job.as_ref()?.lock_waits.begin(inode.id, lock)));
                    if lock.family == LockFamily::Flock {
                        // As flock(2) says. Or else two readers that both want to write would wait for ever.
                        self.unlock(file, Lock { mode: LockMode::Unlocked, ..lock }).await?;
                    }
                    tokio::select! {
                        biased;
                        () = interrupt.notified() => return Ok(LockOutcome::Interrupted),
                        outcome = self.await_lock(file, lock, began) => outcome?,
                    }
                }
                // Whoever has it after that has held it during this call.
                (Err(FileError::Locked), None) if !std::mem::replace(&mut has_inquired, true) => {
                    if self.session.confirm_conflict(inode.id, lock).await?.is_some() {
                        return Err(FileError::Locked);
                    }
                }
                (Err(error), _) => return Err(error),
            }
        }
    }

    async fn await_lock(&self, file: &OpenFile, lock: Lock, began: Instant) -> Result<()> {
        let (user, new) = (file.job().map(|job| job.uid), || Semaphore::new(WAITS_FOR_A_USER_MAX).into());
        let turns = self.turns_to_wait.lock().entry(user).or_insert_with(new).clone();
        let _turn = turns.acquire().await;
        self.session.await_lock(file.inode.id, lock, began.elapsed()).await
    }

    fn note_owner(file: &OpenFile, lock: &Lock, is_stored: bool) {
        let is_directory = file.inode.is_folder();
        file.inode.state.lock().lock_owners.note_lock(lock, file.id, is_stored, is_directory);
    }

    pub async fn unlock_where(&self, file: &OpenFile, chosen: impl Fn(&LockOwner) -> bool) -> Result<()> {
        let owners: Vec<_> = file.inode.state.lock().lock_owners.iter().copied().filter(chosen).collect();
        for LockOwner { family, owner, .. } in owners {
            let everything =
                Lock { family, owner, pid: 0, mode: LockMode::Unlocked, first: 0, last: u64::MAX };
            self.unlock(file, everything).await?;
        }
        Ok(())
    }

    async fn unlock(&self, file: &OpenFile, lock: Lock) -> Result<()> {
        let inode = &file.inode;
        if !inode.state.lock().lock_owners.iter().any(|held| held.owns(&lock)) {
            return Ok(());
        }
        self.publish_for(file, &lock).await?;
        let mut noted = inode.noted_locks.lock().await;
        if noted.is_crowded() {
            self.store_noted_locks(inode, &mut noted).await?;
        }
        noted.note_unlock(lock);
        let is_stored = inode.state.lock().lock_owners.note_unlock(&lock);
        if is_stored {
            self.session.change(Change::SetLock { inode: inode.id, lock }).await?;
            if inode.is_folder() {
                // A mount that does not answer finds out by itself.
                _ = self.session.mirror_folder_lock(inode.id, None, FolderWait::None).await;
            }
            Ok(())
        } else {
            // That change would have waited for all before it.
            drop(noted);
            self.session.flush().await
        }
    }

    async fn publish_for(&self, file: &OpenFile, lock: &Lock) -> Result<()> {
        let (inode, job) = (&file.inode, file.job());
        let Some(held) = inode.state.lock().lock_owners.iter().find(|held| held.owns(lock)).copied() else {
            return self.committer.publish(std::slice::from_ref(inode)).await;
        };
        if let Some(job) = job.as_ref().filter(|_| held.was_exclusive) {
            self.standbys.void(self.standbys.of_job(job), "it has unlocked one of the rack's files").await?;
        }
        self.collect_stores(inode, &held).await;
        // A lock file stands for others, which may stay open.
        let mut files = self.inodes.being_written();
        files.retain(|other| {
            other.id == inode.id || job.as_ref().is_none_or(|job| other.state.lock().losses.may_write(job))
        });
        // A database, which shares single bytes, writes its other files by calls, and unlocks after every query.
        if !held.has_shared_one_byte {
            for other in files.iter().filter(|other| other.id != inode.id) {
                if other.state.lock().may_have_stores() {
                    self.kernel_cache.write_back(other).await;
                }
            }
        }
        self.committer.publish(&files).await
    }

    async fn collect_stores(&self, inode: &Arc<Inode>, held: &LockOwner) {
        let (has_excluded_others, has_stores_for_others) = {
            let state = inode.state.lock();
            let is_shown = held.is_stored || state.mapping.is_claimed();
            (
                held.was_exclusive && state.handles.may_be_mapped() && is_shown,
                // A database unlocks its index after every query, and no other node can map that.
                state.may_have_stores() && !state.mapping.is_own_index(),
            )
        };
        if has_excluded_others {
            self.kernel_cache.collect_stores(inode).await;
        } else if has_stores_for_others {
            // Unlike a drop, this leaves a reader its pages.
            self.kernel_cache.write_back(inode).await;
        }
    }

    /// The locks whose owners took them last through this handle. Afterwards the names group has them all.
    pub async fn taken_through(&self, file: &OpenFile) -> Result<Vec<Lock>> {
        let inode = &file.inode;
        let owners: Vec<_> =
            inode.state.lock().lock_owners.iter().copied().filter(|held| held.handle == file.id).collect();
        if owners.is_empty() {
            return Ok(Vec::new());
        }
        self.store_noted_locks(inode, &mut *inode.noted_locks.lock().await).await?;
        let mut locks = self.session.own_locks(inode.id).await?;
        locks.retain(|lock| owners.iter().any(|held| held.owns(lock)));
        Ok(locks)
    }

    pub async fn store_noted_locks(&self, inode: &Inode, noted: &mut NotedLocks) -> Result<()> {
        let (has_exclusive, locks) = (noted.has_exclusive(), noted.take());
        inode.state.lock().lock_owners.note_stored(&locks);
        if has_exclusive {
            return self.session.store_local_locks(inode.id, locks).await;
        }
        for lock in locks {
            match self.session.change(Change::SetLock { inode: inode.id, lock }).await {
                // The file has too many locks, which may all be another user's. A program relies on this one.
                Err(FileError::NoSpace) => {
                    noted.is_overdrawn = true;
                    self.session.store_granted_locks(inode.id, vec![lock]).await?
                }
                outcome => _ = outcome?,
            }
        }
        Ok(())
    }
}

async fn unless_interrupted<T>(interrupt: Option<&Notify>, work: impl Future<Output = T>) -> Option<T> {
    let Some(interrupt) = interrupt else { return Some(work.await) };
    tokio::select! {
        biased;
        () = interrupt.notified() => None,
        outcome = work => Some(outcome),
    }
}
