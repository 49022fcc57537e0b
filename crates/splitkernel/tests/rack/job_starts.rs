//! A job that was accepted starts, whatever happens to the rack as it does.

use std::sync::atomic::{AtomicBool, Ordering};

use sk_membership::ManagerClient;
use sk_testkit::procfs::{self, Signal};
use sk_testkit::{Rack, wait_until};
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
