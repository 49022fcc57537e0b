//! A job that is large to save is either refused a checkpoint, or can be rebuilt, and nobody is the worse for it.

use std::process::Command;

use sk_testkit::{Rack, binary, wait_until};

use super::{AWAIT_GO, finish, start};
use crate::batch::field;
use crate::suspending::log;

#[test]
fn a_moved_job_is_not_charged_for_its_relatives_descriptors() {
    let rack = Rack::up("--compute 2");
    // Every rebuilt child has room for 8,192 descriptors. At 256 bytes each, that would be more than the job may hold.
    let script = r#"ulimit -n 4000; exec python3 -uc '
import os, subprocess, time
children = [subprocess.Popen(["sleep", "1000"]) for _ in range(120)]
held = [os.eventfd(0) for _ in range(2500)]
print("ready")
while not os.path.exists("/rack/go"): time.sleep(0.05)
time.sleep(2.5)'"#;
    let id = start(&rack, "--mem 80M", script);
    rack.cli(&format!("move {id}")).succeeded();
    assert_eq!(finish(&rack, &id).0, "ready\n");
}

#[test]
fn a_job_gets_no_checkpoint_that_its_nodes_limit_on_open_files_would_not_let_it_use() {
    let rack = Rack::up("--compute 1");
    rack.kill("compute-0");
    let mut limited = Command::new("sh");
    limited.args(["-c", r#"ulimit -n 1024; exec "$0" start compute-0"#]).arg(binary());
    sk_testkit::finish(limited.env("SPLITKERNEL_RACK", rack.dir())).succeeded();
    let holder = "python3 -c 'import os, time; [os.eventfd(0) for _ in range(400)]; os.write(1, b\"r\"); time.sleep(1000)'";
    let id =
        crate::batch::submit(&rack, "--requeue", &format!("{holder} & {holder} & {holder} & {AWAIT_GO}"));
    wait_until("all have their files", || log(&rack, &id) == "rrr");
    let refused = rack.cli(&format!("checkpoint {id}"));
    assert!(refused.refusal().contains("its node's hard limit is 1024"), "{refused:?}");
    assert_eq!(finish(&rack, &id).0, "rrrdone\n");
}

#[test]
fn a_job_with_a_pipe_moves_though_its_user_has_used_up_the_machines_large_pipes() {
    // The limit is the machine's, for each user, so no other test may have this one.
    let rack = Rack::up("--compute 2");
    let account = rack.account(61_873);
    let submit = |script: &str| {
        let mut command = account.command("submit --parsable -D /tmp --wrap");
        let id = sk_testkit::finish(command.arg(script)).succeeded().trim().to_owned();
        wait_until("it is ready", || log(&rack, &id).starts_with("ready\n"));
        id
    };
    let id = submit(&format!("{{ echo ready; {AWAIT_GO}; }} | cat"));
    submit(
        r#"exec python3 -uc '
import fcntl, os, time
for size in (1 << 20, 1 << 16):
    try:
        for _ in range(200): fcntl.fcntl(os.pipe()[0], fcntl.F_SETPIPE_SZ, size)
    except PermissionError: pass
print("ready")
time.sleep(1000)'"#,
    );
    let node = field(&rack, &id, "node");
    rack.cli(&format!("move {id}")).succeeded();
    assert_ne!(field(&rack, &id, "node"), node);
    assert_eq!(finish(&rack, &id).0, "ready\ndone\n");
}

#[test]
fn a_job_is_not_charged_for_the_copy_of_its_connections_bytes_that_saves_it() {
    let rack = Rack::up("--compute 2");
    let script = r#"exec python3 -uc '
import os, socket, time
table, ends, sent = bytearray(b"x") * (110 << 20), [], 0
listener = socket.create_server(("127.0.0.1", 0))
while sent < 50 << 20:
    writer = socket.create_connection(listener.getsockname())
    ends += [writer, listener.accept()[0]]
    try:
        for _ in range(32): sent += writer.send(bytes(1 << 16), socket.MSG_DONTWAIT)
    except BlockingIOError: pass
print("ready")
while not os.path.exists("/rack/go"): table[::4096], time.sleep(0.05)
for writer in ends[::2]: writer.close()
print(sum(len(end.makefile("rb").read()) for end in ends[1::2]) == sent)'"#;
    let id = start(&rack, "--requeue --private-network --mem 140M", script);
    for order in ["checkpoint", "checkpoint", "checkpoint", "move"] {
        rack.cli(&format!("{order} {id}")).succeeded();
    }
    assert_eq!(finish(&rack, &id).0, "ready\nTrue\n");
}

#[test]
fn a_checkpoint_that_would_take_much_of_the_racks_free_room_is_not_written() {
    let rack = Rack::up("--compute 1 --node-disk 100M");
    let holder =
        r#"python3 -c 'import os, time; data = os.urandom(20 << 20); os.write(1, b"r"); time.sleep(1000)'"#;
    let id = crate::batch::submit(&rack, "--requeue", &format!("{holder} & {holder} & {AWAIT_GO}"));
    wait_until("both have their memory", || log(&rack, &id) == "rr");
    let refused = rack.cli(&format!("checkpoint {id}"));
    assert!(refused.refusal().contains("too little room for a copy"), "{refused:?}");
    assert_eq!(finish(&rack, &id).0, "rrdone\n");
}
