//! Requests about jobs' checkpoints, and about the locks of moving jobs.

use sk_protocol::ids::JobId;
use sk_protocol::storage::{
    CheckpointChange, CheckpointId, CheckpointQuery, CheckpointSpec, FileError, InodeId, KEPT_OUTPUT_SINCE,
    Lock, NamesReply, NamesRequest,
};

use super::{Session, expect_reply};

impl Session {
    /// It comes after all of this node's earlier changes.
    pub async fn change_checkpoint(&self, change: CheckpointChange) -> Result<(), FileError> {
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
        let query = CheckpointQuery::Tails { session: self.id(), inode };
        expect_reply!(self.ask(NamesRequest::QueryCheckpoints(query)).await?, NamesReply::Tails(tails) => tails)
    }

    /// Whether the file is the output of a job that would empty it if it began again.
    pub async fn may_be_emptied(&self, inode: InodeId) -> Result<bool, FileError> {
        if !self.has_version(KEPT_OUTPUT_SINCE).await? {
            return Ok(false);
        }
        match self.ask(NamesRequest::QueryCheckpoints(CheckpointQuery::MayBeEmptied { inode })).await {
            Err(FileError::NotFound) => Ok(false),
            answer => answer.map(|_| true),
        }
    }

    /// The locks that the names group has stored for this session's programs.
    pub async fn own_locks(&self, inode: InodeId) -> Result<Vec<Lock>, FileError> {
        let query = CheckpointQuery::Locks { session: self.id(), inode };
        expect_reply!(self.ask(NamesRequest::QueryCheckpoints(query)).await?, NamesReply::Locks(locks) => locks)
    }
}
