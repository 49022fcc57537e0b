//! Databases that take a mapped file for memory which all their users share, as SQLite's WAL mode and LMDB do.
//!
//! They lock only that *index*, and read and write their other files by what it says. So one node at a time may map it
//! ([`MappingClaim::Alone`]), and its locks stand for every file that the same job has open.

use std::collections::HashMap;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use fuser::OpenAccMode;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use sk_protocol::page::PAGE_BYTES;
use sk_protocol::storage::{FileError, FileKind, InodeId, Lock, LockFamily, LockMode};
use sk_storage_client::Session;

use crate::Result;
use crate::coherence::mappings::{HANDOVER_TIME, Mappings};
use crate::coherence::revalidator::Revalidator;
use crate::commit::Committer;
use crate::files::OpenFiles;
use crate::inode::handles::OpenFile;
use crate::inode::{IndexSign, Inode, MappingClaim};
use crate::kernel_cache::KernelCache;

const QUESTIONS_AT_ONCE: usize = 32;

pub struct Databases {
    session: Session,
    kernel_cache: Arc<KernelCache>,
    committer: Arc<Committer>,
    revalidator: Arc<Revalidator>,
    mappings: Arc<Mappings>,
    files: Arc<OpenFiles>,
    /// The files that have had an [`IndexSign::Joiner`] lately.
    joined: Mutex<HashMap<InodeId, Weak<Inode>>>,
}

/// An index is locked at its start. SQLite's other modes lock the database itself, a gigabyte in.
fn may_be_on_an_index(lock: &Lock) -> bool {
    lock.family == LockFamily::Record && lock.last < PAGE_BYTES as u64
}

/// Users of an index say so that they are alive, before they map it.
fn may_be_a_users(lock: &Lock) -> bool {
    may_be_on_an_index(lock) && lock.mode == LockMode::Shared && lock.first == lock.last
}

/// Nobody tells us of a mapping by a descriptor that cannot write.
fn may_be_a_readers(file: &OpenFile, lock: &Lock) -> bool {
    file.access == OpenAccMode::O_RDONLY
        && may_be_a_users(lock)
        && !file.inode.state.lock().mapping.is_own_index()
}

fn note_own(index: &Inode) {
    index.state.lock().note_own_index();
}

/// LMDB trusts an index that it has found in use, and never saves one. Its last user's stores to it may die with their node, or
/// be lost on a full rack, so it is not handed over to such a program. One that opens the database again sets the index up anew.
fn refuse_misled_joiner(index: &Inode) -> Result<()> {
    if index.state.lock().mapping.has_misled_joiner() { Err(FileError::Mapped) } else { Ok(()) }
}

impl Databases {
    pub fn new(
        session: Session,
        kernel_cache: Arc<KernelCache>,
        committer: Arc<Committer>,
        revalidator: Arc<Revalidator>,
        mappings: Arc<Mappings>,
        files: Arc<OpenFiles>,
    ) -> Self {
        Self { session, kernel_cache, committer, revalidator, mappings, files, joined: Mutex::default() }
    }

    /// A job is about to map the file by a handle that can write.
    pub async fn before_mapping(&self, inode: &Arc<Inode>, is_writable: bool) -> Result<()> {
        let is_index = {
            let mut state = inode.state.lock();
            state.check_index()?;
            state.mapping.note_mapped();
            state.lock_owners.iter().any(|held| held.has_shared_one_byte)
        };
        if is_index && is_writable {
            refuse_misled_joiner(inode)?;
            self.claim_index(inode, HANDOVER_TIME).await
        } else {
            self.mappings.claim(inode, MappingClaim::WithOthers, HANDOVER_TIME).await
        }
    }

    async fn claim_index(&self, index: &Arc<Inode>, patience: Duration) -> Result<()> {
        self.mappings.claim(index, MappingClaim::Alone, patience).await?;
        // A second claimant would erase an index that the first has begun to use.
        let _turn = index.taking_over.lock().await;
        if !index.state.lock().mapping.is_own_index() {
            if self.committer.erase_inherited_index(index).await? {
                self.revalidator.revalidate(index).await;
            }
            // They may have been opened while another node had the index.
            self.revalidate_companions(index).await?;
            // Its first user builds it from what was saved.
            self.take_unheard_loss(index);
            note_own(index);
        }
        Ok(())
    }

    /// Some indexes are known only by a lock that follows their mapping. Gives the sign that this lock is, if it is granted.
    ///
    /// `unsupervised` is the thread that asks, on a login machine.
    pub async fn claim_if_mapped(
        &self,
        file: &OpenFile,
        lock: &Lock,
        unsupervised: Option<u32>,
    ) -> Result<Option<IndexSign>> {
        let (is_own, is_founder, has_users) = {
            let state = &mut *file.inode.state.lock();
            if lock.mode == LockMode::Unlocked && lock.first == 0 {
                state.lock_owners.change_index_sign(lock, |sign| sign.filter(|&it| it == IndexSign::User));
            }
            let is_founder = state
                .lock_owners
                .iter()
                .any(|held| held.owns(lock) && held.index_sign == Some(IndexSign::Founder));
            let has_users = state
                .lock_owners
                .iter()
                .any(|held| matches!(held.index_sign, Some(IndexSign::Joiner | IndexSign::User)));
            (state.mapping.is_own_index(), is_founder, has_users)
        };
        if !file.is_mappable() || is_own || lock.mode == LockMode::Unlocked {
            return Ok(None);
        }
        if !may_be_on_an_index(lock) {
            // A reader of an LMDB opens nothing for writing after its index, but locks the byte that has its pid's number.
            if let Some(thread) = unsupervised.filter(|_| has_users) {
                self.claim_joined(thread).await?;
            }
            return Ok(None);
        }
        let sign = match lock.mode {
            LockMode::Exclusive if lock.last == 0 => Some(IndexSign::Founder),
            _ if unsupervised.is_none() || !may_be_a_users(lock) => None,
            _ if lock.last == 0 => Some(IndexSign::Joiner),
            _ => Some(IndexSign::User),
        };
        let confirms = if is_founder { lock.mode == LockMode::Shared && lock.last == 0 } else { has_users };
        if !confirms && sign.is_none() {
            return Ok(None);
        }
        let is_mapped = match unsupervised {
            Some(thread) => {
                self.kernel_cache.prober().mapped_for_writing(thread).await.contains(&file.inode.id)
            }
            None => confirms && file.inode.state.lock().mapping.was_mapped_since_sign(),
        };
        if is_mapped && confirms {
            if !is_founder {
                refuse_misled_joiner(&file.inode)?;
            }
            // SQLite asks again, a hundred times.
            self.claim_index(&file.inode, if is_founder { HANDOVER_TIME } else { Duration::ZERO }).await?;
        }
        Ok(sign.filter(|_| !is_mapped))
    }

    /// The thread is about to open a file for writing, or to sync one. LMDB opens its data right after mapping its index.
    ///
    /// A `write` would be too late, and looking at the mappings could wait for the page that it has locked.
    pub async fn claim_joined(&self, thread: u32) -> Result<()> {
        let joined = self.joined();
        if !joined.is_empty() {
            let mapped = self.kernel_cache.prober().mapped_for_writing(thread).await;
            for index in joined.iter().filter(|index| mapped.contains(&index.id)) {
                refuse_misled_joiner(index)?;
                // No other node has had it since the lock, which revalidated. Doing so again could wait for this call.
                self.mappings.register(index, MappingClaim::Alone, HANDOVER_TIME).await?;
                note_own(index);
            }
        }
        Ok(())
    }

    /// The files that somebody has joined as if they were an index, and that we have not claimed.
    fn joined(&self) -> Vec<Arc<Inode>> {
        let is_unclaimed = |inode: &Arc<Inode>| {
            let state = inode.state.lock();
            !state.mapping.is_own_index()
                && state.lock_owners.iter().any(|held| held.index_sign == Some(IndexSign::Joiner))
        };
        let mut joined = self.joined.lock();
        joined.retain(|_, inode| inode.upgrade().as_ref().is_some_and(is_unclaimed));
        joined.values().filter_map(Weak::upgrade).collect()
    }

    fn note_sign(&self, inode: &Arc<Inode>, lock: &Lock, sign: IndexSign) {
        let mut state = inode.state.lock();
        state.lock_owners.change_index_sign(lock, |_| Some(sign));
        // We hear of no `munmap`, so only a later mapping counts.
        state.mapping.note_index_sign();
        drop(state);
        if sign == IndexSign::Joiner {
            self.joined.lock().insert(inode.id, Arc::downgrade(inode));
        }
    }

    /// For any change to a lock.
    pub async fn before_lock(&self, file: &OpenFile, lock: &Lock) -> Result<()> {
        self.refuse_reader(file, lock).await?;
        if lock.mode == LockMode::Exclusive {
            // The last writer may have been killed with its lock.
            self.condemn_if_ahead(&file.inode).await?;
        }
        if lock.mode != LockMode::Unlocked {
            file.inode.state.lock().check_index()?;
        }
        let publishes = lock.mode != LockMode::Exclusive && {
            let state = file.inode.state.lock();
            state.mapping.is_own_index()
                && state.lock_owners.iter().any(|held| held.owns(lock) && held.was_exclusive)
        };
        if publishes {
            // If this node dies, the next must find all that the index tells of.
            self.committer.publish(&self.companions(&file.inode)).await?;
            self.condemn_if_ahead(&file.inode).await?;
        }
        Ok(())
    }

    /// A writer that has heard of a loss has undone its transaction. Any other has put it into the index.
    async fn condemn_if_ahead(&self, index: &Arc<Inode>) -> Result<()> {
        let is_own = index.state.lock().mapping.is_own_index();
        match is_own.then(|| self.take_unheard_loss(index)).flatten() {
            Some(error) => self.committer.condemn_index(index, error).await,
            None => Ok(()),
        }
    }

    /// A database's index and log are in one folder, and one user has made both.
    fn take_unheard_loss(&self, index: &Inode) -> Option<FileError> {
        let owner = |file: &Inode| file.state.lock().attributes().uid;
        let is_its = |file: &Arc<Inode>| file.shares_folder_with(index) && owner(file) == owner(index);
        let files = self.companions(index).into_iter().filter(is_its);
        files.fold(None, |found, file| file.state.lock().losses.take_unheard_for_index().or(found))
    }

    /// For a lock that was tested and found taken. SQLite gives up if this fails, but would try a refused lock for minutes.
    pub async fn after_conflict(&self, file: &OpenFile, lock: &Lock) -> Result<()> {
        self.refuse_reader(file, &Lock { mode: LockMode::Shared, ..*lock }).await
    }

    async fn refuse_reader(&self, file: &OpenFile, lock: &Lock) -> Result<()> {
        let is_refused =
            may_be_a_readers(file, lock) && self.mappings.is_claimed_elsewhere(&file.inode).await?;
        if is_refused { Err(FileError::Mapped) } else { Ok(()) }
    }

    /// For a lock that was granted, or refused because somebody else has it.
    pub fn note_answer(file: &OpenFile, lock: &Lock, is_granted: bool) {
        if may_be_on_an_index(lock)
            && lock.last == 0
            && lock.mode == LockMode::Exclusive
            && file.is_mappable()
        {
            file.inode.state.lock().mapping.note_founding(is_granted);
        }
    }

    pub async fn after_lock(&self, file: &OpenFile, lock: &Lock, sign: Option<IndexSign>) -> Result<()> {
        if let Some(sign) = sign {
            self.note_sign(&file.inode, lock, sign);
        }
        // LMDB's readers open the data first, and look at it before they share byte 0.
        let is_on_byte_0 = may_be_on_an_index(lock) && lock.last == 0 && lock.mode != LockMode::Unlocked;
        let may_join =
            is_on_byte_0 && file.is_mappable() && !file.has_locked_byte_0.swap(true, Ordering::Relaxed);
        if may_join || may_be_a_readers(file, lock) {
            self.revalidate_companions(&file.inode).await
        } else {
            Ok(())
        }
    }

    async fn revalidate_companions(&self, index: &Inode) -> Result<()> {
        let revalidate = async |inode: Arc<Inode>| {
            let asked_at = Instant::now();
            match self.session.attributes(inode.id).await {
                Err(FileError::InodeGone) => return Ok(()),
                attributes => inode.learn(attributes?, asked_at),
            };
            self.revalidator.revalidate(&inode).await;
            Ok(())
        };
        let work: Vec<_> = self.companions(index).into_iter().map(revalidate).collect();
        stream::iter(work).buffer_unordered(QUESTIONS_AT_ONCE).try_collect().await
    }

    /// The other files that are open for reading, in the jobs that have the index open. A login machine counts as one job.
    fn companions(&self, index: &Inode) -> Vec<Arc<Inode>> {
        let (own, others): (Vec<_>, Vec<_>) =
            self.files.all().into_iter().partition(|file| file.inode.id == index.id);
        let user_of = |file: &OpenFile| file.job().map(|job| job.owner.0);
        let users: Vec<_> = own.iter().map(|file| user_of(file)).collect();
        let mut inodes: Vec<_> = (others.iter())
            .filter(|file| file.access != OpenAccMode::O_WRONLY && users.contains(&user_of(file)))
            .map(|file| file.inode.clone())
            .filter(|inode| inode.is_shared() && inode.state.lock().attributes().kind == FileKind::Regular)
            .collect();
        inodes.sort_unstable_by_key(|inode| inode.id);
        inodes.dedup_by_key(|inode| inode.id);
        inodes
    }
}
