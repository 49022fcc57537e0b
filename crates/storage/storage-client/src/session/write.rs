//! Storing new chunks, and committing them to files.

use std::ops::Range;

use bytes::Bytes;
use sk_protocol::ids::JobId;
use sk_protocol::storage::{
    Attributes, Blocks, CHUNK_BYTES_MAX, Change, ChunkKind, Commit, CommitMode, Extent, FileError, FileTime,
    INLINE_BYTES_MAX, InodeId,
};
use sk_protocol::version::Version;

use super::Session;
use crate::StoredChunk;
use crate::ledger::Uncommitted;

/// Who has written a commit's bytes, and when. [`Commit`] explains the fields.
#[derive(Clone, Copy)]
pub struct Authorship {
    pub written_at: FileTime,
    pub clears_set_id: bool,
    pub printed_by: Option<JobId>,
}

impl Authorship {
    pub fn at(written_at: impl Into<FileTime>) -> Self {
        Self { written_at: written_at.into(), clears_set_id: false, printed_by: None }
    }
}

impl Session {
    /// For a writer that has given chunks up. The next full disk is waited out again.
    pub fn expect_room(&self) {
        self.0.client.expect_room();
    }

    /// Makes 1 to [`CHUNK_BYTES_MAX`] bytes durable, for a later [`Session::commit`].
    pub async fn store(&self, data: Bytes) -> Result<StoredChunk, FileError> {
        self.store_as(ChunkKind::Ordinary, data).await
    }

    /// Like [`Session::store`], but leaves a small chunk to its commit, so that the two cost one sync.
    pub async fn store_or_inline(&self, data: Bytes) -> Result<StoredChunk, FileError> {
        self.store_or_inline_as(ChunkKind::Ordinary, data).await
    }

    pub async fn store_or_inline_as(&self, kind: ChunkKind, data: Bytes) -> Result<StoredChunk, FileError> {
        match data.len() {
            1..=INLINE_BYTES_MAX => Ok(StoredChunk::inline(self.new_chunk(kind), data)),
            _ => self.store_as(kind, data).await,
        }
    }

    /// Like [`Session::store`], for [a scratch file](sk_protocol::storage::ChunkId::is_scratch).
    pub async fn store_scratch(&self, data: Bytes) -> Result<StoredChunk, FileError> {
        self.store_as(ChunkKind::Scratch, data).await
    }

    /// Like [`Session::store`], for [compaction](sk_protocol::storage::ChunkId::is_compacted).
    pub async fn store_compacted(&self, data: Bytes) -> Result<StoredChunk, FileError> {
        self.store_as(ChunkKind::Compacted, data).await
    }

    pub(super) fn new_chunk(&self, kind: ChunkKind) -> Uncommitted {
        self.0.ledger.new_chunk(kind)
    }

    pub async fn store_as(&self, kind: ChunkKind, data: Bytes) -> Result<StoredChunk, FileError> {
        assert!((1..=CHUNK_BYTES_MAX).contains(&data.len()));
        let uncommitted = self.new_chunk(kind);
        let blocks = Blocks::seal(uncommitted.id, data);
        self.unless_ended(self.0.client.store(uncommitted, blocks)).await
    }

    /// When this returns, the bytes are in the file for good.
    pub async fn commit(
        &self,
        inode: InodeId,
        mode: CommitMode,
        extents: Vec<Extent>,
        chunks: &[StoredChunk],
        Authorship { written_at, clears_set_id, printed_by }: Authorship,
    ) -> Result<Attributes, FileError> {
        self.change_naming(chunks, || {
            let chunks = chunks.iter().map(StoredChunk::describe).collect();
            Change::Commit(Commit {
                inode,
                mode: mode.clone(),
                extents: extents.clone(),
                chunks,
                written_at,
                clears_set_id,
                printed_by,
            })
        })
        .await
    }

    /// Whether the whole rack speaks this version of the protocol.
    pub async fn has_version(&self, version: Version) -> Result<bool, FileError> {
        match self.require_version(version).await {
            Err(FileError::Unsupported) => Ok(false),
            outcome => outcome.map(|()| true),
        }
    }

    /// See [`Change::MarkLost`].
    pub async fn mark_lost(&self, inode: InodeId, ranges: Vec<Range<u64>>) -> Result<Attributes, FileError> {
        self.require_version(Version(15)).await?;
        Ok(self.change(Change::MarkLost { inode, ranges }).await?.attributes)
    }

    /// See [`Change::UnmarkLost`].
    pub async fn unmark_lost(
        &self,
        inode: InodeId,
        ranges: Vec<Range<u64>>,
    ) -> Result<Attributes, FileError> {
        self.require_version(Version(15)).await?;
        Ok(self.change(Change::UnmarkLost { inode, ranges }).await?.attributes)
    }

    /// See [`Change::Rewrite`].
    pub async fn rewrite(
        &self,
        inode: InodeId,
        old: &[Extent],
        chunk: StoredChunk,
        in_snapshots: bool,
    ) -> Result<(), FileError> {
        let change = || Change::Rewrite { inode, old: old.into(), chunk: chunk.describe(), in_snapshots };
        self.change_naming(std::slice::from_ref(&chunk), change).await.map(drop)
    }

    async fn change_naming(
        &self,
        chunks: &[StoredChunk],
        change: impl Fn() -> Change,
    ) -> Result<Attributes, FileError> {
        loop {
            match self.change(change()).await {
                Err(FileError::NotDurable) => self.store_again(chunks).await?,
                Err(error) => return Err(error),
                Ok(changed) => {
                    chunks.iter().for_each(|chunk| chunk.uncommitted.mark_committed());
                    return Ok(changed.attributes);
                }
            }
        }
    }

    /// Renews the receipts that lapsed because a node restarted or left between `store` and `commit`.
    pub(super) async fn store_again(&self, chunks: &[StoredChunk]) -> Result<(), FileError> {
        for chunk in chunks {
            self.locate(&chunk.location()).await?;
            if !self.0.client.map().is_durable(&chunk.describe()) {
                self.unless_ended(self.0.client.store_again(chunk)).await?;
            }
        }
        Ok(())
    }
}
