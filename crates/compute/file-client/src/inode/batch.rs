//! Writes to one file, packed into one buffer.

use std::ops::Range;

use bytes::Bytes;
use sk_protocol::ids::JobId;
use sk_protocol::storage::{ChunkId, CommitMode, Extent};

use crate::inode::buffers::{Buffer, LARGE_BYTES, Room};

/// Reads scan the pieces, and a commit lists them.
const PIECES_MAX: usize = 2048;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BatchKind {
    Overwrite,
    /// Goes wherever the file ends at the commit, so its offsets are only a guess.
    Append,
    /// Pages from a shared mapping. Each piece is followed in the buffer by what it was before the program
    /// touched it, and only the bytes that differ are written.
    Patch,
}

impl BatchKind {
    /// A patch's depends on what it finds.
    pub fn commit_mode(self) -> Option<CommitMode> {
        match self {
            Self::Overwrite => Some(CommitMode::Overwrite),
            Self::Append => Some(CommitMode::Append),
            Self::Patch => None,
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Piece {
    offset: u64,
    start: usize,
    length: usize,
}

impl Piece {
    fn end(&self) -> u64 {
        self.offset + self.length as u64
    }

    fn within(&self, range: Range<u64>) -> Option<Self> {
        let (offset, end) = (self.offset.max(range.start), self.end().min(range.end));
        let length = end.checked_sub(offset).filter(|&length| length > 0)? as usize;
        Some(Self { offset, start: self.start + (offset - self.offset) as usize, length })
    }
}

/// Later pieces lie over earlier ones.
#[derive(Clone)]
pub struct Batch<Data = Bytes> {
    pub kind: BatchKind,
    pieces: Vec<Piece>,
    end: u64,
    pub data: Data,
    /// The bytes of a patch whose twins were missing, or lacked one of this machine's own writes. If the file differs from
    /// their twins, that shows no race.
    pub unchecked: Vec<Range<u64>>,
    /// An ordinary user has made one of its writes.
    pub clears_set_id: bool,
    /// The file is one of this job's output files, and the job has made all its writes.
    pub printed_by: Option<JobId>,
}

/// Part of a write. With `before`, only the bytes that differ from it count.
#[derive(Clone, Copy)]
pub struct Segment<Data> {
    pub offset: u64,
    pub after: Data,
    pub before: Option<Data>,
}

impl<Data: AsRef<[u8]>> Segment<Data> {
    pub fn range(&self) -> Range<u64> {
        self.offset..self.offset + self.after.as_ref().len() as u64
    }

    pub fn buffer_bytes(&self) -> usize {
        self.after.as_ref().len() * if self.before.is_some() { 2 } else { 1 }
    }

    /// `contents` holds the file's bytes from `contents_offset` on, and must cover the segment.
    pub fn apply(&self, contents: &mut [u8], contents_offset: u64) {
        let after = self.after.as_ref();
        let target = &mut contents[(self.offset - contents_offset) as usize..][..after.len()];
        let Some(before) = &self.before else { return target.copy_from_slice(after) };
        for ((target, &after), &before) in target.iter_mut().zip(after).zip(before.as_ref()) {
            *target = if after == before { *target } else { after };
        }
    }
}

impl<Data: AsRef<[u8]>> Batch<Data> {
    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn len(&self) -> usize {
        self.data.as_ref().len()
    }

    fn with_data<New>(self, convert: impl FnOnce(Data) -> New) -> Batch<New> {
        let Self { kind, pieces, end, data, unchecked, clears_set_id, printed_by } = self;
        Batch { kind, pieces, end, data: convert(data), unchecked, clears_set_id, printed_by }
    }

    pub fn piece_count(&self) -> usize {
        self.pieces.len()
    }

    /// What the batch does to `range`, in order.
    pub fn segments(&self, range: Range<u64>) -> impl Iterator<Item = Segment<&[u8]>> {
        self.pieces.iter().filter_map(move |piece| {
            let Piece { offset, start, length } = piece.within(range.clone())?;
            let data = &self.data.as_ref()[start..];
            let before = (self.kind == BatchKind::Patch).then(|| &data[piece.length..][..length]);
            Some(Segment { offset, after: &data[..length], before })
        })
    }
}

impl Batch<Buffer> {
    pub fn new(kind: BatchKind, data: Buffer) -> Self {
        Self {
            kind,
            pieces: Vec::new(),
            end: 0,
            data,
            unchecked: Vec::new(),
            clears_set_id: false,
            printed_by: None,
        }
    }

    /// Whether a write could join, given a large enough buffer. It is never split, so appends stay whole.
    pub fn admits(&self, kind: BatchKind, bytes: usize) -> bool {
        self.kind == kind && self.len() + bytes <= LARGE_BYTES && self.pieces.len() < PIECES_MAX
    }

    pub fn move_to(&mut self, mut larger: Buffer) {
        larger.push(&self.data);
        self.data = larger;
    }

    pub fn push(&mut self, segment: Segment<&[u8]>) {
        assert_eq!(segment.before.is_some(), self.kind == BatchKind::Patch);
        let piece = Piece { offset: segment.offset, start: self.len(), length: segment.after.len() };
        self.end = self.end.max(piece.end());
        self.data.push(segment.after);
        self.data.push(segment.before.unwrap_or_default());
        match self.pieces.last_mut() {
            Some(last) if (last.end(), last.start + last.length) == (piece.offset, piece.start) => {
                last.length += piece.length
            }
            _ => self.pieces.push(piece),
        }
    }

    /// For an overwrite. Leaves out whatever lies in the range, and says whether it has. It does not if that would add too many pieces.
    pub fn erase(&mut self, range: Range<u64>) -> bool {
        let rests = self
            .pieces
            .iter()
            .flat_map(|piece| [piece.within(0..range.start), piece.within(range.end..u64::MAX)]);
        let rests: Vec<_> = rests.flatten().collect();
        let fits = rests.len() <= PIECES_MAX;
        if fits {
            self.end = rests.iter().map(Piece::end).max().unwrap_or(0);
            self.pieces = rests;
        }
        fits
    }

    pub fn freeze(self) -> (Batch, Room) {
        let mut room = None;
        let frozen = self.with_data(|buffer| {
            let (data, its_room) = buffer.freeze();
            room = Some(its_room);
            data
        });
        (frozen, room.expect("it has just been set"))
    }
}

impl Batch {
    pub fn empty_append() -> Self {
        Self {
            kind: BatchKind::Append,
            pieces: Vec::new(),
            end: 0,
            data: Bytes::new(),
            unchecked: Vec::new(),
            clears_set_id: false,
            printed_by: None,
        }
    }

    /// The extents that say this batch, once its buffer is stored as `chunk`. An append's count from the
    /// file's end, after `appended_before` bytes of the same commit.
    pub fn extents(&self, chunk: ChunkId, appended_before: u64) -> Vec<Extent> {
        let extent = |offset, start: usize, length: usize| Extent {
            offset,
            length: length as u32,
            chunk,
            chunk_offset: start as u32,
        };
        match self.kind {
            BatchKind::Overwrite => {
                self.pieces.iter().map(|piece| extent(piece.offset, piece.start, piece.length)).collect()
            }
            BatchKind::Append => vec![extent(appended_before, 0, self.len())],
            BatchKind::Patch => unreachable!("a patch's buffer is never stored"),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use sk_protocol::storage::SessionId;

    use super::*;
    use crate::inode::buffers::Buffers;

    proptest! {
        #[test]
        fn reads_and_commits_both_see_the_writes_and_erasures_in_order(
            writes in vec((0..200u64, vec(any::<u8>(), 1..56), prop::option::weighted(0.3, 1..150u64)), 1..20),
            start in 0..256usize,
        ) {
            let mut batch = Batch::new(BatchKind::Overwrite, Buffers::new(1 << 20).try_take(1).unwrap());
            let mut expected = [0; 256];
            for (offset, data, erased) in &writes {
                if let Some(length) = *erased {
                    prop_assert!(batch.erase(*offset..offset + length));
                    expected[*offset as usize..].iter_mut().take(length as usize).for_each(|byte| *byte = 0);
                }
                batch.push(Segment { offset: *offset, after: data, before: None });
                expected[*offset as usize..][..data.len()].copy_from_slice(data);
            }
            let (batch, _) = batch.freeze();

            let mut read = vec![0; 256 - start];
            batch.segments(start as u64..256).for_each(|segment| segment.apply(&mut read, start as u64));
            prop_assert_eq!(&read, &expected[start..]);

            let mut committed = [0; 256];
            for extent in batch.extents(ChunkId { session: SessionId(1), sequence: 1 }, 0) {
                let data = &batch.data[extent.chunk_offset as usize..][..extent.length as usize];
                committed[extent.offset as usize..extent.end() as usize].copy_from_slice(data);
            }
            prop_assert_eq!(committed, expected);
        }
    }

    #[test]
    fn a_patch_leaves_alone_the_bytes_that_it_did_not_change() {
        let mut batch = Batch::new(BatchKind::Patch, Buffers::new(1 << 20).try_take(1).unwrap());
        batch.push(Segment { offset: 1, after: b"A-C-", before: Some(b"----") });
        let mut theirs = *b"..b.d";
        batch.segments(0..5).for_each(|segment| segment.apply(&mut theirs, 0));
        assert_eq!(&theirs, b".AbCd");
    }
}
