//! Taking writes into buffers.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use sk_protocol::page::PAGE_BYTES;
use sk_protocol::storage::{Change, FILE_BYTES_MAX, FileError};

use super::batch::{Batch, BatchKind, Stroke};
use super::buffers::{Buffer, LARGE_BYTES};
use crate::client::{Client, Result};
use crate::handles::OpenFile;
use crate::inode::{Inode, State};

const PRESSURE_CHECK_PERIOD: Duration = Duration::from_millis(10);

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
}

impl Write {
    /// Eviction writes dirty pages back one by one, and must not wait for itself.
    fn waits_for_cache_room(&self, length: usize) -> bool {
        self.source == Source::WriteThrough || (self.source == Source::WriteBack && length > PAGE_BYTES)
    }
}

/// A buffer for this many bytes is needed first.
struct NeedsBuffer(usize);

impl Client {
    /// Takes the write if that needs no waiting.
    pub fn try_write(self: &Arc<Self>, file: &OpenFile, write: Write, data: &[u8]) -> Result<bool> {
        if write.waits_for_cache_room(data.len()) && self.page_cache.is_full() {
            return Ok(false);
        }
        Ok(self.buffer_write(file, write, data, None)?.is_none())
    }

    pub async fn write(self: &Arc<Self>, file: &OpenFile, write: Write, data: &[u8]) -> Result<()> {
        if write.waits_for_cache_room(data.len()) {
            self.wait_for_cache_room().await;
        }
        let mut spare = None;
        while let Some(NeedsBuffer(bytes)) = self.buffer_write(file, write, data, spare)? {
            spare = Some(self.wait_for_buffer(bytes).await);
        }
        Ok(())
    }

    fn buffer_write(
        self: &Arc<Self>,
        file: &OpenFile,
        write: Write,
        data: &[u8],
        spare: Option<Buffer>,
    ) -> Result<Option<NeedsBuffer>> {
        let inode = &file.inode;
        let mut state = inode.state.lock();
        let with_twins = state.mappable_handles > 0;
        let through_cache = write.source != Source::Direct;
        if through_cache {
            state.has_cached_pages = true;
            self.record_cached(&state, write.offset..write.offset + data.len() as u64, with_twins);
        }
        state.losses.report_since(file.losses_at_open)?;

        let (kind, offset) = match write.source {
            Source::WriteBack if inode.is_shared() => (BatchKind::Patch, write.offset),
            Source::Direct | Source::WriteThrough if write.append => (BatchKind::Append, state.size()),
            _ => (BatchKind::Overwrite, write.offset),
        };
        if offset + data.len() as u64 > FILE_BYTES_MAX {
            return Err(FileError::TooLarge);
        }
        let before = (kind == BatchKind::Patch).then(|| state.twins.before(offset, data));
        if data.is_empty() || before.as_deref() == Some(data) {
            return Ok(None);
        }
        let stroke = Stroke { offset, after: data, before: before.as_deref() };
        if let Err(needs) = self.push(inode, &mut state, kind, stroke, spare) {
            return Ok(Some(needs));
        }
        if with_twins {
            state.twins.update(write.offset, data, through_cache);
        }
        state.note_write();
        Ok(None)
    }

    fn push(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut State,
        kind: BatchKind,
        stroke: Stroke<&[u8]>,
        spare: Option<Buffer>,
    ) -> std::result::Result<(), NeedsBuffer> {
        if state.pending.open.as_ref().is_some_and(|(batch, _)| !batch.admits(kind, stroke.buffer_bytes())) {
            self.seal(inode, state);
        }
        let needed = state.pending.open.as_ref().map_or(0, |(batch, _)| batch.len()) + stroke.buffer_bytes();
        if needed > state.pending.open_capacity() {
            let spare = spare.filter(|buffer| buffer.capacity() >= needed);
            let buffer = spare.or_else(|| self.buffers.try_take(needed)).ok_or(NeedsBuffer(needed))?;
            match &mut state.pending.open {
                Some((batch, _)) => batch.move_to(buffer),
                open => *open = Some((Batch::new(kind, buffer), Instant::now())),
            }
            self.inodes.mark_unsettled(inode);
        }
        state.pending.open.as_mut().expect("it has room").0.push(stroke);
        if needed == LARGE_BYTES {
            self.seal(inode, state);
        }
        Ok(())
    }

    /// Sealed batches free their buffers by themselves. Open ones are sent early only if they crowd those out.
    async fn wait_for_buffer(self: &Arc<Self>, bytes: usize) -> Buffer {
        let mut buffer = std::pin::pin!(self.buffers.take(bytes));
        loop {
            let inodes = self.inodes.unsettled();
            let open_bytes: usize =
                inodes.iter().map(|inode| inode.state.lock().pending.open_capacity()).sum();
            if open_bytes > self.buffers.total_bytes() / 2 {
                inodes.iter().for_each(|inode| self.seal(inode, &mut inode.state.lock()));
            }
            if let Ok(buffer) = tokio::time::timeout(PRESSURE_CHECK_PERIOD, &mut buffer).await {
                return buffer;
            }
        }
    }

    pub async fn punch(self: &Arc<Self>, file: &OpenFile, range: Range<u64>) -> Result<()> {
        self.sync(file).await?;
        let (offset, length) = (range.start, range.end - range.start);
        self.change(Change::Punch { inode: file.inode.id, offset, length }).await?;
        file.inode.state.lock().twins.zero(range);
        Ok(())
    }
}
