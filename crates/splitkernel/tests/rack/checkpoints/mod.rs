//! A `--requeue` job goes on from its standby checkpoint after its compute node is killed, or else begins again.

mod files;
mod large;
mod machines;
mod mounts;
mod output;
mod repeated;
mod stored;
mod unharmed;

use std::fs;

use rustix::process::Signal;
use sk_protocol::compute::JOB_COMMANDS_DIR;
use sk_testkit::{Rack, procfs, wait_for, wait_until};

use crate::batch::{field, submit};
use crate::moving::hold_up_a_move;
use crate::suspending::{log, start_holder};

const AWAIT_GO: &str = "until [ -e /rack/go ]; do sleep 0.05; done; echo done";

fn start(rack: &Rack, options: &str, script: &str) -> String {
    let id = submit(rack, options, script);
    wait_until("it is ready", || log(rack, &id) == "ready\n");
    id
}

/// A node that comes back at its address ends the wait for its fence.
fn crash_node_of(rack: &Rack, id: &str) {
    let node = field(rack, id, "node");
    rack.kill(&node);
    rack.start(&node);
}

/// Gives the last attempt's output, and whether that went on from a checkpoint.
fn finish(rack: &Rack, id: &str) -> (String, bool) {
    fs::write(rack.files().join("go"), "").unwrap();
    rack.cli(&format!("wait {id}")).succeeded();
    let job = &rack.json(&format!("jobs {id}"))[0];
    (rack.cli(&format!("logs --attempt {} {id}", job["attempt"])).succeeded(), job["resumed"] == true)
}

fn has_checkpoint(rack: &Rack, id: &str, attempt: u32) -> bool {
    let job = &rack.json(&format!("jobs {id}"))[0];
    job["attempt"] == attempt && job["checkpoint"].is_number()
}

#[test]
fn a_job_outlives_two_compute_nodes_and_two_memory_nodes_in_turn() {
    let rack = Rack::up("--compute 2");
    let id = start_holder(&rack, "--requeue --cache 32M");
    rack.account(61_001).cli(&format!("checkpoint {id}")).refusal();
    rack.cli(&format!("checkpoint {id}")).succeeded();
    wait_until("the manager has heard", || rack.cli("jobs").succeeded().contains("its checkpoint is"));

    // Only repair can save pages that have no owner.
    let node = field(&rack, &id, "node");
    [&node, "memory-0", &rack.leader()].iter().for_each(|node| rack.kill(node));
    rack.start("memory-0");
    wait_until("it has resumed, and has a new checkpoint", || has_checkpoint(&rack, &id, 1));
    rack.start(&node);
    rack.nodes().iter().filter(|it| it.state == "down").for_each(|it| rack.start(&it.name));
    rack.wait_until_replicated();
    rack.kill("memory-1");
    crash_node_of(&rack, &id);
    assert_eq!(finish(&rack, &id), ("ready\nsame\n".into(), true));
    wait_until("its memory is freed", || rack.used_bytes("memory") == 0);
}

#[test]
fn what_a_job_has_done_since_its_checkpoint_is_undone_unless_it_could_be_seen() {
    let rack = Rack::up("--compute 2");
    // Each draws a number, has a checkpoint, and then does one thing. The last has none.
    let cases = [
        ("echo $n >> /rack/stream; echo $n >> /tmp/sum; echo $n >> /dev/shm/sum", "", true),
        ("mkdir /rack/folder-$n", "", false),
        ("trap : USR1", "", false),
        (":", "--no-checkpoint", false),
    ];
    let ids = cases.map(|(effect, option, _)| {
        let script = format!(
            "n=$(od -An -N8 -tx8 /dev/urandom); n=${{n# }}; echo $n | tee /tmp/sum /dev/shm/sum
            until [ -e /rack/act ]; do sleep 0.05; done; {effect}; echo acted
            until [ -e /rack/go ]; do sleep 0.05; done; cat /tmp/sum /dev/shm/sum | grep -c $n"
        );
        submit(&rack, &format!("--requeue {option}"), &script)
    });
    fs::write(rack.files().join("stream"), "").unwrap();
    wait_until("all have begun", || ids.iter().all(|id| !log(&rack, id).is_empty()));
    let numbers = ids.clone().map(|id| log(&rack, &id));
    assert!(rack.cli(&format!("checkpoint {}", ids.join(" "))).refusal().contains("--no-checkpoint"));
    fs::write(rack.files().join("act"), "").unwrap();
    wait_until("all have acted", || ids.iter().all(|id| log(&rack, id).contains("acted")));
    rack.cli(&format!("scancel -b -s USR1 {}", ids[2])).succeeded();
    ["compute-0", "compute-1"].iter().for_each(|node| rack.kill(node));
    // On a slow machine a void checkpoint may have been replaced already.
    let logs = rack.log("compute-0") + &rack.log("compute-1");
    let is_replaced = |id| logs.matches(&format!(r#"a checkpoint is being taken","job":"{id}""#)).count() > 1;
    ["compute-0", "compute-1"].iter().for_each(|node| rack.start(node));

    for ((id, number), (effect, _, is_undone)) in ids.iter().zip(&numbers).zip(cases) {
        let (output, has_resumed) = finish(&rack, id);
        assert_eq!(output.starts_with(number), has_resumed, "{effect}: {output}");
        assert!(output.ends_with(if is_undone { "acted\n4\n" } else { "acted\n2\n" }), "{effect}: {output}");
        assert!(has_resumed == is_undone || (has_resumed && is_replaced(id)), "{effect}");
    }
    assert_eq!(fs::read_to_string(rack.files().join("stream")).unwrap(), numbers[0]);
}

#[test]
fn a_job_that_keeps_changing_its_memory_goes_on_from_one_of_many_checkpoints() {
    let rack = Rack::up("--compute 1");
    let script = r#"exec python3 -uc '
import os
data, passes = bytearray(48 << 20), 0
while not os.path.exists("/rack/go"):
    for at in range(0, len(data), 4096):
        assert data[at] == passes % 256
        data[at] = (passes + 1) % 256
    passes += 1
    print(passes)'"#;
    assert!(rack.cli("submit --checkpoint-every 1 -- true").refusal().contains("--requeue"));
    let id = submit(&rack, "--requeue --checkpoint-every 0:01 --cache 32M", script);
    wait_until("it has had three", || rack.log("compute-0").matches("a checkpoint was taken").count() >= 3);
    let passes = log(&rack, &id).lines().count();
    wait_until("it has overwritten its pages", || log(&rack, &id).lines().count() > passes + 1);
    crash_node_of(&rack, &id);
    wait_until("it has resumed", || has_checkpoint(&rack, &id, 1));
    let (output, has_resumed) = finish(&rack, &id);
    assert!(has_resumed && output.lines().zip(1..).all(|(line, pass)| line == pass.to_string()), "{output}");
    wait_until("its memory is freed", || rack.used_bytes("memory") == 0);
}

#[test]
fn a_checkpoint_serves_after_a_death_in_mid_move_and_a_target_that_dies_too() {
    let rack = Rack::up("--compute 2");
    rack.cli("drain compute-1").succeeded();
    let id = start_holder(&rack, "--requeue --cache 32M");
    rack.cli("drain compute-1 --undo").succeeded();
    rack.cli(&format!("checkpoint {id}")).succeeded();
    let (command, _) = hold_up_a_move(&rack, &id);
    rack.kill("compute-0");
    command.finish().refusal();

    rack.kill("compute-1");
    rack.start("compute-1");
    procfs::signal(wait_for("a shim is spare", || procfs::spare_shim(rack.pid("compute-1"))), Signal::STOP);
    wait_until("it has a new node", || field(&rack, &id, "state") == "RUNNING");
    // On a slow machine it may have had its shim before that was stopped.
    wait_until("it has a checkpoint", || {
        rack.cli("jobs").succeeded().contains("being resumed") || has_checkpoint(&rack, &id, 1)
    });
    crash_node_of(&rack, &id);
    assert_eq!(finish(&rack, &id), ("ready\nsame\n".into(), true));
}

#[test]
fn a_job_begins_again_if_the_pages_of_its_checkpoint_are_lost() {
    let rack = Rack::up("--compute 1 --memory 2");
    let id = start_holder(&rack, "--requeue --cache 32M");
    rack.cli(&format!("checkpoint {id}")).succeeded();
    let nodes = ["compute-0", "memory-0", "memory-1"];
    nodes.iter().for_each(|node| rack.kill(node));
    nodes.iter().rev().for_each(|node| rack.start(node));
    assert_eq!(finish(&rack, &id), ("ready\nsame\n".into(), false));
    assert_eq!(rack.json(&format!("jobs {id}"))[0]["attempt"], 1);
    let listing = rack.cli("jobs").succeeded();
    assert!(listing.contains("it began again") && listing.contains("lost"), "{listing}");
}

#[test]
fn a_full_memory_node_drops_a_checkpoint_and_spares_its_job() {
    let rack = Rack::up("--compute 1 --memory 2 --node-memory 256M --node-spill 0");
    let script = r#"exec python3 -uc '
import hashlib, os, time
data = [bytearray(os.urandom(1 << 20)) for _ in range(140)]
print("ready")
while not os.path.exists("/rack/act"): time.sleep(0.05)
sums = hashlib.md5()
for part in data: part[:] = os.urandom(len(part)); sums.update(part)
check = hashlib.md5()
for part in data: check.update(part)
print(sums.digest() == check.digest())
while not os.path.exists("/rack/go"): time.sleep(0.05)'"#;
    let id = submit(&rack, "--requeue --mem 180M --cache 32M", script);
    wait_until("it has its memory", || log(&rack, &id) == "ready\n");
    rack.cli(&format!("checkpoint {id}")).succeeded();
    fs::write(rack.files().join("act"), "").unwrap();
    wait_until("it has lost its checkpoint", || rack.cli("jobs").succeeded().contains("is short of room"));
    assert_eq!(finish(&rack, &id), ("ready\nTrue\n".into(), false));
    assert_eq!(rack.json(&format!("jobs {id}"))[0]["attempt"], 0);
}

#[test]
fn checkpoints_go_on_while_the_managers_have_no_quorum() {
    let rack = Rack::up("--compute 1");
    let script =
        "until [ -e /rack/act ]; do sleep 0.05; done; echo acted; until [ -e /rack/go ]; do sleep 0.05; done";
    let id = submit(&rack, "--requeue --checkpoint-every 0:01 -o /rack/out", script);
    wait_until("it has a checkpoint", || has_checkpoint(&rack, &id, 0));
    ["manager-0", "manager-1"].iter().for_each(|node| rack.kill(node));
    fs::write(rack.files().join("act"), "").unwrap();
    wait_until("it has acted", || fs::read_to_string(rack.files().join("out")).unwrap() == "acted\n");
    let taken = || rack.log("compute-0").matches("a checkpoint was taken").count();
    let earlier = taken();
    wait_until("it has a later checkpoint", || taken() > earlier);
    // From any earlier one, the job would now wait for ever.
    fs::remove_file(rack.files().join("act")).unwrap();
    rack.kill("compute-0");
    ["manager-0", "manager-1", "compute-0"].iter().for_each(|node| rack.start(node));
    assert!(finish(&rack, &id).1);
    assert!(fs::read_to_string(rack.files().join("out")).unwrap().ends_with("acted\n"));
}

#[test]
fn a_resume_waits_for_a_port_that_is_taken_for_some_seconds() {
    let rack = Rack::up("--compute 1");
    let listen = r#"python3 -uc 'import socket, time
it = socket.create_server(("127.0.0.1", 0))
with open("/rack/port", "w") as file: file.write(str(it.getsockname()[1]))
print("ready"); time.sleep(1000)'"#;
    let id = start(&rack, "--requeue", &format!("{listen} & {AWAIT_GO}"));
    let address = format!("127.0.0.1:{}", fs::read_to_string(rack.files().join("port")).unwrap());
    rack.cli(&format!("checkpoint {id}")).succeeded();
    rack.kill("compute-0");
    let taken = wait_for("its port is free", || std::net::TcpListener::bind(&address).ok());
    rack.start("compute-0");
    wait_until("it has a node again", || {
        let job = &rack.json(&format!("jobs {id}"))[0];
        job["attempt"] == 1 && job["state"] == "RUNNING"
    });
    std::thread::sleep(std::time::Duration::from_secs(3));
    drop(taken);
    assert_eq!(finish(&rack, &id), ("ready\ndone\n".into(), true));
}

#[test]
fn a_job_moves_and_resumes_within_a_step_whose_tasks_still_die_with_their_srun() {
    let rack = Rack::up("--compute 2");
    let script = format!(
        "PATH=$PATH:{JOB_COMMANDS_DIR}; touch /tmp/tasks
        srun -N 1 -n 2 -c 1 sh -c 'echo $$ >> /tmp/tasks; exec sleep 1000' &
        until [ $(wc -l < /tmp/tasks) = 2 ]; do sleep 0.05; done
        srun --overlap -N 1 -n 1 -c 1 sh -c 'echo ready; until [ -e /rack/go ]; do sleep 0.05; done; exit 3' 2> /dev/null
        echo $?; kill -0 $(cat /tmp/tasks) || exit; kill -KILL $!
        for task in $(cat /tmp/tasks); do while [ -e /proc/$task ]; do sleep 0.05; done; done 2>&-"
    );
    let id = submit(&rack, "--requeue -c 2", &script);
    wait_until("it is ready", || log(&rack, &id) == "ready\n");
    ["move", "checkpoint"].iter().for_each(|order| _ = rack.cli(&format!("{order} {id}")).succeeded());
    crash_node_of(&rack, &id);
    assert_eq!(finish(&rack, &id), ("ready\n3\n".into(), true));
}

#[test]
fn a_step_that_begins_after_a_move_is_told_of_its_jobs_new_node() {
    let rack = Rack::up("--compute 2");
    let script = format!(
        "echo ready; until [ -e /rack/go ]; do sleep 0.05; done
        {JOB_COMMANDS_DIR}/srun printenv SLURMD_NODENAME SLURM_JOB_NODELIST SLURM_NODELIST | uniq"
    );
    let id = submit(&rack, "", &script);
    wait_until("it is ready", || log(&rack, &id) == "ready\n");
    rack.cli(&format!("move {id}")).succeeded();
    let node = field(&rack, &id, "node");
    assert_eq!(finish(&rack, &id).0, format!("ready\n{node}\n"));
}
