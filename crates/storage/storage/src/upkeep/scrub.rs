//! Reads every copy now and then, so that damage is found while the other copies are still good.

use std::time::Duration;

use sk_protocol::size::MIB;
use sk_protocol::storage::{ChunkError, PAGE_ITEMS_MAX};

use super::LocalDisk;

const BYTES_PER_SECOND: u64 = 32 * MIB;
/// A small chunk costs the disk as much as this many bytes in a row.
const SEEK_BYTES: u64 = 64 << 10;
/// Rests are long beside passes, so a small rack is scrubbed often and a large one stays nearly idle.
const REST_PER_PASS: u32 = 15;
const REST_MIN: Duration = Duration::from_secs(20);
const REST_MAX: Duration = Duration::from_secs(7 * 24 * 3600);

pub async fn run(local: &LocalDisk) {
    let mut rest = REST_MIN;
    loop {
        tokio::time::sleep(rest).await;
        let started = tokio::time::Instant::now();
        check_every_copy(local).await;
        if local.store.used_bytes() > 0 {
            super::find_missing(local).await;
            local.sweep_queue.add_all();
        }
        rest = (started.elapsed() * REST_PER_PASS).clamp(REST_MIN, REST_MAX);
    }
}

async fn check_every_copy(local: &LocalDisk) {
    let mut after = None;
    loop {
        let page = local.store.chunks_after(after, PAGE_ITEMS_MAX as usize);
        for &chunk in page.iter().filter(|&&chunk| local.store.has(chunk)) {
            let checked = local.store.check(chunk).await;
            if checked == Err(ChunkError::Damaged) {
                super::report_lost(local, vec![chunk]).await;
            }
            let cost = u64::from(checked.unwrap_or(0)).max(SEEK_BYTES);
            tokio::time::sleep(Duration::from_secs_f64(cost as f64 / BYTES_PER_SECOND as f64)).await;
        }
        if page.len() < PAGE_ITEMS_MAX as usize {
            return;
        }
        after = page.last().copied();
    }
}
