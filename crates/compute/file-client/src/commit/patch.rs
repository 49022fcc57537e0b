//! Commits what a program changed through a shared mapping, by optimistic concurrency control.
//!
//! The stores are [merged](super::merge) into the file's present bytes, and the result is committed on condition that those
//! bytes are still there. If they are not, all is done again. No patch is ever committed without a condition.

use std::ops::Range;
use std::time::Instant;

use bytes::Bytes;
use futures::future::try_join_all;
use sk_protocol::page::PAGE_BYTES;
use sk_protocol::storage::{CommitMode, Extent, FileError};
use sk_storage_client::Session;

use super::commit;
use super::merge::{Merged, covered_ranges, is_scattered};
use super::uploads::{self, claim_reserved_room};
use crate::Result;
use crate::inode::batch::Batch;
use crate::inode::range_reader::{RangeReader, clip};
use crate::inode::{Inode, State};

/// A commit names the extents that it replaces. A patch over more than this, which is more than a page can have, takes several.
const REPLACED_EXTENTS_MAX: usize = 2 * PAGE_BYTES;

/// How much of a patch one commit takes. It narrows with each failure, so that a writer of other bytes cannot keep a patch out.
#[derive(Clone, Copy, Default)]
struct Reach {
    failures: u32,
}

impl Reach {
    /// Each failure leaves a quarter, and this many leave one page.
    const FAILURES_FOR_ONE_PAGE: u32 = 4;

    fn end_from(self, start: u64) -> u64 {
        let pages = 4_u64.pow(Self::FAILURES_FOR_ONE_PAGE.saturating_sub(self.failures));
        if self.failures == 0 { u64::MAX } else { (start / PAGE_BYTES as u64 + pages) * PAGE_BYTES as u64 }
    }

    /// Whether the commit has only the stored bytes. That can take an extent for each word, so it is for one page that keeps changing.
    fn is_exact(self) -> bool {
        self.failures >= 2 * Self::FAILURES_FOR_ONE_PAGE
    }

    fn after_success(self) -> Self {
        Self { failures: self.failures.min(Self::FAILURES_FOR_ONE_PAGE).saturating_sub(1) }
    }
}

/// The patch must be the file's oldest batch. Gives the offsets of the words whose stores have lost a race.
pub async fn commit_patch(session: &Session, inode: &Inode, patch: &Batch) -> Result<Vec<u64>> {
    let (mut raced, mut from) = (Vec::new(), 0);
    match commit_unread(session, inode, patch).await {
        Err(FileError::ChunkGone) => {}
        outcome => return outcome.map(|()| raced),
    }
    let mut reach = Reach::default();
    while from < patch.end() {
        match merge_and_commit(session, inode, patch, from, reach, &mut raced).await {
            // Somebody else's change to these bytes has succeeded.
            Err(FileError::ChunkGone) => reach.failures += 1,
            outcome => (from, reach) = (outcome?, reach.after_success()),
        }
    }
    Ok(raced)
}

/// Whether the oldest batch's pages had all of the file's newest known version.
fn had_current_pages(state: &State) -> bool {
    !state.has_outdated_pages() && !state.mapping.may_be_outdated(state.pending.settled_count() + 1)
}

/// A few stores to a file that nobody else has changed need none of its bytes. Any others give `ChunkGone`.
async fn commit_unread(session: &Session, inode: &Inode, patch: &Batch) -> Result<()> {
    let file = {
        let state = inode.state.lock();
        had_current_pages(&state).then(|| state.attributes()).ok_or(FileError::ChunkGone)?
    };
    let merge = |Range { start, end }: Range<u64>| {
        Merged::new(patch, start, vec![0; end.min(file.size).saturating_sub(start) as usize], false)
    };
    let parts: Vec<_> = covered_ranges(patch, 0).into_iter().map(merge).collect();
    if is_scattered(&parts) {
        return Err(FileError::ChunkGone);
    }
    commit_runs(session, inode, CommitMode::IfUnchanged(file.version), &parts).await
}

/// Commits the stores from this offset on, and gives the offset up to which it has come.
async fn merge_and_commit(
    session: &Session,
    inode: &Inode,
    patch: &Batch,
    from: u64,
    reach: Reach,
    raced: &mut Vec<u64>,
) -> Result<u64> {
    let asked_at = Instant::now();
    let attributes = session.attributes(inode.id).await?;
    inode.learn(attributes, asked_at);
    let (reader, mut ranges) = (RangeReader::committed(session, inode), covered_ranges(patch, from));
    let end = reach.end_from(ranges.first().map_or(from, |first| first.start));
    ranges.retain(|range| range.start < end);
    ranges.iter_mut().for_each(|range| range.end = range.end.min(end));
    let reads = ranges.iter().map(|range| reader.read_with_sources(range.clone()));
    let (contents, sources): (Vec<_>, Vec<_>) = try_join_all(reads).await?.into_iter().unzip();
    let sources = sources.concat();
    let page_of = |extent: &Extent| extent.offset / PAGE_BYTES as u64 * PAGE_BYTES as u64;
    let until = sources.get(REPLACED_EXTENTS_MAX).map_or(end, page_of);
    let may_have_raced = {
        let state = inode.state.lock();
        state.mapping.must_check(state.pending.settled_count() + 1) && !had_current_pages(&state)
    };
    let merge = |(range, mut contents): (Range<u64>, Vec<u8>)| {
        contents.truncate(until.saturating_sub(range.start) as usize);
        Merged::new(patch, range.start, contents, may_have_raced)
    };
    let mut parts: Vec<_> = ranges.into_iter().zip(contents).map(merge).collect();
    if is_scattered(&parts) && !reach.is_exact() {
        parts.iter_mut().for_each(Merged::widen);
    }
    let old = parts.iter().flat_map(|part| &part.runs).flat_map(|run| clip(&sources, run)).collect();
    commit_runs(session, inode, CommitMode::Replace { old }, &parts).await?;
    raced.extend(parts.into_iter().flat_map(|part| part.raced));
    Ok(until)
}

async fn commit_runs(session: &Session, inode: &Inode, mode: CommitMode, parts: &[Merged]) -> Result<()> {
    let (mut data, mut places) = (Vec::new(), Vec::new());
    for part in parts {
        for run in &part.runs {
            places.push((run.start, (run.end - run.start) as u32, data.len() as u32));
            data.extend_from_slice(part.bytes_of(run));
        }
    }
    if data.is_empty() {
        return Ok(());
    }
    let data = Bytes::from(data);
    let store = || uploads::store(session, inode, data.clone());
    let chunk = claim_reserved_room(session, (inode, data.len() as u64), store().await, store).await?;
    let extent = |(offset, length, chunk_offset)| Extent { offset, length, chunk: chunk.id(), chunk_offset };
    let extents = places.into_iter().map(extent).collect();
    let written_at = inode.state.lock().pending.sealed()[0].written_at;
    commit(session, inode, mode, extents, &[chunk], written_at).await
}
