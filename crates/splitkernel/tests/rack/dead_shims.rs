//! A shim that is killed while it waits for its own `/dev/shm` cannot die until somebody aborts that mount's connection.

use std::fs;
use std::io::Write;
use std::os::unix::fs::FileExt;

use rustix::process::Pid;
use sk_sys::ptrace::{self, Resume, Stop, Tracee};
use sk_testkit::procfs::{self, Signal};
use sk_testkit::{Rack, Running, wait_until};

use crate::containment::{MALLORY, job_whose_shim_waits_for_itself, with_attacks};

/// For one that has been killed, whose threads sleep only where no signal wakes them.
fn waits_for_itself(shim: u32) -> bool {
    fs::read_dir(format!("/proc/{shim}/task")).into_iter().flatten().flatten().any(|thread| {
        let read = |name| fs::read_to_string(thread.path().join(name)).unwrap_or_default();
        let is_reading = read("syscall").starts_with(&format!("{} ", libc::SYS_pread64));
        let is_waiting = ["folio_wait", "request_wait_answer"].iter().any(|it| read("wchan").contains(it));
        read("status").contains("\nState:\tD") && (is_reading || is_waiting)
    })
}

/// Gives its job, and the shim.
fn kill_a_node_whole(rack: &Rack) -> (Running, u32) {
    rack.account(MALLORY);
    let (job, shim) = job_whose_shim_waits_for_itself(rack);
    kill_with_its_node(rack, shim);
    (job, shim)
}

/// The shim cannot close that file without an answer from its own mount.
fn job_whose_shim_has_a_dirty_file(rack: &Rack) -> (Running, u32) {
    let mut job = rack.spawn("", &["/rack/hostile", "give_the_shim_a_dirty_file"]);
    assert_eq!(job.read_line(), "ready");
    (job, procfs::shims(rack.pid("compute-0"))[0])
}

/// For a shim that has been killed with its node, which this starts again.
fn is_stuck_until_its_node_starts(rack: &Rack, shim: u32) -> bool {
    let mut is_stuck = false;
    wait_until("the shim is gone or stuck", || {
        is_stuck = waits_for_itself(shim);
        is_stuck || !procfs::is_alive(shim)
    });
    rack.start("compute-0");
    wait_until("the shim is gone", || !procfs::is_alive(shim));
    wait_until("the node runs jobs", || rack.cli("run -- true").status.success());
    is_stuck
}

fn kill_with_its_node(rack: &Rack, shim: u32) {
    let monitor = rack.pid("compute-0");
    let victims = [shim, procfs::zygote(monitor).unwrap(), monitor];
    for signal in [Signal::STOP, Signal::KILL] {
        victims.into_iter().for_each(|pid| procfs::signal(pid, signal));
    }
    wait_until("the monitor is gone", || !procfs::is_alive(monitor));
}

#[test]
fn a_shim_that_was_killed_with_its_monitor_and_zygote_ends_when_its_node_starts_again() {
    let rack = with_attacks(Rack::up(""));
    let was_stuck = |_| {
        let (_job, shim) = kill_a_node_whole(&rack);
        // A request that no thread of the mount has read yet is withdrawn, and the shim then dies by itself.
        is_stuck_until_its_node_starts(&rack, shim)
    };
    // About half of the rounds count.
    _ = (0..20).map(was_stuck).filter(|&counts| counts).nth(1);
}

/// systemd may be unable to start the node while the shim is there.
#[test]
fn the_command_that_systemd_runs_after_a_stop_ends_a_stuck_shim() {
    let unit = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/splitkernel@.service");
    let unit = fs::read_to_string(unit).unwrap();
    let command = unit.lines().find_map(|line| line.strip_prefix("ExecStopPost=/usr/bin/splitkernel "));
    let rack = with_attacks(Rack::up(""));
    let (_job, shim) = job_whose_shim_has_a_dirty_file(&rack);
    kill_with_its_node(&rack, shim);
    rack.cli(command.unwrap()).succeeded();
    wait_until("the shim is gone", || !procfs::is_alive(shim));
}

#[test]
fn a_shim_that_crashes_while_it_waits_for_itself_ends_its_job() {
    const BREAKPOINT: u8 = 0xcc;
    let rack = with_attacks(Rack::up(""));
    rack.account(MALLORY);
    for _ in 0..4 {
        let (job, shim) = job_whose_shim_waits_for_itself(&rack);
        // As pid 1 of a namespace, it takes no signal that dumps core but for a fault of its own.
        let maps = fs::read_to_string(format!("/proc/{shim}/maps")).unwrap();
        let code = maps.lines().find_map(|line| line.split_once(" r-xp")?.0.split_once('-')).unwrap();
        let [start, end] = [code.0, code.1].map(|it| u64::from_str_radix(it, 16).unwrap());
        let memory = fs::File::options().write(true).open(format!("/proc/{shim}/mem")).unwrap();
        procfs::signal(shim, Signal::STOP);
        memory.write_all_at(&vec![BREAKPOINT; (end - start) as usize], start).unwrap();
        procfs::signal(shim, Signal::CONT);
        assert!(job.finish().refusal().contains("killed"));
        wait_until("the shim is gone", || !procfs::is_alive(shim));
    }
}

#[test]
fn a_job_ends_though_the_first_thread_of_its_killed_shim_is_left_to_close_its_files() {
    let rack = with_attacks(Rack::up(""));
    let (job, shim) = job_whose_shim_has_a_dirty_file(&rack);
    // A node of another rack that starts would free the shim, and then its job's pid 1 would tell.
    let init = procfs::descendants(shim).into_iter().find(|&pid| procfs::name_of(pid) == "job-init").unwrap();
    procfs::signal(init, Signal::STOP);
    wait_until("pid 1 has stopped", || procfs::stat(init).unwrap()[0] == "T");
    let first = Tracee::seize(shim as i32).unwrap();
    let has_reached = |stop| ptrace::wait(Some(first), false).unwrap() == Some((first, stop));
    procfs::signal(shim, Signal::KILL);
    wait_until("its first thread is exiting", || has_reached(Stop::Exiting));
    wait_until("the others have exited", || fs::read_dir(format!("/proc/{shim}/task")).unwrap().count() == 1);
    wait_until("the monitor has noticed", || procfs::stat(init).is_none_or(|fields| fields[0] != "T"));
    first.resume(Resume::Freely, 0).unwrap();
    wait_until("it has closed its files", || has_reached(Stop::Dead));
    assert!(job.finish().refusal().contains("killed"));
    wait_until("the shim is gone", || !procfs::is_alive(shim));
}

#[test]
fn a_shim_that_is_stuck_closing_its_files_ends_when_its_node_starts_again() {
    let rack = with_attacks(Rack::up(""));
    let (_job, shim) = job_whose_shim_has_a_dirty_file(&rack);
    kill_with_its_node(&rack, shim);
    rack.start("compute-0");
    wait_until("the shim is gone", || !procfs::is_alive(shim));
}

#[test]
fn a_zygote_that_is_stopped_when_its_monitor_dies_is_not_hung_up_on() {
    let rack = Rack::up("");
    rack.shell("", "true");
    let monitor = rack.pid("compute-0");
    let session = |pid: u32| rustix::process::getsid(Pid::from_raw(pid as i32)).unwrap();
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
        let rack = with_attacks(Rack::up(""));
        sk_testkit::must_fail_with("the shim was stuck", || {
            // The first round shows it, unless a node of another rack starts just then and frees the shim.
            for _ in 0..20 {
                let (_job, shim) = job_whose_shim_has_a_dirty_file(&rack);
                kill_with_its_node(&rack, shim);
                assert!(!is_stuck_until_its_node_starts(&rack, shim), "the shim was stuck");
            }
        });
    }
}
