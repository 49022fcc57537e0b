//! A job that keeps a folder locked in page faults is killed as soon as another user has waited for it.

use std::time::{Duration, Instant};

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
    // After ten seconds a job is killed whoever waits, and is told otherwise.
    is_killed_for(name, "in page faults, while another user's job waited");
}

fn is_killed_for(name: &str, reason: &str) {
    let rack = rack_with_common_folder();
    let script = "echo ready; while sleep 0.05; do mkdir /rack/common/new; rmdir /rack/common/new; done";
    let mut changes = start(rack.stranger(ALICE).command("run -- sh -ec").arg(script));
    assert_eq!(changes.read_line(), "ready");
    let holder = attack(&rack, name).finish();
    assert!(holder.stderr.contains(reason), "{holder:?}");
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

/// These time the victim, or starve a CPU.
mod alone {
    use std::process::Command;

    use sk_testkit::procfs;

    use super::*;

    #[test]
    fn a_job_that_stalls_in_a_listing_delays_another_user_by_under_three_seconds() {
        let rack = rack_with_common_folder();
        let mut holder = attack(&rack, "stall_a_listing");
        assert_eq!(holder.read_line(), "ready");
        let began = Instant::now();
        rack.stranger(ALICE).shell("touch /rack/common/file").succeeded();
        let waited = began.elapsed();
        assert!(waited < Duration::from_secs(3), "it waited for {waited:?}");
    }

    #[test]
    fn a_job_that_keeps_a_folder_locked_by_starving_its_own_writes_is_killed_in_the_end() {
        is_killed_for("starve_writes", "kept a folder locked for over 10 s");
    }

    #[test]
    fn a_job_whose_pager_is_starved_by_other_work_is_not_killed_for_its_slow_faults() {
        const WRITE: &str = "import mmap, os, random, select
memory, file = mmap.mmap(-1, 64 << 20, mmap.MAP_PRIVATE), os.open('/rack/common/log', os.O_WRONLY | os.O_APPEND)
memory.write(os.urandom(1 << 20) * 64)
print(*os.sched_getaffinity(0), flush=True)
while not select.select([0], [], [], 0)[0]:
    at = random.randrange(63 << 20)
    os.write(file, memoryview(memory)[at:at + 9000])";
        let rack = rack_with_common_folder();
        rack.shell("", "umask 0; touch /rack/common/log");
        let mut honest =
            start(rack.account(MALLORY).command("run --mem 256M --cache 16M -- python3 -c").arg(WRITE));
        let cpu = honest.read_line();
        let shim = procfs::shims(rack.pid("compute-0"))[0];
        let script = "echo ready; while sleep 0.01; do echo line >> /rack/common/log; done";
        let mut other = start(rack.stranger(ALICE).command("run -- sh -ec").arg(script));
        assert_eq!(other.read_line(), "ready");

        // The pager then gets one part in hundreds of its CPU.
        procfs::give_lowest_priority(shim);
        let spin = ["timeout", "8", "taskset", "-c", &cpu, "sh", "-c", "while :; do :; done"];
        let hogs: Vec<_> = (0..8).map(|_| start(Command::new("setsid").args(spin))).collect();
        hogs.into_iter().for_each(|hog| _ = hog.finish());
        honest.finish().succeeded();
        assert!(other.is_running());
    }
}

mod known_issues {
    use super::*;

    #[test]
    fn a_job_that_starves_its_own_write_delays_nobody_who_changes_that_folder() {
        sk_testkit::must_fail_with("it waits for the other job's write", || {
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
