//! Two nodes that map a file change its size at the same moment.

use sk_testkit::{Rack, wait_until};

use super::Puppet;
use super::mapped_turns::mapper;

/// Each has its number as `me`, and a file of 1 MiB as `f` and `m`.
fn resizers() -> (Rack, [Puppet; 2]) {
    let rack = Rack::up("--compute 2");
    std::fs::write(rack.files().join("file"), vec![0; 1 << 20]).unwrap();
    let mut puppets = [0, 1].map(|index| {
        let mut puppet = mapper(&rack, &format!("compute-{index}"));
        puppet.run(&format!("exec({:?}); me = {index}", include_str!("resizer.py")));
        puppet.run("m, f = mapped('file', 64 << 20), open('file', O_RDWR)");
        puppet
    });
    ask_both(&mut puppets, [&format!("link = connect({:?}, me)", rack.dir()); 2]);
    (rack, puppets)
}

fn ask_both(puppets: &mut [Puppet; 2], lines: [impl AsRef<str>; 2]) -> [String; 2] {
    puppets.iter_mut().zip(lines).for_each(|(puppet, line)| puppet.begin(line.as_ref()));
    puppets.each_mut().map(Puppet::outcome)
}

#[test]
fn an_extension_has_reached_the_mapping_of_a_node_that_is_extending_the_file_too() {
    let (_rack, mut puppets) = resizers();
    for (number, call) in ["posix_fallocate", "zero"].into_iter().enumerate() {
        let line = format!(
            "page = lambda n, node: (300 + {number} * 50 + 2 * n + node) << 12; \
             sum(at_once(link, lambda: {call}(f, page(n, me), 4096), lambda: reaches(m, page(n, 1 - me))) for n in range(20))"
        );
        assert_eq!(ask_both(&mut puppets, [&line; 2]), ["20"; 2], "{call}");
    }
}

#[test]
fn a_truncation_has_reached_the_mapping_of_a_node_that_is_truncating_the_file_too() {
    let (_rack, mut puppets) = resizers();
    // Whichever call comes last, the first node's leaves a zero in the place of the second node's store.
    let line = r"sum(at_once(link, lambda: ftruncate(f, 9000 + n if me else 100), lambda: m[200] == b'\0' or not me) for n in range(20) if not (me and m.__setitem__(200, 1)))";
    assert_eq!(ask_both(&mut puppets, [line; 2]), ["20"; 2]);
}

#[test]
fn no_two_changes_of_a_mapped_files_size_stall_each_other() {
    let (_rack, mut puppets) = resizers();
    let (zero, truncate) = ("zero(f, fstat(f).st_size, 4096)", "ftruncate(f, (1 << 20) + n % 3 * 50000)");
    let mut assert_brisk = |calls: [&str; 2]| {
        let lines = calls.map(|call| format!("slowest(lambda n: {call}, m, me * 8192) < 3"));
        assert_eq!(ask_both(&mut puppets, lines), ["True"; 2], "{calls:?}");
    };
    assert_brisk([
        truncate,
        "write(log if n else globals().setdefault('log', open('file', O_WRONLY | O_APPEND | O_SYNC)), b'x')",
    ]);
    assert_brisk([zero, zero]);
    assert_brisk([truncate, zero]);
}

#[test]
fn a_truncation_that_the_kernel_refuses_holds_up_no_other_node() {
    let (_rack, [mut refused, mut other]) = resizers();
    refused.run("import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (2 << 20, 2 << 20))");
    assert_eq!(refused.ask("ftruncate(f, 3 << 20)"), "EFBIG");
    other.run("ftruncate(f, 100)");
    refused.run("ftruncate(f, 50)");
}

/// The guard's call has its inode's lock, and waits for a mapping that stands still. So does that of any node that is truncating.
#[test]
fn a_guard_makes_way_for_a_truncation_while_its_own_call_waits_for_a_mapping() {
    let rack = Rack::up("--compute 3");
    let [mut cutter, mut guard, mut onlooker, mut user] =
        ["compute-0", "compute-1", "compute-2", "files"].map(|place| mapper(&rack, place));
    user.run("Path('file').write_bytes(bytes(10)); m = mapped('file')");
    guard.run("open('file', O_RDONLY); f = open('file', O_WRONLY | O_APPEND | O_SYNC)");
    for call in ["write(f, bytes(90))", "posix_fallocate(f, 0, 100)", "ftruncate(f, 100)"] {
        rack.freeze("mount");
        guard.begin(&format!("{call} and None"));
        wait_until("the file has grown", || onlooker.ask("stat('file').st_size") == "100");
        cutter.begin("truncate('file', 10)");
        wait_until("the file is cut", || onlooker.ask("stat('file').st_size") == "10");
        rack.resume("mount");
        assert_eq!([guard.outcome(), cutter.outcome()], ["None"; 2], "{call}");
        assert_eq!(user.ask("msync(m)"), "None", "the rack gave the mount up first, after {call}");
    }
}

/// The read keeps its page locked until the kernel's size falls, which it cannot during a `fallocate`.
#[test]
fn fallocate_waits_for_no_read_of_what_another_node_has_cut_off_meanwhile() {
    let rack = Rack::up("--compute 3");
    let [mut job, mut cutter, mut onlooker, mut user] =
        ["compute-0", "compute-1", "compute-2", "files"].map(|place| mapper(&rack, place));
    job.run("import concurrent.futures as futures, time; reader, allocator = [futures.ThreadPoolExecutor(1) for _ in 'ab']");
    job.run(
        "f = open('file', O_CREAT | O_RDWR); forget = lambda: posix_fadvise(f, 0, 0, POSIX_FADV_DONTNEED)",
    );
    user.run("m = mapped('file')");
    // A truncation beside a reader leaves pages in doubt, which the `fallocate` must drop before it returns.
    job.run(
        "write(f, b'a' * 65536); fsync(f); forget(); reader.submit(pread, f, 1, 0).result(); ftruncate(f, 0)",
    );
    job.run("pwrite(f, b'b' * 65536, 0); fsync(f); forget()");
    rack.freeze("mount");
    job.run("allocation = allocator.submit(posix_fallocate, f, 0, 70000)");
    wait_until("the file has grown", || onlooker.ask("stat('file').st_size") == "70000");
    cutter.begin("truncate('file', 10)");
    wait_until("the file is cut", || onlooker.ask("stat('file').st_size") == "10");
    job.run("time.sleep(0.3); reading = reader.submit(pread, f, 1, 40000); time.sleep(0.3)");
    rack.resume("mount");
    assert_eq!(job.ask("allocation.result(), reading.result() in (b'', b'b')"), "(None, True)");
    assert_eq!([cutter.outcome(), user.ask("msync(m)")], ["None"; 2]);
}

/// The truncation keeps the size, so it has no turn to itself. A frozen mapper makes it last, and its node can save no store meanwhile.
#[test]
fn a_hole_is_undone_by_no_earlier_store_of_a_node_that_is_truncating_the_file() {
    let rack = Rack::up("--compute 2");
    let [mut storer, mut puncher, mut user] =
        ["compute-0", "compute-1", "files"].map(|place| mapper(&rack, place));
    user.run("Path('file').write_bytes(bytes(8192)); m = mapped('file')");
    storer.run("m, f = mapped('file'), open('file', O_RDWR)");
    puncher.run("import time; f = open('file', O_WRONLY)");
    for _ in 0..5 {
        rack.freeze("mount");
        storer.run("m[0] = b'x'");
        storer.begin("ftruncate(f, 8192)");
        puncher.begin("time.sleep(0.3); punch(f, 0, 100)");
        std::thread::sleep(std::time::Duration::from_millis(700));
        rack.resume("mount");
        assert_eq!([storer.outcome(), puncher.outcome()], ["None"; 2]);
        assert_eq!(storer.ask("msync(m); Path('file').read_bytes()[0]"), "0");
    }
}
