//! What this client keeps on top of the session's leases: names that the kernel remembers, and noted locks.

use std::sync::Weak;
use std::time::Instant;

use futures::FutureExt;
use futures::future::BoxFuture;
use sk_protocol::storage::InodeId;
use sk_storage_client::{LeaseUser, Loss};

use crate::client::Client;

pub struct Dependents(pub Weak<Client>);

impl LeaseUser for Dependents {
    fn stop_using(&self, id: InodeId) -> Option<BoxFuture<'static, ()>> {
        let client = self.0.upgrade()?;
        // A lock is noted under this mutex, so one that found the lease either holds it or has been noted.
        let locked = (client.inodes.get(id).ok())
            .filter(|inode| !inode.noted_locks.try_lock().is_ok_and(|noted| noted.is_empty()));
        if locked.is_none() && client.cached_names.time_left(id.0).is_none() {
            return None;
        }
        let stopping = async move {
            if let Some(inode) = locked {
                // It fails only if the file or the session is gone.
                _ = client.store_noted_locks(&inode, &mut *inode.noted_locks.lock().await).await;
            }
            while let Some(time) = client.cached_names.time_left(id.0) {
                tokio::time::sleep(time).await;
            }
        };
        Some(stopping.boxed())
    }

    fn lose(&self, loss: &Loss, since: Instant) {
        let Some(client) = self.0.upgrade() else { return };
        client.jobs.fail_those_that_changed_files(since, loss.error);
        for inode in loss.inodes.iter().filter_map(|&id| client.inodes.get(id).ok()) {
            let mut state = inode.state.lock();
            state.cached_version = None;
            state.layouts.clear();
            state.losses.add(loss.error);
        }
    }
}
