//! Files that are mapped for writing on one node while another changes them.

use sk_testkit::Rack;

use super::Puppet;
use crate::semantics;

pub const LIBC: &str = "import ctypes as c; libc = c.CDLL(None); libc.mmap.restype = c.c_void_p";

#[test]
fn a_store_counts_although_it_puts_back_what_another_node_has_replaced() {
    let (rack, mut first, mut second) = Puppet::pair();
    let path = rack.files().join("state");
    std::fs::write(&path, "none").unwrap();
    for puppet in [&mut first, &mut second] {
        puppet.run("f = open('state', O_RDWR); m = mmap.mmap(f, 0)");
    }
    for word in ["1000", "1000", "1001", "1001"] {
        for (puppet, word) in [(&mut first, word), (&mut second, "2222")] {
            puppet.run(&format!("m[:] = b'{word}'; m.flush(); m[0]"));
            assert_eq!(std::fs::read_to_string(&path).unwrap(), word);
        }
    }
    for _ in 0..3 {
        std::fs::write(&path, "3333").unwrap();
        second.run("m[:] = b'2222'; m.flush(); m[0]");
        assert_eq!(std::fs::read_to_string(&path).unwrap(), "2222");
    }
}

#[test]
fn a_mapper_that_dies_holds_a_writer_up_only_until_it_is_fenced() {
    let (rack, mut mapper, mut writer) = Puppet::pair();
    mapper.run("f = open('state', O_CREAT | O_RDWR); ftruncate(f, 4); fsync(f); m = mmap.mmap(f, 0)");
    rack.kill("compute-0");
    assert_eq!(writer.ask("Path('state').write_text('next')"), "4");
}

#[test]
fn sqlite_in_wal_mode_is_refused_on_a_second_node_until_the_first_has_closed_it() {
    let (_rack, mut first, mut second) = Puppet::pair();
    let insert = "import sqlite3; db = sqlite3.connect('db', isolation_level=None); db.execute('insert into t values (1)')";
    first.run("import sqlite3; db = sqlite3.connect('db'); db.executescript('pragma journal_mode = wal; create table t(n)')");
    first.run(&format!("assert subprocess.call([sys.executable, '-c', {insert:?}]) == 0"));
    let attempt =
        format!("subprocess.run([sys.executable, '-c', {insert:?}], capture_output=True).stderr[-15:]");
    assert_eq!(second.ask(&attempt), r"b'disk I/O error\n'");
    first.run("db.close()");
    second.run(insert);
    assert_eq!(second.ask("db.execute('select count(*) from t').fetchone()"), "(2,)");
}

#[test]
fn two_nodes_that_count_in_one_mapped_word_get_an_error_and_no_wrong_sum() {
    let (_rack, mut first, mut second) = Puppet::pair();
    for puppet in [&mut first, &mut second] {
        puppet.run("f = open('counter', O_CREAT | O_RDWR); ftruncate(f, 1); m = mmap.mmap(f, 0)");
    }
    // The kernel may happen to write the first store back early, and the sum is then right.
    first.run("m[0] += 1");
    second.run("m[0] += 1");
    let outcomes = [first.ask("m.flush()"), second.ask("m.flush()")];
    assert!(outcomes.contains(&"EBUSY".into()) || first.ask("m[0]") == "2", "{outcomes:?}");
}

#[test]
fn a_mapping_on_a_login_machine_or_one_that_is_made_writable_later_is_kept_current_too() {
    let (rack, mut job, mut writer) = Puppet::pair();
    let mut user = Puppet::on_login_machine();
    user.run(&format!("chdir({:?})", rack.files()));
    for (name, mapper) in [("job", &mut job), ("user", &mut user)] {
        writer.run(&format!("Path('{name}').write_text('A')"));
        mapper.run(&format!(
            "{LIBC}; f = open('{name}', O_RDWR); m = c.c_void_p(libc.mmap(None, 1, 1, 1, f, c.c_long(0)))"
        ));
        mapper.run("c.string_at(m, 1); libc.mprotect(m, 1, 3)");
        writer.run(&format!("f = open('{name}', O_WRONLY); write(f, b'B'); close(f)"));
        mapper.run("c.memset(m, 65, 1); libc.msync(m, 1, 4)");
        assert_eq!(writer.ask(&format!("Path('{name}').read_text()")), "'A'", "{name}");
    }
}

#[test]
fn two_nodes_that_grow_a_mapped_file_zero_none_of_each_others_bytes() {
    const RECORDS: usize = 160;
    let (rack, mut first, mut second) = Puppet::pair();
    for (index, puppet) in [&mut first, &mut second].into_iter().enumerate() {
        puppet.run(&format!(
            "{LIBC}; f = open('file', O_RDWR | O_CREAT); pwrite(f, b'x' * 50, {index} * 50); fsync(f)"
        ));
        puppet.run("m = libc.mmap(None, 1 << 20, 3, 1, f, c.c_long(0)); import threading");
        puppet.run(&format!("newest = [{index} * 50]"));
        // It keeps the node's last page dirty, by storing to the record that it has just written.
        puppet.run("storer = threading.Thread(target=lambda: all(c.memset(m + at, 120, 50) for at in iter(lambda: newest[0], None)))");
        puppet.run("add = lambda at: (pwrite(f, b'x' * 50, at), newest.__setitem__(0, at), fsync(f))");
        puppet.begin(&format!("storer.start(); [add(50 * n) for n in range(2 + {index}, {RECORDS}, 2)]; newest[0] = None; storer.join(); fsync(f)"));
    }
    assert_eq!([first.outcome(), second.outcome()], ["None", "None"]);
    assert!(std::fs::read(rack.files().join("file")).unwrap() == [b'x'; 50 * RECORDS]);
}

/// An `fsync` that waits for a silent mapper keeps the inode's lock, so the append reaches the mapping before its size does.
#[test]
fn extending_a_mapped_file_zeroes_no_append_whose_size_the_kernel_has_yet_to_learn() {
    let (rack, mut mapper, mut appender) = Puppet::pair();
    let silent = super::SecondMount::of(&rack);
    mapper.run(&format!("{LIBC}; import threading, time; from itertools import takewhile"));
    mapper.run("start = lambda call: ((thread := threading.Thread(target=call)).start(), thread.join(0.3), thread)[2]");
    for (name, call) in
        [("a", "pwrite(f, b'a', 299)"), ("b", "ftruncate(f, 300)"), ("c", "posix_fallocate(f, 0, 300)")]
    {
        std::fs::write(rack.files().join(name), [b'a'; 100]).unwrap();
        let _open = std::fs::File::options().read(true).write(true).open(silent.folder.join(name)).unwrap();
        mapper.run(&format!("f = open('{name}', O_RDWR); m = libc.mmap(None, 4096, 3, 1, f, c.c_long(0))"));
        silent.signal(sk_testkit::procfs::Signal::STOP);
        mapper
            .run(&format!("pwrite(f, b'a', 0); threads = [start(lambda: fsync(f)), start(lambda: {call})]"));
        appender.begin(&format!("f = open('{name}', O_WRONLY); pwrite(f, b'b' * 100, 100); close(f)"));
        mapper.run("[time.sleep(0.01) for _ in takewhile(lambda _: c.string_at(m + 150, 1) != b'b', range(200))]; c.memset(m, 97, 1)");
        silent.signal(sk_testkit::procfs::Signal::CONT);
        assert_eq!(appender.outcome(), "None");
        mapper.run("[thread.join() for thread in threads]; fsync(f)");
        assert_eq!(std::fs::read(rack.files().join(name)).unwrap()[100..200], [b'b'; 100], "{call}");
    }
}

/// Runs one of shared memory's promises on this file.
fn holds_for(file: &str, promise: &str) {
    let ((_folder, program), rack) = (semantics::build("writers"), Rack::up(""));
    rack.run("-c 2", &[&rack.install(program), promise, file]).succeeded();
}

#[test]
fn a_store_over_a_write_is_kept_if_it_is_written_back_first() {
    holds_for("/rack/file", "a_store_over_a_write_that_has_yet_to_return_is_kept");
}

#[test]
fn a_store_over_a_write_is_kept_while_the_files_pages_are_dropped() {
    holds_for("/rack/locked", "a_store_over_a_write_that_has_yet_to_return_is_kept");
}

/// Runs `steps` while storage nodes are frozen and all buffers are full. In them, `stall(m, CALL, ...)` starts a write in a
/// thread, and returns once the mapping shows `new`. Gives the first four bytes of the job's `files`, which are `a` and `b`.
fn saved_after_stalled_writes(rack: &Rack, job: &mut Puppet, steps: &str) -> [String; 2] {
    job.run("import threading, time; threads = []; large = open('large', O_CREAT | O_WRONLY)");
    job.run("def start(*call): threads.append(threading.Thread(None, call[0], None, call[1:])); threads[-1].start(); threads[-1].join(0.2)");
    job.run(
        "def stall(m, *call): start(*call); [time.sleep(0.01) for _ in iter(lambda: b'new' in m[:4], True)]",
    );
    let storage = ["storage-0", "storage-1", "storage-2"];
    storage.iter().for_each(|node| rack.freeze(node));
    job.begin(&format!(
        "start(write, large, bytes(16 << 20)); {steps}; [thread.join() for thread in threads]"
    ));
    // On a slow host the nodes wake before the steps are over, which can only make the test easier.
    std::thread::sleep(std::time::Duration::from_secs(1));
    storage.iter().for_each(|node| rack.resume(node));
    assert_eq!(job.outcome(), "[None, None, None]");
    job.run("for f in files: fsync(f)");
    ["a", "b"].map(|name| std::fs::read_to_string(rack.files().join(name)).unwrap()[..4].to_owned())
}

/// A write-back comes after each write, and waits for a buffer too. It is of the write's page, or of another.
#[test]
fn a_store_over_a_write_that_stalls_is_kept_although_it_puts_back_earlier_bytes() {
    let rack = Rack::up("");
    rack.reconfigure(|config| config.file_cache = sk_protocol::size::ByteSize(48 << 20));
    let mut job = Puppet::on(&rack, "compute-0");
    job.run(
        "files = a, b = [open(name, O_CREAT | O_RDWR) for name in 'ab']; from ctypes import CDLL, c_long",
    );
    job.run("for f in files: write(f, b'old'.ljust(8192)); fsync(f)");
    job.run("m, n = (mmap.mmap(f, 0) for f in files); m[:], n[:]");
    job.run("def write_back(f): assert CDLL(None).sync_file_range(f, c_long(0), c_long(0), 2) == 0");
    let steps = "stall(m, pwrite, a, b'new', 0); m[:3] = b'odd'; write_back(a); \
                 stall(n, pwrite, b, b'new', 0); n[4096] = 1; write_back(b); n[:3] = b'old'";
    assert_eq!(saved_after_stalled_writes(&rack, &mut job, steps), ["odd ", "old "]);
}

/// The kernel has dropped each of the job's `files`' pages by itself, on hearing of a new size in `lseek` or in `read`.
fn mapper_of_extended_files(rack: &Rack) -> Puppet {
    let mut job = Puppet::on(rack, "compute-0");
    for (name, call) in [("a", "lseek(f, 0, SEEK_END)"), ("b", "len(pread(f, 8192, 0))")] {
        let file = std::fs::File::create(rack.files().join(name)).unwrap();
        file.set_permissions(std::os::unix::fs::PermissionsExt::from_mode(0o666)).unwrap();
        job.run(&format!("f = open('{name}', O_RDONLY)"));
        file.set_len(4096).unwrap();
        // A lookup tells the node of the new size, but not its kernel.
        job.run(&format!("open('{name}', O_PATH)"));
        job.run(&format!("while {call} == 0: pass"));
    }
    job.run("files = a, b = [open(name, O_RDWR) for name in 'ab']; maps = m, n = [mmap.mmap(f, 0) for f in files]");
    job.run("for f, it in zip(files, maps): pwrite(f, b'x', 4096); fsync(f); posix_fadvise(f, 0, 0, POSIX_FADV_DONTNEED); it.madvise(mmap.MADV_RANDOM)");
    job
}

/// A page that is taken to lack the write is dropped, and its twin lacks the write, so that a store over it can be lost.
#[test]
fn a_page_that_a_write_reads_is_trusted_in_a_file_that_another_machine_has_extended() {
    let rack = Rack::up("");
    let mut job = mapper_of_extended_files(&rack);
    job.run("import ctypes as c; cached = c.c_byte()");
    for pair in ["a, m", "b, n"] {
        let write = format!(
            "f, it = {pair}; it.madvise(mmap.MADV_DONTNEED); posix_fadvise(f, 0, 0, POSIX_FADV_DONTNEED); \
             look = lambda: c.CDLL(None).mincore(c.byref(c.c_char.from_buffer(it)), 1, c.byref(cached)) or cached.value; \
             look(), pwritev(f, [memoryview(it)[9:10], b'new'], 0), look()"
        );
        // Now and then the node takes its own commit for another's change, and drops the pages for that.
        sk_testkit::wait_until("the page stays", || job.ask(&write) == "(0, 4, 1)");
    }
}

/// Each write has its own page read, since its first byte comes from there.
#[test]
fn a_store_over_a_write_that_stalls_is_kept_in_a_file_that_another_machine_has_extended() {
    let rack = Rack::up("");
    rack.reconfigure(|config| config.file_cache = sk_protocol::size::ByteSize(48 << 20));
    let mut job = mapper_of_extended_files(&rack);
    // This fetches the layouts, with which a hole can be read while storage nodes are frozen.
    job.run("for name in 'ab': preadv(open(name, O_RDONLY | O_DIRECT), [mmap.mmap(-1, 4096)], 0)");
    let steps = "stall(m, pwritev, a, [memoryview(m)[9:10], b'new'], 0); m[:4] = bytes(4); \
                 stall(n, pwritev, b, [memoryview(n)[9:10], b'new'], 0); n[:4] = bytes(4)";
    assert_eq!(saved_after_stalled_writes(&rack, &mut job, steps), ["\0\0\0\0"; 2]);
}

/// The write waits for a buffer, while an unlock wants its page dropped.
#[test]
fn a_write_that_stalls_is_not_seen_and_then_unseen() {
    let rack = Rack::up("");
    rack.reconfigure(|config| config.file_cache = sk_protocol::size::ByteSize(48 << 20));
    let mut job = Puppet::on(&rack, "compute-0");
    job.run("f, large = (open(name, O_CREAT | O_RDWR) for name in 'ab'); write(f, b'old'); fsync(f)");
    job.run("m = mmap.mmap(f, 0); flock(f, LOCK_EX); m[0]; import threading");
    job.run("start = lambda wait, *call: ((thread := threading.Thread(None, call[0], None, call[1:])).start(), thread.join(wait))");
    let storage = ["storage-0", "storage-1", "storage-2"];
    storage.iter().for_each(|node| rack.freeze(node));
    job.run("start(0.2, write, large, bytes(16 << 20)); start(0.1, pwrite, f, b'new', 0); seen = [m[:]]");
    job.run("start(0.7, flock, f, LOCK_UN); start(0.1, lambda: seen.append(pread(f, 3, 0)))");
    storage.iter().for_each(|node| rack.resume(node));
    let seen = job.ask("fsync(f); seen");
    assert_ne!(seen, "[b'new', b'old']");
}

/// As above, but it is the evictor that wants the page.
#[test]
fn a_write_that_stalls_is_not_unseen_when_its_page_is_evicted() {
    let rack = Rack::up("");
    rack.reconfigure(|config| config.file_cache = sk_protocol::size::ByteSize(48 << 20));
    let mut job = Puppet(rack.spawn("--cache 16M -D /rack", &super::PUPPET));
    job.run("f, large, sparse = (open(name, O_CREAT | O_RDWR) for name in 'abc'); write(f, b'old')");
    job.run("ftruncate(sparse, 1 << 30); fsync(sparse); pread(sparse, 1, 0)");
    // Its pages must not push out the one that we watch before the write has begun.
    job.run("close(large); large = open('b', O_WRONLY)");
    job.run("m = mmap.mmap(f, 0); m[0]; import threading");
    job.run("start = lambda wait, *call: ((thread := threading.Thread(None, call[0], None, call[1:])).start(), thread.join(wait))");
    // Holes are read with no help from storage nodes, and so is the page once it is a hole.
    job.run("ftruncate(f, 0); ftruncate(f, 3); fsync(f); m[0]");
    let storage = ["storage-0", "storage-1", "storage-2"];
    storage.iter().for_each(|node| rack.freeze(node));
    job.run("start(0.2, write, large, bytes(16 << 20)); start(0.1, pwrite, f, b'new', 0); seen = [m[:]]");
    job.run("start(1, lambda: [readv(sparse, [buffer]) for buffer in [bytearray(1 << 20)] * 100])");
    job.run("start(0.1, lambda: seen.append(preadv(f, [last := bytearray(3)], 0) and bytes(last)))");
    storage.iter().for_each(|node| rack.resume(node));
    assert_ne!(job.ask("fsync(f); seen"), r"[b'new', b'\x00\x00\x00']");
}

#[test]
fn giving_up_a_shared_lock_publishes_stores_too() {
    let (_rack, mut first, mut second) = Puppet::pair();
    first.run("f = open('file', O_CREAT | O_RDWR); ftruncate(f, 1); fsync(f); m = mmap.mmap(f, 0)");
    second.run("f = open('file', O_RDONLY)");
    first.run("flock(f, LOCK_SH); m[0] = 65; flock(f, LOCK_UN)");
    assert_eq!(second.ask("flock(f, LOCK_SH); pread(f, 1, 0)"), "b'A'");
}

/// An `fsync` waits for the other node's mapping, whose pages may be waiting for this node's turn to append to end.
#[test]
fn two_nodes_that_map_append_to_and_sync_one_file_never_wait_for_each_other() {
    let (rack, mut first, mut second) = Puppet::pair();
    std::fs::write(rack.files().join("log"), "x").unwrap();
    for puppet in [&mut first, &mut second] {
        puppet.run("f = open('log', O_RDWR); m = mmap.mmap(f, 1); log = open('log', O_WRONLY | O_APPEND)");
        super::coherence::keep_doing(puppet, "m[0]; fsync(f)");
    }
    for puppet in [&mut first, &mut second] {
        puppet.begin("sum(write(log, b'x' * size) for size in [100, 2200000] * 8), fsync(log)");
    }
    assert_eq!([first.outcome(), second.outcome()], ["(17600800, None)"; 2]);
}

#[test]
fn a_mapping_shows_a_synced_write_although_another_thread_had_appended() {
    let (rack, mut mapper, mut writer) = Puppet::pair();
    std::fs::write(rack.files().join("file"), [0]).unwrap();
    mapper.run("f = open('file', O_RDWR); m = mmap.mmap(f, 1); m[0]");
    writer.run(
        "f, log = open('file', O_WRONLY), open('file', O_WRONLY | O_APPEND); from threading import Thread",
    );
    for value in 1..20 {
        writer.run(&format!("pwrite(f, bytes([{value}]), 0); thread = Thread(None, write, None, (log, b'x')); thread.start(); thread.join(); fsync(f)"));
        assert_eq!(mapper.ask("m[0]"), value.to_string());
    }
}

/// Stores `sys.argv[1]` to a mapping whose descriptor is closed, so that no `close` comes after the store.
const STORE_AFTER_CLOSE: &str = "import ctypes as c, os, sys
libc, file = c.CDLL(None), os.open(sys.argv[2], os.O_RDWR)
libc.mmap.restype = c.c_void_p
page = libc.mmap(None, 4096, 3, 1, file, None)
os.close(file)
c.memset(page, int(sys.argv[1]), 1)";

#[test]
fn a_mapping_shows_what_another_machine_stored_before_its_job_ended_or_it_synced() {
    let rack = Rack::up("--compute 2");
    let links = ["storage-0", "storage-1", "storage-2"].map(|node| {
        let link = sk_testkit::CuttableLink::new(&rack, "compute-0", node);
        rack.wait_until_replicated();
        link
    });
    let (mut mapper, file) = (Puppet::on(&rack, "compute-0"), rack.files().join("file"));
    mapper.run("Path('file').write_bytes(bytes(4096)); m = mmap.mmap(open('file', O_RDWR), 0); m[0]");
    // Left alone, it would hear of the store that much later.
    links.iter().for_each(|link| link.delay(200));
    rack.spawn("-w compute-1", &["python3", "-c", STORE_AFTER_CLOSE, "1", "/rack/file"]).finish().succeeded();
    assert_eq!(mapper.ask("m[0]"), "1");

    let mut store = std::process::Command::new("python3");
    sk_testkit::finish(store.args(["-c", STORE_AFTER_CLOSE, "2"]).arg(file)).succeeded();
    sk_testkit::finish(std::process::Command::new("sync").arg("-f").arg(rack.files())).succeeded();
    assert_eq!(mapper.ask("m[0]"), "2");
}

const FILLED_BYTES: usize = 16 << 20;

/// Fills `data` with `byte` through a mapping whose descriptor is closed, and unmaps it.
fn fill_after_close(byte: u8) -> String {
    format!(
        "import ctypes as c; libc = c.CDLL(None); libc.mmap.restype = c.c_void_p; n = {FILLED_BYTES}; \
        f = open('data', O_CREAT | O_RDWR); ftruncate(f, n); p = libc.mmap(None, n, 3, 1, f, None); close(f); \
        c.memset(p, {byte}, n); libc.munmap(c.c_void_p(p), n)"
    )
}

const LAST_BYTE: &str = "f = open('data', O_RDONLY); (pread(f, 1, fstat(f).st_size - 1)[0], close(f))[0]";

#[test]
fn a_file_that_was_filled_and_unmapped_is_saved_before_its_writers_next_change() {
    let (rack, job, mut reader) = Puppet::pair();
    let (mut user, mut byte) = (Puppet::on_login_machine(), 0);
    user.run(&format!("chdir({:?})", rack.files()));
    for mut writer in [job, user] {
        for change in ["fsync(done)", "close(done)", "mkdir('folder'); rmdir('folder')"] {
            byte += 1;
            writer.run(&format!(
                "done = open('done', O_CREAT | O_WRONLY); {}; {change}",
                fill_after_close(byte)
            ));
            assert_eq!(reader.ask(LAST_BYTE), byte.to_string(), "{change}");
        }
    }
}

#[test]
fn a_file_that_a_job_has_closed_and_filled_is_read_elsewhere_once_its_mapping_has_ended() {
    let (_rack, mut writer, mut reader) = Puppet::pair();
    writer.run(&format!("n, program = {FILLED_BYTES}, {:?}", include_str!("end_mapping.py")));
    let endings =
        ["munmap", "part", "fixed", "shrink", "onto", "exec", "exit", "thread_exit", "signal", "crash"];
    // A process with this much memory is paged.
    let cases = ["0", "200"].into_iter().flat_map(|mebibytes| endings.map(|ending| (ending, mebibytes)));
    for (byte, (ending, mebibytes)) in (1..).zip(cases) {
        let command = format!("[sys.executable, '-c', program, '{ending}', '{mebibytes}', '{byte}', str(n)]");
        writer.run(&format!("child = subprocess.Popen({command}, stdin=-1, stdout=-1)"));
        writer.run("child.stdout.readline() or child.wait()");
        assert_eq!(reader.ask(LAST_BYTE), byte.to_string(), "{ending}, with {mebibytes} MiB");
        writer.run("child.communicate()");
    }
}

#[test]
fn a_file_that_was_closed_filled_and_unmapped_on_a_login_machine_is_soon_read_elsewhere() {
    let rack = Rack::up("");
    let (mut user, mut reader) = (Puppet::on_login_machine(), Puppet::on(&rack, "compute-0"));
    user.run(&format!("chdir({:?}); {}", rack.files(), fill_after_close(1)));
    sk_testkit::wait_until("the stores are saved", || reader.ask(LAST_BYTE) == "1");
}

#[test]
fn holes_and_scattered_stores_in_each_jobs_own_bytes_of_a_page_are_no_race() {
    const WORK: &str = "import ctypes as c, time
end, start = time.monotonic() + 4, index * 1300
while time.monotonic() < end:
    for turn in range(4):
        m[start:start + 1300:2] = bytes([1 + urandom(1)[0] % 255]) * 650
    assert c.CDLL(None).fallocate(f, 3, c.c_long(start), c.c_long(1300)) == 0";
    let (rack, first, second) = Puppet::pair();
    let mut puppets = [first, second, Puppet::on(&rack, "compute-0")];
    puppets[0].run("Path('file').write_bytes(bytes(4096))");
    for (index, puppet) in puppets.iter_mut().enumerate() {
        puppet.run(&format!("index, f = {index}, open('file', O_RDWR); m = mmap.mmap(f, 0)"));
        puppet.begin(&format!("exec({WORK:?}); m.flush()"));
    }
    assert_eq!(puppets.each_mut().map(Puppet::outcome), ["None"; 3]);
}

/// Nobody tells a login machine's mount of the `munmap`.
#[test]
fn a_file_that_was_closed_filled_and_unmapped_on_a_login_machine_is_read_elsewhere_at_once() {
    let rack = Rack::up("");
    let (mut user, mut reader) = (Puppet::on_login_machine(), Puppet::on(&rack, "compute-0"));
    user.run(&format!("chdir({:?})", rack.files()));
    for byte in 1..=200 {
        user.run(&fill_after_close(byte));
        assert_eq!(reader.ask(LAST_BYTE), byte.to_string(), "it was read too soon");
    }
}

mod known_issues {
    use std::time::Instant;

    use super::*;

    #[test]
    fn a_silent_login_machine_holds_up_no_writer_of_its_open_file_for_three_seconds() {
        let rack = Rack::up("");
        rack.reconfigure(|config| config.grace_seconds = 5);
        let (mut user, mut job) = (Puppet::on_login_machine(), Puppet::on(&rack, "compute-0"));
        user.run(&format!("f = open({:?}, O_CREAT | O_RDWR)", rack.files().join("file")));
        job.run("f = open('file', O_WRONLY)");
        rack.freeze("mount");
        let began = Instant::now();
        job.run("write(f, b'x'); fsync(f)");
        let time = began.elapsed();
        rack.resume("mount");
        sk_testkit::must_fail_with("it took", || assert!(time.as_secs() < 3, "it took {time:?}"));
    }

    #[test]
    fn three_machines_that_map_and_truncate_one_file_never_stall_for_three_seconds() {
        let (rack, first, second) = Puppet::pair();
        let mut user = Puppet::on_login_machine();
        user.run(&format!("chdir({:?}); Path('file').write_bytes(bytes(1 << 18))", rack.files()));
        let mut puppets = [first, second, user];
        for (index, puppet) in puppets.iter_mut().enumerate() {
            puppet.run(&format!("index, longest = {index}, 0"));
            puppet.begin(&format!("exec({:?}); longest < 3", include_str!("map_and_truncate.py")));
        }
        let outcomes = puppets.each_mut().map(Puppet::outcome);
        assert!(outcomes.iter().all(|it| it == "True" || it == "False"), "{outcomes:?}");
        sk_testkit::must_fail_with("a machine stalled", || {
            assert_eq!(outcomes, ["True"; 3], "a machine stalled")
        });
    }
}

mod limits {
    use super::*;

    #[test]
    fn a_write_to_a_file_that_was_seen_is_kept_though_a_timer_kills_its_thread() {
        sk_testkit::must_fail_with("(seen = words[0][0]) >= last does not hold", || {
            for _ in 0..30 {
                holds_for("/rack/file", "a_write_that_was_seen_is_kept_though_a_timer_kills_its_thread");
            }
        });
    }
}
