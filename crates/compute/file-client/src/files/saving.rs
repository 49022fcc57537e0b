//! Saving what has been written: for `fsync`, `syncfs`, a rename and the end of a job.

use std::fs::File;
use std::os::fd::AsFd;
use std::sync::Arc;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use sk_protocol::storage::{FileError, FileKind, InodeId, Place};

use super::{OpenFiles, WRITE_TIMEOUT};
use crate::Result;
use crate::callers::jobs::JobRecord;
use crate::callers::system_calls;
use crate::files::writer::Write;
use crate::inode::Inode;
use crate::inode::handles::OpenFile;
use crate::kernel_cache::gate::Gate;

const SAVES_AT_ONCE: usize = 32;

/// Each with the count of its losses before it was saved.
pub struct SavedFiles(Vec<(Arc<Inode>, u64)>);

impl SavedFiles {
    /// For a login machine, which has no jobs to answer for losses. Gives any that is new, or that nobody has heard of.
    pub fn report_losses(self) -> Result<()> {
        let report = |(inode, before): (Arc<Inode>, u64)| inode.state.lock().losses.report_to_syncfs(before);
        let outcomes: Vec<_> = self.0.into_iter().map(report).collect();
        outcomes.into_iter().collect()
    }
}

/// Whether a shared file has uncommitted writes, and no stores to a mapping, which a delegation cannot commit.
fn has_plain_writes(inode: &Inode) -> bool {
    let state = inode.state.lock();
    inode.is_shared() && !state.pending.is_empty() && !state.pending.has_patches()
}

impl OpenFiles {
    pub async fn fsync(&self, file: &OpenFile, thread: u32) -> Result<()> {
        let has_writes = has_plain_writes(&file.inode);
        // With `O_SYNC`, a copy syncs after each part, and turns the error of any but the first into a short count.
        let hides_error = system_calls::is_in_later_part_of_copy(thread, file.take_unsynced_offset(thread));
        self.committer.fsync(file, Box::pin(hides_error)).await?;
        self.committer.announce(&file.inode).await?;
        self.note_waiting_writer(&file.inode, has_writes).await;
        Ok(())
    }

    /// For a call that has waited for a commit. Under a delegation, the next costs a `stat` nothing, and an `fsync` one round trip.
    async fn note_waiting_writer(&self, inode: &Inode, had_plain_writes: bool) {
        if had_plain_writes && inode.state.lock().pending.is_empty() {
            // This fails only if the session is gone, which the next write reports.
            _ = Box::pin(self.session.note_waiting_writer(inode.id)).await;
        }
    }

    /// For a direct write with `O_SYNC`, whose latest request has this many bytes.
    pub async fn sync_write(&self, file: &OpenFile, write: Write, length: u32) -> Result<()> {
        let inode = &file.inode;
        if inode.state.lock().pending.appender().is_some()
            && system_calls::writes_only(write.thread, length).await
        {
            self.committer.note_end_of_write(inode);
        }
        let has_writes = has_plain_writes(inode);
        self.committer.fsync(file, write.hides_error(length)).await?;
        if !inode.state.lock().pending.has_part() {
            self.committer.announce(inode).await?;
            self.note_waiting_writer(inode, has_writes).await;
            return Ok(());
        }
        // Our turn to append ends only when this call does, and a mapper's pages may be waiting for the next turn.
        tokio::select! {
            outcome = self.committer.announce(inode) => outcome,
            outcome = self.committer.await_next_appender(inode) => outcome,
        }
    }

    /// For a mapping that is about to end. If no `close` is sure to follow, it does a `close`'s work for the stores.
    pub async fn save_stores_after_close(&self, inode: &Arc<Inode>) -> Result<()> {
        if !inode.state.lock().handles.may_be_mapped_after_close() {
            return Ok(());
        }
        self.kernel_cache.write_back(inode).await;
        self.committer.commit_all(inode).await;
        self.committer.announce(inode).await
    }

    /// For `sync` and `syncfs`.
    pub async fn save_all(&self) -> Result<SavedFiles> {
        let saved = self.commit_every_file().await?;
        let publications: Vec<_> =
            saved.0.iter().map(|(inode, _)| self.committer.publish(std::slice::from_ref(inode))).collect();
        stream::iter(publications).buffer_unordered(SAVES_AT_ONCE).try_collect::<()>().await?;
        Ok(saved)
    }

    /// Returns once all writes and stores so far are durable or lost.
    pub async fn commit_every_file(&self) -> Result<SavedFiles> {
        let commit = async |inode: Arc<Inode>| {
            let (losses, may_have_dirty_pages) = {
                let state = inode.state.lock();
                (state.losses.count(), state.handles.may_be_mapped())
            };
            if may_have_dirty_pages {
                self.kernel_cache.collect_stores(&inode).await;
            }
            self.committer.commit_all(&inode).await;
            (inode, losses)
        };
        let commits: Vec<_> = self.inodes.being_written().into_iter().map(commit).collect();
        let inodes = stream::iter(commits).buffer_unordered(SAVES_AT_ONCE).collect().await;
        self.session.flush().await.map(|()| SavedFiles(inodes))
    }

    /// Has the kernel send what the job has stored to its mappings of files.
    pub async fn collect_stores_of(&self, job: &JobRecord) -> Result<()> {
        let files: Vec<_> = job.mappable_files.lock().iter().copied().collect();
        for inode in files.into_iter().filter_map(|id| self.inodes.get(id).ok()) {
            if inode.state.lock().mapping.is_claimed() && !self.kernel_cache.try_to_write_back(&inode).await {
                // A drop may need the inode's lock, which the caller may hold.
                let dropping = self.kernel_cache.drop_all_pages(&inode);
                tokio::time::timeout(WRITE_TIMEOUT, dropping).await.map_err(|_| FileError::Mapped)?;
            }
        }
        Ok(())
    }

    /// A time that a `stat` has shown must not move, but a write's does if another machine looks at the file before its commit.
    pub async fn settle_times_for_stat(&self, inode: &Arc<Inode>, thread: u32) {
        let (may_have_stores, has_writes) = {
            let state = inode.state.lock();
            (state.may_have_stores(), inode.is_shared() && !state.pending.is_empty())
        };
        if !(may_have_stores || has_writes) || !system_calls::is_stat(thread).await {
            return;
        }
        if may_have_stores {
            self.collect_stores_for_stat(inode).await;
        }
        let has_writes = has_plain_writes(inode);
        self.committer.note_other_call(inode, thread);
        // Another machine's append that is under way moves the time in any case.
        self.committer.commit_unless_held_up(inode).await;
        self.note_waiting_writer(inode, has_writes).await;
    }

    /// The kernel does not tell of a store to a mapping, so a `stat` has it written back to show its time.
    async fn collect_stores_for_stat(&self, inode: &Inode) {
        // Opening the file ourselves would break a write lease, which the holder of its only handle may have: fcntl(2).
        match self.only_unsupervised_opener(inode) {
            Some(opener) if !self.may_be_mapped_through(opener, inode).await => {}
            Some(opener) => {
                let write_back = |file: &File| sk_sys::write_back::complete(file.as_fd());
                self.kernel_cache.prober().with_file_sparing_leases(inode.id, opener, write_back).await;
            }
            None => _ = self.kernel_cache.try_to_write_back(inode).await,
        }
    }

    /// On a login machine, the thread that opened the file's handle, if it has just one.
    fn only_unsupervised_opener(&self, inode: &Inode) -> Option<u32> {
        let handle = inode.state.lock().handles.only_id()?;
        self.handles.find(handle).filter(|file| file.job().is_none())?.opening_thread.get().copied()
    }

    /// For a login machine, which also claims files that are only open.
    async fn may_be_mapped_through(&self, opener: u32, inode: &Inode) -> bool {
        let (has_pages, was_closed) = {
            let state = inode.state.lock();
            (!state.twins.is_empty(), state.handles.may_be_mapped_after_close())
        };
        let children = || std::fs::read(format!("/proc/{opener}/task/{opener}/children"));
        has_pages
            && (was_closed
                || !children().is_ok_and(|children| children.is_empty())
                || self.kernel_cache.prober().mapped_shared(opener).await.contains(&inode.id))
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
            let moving = self.session.lookup(*parent, name).await?;
            let mut files = Vec::from_iter(self.inodes.get(moving.inode));
            if moving.kind == FileKind::Directory {
                files = self.inodes.being_written();
                files.retain(|file| self.inodes.is_within(file.id, moving.inode));
            }
            for inode in files {
                let may_be_mapped = inode.state.lock().handles.may_be_mapped();
                if may_be_mapped && inode.id == moving.inode {
                    self.collect_stores_for_rename(&inode).await;
                } else if may_be_mapped {
                    self.kernel_cache.write_back(&inode).await;
                }
                self.committer.commit_all(&inode).await;
                let losses = &mut inode.state.lock().losses;
                losses.report_since(losses.reported(), None)?;
            }
            return Ok(());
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
        join_all(written.iter().map(|inode| self.committer.announce(inode))).await;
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
