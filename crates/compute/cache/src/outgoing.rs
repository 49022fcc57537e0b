//! Evicted pages on their way to the memory nodes. Until two nodes hold them, faults are served from here.

use sk_protocol::page::{PAGE_BYTES, PageVersion};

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

    /// The place of a version in [`Self::versions`].
    pub(crate) fn find(&self, wanted: &PageVersion) -> Option<usize> {
        if !(self.pages[0].0.number..=self.pages[self.pages.len() - 1].0.number).contains(&wanted.number) {
            return None;
        }
        let index = self.pages.binary_search_by_key(&wanted.number, |(version, _)| version.number).ok()?;
        (self.pages[index].0 == *wanted).then_some(index)
    }
}
