//! Keeps frames free by compressing and spilling pages, and brings pages back when there is room.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use sk_protocol::page::PAGE_BYTES;
use sk_protocol::placement::{Pressure, Room};

use crate::budget::HANDLE_BYTES;
use crate::monitor::Monitor;
use crate::node::Fill;
use crate::store::{Census, Form, Means, Plan};

const PAGE: u64 = PAGE_BYTES as u64;
const CALM_INTERVAL: Duration = Duration::from_secs(1);
/// While pages are on disk, or the node is full.
const BUSY_INTERVAL: Duration = Duration::from_millis(100);
/// Enough to keep a disk busy while some compress.
const MOVERS: usize = 3;
/// Recalls stop after this long, to look at what jobs are doing now.
const ROUND: Duration = Duration::from_millis(250);
const WATCH_INTERVAL: Duration = Duration::from_millis(500);

pub fn run(monitor: &Monitor) -> ! {
    let (pool, store) = (&monitor.pool, &monitor.store);
    loop {
        let Round { was_short, has_moved } = round(monitor);
        if let Some(disk) = &monitor.disk {
            // Only this thread's rounds take slots.
            if store.slots.reset_if_unused() {
                disk.truncate();
            }
            disk.measure();
        }
        let is_full = review_room(monitor);
        let is_short = pool.used_bytes() > pool.budget.short_bytes;
        // A node that became short during the round has not yet tried anything, and must not refuse writes.
        let is_stuck = was_short && is_short && !has_moved;
        if pool.set_stuck(is_stuck) {
            monitor.report_due.notify_one();
        }
        if is_stuck {
            std::thread::sleep(BUSY_INTERVAL);
        } else if !has_moved {
            let is_busy = is_full || store.slots.used() > 0;
            pool.wait_for_review(if is_busy { BUSY_INTERVAL } else { CALM_INTERVAL });
        }
    }
}

/// Times the disk's calls, and reviews the node's room also while [`run`] waits for one.
pub async fn watch_disk(monitor: Arc<Monitor>) {
    let Some(disk) = &monitor.disk else { return };
    loop {
        tokio::time::sleep(WATCH_INTERVAL).await;
        disk.pass(WATCH_INTERVAL);
        if !disk.answers() && monitor.pool.used_bytes() > monitor.pool.budget.short_bytes {
            monitor.pool.set_stuck(true);
        }
        review_room(&monitor);
    }
}

/// Returns whether the node is full.
pub fn review_room(monitor: &Monitor) -> bool {
    let (pool, slots) = (&monitor.pool, &monitor.store.slots);
    slots.set_limit(monitor.disk.as_ref().map_or(0, |disk| disk.usable_bytes() / PAGE));
    let space_bytes = pool.budget.promised_bytes + slots.limit() * PAGE;
    let fill = Fill {
        used_bytes: pool.frames_bytes() + slots.used() * PAGE,
        space_bytes,
        dram_bytes: pool.budget.frames_bytes,
        has_spilled: slots.used() > 0,
        takes_writes: pool.used_bytes() <= pool.budget.repair_bytes,
        is_full_of_records: pool.is_full_of_records(),
    };
    // All under the node's lock, so that an older review never replaces a newer one.
    monitor.act(|node| {
        let pressure = node.review_room(monitor.now(), monitor.grace, fill);
        if let Some(disk) = &monitor.disk {
            // No disk can help a node whose DRAM is taken by records.
            let has_pages_to_spill = pool.frames_bytes() > pool.budget.frames_bytes / 4;
            if has_pages_to_spill && node.alone_starves_a_write(monitor.now()) {
                disk.blame(slots.free() > 0);
            } else if !disk.has_shrunk() || !node.view().placement.uses(node.id().name) {
                disk.note_large_enough();
            }
            // Disks that are all slow, as when nodes share one, must not all rest.
            if !node.others_have_room() {
                disk.end_rest();
            } else if !fill.takes_writes && node.may_be_spared() {
                disk.blame_if_it_lags();
            }
        }
        if !node.others_have_room() {
            monitor.rest.lock().end();
        } else if monitor.failure().is_none() && node.is_too_small(monitor.now(), space_bytes) {
            monitor.rest.lock().begin(monitor.now());
        }
        let failure = monitor.failure();
        let room = Room { space_bytes, pressure: failure.as_ref().map_or(pressure, |_| Pressure::Failed) };
        if std::mem::replace(&mut *monitor.room.lock(), room) != room {
            failure.inspect(|failure| tracing::warn!("this node leaves its groups: {failure}"));
            monitor.report_due.notify_one();
        }
        node.is_short_of_room()
    })
}

struct Round {
    was_short: bool,
    /// Some page has changed its form.
    has_moved: bool,
}

fn round(monitor: &Monitor) -> Round {
    let (pool, store) = (&monitor.pool, &monitor.store);
    let (me, view) = (monitor.membership.id(), monitor.membership.view());
    let was_uncounted = pool.uncounted_bytes();
    let mut census = store.census(monitor.now(), me, &view.placement);
    account(monitor, &census, was_uncounted);
    let is_short = pool.used_bytes() > pool.budget.short_bytes;
    let holdings = if is_short || store.slots.used() > 0 {
        std::mem::take(&mut census.holdings)
    } else {
        BTreeMap::new()
    };
    monitor.act(|node| node.set_holdings(holdings));
    if !is_short && census.regions.iter().all(|region| region.counts.compressed + region.counts.spilled == 0)
    {
        return Round { was_short: false, has_moved: false };
    }

    let has_disk_room =
        store.slots.free() > 0 && monitor.disk.as_ref().is_some_and(|disk| !disk.is_full() && disk.answers());
    let means = Means { compresses: monitor.compresses, has_disk_room };
    let plan = Mutex::new(Plan::new(census, means, pool.budget.target_bytes, is_short));
    let deadline = monitor.now() + ROUND;
    // Recalls go one at a time, since each counts on the room that it has seen.
    let helpers = if is_short { MOVERS - 1 } else { 0 };
    let has_moved = std::thread::scope(|scope| {
        let helpers: Vec<_> =
            (0..helpers).map(|_| scope.spawn(|| carry_out(monitor, &plan, deadline))).collect();
        let moved = carry_out(monitor, &plan, deadline);
        moved + helpers.into_iter().map(|helper| helper.join().expect("a panic aborts")).sum::<u64>() > 0
    });
    Round { was_short: is_short, has_moved }
}

fn account(monitor: &Monitor, census: &Census, was_uncounted: u64) {
    let total = |count: fn(&crate::store::Counts) -> u64| -> u64 {
        census.regions.iter().map(|region| count(&region.counts)).sum()
    };
    let handles = monitor.pool.frames_bytes() / PAGE + monitor.store.slots.used();
    let lists_bytes: u64 = census.holdings.values().map(|holding| holding.records_bytes).sum();
    let records_bytes = lists_bytes + handles * HANDLE_BYTES;
    monitor.pool.set_records(records_bytes, was_uncounted);
    monitor.figures.records_bytes.store(records_bytes, Ordering::Relaxed);
    let on_disk = census.regions.iter().filter(|region| region.is_first_copy).map(|one| one.counts.spilled);
    let figures = &monitor.figures;
    let news = [
        (&figures.compressed_bytes, total(|counts| counts.compressed.into()) * PAGE),
        (&figures.compressed_into_bytes, total(|counts| counts.compressed_bytes)),
        (&figures.spilled_bytes, total(|counts| counts.spilled.into()) * PAGE),
        (&figures.spilled_first_copy_bytes, on_disk.map(u64::from).sum::<u64>() * PAGE),
    ];
    for (figure, bytes) in news {
        if figure.swap(bytes, Ordering::Relaxed) != bytes {
            monitor.report_due.notify_one();
        }
    }
}

/// Returns how many pages it moved.
fn carry_out(monitor: &Monitor, plan: &Mutex<Plan>, deadline: Duration) -> u64 {
    let (store, mut total) = (&monitor.store, 0);
    let next = || plan.lock().next(monitor.pool.used_bytes());
    while (total == 0 || monitor.now() < deadline)
        && let Some(next) = next()
    {
        for converted in store.begin_move(next).into_iter().map_while(|batch| store.convert(batch)) {
            let kinds = store.finish_move(converted);
            for (bytes, pages) in monitor.figures.moved_bytes.iter().zip(kinds) {
                bytes.fetch_add(pages * PAGE, Ordering::Relaxed);
            }
            let moved: u64 = kinds.iter().sum();
            let counter = match next.to {
                Form::Plain => &monitor.recalled_bytes,
                Form::Compressed => &monitor.compression_bytes,
                Form::Spilled => &monitor.spilling_bytes,
            };
            counter.inc_by(moved * PAGE);
            total += moved;
        }
        if total > 0 {
            plan.lock().note_progress();
            monitor.pool.make_way_for_records();
        }
        // A page that could not be read is wanted from now on.
        if store.wanted_count(store.group_of(next.job.attempt, next.region)) > 0 {
            monitor.repair_due.notify_one();
        }
    }
    total
}
