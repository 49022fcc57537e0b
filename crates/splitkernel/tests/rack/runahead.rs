//! Runahead stays with threads through the long loops of `workloads/scatter`, and never changes their answer.

use std::process::Command;

use sk_testkit::{Rack, finish, wait_until};

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/scatter/main.c");

/// The options of `run`, the job's command line, and what that prints natively.
fn prepare(rack: &Rack, arguments: &str) -> (String, String, String) {
    let program = rack.dir().join("scatter");
    finish(Command::new("cc").args(["-O2", "-pthread", SOURCE, "-o"]).arg(&program)).succeeded();
    let native = finish(Command::new(&program).args(arguments.split(' '))).succeeded();
    let cpus = std::thread::available_parallelism().unwrap().get().min(4);
    (format!("-c {cpus} --mem 512M --cache 64M"), format!("{} {arguments}", rack.install(program)), native)
}

#[test]
fn long_loops_stay_right_through_forks_unmaps_and_the_loss_of_a_memory_node() {
    let rack = Rack::up("");
    let (options, command, native) = prepare(&rack, "96 1500000 2 2 restless");
    let job = rack.spawn(&options, &Vec::from_iter(command.split(' ')));
    wait_until("runahead follows the loop", || rack.log("compute-0").contains("runahead follows"));
    rack.kill("memory-1");
    assert_eq!(job.finish().succeeded(), native);
}

#[test]
fn a_program_whose_own_filter_kills_for_signal_stacks_outlives_runahead() {
    let rack = Rack::up("");
    let (options, command, native) = prepare(&rack, "96 200000 1 2");
    let command = Vec::from_iter(["env", "SCATTER_FILTER=1"].into_iter().chain(command.split(' ')));
    assert_eq!(rack.spawn(&options, &command).finish().succeeded(), native);
}

/// Continuous runahead uses only CPUs that would be idle.
mod alone {
    use super::*;

    #[test]
    fn a_long_loop_fetches_less_than_any_policy_could_that_knows_only_the_past() {
        const UPDATES: u64 = 1_000_000;
        let rack = Rack::up("");
        let (options, command, native) = prepare(&rack, &format!("96 {UPDATES} 1 1"));
        let (job, report) = rack.run_with_report(&options, &Vec::from_iter(command.split(' ')));
        assert_eq!(job.succeeded(), native);
        // The updates are uniformly random, and at least a third of the table is absent.
        assert!(report["fetched_bytes"].as_u64().unwrap() / 4096 < UPDATES / 3, "{report}");
    }
}
