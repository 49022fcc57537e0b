//! Reads for an event loop: many at once, and no call ever blocks.

use std::ops::DerefMut;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Instant;

use sk_protocol::ids::NodeId;
use sk_protocol::page::{PageNumber, PageVersion};

use super::fetch::{Buffers, Driver, ReadId};
use crate::{JobPages, LinkEstimate, MemoryLost, Urgency};

/// [`submit`](Self::submit) reads, then call [`poll`](Self::poll) until they have all come back.
///
/// A caller may sleep until the descriptor is readable or the [`deadline`](Self::deadline) has come, whichever is
/// first. It must ask for the deadline anew before every sleep.
pub struct Fetcher<B> {
    driver: Driver,
    buffers: Vec<Option<B>>,
}

pub struct Fetched<B> {
    /// After a failure its contents mean nothing.
    pub into: B,
    pub outcome: Result<(), MemoryLost>,
}

impl<B: DerefMut<Target = [u8]>> Fetcher<B> {
    pub(crate) fn new(driver: Driver) -> Self {
        Self { driver, buffers: Vec::new() }
    }

    /// Page `i` of `wanted` lands at `into[i * 4096..]`. They may lie in any regions, and in any order.
    ///
    /// `into` is not dereferenced before an answer arrives, so it need have no memory until then.
    pub fn submit(&mut self, job: &JobPages, urgency: Urgency, wanted: Vec<PageVersion>, into: B) {
        let ReadId(index) = self.driver.submit(job, urgency, wanted);
        if index >= self.buffers.len() {
            self.buffers.resize_with(index + 1, || None);
        }
        self.buffers[index] = Some(into);
    }

    /// Asks for a few pages of one region that the next demand read will probably want, if that can be done at once.
    ///
    /// Submit that read before the next poll, or this was wasted. A wrong guess does no other harm.
    pub fn ask_early(&mut self, job: &JobPages, pages: &[PageVersion]) {
        self.driver.ask_early(job, pages);
    }

    /// The node that a large prefetch would ask for this page, while all nodes are well. Pages that share it share a request.
    pub fn source_of(&self, job: &JobPages, number: PageNumber) -> Option<NodeId> {
        self.driver.source_of(job, number)
    }

    /// While this is set, requests by TCP are kept back, so that they share a system call. Unset it before polling.
    pub fn set_corked(&mut self, is_corked: bool) {
        self.driver.set_corked(is_corked);
    }

    /// Receives a few dozen pages at most, those of demand reads first. A read comes back once all its pages
    /// have matched their digests.
    pub fn poll(&mut self, now: Instant) -> Option<Fetched<B>> {
        let (ReadId(index), outcome) = self.driver.poll(now, &mut self.buffers)?;
        Some(Fetched { into: self.buffers[index].take().expect("a read has a buffer"), outcome })
    }

    /// When to poll even if nothing arrives. It is in the past while `poll` has work left over.
    pub fn deadline(&self) -> Option<Instant> {
        self.driver.deadline()
    }

    /// Whether every read has come back.
    pub fn is_idle(&self) -> bool {
        self.driver.is_idle()
    }

    pub fn link(&self) -> LinkEstimate {
        self.driver.link()
    }
}

impl<B> AsFd for Fetcher<B> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.driver.as_fd()
    }
}

impl<B: DerefMut<Target = [u8]>> Buffers for Vec<Option<B>> {
    fn of(&mut self, ReadId(index): ReadId) -> &mut [u8] {
        self[index].as_mut().expect("a read has a buffer")
    }
}
