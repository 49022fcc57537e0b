//! Divides the node's cache among its jobs, by what their shims last said.

mod appetite;
mod files;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_protocol::ids::AttemptId;
use sk_protocol::job::VirtualNode;
use sk_protocol::page::PAGE_BYTES;
use sk_protocol::size::ByteSize;

use self::appetite::{Appetite, share_fairly};
use self::files::{FileLoan, FileWish};
use crate::jobs::Running;
use crate::shim::Status;

const PAGE: u64 = PAGE_BYTES as u64;
/// What a job is given beyond what it has, before anybody gets cache to spare (8 MiB).
const ROOM_TO_GROW: u64 = 2048;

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
        let wish = FileWish::new(cached, node.resources.memory.0, &status);
        let share = cache.lock().review(node.attempt, &status, wish, Instant::now());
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
    pages: u64,
    tenants: BTreeMap<AttemptId, Tenant>,
}

struct Tenant {
    pinned: Option<u64>,
    appetite: Appetite,
    local_pages: u64,
    lost: Duration,
    reviewed: Instant,
    files: FileLoan,
}

impl NodeCache {
    pub fn new(bytes: u64) -> Self {
        Self { pages: bytes / PAGE, tenants: BTreeMap::new() }
    }

    /// Returns the bytes that the job gets to begin with.
    pub fn add(&mut self, job: AttemptId, pinned: Option<ByteSize>, now: Instant) -> u64 {
        let (pinned, appetite) = (pinned.map(|size| size.0 / PAGE), Appetite::new());
        self.tenants.insert(
            job,
            Tenant {
                pinned,
                appetite,
                local_pages: 0,
                lost: Duration::ZERO,
                reviewed: now,
                files: FileLoan::default(),
            },
        );
        self.share_of(job) * PAGE
    }

    pub fn remove(&mut self, job: AttemptId) {
        self.tenants.remove(&job);
    }

    fn review(&mut self, job: AttemptId, status: &Status, wish: FileWish, now: Instant) -> Share {
        let tenant = self.tenants.get_mut(&job).expect("it was added");
        let elapsed = now - std::mem::replace(&mut tenant.reviewed, now);
        let lost = status.lost.saturating_sub(std::mem::replace(&mut tenant.lost, status.lost));
        tenant.appetite.observe(elapsed, lost, status.bytes_to_fit / PAGE);
        tenant.local_pages = status.cached_bytes / PAGE;
        let is_pinned = tenant.pinned.is_some();
        let bytes = self.share_of(job) * PAGE;
        let unclaimed = if is_pinned || wish.is_modest() { 0 } else { self.unclaimed_bytes(job) };
        let loan = &mut self.tenants.get_mut(&job).expect("it was added").files;
        let file_bytes = loan.review(wish, bytes, unclaimed);
        Share {
            memory_bytes: bytes.saturating_sub(loan.own_bytes),
            file_bytes,
            lends_to_files: loan.is_open(),
        }
    }

    /// What no job's memory wants, and no other job's files have.
    fn unclaimed_bytes(&self, job: AttemptId) -> u64 {
        let claim = |(&id, tenant): (&AttemptId, &Tenant)| {
            let files = if id == job { 0 } else { tenant.files.unclaimed_bytes };
            tenant.pinned.unwrap_or(tenant.appetite.pages()) * PAGE + files
        };
        (self.pages * PAGE).saturating_sub(self.tenants.iter().map(claim).sum())
    }

    fn share_of(&self, job: AttemptId) -> u64 {
        if let Some(pinned) = self.tenants[&job].pinned {
            return pinned;
        }
        let pinned: u64 = self.tenants.values().filter_map(|tenant| tenant.pinned).sum();
        let supply = self.pages.saturating_sub(pinned);
        let (needs, extras): (Vec<u64>, Vec<u64>) = self.tenants.values().map(Tenant::demand).unzip();
        let needs = share_fairly(supply, &needs);
        let extras = share_fairly(supply - needs.iter().sum::<u64>(), &extras);
        let index = self.tenants.range(..job).count();
        needs[index] + extras[index]
    }
}

impl Tenant {
    /// What it needs now of the cache that is not pinned, and what more it could soon use.
    fn demand(&self) -> (u64, u64) {
        if self.pinned.is_some() {
            return (0, 0);
        }
        let want = self.appetite.pages();
        let need = want.min(self.local_pages / 4 * 5 + ROOM_TO_GROW);
        (need, want - need)
    }
}
