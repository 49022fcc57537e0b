//! What a job is told to ask for, and what it gets if it does not ask.

use std::time::{Duration, Instant};

use serde_json::Value;
use sk_testkit::{Rack, Running, finish, procfs, wait_until};

const MIB: u64 = 1 << 20;
/// Fills 256M, and then reads only the first 64M, again and again.
const PROGRAM: &str = "import os, zlib
blocks = [os.urandom(1 << 16) * 16 for _ in range(256)]
for _ in range(40): sum(map(zlib.crc32, blocks[:64]))";

fn run_as_batch(rack: &Rack, options: &str) -> Value {
    let mut submit = rack.command(&format!("submit --parsable {options} -- python3 -c"));
    let id = finish(submit.arg(PROGRAM)).succeeded();
    rack.json(&format!("wait {}", id.trim()))[0].clone()
}

fn figure(job: &Value, name: &str) -> u64 {
    job["report"][name].as_u64().unwrap()
}

#[test]
fn the_miss_curve_finds_the_working_set_and_following_the_advice_ends_the_thrashing() {
    let rack = Rack::up("");
    let starved = run_as_batch(&rack, "--cache 32M");
    let curve = starved["report"]["miss_curve"].as_array().unwrap();
    let delay_with = |mib: u64| {
        let point = curve.iter().find(|point| point["cache_bytes"].as_u64().unwrap() >= mib * MIB);
        point.unwrap()["delay_seconds"].as_f64().unwrap()
    };
    assert!(delay_with(48) > delay_with(0) / 2.0 && delay_with(128) < delay_with(0) / 2.0, "{starved}");

    let Value::Object(advice) = &starved["advice"] else { panic!("{starved}") };
    let [mem, cache] = ["mem", "cache"].map(|name| advice[name].as_str().unwrap());
    let advised = run_as_batch(&rack, &format!("--mem {mem} --cache {cache}"));
    assert!(figure(&advised, "fetched_bytes") < figure(&starved, "fetched_bytes") / 8, "{starved} {advised}");
}

#[test]
fn a_new_job_is_not_paged_out_while_its_node_has_room() {
    let job = run_as_batch(&Rack::up(""), "--mem 512M");
    assert_eq!(figure(&job, "written_back_bytes"), 0, "{job}");
}

/// Fills 400M, says so, and checks them after a line of input.
const SLEEPER: &str = "import os, zlib
blocks = [os.urandom(1 << 16) * 16 for _ in range(400)]
sums = list(map(zlib.crc32, blocks)); print('filled', flush=True); input()
print(sums == list(map(zlib.crc32, blocks)))";

fn start_sleeper(rack: &Rack, options: &str) -> Running {
    let mut job = rack.spawn(options, &["python3", "-c", SLEEPER]);
    assert_eq!(job.read_line(), "filled");
    job
}

/// How often the threads of this name, in the compute node's shims, have gone to sleep.
fn sleeps(rack: &Rack, name: &str) -> u64 {
    let shims = procfs::shims(rack.pid("compute-0")).into_iter();
    let threads =
        shims.flat_map(|shim| std::fs::read_dir(format!("/proc/{shim}/task")).into_iter().flatten());
    let statuses =
        threads.filter_map(|thread| std::fs::read_to_string(thread.ok()?.path().join("status")).ok());
    let count = |status: String| {
        status.split_once("\nvoluntary_ctxt_switches:\t")?.1.lines().next()?.parse::<u64>().ok()
    };
    statuses.filter(|status| status.starts_with(&format!("Name:\t{name}\n"))).filter_map(count).sum()
}

#[test]
fn a_job_that_fits_and_is_not_changing_wakes_its_shim_seldom() {
    let rack = Rack::up("--node-cache 4G");
    let _job = start_sleeper(&rack, "--mem 2G");
    // With a review every 10 ms and a scan every 20 ms, they wake 190 and 50 times a second.
    let (limits, began) = ([("job-shim", 60.0), ("supervisor", 20.0)], Instant::now());
    let before = limits.map(|(name, _)| sleeps(&rack, name));
    std::thread::sleep(Duration::from_secs(3));
    for ((name, limit), before) in limits.into_iter().zip(before) {
        // A slow host can only make it fewer.
        let rate = (sleeps(&rack, name) - before) as f64 / began.elapsed().as_secs_f64();
        assert!(before > 0 && rate < limit, "{name} woke {rate} times a second");
    }
}

#[test]
fn pages_that_were_locked_on_an_idle_node_do_not_take_it_over_its_cache_later() {
    // 0x2002 is `MAP_LOCKED | MAP_PRIVATE`. It locks as much as its argument says, and fills that after a line of input.
    const LOCKER: &str = "import mmap, sys
locked = mmap.mmap(-1, int(sys.argv[1]) << 20, flags=0x2002); print('locked', flush=True); input()
for _ in range(len(locked) >> 20): locked.write(b'x' * (1 << 20))
print('filled', flush=True); input()";
    let rack = Rack::up("--node-cache 480M");
    let lock = |options, mib| {
        let mut job = rack.spawn(options, &["python3", "-c", LOCKER, mib]);
        assert_eq!(job.read_line(), "locked");
        job
    };
    let mut locker = lock("--mem 512M", "220");
    locker.write_line("");
    assert_eq!(locker.read_line(), "filled");
    // Only an urgent job starts beside them with a cache that does not fit.
    let mut pinned = start_sleeper(&rack, "--qos urgent --mem 1G --cache 440M");
    let sizes = || procfs::for_jobs(rack.pid("compute-0")).into_iter().map(procfs::private_bytes);
    wait_until("the second job is within what is left", || sizes().all(|bytes| bytes <= (480 - 220) * MIB));
    pinned.write_line("");
    assert_eq!(pinned.finish().succeeded(), "True\n");
    // A job may lock half of the cache that it asked for, whatever its neighbours have locked.
    drop(lock("--qos urgent --mem 1G --cache 440M", "200"));
    locker.write_line("");
    locker.finish().succeeded();
}

#[test]
fn a_pinned_cache_waits_for_the_pages_that_a_neighbour_has_locked_and_the_status_says_so() {
    const LOCKER: &str = "import mmap
locked = mmap.mmap(-1, 220 << 20, flags=0x2002); print('locked', flush=True); input()
locked.close(); input()";
    let rack = Rack::up("--node-cache 480M");
    let mut locker = rack.spawn("--mem 512M", &["python3", "-c", LOCKER]);
    assert_eq!(locker.read_line(), "locked");
    // A job starts at once until the node has told the manager of the locks.
    let mut id = String::new();
    wait_until("a job waits for the locks", || {
        id = rack.cli("submit --parsable --cache 440M -- true").succeeded().trim().into();
        let reason = rack.json(&format!("jobs {id}"))[0]["reason"].to_string();
        reason.contains("unlock enough memory")
    });
    let status = rack.cli("status").succeeded();
    assert!(status.contains("waiting for compute nodes' cache"), "{status}");
    locker.write_line("");
    rack.cli(&format!("wait {id}")).succeeded();
    locker.write_line("");
    locker.finish().succeeded();
}

#[test]
fn a_job_that_had_its_node_to_itself_makes_room_for_a_pinned_cache() {
    let rack = Rack::up("--node-cache 1G");
    let mut first = start_sleeper(&rack, "--mem 1G");
    let sizes = || procfs::for_jobs(rack.pid("compute-0")).into_iter().map(procfs::private_bytes);
    assert!(sizes().any(|bytes| bytes > 400 * MIB));
    let mut second = rack.spawn("--mem 1G --cache 900M", &["sh", "-c", "echo begun; read line"]);
    assert_eq!(second.read_line(), "begun");
    wait_until("the first job is within what is left", || sizes().all(|bytes| bytes <= 124 * MIB));
    second.write_line("");
    second.finish().succeeded();
    first.write_line("");
    assert_eq!(first.finish().succeeded(), "True\n");
}

#[test]
fn an_ample_cache_does_not_get_a_job_killed_for_pages_that_its_small_processes_share() {
    const POOL: &str = "import os, time
kept = b'x' * (32 << 20)
for _ in range(6):
    if os.fork() == 0: time.sleep(1); os._exit(0)
print(sum(os.wait()[1] for _ in range(6)))";
    let rack = Rack::up("");
    assert_eq!(rack.run("--mem 128M --cache 512M", &["python3", "-c", POOL]).succeeded(), "0\n");
}
