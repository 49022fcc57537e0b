//! The bound on file data cached by a compute node, as the kernel counts it.

use sk_protocol::size::{ByteSize, MIB};
use sk_testkit::{Rack, wait_until};

use super::Puppet;

#[test]
fn cached_file_data_stays_within_its_bound() {
    stays_within(64 * MIB);
}

#[test]
fn cached_file_data_stays_within_the_smallest_bound() {
    stays_within(48 * MIB);
}

fn stays_within(bound: u64) {
    let rack = Rack::up("");
    rack.reconfigure(|config| config.file_cache = ByteSize(bound));
    rack.shell("", "echo warm > /rack/warm; echo warm > /tmp/warm; sync /tmp/warm");
    let idle_bytes = rack.monitor_resident_bytes("compute-0");

    // Such a cache has nothing to lend to files.
    let mut job = rack.spawn(
        "-c 2 --cache 64M",
        &["python3", "-u", "-c", include_str!("cache.py"), &(2 * bound).to_string()],
    );
    while let Some((phase, kernel_bytes)) = job.read_line().split_once(": ") {
        let kernel_bytes: u64 = kernel_bytes.parse().unwrap();
        let monitor_bytes = rack.monitor_resident_bytes("compute-0").saturating_sub(idle_bytes);
        println!("{phase}: kernel {}, monitor {}", ByteSize(kernel_bytes), ByteSize(monitor_bytes));
        assert!(kernel_bytes + monitor_bytes <= bound, "{phase}: {kernel_bytes} + {monitor_bytes} bytes");
        job.write_line("go on");
    }
    job.finish().succeeded();
}

#[test]
fn files_use_what_a_jobs_memory_leaves_of_its_cache_and_no_more() {
    const BOUND: u64 = 32 * MIB;
    const FILE_BYTES: u64 = 128 * MIB;
    let rack = Rack::up("");
    rack.reconfigure(|config| config.file_cache = ByteSize(BOUND));
    let mut job = Puppet(rack.spawn("-D /rack --mem 1G --cache 384M", &super::PUPPET));
    job.run(&format!(
        "f = open('large', O_CREAT | O_WRONLY); [write(f, urandom({MIB})) for _ in range({})]",
        FILE_BYTES / MIB
    ));
    job.run("close(f); f = open('large', O_RDONLY); import ctypes; counts = (ctypes.c_uint64 * 5)()");
    let cached_bytes = |job: &mut Puppet| -> u64 {
        job.ask("ctypes.CDLL(None).syscall(451, f, bytes(16), counts, 0); counts[0] * 4096 # cachestat")
            .parse()
            .unwrap()
    };
    wait_until("the whole file stays cached", || {
        job.run(&format!("[len(pread(f, {MIB}, at)) for at in range(0, {FILE_BYTES}, {MIB})]"));
        cached_bytes(&mut job) == FILE_BYTES
    });
    job.run("memory = b'x' * (330 << 20)");
    wait_until("the file has made way", || cached_bytes(&mut job) <= BOUND);
}

#[test]
fn a_jobs_report_counts_its_waits_for_files() {
    let rack = Rack::up("");
    let report = rack.dir().join("report.json");
    let mut job = Puppet(rack.spawn(&format!("--report {}", report.display()), &super::PUPPET));
    job.run("import time; time.sleep(1)");
    let storage = ["storage-0", "storage-1", "storage-2"];
    storage.iter().for_each(|node| rack.freeze(node));
    assert_eq!(job.ask("print('asking') or mkdir('/rack/new')"), "asking");
    std::thread::sleep(std::time::Duration::from_secs(1));
    storage.iter().for_each(|node| rack.resume(node));
    job.0.finish().succeeded();
    let report: serde_json::Value = serde_json::from_slice(&std::fs::read(report).unwrap()).unwrap();
    let [waited, wall] = ["file_wait_seconds", "wall_seconds"].map(|name| report[name].as_f64().unwrap());
    assert!(0.5 < waited && waited < wall - 1.0, "{waited} of {wall} s");
}

#[test]
fn a_write_is_read_back_although_its_pages_were_dropped_and_read_meanwhile() {
    Rack::up("").spawn("-c 2", &["python3", "-c", include_str!("overwrite.py")]).finish().succeeded();
}

/// With the storage nodes frozen and the buffers full, a write waits for as long as we like with its page unlocked.
#[test]
fn a_write_that_waits_for_a_buffer_is_read_back_although_its_page_was_dropped_and_read_meanwhile() {
    let rack = Rack::up("");
    rack.reconfigure(|config| config.file_cache = ByteSize(48 * MIB));
    let mut job = Puppet::on(&rack, "compute-0");
    job.run("import fcntl, threading; threads = []");
    job.run("start = lambda *call: (threads.append(t := threading.Thread(None, call[0], None, call[1:])), t.start(), t.join(0.15))");
    let storage = ["storage-0", "storage-1", "storage-2"];
    let writes = [("whole", 0, 4096, "0"), ("part", 10, 20, "0"), ("append", 100, 20, "O_APPEND")];
    for (name, offset, length, flags) in writes {
        job.run(&format!("f = open('{name}', O_CREAT | O_RDWR | {flags}); write(f, b'a' * 100); fsync(f)"));
        job.run("large = open('large', O_CREAT | O_WRONLY); fcntl.lockf(f, fcntl.LOCK_EX)");
        // The read that is to race must not have to ask for the layout.
        job.run("posix_fadvise(f, 0, 0, POSIX_FADV_DONTNEED); pread(f, 1, 0)");
        storage.iter().for_each(|node| rack.freeze(node));
        job.run(&format!(
            "start(write, large, bytes(16 << 20)); start(pwrite, f, b'b' * {length}, {offset})"
        ));
        // Giving up a lock has the kernel drop the file's pages.
        job.run("start(fcntl.lockf, f, fcntl.LOCK_UN); start(posix_fadvise, f, 0, 1, POSIX_FADV_WILLNEED)");
        storage.iter().for_each(|node| rack.resume(node));
        job.run("[thread.join() for thread in threads]");
        assert_eq!(job.ask(&format!("set(pread(f, {length}, {offset}).decode())")), "{'b'}", "{name}");
    }
}

/// The kernel then keeps the page locked for the write, so it cannot be dropped before the write is answered.
#[test]
fn a_partial_write_to_a_page_that_was_read_again_and_has_left_since_returns() {
    let rack = Rack::up("");
    let mut job = Puppet::on(&rack, "compute-0");
    job.run("f = open('file', O_CREAT | O_RDWR); write(f, b'abcd' * 1024); lseek(f, 0, SEEK_DATA)");
    job.run("pread(f, 1, 0); posix_fadvise(f, 0, 0, POSIX_FADV_DONTNEED)");
    assert_eq!(job.ask("pwrite(f, b'X', 1); pread(f, 4, 0)"), "b'aXcd'");
}
