//! Tells the manager how this node and the rack's files are doing.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use sk_consensus::Succession;
use sk_membership::Membership;
use sk_protocol::ids::Role;
use sk_protocol::manager::NodeStatus;
use sk_protocol::storage::{
    CHUNK_BYTES_MAX, Disk, DiskReport, NAMES_LOG_IS_BEHIND, NamesReply, Receipt, Room, Standing,
};
use sk_protocol::view::RackView;
use sk_transport::{Endpoint, NodeContext, RevocationSource};

use crate::leader::Replica;
use crate::names::Names;
use crate::rack_file::RackFile;
use crate::upkeep::LocalDisk;

const TICK: Duration = Duration::from_millis(500);
const TICK_WHILE_STARTING: Duration = Duration::from_millis(50);
/// While all is well, a change is noticed by a new view or by the leader, so this is only a safety net.
const ASK_EVERY: Duration = Duration::from_secs(5);
const ASK_TIMEOUT: Duration = Duration::from_secs(2);
const MEASURE_EVERY: Duration = Duration::from_millis(200);
/// An older report may have arrived late.
const MEASURE_AT_LEAST_EVERY: Duration = Duration::from_secs(30);
const ROOM_NOISE_BYTES: u64 = 256 << 10;
const LISTED_FILES_MAX: usize = 10;

/// Returns once another node has taken this one's name, at another address.
pub async fn report_to_manager(
    context: &NodeContext,
    local: &LocalDisk,
    replica: &Replica,
    membership: Membership,
) -> anyhow::Result<Membership> {
    let mut views = membership.watch();
    let is_replaced = |view: &Arc<RackView>| {
        view.members.get(&context.name).is_some_and(|member| member.address != context.node().address)
    };
    tokio::select! {
        _ = views.wait_for(is_replaced) => {}
        () = local.is_replaced.notified() => {}
        failure = stay_a_member(&membership) => failure?,
        () = follow_view(replica, &membership) => {}
        () = own_up_to_sickness(local, replica, &membership) => {}
        () = keep_measuring(local, replica, RackFile::of(context)) => {}
        () = keep_reporting(&context.endpoint, local, replica, &membership) => {}
    }
    Ok(membership)
}

/// A fence costs a storage node nothing: the names group decides what its disk is worth.
pub async fn stay_a_member(membership: &Membership) -> anyhow::Result<()> {
    loop {
        membership.fenced().await;
        membership.rejoin().await?;
    }
}

/// A node that many cannot reach, that hears no manager, or whose disk is in trouble, should not lead the names group.
async fn own_up_to_sickness(local: &LocalDisk, replica: &Replica, membership: &Membership) {
    loop {
        let is_well = membership.is_in_good_standing() && local.store.health.trouble().is_none();
        replica.group.set_handicap(if is_well { 0 } else { Succession::HANDICAP_OF_THE_SICK });
        tokio::time::sleep(Succession::TICK).await;
    }
}

async fn follow_view(replica: &Replica, membership: &Membership) {
    let mut views = membership.watch();
    loop {
        let view = views.borrow_and_update().clone();
        let nodes = view.members.iter().filter(|(name, _)| name.role == Role::Storage);
        nodes.clone().for_each(|(name, node)| replica.client.learn_address(Disk(name.index), &node.address));
        let nodes = nodes.filter(|(name, _)| !view.retired.contains(name));
        replica.group.set_roster(nodes.map(|(&name, node)| (name, node.address.clone())));
        replica.view.send_replace(Some(view));
        replica.news.notify_one();
        if views.changed().await.is_err() {
            return;
        }
    }
}

/// Tells the names group how much room this disk has, more finely the less that is.
async fn keep_measuring(local: &LocalDisk, replica: &Replica, mut rack_file: RackFile) {
    let space = &local.store.space;
    let mut reported = None::<(Receipt, Room, Instant)>;
    loop {
        if replica.group.status().leader.is_some() {
            space.set_names_bytes(replica.group.read_local(Names::bytes));
        }
        space.set_names_file_bytes(replica.group.disk_bytes());
        space.measure_neighbours(rack_file.latest());
        let group = replica.group.status();
        let room = Room {
            replica_waits: group.shortage.is_some(),
            is_spare: !group.voters.contains(&local.disk.name()),
            ..local.store.room()
        };
        let is_near = |old: u64, new: u64, used| {
            old.abs_diff(new) <= ROOM_NOISE_BYTES.max(new.saturating_sub(used) / 16)
        };
        let is_known = |&(receipt, old, at): &(Receipt, Room, Instant)| {
            local.receipt() == Some(receipt)
                && at.elapsed() < MEASURE_AT_LEAST_EVERY
                && is_near(old.capacity_bytes, room.capacity_bytes, local.store.used_bytes())
                && (old.replica_waits, old.is_spare) == (room.replica_waits, room.is_spare)
                && is_near(old.names_bytes, room.names_bytes, space.names_bytes())
        };
        if let Some(receipt) = local.receipt().filter(|_| !reported.as_ref().is_some_and(is_known)) {
            local.report(DiskReport::Measured(room)).await;
            reported = Some((receipt, room, Instant::now()));
        }
        tokio::time::sleep(MEASURE_EVERY).await;
    }
}

async fn keep_reporting(endpoint: &Endpoint, local: &LocalDisk, replica: &Replica, membership: &Membership) {
    let mut group = replica.group.watch();
    let mut standing = None;
    let mut asked = Instant::now();
    let mut stale = true;
    let (started, mut behind_since) = (Instant::now(), None);
    loop {
        if stale || asked.elapsed() >= ASK_EVERY {
            standing = tokio::time::timeout(ASK_TIMEOUT, ask(local)).await.ok();
            asked = Instant::now();
            if let Some(standing) = &standing {
                endpoint.revoke(&standing.revoked, RevocationSource::MetadataService);
                endpoint.set_awaits_revocations(false);
            }
        }
        let status = describe(local, replica, standing.as_ref());
        let behind = status.epoch < membership.view().epoch;
        stale = behind || !status.ready || !status.fully_replicated;
        membership.report(status);
        behind_since = behind.then(|| behind_since.unwrap_or_else(Instant::now));
        // The leader's view is seldom older than this node's for long, unless the leader is overloaded.
        let pause = match behind_since {
            Some(since) => since.elapsed().clamp(TICK_WHILE_STARTING, TICK),
            None if stale && started.elapsed() < ASK_EVERY => TICK_WHILE_STARTING,
            None => TICK,
        };
        tokio::select! {
            () = replica.news.notified() => stale = true,
            _ = group.changed() => stale = true,
            () = tokio::time::sleep(pause) => {}
        }
    }
}

async fn ask(local: &LocalDisk) -> Standing {
    let receipt = local.receipt();
    let NamesReply::Standing(standing) = local.report(DiskReport::Standing).await else {
        unreachable!("the leader answers in kind")
    };
    local.client.learn_map(standing.map.clone());
    local.client.learn_members(&standing.voters);
    local.store.space.set_names_bytes(standing.names_bytes);
    let Some(receipt) = receipt else { return standing };
    local.renew_if_lapsed(receipt, &standing.map);
    if standing.missed {
        local.report(DiskReport::Checked(receipt.life)).await;
        local.sweep_queue.add_all();
    }
    standing
}

fn describe(local: &LocalDisk, replica: &Replica, standing: Option<&Standing>) -> NodeStatus {
    let group = replica.group.status();
    // A member that was replaced while it was away never hears so from Raft, and goes on missing a leader.
    let is_spare = standing.is_some_and(|standing| !standing.voter);
    // A standing from before this life says nothing of what the node has lost.
    let is_alive = |receipt| standing.is_none_or(|standing| standing.map.honours(receipt));
    let ready = local.receipt().is_some_and(is_alive) && (group.caught_up || is_spare);
    let is_counted_out =
        |standing: &Standing| local.store.health.trouble().is_some() && standing.map.is_down(local.disk);
    let fullness = match ready {
        true if !local.store.has_room_for(CHUNK_BYTES_MAX as u64) => {
            Some("the disk is full; delete files, free space on it, or add a storage node")
        }
        true if group.is_leader && !replica.group.read_local(Names::takes_new_names) => {
            Some("the storage nodes have no room for more names; delete files")
        }
        _ => None,
    };
    let shortfall = match standing {
        None => Some("the storage nodes have no leader".into()),
        Some(standing) if !ready && !is_counted_out(standing) => Some("catching up".into()),
        Some(standing) => standing.shortfall.clone(),
    };
    let details = replica.group.read_local(|names| {
        let figures = [
            ("inodes", names.inode_count()),
            ("archive_inodes", names.inode_count_in_logs(sk_archive::FOLDER_NAME)),
            ("leased_inodes", names.leases().count()),
            ("names_requests", replica.leadership.requests.load(Ordering::Relaxed)),
            ("names_log_entries", replica.leadership.log_entries.load(Ordering::Relaxed)),
            ("chunks_short_of_copies", names.catalog().short_count()),
        ];
        figures.into_iter().filter(|_| group.is_leader).map(|(name, value)| (name.into(), value as u64))
    });
    let is_member = !is_spare && group.voters.contains(&replica.disk.name());
    let roles = [
        ("names_member", is_member),
        ("names_leader", group.is_leader),
        (NAMES_LOG_IS_BEHIND, group.is_behind),
    ];
    let (used_bytes, capacity_bytes) = (local.store.used_bytes(), local.store.room().capacity_bytes);
    let trouble = local.warning().or(group.shortage).or(fullness.map(String::from));
    let losses = if ready && group.is_leader { replica.group.read_local(describe_lost_stores) } else { None };
    NodeStatus {
        epoch: standing.map(|standing| standing.epoch).unwrap_or_default(),
        used_bytes: used_bytes
            + local.store.space.held_bytes().min(capacity_bytes.saturating_sub(used_bytes)),
        capacity_bytes: Some(capacity_bytes),
        ready,
        fully_replicated: shortfall.is_none(),
        note: group.waiting.clone().filter(|_| !is_spare).or(shortfall),
        warning: trouble.into_iter().chain(losses).reduce(|first, second| format!("{first}; also, {second}")),
        details: details.chain(roles.map(|(name, value)| (name.into(), value.into()))).collect(),
        ..NodeStatus::default()
    }
}

/// A file does not know its names, so this gives inode numbers.
fn describe_lost_stores(names: &Names) -> Option<String> {
    let files = names.files_with_lost_stores();
    let more = files.len().checked_sub(LISTED_FILES_MAX).filter(|&more| more > 0);
    let listed = files.take(LISTED_FILES_MAX).flat_map(|id| names.tree().attributes(id));
    let list = listed
        .map(|file| format!("inode {} of user {}", file.inode.0, file.uid))
        .chain(more.map(|more| format!("and {more} more")))
        .reduce(|list, next| format!("{list}, {next}"))?;
    Some(format!(
        "a login machine has lost stores to mapped files, which have their earlier bytes: {list}; find each with \
         `find -inum`, and write it again, replace it or remove it"
    ))
}
