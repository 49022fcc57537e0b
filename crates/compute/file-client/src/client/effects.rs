//! Guards a file, or voids a job's checkpoint, before one of the job's requests takes effect.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use sk_protocol::storage::{CheckpointChange, FileError, FileKind, GUARDS_MAX, InodeId, KEPT_OUTPUT_SINCE};

use crate::Result;
use crate::callers::jobs::{Effect, JobRecord};
use crate::callers::standbys::{Precaution, Printing, Standby};
use crate::client::Client;
use crate::files::SavedFiles;
use crate::inode::handles::OpenFile;

impl Client {
    /// Fails only if this node is fenced.
    pub async fn prepare_for(&self, effect: Effect, job: Option<&Arc<JobRecord>>) -> Result<()> {
        while let Some((standby, is_own)) = self.standbys.next_affected(job, effect) {
            // It is boxed to keep the future of every request small.
            Box::pin(self.take_precaution(&standby, effect, job.filter(|_| is_own))).await?;
        }
        Ok(())
    }

    /// `job` is given only if the checkpoint is its own.
    async fn take_precaution(
        &self,
        standby: &Arc<Standby>,
        effect: Effect,
        job: Option<&Arc<JobRecord>>,
    ) -> Result<()> {
        let _turn = standby.turn.lock().await;
        let outcome = match standby.precaution(effect, job.is_some()) {
            None => Ok(()),
            Some(Precaution::Void(reason)) => Err(reason.into()),
            Some(Precaution::Guard(inode)) => {
                self.guard(standby, job.expect("only a job's own writes are guarded"), inode).await
            }
            Some(Precaution::KeepTail(inode)) => self.keep_tail(standby, inode).await,
            Some(Precaution::RequireCut(inode)) => self.require_cut(standby, inode).await,
        };
        match outcome {
            Ok(()) => Ok(()),
            Err(reason) => self.standbys.void_in_turn(standby, &reason).await,
        }
    }

    /// For an output file of a job that is still frozen for this checkpoint. After a failure, the file is never cut.
    pub(super) async fn begin_tail(
        &self,
        standby: &Standby,
        job: &Arc<JobRecord>,
        inode: InodeId,
        length: u64,
    ) {
        let Some(output) = standby.output(inode).filter(|output| output.printing != Printing::Voids) else {
            return;
        };
        let _turn = standby.turn.lock().await;
        // A write gives its handle a job and then looks for tails, so one of the two finds the other.
        output.has_tail.store(true, Ordering::SeqCst);
        let has_other_writer = self.files.all().iter().any(|file| {
            file.inode.id == inode
                && !file.is_onlooker()
                && file.job().is_some_and(|it| !Arc::ptr_eq(&it, job))
        });
        let has_other_writer = has_other_writer
            || self.inodes.get(inode).is_ok_and(|known| !known.state.lock().pending.is_empty());
        let change = CheckpointChange::BeginTail { id: standby.id, inode, length };
        if has_other_writer || self.session.change_checkpoint(change).await.is_err() {
            output.has_tail.store(false, Ordering::SeqCst);
        }
    }

    /// Gives the reason why the checkpoint must be voided instead.
    async fn keep_tail(&self, standby: &Standby, inode: InodeId) -> Result<(), String> {
        let kept = self.session.change_checkpoint(CheckpointChange::KeepTail { id: standby.id, inode }).await;
        kept.map_err(|error| format!("its output could not have been kept: {error}"))?;
        standby.output(inode).inspect(|output| output.has_tail.store(false, Ordering::SeqCst));
        Ok(())
    }

    /// Gives the reason why the checkpoint must be voided instead.
    async fn require_cut(&self, standby: &Standby, inode: InodeId) -> Result<(), String> {
        let noted =
            self.session.change_checkpoint(CheckpointChange::RequireCut { id: standby.id, inode }).await;
        // During an upgrade, the job keeps its checkpoint: beginning again would empty the file.
        if let Some(error) = noted.err().filter(|error| *error != FileError::Unsupported) {
            return Err(format!("its output could not have been cut back: {error}"));
        }
        standby.output(inode).inspect(|output| output.must_be_cut.store(true, Ordering::SeqCst));
        Ok(())
    }

    /// It goes by the handle's job, since one of the kernel's own threads may ask, as for `IOCB_CMD_FSYNC`.
    pub async fn prepare_for_sync(&self, file: &OpenFile) -> Result<()> {
        let effect = if file.inode.is_shared() { Effect::Sync(file.inode.id) } else { Effect::None };
        let effect = file.unless_log(effect);
        self.prepare_for(effect, file.job().as_ref()).await?;
        // No file with another node's tail is delegated to this one.
        match effect {
            Effect::Sync(id) if !self.session.is_delegated(id) => {
                Box::pin(self.keep_others_tails(Some(id))).await
            }
            _ => Ok(()),
        }
    }

    /// A sync covers what this machine may have read, so no resume may cut that off. `None` stands for all files.
    async fn keep_others_tails(&self, file: Option<InodeId>) -> Result<()> {
        for (id, inode) in self.session.others_tails(file).await? {
            if self.inodes.get(inode).is_ok() {
                self.session.change_checkpoint(CheckpointChange::KeepTail { id, inode }).await?;
            }
        }
        Ok(())
    }

    /// For `sync` and `syncfs`, which promise that every job's writes will last.
    pub async fn sync_all(&self) -> Result<SavedFiles> {
        self.prepare_for(Effect::SyncAll, None).await?;
        self.keep_others_tails(None).await?;
        let saved = self.files.save_all().await?;
        for job in self.jobs.all() {
            let outputs = Vec::from_iter(job.printed.lock().keys().copied().map(InodeId));
            for output in outputs {
                self.keep_output_of(&job, output).await?;
            }
        }
        Ok(saved)
    }

    /// Call it once the file has been synced. A job that has printed it must not empty it when it begins again.
    pub async fn keep_if_output(&self, file: &OpenFile) -> Result<()> {
        let id = file.inode.id;
        if let Some(job) = self.jobs.all().iter().find(|job| job.as_printer_to(id).is_some()) {
            return Box::pin(self.keep_output_of(job, id)).await;
        }
        // Once anybody else has written to the file, its job cannot empty it anyway.
        let may_be_others = file.inode.is_shared() && file.last_write.lock().is_none();
        if may_be_others
            && !self.session.is_delegated(id)
            && Box::pin(self.session.may_be_emptied(id)).await?
        {
            Box::pin(self.session.change_checkpoint(CheckpointChange::KeepOutput { inode: id })).await?;
        }
        Ok(())
    }

    async fn keep_output_of(&self, job: &JobRecord, id: InodeId) -> Result<()> {
        let has_bytes = self.inodes.get(id).is_ok_and(|it| it.state.lock().size() > 0);
        if has_bytes
            && job.as_unsynced_printer_to(id).is_some()
            && self.session.has_version(KEPT_OUTPUT_SINCE).await?
        {
            self.session.change_checkpoint(CheckpointChange::KeepOutput { inode: id }).await?;
            job.synced_outputs.lock().insert(id);
        }
        Ok(())
    }

    /// The job has opened this file for reading, or has met this symbolic link. A snapshot can be replaced only as a whole.
    pub fn note_read(&self, id: InodeId, job: Option<&Arc<JobRecord>>) {
        let Some(job) = job else { return };
        if let Some((number, _)) = id.split_snapshot() {
            job.read_files.lock().folders.insert(InodeId::FILES.in_snapshot(number));
        } else if let Ok(inode) = self.inodes.get(id)
            && inode.is_shared()
            && !self.inodes.is_log(id)
        {
            job.read_files.lock().insert(id, self.inodes.last_folder_of(&inode));
        }
    }

    /// A job is about to map the file by a handle that can write. We would hear of its stores too late.
    pub async fn prepare_for_mapping(&self, inode: InodeId) -> Result<()> {
        let reason = "it has mapped one of the rack's files for writing";
        if self.standbys.of_all_jobs().is_empty() {
            return Ok(());
        }
        for file in self.files.all().iter().filter(|file| file.inode.id == inode && file.is_mappable()) {
            let standbys = match file.job() {
                Some(job) => self.standbys.of_job(&job),
                None => self.standbys.of_all_jobs(),
            };
            self.standbys.void(standbys, reason).await?;
        }
        Ok(())
    }

    /// Gives the reason why the checkpoint must be voided instead.
    async fn guard(&self, standby: &Arc<Standby>, job: &Arc<JobRecord>, id: InodeId) -> Result<(), String> {
        let inode =
            self.inodes.get(id).ok().filter(|it| it.state.lock().attributes().kind == FileKind::Regular);
        let inode = inode.ok_or("it has changed the times of one of the rack's folders")?;
        let attributes = inode.state.lock().attributes();
        if attributes.mode != attributes.mode_without_set_id() {
            return Err("it has written to a set-id file, whose mode that can change".into());
        }
        // An `open` adds its handle and then looks for guards, so one of the two finds the other.
        self.standbys.begin_guard(standby, job, id);
        let is_open_elsewhere = (self.files.all().iter()).any(|file| {
            file.inode.id == id
                && !file.is_ours.load(Ordering::Relaxed)
                && file.job().is_none_or(|user| !Arc::ptr_eq(&user, job))
        });
        if is_open_elsewhere || !inode.state.lock().pending.is_empty() {
            return Err("it has written to a file that another job on its node has open".into());
        }
        self.loans.recall(&inode).await;
        match self.session.change_checkpoint(CheckpointChange::Guard { id: standby.id, inode: id }).await {
            Ok(()) => _ = standby.guards.lock().insert(id),
            Err(FileError::TooLarge) => {
                return Err(format!("it has written to over {GUARDS_MAX} of the rack's files"));
            }
            Err(FileError::NotFound) => return Err(super::checkpoints::VOIDED_ELSEWHERE.into()),
            Err(error) => return Err(format!("its writes could not have been undone: {error}")),
        }
        Ok(())
    }
}
