//! What this client keeps on top of the session's leases: names, attributes and listings in the kernel, and noted locks and guards.

use std::sync::{Arc, Weak};
use std::time::Instant;

use futures::FutureExt;
use futures::future::BoxFuture;
use sk_protocol::storage::InodeId;
use sk_storage_client::{LeaseUser, Leasing, Loss};

use crate::client::Client;

struct Dependents(Weak<Client>);

impl Client {
    /// For a compute node alone. A login machine's programs would outlive its session, and miss the changes that were lost with it.
    pub fn start_leasing(self: &Arc<Self>) {
        let (_runtime, dependents) = (self.runtime.enter(), Dependents(Arc::downgrade(self)));
        self.session.start_leasing(Leasing::Always, Box::new(dependents), self.budget.unsaved_bytes as usize);
    }
}

impl LeaseUser for Dependents {
    fn stop_using(&self, id: InodeId) -> Option<BoxFuture<'static, ()>> {
        let client = self.0.upgrade()?;
        let inode = client.inodes.get(id).ok()?;
        // A lock is noted under this mutex, so one that found the lease either holds it or has been noted.
        let is_locked = !inode.noted_locks.try_lock().is_ok_and(|noted| noted.is_empty());
        let is_listed = inode.state.lock().listing.is_in_use();
        let is_guarded = inode.state.lock().guard.is_noted();
        let is_lent = {
            let mut state = inode.state.lock();
            state.place.forget_strays();
            state.lease.next_recall_step().is_some()
        };
        if !is_locked && !is_listed && !is_guarded && !is_lent {
            return None;
        }
        let stopping = async move {
            client.loans.recall(&inode).await;
            if is_locked {
                // It fails only if the file or the session is gone.
                _ = client.locks.store_noted_locks(&inode, &mut *inode.noted_locks.lock().await).await;
            }
            client.truncations.store_noted_guard(&inode).await;
            if is_listed {
                client.directories.drop_cached_listing(&inode).await;
            }
        };
        Some(stopping.boxed())
    }

    fn recall_name(&self, id: InodeId) -> Option<BoxFuture<'static, ()>> {
        let client = self.0.upgrade()?;
        let inode = client.inodes.get(id).ok()?;
        inode.state.lock().lease.next_recall_step()?;
        Some(async move { client.loans.recall(&inode).await }.boxed())
    }

    fn lose(&self, loss: &Loss, since: Instant) {
        let Some(client) = self.0.upgrade() else { return };
        client.jobs.fail_those_that_changed_files(since, loss.error);
        for inode in loss.inodes.iter().filter_map(|&id| client.inodes.get(id).ok()) {
            let mut state = inode.state.lock();
            state.layouts.clear();
            client.kernel_cache.drop_lost_bytes(&inode, &mut state);
        }
        for inode in loss.written.iter().filter_map(|&id| client.inodes.get(id).ok()) {
            inode.state.lock().losses.add(loss.error);
        }
    }
}
