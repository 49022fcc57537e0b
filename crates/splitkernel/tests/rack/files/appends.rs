//! Each `write` that appends lands once and in one piece, and is never seen anywhere else.

use sk_protocol::storage::{APPENDING, Change, InodeId, Lock, LockFamily, LockMode};
use sk_testkit::procfs::Signal;
use sk_testkit::{Rack, wait_until};

use super::coherence::keep_doing;
use super::{Puppet, SecondMount};

/// Two nodes append lines of these lengths at once, each line with one `call`.
fn assert_lines_stay_whole(
    access: &str,
    call: &str,
    lengths: &[usize],
    count: usize,
    neighbour: Option<&str>,
) {
    let (rack, mut first, mut second) = Puppet::pair();
    for (puppet, letter) in [(&mut first, 'a'), (&mut second, 'b')] {
        puppet.run(&format!("f = open('log', O_CREAT | O_APPEND | {access})"));
        puppet.run(&format!("lines = [b'{letter}' * (n - 1) + b'\\n' for n in {lengths:?}] * {count}"));
        neighbour.inspect(|work| keep_doing(puppet, work));
    }
    for puppet in [&mut first, &mut second] {
        puppet.begin(&format!("all({call} == len(line) for line in lines), close(f)"));
    }
    assert_eq!([first.outcome(), second.outcome()], ["(True, None)"; 2]);
    let log = std::fs::read_to_string(rack.files().join("log")).unwrap();
    let is_whole =
        |line: &str| lengths.contains(&(line.len() + 1)) && !line.contains("ab") && !line.contains("ba");
    assert_eq!(log.lines().filter(|line| !is_whole(line)).count(), 0, "torn lines");
    assert_eq!(log.lines().count(), 2 * count * lengths.len());
}

#[test]
fn long_appends_from_two_nodes_stay_whole() {
    assert_lines_stay_whole("O_WRONLY", "write(f, line)", &[10, 1 << 20, 1 << 20], 40, None);
}

#[test]
fn appends_stay_whole_beside_a_neighbour_that_keeps_closing_the_file() {
    let neighbour = Some("close(open('log', O_WRONLY | O_APPEND))");
    assert_lines_stay_whole("O_RDWR", "write(f, line)", &[100, 3000], 2500, neighbour);
}

#[test]
fn appends_of_many_pieces_stay_whole_beside_a_neighbour_that_keeps_reading() {
    let (call, neighbour) =
        ("writev(f, [bytes([byte]) for byte in line])", "pread(r, 9, max(0, fstat(r).st_size - 9))");
    let neighbour = format!("r = open('log', O_RDONLY); {neighbour}; close(r)");
    assert_lines_stay_whole("O_WRONLY", call, &[1000], 500, Some(&neighbour));
}

#[test]
fn an_append_is_never_read_where_another_nodes_came_first() {
    let (_rack, mut first, mut second) = Puppet::pair();
    for (name, length) in [("short", 100), ("long", 10000)] {
        first.run(&format!(
            "f = open('{name}', O_CREAT | O_RDWR | O_APPEND); write(f, b'.' * 10); pread(f, 10, 0)"
        ));
        second.run(&format!("f = open('{name}', O_WRONLY | O_APPEND); write(f, b'b' * {length}); close(f)"));
        let seen = first.ask(&format!("write(f, b'a' * {length}); set(pread(f, {length}, 10))"));
        assert_eq!(seen, "{98}", "{name}");
    }
}

#[test]
fn nodes_that_append_to_two_logs_can_each_rename_or_change_one() {
    const WORK: &str = "import ctypes as c, time
libc = c.CDLL(None); libc.mmap.restype = c.c_void_p
for turn in range(1, 41):
    time.sleep(-time.time() % 0.1)
    for head in heads * (turn % 2):
        page = libc.mmap(None, 4096, 3, 1, head, None)
        c.memset(page + me, turn, 1); libc.munmap(c.c_void_p(page), 4096)
    for log in logs: write(log, b'line')
    chmod(name, 0o644) if turn % 2 else rename(name, name := f'{me}.{turn}')";
    let (_rack, first, second) = Puppet::pair();
    let mut puppets = [first, second];
    puppets[0].run("[Path(name).write_bytes(bytes(4096)) for name in '01']");
    for (me, puppet) in puppets.iter_mut().enumerate() {
        puppet.run(&format!("me, name = {me}, '{me}'"));
        puppet.run("logs, heads = ([open(n, how) for n in '01'] for how in (O_WRONLY | O_APPEND, O_RDWR))");
    }
    puppets.iter_mut().for_each(|puppet| puppet.begin(&format!("exec({WORK:?})")));
    assert_eq!(puppets.each_mut().map(Puppet::outcome), ["None"; 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rename_that_waits_for_one_logs_turn_keeps_nobody_from_appending_to_its_own() {
    let (rack, mut job, mut appender) = Puppet::pair();
    appender.run("own, _ = (open(name, O_CREAT | O_WRONLY | O_APPEND) for name in ('own', 'taken'))");
    let other_node = crate::storage_sessions::visitor(&rack).await;
    let (family, mode) = (LockFamily::Append, LockMode::Exclusive);
    let lock = Lock { family, owner: 0, pid: 0, mode, first: APPENDING, last: APPENDING };
    let inode = other_node.lookup(InodeId::FILES, b"taken").await.unwrap().inode;
    other_node.change(Change::SetLock { inode, lock }).await.unwrap();

    // With no room known yet, a write would wait until it is saved.
    crate::neighbours::wait_until_writes_are_buffered(&rack, "-w compute-0");
    job.run("logs = [open(name, O_WRONLY | O_APPEND) for name in ('own', 'taken')]");
    job.begin("[write(log, b'x') for log in logs]; rename('own', 'moved')");
    sk_testkit::wait_until("its append is saved", || appender.ask("fstat(own).st_size") == "1");
    appender.run("write(own, b'y'); fsync(own)");
    other_node.close().await;
    assert_eq!(job.outcome(), "None");
}

/// The rest of the user's buffer is a mapping whose own mount is stopped.
#[test]
fn a_stat_of_a_log_does_not_wait_for_another_machines_stuck_append() {
    let (rack, mut user) = (Rack::up(""), Puppet::on_login_machine());
    let (source, mut job) = (SecondMount::of(&rack), Puppet::on(&rack, "compute-0"));
    user.run(&format!("chdir({:?}); Path('source').write_bytes(b'u' * (1 << 20))", rack.files()));
    user.run(&format!(
        "m = mmap.mmap(open({:?}, O_RDONLY), 0, prot=mmap.PROT_READ)",
        source.folder.join("source")
    ));
    user.run("f = open('log', O_CREAT | O_WRONLY | O_APPEND)");
    source.signal(Signal::STOP);
    user.begin("writev(f, [b'u' * (3 << 20), m]), close(f)");
    wait_until("a part is committed", || job.ask("stat('log').st_size > 0") == "True");
    job.run("import threading; f = open('log', O_WRONLY | O_APPEND); write(f, b'j')");
    let waits = job
        .ask("look = threading.Thread(None, fstat, None, [f]); look.start(); look.join(20); look.is_alive()");
    source.signal(Signal::CONT);
    assert_eq!(waits, "False");
    assert_eq!(user.outcome(), "(4194304, None)");
    assert_eq!(job.ask("close(f); Path('log').read_bytes() == b'u' * (4 << 20) + b'j'"), "True");
}

#[test]
fn a_flag_that_would_misplace_an_append_is_refused() {
    let rack = Rack::up("");
    let mut job = Puppet::on(&rack, "compute-0");
    job.run("plain, appending = (open('log', O_CREAT | O_WRONLY | flag) for flag in (0, O_APPEND)); RWF_NOAPPEND = 32");
    assert_eq!(job.ask("pwritev(plain, [b'x'], 0, RWF_APPEND)"), "ENOTSUP");
    assert_eq!(job.ask("pwritev(appending, [b'x'], 0, RWF_NOAPPEND)"), "ENOTSUP");
    assert_eq!(job.ask("pwritev(appending, [b'x'], 0, RWF_APPEND)"), "1");
    assert_eq!(job.ask("pwritev(open('/tmp/log', O_CREAT | O_WRONLY), [b'x'], 0, RWF_APPEND)"), "1");

    job.run("import ctypes as c; libc = c.CDLL(None); context = c.c_ulong(); libc.syscall(206, 8, c.byref(context))");
    job.run("data = c.create_string_buffer(1); block = lambda flags: struct.pack('QIIHhIQQ24x', 0, 0, flags, 1, 0, plain, c.addressof(data), 1)");
    let submit = |flags| {
        format!("libc.syscall(209, context, c.c_long(1), c.byref(c.c_char_p(block({flags})))) # io_submit")
    };
    assert_eq!([job.ask(&submit("RWF_APPEND")), job.ask(&submit("0"))], ["-1", "1"]);
}

#[test]
fn on_a_login_machine_a_writes_own_flags_say_whether_it_appends() {
    let (rack, mut user) = (Rack::up(""), Puppet::on_login_machine());
    let mut job = Puppet::on(&rack, "compute-0");
    user.run(&format!(
        "plain, appending = (open({:?}, O_CREAT | O_WRONLY | flag) for flag in (0, O_APPEND))",
        rack.files().join("log")
    ));
    job.run("f = open('log', O_WRONLY | O_APPEND)");
    for _ in 0..3 {
        job.run("write(f, b'j'); fsync(f)");
        user.run("pwritev(plain, [b'u'], 0, RWF_APPEND); fsync(plain)");
    }
    user.run("RWF_NOAPPEND = 32; pwritev(appending, [b'U'], 1, RWF_NOAPPEND); fsync(appending)");
    assert_eq!(job.ask("Path('log').read_text()"), "'jUjuju'");
}

#[test]
fn a_mount_refuses_to_start_with_the_proc_of_another_pid_namespace() {
    let rack = Rack::up("");
    let mut command = std::process::Command::new("unshare");
    command
        .args(["--pid", "--kill-child", "--mount"])
        .arg(sk_testkit::binary())
        .arg("--rack")
        .arg(rack.dir());
    let refusal = sk_testkit::finish(command.arg("mount").arg(rack.dir().join("other"))).refusal().to_owned();
    assert!(refusal.contains("/proc"), "{refusal}");
}

/// Gives a puppet on a login machine, whose file `f` has `abc` and is open for appending. `data` is the address of a `d`.
fn appender_on_login_machine(rack: &Rack) -> Puppet {
    let mut user = Puppet::on_login_machine();
    user.run(&format!(
        "chdir({:?}); Path('log').write_text('abc'); f = open('log', O_WRONLY | O_APPEND)",
        rack.files()
    ));
    user.run("import ctypes as c; libc = c.CDLL(None); byte = c.create_string_buffer(b'd'); data = c.addressof(byte)");
    user.run("RWF_NOAPPEND = 32");
    user
}

#[test]
fn on_a_login_machine_an_asynchronous_write_that_would_be_misplaced_is_refused() {
    let rack = Rack::up("");
    let mut user = appender_on_login_machine(&rack);
    user.run(
        "context, event = c.c_ulong(), (c.c_long * 4)(); _ = libc.syscall(206, 8, c.byref(context)) # io_setup",
    );
    for (flags, result) in [("RWF_NOAPPEND", "-22"), ("0", "1")] {
        user.run(&format!("block = struct.pack('QIIHhIQQ24x', 0, 0, {flags}, 1, 0, f, data, 1)"));
        user.run("_ = libc.syscall(209, context, c.c_long(1), c.byref(c.c_char_p(block))) # io_submit");
        user.run("_ = libc.syscall(208, context, c.c_long(1), c.c_long(1), event, None) # io_getevents");
        assert_eq!(user.ask("event[2]"), result);
    }
    assert_eq!(user.ask("close(f); Path('log').read_text()"), "'abcd'");
}

/// The kernel takes such a write back by truncating the file to the size that it knows.
#[test]
fn a_direct_or_asynchronous_write_that_fails_removes_nothing_that_another_machine_has_appended() {
    let (rack, mut job, mut appender) = Puppet::pair();
    let mut user = appender_on_login_machine(&rack);
    appender.run("f = open('log', O_WRONLY | O_APPEND)");
    let submit = "context, event = c.c_ulong(), (c.c_long * 4)(); _ = libc.syscall(206, 8, c.byref(context)); \
        block = struct.pack('QIIHhIQQ24x', 0, 0, 0, 1, 0, g, 4096, 512); \
        _ = libc.syscall(209, context, c.c_long(1), c.byref(c.c_char_p(block))); \
        _ = libc.syscall(208, context, c.c_long(1), c.c_long(1), event, None); event[2] < 0";
    let mut expected = String::from("abc");
    let mut check = |writer: &mut Puppet, flags: &str, failing_write: &str| {
        writer.run(&format!("import ctypes as c; libc = c.CDLL(None); g = open('log', O_APPEND | {flags})"));
        appender.run("write(f, b'+'); fsync(f)");
        expected.push('+');
        assert_eq!(writer.ask(failing_write), "True", "{flags}");
        writer.run("close(g)");
        assert_eq!(appender.ask("Path('log').read_text()"), format!("'{expected}'"), "{flags}");
    };
    check(&mut user, "O_RDWR | O_DIRECT", "libc.write(g, c.c_long(4096), 512) < 0");
    check(&mut user, "O_WRONLY", submit);
    check(&mut job, "O_WRONLY", submit);
}

/// `submit(file, bytes, offset, flags)` makes one write by io_uring, and gives its result. Operation 18 opens the path `bytes` instead.
pub const RING: &str = "options = (c.c_uint * 30)()
ring = libc.syscall(425, 1, options) # io_uring_setup
queues, entries = mmap.mmap(ring, 4096), mmap.mmap(ring, 64, offset=0x10000000)
words = memoryview(queues).cast('I')
def submit(file, data, offset, flags, operation=23):
    buffer = c.create_string_buffer(data)
    entries[:32] = struct.pack('BBHiQQII', operation, 0, 0, file, offset, c.addressof(buffer), len(data), flags)
    words[options[11] // 4] += 1
    libc.syscall(426, ring, 1, 1, 1, None, None) # io_uring_enter
    head = words[options[20] // 4]
    words[options[20] // 4] += 1
    return struct.unpack_from('i', queues, options[25] + 16 * (head % options[1]) + 8)[0]";

#[test]
fn on_a_login_machine_a_write_by_io_uring_goes_where_its_own_flags_say_or_is_refused() {
    let rack = Rack::up("");
    let (mut user, mut job) = (appender_on_login_machine(&rack), Puppet::on(&rack, "compute-0"));
    user.run(&format!("exec({RING:?}); plain = open('log', O_WRONLY)"));
    job.run("f = open('log', O_WRONLY | O_APPEND)");
    let refused = &(-libc::EINVAL).to_string();
    assert_eq!(&user.ask("submit(f, b'x', 0, RWF_NOAPPEND)"), refused);
    assert_eq!(&user.ask("submit(f, b'x', 9, RWF_NOAPPEND)"), refused);
    assert_eq!(user.ask("submit(plain, b'd', 0, RWF_APPEND), submit(plain, b'e', 4, 0)"), "(1, 1)");
    user.run("fsync(plain)");
    job.run("write(f, b'J'); fsync(f)");
    assert_eq!(&user.ask("submit(plain, b'x', 0, RWF_APPEND)"), refused);
    assert_eq!(user.ask("submit(f, b'f', 0, 0), submit(plain, b'A', 0, 0), fsync(f)"), "(1, 1, None)");
    assert_eq!(job.ask("Path('log').read_text()"), "'AbcdeJf'");
}

#[test]
fn on_a_login_machine_long_writes_and_appends_by_io_uring_land_whole() {
    let rack = Rack::up("");
    let mut user = appender_on_login_machine(&rack);
    user.run(&format!("exec({RING:?}); long, expected = urandom(3 << 20), b'abc'"));
    for access in ["O_WRONLY", "O_RDWR"] {
        for (flag, own_flag) in [("O_APPEND", "0"), ("0", "0"), ("0", "RWF_APPEND")] {
            user.run(&format!("g = open('log', {access} | {flag})"));
            let written = user.ask(&format!("submit(g, long, len(expected), {own_flag}) == len(long)"));
            assert_eq!(written, "True", "{access} | {flag}, {own_flag}");
            user.run("close(g); expected += long");
        }
    }
    assert_eq!(user.ask("Path('log').read_bytes() == expected"), "True");
}
