//! What an ordinary program can ask of its monitor costs other users' jobs nothing.

use std::os::unix::fs::PermissionsExt;
use std::time::Instant;

use serde_json::Value;
use sk_protocol::storage::*;
use sk_testkit::{Rack, finish, start, wait_for, wait_until};

use crate::files::names_requests;

const ALICE: u32 = 61_001;
const MALLORY: u32 = 61_002;
const PYTHON: &str = "-- /usr/bin/python3 -c";

#[test]
fn a_job_is_charged_for_its_writes_that_wait_in_the_monitor() {
    const WRITE: &str = "import os, threading
threading.stack_size(64 << 10)
files, data = [os.open(f'/rack/{n}', os.O_CREAT | os.O_WRONLY) for n in range(300)], bytes(1 << 20)
print('ready', flush=True); input()
def write(file):
    try:
        os.write(file, data)
    except OSError as error:
        os.write(1, f'{error.strerror}\\n'.encode())
for file in files:
    threading.Thread(target=write, args=[file]).start()
input()";
    let rack = Rack::up("");
    let mut job = start(rack.account(MALLORY).command(&format!("run --mem 64M {PYTHON}")).arg(WRITE));
    assert_eq!(job.read_line(), "ready");
    // No write can then be saved, however fast the disks are.
    let nodes = ["storage-0", "storage-1", "storage-2"];
    nodes.iter().for_each(|node| rack.freeze(node));
    job.write_line("");
    wait_until("a write is refused", || rack.log("compute-0").contains("exceeded its quota"));
    nodes.iter().for_each(|node| rack.resume(node));
    let ended = job.finish_without_closing_input();
    assert!(ended.stderr.contains("ask for more with --mem"), "{}", ended.stderr);
    // It may have been killed before any thread could tell of its error.
    assert!(ended.stdout.lines().all(|line| line == "Cannot allocate memory"), "{}", ended.stdout);
}

#[test]
fn a_job_cannot_have_its_monitor_call_an_address_of_its_choice() {
    const CALL: &str = r#"import select, socket, sys
ours, relay = socket.create_server(("127.0.0.1", 0)), socket.socket(socket.AF_UNIX)
request = bytes(eval(sys.argv[1])).replace(b"PORT.", b"%05d" % ours.getsockname()[1])
relay.connect("/run/splitkernel-job/relay.sock")
relay.sendall(request.ljust(1024, b"\0"))
assert select.select([ours, relay], [], [])[0] == [relay]
assert b"no node compute-99" in relay.recv(1024)"#;
    let rack = Rack::up("");
    let versions = sk_protocol::version::Versions::of_this_build();
    let request = serde_json::json!({
        "versions": versions, "node": "compute-99", "address": "127.0.0.1:PORT.", "service": "compute"
    });
    let request = format!("{:?}", sk_protocol::codec::encode(&request));
    finish(rack.account(MALLORY).command(&format!("run {PYTHON}")).args([CALL, &request])).succeeded();
}

#[test]
fn a_job_that_has_looked_at_a_folder_and_stays_in_the_kernel_holds_up_no_change_to_it() {
    const STAY_BUSY: &str = "import os, time
source, parts = os.open('/dev/urandom', os.O_RDONLY), [bytearray(1 << 20)] * 1024
for _ in range(20):
    os.stat('/rack/private'), time.sleep(0.02)
print('ready', flush=True)
[os.stat('/rack/private') for _ in range(8)]
while True:
    os.readv(source, parts)";
    let rack = Rack::up("--compute 2");
    let alice = rack.account(ALICE);
    alice.cli("run -w compute-1 -- mkdir -m 700 /rack/private").succeeded();
    let mut busy = start(rack.account(MALLORY).command(&format!("run -w compute-0 {PYTHON}")).arg(STAY_BUSY));
    assert_eq!(busy.read_line(), "ready");
    alice.cli("run -w compute-1 -- touch /rack/private/file").succeeded();
    assert!(busy.is_running());
}

/// Each lock that was granted under a lease is a commit when that is recalled, and a recall has a deadline.
#[test]
fn a_job_cannot_pile_up_shared_locks_for_a_recall_to_store() {
    const LOCK: &str = "import fcntl, os
os.mkdir('/rack/top'); os.chdir('/rack/top')
[os.mkdir(f'warm-{n}') for n in range(4)]
files = [os.open(str(n), os.O_CREAT | os.O_RDWR) for n in range(200)]
[fcntl.lockf(file, fcntl.LOCK_SH, 1, 2 * n) for file in files for n in range(5)]
print('ready', flush=True); input()";
    let rack = Rack::up("");
    let mut job = rack.spawn("", &["python3", "-c", LOCK]);
    assert_eq!(job.read_line(), "ready");
    let before = names_requests(&rack);
    std::fs::set_permissions(rack.files().join("top/0"), PermissionsExt::from_mode(0o600)).unwrap();
    let requests = names_requests(&rack) - before;
    assert!(requests < 600, "the recall took {requests} requests");
}

/// Takes 2^20 locks, after which no file gets more than 64. That is much quicker than taking one file's 65,536.
async fn hoard_locks(rack: &Rack, session: SessionId) {
    let client = crate::storage_sessions::client(rack, sk_transport::Peer::Admin);
    let Ok(NamesReply::Inodes(numbers)) = client.ask(NamesRequest::ReserveInodes).await else { panic!() };
    let step = |change, number| Step { change, number, at: FileTime::default() };
    let locked_file = |(index, inode): (usize, u64)| {
        let (name, new) = (index.to_string().into(), NewInode::new(FileKind::Regular, 0o644, 0, 0));
        let (inode, family, mode) = (InodeId(inode), LockFamily::Record, LockMode::Shared);
        let lock = move |owner| Lock { family, owner, pid: 0, mode, first: 0, last: 0 };
        std::iter::once(step(Change::Create { parent: InodeId::FILES, name, inode: new }, Some(inode)))
            .chain((0..64).map(move |owner| step(Change::SetLock { inode, lock: lock(owner) }, None)))
    };
    let files: Vec<_> = numbers.take(1 << 14).enumerate().collect();
    for (files, sequence) in files.chunks(128).zip(1 << 40..) {
        let steps = files.iter().copied().flat_map(locked_file).collect();
        let id = ChangeId { session, sequence, finished_below: 0 };
        client.ask(NamesRequest::Replay(id, steps)).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lock_that_was_granted_under_a_lease_holds_though_another_user_has_all_of_the_files() {
    const LOCK: &str = "import errno, fcntl, os
file = os.open('/rack/0', os.O_RDONLY)
def is_granted(at):
    try:
        return fcntl.lockf(file, fcntl.LOCK_SH, 1, at) is None
    except OSError as error:
        assert error.errno == errno.ENOSPC
# The file has no room, so only a lease can grant it.
while not is_granted(10): pass
print('locked', flush=True); input()
def hoard(): return sum(bool(is_granted(100 + 2 * n)) for n in range(200))
assert hoard() == 0
fcntl.lockf(file, fcntl.LOCK_UN)
while not is_granted(10): pass
assert hoard() < 16";
    let rack = Rack::up("");
    let hoarder = crate::storage_sessions::visitor(&rack).await;
    hoard_locks(&rack, hoarder.id()).await;
    let mut job = start(rack.account(ALICE).command(&format!("run {PYTHON}")).arg(LOCK));
    assert_eq!(job.read_line(), "locked");

    let inode = hoarder.lookup(InodeId::FILES, b"0").await.unwrap().inode;
    let (family, mode) = (LockFamily::Record, LockMode::Exclusive);
    let lock = Lock { family, owner: 0, pid: 0, mode, first: 10, last: 10 };
    assert_eq!(hoarder.change(Change::SetLock { inode, lock }).await.err(), Some(FileError::Locked));
    job.write_line("");
    job.finish().succeeded();
}

#[test]
fn a_job_is_charged_for_the_folders_above_its_own() {
    const DESCEND: &str = "import os
os.chdir('/rack')
for _ in range(45_000):
    os.mkdir('a'), os.chdir('a')
input()";
    let rack = Rack::up("");
    if !kernel_prunes_inodes() {
        return;
    }
    let job = start(rack.account(MALLORY).command(&format!("run --mem 16M {PYTHON}")).arg(DESCEND));
    let ended = job.finish_without_closing_input();
    assert!(ended.stderr.contains("made its compute node hold"), "{}", ended.stderr);
}

#[test]
fn a_job_is_not_charged_for_folders_that_it_has_only_searched() {
    const SEARCH: &str = "import os, time
os.chdir('/rack')
for outer in range(120):
    os.mkdir(str(outer))
    for inner in range(500):
        os.mkdir(f'{outer}/{inner}'), os.path.exists(f'{outer}/{inner}/.git')
time.sleep(6)";
    Rack::up("").run("--mem 16M", &["python3", "-c", SEARCH]).succeeded();
}

#[test]
fn thousands_of_waiters_for_a_lock_ask_the_storage_nodes_only_hundreds_of_times_a_second() {
    // By default each thread that waits for Python's own lock wakes every 5 ms, and 2,000 of them then starve its holder.
    const WAIT: &str = "import fcntl, os, resource, sys, threading
sys.setswitchinterval(1)
resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096)), threading.stack_size(64 << 10)
held = os.open('/rack/lock', os.O_CREAT | os.O_RDWR)
fcntl.flock(held, fcntl.LOCK_EX)
files, go = [os.open('/rack/lock', os.O_RDONLY) for _ in range(2000)], threading.Event()
wait = lambda file: (go.wait(), fcntl.flock(file, fcntl.LOCK_SH))
[threading.Thread(target=wait, args=[file]).start() for file in files]
print('ready', flush=True), input(), go.set(), input(), os.close(held)";
    let rack = Rack::up("");
    let mut job = start(rack.account(MALLORY).command(&format!("run {PYTHON}")).arg(WAIT));
    assert_eq!(job.read_line(), "ready");
    let (before, began) = (names_requests(&rack), Instant::now());
    job.write_line("");
    let tries = wait_for("they have waited for a while", || {
        Some(names_requests(&rack) - before).filter(|&tries| tries > 2000 && began.elapsed().as_secs() >= 4)
    });
    let most = 2000 + 600 * (began.elapsed().as_secs() + 1);
    assert!(tries < most, "they tried {tries} times in {:?}", began.elapsed());
    job.write_line("");
    job.finish().succeeded();
}

/// Until a heartbeat has told a new node that the rack has room, each of a job's writes is saved before it returns.
pub fn wait_until_writes_are_buffered(rack: &Rack, options: &str) {
    const WRITE: &str = "import os, sys
file = os.open('/rack/probe', os.O_CREAT | os.O_WRONLY)
for _ in sys.stdin: os.write(file, b'x'); print(os.lseek(file, 0, os.SEEK_CUR), flush=True)";
    let mut writer = rack.spawn(options, &["python3", "-c", WRITE]);
    wait_until("a write returns before it is saved", || {
        writer.write_line("");
        let written: u64 = writer.read_line().parse().unwrap();
        std::fs::metadata(rack.files().join("probe")).unwrap().len() < written
    });
    writer.finish().succeeded();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn appends_that_wait_for_another_nodes_hold_up_no_other_users_writes() {
    // The node has twenty buffers for such writes.
    const APPEND: &str = "import os, threading
logs = [os.open(f'/rack/{n}', os.O_WRONLY | os.O_APPEND) for n in range(32)]
[threading.Thread(target=os.write, args=[log, bytes(1 << 20)]).start() for log in logs]
print('ready', flush=True)";
    let rack = Rack::up("");
    rack.account(MALLORY).shell("cd /rack; touch $(seq 0 31)").succeeded();
    wait_until_writes_are_buffered(&rack, "");
    // As a node does whose jobs are slow in the middle of their appends.
    let other_node = crate::storage_sessions::visitor(&rack).await;
    let (family, mode) = (LockFamily::Append, LockMode::Exclusive);
    let lock = Lock { family, owner: 0, pid: 0, mode, first: APPENDING, last: APPENDING };
    for number in 0..32 {
        let inode = other_node.lookup(InodeId::FILES, number.to_string().as_bytes()).await.unwrap().inode;
        other_node.change(Change::SetLock { inode, lock }).await.unwrap();
    }
    let mut appender = start(rack.stranger(MALLORY).command(&format!("run {PYTHON}")).arg(APPEND));
    assert_eq!(appender.read_line(), "ready");

    let script = "exec 3> /tmp/a 4> /tmp/b 5> /tmp/c; for n in 3 4 5; do head -c 1M /dev/zero >&$n; done
        head -c 20M /dev/urandom | tee /rack/copy | cksum; sync /rack/copy; cksum < /rack/copy";
    let sums = rack.account(ALICE).shell(script).succeeded();
    assert_eq!(sums.lines().next(), sums.lines().nth(1));
    other_node.close().await;
    appender.finish().succeeded();
    assert_eq!(rack.shell("", "cat /rack/[0-9]* | wc -c").trim(), (32 << 20).to_string());
}

fn kernel_prunes_inodes() -> bool {
    let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    release.split(['.', '-']).map_while(|part| part.parse().ok()).collect::<Vec<u32>>() >= vec![6, 18]
}

#[test]
fn children_with_tiny_caches_do_not_crowd_a_node_without_bound() {
    let rack = Rack::up("--node-cache 64M");
    let most = rack
        .json("nodes")
        .as_array()
        .unwrap()
        .iter()
        .filter_map(|it| it["cpus"].as_u64())
        .max()
        .unwrap_or(0)
        .max(4);
    let script = format!(
        "for _ in $(seq {most}); do /run/splitkernel-bin/splitkernel run --mem 8M --cache 4K -- sleep 1000 & done; wait"
    );
    let _parent = start(rack.account(MALLORY).command("run --mem 512M -- sh -c").arg(script));
    // A child that is only slow to start would be pending too, but not for this reason.
    let waits_for_cache =
        |job: &Value| job["reason"].as_str().is_some_and(|it| it.contains("free enough cache"));
    let jobs = wait_for("all have been submitted", || {
        Some(rack.json("jobs").as_array()?.clone()).filter(|jobs| jobs.len() as u64 > most)
    });
    let running = jobs.iter().filter(|job| job["state"] == "RUNNING").count() as u64;
    assert_eq!((running, jobs.iter().filter(|job| waits_for_cache(job)).count()), (most, 1), "{jobs:?}");
}
