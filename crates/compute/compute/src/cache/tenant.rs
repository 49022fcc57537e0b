//! What one job wants of its node's cache, and what each part of that is worth to it.

use std::time::Instant;

use sk_protocol::job::VirtualNode;
use sk_protocol::size::{GIB, MIB};

use super::auction::Bid;
use super::files::FileQuota;
use super::trial::{Observation, Trial};
use crate::curve::Curve;
use crate::shim::Status;

/// What a job can grow by until the next review has taken effect.
const ROOM_TO_GROW: u64 = 32 * MIB;
/// Losses count as recent for about this long.
const RECENT_SECONDS: f64 = 0.5;
/// A job that has been given all it wants no longer shows what that is worth, so that is remembered for about this long.
const PRICE_SECONDS: f64 = 5.0;
/// For memory that has never been missed. Any job that stalls offers more.
const LEAST_PRICE: f64 = 0.05 / GIB as f64;

enum Claim {
    Pinned(u64),
    OnTrial(Trial),
    /// Its earlier runs have shown what it needs, so nothing is gained by leaving cache idle.
    Known,
}

pub struct Tenant {
    claim: Claim,
    cpus: u32,
    reservation_bytes: u64,
    /// The cache in which it would evict nothing, until it grows.
    held_bytes: u64,
    delays: Curve,
    recent: Curve,
    /// The larger cache that it would gain most from, and its price.
    step: (u64, f64),
    price: f64,
    reviewed: Instant,
    pub files: FileQuota,
}

impl Tenant {
    pub fn new(node: &VirtualNode, now: Instant) -> Self {
        let claim = match node.resources.cache {
            Some(size) => Claim::Pinned(size.0),
            None if node.is_need_known => Claim::Known,
            None => Claim::OnTrial(Trial::new(node.resources.memory.0)),
        };
        let (cpus, reservation_bytes) = (node.resources.cpus, node.resources.memory.0);
        let (held_bytes, delays, recent, step, price, files) = Default::default();
        Self { claim, cpus, reservation_bytes, held_bytes, delays, recent, step, price, reviewed: now, files }
    }

    pub fn observe(&mut self, status: &Status, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.reviewed, now);
        let kept = |seconds: f64| (-elapsed.as_secs_f64() / seconds).exp();
        let lost_seconds = (status.delays.delay_with(0) - self.delays.delay_with(0)).max(0.0);
        self.recent.follow(kept(RECENT_SECONDS), &self.delays, &status.delays);
        self.delays.clone_from(&status.delays);
        self.held_bytes = with_headroom(status.cached_bytes.min(self.most_bytes()));
        self.step = self.best_step().unwrap_or_default();
        self.price = (self.price * kept(PRICE_SECONDS)).max(self.step.1);
        if let Claim::OnTrial(trial) = &mut self.claim {
            trial.observe(Observation {
                elapsed,
                lost_seconds,
                recent: &self.recent,
                unhindered_bytes: self.held_bytes + ROOM_TO_GROW,
                absent_share: 1.0 - status.cached_bytes as f64 / status.bytes_to_fit.max(1) as f64,
            });
        }
    }

    pub fn pinned_bytes(&self) -> Option<u64> {
        if let Claim::Pinned(bytes) = self.claim { Some(bytes) } else { None }
    }

    pub fn wanted_bytes(&self) -> u64 {
        match &self.claim {
            Claim::Pinned(bytes) => *bytes,
            Claim::OnTrial(trial) => trial.bytes(),
            Claim::Known => self.most_bytes(),
        }
    }

    /// It keeps `floor_bytes` if it uses them. Beyond that, the less it has the more it offers, since the coldest pages go first.
    pub fn bids(&self, job: usize, floor_bytes: u64) -> impl Iterator<Item = Bid> {
        let (held, price) = (self.held_bytes, self.price + LEAST_PRICE);
        let steps = [
            (floor_bytes.min(held + ROOM_TO_GROW), f64::INFINITY),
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
