//! Keeps other nodes' truncations from falling within an append or a `write` through the cache, where the file is being read too.
//!
//! A read that finds the file truncated keeps its page locked until the kernel has a smaller size. The kernel takes none
//! during a `write` that extends the file, which may be waiting for that page. During any other it would drop the pages
//! whose new bytes it has shown, but not yet sent us. And after an append it takes its own end of the file for the size.
//!
//! So a node where a file is open for reading and has such a writer *guards* its size, by a lease or by a shared lock of
//! [`LockFamily::Size`]. A truncation is then refused, and takes a second lock. The guard sees that, keeps its writers
//! out by the inode's lock, and makes way until the truncation is over and its kernel has the new size.
//!
//! A truncation waits for the guards while its own node's mapping stands still. So no guard may wait for another node's
//! mapping, and a call that does so with the inode's lock [makes way itself](Truncations::make_way_during).

pub mod turns;

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_protocol::storage::{Change, FileError, GUARDING, Lock, LockFamily, LockMode, TRUNCATING};
use sk_storage_client::Session;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use self::turns::Turns;
use crate::Result;
use crate::coherence::pace::Paces;
use crate::coherence::resizer::Resizer;
use crate::commit::Committer;
use crate::inode::Inode;
use crate::kernel_cache::{KernelCache, repeat_during};

/// A truncation that is stuck holds other nodes' writers up for no longer than this.
const TRUNCATION_TIMEOUT: Duration = Duration::from_secs(5);
/// A truncation then fails. An honest `write` waits for its memory no longer than the grace time.
const GUARD_TIMEOUT: Duration = Duration::from_secs(120);
/// Longer than a mapper that is not truncating the file usually takes to follow it.
const MAKING_WAY_PERIOD: Duration = Duration::from_millis(100);
/// A recall waits until these are stored, one commit each.
const NOTED_GUARDS_MAX: usize = 32;
/// Each file that a job guards makes a truncation of its others wait longer.
const IDLE_TIME: Duration = Duration::from_secs(2);
const LOOK_PERIOD: Duration = Duration::from_millis(1);

pub struct Truncations {
    session: Session,
    kernel_cache: Arc<KernelCache>,
    committer: Arc<Committer>,
    resizer: Arc<Resizer>,
    paces: Paces,
    places_for_notes: Arc<Semaphore>,
    turns: Mutex<Turns>,
    runtime: Handle,
}

fn lock_on(purpose: u64, mode: LockMode) -> Lock {
    Lock { family: LockFamily::Size, owner: 0, pid: 0, mode, first: purpose, last: purpose }
}

fn needs_guard(inode: &Inode) -> bool {
    inode.is_shared() && inode.state.lock().needs_guard()
}

impl Truncations {
    pub fn new(
        session: Session,
        kernel_cache: Arc<KernelCache>,
        committer: Arc<Committer>,
        resizer: Arc<Resizer>,
    ) -> Self {
        let places_for_notes = Semaphore::new(NOTED_GUARDS_MAX).into();
        Self {
            session,
            kernel_cache,
            committer,
            resizer,
            paces: Paces::default(),
            places_for_notes,
            turns: Mutex::default(),
            runtime: Handle::current(),
        }
    }

    /// Call it when the file has a new handle or a new kind of writer, and then bring the kernel's size down.
    pub async fn guard(self: &Arc<Self>, inode: &Arc<Inode>) -> Result<()> {
        if needs_guard(inode) {
            let mut is_guarded = inode.is_guarded.lock().await;
            if !*is_guarded && !self.note_under_lease(inode) {
                self.store_guard(inode, &mut is_guarded).await?;
                self.let_truncations_pass(inode).await?;
            }
        }
        Ok(())
    }

    /// Call it before a `write` through the cache begins.
    pub async fn guard_cached_write(self: &Arc<Self>, inode: &Arc<Inode>) -> Result<()> {
        inode.state.lock().begin_cached_write();
        let outcome = self.guard(inode).await;
        self.resizer.finish_shrinking(inode).await;
        outcome
    }

    /// Says whether a lease keeps truncations out. Its end then finds the note.
    fn note_under_lease(&self, inode: &Inode) -> bool {
        if self.session.leased(inode.id).is_none() {
            return false;
        }
        let is_new = {
            let mut state = inode.state.lock();
            let is_new = !state.guard.is_noted();
            if !state.note_guard(&self.places_for_notes) {
                return false;
            }
            is_new
        };
        let (asked_at, leased) = (Instant::now(), self.session.leased(inode.id));
        if let Some(attributes) = leased.filter(|_| is_new) {
            inode.learn(attributes, asked_at);
        }
        leased.is_some()
    }

    async fn store_guard(self: &Arc<Self>, inode: &Arc<Inode>, is_guarded: &mut bool) -> Result<()> {
        let outcome = self.set(inode, GUARDING, LockMode::Shared).await;
        inode.state.lock().guard.end_note();
        outcome?;
        *is_guarded = true;
        tokio::spawn(self.clone().watch(inode.clone()));
        Ok(())
    }

    /// Call it before the file's lease is given back.
    pub async fn store_noted_guard(self: &Arc<Self>, inode: &Arc<Inode>) {
        while inode.state.lock().guard.is_noted() {
            // A truncation that holds this may be waiting for the lease, but has stored the note first.
            match inode.is_guarded.try_lock() {
                Ok(mut is_guarded) => self.store_any_note(inode, &mut is_guarded).await,
                Err(_) => tokio::time::sleep(LOOK_PERIOD).await,
            }
        }
    }

    async fn store_any_note(self: &Arc<Self>, inode: &Arc<Inode>, is_guarded: &mut bool) {
        if inode.state.lock().guard.is_noted() {
            // The next `write` tries again.
            _ = self.store_guard(inode, is_guarded).await;
        }
    }

    async fn set(&self, inode: &Inode, purpose: u64, mode: LockMode) -> Result<()> {
        let (change, asked_at) =
            (Change::SetLock { inode: inode.id, lock: lock_on(purpose, mode) }, Instant::now());
        inode.learn(self.session.change(change).await?.attributes, asked_at);
        Ok(())
    }

    async fn is_held_elsewhere(&self, inode: &Inode, purpose: u64) -> Result<bool> {
        Ok(self.session.test_lock(inode.id, lock_on(purpose, LockMode::Exclusive)).await?.is_some())
    }

    async fn await_free(&self, inode: &Inode, purpose: u64) -> Result<()> {
        while self.is_held_elsewhere(inode, purpose).await? {
            self.session.await_lock(inode.id, lock_on(purpose, LockMode::Exclusive), Duration::ZERO).await?;
        }
        Ok(())
    }

    /// Until the guard is no longer needed.
    async fn watch(self: Arc<Self>, inode: Arc<Inode>) {
        let pace = self.paces.of(&inode);
        loop {
            pace.await_turn_if(|| needs_guard(&inode)).await;
            self.forget_idle_writer(&inode).await;
            if let Ok(mut is_guarded) = inode.is_guarded.try_lock()
                && !needs_guard(&inode)
            {
                *is_guarded = false;
                // It fails only if the file or the session is gone, and the lock with it.
                _ = self.set(&inode, GUARDING, LockMode::Unlocked).await;
                return;
            }
            match self.make_way(&inode).await {
                Ok(()) => {}
                Err(FileError::SessionEnded) => return,
                Err(error) => tracing::debug!(%error, "cannot guard a file's size, and will try again"),
            }
        }
    }

    /// Its next `write` takes the guard again.
    async fn forget_idle_writer(&self, inode: &Arc<Inode>) {
        let is_idle = inode.state.lock().guard.time_since_cached_write() > Some(IDLE_TIME);
        if is_idle && let Some(_no_writes) = self.kernel_cache.hold_lock(inode).await {
            inode.state.lock().guard.forget_cached_writes();
        }
    }

    async fn make_way(&self, inode: &Arc<Inode>) -> Result<()> {
        if self.session.is_delegated(inode.id) || !self.is_held_elsewhere(inode, TRUNCATING).await? {
            return Ok(());
        }
        let no_writes = self.kernel_cache.hold_lock(inode).await;
        self.committer.commit_all(inode).await;
        let _turn = inode.is_guarded.lock().await;
        self.let_truncations_pass(inode).await?;
        if no_writes.is_some() {
            self.resizer.finish_shrinking(inode).await;
        }
        Ok(())
    }

    /// For a call that has the inode's lock, copies nothing to the cache, and may wait for other nodes' mappings. It cannot
    /// [lend](KernelCache::lend_lock_during) that lock, since the kernel's size will follow from its answer.
    pub async fn make_way_during<T>(&self, inode: &Arc<Inode>, work: impl Future<Output = T>) -> T {
        let make_way = || async {
            if inode.is_guarded.try_lock().is_ok_and(|is_guarded| !*is_guarded) {
                return;
            }
            self.committer.commit_all(inode).await;
            let is_guarded = inode.is_guarded.lock().await;
            if *is_guarded {
                // It fails only if the file or the session is gone.
                _ = self.let_truncations_pass(inode).await;
            }
        };
        repeat_during(Box::pin(work), MAKING_WAY_PERIOD, make_way).await
    }

    /// Gives up the guard while another node wants to truncate. Each side locks before it looks, so one of them sees the other.
    async fn let_truncations_pass(&self, inode: &Inode) -> Result<()> {
        let began = Instant::now();
        while let Some(patience) = TRUNCATION_TIMEOUT.checked_sub(began.elapsed())
            && self.is_held_elsewhere(inode, TRUNCATING).await?
        {
            self.set(inode, GUARDING, LockMode::Unlocked).await?;
            // After a timeout the guard is back, so that truncation is refused and asks again.
            _ = timeout(patience, self.await_free(inode, TRUNCATING)).await;
            self.set(inode, GUARDING, LockMode::Shared).await?;
        }
        Ok(())
    }

    /// For a truncation that was refused with `Locked`. No `write` to the file may be under way on this node.
    pub async fn when_way_is_made<T, Attempt: Future<Output = Result<T>>>(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        truncate: impl Fn() -> Attempt,
    ) -> Result<T> {
        // A guard may have to commit an append first.
        self.committer.note_end_of_write(inode);
        let mut is_guarded = inode.is_guarded.lock().await;
        self.store_any_note(inode, &mut is_guarded).await;
        if *is_guarded {
            self.set(inode, GUARDING, LockMode::Unlocked).await?;
        }
        let outcome = self.take_turn(inode, truncate).await;
        // These fail only if the file or the session is gone.
        if *is_guarded {
            _ = self.set(inode, GUARDING, LockMode::Shared).await;
        }
        _ = self.set(inode, TRUNCATING, LockMode::Unlocked).await;
        outcome
    }

    async fn ask_for_way(&self, inode: &Inode) -> Result<()> {
        loop {
            match self.set(inode, TRUNCATING, LockMode::Exclusive).await {
                Err(FileError::Locked) => self.await_free(inode, TRUNCATING).await?,
                outcome => return outcome,
            }
        }
    }

    async fn take_turn<T, Attempt: Future<Output = Result<T>>>(
        &self,
        inode: &Inode,
        truncate: impl Fn() -> Attempt,
    ) -> Result<T> {
        self.ask_for_way(inode).await?;
        loop {
            timeout(GUARD_TIMEOUT, self.await_free(inode, GUARDING))
                .await
                .map_err(|_| FileError::Mapped)??;
            match truncate().await {
                Err(FileError::Locked) => {}
                outcome => return outcome,
            }
        }
    }
}
