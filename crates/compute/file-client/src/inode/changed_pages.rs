//! Finds the cached pages that another machine has changed, by comparing their twins with the file.
//!
//! A twin follows this machine's writes and write-backs, and so do the file's pending writes, under the same lock. So a twin
//! that differs from the file, with those writes laid over it, lacks somebody else's change.

use std::ops::Range;

use sk_protocol::storage::{DataVersion, Extent};
use sk_storage_client::Session;

use super::range_reader::{Fetched, Plan, RangeReader, clip};
use super::{Inode, State};
use crate::Result;

const PAGE_BYTES: u64 = sk_protocol::page::PAGE_BYTES as u64;
/// This many bytes of twins are copied under the inode's lock.
const WINDOW_BYTES: u64 = 2 << 20;

/// A page, or a part of one, that can be judged only by the file's bytes.
struct Doubtful {
    range: Range<u64>,
    twin: Vec<u8>,
    /// The extents that make up the whole page, unless pending writes lie over them.
    source: Option<Vec<Extent>>,
}

/// Cuts a range at the boundaries of pages.
pub fn by_page(range: &Range<u64>) -> impl Iterator<Item = Range<u64>> + use<> {
    let Range { start, end } = *range;
    (start / PAGE_BYTES..end.div_ceil(PAGE_BYTES))
        .map(move |page| start.max(page * PAGE_BYTES)..end.min((page + 1) * PAGE_BYTES))
}

/// Gives the numbers of the pages in `range` that have lost bytes, or whose twins differ from the file.
pub async fn find(session: &Session, inode: &Inode, mut range: Range<u64>) -> Result<Vec<u64>> {
    let (reader, mut changed, mut fetched) =
        (RangeReader::with_pending(session, inode), Vec::new(), Fetched::default());
    let window =
        |range: &Range<u64>| range.start..range.end.min((range.start / WINDOW_BYTES + 1) * WINDOW_BYTES);
    while let Some((mut plan, doubtful)) = reader.plan(window(&range), doubtful_pages).await? {
        let (end, mut contents) = (plan.range.end, Vec::new());
        changed
            .extend(plan.lost().iter().flat_map(|lost| by_page(&lost)).map(|part| part.start / PAGE_BYTES));
        if let (Some(first), Some(last)) = (doubtful.first(), doubtful.last()) {
            if plan.pending.is_empty() {
                plan.range = first.range.start..last.range.end;
            }
            let start = plan.range.start;
            if !reader.carry_out(plan, &mut fetched, &mut contents).await? {
                continue;
            }
            let (contents, twins) = (contents.concat(), &mut inode.state.lock().twins);
            for Doubtful { range, twin, source } in doubtful {
                if contents[(range.start - start) as usize..][..twin.len()] != twin {
                    changed.push(range.start / PAGE_BYTES);
                } else if let Some(source) = source.filter(|_| twins.get(&range) == Some(&twin)) {
                    twins.note_source(range.start, source);
                }
            }
        }
        range.start = end;
    }
    if !range.is_empty() {
        let state = inode.state.lock();
        changed.extend(
            by_page(&range)
                .filter(|part| is_wrong_beyond_end(&state, part))
                .map(|part| part.start / PAGE_BYTES),
        );
    }
    Ok(changed)
}

fn doubtful_pages(state: &State, plan: &Plan) -> Vec<Doubtful> {
    let judge = |range: Range<u64>| {
        let twin = state.twins.get(&range)?;
        let is_written = plan.pending.iter().any(|it| it.offset < range.end && range.start < it.range().end);
        let source =
            (twin.len() as u64 == PAGE_BYTES && !is_written).then(|| clip(&plan.layout.extents, &range));
        let is_known = source.as_ref().is_some_and(|source| state.twins.has_source(range.start, source));
        (!is_known).then(|| Doubtful { range, twin: twin.to_vec(), source })
    };
    by_page(&plan.range).filter_map(judge).collect()
}

/// Only the rest of the last page may stay cached, if it is zeros and the kernel's size is not going to cover it.
fn is_wrong_beyond_end(state: &State, part: &Range<u64>) -> bool {
    let may_stay =
        !part.start.is_multiple_of(PAGE_BYTES) && state.kernel_size.get().max(state.size()) <= part.start;
    state.twins.get(part).is_some_and(|twin| !may_stay || twin.iter().any(|&byte| byte != 0))
}

/// Stands for contents that are all committed. Two that are equal show that the file has not changed in between.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Settled(DataVersion, u64);

impl State {
    pub fn settled_contents(&self) -> Option<Settled> {
        (self.pending.is_empty() && self.mapping.kept_index().is_none())
            .then_some(Settled(self.attributes.version, self.pending.sealed_count()))
    }

    /// Saves [`find`] from reading again the twins that have just been filled from `contents`.
    pub fn note_sources(&mut self, filled: Range<u64>, contents: Settled) {
        let Some(layout) =
            self.layouts.covering(filled.start).filter(|_| self.settled_contents() == Some(contents))
        else {
            return;
        };
        let known = filled.start..filled.end.min(layout.complete_until);
        for page in by_page(&known).filter(|page| page.end - page.start == PAGE_BYTES) {
            self.twins.note_source(page.start, clip(&layout.extents, &page));
        }
    }
}
