//! What the manager lets in, holds back and refuses.

use serde_json::Value;
use sk_protocol::size::{GIB, MIB};
use sk_testkit::{Rack, wait_until};

/// A rack whose three memory nodes can promise just over 1G, in DRAM and on disk.
fn rack_of_a_gibibyte(options: &str) -> Rack {
    let rack = Rack::up(&format!("--node-memory 1G --node-spill 128M {options}"));
    let reservable = || rack.json("status")["reservable_bytes"].as_u64().unwrap();
    assert!((GIB..GIB + 64 * MIB).contains(&reservable()), "{}", reservable());
    rack
}

fn submit(rack: &Rack, arguments: &str) -> String {
    rack.cli(&format!("submit --parsable {arguments}")).succeeded().trim().into()
}

fn job(rack: &Rack, id: &str) -> Value {
    rack.json(&format!("jobs {id}"))[0].take()
}

#[track_caller]
fn assert_waits(rack: &Rack, id: &str, words: &str) {
    let job = job(rack, id);
    assert!(job["state"] == "PENDING" && job["reason"].as_str().unwrap().contains(words), "{job}");
}

#[test]
fn a_job_that_could_never_fit_is_refused_at_once() {
    let rack = rack_of_a_gibibyte("");
    let reservable_mib = rack.json("status")["reservable_bytes"].as_u64().unwrap() / MIB;
    let barely_too_much = format!("--mem {}M", reservable_mib + 1);
    for (options, words) in [
        (&*barely_too_much, "this rack holds 1"),
        ("-c 10000", "CPUs"),
        ("--cache 2G", "a cache of 1G"),
        ("-w compute-9", "no compute node called compute-9"),
    ] {
        let refused = rack.run(options, &["true"]);
        assert!(refused.refusal().contains(words) && refused.status.code() == Some(125), "{refused:?}");
    }
    rack.shell(&format!("--mem {reservable_mib}M"), "true");
}

#[test]
fn with_one_memory_node_left_running_jobs_go_on_and_new_ones_wait() {
    let rack = Rack::up("--memory 2 --compute 2");
    let mut running = rack.spawn("", &["sh", "-c", "echo started; cat"]);
    running.read_line();
    rack.kill("memory-0");
    rack.wait_for_state("memory-0", "down");
    assert_eq!(rack.json("status")["fully_replicated"], false);
    wait_until("admission stops", || rack.json("status")["admitting"] == false);
    let waiting = submit(&rack, "-- true");
    assert_waits(&rack, &waiting, "fewer than two memory nodes");
    running.finish().succeeded();

    rack.start("memory-0");
    rack.cli(&format!("wait {waiting}")).succeeded();
}

#[test]
fn a_large_job_is_not_overtaken_and_a_vanished_run_loses_its_place() {
    let rack = rack_of_a_gibibyte("--compute 2");
    let first = submit(&rack, "--mem 256M -- sleep 600");
    let vanishing = rack.spawn("--mem 1G", &["true"]);
    wait_until("the large job is queued", || rack.json("status")["pending_jobs"] == 1);
    let small = submit(&rack, "--mem 256M -- true");
    assert_waits(&rack, &small, "kept for an earlier job");

    drop(vanishing);
    rack.cli(&format!("wait {small}")).succeeded();
    assert_eq!([&job(&rack, &first)["state"], &job(&rack, "2")["state"]], ["RUNNING", "CANCELLED"]);
}

#[test]
fn a_job_that_holds_every_cpu_can_still_run_a_child() {
    let rack = rack_of_a_gibibyte("");
    let binary = rack.install(sk_testkit::binary());
    let options = format!("-c {} --mem 512M", std::thread::available_parallelism().unwrap());
    assert_eq!(rack.shell(&options, &format!("{binary} run --mem 256M -- echo child")), "child\n");
    let too_large = rack.run(&options, &[&binary, "run", "--mem", "768M", "--", "true"]);
    assert!(too_large.refusal().contains("cannot fit beside"), "{too_large:?}");
}

#[test]
fn nodes_added_to_a_running_rack_take_on_waiting_work() {
    let rack = rack_of_a_gibibyte("");
    let first = submit(&rack, "--mem 1G --cache 1G -- sleep 600");
    let second = submit(&rack, "--mem 512M -- true");
    assert_waits(&rack, &second, "memory");
    rack.cli("up --compute 2 --memory 5").succeeded();
    rack.cli(&format!("wait {second}")).succeeded();
    assert_eq!([&job(&rack, &first)["state"], &job(&rack, &second)["node"]], ["RUNNING", "compute-1"]);
}

#[test]
fn jobs_with_a_tiny_cache_start_however_their_node_stutters() {
    let rack = Rack::up("");
    let jobs = sk_testkit::start(&mut rack.command("submit --wait -a 1-300 --mem 32M --cache 2M -- true"));
    let reader = std::thread::spawn(|| jobs.finish());
    // Each pause is longer than the time between the supervisor's scans.
    while !reader.is_finished() {
        rack.freeze("compute-0");
        std::thread::sleep(std::time::Duration::from_millis(25));
        rack.resume("compute-0");
        std::thread::sleep(std::time::Duration::from_millis(5));
    }
    reader.join().unwrap().succeeded();
}
