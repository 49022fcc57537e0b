//! The shim's and pid 1's parts in standby checkpoints: which peers void one, and what a resumed job prints again.

use std::fs;
use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};

use sk_testkit::{Rack, finish, procfs, wait_until};

use crate::batch::submit;
use crate::suspending::log;

fn touch(rack: &Rack, name: &str) {
    fs::write(rack.files().join(name), "").unwrap();
}

fn crash_compute_nodes(rack: &Rack) {
    let nodes: Vec<_> =
        rack.nodes().into_iter().map(|it| it.name).filter(|it| it.starts_with("compute")).collect();
    nodes.iter().for_each(|node| rack.kill(node));
    nodes.iter().for_each(|node| rack.start(node));
}

fn ends_as_resumed(rack: &Rack, id: &str) -> bool {
    rack.cli(&format!("wait {id}")).succeeded();
    rack.json(&format!("jobs {id}"))[0]["resumed"] == true
}

#[test]
fn only_a_peer_outside_the_job_voids_its_checkpoint() {
    let (rack, outside) = (Rack::up("--compute 4"), TcpListener::bind("127.0.0.1:0").unwrap());
    let port = outside.local_addr().unwrap().port();
    let _by_name =
        UnixListener::bind_addr(&SocketAddr::from_abstract_name(format!("sk-{port}")).unwrap()).unwrap();
    // Each keeps what it has made, so that it gets no new checkpoint.
    let cases = [
        (
            r#"early.connect(own.getsockname()); kept = own.accept(), socketpair()
for name in "/tmp/s", "/dev/shm/s", "\0own-PORT":
    a, b = socket(AF_UNIX), socket(AF_UNIX); a.bind(name); a.listen(); b.connect(name); a.accept()
socket(AF_UNIX).connect_ex("/var/run/nscd/socket"); os.mkfifo("/tmp/f"); os.open("/tmp/f", os.O_RDWR); open("/tmp/f"); open("/etc/passwd")"#,
            true,
        ),
        (r#"early.setblocking(False); os.fork() or early.connect_ex(("127.0.0.1", PORT))"#, false),
        ("kept = own.accept()", false),
        (r#"kept = socket(AF_UNIX); kept.connect("\0sk-PORT")"#, false),
        ("kept = socketpair(type=SOCK_DGRAM)", false),
        (r#"kept = socket(AF_UNIX); kept.connect("RELAY")"#, false),
        (r#"os.open("/rack/fifo", os.O_RDWR)"#, false),
        (r#"os.fork() and os.wait() or os.open("IMAGE/fifo", os.O_NONBLOCK)"#, false),
    ];
    rack.cli("run -D / -- mkfifo /rack/fifo").succeeded();
    // Jobs have a `/tmp` of their own, but see this folder of the host's.
    let in_image = tempfile::tempdir_in("/var/lib").unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, in_image.path().join("fifo"), rustix::fs::Mode::RWXU).unwrap();
    let ids = cases.map(|(act, _)| {
        let act = act.replace("IMAGE", in_image.path().to_str().unwrap());
        let act = act.replace("PORT", &port.to_string()).replace("RELAY", &relay_path());
        let script = format!(
            r#"exec python3 -uc '
import os, time; from socket import *
def until(name):
    while not os.path.exists("/rack/" + name): time.sleep(0.05)
if "SLURM_RESTART_COUNT" in os.environ: exit()
early, own = socket(), create_server(("127.0.0.1", 0))
older = create_connection(own.getsockname()), own.accept()
print(own.getsockname()[1]); until("act")
{act}
print("acted"); until("go")'"#
        );
        submit(&rack, "--requeue --mem 64M", &script)
    });
    wait_until("all have begun", || ids.iter().all(|id| !log(&rack, id).is_empty()));
    rack.cli(&format!("checkpoint {}", ids.join(" "))).succeeded();
    let _caller = TcpStream::connect(format!("127.0.0.1:{}", log(&rack, &ids[2]).trim())).unwrap();
    touch(&rack, "act");
    wait_until("all have acted", || ids.iter().all(|id| log(&rack, id).contains("acted")));
    let _accepted = outside.accept().unwrap();
    crash_compute_nodes(&rack);
    touch(&rack, "go");
    for (id, (act, is_within)) in ids.iter().zip(cases) {
        assert_eq!(ends_as_resumed(&rack, id), is_within, "{act}");
    }
}

fn relay_path() -> String {
    use sk_protocol::compute::{JOB_RACK_DIR, RELAY_SOCKET};
    std::path::Path::new(JOB_RACK_DIR).join(RELAY_SOCKET).display().to_string()
}

#[test]
fn a_resumed_jobs_output_files_end_with_one_whole_run_and_repeat_nobody_else() {
    let rack = Rack::up("--compute 3");
    // The limit keeps a new checkpoint from replacing one that the third line has voided.
    let script = "echo one; until [ -e /rack/act ]; do sleep 0.05; done; echo two > /dev/stderr
        until [ -e /rack/more ]; do sleep 0.05; done
        sh -c 'ulimit -v 50000; echo three; until [ -e /rack/go ]; do sleep 0.05; done'; echo four";
    let cases = [
        ("kept", "--open-mode append", "one two three one two three four "),
        ("emptied", "--open-mode truncate", "one two three four "),
        ("shared", "", "one other two three | one two three four "),
        ("rewritten", "", "somebody else's lines | one two three four "),
    ];
    let ids =
        cases.map(|(name, mode, _)| submit(&rack, &format!("--requeue -o /rack/{name} {mode}"), script));
    let output = |name| fs::read_to_string(rack.files().join(name)).unwrap_or_default().replace('\n', " ");
    let all_print =
        |word| wait_until("all have printed", || cases.iter().all(|it| output(it.0).contains(word)));
    all_print("one");
    rack.cli(&format!("move {}", ids[0])).succeeded();
    fs::File::options()
        .append(true)
        .open(rack.files().join("shared"))
        .unwrap()
        .write_all(b"other\n")
        .unwrap();
    touch(&rack, "act");
    all_print("two");
    rack.cli(&format!("checkpoint {}", ids.join(" "))).succeeded();
    touch(&rack, "more");
    all_print("three");
    fs::write(rack.files().join("rewritten"), "somebody else's lines\n").unwrap();
    crash_compute_nodes(&rack);
    touch(&rack, "go");
    for (id, (name, _, expected)) in ids.iter().zip(cases) {
        assert_eq!(ends_as_resumed(&rack, id), ["kept", "emptied"].contains(&name), "{name}");
        let notice = format!("splitkernel: job {id} was requeued, and its output begins again here");
        assert_eq!(output(name).replace(&notice, "|"), expected);
    }
}

#[test]
fn a_suspended_job_goes_on_whatever_has_become_of_its_files_names() {
    let rack = Rack::up("--compute 1");
    let on_rack = |script: &str| _ = finish(rack.command("run -D /rack -- sh -c").arg(script)).succeeded();
    on_rack("mkdir -p a/work/gone && echo input > a/in && echo open > a/held && chmod -R 777 a");
    let script = "exec 3<../held 4<gone; echo here > file; echo ready
        until [ -e /rack/go ]; do sleep 0.05; done; cat - file; cat <&3; ls /proc/self/fd/4/; /bin/pwd -P";
    let owner = rack.account(61_001);
    let mut submit = owner.command("submit --parsable -D /rack/a/work -i ../in -o out --wrap");
    let id = finish(submit.arg(script)).succeeded().trim().to_owned();
    wait_until("it is ready", || fs::read(rack.files().join("a/work/out")).is_ok_and(|it| !it.is_empty()));
    rack.cli(&format!("suspend {id}")).succeeded();
    wait_until("it has left its node", || rack.json(&format!("jobs {id}"))[0]["node"].is_null());
    on_rack(
        "rm a/in && chmod 0 a/held && rmdir a/work/gone && mkdir b && mv a b/c && mkdir -p a/work && touch go",
    );
    // Its kernel must not know the folders already.
    crash_compute_nodes(&rack);
    rack.cli(&format!("resume {id}")).succeeded();
    rack.cli(&format!("wait {id}")).succeeded();
    let output = fs::read_to_string(rack.files().join("b/c/work/out")).unwrap();
    assert_eq!(output, "ready\ninput\nhere\nopen\n/rack/b/c/work\n");
    assert!(!rack.files().join("a/work/out").exists());
}

#[test]
fn a_suspended_job_outlives_a_snapshot_whose_file_it_has_open() {
    let rack = Rack::up("--compute 1");
    rack.cli("run -D / -- touch /rack/file").succeeded();
    rack.cli("snapshot create old").succeeded();
    let id = submit(
        &rack,
        "",
        "exec 3< /rack/.snapshots/old/file; echo ready; until [ -e /rack/go ]; do sleep 0.05; done",
    );
    wait_until("it is ready", || log(&rack, &id) == "ready\n");
    rack.cli(&format!("suspend {id}")).succeeded();
    assert_eq!(rack.json(&format!("jobs {id}"))[0]["node"], "compute-0");
    rack.cli("snapshot delete old").succeeded();
    touch(&rack, "go");
    rack.cli(&format!("resume {id}")).succeeded();
    rack.cli(&format!("wait {id}")).succeeded();
}

#[test]
fn checkpoints_leave_nothing_behind_in_a_shim_or_its_job() {
    let rack = Rack::up("--compute 1");
    let script = "exec python3 -uc 'import mmap, os, select, socket
kept = socket.socketpair(), os.pipe(), mmap.mmap(-1, 1 << 24); print(); select.poll().poll(1e7)'";
    let id = submit(&rack, "--requeue", script);
    wait_until("it is ready", || !log(&rack, &id).is_empty());
    rack.cli(&format!("checkpoint {id}")).succeeded();
    let named = |name: &str| {
        let is_it =
            |pid: &_| fs::read_to_string(format!("/proc/{pid}/comm")).is_ok_and(|it| it.trim() == name);
        procfs::descendants(rack.pid("compute-0")).into_iter().find(is_it).unwrap()
    };
    let (shim, job) = (named("job-shim"), named("python3"));
    let held = || {
        let count = |pid, folder| fs::read_dir(format!("/proc/{pid}/{folder}")).unwrap().count();
        count(shim, "fd")
            + count(shim, "task")
            + fs::read_to_string(format!("/proc/{job}/maps")).unwrap().lines().count()
    };
    let before = held();
    (0..24).for_each(|_| _ = rack.cli(&format!("checkpoint {id}")).succeeded());
    wait_until("it holds about as much as before", || held() < before + 12);
}
