//! Requests about jobs' checkpoints, and about the locks of moving jobs.

use sk_protocol::ids::JobId;
use sk_protocol::storage::{
    CheckpointChange, CheckpointId, CheckpointQuery, CheckpointSpec, FileError, InodeId, Lock, NamesReply,
    NamesRequest, TAILS_SINCE,
};
use sk_protocol::version::Version;

use super::{Session, expect_reply};

impl Session {
    /// Fails with `Unsupported` while a storage node may not know the requests below.
    pub async fn check_has_checkpoints(&self) -> Result<(), FileError> {
        self.require_version(Version(13)).await
    }

    /// Whether every storage node knows [`CheckpointSpec::watches_lock_files`].
    pub async fn can_watch_lock_files(&self) -> Result<bool, FileError> {
        match self.require_version(Version(14)).await {
            Err(FileError::Unsupported) => Ok(false),
            outcome => outcome.map(|()| true),
        }
    }

    /// It comes after all of this node's earlier changes.
    pub async fn change_checkpoint(&self, change: CheckpointChange) -> Result<(), FileError> {
        if matches!(
            change,
            CheckpointChange::BeginTail { .. }
                | CheckpointChange::CutTail { .. }
                | CheckpointChange::RequireCut { .. }
        ) {
            self.require_version(TAILS_SINCE).await?;
        }
        if !matches!(change, CheckpointChange::Void(_)) {
            // A loss is for the jobs that it hits.
            _ = self.flush().await;
        }
        loop {
            match self.ask_once_only(|id| NamesRequest::ChangeCheckpoint(id, change.clone())).await {
                Err(FileError::Leased(inode)) => self.make_way(inode).await?,
                reply => return reply.map(drop),
            }
        }
    }

    pub async fn find_checkpoint(&self, job: JobId) -> Result<CheckpointSpec, FileError> {
        let reply = self.ask(NamesRequest::QueryCheckpoints(CheckpointQuery::Find(job))).await?;
        expect_reply!(reply, NamesReply::Checkpoint(spec) => *spec)
    }

    /// Fails with `NotFound` if it is void.
    pub async fn check_checkpoint(&self, id: CheckpointId) -> Result<(), FileError> {
        self.ask(NamesRequest::QueryCheckpoints(CheckpointQuery::Check(id))).await.map(drop)
    }

    /// The tails that other nodes' jobs have in this output file, or in all files.
    pub async fn others_tails(
        &self,
        inode: Option<InodeId>,
    ) -> Result<Vec<(CheckpointId, InodeId)>, FileError> {
        match self.require_version(TAILS_SINCE).await {
            Err(FileError::Unsupported) => return Ok(Vec::new()),
            outcome => outcome?,
        }
        let query = CheckpointQuery::Tails { session: self.id(), inode };
        expect_reply!(self.ask(NamesRequest::QueryCheckpoints(query)).await?, NamesReply::Tails(tails) => tails)
    }

    /// The locks that the names group has stored for this session's programs.
    pub async fn own_locks(&self, inode: InodeId) -> Result<Vec<Lock>, FileError> {
        self.check_has_checkpoints().await?;
        let query = CheckpointQuery::Locks { session: self.id(), inode };
        expect_reply!(self.ask(NamesRequest::QueryCheckpoints(query)).await?, NamesReply::Locks(locks) => locks)
    }
}
