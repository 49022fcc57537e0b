//! A shim that is killed while it waits for its own `/dev/shm` cannot die until somebody aborts that mount's connection.

use std::fs;
use std::io::Write;

use sk_testkit::procfs::{self, Signal};
use sk_testkit::{Rack, Running, wait_until};

use crate::containment::{MALLORY, job_whose_shim_waits_for_itself, with_attacks};

/// Gives its job, and the shim.
fn kill_a_node_whole(rack: &Rack) -> (Running, u32) {
    rack.account(MALLORY);
    let (monitor, (job, shim)) = (rack.pid("compute-0"), job_whose_shim_waits_for_itself(rack));
    let victims = [shim, procfs::zygote(monitor).unwrap(), monitor];
    for signal in [Signal::STOP, Signal::KILL] {
        victims.into_iter().for_each(|pid| procfs::signal(pid, signal));
    }
    wait_until("the monitor is gone", || !procfs::is_alive(monitor));
    (job, shim)
}

#[test]
fn a_shim_that_was_killed_with_its_monitor_and_zygote_ends_when_its_node_starts_again() {
    let rack = with_attacks(Rack::up(""));
    for _ in 0..2 {
        let (_job, shim) = kill_a_node_whole(&rack);
        rack.start("compute-0");
        wait_until("the shim is gone", || !procfs::is_alive(shim));
        wait_until("the node runs jobs", || rack.cli("run -- true").status.success());
    }
}

#[test]
fn a_zygote_that_is_stopped_when_its_monitor_dies_is_not_hung_up_on() {
    let rack = Rack::up("");
    rack.shell("", "true");
    let monitor = rack.pid("compute-0");
    let session = |pid: u32| rustix::process::getsid(rustix::process::Pid::from_raw(pid as i32)).unwrap();
    // The kernel does that only to a process in its parent's session.
    assert_ne!(session(procfs::zygote(monitor).unwrap()), session(monitor));
}

#[test]
fn a_job_whose_shared_memory_is_cut_off_is_killed_with_a_reason() {
    let rack = with_attacks(Rack::up(""));
    let mut job = rack.spawn("--cache 16M", &["/rack/hostile", "leave_shared_memory_dirty"]);
    assert_eq!(job.read_line(), "ready");
    let shim = procfs::shims(rack.pid("compute-0"))[0];
    let mounts = fs::read_to_string(format!("/proc/{shim}/mountinfo")).unwrap();
    let mount = mounts.lines().find(|line| line.contains("splitkernel-shm")).unwrap();
    let connection = mount.split([' ', ':']).nth(3).unwrap().parse().unwrap();
    sk_fuse::Connections::open().unwrap().abort_file(connection).unwrap().write_all(b"1").unwrap();
    assert!(job.finish().refusal().contains("shared memory was cut off"));
}

mod known_issues {
    use super::*;

    #[test]
    fn a_shim_that_waits_for_itself_ends_though_its_monitor_and_zygote_are_killed_with_it() {
        sk_testkit::expected_to_fail(|| {
            let rack = with_attacks(Rack::up(""));
            let (_job, shim) = kill_a_node_whole(&rack);
            std::thread::sleep(std::time::Duration::from_secs(2));
            let is_stuck = procfs::is_alive(shim);
            rack.start("compute-0");
            wait_until("the shim is gone", || !procfs::is_alive(shim));
            assert!(!is_stuck);
        });
    }
}
