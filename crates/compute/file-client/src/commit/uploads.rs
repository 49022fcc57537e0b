//! Stores a file's sealed batches as chunks: all at once, or one after another if the disks are too full for that.

use std::time::{Duration, Instant};

use bytes::Bytes;
use sk_protocol::storage::{Attributes, ChunkKind, FileError};
use sk_storage_client::{Session, StoredChunk};

use super::Committer;
use crate::Result;
use crate::inode::Inode;
use crate::inode::batch::{Batch, BatchKind};

/// Keeps a commit's extents well within what the storage monitors accept.
const BATCHES_PER_COMMIT_MAX: usize = 16;
const RESERVED_ROOM_WAIT_MAX: Duration = Duration::from_secs(30);
const RESERVED_ROOM_PAUSE: Duration = Duration::from_millis(200);

type Upload = tokio::task::JoinHandle<Result<StoredChunk>>;

impl Committer {
    /// The upload waits until `after` of the file's batches have been committed or lost.
    pub(super) fn begin_upload(
        &self,
        inode: &Inode,
        file: Attributes,
        batch: &Batch,
        is_part: bool,
        after: u64,
    ) -> Upload {
        let (session, data, is_shared) = (self.session.clone(), batch.data.clone(), inode.is_shared());
        let will_be_a_step = !is_part && self.can_be_a_step(inode, batch) && session.is_delegated(inode.id);
        let kind = chunk_kind(inode, file, data.len() as u64);
        let mut settled = inode.settled_batches.subscribe();
        self.runtime.spawn(async move {
            _ = settled.wait_for(|&count| count >= after).await;
            match is_shared && !will_be_a_step {
                true => session.store_or_inline_as(kind, data).await,
                false => session.store_as(kind, data).await,
            }
        })
    }

    /// For when the batch at this index has found no room. Says whether it has another upload now.
    ///
    /// Later batches may have taken that room. They cannot be committed first, so they free none of the bytes that they overwrite.
    /// Nor does the metadata service see their room as taken, when it makes room for a reserved write.
    /// Their chunks are given up, and each batch is stored only once those before it are committed.
    pub(super) fn upload_again_in_order(&self, inode: &Inode, refused: usize) -> bool {
        let mut state = inode.state.lock();
        let (file @ Attributes { size, reserved_bytes, .. }, pending) =
            (state.attributes(), &mut state.pending);
        let overwrites =
            |batch: &Batch| batch.kind != BatchKind::Append && batch.segments(0..size).next().is_some();
        let may_help = pending.sealed().len() > 1
            && (reserved_bytes > 0 || pending.sealed().iter().any(|it| overwrites(&it.batch)));
        if !may_help || pending.stores_in_order() {
            return false;
        }
        let settled = pending.settled_count();
        for (index, sealed) in pending.begin_storing_in_order().enumerate().skip(refused) {
            if index == refused || sealed.upload.is_some() {
                let upload =
                    self.begin_upload(inode, file, &sealed.batch, sealed.is_part, settled + index as u64);
                sealed.upload.replace(upload).inspect(|earlier| earlier.abort());
            }
        }
        self.session.expect_room();
        true
    }
}

/// Tries again while so many bytes meet full disks although their file has reserved room. Chunks whose commits are refused can
/// take that until they are deleted, and so can the bytes that a zeroing has replaced.
pub(super) async fn claim_reserved_room<T, Attempt: Future<Output = Result<T>>>(
    session: &Session,
    (inode, bytes): (&Inode, u64),
    mut outcome: Result<T>,
    attempt: impl Fn() -> Attempt,
) -> Result<T> {
    let began = Instant::now();
    if matches!(outcome, Err(FileError::NoSpace)) && inode.is_shared() {
        // Another machine may have reserved the room since this one last looked.
        inode.learn(session.attributes(inode.id).await?, began);
    }
    let has_reserved = || has_room_for(inode.state.lock().attributes(), bytes);
    while matches!(outcome, Err(FileError::NoSpace))
        && has_reserved()
        && began.elapsed() < RESERVED_ROOM_WAIT_MAX
    {
        tokio::time::sleep(RESERVED_ROOM_PAUSE).await;
        session.expect_room();
        outcome = attempt().await;
    }
    outcome
}

pub(super) async fn store(session: &Session, inode: &Inode, data: Bytes) -> Result<StoredChunk> {
    let file = inode.state.lock().attributes();
    session.store_as(chunk_kind(inode, file, data.len() as u64), data).await
}

/// Whether so many bytes may be what the file has reserved room for. Its last batch may overwrite a little besides.
fn has_room_for(file: Attributes, bytes: u64) -> bool {
    file.reserved_bytes >= bytes.div_ceil(2)
}

fn chunk_kind(inode: &Inode, file: Attributes, bytes: u64) -> ChunkKind {
    match (inode.is_shared(), has_room_for(file, bytes)) {
        (true, false) => ChunkKind::Ordinary,
        (true, true) => ChunkKind::Reserved,
        (false, false) => ChunkKind::Scratch,
        (false, true) => ChunkKind::ReservedScratch,
    }
}

pub(super) fn take_upload(inode: &Inode, index: usize, sort: (BatchKind, bool)) -> Option<(Batch, Upload)> {
    let mut state = inode.state.lock();
    let sealed =
        state.pending.sealed().get(index).filter(|sealed| (sealed.batch.kind, sealed.is_part) == sort)?;
    sealed
        .upload
        .as_ref()
        .filter(|upload| index == 0 || (index < BATCHES_PER_COMMIT_MAX && upload.is_finished()))?;
    Some((sealed.batch.clone(), state.pending.take_upload(index)?))
}
