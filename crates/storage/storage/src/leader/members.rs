//! Follows the manager's view: counts out nodes that stay away, and keeps the group at full strength.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use sk_consensus::GroupStatus;
use sk_protocol::domains::Domains;
use sk_protocol::ids::{NodeName, Role};
use sk_protocol::size::ByteSize;
use sk_protocol::storage::{COPIES, Disk, DiskMap, DiskState, Standing};
use sk_protocol::view::{MemberState, RackView};

use super::{Leadership, Replica};
use crate::names::{Catalog, Command, Names};

const TICK: Duration = Duration::from_millis(250);
/// Long enough for a restart, which would otherwise have the whole disk copied for nothing.
const COUNT_OUT_AFTER: Duration = Duration::from_secs(4);

/// What the manager's view makes of a disk.
pub fn seen_as(view: &RackView, disk: Disk) -> DiskState {
    match view.members.get(&disk.name()).map(|member| member.state) {
        Some(MemberState::Up) => DiskState::Up,
        Some(MemberState::Draining) => DiskState::Draining,
        _ => DiskState::Down,
    }
}

/// The storage nodes' failure domains that the view has, and the map does not.
fn new_domains(view: &RackView, map: &DiskMap) -> Option<Domains> {
    let mut news = view.domains.clone();
    news.0.retain(|&name, domain| name.role == Role::Storage && !map.domains.has(name, domain));
    (!news.0.is_empty()).then_some(news)
}

/// Whether the node is in the failure domain of another voter, though there are domains enough for all.
fn is_crowded(map: &DiskMap, voters: &BTreeSet<NodeName>, name: NodeName) -> bool {
    let others: Vec<_> =
        voters.iter().filter(|&&other| other != name).map(|other| Disk(other.index)).collect();
    !map.is_apart(Disk(name.index), &others)
}

pub async fn run(replica: &Replica) {
    tokio::join!(follow_view(replica), replace_voters(replica));
}

async fn follow_view(replica: &Replica) {
    let mut away_since = BTreeMap::new();
    loop {
        let map = replica.group.read_local(|names| names.catalog().map().clone());
        replica.client.learn_map(map.clone());
        let view = replica.view.borrow().clone();
        if let Some(domains) = view.as_ref().and_then(|view| new_domains(view, &map)) {
            _ = replica.group.propose(&Command::SetDomains(domains)).await;
        }
        // A node that was counted out comes back by saying so itself.
        for (&disk, info) in map.disks.iter().filter(|(_, info)| info.state != DiskState::Down) {
            let state = view.as_ref().map_or(info.state, |view| seen_as(view, disk));
            if state != DiskState::Down {
                away_since.remove(&disk);
            } else if away_since.entry(disk).or_insert_with(Instant::now).elapsed() < COUNT_OUT_AFTER {
                continue;
            }
            if state != info.state {
                tracing::info!(node = ?disk, ?state, "a storage node's state changes");
                away_since.remove(&disk);
                _ = replica.group.propose(&Command::SetDiskState(disk, state)).await;
            }
        }
        tokio::time::sleep(TICK).await;
    }
}

async fn replace_voters(replica: &Replica) {
    loop {
        tokio::time::sleep(TICK).await;
        let GroupStatus { voters, lagging, .. } = replica.group.status();
        let Some(view) = replica.view.borrow().clone() else { continue };
        let Some(better) = replica.group.read_local(|names| better_voters(names, &view, &voters, &lagging))
        else {
            continue;
        };
        tracing::info!(from = ?voters, to = ?better.keys(), "changing the members of the names group");
        let all_present = |view: &RackView| {
            better
                .keys()
                .all(|name| voters.contains(name) || seen_as(view, Disk(name.index)) == DiskState::Up)
        };
        let mut views = replica.view.subscribe();
        tokio::select! {
            _ = replica.group.set_voters(better.clone()) => {}
            _ = views.wait_for(|view| !view.as_deref().is_some_and(all_present)) => {}
        }
    }
}

/// One step towards three members that are up, each in a failure domain of its own. A member leaves only if three remain.
fn better_voters(
    names: &Names,
    view: &RackView,
    voters: &BTreeSet<NodeName>,
    lagging: &BTreeSet<NodeName>,
) -> Option<BTreeMap<NodeName, String>> {
    let catalog = names.catalog();
    let disks = &catalog.map().disks;
    let record = |name: &NodeName| catalog.record(Disk(name.index));
    let waits = |name: &NodeName| record(name).is_some_and(|record| record.replica_waits);
    let has_room = |name: &NodeName| {
        !waits(name) && record(name).is_some_and(|record| record.names_limit >= Some(names.bytes() / 2))
    };
    let state = |name: &NodeName| disks.get(&Disk(name.index)).map(|info| info.state);
    let seen = |name: &NodeName| seen_as(view, Disk(name.index));
    let has_failed = |name: &NodeName| record(name).is_some_and(|record| record.has_failed);
    let is_gone = |name: &&NodeName| {
        state(name) == Some(DiskState::Down) && (seen(name) == DiskState::Down || has_failed(name))
    };
    let is_leaving = |name: &&NodeName| state(name) == Some(DiskState::Draining);
    let is_up = |name: &NodeName| state(name) == Some(DiskState::Up) && seen(name) == DiskState::Up;
    let is_full = |name: &&NodeName| lagging.contains(name) && waits(name);
    let unwanted =
        voters.iter().find(is_gone).or(voters.iter().find(is_full)).or(voters.iter().find(is_leaving));
    let crowded = voters.iter().rfind(|&&name| is_crowded(catalog.map(), voters, name));
    let mut better = voters.clone();
    if voters.len() > COPIES {
        better.remove(unwanted.or(voters.iter().find(|name| !is_up(name))).or(crowded).or(voters.last())?);
    } else {
        let is_for_domains = voters.len() == COPIES && unwanted.is_none();
        if voters.len() == COPIES {
            better.remove(unwanted.or(crowded.filter(|_| lagging.is_empty() && voters.iter().all(is_up)))?);
        }
        let others = disks.keys().map(|disk| disk.name());
        let candidates = others.filter(|name| !voters.contains(name) && is_up(name) && has_room(name));
        let (crowds, newcomer) =
            candidates.map(|name| (is_crowded(catalog.map(), &better, name), name)).min()?;
        if crowds && is_for_domains {
            return None;
        }
        better.insert(newcomer);
    }
    better.into_iter().map(|name| Some((name, disks.get(&Disk(name.index))?.address.clone()))).collect()
}

pub fn standing(replica: &Replica, names: &Names, disk: Disk) -> Standing {
    let view = replica.view.borrow().clone().unwrap_or_default();
    let map = names.catalog().map();
    let voters: Vec<_> = replica.group.status().voters.iter().map(|name| Disk(name.index)).collect();
    Standing {
        epoch: view.epoch,
        shortfall: shortfall(replica, names.catalog(), &view, disk),
        missed: map.is_down(disk) && seen_as(&view, disk) != DiskState::Down,
        voter: voters.contains(&disk),
        voters,
        names_bytes: names.bytes(),
        map: map.clone(),
        revoked: names.revoked().clone(),
    }
}

fn shortfall(replica: &Replica, catalog: &Catalog, view: &RackView, asker: Disk) -> Option<String> {
    let (map, group) = (catalog.map(), replica.group.status());
    let mut up = 0;
    for (&disk, info) in map.disks.iter().filter(|(_, info)| info.state != DiskState::Down) {
        if seen_as(view, disk) == DiskState::Down {
            return Some(format!("{disk:?} is away"));
        }
        if seen_as(view, disk) != info.state || !catalog.record(disk).is_some_and(|record| record.checked) {
            return Some(format!("{disk:?} is catching up"));
        }
        up += usize::from(info.state == DiskState::Up);
    }
    if up < map.copies() {
        return Some(format!(
            "files need {} storage nodes, and {up} can take copies; start or add one",
            map.copies()
        ));
    }
    let is_missing = |name: &&NodeName| group.lagging.contains(name) || map.is_down(Disk(name.index));
    if let Some(name) = group.voters.iter().find(is_missing) {
        return Some(format!("{name} lacks the latest names"));
    }
    if new_domains(view, map).is_some()
        || group.voters.iter().any(|&name| is_crowded(map, &group.voters, name))
    {
        return Some("the members of the names group are not yet in separate failure domains".into());
    }
    if group.voters.len() != map.copies() {
        return Some("the members of the names group are changing".into());
    }
    let Leadership { repaired_losses, backlog, .. } = &replica.leadership;
    if *repaired_losses.lock() != Some(catalog.losses()) || backlog.lock().is_overdue {
        return Some(match catalog.short_count() {
            0 => "checking that every chunk has its copies".into(),
            count => format!("{count} chunks are short of copies"),
        });
    }
    let held = catalog.record(asker).map_or(0, |record| record.held_bytes);
    (seen_as(view, asker) == DiskState::Draining && (held > 0 || group.voters.contains(&asker.name())))
        .then(|| format!("draining: {} left to move", ByteSize(held)))
}
