//! Opening, creating and closing files.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::{OpenAccMode, OpenFlags};
use futures::future::join_all;
use futures::{StreamExt, stream};
use sk_protocol::storage::{
    AttributeChanges, Attributes, FileError, FileKind, Identity, InodeId, Layout, Name, NewInode, Place,
};
use sk_storage_client::{Hold, Session};
use tokio::runtime::Handle;

use crate::Result;
use crate::commit::Committer;
use crate::gate::Gate;
use crate::handles::{Handles, ORPHAN_LIFETIME_MIN, OpenFile};
use crate::identity::is_for_running;
use crate::inode::{Inode, Inodes, Layouts};
use crate::jobs::JobRecord;
use crate::kernel_cache::KernelCache;
use crate::locks::Locks;
use crate::mappings::Mappings;
use crate::namespace::Namespace;
use crate::range_reader::RangeReader;
use crate::release_barrier::ReleaseBarrier;
use crate::revalidator::{Answer, Revalidator};
use crate::truncations::Truncations;
use crate::watcher::Watcher;

/// For a request that must not depend on another thread's `write`, or may itself hold the lock that shows its end.
pub const WRITE_TIMEOUT: Duration = Duration::from_secs(1);
const SAVES_AT_ONCE: usize = 32;
const ELF_MAGIC: &[u8] = b"\x7fELF";

type Opened = (Answer, Arc<OpenFile>);

pub struct OpenFiles {
    session: Session,
    inodes: Arc<Inodes>,
    revalidator: Arc<Revalidator>,
    mappings: Arc<Mappings>,
    kernel_cache: Arc<KernelCache>,
    committer: Arc<Committer>,
    namespace: Arc<Namespace>,
    locks: Arc<Locks>,
    truncations: Arc<Truncations>,
    watcher: Arc<Watcher>,
    handles: Handles<OpenFile>,
    pub release_barrier: ReleaseBarrier,
    runtime: Handle,
}

impl OpenFiles {
    #[expect(clippy::too_many_arguments, reason = "opening and closing concern every part")]
    pub fn new(
        session: Session,
        inodes: Arc<Inodes>,
        revalidator: Arc<Revalidator>,
        mappings: Arc<Mappings>,
        kernel_cache: Arc<KernelCache>,
        committer: Arc<Committer>,
        namespace: Arc<Namespace>,
        locks: Arc<Locks>,
        truncations: Arc<Truncations>,
        watcher: Arc<Watcher>,
    ) -> Self {
        Self {
            session,
            inodes,
            revalidator,
            mappings,
            kernel_cache,
            committer,
            namespace,
            locks,
            truncations,
            watcher,
            handles: Handles::default(),
            release_barrier: ReleaseBarrier::default(),
            runtime: Handle::current(),
        }
    }

    pub fn get(&self, handle: u64) -> Arc<OpenFile> {
        self.handles.get(handle)
    }

    pub fn all(&self) -> Vec<Arc<OpenFile>> {
        self.handles.all()
    }

    /// Asks the storage monitors, or a lease whose term lasts, so that it sees the last close anywhere.
    pub async fn open(
        &self,
        id: InodeId,
        flags: OpenFlags,
        check: impl FnOnce(&Attributes) -> Result<()>,
    ) -> Result<Arc<OpenFile>> {
        let inode = self.inodes.get(id)?;
        let hold = self.session.hold(id);
        let was_held = inode.state.lock().lookups_hold.strong_count() > 0;
        let asked_at = Instant::now();
        let layout = self.session.layout(id, 0, Layouts::EXTENTS_AT_OPEN).await?;
        check(&layout.attributes)?;
        {
            let mut state = inode.state.lock();
            let held_in_time =
                was_held || state.open_handles > 0 || asked_at < state.linked_at + ORPHAN_LIFETIME_MIN;
            if layout.attributes.links == 0 && !held_in_time {
                // Our hold may have come too late. This has the kernel look the name up again.
                return Err(FileError::InodeGone);
            }
            state.learn_layout(0, layout, asked_at);
        }
        if flags.acc_mode() == OpenAccMode::O_RDONLY {
            self.check_no_runner_is_outdated(&inode).await?;
        }
        let file = self.add_handle(inode, flags.acc_mode(), hold);
        self.guard_size(&file, flags).await?;
        if is_for_running(flags) && file.inode.is_shared() {
            // A linker's last stores may still be on their way.
            self.committer.commit_all(&file.inode).await;
            if !self.is_interpreted(&file.inode).await {
                let state = &mut *file.inode.state.lock();
                state.runners.push((file.id, state.attributes.version));
            }
        }
        self.revalidator.revalidate(&file.inode).await;
        Ok(file)
    }

    /// Whether the file is known not to begin as ELF. The kernel runs none of such a file's pages: it only finds the
    /// interpreter, which opens the file like any reader.
    async fn is_interpreted(&self, inode: &Inode) -> bool {
        let (version, known) = {
            let state = inode.state.lock();
            (state.attributes.version, state.is_elf)
        };
        if let Some((_, is_elf)) = known.filter(|&(of_version, _)| of_version == version) {
            return !is_elf;
        }
        let Ok(start) = RangeReader::committed(&self.session, inode).read(0..ELF_MAGIC.len() as u64).await
        else {
            return false;
        };
        let is_elf = start.concat() == ELF_MAGIC;
        inode.state.lock().is_elf = Some((version, is_elf));
        !is_elf
    }

    async fn check_no_runner_is_outdated(&self, inode: &Inode) -> Result<()> {
        let outdated = || inode.state.lock().outdated_runners().collect::<Vec<_>>();
        let runners = outdated();
        self.await_queued_releases(runners.iter().filter_map(|&id| self.handles.find(id)).collect()).await;
        if runners.is_empty() || outdated().is_empty() { Ok(()) } else { Err(FileError::Running) }
    }

    /// The handle is released if it fails.
    async fn guard_size(&self, file: &OpenFile, flags: OpenFlags) -> Result<()> {
        if flags.0 & libc::O_APPEND != 0 {
            file.note_appending();
        }
        self.truncations.guard(&file.inode).await.inspect_err(|_| {
            self.handles.remove(file.id);
            self.end_handle(file);
        })
    }

    /// Leaves the kernel's pages as they are.
    pub fn open_for_probe(&self, id: InodeId) -> Result<Arc<OpenFile>> {
        Ok(self.add_handle(self.inodes.get(id)?, OpenAccMode::O_RDONLY, self.session.hold(id)))
    }

    pub fn open_for_locks(&self, directory: Arc<Inode>) -> Arc<OpenFile> {
        let hold = self.session.hold(directory.id);
        self.add_handle(directory, OpenAccMode::O_RDONLY, hold)
    }

    fn add_handle(&self, inode: Arc<Inode>, access: OpenAccMode, hold: Hold) -> Arc<OpenFile> {
        let (_, file) = self.handles.insert(|id| OpenFile::new(id, inode, access, hold));
        let mut state = file.inode.state.lock();
        state.open_handles += 1;
        state.reading_handles += usize::from(access != OpenAccMode::O_WRONLY);
        if file.is_watched(&state) && state.reading_handles == 1 {
            self.watcher.watch(&file.inode);
        }
        state.writing_handles += usize::from(access != OpenAccMode::O_RDONLY);
        if file.is_mappable() {
            if std::mem::take(&mut state.lacks_twins) {
                state.cached_version = None;
            }
            state.mappable_handles += 1;
        }
        drop(state);
        file
    }

    /// `open` with `O_CREAT`, for a name that the kernel has just found to be free.
    pub async fn create(
        &self,
        parent: InodeId,
        name: Name,
        new: NewInode,
        flags: OpenFlags,
        user: Option<&Identity>,
        thread: u32,
    ) -> Result<Opened> {
        let sharing = self.inodes.get(parent)?.sharing;
        loop {
            let asked_at = Instant::now();
            match self.session.create(parent, name.clone(), new.clone(), user).await {
                Ok((changed, hold)) => {
                    let attributes = self.namespace.learn_change(changed, asked_at);
                    let inode = self.inodes.remember(attributes, sharing, asked_at);
                    inode.state.lock().learn_layout(0, Layout::empty(attributes), asked_at);
                    let file = self.add_handle(inode, flags.acc_mode(), hold);
                    let guarded = self.guard_size(&file, flags).await;
                    guarded.inspect_err(|_| self.kernel_cache.forget(attributes.inode, 1))?;
                    return Ok(((attributes, None), file));
                }
                Err(FileError::Exists) if flags.0 & libc::O_EXCL == 0 => {}
                Err(error) => return Err(error),
            }
            // Another node was quicker. Leaving it to the kernel would do, but that tries only once more.
            match self.namespace.lookup(parent, &name).await {
                Ok(found) => {
                    let opened = self.open_existing(parent, found, &new, flags, user, thread).await;
                    return opened.inspect_err(|_| self.kernel_cache.forget(found.inode, 1));
                }
                Err(FileError::NotFound) => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// The kernel takes the file for a new one, so it neither checks permissions nor truncates.
    async fn open_existing(
        &self,
        parent: InodeId,
        found: Attributes,
        caller: &NewInode,
        flags: OpenFlags,
        user: Option<&Identity>,
        thread: u32,
    ) -> Result<Opened> {
        // The kernel takes the size in our answer with no lock, which could cut off another handle's write.
        let is_being_written = self.inodes.get(found.inode)?.state.lock().writing_handles > 0;
        let folder = self.inodes.get(parent)?.state.lock().attributes;
        if found.kind != FileKind::Regular
            || is_being_written
            || !surely_permitted(&folder, &found, caller, flags)
        {
            // This has the kernel start again, with all its checks.
            return Err(FileError::InodeGone);
        }
        if flags.0 & libc::O_TRUNC != 0 {
            self.namespace
                .set_attributes(found.inode, AttributeChanges { size: Some(0), ..Default::default() }, user)
                .await?;
        }
        let file = self.open(found.inode, flags, |_| Ok(())).await?;
        Ok((self.revalidator.for_change(found, false, thread).await?, file))
    }

    /// One descriptor's `close`.
    pub async fn close(&self, file: &OpenFile, lock_owner: u64) -> Result<()> {
        file.inode.state.lock().may_be_mapped_after_close |= file.is_mappable();
        let saved = if file.access == OpenAccMode::O_RDONLY {
            Ok(())
        } else {
            self.commit_stores_of(file.job().as_ref()).await;
            self.committer.sync(file).await
        };
        self.locks.unlock_where(file, |held| held.is_record_lock_of(lock_owner)).await?;
        saved?;
        if file.access == OpenAccMode::O_RDONLY { Ok(()) } else { self.mappings.announce(&file.inode).await }
    }

    pub async fn fsync(&self, file: &OpenFile) -> Result<()> {
        self.committer.fsync(file).await?;
        self.announce_unless_appending(&file.inode).await
    }

    async fn announce_unless_appending(&self, inode: &Inode) -> Result<()> {
        if inode.state.lock().pending.has_part {
            // Our turn to append ends only when this call does, and a mapper's pages may be waiting for the next turn.
            return Ok(());
        }
        self.mappings.announce(inode).await
    }

    /// For a mapping that is about to end. If no `close` is sure to follow, it does a `close`'s work for the stores.
    pub async fn save_stores_after_close(&self, inode: &Arc<Inode>) -> Result<()> {
        if !inode.state.lock().may_be_mapped_after_close {
            return Ok(());
        }
        self.kernel_cache.write_back(inode).await;
        self.committer.commit_all(inode).await;
        self.announce_unless_appending(inode).await
    }

    /// `syncfs`. It succeeds only if no write was lost meanwhile.
    pub async fn save_all(&self) -> Result<()> {
        let written = self.all().into_iter().filter(|file| file.access != OpenAccMode::O_RDONLY);
        let mut inodes: Vec<_> =
            written.map(|file| file.inode.clone()).chain(self.inodes.unsettled()).collect();
        inodes.retain(|inode| inode.is_shared());
        inodes.sort_unstable_by_key(|inode| inode.id);
        inodes.dedup_by_key(|inode| inode.id);
        let saves = inodes.into_iter().map(|inode| self.save(inode));
        let outcomes: Vec<_> =
            stream::iter(saves.collect::<Vec<_>>()).buffer_unordered(SAVES_AT_ONCE).collect().await;
        self.session.flush().await?;
        outcomes.into_iter().collect()
    }

    async fn save(&self, inode: Arc<Inode>) -> Result<()> {
        let (losses, may_have_dirty_pages) = {
            let state = inode.state.lock();
            (state.losses.count, state.mappable_handles > 0)
        };
        if may_have_dirty_pages {
            self.kernel_cache.collect_stores(&inode).await;
        }
        self.committer.commit_all(&inode).await;
        inode.state.lock().losses.since(losses)?;
        match self.mappings.announce(&inode).await {
            Err(FileError::InodeGone) => Ok(()),
            outcome => outcome,
        }
    }

    /// Returns once the locks that other handles had on this file are free, if those were closed before the call. Until
    /// then the kernel may also have given a newer handle the same owner for its open file description locks.
    pub async fn await_closed_locks(&self, file: &OpenFile) {
        self.await_closed_locks_of(&file.inode, Some(file.id)).await;
    }

    pub async fn await_closed_locks_of(&self, inode: &Inode, open_handle: Option<u64>) {
        let owners = inode.state.lock().lock_owners.clone();
        let others = owners.iter().filter(|held| held.may_be_closed && Some(held.handle) != open_handle);
        self.await_queued_releases(others.filter_map(|held| self.handles.find(held.handle)).collect()).await;
        inode.await_releases().await;
    }

    async fn await_queued_releases(&self, files: Vec<Arc<OpenFile>>) {
        if files.is_empty() {
            return;
        }
        // The kernel queues a release only when the handle's read-ahead has been answered, which may be queued itself.
        self.release_barrier.wait().await;
        for file in files {
            let begun = file.reads.borrow().begun;
            _ = file.reads.subscribe().wait_for(|reads| reads.answered >= begun).await;
        }
        self.release_barrier.wait().await;
    }

    /// The end of a handle, after its last descriptor and mapping. Counts as under way from this call on.
    pub fn release(self: &Arc<Self>, id: u64) {
        let Some(file) = self.handles.find(id) else { return };
        let mut state = file.inode.state.lock();
        state.runners.retain(|&(handle, _)| handle != id);
        // What a mapping wrote arrives after `close`.
        let must_publish =
            file.is_mappable() && (!state.pending.is_empty() || state.announced < state.attributes.version);
        state.unannounced_releases += usize::from(must_publish);
        let must_unlock = state.lock_owners.iter().any(|held| held.handle == id);
        drop(state);
        if !must_publish && !must_unlock {
            self.handles.remove(id);
            return self.end_handle(&file);
        }
        // In this order, so that a request for a lock always finds one or the other to wait for.
        file.inode.releases.send_modify(|count| *count += 1);
        self.handles.remove(id);
        self.inodes.mark_unsettled(&file.inode);
        let files = self.clone();
        self.runtime.spawn(async move {
            files.committer.commit_all(&file.inode).await;
            if let Err(error) = files.locks.unlock_where(&file, |held| held.handle == id).await {
                tracing::debug!(%error, "the locks went with the file or the session");
            }
            files.end_handle(&file);
            file.inode.releases.send_modify(|count| *count -= 1);
            if must_publish {
                // Locks and other jobs' ends do not wait for this. It fails only if the file or the session is gone.
                _ = files.mappings.announce(&file.inode).await;
                file.inode.state.lock().unannounced_releases -= 1;
            }
        });
    }

    fn end_handle(&self, file: &OpenFile) {
        let mut state = file.inode.state.lock();
        state.open_handles -= 1;
        state.reading_handles -= usize::from(file.access != OpenAccMode::O_WRONLY);
        if file.is_watched(&state) && state.reading_handles == 0 {
            self.watcher.unwatch(file.inode.id);
        }
        state.appending_handles -= usize::from(file.has_appended());
        state.writing_handles -= usize::from(file.access != OpenAccMode::O_RDONLY);
        state.mappable_handles -= usize::from(file.is_mappable());
        state.cached_write_at = state.cached_write_at.filter(|_| state.writing_handles > 0);
        if !state.needs_guard() {
            state.noted_guard = None;
        }
        if let Some(job) = file.job().filter(|_| file.is_mappable()) {
            state.losses.remove_mappable_handle(&job, file.inode.id);
        }
        if state.mappable_handles == 0 {
            (state.is_own_index, state.may_be_mapped_after_close) = (false, false);
            if !state.twins.are_worth_keeping() {
                state.drop_twins();
            }
        }
        if state.open_handles == 0 {
            state.layouts.clear();
            state.ceiling.note_last_close();
        }
    }

    /// Has the kernel send what the job has stored to its mappings of files.
    pub async fn collect_stores_of(&self, job: &JobRecord) {
        let files: Vec<_> = job.mappable_files.lock().iter().copied().collect();
        for inode in files.into_iter().filter_map(|id| self.inodes.get(id).ok()) {
            _ = tokio::time::timeout(WRITE_TIMEOUT, self.kernel_cache.collect_stores(&inode)).await;
        }
    }

    /// The kernel holds the lock of a file that it renames.
    async fn collect_stores_for_rename(&self, inode: &Arc<Inode>) {
        let _locked = Gate::note_locked(inode);
        self.kernel_cache.collect_stores(inode).await;
    }

    /// A file that is still open or mapped must not replace a good one and then lose its writes.
    pub async fn prepare_rename(&self, job: Option<&Arc<JobRecord>>, (parent, name): &Place) -> Result<()> {
        let Some(job) = job else {
            // With no job to fail, as on a login machine, the rename itself reports the loss.
            let Ok(inode) = self.inodes.get(self.session.lookup(*parent, name).await?.inode) else {
                return Ok(());
            };
            if inode.state.lock().mappable_handles > 0 {
                self.collect_stores_for_rename(&inode).await;
            }
            self.committer.commit_all(&inode).await;
            let losses = &mut inode.state.lock().losses;
            return losses.report_since(losses.reported, None);
        };
        if !job.mappable_files.lock().is_empty() {
            let moving = self.session.lookup(*parent, name).await?.inode;
            let is_mappable = job.mappable_files.lock().contains(&moving);
            if let Some(inode) = self.inodes.get(moving).ok().filter(|_| is_mappable) {
                self.collect_stores_for_rename(&inode).await;
            }
        }
        self.commit_writes_of(job).await;
        job.check_losses()
    }

    /// For a request that has these files locked, and may wait for the job's others. Our turn to append to a locked file
    /// could not end meanwhile, and the node that waits for it may have the turn that we need.
    pub async fn end_writes_at(&self, places: &[Place], job: Option<&Arc<JobRecord>>) {
        if places.is_empty() || self.inodes.written_by(job).is_empty() {
            return;
        }
        for (parent, name) in places {
            if let Ok(found) = self.session.lookup(*parent, name).await {
                self.end_writes_to(found.inode);
            }
        }
    }

    /// The same for a file that is known by its number.
    pub fn end_writes_to(&self, locked: InodeId) {
        _ = self.inodes.get(locked).map(|inode| self.committer.note_end_of_write(&inode));
    }

    /// A mapping may outlive its descriptor, and on a login machine nothing waits for what `munmap` writes back. So the next
    /// change does, which could otherwise tell of a file that is not there yet.
    pub async fn commit_stores_of(&self, job: Option<&Arc<JobRecord>>) {
        join_all(self.inodes.patched_by(job).iter().map(|inode| self.committer.commit_all(inode))).await;
    }

    /// Returns when what the job has written to shared files is committed or lost.
    pub async fn commit_writes_of(&self, job: &Arc<JobRecord>) {
        let inodes = self.inodes.written_by(Some(job));
        join_all(inodes.iter().map(|inode| self.committer.commit_all(inode))).await;
    }

    /// Returns once other nodes' mappings have what an ended job has stored since it closed its descriptors.
    pub async fn announce_stores_of(&self, job: &Arc<JobRecord>) {
        // In this order, since a release makes its file unsettled before it takes it from the job.
        let mapped: Vec<_> = job.mappable_files.lock().iter().copied().collect();
        let mapped = mapped.into_iter().filter_map(|id| self.inodes.get(id).ok());
        let released =
            self.inodes.unsettled().into_iter().filter(|it| it.state.lock().unannounced_releases > 0);
        let written: Vec<_> = mapped
            .chain(released)
            .filter(|inode| inode.state.lock().losses.has_written_after(job, 0))
            .collect();
        // It fails only if the file or the session is gone.
        join_all(written.iter().map(|inode| self.mappings.announce(inode))).await;
    }

    pub async fn publish(&self) -> Result<()> {
        let mut locked = self.all();
        locked.retain(|file| {
            file.inode
                .state
                .lock()
                .lock_owners
                .iter()
                .any(|held| held.may_be_closed && held.handle == file.id)
        });
        self.await_queued_releases(locked).await;
        for inode in self.inodes.unsettled() {
            // `close` has waited for ordinary writes, but a mapping's release may not have reached us yet.
            if inode.state.lock().pending.has_patches() {
                self.committer.commit_all(&inode).await;
            }
            inode.await_releases().await;
        }
        // A loss is for the jobs that it hits.
        _ = self.session.flush().await;
        self.session.downgrade_delegations();
        self.session.confirm_alive().await
    }
}

/// We do not know the caller's other groups, so outside its own, the group and all others must both be allowed.
fn surely_permitted(folder: &Attributes, file: &Attributes, caller: &NewInode, flags: OpenFlags) -> bool {
    let wanted = match flags.acc_mode() {
        OpenAccMode::O_RDONLY if flags.0 & libc::O_TRUNC == 0 => 0o4,
        OpenAccMode::O_WRONLY => 0o2,
        _ => 0o6,
    };
    let wanted = match caller {
        _ if caller.uid == file.uid => wanted << 6,
        _ if caller.gid == file.gid => wanted << 3,
        _ => wanted << 3 | wanted,
    };
    let is_set_id = file.mode & 0o6000 != 0;
    // The kernel refuses this if `fs.protected_regular` is set: see proc_sys_fs(5).
    let may_be_planted = folder.mode & 0o1000 != 0 && ![caller.uid, folder.uid].contains(&file.uid);
    file.mode & wanted == wanted && !is_set_id && !may_be_planted
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::inode::directory;

    #[test]
    fn the_kernel_judges_a_strangers_file_that_has_just_appeared_in_a_sticky_folder() {
        let opens = |folder_mode, uid| {
            let file = Attributes { kind: FileKind::Regular, uid, ..directory(InodeId(9), 0o666) };
            let (folder, caller) =
                (directory(InodeId(8), folder_mode), NewInode::new(file.kind, 0o600, 1, 1));
            surely_permitted(&folder, &file, &caller, OpenFlags(libc::O_WRONLY))
        };
        assert_eq!([opens(0o1777, 2), opens(0o1777, 1), opens(0o777, 2)], [false, true, true]);
    }
}
