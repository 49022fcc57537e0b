//! `suspend` and `resume`, as their users see them.

use std::fs;
use std::time::Duration;

use sk_protocol::compute::JOB_COMMANDS_DIR;
use sk_testkit::{Rack, procfs, wait_until};

use crate::batch::{field, submit};
use crate::semantics;

/// Fills private and shared memory, waits for the file `go`, and checks both.
const HOLDER: &str = r#"exec python3 -c '
import hashlib, mmap, os, signal, time
private, shared = bytearray(os.urandom(48 << 20)), mmap.mmap(-1, 16 << 20)
shared[:] = os.urandom(len(shared))
sums = lambda: [hashlib.md5(it).digest() for it in (private, shared)]
before = sums()
signal.signal(signal.SIGUSR1, lambda *_: print("signalled", flush=True))
print("ready", flush=True)
while not os.path.exists("/rack/go"): time.sleep(0.05)
print("same" if sums() == before else "changed")'"#;

pub fn log(rack: &Rack, id: &str) -> String {
    rack.cli(&format!("logs {id}")).stdout
}

pub fn start_holder(rack: &Rack, options: &str) -> String {
    let id = submit(rack, options, HOLDER);
    wait_until("it has its memory", || log(rack, &id) == "ready\n");
    id
}

#[test]
fn a_suspended_job_frees_its_cpus_and_cache_and_goes_on_after_a_memory_node_and_the_leader_are_lost() {
    let rack = Rack::up("--compute 1");
    let all_cpus = format!("-c {}", rack.cli("sinfo -h -o %c").succeeded());
    let id = start_holder(&rack, &format!("{all_cpus} --cache 256M"));
    wait_until("its memory is cached", || rack.used_bytes("compute") > 64 << 20);
    let other = submit(&rack, &all_cpus, "sleep 1000");
    assert_eq!(field(&rack, &other, "state"), "PENDING");

    rack.account(61_001).cli(&format!("suspend {id}")).refusal();
    rack.cli(&format!("suspend {id}")).succeeded();
    assert_eq!(rack.cli("squeue -h -o %t").succeeded(), "S\nR\n");
    assert_eq!(rack.cli(&format!("sacct -nPX -j {id} -o State")).succeeded(), "SUSPENDED\n");
    wait_until("its cache is empty", || rack.used_bytes("compute") < 8 << 20);
    wait_until("its memory has two copies", || rack.used_bytes("memory") > 128 << 20);

    rack.cli(&format!("scancel -b -s USR1 {id}")).succeeded();
    fs::write(rack.files().join("go"), "").unwrap();
    rack.kill("memory-0");
    rack.kill(&rack.leader());
    assert!(rack.cli(&format!("scontrol resume {id}")).stderr.contains("once other jobs have freed"));
    assert_eq!([field(&rack, &id, "state"), log(&rack, &id)], ["SUSPENDED", "ready\n"]);
    rack.cli(&format!("cancel {other}")).succeeded();
    rack.cli(&format!("wait {id}")).succeeded();
    assert_eq!(log(&rack, &id), "ready\nsignalled\nsame\n");
    assert!(rack.cli(&format!("suspend {id}")).refusal().contains("COMPLETED"));
}

#[test]
fn a_suspended_job_is_killed_by_cancel_and_dies_with_its_node_if_it_could_not_leave() {
    let rack = Rack::up("--compute 1");
    // No checkpoint can hold an inotify descriptor.
    let undescribable =
        "python3 -uc 'import ctypes, time; print(ctypes.CDLL(None).inotify_init()); time.sleep(1000)'";
    let [stored, in_place, lost] = ["echo; sleep 1000", undescribable, undescribable].map(|program| {
        let id = submit(&rack, "", &format!("trap 'echo ran' TERM; {program} & wait"));
        wait_until("it has begun", || !log(&rack, &id).is_empty());
        rack.cli(&format!("scontrol suspend {id}")).succeeded();
        id
    });
    assert_eq!(rack.cli("squeue -h -o %t:%N").succeeded(), "S:\nS:compute-0\nS:compute-0\n");
    for id in [stored, in_place] {
        rack.cli(&format!("cancel {id}")).succeeded();
        wait_until("it has ended", || field(&rack, &id, "state") == "CANCELLED");
        assert!(!log(&rack, &id).contains("ran"));
    }
    rack.kill("compute-0");
    wait_until("it has ended", || field(&rack, &lost, "state") == "NODE_FAIL");
    wait_until("their memory is freed", || rack.used_bytes("memory") == 0);
}

#[test]
fn a_suspended_job_whose_checkpoint_is_lost_fails_when_it_is_resumed() {
    let rack = Rack::up("--compute 1");
    let id = submit(&rack, "", "for _ in 1 2 3 4; do sleep 1000 & done; echo; wait");
    wait_until("it has begun", || !log(&rack, &id).is_empty());
    rack.cli(&format!("suspend {id}")).succeeded();
    // A power loss of all storage nodes can do this, since large scratch chunks are not synced.
    (0..3).for_each(|index| rack.kill(&format!("storage-{index}")));
    let folders = (0..3).map(|index| rack.disk(&format!("storage-{index}")).join("chunks"));
    folders
        .flat_map(|folder| fs::read_dir(folder).unwrap())
        .for_each(|chunk| fs::remove_file(chunk.unwrap().path()).unwrap());
    (0..3).for_each(|index| rack.start(&format!("storage-{index}")));
    rack.cli(&format!("resume {id}"));
    wait_until("it has ended", || field(&rack, &id, "state") == "NODE_FAIL");
    assert!(field(&rack, &id, "reason").contains("lost its checkpoint"), "{}", field(&rack, &id, "reason"));
    rack.wait_until_replicated();
}

#[test]
fn a_suspended_job_leaves_nothing_on_its_node_and_resumes_on_any() {
    let rack = Rack::up("--compute 2");
    let id = start_holder(&rack, "--cache 32M");
    for _ in 0..2 {
        let node = field(&rack, &id, "node");
        rack.cli(&format!("suspend {id}")).succeeded();
        wait_until("its shim has gone", || procfs::shims(rack.pid(&node)).is_empty());
        rack.cli(&format!("drain {node}")).succeeded();
        rack.kill(&node);
        rack.wait_for_state(&node, "down");
        rack.cli(&format!("resume {id}")).succeeded();
        assert_eq!(field(&rack, &id, "state"), "RUNNING");
        rack.start(&node);
        rack.wait_for_state(&node, "up");
    }
    fs::write(rack.files().join("go"), "").unwrap();
    rack.cli(&format!("wait {id}")).succeeded();
    assert_eq!(log(&rack, &id), "ready\nsame\n");
    wait_until("its memory is freed", || rack.used_bytes("memory") == 0);
}

#[test]
fn down_spares_a_suspended_job_though_the_managers_do_not_answer() {
    let rack = Rack::up("--compute 1");
    // The first stays on its node for its lock, and the second leaves it.
    for lock in ["exec 9>/rack/lock; flock 9;", ""] {
        let id = submit(&rack, "", &format!("{lock} echo ready; sleep 1000"));
        wait_until("it has begun", || log(&rack, &id) == "ready\n");
        rack.cli(&format!("suspend {id}")).succeeded();
        for managers in [&["manager-0", "manager-1"][..], &["manager-2"]] {
            managers.iter().for_each(|node| rack.kill(node));
            assert!(rack.cli("down").refusal().contains("may hold a suspended job"));
        }
        rack.cli("up").succeeded();
        assert_eq!(field(&rack, &id, "state"), "SUSPENDED");
        rack.cli(&format!("cancel {id}")).succeeded();
        wait_until("it has ended", || field(&rack, &id, "state") == "CANCELLED");
    }
    ["manager-0", "manager-1"].iter().for_each(|node| rack.kill(node));
    wait_until("the rack stops once its memory is freed", || rack.cli("down").status.success());
}

#[test]
fn down_spares_a_job_that_is_suspended_in_place_though_no_memory_node_runs() {
    let rack = Rack::up("--compute 1");
    let script = "exec 9>/rack/lock; flock 9; echo ready; until [ -e /rack/go ]; do sleep 0.05; done";
    let id = submit(&rack, "", script);
    wait_until("it has begun", || log(&rack, &id) == "ready\n");
    rack.cli(&format!("suspend {id}")).succeeded();
    (0..3).for_each(|index| rack.kill(&format!("memory-{index}")));
    assert!(rack.cli("down").refusal().contains(&format!("job {id} is suspended")));
    rack.cli("up").succeeded();
    fs::write(rack.files().join("go"), "").unwrap();
    ["resume", "wait"].iter().for_each(|order| _ = rack.cli(&format!("{order} {id}")).succeeded());
}

#[test]
fn a_suspended_job_fails_with_the_reason_after_the_whole_rack_has_restarted() {
    let rack = Rack::up("--compute 1");
    let id = start_holder(&rack, "");
    rack.cli(&format!("suspend {id}")).succeeded();
    assert!(rack.cli("down").refusal().contains(&format!("job {id} is suspended")));
    assert_eq!(field(&rack, &id, "state"), "SUSPENDED");
    rack.cli("down --force").succeeded();
    rack.cli("up").succeeded();
    wait_until("it has ended", || field(&rack, &id, "state") == "NODE_FAIL");
    assert!(field(&rack, &id, "reason").contains("lost"));

    // Each new leader looks into that loss again.
    let later = start_holder(&rack, "");
    rack.cli(&format!("suspend {later}")).succeeded();
    rack.kill(&rack.leader());
    std::thread::sleep(std::time::Duration::from_secs(3));
    fs::write(rack.files().join("go"), "").unwrap();
    rack.cli(&format!("resume {later}")).succeeded();
    rack.cli(&format!("wait {later}")).succeeded();
}

#[test]
fn steps_on_other_nodes_are_suspended_with_their_job_and_the_time_limit_waits() {
    let rack = Rack::up("--compute 2");
    let task = "until [ -e /rack/go ]; do touch /rack/$SLURMD_NODENAME; sleep 0.05; done; touch /rack/done";
    let id = submit(&rack, "-N 2 --time 0:12", &format!("{JOB_COMMANDS_DIR}/srun sh -c '{task}'"));
    wait_until("both tasks run", || {
        ["compute-0", "compute-1"].iter().all(|it| rack.files().join(it).exists())
    });
    rack.cli(&format!("suspend {id}")).succeeded();
    fs::write(rack.files().join("go"), "").unwrap();
    std::thread::sleep(Duration::from_secs(13));
    assert!(!rack.files().join("done").exists());
    assert!(rack.cli("sinfo -h -o %C").succeeded().starts_with("0/"));
    rack.cli(&format!("resume {id}")).succeeded();
    rack.cli(&format!("wait {id}")).succeeded();
    let charged = rack.cli(&format!("sacct -nPX -j {id} -o ElapsedRaw")).succeeded();
    assert!(charged.trim().parse::<u32>().unwrap() < 13, "{charged}");
}

#[test]
fn a_job_that_cannot_be_suspended_runs_on_and_says_why() {
    let rack = Rack::up("--compute 1");
    let (job, id) = semantics::start_waiting(&rack, "", "signals", "wait_in_vfork_for_a_thread_that_sleeps");
    let refused = rack.cli(&format!("suspend {id}"));
    assert!(refused.refusal().contains("could not be suspended: one of its threads"), "{refused:?}");
    job.finish().succeeded();
}

#[test]
fn a_pipeline_that_is_suspended_again_and_again_gives_its_native_output() {
    let rack = Rack::up("--compute 1");
    let script =
        "for i in 1 2 3 4 5 6; do seq 300000 | tac > /dev/shm/$$; sort -S 40M /dev/shm/$$ | md5sum; done
        rm /dev/shm/$$";
    let native = sk_testkit::finish(std::process::Command::new("sh").args(["-c", script])).succeeded();
    let id = submit(&rack, "--cache 32M", script);
    let mut suspensions = 0;
    while suspensions < 30 && rack.cli(&format!("suspend {id}")).status.success() {
        rack.cli(&format!("resume {id}"));
        std::thread::sleep(Duration::from_millis(20));
        suspensions += 1;
    }
    rack.cli(&format!("wait {id}")).succeeded();
    assert!(suspensions > 0);
    assert_eq!(log(&rack, &id), native);
}
