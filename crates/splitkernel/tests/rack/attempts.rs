//! An attempt is over only when all its parts have stopped, and complete only if all of them ran.

use std::fs;
use std::io::Read;
use std::net::{TcpListener, TcpStream};

use sk_protocol::compute::{ComputeRpc, Response};
use sk_testkit::stand_in::StandIn;
use sk_testkit::{Rack, TIMEOUT, wait_for, wait_until};

/// The world beyond the rack's fences. Each process that calls keeps its connection for as long as it lives.
struct Outside(TcpListener);

impl Outside {
    fn new() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        Self(listener)
    }

    fn caller(&self) -> String {
        format!("bash -c 'exec sleep 1000 3<>/dev/tcp/127.0.0.1/{}'", self.0.local_addr().unwrap().port())
    }

    fn next_call(&self) -> TcpStream {
        wait_for("a job calls", || self.0.accept().ok()).0
    }
}

fn has_hung_up(mut call: &TcpStream) -> bool {
    call.set_nonblocking(true).unwrap();
    call.read(&mut [0]).is_ok()
}

fn sbatch(rack: &Rack, options: &str, script: &str) -> String {
    let mut command = rack.command(&format!("sbatch --parsable --mem 64M -D /rack {options} --wrap"));
    sk_testkit::finish(command.arg(script)).succeeded().trim().into()
}

fn node_of(rack: &Rack, job: &str) -> String {
    rack.json(&format!("jobs {job}"))[0]["node"].as_str().unwrap().into()
}

#[test]
fn no_task_of_a_frozen_nodes_job_runs_beside_its_next_attempt() {
    let (rack, outside) = (Rack::up("--compute 3"), Outside::new());
    let job = sbatch(&rack, "-N 2", &format!("srun {}", outside.caller()));
    let first = [outside.next_call(), outside.next_call()];
    rack.freeze(&node_of(&rack, &job));
    let _second = outside.next_call();
    assert!(first.iter().all(has_hung_up));
}

#[test]
fn a_job_waits_for_its_last_attempt_as_long_as_that_nodes_own_settings_let_it_run() {
    let (rack, outside) = (Rack::up("--compute 2"), Outside::new());
    let config = sk_protocol::config::RackConfig { silence_ms: 12_000, ..rack.config() };
    fs::write(rack.dir().join("rack.toml"), toml::to_string(&config).unwrap()).unwrap();
    for node in ["compute-0", "compute-1"] {
        rack.kill(node);
        rack.cli(&format!("start {node}")).succeeded();
    }
    let job = sbatch(&rack, "", &outside.caller());
    let first = outside.next_call();
    rack.freeze(&node_of(&rack, &job));
    let _second = outside.next_call();
    assert!(has_hung_up(&first));
}

#[test]
fn a_node_kills_its_jobs_only_if_it_hears_neither_the_managers_nor_the_names_group() {
    let (rack, outside) = (Rack::up(""), Outside::new());
    let job = sbatch(&rack, "--no-requeue", &outside.caller());
    let mut call = outside.next_call();
    let [managers, storage] = [["manager-0", "manager-1"], ["storage-0", "storage-1"]];
    managers.iter().for_each(|node| rack.freeze(node));
    call.set_read_timeout(Some(rack.config().isolation_limit() * 4 / 3)).unwrap();
    assert!(call.read(&mut [0]).is_err(), "it did not outlive the managers");

    storage.iter().for_each(|node| rack.freeze(node));
    call.set_read_timeout(Some(TIMEOUT)).unwrap();
    assert_eq!(call.read(&mut [0]).unwrap(), 0);
    [managers, storage].concat().iter().for_each(|node| rack.resume(node));
    assert!(rack.cli(&format!("wait {job}")).stdout.contains("NODE_FAIL"));
}

#[test]
fn a_job_whose_second_node_dies_runs_again_from_its_start() {
    let rack = Rack::up("--compute 2");
    let task = "touch began.$SLURM_PROCID; [ $SLURM_PROCID$SLURM_RESTART_COUNT = 1 ] && sleep 1000; echo $SLURM_PROCID";
    let job =
        sbatch(&rack, "-N 2 -w compute-0", &format!("srun sh -c '{task}' > parts; sort parts >> merged"));
    wait_until("the second task runs", || rack.files().join("began.1").exists());
    rack.kill("compute-1");
    rack.start("compute-1");
    rack.cli(&format!("wait {job}")).succeeded();
    assert_eq!(fs::read_to_string(rack.files().join("merged")).unwrap(), "0\n1\n");
}

#[test]
fn a_step_waits_for_a_node_that_its_job_was_promised() {
    let rack = Rack::up("--compute 2");
    let script = "touch began; until [ -e go ]; do sleep 0.1; done; srun echo ran";
    let job = sbatch(&rack, "-N 2 -w compute-0 -o out", script);
    wait_until("the job runs", || rack.files().join("began").exists());
    rack.kill("compute-1");
    rack.wait_for_state("compute-1", "down");
    fs::write(rack.files().join("go"), "").unwrap();
    let output = || fs::read_to_string(rack.files().join("out")).unwrap();
    wait_until("the step has found too few nodes", || output().contains("needs 2 compute nodes"));
    rack.start("compute-1");
    rack.cli(&format!("wait {job}")).succeeded();
    assert_eq!(output().matches("ran\n").count(), 2);
}

/// Its `run` command cannot close its link, and does not say whose it is.
#[test]
fn a_child_has_stopped_when_its_dead_parent_is_reported() {
    let (rack, outside) = (Rack::up("--compute 2"), Outside::new());
    let run = "env -i /run/splitkernel-bin/splitkernel run -w compute-1 --mem 64M";
    let job = sbatch(&rack, "-w compute-0 --no-requeue", &format!("{run} -- /bin/{}", outside.caller()));
    let call = outside.next_call();
    rack.freeze("compute-0");
    assert!(rack.cli(&format!("wait {job}")).stdout.contains("NODE_FAIL"));
    assert!(has_hung_up(&call));
}

#[test]
fn wait_succeeds_for_a_job_that_is_forgotten_meanwhile() {
    let rack = Rack::up("");
    let slow = sbatch(&rack, "", "until [ -e go ]; do sleep 0.1; done");
    let ended = sbatch(&rack, "", "true");
    let quick = sbatch(&rack, "", "until [ -e ready ]; do sleep 0.1; done");
    let mut waiter = sk_testkit::start(&mut rack.command(&format!("wait {ended} {slow} {quick}")));
    // By its first line it has looked up all three.
    waiter.read_line();
    fs::write(rack.files().join("ready"), "").unwrap();
    rack.cli(&format!("wait {quick}")).succeeded();
    for _ in 0..3 {
        let array = sbatch(&rack, &format!("-a 1-7000 -d afterok:{slow}"), "true");
        rack.cli(&format!("cancel {array}")).succeeded();
    }
    fs::write(rack.files().join("go"), "").unwrap();
    assert_eq!(waiter.finish().succeeded().matches("COMPLETED").count(), 2);
}

#[test]
fn a_log_is_read_through_another_node_if_one_cannot_read_it() {
    let rack = Rack::up("--compute 2");
    let job = rack.cli("submit --parsable --wait -- echo words").succeeded();
    rack.kill("compute-0");
    let troubled = StandIn::join(rack.dir(), "compute-0");
    let _inside = troubled.runtime.enter();
    troubled
        .listener
        .serve::<ComputeRpc, _>(async |_, _| Ok(Response::LogUnreadable("it was fenced".into())));
    for _ in 0..12 {
        assert_eq!(rack.cli(&format!("logs {job}")).succeeded(), "words\n");
    }
}

/// A monitor that did so as it started fell silent for good.
#[test]
fn a_monitor_can_ask_for_its_id_while_it_holds_a_view_that_a_newer_one_waits_to_replace() {
    let rack = Rack::up("--compute 2");
    rack.kill("compute-0");
    let node = StandIn::join(rack.dir(), "compute-0");
    let (views, membership) = (node.membership.watch(), node.membership.clone());
    let held = views.borrow();
    let (epoch, (tell, told)) = (held.epoch, std::sync::mpsc::channel());
    rack.cli("drain compute-1").succeeded();
    // The new view comes with the next echo at the latest, and those come once a second.
    std::thread::sleep(std::time::Duration::from_millis(1500));
    std::thread::spawn(move || tell.send(membership.id()));
    assert!(told.recv_timeout(TIMEOUT).is_ok());
    drop(held);
    wait_until("it has the new view", || node.membership.view().epoch > epoch);
}
