//! Memory nodes own address spaces: after a flush, they alone can say what a process holds.

use std::fs;

use serde_json::Value;
use sk_testkit::{Rack, procfs, wait_until};

/// Leaves holes, a moved mapping and a child whose pages differ in part. Saves what each should read back as.
const FAMILY: &str = r#"
import ctypes, mmap, os, signal
MIB = 1 << 20
memory = mmap.mmap(-1, 40 * MIB, flags=mmap.MAP_PRIVATE)
for _ in range(40): memory.write(os.urandom(MIB))
memory.resize(48 * MIB)
memory.madvise(mmap.MADV_DONTNEED, 3 * MIB + 4096, 5 * MIB)
child = os.fork()
memory[20 * MIB:21 * MIB + 5] = os.urandom(MIB + 5)
with open('/rack/parent' if child else '/rack/child', 'wb') as file:
    for start in range(0, len(memory), MIB): file.write(memory[start:start + MIB])
if child:
    os.waitpid(child, os.WUNTRACED)
    print('%x' % ctypes.addressof(ctypes.c_char.from_buffer(memory)), flush=True)
os.kill(os.getpid(), signal.SIGSTOP)
"#;

fn sum(list: &Value, field: &str) -> u64 {
    list.as_array().unwrap().iter().map(|item| item[field].as_u64().unwrap()).sum()
}

#[test]
fn a_flushed_process_can_be_read_by_address_from_memory_nodes_alone() {
    let rack = Rack::up("");
    // So that the frozen compute node is not fenced, and its memory reclaimed, before it has been read.
    rack.reconfigure(|config| config.silence_ms = 600_000);
    let mut job = rack.spawn("--mem 256M --cache 24M", &["python3", "-c", FAMILY]);
    let address = job.read_line();
    let is_stopped = |pid: &u32| {
        fs::read_to_string(format!("/proc/{pid}/status")).is_ok_and(|status| status.contains("stop"))
    };
    wait_until("both have stopped", || {
        procfs::descendants(rack.pid("compute-0")).iter().filter(|pid| is_stopped(pid)).count() >= 2
    });
    let id = rack.json("jobs")[0]["id"].to_string().replace('"', "");
    assert!(rack.cli(&format!("inspect {id} --flush")).succeeded().starts_with("SPACE"));
    rack.freeze("compute-0");

    let survey = rack.json(&format!("inspect {id}"));
    let read = |space: &Value| {
        let arguments = format!("inspect {id} --space {} --read {address} --length 48M", space["space"]);
        Some(rack.command(&arguments).output().unwrap())
            .filter(|output| output.status.success())
            .map(|output| output.stdout)
    };
    let contents: Vec<Vec<u8>> = survey["spaces"].as_array().unwrap().iter().filter_map(read).collect();
    let expected = ["parent", "child"].map(|name| fs::read(rack.files().join(name)).unwrap());
    assert!(
        expected[0] != expected[1] && contents == expected,
        "the memory nodes have other contents: {survey}"
    );

    // The 35 MiB that have contents are stored once for the two processes, on each of two nodes.
    assert!(sum(&survey["spaces"], "shared_bytes") >= 2 * (33 << 20), "{survey}");
    assert!(
        sum(&survey["nodes"], "used_bytes") <= 2 * (sum(&survey["spaces"], "held_bytes") - (33 << 20)),
        "{survey}"
    );
    let space = &survey["spaces"][0]["space"];
    assert!(
        rack.cli(&format!("inspect {id} --space {space} --read 0")).refusal().contains("no paged memory")
    );
    rack.resume("compute-0");
}

/// A checkpoint begins with the same flush. A process cannot be paged while it waits in `vfork`, and some always do.
#[test]
fn a_flush_does_not_wait_for_processes_that_began_after_it() {
    const MAIN: &str = r#"
        for (int count = 0;; usleep(50000)) {
            if (fork() == 0) {
                if (vfork() == 0) sleep(1);
                _exit(0);
            }
            while (waitpid(-1, NULL, WNOHANG) > 0) {}
            if (++count == 5) write(1, "ready\n", 6);
        }"#;
    let rack = Rack::up("--compute 1");
    let mut job = rack.spawn("", &[&crate::pager_limits::install(&rack, MAIN)]);
    assert_eq!(job.read_line(), "ready");
    let id = rack.json("jobs")[0]["id"].to_string().replace('"', "");
    rack.cli(&format!("inspect {id} --flush")).succeeded();
}
