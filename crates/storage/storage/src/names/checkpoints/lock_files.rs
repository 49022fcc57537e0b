//! A name that a job has made may be a lock. Whoever takes that over from the dead job voids the job's checkpoint.

use sk_protocol::storage::{
    Change, CheckpointId, CheckpointSpec, FileKind, InodeId, LOCK_FILE_BYTES_MAX, Name, SessionId,
};
use sk_protocol::version::Version;

use super::names_lost_by;
use crate::names::stored::{Checkpoint, SavedFiles};
use crate::names::{Names, Outcome};

impl Names {
    /// Gives the inodes of the `names` that the job has made and that still exist, and of all folders above them.
    pub(super) fn lock_inodes(
        &self,
        spec: &CheckpointSpec,
        names: &[(InodeId, Name, InodeId)],
    ) -> Outcome<Vec<InodeId>> {
        if !spec.watches_lock_files || spec.is_only_copy {
            return Ok(Vec::new());
        }
        let folders = names.iter().map(|(parent, ..)| *parent).chain(spec.made.folders.iter().copied());
        let mut found = self.with_folders_above(folders)?;
        found.extend(names.iter().map(|(.., inode)| *inode));
        Ok(found.into_iter().collect())
    }

    /// Those of the checkpoint's lock inodes whose changes can void it.
    pub(super) fn watched_lock_inodes(&self, saved: &SavedFiles) -> impl Iterator<Item = InodeId> {
        let matters =
            |&id: &_| self.is_small_file(id) || self.tree.inode(id).is_ok_and(|it| it.is_directory());
        saved.lock_inodes.iter().copied().filter(matters)
    }

    /// The checkpoints whose jobs may have had a lock file that the change would take from them.
    pub(super) fn losing_a_lock_file_by(&self, session: SessionId, change: &Change) -> Vec<CheckpointId> {
        let mut losers = self.losing_a_name_by(change);
        // A claim looks at the names too, but by then a rename or a link may have put the same inode back.
        for (parent, name) in names_lost_by(change) {
            let Ok(Some(inode)) = self.tree.find(parent, name) else { continue };
            let specs = self.checkpoints.relying_on(inode).map(|found| &found.saved.spec);
            let is_its_name = |spec: &&CheckpointSpec| {
                self.tree.inode(inode).is_ok_and(|it| it.is_directory())
                    || spec.made.names.contains(&(parent, name.clone()))
            };
            losers.extend(specs.filter(is_its_name).map(|spec| spec.id));
        }
        if change.writes_data() {
            // The job's own writes are guarded, and a resume undoes them. Before version 16, all of its node's counted as its own.
            let undoing = self.checkpoints.guarding(change.subject()).map(Checkpoint::job);
            let is_own = |it: &Checkpoint| {
                it.holder == Some(session) && (Some(it.job()) == undoing || self.rack_version() < Version(16))
            };
            let others = self.checkpoints.relying_on(change.subject()).filter(|it| !is_own(it));
            let losing = others.filter(|_| self.is_small_file(change.subject()) && self.overwrites(change));
            losers.extend(losing.map(|found| found.saved.spec.id));
        }
        losers
    }

    fn is_small_file(&self, id: InodeId) -> bool {
        self.tree.inode(id).is_ok_and(|it| {
            it.attributes.kind == FileKind::Regular && it.attributes.size <= LOCK_FILE_BYTES_MAX
        })
    }

    /// The checkpoints whose jobs may have made a name that the change would remove or replace.
    fn losing_a_name_by(&self, change: &Change) -> Vec<CheckpointId> {
        let folders = match change {
            Change::Unlink { parent, .. } | Change::RemoveDirectory { parent, .. } => [Some(*parent), None],
            Change::Rename { parent, new_parent, new_name, .. } => {
                [Some(*parent), self.tree.find(*new_parent, new_name).ok().flatten().map(|_| *new_parent)]
            }
            _ => [None; 2],
        };
        let watching = folders.into_iter().flatten().flat_map(|folder| self.checkpoints.watching(folder));
        watching.map(|found| found.saved.spec.id).collect()
    }
}
