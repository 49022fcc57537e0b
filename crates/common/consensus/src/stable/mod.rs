//! The forms in which a replica stores and sends Raft's values.
//!
//! They are types of our own, so that a new openraft cannot change what is on a disk or on the wire. Each may gain fields
//! and variants as [`sk_protocol::codec`] allows, and must change in no other way.

pub(crate) mod live;

use std::collections::{BTreeMap, VecDeque};
use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sk_protocol::codec;
use sk_protocol::ids::{GroupId, LogMark};

/// A record of the log file.
#[derive(Serialize, Deserialize)]
pub enum Record {
    Vote(Vote),
    Entry(Entry),
    TruncateAfter(Option<LogId>),
    Purge(LogId),
    /// Always the first, so that no damage leaves entries without it.
    Group(GroupId),
    /// The key of the rack's credentials, when this log was last found to be the rack's.
    Authority(Bytes),
}

#[derive(Serialize, Deserialize)]
pub struct Vote {
    pub term: u64,
    pub leader: u64,
    pub is_committed: bool,
}

#[derive(Serialize, Deserialize)]
pub struct LogId {
    pub term: u64,
    pub leader: u64,
    pub index: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub id: LogId,
    pub payload: Payload,
}

#[derive(Serialize, Deserialize)]
pub enum Payload {
    /// Every leader's first entry.
    Blank,
    Command(Encoded),
    Members(Members),
}

/// A command. Raft needs no more than its bytes, so it is compiled once for all state machines.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Encoded {
    /// `nonce` names the process that proposed it.
    Command { nonce: u64, command: Bytes },
    /// A command for the state machine's [predecessor](crate::Predecessor).
    OldCommand { nonce: u64, command: Bytes },
    /// A blank entry among those. It changes nothing, whereas a true one ends the predecessor's part of the log.
    OldBlank,
}

/// Addresses, by each member's index within its role.
#[derive(Serialize, Deserialize)]
pub struct Members {
    /// There are two sets while the voters change.
    pub voters: Vec<BTreeMap<u64, String>>,
    pub learners: BTreeMap<u64, String>,
}

/// The only record of the snapshot file.
#[derive(Serialize, Deserialize)]
pub struct Snapshot {
    pub group: Option<GroupId>,
    pub meta: SnapshotMeta,
    /// The state machine's snapshot, and then a [`Trailer`]. This is what a leader sends to a follower.
    pub data: Bytes,
}

#[derive(Serialize, Deserialize)]
pub struct SnapshotMeta {
    pub last: Option<LogId>,
    /// The entry that named the members.
    pub members_since: Option<LogId>,
    pub members: Members,
}

/// What a snapshot holds besides the state. It comes last, so that a large state need not be copied.
#[derive(Serialize, Deserialize)]
pub struct Trailer {
    /// Each leader's last command, oldest first.
    pub ends: VecDeque<LogMark>,
    /// Up to this index the leaders have been forgotten.
    pub forgotten: u64,
    /// The state is that of the state machine's [predecessor](crate::Predecessor).
    pub is_old: bool,
}

impl Trailer {
    pub fn append_to(&self, mut state: Vec<u8>) -> Bytes {
        let length = state.len() as u64;
        state.extend(codec::encode(self));
        state.extend(length.to_le_bytes());
        state.into()
    }

    /// The inverse of [`Self::append_to`].
    pub(crate) fn split_off(data: &[u8]) -> io::Result<(&[u8], Self)> {
        let parts = (data.split_last_chunk())
            .and_then(|(rest, length)| rest.split_at_checked(u64::from_le_bytes(*length) as usize));
        let (state, trailer) = parts.ok_or_else(|| io::Error::other("it has no trailer"))?;
        Ok((state, codec::decode_stored(trailer).map_err(io::Error::other)?))
    }
}

#[derive(Serialize, Deserialize)]
pub struct VoteRequest {
    pub vote: Vote,
    pub last: Option<LogId>,
    /// The leader that has asked the candidate to stand.
    pub handed_over_by: Option<Vote>,
}

#[derive(Serialize, Deserialize)]
pub struct VoteResponse {
    pub vote: Vote,
    pub is_granted: bool,
    pub last: Option<LogId>,
}

#[derive(Serialize, Deserialize)]
pub struct AppendRequest {
    pub vote: Vote,
    pub previous: Option<LogId>,
    pub entries: Vec<Entry>,
    pub committed: Option<LogId>,
}

#[derive(Serialize, Deserialize)]
pub enum AppendResponse {
    UpTo(Option<LogId>),
    Conflict { at: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
}

#[derive(Serialize, Deserialize)]
pub struct Handover {
    pub leader: Vote,
    pub successor: u64,
    pub last: Option<LogId>,
}
