//! A replica's log and snapshot files, whose records were openraft 0.10's own types.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use serde::Deserialize;
use sk_consensus::stable::{self, Encoded, Payload, Trailer};
use sk_consensus::{FILE_FORMAT, file_of, intact_records};
use sk_protocol::ids::{self, GroupId};

use crate::decode;
use crate::protocol::ids::LogMark;

pub const LOG: &str = "log";
pub const SNAPSHOT: &str = "snapshot";
const OLD_FILE_FORMAT: u8 = 3;

/// Converts what a state machine has put in the files.
pub trait Machine {
    /// Whether commands and snapshots stay as they are, for a [predecessor](sk_consensus::Predecessor).
    fn stays_old(&self) -> bool;
    fn command(&self, old: &[u8]) -> Result<Vec<u8>>;
    fn state(&self, old: &[u8]) -> Result<Vec<u8>>;
}

#[derive(Deserialize)]
enum Record<'a> {
    Vote { term: u64, leader: u64, is_committed: bool },
    Entry(LogId, #[serde(borrow)] OldPayload<'a>),
    TruncateAfter(Option<LogId>),
    Purge(LogId),
    Group(u64),
    Authority(Bytes),
}

#[derive(Deserialize)]
struct LogId {
    term: u64,
    leader: u64,
    index: u64,
}

#[derive(Deserialize)]
enum OldPayload<'a> {
    Blank,
    /// The proposer's nonce, and then the command.
    Normal(&'a [u8]),
    Membership(Members),
}

#[derive(Deserialize)]
struct Members {
    voters: Vec<BTreeSet<u64>>,
    addresses: BTreeMap<u64, String>,
}

#[derive(Deserialize)]
struct Snapshot<'a> {
    group: Option<u64>,
    last: Option<LogId>,
    members_since: Option<LogId>,
    members: Members,
    _unused_id: &'a str,
    /// The state, its [`History`], and the length of the state.
    data: &'a [u8],
}

#[derive(Deserialize)]
struct History {
    ends: VecDeque<LogMark>,
    forgotten: u64,
}

/// The files to write, in order. There are none if this one has been converted already.
pub fn convert(name: &str, old: &[u8], machine: &dyn Machine) -> Result<Vec<(String, Vec<u8>)>> {
    let (bodies, rest) = intact_records(old);
    let bodies = match bodies.split_first() {
        // Without a header it counts as damaged in every format.
        None | Some(([FILE_FORMAT], _)) => return Ok(Vec::new()),
        Some(([OLD_FILE_FORMAT], bodies)) => bodies.iter().zip(1..),
        Some((header, _)) => bail!("its header, {header:?}, is not that of format {}", crate::FORMAT),
    };
    let place = |number: usize| format!("record {number} cannot be decoded");
    let new = if name == SNAPSHOT {
        let records = bodies.map(|(body, number)| snapshot(body, machine).with_context(|| place(number)));
        file_of(records.collect::<Result<Vec<_>>>()?)
    } else {
        let records = bodies.map(|(body, number)| record(body, machine).with_context(|| place(number)));
        file_of(records.collect::<Result<Vec<_>>>()?)
    };
    // A start in either format drops a torn or damaged end, and keeps it as evidence.
    let damaged = rest.iter().any(|&byte| byte != 0).then(|| (format!("{name}.damaged"), rest.to_vec()));
    Ok(damaged.into_iter().chain([(name.into(), new)]).collect())
}

fn record(body: &[u8], machine: &dyn Machine) -> Result<stable::Record> {
    Ok(match decode(body)? {
        Record::Vote { term, leader, is_committed } => {
            stable::Record::Vote(stable::Vote { term, leader, is_committed })
        }
        Record::Entry(id, old) => {
            stable::Record::Entry(stable::Entry { id: id.into(), payload: payload(old, machine)? })
        }
        Record::TruncateAfter(last) => stable::Record::TruncateAfter(last.map(Into::into)),
        Record::Purge(last) => stable::Record::Purge(last.into()),
        Record::Group(group) => stable::Record::Group(GroupId(group)),
        Record::Authority(key) => stable::Record::Authority(key),
    })
}

fn payload(old: OldPayload, machine: &dyn Machine) -> Result<Payload> {
    Ok(match old {
        OldPayload::Blank if machine.stays_old() => Payload::Command(Encoded::OldBlank),
        OldPayload::Blank => Payload::Blank,
        OldPayload::Membership(members) => Payload::Members(members.try_into()?),
        OldPayload::Normal(bytes) => {
            let (nonce, command) = postcard::take_from_bytes(bytes)?;
            let command = machine.command(command)?.into();
            Payload::Command(match machine.stays_old() {
                true => Encoded::OldCommand { nonce, command },
                false => Encoded::Command { nonce, command },
            })
        }
    })
}

fn snapshot(body: &[u8], machine: &dyn Machine) -> Result<stable::Snapshot> {
    let Snapshot { group, last, members_since, members, data, .. } = decode(body)?;
    let (state, history) = (data.split_last_chunk())
        .and_then(|(rest, length)| rest.split_at_checked(u64::from_le_bytes(*length) as usize))
        .context("it has no trailer")?;
    let History { ends, forgotten } = decode(history)?;
    let mark =
        |LogMark { group, term, nonce, index }| ids::LogMark { group: GroupId(group), term, nonce, index };
    let trailer =
        Trailer { ends: ends.into_iter().map(mark).collect(), forgotten, is_old: machine.stays_old() };
    let (last, members_since) = (last.map(Into::into), members_since.map(Into::into));
    Ok(stable::Snapshot {
        group: group.map(GroupId),
        meta: stable::SnapshotMeta { last, members_since, members: members.try_into()? },
        data: trailer.append_to(machine.state(state)?),
    })
}

impl From<LogId> for stable::LogId {
    fn from(LogId { term, leader, index }: LogId) -> Self {
        Self { term, leader, index }
    }
}

impl TryFrom<Members> for stable::Members {
    type Error = anyhow::Error;

    fn try_from(Members { voters, addresses }: Members) -> Result<Self> {
        let with_address = |&voter: &u64| Some((voter, addresses.get(&voter)?.clone()));
        let sets: Option<_> = voters.iter().map(|set| set.iter().map(with_address).collect()).collect();
        let mut learners = addresses;
        learners.retain(|member, _| !voters.iter().any(|set| set.contains(member)));
        Ok(Self { voters: sets.context("a voter has no address")?, learners })
    }
}
