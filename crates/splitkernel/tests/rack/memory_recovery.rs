//! Jobs whose groups lose their last holder, with and without other nodes that still have the pages.

use std::time::Duration;

use sk_testkit::{Rack, wait_until};

use crate::memory_faults::{assert_right, slow_down_repair, start_evicted_keeper};

/// The second node falls silent just before the first is suspected, so it can give the incoming node no tables.
#[test]
fn pages_on_a_suspected_node_outlive_the_loss_of_a_holder_whose_heir_has_no_tables() {
    let rack = slow_down_repair(Rack::up("--memory 3"));
    let mut job = start_evicted_keeper(&rack);
    rack.freeze("memory-0");
    std::thread::sleep(Duration::from_millis(500));
    rack.freeze("memory-1");
    wait_until("the first is missed", || rack.node("memory-0").state != "up");
    rack.kill("memory-1");
    rack.wait_for_state("memory-1", "down");
    rack.resume("memory-0");
    rack.wait_for_state("memory-0", "up");
    assert_right(&mut job);
    assert_right(&mut job);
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
