//! Saving a job takes memory, processes and other machines. If it cannot have them it is refused, and the job runs on.

use rustix::thread::{CapabilitySet, remove_capability_from_bounding_set};
use sk_testkit::{Rack, procfs, wait_until};

use super::{AWAIT_GO, crash_node_of, finish, has_checkpoint};

fn start(rack: &Rack, options: &str, script: &str) -> String {
    super::start(rack, &format!("--requeue {options}"), script)
}

fn assert_unharmed(rack: &Rack, id: &str) {
    assert_eq!(finish(rack, id), ("ready\ndone\n".into(), false));
}

fn count_agents(rack: &Rack) -> usize {
    let processes =
        ["compute-0", "compute-1"].into_iter().flat_map(|node| procfs::descendants(rack.pid(node)));
    processes.filter(|&pid| procfs::is_alive(pid) && procfs::name_of(pid) == "sk-agent").count()
}

/// Its monitors lack `CAP_SYS_RESOURCE`, with which they would lift a job's hard limits whenever those are in their way.
fn rack_bound_by_hard_limits() -> Rack {
    remove_capability_from_bounding_set(CapabilitySet::SYS_RESOURCE).unwrap();
    Rack::up("--compute 2")
}

fn start_with_limit(rack: &Rack, limit: &str) -> String {
    start(rack, "", &format!("sleep 1000 | sh -c 'ulimit {limit}; echo ready; read line' & {AWAIT_GO}"))
}

#[test]
fn small_processes_stay_without_agents_however_their_job_is_saved() {
    let rack = Rack::up("--compute 2");
    // The shell has a file open that the others have mapped, as the loader of any new program has for a moment.
    let script = format!(
        "for i in $(seq 20); do sleep 1000 & done; exec 3< $(command -v sleep); echo ready; {AWAIT_GO}"
    );
    let id = start(&rack, "", &script);
    for order in ["checkpoint", "checkpoint", "move", "suspend", "resume", "checkpoint"] {
        rack.cli(&format!("{order} {id}")).succeeded();
        assert_eq!(count_agents(&rack), 0, "after {order}");
    }
    crash_node_of(&rack, &id);
    wait_until("it has resumed", || has_checkpoint(&rack, &id, 1));
    assert_eq!(count_agents(&rack), 0);
    assert_eq!(finish(&rack, &id), ("ready\ndone\n".into(), true));
}

#[test]
fn a_suspension_in_place_leaves_small_processes_without_agents() {
    let rack = Rack::up("--compute 2");
    // Its lock keeps it on its node.
    let script = format!(
        "exec 3> /rack/lock; flock 3; for i in $(seq 20); do sleep 1000 & done; echo ready; {AWAIT_GO}"
    );
    let id = start(&rack, "", &script);
    rack.cli(&format!("suspend {id}")).succeeded();
    assert!((0..2).any(|node| rack.log(&format!("compute-{node}")).contains("suspended in place")));
    ["resume", "checkpoint"].iter().for_each(|order| _ = rack.cli(&format!("{order} {id}")).succeeded());
    assert_eq!(count_agents(&rack), 0);
    assert_unharmed(&rack, &id);
}

#[test]
fn a_small_process_is_saved_though_its_limits_leave_no_room_for_an_agent() {
    let rack = rack_bound_by_hard_limits();
    let ids = ["-v 50000", "-d 20000", "-n 2"].map(|limit| start_with_limit(&rack, limit));
    for id in &ids {
        for order in ["checkpoint", "move", "suspend", "resume"] {
            rack.cli(&format!("{order} {id}")).succeeded();
        }
    }
    ids.iter().for_each(|id| assert_unharmed(&rack, id));
}

#[test]
fn a_small_process_with_scattered_pages_gets_no_huge_ones_when_it_is_rebuilt() {
    let rack = rack_bound_by_hard_limits();
    // The advice stands in for a node that always gives huge pages. It would have the process paged, but for its limit.
    let python = r#"exec /usr/bin/python3 -uc 'import ctypes, mmap, os, resource, time
SET_THP_DISABLE, GET_THP_DISABLE, prctl = 41, 42, ctypes.CDLL(None).prctl
assert prctl(SET_THP_DISABLE, 1, 0, 0, 0) == 0
resource.setrlimit(resource.RLIMIT_NOFILE, (2, 2))
table = mmap.mmap(-1, 512 << 20, mmap.MAP_PRIVATE); table.madvise(mmap.MADV_HUGEPAGE)
table[::2 << 20] = marks = bytes(range(256)); print("ready")
while not os.path.exists("/rack/go"): time.sleep(0.05)
assert table[::2 << 20] == marks and prctl(GET_THP_DISABLE, 0, 0, 0, 0) == 1
print("done")'"#;
    let id = start(&rack, "--mem 64M", python);
    for order in ["move", "suspend", "resume"] {
        rack.cli(&format!("{order} {id}")).succeeded();
    }
    assert_eq!(count_agents(&rack), 0);
    assert_unharmed(&rack, &id);
}

#[test]
fn a_process_with_no_spare_descriptor_is_saved_though_another_has_its_program_open_for_a_moment() {
    let rack = rack_bound_by_hard_limits();
    let script = format!(
        "sleep 1000 | sh -c 'ulimit -n 2; read line' & sleep 1
        exec 3< $(command -v sh); echo ready; sleep 0.4; exec 3<&-; {AWAIT_GO}"
    );
    let id = start(&rack, "", &script);
    rack.cli(&format!("checkpoint {id}")).succeeded();
    assert_unharmed(&rack, &id);
}

#[test]
fn a_job_whose_limits_leave_no_room_to_save_it_is_refused_and_runs_on() {
    let rack = rack_bound_by_hard_limits();
    // This one is worth paging, and its socket keeps it on its node.
    let python = r#"exec /usr/bin/python3 -uc 'import os, resource, socket, time
held = socket.socket(type=socket.SOCK_DGRAM)
resource.setrlimit(resource.RLIMIT_AS, (50 << 20, 50 << 20))
time.sleep(1); print("ready")
while not os.path.exists("/rack/go"): time.sleep(0.05)
print("done")'"#;
    let (tightest, in_place) = (start_with_limit(&rack, "-d 2000"), start(&rack, "", python));
    for (order, id, limit) in
        [("checkpoint", &tightest, "-d"), ("move", &tightest, "-d"), ("suspend", &in_place, "-v")]
    {
        let refusal = rack.cli(&format!("{order} {id}")).refusal().to_owned();
        assert!(refusal.contains(&format!("ulimit {limit}")), "{order}: {refusal}");
    }
    [tightest, in_place].iter().for_each(|id| assert_unharmed(&rack, id));
}

#[test]
fn a_checkpoint_pages_only_the_light_processes_that_are_too_much_to_copy() {
    let rack = Rack::up("--compute 2");
    let worker = r#"/usr/bin/python3 -c 'import os, time, zlib
table = os.urandom(40 << 20); checksum = zlib.crc32(table); open(f"/tmp/full/{os.getpid()}", "w")
while not os.path.exists("/rack/go"): time.sleep(0.05)
print(zlib.crc32(table) == checksum)'"#;
    let script = format!(
        "mkdir /tmp/full; for i in $(seq 8); do {worker} & done
        until [ $(ls /tmp/full | wc -l) = 8 ]; do sleep 0.05; done; sleep 1; echo ready; wait"
    );
    let id = start(&rack, "--mem 1G --cache 900M", &script);
    let before = count_agents(&rack);
    rack.cli(&format!("checkpoint {id}")).succeeded();
    let added = count_agents(&rack) - before;
    assert!((2..=3).contains(&added), "it paged {added} of 8");
    crash_node_of(&rack, &id);
    let (output, has_resumed) = finish(&rack, &id);
    assert!(has_resumed && output.matches("True").count() == 8, "{output}");
}

#[test]
fn a_checkpoint_makes_no_copies_of_what_forked_workers_share() {
    let rack = Rack::up("--compute 1");
    let script = r#"exec python3 -uc '
import multiprocessing, os, time, zlib
table = [os.urandom(1 << 20) for _ in range(64)]
def work(_): return sum(zlib.crc32(part) for part in table)
with multiprocessing.get_context("fork").Pool(8) as pool:
    print("ready")
    while not os.path.exists("/rack/go"): time.sleep(0.05)
    assert pool.map(work, range(8), 1) == [work(0)] * 8
print("done")'"#;
    let id = start(&rack, "--mem 112M -c 2", script);
    (0..2).for_each(|_| _ = rack.cli(&format!("checkpoint {id}")).succeeded());
    assert_unharmed(&rack, &id);
}

#[test]
fn a_checkpoint_adds_nothing_to_the_memory_of_many_small_processes() {
    let rack = Rack::up("--compute 1");
    let script = format!("for i in $(seq 200); do sleep 1000 & done; sleep 2; echo ready; {AWAIT_GO}");
    let [plain, saved] = [(); 2].map(|()| start(&rack, "--mem 256M", &script));
    (0..2).for_each(|_| _ = rack.cli(&format!("checkpoint {saved}")).succeeded());
    let [plain, saved] = [plain, saved].map(|id| {
        assert_unharmed(&rack, &id);
        rack.json(&format!("jobs {id}"))[0]["report"]["peak_memory_bytes"].as_u64().unwrap()
    });
    assert!(saved < plain + plain / 20, "its peak went from {plain} to {saved}");
}

#[test]
fn forked_workers_still_share_their_libraries_data_after_a_move_and_a_suspension() {
    let rack = Rack::up("--compute 2");
    let script = r#"exec /usr/bin/python3 -uc 'import os, random, time, zlib
table, (go, opener) = random.randbytes(1 << 20), os.pipe()
checksum = zlib.crc32(table)
for _ in range(100):
    if os.fork() == 0: os.read(go, 1); os._exit(zlib.crc32(table) != checksum)
print("ready")
while not os.path.exists("/rack/go"): time.sleep(0.05)
for _ in range(100): os.write(opener, b"."); assert os.wait()[1] == 0
print("done")'"#;
    let id = start(&rack, "--mem 112M", script);
    for order in ["move", "suspend", "resume"] {
        rack.cli(&format!("{order} {id}")).succeeded();
    }
    assert_unharmed(&rack, &id);
}

/// Prints `done` in the end, unless it has been paused for as long as a silent machine is waited for.
fn timing_its_pauses(each_turn: &str) -> String {
    format!(
        r#"exec python3 -uc '
import os, time
print("ready")
longest, last = 0, time.time()
while not os.path.exists("/rack/go"):
    {each_turn}; time.sleep(0.05)
    longest, last = max(longest, time.time() - last), time.time()
print("done" if longest < 6 else longest)'"#
    )
}

#[test]
fn no_job_is_frozen_while_a_silent_login_machine_holds_up_its_own_or_a_neighbours_writes() {
    let rack = Rack::up("--compute 2");
    // Another process keeps the file open, since each of our children would close a copy, and so wait for the mount.
    let mut holder = std::process::Command::new("sh");
    holder.args(["-c", "exec 3<> data; touch open; cd /; exec sleep 1000"]).current_dir(rack.files());
    let _holder = sk_testkit::start(&mut holder);
    wait_until("the file is open", || rack.files().join("open").exists());
    let script = format!("exec 3<> /rack/data; {}", timing_its_pauses("os.write(3, bytes(1))"));
    let writer = start(&rack, "-w compute-0", &script);
    let neighbour = start(&rack, "-w compute-0", &timing_its_pauses("pass"));
    rack.freeze("mount");
    std::thread::sleep(std::time::Duration::from_millis(500));
    let orders = [
        format!("checkpoint {neighbour}"),
        format!("checkpoint {writer}"),
        format!("move --to compute-1 {writer}"),
    ];
    let [of_neighbour, ..] = orders.map(|order| rack.cli(&order));
    rack.resume("mount");
    of_neighbour.succeeded();
    [writer, neighbour].iter().for_each(|id| assert_unharmed(&rack, id));
}

#[test]
fn a_job_runs_on_while_its_move_waits_for_silent_storage_nodes() {
    let rack = Rack::up("--compute 2");
    let id = start(&rack, "", "echo ready; exec sleep 1000");
    let is_it = |pid: &u32| std::fs::read(format!("/proc/{pid}/comm")).is_ok_and(|it| it == b"sleep\n");
    let node = rack.pid(&crate::batch::field(&rack, &id, "node"));
    let pid = sk_testkit::wait_for("it sleeps", || procfs::descendants(node).into_iter().find(is_it));
    let is_asleep = || std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap().contains(") S ");
    rack.cli(&format!("checkpoint {id}")).succeeded();
    wait_until("it sleeps on", is_asleep);
    let storage = ["storage-0", "storage-1", "storage-2"];
    storage.iter().for_each(|node| rack.freeze(node));
    let moving = sk_testkit::start(&mut rack.command(&format!("move {id}")));
    let was_never_paused = (0..200).all(|_| {
        std::thread::sleep(std::time::Duration::from_millis(10));
        is_asleep()
    });
    storage.iter().for_each(|node| rack.resume(node));
    moving.finish().succeeded();
    assert!(was_never_paused);
}

mod known_issues {
    use std::thread::sleep;
    use std::time::Duration;

    use rustix::process::Signal;
    use sk_testkit::must_fail_with;

    use super::*;

    /// Its shim gets short turns, as on a crowded CPU. Busy programs would starve other tests too.
    #[test]
    fn a_job_of_many_processes_gets_a_checkpoint_however_slowly_its_shim_runs() {
        let rack = Rack::up("--compute 1");
        let script = format!("for i in $(seq 200); do sleep 1000 & done; echo ready; {AWAIT_GO}");
        let id = start(&rack, "--mem 512M", &script);
        let shim = procfs::shims(rack.pid("compute-0"))[0];
        let outcome = std::thread::scope(|scope| {
            procfs::signal(shim, Signal::STOP);
            let command = scope.spawn(|| rack.cli(&format!("checkpoint {id}")));
            while !command.is_finished() {
                procfs::signal(shim, Signal::STOP);
                sleep(Duration::from_secs(2));
                procfs::signal(shim, Signal::CONT);
                sleep(Duration::from_millis(2));
            }
            procfs::signal(shim, Signal::CONT);
            command.join().unwrap()
        });
        assert_unharmed(&rack, &id);
        let is_late = ["did not pause", "did not hold still", "took too long"]
            .iter()
            .any(|it| outcome.stderr.contains(it));
        must_fail_with("it ran out of time", || {
            assert!(!is_late, "it ran out of time");
            outcome.succeeded();
        });
    }
}
