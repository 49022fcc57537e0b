//! Divides the node's cache among its jobs.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::job::Job;
use crate::policy::Geometry;
use crate::table::PAGE;

pub struct NodeCache {
    pages: u64,
    tenants: Mutex<Vec<Tenant>>,
}

struct Tenant {
    job: Arc<Job>,
    pinned: Option<u64>,
}

impl NodeCache {
    pub fn start(bytes: u64) -> Arc<Self> {
        Arc::new(Self { pages: bytes / PAGE, tenants: Mutex::default() })
    }

    pub fn add(&self, job: Arc<Job>, pinned: Option<u64>) {
        let mut tenants = self.tenants.lock();
        tenants.push(Tenant { job, pinned });
        self.divide(&tenants);
    }

    pub fn remove(&self, job: &Arc<Job>) {
        let mut tenants = self.tenants.lock();
        tenants.retain(|tenant| !Arc::ptr_eq(&tenant.job, job));
        self.divide(&tenants);
    }

    pub fn used_bytes(&self) -> u64 {
        self.tenants.lock().iter().map(|tenant| tenant.job.state.lock().local_pages() * PAGE).sum()
    }

    fn divide(&self, tenants: &[Tenant]) {
        let unpinned = tenants.iter().filter(|tenant| tenant.pinned.is_none()).count() as u64;
        let share = self.pages.saturating_sub(tenants.iter().filter_map(|tenant| tenant.pinned).sum())
            / unpinned.max(1);
        for tenant in tenants {
            let mut state = tenant.job.state.lock();
            state.geometry = Geometry::new(tenant.pinned.unwrap_or(share));
            tenant.job.settle(state);
        }
    }
}
