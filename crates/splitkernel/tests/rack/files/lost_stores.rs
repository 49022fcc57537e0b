//! Stores to a mapping that cannot be saved are reported to those whom they concern, and harm nobody else.

use std::fs;
use std::os::unix::fs::MetadataExt;

use sk_testkit::procfs::Signal;
use sk_testkit::{Rack, wait_until};

use super::full_rack::fill;
use super::mapped_turns::mapper;
use super::{Puppet, SecondMount};

const SYNCFS: &str = "checked(libc.syncfs(open('.', O_RDONLY)))";
/// The calls with which LMDB's first user opens its lock file.
const FOUND_INDEX: &str = "f = open('index', O_CREAT | O_RDWR); lockf(f, LOCK_EX | LOCK_NB, 1); \
    ftruncate(f, 600000); m = mmap.mmap(f, 0); lockf(f, LOCK_SH, 1)";

#[test]
fn a_race_costs_only_its_own_word_and_only_the_job_that_stored_to_it() {
    let rack = Rack::up("--compute 2");
    let [mut loser, mut worker, mut reader, mut winner] =
        [0, 0, 0, 1].map(|node| mapper(&rack, &format!("compute-{node}")));
    winner.run("Path('array').write_bytes(bytes(1 << 20)); m = mapped('array')");
    loser.run("m = mapped('array')");
    reader.run("f = open('array', O_RDWR)");
    worker.run("m = mapped('array', 4096, 1 << 19); m[0] = b'R'");
    loser.run("m[0], m[8] = b'L', b'K'");
    winner.run("m[0] = b'W'; msync(m)");
    assert_eq!(loser.ask("msync(m)"), "EBUSY");
    reader.run("pread(f, 1, 900000); fsync(f)");
    [worker, reader].into_iter().for_each(|job| _ = job.0.finish().succeeded());
    let saved = fs::read(rack.files().join("array")).unwrap();
    assert_eq!([saved[0], saved[8], saved[1 << 19]], *b"WKR");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_exchange_and_any_end_of_an_exclusive_lock_report_lost_stores_on_a_login_machine() {
    let rack = Rack::up("--node-disk 32M");
    rack.shell("", "cd /rack; echo good > good; truncate -s 600000 0 1 2");
    let _ballast = fill(&rack).await;
    let mut user = mapper(&rack, "files");
    let calls = [
        "checked(libc.renameat2(-100, b'good', -100, b'0', 2))",
        "flock(lock, LOCK_UN)",
        "flock(lock, LOCK_SH)",
    ];
    let outcomes = [0, 1, 2].map(|name| {
        user.run(&format!("flock(lock := open('{name}', O_RDONLY), LOCK_EX); m = mapped('{name}', 600000)"));
        user.ask(&format!("m.raw = b'x' * 600000; {}", calls[name]))
    });
    assert_eq!(outcomes, ["ENOSPC"; 3]);
    assert_eq!(fs::read(rack.files().join("good")).unwrap(), b"good\n");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folders_rename_reports_the_lost_stores_of_its_own_files_on_a_login_machine() {
    let rack = Rack::up("--node-disk 32M");
    rack.shell("", "cd /rack; mkdir -p new/part other; truncate -s 600000 new/part/array");
    let _ballast = fill(&rack).await;
    let mut user = mapper(&rack, "files");
    user.run(
        "m = mapped('new/part/array', 600000); m.raw = b'x' * 600000; unmap(m); rename('other', 'moved')",
    );
    assert_eq!(user.ask("rename('new', 'done')"), "ENOSPC");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn another_jobs_mapping_stops_showing_stores_that_were_lost() {
    let rack = Rack::up("--node-disk 32M");
    rack.shell("", "truncate -s 600000 /rack/file");
    let [mut writer, mut reader] = [(); 2].map(|()| mapper(&rack, "compute-0"));
    reader.run("m = mmap.mmap(open('file', O_RDONLY), 0, prot=mmap.PROT_READ); m[:]");
    let _ballast = fill(&rack).await;
    writer.run("f, m = open('file', O_RDWR), mapped('file', 600000); m.raw = b'x' * 600000");
    assert_eq!(writer.ask("libc.fsync(f), unmap(m), libc.close(f)"), "(-1, None, -1)");
    wait_until("the reader has what was saved", || reader.ask("m.find(b'x')") == "-1");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nobody_joins_a_databases_index_that_has_lost_stores_until_its_users_have_left() {
    let rack = Rack::up("--node-disk 32M");
    let [mut first, mut second] = [(); 2].map(|()| mapper(&rack, "files"));
    first.run(FOUND_INDEX);
    let _ballast = fill(&rack).await;
    assert_eq!(first.ask(&format!("m[:] = b'x' * 600000; {SYNCFS}")), "ENOSPC");
    assert_eq!(second.ask("open('index', O_RDWR)"), "ENOSPC");
    first.0.finish();
    second.run(FOUND_INDEX);
}

#[test]
fn a_program_that_found_an_index_in_use_does_not_inherit_it_from_a_dead_node() {
    let rack = Rack::up("--compute 2");
    let [mut first, mut second] = ["compute-0", "compute-1"].map(|node| mapper(&rack, node));
    first.run(&format!("{FOUND_INDEX}; m[0] = 21"));
    assert_eq!(second.ask("f = open('index', O_RDWR); lockf(f, LOCK_EX | LOCK_NB, 1)"), "EAGAIN");
    second.run("lockf(f, LOCK_SH, 1)");
    rack.kill("compute-0");
    // This waits until the dead node's claim is gone.
    second.run("pwrite(f, b'x', 9); fsync(f)");
    assert_eq!(second.ask("mmap.mmap(f, 0)[0]"), "EBUSY");
    second.run(&format!("close(f); {FOUND_INDEX}"));
}

#[test]
fn a_mount_that_is_stopped_while_the_storage_nodes_pause_saves_the_stores_to_its_mappings() {
    let rack = Rack::up("");
    let mount = SecondMount::of(&rack);
    let mut user = mapper(&rack, "other");
    user.run("[Path(name).write_bytes(bytes(8192)) for name in 'ab']; a, b = map(mapped, 'ab')");
    user.run("a.raw = b.raw = b'x' * 8192");
    let storage = ["storage-0", "storage-1", "storage-2"];
    storage.iter().for_each(|node| rack.freeze(node));
    user.run("import threading; thread = threading.Thread(None, unmap, None, [a]); thread.start(); thread.join(0.5)");
    mount.signal(Signal::TERM);
    std::thread::sleep(std::time::Duration::from_secs(3));
    storage.iter().for_each(|node| rack.resume(node));
    for name in ["a", "b"] {
        wait_until("the stores are saved", || fs::read(rack.files().join(name)).unwrap() == [b'x'; 8192]);
    }
}

#[test]
fn what_other_threads_store_while_a_process_calls_exec_is_published_by_that_call() {
    const PROGRAM: &str = "import sys, threading, time
m = mapped('file')
if os.fork(): os._exit(os.wait()[1])
def count(word=c.c_long.from_buffer(m)):
    while True: word.value += 1
threading.Thread(target=count).start()
time.sleep(0.05)
libc.execl(b'/bin/sh', b'sh', b'-c', b'echo; read line', None)";
    let rack = Rack::up("--compute 2");
    let [mut writer, mut reader] = ["compute-0", "compute-1"].map(|node| mapper(&rack, node));
    let program = format!("{}\n{PROGRAM}", include_str!("mapper.py"));
    writer.run("Path('file').write_bytes(bytes(8))");
    for _ in 0..5 {
        writer.run(&format!(
            "child = subprocess.Popen([sys.executable, '-c', {program:?}], stdin=-1, stdout=-1)"
        ));
        writer.run("assert child.stdout.readline()");
        let seen = reader.ask("Path('file').read_bytes()");
        writer.run("child.communicate()");
        assert_eq!(seen, writer.ask("Path('file').read_bytes()"));
    }
}

#[test]
fn a_store_on_a_login_machine_gives_its_file_a_new_time_at_once_and_only_once() {
    let rack = Rack::up("");
    let mut user = mapper(&rack, "files");
    let stores = [
        "m = mapped(name); m[0] = b'x'",
        "m = libc.mmap(None, 1, 3, 1, open(name, O_RDWR), None); c.memset(m, 1, 1)",
        "m = libc.mmap(None, 1, 3, 1, open(name, O_RDWR), None); c.memset(m, 1, 1); libc.mprotect(c.c_void_p(m), 1, 1)",
        "f = open(name, O_RDWR); m = mmap.mmap(f, 0); signal.signal(signal.SIGIO, signal.SIG_IGN); \
         libc.fcntl(f, F_SETLEASE, F_WRLCK); m[0] = 1",
        // This `open` fails, and begins to break the lease.
        "f = open(name, O_RDWR); m = mmap.mmap(f, 0); libc.fcntl(f, F_SETLEASE, F_WRLCK); \
         libc.open(name.encode(), O_NONBLOCK); m[0] = 1",
        "child = subprocess.Popen([sys.executable, '-c', 'import mmap; m = mmap.mmap(2, 0); m[0] = 1; input(1)'], \
         stdin=-1, stdout=-1, stderr=open(name, O_RDWR)); child.stdout.read(1)",
    ];
    for (name, store) in stores.into_iter().enumerate() {
        let time = || fs::metadata(rack.files().join(name.to_string())).unwrap().modified().unwrap();
        user.run(&format!(
            "name = '{name}'; Path(name).write_bytes(bytes(8192)); utime(name, (0, 0)); {store}"
        ));
        let first = time();
        assert_ne!(first, std::time::UNIX_EPOCH, "{store}");
        user.run(SYNCFS);
        assert_eq!(time(), first, "{store}");
    }
}

#[test]
fn a_stat_on_a_login_machine_breaks_no_write_lease() {
    let rack = Rack::up("");
    let mut user = mapper(&rack, "files");
    user.run(
        "f = open('file', O_CREAT | O_RDWR); write(f, bytes(8192)); fsync(f); signal.signal(signal.SIGIO, signal.SIG_IGN)",
    );
    for step in ["pass", "child = subprocess.Popen('cat', stdin=-1)", "close(dup(f))", "m = mmap.mmap(f, 0)"]
    {
        user.run(step);
        // The mount also opens the file for other reasons, as for anybody's `sync`.
        wait_until(&format!("a lease outlasts a stat, after {step}"), || {
            user.ask("fcntl(f, F_SETLEASE, F_UNLCK)");
            user.ask("fcntl(f, F_SETLEASE, F_WRLCK)");
            fs::metadata(rack.files().join("file")).unwrap();
            user.ask("fstat(f); fcntl(f, F_GETLEASE) == F_WRLCK") == "True"
        });
    }
}

/// A program on the login machine stores to pages 2 and 3 of `file`, which are holes, at a quota. It only exits, and hears nothing.
fn lose_stores_unheard(rack: &Rack) {
    rack.shell("", "cd /rack; yes | head -c 8192 > file; truncate -s 32768 file; chown 1001 file");
    rack.cli("quota set --user 1001 --bytes 8K").succeeded();
    let mut user = mapper(rack, "files");
    user.run("m = mapped('file', 32768); m[8192:16384] = b'x' * 8192");
    user.0.finish().succeeded();
}

/// For each page of the open file `f`, its first byte or the error.
fn first_bytes(reader: &mut Puppet, pages: u32) -> Vec<String> {
    (0..pages).map(|page| reader.ask(&format!("pread(f, 1, {page} * 4096)[0]"))).collect()
}

/// Whether `status` names `file` as one whose stores were lost.
fn is_reported(rack: &Rack) -> bool {
    let inode = fs::metadata(rack.files().join("file")).unwrap().ino();
    rack.json("status")["problems"].to_string().contains(&format!("inode {inode} of user 1001"))
}

#[test]
fn stores_that_a_login_program_has_lost_are_reported_and_leave_the_saved_bytes_on_every_machine() {
    let rack = Rack::up("");
    let mut readers = ["compute-0", "files"].map(|place| mapper(&rack, place));
    readers[0].run("f = open('file', O_CREAT | O_RDONLY)");
    lose_stores_unheard(&rack);
    rack.cli("snapshot create after").succeeded();
    for name in ["file", ".snapshots/after/file"] {
        for reader in &mut readers {
            reader.run(&format!("f = open('{name}', O_RDONLY)"));
            assert_eq!(first_bytes(reader, 5), ["121", "121", "0", "0", "0"], "{name}");
        }
    }
    wait_until("the loss is reported", || is_reported(&rack));
    assert!(rack.cli("down").refusal().contains("the rack has stopped, but changes"));
    rack.cli("up").succeeded();
    wait_until("the report has outlasted a restart", || is_reported(&rack));
    fs::remove_file(rack.files().join("file")).unwrap();
    wait_until("the report is gone", || !rack.cli("status").succeeded().contains("lost stores"));
}

#[test]
fn lost_stores_leave_the_synced_bytes_of_their_own_pages_readable() {
    let rack = Rack::up("");
    rack.shell("", "cd /rack; yes | head -c 6000 > file; truncate -s 8192 file; chown 1001 file");
    rack.cli("quota set --user 1001 --bytes 1K").succeeded();
    let mut user = mapper(&rack, "files");
    user.run("m = mapped('file'); m[0] = m[8191] = b'x'; unmap(m)");
    user.0.finish().succeeded();
    wait_until("the loss is reported", || is_reported(&rack));
    assert_eq!(rack.shell("", "tr -dc y < /rack/file | wc -c"), "3000\n");
}

#[test]
fn the_report_of_lost_stores_ends_once_they_are_overwritten_punched_out_or_cut_off() {
    let rack = Rack::up("");
    lose_stores_unheard(&rack);
    rack.cli("quota set --user 1001 --bytes none").succeeded();
    let [mut job, mut user] = ["compute-0", "files"].map(|place| mapper(&rack, place));
    job.run("f = open('file', O_RDWR); pwrite(f, b'z' * 2048, 8192); fsync(f); punch(f, 10240, 2048)");
    wait_until("the last page is reported", || is_reported(&rack));
    job.run("ftruncate(f, 12288); ftruncate(f, 16384)");
    wait_until("the report is gone", || !is_reported(&rack));
    user.run("f = open('file', O_RDONLY)");
    assert_eq!(first_bytes(&mut user, 4), ["121", "121", "122", "0"]);
}

/// As LMDB does with `MDB_WRITEMAP`, whose next transaction takes the same free pages.
#[test]
fn stores_whose_loss_msync_has_reported_can_be_made_again_once_there_is_room() {
    let rack = Rack::up("");
    rack.shell("", "cd /rack; yes | head -c 8192 > file; truncate -s 16384 file; chown 1001 file");
    rack.cli("quota set --user 1001 --bytes 8K").succeeded();
    let mut user = mapper(&rack, "files");
    user.run("m = mapped('file', 16384); m[8192:] = b'x' * 8192");
    assert_eq!(user.ask("msync(m)"), "EDQUOT");
    user.0.finish().succeeded();
    rack.cli("quota set --user 1001 --bytes none").succeeded();
    for (place, page) in [("files", 2), ("compute-0", 3)] {
        let mut next = mapper(&rack, place);
        assert_eq!(next.ask(&format!("pread(open('file', O_RDONLY), 1, {page} * 4096)[0]")), "0", "{place}");
        next.run(&format!("m = mapped('file', 16384); m[{page} * 4096] = b'z'; msync(m)"));
        next.0.finish().succeeded();
    }
    assert_eq!(rack.shell("", "tail -c 8192 /rack/file | tr -dc xz"), "zz");
    wait_until("the report is gone", || !is_reported(&rack));
}

/// On the login machine. Each has `file` mapped as `m`, of which pages 2 and 3 are holes.
fn two_mappers_at_a_quota(rack: &Rack) -> [Puppet; 2] {
    rack.shell("", "cd /rack; yes | head -c 8192 > file; truncate -s 16384 file; chown 1001 file");
    rack.cli("quota set --user 1001 --bytes 8K").succeeded();
    let mut mappers = ["files"; 2].map(|place| mapper(rack, place));
    mappers.iter_mut().for_each(|it| it.run("m = mapped('file', 16384)"));
    mappers
}

#[test]
fn lost_stores_stay_marked_if_only_another_mapper_hears_of_them() {
    let rack = Rack::up("");
    let [mut storer, mut other] = two_mappers_at_a_quota(&rack);
    storer.run("m[8192] = b'x'");
    assert_eq!(other.ask("msync(m)"), "EDQUOT");
    storer.0.finish().succeeded();
    assert_eq!(other.ask("msync(m)"), "EDQUOT");
    // The status of a rack that has just started cannot be from before that call.
    other.0.finish().succeeded();
    rack.cli("down");
    rack.cli("up").succeeded();
    wait_until("the loss is reported", || is_reported(&rack));
}

#[test]
fn stores_whose_loss_msync_has_reported_can_be_made_again_beside_an_idle_mapper() {
    let rack = Rack::up("");
    let [mut storer, _idle] = two_mappers_at_a_quota(&rack);
    storer.run("m[8192] = b'x'");
    assert_eq!(storer.ask("msync(m)"), "EDQUOT");
    assert_eq!(storer.ask("pread(open('file', O_RDONLY), 1, 8192)[0]"), "0");
    rack.cli("quota set --user 1001 --bytes none").succeeded();
    let mut next = mapper(&rack, "compute-0");
    next.run("m = mapped('file', 16384); m[8192] = b'z'; msync(m)");
    next.0.finish().succeeded();
}

#[test]
fn down_waits_until_the_mount_has_saved_the_stores_to_its_mappings() {
    let rack = Rack::up("");
    let mut user = mapper(&rack, "files");
    user.run("Path('file').write_bytes(bytes(8192)); m = mapped('file'); msync(m)");
    let storage = ["storage-0", "storage-1", "storage-2"];
    user.run("m.raw = b'x' * 8192");
    storage.iter().for_each(|node| rack.freeze(node));
    let down = sk_testkit::start(&mut rack.command("down"));
    std::thread::sleep(std::time::Duration::from_secs(5));
    storage.iter().for_each(|node| rack.resume(node));
    down.finish().succeeded();
    rack.cli("up").succeeded();
    assert_eq!(rack.shell("", "tr -dc x < /rack/file | wc -c"), "8192\n");
}

mod known_issues {
    use sk_testkit::must_fail_with;

    use super::*;

    #[test]
    fn zeros_that_were_stored_to_a_mapping_can_be_overwritten_at_a_quota() {
        let rack = Rack::up("");
        rack.shell("", "mkdir -m 777 /rack/all");
        let user = rack.account(1001);
        let store = |byte: u8| {
            let program = format!("import mmap; m = mmap.mmap(0, 0); m[0] = {byte}; m.flush()");
            user.shell(&format!("/usr/bin/python3 -c '{program}' <> /rack/all/array"))
        };
        user.shell("cd /rack/all; head -c 1M /dev/urandom > other; truncate -s 4096 array").succeeded();
        store(0).succeeded();
        rack.cli("quota set --user 1001 --bytes 1M").succeeded();
        let ended = store(1);
        must_fail_with("quota exceeded", || assert!(ended.status.success(), "{}", ended.stderr));
    }
}

mod limits {
    use sk_testkit::must_fail_with;

    use super::*;

    #[test]
    fn a_stat_on_a_login_machine_finds_a_store_by_a_descriptor_that_another_process_opened() {
        let rack = Rack::up("");
        let [mut opener, mut user] = [(); 2].map(|()| mapper(&rack, "files"));
        let descriptor = opener.ask("f = open('file', O_CREAT | O_RDWR); write(f, b'-'); f");
        let (call, pid) = (libc::SYS_pidfd_getfd, opener.ask("getpid()"));
        user.run(&format!(
            "f = libc.syscall({call}, pidfd_open({pid}), {descriptor}, 0); m = mmap.mmap(f, 0)"
        ));
        // Anybody's `sync` can give one of them its time.
        let times = [1, 2, 3, 4, 5]
            .map(|byte| user.ask(&format!("utime(f, (0, 0)); m[0] = {byte}; fstat(f).st_mtime_ns")));
        must_fail_with("old time", || assert!(times.iter().all(|time| time != "0"), "it has its old time"));
    }
}

/// Another test's `sync` would save the store before the other node's write, and then there would be no race.
mod alone {
    use super::*;

    #[test]
    fn syncfs_reports_stores_that_were_lost_before_it_began() {
        let rack = Rack::up("--compute 2");
        let mut writer = mapper(&rack, "compute-1");
        let [mut user, job] = [("files", "mount"), ("compute-0", "compute-0")].map(|(place, node)| {
            let mut storer = mapper(&rack, place);
            writer.run(&format!("f = open('{place}', O_CREAT | O_WRONLY); write(f, bytes(8192)); fsync(f)"));
            storer.run(&format!("m = mapped('{place}'); m[0] = b'A'"));
            writer.run("pwrite(f, b'B', 0); close(f)");
            wait_until("the store is lost", || rack.log(node).contains("their job gets"));
            storer.begin(&format!("unmap(m); {SYNCFS}"));
            storer
        });
        assert_eq!([user.outcome(), user.ask(SYNCFS)], ["EBUSY", "None"]);
        let ended = job.0.finish();
        assert!(
            !ended.stdout.starts_with("None") && ended.stderr.contains("could not be saved"),
            "{}",
            ended.stderr
        );
    }
}
