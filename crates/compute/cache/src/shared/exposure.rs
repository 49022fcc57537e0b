//! Finds the pages that the kernel may have read again behind the back of a write.
//!
//! `write` copies into the cached page, unlocks it, and only then sends us the bytes (`fs/fuse/file.c`). If the page is
//! dropped and read again in between, the kernel keeps a copy that lacks them. An object has one write at a time. So only
//! pages that were dropped and then read since its last write can be stale, and the next write has those dropped again.
//!
//! A write-back that the kernel sent after a write can also reach us first, in another thread. The write would then
//! replace a store that the kernel goes on showing, so its pages count as stale too.

use std::ops::Range;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};

use super::invalidations::Run;
use super::object::Object;
use crate::table::{overlap, overlaps};

/// A longer list gives way to one run that covers everything.
const MOST_RUNS: usize = 256;
/// Of an object that is never written to, threads that are long gone would pile up.
const MOST_READERS: usize = 1 << 15;

#[derive(Default)]
pub(super) struct Exposure(FxHashMap<Object, Lists>);

#[derive(Default)]
struct Lists {
    dropped: Vec<Range<u64>>,
    read_again: Vec<Range<u64>>,
    readers: Readers,
    latest_write_back: u64,
}

/// Who has read pages again.
#[derive(Default)]
pub(super) struct Readers {
    /// Each of those reads has a clone until it has been answered.
    pub token: Arc<()>,
    pub threads: FxHashSet<u32>,
}

fn add(list: &mut Vec<Range<u64>>, indexes: Range<u64>) {
    if list.first().is_some_and(|first| overlap(first, &indexes) == indexes) {
        return;
    }
    match list.last_mut() {
        Some(last) if last.end == indexes.start => last.end = indexes.end,
        _ => list.push(indexes),
    }
    if list.len() > MOST_RUNS {
        *list = Vec::from_iter(Some(0..Object::MOST_PAGES));
    }
}

impl Exposure {
    /// Call it before the kernel is told.
    pub fn dropping(&mut self, run: &Run) {
        add(&mut self.0.entry(run.object).or_default().dropped, run.indexes.clone());
    }

    /// Gives a token to a read that may be exposing pages.
    pub fn read(&mut self, object: Object, indexes: &Range<u64>, thread: u32) -> Option<Arc<()>> {
        let Lists { dropped, read_again, readers, .. } = self.0.get_mut(&object)?;
        let mut exposed = dropped.iter().filter(|dropped| overlaps(dropped, indexes)).peekable();
        exposed.peek()?;
        exposed.for_each(|dropped| add(read_again, overlap(dropped, indexes)));
        if readers.threads.len() == MOST_READERS {
            readers.threads.clear();
        }
        readers.threads.insert(thread);
        Some(readers.token.clone())
    }

    /// See `Asker::sequence`.
    pub fn written_back(&mut self, object: Object, sequence: u64) {
        let latest = &mut self.0.entry(object).or_default().latest_write_back;
        *latest = sequence.max(*latest);
    }

    pub fn was_overtaken(&self, object: Object, sequence: u64) -> bool {
        self.0.get(&object).is_some_and(|lists| lists.latest_write_back > sequence)
    }

    /// For a write that has just come: what may be stale. The runs that are `under_way` can still expose the next.
    pub fn take<'a>(
        &mut self,
        object: Object,
        under_way: impl Iterator<Item = &'a Run>,
    ) -> (Vec<Range<u64>>, Option<Readers>) {
        let Some(lists) = self.0.remove(&object) else { return (Vec::new(), None) };
        under_way.filter(|run| run.object == object).for_each(|run| self.dropping(run));
        (lists.read_again, Some(lists.readers))
    }

    pub fn forget(&mut self, object: Object) {
        self.0.remove(&object);
    }
}
