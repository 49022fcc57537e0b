//! What a job and others do to the rack's files either voids the job's checkpoint first, or is undone when it resumes.

use std::fs;

use sk_protocol::ids::JobId;
use sk_testkit::{Rack, wait_until};

use super::{AWAIT_GO, crash_node_of, finish};
use crate::batch::submit;
use crate::storage_sessions::visitor;
use crate::suspending::log;

/// Runs each line that appears in `/rack/line-N`, until `/rack/go` appears.
const OBEYING: &str = r#"cd /rack; exec python3 -uc '
import ctypes, itertools, mmap, time
from os import *
from fcntl import *
for number in itertools.count():
    while not (path.exists(f"line-{number}") or path.exists("go")): time.sleep(0.01)
    if not path.exists(f"line-{number}"): break
    exec(__builtins__.open(f"line-{number}").read())
    print("did", number)'"#;
/// While a job has this, no new checkpoint can replace a void one.
const OBSTACLE: &str = "obstacle = ctypes.CDLL(None).inotify_init()";

struct Job<'a> {
    rack: &'a Rack,
    id: String,
    lines: u32,
}

impl<'a> Job<'a> {
    fn start(rack: &'a Rack) -> Self {
        rack.shell(
            "",
            "cd /rack; mkdir folder; mkfifo pipe; for name in data other lock $(seq 65); do echo old > $name; done",
        );
        Self { rack, id: submit(rack, "--requeue", OBEYING), lines: 0 }
    }

    fn run(&mut self, line: &str) {
        let (draft, done) = (self.rack.files().join("draft"), format!("did {}\n", self.lines));
        fs::write(&draft, line).unwrap();
        fs::rename(draft, self.rack.files().join(format!("line-{}", self.lines))).unwrap();
        wait_until(line, || {
            let log = log(self.rack, &self.id);
            assert!(!log.contains("Traceback"), "{line}: {log}");
            log.contains(&done)
        });
        self.lines += 1;
    }

    fn checkpoint(&self) {
        self.rack.cli(&format!("checkpoint {}", self.id)).succeeded();
    }
}

enum Other {
    Nobody,
    Neighbour(&'static str),
    LoginMachine(&'static str),
}

impl Other {
    fn act(&self, rack: &Rack) {
        self.act_in(rack, ".");
    }

    fn act_in(&self, rack: &Rack, folder: &str) {
        match self {
            Self::Nobody => {}
            Self::Neighbour(script) => _ = rack.shell(&format!("-D /rack/{folder}"), script),
            Self::LoginMachine(script) => {
                let mut shell = std::process::Command::new("sh");
                sk_testkit::finish(shell.args(["-c", script]).current_dir(rack.files().join(folder)))
                    .succeeded();
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_checkpoint_is_void_by_the_time_that_anybody_could_contradict_it() {
    use Other::*;
    const WRITE: &str = "write(open('data', O_WRONLY | O_APPEND), b'x')";
    // The calls are `io_setup`, `io_submit` of an `IOCB_CMD_FSYNC`, and `io_destroy`, which waits for that.
    const AIO_SYNC: &str = "f = open('data', O_WRONLY); write(f, b'x'); call, word = ctypes.CDLL(None).syscall, ctypes.c_long
context, block = word(), (word * 8)(0, 0, 2 | f << 32)
assert [call(206, 1, ctypes.byref(context)), call(209, context, 1, ctypes.byref(ctypes.pointer(block))), call(207, context)] == [0, 1, 0]";
    const UNLOCK: &str = "lockf(lock, LOCK_UN)";
    const LOCK: &str = "python3 -c 'import fcntl; fcntl.lockf(open(\"lock\", \"a\"), fcntl.LOCK_EX | fcntl.LOCK_NB)' || true";
    let rack = Rack::up("--compute 1");
    let (mut job, session) = (Job::start(&rack), visitor(&rack).await);
    job.run("lock = open('lock', O_RDONLY); m = None");
    for (line, other, is_kept) in [
        (WRITE, LoginMachine("ls; cat other"), true),
        (WRITE, LoginMachine("stat data"), false),
        (WRITE, Neighbour("ls; cat other"), true),
        ("truncate('data', 2); [stat('data') for _ in range(99)]", Neighbour("stat data"), false),
        (
            "fsync(open('data', O_WRONLY)); write(open('/tmp/own', O_CREAT | O_RDWR | O_SYNC), b'x')",
            Nobody,
            true,
        ),
        ("f = open('data', O_RDWR); write(f, b'x'); fsync(f)", Nobody, false),
        ("write(open('data', O_WRONLY | O_SYNC), b'x')", Nobody, false),
        (AIO_SYNC, Nobody, false),
        ("write(open('data', O_WRONLY | O_APPEND | O_ASYNC), b'x')", LoginMachine("stat data"), false),
        ("truncate('data', 2); sync()", Nobody, false),
        ("[truncate(str(n), 0) for n in range(1, 65)]", Nobody, true),
        ("[truncate(str(n), 0) for n in range(1, 66)]", Nobody, false),
        ("m = mmap.mmap(open('data', O_RDWR), 1)", Nobody, false),
        ("[stat('pipe') for _ in range(99)]", Nobody, false),
        ("open('pipe', O_RDONLY | O_NONBLOCK)", Nobody, false),
        ("chmod('data', 0o666)", Nobody, false),
        ("utime('folder')", Nobody, false),
        ("flock(open('other', O_RDONLY), LOCK_EX)", Nobody, false),
        ("pass", LoginMachine(LOCK), true),
        (UNLOCK, Nobody, true),
        (UNLOCK, LoginMachine(LOCK), false),
        (UNLOCK, Neighbour(LOCK), false),
        ("mkdir('mine')", Nobody, false),
        ("pass", LoginMachine("rmdir mine"), false),
    ] {
        job.run("m = None; closerange(lock + 1, 99); lockf(lock, LOCK_SH)");
        job.checkpoint();
        job.run(&format!("{OBSTACLE}; {line}"));
        other.act(&rack);
        let found = session.find_checkpoint(JobId(job.id.parse().unwrap())).await;
        assert_eq!(found.is_ok(), is_kept, "line {}: {line}", job.lines);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn taking_over_a_jobs_lock_file_voids_its_checkpoint() {
    const TAKE: &str = "makedirs('a/b', exist_ok=True); f = open('a/b/pid', O_WRONLY | O_CREAT | O_TRUNC); write(f, b'7'); close(f)";
    const TAKE_OLD: &str = "f = open('folder/old', O_WRONLY | O_TRUNC); write(f, b'7'); close(f)";
    let rack = Rack::up("--compute 1");
    let (mut job, session) = (Job::start(&rack), visitor(&rack).await);
    rack.shell("-D /rack", "mkdir -p a/b; echo 5 > folder/old");
    for (line, script, is_kept) in [
        (TAKE, "mkdir a/c; mv a/c a/d; cat a/b/pid; echo 8 >> a/b/pid; echo new > other", true),
        (TAKE, "echo 8 > a/b/pid", false),
        (TAKE, "echo 8 1<> a/b/pid", false),
        (TAKE, "ln a/b/pid link; rm link", true),
        (TAKE, "ln a/b/pid link; rm a/b/pid; mv link a/b/pid", false),
        (TAKE, "mv a aside", false),
        (TAKE_OLD, "echo 8 > folder/old", false),
        (TAKE_OLD, "mv folder aside", false),
        ("f = open('large', O_WRONLY | O_CREAT); write(f, bytes(999)); close(f)", "echo new > large", true),
    ] {
        job.run(&format!("closerange(3, 99); {line}"));
        job.checkpoint();
        job.run(OBSTACLE);
        let mut shell = std::process::Command::new("sh");
        sk_testkit::finish(shell.args(["-ec", &format!("{script}; sync .")]).current_dir(rack.files()))
            .succeeded();
        // This recalls any change that the login machine has made under a lease.
        rack.shell("-D /rack", "find . -type f -size -9 -exec cat {} + > /dev/null");
        let found = session.find_checkpoint(JobId(job.id.parse().unwrap())).await;
        assert_eq!(found.is_ok(), is_kept, "{script}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn overwriting_a_file_that_a_job_was_reading_voids_its_checkpoint() {
    use Other::*;
    const READ: &str = "f = open('data', O_RDONLY)";
    // Unlike Python's own mappings, these keep no descriptor. The flags are `MAP_SHARED` and `MAP_PRIVATE`.
    let map = |protection: u8, flags: u8| {
        format!("{READ}; ctypes.CDLL(None).mmap(None, 4 << 20, {protection}, {flags}, f, 0); close(f)")
    };
    let rack = Rack::up("--compute 1");
    let (mut job, session) = (Job::start(&rack), visitor(&rack).await);
    for (line, afterwards, other, is_kept) in [
        (READ, "pass", LoginMachine("echo more >> data; echo new > other"), true),
        (READ, "pass", LoginMachine("echo new > new; mv new data"), false),
        (READ, "pass", LoginMachine("echo new > data"), false),
        (READ, "pass", LoginMachine("echo n 1<> data"), false),
        (READ, "pass", Neighbour("echo new > data"), false),
        (READ, "pass", Neighbour("truncate -s 1 data"), false),
        ("f = open('data', O_RDWR)", "write(f, b'own')", Nobody, true),
        ("f = open('lock', O_WRONLY)", "pass", LoginMachine("echo new > lock; sync lock"), true),
        (&map(1, 1), "pass", LoginMachine("echo n 1<> data"), false),
        (
            &format!("truncate('other', 4 << 20); rename('other', 'data'); {}", map(3, 2)),
            "pass",
            LoginMachine("echo n 1<> data"),
            false,
        ),
    ] {
        job.run(&format!("closerange(3, 99); {line}"));
        job.checkpoint();
        job.run(&format!("{afterwards}; closerange(3, 99); {OBSTACLE}"));
        other.act(&rack);
        if !matches!(other, Nobody) {
            // This recalls any change that has been made under a lease.
            rack.shell("-D /rack", "sync; cat data > /dev/null");
        }
        let found = session.find_checkpoint(JobId(job.id.parse().unwrap())).await;
        assert_eq!(found.is_ok(), is_kept, "line {}: {line}", job.lines);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn changing_or_replacing_a_file_that_a_job_has_read_voids_its_checkpoint() {
    use Other::*;
    let rack = Rack::up("--compute 2");
    let (mut job, session) = (Job::start(&rack), visitor(&rack).await);
    for (case, (other, order, is_kept)) in [
        (LoginMachine("echo new > v1/unread; mkdir v1/more; cat v1/data; chmod 666 v1/data"), "", true),
        (LoginMachine("mv v1 aside; rm aside/data current"), "", true),
        (LoginMachine("echo new > v1/data"), "", false),
        (LoginMachine("echo more >> v1/data"), "", false),
        (Neighbour("mv v2/data v1/data"), "", false),
        (LoginMachine("rm v1/data; echo new > v1/data"), "", false),
        (LoginMachine("mv v1 aside; mv v2 v1"), "", false),
        (LoginMachine("ln -sfn v2 current"), "", false),
        (LoginMachine("mv v2/data v1/data"), "append", false),
        (LoginMachine("mv v2/data v1/data"), "move", false),
        (LoginMachine("mv v2/data v1/data"), "suspend", false),
    ]
    .into_iter()
    .enumerate()
    {
        let folder = format!("case-{case}");
        eprintln!("{folder}");
        let prepare = "mkdir v1 v2; echo old > v1/data; echo new > v2/data; ln -s v1 current";
        // The neighbour's kernel would cache a name that is used this often.
        let warm = "for round in $(seq 50); do cat current/data; done";
        let node = crate::batch::field(&rack, &job.id, "node");
        rack.shell(
            &format!("-D /rack -w {node}"),
            &format!("mkdir {folder}; cd {folder}; {prepare}; sync; {warm}"),
        );
        job.run(&format!("closerange(3, 99); close(open('{folder}/current/data', O_RDONLY))"));
        if order == "append" {
            LoginMachine("echo more >> v1/data; sync v1/data").act_in(&rack, &folder);
        } else if !order.is_empty() {
            rack.cli(&format!("{order} {}", job.id)).succeeded();
        }
        if order == "suspend" {
            wait_until("it has left its node", || {
                rack.json(&format!("jobs {}", job.id))[0]["node"].is_null()
            });
            rack.cli(&format!("resume {}", job.id)).succeeded();
            job.run("pass");
        }
        job.checkpoint();
        job.run(OBSTACLE);
        other.act_in(&rack, &folder);
        // This recalls any change that has been made under a lease.
        rack.shell("-D /rack", &format!("sync; find {folder} -type f -exec cat {{}} + > /dev/null"));
        let found = session.find_checkpoint(JobId(job.id.parse().unwrap())).await;
        assert_eq!(found.is_ok(), is_kept, "{folder}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replacing_a_snapshot_that_a_job_has_read_voids_its_checkpoint_but_no_later_one() {
    let rack = Rack::up("--compute 1");
    let (mut job, session) = (Job::start(&rack), visitor(&rack).await);
    let id = JobId(job.id.parse().unwrap());
    rack.cli("snapshot create nightly").succeeded();
    job.run("close(open('.snapshots/nightly/data', O_RDONLY))");
    job.checkpoint();
    job.run(OBSTACLE);
    assert!(session.find_checkpoint(id).await.is_ok());
    ["delete", "create"]
        .iter()
        .for_each(|order| _ = rack.cli(&format!("snapshot {order} nightly")).succeeded());
    assert!(session.find_checkpoint(id).await.is_err());
    job.run("close(obstacle)");
    job.checkpoint();
    assert!(session.find_checkpoint(id).await.is_ok());
}

#[test]
fn a_job_that_reads_its_input_twice_never_mixes_two_editions() {
    let rack = Rack::up("--compute 1");
    rack.shell("-D /rack", "echo old > data; echo new > next");
    let id = submit(&rack, "--requeue -D /rack", &format!("cat data; {AWAIT_GO}; cat data"));
    wait_until("it has begun", || log(&rack, &id) == "old\n");
    rack.cli(&format!("checkpoint {id}")).succeeded();
    rack.kill("compute-0");
    fs::rename(rack.files().join("next"), rack.files().join("data")).unwrap();
    rack.start("compute-0");
    assert_eq!(finish(&rack, &id), ("new\ndone\nnew\n".into(), false));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lock_file_that_is_taken_over_through_a_link_or_on_the_jobs_own_node_voids_its_checkpoint() {
    const TAKE: &str = "f = open('work/pid', O_WRONLY | O_CREAT | O_TRUNC); write(f, b'7'); close(f)";
    let rack = Rack::up("--compute 1");
    let (mut job, session) = (Job::start(&rack), visitor(&rack).await);
    rack.shell("-D /rack", "mkdir a b; ln -s a work");
    for (afterwards, script, is_kept) in [
        ("f = open('work/pid', O_WRONLY); write(f, b'9'); close(f)", "true", true),
        ("pass", "echo 8 > work/pid", false),
        ("pass", "ln -sfn b work", false),
    ] {
        job.run(&format!("closerange(3, 99); {TAKE}"));
        job.checkpoint();
        job.run(&format!("{OBSTACLE}; {afterwards}"));
        if !is_kept {
            rack.shell("-D /rack", &format!("{script}; sync"));
        }
        let found = session.find_checkpoint(JobId(job.id.parse().unwrap())).await;
        assert_eq!(found.is_ok(), is_kept, "{script}");
    }
}

#[test]
fn a_job_never_runs_parts_of_two_editions_of_a_script() {
    let rack = Rack::up("--compute 1");
    let (script, files) = (rack.files().join("script"), rack.files());
    let edition = |name| format!("echo {name}; until [ -e /rack/act ]; do sleep 0.05; done\necho {name}\n");
    fs::write(&script, edition("old")).unwrap();
    let id = submit(&rack, "--requeue", &format!("bash /rack/script; {AWAIT_GO}"));
    wait_until("it has begun", || log(&rack, &id) == "old\n");
    rack.cli(&format!("checkpoint {id}")).succeeded();
    fs::write(files.join("act"), "").unwrap();
    wait_until("it has run the script", || log(&rack, &id) == "old\nold\n");
    fs::write(&script, edition("new")).unwrap();
    crash_node_of(&rack, &id);
    // On a slow machine, a later checkpoint may have replaced the void one.
    let (output, has_resumed) = finish(&rack, &id);
    assert_eq!(output, if has_resumed { "old\nold\ndone\n" } else { "new\nnew\ndone\n" });
}

#[test]
fn a_suspended_job_goes_on_though_its_input_has_been_overwritten() {
    let rack = Rack::up("--compute 1");
    let mut job = Job::start(&rack);
    job.run("f = open('data', O_RDONLY)");
    rack.cli(&format!("suspend {}", job.id)).succeeded();
    wait_until("it has left its node", || rack.json(&format!("jobs {}", job.id))[0]["node"].is_null());
    rack.shell("", "echo new > /rack/data; sync");
    rack.cli(&format!("resume {}", job.id)).succeeded();
    job.run("assert read(f, 9) == b'new\\n'");
}

#[test]
fn a_resumed_job_finds_its_files_and_its_lock_as_they_were() {
    let rack = Rack::up("--compute 1");
    let mut job = Job::start(&rack);
    rack.cli("snapshot create earlier").succeeded();
    job.run("flock(open('lock', O_RDONLY), LOCK_EX); data, gone = open('data', O_RDWR), open('/tmp/gone', O_CREAT | O_RDWR)");
    job.run(
        "write(gone, b'old'); remove('/tmp/gone'); mkdir('/tmp/kept'); modified = stat('data').st_mtime_ns",
    );
    job.checkpoint();
    job.run("pwrite(gone, b'new', 0); fsync(gone); rmdir('/tmp/kept'); write(data, bytes(3 << 20)); close(data); truncate('other', 0)");
    // The resumed job waits for another line in its place.
    job.lines -= 1;
    fs::remove_file(rack.files().join(format!("line-{}", job.lines))).unwrap();
    crash_node_of(&rack, &job.id);
    wait_until("it has resumed", || super::has_checkpoint(&rack, &job.id, 1));

    assert_eq!(rack.shell("-D /rack", "cat data other; ! flock -n lock true"), "old\nold\n");
    job.run(
        "print(pread(gone, 9, 0), pread(data, 9, 0), listdir('/tmp'), modified == stat('data').st_mtime_ns)",
    );
    assert_eq!(
        finish(&rack, &job.id),
        ("did 0\ndid 1\nb'old' b'old\\n' ['kept'] True\ndid 2\n".into(), true)
    );
}
