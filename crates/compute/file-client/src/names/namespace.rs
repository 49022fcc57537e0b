//! Operations on names and attributes.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use sk_protocol::page::PAGE_BYTES;
use sk_protocol::storage::{
    AttributeChanges, Attributes, Change, Changed, FileError, FileKind, FileTime, Identity, InodeId, Name,
    NewInode, Place, RenameMode, SNAPSHOTS_NAME, SetTime, Xattrs,
};
use sk_storage_client::Session;

use crate::Result;
use crate::coherence::truncations::Truncations;
use crate::commit::Committer;
use crate::inode::range_reader::RangeReader;
use crate::inode::{Inode, Inodes, ORPHAN_LIFETIME_MIN, Sharing, Times};
use crate::lending::Loans;
use crate::names::scratch::{ORPHAN_PREFIX, ScratchFolders};

/// How old the attributes of an open file may be. A path always gives current ones.
pub const ATTRIBUTE_LIFETIME: Duration = Duration::from_secs(1);
/// Nobody else can change scratch names and attributes.
pub const SCRATCH_LIFETIME: Duration = Duration::from_secs(3600);
/// Generous: the kernel may ask for attributes in between, and a link may be getting worse.
const ROUND_TRIPS_UNTIL_OPEN: u32 = 8;
const HOLD_MAX: Duration = Duration::from_secs(20);

/// Another machine has removed the inode, which lives on in this one's kernel: as an open FIFO or folder, or by `O_PATH`.
fn change_destroyed(inode: &Inode, changes: AttributeChanges) -> Attributes {
    let (mut state, now) = (inode.state.lock(), FileTime::from(sk_sys::clock::file_time()));
    let mut attributes =
        Attributes { links: 0, changed: now.max(state.attributes().changed), ..state.attributes() };
    sk_file_tree::change_attributes(&mut attributes, changes, now);
    state.learn(attributes, Instant::now());
    attributes
}

pub struct Namespace {
    session: Session,
    inodes: Arc<Inodes>,
    committer: Arc<Committer>,
    scratch: Arc<ScratchFolders>,
    truncations: Arc<Truncations>,
    loans: Arc<Loans>,
}

impl Namespace {
    pub fn new(
        session: Session,
        inodes: Arc<Inodes>,
        committer: Arc<Committer>,
        scratch: Arc<ScratchFolders>,
        truncations: Arc<Truncations>,
        loans: Arc<Loans>,
    ) -> Self {
        Self { session, inodes, committer, scratch, truncations, loans }
    }

    pub async fn lookup(&self, parent: InodeId, name: &[u8]) -> Result<Attributes> {
        if parent == InodeId::SCRATCH
            || (parent == InodeId::ROOT && name.starts_with(ORPHAN_PREFIX.as_bytes()))
        {
            return self.scratch.lookup(name).await;
        }
        let sharing = self.inodes.get(parent)?.sharing;
        loop {
            let asked_at = Instant::now();
            // A scratch lookup can wait for a commit that waits for those orphans. The kernel keeps its name from being removed.
            let _orphans_kept = (sharing == Sharing::Shared).then(|| self.session.keep_new_orphans());
            let attributes = match self.session.lookup(parent, name).await {
                Err(FileError::NotFound) if (parent, name) == (InodeId::FILES, SNAPSHOTS_NAME.as_bytes()) => {
                    self.session.attributes(InodeId::SNAPSHOTS).await
                }
                found => found,
            }?;
            if attributes.inode == InodeId::SCRATCH {
                // It has a mount of its own.
                return Err(FileError::NotFound);
            }
            if let Some(inode) = self.inodes.remember_if_current(attributes, sharing, asked_at) {
                if attributes.kind == FileKind::Regular && asked_at.elapsed() > ORPHAN_LIFETIME_MIN / 4 {
                    self.hold_until_opened(attributes.inode, &inode, asked_at.elapsed());
                }
                self.loans.note_name(&inode, (parent, name.into())).await;
                return Ok(inode.learn(attributes, asked_at));
            }
        }
    }

    /// Over a slow link, a file that keeps being replaced would always be gone before its `open`.
    fn hold_until_opened(&self, id: InodeId, inode: &Inode, round_trip: Duration) {
        let hold = Arc::new(self.session.hold(id));
        inode.state.lock().note_hold(&hold);
        tokio::spawn(async move {
            tokio::time::sleep((round_trip * ROUND_TRIPS_UNTIL_OPEN).min(HOLD_MAX)).await;
            drop(hold);
        });
    }

    /// Asks for the attributes, unless those that we have will do.
    pub async fn refresh_attributes(&self, inode: &Inode) -> Result<()> {
        let (kind, asked_at) = {
            let state = inode.state.lock();
            (state.attributes().kind, state.asked_at())
        };
        let lifetime = match (inode.sharing, kind) {
            (Sharing::Scratch(_), _) => SCRATCH_LIFETIME,
            // A path can reach it with no lookup: as `.`, as `..` or as the top of a mount.
            (Sharing::Shared, FileKind::Directory) => Duration::ZERO,
            (Sharing::Shared, _) => ATTRIBUTE_LIFETIME,
        };
        if asked_at.elapsed() >= lifetime || self.inodes.renamed_since(asked_at) {
            let asked_at = Instant::now();
            let attributes = match self.session.attributes(inode.id).await {
                Err(FileError::InodeGone) if inode.id.is_read_only() && kind != FileKind::Directory => {
                    return Err(FileError::InodeGone);
                }
                // Nothing holds a FIFO, a directory or what was opened with `O_PATH`, but their descriptors go on working.
                Err(FileError::InodeGone) => Attributes { links: 0, ..inode.state.lock().attributes() },
                outcome => outcome?,
            };
            inode.learn(attributes, asked_at);
            if lifetime.is_zero() && inode.id != InodeId::ROOT && self.session.leased(inode.id).is_none() {
                self.session.note_demand(inode.id);
            }
        }
        Ok(())
    }

    /// Gives attributes that no other machine had changed by the time of the call.
    pub async fn fetch_attributes(&self, inode: &Inode) -> Result<Attributes> {
        if !inode.is_shared() {
            return Ok(inode.state.lock().visible_attributes());
        }
        let asked_at = Instant::now();
        Ok(inode.learn(self.session.attributes(inode.id).await?, asked_at))
    }

    pub async fn xattrs(&self, id: InodeId) -> Result<Xattrs> {
        let Ok(inode) = self.inodes.get(id) else { return Ok(Xattrs::new()) };
        self.refresh_attributes(&inode).await?;
        if inode.state.lock().attributes().has_xattrs {
            self.session.xattrs(id).await
        } else {
            Ok(Xattrs::new())
        }
    }

    pub async fn set_attributes(
        &self,
        id: InodeId,
        changes: AttributeChanges,
        user: Option<&Identity>,
    ) -> Result<Attributes> {
        if id == InodeId::SCRATCH {
            return Err(FileError::NotPermitted);
        }
        let inode = self.inodes.get(id)?;
        if !inode.is_shared() {
            // A rename may have taken one of its links.
            self.refresh_attributes(&inode).await?;
        }
        let is_cut = match changes.size {
            Some(size) if !inode.is_shared() => inode.state.lock().erase_unsent(size..u64::MAX),
            _ => false,
        };
        if let Some(attributes) = self.defer_times(&inode, changes) {
            return Ok(attributes);
        }
        // An earlier write's commit must not clear the set-id bits that are set now.
        let sets_id = changes.mode.is_some_and(|mode| mode & 0o6000 != 0);
        if (changes.size.is_some() && !is_cut)
            || (inode.is_shared() && (changes.modified.is_some() || sets_id))
        {
            self.committer.commit_all(&inode).await;
        } else if changes != (AttributeChanges { clears_set_id: true, ..Default::default() }) {
            self.settle_change_time(&inode).await;
        }
        if changes.size.is_some_and(|size| size < inode.state.lock().size()) {
            // Until it has our answer, its size is too large for what reads will find.
            inode.state.lock().kernel_copy.forget();
        }
        let asked_at = Instant::now();
        let change = || self.session.change_for(Change::SetAttributes { inode: id, changes }, user);
        let attributes = match change().await {
            Err(FileError::Locked) => self.truncations.when_way_is_made(&inode, change).await,
            Err(FileError::InodeGone) if changes.size.is_none() => {
                return Ok(change_destroyed(&inode, changes));
            }
            outcome => outcome,
        }?
        .attributes;
        if let Some(size) = changes.size {
            let mut state = inode.state.lock();
            state.note_erased(size..u64::MAX);
            state.learn_own_commit(attributes, asked_at);
            if size == 0 {
                state.losses.note_emptied(!inode.is_shared());
            }
        }
        let newest = inode.learn(attributes, asked_at);
        Ok(Attributes { size: changes.size.unwrap_or(newest.size), ..newest })
    }

    /// For a call that changes the inode, and has its lock. An earlier write that was committed after that call would move
    /// the time of the last change once more.
    pub async fn settle_change_time(&self, inode: &Arc<Inode>) {
        if inode.is_shared() {
            self.committer.note_end_of_write(inode);
            self.committer.commit_all(inode).await;
        }
    }

    /// The kernel sets a scratch file's times at each close, which should not wait for the file's data.
    /// Gives the new attributes if there is nothing else to change.
    fn defer_times(&self, inode: &Arc<Inode>, changes: AttributeChanges) -> Option<Attributes> {
        let mut state = inode.state.lock();
        let old = state.visible_attributes();
        if inode.is_shared() || old.kind != FileKind::Regular {
            return None;
        }
        let resolve = |time, old: FileTime| match time {
            Some(SetTime::Now) => sk_sys::clock::file_time().into(),
            Some(SetTime::To(time)) => time,
            None => old,
        };
        // A truncation comes with a time just if the kernel has moved its own, which is the one that programs see.
        state.unsaved_times.set(Times {
            accessed: resolve(changes.accessed, old.accessed),
            modified: resolve(changes.modified, old.modified),
            changed: changes.shown_changed.or(old.shown_changed),
        });
        self.inodes.mark_unsettled(inode);
        let size =
            changes.size.filter(|&size| size != old.size || old.reserved_bytes > 0 || state.losses.has_any());
        let others =
            AttributeChanges { accessed: None, modified: None, shown_changed: None, size, ..changes };
        (others == AttributeChanges::default()).then(|| state.visible_attributes())
    }

    pub async fn make(
        &self,
        parent: InodeId,
        name: Name,
        inode: NewInode,
        user: Option<&Identity>,
    ) -> Result<Attributes> {
        let sharing = self.inodes.get(parent)?.sharing;
        self.add_name(Change::Create { parent, name, inode }, sharing, user).await
    }

    pub async fn link(
        &self,
        inode: InodeId,
        parent: InodeId,
        name: Name,
        user: Option<&Identity>,
    ) -> Result<Attributes> {
        let sharing = self.inodes.get(parent)?.sharing;
        self.loans.note_name(&*self.inodes.get(inode)?, (parent, name.clone())).await;
        let file = self.inodes.get(inode)?;
        self.settle_change_time(&file).await;
        let change = if file.state.lock().is_unnamed() {
            Change::LinkUnnamed { inode, parent, name }
        } else {
            Change::Link { inode, parent, name }
        };
        self.add_name(change, sharing, user).await.inspect(|_| file.state.lock().note_link())
    }

    async fn add_name(
        &self,
        change: Change,
        sharing: Sharing,
        user: Option<&Identity>,
    ) -> Result<Attributes> {
        let asked_at = Instant::now();
        let attributes = self.learn_change(self.session.change_for(change, user).await?, asked_at);
        Ok(self.inodes.remember(attributes, sharing, asked_at).learn(attributes, asked_at))
    }

    /// Gives the inode that has lost the name. `found` is what the kernel has there, which another machine may have replaced since.
    pub async fn unlink(
        &self,
        place: Place,
        found: Option<&Inode>,
        user: Option<&Identity>,
    ) -> Result<InodeId> {
        let (parent, name) = place.clone();
        let id = self.remove_name(&place, Change::Unlink { parent, name }, user).await?;
        // The kernel counts down the links of that file.
        found.inspect(|file| file.state.lock().kernel_copy.forget_links());
        if let Ok(inode) = self.inodes.get(id) {
            // The kernel counts down from what it had, which another node's `link` may have made too low.
            inode.state.lock().kernel_copy.forget_links();
            if inode.state.lock().attributes().links > 0 {
                self.settle_change_time(&inode).await;
            }
        }
        Ok(id)
    }

    /// `victim` is what the kernel has at that name.
    pub async fn remove_directory(
        &self,
        place: Place,
        victim: Option<InodeId>,
        user: Option<&Identity>,
    ) -> Result<()> {
        let (parent, name) = place.clone();
        self.remove_name(&place, Change::RemoveDirectory { parent, name, victim }, user).await.map(drop)
    }

    async fn remove_name(&self, place: &Place, removal: Change, user: Option<&Identity>) -> Result<InodeId> {
        let asked_at = Instant::now();
        let (changed, hold) = self.session.change_and_hold(removal, user).await?;
        let Attributes { inode, links, .. } = self.learn_change(changed, asked_at);
        if links == 0 {
            self.inodes.note_removal(inode, place, hold);
        }
        Ok(inode)
    }

    /// `source` and `target` are what the kernel has at the two names, as far as we know.
    pub async fn rename(
        &self,
        from: Place,
        to: Place,
        mode: RenameMode,
        [source, target]: [Option<Arc<Inode>>; 2],
        user: Option<&Identity>,
        thread: u32,
    ) -> Result<()> {
        let ((parent, name), (new_parent, new_name)) = (from.clone(), to.clone());
        let (asked_at, is_shared) = (Instant::now(), self.inodes.get(parent)?.is_shared());
        let is_folder = |inode: &Arc<Inode>| inode.state.lock().attributes().kind == FileKind::Directory;
        let replaced = target.clone().filter(|_| mode == RenameMode::Replace);
        let victim = replaced.clone().filter(is_folder).map(|folder| folder.id);
        let has_last_name =
            |inode: &&Arc<Inode>| is_folder(inode) || inode.state.lock().attributes().links == 1;
        let hold =
            replaced.as_ref().filter(has_last_name).map(|inode| (inode.id, self.session.hold(inode.id)));
        let outcome = self
            .session
            .change_for(Change::Rename { parent, name, new_parent, new_name, mode, victim }, user)
            .await;
        self.inodes.note_rename();
        let moved = self.learn_change(outcome?, asked_at);
        if let Some((id, hold)) = hold.filter(|(id, _)| *id != moved.inode) {
            self.inodes.note_removal(id, &to, hold);
        }
        if !is_shared {
            return Ok(());
        }
        // The kernel counts its links down, as after an `unlink`.
        replaced.inspect(|inode| inode.state.lock().kernel_copy.forget_links());
        if let Some(source) = source.or_else(|| self.inodes.get(moved.inode).ok()) {
            self.loans.note_rename(&source, &from, &to, thread).await;
        }
        if let Some(target) = target.filter(|_| mode == RenameMode::Exchange) {
            self.loans.note_rename(&target, &to, &from, thread).await;
        }
        [moved.inode, from.0, to.0].into_iter().for_each(|id| self.loans.note_change(id, thread));
        // Programs publish a file by a rename, and many never sync the directory.
        self.session.flush().await
    }

    /// Sets room aside for the holes in the range.
    pub async fn reserve(&self, inode: &Inode, range: Range<u64>) -> Result<()> {
        let (file, asked_at) = (inode.state.lock().visible_attributes(), Instant::now());
        if let Some(attributes) = self.session.reserve(file, range, !inode.is_shared()).await? {
            inode.learn(attributes, asked_at);
        }
        Ok(())
    }

    pub async fn can_zero(&self) -> Result<bool> {
        self.session.has_version(sk_protocol::version::Version(16)).await
    }

    /// See [`Change::Zero`].
    pub async fn zero(&self, inode: &Inode, range: Range<u64>) -> Result<()> {
        let asked_at = Instant::now();
        inode.learn(self.session.zero(inode.id, range).await?, asked_at);
        Ok(())
    }

    /// Makes the file at least this long.
    pub async fn extend(&self, inode: &Inode, size: u64) -> Result<()> {
        let (before, asked_at) = (inode.state.lock().attributes(), Instant::now());
        let after = self.session.change(Change::Extend { inode: inode.id, size }).await?.attributes;
        // The next version may be another machine's. But one that is longer and stores no more bytes has only added a hole.
        let adds_only_a_hole = after.version.0 == before.version.0 + 1
            && after.size > before.size
            && after.stored_bytes == before.stored_bytes;
        let mut state = inode.state.lock();
        if adds_only_a_hole && before.size.is_multiple_of(PAGE_BYTES as u64) {
            state.learn_own_commit(after, asked_at);
        } else {
            state.learn(after, asked_at);
        }
        Ok(())
    }

    pub async fn change(&self, change: Change) -> Result<()> {
        self.change_for(change, None).await
    }

    pub async fn change_for(&self, change: Change, user: Option<&Identity>) -> Result<()> {
        let asked_at = Instant::now();
        self.learn_change(self.session.change_for(change, user).await?, asked_at);
        Ok(())
    }

    pub fn learn_change(&self, changed: Changed, asked_at: Instant) -> Attributes {
        for attributes in changed.directory.into_iter().chain([changed.attributes]) {
            if let Ok(inode) = self.inodes.get(attributes.inode) {
                inode.learn(attributes, asked_at);
            }
        }
        changed.attributes
    }

    /// Reads what is committed of a file, apart from any mount. Gives its owner too.
    pub async fn read_path(
        &self,
        root: InodeId,
        path: &Path,
        offset: u64,
        length: u32,
    ) -> Result<(u32, Vec<u8>)> {
        let mut found = None::<Attributes>;
        for name in path {
            let parent = found.map_or(root, |directory| directory.inode);
            found = Some(self.session.lookup(parent, name.as_encoded_bytes()).await?);
        }
        let attributes = found.ok_or(FileError::NotFound)?;
        let inode = Inode::new(attributes, Sharing::Shared, Instant::now());
        let contents = RangeReader::committed(&self.session, &inode)
            .read(offset..offset.saturating_add(length.into()))
            .await?;
        Ok((attributes.uid, contents.concat()))
    }
}
