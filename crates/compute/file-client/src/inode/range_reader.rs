//! Finds the bytes of a range of a file: committed extents, with this machine's pending writes laid over them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use futures::{StreamExt, stream};
use sk_file_tree::Ranges;
use sk_protocol::storage::{BLOCK_BYTES, ChunkId, Extent, FileError, Layout};
use sk_storage_client::Session;

use crate::Result;
use crate::inode::batch::Segment;
use crate::inode::{Inode, Layouts, State, revision};

const FETCHES_AT_ONCE: usize = 16;
/// Extents this close in one chunk are fetched together.
const GAP_BYTES_MAX: u32 = 2 * BLOCK_BYTES as u32;
/// A read that keeps losing its chunks to other writers gives up in the end.
const ATTEMPTS_MAX: u32 = 100;

pub struct RangeReader<'a> {
    session: &'a Session,
    inode: &'a Inode,
    with_pending: bool,
}

/// How to read `range`, as of one moment.
pub(super) struct Plan {
    pub range: Range<u64>,
    pub layout: Arc<Layout>,
    pub pending: Vec<Segment<Bytes>>,
}

/// What the earlier attempts at one plan have got. A chunk never changes, so it holds for any later layout.
#[derive(Default)]
pub(super) struct Fetched {
    /// By their chunks, and where they begin in those.
    parts: BTreeMap<(ChunkId, u32), Bytes>,
    attempts: u32,
}

impl Fetched {
    fn find(&self, &Extent { chunk, chunk_offset, length, .. }: &Extent) -> Option<Bytes> {
        self.parts.range((chunk, 0)..=(chunk, chunk_offset)).rev().find_map(|(&(_, start), data)| {
            let from = (chunk_offset - start) as usize;
            (from + length as usize <= data.len()).then(|| data.slice(from..from + length as usize))
        })
    }
}

impl Plan {
    /// The parts of the range that are marked as lost, and that no pending write has replaced.
    pub fn lost(&self) -> Ranges {
        let within = |lost: &Range<u64>| lost.start.max(self.range.start)..lost.end.min(self.range.end);
        let mut lost: Ranges = self.layout.lost.iter().map(within).collect();
        self.pending.iter().filter(|it| it.before.is_none()).for_each(|write| lost.cut(write.range()));
        lost
    }
}

impl<'a> RangeReader<'a> {
    pub fn committed(session: &'a Session, inode: &'a Inode) -> Self {
        Self { session, inode, with_pending: false }
    }

    pub fn with_pending(session: &'a Session, inode: &'a Inode) -> Self {
        Self { session, inode, with_pending: true }
    }

    /// Fails with `Unreadable` if a byte is marked as lost.
    pub async fn read(&self, range: Range<u64>) -> Result<Vec<Bytes>> {
        let check = |plan: &Plan| if plan.lost().count() > 0 { Err(FileError::Unreadable) } else { Ok(()) };
        self.read_noting(range, check, |_, _| ()).await
    }

    /// Also gives the extents from which the bytes came. Where bytes are marked as lost, it gives those from before.
    pub async fn read_with_sources(&self, range: Range<u64>) -> Result<(Vec<u8>, Vec<Extent>)> {
        let mut sources = Vec::new();
        let note = |layout: &Layout, part| sources.extend(clip(&layout.extents, &part));
        let contents = self.read_noting(range, |_| Ok(()), note).await?;
        Ok((contents.concat(), sources))
    }

    /// Calls `note` for each part of the range, with the layout by which it was read.
    async fn read_noting(
        &self,
        mut range: Range<u64>,
        check: impl Fn(&Plan) -> Result<()>,
        mut note: impl FnMut(&Layout, Range<u64>),
    ) -> Result<Vec<Bytes>> {
        let mut contents = Vec::new();
        let mut fetched = Fetched::default();
        while let Some((plan, ())) = self.plan(range.clone(), |_, _| ()).await? {
            check(&plan)?;
            let (end, layout) = (plan.range.end, plan.layout.clone());
            if self.carry_out(plan, &mut fetched, &mut contents).await? {
                note(&layout, range.start..end);
                range.start = end;
            }
        }
        Ok(contents)
    }

    /// Adds the planned bytes to `contents`. Gives false if their chunks are gone, and the range must be planned again.
    pub(super) async fn carry_out(
        &self,
        plan: Plan,
        fetched: &mut Fetched,
        contents: &mut Vec<Bytes>,
    ) -> Result<bool> {
        match self.fetch(&plan, fetched).await {
            Ok(committed) => {
                assemble(plan, committed, contents);
                *fetched = Fetched::default();
                Ok(true)
            }
            Err(FileError::ChunkGone) if fetched.attempts < ATTEMPTS_MAX => {
                fetched.attempts += 1;
                self.inode.state.lock().layouts.clear();
                if self.inode.is_shared() {
                    self.fetch_layout_with_inline(plan.range, fetched).await?;
                }
                Ok(false)
            }
            Err(error) => Err(error),
        }
    }

    /// A small chunk that keeps being overwritten would always be gone by the time that we ask for it.
    async fn fetch_layout_with_inline(&self, range: Range<u64>, fetched: &mut Fetched) -> Result<()> {
        let (asked_at, offset) = (Instant::now(), range.start);
        let (layout, inline) =
            self.session.layout_with_inline(self.inode.id, range, Layouts::EXTENTS_PER_WINDOW).await?;
        fetched.parts.retain(|&(chunk, _), _| layout.location(chunk).is_some());
        fetched.parts.extend(inline.into_iter().map(|(chunk, whole)| ((chunk, 0), whole)));
        self.inode.state.lock().learn_layout(offset, layout, asked_at);
        Ok(())
    }

    /// Plans as much of the range as one window of the layout covers, or nothing at the end of the file.
    ///
    /// `look` sees the state of the same moment.
    pub(super) async fn plan<T>(
        &self,
        range: Range<u64>,
        look: impl FnOnce(&State, &Plan) -> T,
    ) -> Result<Option<(Plan, T)>> {
        loop {
            let mut fetched = None;
            if !range.is_empty() && self.inode.state.lock().layouts.covering(range.start).is_none() {
                fetched = Some(self.layout_at(range.start).await?);
            }
            let state = self.inode.state.lock();
            let pending_end = if self.with_pending { state.pending.end_of_overwrites() } else { 0 };
            let end = range.end.min(state.attributes.size.max(pending_end));
            if range.start >= end {
                return Ok(None);
            }
            // A commit takes its writes out of the pending ones, so only the newest layout has them all.
            let fetched =
                fetched.filter(|layout| revision(&layout.attributes) == revision(&state.attributes));
            if let Some(layout) = fetched.or_else(|| state.layouts.covering(range.start)) {
                let range = range.start..end.min(layout.complete_until);
                let pending = if self.with_pending { unsaved_segments(&state, &range) } else { Vec::new() };
                let plan = Plan { range, layout, pending };
                let seen = look(&state, &plan);
                return Ok(Some((plan, seen)));
            }
        }
    }

    pub async fn layout_at(&self, offset: u64) -> Result<Arc<Layout>> {
        let _turn = self.inode.fetching_layout.lock().await;
        loop {
            if let Some(layout) = self.inode.state.lock().layouts.covering(offset) {
                return Ok(layout);
            }
            let asked_at = Instant::now();
            let layout = self.session.layout(self.inode.id, offset, Layouts::EXTENTS_PER_WINDOW).await?;
            self.inode.state.lock().learn_layout(offset, layout, asked_at);
        }
    }

    /// It fetches all that it can even if a chunk is gone, so that the next attempt needs only what is new.
    async fn fetch(&self, plan: &Plan, fetched: &mut Fetched) -> Result<Vec<Segment<Bytes>>> {
        let extents = clip(&plan.layout.extents, &plan.range);
        let (mut segments, mut missing) = (Vec::with_capacity(extents.len()), Vec::new());
        for extent in extents {
            match fetched.find(&extent) {
                Some(after) => segments.push(Segment { offset: extent.offset, after, before: None }),
                None => missing.push(extent),
            }
        }
        missing.sort_unstable_by_key(|extent| (extent.chunk, extent.chunk_offset));
        let near = |left: &Extent, right: &Extent| {
            left.chunk == right.chunk && right.chunk_offset <= left.chunk_offset + left.length + GAP_BYTES_MAX
        };
        let fetches: Vec<_> =
            missing.chunk_by(near).map(|group| self.fetch_group(&plan.layout, group)).collect();
        let (mut outcomes, mut is_whole) = (stream::iter(fetches).buffer_unordered(FETCHES_AT_ONCE), true);
        while let Some(outcome) = outcomes.next().await {
            let (group, data) = match outcome {
                Err(FileError::ChunkGone) => {
                    is_whole = false;
                    continue;
                }
                outcome => outcome?,
            };
            let start = group[0].chunk_offset;
            for extent in group {
                let from = (extent.chunk_offset - start) as usize;
                let after = data.slice(from..from + extent.length as usize);
                segments.push(Segment { offset: extent.offset, after, before: None });
            }
            fetched.parts.insert((group[0].chunk, start), data);
        }
        segments.sort_unstable_by_key(|segment| segment.offset);
        is_whole.then_some(segments).ok_or(FileError::ChunkGone)
    }

    async fn fetch_group<'g>(&self, layout: &Layout, extents: &'g [Extent]) -> Result<(&'g [Extent], Bytes)> {
        let location = layout.location(extents[0].chunk).expect("a layout locates its chunks");
        let start = extents[0].chunk_offset;
        let end = extents.iter().map(|extent| extent.chunk_offset + extent.length).max().unwrap_or(start);
        Ok((extents, self.session.read(location, start..end).await?))
    }
}

/// What only this machine has of `range`, in order.
fn unsaved_segments(state: &State, range: &Range<u64>) -> Vec<Segment<Bytes>> {
    let kept = state.mapping.kept_index().and_then(|kept| kept.segment(range));
    kept.into_iter().chain(state.pending.segments(range.clone())).collect()
}

/// The parts of ascending, disjoint extents that lie in `range`.
pub fn clip(extents: &[Extent], range: &Range<u64>) -> Vec<Extent> {
    let first = extents.partition_point(|extent| extent.end() <= range.start);
    let clip_one = |extent: &Extent| {
        let offset = extent.offset.max(range.start);
        let length = (extent.end().min(range.end) - offset) as u32;
        Extent {
            offset,
            length,
            chunk_offset: extent.chunk_offset + (offset - extent.offset) as u32,
            ..*extent
        }
    };
    extents[first..].iter().take_while(|extent| extent.offset < range.end).map(clip_one).collect()
}

/// Passes the fetched bytes on as they are if they fill the range, and copies them together if not.
fn assemble(plan: Plan, committed: Vec<Segment<Bytes>>, contents: &mut Vec<Bytes>) {
    let length = (plan.range.end - plan.range.start) as usize;
    if plan.pending.is_empty() && committed.iter().map(|segment| segment.after.len()).sum::<usize>() == length
    {
        return contents.extend(committed.into_iter().map(|segment| segment.after));
    }
    let mut whole = vec![0; length];
    committed.iter().chain(&plan.pending).for_each(|segment| segment.apply(&mut whole, plan.range.start));
    contents.push(whole.into());
}
