//! What the replicas of a group say to each other.

use bytes::Bytes;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse, TransferLeaderRequest,
    VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};
use sk_protocol::ids::GroupId;

use crate::census::Answer;
use crate::{Fitness, LogId, MemberId, SnapshotMeta, Types, Vote};

#[derive(Serialize, Deserialize)]
pub struct Call {
    /// The caller's. Only the census, the other role and the operator do without.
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
    /// From a node of the other role.
    Testify,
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

/// What a node of the other role says.
#[derive(Serialize, Deserialize)]
pub struct Testimony {
    /// Its own group, once its census has confirmed that.
    pub group: Option<GroupId>,
    /// The asker's role had this group when the node last learnt of it.
    pub partner: Option<GroupId>,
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
