//! Scratch folders whose names are changed here first, and at the names group later or never.
//!
//! Only one job can see its `/tmp`, and the folder dies with that job's node, so nobody needs to agree on its names.
//! A *draft* answers for them at once, and notes each change as a step. The steps are sent, many in one entry, along
//! with the next changes to files' contents or when there are many. A draft that grows too large sends the rest and ends,
//! and its folder is then like any other.

mod draft;
mod sending;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use sk_protocol::ids::AttemptId;
use sk_protocol::storage::{
    AttributeChanges, Change, Changed, FileError, InodeId, Layout, NamesReply, Query,
};
use tokio::sync::{OwnedRwLockReadGuard, RwLock};

use self::draft::Draft;
use crate::Session;
use crate::session::expect_reply;

/// For all of a session's trees together: some 20,000 files.
const TREE_BYTES_MAX: usize = 8 << 20;
/// A tree this small is kept even so, since it is not the cause.
const TREE_BYTES_ALLOWED: usize = 64 << 10;

type Result<T> = std::result::Result<T, FileError>;

#[derive(Default)]
pub(crate) struct Drafts {
    by_inode: Mutex<HashMap<InodeId, Arc<Folder>>>,
    tree_bytes: AtomicUsize,
}

#[derive(Default)]
struct Folder {
    draft: Mutex<Draft>,
    /// Each call reads it for as long as it lasts, so none is half done when the draft ends.
    has_ended: Arc<RwLock<bool>>,
    /// Keeps the steps in order.
    sending: tokio::sync::Mutex<()>,
}

/// A draft that cannot end while this is held.
pub(crate) struct Entered {
    folder: Arc<Folder>,
    _going_on: OwnedRwLockReadGuard<bool>,
}

impl Drafts {
    /// Gives the draft that has this inode, if one has.
    pub async fn enter(&self, inode: InodeId) -> Option<Entered> {
        let folder = self.by_inode.lock().get(&inode)?.clone();
        let has_ended = folder.has_ended.clone().read_owned().await;
        (!*has_ended).then_some(Entered { folder, _going_on: has_ended })
    }

    /// Keeps `tree_bytes` the sum of the drafts'.
    fn edit<T>(&self, folder: &Folder, edit: impl FnOnce(&mut Draft) -> T) -> T {
        let mut draft = folder.draft.lock();
        let before = draft.tree_bytes;
        let outcome = edit(&mut draft);
        self.tree_bytes.fetch_add(draft.tree_bytes.wrapping_sub(before), Ordering::Relaxed);
        outcome
    }

    /// The names group cannot refuse a draft's steps, so on a rack that is short of room only small ones go on.
    fn is_too_large(&self, folder: &Folder, is_short_of_room: bool) -> bool {
        let max = if is_short_of_room { 0 } else { TREE_BYTES_MAX };
        let is_to_blame = |limit| {
            self.tree_bytes.load(Ordering::Relaxed) > limit
                && folder.draft.lock().tree_bytes > TREE_BYTES_ALLOWED
        };
        // The lower limit keeps a folder that is nearly too large from being counted at every change.
        is_to_blame(max) && {
            self.count_bytes();
            is_to_blame(max / 4 * 3)
        }
    }

    /// Counts every draft, so that none ends for the files that another has long deleted.
    fn count_bytes(&self) {
        let folders: HashMap<_, _> =
            self.by_inode.lock().values().map(|folder| (Arc::as_ptr(folder), folder.clone())).collect();
        folders.values().for_each(|folder| self.edit(folder, Draft::count_bytes));
    }

    /// Says whether the names group has the folder.
    fn discard(&self, folder: &Folder) -> bool {
        let draft = self.edit(folder, |draft| std::mem::replace(draft, Draft::ended()));
        let mut by_inode = self.by_inode.lock();
        draft.tree.inodes().for_each(|inode| drop(by_inode.remove(&inode.attributes.inode)));
        draft.is_stored
    }
}

impl Session {
    /// Makes a job's folder as a draft, and gives its inode.
    pub async fn make_scratch(&self, attempt: AttemptId, uid: u32, gid: u32) -> Result<InodeId> {
        let change = Change::MakeScratch { attempt, uid, gid };
        Ok(self.take_step(&Arc::default(), change).await?.attributes.inode)
    }

    pub async fn remove_scratch(&self, attempt: AttemptId, inode: InodeId) -> Result<()> {
        if let Some(folder) = self.drafts().enter(inode).await.map(|entered| entered.folder) {
            let mut has_ended = folder.has_ended.write().await;
            let _sent = folder.sending.lock().await;
            *has_ended = true;
            if !self.drafts().discard(&folder) {
                return Ok(());
            }
        }
        self.change(Change::RemoveScratch(attempt)).await.map(drop)
    }

    /// Nobody here refers to the inode any longer, so a draft need not keep it if it has no name. Says whether it
    /// is gone now.
    pub fn forget(&self, inode: InodeId) -> bool {
        let Some(folder) = self.drafts().by_inode.lock().get(&inode).cloned() else { return false };
        let is_gone = folder.draft.lock().forget(inode);
        if is_gone {
            self.drafts().by_inode.lock().remove(&inode);
        }
        is_gone
    }

    /// For an `open` of a scratch file, whose attributes no other machine can have changed.
    pub async fn check_may_open_scratch(&self, inode: InodeId) -> Result<()> {
        let folder = self.drafts().by_inode.lock().get(&inode).cloned();
        folder.map_or(Ok(()), |folder| self.check_usable(&folder))?;
        self.check_not_fenced().await
    }

    pub(crate) async fn change_draft<T>(
        &self,
        entered: Entered,
        change: Change,
        finish: impl FnOnce(Changed) -> T,
    ) -> Result<T> {
        let folder = entered.folder.clone();
        let changed = match change {
            Change::SetAttributes { inode, changes } if changes.size.is_some() => {
                self.resize(&folder, inode, changes.size).await?;
                let changes = AttributeChanges { size: None, ..changes };
                self.take_step(&folder, Change::SetAttributes { inode, changes }).await?
            }
            Change::Create { .. }
            | Change::Link { .. }
            | Change::CreateUnnamed { .. }
            | Change::LinkUnnamed { .. }
            | Change::SetXattr { .. }
            | Change::Unlink { .. }
            | Change::RemoveDirectory { .. }
            | Change::Rename { .. }
            | Change::SetAttributes { .. } => self.take_step(&folder, change).await?,
            // It is boxed to keep the future of every change small.
            _ => Box::pin(self.change_contents(&folder, change)).await?,
        };
        let outcome = finish(changed);
        if folder.draft.lock().is_overdue() {
            self.send_steps(&folder).await?;
        }
        self.send_if_due(&folder);
        drop(entered);
        if self
            .drafts()
            .is_too_large(&folder, self.is_short_of_room() || self.is_near_quota(changed.attributes.uid))
        {
            self.end_draft(&folder).await?;
        }
        Ok(outcome)
    }

    /// Gives the names group all of the scratch folder with this inode, so that another session can share it.
    pub async fn store_scratch_folder(&self, inode: InodeId) -> Result<()> {
        let Some(folder) = self.drafts().enter(inode).await.map(|entered| entered.folder) else {
            return Ok(());
        };
        self.end_draft(&folder).await
    }

    /// Brings the names group's copy of the folder up to date. The draft goes on.
    pub async fn send_scratch_steps(&self, inode: InodeId) -> Result<()> {
        match self.drafts().enter(inode).await {
            Some(entered) => self.send_steps(&entered.folder).await,
            None => Ok(()),
        }
    }

    async fn end_draft(&self, folder: &Arc<Folder>) -> Result<()> {
        let mut has_ended = folder.has_ended.write().await;
        if !*has_ended {
            self.send_steps(folder).await?;
            if folder.draft.lock().tree_bytes > TREE_BYTES_ALLOWED {
                // Other drafts get its room only once a heartbeat has told us whether its user is now near a quota.
                self.confirm_holds().await?;
            }
            *has_ended = true;
            self.drafts().discard(folder);
        }
        Ok(())
    }

    pub(crate) async fn query_draft(
        &self,
        Entered { folder, .. }: &Entered,
        query: Query,
    ) -> Result<NamesReply> {
        self.check_usable(folder)?;
        let Query::Layout { inode, .. } = query else { return folder.draft.lock().tree.query(&query) };
        let attributes = folder.draft.lock().tree.inode(inode)?.attributes;
        if attributes.stored_bytes == 0 {
            self.check_not_fenced().await?;
            return Ok(NamesReply::Layout(Layout::empty(attributes)));
        }
        let layout = expect_reply!(self.query_stored(query).await?, NamesReply::Layout(layout) => layout)?;
        Ok(NamesReply::Layout(Layout { attributes: folder.draft.lock().merge(layout.attributes), ..layout }))
    }

    async fn take_step(&self, folder: &Arc<Folder>, change: Change) -> Result<Changed> {
        self.check_usable(folder)?;
        let makes_inode = matches!(
            change,
            Change::CreateUnnamed { .. } | Change::Create { .. } | Change::MakeScratch { .. }
        );
        let number = if makes_inode { Some(self.next_number().await?) } else { None };
        self.drafts().edit(folder, |draft| {
            let unnamed = number.filter(|_| matches!(change, Change::CreateUnnamed { .. }));
            let changed = draft.change(change, number)?;
            draft.unnamed.extend(unnamed.map(|file| (file, self.hold(file))));
            self.drafts().by_inode.lock().extend(number.map(|number| (number, folder.clone())));
            Ok(changed)
        })
    }

    /// A file that has never been sent is resized by a step.
    async fn resize(&self, folder: &Arc<Folder>, inode: InodeId, size: Option<u64>) -> Result<()> {
        self.check_usable(folder)?;
        let change =
            Change::SetAttributes { inode, changes: AttributeChanges { size, ..Default::default() } };
        // Under one lock, or the file's first commit could pass the step.
        let step = |draft: &mut Draft| draft.owns_size_of(inode).then(|| draft.change(change.clone(), None));
        match self.drafts().edit(folder, step) {
            Some(outcome) => outcome.map(drop),
            None => Box::pin(self.change_contents(folder, change)).await.map(drop),
        }
    }

    fn check_usable(&self, folder: &Folder) -> Result<()> {
        self.check_alive()?;
        if folder.draft.lock().is_refused { Err(FileError::Unreadable) } else { Ok(()) }
    }
}
