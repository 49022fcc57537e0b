//! Copies some of a file's extents to one new chunk, for compaction and defragmentation.

use futures::{StreamExt, TryStreamExt, stream};
use sk_protocol::storage::{ChunkKind, Extent, FileError, InodeId, SessionHolder};
use sk_storage_client::{Session, StoredChunk};

use super::Replica;
use crate::names::Kept;

const READS_AT_ONCE: usize = 8;
/// Extents of one chunk are read together if no more than this lies between them.
const GAP_BYTES_MAX: u32 = 128 << 10;

pub async fn open_session(replica: &Replica) -> Result<Session, FileError> {
    Session::open(&replica.client, SessionHolder::storage_node(replica.disk.name(), "rewriting files")).await
}

/// The extents must fit in one chunk. What has been overwritten since they were listed is left out.
pub async fn rewrite(
    replica: &Replica,
    session: &Session,
    inode: InodeId,
    extents: &[Extent],
    kept: Kept,
    kind: ChunkKind,
) -> Result<(), FileError> {
    let live = replica.group.read_local(|names| names.still_in_use(inode, extents, kept));
    let Some((old, chunk)) = copy(replica, session, live, kind).await? else { return Ok(()) };
    session.rewrite(inode, &old, chunk, false).await
}

/// Stores the extents' bytes in one chunk, and gives them in its order. Those whose chunks are gone are left out.
pub async fn copy(
    replica: &Replica,
    session: &Session,
    mut extents: Vec<Extent>,
    kind: ChunkKind,
) -> Result<Option<(Vec<Extent>, StoredChunk)>, FileError> {
    extents.sort_unstable_by_key(|extent| (extent.chunk, extent.chunk_offset));
    let are_near =
        |a: &Extent, b: &Extent| a.chunk == b.chunk && b.chunk_offset <= end_in_chunk(a) + GAP_BYTES_MAX;
    let reads: Vec<_> = extents.chunk_by(are_near).map(|run| read(replica, session, run)).collect();
    let mut found = stream::iter(reads).buffer_unordered(READS_AT_ONCE).try_concat().await?;
    found.sort_unstable_by_key(|(extent, _)| extent.offset);
    let (old, pieces): (Vec<_>, Vec<_>) = found.into_iter().unzip();
    if old.is_empty() {
        return Ok(None);
    }
    let data = pieces.concat().into();
    drop(pieces);
    let chunk = match kind {
        ChunkKind::Compacted => session.store_compacted(data).await?,
        _ => session.store(data).await?,
    };
    Ok(Some((old, chunk)))
}

/// Reads extents of one chunk, which are in its order, with one request. Gives none if the chunk has fallen out of use.
async fn read(
    replica: &Replica,
    session: &Session,
    run: &[Extent],
) -> Result<Vec<(Extent, Vec<u8>)>, FileError> {
    let Some(chunk) = replica.group.read_local(|names| names.catalog().locate(run[0].chunk)) else {
        return Ok(Vec::new());
    };
    let (start, end) = (run[0].chunk_offset, run.iter().map(end_in_chunk).max().expect("a run has extents"));
    let bytes = match session.read(&chunk, start..end).await {
        Err(FileError::ChunkGone) => return Ok(Vec::new()),
        outcome => outcome?,
    };
    // These are copies, so that the dead bytes between them are not kept in memory.
    let piece =
        |extent: &Extent| bytes[(extent.chunk_offset - start) as usize..][..extent.length as usize].to_vec();
    Ok(run.iter().map(|extent| (*extent, piece(extent))).collect())
}

fn end_in_chunk(extent: &Extent) -> u32 {
    extent.chunk_offset + extent.length
}
