//! Saving what has been written: for `fsync`, `syncfs`, a rename and the end of a job.

use std::sync::Arc;

use fuser::OpenAccMode;
use futures::future::join_all;
use futures::{StreamExt, stream};
use sk_protocol::storage::{FileError, InodeId, Place};

use super::{OpenFiles, WRITE_TIMEOUT};
use crate::Result;
use crate::callers::jobs::JobRecord;
use crate::inode::Inode;
use crate::inode::handles::OpenFile;
use crate::kernel_cache::gate::Gate;

const SAVES_AT_ONCE: usize = 32;

impl OpenFiles {
    pub async fn fsync(&self, file: &OpenFile) -> Result<()> {
        self.committer.fsync(file).await?;
        self.announce_unless_appending(&file.inode).await
    }

    async fn announce_unless_appending(&self, inode: &Inode) -> Result<()> {
        if inode.state.lock().pending.has_part() {
            // Our turn to append ends only when this call does, and a mapper's pages may be waiting for the next turn.
            return Ok(());
        }
        self.mappings.announce(inode).await
    }

    /// For a mapping that is about to end. If no `close` is sure to follow, it does a `close`'s work for the stores.
    pub async fn save_stores_after_close(&self, inode: &Arc<Inode>) -> Result<()> {
        if !inode.state.lock().handles.may_be_mapped_after_close() {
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
            (state.losses.count(), state.handles.may_be_mapped())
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
            if inode.state.lock().handles.may_be_mapped() {
                self.collect_stores_for_rename(&inode).await;
            }
            self.committer.commit_all(&inode).await;
            let losses = &mut inode.state.lock().losses;
            return losses.report_since(losses.reported(), None);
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
        let released = self
            .inodes
            .unsettled()
            .into_iter()
            .filter(|it| it.state.lock().mapping.has_unannounced_releases());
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
