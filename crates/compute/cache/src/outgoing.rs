//! Evicted pages on their way to the memory nodes. Until two nodes hold them, faults are served from here.

use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};

use sk_protocol::page::{PAGE_BYTES, PageNumber, PageVersion};

use crate::buffers::Buffer;

pub struct Outgoing {
    /// Ascending and never empty, each with its place in the buffer.
    pages: Vec<(PageVersion, usize)>,
    buffer: Buffer,
}

impl Outgoing {
    pub(crate) fn new(mut pages: Vec<(PageVersion, usize)>, buffer: Buffer) -> Self {
        pages.sort_unstable_by_key(|(version, _)| version.number);
        Self { pages, buffer }
    }

    pub fn versions(&self) -> Vec<PageVersion> {
        self.pages.iter().map(|(version, _)| *version).collect()
    }

    /// From one to `limit` pages that lie together, starting with the one at `first` in [`Self::versions`].
    pub fn run(&self, first: usize, limit: usize) -> &[u8] {
        let start = self.pages[first].1;
        let adjacent =
            self.pages[first..first + limit].iter().zip(start..).take_while(|((_, slot), next)| slot == next);
        &self.buffer[start * PAGE_BYTES..][..adjacent.count() * PAGE_BYTES]
    }
}

/// What a shard knows of a write-back. Most fills can rule that out with no write to a count that other CPUs share.
#[derive(Clone)]
pub struct Unsent {
    numbers: RangeInclusive<PageNumber>,
    pub batch: Weak<Outgoing>,
}

impl Unsent {
    pub fn of(batch: &Arc<Outgoing>) -> Self {
        let numbers = batch.pages[0].0.number..=batch.pages[batch.pages.len() - 1].0.number;
        Self { numbers, batch: Arc::downgrade(batch) }
    }

    pub fn has_ended(&self) -> bool {
        self.batch.strong_count() == 0
    }

    /// With the place of the version in [`Outgoing::versions`].
    pub fn find(&self, wanted: &PageVersion) -> Option<(Arc<Outgoing>, usize)> {
        let batch = self.numbers.contains(&wanted.number).then(|| self.batch.upgrade())??;
        let index = batch.pages.binary_search_by_key(&wanted.number, |(version, _)| version.number).ok()?;
        (batch.pages[index].0 == *wanted).then_some((batch, index))
    }
}
