//! Divides the node's cache among its jobs, by what their shims last said.

mod auction;
mod files;
mod tenant;
#[cfg(test)]
mod tests;
mod trial;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_protocol::ids::AttemptId;
use sk_protocol::job::VirtualNode;

use self::auction::auction;
use self::files::FileDemand;
use self::tenant::Tenant;
use crate::jobs::Running;
use crate::shim::Status;

const REVIEW_INTERVAL: Duration = Duration::from_millis(10);
/// For a job whose cache is pinned, or that has no paged process.
const CALM_REVIEW_INTERVAL: Duration = Duration::from_millis(100);

/// Keeps one job's cache at its share. A shim that is stuck holds up only its own job's reviews.
pub async fn keep_reviewing(cache: &Mutex<NodeCache>, node: &VirtualNode, job: &Running) -> Infallible {
    let (mut interval, mut granted, mut file_bytes) = (REVIEW_INTERVAL, None, 0);
    loop {
        tokio::time::sleep(interval).await;
        let Ok(status) = job.shim.status().await else { return std::future::pending().await };
        let cached = job.files.cached();
        let is_reading = std::mem::replace(&mut file_bytes, cached.bytes) < cached.bytes;
        let demand = FileDemand::new(cached, node.resources.memory.0, &status);
        let share = cache.lock().review(node.memory_id(), &status, demand, Instant::now());
        if granted.replace(share.memory_bytes) != Some(share.memory_bytes) {
            job.shim.set_cache_bytes(share.memory_bytes).await;
        }
        job.files.set_allowance(share.file_bytes);
        let is_busy =
            (status.is_paging && node.resources.cache.is_none()) || share.lends_to_files || is_reading;
        interval = if is_busy { REVIEW_INTERVAL } else { CALM_REVIEW_INTERVAL };
    }
}

/// What a job may have from now on.
struct Share {
    memory_bytes: u64,
    file_bytes: u64,
    lends_to_files: bool,
}

pub struct NodeCache {
    bytes: u64,
    tenants: BTreeMap<AttemptId, Tenant>,
}

impl NodeCache {
    pub fn new(bytes: u64) -> Self {
        Self { bytes, tenants: BTreeMap::new() }
    }

    /// Returns the bytes that the job gets to begin with.
    pub fn add(&mut self, node: &VirtualNode, now: Instant) -> u64 {
        self.tenants.insert(node.memory_id(), Tenant::new(node, now));
        self.share_of(node.memory_id())
    }

    pub fn remove(&mut self, job: AttemptId) {
        self.tenants.remove(&job);
    }

    fn review(&mut self, job: AttemptId, status: &Status, demand: FileDemand, now: Instant) -> Share {
        let tenant = self.tenants.get_mut(&job).expect("it was added");
        tenant.observe(status, now);
        let is_pinned = tenant.pinned_bytes().is_some();
        let bytes = self.share_of(job);
        let unclaimed = if is_pinned || demand.is_modest() { 0 } else { self.unclaimed_bytes(job) };
        let quota = &mut self.tenants.get_mut(&job).expect("it was added").files;
        let file_bytes = quota.review(demand, bytes, unclaimed);
        Share {
            memory_bytes: bytes.saturating_sub(quota.own_bytes),
            file_bytes,
            lends_to_files: quota.is_open(),
        }
    }

    /// What no job's memory wants, and no other job's files have.
    fn unclaimed_bytes(&self, job: AttemptId) -> u64 {
        let claim = |(&id, tenant): (&AttemptId, &Tenant)| {
            tenant.wanted_bytes() + if id == job { 0 } else { tenant.files.unclaimed_bytes }
        };
        self.bytes.saturating_sub(self.tenants.iter().map(claim).sum())
    }

    fn share_of(&self, job: AttemptId) -> u64 {
        if let Some(pinned) = self.tenants[&job].pinned_bytes() {
            return pinned;
        }
        let supply = self.bytes.saturating_sub(self.tenants.values().filter_map(Tenant::pinned_bytes).sum());
        // However little a job gains, it is not starved.
        let floor = supply / self.tenants.len() as u64 / 2;
        let bids = self.tenants.values().enumerate().flat_map(|(index, tenant)| tenant.bids(index, floor));
        auction(supply, self.tenants.len(), bids.collect())[self.tenants.range(..job).count()]
    }
}
