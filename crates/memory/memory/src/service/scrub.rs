//! Checks every frame now and then, so that a bad copy is replaced while the other is still good.

use std::thread::sleep;
use std::time::Duration;

use sk_protocol::memory::Found;
use sk_protocol::page::PAGE_BYTES;

use crate::monitor::Monitor;

const BYTES_PER_SECOND: f64 = (32 << 20) as f64;
/// Hashing these takes about 0.2 ms, which is all that a read on the same CPU can be made to wait.
const PAGES_AT_ONCE: usize = 256;
/// So does decompressing these.
const COMPRESSED_AT_ONCE: usize = 24;
/// Between passes, so that a node with little or nothing to check hardly wakes.
const REST: Duration = Duration::from_secs(10);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// Reads that are served meanwhile never wait for a lock, since pages are hashed outside it.
pub fn run(monitor: &Monitor) -> ! {
    let store = &monitor.store;
    loop {
        sleep(REST);
        for (job, region) in store.groups().flat_map(|group| store.regions(group)) {
            let at_once = if store.has_compressed(job, region) { COMPRESSED_AT_ONCE } else { PAGES_AT_ONCE };
            for pages in store.held(job, region).chunks(at_once) {
                if store.read_checked(job, pages).filter(|page| matches!(page, Err(Found::Damaged))).count()
                    > 0
                {
                    monitor.repair_due.notify_one();
                }
                let bytes = pages.len() * PAGE_BYTES;
                monitor.scrubbed_bytes.inc_by(bytes as u64);
                sleep(Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND));
            }
        }
    }
}

/// A disk that dies while nobody reads it must not go on counting as a copy until the scrub gets there.
pub fn sample_disk(monitor: &Monitor) -> ! {
    let store = &monitor.store;
    let mut groups = Vec::from_iter(store.groups());
    for turn in 0.. {
        sleep(SAMPLE_INTERVAL);
        if store.slots.used() == 0 || monitor.disk_failure().is_some() {
            continue;
        }
        let Some((place, (job, pages))) = groups
            .iter()
            .enumerate()
            .find_map(|(place, &group)| Some((place, store.spilled_sample(group, turn)?)))
        else {
            continue;
        };
        groups.rotate_left(place + 1);
        if store.read_checked(job, &pages).filter(|page| matches!(page, Err(Found::Damaged))).count() > 0 {
            monitor.repair_due.notify_one();
        }
    }
    unreachable!("turns do not run out")
}
