//! Tells the manager how this node and the rack's files are doing.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use sk_consensus::Succession;
use sk_membership::Membership;
use sk_protocol::manager::NodeStatus;
use sk_protocol::storage::{CHUNK_BYTES_MAX, DiskReport, NamesReply, Standing};
use sk_transport::NodeContext;

use crate::leader::Replica;
use crate::upkeep::LocalDisk;

const TICK: Duration = Duration::from_millis(500);
const TICK_WHILE_STARTING: Duration = Duration::from_millis(50);
/// While all is well, a change is noticed by a new view or by the leader, so this is only a safety net.
const ASK_EVERY: Duration = Duration::from_secs(5);
const ASK_TIMEOUT: Duration = Duration::from_secs(2);

pub async fn report_to_manager(
    context: &NodeContext,
    local: &LocalDisk,
    replica: &Replica,
) -> anyhow::Result<()> {
    let membership = Membership::join(context, local.store.capacity_bytes(), 0).await?;
    tokio::select! {
        failure = stay_a_member(&membership) => failure,
        () = follow_view(replica, &membership) => Ok(()),
        () = own_up_to_sickness(replica, &membership) => Ok(()),
        () = keep_reporting(local, replica, &membership) => Ok(()),
    }
}

/// A fence costs a storage node nothing: the names group decides what its disk is worth.
async fn stay_a_member(membership: &Membership) -> anyhow::Result<()> {
    loop {
        membership.fenced().await;
        membership.rejoin().await?;
    }
}

/// A node that many cannot reach, or that hears no manager, should not lead the names group.
async fn own_up_to_sickness(replica: &Replica, membership: &Membership) {
    loop {
        let is_well = membership.is_in_good_standing();
        replica.group.set_handicap(if is_well { 0 } else { Succession::HANDICAP_OF_THE_SICK });
        tokio::time::sleep(Succession::TICK).await;
    }
}

async fn follow_view(replica: &Replica, membership: &Membership) {
    let mut views = membership.watch();
    loop {
        replica.view.send_replace(Some(views.borrow_and_update().clone()));
        replica.news.notify_one();
        if views.changed().await.is_err() {
            return;
        }
    }
}

async fn keep_reporting(local: &LocalDisk, replica: &Replica, membership: &Membership) {
    let mut group = replica.group.watch();
    let mut standing = None;
    let mut asked = Instant::now();
    let mut stale = true;
    let started = Instant::now();
    loop {
        if stale || asked.elapsed() >= ASK_EVERY {
            standing = tokio::time::timeout(ASK_TIMEOUT, ask(local)).await.ok();
            asked = Instant::now();
        }
        let status = describe(local, replica, standing.as_ref());
        let behind = status.epoch < membership.view().epoch;
        stale = behind || !status.ready || !status.fully_replicated;
        membership.report(status);
        let soon = behind || (stale && started.elapsed() < ASK_EVERY);
        tokio::select! {
            () = replica.news.notified() => stale = true,
            _ = group.changed() => stale = true,
            () = tokio::time::sleep(if soon { TICK_WHILE_STARTING } else { TICK }) => {}
        }
    }
}

async fn ask(local: &LocalDisk) -> Standing {
    let NamesReply::Standing(standing) = local.report(DiskReport::Standing).await else {
        unreachable!("the leader answers in kind")
    };
    local.client.learn_map(standing.map.clone());
    if standing.missed
        && let Some(&life) = local.life.get()
    {
        local.report(DiskReport::Checked(life)).await;
        local.sweep_queue.add_all();
    }
    standing
}

fn describe(local: &LocalDisk, replica: &Replica, standing: Option<&Standing>) -> NodeStatus {
    let group = replica.group.status();
    // A member that was replaced while it was away never hears so from Raft, and goes on missing a leader.
    let is_spare = standing.is_some_and(|standing| !standing.voter);
    let ready = local.life.get().is_some() && (group.caught_up || is_spare);
    let shortfall = match standing {
        None => Some("the storage nodes have no leader".into()),
        Some(_) if !ready => Some("catching up".into()),
        Some(standing) => standing.shortfall.clone(),
    };
    let details = replica.group.read_local(|names| {
        let figures = [
            ("inodes", names.inode_count()),
            ("leased_inodes", names.leases().count()),
            ("names_requests", replica.leadership.requests.load(Ordering::Relaxed)),
            ("chunks_short_of_copies", names.catalog().short_count()),
        ];
        figures.into_iter().filter(|_| group.is_leader).map(|(name, value)| (name.into(), value as u64))
    });
    let is_member = !is_spare && group.voters.contains(&replica.disk.name());
    let roles = [("names_member", is_member), ("names_leader", group.is_leader)];
    NodeStatus {
        epoch: standing.map(|standing| standing.epoch).unwrap_or_default(),
        used_bytes: local.store.used_bytes(),
        ready,
        fully_replicated: shortfall.is_none(),
        note: group.waiting.clone().filter(|_| !is_spare).or(shortfall),
        warning: (!local.store.has_room_for(CHUNK_BYTES_MAX as u64))
            .then(|| "the disk is full; delete files, free space on it, or add a storage node".into()),
        details: details.chain(roles.map(|(name, value)| (name.into(), value.into()))).collect(),
        ..NodeStatus::default()
    }
}
