//! One scratch folder's names, and the steps that the names group has yet to hear of.

use std::collections::{HashMap, HashSet};

use sk_file_tree::{Body, Inode, Tree, xattr_bytes};
use sk_protocol::storage::{Attributes, Change, Changed, FileError, InodeId, Name, Step};
use tokio::sync::oneshot;

use crate::ledger::Hold;

/// What an inode, a name and a step take in memory, roughly, besides their text.
const INODE_BYTES: usize = 320;
const NAME_BYTES: usize = 80;
const STEP_BYTES: usize = size_of::<Step>();
/// Steps are sent in the background from the first of these sizes on, and their job waits from the second on.
const UNSENT_BYTES_DUE: usize = 128 << 10;
const UNSENT_BYTES_MAX: usize = 4 * UNSENT_BYTES_DUE;
const ORPHANED_BYTES_MAX: u64 = 1 << 20;
/// Each of a job's threads can add one, of up to 5 KiB, while earlier ones are being sent.
const STEPS_PER_ENTRY_MAX: usize = 1024;
/// An entry takes no further change once its changes have this many extents, where each counts as one more.
const EXTENTS_PER_ENTRY: usize = 2048;

/// Gets a change's outcome. It is dropped if the change has not been made.
pub type Waiter = oneshot::Sender<Result<Attributes, FileError>>;

/// What one log entry carries.
#[derive(Default)]
pub struct Entry {
    pub steps: Vec<Step>,
    /// Changes to files' contents, which follow the steps and may each be refused.
    pub changes: Vec<(Change, Waiter)>,
}

#[derive(Default)]
pub struct Draft {
    pub tree: Tree,
    unsent: Vec<Step>,
    unsent_bytes: usize,
    waiting_changes: Vec<(Change, Waiter)>,
    /// A task is about to take all that is unsent.
    has_sender: bool,
    /// The files whose contents the metadata service has been asked to change. It owns their sizes from then on.
    stored_files: HashSet<InodeId>,
    /// At least what the tree takes. Only `count_bytes` lowers it.
    pub tree_bytes: usize,
    /// Some steps have been sent, so the folder must be removed there too.
    pub is_stored: bool,
    /// The names group has refused a step, so the two trees differ and neither can be trusted.
    pub is_refused: bool,
    /// Chunks stay on disk until the names group hears that their file is gone.
    orphaned_bytes: u64,
    /// The files from `O_TMPFILE` that the metadata service may take for orphans, although they have or may get a name here.
    pub unnamed: HashMap<InodeId, Hold>,
}

impl Draft {
    /// What is left once the names group has everything.
    pub fn ended() -> Self {
        Self { is_stored: true, ..Self::default() }
    }

    /// Whether the job must wait until its steps have been sent.
    pub fn is_overdue(&self) -> bool {
        self.orphaned_bytes > ORPHANED_BYTES_MAX || self.unsent_bytes > UNSENT_BYTES_MAX
    }

    /// Says whether a task must be started, which [takes what is unsent](Self::take_unsent).
    pub fn needs_sender(&mut self) -> bool {
        let is_due = self.unsent_bytes > UNSENT_BYTES_DUE || !self.waiting_changes.is_empty();
        is_due && !std::mem::replace(&mut self.has_sender, true)
    }

    /// Whether the file's size is still this draft's to change.
    pub fn owns_size_of(&self, file: InodeId) -> bool {
        !self.stored_files.contains(&file)
    }

    pub fn give_up_size_of(&mut self, file: InodeId) {
        self.stored_files.insert(file);
    }

    /// The change goes with the next steps.
    pub fn queue_change(&mut self, change: Change, waiter: Waiter) {
        self.waiting_changes.push((change, waiter));
    }

    /// Removes an inode if it has no name, and says whether it has.
    pub fn forget(&mut self, inode: InodeId) -> bool {
        let orphan = self.tree.orphans().find(|&(_, orphan)| orphan == inode);
        if let Some((number, _)) = orphan {
            self.tree.remove_orphan(number);
            self.unnamed.remove(&inode);
            self.stored_files.remove(&inode);
        }
        orphan.is_some()
    }

    pub fn change(&mut self, change: Change, number: Option<InodeId>) -> Result<Changed, FileError> {
        let step = Step { change, number, at: sk_sys::clock::file_time().into() };
        let orphans = self.tree.orphans_ever();
        let inode = self.tree.change_with_contents(step.change.clone(), number, step.at)?;
        if let Some(orphan) = self.tree.orphan(orphans) {
            self.orphaned_bytes += self.tree.inode(orphan)?.attributes.allocated_bytes();
        }
        let attributes = self.tree.inode(inode)?.attributes;
        let changed = self.tree.changed(attributes, step.change.directory());
        let text = match &step.change {
            Change::Create { name, inode, .. } => name.len() + inode.target.len(),
            Change::SetXattr { change, .. } => change.name.len() + change.value.as_ref().map_or(0, Vec::len),
            Change::Link { name, .. }
            | Change::LinkUnnamed { name, .. }
            | Change::Unlink { name, .. }
            | Change::RemoveDirectory { name, .. } => name.len(),
            Change::Rename { name, new_name, .. } => name.len() + new_name.len(),
            _ => 0,
        };
        self.tree_bytes += text
            + NAME_BYTES
            + if number.is_some() {
                INODE_BYTES + xattr_bytes(&self.tree.inode(inode)?.xattrs) as usize
            } else {
                0
            };
        self.unsent_bytes += text + STEP_BYTES;
        self.unsent.push(step);
        Ok(changed)
    }

    /// The entries must be sent in this order.
    pub fn take_unsent(&mut self) -> Vec<Entry> {
        (self.is_stored, self.has_sender) = (true, false);
        (self.unsent_bytes, self.orphaned_bytes) = (0, 0);
        let steps = std::mem::take(&mut self.unsent);
        let entry = |steps: &[Step]| Entry { steps: steps.into(), changes: Vec::new() };
        let (mut entries, mut extents): (Vec<_>, _) =
            (steps.chunks(STEPS_PER_ENTRY_MAX).map(entry).collect(), 0);
        for (change, waiter) in std::mem::take(&mut self.waiting_changes) {
            if entries.is_empty() || extents >= EXTENTS_PER_ENTRY {
                entries.push(Entry::default());
                extents = 0;
            }
            extents += 1 + if let Change::Commit(commit) = &change { commit.extents.len() } else { 0 };
            entries.last_mut().expect("it has just got one").changes.push((change, waiter));
        }
        entries
    }

    pub fn count_bytes(&mut self) {
        let name_bytes = |name: &Name| NAME_BYTES + name.len();
        let bytes = |inode: &Inode| match &inode.body {
            Body::Directory(directory) => {
                INODE_BYTES + directory.entries.keys().map(name_bytes).sum::<usize>()
            }
            Body::Symlink(target) => INODE_BYTES + target.len(),
            Body::File(_) | Body::Special => INODE_BYTES,
        };
        self.tree_bytes = self
            .tree_bytes
            .min(self.tree.inodes().map(|inode| bytes(inode) + xattr_bytes(&inode.xattrs) as usize).sum());
    }

    /// The names group knows best about a file's contents, and the draft about the rest. Gives both together.
    pub fn merge(&mut self, stored: Attributes) -> Attributes {
        let Ok(Inode { attributes: ours, .. }) = self.tree.inode_mut(stored.inode) else { return stored };
        let Attributes { size, stored_bytes, reserved_bytes, version, modified, .. } = stored;
        // It never passes the names group's own, which takes over if the draft ends.
        ours.changed = ours.changed.max(stored.changed);
        if version > ours.version {
            *ours = Attributes { size, stored_bytes, version, modified, ..*ours };
        }
        // A reservation makes no new version.
        if version == ours.version {
            ours.reserved_bytes = reserved_bytes;
        }
        Attributes { size, stored_bytes, reserved_bytes, version, ..*ours }
    }
}

#[cfg(test)]
mod tests {
    use sk_protocol::ids::{AttemptId, JobId};
    use sk_protocol::storage::{FileKind, NewInode};

    use super::*;

    #[test]
    fn any_number_of_steps_and_changes_go_in_order_in_entries_that_fit_a_message() {
        let (mut draft, parent, numbers) = (Draft::default(), InodeId(100), 100..5000);
        let attempt = AttemptId { job: JobId(1), attempt: 0 };
        draft.change(Change::MakeScratch { attempt, uid: 0, gid: 0 }, Some(parent)).unwrap();
        for number in numbers.clone().skip(1) {
            let (name, inode) = (number.to_string().into(), NewInode::new(FileKind::Regular, 0o644, 0, 0));
            draft.change(Change::Create { parent, name, inode }, Some(InodeId(number))).unwrap();
        }
        for number in numbers.clone() {
            draft.queue_change(Change::Extend { inode: InodeId(number), size: 1 }, oneshot::channel().0);
        }
        let entries = draft.take_unsent();
        assert!(entries.iter().all(|entry| entry.steps.len() <= 1024 && entry.changes.len() <= 2048));
        let sent = entries.iter().flat_map(|entry| {
            let steps = entry.steps.iter().map(|step| step.number.unwrap().0);
            steps.chain(entry.changes.iter().map(|(change, _)| change.subject().0))
        });
        assert!(sent.eq(numbers.clone().chain(numbers)));
    }
}
