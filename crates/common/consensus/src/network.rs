//! Carries openraft's calls over any [`Network`].

use std::collections::BTreeMap;
use std::future::Future;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::Stream;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::v2::RaftNetworkV2;
use openraft::network::{RPCOption, RaftNetworkFactory, stream_append_sequential};
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse,
    VoteRequest, VoteResponse,
};
use openraft::{AnyError, BasicNode};
use parking_lot::Mutex;
use sk_protocol::ids::GroupId;

use crate::commit_notices;
use crate::log::Log;
use crate::messages::{Call, Request, Response, SnapshotPart};
use crate::{MemberId, Snapshot, Types, Vote};

/// Generous, because a slow disk is no reason to send the same entries again. Elections do not wait for it.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(3);
const INSTALL_TIMEOUT: Duration = Duration::from_secs(60);
const SNAPSHOT_PART_BYTES: usize = if cfg!(test) { 1 << 10 } else { 1 << 20 };

pub trait Network: Send + Sync + 'static {
    fn connect(&self, member: MemberId, address: &str) -> Box<dyn Connection>;

    /// The nodes that keep the position of this group's log.
    fn witnesses(&self) -> Vec<Box<dyn Connection>> {
        Vec::new()
    }
}

pub trait Connection: Send + Sync {
    fn call(&self, call: Call, timeout: Duration) -> BoxFuture<'_, Option<Response>>;

    /// Asks whoever watches the network to look at this link.
    fn report_trouble(&self) {}

    /// Whether the peer's machine answers at once, whatever its programs are doing.
    fn ping(&self) -> BoxFuture<'_, bool> {
        Box::pin(async { true })
    }
}

/// A connection on which this replica speaks as a member of its group.
pub struct Link {
    pub connection: Box<dyn Connection>,
    group: GroupId,
}

impl Link {
    pub async fn call(&self, request: Request, timeout: Duration) -> Option<Response> {
        self.connection.call(Call { group: Some(self.group), request }, timeout).await
    }
}

#[derive(Clone)]
pub struct Connector {
    network: Arc<dyn Network>,
    group: GroupId,
    log: Log,
    standing: Arc<Mutex<BTreeMap<Key, Arc<Link>>>>,
}

/// The member, its address, and what the connection is for.
type Key = (MemberId, String, Purpose);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    Timing,
    /// Kept open and idle. Opening takes three round trips, and a connection that was busy when its link became slow
    /// sends nothing new until all before it is acknowledged.
    Handover,
}

impl Connector {
    pub fn new(network: Arc<dyn Network>, group: GroupId, log: Log) -> Self {
        Self { network, group, log, standing: Arc::default() }
    }

    fn link(&self, member: MemberId, address: &str) -> Link {
        Link { connection: self.network.connect(member, address), group: self.group }
    }

    pub fn standing(&self, member: MemberId, address: &str, purpose: Purpose) -> Arc<Link> {
        let connect = || self.link(member, address).into();
        self.standing.lock().entry((member, address.into(), purpose)).or_insert_with(connect).clone()
    }
}

impl RaftNetworkFactory<Types> for Connector {
    type Network = Peer;

    async fn new_client(&mut self, member: MemberId, node: &BasicNode) -> Peer {
        Peer {
            log: self.log.clone(),
            own: self.link(member, &node.addr),
            standing: self.standing(member, &node.addr, Purpose::Handover),
        }
    }
}

pub struct Peer {
    log: Log,
    own: Link,
    standing: Arc<Link>,
}

fn no_answer() -> Unreachable<Types> {
    Unreachable::new(&AnyError::error("no answer"))
}

impl Peer {
    /// After an override the follower may first ask about its lineage. Raft then sends the request again.
    async fn lead(&self, leader: Vote, request: Request, timeout: Duration) -> Option<Response> {
        let response = self.own.call(request, timeout).await?;
        let Response::Committed(entry) = response else { return Some(response) };
        let is_shared = self.log.continues(leader, entry)?;
        self.own.call(Request::Lineage { leader, is_shared }, CALL_TIMEOUT).await;
        None
    }

    async fn ask_for_vote(&self, request: Request) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.own.call(request, CALL_TIMEOUT).await {
            Some(Response::Vote(response)) => Ok(response),
            _ => Err(no_answer().into()),
        }
    }

    async fn send_snapshot(&self, vote: Vote, snapshot: Snapshot) -> Option<SnapshotResponse<Types>> {
        let Snapshot { meta, snapshot: mut rest } = snapshot;
        let mut offset = 0;
        loop {
            let bytes = rest.split_to(rest.len().min(SNAPSHOT_PART_BYTES));
            let part = SnapshotPart { vote, meta: meta.clone(), offset, bytes, is_last: rest.is_empty() };
            offset += part.bytes.len() as u64;
            let timeout = if part.is_last { INSTALL_TIMEOUT } else { CALL_TIMEOUT };
            match self.lead(vote, Request::Snapshot(part), timeout).await? {
                Response::Done if !rest.is_empty() => {}
                Response::Snapshot(response) => return Some(response),
                _ => return None,
            }
        }
    }
}

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        match self.lead(request.vote, Request::Append(request), CALL_TIMEOUT).await {
            Some(Response::Append(result)) => Ok(result),
            _ => Err(no_answer().into()),
        }
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        option: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, Result<AppendResult<Types>, RPCError<Types>>>, RPCError<Types>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let requests = commit_notices::hold_back(requests, |request| request.entries.is_empty());
        stream_append_sequential(self, Box::pin(requests), option)
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_for_vote(Request::Vote(request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_for_vote(Request::PreVote(request)).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        match self.standing.call(Request::TakeOver(request), HANDOVER_TIMEOUT).await {
            Some(Response::Done) => Ok(Ok(())),
            _ => Err(no_answer().into()),
        }
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            closed = cancel => Err(closed.into()),
            response = self.send_snapshot(vote, snapshot) => response.ok_or_else(|| no_answer().into()),
        }
    }
}
