//! One replica: it takes the census, then starts Raft, and guards Raft's door meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::impls::leader_id_adv::LeaderId;
use openraft::raft::VoteRequest;
use openraft::storage::RaftLogStorage;
use openraft::{BasicNode, Config, EntryPayload, Membership, Raft, ReadPolicy, SnapshotPolicy};
use parking_lot::Mutex;
use sk_protocol::ids::{NodeName, Role};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::census::{Answer, Census, Verdict};
use crate::disk::Disk;
use crate::log::Log;
use crate::machine::{Driver, Machine, StateMachine};
use crate::messages::{Request, Response, SnapshotPart};
use crate::network::{Connection, Connector, Network};
use crate::status::GroupStatus;
use crate::{Addresses, Entry, LogId, MemberId, Snapshot, SnapshotMeta, Succession, Types, Vote};

pub const FOUNDERS: usize = 3;
const CENSUS_TIMEOUT: Duration = Duration::from_millis(1000);
const CENSUS_PAUSE: Duration = Duration::from_millis(50);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(200);

/// A follower stands once the leader's lease (the longest timeout) and its own timeout have passed: 0.9 to 1.1 s.
fn config() -> Config {
    Config {
        heartbeat_interval: 100,
        election_timeout_min: 300,
        election_timeout_max: 550,
        enable_elect: false,
        enable_pre_vote: Some(true),
        enable_leader_restore: Some(false),
        // The census makes this safe.
        allow_log_reversion: Some(true),
        // Snapshots are taken by size instead.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: if cfg!(test) { 20 } else { 1000 },
        max_payload_entries: 2048,
        install_snapshot_timeout: 600_000,
        backoff: Some("50ms".into()),
        ..Config::default()
    }
}

pub struct Replica<S: StateMachine> {
    pub me: MemberId,
    pub role: Role,
    pub machine: Arc<Machine<S>>,
    pub status: watch::Sender<GroupStatus>,
    /// Absent until the census is complete.
    pub raft: OnceLock<Raft<Types, Driver<S>>>,
    pub log: Log,
    /// The newest log in the census, until this replica's own has reached it.
    pub owed_log: Mutex<Option<LogId>>,
    pub succession: Mutex<Succession>,
    pub started: Instant,
    pub connector: OnceLock<Connector>,
    /// The last that it was told of: the old leader's vote, and the successor.
    pub last_handover: Mutex<Option<(Vote, MemberId)>>,
    excused: Mutex<BTreeSet<MemberId>>,
    incoming_snapshot: Mutex<Option<(Vote, SnapshotMeta, Vec<u8>)>>,
}

impl<S: StateMachine> Replica<S> {
    pub fn open(name: NodeName, disk: Arc<dyn Disk>, state: S) -> io::Result<Self> {
        let machine = Machine::open(disk.clone(), state)?;
        let log = Log::open(disk, machine.applied.read().last)?;
        Ok(Self {
            me: name.index.into(),
            role: name.role,
            machine: Arc::new(machine),
            status: watch::Sender::default(),
            raft: OnceLock::new(),
            log,
            owed_log: Mutex::default(),
            succession: Mutex::default(),
            started: Instant::now(),
            connector: OnceLock::new(),
            last_handover: Mutex::default(),
            excused: Mutex::default(),
            incoming_snapshot: Mutex::default(),
        })
    }

    pub fn name_of(&self, member: MemberId) -> NodeName {
        NodeName::new(self.role, member as u16)
    }

    /// Returns only if the replica can go on no longer, as when its disk fails.
    pub async fn run(&self, network: Arc<dyn Network>, candidates: Addresses) -> anyhow::Result<()> {
        let mut log = self.log.clone();
        let founders: Addresses = candidates.clone().into_iter().take(FOUNDERS).collect();
        let newest_log = match self.take_census(&*network, candidates).await {
            Verdict::Join { vote, newest_log } => {
                if let Some(vote) = vote {
                    log.save_vote(&vote).await?;
                }
                newest_log
            }
            _ if founders.contains_key(&self.me) => {
                log.append_durably(founding_entry(founders)?).await?;
                None
            }
            _ => None,
        };
        *self.owed_log.lock() = newest_log;
        let config = Arc::new(config().validate()?);
        let connector = self.connector.get_or_init(|| Connector::new(network));
        let raft = Raft::new(self.me, config, connector.clone(), log, Driver(self.machine.clone())).await?;
        let raft = self.raft.get_or_init(|| raft);
        tokio::try_join!(
            self.follow(raft, newest_log),
            self.finish_changes_of_members(raft),
            self.yield_to_fitter(raft, connector),
            self.look_after_links(raft, connector)
        )
        .map(drop)
    }

    async fn take_census(&self, network: &dyn Network, candidates: Addresses) -> Verdict {
        let mut census = Census::new(candidates, self.me, self.answer(false));
        let mut asked = BTreeSet::from([self.me]);
        let mut calls = FuturesUnordered::new();
        let ask = |member, connection: Box<dyn Connection>, pause| async move {
            sleep(pause).await;
            let response = connection.call(Request::Census, CENSUS_TIMEOUT).await;
            (member, connection, response)
        };
        loop {
            let verdict = census.verdict(&self.excused.lock());
            let Verdict::WaitFor(missing) = verdict else { return verdict };
            self.report_missing(&missing);
            for (&member, address) in census.candidates().iter().filter(|(member, _)| asked.insert(**member))
            {
                calls.push(ask(member, network.connect(member, address), Duration::ZERO));
            }
            let (member, connection, response) = calls.next().await.expect("a missing member is being asked");
            if let Some(Response::Census(answer)) = response {
                census.record(member, answer);
            }
            calls.push(ask(member, connection, CENSUS_PAUSE));
        }
    }

    fn answer(&self, confirmed_leader: bool) -> Answer {
        let (applied, applied_members) = {
            let applied = self.machine.applied.read();
            (applied.last, applied.membership.clone())
        };
        let logged_members =
            self.log.last_membership().filter(|logged| logged.log_id() > applied_members.log_id());
        let members = logged_members.unwrap_or(applied_members);
        let address = |voter| Some((voter, members.get_node(&voter)?.addr.clone()));
        let voters = members.voter_ids().filter_map(address).collect();
        // The log is read before the vote, so that the vote is at least as new.
        let last_log = self.log.last().max(applied);
        Answer { vote: self.log.vote(), last_log, voters, confirmed_leader }
    }

    pub async fn handle(&self, request: Request) -> Response {
        let response = match (request, self.raft.get()) {
            (Request::Census, None) => Some(Response::Census(self.answer(false))),
            (Request::Census, Some(raft)) => {
                let confirmation =
                    timeout(CONFIRMATION_TIMEOUT, raft.ensure_linearizable(ReadPolicy::ReadIndex));
                Some(Response::Census(self.answer(matches!(confirmation.await, Ok(Ok(_))))))
            }
            (Request::ProceedWithout(member), None) => {
                tracing::warn!("the operator says to proceed without {}", self.name_of(member));
                self.excused.lock().insert(member);
                Some(Response::Done)
            }
            (Request::PreVote(request), Some(raft)) if self.may_vote_for(&request) => {
                raft.pre_vote(request).await.ok().map(Response::Vote)
            }
            (Request::Vote(request), Some(raft)) if self.may_vote_for(&request) => {
                raft.vote(request).await.ok().map(Response::Vote)
            }
            (Request::Append(request), Some(raft)) => {
                raft.append_entries(request).await.ok().map(|result| Response::Append(result.into()))
            }
            (Request::Snapshot(part), Some(raft)) => self.receive_snapshot(raft, part).await,
            (Request::Fitness, Some(_)) if self.status.borrow().caught_up => {
                Some(Response::Fitness(self.succession.lock().fitness(self.started.elapsed())))
            }
            // Like an election, this must wait until the replica has all that it may have forgotten.
            (Request::TakeOver(request), Some(raft)) if self.owed_log.lock().is_none() => {
                self.take_over(raft, request).await;
                Some(Response::Done)
            }
            _ => None,
        };
        response.unwrap_or(Response::Abstained)
    }

    fn may_vote_for(&self, request: &VoteRequest<Types>) -> bool {
        request.last_log_id >= *self.owed_log.lock()
    }

    async fn receive_snapshot(&self, raft: &Raft<Types, Driver<S>>, part: SnapshotPart) -> Option<Response> {
        let (vote, meta, bytes) = {
            let mut incoming = self.incoming_snapshot.lock();
            if part.offset == 0 {
                *incoming = Some((part.vote, part.meta.clone(), Vec::new()));
            }
            let (vote, meta, bytes) = incoming.as_mut()?;
            if (&*vote, &*meta, bytes.len() as u64) != (&part.vote, &part.meta, part.offset) {
                return None;
            }
            bytes.extend_from_slice(&part.bytes);
            if !part.is_last {
                return Some(Response::Done);
            }
            incoming.take()?
        };
        let snapshot = Snapshot { meta, snapshot: bytes.into() };
        raft.install_full_snapshot(vote, snapshot).await.ok().map(Response::Snapshot)
    }
}

/// Every founder writes the same first entry, so it does not matter which of them get to do so.
fn founding_entry(founders: Addresses) -> anyhow::Result<Entry> {
    let voters = founders.keys().copied().collect();
    let nodes: BTreeMap<_, _> =
        founders.into_iter().map(|(member, address)| (member, BasicNode::new(address))).collect();
    let payload = EntryPayload::Membership(Membership::new(vec![voters], nodes)?);
    Ok(Entry { log_id: LogId::new(LeaderId { term: 0, node_id: 0 }, 0), payload })
}
