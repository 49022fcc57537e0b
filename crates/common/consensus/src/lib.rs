//! A replicated state machine on openraft, for replicas whose disks may come back old or empty.
//!
//! Raft assumes that a replica remembers its votes and its log. Ours cannot know whether it does, so after every
//! start it asks the other members what it may have forgotten ([`census`]) before it joins in.

mod census;
mod disk;
mod era;
mod follow;
mod group;
mod handover;
mod history;
mod identity;
mod lineage;
mod log;
mod log_file;
mod machine;
mod messages;
mod network;
mod operator;
mod own_links;
mod replica;
mod sockets;
mod status;
mod succession;
#[cfg(test)]
mod tests;
mod witnesses;

pub use group::{Group, GroupError};
pub use machine::StateMachine;
pub use operator::{accept_loss, keep_storage_position, proceed_without};
pub use status::GroupStatus;
pub use succession::{Fitness, Succession};

/// An encoded command or reply. Raft needs no more, so it is compiled once for all state machines.
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Encoded(bytes::Bytes);

impl Encoded {
    fn of(value: &impl serde::Serialize) -> Self {
        Self(postcard::to_stdvec(value).expect("commands and replies are plain data").into())
    }

    fn decode<T: serde::de::DeserializeOwned>(&self) -> T {
        postcard::from_bytes(&self.0).expect("checksummed, and encoded by the same version")
    }
}

impl std::fmt::Display for Encoded {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} bytes", self.0.len())
    }
}

openraft::declare_raft_types!(pub Types: D = Encoded, R = Encoded);

/// A member's index within its role. All members of a group have the same role.
type MemberId = u64;
type Addresses = std::collections::BTreeMap<MemberId, String>;
type Entry = openraft::type_config::alias::EntryOf<Types>;
type LogId = openraft::type_config::alias::LogIdOf<Types>;
type Vote = openraft::type_config::alias::VoteOf<Types>;
type SnapshotMeta = openraft::type_config::alias::SnapshotMetaOf<Types>;
type Snapshot = openraft::type_config::alias::SnapshotOf<Types, bytes::Bytes>;
type StoredMembership = openraft::type_config::alias::StoredMembershipOf<Types>;
