//! Evicted pages on their way to the memory nodes. Until two nodes hold them, faults are served from here.

use std::ops::Range;
use std::sync::Arc;

use sk_memory_client::{MemoryLost, PageSource};
use sk_protocol::page::{PAGE_BYTES, PageNumber, PageVersion};
use sk_sys::buffer::PageBuffer;

use crate::job::Job;

pub struct Outgoing {
    /// Ascending and never empty, each with its place in the buffer.
    pages: Vec<(PageVersion, usize)>,
    buffer: PageBuffer,
}

impl Outgoing {
    pub fn new(pages: Vec<(PageVersion, usize)>, buffer: PageBuffer) -> Self {
        Self { pages, buffer }
    }

    pub fn versions(&self) -> Vec<PageVersion> {
        self.pages.iter().map(|(version, _)| *version).collect()
    }

    pub fn may_have(&self, numbers: &Range<PageNumber>) -> bool {
        self.pages[0].0.number < numbers.end && numbers.start <= self.pages[self.pages.len() - 1].0.number
    }

    pub fn find(&self, wanted: &PageVersion) -> Option<&[u8]> {
        let index = self.pages.binary_search_by_key(&wanted.number, |(version, _)| version.number).ok()?;
        (self.pages[index].0 == *wanted).then(|| self.page(index))
    }
}

impl PageSource for Outgoing {
    fn page(&self, index: usize) -> &[u8] {
        &self.buffer[self.pages[index].1 * PAGE_BYTES..][..PAGE_BYTES]
    }

    fn run(&self, first: usize, limit: usize) -> &[u8] {
        let start = self.pages[first].1;
        let adjacent =
            self.pages[first..first + limit].iter().zip(start..).take_while(|((_, slot), next)| slot == next);
        &self.buffer[start * PAGE_BYTES..][..adjacent.count() * PAGE_BYTES]
    }
}

pub fn acknowledged(job: &Job, outgoing: Arc<Outgoing>, result: Result<(), MemoryLost>) {
    if let Err(lost) = result {
        // The pages stay listed, so the job reads nothing wrong while it dies.
        if !job.state.lock().closed {
            job.kill(lost.into());
        }
        return;
    }
    let mut state = job.lock_urgently();
    state.outgoing.retain(|other| !Arc::ptr_eq(other, &outgoing));
    let now = state.ledger.now;
    state.eviction_buffers.take_back(Arc::into_inner(outgoing).map(|outgoing| outgoing.buffer), now);
    job.progress.notify_all();
    job.settle(state);
}
