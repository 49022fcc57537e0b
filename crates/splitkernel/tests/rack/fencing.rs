//! Compute nodes die, freeze and are cut off, alone or together with leaders.

use std::os::unix::process::ExitStatusExt;
use std::time::{Duration, Instant};

use sk_protocol::size::{ByteSize, MIB};
use sk_testkit::procfs::{self, Signal};
use sk_testkit::{CuttableLink, Rack, Running, wait_until};

use crate::storage::names_leader;

const PROMISE: Duration = Duration::from_secs(5);
const SIGKILL: i32 = 9;

/// Holds far more than its cache, and checks all of it for each line that it is sent.
const HOARDER: &str = r#"
import hashlib, os, sys
data = os.urandom(48 << 20)
digest = hashlib.md5(data).digest()
for line in sys.stdin:
    print(hashlib.md5(data).digest() == digest, flush=True)
"#;

fn start_hoarder(rack: &Rack, node: &str) -> Running {
    let mut job = rack.spawn(&format!("-w {node} --mem 256M --cache 16M"), &["python3", "-c", HOARDER]);
    assert_intact(&mut job);
    job
}

#[track_caller]
fn assert_intact(hoarder: &mut Running) {
    hoarder.write_line("");
    assert_eq!(hoarder.read_line(), "True");
}

/// `compute-1` has a job whose parent is at a terminal, and one whose parent is a job on `compute-0`.
fn check_parents_learn_in_time(with_leaders: bool, fail: fn(&Rack, &str), mend: fn(&Rack, &str)) {
    let rack = Rack::up("--compute 2");
    let binary = rack.install(sk_testkit::binary());
    let mut bystander = start_hoarder(&rack, "compute-0");
    let at_terminal = start_hoarder(&rack, "compute-1");
    let script = format!("{binary} run -w compute-1 -- sh -c 'echo started; sleep 600'; echo $?");
    let mut parent = rack.spawn("-w compute-0", &["sh", "-c", &script]);
    assert_eq!(parent.read_line(), "started");
    // The leaders go first, or they might finish the fence in their last moments.
    let mut victims = if with_leaders { vec![rack.leader(), names_leader(&rack)] } else { Vec::new() };
    victims.push("compute-1".into());

    let failed = Instant::now();
    victims.iter().for_each(|name| fail(&rack, name));
    let at_terminal = at_terminal.finish_without_closing_input();
    assert_eq!(parent.read_line(), (128 + SIGKILL).to_string());
    let delay = failed.elapsed();
    println!("both parents knew after {delay:?}");
    assert!(delay < PROMISE, "the parents learnt only after {delay:?}");
    assert_eq!(at_terminal.status.signal(), Some(SIGKILL));
    assert!(at_terminal.refusal().contains("compute-1"));
    assert_eq!(rack.json("jobs 2")[0]["state"], "NODE_FAIL");

    assert_intact(&mut bystander);
    bystander.finish().succeeded();
    parent.finish().succeeded();
    wait_until("the dead jobs' memory is reclaimed", || rack.used_bytes("memory") == 0);
    victims.iter().for_each(|name| mend(&rack, name));
    rack.wait_for_state("compute-1", "up");
    assert_eq!(rack.shell("-w compute-1", "echo back"), "back\n");
}

#[test]
fn parents_learn_of_a_crashed_compute_node_within_five_seconds() {
    check_parents_learn_in_time(false, Rack::kill, Rack::start);
}

#[test]
fn parents_learn_within_five_seconds_though_both_leaders_crash_too() {
    check_parents_learn_in_time(true, Rack::kill, Rack::start);
}

#[test]
fn parents_learn_within_five_seconds_though_both_leaders_freeze_too() {
    check_parents_learn_in_time(true, Rack::freeze, Rack::resume);
}

/// Its threads write to links that their peers have closed, up to the moment when it replaces itself.
#[test]
fn a_fenced_monitor_rejoins_though_it_gets_sigpipe_all_the_while() {
    let rack = Rack::up("--compute 1");
    let monitor = rack.pid("compute-0");
    let job = start_hoarder(&rack, "compute-0");
    rack.freeze("compute-0");
    // Its death is reported only once the fence holds.
    job.finish_without_closing_input().refusal();
    std::thread::scope(|scope| {
        let rejoining = scope.spawn(|| {
            rack.resume("compute-0");
            rack.wait_for_state("compute-0", "up");
        });
        while !rejoining.is_finished() {
            assert!(procfs::is_alive(monitor), "the monitor died");
            procfs::signal(monitor, Signal::PIPE);
            std::thread::sleep(Duration::from_micros(100));
        }
    });
    assert_eq!(rack.shell("", "echo back"), "back\n");
}

#[test]
fn a_job_outlives_the_leader_and_a_memory_node_failing_together() {
    let rack = Rack::up("--memory 4");
    let mut job = start_hoarder(&rack, "compute-0");
    let leader = rack.leader();
    rack.freeze(&leader);
    rack.freeze("memory-0");
    assert_intact(&mut job);
    rack.wait_for_state("memory-0", "down");
    rack.resume(&leader);
    rack.wait_until_replicated();

    rack.kill(&rack.leader());
    rack.kill("memory-1");
    assert_intact(&mut job);
    job.finish().succeeded();
}

#[test]
fn a_cut_between_a_compute_and_a_memory_node_hangs_no_job() {
    let rack = Rack::up("");
    let link = CuttableLink::new(&rack, "compute-0", "memory-0");
    // So that memory-0 heads some chains, and needs the link, whichever way the map orders them.
    for other in ["memory-1", "memory-2"] {
        rack.wait_until_replicated();
        rack.kill(other);
        rack.cli(&format!("start {other}")).succeeded();
    }
    let mut job = start_hoarder(&rack, "compute-0");
    rack.wait_until_replicated();
    link.cut();
    assert_intact(&mut job);
    let mut later = start_hoarder(&rack, "compute-0");
    rack.wait_for_state("memory-0", "sick");

    link.heal();
    rack.wait_for_state("memory-0", "up");
    assert_intact(&mut job);
    assert_intact(&mut later);
}

#[test]
fn a_cut_between_two_memory_nodes_hangs_no_job() {
    let rack = Rack::up("--memory 4");
    let link = CuttableLink::new(&rack, "memory-1", "memory-0");
    rack.wait_until_replicated();
    link.cut();
    let mut jobs = [(); 2].map(|()| start_hoarder(&rack, "compute-0"));
    link.heal();
    wait_until("every node is back", || rack.nodes().iter().all(|node| node.state == "up"));
    jobs.iter_mut().for_each(assert_intact);
}

#[test]
fn a_job_outlives_a_killed_memory_node_whose_partner_falls_sick_in_the_repair() {
    let rack = Rack::up("--memory 4");
    // So that the node is suspected before it has given its last copies away.
    rack.reconfigure(|config| (config.repair_rate, config.grace_seconds) = (ByteSize(2 * MIB), 100));
    let link = CuttableLink::new(&rack, "compute-0", "memory-1");
    rack.wait_until_replicated();
    let mut job = start_hoarder(&rack, "compute-0");
    link.cut();
    rack.kill("memory-0");
    assert_intact(&mut job);
    rack.shell("--mem 64M", "true");
}

#[test]
fn last_copies_are_repaired_from_a_sick_memory_node() {
    let rack = Rack::up("--memory 4");
    rack.reconfigure(|config| config.grace_seconds = 100);
    let link = CuttableLink::new(&rack, "compute-0", "memory-1");
    // So that the node has nobody to give its last copies to until it is suspected.
    let spares = ["memory-2", "memory-3"];
    for spare in spares {
        rack.wait_until_replicated();
        rack.kill(spare);
        rack.wait_for_state(spare, "down");
    }
    rack.wait_until_replicated();
    let mut job = start_hoarder(&rack, "compute-0");
    // On a busy host our relay can stall, so that its node is suspected and must catch up again.
    rack.wait_until_replicated();
    // A node that is the only one left is never blamed, and a frozen one still counts.
    rack.freeze("memory-0");
    rack.wait_for_state("memory-0", "down");
    link.cut();
    job.write_line("");
    rack.wait_for_state("memory-1", "sick");
    spares.into_iter().for_each(|spare| rack.start(spare));
    assert_eq!(job.read_line(), "True");
    rack.shell("--mem 64M", "true");
}
