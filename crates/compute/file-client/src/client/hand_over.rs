//! Hands a frozen job's scratch folder from one node to another. [`crate::names::scratch`] explains the seal.

use std::fs::File;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Instant;

use futures::{StreamExt, TryStreamExt};
use sk_protocol::ids::AttemptId;
use sk_protocol::storage::{AttributeChanges, Change, FileError, FileKind, InodeId};
use sk_storage_client::Hold;
use tokio::sync::oneshot;

use crate::inode::{Inode, Sharing};
use crate::kernel_cache::WHOLE_FILE;
use crate::{FileClient, Mounts, Result};

/// Each open file takes a thread.
const FILES_AT_ONCE: usize = 32;

/// While this is kept, a file that has no name can be opened by its number.
pub struct ShownOrphan {
    client: FileClient,
    name: String,
    hold: Arc<Hold>,
}

impl ShownOrphan {
    /// For one of the shared files. Only root can reach it there.
    pub fn path(&self, mounts: &Mounts) -> std::path::PathBuf {
        mounts.shared.directory().join(&self.name)
    }
}

impl Drop for ShownOrphan {
    fn drop(&mut self) {
        self.client.0.scratch.remove_orphans_name(std::mem::take(&mut self.name));
    }
}

impl FileClient {
    /// Gives the storage nodes all of a folder that nobody is changing, and seals it. Unseal it also after a failure.
    pub async fn offer_scratch(&self, mounts: &Mounts, attempt: AttemptId) -> Result<()> {
        self.settle_scratch(mounts, attempt).await?;
        self.0.scratch.offer(attempt).await
    }

    /// Runs a step for which the job is frozen. Meanwhile no write to its `/tmp` is lost for lack of room or quota.
    pub async fn sparing_scratch<T>(&self, attempt: AttemptId, step: impl Future<Output = T>) -> T {
        let mut step = std::pin::pin!(step);
        loop {
            for inode in self.0.inodes.in_scratch(attempt) {
                inode.state.lock().reprieve.note_frozen_job(Instant::now());
            }
            if let Ok(outcome) = tokio::time::timeout(crate::inode::SCRATCH_WRITE_DELAY / 5, &mut step).await
            {
                return outcome;
            }
        }
    }

    /// Saves a frozen job's writes to its `/tmp`. If they find no room it fails, and the job has some seconds to delete them.
    pub async fn settle_scratch(&self, mounts: &Mounts, attempt: AttemptId) -> Result<()> {
        let begin = |inode: Arc<Inode>| {
            let mut state = inode.state.lock();
            let refusal = state.reprieve.grant();
            if !state.handles.is_open() {
                // All at once, so that they share requests and log entries.
                self.0.committer.seal(&inode, &mut state);
            }
            drop(state);
            Ok((refusal, inode))
        };
        let inodes = self.0.inodes.in_scratch(attempt).into_iter().map(begin);
        let inodes = futures::stream::iter(inodes.collect::<Vec<_>>()).boxed();
        inodes
            .try_for_each_concurrent(FILES_AT_ONCE, |(refusal, inode)| self.settle(mounts, inode, refusal))
            .await
    }

    /// Shows an offered folder at [`Mounts::scratch`], sealed. After a success, it must be removed here too.
    pub async fn share_scratch(&self, attempt: AttemptId) -> Result<()> {
        self.0.scratch.share(attempt).await
    }

    /// Call it only once it is certain that the job goes on here.
    pub fn unseal_scratch(&self, attempt: AttemptId) {
        self.0.scratch.unseal(attempt);
    }

    /// The files among these that have lost their last names.
    pub async fn orphans_among(&self, inodes: Vec<u64>) -> Vec<u64> {
        let asked = futures::stream::iter(inodes).map(|number| self.0.session.attributes(InodeId(number)));
        let found: Vec<_> = asked.buffer_unordered(FILES_AT_ONCE).boxed().collect().await;
        let files = found.into_iter().flatten().filter(|it| it.kind == FileKind::Regular);
        files.filter(|it| it.links == 0).map(|it| it.inode.0).collect()
    }

    /// Fails if one was made with `O_TMPFILE`, and may still be linked. Only the kernel that has made it allows that.
    pub fn check_none_awaits_a_name<'a>(&self, inodes: impl Iterator<Item = &'a u64>) -> anyhow::Result<()> {
        let mut known = inodes.filter_map(|&inode| self.0.inodes.get(InodeId(inode)).ok());
        let has_unnamed = known.any(|inode| inode.state.lock().is_unnamed());
        anyhow::ensure!(!has_unnamed, "it has made a file with O_TMPFILE, and may still give that a name");
        Ok(())
    }

    /// For orphans that another node holds, in this job's scratch folder or else in `/rack`. It may let go afterwards.
    pub async fn show_orphans(
        &self,
        mounts: &Mounts,
        scratch: Option<AttemptId>,
        orphans: &[u64],
    ) -> Result<Vec<ShownOrphan>> {
        let (sharing, prober, root) = match scratch {
            Some(attempt) => (Sharing::Scratch(attempt), &mounts.scratch_prober, InodeId::SCRATCH),
            None => (Sharing::Shared, self.0.kernel_cache.prober(), InodeId::ROOT),
        };
        let mut all = Vec::new();
        for orphan in orphans.iter().copied().map(InodeId) {
            let (name, hold) =
                (self.0.scratch.name_orphan(orphan, sharing), self.0.session.hold(orphan).into());
            let shown = ShownOrphan { client: self.clone(), name, hold };
            prober.look_up([(root, vec![shown.name.clone().into()])]).await;
            self.0.inodes.get(orphan)?.state.lock().note_hold(&shown.hold);
            all.push(shown);
        }
        if !all.is_empty() {
            self.0.session.confirm_holds().await?;
        }
        Ok(all)
    }

    async fn settle(
        &self,
        mounts: &Mounts,
        inode: Arc<Inode>,
        refusal: oneshot::Receiver<FileError>,
    ) -> Result<()> {
        tokio::select! {
            biased;
            Ok(error) = refusal => Err(error),
            outcome = self.send(mounts, &inode) => {
                inode.state.lock().reprieve.withdraw();
                outcome
            }
        }
    }

    async fn send(&self, mounts: &Mounts, inode: &Arc<Inode>) -> Result<()> {
        // The kernel has written a file's pages and times back when it was closed.
        let is_open = inode.state.lock().handles.is_open();
        if is_open {
            // An `fsync` that waited out a refusal would hold the file's lock, so that the job could not delete it.
            mounts
                .scratch_prober
                .with_file(inode.id, |file| sk_sys::write_back::complete(file.as_fd()))
                .await;
            self.0.committer.commit_all(inode).await;
        }
        if is_open && mounts.scratch_prober.with_file(inode.id, File::sync_all).await.is_none() {
            self.0.kernel_cache.drop_pages(inode, WHOLE_FILE).await;
        }
        self.0.committer.commit_all(inode).await;
        // The job has yet to hear of such a loss, and its next node could not tell it.
        inode.state.lock().losses.since(0)?;
        let Some(changes) = inode.state.lock().unsaved_times.get().map(AttributeChanges::from) else {
            return Ok(());
        };
        match self.0.namespace.change(Change::SetAttributes { inode: inode.id, changes }).await {
            Ok(_) | Err(FileError::InodeGone) => Ok(()),
            Err(error) => Err(error),
        }
    }
}
