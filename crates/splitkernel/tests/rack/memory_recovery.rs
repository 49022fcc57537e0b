//! Jobs whose groups lose their last holder, with and without other nodes that still have the pages.

use sk_testkit::{Rack, wait_until};

use crate::memory_faults::{assert_right, slow_down_repair, start_evicted_keeper, start_keeper};

fn freeze_until_suspected(rack: &Rack, node: &str) {
    rack.freeze(node);
    wait_until("it is missed", || rack.node(node).state != "up");
}

fn wake(rack: &Rack, node: &str) {
    rack.resume(node);
    rack.wait_for_state(node, "up");
}

/// The groups of the first two nodes get incoming nodes that the silent second one can give no tables.
#[test]
fn pages_outlive_one_loss_though_every_other_memory_node_is_suspected_in_turn() {
    let rack = slow_down_repair(Rack::up("--memory 4"));
    let before = start_keeper(&rack);
    freeze_until_suspected(&rack, "memory-0");
    let during = start_keeper(&rack);
    wake(&rack, "memory-0");
    freeze_until_suspected(&rack, "memory-1");
    for node in ["memory-2", "memory-3"] {
        freeze_until_suspected(&rack, node);
        wake(&rack, node);
    }
    rack.kill("memory-1");
    rack.wait_for_state("memory-1", "down");
    for mut job in [before, during] {
        assert_right(&mut job);
        assert_right(&mut job);
    }
}

#[test]
fn a_job_that_has_lost_pages_ends_though_it_reads_none_and_hears_only_of_nodes_that_failed() {
    let rack = slow_down_repair(Rack::up("--memory 3"));
    let job = start_evicted_keeper(&rack);
    ["memory-0", "memory-1"].into_iter().for_each(|node| rack.kill(node));
    let killed = job.finish_without_closing_input();
    let names = ["memory-0", "memory-1", "memory-2"].map(|node| killed.refusal().contains(node));
    assert_eq!(names, [true, true, false], "{killed:?}");
}
