//! Guards a file, or voids a job's checkpoint, before one of the job's requests takes effect.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use sk_protocol::storage::{CheckpointChange, FileError, FileKind, GUARDS_MAX, InodeId};

use crate::Result;
use crate::callers::jobs::{Effect, JobRecord};
use crate::callers::standbys::Standby;
use crate::client::Client;

const HAS_SYNCED: &str = "it has synced what it wrote to the rack's files";

impl Client {
    /// Fails only if this node is fenced.
    pub async fn prepare_for(&self, effect: Effect, job: Option<&Arc<JobRecord>>) -> Result<()> {
        for standby in self.standbys.affected(job, effect) {
            let reason = match (effect, job) {
                (Effect::Write(inode), Some(job)) => Box::pin(self.guard(&standby, job, inode)).await.err(),
                (Effect::Lasting(reason), _) => Some(reason.into()),
                _ => Some(HAS_SYNCED.into()),
            };
            if let Some(reason) = reason {
                self.standbys.void(vec![standby], &reason).await?;
            }
        }
        Ok(())
    }

    /// For `sync` and `syncfs`, which promise that every job's writes will last.
    pub async fn sync_all(&self) -> Result<()> {
        self.standbys
            .void(self.standbys.all_affected(Effect::Sync), "a job on its node has called sync")
            .await?;
        self.files.save_all().await
    }

    /// A job is about to map the file by a handle that can write. We would hear of its stores too late.
    pub async fn prepare_for_mapping(&self, inode: InodeId) -> Result<()> {
        let reason = "it has mapped one of the rack's files for writing";
        if self.standbys.all_affected(Effect::Lasting(reason)).is_empty() {
            return Ok(());
        }
        for file in self.files.all().iter().filter(|file| file.inode.id == inode && file.is_mappable()) {
            let standbys = match file.job() {
                Some(job) => self.standbys.affected(Some(&job), Effect::Lasting(reason)),
                None => self.standbys.all_affected(Effect::Lasting(reason)),
            };
            self.standbys.void(standbys, reason).await?;
        }
        Ok(())
    }

    /// Gives the reason why the checkpoint must be voided instead.
    async fn guard(&self, standby: &Arc<Standby>, job: &Arc<JobRecord>, id: InodeId) -> Result<(), String> {
        let _turn = standby.turn.lock().await;
        if standby.end.get().is_some() || standby.guards.lock().contains(&id) {
            return Ok(());
        }
        let inode =
            self.inodes.get(id).ok().filter(|it| it.state.lock().attributes().kind == FileKind::Regular);
        let inode = inode.ok_or("it has changed the times of one of the rack's folders")?;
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
