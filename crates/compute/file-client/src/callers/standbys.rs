//! The checkpoints that this node holds, and what its own jobs do to them.
//!
//! The names group cannot tell one job of a node from another, and jobs on one node share its caches. So here a checkpoint
//! is voided before its job does anything that cannot be undone, and before a neighbour sees anything that could.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use sk_protocol::storage::{
    CheckpointChange, CheckpointId, CheckpointSpec, FileError, InodeId, Lock, MadeNames,
};
use sk_storage_client::Session;

use crate::Result;
use crate::callers::jobs::{Effect, JobRecord};

pub struct Standby {
    pub id: CheckpointId,
    locks: Vec<(InodeId, Lock)>,
    pub made: MadeNames,
    /// While the job is rebuilt, its calls only restore what the checkpoint has.
    is_rehearsed: bool,
    /// Held during each change at the names group.
    pub turn: tokio::sync::Mutex<()>,
    /// The files whose guards are committed.
    pub guards: Mutex<HashSet<InodeId>>,
    /// Why this node no longer holds it.
    pub end: OnceLock<String>,
}

pub struct Standbys {
    session: Session,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    /// By the job's number as an owner. A job has two while one replaces the other, and a claimed one has no job at first.
    by_job: HashMap<Option<u64>, Vec<Arc<Standby>>>,
    /// Also the files whose guards are under way, each with its job.
    guarded: HashMap<InodeId, Vec<(u64, Arc<Standby>)>>,
}

impl Table {
    fn unlist(&mut self, standby: &Standby) {
        self.by_job.retain(|_, standbys| {
            standbys.retain(|other| !std::ptr::eq(&**other, standby));
            !standbys.is_empty()
        });
    }
}

impl Standby {
    pub fn new(spec: &CheckpointSpec, is_rehearsed: bool) -> Self {
        let (turn, guards, end) = Default::default();
        Self {
            id: spec.id,
            locks: spec.locks.clone(),
            made: spec.made.clone(),
            is_rehearsed,
            turn,
            guards,
            end,
        }
    }

    fn is_affected_by(&self, effect: Effect) -> bool {
        !self.is_rehearsed
            && match effect {
                Effect::None => false,
                Effect::Write(inode) => !self.guards.lock().contains(&inode),
                Effect::Sync => !self.guards.lock().is_empty(),
                Effect::Lasting(_) => true,
            }
    }
}

impl Standbys {
    pub fn new(session: Session) -> Self {
        Self { session, table: Mutex::default() }
    }

    pub fn assign(&self, standby: &Arc<Standby>, job: Option<&JobRecord>) {
        let mut table = self.table.lock();
        table.unlist(standby);
        if standby.end.get().is_none() {
            table.by_job.entry(job.map(|job| job.owner.0)).or_default().push(standby.clone());
        }
    }

    /// Call it once the names group has voided or replaced the checkpoint, or lets another node claim it.
    pub fn end(&self, standby: &Standby, reason: &str) {
        let mut table = self.table.lock();
        _ = standby.end.set(reason.into());
        table.unlist(standby);
        table.guarded.retain(|_, standbys| {
            standbys.retain(|(_, other)| !std::ptr::eq(&**other, standby));
            !standbys.is_empty()
        });
    }

    /// But for one that is being rehearsed.
    pub fn of_job(&self, job: &Arc<JobRecord>) -> Vec<Arc<Standby>> {
        self.affected(Some(job), Effect::Lasting(""))
    }

    /// The job's checkpoints that must be voided, or get a guard, before this effect.
    pub fn affected(&self, job: Option<&Arc<JobRecord>>, effect: Effect) -> Vec<Arc<Standby>> {
        let Some(job) = job.filter(|_| !matches!(effect, Effect::None)) else { return Vec::new() };
        let table = self.table.lock();
        let standbys = table.by_job.get(&Some(job.owner.0)).into_iter().flatten();
        standbys.filter(|standby| standby.is_affected_by(effect)).cloned().collect()
    }

    /// The same, for a request that may come from any job.
    pub fn all_affected(&self, effect: Effect) -> Vec<Arc<Standby>> {
        self.table
            .lock()
            .by_job
            .values()
            .flatten()
            .filter(|standby| standby.is_affected_by(effect))
            .cloned()
            .collect()
    }

    /// From now on, a neighbour that looks at the file voids the checkpoint.
    pub fn begin_guard(&self, standby: &Arc<Standby>, job: &JobRecord, inode: InodeId) {
        self.table.lock().guarded.entry(inode).or_default().push((job.owner.0, standby.clone()));
    }

    pub fn is_guarded(&self, inode: InodeId) -> bool {
        self.table.lock().guarded.contains_key(&inode)
    }

    /// Call it when an answer about the file is ready, and before it is given. Without a job, it is somebody else's.
    pub async fn before_showing(&self, inode: InodeId, job: Option<&Arc<JobRecord>>) -> Result<()> {
        let mut others = self.table.lock().guarded.get(&inode).cloned().unwrap_or_default();
        others.retain(|(owner, _)| job.is_none_or(|job| job.owner.0 != *owner));
        let others = others.into_iter().map(|(_, standby)| standby).collect();
        self.void(others, "another job has looked at a file that it has written").await
    }

    /// Call it before a job is told that it has this lock, or could have it.
    pub async fn before_granting(
        &self,
        inode: InodeId,
        lock: &Lock,
        job: Option<&Arc<JobRecord>>,
    ) -> Result<()> {
        let is_in_the_way = |standby: &&Arc<Standby>| {
            standby.locks.iter().any(|(file, held)| *file == inode && held.excludes(lock))
        };
        let others = (self.table.lock().by_job.iter())
            .filter(|(owner, _)| job.is_none_or(|job| **owner != Some(job.owner.0)))
            .flat_map(|(_, standbys)| standbys.iter().filter(is_in_the_way).cloned())
            .collect();
        self.void(others, "another job has taken a lock that it had").await
    }

    /// Fails only if this node is fenced. Whatever would have voided them must then never happen.
    pub async fn void(&self, standbys: Vec<Arc<Standby>>, reason: &str) -> Result<()> {
        for standby in standbys {
            let _turn = standby.turn.lock().await;
            if standby.end.get().is_none() {
                // It is boxed to keep the future of every request small.
                match Box::pin(self.session.change_checkpoint(CheckpointChange::Void(standby.id))).await {
                    Ok(()) | Err(FileError::NotFound) => self.end(&standby, reason),
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(())
    }
}
