//! A job that goes back to a checkpoint reads on in the files that it had open, and may open again any that it has read. All
//! must be the same editions.
//!
//! A change to the contents voids the checkpoint at once. Losing a name does not, since nobody may ever take that name. It is
//! noted, and the checkpoint counts as void while another inode has it.

use sk_protocol::ids::JobId;
use sk_protocol::storage::{Change, CheckpointId, CheckpointSpec, InodeId, Name};

use super::names_lost_by;
use crate::names::stored::Checkpoint;
use crate::names::{Names, Outcome};

/// A checkpoint that would have to list more is void.
const VACATED_MAX: usize = 256;

/// A name in a folder, with the inode that is about to lose it, and a job that has read that.
pub type Vacating = (JobId, (InodeId, Name, InodeId));

impl Names {
    /// The inodes that are to be watched for a new checkpoint.
    pub(super) fn read_inodes(&self, spec: &CheckpointSpec) -> Outcome<Vec<InodeId>> {
        if spec.is_only_copy {
            return Ok(Vec::new());
        }
        let mut found = self.with_folders_above(spec.read.folders.iter().copied())?;
        let snapshots = spec.read.folders.iter().filter(|id| id.is_read_only());
        found.extend(spec.read.files.keys().chain(snapshots).filter(|&&id| self.tree.any_inode(id).is_ok()));
        Ok(found.into_iter().collect())
    }

    /// The checkpoints whose jobs could read other bytes after the change.
    pub(super) fn losing_an_input_by(&self, change: &Change) -> Vec<CheckpointId> {
        if !change.writes_data() {
            return Vec::new();
        }
        let inode = change.subject();
        let was_open = |found: &&Checkpoint| found.saved.spec.inputs.contains(&inode);
        // A file that was open may grow, as under any reader. So may one that had changed again by the checkpoint, or a busy
        // log would void every checkpoint of a job that has once looked at it.
        let may_grow = |found: &&Checkpoint| {
            let closed_at = found.saved.spec.read.files.get(&inode).copied().flatten();
            let present = self.tree.inode(inode).map(|it| it.attributes.version).ok();
            was_open(found) || closed_at.is_some() && present > closed_at
        };
        let readers = self.checkpoints.holding(inode).filter(was_open).chain(self.checkpoints.reading(inode));
        let losers = readers.filter(|found| !may_grow(found) || self.overwrites(change));
        // A resume undoes the job's own writes. Anybody else's use of such a file has voided its checkpoint already.
        let undoing = self.checkpoints.guarding(inode).map(|found| found.saved.spec.id);
        (losers.map(|found| &found.saved.spec))
            .filter(|spec| !spec.is_only_copy && Some(spec.id) != undoing)
            .map(|spec| spec.id)
            .collect()
    }

    /// Call it before the change, and [`Self::note_vacated`] once that has succeeded.
    pub(in crate::names) fn vacated_by(&self, change: &Change) -> Vec<Vacating> {
        let mut vacated = Vec::new();
        for (parent, name) in names_lost_by(change) {
            let Ok(Some(inode)) = self.tree.find(parent, name) else { continue };
            vacated
                .extend(self.checkpoints.reading(inode).map(|it| (it.job(), (parent, name.clone(), inode))));
        }
        vacated
    }

    pub(in crate::names) fn note_vacated(&mut self, vacated: Vec<Vacating>) {
        for (job, name) in vacated {
            if self.checkpoints.add_vacated(job, name) > VACATED_MAX {
                self.void(job);
            }
        }
    }

    pub(super) fn has_replaced_input(&self, checkpoint: &Checkpoint) -> bool {
        // Snapshots' inodes sort last. The name of one that has been deleted may be another's by now.
        let mut snapshots = checkpoint.saved.read_inodes.iter().rev().take_while(|id| id.is_read_only());
        snapshots.any(|&top| self.tree.any_inode(top).is_err())
            || checkpoint.vacated.iter().any(|(parent, name, inode)| {
                self.tree.find(*parent, name).is_ok_and(|found| found.is_some_and(|it| it != *inode))
            })
    }

    /// Those through which a node could change or replace what the job has read, under a delegation.
    pub(super) fn watched_for_reads(&self, checkpoint: &Checkpoint) -> Vec<InodeId> {
        let (saved, parents) = (&checkpoint.saved, checkpoint.vacated.iter().map(|(parent, ..)| *parent));
        let others = saved.spec.read.others.filter(|_| !saved.spec.is_only_copy);
        let leased = others.into_iter().flat_map(|others| self.leases.leased_within(others));
        saved.spec.inputs.iter().chain(&saved.read_inodes).copied().chain(parents).chain(leased).collect()
    }
}
