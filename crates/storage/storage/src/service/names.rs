//! Turns requests to the names group into commands and linearizable reads.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Instant, SystemTime};

use sk_consensus::GroupError;
use sk_protocol::ids::{NodeName, Role};
use sk_protocol::storage::{
    CheckpointQuery, Disk, DiskReport, FileError, FolderWait, InodeId, LONG_POLL, Lock, LockFamily,
    NamesCall, NamesReply, NamesRequest, NamesResponse, PAGE_ITEMS_MAX, Receipt, Room, SessionHeartbeat,
    SessionHolder, SessionId,
};
use sk_protocol::view::new_revocations;
use sk_transport::Peer;
use tokio::sync::watch;

use crate::leader::deadlocks::Wait;
use crate::leader::{self, Replica};
use crate::names::{Command, Names, Verdict};

type Answer = Result<Result<NamesReply, FileError>, GroupError>;

pub async fn answer(replica: Arc<Replica>, peer: Peer, call: NamesCall) -> NamesResponse {
    if !is_allowed(&peer, &call.request) {
        return NamesResponse::Answer(Err(FileError::NotPermitted), None);
    }
    let mut group = replica.group.watch();
    let (leads, known_leader) = {
        let status = group.borrow();
        (status.is_leader, status.leader)
    };
    if call.request == NamesRequest::Silences {
        return NamesResponse::Answer(Ok(replica.leadership.silences_copy.to_reply()), None);
    }
    if leads {
        return answer_as_leader(&replica, call).await;
    }
    if call.relay {
        let relayed = NamesCall { relay: false, awaits_leader: None, ..call.clone() };
        let response = tokio::select! {
            response = replica.client.ask_once(likely_leader(&replica), relayed) => response,
            _ = group.wait_for(|status| status.leader != known_leader) => None,
        };
        if let Some(answer @ NamesResponse::Answer(..)) = response {
            return answer;
        }
    }
    let with_address = |disk| Some((disk, replica.client.address(disk)?));
    let Some(patience) = call.awaits_leader else {
        return NamesResponse::NotLeader(with_address(likely_leader(&replica)));
    };
    let change = group.wait_for(|status| status.leader != known_leader);
    drop(tokio::time::timeout(patience.min(LONG_POLL), change).await);
    let status = replica.group.status();
    if status.is_leader {
        return answer_as_leader(&replica, call).await;
    }
    let mut candidates = replica.client.likely_members();
    candidates.insert(likely_leader(&replica));
    if status.voters.contains(&replica.disk.name()) {
        candidates.extend(status.voters.iter().map(|name| Disk(name.index)));
    }
    NamesResponse::Candidates { nodes: candidates.into_iter().filter_map(with_address).collect() }
}

async fn answer_as_leader(replica: &Replica, call: NamesCall) -> NamesResponse {
    let is_refusable = may_fail(&call.request);
    let answer = match lead(replica, call).await {
        Err(GroupError::Panicked) if is_refusable => Ok(Err(FileError::Invalid)),
        answer => answer,
    };
    let marked = |answer| NamesResponse::Answer(answer, Some(replica.group.mark()));
    answer.map_or(NamesResponse::NotLeader(None), marked)
}

/// Also tells this node's client where that is.
fn likely_leader(replica: &Replica) -> Disk {
    // A spare hears from no leader, but it has asked one lately.
    let known = replica.group.watch().borrow().leader;
    let leader = known.map_or_else(|| replica.client.likely_leader(), |name| Disk(name.index));
    // The leader may have been added since this node's copy of the rack's file was made.
    let logged = |names: &Names| Some(names.catalog().map().disks.get(&leader)?.address.clone());
    replica.group.read_local(logged).inspect(|address| replica.client.learn_address(leader, address));
    leader
}

/// Whether a program or the operator would get the error. The rack cannot do without its own requests, such as fences, so
/// their senders are left to try again.
fn may_fail(request: &NamesRequest) -> bool {
    matches!(
        request,
        NamesRequest::Query(..)
            | NamesRequest::Change(..)
            | NamesRequest::Replay(..)
            | NamesRequest::ReplayAndChange { .. }
            | NamesRequest::CreateAndDelegate { .. }
            | NamesRequest::ChangeCheckpoint(..)
            | NamesRequest::Administer(_)
            | NamesRequest::AdministerOnce { .. }
            | NamesRequest::Inventory
    )
}

/// Storage nodes may ask anything, because they relay for others.
fn is_allowed(peer: &Peer, request: &NamesRequest) -> bool {
    match (peer, request) {
        (Peer::Node(NodeName { role: Role::Storage, .. }), _) => true,
        (_, NamesRequest::Disk(..) | NamesRequest::Silences) => false,
        (Peer::Admin, _) | (Peer::Node(_), NamesRequest::ConfirmLeader) => true,
        (_, NamesRequest::Administer(_) | NamesRequest::AdministerOnce { .. }) => false,
        (
            Peer::Node(node),
            NamesRequest::Fence(_)
            | NamesRequest::Introduce(..)
            | NamesRequest::AnnounceJob { .. }
            | NamesRequest::Revoke { .. }
            | NamesRequest::ForgetCheckpoints(_)
            | NamesRequest::AwaitCopies,
        ) => node.role == Role::Manager,
        (Peer::Node(node), NamesRequest::OpenSession { holder, .. }) => {
            node.role == Role::Compute && matches!(holder, SessionHolder::Node(id) if id.name == *node)
        }
        (Peer::Node(node), NamesRequest::QueryCheckpoints(CheckpointQuery::List)) => {
            node.role == Role::Manager
        }
        (Peer::Node(node), _) => node.role == Role::Compute,
        (Peer::User(_), _) => false,
    }
}

async fn lead(replica: &Replica, NamesCall { mut request, seen, .. }: NamesCall) -> Answer {
    let now = SystemTime::now().into();
    request.session().inspect(|&session| replica.leadership.note_request(session));
    for mark in seen {
        replica.group.confirm(mark).await?;
    }
    let status = replica.group.status();
    let era = status.era();
    if era > 0 && replica.group.read_local(Names::era) < era {
        _ = replica.group.propose(&Command::BeginEra(era, now)).await?;
    }
    if replica.group.read_local(|names| names.has_version_14() && !names.has_revised_rules()) {
        _ = replica.group.propose(&Command::ReviseRules).await?;
    }
    if matches!(
        request,
        NamesRequest::Query(..)
            | NamesRequest::Change(..)
            | NamesRequest::CreateAndDelegate { .. }
            | NamesRequest::UpdateLeases(..)
    ) {
        replica.leadership.requests.fetch_add(1, Ordering::Relaxed);
    }
    if matches!(
        request,
        NamesRequest::Change(..)
            | NamesRequest::UpdateLeases(..)
            | NamesRequest::Replay(..)
            | NamesRequest::ReplayAndChange { .. }
            | NamesRequest::CreateAndDelegate { .. }
            | NamesRequest::Recall(..)
    ) {
        replica.leadership.log_entries.fetch_add(1, Ordering::Relaxed);
    }
    replica
        .group
        .read_local(|names| replica.leadership.contention.lock().see(names, &mut request, Instant::now()));
    let mut turn = replica
        .group
        .read_local(|names| replica.leadership.looks.lock().see(names, &mut request, status.term, now));
    turn.wait().await;
    let command = match request {
        NamesRequest::OpenSession { holder, token } => Command::OpenSession { holder, token, now },
        NamesRequest::CloseSession(session) => Command::EndSession(session, now),
        NamesRequest::Change(id, change, user) => Command::Change(id, change, user, now),
        NamesRequest::CreateAndDelegate { id, change, user } => {
            let outcome =
                replica.group.propose(&Command::CreateAndDelegate { id, change, user, now }).await?;
            return Ok(
                outcome.map(|reply| replica.group.read_local(|names| names.add_grant(id.session, reply)))
            );
        }
        NamesRequest::ReserveInodes => Command::ReserveInodes,
        NamesRequest::Replay(id, steps) => Command::Replay(id, steps),
        NamesRequest::ReplayAndChange { id, steps, changes } => {
            Command::ReplayAndChange { id, steps, changes, now }
        }
        NamesRequest::Introduce(introduction) => Command::Introduce(introduction),
        NamesRequest::AnnounceJob { last } => Command::AnnounceJob { last },
        NamesRequest::Revoke { revoked } => {
            let kept = replica.group.read(|names| names.revoked().clone()).await?;
            let revoked = new_revocations(&kept, &revoked);
            if revoked.is_empty() {
                return Ok(Ok(NamesReply::Revoked { revoked: kept }));
            }
            Command::Revoke { revoked }
        }
        NamesRequest::Fence(node) => Command::Fence(node, now),
        NamesRequest::ChangeCheckpoint(id, change) => Command::ChangeCheckpoint(id, change, now),
        NamesRequest::ForgetCheckpoints(ids) => Command::ForgetCheckpoints(ids),
        NamesRequest::Administer(change) => Command::Administer(change, now),
        NamesRequest::AdministerOnce { id, change } => Command::AdministerOnce { id, change, now },
        NamesRequest::WantQuota { uid, last_orphan } => {
            return leader::reclaim_quota(replica, uid, last_orphan).await.map(Ok);
        }
        NamesRequest::Inventory => {
            return replica.group.read(|names| Ok(NamesReply::Inventory(names.inventory()))).await;
        }
        NamesRequest::QueryCheckpoints(query) => {
            return replica.group.read(|names| names.query_checkpoints(query)).await;
        }
        NamesRequest::Query(session, query) => {
            return replica.group.read(|names| names.query(session, query)).await;
        }
        NamesRequest::PollFeed { session, poll } => {
            return replica.group.read(|names| names.poll_feed(session, poll)).await;
        }
        // It is only a hint, and the next poll makes up for a late answer.
        NamesRequest::PollMoves { session, cursor } => {
            return Ok(replica.group.read_local(|names| names.poll_moves(session, cursor)));
        }
        NamesRequest::ListLockedFolders { session, first, last, opening } => {
            if let Some(opening) = opening {
                replica.leadership.folder_users.lock().announce(session, first, opening);
            }
            return replica.group.read(|names| names.locked_folders(session, first..=last)).await;
        }
        NamesRequest::MirrorFolderLock { folder, round, wait } => {
            return mirror_folder_lock(replica, folder, round, wait).await;
        }
        NamesRequest::RefuseInquiry { inquiry } => {
            replica.leadership.inquiries.note_refusal(inquiry);
            return Ok(Ok(NamesReply::Done));
        }
        NamesRequest::FirstAllowed(node) => {
            return replica.group.read(|names| Ok(NamesReply::Incarnation(names.first_allowed(node)))).await;
        }
        NamesRequest::ConfirmLeader => {
            return replica.group.read(|_| Ok(NamesReply::Leader(replica.disk))).await;
        }
        NamesRequest::Silences => unreachable!("any member answers it"),
        NamesRequest::WantRoom => {
            let is_coming = replica.leadership.room_demand.note_full_disks();
            if leader::room_awaits_a_silent_session(replica) {
                return Ok(Ok(NamesReply::Done));
            }
            let standbys = replica.group.read_local(Names::standby_checkpoints);
            if standbys.is_empty() {
                return Ok(if is_coming { Ok(NamesReply::Done) } else { Err(FileError::NoSpace) });
            }
            Command::ForgetCheckpoints(standbys)
        }
        NamesRequest::WantRoomFor { change } => {
            let lacking_bytes = match replica.group.read_local(|names| names.room_for(&change)) {
                Ok(Verdict::Wait { lacking_bytes }) => lacking_bytes,
                // The next try gets its answer.
                Ok(Verdict::Fits | Verdict::Never) | Err(_) => return Ok(Ok(NamesReply::Done)),
            };
            let is_coming = replica.leadership.room_demand.note_full_disks();
            if is_coming || leader::room_awaits_a_silent_session(replica) {
                return Ok(Ok(NamesReply::Done));
            }
            match replica.group.read_local(|names| names.standbys_that_would_free(lacking_bytes)) {
                standbys if standbys.is_empty() => return Ok(Err(FileError::NoSpace)),
                standbys => Command::ForgetCheckpoints(standbys),
            }
        }
        NamesRequest::AwaitCopies => return await_copies(replica).await,
        NamesRequest::Map => {
            return Ok(Ok(NamesReply::Map(replica.group.read_local(|names| names.catalog().map().clone()))));
        }
        NamesRequest::Heartbeat(heartbeat) => return hear(replica, heartbeat).await,
        NamesRequest::AwaitLock { session, inode, lock, waited } => {
            let renewed = Instant::now();
            let began = renewed.checked_sub(waited).unwrap_or(renewed);
            return await_lock(replica, Wait { session, inode, lock, began, renewed }).await;
        }
        NamesRequest::ConfirmConflict(session, inode, lock) => {
            return confirm_conflict(replica, session, inode, lock).await;
        }
        NamesRequest::AwaitInquiries(session) => {
            let inquiries = &replica.leadership.inquiries;
            inquiries.note_heard(session);
            long_poll(replica, inquiries.news(), |_| inquiries.has_new(session)).await;
            return Ok(Ok(NamesReply::Inquiries(inquiries.send_new(session))));
        }
        NamesRequest::AnswerInquiry(inquiry) => {
            replica.leadership.inquiries.note_answer(inquiry);
            return Ok(Ok(NamesReply::Done));
        }
        NamesRequest::Recall(session, inode) => return recall(replica, session, inode).await,
        NamesRequest::AwaitRecalls(session, known) => return await_recalls(replica, session, known).await,
        NamesRequest::UpdateLeases(id, mut update) => {
            if !update.wants.is_empty() && replica.holder_is_out_of_service(id.session) {
                update.wants.clear();
            }
            let wants = update.wants.clone();
            let outcome = replica.group.propose(&Command::UpdateLeases(id, update, now)).await?;
            let grants = |_| replica.group.read_local(|names| names.grants(id.session, &wants));
            return Ok(outcome.map(grants).map(NamesReply::Grants));
        }
        NamesRequest::Disk(disk, report) => return take_report(replica, disk, report).await,
    };
    let outcome = replica.group.propose(&command).await;
    if command.reserves_room() {
        replica.leadership.new_reservation.notify_one();
    }
    outcome
}

async fn hear(replica: &Replica, mut heartbeat: SessionHeartbeat) -> Answer {
    let (group, session) = (&replica.group, heartbeat.session);
    if !group.read_local(|names| names.has_session(session))
        && !group.read(|names| names.has_session(session)).await?
    {
        return Ok(Err(FileError::SessionEnded));
    }
    let (abandoned, map_version) = (std::mem::take(&mut heartbeat.abandoned), heartbeat.map_version);
    let term = group.status().term;
    replica.leadership.hear(heartbeat, term);
    if !abandoned.is_empty() {
        _ = group.propose(&Command::Abandon(session, abandoned)).await?;
    }
    Ok(Ok(group.read_local(|names| {
        let map = Some(names.catalog().map()).filter(|map| map.version > map_version).cloned();
        NamesReply::Alive {
            orphans: names.tree().orphans_ever(),
            map,
            has_room: names.has_room(),
            users_near_quota: names.users_near_quota(),
            term: Some(term),
            awaited_snapshot: names.awaited_snapshot(),
        }
    })))
}

async fn await_lock(replica: &Replica, wait: Wait) -> Answer {
    struct Waiting<'a>(&'a Replica, Wait);
    impl Drop for Waiting<'_> {
        fn drop(&mut self) {
            self.0.leadership.lock_waits.lock().remove(&self.1);
        }
    }
    let waits = &replica.leadership.lock_waits;
    let _waiting = Waiting(replica, wait);
    if wait.lock.family == LockFamily::Record {
        waits.lock().insert(wait);
    } else if !wait.lock.family.is_for_programs() {
        replica.leadership.client_waits.lock().note(wait);
    }
    let is_free = |names: &Names| names.locks().conflict(wait.inode, wait.session, &wait.lock).is_none();
    long_poll(replica, replica.group.applied(), is_free).await;
    let closes_cycle = |names: &Names| {
        let mut waits = waits.lock();
        let closes_cycle =
            wait.lock.family == LockFamily::Record && waits.is_closing_cycle(&wait, names.locks());
        // In the same step, so that a cycle costs only one of its members.
        waits.remove(&wait);
        closes_cycle
    };
    Ok(if replica.group.read_local(closes_cycle) { Err(FileError::Deadlock) } else { Ok(NamesReply::Done) })
}

async fn confirm_conflict(replica: &Replica, session: SessionId, inode: InodeId, lock: Lock) -> Answer {
    let (group, inquiries) = (&replica.group, &replica.leadership.inquiries);
    let holders =
        |names: &Names| names.locks().conflicts(inode, session, lock).map(|(holder, _)| holder).collect();
    let holders: BTreeSet<_> = group.read(holders).await?;
    let others = holders.into_iter().filter(|&holder| holder != session);
    let asked: Vec<_> = others.map(|holder| inquiries.ask(holder, inode)).collect();
    long_poll(replica, inquiries.news(), |_| asked.iter().all(|question| question.is_answered())).await;
    let is_in_hand = asked.iter().any(|question| question.is_in_hand());
    Ok(match group.read(|names| names.locks().conflict(inode, session, &lock)).await? {
        Some(_) if is_in_hand => Err(FileError::Locked),
        conflict => Ok(NamesReply::Conflict(conflict)),
    })
}

/// A mount that opens the folder after this has looked finds the lock itself.
async fn mirror_folder_lock(
    replica: &Replica,
    folder: InodeId,
    round: Option<u64>,
    wait: FolderWait,
) -> Answer {
    let (leadership, id) = (&replica.leadership, round.unwrap_or_else(rand::random));
    let mut mounts = replica.group.read(|names| leadership.possible_mounts(names)).await?;
    let term = replica.group.status().term;
    mounts.retain(|&mount| leadership.folder_users.lock().may_have_open(mount, folder, term));
    let inquiries = &leadership.inquiries;
    inquiries.ask_to_mirror(id, &mounts, folder, wait, Instant::now());
    long_poll(replica, inquiries.news(), |_| inquiries.have_mirrored(id, &mounts).is_some()).await;
    let outcome = inquiries.have_mirrored(id, &mounts);
    if outcome.is_some() || round.is_none() {
        inquiries.end_round(id);
    }
    Ok(match outcome {
        Some(true) => Ok(NamesReply::Done),
        Some(false) => Err(FileError::Locked),
        None => Ok(NamesReply::Unanswered),
    })
}

async fn await_copies(replica: &Replica) -> Answer {
    let short: Vec<_> =
        replica.group.read_local(|names| names.catalog().all_short().take(PAGE_ITEMS_MAX as usize).collect());
    let are_whole = |names: &Names| !short.iter().any(|&chunk| names.catalog().is_short(chunk));
    long_poll(replica, replica.group.applied(), are_whole).await;
    let is_whole = short.len() < PAGE_ITEMS_MAX as usize && replica.group.read_local(are_whole);
    Ok(if is_whole { Ok(NamesReply::Done) } else { Err(FileError::NotDurable) })
}

/// A sick node is asked for all its leases, before anybody has to wait for it.
async fn await_recalls(replica: &Replica, session: SessionId, known: Vec<InodeId>) -> Answer {
    let held = |names: &Names| names.leases().held_by(session).take(PAGE_ITEMS_MAX as usize).collect();
    let mut recalled: BTreeSet<_> = if replica.holder_is_out_of_service(session) {
        replica.group.read_local(held)
    } else {
        BTreeSet::new()
    };
    let known = BTreeSet::from_iter(known);
    if recalled.is_subset(&known) {
        let has_news =
            |names: &Names| names.leases().recalled_from(session).any(|inode| !known.contains(&inode));
        long_poll(replica, replica.leadership.recalls.subscribe(), has_news).await;
    }
    replica.group.read_local(|names| recalled.extend(names.leases().recalled_from(session)));
    Ok(Ok(NamesReply::Recalled(recalled.into_iter().collect())))
}

async fn recall(replica: &Replica, session: SessionId, inode: InodeId) -> Answer {
    let was_delegated = replica.group.read_local(|names| names.leases().is_delegated(inode));
    _ = replica.group.propose(&Command::Recall(session, inode, SystemTime::now().into())).await?;
    replica.leadership.recalls.send_replace(());
    // A downgrade is all that a reader waits for.
    let has_yielded = |names: &Names| match was_delegated {
        true => !names.leases().is_delegated(inode),
        false => !names.leases().is_leased(inode),
    };
    long_poll(replica, replica.group.applied(), has_yielded).await;
    Ok(Ok(NamesReply::Done))
}

/// Waits until `condition` is true, or its time is up, or another leads. That is only a hint, so it need not be
/// linearizable.
async fn long_poll<T>(replica: &Replica, mut news: watch::Receiver<T>, condition: impl Fn(&Names) -> bool) {
    let met = async { while !replica.group.read_local(&condition) && news.changed().await.is_ok() {} };
    let mut group = replica.group.watch();
    tokio::select! {
        _ = tokio::time::timeout(LONG_POLL, met) => {}
        _ = group.wait_for(|status| !status.is_leader) => {}
    }
}

async fn take_report(replica: &Replica, disk: Disk, report: DiskReport) -> Answer {
    let group = &replica.group;
    let id = group.id().expect("a leader knows its group");
    let command = match report {
        DiskReport::Started { group: Some(other), .. } if other != id => {
            return Ok(Err(FileError::NotPermitted));
        }
        DiskReport::Started { address, capacity_bytes, token, .. } => {
            let nodes = replica.config.nodes_of(Role::Storage);
            let configured = nodes.map(|(name, node)| (Disk(name.index), node.address.clone())).collect();
            let start = Command::DiskStarted { disk, address, capacity_bytes, token, configured };
            let Ok(NamesReply::Life(life)) = group.propose(&start).await? else {
                unreachable!("a start gets a life")
            };
            return Ok(Ok(NamesReply::Started(id, life)));
        }
        DiskReport::Measured(room) => {
            let is_spare = !group.status().voters.contains(&disk.name());
            Command::DiskMeasured(disk, Room { is_spare, ..room })
        }
        DiskReport::Failed => Command::DiskFailed(disk),
        DiskReport::Lost(chunks) => Command::LoseCopies(disk, chunks),
        DiskReport::Checked(life) => Command::DiskChecked(disk, life),
        DiskReport::Release(chunks) => Command::ReleaseCopies(disk, chunks),
        DiskReport::ListHeld { after } => {
            let held = group
                .read(|names| names.catalog().held_by(disk, after).take(PAGE_ITEMS_MAX as usize).collect());
            return Ok(Ok(NamesReply::Held(held.await?)));
        }
        DiskReport::Judge(theirs, life, chunks) => {
            let judge =
                |names: &Names| match theirs == id && names.catalog().map().honours(Receipt { disk, life }) {
                    true => Ok(NamesReply::Verdicts(names.judge(disk, chunks))),
                    false => Err(FileError::NotPermitted),
                };
            return group.read(judge).await;
        }
        DiskReport::Standing => {
            return group
                .read(|names| Ok(NamesReply::Standing(leader::standing(replica, names, disk))))
                .await;
        }
    };
    group.propose(&command).await
}
