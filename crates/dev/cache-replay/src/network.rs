//! Memory nodes that answer at once, keep nothing, and charge for it.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use sk_cache::{Chunk, Outgoing};
use sk_protocol::page::{Mapping, PageNumber, PageVersion, SpaceId};

use crate::price::{Meter, cost};

pub struct Store(pub Meter);

pub struct Fetcher {
    pub meter: Meter,
    pub round_trip_us: f64,
    pub arrived: VecDeque<Chunk>,
}

fn charge(meter: &Meter, pages: &[PageVersion], each: f64) {
    let runs = pages.chunk_by(|a, b| a.number.0 + 1 == b.number.0).count();
    meter.spend(cost::REQUEST + cost::RUN * runs as f64 + each * pages.len() as f64);
    meter.transfer(pages.len());
}

impl sk_cache::PageStore for Store {
    fn write(&self, _: SpaceId, pages: Arc<Outgoing>) {
        charge(&self.0, &pages.versions(), cost::PAGE_SENT);
    }

    fn discard(&self, _: SpaceId, _: Range<PageNumber>) {}

    fn fork(&self, _: SpaceId, _: SpaceId) {}

    fn set_layout(&self, _: SpaceId, _: Vec<Mapping>) {}

    fn drop_space(&self, _: SpaceId) {}
}

impl sk_cache::Fetcher for Fetcher {
    fn submit(&mut self, wanted: Vec<PageVersion>, chunk: Chunk, is_prefetch: bool) {
        charge(&self.meter, &wanted, cost::PAGE_RECEIVED);
        self.meter.spend(if is_prefetch { 0.0 } else { self.round_trip_us });
        self.arrived.push_back(chunk);
    }

    fn poll(&mut self, _: Instant) -> Option<Result<Chunk, Chunk>> {
        self.arrived.pop_front().map(Ok)
    }
}
