//! Divides the node's cache among its jobs, by what their shims last said.
//!
//! A job's pager keeps it within what it was last granted, so a late review costs only time. A review itself takes some
//! 300 µs of the node's CPUs. So a job is reviewed often only while it could soon use more than it has.

mod auction;
mod files;
mod tenant;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_protocol::ids::AttemptId;
use sk_protocol::job::VirtualNode;
use sk_protocol::size::MIB;

use self::auction::auction;
use self::files::FileDemand;
use self::tenant::Tenant;
use crate::jobs::Running;
use crate::shim::Status;

/// For a job that is about to fill its share, and could be given more.
const REVIEW_INTERVAL: Duration = Duration::from_millis(10);
/// For one that evicts or caches many files, and for one with no paged process that is about to fill its share.
const SLOW_REVIEW_INTERVAL: Duration = Duration::from_millis(100);
/// For any other. It is how often `watch` looks at the last status.
const CALM_REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// No job is cut below this for the sake of another's unevictable pages.
const LEAST_BYTES: u64 = 16 * MIB;

/// Keeps one job's cache at its share. A shim that is stuck holds up only its own job's reviews.
pub async fn keep_reviewing(cache: &Mutex<NodeCache>, node: &VirtualNode, job: &Running) -> Infallible {
    let (mut interval, mut granted, mut file_bytes) = (REVIEW_INTERVAL, None, 0);
    let mut cuts = cache.lock().tenants[&node.memory_id()].cuts.subscribe();
    loop {
        // No cut ends this part of the wait, or jobs that compete for a short cache could keep waking each other.
        tokio::time::sleep(REVIEW_INTERVAL).await;
        if interval > REVIEW_INTERVAL {
            _ = tokio::time::timeout(interval - REVIEW_INTERVAL, cuts.changed()).await;
        }
        cuts.mark_unchanged();
        let Ok(status) = job.shim.status().await else { return std::future::pending().await };
        let cached = job.files.cached();
        let is_reading = std::mem::replace(&mut file_bytes, cached.bytes) < cached.bytes;
        let demand = FileDemand::new(cached, status.reservation_bytes, &status);
        let share = cache.lock().review(node.memory_id(), &status, demand, Instant::now());
        if granted.replace(share.memory_bytes) != Some(share.memory_bytes) {
            job.shim.set_cache_bytes(share.memory_bytes).await;
        }
        job.files.set_allowance(share.file_bytes);
        interval = if is_reading { REVIEW_INTERVAL } else { share.interval };
    }
}

/// What a job may have from now on.
struct Share {
    memory_bytes: u64,
    file_bytes: u64,
    /// Until its next review, unless its share is cut before.
    interval: Duration,
}

pub struct NodeCache {
    bytes: u64,
    tenants: BTreeMap<AttemptId, Tenant>,
}

impl NodeCache {
    pub fn new(bytes: u64) -> Self {
        Self { bytes, tenants: BTreeMap::new() }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Returns the bytes that the job gets to begin with.
    pub fn add(&mut self, node: &VirtualNode, now: Instant) -> u64 {
        let borrowers = self.tenants.values().filter(|tenant| tenant.files.unclaimed_bytes > 0);
        borrowers.for_each(|tenant| tenant.cuts.send_replace(()));
        self.tenants.insert(node.memory_id(), Tenant::new(node, now));
        self.grant(node.memory_id(), |_| true)
    }

    pub fn remove(&mut self, job: AttemptId) {
        self.tenants.remove(&job);
    }

    fn review(&mut self, job: AttemptId, status: &Status, demand: FileDemand, now: Instant) -> Share {
        self.tenant(job).observe(status, now);
        let is_evicting = status.bytes_to_fit > status.cached_bytes;
        let bytes = self.grant(job, |time_to_fill| is_evicting || time_to_fill <= 2 * REVIEW_INTERVAL);
        let pinned_bytes = self.tenants[&job].pinned_bytes();
        let unclaimed =
            if pinned_bytes.is_some() || demand.is_modest() { 0 } else { self.unclaimed_bytes(job) };
        let most_bytes = pinned_bytes.unwrap_or(self.supply().min(self.tenants[&job].wanted_bytes()));
        let tenant = self.tenant(job);
        let file_bytes = tenant.files.review(demand, bytes, unclaimed);
        let memory_bytes = bytes.saturating_sub(tenant.files.own_bytes);
        let longest =
            if is_evicting || !demand.is_modest() { SLOW_REVIEW_INTERVAL } else { CALM_REVIEW_INTERVAL };
        let shortest =
            if status.is_paging || tenant.files.is_open() { REVIEW_INTERVAL } else { SLOW_REVIEW_INTERVAL };
        let could_get_more = memory_bytes < most_bytes;
        let interval =
            if could_get_more { tenant.time_to_fill(memory_bytes).clamp(shortest, longest) } else { longest };
        Share { memory_bytes, file_bytes, interval }
    }

    /// Gives the job its share. It takes what others have been granted only if `is_cramped` says so of the time in which it
    /// could fill the rest, since every share changes a little whenever any job grows. Those others are reviewed at once.
    fn grant(&mut self, job: AttemptId, is_cramped: impl FnOnce(Duration) -> bool) -> u64 {
        let shares = self.shares();
        let (tenant, share) = (&self.tenants[&job], shares[self.tenants.range(..job).count()]);
        let of_others = self.tenants.values().map(|it| it.granted_bytes).sum::<u64>() - tenant.granted_bytes;
        let free = self.bytes.saturating_sub(of_others);
        let takes_all = tenant.pinned_bytes().is_some() || is_cramped(tenant.time_to_fill(free));
        let bytes = if takes_all { share } else { share.min(tenant.kept_bytes(free)) };
        self.tenant(job).granted_bytes = bytes;
        for (other, share) in self.tenants.values_mut().zip(shares) {
            if bytes > free && other.granted_bytes > share {
                other.granted_bytes = share;
                other.cuts.send_replace(());
            }
        }
        bytes
    }

    fn tenant(&mut self, job: AttemptId) -> &mut Tenant {
        self.tenants.get_mut(&job).expect("it was added")
    }

    /// What no job's memory wants, and no other job's files have.
    fn unclaimed_bytes(&self, job: AttemptId) -> u64 {
        let claim = |(&id, tenant): (&AttemptId, &Tenant)| {
            tenant.wanted_bytes() + if id == job { 0 } else { tenant.files.unclaimed_bytes }
        };
        self.bytes.saturating_sub(self.tenants.iter().map(claim).sum())
    }

    /// What the pinned caches leave.
    fn supply(&self) -> u64 {
        self.bytes.saturating_sub(self.tenants.values().filter_map(Tenant::pinned_bytes).sum())
    }

    /// In the tenants' order.
    ///
    /// The manager does not know what a job has locked in a cache that it only borrowed. So pinned caches may not fit beside
    /// that, and then they give way in proportion to their sizes.
    fn shares(&self) -> Vec<u64> {
        let tenants = || self.tenants.values();
        let borrowers = tenants().filter(|tenant| tenant.pinned_bytes().is_none()).count() as u64;
        let least = LEAST_BYTES.min(self.supply() / borrowers.max(1));
        let kept: u64 = tenants().map(|tenant| tenant.kept_bytes(least)).sum();
        let supply = self.supply().max(kept);
        let shortage = u128::from(supply - self.supply());
        let all_pinned = u128::from(tenants().filter_map(Tenant::pinned_bytes).sum::<u64>().max(1));
        let left_of = |pinned: u64| {
            let cut = (shortage * u128::from(pinned)).div_ceil(all_pinned) as u64;
            pinned.saturating_sub(cut).max(LEAST_BYTES.min(pinned))
        };
        // However little a job gains, it is not starved.
        let floor = supply / self.tenants.len() as u64 / 2;
        let bids = tenants().enumerate().flat_map(|(index, tenant)| tenant.bids(index, least, floor));
        let won = auction(supply, self.tenants.len(), bids.collect());
        tenants().zip(won).map(|(tenant, bytes)| tenant.pinned_bytes().map_or(bytes, left_of)).collect()
    }
}
