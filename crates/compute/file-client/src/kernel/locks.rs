//! Requests that take and test locks.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use fuser::{Errno, FileHandle, LockType, OpenAccMode, ReplyIoctl, ReplyLock, Request};
use sk_protocol::storage::{FileError, InodeId, Lock, LockFamily, LockMode};
use sk_sys::rack_files::{HeldLock, LOCKS_MAX};

use super::replies::Refuse;
use super::{Volume, convert};
use crate::callers::identity;
use crate::callers::jobs::{Caller, Effect, Purpose};
use crate::client::Client;
use crate::files::databases::Databases;
use crate::files::locks::LockOutcome;
use crate::inode::LockOwner;
use crate::inode::handles::OpenFile;

impl Volume {
    pub(super) fn serve_lock<Reply: Refuse>(
        &self,
        request: &Request,
        file: Arc<OpenFile>,
        lock: Lock,
        wait: bool,
        reply: Reply,
        done: fn(Reply),
    ) {
        self.client.committer.note_other_call(&file.inode, request.pid());
        let job = self.client.jobs.of_thread(request.pid());
        file.note_user(job.as_ref());
        file.are_locks_described.store(false, Ordering::Relaxed);
        // The wait for another program's lock is not the rack's doing.
        let caller =
            if wait { Caller::begin(request.pid(), None, Purpose::Question) } else { self.asking(request) };
        // The descriptor may have been passed on to a program whose mappings we cannot see.
        let may_be_a_databases = file.is_mappable() && lock.mode != LockMode::Unlocked;
        let caller = if may_be_a_databases { self.if_allowed(caller) } else { caller };
        let unsupervised = self.root.is_unsupervised().then_some(request.pid());
        let request = request.request_id();
        let waiters = self.lock_waiters.clone();
        // Even with `LOCK_NB`, a folder's lock waits a little for login machines.
        let interrupt =
            (wait || file.inode.is_folder()).then(|| waiters.lock().entry(request).or_default().clone());
        let work = async move |client: Arc<Client>| {
            let was_exclusive = |held: &LockOwner| held.owns(&lock) && held.was_exclusive;
            let was_exclusive = file.inode.state.lock().lock_owners.iter().any(was_exclusive);
            let set = async {
                if lock.mode == LockMode::Exclusive {
                    client
                        .prepare_for(Effect::Lasting("it has locked one of the rack's files"), job.as_ref())
                        .await?;
                }
                client.files.await_closed_locks(&file).await;
                let sign = client.databases.claim_if_mapped(&file, &lock, unsupervised).await?;
                client.databases.before_lock(&file, &lock).await?;
                let outcome = client.locks.set(&file, lock, wait, interrupt.as_deref()).await;
                Databases::note_answer(&file, &lock, matches!(outcome, Ok(LockOutcome::Done)));
                let outcome = outcome?;
                if let LockOutcome::Done = outcome {
                    client.standbys.before_granting(file.inode.id, &lock, job.as_ref()).await?;
                    client.databases.after_lock(&file, &lock, sign).await?;
                }
                Ok(outcome)
            };
            let outcome = set.await;
            waiters.lock().remove(&request);
            // Giving up a lock has committed the file's writes, and the next holder will build on them.
            let lets_others_in =
                lock.mode == LockMode::Unlocked || (lock.mode == LockMode::Shared && was_exclusive);
            match file.job() {
                _ if !lets_others_in => outcome,
                Some(job) => job.check_losses().and(outcome),
                None if file.access == OpenAccMode::O_RDONLY && !was_exclusive => outcome,
                None => file.inode.state.lock().losses.of(&file).and(outcome),
            }
        };
        self.serve(caller, reply, work, move |reply, outcome| match outcome {
            LockOutcome::Done => done(reply),
            LockOutcome::Interrupted => reply.refuse(Errno::EINTR),
        });
    }

    pub(super) fn serve_getlk(&self, request: &Request, file: Arc<OpenFile>, lock: Lock, reply: ReplyLock) {
        let Lock { first, last, .. } = lock;
        let job = self.client.jobs.of_thread(request.pid());
        let work = async move |client: Arc<Client>| {
            client.files.await_closed_locks(&file).await;
            match client.session.test_lock(file.inode.id, lock).await? {
                Some(_) => {
                    client.databases.after_conflict(&file, &lock).await?;
                    client.session.confirm_conflict(file.inode.id, lock).await
                }
                None => {
                    client.standbys.before_granting(file.inode.id, &lock, job.as_ref()).await.map(|()| None)
                }
            }
        };
        self.serve(self.asking(request), reply, work, move |reply, conflict| match conflict {
            Some(found) => reply.locked(found.first, found.last, convert::lock_type(found.mode), found.pid),
            None => reply.locked(first, last, LockType::Unlock, 0),
        });
    }

    pub(super) fn serve_list_locks(&self, caller: Caller, file: Arc<OpenFile>, reply: ReplyIoctl) {
        let work = async move |client: Arc<Client>| {
            let locks = client.locks.taken_through(&file).await?;
            if locks.len() > LOCKS_MAX {
                return Err(FileError::TooLarge);
            }
            file.are_locks_described.store(true, Ordering::Relaxed);
            Ok(locks)
        };
        self.serve(caller, reply, work, |reply, locks| {
            let bytes = |&Lock { family, mode, first, last, pid, .. }| {
                let (is_flock, is_exclusive) = (family == LockFamily::Flock, mode == LockMode::Exclusive);
                HeldLock { is_flock, is_exclusive, first, last, pid: identity::own_pid(pid) }.to_bytes()
            };
            reply.ioctl(locks.len() as i32, &locks.iter().flat_map(bytes).collect::<Vec<_>>())
        });
    }

    /// A `flock` that a job's supervisor has turned into an `ioctl`.
    pub(super) fn serve_directory_lock(
        &self,
        request: &Request,
        id: InodeId,
        handle: FileHandle,
        operation: i32,
        reply: ReplyIoctl,
    ) {
        let Ok(inode) = self.client.inodes.get(id) else { return reply.error(Errno::ESTALE) };
        let directory = self.client.directories.get(handle.0);
        let file = directory.for_locks.get_or_init(|| self.client.files.open_for_locks(inode)).clone();
        file.note_user(self.client.jobs.of_thread(request.pid()).as_ref());
        let mode = match operation & !libc::LOCK_NB {
            libc::LOCK_SH => LockMode::Shared,
            libc::LOCK_EX => LockMode::Exclusive,
            _ => LockMode::Unlocked,
        };
        let (lock, wait) = (file.flock(mode, request.pid()), operation & libc::LOCK_NB == 0);
        self.serve_lock(request, file, lock, wait, reply, |reply| reply.ioctl(0, &[]));
    }
}
