//! Saving a job takes memory, processes and other machines. If it cannot have them it is refused, and the job runs on.

use sk_testkit::Rack;

use super::{AWAIT_GO, finish};

fn start(rack: &Rack, options: &str, script: &str) -> String {
    super::start(rack, &format!("--requeue {options}"), script)
}

fn assert_unharmed(rack: &Rack, id: &str) {
    assert_eq!(finish(rack, id), ("ready\ndone\n".into(), false));
}

#[test]
fn a_job_whose_limits_leave_no_room_for_an_agent_is_refused_and_runs_on() {
    let rack = Rack::up("--compute 2");
    let cases = [("-v 50000", "ulimit -v"), ("-d 20000", "ulimit -d"), ("-n 2", "could not be paged")];
    let ids = cases.map(|(limit, _)| {
        start(&rack, "", &format!("sleep 1000 | sh -c 'ulimit {limit}; echo ready; read line' & {AWAIT_GO}"))
    });
    for (id, (_, reason)) in ids.iter().zip(cases) {
        for order in ["checkpoint", "move", "suspend"] {
            let refusal = rack.cli(&format!("{order} {id}")).refusal().to_owned();
            assert!(refusal.contains(reason), "{order}: {refusal}");
        }
    }
    let loose = start(&rack, "", &format!("ulimit -v 400000; echo ready; {AWAIT_GO}"));
    rack.cli(&format!("checkpoint {loose}")).succeeded();
    ids.iter().for_each(|id| assert_unharmed(&rack, id));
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
