//! The records of all checkpoints, and the indexes that tell which of them an inode concerns.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use sk_protocol::ids::JobId;
use sk_protocol::storage::{CheckpointId, FileError, InodeId, Name};

use crate::names::Outcome;
use crate::names::stored::{Checkpoint, SavedFiles, Tail};

/// What each of a checkpoint's held files, locks and watched names takes in memory, roughly.
const ITEM_BYTES: u64 = 256;

#[derive(Clone, Default)]
pub struct Checkpoints {
    by_job: OrdMap<JobId, Checkpoint>,
    guarded: OrdMap<InodeId, JobId>,
    locked: Index,
    held: Index,
    with_tails: Index,
    watched: Index,
    lock_inodes: Index,
    read: Index,
    /// The jobs that have read more than their checkpoints list.
    wide_readers: OrdSet<JobId>,
    bytes: u64,
}

#[derive(Clone, Default)]
struct Index(OrdSet<(InodeId, JobId)>);

impl Index {
    fn jobs(&self, inode: InodeId) -> impl Iterator<Item = JobId> {
        self.0.range((inode, JobId(0))..=(inode, JobId(u64::MAX))).map(|&(_, job)| job)
    }
}

impl SavedFiles {
    fn locked(&self) -> impl Iterator<Item = (InodeId, JobId)> {
        self.spec.locks.iter().map(|&(inode, _)| (inode, self.spec.id.job))
    }

    fn held(&self) -> impl Iterator<Item = (InodeId, JobId)> {
        self.spec.in_rack.iter().chain(&self.spec.in_tmp).map(|&inode| (inode, self.spec.id.job))
    }

    /// The folders in which the removal of any name voids the checkpoint.
    fn watched(&self) -> impl Iterator<Item = (InodeId, JobId)> {
        let are_watched = self.versions.is_empty() && !self.spec.is_only_copy;
        self.spec.made.folders.iter().filter(move |_| are_watched).map(|&folder| (folder, self.spec.id.job))
    }

    fn lock_inodes(&self) -> impl Iterator<Item = (InodeId, JobId)> {
        self.lock_inodes.iter().map(|&inode| (inode, self.spec.id.job))
    }

    fn read(&self) -> impl Iterator<Item = (InodeId, JobId)> {
        self.read_inodes.iter().map(|&inode| (inode, self.spec.id.job))
    }

    pub fn bytes(&self) -> u64 {
        let items = self.held().count()
            + self.spec.locks.len()
            + self.names.len()
            + self.versions.len()
            + self.lock_inodes.len()
            + self.read_inodes.len().max(self.spec.read.files.len() + self.spec.read.folders.len())
            + self.watched().count();
        self.inodes.bytes() + items as u64 * ITEM_BYTES + self.spec.note.len() as u64
    }
}

impl Checkpoints {
    pub fn of_job(&self, job: JobId) -> Option<&Checkpoint> {
        self.by_job.get(&job)
    }

    pub fn get(&self, id: CheckpointId) -> Outcome<&Checkpoint> {
        self.of_job(id.job).filter(|found| found.saved.spec.id == id).ok_or(FileError::NotFound)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Checkpoint> {
        self.by_job.values()
    }

    pub fn guarding(&self, inode: InodeId) -> Option<&Checkpoint> {
        self.of_job(*self.guarded.get(&inode)?)
    }

    /// Those whose jobs had a lock on the file.
    pub fn locking(&self, inode: InodeId) -> impl Iterator<Item = &Checkpoint> {
        self.locked.jobs(inode).map(|job| &self.by_job[&job])
    }

    pub fn watching(&self, folder: InodeId) -> impl Iterator<Item = &Checkpoint> {
        self.watched.jobs(folder).map(|job| &self.by_job[&job])
    }

    /// Those that have this among their [`SavedFiles::lock_inodes`].
    pub fn relying_on(&self, inode: InodeId) -> impl Iterator<Item = &Checkpoint> {
        self.lock_inodes.jobs(inode).map(|job| &self.by_job[&job])
    }

    /// Those whose jobs may have read the inode, or something below it.
    pub fn reading(&self, inode: InodeId) -> impl Iterator<Item = &Checkpoint> {
        let spans = move |found: &&Checkpoint| {
            found.saved.spec.read.others.is_some_and(|[first, last]| (first..=last).contains(&inode))
        };
        let wide = self.wide_readers.iter().map(|job| &self.by_job[job]).filter(spans);
        self.read.jobs(inode).map(|job| &self.by_job[&job]).chain(wide)
    }

    /// Gives the number of names that the job's checkpoint now lists as [`Checkpoint::vacated`].
    pub fn add_vacated(&mut self, job: JobId, name: (InodeId, Name, InodeId)) -> usize {
        let Some(Checkpoint { vacated, .. }) = self.by_job.get_mut(&job) else { return 0 };
        if !vacated.contains(&name) {
            vacated.push(name);
        }
        vacated.len()
    }

    pub fn tails_of(&self, inode: InodeId) -> impl Iterator<Item = (JobId, Tail)> {
        self.with_tails.jobs(inode).filter_map(move |job| {
            Some((job, *self.of_job(job)?.tails.iter().find(|tail| tail.inode == inode)?))
        })
    }

    /// Replaces or removes the tail that the job's checkpoint has in this file.
    pub fn set_tail(&mut self, job: JobId, inode: InodeId, tail: Option<Tail>) {
        let Some(checkpoint) = self.by_job.get_mut(&job) else { return };
        checkpoint.tails.retain(|other| other.inode != inode);
        checkpoint.tails.extend(tail);
        self.with_tails.0.remove(&(inode, job));
        self.with_tails.0.extend(tail.map(|_| (inode, job)));
    }

    /// Those whose jobs had the file open or mapped.
    pub fn holding(&self, inode: InodeId) -> impl Iterator<Item = &Checkpoint> {
        self.held.jobs(inode).map(|job| &self.by_job[&job])
    }

    /// At most what they take in memory, since much is shared with the tree.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The job must have none.
    pub fn insert(&mut self, checkpoint: Checkpoint) {
        let Checkpoint { saved, guards, tails, .. } = &checkpoint;
        self.guarded.extend(guards.ids().map(|inode| (inode, saved.spec.id.job)));
        self.locked.0.extend(saved.locked());
        self.held.0.extend(saved.held());
        self.watched.0.extend(saved.watched());
        self.lock_inodes.0.extend(saved.lock_inodes());
        self.read.0.extend(saved.read());
        self.wide_readers
            .extend(saved.spec.read.others.filter(|_| !saved.spec.is_only_copy).map(|_| saved.spec.id.job));
        self.with_tails.0.extend(tails.iter().map(|tail| (tail.inode, saved.spec.id.job)));
        self.bytes += saved.bytes() + guards.bytes();
        self.by_job.insert(saved.spec.id.job, checkpoint);
    }

    pub fn remove(&mut self, job: JobId) -> Option<Checkpoint> {
        let checkpoint = self.by_job.remove(&job)?;
        let Checkpoint { saved, guards, tails, .. } = &checkpoint;
        guards.ids().for_each(|inode| _ = self.guarded.remove(&inode));
        saved.locked().for_each(|entry| _ = self.locked.0.remove(&entry));
        saved.held().for_each(|entry| _ = self.held.0.remove(&entry));
        saved.watched().for_each(|entry| _ = self.watched.0.remove(&entry));
        saved.lock_inodes().for_each(|entry| _ = self.lock_inodes.0.remove(&entry));
        saved.read().for_each(|entry| _ = self.read.0.remove(&entry));
        self.wide_readers.remove(&job);
        tails.iter().for_each(|tail| _ = self.with_tails.0.remove(&(tail.inode, job)));
        self.bytes -= saved.bytes() + guards.bytes();
        Some(checkpoint)
    }

    /// Replaces a checkpoint by one with the same saved files, and no fewer guards.
    pub fn update(&mut self, checkpoint: Checkpoint) {
        let job = checkpoint.saved.spec.id.job;
        let old = &self.by_job[&job];
        assert!(Arc::ptr_eq(&old.saved, &checkpoint.saved));
        self.bytes += checkpoint.guards.bytes() - old.guards.bytes();
        self.guarded.extend(checkpoint.guards.ids().map(|inode| (inode, job)));
        self.by_job.insert(job, checkpoint);
    }
}
