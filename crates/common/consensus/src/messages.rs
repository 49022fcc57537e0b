//! What the replicas of a group say to each other.

use bytes::Bytes;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};
use sk_protocol::ids::{GroupId, LogMark};

use crate::census::Answer;
use crate::stable::live;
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
    PreVote(#[serde(with = "live")] VoteRequest<Types>),
    Vote(#[serde(with = "live")] VoteRequest<Types>),
    Append(#[serde(with = "live")] AppendEntriesRequest<Types>),
    Snapshot(SnapshotPart),
    /// Whether this leader's history has the entry in [`Response::Committed`].
    Lineage {
        #[serde(with = "live")]
        leader: Vote,
        is_shared: bool,
    },
    Fitness,
    TakeOver(#[serde(with = "live")] TransferLeaderRequest<Types>),
    /// A storage node asks a manager how far the storage log has come.
    Testify,
    /// The operator tells a manager that, as the rack goes down.
    KeepPosition(LogMark),
    /// The operator's override: go on from the logs that are left, whatever the managers have seen.
    AcceptLoss,
}

#[derive(Serialize, Deserialize)]
pub struct SnapshotPart {
    #[serde(with = "live")]
    pub vote: Vote,
    #[serde(with = "live")]
    pub meta: SnapshotMeta,
    pub offset: u64,
    pub bytes: Bytes,
    pub is_last: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Response {
    Census(Answer),
    Vote(#[serde(with = "live")] VoteResponse<Types>),
    Append(#[serde(with = "live")] AppendResult<Types>),
    Snapshot(#[serde(with = "live")] SnapshotResponse<Types>),
    Fitness(Fitness),
    Testimony(Testimony),
    /// The follower has committed this entry in an earlier era, and takes no more until it hears of its lineage.
    Committed(#[serde(with = "live")] LogId),
    Done,
    /// To the asker, this is the same as silence.
    Abstained,
}

/// What a manager knows of the storage nodes' log.
#[derive(Serialize, Deserialize)]
pub struct Testimony {
    pub position: Option<LogMark>,
}
