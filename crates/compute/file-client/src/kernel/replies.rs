//! Running a request's work, and telling the kernel how it went.

use std::sync::Arc;
use std::time::Instant;

use fuser::{Errno, ReplyAttr, ReplyEmpty, ReplyEntry, ReplyStatfs};
use futures::FutureExt;
use sk_protocol::storage::{Attributes, FileError, NAME_BYTES_MAX, Space};

use super::Volume;
use crate::Result;
use crate::callers::jobs::{Caller, Purpose};
use crate::client::Client;
use crate::coherence::revalidator::Answer;
use crate::inode::lease_state::Lifetimes;

const STATFS_BLOCK_BYTES: u32 = 4096;
/// There is no fixed number of inodes, but programs want to see some free.
const STATFS_FREE_INODES: u64 = 1 << 32;

/// A reply that can carry an error.
pub trait Refuse: Send + 'static {
    fn refuse(self, errno: Errno);
}

macro_rules! can_refuse {
    ($($reply:ident),*) => {
        $(impl Refuse for fuser::$reply {
            fn refuse(self, errno: Errno) {
                self.error(errno);
            }
        })*
    };
}

can_refuse! {
    ReplyAttr, ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyIoctl, ReplyLock, ReplyLseek, ReplyOpen,
    ReplyStatfs, ReplyWrite, ReplyXattr
}

/// A fenced node's programs are about to be killed. Until then they wait, and never act on an error.
pub fn fail(reply: impl Refuse, error: FileError) {
    match error {
        FileError::SessionEnded => std::mem::forget(reply),
        error => reply.refuse(Errno::from_i32(error.errno())),
    }
}

pub fn answer_statfs(reply: ReplyStatfs, space: Space) {
    let block = STATFS_BLOCK_BYTES;
    let [total, free] = [space.total_bytes, space.free_bytes].map(|bytes| bytes / u64::from(block));
    let inodes = space.inodes + STATFS_FREE_INODES;
    reply.statfs(total, free, free, inodes, STATFS_FREE_INODES, block, NAME_BYTES_MAX as u32, block);
}

impl Volume {
    /// Answers with the outcome of `work`, which moves to the runtime once it has to wait.
    pub(super) fn serve<Reply: Refuse, T: Send, Work: Future<Output = Result<T>> + Send + 'static>(
        &self,
        mut caller: Caller,
        reply: Reply,
        work: impl FnOnce(Arc<Client>) -> Work,
        answer: impl FnOnce(Reply, T) + Send + 'static,
    ) {
        let (thread, client, work) = (caller.thread, self.client.clone(), work(self.client.clone()));
        let mut serving = Box::pin(async move {
            if matches!(caller.purpose, Purpose::Change | Purpose::Naming) {
                client.files.end_writes_at(&caller.locked, caller.job()).await;
                client.files.commit_stores_of(caller.job()).await;
            }
            let mut collected = Ok(());
            if let Some(job) = caller.job().filter(|job| {
                caller.is_changing()
                    && (client.session.is_short_of_room() || client.session.is_near_quota(job.uid))
            }) {
                // Stores to a mapping may be about to be lost.
                if caller.purpose == Purpose::Naming {
                    collected = client.files.collect_stores_of(job).await;
                }
                client.files.commit_writes_of(job).await;
            }
            let outcome = match client
                .prepare_for(caller.effect, caller.job())
                .await
                .and(collected)
                .and_then(|()| caller.check())
            {
                Ok(()) => work.await,
                Err(error) => Err(error),
            };
            if outcome.is_err() {
                caller.await_end_if_failed().await;
            } else {
                caller.note_names();
            }
            drop(caller);
            match outcome {
                Ok(value) => answer(reply, value),
                Err(error) => fail(reply, error),
            }
        });
        let _runtime = self.client.runtime.enter();
        let should_follow = self.client.loans.note_request(thread);
        if serving.as_mut().now_or_never().is_some() {
            if should_follow {
                self.colocation.follow(thread);
            }
        } else {
            sk_colocation::unpin();
            self.client.runtime.spawn(serving);
        }
    }

    pub(super) fn serve_empty<Work: Future<Output = Result<()>> + Send + 'static>(
        &self,
        caller: Caller,
        reply: ReplyEmpty,
        work: impl FnOnce(Arc<Client>) -> Work,
    ) {
        self.serve(caller, reply, work, |reply, ()| reply.ok());
    }

    pub(super) fn serve_entry<Work: Future<Output = Result<(Attributes, Lifetimes)>> + Send + 'static>(
        &self,
        caller: Caller,
        reply: ReplyEntry,
        work: impl FnOnce(Arc<Client>) -> Work,
    ) {
        let (root, job) = (self.root, caller.job().cloned());
        self.serve(caller, reply, work, move |reply, (found, lifetimes)| {
            job.inspect(|job| _ = job.inodes.lock().entry(found.inode).or_insert_with(Instant::now));
            root.answer_entry(reply, &found, lifetimes)
        });
    }

    pub(super) fn serve_attr<Work: Future<Output = Result<Answer>> + Send + 'static>(
        &self,
        caller: Caller,
        reply: ReplyAttr,
        work: impl FnOnce(Arc<Client>) -> Work,
    ) {
        let root = self.root;
        self.serve(caller, reply, work, move |reply, answer| root.answer_attr(reply, &answer.0));
    }
}
