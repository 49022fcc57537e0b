//! One file's writes that are not yet committed, oldest first.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::Bytes;
use sk_protocol::ids::JobId;
use sk_protocol::storage::FileTime;
use sk_storage_client::StoredChunk;
use tokio::task::JoinHandle;

use crate::Result;
use crate::inode::batch::{Batch, BatchKind, Segment};
use crate::inode::buffers::{Buffer, Room};

/// A batch that takes no more writes. It stays readable until it is committed.
pub struct Sealed {
    pub batch: Batch,
    pub written_at: FileTime,
    /// It may end in the middle of a `write` that appends.
    pub is_part: bool,
    /// Taken by the committer. A patch has none.
    pub upload: Option<JoinHandle<Result<StoredChunk>>>,
    pub room: Option<Room>,
}

#[derive(Default)]
pub struct Pending {
    sealed: VecDeque<Sealed>,
    open: Option<(Batch<Buffer>, Instant)>,
    /// How many batches were ever sealed.
    sealed_count: u64,
    /// The thread that appended last, unless its `write` is known to be over.
    appender: Option<u32>,
    /// The open batch is to be sealed once it is.
    awaits_end_of_write: bool,
    /// The last append that was sealed is a part.
    has_part: bool,
    /// Since when the oldest batch has waited for another node's append to end, or for room within a quota.
    refused_at: Option<Instant>,
    /// Until no sealed batch is left, each is stored only when it is the oldest.
    stores_in_order: bool,
    /// A task is committing the sealed batches, or is still recording the loss of the last ones.
    has_task: bool,
}

impl Pending {
    pub fn is_empty(&self) -> bool {
        self.sealed.is_empty() && self.open.is_none()
    }

    /// How many batches have been committed or lost.
    pub fn settled_count(&self) -> u64 {
        self.sealed_count - self.sealed.len() as u64
    }

    /// The number of the batch that took the last write, counting from one.
    pub fn newest_batch(&self) -> u64 {
        self.sealed_count + u64::from(self.open.is_some())
    }

    pub fn open_since(&self) -> Option<Instant> {
        self.open.as_ref().map(|(_, since)| *since)
    }

    pub fn open_capacity(&self) -> usize {
        self.open.as_ref().map_or(0, |(batch, _)| batch.data.capacity())
    }

    /// What its batches take of the buffers.
    pub fn capacity(&self) -> usize {
        let rooms = self.sealed.iter().filter_map(|sealed| sealed.room.as_ref());
        rooms.map(Room::num_permits).sum::<usize>() + self.open_capacity()
    }

    pub fn discard_open(&mut self) {
        self.open = None;
    }

    /// The open batch, if it is the only one and its place in the file is known.
    fn sole_overwrite(&mut self) -> Option<&mut Batch<Buffer>> {
        let (batch, _) = self.open.as_mut().filter(|_| !self.has_task)?;
        (batch.kind == BatchKind::Overwrite).then_some(batch)
    }

    /// Takes back the writes to a range. Says whether none is left there, as one that is on its way may be.
    pub fn erase(&mut self, range: Range<u64>) -> bool {
        let Some(batch) = self.sole_overwrite() else { return self.is_empty() };
        let is_erased = batch.erase(range);
        if batch.piece_count() == 0 {
            self.discard_open();
        }
        is_erased
    }

    /// Whether a write that is not yet on its way lies below this offset.
    pub fn has_open_write_below(&self, offset: u64) -> bool {
        self.open_batch().is_some_and(|batch| batch.segments(0..offset).next().is_some())
    }

    pub fn open_batch(&self) -> Option<&Batch<Buffer>> {
        self.open.as_ref().map(|(batch, _)| batch)
    }

    /// Moves the open batch to a larger buffer, or begins one of this kind.
    pub fn use_buffer(&mut self, kind: BatchKind, buffer: Buffer) {
        match &mut self.open {
            Some((batch, _)) => batch.move_to(buffer),
            open => *open = Some((Batch::new(kind, buffer), Instant::now())),
        }
    }

    /// `unchecked` is for a patch: see [`Batch::unchecked`].
    pub fn push(
        &mut self,
        segment: Segment<&[u8]>,
        unchecked: Vec<Range<u64>>,
        clears_set_id: bool,
        printed_by: Option<JobId>,
    ) {
        let (batch, _) = self.open.as_mut().expect("it has been given a buffer");
        batch.printed_by = printed_by.filter(|&job| batch.len() == 0 || batch.printed_by == Some(job));
        batch.push(segment);
        batch.unchecked.extend(unchecked);
        batch.clears_set_id |= clears_set_id;
    }

    /// The caller must then [queue](Pending::enqueue) the batch, or [say that it is committed](Pending::note_committed_at_once).
    pub fn take_open(&mut self) -> Option<Batch<Buffer>> {
        self.open.take().map(|(batch, _)| batch)
    }

    /// Says whether a task must be started to commit it.
    pub fn enqueue(&mut self, sealed: Sealed) -> bool {
        if sealed.batch.kind == BatchKind::Append {
            self.has_part = sealed.is_part;
        }
        self.sealed.push_back(sealed);
        self.sealed_count += 1;
        !std::mem::replace(&mut self.has_task, true)
    }

    /// Ends the task, unless batches are left for it.
    pub fn keeps_its_task(&mut self) -> bool {
        self.has_task = !self.sealed.is_empty();
        self.has_task
    }

    /// Whether all that was sealed is settled.
    pub fn is_idle(&self) -> bool {
        !self.has_task
    }

    pub fn note_committed_at_once(&mut self) {
        self.sealed_count += 1;
    }

    pub fn sealed(&self) -> &VecDeque<Sealed> {
        &self.sealed
    }

    pub fn sealed_count(&self) -> u64 {
        self.sealed_count
    }

    pub fn take_upload(&mut self, index: usize) -> Option<JoinHandle<Result<StoredChunk>>> {
        self.sealed[index].upload.take()
    }

    /// So many of the oldest batches have been committed.
    pub fn note_committed(&mut self, count: usize) {
        self.sealed.drain(..count);
        self.refused_at = None;
        self.stores_in_order &= !self.sealed.is_empty();
    }

    pub fn stores_in_order(&self) -> bool {
        self.stores_in_order
    }

    /// Gives the batches, whose uploads must be replaced.
    pub fn begin_storing_in_order(&mut self) -> impl Iterator<Item = &mut Sealed> {
        self.stores_in_order = true;
        self.sealed.iter_mut()
    }

    pub fn lose_all(&mut self) {
        self.sealed.drain(..).filter_map(|sealed| sealed.upload).for_each(|upload| upload.abort());
        self.discard_open();
        (self.refused_at, self.stores_in_order) = (None, false);
    }

    pub fn note_refusal(&mut self) {
        self.refused_at.get_or_insert_with(Instant::now);
    }

    pub fn time_since_refusal(&self) -> Duration {
        self.refused_at.map_or(Duration::ZERO, |at| at.elapsed())
    }

    pub fn appender(&self) -> Option<u32> {
        self.appender
    }

    pub fn note_appender(&mut self, thread: u32) {
        self.appender = Some(thread);
    }

    pub fn awaits_end_of_write(&self) -> bool {
        self.awaits_end_of_write
    }

    /// Says whether that is news.
    pub fn await_end_of_write(&mut self) -> bool {
        !std::mem::replace(&mut self.awaits_end_of_write, true)
    }

    /// Says whether the open batch must now be sealed.
    pub fn note_end_of_write(&mut self) -> bool {
        self.appender = None;
        std::mem::take(&mut self.awaits_end_of_write)
    }

    pub fn has_part(&self) -> bool {
        self.has_part
    }

    /// Whether other nodes' appends are waiting for the rest of a `write`.
    pub fn has_committed_part(&self) -> bool {
        self.has_part && self.sealed.is_empty()
    }

    /// Each batch's kind, end and length.
    fn outlines(&self) -> impl Iterator<Item = (BatchKind, u64, usize)> {
        let sealed = self.sealed.iter().map(|Sealed { batch, .. }| (batch.kind, batch.end(), batch.len()));
        sealed.chain(self.open.iter().map(|(batch, _)| (batch.kind, batch.end(), batch.len())))
    }

    /// The size that these writes give the file at least. A patch never changes a file's size.
    pub fn end(&self) -> u64 {
        self.end_of_overwrites().max(self.end_of(BatchKind::Append))
    }

    pub fn end_of_overwrites(&self) -> u64 {
        self.end_of(BatchKind::Overwrite)
    }

    fn end_of(&self, chosen: BatchKind) -> u64 {
        self.outlines().filter(|(kind, ..)| *kind == chosen).map(|(_, end, _)| end).max().unwrap_or(0)
    }

    pub fn bytes(&self) -> u64 {
        self.outlines().map(|(.., length)| length as u64).sum()
    }

    pub fn has_patches(&self) -> bool {
        self.outlines().any(|(kind, ..)| kind == BatchKind::Patch)
    }

    pub fn has_appends(&self) -> bool {
        self.outlines().any(|(kind, ..)| kind == BatchKind::Append)
    }

    pub fn patches(&self) -> impl Iterator<Item = Segment<&[u8]>> {
        self.all_segments().filter(|segment| segment.before.is_some())
    }

    fn all_segments(&self) -> impl Iterator<Item = Segment<&[u8]>> {
        let sealed = self.sealed.iter().flat_map(|sealed| sealed.batch.segments(0..u64::MAX));
        let open = self.open.iter().flat_map(|(batch, _)| batch.segments(0..u64::MAX));
        sealed.chain(open)
    }

    /// Copies of what is written in `range`, in order. Appends have no place yet, and are left out.
    pub fn segments(&self, range: Range<u64>) -> Vec<Segment<Bytes>> {
        let mut segments = Vec::new();
        for Sealed { batch, .. } in &self.sealed {
            copy_segments(batch, &range, &mut segments);
        }
        if let Some((batch, _)) = &self.open {
            copy_segments(batch, &range, &mut segments);
        }
        segments
    }
}

fn copy_segments(batch: &Batch<impl AsRef<[u8]>>, range: &Range<u64>, into: &mut Vec<Segment<Bytes>>) {
    if batch.kind != BatchKind::Append {
        into.extend(batch.segments(range.clone()).map(|segment| Segment {
            offset: segment.offset,
            after: Bytes::copy_from_slice(segment.after),
            before: segment.before.map(Bytes::copy_from_slice),
        }));
    }
}
