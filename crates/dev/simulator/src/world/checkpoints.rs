//! Jobs that take checkpoints, and go on from them on another machine after a fence or a suspension.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::seq::IteratorRandom;
use sk_memory_client::log::Inheritance;
use sk_protocol::checkpoints::Generation;
use sk_protocol::memory::{Edit, JobKey, Upstream};
use sk_protocol::placement::GroupId;

use super::room::{PULLS_WITHOUT_ROOM, REFUSED_WRITES};
use super::{Checked, World};
use crate::model::Job;

pub const RESUMED: [&str; 2] = ["jobs resumed after a fence", "jobs resumed after a suspension"];

#[derive(Default)]
pub struct Checkpoints {
    pub are_taken: bool,
    /// Its job is frozen until the memory nodes have acknowledged it.
    under_way: BTreeMap<JobKey, Checkpoint>,
    committed: BTreeMap<JobKey, Checkpoint>,
    /// The stay that is being restored from each checkpoint.
    heirs: BTreeMap<JobKey, JobKey>,
    not_kept: BTreeMap<JobKey, GroupId>,
    /// Jobs that have left their machine, whose monitor closes them once they are no longer listed.
    unclosed: BTreeSet<JobKey>,
}

#[derive(Clone)]
struct Checkpoint {
    generation: Generation,
    inheritance: Inheritance,
    job: Job,
}

impl Checkpoints {
    pub fn new(are_taken: bool) -> Self {
        Self { are_taken, ..Self::default() }
    }

    pub fn has_frozen(&self, job: JobKey) -> bool {
        self.under_way.contains_key(&job)
    }

    fn is_suspended(&self, job: JobKey) -> bool {
        self.committed.get(&job).is_some_and(|it| it.generation == Generation::PINNED)
    }

    pub fn of(&self, job: JobKey) -> Option<&Job> {
        self.committed.get(&job).map(|it| &it.job)
    }
}

impl World {
    pub fn are_checkpoints_settled(&self) -> bool {
        let Checkpoints { under_way, heirs, unclosed, .. } = &self.checkpoints;
        let is_in_use = |&job: &JobKey| self.has_shim(job) && !self.manager.view().is_fenced(job.owner);
        under_way.is_empty()
            && heirs.is_empty()
            && unclosed.is_empty()
            && self.manager.view().checkpoints.iter().all(is_in_use)
    }

    pub fn begin_checkpoint(&mut self, key: JobKey) {
        let Some(inheritance) = self.inheritance_of(key) else { return };
        if !self.manager.view().checkpoints.contains(&key) {
            if self.manager.view().is_fenced(key.owner) {
                return;
            }
            self.manager.list(key, true);
        }
        let last = self.checkpoints.committed.get(&key);
        let generation = match self.rng.random_ratio(1, 6) {
            true => Generation::PINNED,
            false => last.map_or(Generation(253), |last| last.generation).next(),
        };
        let job = self.compute[&key.owner.name].jobs[&key.attempt].clone();
        self.checkpoints.under_way.insert(key, Checkpoint { generation, inheritance, job });
        self.note("checkpoints", format_args!("{key:?} {generation}"));
        self.act_on_log(key.into(), |log| log.record(key.attempt, Edit::Keep(generation), None));
    }

    /// For a job whose shim has ended. Says whether its monitor must leave its memory alone for now.
    pub fn defers_closing(&mut self, job: JobKey) -> bool {
        if !self.manager.view().checkpoints.contains(&job) {
            return false;
        }
        if !self.checkpoints.is_suspended(job) && !self.manager.view().is_fenced(job.owner) {
            self.forget(job);
        }
        self.checkpoints.unclosed.insert(job)
    }

    pub fn note_missing_checkpoint(&mut self, message: &Upstream) {
        if let Upstream::NotKept { job, group } = *message {
            self.checkpoints.not_kept.insert(job, group);
        }
    }

    pub fn tend_checkpoints(&mut self) -> Checked {
        for key in Vec::from_iter(self.checkpoints.under_way.keys().copied()) {
            if !self.has_shim(key) {
                self.checkpoints.under_way.remove(&key);
            } else if self.is_acknowledged(key) && !self.manager.view().is_fenced(key.owner) {
                self.commit(key);
            }
        }
        let view = self.manager.view().clone();
        for &key in &view.checkpoints {
            match self.checkpoints.heirs.get(&key) {
                Some(&heir) => self.conclude_restoring(key, heir)?,
                None if self.checkpoints.is_suspended(key) || view.is_fenced(key.owner) => {
                    self.begin_restoring(key)
                }
                None => {}
            }
        }
        let over = self.checkpoints.unclosed.extract_if(.., |job| !view.checkpoints.contains(job));
        for job in Vec::from_iter(over) {
            if self.is_alive(job.owner) {
                self.act_on_log(job.owner.into(), |log| log.close_delegated(job.attempt, None));
            }
        }
        Ok(())
    }

    fn commit(&mut self, key: JobKey) {
        let checkpoint = self.checkpoints.under_way.remove(&key).expect("it was under way");
        let except = Some(checkpoint.generation);
        self.checkpoints.committed.insert(key, checkpoint);
        self.act_on_log(key.into(), |log| log.record(key.attempt, Edit::Forget { except }, None));
        if self.checkpoints.is_suspended(key) {
            self.end_job(key);
        }
    }

    /// It waits for a while, so that repairs and faults meet memory that has no owner.
    fn begin_restoring(&mut self, from: JobKey) {
        let Some(checkpoint) = self.checkpoints.committed.get(&from) else { return self.forget(from) };
        let running = self.compute.keys().copied().filter(|&name| self.faults.is_running(name));
        let Some(target) = running.choose(&mut self.rng).filter(|_| self.rng.random_ratio(1, 20)) else {
            return;
        };
        let (inheritance, generation) = (checkpoint.inheritance.clone(), checkpoint.generation);
        let heir = self.start_heir(from, target);
        self.checkpoints.heirs.insert(from, heir);
        self.act_on_log(heir.into(), |log| log.inherit(heir.attempt, inheritance, Some(generation)));
    }

    fn conclude_restoring(&mut self, from: JobKey, heir: JobKey) -> Checked {
        if let Some(group) = self.checkpoints.not_kept.remove(&heir) {
            let was_full = [REFUSED_WRITES, PULLS_WITHOUT_ROOM].iter().any(|it| self.tally.contains_key(it));
            if (!was_full || self.checkpoints.is_suspended(from)) && !self.lost_all_holders(group) {
                return Err(format!("group {group} has lost the checkpoint of {from:?}"));
            }
            self.count("checkpoints that were found to be gone");
            self.forget(from);
            if self.has_shim(heir) {
                self.end_job(heir);
            }
        } else if !self.has_shim(heir) {
            self.checkpoints.heirs.remove(&from);
        } else if self.inheritance_of(heir).is_none() {
            // A full node has ended it.
            self.end_job(heir);
        } else if self.is_acknowledged(heir) {
            self.note(
                RESUMED[usize::from(self.checkpoints.is_suspended(from))],
                format_args!("{from:?} is now {heir:?}"),
            );
            self.go_on(from, heir, self.checkpoints.committed[&from].job.clone());
            self.forget(from);
        }
        Ok(())
    }

    fn forget(&mut self, key: JobKey) {
        self.checkpoints.committed.remove(&key);
        self.checkpoints.heirs.remove(&key);
        self.manager.list(key, false);
    }
}
