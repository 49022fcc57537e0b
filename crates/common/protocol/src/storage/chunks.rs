//! Immutable, checksummed pieces of files.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::{Disk, Life, SessionId};
use crate::rpc::{Payload, Rpc};

pub const CHUNK_BYTES_MAX: usize = 4 << 20;
/// The largest chunk that may travel [inside its commit](super::NewChunk::inline).
pub const INLINE_BYTES_MAX: usize = 64 << 10;
/// Each block of a chunk has its own checksum, so that a small read is checked without fetching the rest.
pub const BLOCK_BYTES: usize = 16 << 10;
/// A [hold](ChunkRequest::Hold) that is not renewed ends, since it may be a late request of an earlier leader's.
pub const HOLD_LASTS: Duration = Duration::from_secs(120);

/// Made up by the writer without asking anyone, and never used for other bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChunkId {
    pub session: SessionId,
    pub sequence: u64,
}

/// A chunk's id says which it is. A session numbers each kind from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChunkKind {
    Ordinary,
    Scratch,
    Compacted,
    Reserved,
    ReservedScratch,
}

impl ChunkId {
    const SCRATCH_BIT: u64 = 1 << 63;
    const COMPACTED_BIT: u64 = 1 << 62;
    const RESERVED_BIT: u64 = 1 << 61;

    pub fn new(session: SessionId, number: u64, kind: ChunkKind) -> Self {
        let bit = match kind {
            ChunkKind::Ordinary => 0,
            ChunkKind::Scratch => Self::SCRATCH_BIT,
            ChunkKind::Compacted => Self::COMPACTED_BIT,
            ChunkKind::Reserved => Self::RESERVED_BIT,
            ChunkKind::ReservedScratch => Self::RESERVED_BIT | Self::SCRATCH_BIT,
        };
        Self { session, sequence: number | bit }
    }

    /// Compaction wrote it in order to free a larger room, so it may use the room that disks keep from writers.
    pub fn is_compacted(self) -> bool {
        self.sequence & Self::COMPACTED_BIT != 0
    }

    /// Its file has reserved room, so it may use the room that disks [hold](ChunkRequest::Hold).
    pub fn is_reserved(self) -> bool {
        self.sequence & Self::RESERVED_BIT != 0
    }

    /// A chunk of a job's `/tmp` must outlive one storage node, but not the job's own. So two nodes hold it, and
    /// neither waits for its disk.
    pub fn is_scratch(self) -> bool {
        self.sequence & Self::SCRATCH_BIT != 0
    }

    pub(super) fn hash(self, number: u64, bytes: &[u8]) -> u64 {
        let identity = [self.session.0, self.sequence, number].map(u64::to_le_bytes);
        XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot(identity.as_flattened()), bytes)
    }
}

/// Consecutive blocks of a chunk. The writer makes the checksums, and they cover the chunk's id and the
/// block's place, so neither damaged nor misplaced bytes can pass.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blocks {
    pub checksums: Vec<u64>,
    pub data: Payload,
}

impl Blocks {
    /// Checksums a whole chunk.
    pub fn seal(chunk: ChunkId, data: Bytes) -> Self {
        Self { checksums: checksums(chunk, 0, &data).collect(), data: data.into() }
    }

    /// What it counts as when it is inline. A small chunk weighs 2 KiB, so that their number is bounded too.
    pub fn inline_weight(&self) -> u64 {
        self.data.len().max(2 << 10) as u64
    }

    pub fn are_intact(&self, chunk: ChunkId, first_block: u32) -> bool {
        checksums(chunk, first_block, &self.data).eq(self.checksums.iter().copied())
    }
}

fn checksums(chunk: ChunkId, first_block: u32, data: &[u8]) -> impl Iterator<Item = u64> {
    data.chunks(BLOCK_BYTES)
        .zip(u64::from(first_block)..)
        .map(move |(block, number)| chunk.hash(number, block))
}

/// The blocks that hold these bytes of a chunk.
pub fn blocks_of(bytes: Range<u32>) -> Range<u32> {
    bytes.start / BLOCK_BYTES as u32..bytes.end.div_ceil(BLOCK_BYTES as u32)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkLocation {
    pub id: ChunkId,
    pub length: u32,
    /// A hint: repair moves copies.
    pub holders: Vec<Disk>,
}

/// A node's word that a chunk is on its disk. It counts only until the node restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub disk: Disk,
    pub life: Life,
}

/// The service that every storage node offers for its own disk.
pub struct ChunksRpc;

impl Rpc for ChunksRpc {
    const SERVICE: &'static str = "chunks";
    const BULK: bool = true;
    type Request = ChunkRequest;
    type Response = Result<ChunkReply, ChunkError>;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ChunkRequest {
    /// Answered with `Stored` once the whole chunk is on disk.
    Put { chunk: ChunkId, blocks: Blocks },
    /// Like `Put`, but the node also passes the chunk on. Answered with `Spread` once two have it on disk,
    /// or it has run out of nodes to ask.
    Spread { chunk: ChunkId, blocks: Blocks },
    /// Answered with `Done` if the node is serving.
    Probe,
    /// Answered with `Blocks`, which the reader must check.
    Get { chunk: ChunkId, blocks: Range<u32> },
    /// The node fetches these from their holders, unless it has them already. Answered with `Copied`.
    Copy(Vec<ChunkLocation>),
    /// A reader got a bad checksum. The node checks its copy, and has it replaced if that is the cause.
    Check(ChunkId),
    /// From the names group's leader: no file uses these chunks, and none ever will.
    Delete(Vec<ChunkId>),
    /// From the names group's leader: the node should ask whether it still needs these.
    Sweep(Vec<ChunkId>),
    /// From the names group's leader: the node may have missed a `Delete`.
    SweepAll,
    /// The node offers each chunk to those that rank best for it, for a short while. Answered with `SpreadAll`.
    SpreadAll { chunks: Vec<(ChunkId, Blocks)> },
    /// Like `Get`, but the node asks the holders, which the reader cannot reach. Since version 14.
    Fetch { chunk: ChunkLocation, blocks: Range<u32> },
    /// From the metadata service's leader: the node keeps this much room for [reserved](ChunkId::is_reserved) chunks, for
    /// [`HOLD_LASTS`]. Since version 16.
    Hold { bytes: u64 },
    /// From the metadata service's leader: like `Copy`, but the copies may take the held room. Since version 16.
    CopyIntoHeldRoom { chunks: Vec<ChunkLocation> },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ChunkReply {
    Stored(Receipt),
    Spread(Vec<Receipt>),
    /// The chunks that are now on disk.
    Copied(Receipt, Vec<ChunkId>),
    Blocks(Blocks),
    Done,
    SpreadAll(Vec<(ChunkId, Receipt)>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum ChunkError {
    #[error("the node does not have the chunk")]
    Missing,
    #[error("the chunk is damaged")]
    Damaged,
    #[error("the node's disk is full")]
    Full,
    #[error("the node's disk failed")]
    DiskFailed,
    #[error("the node has not caught up yet")]
    NotReady,
    #[error("the caller's role may not do that")]
    Unauthorised,
}
