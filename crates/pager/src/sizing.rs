//! Divides the node's cache among its jobs.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::job::Job;
use crate::policy::Geometry;
use crate::policy::appetite::{Appetite, share_fairly};
use crate::table::PAGE;

const REVIEW_INTERVAL: Duration = Duration::from_millis(10);
/// How often to look when no job's memory has changed, as when they all sleep.
const CALM_REVIEW_INTERVAL: Duration = Duration::from_millis(100);
/// What a job is given beyond what it has, before anybody gets cache to spare (8 MiB).
const ROOM_TO_GROW: u64 = 2048;

pub struct NodeCache {
    pages: u64,
    tenants: Mutex<Vec<Tenant>>,
    arrivals: Condvar,
}

struct Tenant {
    job: Arc<Job>,
    pinned: Option<u64>,
    appetite: Appetite,
    reviewed: Instant,
}

impl NodeCache {
    pub fn start(bytes: u64) -> Arc<Self> {
        let cache =
            Arc::new(Self { pages: bytes / PAGE, tenants: Mutex::default(), arrivals: Condvar::new() });
        let reviewer = cache.clone();
        std::thread::Builder::new()
            .name("cache sizes".into())
            .spawn(move || reviewer.review())
            .expect("a thread starts");
        cache
    }

    pub fn add(&self, job: Arc<Job>, pinned: Option<u64>) {
        let mut tenants = self.tenants.lock();
        tenants.push(Tenant { job, pinned, appetite: Appetite::new(), reviewed: Instant::now() });
        self.divide(&mut tenants);
        self.arrivals.notify_one();
    }

    pub fn remove(&self, job: &Arc<Job>) {
        self.tenants.lock().retain(|tenant| !Arc::ptr_eq(&tenant.job, job));
    }

    fn review(&self) {
        let mut tenants = self.tenants.lock();
        loop {
            self.arrivals
                .wait_while(&mut tenants, |tenants| tenants.iter().all(|tenant| tenant.pinned.is_some()));
            let is_paging = tenants.iter().any(|tenant| !tenant.job.state.lock().spaces.is_empty());
            let interval = if is_paging { REVIEW_INTERVAL } else { CALM_REVIEW_INTERVAL };
            MutexGuard::unlocked(&mut tenants, || std::thread::sleep(interval));
            self.divide(&mut tenants);
        }
    }

    fn divide(&self, tenants: &mut [Tenant]) {
        let pinned: u64 = tenants.iter().filter_map(|tenant| tenant.pinned).sum();
        let supply = self.pages.saturating_sub(pinned);
        let (needs, extras): (Vec<u64>, Vec<u64>) = tenants.iter_mut().map(Tenant::demand).unzip();
        let needs = share_fairly(supply, &needs);
        let extras = share_fairly(supply - needs.iter().sum::<u64>(), &extras);
        for (index, tenant) in tenants.iter().enumerate() {
            let geometry = Geometry::new(tenant.pinned.unwrap_or(needs[index] + extras[index]));
            let mut state = tenant.job.state.lock();
            if std::mem::replace(&mut state.geometry, geometry) != geometry {
                tenant.job.settle(state);
            }
        }
    }
}

impl Tenant {
    /// What it needs now of the cache that is not pinned, and what more it could soon use.
    fn demand(&mut self) -> (u64, u64) {
        if self.pinned.is_some() {
            return (0, 0);
        }
        let elapsed = std::mem::replace(&mut self.reviewed, Instant::now()).elapsed();
        let mut state = self.job.state.lock();
        let lost = state.statistics.take_delay(self.job.cpu_count);
        self.appetite.observe(elapsed, lost, state.pages_to_fit());
        let want = self.appetite.pages();
        let need = want.min(state.local_pages() / 4 * 5 + ROOM_TO_GROW);
        (need, want - need)
    }
}
