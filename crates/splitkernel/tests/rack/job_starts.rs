//! A job that was accepted starts, whatever happens to the rack as it does.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU16, Ordering};

use sk_membership::ManagerClient;
use sk_protocol::compute::JOB_COMMANDS_DIR;
use sk_protocol::ids::{Incarnation, NodeId};
use sk_storage_client::StorageClient;
use sk_testkit::procfs::{self, Signal};
use sk_testkit::{Rack, network, wait_until};
use sk_transport::{Endpoint, Peer};

#[test]
fn jobs_start_while_views_change() {
    let rack = Rack::up("--compute 3");
    let is_over = AtomicBool::new(false);
    let change_views = async {
        let endpoint = Endpoint::load(rack.dir(), &Peer::Admin, false).unwrap();
        let manager = ManagerClient::new(&endpoint, &rack.config());
        for draining in [true, false].into_iter().cycle().take_while(|_| !is_over.load(Ordering::Relaxed)) {
            _ = manager.drain("compute-2".parse().unwrap(), draining).await;
        }
    };
    let waited = std::thread::scope(|scope| {
        let jobs = scope.spawn(|| rack.cli("submit --wait -x compute-2 --mem 32M --array 1-600 -- true"));
        scope.spawn(|| tokio::runtime::Runtime::new().unwrap().block_on(change_views));
        let waited = jobs.join();
        is_over.store(true, Ordering::Relaxed);
        waited.unwrap()
    });
    let jobs = rack.json("jobs");
    assert_eq!(jobs.as_array().unwrap().iter().find(|job| job["state"] != "COMPLETED"), None);
    waited.succeeded();
}

#[test]
fn a_nodes_log_says_how_a_shim_died() {
    let rack = Rack::up("");
    let mut job = rack.spawn("", &["sh", "-c", "echo ready; sleep 1000"]);
    assert_eq!(job.read_line(), "ready");
    procfs::signal(procfs::shims(rack.pid("compute-0"))[0], Signal::KILL);
    job.finish().refusal();
    let tells = |line: &str| line.contains("a job's shim died") && line.contains("Signal(9)");
    wait_until("the log tells", || rack.log("compute-0").lines().any(tells));
}

#[test]
fn a_job_that_is_given_to_a_dead_node_runs_elsewhere() {
    let rack = Rack::up("--compute 2");
    rack.freeze("compute-0");
    let attached = rack.spawn("", &["sh", "-c", "echo ran $SLURM_RESTART_COUNT"]);
    rack.cli("submit --wait --mem 64M --array 1-4 -- true").succeeded();
    assert_eq!(attached.finish().succeeded(), "ran\n");
}

/// Drops what goes to or from one node's port. The node's own calls still get through.
pub fn cut_off_callers() -> impl Fn(&Rack, Option<&str>) {
    let cut_port = Arc::<AtomicU16>::default();
    let seen = cut_port.clone();
    network::enter_faulty(u16::MAX, move |packet| {
        let ports = [20, 22].map(|at| u16::from_be_bytes([packet[at], packet[at + 1]]));
        usize::from(!ports.contains(&seen.load(Ordering::Relaxed)))
    });
    move |rack, node| {
        let port =
            node.map_or(0, |node| rack.node(node).address.rsplit(':').next().unwrap().parse().unwrap());
        cut_port.store(port, Ordering::Relaxed)
    }
}

#[test]
fn jobs_and_steps_keep_off_a_node_that_their_callers_cannot_reach() {
    let cut = cut_off_callers();
    let rack = Rack::up("--compute 3");
    cut(&rack, Some("compute-0"));
    let mut moved = rack.spawn("", &["sh", "-c", "read word; echo $word"]);
    moved.write_line("intact");
    assert_eq!(moved.finish().succeeded(), "intact\n");
    let nodes = rack.cli("srun -N 2 -w compute-2 --mem 64M printenv SLURMD_NODENAME").succeeded();
    assert!(nodes.contains("compute-1") && nodes.contains("compute-2"), "{nodes}");
}

#[test]
fn run_tries_again_to_attach() {
    let cut = cut_off_callers();
    let rack = Rack::up("");
    cut(&rack, Some("compute-0"));
    let job = rack.spawn("", &["echo", "ran"]);
    wait_until("it has a node", || rack.json("jobs")[0]["state"] == "RUNNING");
    // The first try gives up after five seconds.
    std::thread::sleep(std::time::Duration::from_millis(5500));
    cut(&rack, None);
    assert_eq!(job.finish().succeeded(), "ran\n");
}

/// As after managers whose clock was ahead have been replaced.
#[test]
fn a_compute_node_starts_though_storage_has_fenced_far_later_incarnations() {
    let rack = Rack::up("");
    rack.kill("compute-0");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let endpoint = Endpoint::load(rack.dir(), &Peer::Admin, false).unwrap();
        let node = NodeId { name: "compute-0".parse().unwrap(), incarnation: Incarnation(1 << 40) };
        StorageClient::new(endpoint, &rack.config()).fence(node).await;
    });
    rack.cli("start compute-0").succeeded();
    assert_eq!(rack.shell("", "echo ran"), "ran\n");
}

#[test]
fn status_names_a_compute_node_that_callers_cannot_reach() {
    let cut = cut_off_callers();
    let rack = Rack::up("--compute 2");
    let says = |words| rack.json("status")["problems"].to_string().contains(words);
    cut(&rack, Some("compute-0"));
    wait_until("it names a login machine", || {
        rack.shell("", "true");
        says("compute-0: a login machine has lately failed to reach it")
    });
    let nested = format!("{JOB_COMMANDS_DIR}/splitkernel run --mem 32M -w compute-0 -- true");
    let _caller = rack.spawn("--mem 64M -w compute-1", &["sh", "-c", &nested]);
    wait_until("it names the link", || says("compute-1: the link to compute-0 is cut"));
    cut(&rack, None);
    wait_until("it sees the link heal", || !says("the link to compute-0"));
}

#[test]
fn run_waits_out_a_cut_for_the_last_output_of_a_job_that_has_ended_unless_its_node_is_lost() {
    let cut = cut_off_callers();
    let rack = Rack::up("");
    rack.reconfigure(|config| config.grace_seconds = 1000);
    let end_behind_a_cut = |name: &str| {
        let script = format!("echo first; until [ -e /rack/{name} ]; do sleep 0.1; done; echo last");
        let mut job = rack.spawn("", &["sh", "-c", &script]);
        job.read_line();
        cut(&rack, Some("compute-0"));
        std::fs::write(rack.files().join(name), "").unwrap();
        wait_until("it has ended", || {
            rack.json("jobs").as_array().unwrap().iter().all(|job| job["state"] == "COMPLETED")
        });
        job
    };
    let job = end_behind_a_cut("healed");
    // It is the outage's length that matters.
    std::thread::sleep(std::time::Duration::from_secs(4));
    cut(&rack, None);
    assert_eq!(job.finish().succeeded(), "last\n");

    let job = end_behind_a_cut("lost");
    rack.freeze("compute-0");
    assert!(job.finish().stderr.contains("output may be missing"));
}
