//! Spares a lone reader the cost of its locks. SQLite makes four `fcntl` calls around every read, and each
//! would be a write to two disks.
//!
//! A lease is a shared lock on the whole file, under an owner of its own. While we hold it nobody can have an
//! exclusive lock, so we grant shared ones here and only note them. When it ends, those still held become
//! real. Whoever finds a lease in the way waits for its end, even in a call that does not block, so programs
//! get the same answers as without it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use sk_protocol::storage::{Change, FileError, Lock, LockFamily, LockMode};

use super::is_full_unlock;
use crate::client::{Client, Result};
use crate::node::Node;

/// How long a lease can keep a writer waiting.
const TENURE: Duration = Duration::from_millis(250);
/// Taking a first lock this often within a tenure earns a lease. Between two leases that lets a writer in.
const SHARED_LOCKS_TO_EARN: u32 = 2;
const NOTED_MAX: usize = 64;

/// The kernel's owners are scrambled pointers, and no process has this pid.
const LEASE: Lock = Lock {
    family: LockFamily::Record,
    owner: 0,
    pid: u32::MAX,
    mode: LockMode::Shared,
    first: 0,
    last: u64::MAX,
};

#[derive(Default)]
pub struct Lease {
    /// While the lease is held: the locks and unlocks that the storage monitors have not been told.
    noted: Option<Vec<Lock>>,
    streak: Option<(Instant, u32)>,
}

impl Lease {
    /// Notes an unlock of what was granted here.
    pub(super) fn note_unlock(&mut self, unlock: Lock) {
        let Some(noted) = self.noted.as_mut().filter(|_| unlock.family == LockFamily::Record) else { return };
        if is_full_unlock(&unlock) {
            noted.retain(|lock| lock.owner != unlock.owner);
        } else if noted.iter().any(|lock| lock.owner == unlock.owner) {
            noted.push(unlock);
        }
    }

    pub(super) fn is_crowded(&self) -> bool {
        self.noted.as_ref().is_some_and(|noted| noted.len() >= NOTED_MAX)
    }

    fn count_shared_lock(&mut self) -> bool {
        let (since, count) =
            self.streak.filter(|(since, _)| since.elapsed() < TENURE).unwrap_or((Instant::now(), 0));
        let earned = count >= SHARED_LOCKS_TO_EARN;
        self.streak = (!earned).then_some((since, count + 1));
        earned
    }
}

impl Client {
    /// Grants a record lock without the storage monitors, if a lease allows it.
    pub(super) async fn grant_under_lease(
        self: &Arc<Self>,
        node: &Arc<Node>,
        lease: &mut Lease,
        lock: Lock,
    ) -> Result<bool> {
        if lock.mode == LockMode::Exclusive || lease.is_crowded() {
            lease.streak = None;
            self.end_lease(node, lease).await?;
            return Ok(false);
        }
        let is_idle = node.state.lock().lock_owners.is_empty();
        if lease.noted.is_none() && is_idle && lease.count_shared_lock() {
            self.try_lease(node, lease).await?;
        }
        Ok(lease.noted.as_mut().map(|noted| noted.push(lock)).is_some())
    }

    async fn try_lease(self: &Arc<Self>, node: &Arc<Node>, lease: &mut Lease) -> Result<()> {
        // Overlapping leases could keep a writer out for ever.
        if self.session.test_lock(node.id, Lock { mode: LockMode::Exclusive, ..LEASE }).await?.is_some() {
            return Ok(());
        }
        match self.session.change(Change::SetLock { inode: node.id, lock: LEASE }).await {
            Err(FileError::Locked) => return Ok(()),
            outcome => outcome?,
        };
        lease.noted = Some(Vec::new());
        // The node must stay the file's only one for as long as the lease lasts.
        self.nodes.keep(node.id);
        let (client, node) = (self.clone(), node.clone());
        self.runtime.spawn(async move {
            tokio::time::sleep(TENURE).await;
            // It fails only if the file or the session is gone, and the lease with it.
            _ = client.end_lease(&node, &mut *node.lease.lock().await).await;
            client.forget(node.id, 1);
        });
        Ok(())
    }

    pub(super) async fn end_lease(&self, node: &Node, lease: &mut Lease) -> Result<()> {
        let Some(noted) = lease.noted.take() else { return Ok(()) };
        for held in &mut node.state.lock().lock_owners {
            held.is_stored |= noted.iter().any(|lock| held.owns(lock));
        }
        for lock in noted.into_iter().chain([Lock { mode: LockMode::Unlocked, ..LEASE }]) {
            self.session.change(Change::SetLock { inode: node.id, lock }).await?;
        }
        Ok(())
    }

    /// Finds a program's lock that is in the way of this one, once no lease hides it.
    pub async fn find_conflict(&self, node: &Node, lock: Lock) -> Result<Option<Lock>> {
        loop {
            match self.session.test_lock(node.id, lock).await? {
                Some(found) if (found.owner, found.pid) == (LEASE.owner, LEASE.pid) => {
                    // Only a lease reaches this byte.
                    self.session
                        .await_lock(node.id, Lock { first: u64::MAX, last: u64::MAX, ..lock })
                        .await?;
                }
                conflict => return Ok(conflict),
            }
        }
    }
}
