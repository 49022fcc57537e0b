//! P3: when a compute node dies, only its processes die, and their parents see it within 5 seconds.

use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::time::{Duration, Instant};

use sk_testkit::{Rack, Running, binary, procfs, wait_until};

const PROMISE: Duration = Duration::from_secs(5);

/// Holds paged memory, a lock and a scratch file, and appends to a file without pause.
const VICTIM: &str = "import fcntl, os
memory = os.urandom(1 << 20) * 64
open('/tmp/scratch', 'w').write('x')
file = os.open('/rack/ticks', os.O_WRONLY | os.O_CREAT | os.O_APPEND); fcntl.flock(file, fcntl.LOCK_EX)
os.write(file, b'.'); os.fsync(file); print('ready', flush=True)
while True: os.write(file, b'.'); os.fsync(file)";

fn start(rack: &Rack, options: &str, program: &[&str]) -> Running {
    let mut job = rack.spawn(options, program);
    assert_eq!(job.read_line(), "ready");
    job
}

/// Also checks that the death is not reported early: after it, nothing of the victim's reaches a file.
fn check_death(fault: impl Fn(&Rack), recovery: impl Fn(&Rack)) {
    let rack = Rack::up("--compute 2");
    let mut bystander = start(&rack, "-w compute-1", &["sh", "-c", "echo ready; read word; echo $word"]);
    let victim = start(&rack, "-w compute-0 --cache 24M", &["/usr/bin/python3", "-c", VICTIM]);
    let processes = procfs::descendants(rack.pid("compute-0"));
    wait_until("its memory is on memory nodes", || rack.used_bytes("memory") > 32 << 20);

    let began = Instant::now();
    fault(&rack);
    let death = victim.finish();
    let took = began.elapsed();
    eprintln!("the parent saw the death after {took:?}");
    assert!(took < PROMISE, "the death took {took:?}");
    assert_eq!(death.status.signal(), Some(libc::SIGKILL));
    assert!(death.refusal().contains("compute-0"));

    let ticks = fs::read(rack.files().join("ticks")).unwrap().len();
    rack.shell("-w compute-1", "flock --nonblock /rack/ticks true");
    wait_until("its memory is reclaimed", || rack.used_bytes("memory") < 1 << 20);
    recovery(&rack);
    rack.wait_for_state("compute-0", "up");
    assert_eq!(rack.shell("-w compute-0", "echo back"), "back\n");
    wait_until("its old processes are gone", || !processes.iter().any(|&pid| procfs::is_alive(pid)));
    assert_eq!(fs::read(rack.files().join("ticks")).unwrap().len(), ticks);
    bystander.write_line("untouched");
    assert_eq!(bystander.finish().succeeded(), "untouched\n");
}

#[test]
fn a_node_that_cannot_start_jobs_gives_them_back_and_leaves_service_until_it_can() {
    crate::reproductions::assert_holds_with("stray_file_in_a_data_dir_fails_the_whole_queue", &[]);
}

#[test]
fn the_jobs_of_a_crashed_node_die_within_five_seconds() {
    check_death(|rack| rack.kill("compute-0"), |rack| rack.start("compute-0"));
}

#[test]
fn a_frozen_node_loses_its_jobs_within_five_seconds_and_rejoins_when_it_wakes() {
    check_death(|rack| rack.freeze("compute-0"), |rack| rack.resume("compute-0"));
}

#[test]
fn the_five_seconds_hold_when_the_leader_crashes_too() {
    let crash = |rack: &Rack| [&*rack.leader(), "compute-0"].into_iter().for_each(|node| rack.kill(node));
    check_death(crash, |rack| rack.start("compute-0"));
}

#[test]
fn the_five_seconds_hold_when_the_leader_freezes_too() {
    let freeze = |rack: &Rack| [&*rack.leader(), "compute-0"].into_iter().for_each(|node| rack.freeze(node));
    check_death(freeze, |rack| rack.resume("compute-0"));
}

#[test]
fn a_parent_on_another_node_sees_its_child_killed() {
    let rack = Rack::up("--compute 2");
    let parent = "import subprocess, sys
print(subprocess.run([sys.argv[1], 'run', '-w', 'compute-1', 'sh', '-c', 'echo ready; sleep 1000']).returncode)";
    let mut job = start(&rack, "-w compute-0", &["/usr/bin/python3", "-c", parent, &rack.install(binary())]);
    let began = Instant::now();
    rack.kill("compute-1");
    assert_eq!(job.read_line(), "-9");
    assert!(began.elapsed() < PROMISE);
    job.finish().succeeded();
}

#[test]
fn a_job_ends_and_is_heard_while_the_manager_has_no_quorum() {
    let rack = Rack::up("");
    let mut job = start(&rack, "", &["sh", "-c", "echo ready; read word; echo $word > /rack/word; exit 7"]);
    ["manager-0", "manager-1"].into_iter().for_each(|node| rack.kill(node));
    job.write_line("still here");
    let finished = job.finish();
    assert_eq!((finished.status.code(), &*finished.stderr), (Some(7), ""));
    assert_eq!(fs::read_to_string(rack.files().join("word")).unwrap(), "still here\n");

    ["manager-0", "manager-1"].into_iter().for_each(|node| rack.start(node));
    wait_until("the manager has learnt of it", || rack.json("jobs")[0]["exit_code"] == 7);
}
