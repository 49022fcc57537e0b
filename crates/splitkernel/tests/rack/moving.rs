//! `move` and a `drain` that moves jobs, with a failure at each step.

use std::fs;
use std::process::Command;

use rustix::process::Signal;
use sk_protocol::compute::JOB_COMMANDS_DIR;
use sk_testkit::{OtherBuild, Rack, Running, finish, procfs, start, wait_for, wait_until};

use crate::batch::{field, submit};
use crate::suspending::{log, start_holder};

/// Lets a job from [`start_holder`] end, and checks that its memory is as it was and is then freed.
fn assert_unharmed(rack: &Rack, id: &str) {
    fs::write(rack.files().join("go"), "").unwrap();
    rack.cli(&format!("wait {id}")).succeeded();
    assert_eq!(log(rack, id), "ready\nsame\n");
    wait_until("its memory is freed", || rack.used_bytes("memory") == 0);
}

/// Begins to move a job from compute-0 to compute-1, and holds it up once it has been saved. Gives the `move` command,
/// and the stopped shim that is to rebuild the job.
pub fn hold_up_a_move(rack: &Rack, id: &str) -> (Running, u32) {
    let saves = || rack.log("compute-0").matches("a job is ready to move").count();
    let (shim, before) = (wait_for("a shim is spare", || procfs::spare_shim(rack.pid("compute-1"))), saves());
    procfs::signal(shim, Signal::STOP);
    let command = start(&mut rack.command(&format!("move {id} --to compute-1")));
    wait_until("the job is saved", || saves() > before);
    (command, shim)
}

fn await_order_to_rehearse(rack: &Rack, shim: u32) {
    let is_another_spare = |pid| pid != shim && procfs::name_of(pid) == procfs::name_of(shim);
    wait_until("the shim has the job", || {
        procfs::descendants(rack.pid("compute-1")).into_iter().any(is_another_spare)
    });
}

#[test]
fn a_script_that_is_moved_again_and_again_gives_its_native_output() {
    let rack = Rack::up("--compute 2");
    let script = r#"work=$(mktemp -d); exec 3> $work/sums
        for round in 1 2 3 4; do
            seq $round 400000 | tac | sort -S 40M > $work/sorted; md5sum < $work/sorted >&3
            echo "round $round"; while [ -e "$1/hold-$round" ]; do sleep 0.02; done
        done
        cat $work/sums; rm -r $work"#;
    let native = finish(Command::new("sh").args(["-c", script])).succeeded();
    let holds = [1, 2, 3, 4].map(|round| rack.files().join(format!("hold-{round}")));
    holds.iter().for_each(|hold| fs::write(hold, "").unwrap());
    let script = format!("set /rack; {script}");
    let [logged, filed] =
        ["", "-o /rack/out"].map(|output| submit(&rack, &format!("--cache 32M {output}"), &script));
    for hold in holds {
        for id in [&logged, &filed] {
            let from = field(&rack, id, "node");
            rack.cli(&format!("move {id}")).succeeded();
            assert_ne!(field(&rack, id, "node"), from);
        }
        fs::remove_file(hold).unwrap();
    }
    rack.cli(&format!("wait {logged} {filed}")).succeeded();
    assert_eq!([log(&rack, &logged), fs::read_to_string(rack.files().join("out")).unwrap()], [&*native; 2]);
}

#[test]
fn removed_and_mapped_files_move_with_their_job_and_outlast_its_old_node() {
    let rack = Rack::up("--compute 2");
    let script = r#"exec python3 -c '
import mmap, os, tempfile, time
files = [tempfile.TemporaryFile(dir=folder, buffering=0) for folder in ("/tmp", "/rack", "/tmp")]
files[2].truncate(3); mapped = mmap.mmap(files[2].fileno(), 3)
for step in range(3):
    for it in (files[0], files[1], mapped): it.write(b"%d" % step)
    print(step, flush=True)
    while not os.path.exists(f"/rack/{step}"): time.sleep(0.05)
print(*(os.pread(it.fileno(), 9, 0).decode() for it in files))'"#;
    let id = submit(&rack, "-w compute-0", script);
    for (step, target) in ["compute-1", "compute-0", "compute-1"].into_iter().enumerate() {
        wait_until("it has written", || log(&rack, &id).lines().count() > step);
        rack.cli(&format!("move {id} --to {target}")).succeeded();
        if step == 2 {
            rack.kill("compute-0");
            // Long enough for files that nobody holds to be destroyed.
            std::thread::sleep(std::time::Duration::from_secs(3));
        }
        fs::write(rack.files().join(step.to_string()), "").unwrap();
    }
    rack.cli(&format!("wait {id}")).succeeded();
    assert_eq!(log(&rack, &id), "0\n1\n2\n012 012 012\n");

    let script =
        r#"python3 -uc 'import os, time; print(os.open("/tmp", os.O_TMPFILE | os.O_RDWR)); time.sleep(999)'"#;
    let id = submit(&rack, "-w compute-1", script);
    rack.start("compute-0");
    rack.wait_for_state("compute-0", "up");
    wait_until("it has a file that it could link", || !log(&rack, &id).is_empty());
    assert!(rack.cli(&format!("move {id} --to compute-0")).refusal().contains("O_TMPFILE"));
}

#[test]
fn a_drain_moves_what_it_can_and_names_the_rest_and_the_moved_job_outlives_the_node() {
    let rack = Rack::up("--compute 2");
    rack.cli("drain compute-1").succeeded();
    let id = start_holder(&rack, "--cache 32M");
    let locker = submit(&rack, "", "flock /rack sh -c 'echo locked; sleep 1000'");
    wait_until("it has its lock", || log(&rack, &locker) == "locked\n");
    assert!(rack.cli(&format!("move {id}")).refusal().contains("no other compute node"));
    rack.account(61_001).cli(&format!("move {id}")).refusal();

    rack.cli("drain compute-1 --undo").succeeded();
    let drain = start(&mut rack.command("drain compute-0"));
    wait_until("it has moved", || field(&rack, &id, "node") == "compute-1");
    let named = format!("job {locker}: it could not be moved: it holds a lock");
    wait_until("the other is named", || rack.cli("nodes").succeeded().contains(&named));
    rack.cli(&format!("cancel {locker}")).succeeded();
    drain.finish().succeeded();
    rack.kill("compute-0");
    rack.kill("memory-0");
    assert_unharmed(&rack, &id);
}

#[test]
fn a_job_runs_on_where_it_was_if_its_target_declines_or_dies() {
    let rack = Rack::up("--compute 2");
    let id = start_holder(&rack, "-w compute-0 --cache 32M");
    let (command, shim) = hold_up_a_move(&rack, &id);
    await_order_to_rehearse(&rack, shim);
    procfs::signal(shim, Signal::KILL);
    assert!(command.finish().refusal().contains("could not be moved: on compute-1"));

    let (command, _) = hold_up_a_move(&rack, &id);
    rack.kill("compute-1");
    assert!(command.finish().refusal().contains("compute-1 has failed"));
    assert_eq!(field(&rack, &id, "node"), "compute-0");
    assert_unharmed(&rack, &id);
}

#[test]
fn a_move_outlasts_the_leader_a_memory_node_and_a_storage_node_and_loses_no_signal() {
    let rack = Rack::up("--compute 2");
    let id = start_holder(&rack, "-w compute-0 --cache 32M");
    let (command, shim) = hold_up_a_move(&rack, &id);
    [&rack.leader(), "memory-1", "storage-0"].iter().for_each(|node| rack.kill(node));
    assert_eq!(field(&rack, &id, "reason"), "it is being moved");
    rack.wait_for_state("memory-1", "down");
    fs::write(rack.files().join("the storage nodes answer again"), "").unwrap();
    let signal = start(&mut rack.command(&format!("scancel -b -s USR1 {id}")));
    procfs::signal(shim, Signal::CONT);
    assert!(command.finish().succeeded().contains("compute-1"));
    signal.finish().succeeded();
    wait_until("it has had the signal", || log(&rack, &id) == "ready\nsignalled\n");
    fs::write(rack.files().join("go"), "").unwrap();
    rack.cli(&format!("wait {id}")).succeeded();
    assert_eq!(log(&rack, &id), "ready\nsignalled\nsame\n");
}

#[test]
fn a_job_that_is_cancelled_or_loses_its_node_in_mid_move_runs_nowhere() {
    let rack = Rack::up("--compute 2");
    for state in ["CANCELLED", "NODE_FAIL"] {
        let id = start_holder(&rack, "-w compute-0 --cache 32M");
        let (command, shim) = hold_up_a_move(&rack, &id);
        match state {
            "CANCELLED" => drop(rack.cli(&format!("cancel {id}")).succeeded()),
            _ => rack.kill("compute-0"),
        }
        command.finish().refusal();
        wait_until("it has ended", || field(&rack, &id, "state") == state);
        procfs::signal(shim, Signal::CONT);
        rack.cli("drain compute-1").succeeded();
        rack.cli("drain compute-1 --undo").succeeded();
        wait_until("its memory is freed", || rack.used_bytes("memory") == 0);
    }
    assert!(!rack.log("compute-1").contains("a job has moved here"));
}

#[test]
fn a_job_that_may_yet_move_keeps_its_pages_though_its_shim_has_died() {
    let rack = Rack::up("--compute 2");
    let id = start_holder(&rack, "-w compute-0 --cache 32M");
    let (_command, shim) = hold_up_a_move(&rack, &id);
    await_order_to_rehearse(&rack, shim);
    wait_until("its pages have two copies", || rack.used_bytes("memory") > 128 << 20);
    // Without the storage nodes, its node cannot report its end.
    ["storage-0", "storage-1"].iter().for_each(|node| rack.kill(node));
    procfs::signal(procfs::shims(rack.pid("compute-0"))[0], Signal::KILL);
    wait_until("its node has noticed", || rack.log("compute-0").contains("a job's shim died"));
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert!(rack.used_bytes("memory") > 128 << 20);
}

#[test]
fn a_moved_job_keeps_its_time_limit_and_is_warned_of_it_once() {
    let rack = Rack::up("--compute 2");
    let script = "trap 'echo warned' USR1; while :; do sleep 0.05; done";
    let id = submit(&rack, "--time 0:06 --signal B:USR1@3", script);
    // If its clock began afresh on each node, it would never reach its limit.
    wait_until("its time is up", || {
        rack.cli(&format!("move {id}"));
        std::thread::sleep(std::time::Duration::from_millis(500));
        field(&rack, &id, "state") == "TIMEOUT"
    });
    assert!(rack.log("compute-1").contains("a job has moved here"));
    assert_eq!(log(&rack, &id).matches("warned").count(), 1);
}

#[test]
fn a_jobs_cpu_time_is_all_counted_though_it_is_moved_and_suspended_and_runs_a_step_elsewhere() {
    let rack = Rack::up("--compute 2");
    let work = "python3 -uc 'import os, time\nprint(0)\n\
                while time.process_time() < 0.5 or not os.path.exists(\"/rack/go\"): sum(range(1 << 18))\n\
                print(time.process_time())'";
    let id =
        submit(&rack, "", &format!("{work}; {JOB_COMMANDS_DIR}/srun -N 2 {}", work.replace("-uc", "-c")));
    wait_until("it has begun", || !log(&rack, &id).is_empty());
    for command in ["move", "move", "suspend", "resume", "move"] {
        std::thread::sleep(std::time::Duration::from_millis(200));
        rack.cli(&format!("{command} {id}")).succeeded();
    }
    fs::write(rack.files().join("go"), "").unwrap();
    rack.cli(&format!("wait {id}")).succeeded();
    let used: f64 = log(&rack, &id).lines().map(|line| line.parse::<f64>().unwrap()).sum();
    let total = rack.cli(&format!("sacct -nPX -o TotalCPU -j {id}")).succeeded();
    let counted = total.trim().split(':').fold(0.0, |sum, part| sum * 60.0 + part.parse::<f64>().unwrap());
    // `/proc` rounds each of a process's times down to 10 ms, at each of six counts.
    assert!(counted > used - 0.25, "{total} of {used}");
}

#[test]
fn a_job_on_an_upgraded_node_moves_only_to_another_such() {
    let (rack, next) = (Rack::up("--compute 3 --memory 2"), OtherBuild::next());
    let upgrade = |node: &str| {
        rack.kill(node);
        finish(Command::new(next.path()).env("SPLITKERNEL_RACK", rack.dir()).args(["start", node]))
            .succeeded();
        rack.wait_for_state(node, "up");
    };
    upgrade("compute-0");
    let others = |option| {
        ["compute-1", "compute-2"].map(|node| rack.cli(&format!("drain {node} {option}")).succeeded())
    };
    others("");
    let id = start_holder(&rack, "");
    others("--undo");
    assert!(rack.cli(&format!("move {id}")).refusal().contains("an older release"));
    upgrade("compute-2");
    rack.cli("drain compute-0").succeeded();
    assert_eq!(field(&rack, &id, "node"), "compute-2");
    assert_unharmed(&rack, &id);
}

#[test]
fn a_saved_job_runs_nowhere_while_the_managers_have_no_quorum_and_moves_once_they_have() {
    let rack = Rack::up("--compute 2");
    let id = submit(
        &rack,
        "-w compute-0",
        "echo; until [ -e /rack/go ]; do sleep 0.05; done; hostname >> /rack/ran",
    );
    wait_until("it has begun", || !log(&rack, &id).is_empty());
    let (_command, shim) = hold_up_a_move(&rack, &id);
    await_order_to_rehearse(&rack, shim);
    ["manager-0", "manager-1"].iter().for_each(|node| rack.kill(node));
    procfs::signal(shim, Signal::CONT);
    fs::write(rack.files().join("go"), "").unwrap();
    wait_until("it has been rebuilt", || {
        procfs::descendants(shim).into_iter().any(|pid| procfs::name_of(pid) == "sh")
    });
    std::thread::sleep(std::time::Duration::from_secs(1));
    assert!(!rack.files().join("ran").exists());

    ["manager-0", "manager-1"].iter().for_each(|node| rack.start(node));
    rack.cli(&format!("wait {id}")).succeeded();
    assert_eq!(fs::read_to_string(rack.files().join("ran")).unwrap(), "compute-1\n");
}
