//! A job that keeps a folder locked in page faults is killed as soon as another user has waited for it.

use sk_testkit::{Rack, Running, start};

use crate::containment::with_attacks;

const ALICE: u32 = 61_001;
const MALLORY: u32 = 61_002;

fn rack_with_common_folder() -> Rack {
    let rack = with_attacks(Rack::up(""));
    rack.account(ALICE).shell("true").succeeded();
    rack.shell("", "mkdir -m 777 /rack/common");
    rack
}

fn attack(rack: &Rack, name: &str) -> Running {
    let command = format!("run -c 1 --mem 2G --cache 16M -- /rack/hostile {name}");
    start(&mut rack.account(MALLORY).command(&command))
}

fn is_killed_soon(name: &str) {
    let rack = rack_with_common_folder();
    let script = "echo ready; while sleep 0.05; do mkdir /rack/common/new; rmdir /rack/common/new; done";
    let mut changes = start(rack.stranger(ALICE).command("run -- sh -ec").arg(script));
    assert_eq!(changes.read_line(), "ready");
    let holder = attack(&rack, name).finish();
    // After ten seconds a job is killed whoever waits, and is told otherwise.
    assert!(holder.stderr.contains("while another user's job waited"), "{holder:?}");
    rack.stranger(ALICE).shell("touch /rack/common/file").succeeded();
    assert!(changes.is_running());
}

#[test]
fn a_job_that_stalls_in_a_listing_is_killed_soon_after_another_user_waits() {
    is_killed_soon("stall_a_listing");
}

#[test]
fn many_short_stalls_count_as_a_long_one() {
    is_killed_soon("stall_a_listing_again_and_again");
}

#[test]
fn a_stall_counts_though_a_signal_keeps_its_thread_awake() {
    is_killed_soon("stall_a_listing_awake");
}

#[test]
fn a_job_that_is_still_starting_waits_no_longer_for_a_stalled_one() {
    let rack = rack_with_common_folder();
    let mut holder = attack(&rack, "stall_a_listing");
    assert_eq!(holder.read_line(), "ready");
    rack.stranger(ALICE).cli("submit --wait -o /rack/common/output -- true").succeeded();
    let holder = holder.finish();
    assert!(holder.refusal().contains("job waited"), "{holder:?}");
}

mod known_issues {
    use std::time::{Duration, Instant};

    use super::*;

    #[test]
    fn a_job_that_starves_its_own_write_delays_nobody_who_changes_that_folder() {
        sk_testkit::expected_to_fail(|| {
            let rack = rack_with_common_folder();
            let mut holder = attack(&rack, "starve_a_write");
            assert_eq!(holder.read_line(), "ready");
            let mut change = start(&mut rack.stranger(ALICE).command("run -- touch /rack/common/file"));
            let began = Instant::now();
            sk_testkit::wait_until("it ends or is late", || {
                !change.is_running() || began.elapsed() > Duration::from_secs(3)
            });
            assert!(!change.is_running(), "it waits for the other job's write");
        });
    }
}
