//! Tells the nodes to delete the chunks that have fallen out of use.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use sk_protocol::storage::{ChunkId, ChunkRequest, Disk};

use super::Replica;

const TICK: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_secs(5);

pub async fn run(replica: &Replica) {
    let mut seen = None;
    let mut missed_some = BTreeSet::new();
    loop {
        let (trash, map) = replica.group.read_local(|names| {
            let catalog = names.catalog();
            (
                seen.replace(catalog.trashed_ever()).and_then(|seen| catalog.trash_since(seen)),
                catalog.map().clone(),
            )
        });
        if trash.is_none() {
            missed_some.extend(map.disks.keys());
        }
        let mut deletions = BTreeMap::<Disk, Vec<ChunkId>>::new();
        for (chunk, holders) in trash.unwrap_or_default() {
            holders.into_iter().for_each(|disk| deletions.entry(disk).or_default().push(chunk));
        }
        let mut requests: BTreeMap<_, _> =
            deletions.into_iter().map(|(disk, chunks)| (disk, ChunkRequest::Delete(chunks))).collect();
        requests
            .extend(std::mem::take(&mut missed_some).into_iter().map(|disk| (disk, ChunkRequest::SweepAll)));
        // A node that was counted out sweeps when it returns.
        requests.retain(|&disk, _| !map.is_down(disk));
        let sent = requests.into_iter().map(|(disk, request)| async move {
            replica.client.ask_disk(disk, request, TIMEOUT).await.is_err().then_some(disk)
        });
        missed_some.extend(join_all(sent).await.into_iter().flatten());
        tokio::time::sleep(TICK).await;
    }
}
