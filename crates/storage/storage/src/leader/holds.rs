//! Tells each disk how much room it must hold for reserved bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sk_protocol::storage::{ChunkRequest, Disk, HOLD_LASTS, Life};

use super::Replica;

const TICK: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_secs(2);
const RENEW_AFTER: Duration = Duration::from_secs(HOLD_LASTS.as_secs() / 8);

/// Each node has one request under way at most, and waits for no other node.
pub async fn run(replica: &Replica) {
    let (mut told, mut busy) = (BTreeMap::<Disk, (Life, u64, Instant)>::new(), BTreeSet::new());
    let mut under_way = FuturesUnordered::new();
    loop {
        let holds: Vec<_> = replica.group.read_local(|names| {
            let life = |disk| names.catalog().map().disks[&disk].life;
            names.holds().into_iter().map(|(disk, bytes)| (disk, life(disk), bytes)).collect()
        });
        for (disk, life, bytes) in holds {
            let is_known = told.get(&disk).is_some_and(|&(told_life, told_bytes, at)| {
                (told_life, told_bytes) == (life, bytes) && (bytes == 0 || at.elapsed() < RENEW_AFTER)
            });
            if !is_known && busy.insert(disk) {
                under_way.push(async move {
                    let answer = replica.client.ask_disk(disk, ChunkRequest::Hold { bytes }, TIMEOUT).await;
                    (disk, answer.map(|_| (life, bytes, Instant::now())))
                });
            }
        }
        let next_tick = tokio::time::Instant::now() + TICK;
        loop {
            tokio::select! {
                Some((disk, outcome)) = under_way.next() => {
                    busy.remove(&disk);
                    told.remove(&disk);
                    told.extend(outcome.map(|known| (disk, known)));
                }
                () = replica.leadership.new_reservation.notified() => break,
                () = tokio::time::sleep_until(next_tick) => break,
            }
        }
    }
}
