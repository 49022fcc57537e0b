//! Closing descriptors and releasing handles, and waiting for the locks that this frees.

use std::sync::Arc;

use fuser::OpenAccMode;
use sk_sys::procfs;

use super::OpenFiles;
use crate::Result;
use crate::inode::Inode;
use crate::inode::handles::OpenFile;

fn process_of(thread: u32) -> Option<u32> {
    procfs::field(&procfs::read(thread, "status").ok()?, "Tgid:")?.parse().ok()
}

impl OpenFiles {
    /// One descriptor's `close`.
    pub async fn close(&self, file: &OpenFile, lock_owner: u64) -> Result<()> {
        file.inode.state.lock().handles.note_close(file);
        let saved = if file.access == OpenAccMode::O_RDONLY {
            Ok(())
        } else {
            self.commit_stores_of(file.job().as_ref()).await;
            let saved = self.committer.sync(file).await;
            // Each change of names looks through the unsettled files.
            self.inodes.unmark_if_settled(&file.inode);
            saved
        };
        self.locks.unlock_where(file, |held| held.is_record_lock_of(lock_owner)).await?;
        saved?;
        if file.access == OpenAccMode::O_RDONLY { Ok(()) } else { self.committer.announce(&file.inode).await }
    }

    /// Returns once the locks that other handles had on this file are free, if those were closed before the call. Until
    /// then the kernel may also have given a newer handle the same owner for its open file description locks.
    pub async fn await_closed_locks(&self, file: &OpenFile) {
        self.await_closed_locks_of(&file.inode, Some(file.id)).await;
    }

    pub async fn await_closed_locks_of(&self, inode: &Inode, open_handle: Option<u64>) {
        let owners: Vec<_> = inode.state.lock().lock_owners.iter().copied().collect();
        let others = owners.iter().filter(|held| held.may_be_closed && Some(held.handle) != open_handle);
        self.await_queued_releases(others.filter_map(|held| self.handles.find(held.handle)).collect()).await;
        inode.await_releases().await;
    }

    pub(super) async fn await_queued_releases(&self, files: Vec<Arc<OpenFile>>) {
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

    /// For a new handle on a login machine, which may come to back a mapping.
    pub async fn claim_or_release(self: &Arc<Self>, file: &OpenFile) -> Result<()> {
        let opener = file.opening_thread.get().filter(|_| file.is_mappable());
        if let Some(process) = opener.and_then(|&thread| process_of(thread)) {
            file.inode.state.lock().handles.note_opener(file, process);
        }
        self.mappings.claim_for(file).await.inspect_err(|_| self.release(file.id))
    }

    /// The end of a handle, after its last descriptor and mapping. Counts as under way from this call on.
    pub fn release(self: &Arc<Self>, id: u64) {
        let Some(file) = self.handles.find(id) else { return };
        let mut state = file.inode.state.lock();
        state.runners.remove(id);
        // What a mapping wrote arrives after `close`.
        let must_publish =
            file.is_mappable() && (!state.pending.is_empty() || state.unannounced_version().is_some());
        if must_publish {
            state.mapping.begin_unannounced_release();
        }
        let must_unlock = state.lock_owners.iter().any(|held| held.handle == id);
        let version = state.attributes().version;
        drop(state);
        file.job().inspect(|job| job.read_files.lock().note_close(file.inode.id, version));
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
                _ = files.committer.announce(&file.inode).await;
                file.inode.state.lock().mapping.end_unannounced_release();
            }
        });
    }
}
