//! Tells a load controller what it asks about a job, and carries out what it decides.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crate::cache::Cache;
use crate::policy::load::{Activity, Findings, LoadControl, Measurement, ThreadUse};
use crate::reclaim::Reclaimer;
use crate::table::Region;

/// What the kernel says of a job's threads.
pub trait Scheduler {
    fn cpus(&self) -> usize;

    /// What a fault costs its own thread in CPU time. Hosts differ threefold in that.
    fn fault_cost(&self) -> Duration {
        Duration::from_micros(5)
    }

    fn cpu_time(&self, thread: u32) -> Option<Duration>;

    fn activity(&self, thread: u32) -> Activity;
}

/// Returns how long to wait before the next call, or `None` if the job's faults have stopped.
pub fn review(
    cache: &Cache,
    reclaimer: &Reclaimer,
    control: &mut dyn LoadControl,
    scheduler: &dyn Scheduler,
    now: Instant,
) -> Option<Duration> {
    let inquiry = control.inquire(now, &cache.active.lock(&*cache.host));
    let activities = inquiry.threads.into_iter().map(|thread| (thread, scheduler.activity(thread))).collect();
    let measurement = inquiry.wants_measurement.then(|| measure(cache, scheduler));

    let mut active = cache.active.lock(&*cache.host);
    let next = control.review(now, Findings { activities, measurement }, &mut active);
    cache.is_in_force.store(active.is_in_force(), Relaxed);
    let (released, to_probe) = (std::mem::take(&mut active.released), std::mem::take(&mut active.to_probe));
    drop(active);
    cache.resume(released);
    if !to_probe.is_empty() {
        probe(cache, reclaimer, &to_probe);
    }
    next
}

pub fn is_in_force(cache: &Cache) -> bool {
    cache.is_in_force.load(Relaxed)
}

pub fn is_held(cache: &Cache, thread: u32) -> bool {
    is_in_force(cache) && cache.active.lock(&*cache.host).is_held(thread)
}

fn measure(cache: &Cache, scheduler: &dyn Scheduler) -> Measurement {
    let of =
        |(id, faults)| (id, ThreadUse { faults, cpu_time: scheduler.cpu_time(id), ..ThreadUse::default() });
    let mut threads: BTreeMap<u32, ThreadUse> =
        cache.threads.take_faults(&*cache.host).into_iter().map(of).collect();
    let (mut processes, mut homes) = (BTreeMap::new(), BTreeMap::new());
    cache.shards.for_each(|locked| {
        for (&space, part) in &locked.shard.parts {
            let pages = |region: &Region| region.cached().max(region.stored());
            *processes.entry(space).or_insert(0) += part.table.regions.values().map(pages).sum::<u64>();
            for region in part.table.regions.values() {
                if let Some(thread) = threads.get_mut(&region.owner) {
                    (thread.cached, thread.own) =
                        (thread.cached + region.cached(), thread.own + pages(region));
                    homes.insert(region.owner, space);
                }
            }
        }
    });
    homes
        .into_iter()
        .for_each(|(id, space)| _ = threads.entry(id).and_modify(|it| it.process = processes[&space]));
    Measurement {
        threads,
        limit: cache.budget.geometry().limit,
        shared: cache.budget.counts().shared,
        cpus: scheduler.cpus(),
        fault_cost: scheduler.fault_cost(),
        refault_chance: cache.displacement.chance(),
    }
}

/// Has a region evicted that one of `threads` has in the cache.
fn probe(cache: &Cache, reclaimer: &Reclaimer, threads: &[u32]) {
    let mut theirs = Vec::new();
    cache.shards.for_each(|locked| {
        for (&space, part) in &locked.shard.parts {
            let regions =
                part.table.regions.iter().filter(|(_, it)| it.cached() > 0 && threads.contains(&it.owner));
            theirs.extend(regions.map(|(&index, _)| (space, index)));
        }
    });
    // The last one is no longer among them, so this moves on even when the clock does not.
    let draw = (cache.budget.now().0 + theirs.len() as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
    if let Some(&(space, region)) = theirs.get(draw as usize % theirs.len().max(1)) {
        reclaimer.probe(cache, space, region);
    }
}
