//! The rack's files as a FUSE file system, for compute nodes and login machines.
//!
//! Every step of a path asks the storage monitors, unless a lease keeps the answer true. Data is cached only by
//! the kernel, is checked against the file's version at each open and lock and when another machine has written it, and is
//! kept within a bound. Writes gather in buffers, and go out as chunks in the background. `fsync` waits until they are
//! committed, and so does `close`, though the commit of a delegated file is saved later.
//! `docs/internals/file-client.md` has the whole picture.

mod callers;
mod client;
mod coherence;
mod commit;
mod files;
mod inode;
mod kernel;
mod kernel_cache;
mod lending;
mod names;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

pub use crate::callers::standbys::Printing;
use anyhow::Context;
use futures::future::join_all;
use sk_fuse::Mount;
pub use sk_fuse::detach_dead_mounts;
use sk_protocol::config::RackConfig;
use sk_protocol::ids::AttemptId;
use sk_protocol::job::User;
use sk_protocol::storage::{DiskUsage, FileError, FileKind, InodeId, SessionHolder, scratch_name};
use sk_storage_client::{Session, StorageClient};

pub use crate::client::checkpoints::{Checkpoint, CheckpointPlan, FoundCheckpoint, PrintedFile};
pub use crate::client::hand_over::ShownOrphan;
pub use crate::client::job_files::{CachedFiles, JobFiles};
use crate::client::{Client, housekeeping, inquiries, working_folders};
use crate::inode::Inode;
pub use crate::inode::lease_state;
use crate::kernel::Volume;
use crate::kernel_cache::WHOLE_FILE;
use crate::kernel_cache::prober::Prober;

const CUT_OFF_MARGIN: Duration = Duration::from_secs(1);

type Result<T, E = FileError> = std::result::Result<T, E>;

/// One session with the storage monitors, and all that is cached under it. Mount it once.
#[derive(Clone)]
pub struct FileClient(Arc<Client>);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    ReadWrite,
    ReadOnly,
}

/// A compute node's mounts. Dropping them fails every request still waiting.
pub struct Mounts {
    shared: Mount,
    scratch: Mount,
    scratch_prober: Prober,
}

impl Mounts {
    /// What jobs see as `/rack`.
    pub fn files(&self) -> PathBuf {
        self.shared.directory().join("files")
    }

    pub fn logs(&self) -> PathBuf {
        self.shared.directory().join("logs")
    }

    /// A job's `/tmp`, between [`FileClient::create_scratch`] and [`FileClient::remove_scratch`].
    pub fn scratch(&self, attempt: AttemptId) -> PathBuf {
        self.scratch.directory().join(scratch_name(attempt))
    }
}

impl FileClient {
    /// Waits until the storage monitors answer. Requests are then served on the calling runtime.
    pub async fn start(
        storage: &StorageClient,
        config: &RackConfig,
        holder: SessionHolder,
    ) -> anyhow::Result<Self> {
        let is_compute_node = matches!(holder, SessionHolder::Node(_));
        let session = match is_compute_node {
            true => Session::open(storage, holder.clone()).await,
            false => Session::open_for_login_mount(storage, holder.clone()).await,
        };
        let session = session.context("cannot open the rack's files")?;
        let client = Arc::new(Client::new(session, config.file_cache)?);
        if is_compute_node {
            client.start_leasing();
        } else {
            tokio::spawn(client.session.clone().keep_reader(holder));
        }
        tokio::spawn(housekeeping::run(Arc::downgrade(&client)));
        tokio::spawn(inquiries::listen(Arc::downgrade(&client)));
        tokio::spawn(working_folders::follow(Arc::downgrade(&client)));
        Ok(Self(client))
    }

    /// Mounts everything that a compute node needs under `directory`, in the calling thread's namespace.
    pub fn mount(&self, directory: &Path) -> io::Result<Mounts> {
        let mounts = Mounts {
            shared: Volume::mount(&self.0, InodeId::ROOT, &directory.join("shared"), Access::ReadWrite)?,
            scratch: Volume::mount(&self.0, InodeId::SCRATCH, &directory.join("scratch"), Access::ReadWrite)?,
            scratch_prober: Prober::default(),
        };
        mounts.scratch_prober.start(mounts.scratch.whereabouts(), InodeId::SCRATCH)?;
        self.0.absent_names.start([&mounts.shared, &mounts.scratch].map(|mount| mount.directory().into()))?;
        Ok(mounts)
    }

    /// Mounts the users' files alone, as a login machine does. Writing needs a loop device and Linux 6.18, which the caller must
    /// check: an older kernel would not pass `sync` on.
    pub fn mount_files(&self, directory: &Path, access: Access) -> io::Result<Mount> {
        if !sk_sys::file_handle::is_permitted() {
            // Nothing could then take an inode's lock, to keep drops of its pages out of a `write`.
            return Err(io::Error::other("without CAP_DAC_READ_SEARCH, it could show wrong bytes"));
        }
        Volume::mount(&self.0, InodeId::FILES, directory, access)
    }

    /// Takes the requests from this pid namespace as one job's. `on_loss` must end the job: changes that it was
    /// told had succeeded could not be saved.
    pub fn admit(
        &self,
        uid: u32,
        pid_namespace: u64,
        on_loss: impl Fn(FileError) + Send + Sync + 'static,
    ) -> JobFiles {
        JobFiles::new(self.0.clone(), self.0.jobs.admit(uid, pid_namespace, Box::new(on_loss)))
    }

    /// Seldom sends anything. It fails only if this client is fenced.
    pub async fn create_scratch(&self, attempt: AttemptId, user: &User) -> Result<(), FileError> {
        self.create_scratch_with(attempt, user, &[]).await
    }

    /// The same, with empty subfolders and files that belong to `user`.
    pub async fn create_scratch_with(
        &self,
        attempt: AttemptId,
        user: &User,
        entries: &[(&str, FileKind)],
    ) -> Result<(), FileError> {
        self.0.scratch.create(attempt, user, entries).await
    }

    /// Call it once the job's processes are gone. What they left unsaved is dropped.
    pub async fn remove_scratch(&self, attempt: AttemptId) -> Result<(), FileError> {
        self.0.scratch.remove(attempt).await
    }

    /// On success, every file closed and every name changed before the call is committed, or its job was told of
    /// the loss. Their locks are free, and this client was not yet fenced at some time after the call.
    pub async fn publish(&self) -> Result<(), FileError> {
        self.0.files.publish().await
    }

    /// What the user owns, and may own.
    pub async fn usage_of(&self, uid: u32) -> Result<DiskUsage, FileError> {
        self.0.session.usage_of(uid).await
    }

    /// As this node last heard, which may be a second ago.
    pub fn is_near_quota(&self, uid: u32) -> bool {
        self.0.session.is_near_quota(uid)
    }

    /// Reads from a file in [`Mounts::logs`], without a mount. Gives its owner too, or `None` if it is absent.
    pub async fn read_log(
        &self,
        path: &Path,
        offset: u64,
        length: u32,
    ) -> Result<Option<(u32, Vec<u8>)>, FileError> {
        match self.0.namespace.read_path(InodeId::LOGS, path, offset, length).await {
            Err(FileError::NotFound | FileError::InodeGone) => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    /// Returns once the storage monitors have ended the session. From then on a request that needs the rack waits
    /// until the mount is dropped, so that no program sees an error and acts on it.
    pub async fn fenced(&self) {
        self.0.session.ended().await;
    }

    /// Returns once the storage monitors have shown that the session is still alive, and never if it is not.
    pub async fn confirm_session(&self) {
        if self.0.session.confirm_alive().await.is_err() && self.0.session.has_ended() {
            std::future::pending().await
        }
    }

    /// After [`Self::fenced`]. The kernel would go on serving open files from its cache, though their locks are gone.
    ///
    /// A drop that waits for one of the kernel's requests goes on when the mount has been dropped.
    pub async fn drop_cached_pages(&self) {
        join_all(self.open_inodes().iter().map(|inode| self.0.kernel_cache.drop_pages(inode, WHOLE_FILE)))
            .await;
    }

    /// For a login machine, whose locks the rack frees after this long without a word. While it is cut off it cannot hear of that,
    /// so from just before then, if it has locks, no cached byte is read until the storage monitors answer.
    pub async fn stop_reads_when_cut_off(&self, grace: Duration) -> Infallible {
        loop {
            tokio::time::sleep(CUT_OFF_MARGIN / 4).await;
            let has_locks =
                || self.0.files.all().iter().any(|file| !file.inode.state.lock().lock_owners.is_empty());
            if self.last_heard().elapsed() + CUT_OFF_MARGIN > grace && has_locks() {
                let _no_reads = self.0.reader.hold_answers().await;
                for inode in self.open_inodes() {
                    let kernel_cache = self.0.kernel_cache.clone();
                    tokio::spawn(async move { kernel_cache.drop_around_reads(&inode).await });
                }
                self.confirm_session().await;
            }
        }
    }

    fn open_inodes(&self) -> Vec<Arc<Inode>> {
        let open: BTreeMap<_, _> =
            self.0.files.all().iter().map(|file| (file.inode.id, file.inode.clone())).collect();
        open.into_values().collect()
    }

    /// When the storage monitors last took the session to be alive.
    pub fn last_heard(&self) -> std::time::Instant {
        self.0.session.last_heard()
    }

    /// Returns once all closed files and changes to names are durable. Fails if some may have been lost.
    pub async fn flush(&self) -> Result<(), FileError> {
        self.0.session.flush().await
    }

    /// Returns once all that a login machine has written or stored is durable. Fails if any was lost and no program was told.
    pub async fn save(&self) -> Result<(), FileError> {
        self.0.files.commit_every_file().await?.report_losses()
    }

    /// Ends the session, which frees its locks at once. What has not been [saved](Self::save) is lost.
    pub async fn close(&self) {
        self.0.session.close().await;
    }
}
