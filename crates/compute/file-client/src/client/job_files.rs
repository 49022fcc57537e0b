//! What a compute monitor sees of one job's use of files.

use std::hash::Hasher;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use sk_protocol::ids::JobId;
use sk_protocol::storage::{FileError, InodeId, MadeNames, ReadFiles};
use twox_hash::XxHash3_64;

use crate::callers::jobs::JobRecord;
use crate::client::Client;
use crate::inode::range_reader::RangeReader;

/// Once it is dropped, the job's pages are cached only as far as the node's own bound has room, and its checkpoint is voided.
pub struct JobFiles {
    client: Arc<Client>,
    record: Arc<JobRecord>,
}

/// The pages of the files that a job opened last.
#[derive(Clone, Copy, Debug, Default)]
pub struct CachedFiles {
    pub bytes: u64,
    /// At least as many of them as the node's own bound has no room for.
    pub charged_bytes: u64,
}

impl JobFiles {
    pub(crate) fn new(client: Arc<Client>, record: Arc<JobRecord>) -> Self {
        client.kernel_cache.pages().set_allowance(record.owner, 0);
        Self { client, record }
    }

    /// Call it once the job's processes are gone. Fails if changes were lost that it took for saved.
    pub async fn check_saved(&self) -> Result<(), FileError> {
        self.client.files.commit_writes_of(&self.record).await;
        // A loss is for the jobs that it hits.
        _ = self.client.session.flush().await;
        self.client.files.announce_stores_of(&self.record).await;
        self.record.check_losses()
    }

    pub(super) fn client(&self) -> &Client {
        &self.client
    }

    pub(super) fn record(&self) -> &Arc<JobRecord> {
        &self.record
    }

    /// Returns once the job has no checkpoint, and never if this node is fenced.
    pub async fn void_checkpoint(&self, reason: &str) {
        let standbys = &self.client.standbys;
        if standbys.void(standbys.of_job(&self.record), reason).await.is_err() {
            std::future::pending().await
        }
    }

    pub fn made_names(&self) -> MadeNames {
        self.record.made_names.lock().clone()
    }

    pub fn read_files(&self) -> ReadFiles {
        self.record.read_files.lock().clone()
    }

    /// For a job that has made and read these on another node.
    pub fn inherit(&self, made: MadeNames, read: ReadFiles) {
        *self.record.made_names.lock() = made;
        *self.record.read_files.lock() = read;
    }

    /// Whether it may hold a lock on a file in `/rack`.
    pub fn holds_locks(&self) -> bool {
        self.client.files.all().iter().any(|file| {
            file.job().is_none_or(|job| Arc::ptr_eq(&job, &self.record))
                && file.inode.state.lock().lock_owners.iter().any(|held| held.handle == file.id)
        })
    }

    /// Call it before the job runs, with the inodes of its `-o` and `-e` files.
    pub fn set_outputs(&self, inodes: &[u64]) {
        *self.record.printed.lock() = inodes.iter().map(|&inode| (inode, Default::default())).collect();
    }

    /// Has the metadata service told which bytes of those files the job prints. Call it before the job runs, and only once the
    /// rack has [`PRINTERS_SINCE`](sk_protocol::storage::PRINTERS_SINCE).
    pub fn print_as(&self, job: JobId) {
        _ = self.record.printer.set(job);
    }

    /// During `work`, the job's truncation of an output file fails with `EEXIST` unless it has [printed](Self::print_as) all of that.
    pub async fn sparing_others_lines<T>(&self, work: impl Future<Output = T>) -> T {
        self.record.is_beginning_again.store(true, Ordering::SeqCst);
        let outcome = work.await;
        self.record.is_beginning_again.store(false, Ordering::SeqCst);
        outcome
    }

    /// By inode, how much it has written to its output files.
    pub fn printed_bytes(&self) -> std::collections::BTreeMap<u64, u64> {
        self.record.printed.lock().iter().map(|(&inode, &(bytes, _))| (inode, bytes)).collect()
    }

    /// For a frozen job. Whether other bytes than those that it has printed on this node come just before the `end` of an output file.
    ///
    /// It reads only a short output, since a long one is unlikely to be replaced by another of the very same length.
    pub async fn is_output_replaced(&self, inode: u64, end: u64) -> Result<bool, FileError> {
        const COMPARED_BYTES_MAX: u64 = 2 << 20;
        let printed = self.record.printed.lock().get(&inode).map(|(bytes, hash)| (*bytes, hash.finish()));
        let Some((bytes @ 1..=COMPARED_BYTES_MAX, hash)) = printed else { return Ok(false) };
        Ok(XxHash3_64::oneshot(&self.read_committed(inode, end.saturating_sub(bytes)..end).await?) != hash)
    }

    /// Reads that the kernel's cache has answered are not counted.
    pub fn bytes_read_and_written(&self) -> (u64, u64) {
        (self.record.read_bytes.load(Ordering::Relaxed), self.record.written_bytes.load(Ordering::Relaxed))
    }

    /// Reads a file that is open on this node, once all that the node's jobs have written to it is committed.
    pub async fn read_committed(
        &self,
        inode: u64,
        range: std::ops::Range<u64>,
    ) -> Result<Vec<u8>, FileError> {
        let inode = self.client.inodes.get(InodeId(inode))?;
        self.client.committer.commit_all(&inode).await;
        Ok(RangeReader::committed(&self.client.session, &inode).read(range).await?.concat())
    }

    /// The time during which at least one of its requests was unanswered.
    pub fn waited(&self) -> Duration {
        self.record.waited()
    }

    /// What this process kept for its open files and folders, a moment ago.
    pub fn record_bytes(&self) -> u64 {
        self.record.record_bytes.load(Ordering::Relaxed)
    }

    /// Bounds the copies of its writes that wait for room. Beyond that a write gives `ENOMEM`.
    pub fn limit_waiting_writes(&self, bytes: u64) {
        self.record.parked_writes.set(bytes);
    }

    pub fn had_too_many_waiting_writes(&self) -> bool {
        self.record.parked_writes.was_exceeded()
    }

    pub fn cached(&self) -> CachedFiles {
        let (bytes, charged_bytes) = self.client.kernel_cache.pages().usage(self.record.owner);
        CachedFiles { bytes, charged_bytes }
    }

    /// Lets its files use this much of its cache. After a cut, pages leave in the background.
    pub fn set_allowance(&self, bytes: u64) {
        self.client.kernel_cache.pages().set_allowance(self.record.owner, bytes);
    }
}

impl Drop for JobFiles {
    fn drop(&mut self) {
        self.client.kernel_cache.pages().close_account(self.record.owner);
        let (standbys, of_job) = (self.client.standbys.clone(), self.client.standbys.of_job(&self.record));
        if !of_job.is_empty() {
            self.client.runtime.spawn(async move { standbys.void(of_job, "the job has ended").await });
        }
    }
}
