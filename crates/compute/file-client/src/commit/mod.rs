//! Storing sealed batches as chunks, and committing them in the order in which they were written.

pub mod announcements;
mod appends;
mod index_ahead;
mod kept_index;
mod lost_stores;
mod merge;
mod patch;
mod uploads;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use sk_protocol::storage::{CommitMode, Extent, FileError, FileTime};
use sk_storage_client::{Authorship, Session, StoredChunk};
use tokio::runtime::Handle;

use self::appends::{await_turn, end_turn};
use self::patch::commit_patch;
use self::uploads::{claim_reserved_room, store, take_upload};
use crate::Result;
use crate::inode::batch::{Batch, BatchKind};
use crate::inode::handles::OpenFile;
use crate::inode::{Inode, Listener, Sealed, State};
use crate::kernel_cache::KernelCache;

/// A file that is written in larger or more scattered batches gains little from being delegated.
const DEFERRED_BYTES_MAX: usize = 1 << 20;
const DEFERRED_PIECES_MAX: usize = 64;
/// A larger batch is stored before it becomes a step.
const CREDITED_BYTES_MAX: usize = 256 << 10;
/// One call's write-backs mostly follow each other sooner than this.
const WRITE_BACK_GAP: Duration = Duration::from_millis(2);

/// Runs one task for each file that has sealed batches.
pub struct Committer {
    session: Session,
    kernel_cache: Arc<KernelCache>,
    runtime: Handle,
    allowances: kept_index::Allowances,
}

impl Committer {
    pub fn new(session: Session, kernel_cache: Arc<KernelCache>) -> Self {
        Self { session, kernel_cache, runtime: Handle::current(), allowances: Default::default() }
    }

    /// Sends the open batch on its way. One task commits for as long as the file has sealed batches.
    pub fn seal(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut State) {
        let Some(batch) = state.pending.take_open() else { return };
        let (batch, room) = batch.freeze();
        let written_at = state.written_at().expect("a write began the batch");
        let is_part = batch.kind == BatchKind::Append && state.pending.appender().is_some();
        if !is_part && self.commit_on_credit(inode, state, &batch, written_at) {
            return;
        }
        if is_part {
            self.seal_at_end_of_write(inode, state);
        }
        let after = if state.pending.stores_in_order() { state.pending.sealed_count() } else { 0 };
        let upload = (batch.kind != BatchKind::Patch)
            .then(|| self.begin_upload(inode, state.attributes(), &batch, is_part, after));
        self.enqueue(inode, state, Sealed { batch, written_at, is_part, upload, room: Some(room) });
    }

    /// Makes a small batch of a delegated file a step at once, if the session has credit for it. Says whether it has.
    fn commit_on_credit(
        &self,
        inode: &Inode,
        state: &mut State,
        batch: &Batch,
        written_at: FileTime,
    ) -> bool {
        let is_next =
            state.pending.is_idle() && !state.pending.has_part() && state.mapping.kept_index().is_none();
        let is_small = batch.len() <= CREDITED_BYTES_MAX && self.can_be_a_step(inode, batch);
        let Some(mode) = batch.kind.commit_mode().filter(|_| is_next && is_small && inode.is_shared()) else {
            return false;
        };
        if !self.session.is_delegated(inode.id) || self.session.is_short_of_room() {
            return false;
        }
        // A copy of its exact size, since the batch's buffer is needed for other writes.
        let (chunk, asked_at) = (self.session.keep(Bytes::copy_from_slice(&batch.data)), Instant::now());
        let (extents, may_join) = (batch.extents(chunk.id(), 0), state.handles.readers() == 0);
        let authorship = authorship([batch], written_at);
        let Ok(attributes) = self.session.commit_later(inode.id, mode, &extents, chunk, authorship, may_join)
        else {
            return false;
        };
        state.learn_own_commit(attributes, asked_at);
        state.runners.forget_format();
        state.pending.note_committed_at_once();
        inode.settled_batches.send_replace(state.pending.settled_count());
        true
    }

    fn enqueue(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut State, sealed: Sealed) {
        if state.pending.enqueue(sealed) {
            self.runtime.spawn(self.clone().commit_sealed(inode.clone()));
        }
    }

    /// Returns when every write so far is committed or lost. Under a delegation, that is not yet durable.
    pub async fn commit_all(self: &Arc<Self>, inode: &Arc<Inode>) {
        let goal = {
            let mut state = inode.state.lock();
            self.seal(inode, &mut state);
            state.pending.sealed_count()
        };
        _ = inode.settled_batches.subscribe().wait_for(|&settled| settled >= goal).await;
    }

    /// The same for a write-back. The kernel sends many small ones, so those that come during one commit share the next.
    pub async fn commit_in_company(self: &Arc<Self>, inode: &Arc<Inode>) {
        let (batch, mut settled) =
            (inode.state.lock().pending.newest_batch(), inode.settled_batches.subscribe());
        if *settled.borrow() >= batch {
            return;
        }
        tokio::time::sleep(WRITE_BACK_GAP).await;
        _ = settled.wait_for(|&count| count + 1 >= batch).await;
        {
            let mut state = inode.state.lock();
            if state.pending.sealed_count() < batch {
                self.seal(inode, &mut state);
            }
        }
        let goal = batch.min(inode.state.lock().pending.sealed_count());
        _ = settled.wait_for(|&count| count >= goal).await;
    }

    /// Succeeds only if no write to the file was lost since this handle was opened.
    pub async fn sync(self: &Arc<Self>, file: &OpenFile) -> Result<()> {
        self.commit_all(&file.inode).await;
        file.inode.state.lock().losses.of(file)
    }

    /// Like [`Committer::sync`], for a `write` that returns the outcome.
    pub async fn finish_write(
        self: &Arc<Self>,
        file: &OpenFile,
        hides_error: impl Future<Output = bool>,
    ) -> Result<()> {
        let _listener = Listener::begin(file);
        self.commit_all(&file.inode).await;
        Self::report_to_write(file, hides_error).await
    }

    /// Gives the handle's loss, if it has one. Lost bytes stay unheard of if the kernel `hides_error` from the program.
    pub async fn report_to_write(file: &OpenFile, hides_error: impl Future<Output = bool>) -> Result<()> {
        let mut state = Self::lock_for_report(file, file.losses_at_open, hides_error).await?;
        state.losses.report_since(file.losses_at_open, Some(file))
    }

    /// Gives the error instead if bytes have been lost after the first `count` losses, and the program would not get it.
    async fn lock_for_report(
        file: &OpenFile,
        count: u64,
        hides_error: impl Future<Output = bool>,
    ) -> Result<parking_lot::MutexGuard<'_, State>> {
        let error = {
            let state = file.inode.state.lock();
            let Some(error) = state.losses.missed_since(count, file) else { return Ok(state) };
            error
        };
        if hides_error.await { Err(error) } else { Ok(file.inode.state.lock()) }
    }

    /// As on Linux, it also reports a loss from before the handle was opened that nobody has been told of.
    pub async fn fsync(
        self: &Arc<Self>,
        file: &OpenFile,
        hides_error: impl Future<Output = bool>,
    ) -> Result<()> {
        let _listener = Listener::begin(file);
        self.commit_all(&file.inode).await;
        if file.inode.is_shared() {
            self.session.flush().await?;
        }
        let count = file.losses_at_open.min(file.inode.state.lock().losses.reported());
        let (outcome, heard) = {
            let State { losses, lost_marks, .. } =
                &mut *Self::lock_for_report(file, count, hides_error).await?;
            let outcome = losses.report_since(count, Some(file));
            (outcome, if outcome.is_err() { lost_marks.note_heard(file.id) } else { Vec::new() })
        };
        if !heard.is_empty() {
            self.unmark_lost(&file.inode, heard).await;
        }
        outcome
    }

    async fn commit_sealed(self: Arc<Self>, inode: Arc<Inode>) {
        loop {
            let owner = inode.state.lock().attributes().uid;
            if self.session.is_near_quota(owner) {
                // This commit may wait for seconds, and other users must get buffers meanwhile.
                inode.state.lock().pending.note_refusal();
            }
            let losses = inode.state.lock().losses.count();
            let outcome = self.commit_or_keep_oldest(&inode).await;
            if outcome.is_err() && inode.state.lock().pending.has_appends() {
                end_turn(&self.session, inode.id).await;
            }
            match outcome {
                Ok(count) => inode.state.lock().pending.note_committed(count),
                Err(error) => self.lose_pending(&inode, error).await,
            }
            let mut state = inode.state.lock();
            if state.losses.count() > losses {
                self.kernel_cache.drop_lost_bytes(&inode, &mut state);
            }
            inode.settled_batches.send_replace(state.pending.settled_count());
            if !state.pending.keeps_its_task() {
                return;
            }
        }
    }

    /// Commits the oldest batch, and with it those that are like it and already stored. Gives their number.
    async fn commit_oldest(&self, inode: &Inode) -> Result<usize> {
        let (oldest, is_part) = {
            let state = inode.state.lock();
            let Sealed { batch, is_part, .. } = &state.pending.sealed()[0];
            (batch.clone(), *is_part)
        };
        if oldest.len() == 0 {
            end_turn(&self.session, inode.id).await;
            return Ok(1);
        }
        let Some(mode) = is_part.then_some(CommitMode::AppendPart).or(oldest.kind.commit_mode()) else {
            let raced = commit_patch(&self.session, inode, &oldest).await?;
            if !raced.is_empty() {
                tracing::warn!(inode = %inode.id, "stores lost a race with another node's; their job gets EBUSY, or fails");
                let State { losses, pending, .. } = &mut *inode.state.lock();
                losses.add_race(pending.settled_count(), &raced);
            }
            return Ok(1);
        };
        let (mut chunks, mut extents, mut bytes) = (Vec::new(), Vec::new(), 0);
        while let Some((batch, upload)) = take_upload(inode, chunks.len(), (oldest.kind, is_part)) {
            let mut stored = upload.await.map_err(|_| FileError::SessionEnded)?;
            while let Err(error) = stored
                && inode.is_reprieved(error).await
            {
                stored = store(&self.session, inode, batch.data.clone()).await;
            }
            if matches!(stored, Err(FileError::NoSpace)) && self.upload_again_in_order(inode, chunks.len()) {
                continue;
            }
            let again = || store(&self.session, inode, batch.data.clone());
            let chunk =
                claim_reserved_room(&self.session, (inode, batch.len() as u64), stored, again).await?;
            extents.extend(batch.extents(chunk.id(), bytes));
            bytes += batch.len() as u64;
            chunks.push(chunk);
        }
        let written_at = inode.state.lock().pending.sealed()[chunks.len() - 1].written_at;
        if chunks.len() == 1 && !is_part && self.can_be_a_step(inode, &oldest) {
            let asked_at = Instant::now();
            match self.session.commit_later(
                inode.id,
                mode.clone(),
                &extents,
                chunks.remove(0),
                authorship([&oldest], written_at),
                false,
            ) {
                Ok(attributes) => {
                    inode.state.lock().learn_own_commit(attributes, asked_at);
                    return Ok(1);
                }
                Err(chunk) => chunks.push(*chunk),
            }
        }
        loop {
            match commit(&self.session, inode, mode.clone(), extents.clone(), &chunks, written_at).await {
                Err(FileError::Locked) => {
                    inode.state.lock().pending.note_refusal();
                    await_turn(&self.session, inode.id).await?
                }
                Err(error) if inode.is_reprieved(error).await => {}
                outcome => return outcome.map(|()| chunks.len()),
            }
        }
    }

    fn can_be_a_step(&self, inode: &Inode, batch: &Batch) -> bool {
        let is_set_id = || self.session.leased(inode.id).is_none_or(|it| it.mode != it.mode_without_set_id());
        batch.len() <= DEFERRED_BYTES_MAX
            && batch.piece_count() <= DEFERRED_PIECES_MAX
            && !(batch.clears_set_id && is_set_id())
    }
}

/// That of one commit of all these batches.
fn authorship<'a>(batches: impl IntoIterator<Item = &'a Batch>, written_at: FileTime) -> Authorship {
    let mut all = Authorship::at(written_at);
    for (index, batch) in batches.into_iter().enumerate() {
        all.clears_set_id |= batch.clears_set_id;
        all.printed_by = batch.printed_by.filter(|&job| index == 0 || all.printed_by == Some(job));
    }
    all
}

async fn commit(
    session: &Session,
    inode: &Inode,
    mode: CommitMode,
    extents: Vec<Extent>,
    chunks: &[StoredChunk],
    written_at: FileTime,
) -> Result<()> {
    let asked_at = Instant::now();
    let authorship = authorship(
        inode.state.lock().pending.sealed().iter().take(chunks.len()).map(|it| &it.batch),
        written_at,
    );
    let bytes = extents.iter().map(|extent| u64::from(extent.length)).sum();
    // A commit stores its chunks too, if they were inline or a holder has left.
    let commit = || session.commit(inode.id, mode.clone(), extents.clone(), chunks, authorship);
    let attributes = match claim_reserved_room(session, (inode, bytes), commit().await, commit).await {
        Err(FileError::RoomTaken) => Err(FileError::NoSpace),
        outcome => outcome,
    }?;
    inode.state.lock().learn_own_commit(attributes, asked_at);
    Ok(())
}
