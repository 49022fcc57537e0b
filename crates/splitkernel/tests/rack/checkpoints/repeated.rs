//! A job is saved a second time, after it has changed what the first checkpoint stored.

use std::fs;

use sk_testkit::{Rack, wait_until};

use super::{crash_node_of, finish, has_checkpoint};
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

/// Runs `before`, is given the `first` orders, runs `change`, and gets another checkpoint. Then it spoils its `table`, and its
/// node dies. It must go on with what it had at that last checkpoint, which `state()` sums up.
fn resumes_with_its_changes(options: &str, before: &str, first: &[&str], change: &str) {
    let rack = Rack::up("--compute 2");
    let program = format!(
        r#"{before}
reach("filled")
{change}
print(state()); reach("changed")
print(state()); scramble(table); reach("go")"#
    );
    let id = start_python(&rack, options, &program);
    for &order in first {
        if order == CRASH {
            crash_node_of(&rack, &id);
            wait_until("it has resumed", || has_checkpoint(&rack, &id, 1));
        } else {
            order_at(&rack, &id, "filled", &[order]);
        }
    }
    open(&rack, "filled");
    order_at(&rack, &id, "changed", &["checkpoint"]);
    let state = log(&rack, &id).lines().nth_back(1).unwrap().to_owned();
    open(&rack, "changed");
    order_at(&rack, &id, "go", &[]);
    crash_node_of(&rack, &id);
    assert_eq!(finish(&rack, &id), (format!("filled\n{state}\nchanged\n{state}\ngo\n"), true));
}

/// Stands among orders for the death of the job's node.
const CRASH: &str = "crash";

/// Has `table`, and a few more mappings that are a quarter as large.
fn private_mappings(mib: u32) -> String {
    format!(
        "table, dropped, zeroed, moved, unmapped = maps = [mmap.mmap(-1, size, mmap.MAP_PRIVATE) for size in [{mib} << 20] + [{mib} << 18] * 4]
for it in maps: scramble(it)
def state(): return [zlib.crc32(it) for it in maps]"
    )
}

const CHANGE_MAPPINGS: &str = "for at in range(0, len(table), 3 << 12): table[at:at + 8] = os.urandom(8)
dropped.madvise(mmap.MADV_DONTNEED, 1 << 12, len(dropped) // 2); zeroed[:] = bytes(len(zeroed))
moved.resize(2 * len(moved)); moved[-8:] = os.urandom(8)
size = len(unmapped); maps.pop().close(); maps.append(mmap.mmap(-1, size, mmap.MAP_PRIVATE))";

#[test]
fn a_second_checkpoint_has_what_a_paged_process_has_stored_dropped_and_remapped() {
    resumes_with_its_changes("--cache 32M", &private_mappings(32), &["checkpoint"], CHANGE_MAPPINGS);
}

#[test]
fn a_second_checkpoint_has_what_a_small_process_has_stored_dropped_and_remapped() {
    resumes_with_its_changes("--cache 512M", &private_mappings(1), &["checkpoint"], CHANGE_MAPPINGS);
}

#[test]
fn a_checkpoint_has_what_has_changed_since_a_move_a_suspension_and_a_resume() {
    let first = ["checkpoint", "move", "suspend", "resume", "checkpoint", CRASH];
    resumes_with_its_changes("--cache 32M", &private_mappings(32), &first, CHANGE_MAPPINGS);
}

#[test]
fn a_second_checkpoint_has_a_process_that_has_become_paged_since_the_first() {
    let change =
        "maps.append(mmap.mmap(-1, 96 << 20, mmap.MAP_PRIVATE)); scramble(maps[-1]); scramble(table)";
    resumes_with_its_changes("--cache 512M", &private_mappings(1), &["checkpoint", "move"], change);
}

#[test]
fn a_second_checkpoint_has_what_has_changed_in_shared_memory_tmp_and_pipes() {
    let before = r#"import pathlib
table, (source, sink) = mmap.mmap(-1, 40 << 20), os.pipe()
folders = [pathlib.Path(it, "own") for it in ["/tmp", "/dev/shm"]]
for folder in folders:
    folder.mkdir()
    for name in ["cut", "removed", "renamed", "rewritten"]: (folder / name).write_bytes(os.urandom(1 << 20))
scramble(table); os.write(sink, os.urandom(1000))
def state():
    queued = os.read(source, 1 << 16); os.write(sink, queued)
    files = sorted((str(it), zlib.crc32(it.read_bytes())) for folder in folders for it in folder.iterdir())
    return zlib.crc32(table), zlib.crc32(queued), files"#;
    let change = r#"for folder in folders:
    os.truncate(folder / "cut", 5000); (folder / "removed").unlink(); (folder / "renamed").rename(folder / "new")
    with open(folder / "rewritten", "r+b") as file: file.write(os.urandom(9000))
table.madvise(mmap.MADV_REMOVE, 0, 8 << 20); table[-(1 << 20):] = os.urandom(1 << 20)
os.read(source, 600); os.write(sink, os.urandom(300))"#;
    resumes_with_its_changes("--cache 32M", before, &["checkpoint"], change);
}

#[test]
fn a_second_checkpoint_has_the_workers_that_have_replaced_the_first_ones() {
    let before = r#"import multiprocessing
table = mmap.mmap(-1, 24 << 20, mmap.MAP_PRIVATE)
def serve(pipe):
    table[:1 << 20] = os.urandom(1 << 20)
    while pipe.recv(): pipe.send(zlib.crc32(table))
def hire():
    scramble(table); ours, theirs = multiprocessing.Pipe()
    worker = multiprocessing.get_context("fork").Process(target=serve, args=[theirs], daemon=True)
    worker.start()
    return worker, ours
def state(): return zlib.crc32(table), [(worker.pid, pipe.send(1), pipe.recv()) for worker, pipe in workers]
workers = [hire() for _ in range(3)]; state()"#;
    let change = "gone, _ = workers.pop(0); gone.kill(); gone.join(); workers.append(hire())";
    resumes_with_its_changes("--cache 64M", before, &["checkpoint"], change);
}
