//! The inodes that the kernel knows, or that still have something to save.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use parking_lot::Mutex;
use sk_protocol::ids::AttemptId;
use sk_protocol::storage::{Attributes, FileError, InodeId, Place};
use sk_storage_client::Hold;

use super::{Inode, Sharing, State};
use crate::Result;
use crate::callers::jobs::JobRecord;

/// Locks are taken in this order: the table, an inode's state, the unsettled inodes.
#[derive(Default)]
pub struct Inodes {
    table: Mutex<Table>,
    /// The scratch files, which can be thousands, are kept apart from the shared ones, which each change of names looks through.
    unsettled: [Mutex<HashMap<InodeId, Arc<Inode>>>; 2],
    /// Those of the unsettled that have had stores to a mapping.
    patched: Mutex<HashMap<InodeId, Arc<Inode>>>,
    /// The shared files that are open for writing.
    writable: Mutex<HashMap<InodeId, Arc<Inode>>>,
}

#[derive(Default)]
struct Table {
    entries: HashMap<InodeId, Entry>,
    /// When a file that we had written last left the table, with the only record of its newest size.
    written_file_left_at: Option<Instant>,
    renamed_at: Option<Instant>,
}

struct Entry {
    inode: Arc<Inode>,
    kernel_references: u64,
}

fn is_written_by(inode: &Inode, job: Option<&Arc<JobRecord>>) -> bool {
    let state = inode.state.lock();
    inode.is_shared()
        && job.is_none_or(|job| state.losses.has_written_after(job, state.pending.settled_count()))
}

impl Inodes {
    pub fn get(&self, id: InodeId) -> Result<Arc<Inode>> {
        self.table.lock().entries.get(&id).map(|entry| entry.inode.clone()).ok_or(FileError::InodeGone)
    }

    /// Counts a reference that is about to go to the kernel.
    pub fn remember(&self, attributes: Attributes, sharing: Sharing, asked_at: Instant) -> Arc<Inode> {
        self.table.lock().remember(attributes, sharing, asked_at)
    }

    /// Like `remember`, but refuses an answer that one of our own commits may have overtaken.
    pub fn remember_if_current(
        &self,
        attributes: Attributes,
        sharing: Sharing,
        asked_at: Instant,
    ) -> Option<Arc<Inode>> {
        let mut table = self.table.lock();
        let current =
            table.entries.contains_key(&attributes.inode) || table.written_file_left_at < Some(asked_at);
        current.then(|| table.remember(attributes, sharing, asked_at))
    }

    pub fn is_log(&self, id: InodeId) -> bool {
        self.get(id).is_ok_and(|inode| inode.is_log.load(Ordering::Relaxed))
    }

    /// Call it before the kernel learns of an entry.
    pub fn note_parent(&self, child: InodeId, parent: InodeId) {
        let Ok(child) = self.get(child) else { return };
        child.is_log.fetch_or(self.is_log(parent), Ordering::Relaxed);
        child.last_folder.store(parent.0, Ordering::Relaxed);
    }

    /// The folder in which the kernel last found the inode.
    pub fn last_folder_of(&self, inode: &Inode) -> InodeId {
        InodeId(inode.last_folder.load(Ordering::Relaxed))
    }

    /// Whether the inode is `top`, or was last reached through it.
    pub fn is_within(&self, inode: InodeId, top: InodeId) -> bool {
        let folder_of = |&id: &InodeId| Some(InodeId(self.get(id).ok()?.last_folder.load(Ordering::Relaxed)));
        // Other machines' renames can make a circle of what we have seen.
        let mut seen = HashSet::new();
        std::iter::successors(Some(inode), folder_of).take_while(|&id| seen.insert(id)).any(|id| id == top)
    }

    /// Calls `at_last` if the kernel has no reference left.
    pub fn forget(&self, id: InodeId, count: u64, at_last: impl FnOnce(&Inode)) {
        let mut table = self.table.lock();
        let Some(entry) = table.entries.get_mut(&id) else { return };
        entry.kernel_references = entry.kernel_references.saturating_sub(count);
        entry.inode.state.lock().note_forgotten();
        if entry.kernel_references == 0 {
            entry.inode.state.lock().holds.note_forgotten();
            at_last(&entry.inode);
            table.remove_if_unused(id);
        }
    }

    /// The inode has lost its last name, by a call on this machine.
    pub fn note_removal(&self, id: InodeId, place: &Place, hold: Hold) {
        if let Some(entry) = self.table.lock().entries.get(&id).filter(|entry| entry.kernel_references > 0) {
            entry.inode.state.lock().note_removal(place, hold);
        }
    }

    /// A rename changes directories, and may have taken a link from any file. Its answer tells of none of them.
    pub fn note_rename(&self) {
        self.table.lock().renamed_at = Some(Instant::now());
    }

    pub fn renamed_since(&self, time: Instant) -> bool {
        self.table.lock().renamed_at >= Some(time)
    }

    /// Call it after giving the inode something to save or to release.
    pub fn mark_unsettled(&self, inode: &Arc<Inode>) {
        self.unsettled[usize::from(inode.is_shared())]
            .lock()
            .entry(inode.id)
            .or_insert_with(|| inode.clone());
    }

    pub fn count(&self) -> usize {
        self.table.lock().entries.len()
    }

    pub fn unsettled(&self) -> Vec<Arc<Inode>> {
        [self.unsettled_of_kind(false), self.unsettled_of_kind(true)].concat()
    }

    fn unsettled_of_kind(&self, is_shared: bool) -> Vec<Arc<Inode>> {
        self.unsettled[usize::from(is_shared)].lock().values().cloned().collect()
    }

    pub fn mark_patched(&self, inode: &Arc<Inode>) {
        self.patched.lock().entry(inode.id).or_insert_with(|| inode.clone());
    }

    /// The shared files with writes of the job's that are not yet committed. A login machine counts as one job.
    pub fn written_by(&self, job: Option<&Arc<JobRecord>>) -> Vec<Arc<Inode>> {
        self.unsettled_of_kind(true).into_iter().filter(|inode| is_written_by(inode, job)).collect()
    }

    /// Those of them with stores that the kernel has written back.
    pub fn patched_by(&self, job: Option<&Arc<JobRecord>>) -> Vec<Arc<Inode>> {
        let mut inodes: Vec<_> = self.patched.lock().values().cloned().collect();
        inodes.retain(|inode| is_written_by(inode, job));
        inodes.retain(|inode| inode.state.lock().pending.has_patches());
        inodes
    }

    /// Call it with the state locked, whenever the file has got or lost a handle that can write.
    pub fn note_writers(&self, inode: &Arc<Inode>, state: &State) {
        if state.handles.has_writer() && inode.is_shared() {
            self.writable.lock().insert(inode.id, inode.clone());
        } else {
            self.writable.lock().remove(&inode.id);
        }
    }

    /// The shared files that are open for writing, or still have something to save.
    pub fn being_written(&self) -> Vec<Arc<Inode>> {
        let mut inodes = self.writable.lock().clone();
        inodes.extend(self.unsettled_of_kind(true).into_iter().map(|inode| (inode.id, inode)));
        inodes.into_values().collect()
    }

    pub fn unmark_if_settled(&self, inode: &Inode) {
        let mut table = self.table.lock();
        let state = inode.state.lock();
        if state.is_settled() && *inode.releases.borrow() == 0 {
            self.unsettled[usize::from(inode.is_shared())].lock().remove(&inode.id);
            self.patched.lock().remove(&inode.id);
            drop(state);
            table.remove_if_unused(inode.id);
        }
    }

    pub fn in_scratch(&self, attempt: AttemptId) -> Vec<Arc<Inode>> {
        self.in_scratch_where(|folder| folder == attempt)
    }

    pub fn in_scratch_where(&self, is_chosen: impl Fn(AttemptId) -> bool) -> Vec<Arc<Inode>> {
        let table = self.table.lock();
        let inodes = table.entries.values().map(|entry| &entry.inode);
        inodes
            .filter(|inode| matches!(inode.sharing, Sharing::Scratch(folder) if is_chosen(folder)))
            .cloned()
            .collect()
    }

    /// Some of the inodes beyond `limit`, for the kernel to drop if it can.
    pub fn surplus(&self, limit: usize) -> Vec<Arc<Inode>> {
        let table = self.table.lock();
        let surplus = table.entries.len().saturating_sub(limit);
        let known = table.entries.values().filter(|entry| entry.kernel_references > 0);
        known.take(surplus).map(|entry| entry.inode.clone()).collect()
    }
}

impl Table {
    fn remember(&mut self, attributes: Attributes, sharing: Sharing, asked_at: Instant) -> Arc<Inode> {
        let entry = self.entries.entry(attributes.inode).or_insert_with(|| Entry {
            inode: Arc::new(Inode::new(attributes, sharing, asked_at)),
            kernel_references: 0,
        });
        entry.kernel_references += 1;
        entry.inode.clone()
    }

    fn remove_if_unused(&mut self, id: InodeId) {
        let Some(entry) = self.entries.get(&id).filter(|entry| entry.kernel_references == 0) else {
            return;
        };
        let state = entry.inode.state.lock();
        // A scratch file's writer may never learn of a loss, so its readers have to.
        if !state.is_settled() || (state.losses.has_any() && !entry.inode.is_shared()) {
            return;
        }
        if state.written_at().is_some() && state.attributes.links > 0 {
            self.written_file_left_at = Some(Instant::now());
        }
        drop(state);
        self.entries.remove(&id);
    }
}
