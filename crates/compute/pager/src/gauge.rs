//! Measures what the kernel cannot: the part of an address space that is not on this node.

use std::ops::Range;
use std::sync::Arc;

use sk_cache::footprint::{self, Footprint};
use sk_cache::table::pages_of;
use sk_protocol::page::SpaceId;

use crate::job::Job;

/// Unlike a [`crate::Space`], it does not keep the space open. It uses no descriptor, and waits only for the shards' locks.
pub struct Gauge {
    pub(crate) job: Arc<Job>,
    pub(crate) space: SpaceId,
}

impl Gauge {
    /// Gives nothing, at once, if the kernel's figures for the space are right as they are.
    pub fn within(&self, addresses: &Range<u64>) -> Option<Footprint> {
        let may_differ = self.job.cache.budget().counts().stored > 0 || self.peak_pages() > 0;
        may_differ.then(|| footprint::within(&self.job.cache, self.space, &pages_of(addresses)))
    }

    /// See [`footprint::peak`].
    pub fn peak_pages(&self) -> u64 {
        footprint::peak(&self.job.cache, self.space)
    }
}
