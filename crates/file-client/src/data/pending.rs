//! One file's writes that are not yet committed, oldest first.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Instant;

use bytes::Bytes;
use sk_storage_client::StoredChunk;
use tokio::task::JoinHandle;

use super::batch::{Batch, BatchKind, Stroke};
use super::buffers::{Buffer, Room};
use crate::client::Result;

/// A batch that takes no more writes. It stays readable until it is committed.
pub(super) struct Sealed {
    pub batch: Batch,
    /// Taken by the committer. A patch has none.
    pub upload: Option<JoinHandle<Result<StoredChunk>>>,
    pub _room: Room,
}

#[derive(Default)]
pub struct Pending {
    pub(super) sealed: VecDeque<Sealed>,
    pub(super) open: Option<(Batch<Buffer>, Instant)>,
    /// How many batches were ever sealed.
    pub(super) sealed_count: u64,
}

impl Pending {
    pub fn is_empty(&self) -> bool {
        self.sealed.is_empty() && self.open.is_none()
    }

    pub fn open_since(&self) -> Option<Instant> {
        self.open.as_ref().map(|(_, since)| *since)
    }

    pub(super) fn open_capacity(&self) -> usize {
        self.open.as_ref().map_or(0, |(batch, _)| batch.data.capacity())
    }

    pub fn discard_open(&mut self) {
        self.open = None;
    }

    /// Each batch's kind, end and length.
    fn outlines(&self) -> impl Iterator<Item = (BatchKind, u64, usize)> {
        let sealed = self.sealed.iter().map(|Sealed { batch, .. }| (batch.kind, batch.end(), batch.len()));
        sealed.chain(self.open.iter().map(|(batch, _)| (batch.kind, batch.end(), batch.len())))
    }

    pub fn end(&self) -> u64 {
        self.outlines().map(|(_, end, _)| end).max().unwrap_or(0)
    }

    pub(super) fn end_without_appends(&self) -> u64 {
        self.outlines()
            .filter(|(kind, ..)| *kind != BatchKind::Append)
            .map(|(_, end, _)| end)
            .max()
            .unwrap_or(0)
    }

    pub fn bytes(&self) -> u64 {
        self.outlines().map(|(.., length)| length as u64).sum()
    }

    pub fn has_patches(&self) -> bool {
        self.outlines().any(|(kind, ..)| kind == BatchKind::Patch)
    }

    pub(super) fn has_appends(&self) -> bool {
        self.outlines().any(|(kind, ..)| kind == BatchKind::Append)
    }

    /// Copies of what is written in `range`, in order. Appends have no place yet, and are left out.
    pub(super) fn strokes(&self, range: Range<u64>) -> Vec<Stroke<Bytes>> {
        let mut strokes = Vec::new();
        for Sealed { batch, .. } in &self.sealed {
            copy_strokes(batch, &range, &mut strokes);
        }
        if let Some((batch, _)) = &self.open {
            copy_strokes(batch, &range, &mut strokes);
        }
        strokes
    }
}

fn copy_strokes(batch: &Batch<impl AsRef<[u8]>>, range: &Range<u64>, into: &mut Vec<Stroke<Bytes>>) {
    if batch.kind != BatchKind::Append {
        into.extend(batch.strokes(range.clone()).map(|stroke| Stroke {
            offset: stroke.offset,
            after: Bytes::copy_from_slice(stroke.after),
            before: stroke.before.map(Bytes::copy_from_slice),
        }));
    }
}
