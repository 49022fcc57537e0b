//! Turns openraft's values into their stable forms, and back. A field does so with `#[serde(with = "live")]`.

use openraft::impls::leader_id_adv::LeaderId;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse, TransferLeaderRequest,
    VoteRequest, VoteResponse,
};
use openraft::{BasicNode, EntryPayload};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Entry, LogId, MemberId, SnapshotMeta, StoredMembership, Types, Vote, stable};

type Membership = openraft::Membership<MemberId, BasicNode>;

pub trait Live {
    type Stable: Serialize + DeserializeOwned;

    fn to_stable(&self) -> Self::Stable;
    fn from_stable(stable: Self::Stable) -> Self;
}

pub fn serialize<T: Live, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
    value.to_stable().serialize(serializer)
}

pub fn deserialize<'de, T: Live, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    T::Stable::deserialize(deserializer).map(T::from_stable)
}

impl<T: Live> Live for Option<T> {
    type Stable = Option<T::Stable>;

    fn to_stable(&self) -> Self::Stable {
        self.as_ref().map(T::to_stable)
    }

    fn from_stable(stable: Self::Stable) -> Self {
        stable.map(T::from_stable)
    }
}

impl<T: Live> Live for Vec<T> {
    type Stable = Vec<T::Stable>;

    fn to_stable(&self) -> Self::Stable {
        self.iter().map(T::to_stable).collect()
    }

    fn from_stable(stable: Self::Stable) -> Self {
        stable.into_iter().map(T::from_stable).collect()
    }
}

impl Live for Vote {
    type Stable = stable::Vote;

    fn to_stable(&self) -> Self::Stable {
        let LeaderId { term, node_id: leader } = self.leader_id;
        stable::Vote { term, leader, is_committed: self.committed }
    }

    fn from_stable(stable::Vote { term, leader, is_committed }: Self::Stable) -> Self {
        Self { leader_id: LeaderId { term, node_id: leader }, committed: is_committed }
    }
}

impl Live for LogId {
    type Stable = stable::LogId;

    fn to_stable(&self) -> Self::Stable {
        stable::LogId { term: self.leader_id.term, leader: self.leader_id.node_id, index: self.index }
    }

    fn from_stable(stable::LogId { term, leader, index }: Self::Stable) -> Self {
        Self::new(LeaderId { term, node_id: leader }, index)
    }
}

impl Live for Membership {
    type Stable = stable::Members;

    fn to_stable(&self) -> Self::Stable {
        let with_address = |member| Some((member, self.get_node(&member)?.addr.clone()));
        let sets = self.get_joint_config().iter();
        stable::Members {
            voters: sets.map(|set| set.iter().copied().filter_map(with_address).collect()).collect(),
            learners: self.non_write_voter_ids().filter_map(with_address).collect(),
        }
    }

    fn from_stable(stable::Members { voters, learners }: Self::Stable) -> Self {
        let sets = voters.iter().map(|set| set.keys().copied().collect()).collect();
        let nodes = voters.into_iter().flatten().chain(learners);
        let nodes: std::collections::BTreeMap<_, _> =
            nodes.map(|(member, address)| (member, BasicNode::new(address))).collect();
        Self::new(sets, nodes).expect("every voter came with an address")
    }
}

impl Live for Entry {
    type Stable = stable::Entry;

    fn to_stable(&self) -> Self::Stable {
        let payload = match &self.payload {
            EntryPayload::Blank => stable::Payload::Blank,
            EntryPayload::Normal(command) => stable::Payload::Command(command.clone()),
            EntryPayload::Membership(members) => stable::Payload::Members(members.to_stable()),
        };
        stable::Entry { id: self.log_id.to_stable(), payload }
    }

    fn from_stable(stable::Entry { id, payload }: Self::Stable) -> Self {
        let payload = match payload {
            stable::Payload::Blank => EntryPayload::Blank,
            stable::Payload::Command(command) => EntryPayload::Normal(command),
            stable::Payload::Members(members) => EntryPayload::Membership(Live::from_stable(members)),
        };
        Self { log_id: Live::from_stable(id), payload }
    }
}

impl Live for SnapshotMeta {
    type Stable = stable::SnapshotMeta;

    fn to_stable(&self) -> Self::Stable {
        stable::SnapshotMeta {
            last: self.last_log_id.to_stable(),
            members_since: self.last_membership.log_id().to_stable(),
            members: self.last_membership.membership().to_stable(),
        }
    }

    fn from_stable(stable::SnapshotMeta { last, members_since, members }: Self::Stable) -> Self {
        let last_membership =
            StoredMembership::new(Live::from_stable(members_since), Live::from_stable(members));
        Self { last_log_id: Live::from_stable(last), last_membership }
    }
}

impl Live for VoteRequest<Types> {
    type Stable = stable::VoteRequest;

    fn to_stable(&self) -> Self::Stable {
        stable::VoteRequest {
            vote: self.vote.to_stable(),
            last: self.last_log_id.to_stable(),
            handed_over_by: self.leadership_transfer_from.to_stable(),
        }
    }

    fn from_stable(stable::VoteRequest { vote, last, handed_over_by }: Self::Stable) -> Self {
        Self {
            vote: Live::from_stable(vote),
            last_log_id: Live::from_stable(last),
            leadership_transfer_from: Live::from_stable(handed_over_by),
        }
    }
}

impl Live for VoteResponse<Types> {
    type Stable = stable::VoteResponse;

    fn to_stable(&self) -> Self::Stable {
        let (vote, last) = (self.vote.to_stable(), self.last_log_id.to_stable());
        stable::VoteResponse { vote, is_granted: self.vote_granted, last }
    }

    fn from_stable(stable::VoteResponse { vote, is_granted, last }: Self::Stable) -> Self {
        Self { vote: Live::from_stable(vote), vote_granted: is_granted, last_log_id: Live::from_stable(last) }
    }
}

impl Live for AppendEntriesRequest<Types> {
    type Stable = stable::AppendRequest;

    fn to_stable(&self) -> Self::Stable {
        stable::AppendRequest {
            vote: self.vote.to_stable(),
            previous: self.prev_log_id.to_stable(),
            entries: self.entries.to_stable(),
            committed: self.leader_commit.to_stable(),
        }
    }

    fn from_stable(stable::AppendRequest { vote, previous, entries, committed }: Self::Stable) -> Self {
        Self {
            vote: Live::from_stable(vote),
            prev_log_id: Live::from_stable(previous),
            entries: Live::from_stable(entries),
            leader_commit: Live::from_stable(committed),
        }
    }
}

impl Live for AppendResult<Types> {
    type Stable = stable::AppendResponse;

    fn to_stable(&self) -> Self::Stable {
        match self {
            Ok(last) => stable::AppendResponse::UpTo(last.to_stable()),
            Err(AppendError::Conflict { log_id, hint }) => stable::AppendResponse::Conflict {
                at: log_id.to_stable(),
                hint: hint.as_ref().map(|hint| hint.log_ids.to_stable()),
            },
            Err(AppendError::HigherVote(vote)) => stable::AppendResponse::HigherVote(vote.to_stable()),
        }
    }

    fn from_stable(stable: Self::Stable) -> Self {
        match stable {
            stable::AppendResponse::UpTo(last) => Ok(Live::from_stable(last)),
            stable::AppendResponse::Conflict { at, hint } => Err(AppendError::Conflict {
                log_id: Live::from_stable(at),
                hint: hint.map(|hint| ConflictHint::new(Vec::from_stable(hint))),
            }),
            stable::AppendResponse::HigherVote(vote) => Err(AppendError::HigherVote(Live::from_stable(vote))),
        }
    }
}

impl Live for SnapshotResponse<Types> {
    type Stable = stable::Vote;

    fn to_stable(&self) -> Self::Stable {
        self.vote.to_stable()
    }

    fn from_stable(vote: Self::Stable) -> Self {
        Self::new(Live::from_stable(vote))
    }
}

impl Live for TransferLeaderRequest<Types> {
    type Stable = stable::Handover;

    fn to_stable(&self) -> Self::Stable {
        let last = self.last_log_id().map(Live::to_stable);
        stable::Handover { leader: self.from_leader().to_stable(), successor: *self.to_node_id(), last }
    }

    fn from_stable(stable::Handover { leader, successor, last }: Self::Stable) -> Self {
        Self::new(Live::from_stable(leader), successor, Live::from_stable(last))
    }
}
