//! Answers other memory nodes that repair, compute nodes that got a bad page, `inspect` and `down`.

use std::sync::Arc;

use sk_protocol::ids::Role;
use sk_protocol::memory::{Answer, Found, JobKey, MAX_PAGES, Query, Usage};
use sk_protocol::page::{PAGE_BYTES, PageVersion, REGION_PAGES, SpaceId};
use sk_protocol::placement::GroupId;
use sk_protocol::rpc::Payload;
use sk_transport::Peer;
use tokio::sync::watch;

use crate::monitor::Monitor;

/// Pages may be on disk, and pass through the heap. So only a few are answered at once, on threads of their own.
///
/// There is a monitor once the node has joined the rack. Until then it holds nothing, and other queries wait.
pub async fn serve(
    mut joined: watch::Receiver<Option<Arc<Monitor>>>,
    peer: Peer,
    query: Query,
) -> Result<Answer, String> {
    if matches!((&peer, &query), (Peer::Admin, Query::FindAny)) && joined.borrow().is_none() {
        return Ok(Answer::IsKept(false));
    }
    let monitor = joined.wait_for(Option::is_some).await.ok().and_then(|monitor| monitor.clone());
    let monitor = monitor.ok_or("the node could not join the rack")?;
    let _turn = monitor.queries.acquire().await;
    let answering = monitor.clone();
    let answer = tokio::task::spawn_blocking(move || answer(&answering, &peer, query));
    answer.await.map_err(|error| error.to_string())?
}

fn answer(monitor: &Monitor, peer: &Peer, query: Query) -> Result<Answer, String> {
    match (peer, query) {
        (_, Query::Pull { pages, .. } | Query::Check { pages, .. }) if pages.len() > MAX_PAGES => {
            Err(format!("ask for at most {MAX_PAGES} pages at a time"))
        }
        (Peer::Node(name), Query::Pull { job, pages }) if name.role == Role::Memory => {
            Ok(give(monitor, job, pages.into_iter().map(Some).collect()))
        }
        (Peer::Node(name), Query::Check { job, pages }) if *name == job.owner.name => {
            give(monitor, job, pages.into_iter().map(Some).collect());
            Ok(Answer::Checked)
        }
        (Peer::Admin, Query::Describe { job, groups }) => describe(monitor, job, &groups),
        (Peer::Admin, Query::Peek { job, space, region }) => peek(monitor, job, space, region),
        (Peer::Node(name), Query::FindPinned { job, group }) if name.role == Role::Manager => {
            check_holds(monitor, group)?;
            Ok(Answer::IsKept(monitor.store.shards(group).contains_key(&job)))
        }
        (Peer::Admin, Query::FindAny) => {
            Ok(Answer::IsKept(monitor.store.groups().any(|group| !monitor.store.shards(group).is_empty())))
        }
        _ => Err(format!("{peer} may not ask that of a memory node")),
    }
}

fn give(monitor: &Monitor, job: JobKey, pages: Vec<Option<PageVersion>>) -> Answer {
    let mut contents = Vec::with_capacity(pages.len() * PAGE_BYTES);
    let named: Vec<_> = pages.iter().flatten().copied().collect();
    let mut frames = monitor.store.read_checked(job, &named);
    let fetch = |page: Option<_>| match page.and_then(|_| frames.next()) {
        Some(Ok(frame)) => {
            contents.extend_from_slice(&frame);
            Found::Intact
        }
        Some(Err(found)) => found,
        None => Found::Absent,
    };
    let found: Vec<Found> = pages.into_iter().map(fetch).collect();
    if found.contains(&Found::Damaged) {
        monitor.repair_due.notify_one();
    }
    Answer::Pages { found, contents: Payload::from(contents) }
}

fn describe(monitor: &Monitor, job: JobKey, groups: &[GroupId]) -> Result<Answer, String> {
    let mut usage = Usage::default();
    for &group in groups {
        check_holds(monitor, group)?;
        if let Some(shard) = monitor.store.shards(group).get(&job) {
            shard.add_usage(&mut usage);
        }
    }
    Ok(Answer::Usage(usage))
}

fn peek(monitor: &Monitor, job: JobKey, space: SpaceId, region: u64) -> Result<Answer, String> {
    let group = monitor.store.group_of(job.attempt, region);
    check_holds(monitor, group)?;
    let table = match monitor.store.shards(group).get(&job) {
        Some(shard) if shard.has_gaps => return Err("part of that memory was lost".into()),
        Some(shard) => shard.table(space, region),
        None => vec![None; REGION_PAGES],
    };
    Ok(give(monitor, job, table))
}

fn check_holds(monitor: &Monitor, group: GroupId) -> Result<(), String> {
    match monitor.act(|node| node.holds(group)) {
        true => Ok(()),
        false => Err("its pages are being moved; try again".into()),
    }
}
