//! The checkpoints that this node holds, and what its own jobs do to them.
//!
//! The names group cannot tell one job of a node from another, and jobs on one node share its caches. So here a checkpoint
//! is voided before its job does anything that cannot be undone, and before a neighbour sees anything that could.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use sk_protocol::storage::{
    CheckpointChange, CheckpointId, CheckpointSpec, FileError, InodeId, Lock, MadeNames, ReadFiles,
};
use sk_storage_client::Session;

use crate::Result;
use crate::callers::jobs::{Effect, JobRecord};

const HAS_SYNCED: &str = "what it wrote to the rack's files has been synced";

pub struct Standby {
    pub id: CheckpointId,
    locks: Vec<(InodeId, Lock)>,
    pub made: MadeNames,
    /// Only for a job that is yet to be rebuilt.
    pub read: ReadFiles,
    pub outputs: Vec<Output>,
    /// While the job is rebuilt, its calls only restore what the checkpoint has.
    is_rehearsed: bool,
    /// Held during each change at the names group.
    pub turn: tokio::sync::Mutex<()>,
    /// The files whose guards are committed.
    pub guards: Mutex<HashSet<InodeId>>,
    /// Why this node no longer holds it.
    pub end: OnceLock<String>,
}

/// One of the job's output files. Others may read what it prints there, since a resumed job prints its whole run again.
pub struct Output {
    pub inode: InodeId,
    pub printing: Printing,
    /// The names group knows that the job can resume only if its tail is cut.
    pub must_be_cut: AtomicBool,
    /// The names group may take all that has been added since the checkpoint for the job's own, and cut it off.
    pub has_tail: AtomicBool,
}

/// What printing to an output file means for the job's checkpoint.
#[derive(Clone, Copy, PartialEq)]
pub enum Printing {
    /// The job's earlier output is in one piece, so it can be printed again.
    IsHarmless,
    NeedsCut,
    Voids,
}

/// What a checkpoint needs before a request may take effect.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Precaution {
    Guard(InodeId),
    KeepTail(InodeId),
    RequireCut(InodeId),
    /// Users are shown this reason.
    Void(&'static str),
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
    pub fn new(spec: &CheckpointSpec, outputs: Vec<Output>, is_rehearsed: bool) -> Self {
        let (turn, guards, end) = Default::default();
        Self {
            id: spec.id,
            locks: spec.locks.clone(),
            made: spec.made.clone(),
            read: if is_rehearsed { spec.read.clone() } else { ReadFiles::default() },
            outputs,
            is_rehearsed,
            turn,
            guards,
            end,
        }
    }

    pub fn output(&self, inode: InodeId) -> Option<&Output> {
        self.outputs.iter().find(|output| output.inode == inode)
    }

    /// The next one that is still to be taken. `is_own` says whether the request comes from this checkpoint's job.
    pub fn precaution(&self, effect: Effect, is_own: bool) -> Option<Precaution> {
        use Precaution::*;
        let keep_tail = |output: &Output| output.has_tail.load(SeqCst).then_some(KeepTail(output.inode));
        let guards = self.guards.lock();
        match effect {
            _ if self.is_rehearsed || self.end.get().is_some() => None,
            Effect::None => None,
            Effect::Lasting(reason) => is_own.then_some(Void(reason)),
            Effect::SyncAll if !guards.is_empty() => Some(Void("a job on its node has called sync")),
            Effect::SyncAll => self.outputs.iter().find_map(keep_tail),
            Effect::Sync(inode) if guards.contains(&inode) || (is_own && !guards.is_empty()) => {
                Some(Void(HAS_SYNCED))
            }
            Effect::Write(inode) | Effect::Append(inode) if is_own => match self.output(inode) {
                None => (!guards.contains(&inode)).then_some(Guard(inode)),
                Some(_) if matches!(effect, Effect::Write(_)) => {
                    Some(Void("it has changed its output file other than by appending"))
                }
                Some(output) => match output.printing {
                    Printing::IsHarmless => None,
                    Printing::NeedsCut => (!output.must_be_cut.load(SeqCst)).then_some(RequireCut(inode)),
                    Printing::Voids => Some(Void("it has printed to a file that others have written too")),
                },
            },
            Effect::Sync(inode) | Effect::Write(inode) | Effect::Append(inode) => {
                keep_tail(self.output(inode)?)
            }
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
        self.of_jobs(|owner| owner == Some(job.owner.0))
    }

    /// The same, for a request that may come from any job.
    pub fn of_all_jobs(&self) -> Vec<Arc<Standby>> {
        self.of_jobs(|_| true)
    }

    fn of_jobs(&self, is_wanted: impl Fn(Option<u64>) -> bool) -> Vec<Arc<Standby>> {
        let table = self.table.lock();
        let standbys = table.by_job.iter().filter(|(owner, _)| is_wanted(**owner)).flat_map(|(_, all)| all);
        standbys.filter(|standby| !standby.is_rehearsed).cloned().collect()
    }

    /// A checkpoint that needs a precaution before this job's request has this effect, and whether it is that job's own.
    pub fn next_affected(
        &self,
        job: Option<&Arc<JobRecord>>,
        effect: Effect,
    ) -> Option<(Arc<Standby>, bool)> {
        if matches!(effect, Effect::None) {
            return None;
        }
        self.table.lock().by_job.iter().find_map(|(owner, standbys)| {
            let is_own = job.is_some_and(|job| *owner == Some(job.owner.0));
            let affected = standbys.iter().find(|standby| standby.precaution(effect, is_own).is_some())?;
            Some((affected.clone(), is_own))
        })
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
            self.void_in_turn(&standby, reason).await?;
        }
        Ok(())
    }

    /// The same for one checkpoint, whose turn the caller has.
    pub async fn void_in_turn(&self, standby: &Standby, reason: &str) -> Result<()> {
        if standby.end.get().is_none() {
            // It is boxed to keep the future of every request small.
            match Box::pin(self.session.change_checkpoint(CheckpointChange::Void(standby.id))).await {
                Ok(()) | Err(FileError::NotFound) => self.end(standby, reason),
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
