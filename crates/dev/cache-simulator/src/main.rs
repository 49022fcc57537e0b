//! Runs the shipped page cache against a model kernel and model memory nodes, under schedules drawn from a seed.
//!
//! Every thread is a coroutine, and may lose its CPU at each lock that the cache takes and each call that it makes.
//! Programs load, store, map, move, pin, fork and exit. Faults are reported late, twice, or as mere hints. A broken
//! promise panics, and the seed replays it. With `--shared`, other threads use shared objects in the same cache.

mod checks;
mod clock;
mod contents;
mod driver;
mod host;
mod kernel;
mod memory_nodes;
mod page_cache;
mod program;
mod shared;
mod supervisor;
mod tasks;
mod world;

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use clap::Parser;
use sk_cache::control;
use sk_protocol::page::SpaceId;

use crate::tasks::{Tally, wait_for};
use crate::world::{Scenario, World};

thread_local! {
    static RUN: Cell<(u64, Memory)> = const { Cell::new((0, Memory::Private)) };
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Memory {
    Private,
    AlsoShared,
}

#[derive(Parser)]
#[command(about = "Runs splitkernel's page cache against a model kernel, under seeded schedules")]
struct Options {
    /// How many seeds to run
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    /// The first of them
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// Run only this seed, and print what happens
    #[arg(long, conflicts_with_all = ["seeds", "first"])]
    replay: Option<u64>,
    // Gains coverage of shared memory (not measured). Off because some seeds then skip the checks of the limit and
    // the books. Run both ways after changing the cache. See journal/one-cache-for-shared-memory.md and
    // journal/auditing.md.
    /// Give each job shared objects too
    #[arg(long)]
    shared: bool,
}

fn main() {
    let options = Options::parse();
    name_seeds_that_fail();
    let memory = if options.shared { Memory::AlsoShared } else { Memory::Private };
    let tally = match options.replay {
        Some(seed) => run_seed(seed, memory, true),
        None => run_seeds(options.first..options.first + options.seeds, memory),
    };
    tally.iter().for_each(|(what, count)| println!("{count:>12}  {what}"));
}

fn name_seeds_that_fail() {
    sk_sys::panics::make_fatal_after(|panic| {
        let (seed, memory) = RUN.get();
        let shared = if memory == Memory::AlsoShared { " --shared" } else { "" };
        eprintln!(
            "seed {seed} failed (`cargo run --release -p sk-cache-simulator -- --replay {seed}{shared}`): {panic}"
        );
    });
}

fn run_seed(seed: u64, memory: Memory, is_traced: bool) -> Tally {
    RUN.set((seed, memory));
    tasks::run(seed, is_traced, move || run_job(&World::new(Scenario::draw()), memory))
}

fn run_job(world: &Arc<World>, memory: Memory) {
    tasks::note("jobs", format_args!("{:?}", world.scenario));
    let (space, room) = (world.new_space(SpaceId(0)), world.cache.budget().room());
    world.kernel.get().spaces.entry(space.id).or_default().has_agent = true;
    world.spaces.get().insert(space.id, space.clone());
    control::adopt(&world.cache, space.clone());
    driver::start(world);
    program::start(world, space, false);
    if memory == Memory::AlsoShared {
        shared::start(world);
    }
    wait_for("the job", || world.progress.get().processes == 0 && world.nodes.get().is_idle());
    // A killed job's requests are never answered, so its objects stay until its shim ends.
    let is_left = memory == Memory::AlsoShared && world.is_killed();
    if !is_left {
        shared::close(world);
    }
    wait_for("the memory nodes", || world.nodes.get().is_idle());
    world.progress.get().is_over = true;
    wait_for("the driver", || Arc::strong_count(world) == 1);
    if !is_left {
        checks::books_balance(world, room);
    }
}

fn run_seeds(seeds: Range<u64>, memory: Memory) -> Tally {
    let (next, total) = (AtomicU64::new(seeds.start), parking_lot::Mutex::new(Tally::new()));
    let work = || {
        while let seed = next.fetch_add(1, Ordering::Relaxed)
            && seed < seeds.end
        {
            for (what, count) in run_seed(seed, memory, false) {
                *total.lock().entry(what).or_default() += count;
            }
        }
    };
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
    total.into_inner()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_page_keeps_its_contents_through_evictions_maps_moves_and_forks_and_the_books_balance() {
        name_seeds_that_fail();
        run_seeds(0..100, Memory::Private);
    }

    #[test]
    fn shared_objects_keep_their_contents_through_evictions_writes_and_holes_and_share_the_cache() {
        name_seeds_that_fail();
        run_seeds(0..150, Memory::AlsoShared);
    }

    #[test]
    fn a_scan_of_a_hole_that_is_being_punched_stays_within_the_cache() {
        name_seeds_that_fail();
        run_seed(8_000_322, Memory::AlsoShared, false);
    }

    #[test]
    fn a_seed_replays_exactly() {
        for memory in [Memory::Private, Memory::AlsoShared] {
            (0..4).for_each(|seed| assert_eq!(run_seed(seed, memory, false), run_seed(seed, memory, false)));
        }
    }
}
