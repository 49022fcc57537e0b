//! Taking writes into buffers.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sk_protocol::ids::JobId;
use sk_protocol::page::PAGE_BYTES;
use sk_protocol::storage::{Change, FILE_BYTES_MAX, FileError};

use crate::Result;
use crate::callers::system_calls;
use crate::commit::Committer;
use crate::inode::batch::{Batch, BatchKind, Segment};
use crate::inode::buffers::{Buffer, Buffers, LARGE_BYTES};
use crate::inode::changed_pages::by_page;
use crate::inode::handles::OpenFile;
use crate::inode::{Inode, Inodes, PageRequest, State};
use crate::kernel_cache::KernelCache;
use crate::names::namespace::Namespace;

const PRESSURE_CHECK_PERIOD: Duration = Duration::from_millis(10);
/// Appends that have waited this long for another node's may wait for any time.
const HOLDUP_TIME: Duration = Duration::from_millis(250);
/// A buffer to fill, and one that is on its way.
const USERS_RESERVE_BYTES: u64 = 2 * LARGE_BYTES as u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// Straight from the program's memory.
    Direct,
    /// A `write` that the kernel has also put in its cache.
    WriteThrough,
    /// Dirty pages of the kernel's cache.
    WriteBack,
}

#[derive(Clone, Copy, Debug)]
pub struct Write {
    pub offset: u64,
    pub source: Source,
    pub append: bool,
    /// Its bytes are in the file already, so only the records of the kernel's cache must follow.
    pub is_committed: bool,
    /// Its call waits for the commit, and fails if that does.
    pub is_awaited: bool,
    /// It is an ordinary user's. Its kernel has cleared only the set-id bits that it knows of.
    pub clears_set_id: bool,
    /// The file is one of this job's output files.
    pub printed_by: Option<JobId>,
    /// FUSE numbers its requests as it queues them (`fs/fuse/dev.c`).
    pub sequence: u64,
    pub thread: u32,
    /// It begins where its thread's last request for this handle ended.
    pub continues: bool,
}

impl Write {
    /// The kernel splits a call into requests. If any but the first fails, the program gets a short count and no error
    /// (`fuse_perform_write`, `fuse_direct_io`), so it takes the earlier bytes for written.
    pub async fn hides_error(self, length: u32) -> bool {
        // An append's first request need not be where its call says.
        self.source != Source::WriteBack
            && (self.continues || !self.append)
            && system_calls::has_written_before(self.thread, self.offset, length)
                .await
                .unwrap_or(self.continues)
    }

    /// Eviction writes dirty pages back one by one, and must not wait for itself.
    fn waits_for_cache_room(&self, length: usize) -> bool {
        self.source == Source::WriteThrough || (self.source == Source::WriteBack && length > PAGE_BYTES)
    }
}

/// `data` is for `offset`.
fn with_hole(offset: u64, data: &[u8], hole: &Range<u64>) -> Vec<u8> {
    let place = |at: u64| at.saturating_sub(offset).min(data.len() as u64) as usize;
    let mut data = data.to_vec();
    data[place(hole.start)..place(hole.end)].fill(0);
    data
}

/// Notes the pages that the kernel has, or is reading, and that lack a write to `range`. A store to one is no race with it.
fn note_bypass(state: &mut State, range: &Range<u64>, lacks_write: impl Fn(u64) -> bool) {
    for part in by_page(range) {
        let page = part.start / PAGE_BYTES as u64;
        if lacks_write(page) && (state.twins.get(&part).is_some() || state.exposure.is_busy(page)) {
            state.twins.note_bypass(part);
        }
    }
}

fn held_up_bytes(inode: &Inode) -> usize {
    let pending = &inode.state.lock().pending;
    if pending.time_since_refusal() > HOLDUP_TIME { pending.capacity() } else { 0 }
}

/// Neither open nor held-up buffers come free soon by themselves, so they count together.
fn must_free_open_batches(total_bytes: usize, open_bytes: usize, held_up_bytes: usize) -> bool {
    open_bytes + held_up_bytes > total_bytes / 2
}

/// A buffer for this many bytes is needed first.
struct NeedsBuffer(usize);

/// The numbers of a write's pages that the kernel may have without its bytes. They must be dropped before it returns.
#[must_use]
#[derive(Default)]
pub struct StalePages {
    whole: Vec<u64>,
    /// The last, if the write covers only part of it.
    partial: Option<u64>,
}

impl StalePages {
    /// These pages of a write to `bytes`, in ascending order.
    fn new(mut whole: Vec<u64>, bytes: &Range<u64>) -> Self {
        let page_bytes = PAGE_BYTES as u64;
        let is_partial = !bytes.end.is_multiple_of(page_bytes) || bytes.end - bytes.start < page_bytes;
        let partial = whole.pop_if(|page| is_partial && *page == (bytes.end - 1) / page_bytes);
        Self { whole, partial }
    }

    pub fn all_of(bytes: &Range<u64>) -> Self {
        Self::new(by_page(bytes).map(|part| part.start / PAGE_BYTES as u64).collect(), bytes)
    }

    pub fn is_empty(&self) -> bool {
        self.whole.is_empty() && self.partial.is_none()
    }
}

pub struct Writer {
    inodes: Arc<Inodes>,
    kernel_cache: Arc<KernelCache>,
    committer: Arc<Committer>,
    namespace: Arc<Namespace>,
    buffers: Arc<Buffers>,
    /// For the rest of an append whose first part is committed.
    reserve: Arc<Buffers>,
    /// For each job's user, while appends that are held up have the other buffers. A login machine's users share one.
    users_reserves: Mutex<HashMap<Option<u32>, Arc<Buffers>>>,
}

impl Writer {
    pub fn new(
        inodes: Arc<Inodes>,
        kernel_cache: Arc<KernelCache>,
        committer: Arc<Committer>,
        namespace: Arc<Namespace>,
        buffer_bytes: u64,
    ) -> Self {
        Self {
            inodes,
            kernel_cache,
            committer,
            namespace,
            buffers: Buffers::new(buffer_bytes),
            reserve: Buffers::new(LARGE_BYTES as u64),
            users_reserves: Mutex::default(),
        }
    }

    /// Call it now and then.
    pub fn trim(&self) {
        self.buffers.trim();
        self.reserve.trim();
        self.users_reserves.lock().values().for_each(|reserve| reserve.trim());
    }

    /// Takes the write if that needs no waiting. Only [`Writer::write`] may pass an error on to the program.
    pub fn try_write(&self, file: &OpenFile, write: Write, data: &[u8]) -> Result<Option<StalePages>> {
        if write.waits_for_cache_room(data.len()) && self.kernel_cache.pages().is_full() {
            return Ok(None);
        }
        Ok(self.buffer_write(file, write, data, None)?.ok())
    }

    /// A `write` through the cache must wait for room afterwards, when eviction no longer waits for it.
    pub async fn write(&self, file: &OpenFile, write: Write, data: &[u8]) -> Result<StalePages> {
        let bytes = write.offset..write.offset + data.len() as u64;
        let _request = (write.source == Source::WriteBack).then(|| PageRequest::begin(&file.inode, bytes));
        if write.source == Source::WriteBack && write.waits_for_cache_room(data.len()) {
            self.kernel_cache.wait_for_room().await;
        }
        let mut spare = None;
        loop {
            match self.buffer_write(file, write, data, spare) {
                Ok(Ok(stale)) => return Ok(stale),
                Ok(Err(NeedsBuffer(bytes))) => spare = Some(self.wait_for_buffer(file, bytes).await),
                Err(error) if write.source == Source::WriteBack => return Err(error),
                Err(error) => {
                    return Committer::report_to_write(file, write.hides_error(data.len() as u32))
                        .await
                        .and(Err(error));
                }
            }
        }
    }

    pub async fn drop_stale_pages(&self, inode: &Arc<Inode>, StalePages { whole, partial }: StalePages) {
        let bytes = |first: u64, last: u64| first * PAGE_BYTES as u64..(last + 1) * PAGE_BYTES as u64;
        // A write-back has none of these, and does not hold the inode's lock.
        let is_in_write = !whole.is_empty() || partial.is_some();
        for run in whole.chunk_by(|page, next| page + 1 == *next) {
            self.kernel_cache.drop_pages(inode, bytes(run[0], run[run.len() - 1])).await;
        }
        if let Some(page) = partial {
            self.kernel_cache.drop_unless_locked_for_write(inode, bytes(page, page)).await;
        }
        if is_in_write {
            inode.state.lock().exposure.settle();
        }
    }

    fn buffer_write(
        &self,
        file: &OpenFile,
        write: Write,
        data: &[u8],
        spare: Option<Buffer>,
    ) -> Result<Result<StalePages, NeedsBuffer>> {
        let inode = &file.inode;
        let mut state = inode.state.lock();
        let is_overtaken = write.source == Source::WriteThrough
            && !write.append
            && state.exposure.is_overtaken(write.sequence);
        let with_stores = is_overtaken.then(|| {
            state.twins.with_later_stores(write.offset, data, write.sequence, |page| {
                state.exposure.was_read_again(page)
            })
        });
        let data = with_stores.as_deref().unwrap_or(data);
        let erased = state.punching().map(|hole| with_hole(write.offset, data, &hole));
        let data = erased.as_deref().unwrap_or(data);
        let through_cache = write.source != Source::Direct;
        let with_twins = state.keeps_twins(through_cache);
        if through_cache {
            self.kernel_cache.record(&state, write.offset..write.offset + data.len() as u64, with_twins);
        }
        let job = file.job();
        if write.source == Source::WriteBack {
            // It is taken even after a loss, since we would never learn whether the kernel passed a refusal on.
            state.exposure.note_write_back(write.sequence);
        } else {
            state.losses.of(file)?;
            job.as_ref().filter(|_| inode.is_shared()).map_or(Ok(()), |job| job.check_losses())?;
        }

        let (kind, offset) = match write.source {
            Source::WriteBack if inode.is_shared() => (BatchKind::Patch, write.offset),
            Source::Direct | Source::WriteThrough if write.append => (BatchKind::Append, state.size()),
            _ => (BatchKind::Overwrite, write.offset),
        };
        if offset + data.len() as u64 > FILE_BYTES_MAX {
            return Err(FileError::TooLarge);
        }
        if let Some(hole) = state.punching() {
            // Or its zeros would pass for stores, which the hole itself would then seem to have raced.
            let within = |at: u64| at.clamp(offset, offset + data.len() as u64);
            state.twins.zero(within(hole.start)..within(hole.end));
        }
        let before = (kind == BatchKind::Patch).then(|| state.twins.before(offset, data));
        if kind == BatchKind::Patch && state.twins.end_at(offset + data.len() as u64) {
            state.distrust_cache();
        }
        if data.is_empty() || before.as_deref() == Some(data) {
            state.twins.note_write_back(offset, data.len(), write.sequence);
            return Ok(Ok(StalePages::default()));
        }
        let segment = Segment { offset, after: data, before: before.as_deref() };
        state.note_write();
        if !write.is_committed
            && let Err(needs) = self.push(inode, &mut state, (kind, write), segment, spare)
        {
            return Ok(Err(needs));
        }
        if let Some(next) = &mut *file.next_offset.lock() {
            *next = write.offset + data.len() as u64;
        }
        let batch = state.pending.newest_batch();
        job.inspect(|job| state.losses.note_write(job, batch, write.is_awaited));
        if write.is_awaited {
            state.losses.note_awaited(file, batch);
        } else {
            state.losses.note_accepted((write.source != Source::WriteBack).then_some(file), batch);
        }
        if write.source == Source::WriteBack {
            state.losses.note_write_back(batch, &segment.range());
        }
        let range = write.offset..write.offset + data.len() as u64;
        let zeroed: Vec<_> = state.kernel_size.pages_zeroed_before(write.offset).collect();
        if write.source == Source::WriteBack {
            state.kernel_size.let_grow(range.end);
        } else {
            state.kernel_size.note_extension(range.end);
        }
        if write.source == Source::WriteThrough {
            state.ceiling.note_cached_write(&range);
        }
        let mut whole = match write.source {
            Source::WriteThrough if kind == BatchKind::Append => state.exposure.take_misplaced(&range),
            Source::WriteThrough => state.exposure.take_stale(&range),
            Source::Direct | Source::WriteBack => Default::default(),
        };
        // A twin must have these bytes just if its page has them. Otherwise a later write-back would undo the write, or
        // lose those bytes of a store that equal what the write replaced.
        if with_twins && through_cache {
            state.twins.update(write.offset, data, &whole);
        }
        if with_twins {
            note_bypass(&mut state, &range, |page| !through_cache || whole.contains(&page));
        }
        if write.source == Source::WriteThrough && !zeroed.is_empty() {
            whole.extend(zeroed);
            whole.sort_unstable();
            whole.dedup();
        }
        if kind == BatchKind::Patch {
            self.inodes.mark_patched(inode);
            state.twins.note_write_back(offset, data.len(), write.sequence);
        }
        Ok(Ok(StalePages::new(whole, &range)))
    }

    fn push(
        &self,
        inode: &Arc<Inode>,
        state: &mut State,
        (kind, write): (BatchKind, Write),
        segment: Segment<&[u8]>,
        spare: Option<Buffer>,
    ) -> Result<(), NeedsBuffer> {
        if state.pending.open_batch().is_some_and(|batch| !batch.admits(kind, segment.buffer_bytes())) {
            self.committer.seal(inode, state);
        }
        let needed = state.pending.open_batch().map_or(0, Batch::len) + segment.buffer_bytes();
        if needed > state.pending.open_capacity() {
            let spare = spare.filter(|buffer| buffer.capacity() >= needed);
            let buffer = spare.or_else(|| self.buffers.try_take(needed)).ok_or(NeedsBuffer(needed))?;
            state.pending.use_buffer(kind, buffer);
            self.inodes.mark_unsettled(inode);
        }
        let unchecked = segment.before.map(|_| state.twins.unchecked(&segment.range()));
        state.pending.push(
            segment,
            unchecked.unwrap_or_default(),
            write.clears_set_id && inode.is_shared(),
            write.printed_by,
        );
        if kind == BatchKind::Append && inode.is_shared() {
            state.pending.note_appender(write.thread);
        }
        if needed == LARGE_BYTES {
            self.committer.seal(inode, state);
        }
        Ok(())
    }

    /// Sealed batches free their buffers by themselves. Open ones are sent early only if they crowd those out.
    async fn wait_for_buffer(&self, file: &OpenFile, bytes: usize) -> Buffer {
        let mut buffer = std::pin::pin!(self.buffers.take(bytes));
        loop {
            let inodes = self.inodes.unsettled();
            let open_bytes: usize =
                inodes.iter().map(|inode| inode.state.lock().pending.open_capacity()).sum();
            let others_held_up_bytes = match held_up_bytes(&file.inode) {
                0 => inodes.iter().map(|inode| held_up_bytes(inode)).sum(),
                _ => 0,
            };
            let is_crowded_out = others_held_up_bytes > self.buffers.total_bytes() / 2;
            if is_crowded_out && let Some(buffer) = self.take_from_users_reserve(file, bytes) {
                return buffer;
            }
            if must_free_open_batches(self.buffers.total_bytes(), open_bytes, others_held_up_bytes) {
                inodes.iter().for_each(|inode| self.committer.seal(inode, &mut inode.state.lock()));
            }
            if let Ok(buffer) = tokio::time::timeout(PRESSURE_CHECK_PERIOD, &mut buffer).await {
                return buffer;
            }
            // All buffers may be waiting for another node's `write` to end, and all of that node's for this one.
            let keeps_others_waiting = file.inode.state.lock().pending.has_committed_part();
            if keeps_others_waiting && let Some(buffer) = self.reserve.try_take(bytes) {
                return buffer;
            }
        }
    }

    fn take_from_users_reserve(&self, file: &OpenFile, bytes: usize) -> Option<Buffer> {
        let user = file.job().map(|job| job.uid);
        self.users_reserves
            .lock()
            .entry(user)
            .or_insert_with(|| Buffers::new(USERS_RESERVE_BYTES))
            .try_take(bytes)
    }

    /// The kernel drops the hole's pages only afterwards, so a thread that stores to one could have all of it written again.
    /// Until we have had them dropped, write-backs are taken to have zeros there.
    pub async fn punch(&self, file: &OpenFile, range: Range<u64>) -> Result<()> {
        self.erase(file, range, false).await
    }

    /// Like [`Self::punch`], but the hole has reserved room. If there is none, it erases nothing.
    pub async fn zero(&self, file: &OpenFile, range: Range<u64>) -> Result<()> {
        // Stores that come during the erasing are dropped, so a refusal should come before it.
        self.namespace.reserve(&file.inode, range.clone()).await?;
        let is_one_change = self.namespace.can_zero().await?;
        self.erase(file, range.clone(), is_one_change).await?;
        if is_one_change { Ok(()) } else { self.namespace.reserve(&file.inode, range).await }
    }

    async fn erase(&self, file: &OpenFile, range: Range<u64>, reserves: bool) -> Result<()> {
        self.committer.collect_others_stores(&file.inode).await?;
        file.inode.state.lock().begin_punch(range.clone());
        let outcome = self.commit_hole(file, range.clone(), reserves).await;
        self.kernel_cache.drop_pages(&file.inode, range).await;
        file.inode.state.lock().end_punch();
        outcome
    }

    async fn commit_hole(&self, file: &OpenFile, range: Range<u64>, reserves: bool) -> Result<()> {
        let (offset, length) = (range.start, range.end - range.start);
        self.committer.sync(file).await?;
        if reserves {
            self.namespace.zero(&file.inode, range.clone()).await?;
        } else {
            self.namespace.change(Change::Punch { inode: file.inode.id, offset, length }).await?;
        }
        file.inode.state.lock().note_erased(range);
        // A change of size that follows in the same call waits for the mappings itself.
        let is_resizing = file.inode.state.lock().mapping.is_resizing();
        if is_resizing { Ok(()) } else { self.committer.announce(&file.inode).await }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn open_batches_are_freed_whenever_they_and_held_up_ones_leave_no_room_for_a_large_buffer() {
        for total in (4..32).map(|mib| mib << 20) {
            for (open, held_up) in (0..16).flat_map(|open| (0..16).map(move |held_up| (open, held_up))) {
                let is_stuck = (open + held_up + 1) * LARGE_BYTES > total;
                assert!(
                    !is_stuck || must_free_open_batches(total, open * LARGE_BYTES, held_up * LARGE_BYTES)
                );
            }
        }
    }
}
