//! Tells the nodes to delete the chunks that have fallen out of use.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sk_protocol::storage::{ChunkRequest, Disk};

use super::Replica;

const TICK: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_secs(5);
/// A node that is owed more deletions than this sweeps its disk instead.
const OWED_MAX: usize = 1 << 16;

/// Each node has one request under way at most, and waits for no other node.
pub async fn run(replica: &Replica) {
    let mut seen = None;
    let (mut owed, mut busy) = (BTreeMap::<Disk, ChunkRequest>::new(), BTreeSet::new());
    let mut under_way = FuturesUnordered::new();
    loop {
        let (trash, map) = replica.group.read_local(|names| {
            let catalog = names.catalog();
            (
                seen.replace(catalog.trashed_ever()).and_then(|seen| catalog.trash_since(seen)),
                catalog.map().clone(),
            )
        });
        if trash.is_none() {
            owed.extend(map.disks.keys().map(|&disk| (disk, ChunkRequest::SweepAll)));
        }
        for (chunk, holders) in trash.unwrap_or_default() {
            for disk in holders {
                match owed.entry(disk).or_insert(ChunkRequest::Delete(Vec::new())) {
                    ChunkRequest::Delete(chunks) if chunks.len() < OWED_MAX => chunks.push(chunk),
                    request => *request = ChunkRequest::SweepAll,
                }
            }
        }
        // A node that was counted out sweeps when it returns.
        owed.retain(|&disk, _| !map.is_down(disk));
        for (disk, request) in owed.extract_if(.., |&disk, _| busy.insert(disk)) {
            under_way.push(async move { (disk, replica.client.ask_disk(disk, request, TIMEOUT).await) });
        }
        let next_tick = tokio::time::Instant::now() + TICK;
        while let Ok(Some((disk, outcome))) = tokio::time::timeout_at(next_tick, under_way.next()).await {
            busy.remove(&disk);
            owed.extend(outcome.is_err().then_some((disk, ChunkRequest::SweepAll)));
        }
        tokio::time::sleep_until(next_tick).await;
    }
}
