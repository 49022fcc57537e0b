//! Runs the shipped replication, repair and fencing logic on a virtual clock, under faults drawn from a seed.
//!
//! The manager's detectors and state, both groups' handovers, the names group's sessions, the memory nodes and the
//! compute nodes' change logs are the real ones. Sockets, threads, probes and Raft are replaced by queues and models
//! that a seeded generator delays, cuts and breaks.
//!
//! Even seeds are storms of any faults, in which no page may be wrong. Odd seeds have one sick machine, and real
//! timeouts, and then the other machines' jobs must neither die nor wait long.

mod files;
mod loans;
mod model;
mod world;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};

use clap::Parser;

use crate::world::World;

/// How often each thing happened, to show that the seeds reach it.
type Tally = BTreeMap<&'static str, u64>;

thread_local! {
    /// So that a broken assertion in the shipped code names its seed too.
    static SEED: Cell<(Subject, u64)> = Cell::default();
}

#[derive(Parser)]
#[command(about = "Runs splitkernel's protocols under seeded faults")]
struct Options {
    /// How many seeds to run
    #[arg(long, default_value_t = 100_000)]
    seeds: u64,
    /// The first of them
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// Run only this seed, and print what happens
    #[arg(long, conflicts_with_all = ["seeds", "first"])]
    replay: Option<u64>,
    // Gains coverage of leases (not measured). Off because it replaces the simulation of memory. Turn it on after
    // changing leases or the names group. See journal/leases-and-delegations.md.
    /// Simulate the names group, leases and delegations instead
    #[arg(long)]
    files: bool,
    /// Simulate the names and attributes that a compute node lends its kernel instead
    #[arg(long, conflicts_with = "files")]
    loans: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Subject {
    #[default]
    Memory,
    Files,
    Loans,
}

fn main() -> ExitCode {
    let options = Options::parse();
    sk_sys::panics::make_fatal_after(|panic| eprintln!("{}: {panic}", how_to_replay(SEED.get())));
    let subject = if options.files {
        Subject::Files
    } else if options.loans {
        Subject::Loans
    } else {
        Subject::Memory
    };
    let outcome = match options.replay {
        Some(seed) => run_seed(subject, seed, true),
        None => run_seeds(subject, options.first..options.first + options.seeds),
    };
    match outcome {
        Ok(tally) => {
            tally.iter().for_each(|(what, count)| println!("{count:>12}  {what}"));
            ExitCode::SUCCESS
        }
        Err(failure) => {
            eprintln!("{failure}");
            ExitCode::FAILURE
        }
    }
}

fn run_seed(subject: Subject, seed: u64, is_traced: bool) -> Result<Tally, String> {
    SEED.set((subject, seed));
    let outcome = match subject {
        Subject::Memory => World::new(seed, is_traced).run(),
        Subject::Loans => loans::World::new(seed, is_traced).run(),
        Subject::Files => files::World::new(seed, is_traced).run(),
    };
    outcome.map_err(|violation| format!("{}: {violation}", how_to_replay((subject, seed))))
}

/// Stops at the first failure.
fn run_seeds(subject: Subject, seeds: Range<u64>) -> Result<Tally, String> {
    let next = AtomicU64::new(seeds.start);
    let work = || {
        let mut total = Tally::new();
        while let seed = next.fetch_add(1, Ordering::Relaxed)
            && seed < seeds.end
        {
            add(
                &mut total,
                run_seed(subject, seed, false).inspect_err(|_| next.store(seeds.end, Ordering::Relaxed))?,
            );
        }
        Ok::<_, String>(total)
    };
    std::thread::scope(|scope| {
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        let workers: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        let mut total = Tally::new();
        for worker in workers {
            add(&mut total, worker.join().expect("a seed broke an assertion")?);
        }
        Ok(total)
    })
}

fn add(total: &mut Tally, more: Tally) {
    more.into_iter().for_each(|(what, count)| *total.entry(what).or_default() += count);
}

fn how_to_replay((subject, seed): (Subject, u64)) -> String {
    let option = match subject {
        Subject::Memory => "",
        Subject::Files => "--files ",
        Subject::Loans => "--loans ",
    };
    format!("seed {seed} failed (`cargo run --release -p sk-simulator -- {option}--replay {seed}`)")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::world::room;

    #[test]
    fn no_sampled_fault_schedule_loses_revives_or_leaks_a_page_or_costs_a_bystander_its_jobs() {
        let tally = run_seeds(Subject::Memory, 0..2000).unwrap();
        let moves = sk_memory::store::Form::MOVES.map(|(.., name)| name);
        for what in [room::READS, room::PULLS, room::DAMAGE]
            .concat()
            .into_iter()
            .chain(moves)
            .chain([crate::world::RETURNS, crate::world::TOLD_OF_LOSSES])
        {
            assert!(tally.contains_key(what), "no seed had any {what}");
        }
    }

    #[test]
    fn no_sampled_fault_schedule_loses_or_leaks_a_page_of_a_job_that_moves() {
        let first = crate::world::FIRST_SEED_WITH_MOVES;
        assert!(run_seeds(Subject::Memory, first..first + 400).unwrap()["moves completed"] > 400);
    }

    #[test]
    fn no_sampled_fault_schedule_loses_or_leaks_a_page_of_a_checkpoint() {
        let first = crate::world::FIRST_SEED_WITH_CHECKPOINTS;
        let tally = run_seeds(Subject::Memory, first..first + 400).unwrap();
        assert!(crate::world::checkpoints::RESUMED.iter().all(|what| tally[what] > 40), "{tally:?}");
    }

    #[test]
    fn no_number_of_false_verdicts_lets_the_loss_of_one_node_lose_a_page() {
        let first = crate::world::FIRST_SEED_WITH_FALSE_VERDICTS;
        assert!(run_seeds(Subject::Memory, first..first + 1000).unwrap()["false verdicts"] > 1000);
    }

    #[test]
    fn a_node_that_has_missed_a_checkpoint_keeps_its_pages_when_the_job_dies() {
        for seed in [22_318, 30_326] {
            run_seeds(Subject::Memory, seed..seed + 1).unwrap();
        }
    }

    #[test]
    fn a_job_that_resumes_as_a_repair_ends_outlives_the_loss_of_the_other_holder() {
        run_seeds(Subject::Memory, 180_760_810..180_760_811).unwrap();
    }

    #[test]
    fn no_sampled_fault_schedule_gives_a_stale_answer_or_saves_steps_out_of_order() {
        run_seeds(Subject::Files, 0..1000).unwrap();
    }

    #[test]
    fn no_sampled_schedule_leaves_the_kernel_a_stale_name_or_attribute() {
        let tally = run_seeds(Subject::Loans, 0..2000).unwrap();
        for what in loans::MUST_HAPPEN {
            assert!(tally.contains_key(what), "no seed had any {what}");
        }
    }

    #[test]
    fn a_seed_replays_exactly() {
        for subject in [Subject::Memory, Subject::Files, Subject::Loans] {
            assert_eq!(run_seed(subject, 7, false), run_seed(subject, 7, false));
        }
    }
}
