//! Saves the files of a frozen job as a checkpoint, and gives them to the node that resumes the job.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{FutureExt, TryFutureExt};
use sk_protocol::ids::{AttemptId, JobId};
use sk_protocol::storage::{
    CheckpointChange, CheckpointId, CheckpointSpec, CodeFile, FileError, FileKind, INPUTS_SINCE, InodeId,
    READ_FILES_SINCE, scratch_name,
};

use crate::callers::standbys::{Output, Printing, Standby};
use crate::client::Client;
use crate::{FileClient, JobFiles, Mounts, Result};

pub const VOIDED_ELSEWHERE: &str = "somebody else has used a file or lock that it has changed or has changed or replaced a file that it \
     has read, or the storage nodes needed the room";
const CHECKED_BYTES: u32 = 4 << 20;
/// Earlier output is copied only if that takes no more than this, and this share of the rack's free room.
const COPIED_BYTES_MAX: u64 = 64 << 20;
const COPIED_SHARE: u64 = 16;
/// It is long enough for the storage nodes to replace their leader, or to fence a compute node.
const SAVING_TIMEOUT: Duration = Duration::from_secs(7);
const CLAIM_PAUSE: Duration = Duration::from_millis(100);

pub struct CheckpointPlan {
    pub job: JobId,
    /// Scratch folders of this node's. They are saved as they are, and stay in use.
    pub folders: Vec<AttemptId>,
    /// The inodes that the job has open or mapped among the shared files.
    pub in_rack: Vec<u64>,
    /// The same in its `/tmp`.
    pub in_tmp: Vec<u64>,
    /// See [`CheckpointSpec::inputs`].
    pub inputs: Vec<u64>,
    pub code: Vec<CodeFile>,
    pub outputs: Vec<PrintedFile>,
    /// See [`CheckpointSpec::is_only_copy`].
    pub is_only_copy: bool,
    pub note: Vec<u8>,
}

/// One of a job's output files, as it was at a checkpoint.
#[derive(Clone, Copy)]
pub struct PrintedFile {
    pub inode: u64,
    pub length: u64,
    pub printing: Printing,
}

/// A checkpoint that this node has saved or claimed.
#[derive(Clone)]
pub struct Checkpoint {
    client: Arc<Client>,
    standby: Arc<Standby>,
    folders: Vec<AttemptId>,
}

/// A checkpoint that was valid a moment ago.
pub struct FoundCheckpoint {
    pub note: Vec<u8>,
    pub in_rack: Vec<u64>,
    pub in_tmp: Vec<u64>,
    spec: CheckpointSpec,
}

impl FoundCheckpoint {
    /// Whether it can be claimed only while this file has not been overwritten.
    pub fn needs_unchanged(&self, inode: u64) -> bool {
        self.spec.programs.iter().any(|(program, _)| program.0 == inode)
    }
}

impl FileClient {
    /// Bounds the time for which saving a job waits for writes to the shared files, which other machines can hold up.
    pub async fn unless_held_up<T>(saving: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
        tokio::time::timeout(SAVING_TIMEOUT, saving).await.unwrap_or_else(|_| {
            anyhow::bail!(
                "writes to the rack's files have waited for {SAVING_TIMEOUT:?}, perhaps for a silent machine"
            )
        })
    }

    /// Makes durable all that a job has written to the shared files. It harms no job, even if it fails or is cancelled.
    ///
    /// A checkpoint is saved `with_neighbours`, since the job may have read what they have yet to save.
    pub async fn save_shared_files(&self, job: &JobFiles, with_neighbours: bool) -> anyhow::Result<()> {
        let Client { files, session, .. } = &*self.0;
        // A loss is for the jobs that it hits.
        if with_neighbours {
            _ = files.commit_every_file().await;
        }
        files.commit_writes_of(job.record()).await;
        _ = session.flush().await;
        Self::unless_held_up(files.announce_stores_of(job.record()).map(Ok)).await?;
        self.publish().await?;
        job.record()
            .loss()
            .map_or(Ok(()), |error| anyhow::bail!("some of its writes could not be saved: {error}"))
    }

    /// Replaces the job's last checkpoint, unless it fails. The job must stay frozen until it returns, so never cancel it.
    pub async fn save_checkpoint(
        &self,
        mounts: &Mounts,
        job: &JobFiles,
        plan: CheckpointPlan,
    ) -> anyhow::Result<Checkpoint> {
        let CheckpointPlan { folders, in_rack, in_tmp, outputs, is_only_copy, note, .. } = plan;
        let Client { session, standbys, .. } = &*self.0;
        let shared = Self::unless_held_up(self.save_shared_files(job, true));
        let scratch = folders.iter().map(async |&folder| {
            self.settle_scratch(mounts, folder).await?;
            self.0.scratch.send_steps(folder).await
        });
        tokio::try_join!(shared, try_join_all(scratch.collect::<Vec<_>>()).err_into())?;
        self.check_none_awaits_a_name(in_rack.iter().chain(&in_tmp))?;
        let locks = job.described_locks().await?;
        anyhow::ensure!(locks.is_empty() || !is_only_copy, "it holds a lock on one of the rack's files");

        let [in_rack, in_tmp] =
            [in_rack, in_tmp].map(|numbers| numbers.into_iter().map(InodeId).collect::<Vec<_>>());
        // Nothing keeps a snapshot from being deleted, and then no node could open its files again.
        let is_snapshots_file = |id: &InodeId| {
            let is_folder = self
                .0
                .inodes
                .get(*id)
                .is_ok_and(|it| it.state.lock().attributes().kind == FileKind::Directory);
            id.split_snapshot().is_some() && !is_folder
        };
        anyhow::ensure!(
            !is_only_copy || !in_rack.iter().any(is_snapshots_file),
            "it has a snapshot's file open"
        );
        // Output files are compared when the job resumes, which cuts them back itself.
        let is_input = |inode: &u64| outputs.iter().all(|output| output.inode != *inode);
        let watches_inputs = !is_only_copy && session.has_version(INPUTS_SINCE).await?;
        let mut read =
            if session.has_version(READ_FILES_SINCE).await? { job.read_files() } else { Default::default() };
        read.files.retain(|file, _| is_input(&file.0));
        let spec = CheckpointSpec {
            read,
            inputs: plan
                .inputs
                .into_iter()
                .filter(|it| watches_inputs && is_input(it))
                .map(InodeId)
                .collect(),
            id: CheckpointId { job: plan.job, token: rand::random() },
            folders: folders.clone(),
            programs: plan.code.iter().map(|file| (file.inode, file.version)).collect(),
            in_rack,
            in_tmp,
            locks,
            made: job.made_names(),
            is_only_copy,
            note: note.into(),
            watches_lock_files: !is_only_copy,
        };
        let replaced = standbys.of_job(job.record());
        let watch = |it: &PrintedFile| Output {
            inode: InodeId(it.inode),
            printing: it.printing,
            must_be_cut: false.into(),
            has_tail: false.into(),
        };
        let standby = Arc::new(Standby::new(&spec, outputs.iter().map(watch).collect(), false));
        let checkpoint = Checkpoint { client: self.0.clone(), standby, folders };
        checkpoint.begin(Some(job), CheckpointChange::Save(spec.into())).await.map_err(
            |error| match error {
                FileError::TooLarge => {
                    anyhow::anyhow!("it has too many files in /tmp, or has made names in too many folders")
                }
                FileError::Running => anyhow::anyhow!("a program that it runs has been overwritten"),
                error => error.into(),
            },
        )?;
        replaced.iter().for_each(|old| standbys.end(old, "a newer checkpoint has replaced it"));
        for output in outputs {
            self.0.begin_tail(&checkpoint.standby, job.record(), InodeId(output.inode), output.length).await;
        }
        Ok(checkpoint)
    }

    pub async fn free_bytes(&self) -> Result<u64> {
        Ok(self.0.session.space().await?.free_bytes)
    }

    /// Gives nothing only if the metadata service has said that there is none.
    pub async fn find_checkpoint(&self, job: JobId) -> Result<Option<FoundCheckpoint>> {
        let spec = match self.0.session.find_checkpoint(job).await {
            Err(FileError::NotFound) => return Ok(None),
            found => found?,
        };
        let [in_rack, in_tmp] = [&spec.in_rack, &spec.in_tmp].map(|ids| ids.iter().map(|id| id.0).collect());
        Ok(Some(FoundCheckpoint { note: spec.note.to_vec(), in_rack, in_tmp, spec }))
    }

    /// Undoes the job's writes since the checkpoint, and shows its folders at [`Mounts::scratch`] under these names.
    ///
    /// It waits until the last holder is fenced or has left, and fails with `Locked` if that takes longer than `patience`.
    /// It fails with `NotFound` if the checkpoint is void. Never cancel it.
    pub async fn claim_checkpoint(
        &self,
        found: &FoundCheckpoint,
        folders: Vec<AttemptId>,
        patience: Duration,
    ) -> Result<Checkpoint> {
        let (id, began) = (found.spec.id, std::time::Instant::now());
        loop {
            let standby = Arc::new(Standby::new(&found.spec, Vec::new(), true));
            let checkpoint = Checkpoint { client: self.0.clone(), standby, folders: folders.clone() };
            // The kernel must have forgotten an earlier stay of the job's, whose inodes had the same numbers.
            let claimed = match self.0.scratch.has_remains_of(id.job) {
                true => Err(FileError::Locked),
                false => {
                    checkpoint.begin(None, CheckpointChange::Claim { id, folders: folders.clone() }).await
                }
            };
            match claimed {
                Err(FileError::Locked) if began.elapsed() < patience => tokio::time::sleep(CLAIM_PAUSE).await,
                Err(error) => return Err(error),
                Ok(()) => {
                    try_join_all(folders.iter().map(|&folder| self.0.scratch.adopt(folder))).await?;
                    return Ok(checkpoint);
                }
            }
        }
    }

    /// Reads a whole file of a scratch folder. Fails with `Unreadable` if every copy of a part is lost, or stays out of reach for the grace time.
    pub async fn check_readable(&self, folder: AttemptId, name: &Path) -> Result<()> {
        let (path, mut offset) = (Path::new(&scratch_name(folder)).join(name), 0);
        loop {
            match self.0.namespace.read_path(InodeId::SCRATCH, &path, offset, CHECKED_BYTES).await?.1.len() {
                0 => return Ok(()),
                length => offset += length as u64,
            }
        }
    }

    /// Call it before a job that may have a checkpoint starts from its beginning. It fails only if this node is fenced.
    pub async fn forget_checkpoint(&self, job: JobId) -> Result<()> {
        self.0.session.change_checkpoint(CheckpointChange::Forget(job)).await
    }
}

impl Checkpoint {
    /// Neighbours are watched from before the change, since they may hear of it sooner than we do.
    async fn begin(&self, job: Option<&JobFiles>, change: CheckpointChange) -> Result<()> {
        let Client { session, standbys, .. } = &*self.client;
        let _turn = self.standby.turn.lock().await;
        standbys.assign(&self.standby, job.map(|job| &**job.record()));
        session
            .change_checkpoint(change)
            .await
            .inspect_err(|error| standbys.end(&self.standby, &error.to_string()))
    }

    /// Returns once the checkpoint is void for good, and never if this node is fenced.
    pub async fn void(&self, reason: &str) {
        if self.client.standbys.void(vec![self.standby.clone()], reason).await.is_err() {
            std::future::pending().await
        }
    }

    /// Asks the names group. Gives the reason if the checkpoint is void.
    pub async fn check(&self) -> Result<(), String> {
        if self.standby.end.get().is_none()
            && self.client.session.check_checkpoint(self.standby.id).await.is_err()
        {
            self.void(VOIDED_ELSEWHERE).await;
        }
        self.standby.end.get().cloned().map_or(Ok(()), Err)
    }

    /// For a claimed checkpoint. Removes what the job has printed since, unless others' or synced bytes would go too.
    ///
    /// Fails with `Exists` if the job cannot resume without repeating lines.
    pub async fn cut_tail(&self, output: PrintedFile) -> Result<()> {
        let change = CheckpointChange::CutTail { id: self.standby.id, inode: InodeId(output.inode) };
        // The job's pid 1 copies the earlier output if it finds the tail still there.
        self.client.session.change_checkpoint(change).await
    }

    /// Whether a second copy of the file would take no room that the user's job may need.
    pub async fn has_room_to_copy(&self, output: PrintedFile, uid: u32) -> bool {
        let session = &self.client.session;
        let free_bytes = session.space().await.map_or(0, |space| space.free_bytes);
        output.length <= COPIED_BYTES_MAX.min(free_bytes / COPIED_SHARE) && !session.is_near_quota(uid)
    }

    /// For a claimed checkpoint, before the job is rebuilt. That job may then take its locks again.
    ///
    /// It may run only if a later [`Self::check`] succeeds, and the checkpoint must be voided first.
    pub fn rehearse(&self, job: &JobFiles) {
        job.inherit(self.standby.made.clone(), self.standby.read.clone());
        self.client.standbys.assign(&self.standby, Some(job.record()));
    }

    /// Removes the folders from this node, and lets any node claim the checkpoint. The job's processes must be gone, and its
    /// [`JobFiles`] not yet dropped.
    pub async fn leave(&self) -> Result<()> {
        let Client { session, standbys, scratch, .. } = &*self.client;
        try_join_all(self.folders.iter().map(|&folder| scratch.seal_and_remove(folder))).await?;
        let _turn = self.standby.turn.lock().await;
        let left = session.change_checkpoint(CheckpointChange::Leave(self.standby.id)).await;
        if left != Err(FileError::SessionEnded) {
            standbys.end(&self.standby, "it has left this node");
        }
        left
    }
}
