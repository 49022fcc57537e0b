//! What one job wants of its node's cache, and what each part of that is worth to it.

use std::time::{Duration, Instant};

use sk_protocol::job::VirtualNode;
use sk_protocol::size::{GIB, MIB};
use tokio::sync::watch;

use super::auction::Bid;
use super::files::FileQuota;
use crate::curve::Curve;
use crate::shim::Status;

/// What a job can grow by until the next review has taken effect.
const ROOM_TO_GROW: u64 = 32 * MIB;
/// No thread touches new memory faster.
const GROWTH_BYTES_A_SECOND: u64 = 4 * GIB;
/// Losses count as recent for about this long.
const RECENT_SECONDS: f64 = 0.5;
/// A job that has been given all it wants no longer shows what that is worth, so that is remembered for about this long.
const PRICE_SECONDS: f64 = 5.0;
/// For memory that has never been missed. Any job that stalls offers more.
const LEAST_PRICE: f64 = 0.05 / GIB as f64;

pub struct Tenant {
    pinned_bytes: Option<u64>,
    cpus: u32,
    reservation_bytes: u64,
    /// The cache in which it would evict nothing, until it grows.
    held_bytes: u64,
    /// What it would keep on the node whatever it was granted.
    unevictable_bytes: u64,
    delays: Curve,
    recent: Curve,
    /// The larger cache that it would gain most from, and its price.
    step: (u64, f64),
    price: f64,
    reviewed: Instant,
    /// What it has been told that it may hold, or is about to be.
    pub granted_bytes: u64,
    /// Is told when another job takes some of that.
    pub cuts: watch::Sender<()>,
    pub files: FileQuota,
}

impl Tenant {
    pub fn new(node: &VirtualNode, now: Instant) -> Self {
        let (held_bytes, delays, recent, step, price, granted_bytes, cuts, files) = Default::default();
        Self {
            pinned_bytes: node.resources.cache.map(|size| size.0),
            cpus: node.resources.cpus,
            reservation_bytes: node.resources.memory.0,
            held_bytes,
            unevictable_bytes: 0,
            delays,
            recent,
            step,
            price,
            reviewed: now,
            granted_bytes,
            cuts,
            files,
        }
    }

    pub fn observe(&mut self, status: &Status, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.reviewed, now);
        let kept = |seconds: f64| (-elapsed.as_secs_f64() / seconds).exp();
        self.recent.follow(kept(RECENT_SECONDS), &self.delays, &status.delays);
        self.reservation_bytes = self.reservation_bytes.max(status.reservation_bytes);
        self.delays.clone_from(&status.delays);
        self.held_bytes = with_headroom(status.cached_bytes.min(self.most_bytes()));
        self.unevictable_bytes = status.unevictable_bytes.min(status.cached_bytes);
        self.step = self.best_step().unwrap_or_default();
        self.price = (self.price * kept(PRICE_SECONDS)).max(self.step.1);
    }

    pub fn pinned_bytes(&self) -> Option<u64> {
        self.pinned_bytes
    }

    /// What it keeps whoever else wants it, if it has not chosen a size. Any such job is sure of `least_bytes`.
    pub fn kept_bytes(&self, least_bytes: u64) -> u64 {
        if self.pinned_bytes.is_some() { 0 } else { self.unevictable_bytes.max(least_bytes) }
    }

    /// Nothing is gained by leaving cache idle, so a job that has not chosen a size wants all that it could use.
    pub fn wanted_bytes(&self) -> u64 {
        self.pinned_bytes.unwrap_or(self.most_bytes())
    }

    /// The soonest that it could begin to evict from a cache of this size.
    pub fn time_to_fill(&self, cache_bytes: u64) -> Duration {
        let room = cache_bytes.saturating_sub(self.held_bytes);
        Duration::from_secs_f64(room as f64 / GROWTH_BYTES_A_SECOND as f64) / self.cpus.max(1)
    }

    /// After what it must keep, it keeps `floor_bytes` if it uses them. Beyond that, the less it has the more it offers, since
    /// the coldest pages go first.
    pub fn bids(&self, job: usize, least_bytes: u64, floor_bytes: u64) -> impl Iterator<Item = Bid> {
        let (held, price) = (self.held_bytes, self.price + LEAST_PRICE);
        let steps = [
            (self.kept_bytes(least_bytes), f64::INFINITY),
            (floor_bytes.min(held + ROOM_TO_GROW), f64::MAX),
            (held / 4 * 3, 4.0 * price),
            (held / 8 * 7, 2.0 * price),
            (held + ROOM_TO_GROW, price),
            self.step,
            (u64::MAX, 0.0),
        ];
        let wanted = if self.pinned_bytes().is_some() { 0 } else { self.wanted_bytes() };
        let bids = steps.into_iter().scan(0, move |reached, (size, price)| {
            let bytes = size.min(wanted).saturating_sub(*reached);
            *reached += bytes;
            Some(Bid { job, bytes, price })
        });
        bids.filter(|bid| bid.bytes > 0)
    }

    fn best_step(&self) -> Option<(u64, f64)> {
        // From a little below, since sizes are rounded and a step of a few bytes could seem to be worth any price.
        let (size, seconds) = self.recent.best_step_from(self.held_bytes - self.held_bytes / 8)?;
        Some((size, seconds * f64::from(self.cpus)))
    }

    /// Forked processes can hold more than the reservation, as each fetches its own copy of a stored page.
    fn most_bytes(&self) -> u64 {
        self.reservation_bytes.saturating_mul(2)
    }
}

/// Eviction begins a little before a cache is full.
fn with_headroom(bytes: u64) -> u64 {
    bytes + bytes / 16
}
