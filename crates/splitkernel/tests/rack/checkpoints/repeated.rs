//! A job is saved a second time, after it has changed what the first checkpoint stored.

use std::fs;

use sk_testkit::{Rack, wait_until};

use super::finish;
use crate::batch::submit;
use crate::suspending::log;

/// `reach(name)` prints the name, and waits until the test has made a file of that name.
const PRELUDE: &str = r#"
import mmap, os, time, zlib
def reach(name):
    print(name, flush=True)
    while not os.path.exists("/rack/" + name): time.sleep(0.05)
def scramble(table):
    for at in range(0, len(table), 1 << 20): table[at:at + (1 << 20)] = os.urandom(min(1 << 20, len(table) - at))
"#;

fn start_python(rack: &Rack, options: &str, program: &str) -> String {
    submit(rack, &format!("--requeue {options}"), &format!("exec /usr/bin/python3 -c '{PRELUDE}{program}'"))
}

/// Gives the orders once the job has reached the `gate`, and leaves that closed.
fn order_at(rack: &Rack, id: &str, gate: &str, orders: &[&str]) {
    wait_until(gate, || log(rack, id).lines().any(|line| line == gate));
    orders.iter().for_each(|order| _ = rack.cli(&format!("{order} {id}")).succeeded());
}

fn open(rack: &Rack, gate: &str) {
    fs::write(rack.files().join(gate), "").unwrap();
}

/// Its `--mem` holds the table only once, and so does each of the two memory nodes' share of that.
fn forked_workers_outlive(prologue: &str, parents_turn: &str, orders: &[&str]) {
    let rack = Rack::up("--compute 2 --memory 2");
    let program = format!(
        r#"{prologue}
table = mmap.mmap(-1, 64 << 20, mmap.MAP_PRIVATE)
scramble(table); reach("filled"); scramble(table)
checksum, (go, opener) = zlib.crc32(table), os.pipe()
for _ in range(3):
    if os.fork() == 0: os.read(go, 1); os._exit(zlib.crc32(table) != checksum)
{parents_turn}
reach("go")
for _ in range(3): os.write(opener, b"."); assert os.wait()[1] == 0
print(zlib.crc32(memoryview(table)[:64 << 20]) == checksum)"#
    );
    let id = start_python(&rack, "--mem 96M -c 2", &program);
    order_at(&rack, &id, "filled", &["checkpoint"]);
    open(&rack, "filled");
    order_at(&rack, &id, "go", orders);
    assert_eq!(finish(&rack, &id), ("filled\ngo\nTrue\n".into(), false));
}

#[test]
fn a_second_checkpoint_counts_once_what_forked_workers_share() {
    forked_workers_outlive("", "", &["checkpoint"]);
}

#[test]
fn a_second_checkpoint_counts_once_what_a_parent_has_remapped_and_still_shares() {
    forked_workers_outlive("", "table.resize(4 << 30)", &["checkpoint"]);
}

#[test]
fn a_move_after_a_checkpoint_counts_once_what_forked_workers_share() {
    forked_workers_outlive("", "", &["move"]);
}

#[test]
fn a_suspension_after_a_checkpoint_counts_once_what_forked_workers_share() {
    forked_workers_outlive("", "", &["suspend", "resume"]);
}

/// A socket on the node's own address keeps the job there.
#[test]
fn a_suspension_in_place_after_a_checkpoint_counts_once_what_forked_workers_share() {
    let parents_turn = "held = socket.socket(type=socket.SOCK_DGRAM)";
    forked_workers_outlive("import socket", parents_turn, &["suspend", "resume"]);
}
