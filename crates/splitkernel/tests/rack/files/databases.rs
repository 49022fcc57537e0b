//! SQLite in WAL mode locks only its mapped index, and relies on that for its other files.

use sk_testkit::Rack;

use super::Puppet;
use super::full_rack::{LONG, fill, overfill};

/// `ask` gives the rows, or `None` after an error.
fn prepare(puppet: &mut Puppet) {
    puppet.run(
        "import sqlite3; connect = lambda name: sqlite3.connect(name, 0, isolation_level=None, uri=True)",
    );
    puppet.run(r"exec('def ask(sql):\n try: return db.execute(sql).fetchall()\n except sqlite3.OperationalError: pass')");
}

fn user_in(folder: std::path::PathBuf) -> Puppet {
    let mut user = Puppet::on_login_machine();
    user.run(&format!("chdir({folder:?})"));
    user
}

fn create(puppet: &mut Puppet) {
    puppet.run("db = connect('db'); db.executescript('pragma journal_mode = wal; create table t(n)')");
    puppet.run("db.executescript('insert into t values (1); pragma wal_checkpoint')");
}

const ROWS: &str = "ask('select * from t')";

fn assert_a_turn_loses_nothing(mut first: Puppet, mut second: Puppet) {
    [&mut first, &mut second].into_iter().for_each(prepare);
    create(&mut first);
    second.run("db = connect('db')");
    assert_eq!(second.ask(ROWS), "None");
    first.run("db.execute('insert into t values (2)'); db.close()");
    sk_testkit::wait_until("the second has its turn", || second.ask(ROWS) != "None");
    assert_eq!(second.ask(ROWS), "[(1,), (2,)]");
}

#[test]
fn a_database_that_was_opened_during_another_nodes_turn_has_all_of_that_nodes_rows() {
    let (_rack, first, second) = Puppet::pair();
    assert_a_turn_loses_nothing(first, second);
}

#[test]
fn two_login_machines_take_turns_at_a_database_too() {
    let rack = Rack::up("");
    let mount = super::SecondMount::of(&rack);
    assert_a_turn_loses_nothing(user_in(rack.files()), user_in(mount.folder.clone()));
}

#[test]
fn a_database_that_is_opened_only_for_reading_gives_another_nodes_last_rows_or_an_error() {
    let (_rack, mut writer, mut reader) = Puppet::pair();
    [&mut writer, &mut reader].into_iter().for_each(prepare);
    create(&mut writer);
    reader.run("db = connect('file:db?mode=ro&readonly_shm=1')");
    reader.ask(ROWS);
    writer.run("db.execute('update t set n = 2'); db.close()");
    sk_testkit::wait_until("the reader has its turn", || reader.ask(ROWS) != "None");
    assert_eq!(reader.ask(ROWS), "[(2,)]");
    writer
        .run("db = connect('db'); db.executescript('update t set n = 3; pragma wal_checkpoint'); db.close()");
    sk_testkit::wait_until("the reader has its turn", || reader.ask(ROWS) != "None");
    assert_eq!(reader.ask(ROWS), "[(3,)]");
}

/// Several processes do this at once, so that each claims the index.
const COMMIT_A_ROW: &str = "
import sqlite3
while True:
    db = sqlite3.connect('db', isolation_level=None)
    try: db.execute('insert into t values (1)'); break
    except sqlite3.OperationalError: pass
    finally: db.close()";

/// A node can die when its index is saved and its log is not. Here the log is cut back afterwards, which leaves the same files.
#[test]
fn a_database_whose_index_was_saved_before_its_log_is_intact_for_those_who_were_waiting() {
    let rack = Rack::up("--compute 2");
    for place in ["job", "login"] {
        let [mut writer, mut job] = ["compute-0", "compute-1"].map(|node| Puppet::on(&rack, node));
        let mut login = user_in(rack.files());
        for user in [&mut writer, &mut job, &mut login] {
            user.run(&format!("makedirs('{place}', exist_ok=True); chdir('{place}')"));
            prepare(user);
        }
        create(&mut writer);
        writer.run("db.execute('create table blobs as select randomblob(90000) as b'); saved = stat('db-wal').st_size");
        // While anybody has this lock, SQLite takes the index for one that is in use, and does not set it up anew.
        job.run("lockf(open('db-shm', O_RDWR), LOCK_SH, 1, 128)");
        writer
            .run("db.execute('update blobs set b = randomblob(190000)'); sync(); truncate('db-wal', saved)");
        writer.begin("_exit(0)");
        writer.0.finish().succeeded();

        let heir = if place == "job" { &mut job } else { &mut login };
        heir.run(&format!(
            "users = [subprocess.Popen([sys.executable, '-c', {COMMIT_A_ROW:?}]) for _ in range(8)]"
        ));
        assert_eq!(heir.ask("{user.wait() for user in users}"), "{0}", "{place}");
        let check =
            "select count(*), (select length(b) from blobs), (select * from pragma_integrity_check) from t";
        assert_eq!(heir.ask(&format!("db = connect('db'); ask('{check}')")), "[(9, 90000, 'ok')]", "{place}");
    }
}

/// These are the calls with which LMDB opens its lock file. One that only writes takes no lock on it afterwards.
#[test]
fn a_login_machine_cannot_join_an_index_that_was_locked_mapped_and_then_shared_elsewhere() {
    let rack = Rack::up("");
    let mount = super::SecondMount::of(&rack);
    let mut second = user_in(mount.folder.clone());
    for (name, mut first) in [("job", Puppet::on(&rack, "compute-0")), ("user", user_in(rack.files()))] {
        first.run(&format!("f = open('{name}', O_CREAT | O_RDWR); lockf(f, LOCK_EX | LOCK_NB, 1)"));
        first.run("ftruncate(f, 8192); m = mmap.mmap(f, 0); lockf(f, LOCK_SH | LOCK_NB, 1)");
        assert_eq!(second.ask(&format!("open('{name}', O_RDWR)")), "EBUSY", "{name}");
    }
}

/// LMDB's readers open their files in this order.
#[test]
fn the_first_lock_on_an_index_shows_what_was_written_since_the_data_was_opened() {
    let (rack, reader, mut writer) = Puppet::pair();
    for mut reader in [reader, user_in(rack.files())] {
        writer.run("Path('data').write_text('old')");
        reader.run("data = open('data', O_RDONLY); read(data, 3)");
        writer.run("f = open('data', O_WRONLY); write(f, b'new'); close(f)");
        reader.run("index = open('index', O_CREAT | O_RDWR); lockf(index, LOCK_EX, 1)");
        assert_eq!(reader.ask("(pread(data, 3, 0), close(index))[0]"), "b'new'");
    }
}

/// Both start LMDB at once. The first is refused since the second has the file open, and tries again.
#[test]
fn two_login_machines_that_both_join_an_index_late_do_not_both_commit() {
    let rack = Rack::up("");
    let mount = super::SecondMount::of(&rack);
    let [mut first, mut second] = [rack.files(), mount.folder.clone()].map(user_in);
    first.run("Path('index').write_bytes(bytes(8192))");
    for user in [&mut first, &mut second] {
        user.run("early = open('data', O_CREAT | O_RDWR)");
        user.run("f = open('index', O_RDWR); lockf(f, LOCK_SH, 1); m = mmap.mmap(f, 0)");
    }
    first.begin("open('data', O_RDWR)");
    second.begin("open('new', O_CREAT | O_RDWR)");
    assert_eq!([first.outcome(), second.outcome()], ["EBUSY"; 2]);
    assert_eq!(second.ask("write(early, b'x'); fsync(early)"), "EBUSY");

    second.run("m.close(); close(f)");
    first.run("data = open('data', O_RDWR); write(data, b'x'); fsync(data)");
    assert_eq!(second.ask("open('index', O_RDWR)"), "EBUSY");
}

/// These are the calls of an LMDB that is opened only for reading, up to its first transaction.
#[test]
fn a_reader_on_a_login_machine_is_refused_an_index_that_another_machine_has_mapped() {
    let rack = Rack::up("");
    let (mut job, mut reader) = (Puppet::on(&rack, "compute-0"), user_in(rack.files()));
    job.run("f = open('index', O_CREAT | O_RDWR); ftruncate(f, 8192); m = mmap.mmap(f, 0)");
    reader.run("f = open('index', O_RDWR); lockf(f, LOCK_SH, 1); m = mmap.mmap(f, 0)");
    assert_eq!(reader.ask("lockf(f, LOCK_EX | LOCK_NB, 1, 54321)"), "EBUSY");
}

#[test]
fn a_lock_on_byte_0_that_is_gone_makes_no_file_an_index() {
    let (rack, job, mut other_node) = Puppet::pair();
    other_node.run("Path('file').write_bytes(bytes(8192)); f = open('file', O_RDWR); m = mmap.mmap(f, 0)");
    for mut user in [job, user_in(rack.files())] {
        user.run("f, g = open('file', O_RDWR), open('file', O_RDWR); lockf(g, LOCK_EX, 1); close(g)");
        user.run("m = mmap.mmap(f, 0); lockf(f, LOCK_SH, 1); lockf(f, LOCK_UN, 1); fsync(f)");
    }
}

const COUNT: &str = "ask('select count(*) from t')";
const SYNCFS: &str = "__import__('ctypes').CDLL(None).syncfs(open('.', O_RDONLY))";

/// A job and a user on the login machine, each with three rows in a database of its own.
fn users_of_databases(rack: &Rack) -> [Puppet; 2] {
    let mut users = [Puppet::on(rack, "compute-0"), user_in(rack.files())];
    for (name, user) in users.iter_mut().enumerate() {
        prepare(user);
        user.run(&format!("mkdir('{name}'); chdir('{name}')"));
        create(user);
        user.run("db.executescript('insert into t values (2); insert into t values (3)')");
    }
    users
}

/// The first query after a change stores to the index, and `syncfs` has those stores written back.
fn assert_queries_go_on(mut users: [Puppet; 2], step: (&str, &str)) {
    for (step, outcome) in [(COUNT, "[(3,)]"), (SYNCFS, "0"), step, (COUNT, "[(3,)]")] {
        users.iter_mut().for_each(|user| user.begin(step));
        users.iter_mut().for_each(|user| assert_eq!(user.outcome(), outcome, "{step}"));
    }
    users.into_iter().for_each(|user| _ = user.0.finish().succeeded());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_database_on_a_full_rack_answers_queries() {
    let rack = Rack::up("--node-disk 140M");
    let users = users_of_databases(&rack);
    let _ballast = overfill(&rack).await;
    assert_queries_go_on(users, (ROWS, "[(1,), (2,), (3,)]"));
}

#[test]
fn a_database_at_a_quota_answers_queries_and_refuses_changes() {
    let rack = Rack::up("");
    let mut users = users_of_databases(&rack);
    users.iter_mut().for_each(|user| user.run("[chown(name, 1001, 0) for name in listdir()]"));
    rack.cli("quota set --user 1001 --bytes 1K").succeeded();
    // Until a machine has heard of the quota, it accepts writes, and the log cannot be read once those are lost.
    for user in &mut users {
        sk_testkit::wait_until("a write is refused at once", || {
            user.run("f = open('..', O_TMPFILE | O_WRONLY); fchown(f, 1001, 0)");
            let is_refused = user.ask("write(f, b'x')") == "EDQUOT";
            user.ask("fsync(f)");
            is_refused
        });
    }
    assert_queries_go_on(users, ("ask('insert into t values (zeroblob(600000))')", "None"));
}

/// The second node has been waiting for the database, so it finds the index in use, and does not set it up as a first user would.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rows_that_were_committed_after_a_rack_was_full_outlive_their_node() {
    let rack = Rack::up("--compute 2 --node-disk 140M");
    let [mut first, mut second] = ["compute-0", "compute-1"].map(|node| Puppet::on(&rack, node));
    [&mut first, &mut second].into_iter().for_each(prepare);
    create(&mut first);
    first.run(&format!("{SYNCFS}; db.execute('insert into t values (2)')"));
    let (session, _ballast) = overfill(&rack).await;
    assert_eq!([first.ask(COUNT), first.ask(SYNCFS)], ["[(2,)]", "0"]);
    session.close().await;
    sk_testkit::wait_until("there is room", || {
        first.ask("Path('probe').write_bytes(bytes(1 << 20))") == "1048576"
    });
    first.run("db.execute('insert into t values (3)')");
    second.run("db = connect('db')");
    assert_eq!(second.ask(COUNT), "None");
    rack.kill("compute-0");
    sk_testkit::wait_until("the second has its turn", || second.ask(COUNT) != "None");
    assert_eq!(second.ask(ROWS), "[(1,), (2,), (3,)]");
}

/// These are the calls and the first word of an LMDB's lock file. Dropping its pages shows what the file client has.
#[test]
fn an_index_beyond_a_quota_is_whole_on_its_node_and_erased_elsewhere() {
    let rack = Rack::up("");
    rack.cli("quota set --user 1001 --bytes 100K").succeeded();
    let mut job = Puppet::on(&rack, "compute-0");
    job.run("f = open('index', O_CREAT | O_RDWR); fchown(f, 1001, 0); lockf(f, LOCK_EX, 1)");
    job.run("ftruncate(f, 5000000); m = mmap.mmap(f, 0); lockf(f, LOCK_SH, 1)");
    job.run("m[:4] = bytes.fromhex('dec0efbe'); fsync(f)");
    job.run("m[4:] = b'x' * 4999996; fsync(f); pwrite(f, b'y', 5000000); m[4] = 0; fsync(f)");
    job.run("m.madvise(mmap.MADV_DONTNEED); posix_fadvise(f, 0, 0, POSIX_FADV_DONTNEED)");
    let seen = job.ask("m[:5].hex(), m[:].count(b'x'), pread(f, 9, 4999999)");
    assert_eq!(seen, "('dec0efbe00', 4999995, b'xy')");
    assert_eq!(std::fs::read(rack.files().join("index")).unwrap()[..4096], [0; 4096]);
    assert_eq!(job.ask("ftruncate(f, 2); ftruncate(f, 4); pread(f, 9, 0).hex()"), "'dec00000'");
    job.0.finish().succeeded();
}

/// LMDB's first user fills its lock file in before it shares byte 0, and the kernel may write that back at any time.
#[test]
fn an_index_that_is_written_back_while_its_first_user_sets_it_up_at_a_quota_is_kept() {
    let rack = Rack::up("");
    rack.shell("", "cd /rack; yes | head -c 4096 > full; truncate -s 8192 index; chown 1001 full index");
    rack.cli("quota set --user 1001 --bytes 1K").succeeded();
    for place in ["files", "compute-0"] {
        let mut user = super::mapped_turns::mapper(&rack, place);
        user.run("f = open('index', O_RDWR); lockf(f, LOCK_EX, 1); m = mmap.mmap(f, 0)");
        user.run("m[:5] = bytes.fromhex('dec0efbe01')");
        assert_eq!(user.ask(SYNCFS), "0", "{place}");
        user.run("lockf(f, LOCK_SH, 1); m[5] = 2; fsync(f)");
        user.run("m.madvise(mmap.MADV_DONTNEED); posix_fadvise(f, 0, 0, POSIX_FADV_DONTNEED)");
        assert_eq!(user.ask("m[:6].hex()"), "'dec0efbe0102'", "{place}");
        user.0.finish().succeeded();
    }
}

/// SQLite's first user, with its log and its index in a new folder.
fn founder_in(rack: &Rack, folder: &str) -> Puppet {
    let mut user = user_in(rack.files());
    user.run(&format!(
        "mkdir('{folder}'); chdir('{folder}'); log, f = (open(it, O_CREAT | O_RDWR) for it in 'li')"
    ));
    user.run("lockf(f, LOCK_EX, 1); ftruncate(f, 8192); m = mmap.mmap(f, 0); lockf(f, LOCK_SH, 1)");
    user.run("m[:4] = struct.pack('I', 3007000); fsync(f)");
    user
}

const BEGIN_AND_LOG: &str = "lockf(f, LOCK_EX, 1, 120); write(log, bytes(900000))";

#[track_caller]
fn assert_an_unsynced_commit_shuts(rack: &Rack, folder: &str, writer: &mut Puppet) {
    writer.ask("m[16] = 1; lockf(f, LOCK_UN, 1, 120)");
    let uses = [writer.ask("lockf(f, LOCK_SH, 1, 123)"), writer.ask("open('i', O_RDWR)")];
    assert_eq!(uses, ["ENOSPC"; 2], "{folder}");
    assert_eq!(rack.shell("", &format!("head -c 4 /rack/{folder}/i")), "\0\0\0\0");
}

/// These are the calls of SQLite's writer, which syncs its log only with `synchronous = FULL`. The rack fills up unnoticed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nobody_uses_an_index_that_tells_of_lost_writes_to_its_log() {
    let rack = Rack::up("--node-disk 140M");
    let mut users = ["full", "normal"].map(|folder| founder_in(&rack, folder));
    let _ballast = fill(&rack).await;
    users.iter_mut().for_each(|user| user.run(BEGIN_AND_LOG));
    let [full, normal] = &mut users;
    assert_eq!(full.ask("fsync(log)"), "ENOSPC");
    full.run("lockf(f, LOCK_UN, 1, 120); lockf(f, LOCK_EX, 1, 120)");
    assert_an_unsynced_commit_shuts(&rack, "normal", normal);
}

/// SQLite's checkpointer syncs the log while a writer has the lock.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_the_writers_own_sync_clears_an_index_of_lost_writes_to_its_log() {
    let rack = Rack::up("--node-disk 140M");
    let folders = ["full", "read", "written", "closed"];
    let mut writers = folders.map(|folder| founder_in(&rack, folder));
    let mut other = user_in(rack.files());
    other.run("logs = [open(f'{it}/l', O_RDONLY if it == 'read' else O_RDWR) for it in ('full', 'read', 'written', 'closed')]");
    let _ballast = fill(&rack).await;
    writers.iter_mut().for_each(|writer| writer.run(BEGIN_AND_LOG));
    let [full, read, written, closed] = &mut writers;
    closed.ask("close(log)");
    assert_eq!([0, 1, 2, 3].map(|log| other.ask(&format!("fsync(logs[{log}])"))), ["ENOSPC"; 4]);
    assert_eq!(full.ask("fsync(log)"), "ENOSPC");
    full.run("lockf(f, LOCK_UN, 1, 120); lockf(f, LOCK_EX, 1, 120)");
    for (folder, writer) in folders[1..].iter().zip([read, written, closed]) {
        assert_an_unsynced_commit_shuts(&rack, folder, writer);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_short_count_clears_no_index_of_lost_writes_to_its_log() {
    let rack = Rack::up("--node-disk 140M");
    let mut writer = founder_in(&rack, "short");
    let _ballast = fill(&rack).await;
    writer.run("lockf(f, LOCK_EX, 1, 120)");
    assert_eq!(writer.ask(&format!("0 < writev(log, {LONG}) < 1000 * 2**20")), "True");
    assert_an_unsynced_commit_shuts(&rack, "short", &mut writer);
}

#[test]
fn a_lock_files_unlock_publishes_the_stores_to_a_file_that_passes_for_an_index() {
    let (_rack, mut job, mut reader) = Puppet::pair();
    job.run(
        "f, lock = (open(name, O_CREAT | O_RDWR) for name in ('file', 'lock')); write(f, b'0'); fsync(f)",
    );
    job.run("lockf(f, LOCK_SH, 1); lockf(f, LOCK_UN, 1); m = mmap.mmap(f, 0)");
    // Anybody's `sync` can publish one of them.
    for digit in 1..=9 {
        job.run(&format!("flock(lock, LOCK_EX); m[:] = b'{digit}'; flock(lock, LOCK_UN)"));
        assert_eq!(reader.ask("int(Path('file').read_text())"), digit.to_string());
    }
}
