//! A job that goes back to a checkpoint reads on from there in the files that it had open, which must be the same editions.

use sk_protocol::storage::{Change, CheckpointId};

use crate::names::Names;

impl Names {
    /// The checkpoints whose jobs could read bytes that the change would replace or remove.
    pub(super) fn losing_an_input_by(&self, change: &Change) -> Vec<CheckpointId> {
        if !change.writes_data() {
            return Vec::new();
        }
        let inode = change.subject();
        // A resume undoes the job's own writes. Anybody else's use of such a file has voided its checkpoint already.
        let undoing = self.checkpoints.guarding(inode).map(|found| found.saved.spec.id);
        (self.checkpoints.holding(inode).map(|found| &found.saved.spec))
            .filter(|spec| spec.inputs.contains(&inode) && !spec.is_only_copy && Some(spec.id) != undoing)
            .filter(|_| self.overwrites(change))
            .map(|spec| spec.id)
            .collect()
    }
}
