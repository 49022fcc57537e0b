//! On a login machine, a read with `O_DIRECT` writes to a mapping's pages behind the page tables.

use sk_protocol::size::ByteSize;
use sk_testkit::Rack;

use super::{Puppet, SecondMount};

/// The mapping `m` is of the first two pages of the file `f`, which is called `a`. The puppet reads into it, by a descriptor
/// with these flags, while another of its threads does something else, at least `rounds` times.
fn are_reads_kept(rack: &Rack, flags: &str, meanwhile: &str, rounds: u32) -> bool {
    are_reads_of_length_kept(rack, 8192, flags, meanwhile, rounds)
}

fn are_reads_of_length_kept(rack: &Rack, length: usize, flags: &str, meanwhile: &str, rounds: u32) -> bool {
    outcome_of_reads(&mut Puppet::on_login_machine(), rack, (length, flags, "m[:]"), meanwhile, rounds)
        == "True"
}

/// Gives "True" if `look` has found every read's bytes, "False" if it has not, or an error's name.
fn outcome_of_reads(
    user: &mut Puppet,
    rack: &Rack,
    (length, flags, look): (usize, &str, &str),
    meanwhile: &str,
    rounds: u32,
) -> String {
    user.run(&format!("chdir({:?}); f, g = (open(name, O_CREAT | O_RDWR) for name in 'ab')", rack.files()));
    user.run("write(g, b''.join(bytes([n]) * 8192 for n in range(200))); fsync(g); ftruncate(f, 1 << 20)");
    user.run(&format!("m, g = mmap.mmap(f, {length}), open('b', {flags}); import ctypes as c, threading"));
    user.run(&format!(
        "rounds = []; work = lambda: [rounds.append(({meanwhile}) and 0) for _ in iter(int, 1)]"
    ));
    user.run("threading.Thread(daemon=True, target=work).start()");
    user.run("from itertools import count, takewhile");
    // An answer's timeout is for a hang, and a crowded host makes only ten rounds a second.
    let part = rounds.min(100);
    let mut outcomes = (0..rounds.div_ceil(part)).map(|_| {
        user.run(&format!("goal = len(rounds) + {part}"));
        user.run("turns = takewhile(lambda n: n < 1000 or len(rounds) < goal, count())");
        user.ask(&format!(
            "all(preadv(g, [m], 8192 * (n % 200)) and {look} == bytes([n % 200]) * len(m) for n in turns)"
        ))
    });
    outcomes.find(|outcome| outcome != "True").unwrap_or("True".into())
}

const DIRECT: &str = "O_RDONLY | O_DIRECT";
const LOCK_AND_UNLOCK: &str = "flock(f, LOCK_EX), flock(f, LOCK_UN)";

#[test]
fn a_read_into_a_mapping_on_a_login_machine_is_kept_while_its_pages_are_dropped() {
    assert!(are_reads_kept(&Rack::up(""), "O_RDWR", LOCK_AND_UNLOCK, 100));
}

#[test]
fn a_direct_read_into_a_mapping_on_a_login_machine_is_kept_while_its_stores_are_collected() {
    let rack = Rack::up("");
    let collectors = [
        LOCK_AND_UNLOCK,
        "c.CDLL(None).syncfs(f)",
        "lseek(f, 0, SEEK_HOLE)",
        "utime(f)",
        "rename('a', 'c'), rename('c', 'a')",
    ];
    for meanwhile in collectors {
        assert!(are_reads_kept(&rack, DIRECT, meanwhile, 100), "{meanwhile}");
    }
}

#[test]
fn a_direct_read_into_a_mapping_on_a_login_machine_is_kept_under_a_write_lease() {
    let rack = Rack::up("");
    let (signal, command, kind) = (libc::SIGIO, libc::F_SETLEASE, libc::F_WRLCK);
    let lease = format!("c.CDLL(None).signal({signal}, 1), c.CDLL(None).fcntl(f, {command}, {kind})");
    for meanwhile in [LOCK_AND_UNLOCK, "c.CDLL(None).syncfs(f)", "ftruncate(f, fstat(f).st_size - 1)"] {
        assert!(are_reads_kept(&rack, DIRECT, &format!("{lease}, {meanwhile}"), 50), "{meanwhile}");
    }
}

/// An `open` can learn of the mount's own commit before that has been answered.
#[test]
fn a_direct_read_into_a_mapping_on_a_login_machine_is_kept_while_the_file_is_saved_and_opened() {
    let (rack, mut onlooker) = (Rack::up(""), Puppet::on_login_machine());
    onlooker.run(&format!("chdir({:?}); Path('a').touch()", rack.files()));
    onlooker.begin("any(close(open('a', O_RDONLY)) for _ in iter(lambda: Path('done').exists(), True))");
    let are_kept = are_reads_kept(&rack, DIRECT, "c.CDLL(None).syncfs(f)", 1000);
    std::fs::write(rack.files().join("done"), "").unwrap();
    assert_eq!((are_kept, onlooker.outcome().as_str()), (true, "False"));
}

#[test]
fn a_direct_read_into_a_mapping_on_a_login_machine_is_kept_while_the_file_is_extended_there() {
    let rack = Rack::up("");
    let extenders = [
        "ftruncate(f, fstat(f).st_size + 4096)",
        "truncate('a', fstat(f).st_size + 4096)",
        "posix_fallocate(f, fstat(f).st_size, 4096)",
        "pwrite(f, bytes(4096), fstat(f).st_size)",
    ];
    for meanwhile in extenders {
        assert!(are_reads_kept(&rack, DIRECT, meanwhile, 1000), "{meanwhile}");
    }
}

#[test]
fn a_direct_read_into_a_mapping_on_a_login_machine_is_kept_while_the_file_shrinks_and_grows_by_any_length() {
    let rack = Rack::up("");
    let resizers = [
        "ftruncate(f, fstat(f).st_size - 1)",
        "ftruncate(f, fstat(f).st_size + 1)",
        "truncate('a', 8192), truncate('a', 100000)",
        "pwrite(f, b'x', 50000), ftruncate(f, 9000), pread(f, 100, 8950)",
        "ftruncate(f, 1 << 20), (end := mmap.mmap(f, 0)).__setitem__(-1, 1), ftruncate(f, (1 << 20) - 1)",
    ];
    for meanwhile in resizers {
        assert!(are_reads_kept(&rack, DIRECT, meanwhile, 100), "{meanwhile}");
    }
}

/// After the first truncation, a read of the part that it has cut off waits for the kernel's size to fall.
#[test]
fn a_direct_read_into_a_mapping_on_a_login_machine_is_kept_while_a_part_that_is_being_read_is_cut_off() {
    let reader =
        "threading.Thread(daemon=True, target=lambda: any(pread(f, 1, 900000) and 0 for _ in iter(int, 1)))";
    let cuts = "[ftruncate(f, pages << 12) for pages in (256, 200, 150, 100, 50)]";
    assert!(are_reads_kept(&Rack::up(""), DIRECT, &format!("rounds or {reader}.start(), {cuts}"), 30));
}

#[test]
fn a_direct_read_into_a_mapping_on_a_login_machine_is_kept_while_a_new_descriptor_writes_to_the_same_page() {
    // The reads take whole sectors, so the writer checks the page's last.
    let write = "(h := open('a', O_WRONLY)), pwrite(h, word := urandom(8), 8184), close(h), \
                 pread(f, 512, 7680) == bytes(504) + word or _exit(1)";
    assert!(are_reads_of_length_kept(&Rack::up(""), 7680, DIRECT, write, 300));
}

/// Another machine does this to the file, which it calls `h`.
fn elsewhere(other: &SecondMount, change: &str) -> String {
    format!("(h := open({:?}, O_WRONLY)), {change}, close(h)", other.folder.join("a"))
}

#[test]
fn a_direct_read_into_a_mapping_on_a_login_machine_is_kept_while_another_machine_changes_other_pages() {
    let rack = Rack::up("");
    let other = SecondMount::of(&rack);
    for change in [
        "pwrite(h, urandom(9), 8192)",
        "pwrite(h, b'x', fstat(h).st_size)",
        "ftruncate(h, 9000 + len(rounds) % 2 * 9000)",
    ] {
        assert!(are_reads_kept(&rack, DIRECT, &elsewhere(&other, change), 30), "{change}");
    }
}

#[test]
fn a_mapped_file_that_is_cut_on_a_login_machine_shows_nothing_beyond_its_end_at_once() {
    let (rack, mut user) = (Rack::up(""), Puppet::on_login_machine());
    user.run(&format!("chdir({:?}); f = open('file', O_CREAT | O_RDWR); r, w = pipe()", rack.files()));
    let uses = [
        ("len(pread(f, 20000, 0))", "5000"),
        ("pread(f, 1, 9000)", "b''"),
        ("lseek(f, 0, SEEK_END)", "5000"),
        ("fstat(f).st_size", "5000"),
        ("write(w, memoryview(m)[9000:9001])", "EFAULT"),
        ("ftruncate(f, 16384); m[:].count(1)", "5000"),
        ("pwrite(f, b'x', 16383); m[:].count(1)", "5000"),
    ];
    for (usage, outcome) in [uses; 10].concat() {
        user.run("ftruncate(f, 16384); m = mmap.mmap(f, 0); m[:] = b'\\1' * 16384");
        assert_eq!(user.ask(&format!("ftruncate(f, 5000); {usage}")), outcome, "{usage}");
    }
}

#[test]
fn a_mapped_file_that_is_extended_on_a_login_machine_keeps_its_stores_and_gains_only_zeros() {
    let rack = Rack::up("");
    let (mut user, mut job) = (Puppet::on_login_machine(), Puppet::on(&rack, "compute-0"));
    user.run(&format!(
        "chdir({:?}); f = open('file', O_CREAT | O_RDWR); write(f, b'-' * 4096)",
        rack.files()
    ));
    user.run("expected = bytearray(b'-' * 4096); m = mmap.mmap(f, 0)");
    for size in [8192, 8193, 12288, 20000, 4096, 16384, 1 << 20] {
        user.run(&format!("m[-1] = expected[-1] = 1; m.resize({size})"));
        user.run(&format!("expected = expected[:{size}].ljust({size}, b'\\0')"));
        assert_eq!(user.ask("m[:] == expected"), "True", "{size}");
    }
    user.run("m.flush()");
    let sum = |of: &str| format!("__import__('zlib').crc32({of})");
    assert_eq!(job.ask(&sum("Path('file').read_bytes()")), user.ask(&sum("expected")));
}

/// If the kernel learnt the size from our answer, it would zero the new part some time later, with any bytes that another node
/// has put there by then. It would drop all pages too, which is what a test can see every time.
#[test]
fn a_job_that_extends_a_mapped_file_keeps_its_pages_and_none_of_its_stores_beyond_the_end() {
    let rack = Rack::up("");
    let mut job = Puppet::on(&rack, "compute-0");
    job.run("import ctypes as c; libc = c.CDLL(None); libc.mmap.restype = c.c_void_p; cached = c.c_byte()");
    job.run("f = open('file', O_CREAT | O_RDWR); write(f, b'-' * 5000)");
    job.run("m = libc.mmap(None, 1 << 20, 3, 1, f, c.c_long(0)); kept = 0");
    for size in (5000..15000).step_by(500) {
        job.run(&format!("c.memset(m, 45, 1); c.memset(m + {size} - 1, 45, 2); ftruncate(f, {size} + 500)"));
        job.run("libc.mincore(c.c_void_p(m), 1, c.byref(cached)); kept += cached.value");
        assert_eq!(job.ask(&format!("pread(f, 2, {size} - 1)")), r"b'-\x00'");
    }
    // Now and then the node takes its own truncation for another's change, and drops the pages itself.
    assert_ne!(job.ask("kept"), "0");
    job.run("fsync(f)");
    let saved = std::fs::read(rack.files().join("file")).unwrap();
    assert_eq!((saved.len(), saved.iter().filter(|&&byte| byte != 0).count()), (15000, 5019));
}

fn rack_with_the_smallest_cache() -> Rack {
    let rack = Rack::up("");
    rack.reconfigure(|config| config.file_cache = ByteSize(48 << 20));
    rack
}

#[test]
fn a_direct_read_into_a_mapping_on_a_login_machine_is_kept_while_the_cache_overflows() {
    let rack = rack_with_the_smallest_cache();
    std::fs::File::create(rack.files().join("holes")).unwrap().set_len(32 << 20).unwrap();
    assert!(are_reads_kept(&rack, DIRECT, "Path('holes').read_bytes()", 30));
}

#[test]
fn a_login_machine_keeps_the_twins_of_mapped_pages_for_as_long_as_the_kernel_has_those() {
    let rack = rack_with_the_smallest_cache();
    let (mut user, mut job) = (Puppet::on_login_machine(), Puppet::on(&rack, "compute-0"));
    user.run(&format!(
        "chdir({:?}); f = open('file', O_CREAT | O_RDWR); ftruncate(f, 400 << 20)",
        rack.files()
    ));
    user.run("m = mmap.mmap(f, 0); sum(m[::4096])");
    // Without its page's twin, a store would be saved with all the bytes beside it.
    job.run("f = open('file', O_WRONLY)");
    user.run("m[0] = 1");
    job.run("pwrite(f, b'\\2', 1); fsync(f)");
    assert_eq!(user.ask("m.flush(); list(m[:2])"), "[1, 2]");

    user.run("sum(m[::4096]); m.close()");
    let is_small = || sk_testkit::procfs::private_bytes(rack.pid("mount")) < 100 << 20;
    sk_testkit::wait_until("the mount has given the twins' memory back", is_small);
}

#[test]
fn a_direct_read_into_a_mapping_on_a_login_machine_is_kept_while_an_older_descriptor_writes_to_the_same_page()
{
    let (rack, mut user) = (Rack::up(""), Puppet::on_login_machine());
    user.run(&format!("older = open({:?}, O_CREAT | O_WRONLY)", rack.files().join("a")));
    let write = "pwrite(older, urandom(8), 8184)";
    assert_eq!(outcome_of_reads(&mut user, &rack, (7680, DIRECT, "m[:]"), write, 500), "True");
}

/// The puppet looks at each page by `pread`, which gives `EIO` where a load would kill it.
#[test]
fn a_direct_read_into_a_mapping_on_a_login_machine_is_kept_or_gives_an_error_when_its_page_must_go() {
    let rack = Rack::up("");
    let other = SecondMount::of(&rack);
    let appender = "(h := open('a', O_WRONLY | O_APPEND))";
    for meanwhile in [
        elsewhere(&other, "pwrite(h, urandom(8), 8184)"),
        "ftruncate(f, 8100 - len(rounds) % 2 * 100)".into(),
        format!("{appender}, ftruncate(f, 9000), write(h, bytes(9000)), close(h)"),
        "c.CDLL(None).fallocate(f, 3, c.c_long(8000), c.c_long(9))".into(),
    ] {
        let (mut user, reads) =
            (Puppet::on_login_machine(), (7680, DIRECT, "pread(f, 4096, 0) + pread(f, 3584, 4096)"));
        let outcome = outcome_of_reads(&mut user, &rack, reads, &meanwhile, 100);
        assert!(["True", "EIO", "EFAULT"].contains(&outcome.as_str()), "{outcome} beside {meanwhile}");
        drop(user);
        std::fs::remove_file(rack.files().join("a")).unwrap();
    }
}

fn mapper_with_direct_descriptor(rack: &Rack) -> (Puppet, Puppet) {
    let (mut user, mut job) = (Puppet::on_login_machine(), Puppet::on(rack, "compute-0"));
    job.run("f = open('file', O_CREAT | O_WRONLY); write(f, bytes(8192)); fsync(f)");
    user.run(&format!("chdir({:?}); f, g = open('file', O_RDWR), open('file', {DIRECT})", rack.files()));
    user.run("m = mmap.mmap(f, 0)");
    (user, job)
}

#[test]
fn a_mapper_that_is_making_no_direct_read_gets_no_error_for_having_such_a_descriptor() {
    let rack = Rack::up("");
    let (mut user, mut job) = mapper_with_direct_descriptor(&rack);
    for number in 1..=20 {
        user.run(&format!("m[0] = {number}"));
        job.run(&format!("pwrite(f, bytes([{number}]), 1); fsync(f)"));
        assert_eq!(user.ask("m.flush(); list(m[:2])"), format!("[{number}, {number}]"));
    }
}

/// `vmsplice` holds on to a page as a direct read does, but for as long as a test likes.
#[test]
fn a_mapping_whose_page_was_dropped_though_a_direct_read_may_have_held_it_gives_errors_until_it_is_opened_again()
 {
    let rack = Rack::up("");
    let (mut user, mut job) = mapper_with_direct_descriptor(&rack);
    user.run("import ctypes as c; r, w = pipe(); page = (c.c_long * 2)(c.addressof(c.c_char.from_buffer(m)), 4096)");
    user.run("assert c.CDLL(None).vmsplice(w, page, 1, 0) == 4096");
    job.run("pwrite(f, b'x', 0); fsync(f)");
    for (call, error) in
        [("write(w, memoryview(m)[:1])", "EFAULT"), ("pread(f, 1, 0)", "EIO"), ("m.flush()", "EIO")]
    {
        assert_eq!(user.ask(call), error, "{call}");
    }
    assert_eq!(user.ask("mmap.mmap(open('file', O_RDWR), 0)[:1]"), "b'x'");
}

mod known_issues {
    use super::*;

    #[test]
    fn an_idle_direct_descriptor_costs_no_mapping_that_two_processes_share() {
        let rack = Rack::up("");
        let (mut user, mut job) = mapper_with_direct_descriptor(&rack);
        user.run("(r, w), (ended, alive) = pipe(), pipe(); m[0]");
        user.run("fork() or (close(alive), write(w, m[:1]), read(ended, 1), _exit(0)); read(r, 1)");
        job.run("pwrite(f, b'x', 0); fsync(f)");
        let outcome = user.ask("pread(f, 1, 0)");
        sk_testkit::must_fail_with("EIO", || assert_eq!(outcome, "b'x'"));
    }

    /// The orphan holds the page until the puppet ends.
    #[test]
    fn a_page_that_an_orphans_direct_read_may_hold_is_not_dropped_in_silence() {
        let rack = Rack::up("");
        let (mut user, mut job) = mapper_with_direct_descriptor(&rack);
        user.run("import ctypes as c; (r, w), (ended, alive) = pipe(), pipe()");
        user.run("page = (c.c_long * 2)(c.addressof(c.c_char.from_buffer(m)), 4096)");
        user.run("fork() or (fork() or (close(alive), c.CDLL(None).vmsplice(w, page, 1, 0), read(ended, 1)), _exit(0))");
        user.run("wait(); close(g); read(r, 1)");
        job.run("pwrite(f, b'x', 0); fsync(f)");
        let outcome = user.ask("pread(f, 1, 0)");
        sk_testkit::must_fail_with("b'x'", || assert_eq!(outcome, "EIO"));
    }
}
