//! A replicated state machine on openraft, for replicas whose disks may come back old or empty.
//!
//! Raft assumes that a replica remembers its votes and its log. Ours cannot know whether it does, so after every
//! start it asks the other members what it may have forgotten ([`census`]) before it joins in.

mod census;
mod commit_notices;
mod disk;
mod draft;
mod era;
mod error;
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
mod outgrown;
mod own_links;
mod pauses;
mod replica;
mod sockets;
pub mod stable;
mod status;
mod succession;
#[cfg(test)]
mod tests;
mod witnesses;

pub use census::FOUNDERS;
pub use disk::{Disk, Folder};
pub use error::GroupError;
pub use group::Group;
pub use identity::rack_of;
pub use log_file::{FORMAT as FILE_FORMAT, file_of, intact_records};
pub use machine::{FromSnapshot, Predecessor, StateMachine};
pub use operator::{accept_loss, keep_storage_position, proceed_without};
pub use status::GroupStatus;
pub use succession::{Fitness, Succession};

use crate::stable::Encoded;

impl Encoded {
    fn of(nonce: u64, command: &impl serde::Serialize) -> Self {
        Self::Command { nonce, command: sk_protocol::codec::encode(command).into() }
    }

    fn len(&self) -> usize {
        match self {
            Self::Command { command, .. } | Self::OldCommand { command, .. } => command.len(),
            Self::OldBlank => 0,
        }
    }
}

impl std::fmt::Display for Encoded {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} bytes", self.len())
    }
}

/// A state machine's reply, which never leaves the process that proposed the command.
type AnyReply = Box<dyn std::any::Any + Send + Sync>;

openraft::declare_raft_types!(pub Types: D = Encoded, R = AnyReply);

/// A member's index within its role. All members of a group have the same role.
type MemberId = u64;
type Addresses = std::collections::BTreeMap<MemberId, String>;
type Entry = openraft::type_config::alias::EntryOf<Types>;
type LogId = openraft::type_config::alias::LogIdOf<Types>;
type Vote = openraft::type_config::alias::VoteOf<Types>;
type SnapshotMeta = openraft::type_config::alias::SnapshotMetaOf<Types>;
type Snapshot = openraft::type_config::alias::SnapshotOf<Types, bytes::Bytes>;
type StoredMembership = openraft::type_config::alias::StoredMembershipOf<Types>;
