//! One replica: it takes the census, then starts Raft, and guards Raft's door meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::impls::leader_id_adv::LeaderId;
use openraft::raft::VoteRequest;
use openraft::storage::RaftLogStorage;
use openraft::{BasicNode, Config, EntryPayload, Membership, Raft, ReadPolicy, SnapshotPolicy};
use parking_lot::Mutex;
use sk_protocol::ids::{GroupId, NodeName, Role};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use crate::census::{self, Answer, Census, FOUNDERS, Obstacle, Overrides, Verdict};
use crate::disk::{Disk, Unfailing};
use crate::draft::Draft;
use crate::identity::Identity;
use crate::log::Log;
use crate::machine::{Driver, Machine, StateMachine};
use crate::messages::{Call, Request, Response, SnapshotPart};
use crate::network::{Connection, Connector, Network};
use crate::pauses::Pauses;
use crate::status::GroupStatus;
use crate::witnesses::{self, Position};
use crate::{Addresses, Entry, LogId, MemberId, Snapshot, SnapshotMeta, Succession, Types, Vote, era};

pub const CENSUS_TIMEOUT: Duration = Duration::from_millis(1000);
/// Without a leader. It is time enough for several elections.
const CENSUS_AGAIN_AFTER: Duration = Duration::from_secs(5);
/// A replica with a foreign disk goes on answering for this long, since the others may be waiting for it.
const FAREWELL: Duration = Duration::from_secs(1);
/// Unless it is empty, the next start drops the log and the snapshot. A running Raft cannot.
pub const OBSOLETE_FILE: &str = "obsolete";
const SCRUB_PAUSE_MIN: Duration = Duration::from_millis(if cfg!(test) { 200 } else { 15_000 });
const SCRUBBED_BYTES_PER_SECOND: u64 = 1 << 20;
/// For this long after it has heard a leader, Raft has a replica vote for no other.
pub const LEADERS_LEASE: Duration = Duration::from_millis(550);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(200);

/// A follower stands once the leader's lease (the longest timeout) and its own timeout have passed: 0.9 to 1.1 s.
fn config() -> Config {
    Config {
        heartbeat_interval: 100,
        election_timeout_min: 300,
        election_timeout_max: LEADERS_LEASE.as_millis() as u64,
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
    /// Goes with each command that this process proposes.
    pub nonce: u64,
    pub machine: Arc<Machine<S>>,
    pub draft: Draft<S>,
    pub status: watch::Sender<GroupStatus>,
    /// Absent until the census is complete.
    pub raft: OnceLock<Raft<Types, Driver<S>>>,
    pub log: Log,
    /// The newest log in the census, until this replica's own has reached it.
    pub owed_log: Mutex<Option<LogId>>,
    pub succession: Mutex<Succession>,
    pub started: Instant,
    pub pauses: Mutex<Pauses>,
    pub connector: OnceLock<Connector>,
    /// The last that it was told of: the old leader's vote, and the successor.
    pub last_handover: Mutex<Option<(Vote, MemberId)>>,
    /// The nodes of this role that the managers know of.
    pub roster: Arc<Mutex<Option<Addresses>>>,
    /// The last leader whose history was found to go on from this replica's.
    pub vetted: Mutex<Option<Vote>>,
    pub is_obsolete: Notify,
    pub censuses: watch::Sender<u64>,
    /// What the census under way is waiting for, and the same in plain words.
    pub obstacle: Mutex<Option<(Obstacle, String)>>,
    pub storage_position: Arc<Position>,
    pub disk: Arc<Unfailing>,
    /// What the disk is given once the census has accepted it.
    identity: Identity,
    /// What the disk has now.
    stored_identity: Mutex<Identity>,
    /// The key that signed this node's credential.
    authority: Vec<u8>,
    overrides: Mutex<Overrides>,
    /// The members that answered the latest question of a census.
    answering: Mutex<BTreeSet<MemberId>>,
    incoming_snapshot: Mutex<Option<(Vote, SnapshotMeta, Vec<u8>)>>,
}

impl<S: StateMachine> Replica<S> {
    pub fn open(
        name: NodeName,
        identity: Identity,
        authority: Vec<u8>,
        disk: Arc<dyn Disk>,
        state: S,
    ) -> io::Result<Self> {
        let status = watch::Sender::default();
        // A write that finds no room is tried again with the next position, and must not stop the replica.
        let storage_position = Arc::new(Position::open(disk.clone())?);
        let disk = Arc::new(Unfailing::new(disk, status.clone()));
        if disk.read(OBSOLETE_FILE)?.is_some_and(|mark| !mark.is_empty()) {
            Log::drop_entries(&*disk)?;
            Machine::<S>::drop_snapshot(&*disk)?;
            disk.replace(OBSOLETE_FILE, &[])?;
        }
        let machine = Machine::open(disk.clone(), state)?;
        let log = Log::open(disk.clone(), machine.applied.read().last, Machine::<S>::check)?;
        if log.group().is_some_and(|group| *machine.group.get_or_init(|| group) != group) {
            return Err(io::Error::other(
                "its log and its snapshot are from different racks; empty the folder",
            ));
        }
        Ok(Self {
            me: name.index.into(),
            role: name.role,
            nonce: rand::random(),
            machine: Arc::new(machine),
            draft: Draft::none(),
            status,
            raft: OnceLock::new(),
            log,
            owed_log: Mutex::default(),
            succession: Mutex::default(),
            started: Instant::now(),
            pauses: Mutex::default(),
            connector: OnceLock::new(),
            last_handover: Mutex::default(),
            roster: Arc::default(),
            vetted: Mutex::default(),
            is_obsolete: Notify::new(),
            censuses: watch::Sender::new(0),
            obstacle: Mutex::default(),
            storage_position,
            stored_identity: Identity::read(&*disk)?.into(),
            identity,
            disk,
            authority,
            overrides: Mutex::default(),
            answering: Mutex::default(),
            incoming_snapshot: Mutex::default(),
        })
    }

    pub fn name_of(&self, member: MemberId) -> NodeName {
        NodeName::new(self.role, member as u16)
    }

    pub fn waits_for_its_disk(&self) -> bool {
        self.status.borrow().shortage.is_some()
    }

    /// Fails if the replica can go on no longer, as when its disk does. Returns if it must be opened anew.
    pub async fn run(&self, network: Arc<dyn Network>, configured: Addresses) -> anyhow::Result<()> {
        tokio::select! {
            outcome = self.take_part(network.clone(), configured) => outcome,
            () = self.await_reason_to_start_empty(&*network) => self.drop_outgrown_files().await,
        }
    }

    async fn take_part(&self, network: Arc<dyn Network>, configured: Addresses) -> anyhow::Result<()> {
        let mut log = self.log.clone();
        let founders: Addresses = configured.clone().into_iter().take(FOUNDERS).collect();
        let census = async { Ok(self.take_census(&*network, configured.clone()).await) };
        let ((verdict, copied_at), ()) = tokio::try_join!(census, log.flush())?;
        let is_voter = matches!(verdict, Verdict::Join { is_voter: true, .. });
        let (group, newest_log) = match verdict {
            Verdict::Join { group, vote, newest_log, .. } => {
                if log.group().is_none() {
                    log.begin(group, None).await?;
                }
                if let Some(vote) = vote {
                    log.save_vote(&vote).await?;
                }
                (group, Some(newest_log))
            }
            Verdict::Found => {
                let group = GroupId(rand::random());
                log.begin(group, Some(founding_entry(founders)?)).await?;
                (group, None)
            }
            Verdict::Foreign => {
                sleep(FAREWELL).await;
                anyhow::bail!("its disk is from another rack; give it its own disk back, or an empty folder");
            }
        };
        let (identity, disk) = (Identity { copied_at, ..self.identity.clone() }, self.disk.clone());
        let write = move || identity.write(&*disk).map(|()| identity);
        *self.stored_identity.lock() = tokio::task::spawn_blocking(write).await??;
        log.serve_under(&self.authority).await?;
        self.machine.group.get_or_init(|| group);
        *self.owed_log.lock() = newest_log;
        let config = Arc::new(config().validate()?);
        let connector = self.connector.get_or_init(|| Connector::new(network.clone(), group, log.clone()));
        let raft = Raft::new(self.me, config, connector.clone(), log, Driver(self.machine.clone())).await?;
        let raft = self.raft.get_or_init(|| raft);
        self.end_census();
        tokio::select! {
            failure = self.follow(raft, newest_log) => failure,
            failure = self.review_owed_log(raft, &*network, configured), if is_voter => failure,
            failure = self.keep_scrubbing() => failure,
            failure = self.finish_changes_of_members(raft) => failure,
            failure = self.yield_to_fitter(raft, connector) => failure,
            failure = self.look_after_links(raft, connector) => failure,
            () = self.is_obsolete.notified() => {
                tracing::warn!("this replica has changes that the group gave up in `recover`; it starts empty");
                let disk = self.disk.clone();
                Ok(tokio::task::spawn_blocking(move || disk.replace(OBSOLETE_FILE, b"yes")).await??)
            }
        }
    }

    /// The only member with the newest log may die or lose its disk before it is elected, and then nobody could be.
    /// A later census bounds what this replica has forgotten as well as the first did. Returns only if Raft has stopped.
    async fn review_owed_log(
        &self,
        raft: &Raft<Types, Driver<S>>,
        network: &dyn Network,
        configured: Addresses,
    ) -> anyhow::Result<()> {
        let mut status = self.status.subscribe();
        while self.owed_log.lock().is_some() {
            let census = async {
                sleep(CENSUS_AGAIN_AFTER).await;
                self.take_census(network, configured.clone()).await.0
            };
            let verdict = tokio::select! {
                verdict = census => Some(verdict),
                _ = status.wait_for(|status| status.leader.is_some()) => None,
            };
            self.end_census();
            match verdict {
                Some(Verdict::Join { is_voter: false, .. }) => break,
                Some(Verdict::Join { group, vote, newest_log, .. })
                    if self.machine.group.get() == Some(&group) =>
                {
                    let era_of = |vote: Option<Vote>| vote.map_or(0, |vote| era::of(vote.leader_id.term));
                    if let Some(vote) = vote.filter(|_| era_of(vote) > era_of(self.log.vote())) {
                        // Only by granting it can a running Raft be given a vote.
                        if !raft.vote(VoteRequest::new(vote, self.log.last())).await?.vote_granted {
                            continue;
                        }
                    }
                    self.owed_log.lock().iter_mut().for_each(|owed| *owed = newest_log.min(*owed));
                }
                _ => sleep(census::PAUSE).await,
            }
        }
        std::future::pending().await
    }

    /// Otherwise only a start would read the files, and every member's could have rotted by then. Never returns.
    async fn keep_scrubbing(&self) -> anyhow::Result<()> {
        loop {
            let bytes = self.log.file_bytes() + self.machine.snapshot_bytes();
            sleep(SCRUB_PAUSE_MIN.max(Duration::from_secs(bytes as u64 / SCRUBBED_BYTES_PER_SECOND))).await;
            let (log, machine, disk) = (self.log.clone(), self.machine.clone(), self.disk.clone());
            tokio::task::spawn_blocking(move || (log.scrub(&*disk), machine.scrub())).await?;
        }
    }

    /// An override holds for one census.
    fn end_census(&self) {
        self.obstacle.lock().take();
        *self.overrides.lock() = Overrides::default();
    }

    /// Also returns [`Census::copied_at`].
    async fn take_census(
        &self,
        network: &dyn Network,
        configured: Addresses,
    ) -> (Verdict, Option<(u64, u64)>) {
        let mut census = Census::new(configured, self.me, self.answer(false));
        let (mut asked, began) = (BTreeSet::new(), Instant::now());
        let mut calls = FuturesUnordered::new();
        let ask = |member, connection: Box<dyn Connection>, pause| async move {
            sleep(pause).await;
            let call = Call { group: None, request: Request::Census };
            let response = connection.call(call, CENSUS_TIMEOUT).await;
            (member, connection, response)
        };
        let witnesses = network.witnesses();
        census.expect_witnesses(witnesses.len());
        let question = |index: usize, pause| {
            let witness = &*witnesses[index];
            async move {
                sleep(pause).await;
                (index, witnesses::ask(witness).await)
            }
        };
        let mut testimonies: FuturesUnordered<_> =
            (0..witnesses.len()).map(|index| question(index, Duration::ZERO)).collect();
        loop {
            census.set_roster(self.roster.lock().clone());
            let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            match census.verdict(&self.overrides.lock(), now.as_secs()) {
                Ok(verdict) => return (verdict, census.copied_at()),
                Err(Obstacle::Doubt) => {
                    census.repeat();
                    asked.clear();
                    calls.clear();
                }
                Err(obstacle) => self.report(&obstacle),
            }
            for (&member, address) in census.candidates() {
                if member != self.me && asked.insert((member, address.clone())) {
                    let pause = census.pause_before_asking(member, true, began.elapsed());
                    calls.push(ask(member, network.connect(member, address), pause));
                }
            }
            tokio::select! {
                Some((member, connection, response)) = calls.next() => {
                    if let Some(Response::Census(answer)) = response {
                        census.record(member, answer);
                        self.answering.lock().insert(member);
                    } else {
                        self.answering.lock().remove(&member);
                    }
                    calls.push(ask(member, connection, census.pause_before_asking(member, false, began.elapsed())));
                }
                Some((index, testimony)) = testimonies.next() => {
                    testimony.inspect(|testimony| census.record_testimony(index, testimony.position));
                    testimonies.push(question(index, census::backoff(began.elapsed())));
                }
                () = sleep(census::PAUSE) => {}
            }
        }
    }

    pub fn answer(&self, confirmed_leader: bool) -> Answer {
        if !confirmed_leader {
            self.censuses.send_modify(|count| *count += 1);
        }
        let Some(&group) = self.machine.group.get() else { return Answer::default() };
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
        let stored = self.stored_identity.lock();
        let has_racks_id = stored.rack.is_some() && stored.rack == self.identity.rack;
        Answer {
            group: Some(group),
            is_native: has_racks_id || self.log.has_served_under(&self.authority),
            has_originals_id: self.identity.is_copy_of(&stored),
            copied_at: stored.copied_at,
            vote: self.log.vote(),
            last_log,
            voters,
            confirmed_leader,
            needed_bytes: Some(self.needed_bytes()),
        }
    }

    pub async fn receive(&self, Call { group, request }: Call) -> Response {
        let is_open_to_all = matches!(
            request,
            Request::Census
                | Request::ProceedWithout(_)
                | Request::AcceptLoss
                | Request::Testify
                | Request::KeepPosition(_)
        );
        let is_ours = group.is_some() && group.as_ref() == self.machine.group.get();
        if is_open_to_all || is_ours { self.handle(request).await } else { Response::Abstained }
    }

    pub async fn handle(&self, request: Request) -> Response {
        let response = match (request, self.raft.get()) {
            (Request::Testify, _) => Some(Response::Testimony(self.storage_position.testimony())),
            (Request::KeepPosition(position), _) => {
                self.storage_position.clone().advance(position).await.ok().map(|()| Response::Done)
            }
            (Request::Census, None) => Some(Response::Census(self.answer(false))),
            (Request::Census, _) if self.waits_for_its_disk() => Some(Response::Census(self.answer(false))),
            // Calls would pile up behind the write, and the lead must not come here.
            (_, Some(_)) if self.waits_for_its_disk() => None,
            (Request::Census, Some(raft)) => {
                let confirmation =
                    timeout(CONFIRMATION_TIMEOUT, raft.ensure_linearizable(ReadPolicy::ReadIndex));
                Some(Response::Census(self.answer(matches!(confirmation.await, Ok(Ok(_))))))
            }
            (Request::ProceedWithout(member), _)
                if member == self.me || self.answering.lock().contains(&member) =>
            {
                None
            }
            (Request::ProceedWithout(member), raft) if raft.is_none() || self.obstacle.lock().is_some() => {
                tracing::warn!("the operator says to proceed without {}", self.name_of(member));
                self.overrides.lock().excused.insert(member);
                Some(Response::Done)
            }
            (Request::AcceptLoss, _) if self.waits_for_witnesses() => {
                tracing::warn!("the operator accepts the loss of the changes that no disk has");
                self.overrides.lock().accepts_loss = true;
                Some(Response::Done)
            }
            (Request::PreVote(request), Some(raft)) if self.may_vote_for(&request) => {
                // A pause can come just before Raft answers, and a heartbeat just after. A pre-vote changes nothing, so
                // the answer can be dropped.
                let (asked_at, answer) = (Instant::now(), raft.pre_vote(request).await.ok());
                answer.filter(|_| !self.has_slept_through_the_lease(raft, asked_at)).map(Response::Vote)
            }
            (Request::Vote(request), Some(raft)) if self.may_vote_for(&request) => {
                raft.vote(request).await.ok().map(Response::Vote)
            }
            (Request::Append(request), Some(raft)) => {
                if let Err(question) = self.vet(raft, request.vote).await {
                    return question;
                }
                raft.append_entries(request).await.ok().map(Response::Append)
            }
            (Request::Snapshot(part), Some(raft)) => match self.vet(raft, part.vote).await {
                Ok(()) => self.receive_snapshot(raft, part).await,
                Err(question) => Some(question),
            },
            (Request::Lineage { leader, is_shared }, Some(_)) => {
                self.hear_of_lineage(leader, is_shared);
                Some(Response::Done)
            }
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

    fn waits_for_witnesses(&self) -> bool {
        matches!(*self.obstacle.lock(), Some((Obstacle::Behind | Obstacle::NoWitnesses, _)))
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

fn founding_entry(founders: Addresses) -> anyhow::Result<Entry> {
    let voters = founders.keys().copied().collect();
    let nodes: BTreeMap<_, _> =
        founders.into_iter().map(|(member, address)| (member, BasicNode::new(address))).collect();
    let payload = EntryPayload::Membership(Membership::new(vec![voters], nodes)?);
    Ok(Entry { log_id: LogId::new(LeaderId { term: 0, node_id: 0 }, 0), payload })
}
