//! What the replicas of a group say to each other.

use bytes::Bytes;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse, TransferLeaderRequest,
    VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};
use sk_protocol::ids::{GroupId, LogMark};

use crate::census::Answer;
use crate::{Fitness, LogId, MemberId, SnapshotMeta, Types, Vote};

#[derive(Serialize, Deserialize)]
pub struct Call {
    /// The caller's. Only the census, its witnesses and the operator do without.
    pub group: Option<GroupId>,
    pub request: Request,
}

#[derive(Serialize, Deserialize)]
pub enum Request {
    Census,
    /// The operator's override: stop waiting for this member's answer.
    ProceedWithout(MemberId),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    Append(AppendEntriesRequest<Types>),
    Snapshot(SnapshotPart),
    /// Whether this leader's history has the entry in [`Response::Committed`].
    Lineage {
        leader: Vote,
        is_shared: bool,
    },
    Fitness,
    TakeOver(TransferLeaderRequest<Types>),
    /// A storage node asks a manager how far the storage log has come.
    Testify,
    /// The operator tells a manager that, as the rack goes down.
    KeepPosition(LogMark),
    /// The operator's override: go on from the logs that are left, whatever the managers have seen.
    AcceptLoss,
}

#[derive(Serialize, Deserialize)]
pub struct SnapshotPart {
    pub vote: Vote,
    pub meta: SnapshotMeta,
    pub offset: u64,
    pub bytes: Bytes,
    pub is_last: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Response {
    Census(Answer),
    Vote(VoteResponse<Types>),
    Append(Appended),
    Snapshot(SnapshotResponse<Types>),
    Fitness(Fitness),
    Testimony(Testimony),
    /// The follower has committed this entry in an earlier era, and takes no more until it hears of its lineage.
    Committed(LogId),
    Done,
    /// To the asker, this is the same as silence.
    Abstained,
}

/// What a manager knows of the storage nodes' log.
#[derive(Serialize, Deserialize)]
pub struct Testimony {
    pub position: Option<LogMark>,
}

/// An [`AppendResult`] on the wire.
#[derive(Serialize, Deserialize)]
pub enum Appended {
    UpTo(Option<LogId>),
    Conflict { log_id: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(last) => Self::UpTo(last),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) }
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<Appended> for AppendResult<Types> {
    fn from(appended: Appended) -> Self {
        match appended {
            Appended::UpTo(last) => Ok(last),
            Appended::Conflict { log_id, hint } => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}
