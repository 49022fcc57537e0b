//! Says which space is a job's fork server, and which of its workers' misses are fetched for it too.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use sk_protocol::page::SpaceId;

use super::partition::Partition;
use crate::host::SpinLock;
use crate::table::{Entry, Page};

/// A server whose part is full still takes the pages of one miss in this many, so that it follows what its workers use.
const MISSES_PER_ADMISSION: u64 = 16;
const ADMITTED_TOGETHER: usize = 64;

#[derive(Default)]
pub struct ForkServer {
    pub(crate) state: SpinLock<State>,
    /// One more than the server's id, or 0 if the job has none.
    pub(crate) id: AtomicU64,
}

#[derive(Default)]
pub(crate) struct State {
    pub partition: Partition,
    /// How many more pages the server may have. Each survey of the cache counts that afresh.
    pub vacancy: u64,
    misses: u64,
    /// Pages that are to be prefetched for it.
    admitted: Vec<Page>,
}

impl ForkServer {
    #[inline]
    pub fn id(&self) -> Option<SpaceId> {
        self.id.load(Relaxed).checked_sub(1).map(SpaceId)
    }

    /// Whether a cached page should stay for later workers. To evict it from a worker alone would free no frame.
    #[inline]
    pub fn keeps(&self, space: SpaceId, entry: Entry) -> bool {
        self.id().is_some_and(|server| space == server || entry.has(Entry::SHARED))
    }
}

impl State {
    /// Returns the pages that are to be prefetched now.
    pub fn admit(&mut self, pages: &[Page], has_room: bool) -> Option<Vec<Page>> {
        self.misses += 1;
        if has_room || self.vacancy > 0 || self.misses.is_multiple_of(MISSES_PER_ADMISSION) {
            self.vacancy = self.vacancy.saturating_sub(pages.len() as u64);
            self.admitted.extend(pages);
        }
        (self.admitted.len() >= ADMITTED_TOGETHER).then(|| std::mem::take(&mut self.admitted))
    }
}
