//! Turns requests to the names group into commands and linearizable reads.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::SystemTime;

use sk_consensus::GroupError;
use sk_protocol::ids::{NodeName, Role};
use sk_protocol::storage::{
    Disk, DiskReport, FileError, InodeId, LONG_POLL, Lock, NamesCall, NamesReply, NamesRequest,
    NamesResponse, PAGE_ITEMS_MAX, Query, SessionHeartbeat, SessionHolder, SessionId,
};
use sk_transport::Peer;
use tokio::sync::watch;

use crate::leader;
use crate::monitor::Monitor;
use crate::names::{Command, Names};

type Answer = Result<Result<NamesReply, FileError>, GroupError>;

pub async fn answer(monitor: Arc<Monitor>, peer: Peer, call: NamesCall) -> NamesResponse {
    if !is_allowed(&peer, &call.request) {
        return NamesResponse::Answer(Err(FileError::NotPermitted));
    }
    let (leads, era, leader) = {
        let status = monitor.group.watch();
        let status = status.borrow();
        (status.is_leader, status.era(), status.leader.map(|name| Disk(name.index)))
    };
    if leads {
        return lead(&monitor, era, call.request)
            .await
            .map_or(NamesResponse::NotLeader(None), NamesResponse::Answer);
    }
    // A spare hears from no leader, but it has asked one lately.
    let leader = leader.unwrap_or_else(|| monitor.client.likely_leader());
    let passed_on = NamesCall { relay: false, ..call };
    if call.relay
        && let Some(answer @ NamesResponse::Answer(_)) = monitor.client.ask_once(leader, passed_on).await
    {
        return answer;
    }
    NamesResponse::NotLeader(monitor.client.address(leader).map(|address| (leader, address)))
}

/// Storage nodes may ask anything, because they relay for others.
fn is_allowed(peer: &Peer, request: &NamesRequest) -> bool {
    match (peer, request) {
        (Peer::Node(NodeName { role: Role::Storage, .. }), _) => true,
        (_, NamesRequest::Disk(..)) => false,
        (Peer::Admin, _) => true,
        (Peer::Node(node), NamesRequest::Fence(_)) => node.role == Role::Manager,
        (Peer::Node(node), NamesRequest::OpenSession { holder, .. }) => {
            node.role == Role::Compute && matches!(holder, SessionHolder::Node(id) if id.name == *node)
        }
        (Peer::Node(node), _) => node.role == Role::Compute,
        (Peer::User(_), _) => false,
    }
}

async fn lead(monitor: &Monitor, era: u64, request: NamesRequest) -> Answer {
    let now = SystemTime::now().into();
    if era > 0 && monitor.group.read_local(Names::era) < era {
        _ = monitor.group.propose(&Command::BeginEra(era, now)).await?;
    }
    if matches!(request, NamesRequest::Query(..) | NamesRequest::Change(..) | NamesRequest::UpdateLeases(..))
    {
        monitor.leadership.requests.fetch_add(1, Ordering::Relaxed);
    }
    let command = match request {
        NamesRequest::OpenSession { holder, token } => Command::OpenSession { holder, token, now },
        NamesRequest::CloseSession(session) => Command::EndSession(session, now),
        NamesRequest::Change(id, change) => Command::Change(id, change, now),
        NamesRequest::ReserveInodes => Command::ReserveInodes,
        NamesRequest::Replay(id, steps) => Command::Replay(id, steps),
        NamesRequest::Fence(node) => Command::Fence(node, now),
        NamesRequest::Query(session, query) => {
            return monitor.group.read(|names| names.query(session, query)).await;
        }
        NamesRequest::Map => {
            return Ok(Ok(NamesReply::Map(monitor.group.read_local(|names| names.catalog().map().clone()))));
        }
        NamesRequest::Heartbeat(heartbeat) => return hear(monitor, heartbeat).await,
        NamesRequest::AwaitLock { session, inode, lock } => {
            return await_lock(monitor, session, inode, lock).await;
        }
        NamesRequest::Recall(session, inode) => return recall(monitor, session, inode).await,
        NamesRequest::AwaitRecalls(session, known) => return await_recalls(monitor, session, &known).await,
        NamesRequest::UpdateLeases(id, update) => {
            let wants = update.wants.clone();
            let outcome = monitor.group.propose(&Command::UpdateLeases(id, update, now)).await?;
            let grants = |_| monitor.group.read_local(|names| names.grants(id.session, &wants));
            return Ok(outcome.map(grants).map(NamesReply::Grants));
        }
        NamesRequest::Disk(disk, report) => return take_report(monitor, disk, report).await,
    };
    monitor.group.propose(&command).await
}

async fn hear(monitor: &Monitor, mut heartbeat: SessionHeartbeat) -> Answer {
    let (group, session) = (&monitor.group, heartbeat.session);
    if !group.read_local(|names| names.has_session(session))
        && !group.read(|names| names.has_session(session)).await?
    {
        return Ok(Err(FileError::SessionEnded));
    }
    let (abandoned, map_version) = (std::mem::take(&mut heartbeat.abandoned), heartbeat.map_version);
    monitor.leadership.hear(heartbeat);
    if !abandoned.is_empty() {
        _ = group.propose(&Command::Abandon(session, abandoned)).await?;
    }
    Ok(Ok(group.read_local(|names| {
        let map = Some(names.catalog().map()).filter(|map| map.version > map_version).cloned();
        NamesReply::Alive { orphans: names.tree().orphans_ever(), map }
    })))
}

async fn await_lock(monitor: &Monitor, session: SessionId, inode: InodeId, lock: Lock) -> Answer {
    let is_free = |names: &Names| {
        !matches!(names.query(session, Query::TestLock { inode, lock }), Ok(NamesReply::Conflict(Some(_))))
    };
    long_poll(monitor, monitor.group.applied(), is_free).await;
    Ok(Ok(NamesReply::Done))
}

async fn await_recalls(monitor: &Monitor, session: SessionId, known: &[InodeId]) -> Answer {
    let has_news = |names: &Names| names.leases().recalled_from(session).any(|inode| !known.contains(&inode));
    long_poll(monitor, monitor.leadership.recalls.subscribe(), has_news).await;
    Ok(Ok(NamesReply::Recalled(
        monitor.group.read_local(|names| names.leases().recalled_from(session).collect()),
    )))
}

async fn recall(monitor: &Monitor, session: SessionId, inode: InodeId) -> Answer {
    _ = monitor.group.propose(&Command::Recall(session, inode, SystemTime::now().into())).await?;
    monitor.leadership.recalls.send_replace(());
    long_poll(monitor, monitor.group.applied(), |names| !names.leases().is_leased(inode)).await;
    Ok(Ok(NamesReply::Done))
}

/// Says whether `condition` came true in time. That is only a hint, so it need not be linearizable.
async fn long_poll<T>(
    monitor: &Monitor,
    mut news: watch::Receiver<T>,
    condition: impl Fn(&Names) -> bool,
) -> bool {
    let met = async { while !monitor.group.read_local(&condition) && news.changed().await.is_ok() {} };
    tokio::time::timeout(LONG_POLL, met).await.is_ok()
}

async fn take_report(monitor: &Monitor, disk: Disk, report: DiskReport) -> Answer {
    let group = &monitor.group;
    let command = match report {
        DiskReport::Started { address, capacity_bytes, token } => {
            let nodes = monitor.context.config.nodes_of(Role::Storage);
            let configured = nodes.map(|(name, node)| (Disk(name.index), node.address.clone())).collect();
            Command::DiskStarted { disk, address, capacity_bytes, token, configured }
        }
        DiskReport::Lost(chunks) => Command::LoseCopies(disk, chunks),
        DiskReport::Checked(life) => Command::DiskChecked(disk, life),
        DiskReport::Release(chunks) => Command::ReleaseCopies(disk, chunks),
        DiskReport::ListHeld { after } => {
            let held = group
                .read(|names| names.catalog().held_by(disk, after).take(PAGE_ITEMS_MAX as usize).collect());
            return Ok(Ok(NamesReply::Chunks(held.await?)));
        }
        DiskReport::Judge(chunks) => {
            return group.read(|names| Ok(NamesReply::Verdicts(names.judge(disk, chunks)))).await;
        }
        DiskReport::Standing => {
            return group
                .read(|names| Ok(NamesReply::Standing(leader::standing(monitor, names, disk))))
                .await;
        }
    };
    group.propose(&command).await
}
