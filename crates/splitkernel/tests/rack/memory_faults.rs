//! Real jobs on a rack whose memory nodes crash, freeze and go bad.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::os::unix::process::ExitStatusExt;

use sk_protocol::page::{REGION_PAGES, SpaceId};
use sk_protocol::placement::RETURNS_SINCE;
use sk_protocol::size::{ByteSize, KIB};
use sk_testkit::stand_in::{Pages, StandIn};
use sk_testkit::{CuttableLink, Rack, Running, procfs, wait_until};

/// Never rests: it overwrites, discards, moves and forks, and checks every block before it changes it.
/// It answers each line when it has been through all its memory once more.
const CHURNER: &str = r#"
import mmap, os, random, select, struct, sys
BLOCK, COUNT = 128 << 10, 512
noise = os.urandom(4080)
def contents(index, version):
    return (struct.pack('qq', index, version) + noise) * (BLOCK // 4096) if version else bytes(BLOCK)
def check(index):
    if memory[index * BLOCK:(index + 1) * BLOCK] != contents(index, versions[index]):
        print('WRONG DATA in block', index, flush=True)
        os._exit(1)
def change(index):
    check(index)
    versions[index] = random.getrandbits(60) if random.random() < 0.9 else 0
    if versions[index]: memory[index * BLOCK:(index + 1) * BLOCK] = contents(index, versions[index])
    else: memory.madvise(mmap.MADV_DONTNEED, index * BLOCK, BLOCK)
def churn(indexes):
    child = os.fork()
    for index in indexes: change(index)
    if not child: os._exit(0)
    assert os.waitpid(child, 0)[1] == 0
    memory.resize(COUNT * BLOCK + random.randrange(2048) * 4096)
memory, versions = mmap.mmap(-1, COUNT * BLOCK, flags=mmap.MAP_PRIVATE), [0] * COUNT
while True:
    churn(random.sample(range(COUNT), 64))
    if select.select([0], [], [], 0)[0]:
        if not os.read(0, 1): break
        for index in range(COUNT): change(index)
        print('right', flush=True)
"#;

/// Fills its memory with marked pages, and reads them all for each line that it is sent.
const KEEPER: &str = r#"
import hashlib, mmap, os, sys
memory, digest = mmap.mmap(-1, 64 << 20, flags=mmap.MAP_PRIVATE), hashlib.md5()
for number in range(len(memory) // 4096):
    memory.write(b'kept page %06d' % number + os.urandom(4080))
    digest.update(memory[number * 4096:(number + 1) * 4096])
print('right', flush=True)
for _ in sys.stdin:
    print('right' if hashlib.md5(memory).digest() == digest.digest() else 'WRONG DATA', flush=True)
"#;

fn start(rack: &Rack, script: &str) -> Running {
    rack.spawn("--mem 256M --cache 24M", &["python3", "-c", script])
}

pub fn start_keeper(rack: &Rack) -> Running {
    let mut job = start(rack, KEEPER);
    assert_eq!(job.read_line(), "right");
    job
}

/// Eviction may keep any page in the cache. A suspension saves them all, and evicts all but 1 MiB at most.
pub fn start_evicted_keeper(rack: &Rack) -> Running {
    let job = start_keeper(rack);
    let id = rack.json("jobs")[0]["id"].to_string().replace('"', "");
    rack.cli(&format!("suspend {id}")).succeeded();
    rack.cli(&format!("resume {id}")).succeeded();
    job
}

#[track_caller]
pub fn assert_right(job: &mut Running) {
    job.write_line("");
    assert_eq!(job.read_line(), "right");
}

#[track_caller]
fn assert_killed_for(mut job: Running, words: &[&str]) {
    job.write_line("");
    let killed = job.finish();
    assert!(words.iter().all(|word| killed.refusal().contains(word)), "{killed:?}");
    assert!(killed.status.signal() == Some(9) && killed.stdout.is_empty(), "{killed:?}");
}

fn wait_until_replaced(rack: &Rack, node: &str) {
    wait_until("the loss is known", || rack.node(node).state != "up");
    rack.wait_until_replicated();
}

fn detail(rack: &Rack, node: &str, name: &str) -> u64 {
    let nodes = rack.json("nodes");
    let node = nodes.as_array().unwrap().iter().find(|one| one["name"] == node).unwrap();
    node["details"][name].as_u64().unwrap_or(0)
}

/// Flips a bit in each of these pages in a node's memory, and gives how many it found.
fn corrupt(rack: &Rack, node: &str, numbers: std::ops::Range<u32>) -> usize {
    let pid = rack.pid(node);
    let memory = File::options().read(true).write(true).open(format!("/proc/{pid}/mem")).unwrap();
    let marks: Vec<String> = numbers.map(|number| format!("kept page {number:06}")).collect();
    let flip = |&page: &u64| {
        let mut start = [0; 17];
        memory.read_exact_at(&mut start, page).is_ok()
            && start.starts_with(b"kept page")
            && marks.iter().any(|mark| start.starts_with(mark.as_bytes()))
            && memory.write_all_at(&[start[16] ^ 1], page + 16).is_ok()
    };
    procfs::resident_pages(pid).into_iter().filter(flip).count()
}

/// The two ends look the same, so neither may lose its jobs.
#[test]
fn jobs_at_both_ends_outlive_a_cut_between_two_machines_with_a_compute_and_a_memory_node_each() {
    let rack = Rack::up("--compute 2 --memory 3");
    let links = [("compute-0", "memory-1"), ("compute-1", "memory-0")].map(|(from, to)| {
        let link = CuttableLink::new(&rack, from, to);
        rack.wait_until_replicated();
        link
    });
    let mut jobs = ["compute-0", "compute-1"]
        .map(|node| rack.spawn(&format!("-w {node} --mem 256M --cache 24M"), &["python3", "-c", CHURNER]));
    jobs.iter_mut().for_each(assert_right);
    links.iter().for_each(CuttableLink::cut);
    for _ in 0..2 {
        jobs.iter_mut().for_each(assert_right);
    }
    for node in ["compute-0", "compute-1"] {
        rack.shell(&format!("-w {node} --mem 32M"), "true");
    }
    links.iter().for_each(CuttableLink::heal);
    wait_until("all are up", || rack.nodes().iter().all(|node| node.state == "up"));
    jobs.iter_mut().for_each(assert_right);
}

#[test]
fn a_job_that_writes_forks_and_unmaps_outlives_every_memory_node_in_turn() {
    let rack = Rack::up("--memory 3");
    let mut job = start(&rack, CHURNER);
    for node in ["memory-0", "memory-1", "memory-2"] {
        assert_right(&mut job);
        rack.kill(node);
        wait_until_replaced(&rack, node);
        rack.start(node);
        rack.wait_for_state(node, "up");
    }
    assert_right(&mut job);
    job.finish().succeeded();
    wait_until("the memory is reclaimed", || rack.used_bytes("memory") == 0);
}

#[test]
fn a_job_that_starts_during_a_repair_outlives_the_next_loss() {
    let rack = Rack::up("--compute 2 --memory 3");
    rack.reconfigure(|config| config.repair_rate = ByteSize(4 * KIB));
    rack.kill("compute-1");
    rack.wait_for_state("compute-1", "down");
    // Pages in every group, which take an hour to copy.
    let compute = StandIn::join(rack.dir(), "compute-1");
    let older = compute.open_job(u64::MAX, u64::MAX);
    Pages::new((0..8192).map(|region| region * REGION_PAGES as u64), 1).write(&older, SpaceId(1));
    older.flush().unwrap();

    rack.kill("memory-0");
    rack.wait_for_state("memory-0", "down");
    let mut job = rack.spawn("--mem 256M --cache 24M -w compute-0", &["python3", "-c", KEEPER]);
    assert_eq!(job.read_line(), "right");
    assert!(detail(&rack, "memory-2", "repair_bytes_left") > 0);
    rack.kill("memory-1");
    assert_right(&mut job);
    assert_right(&mut job);
    job.finish().succeeded();
}

#[test]
fn a_woken_memory_node_revives_no_stale_page() {
    let rack = Rack::up("--memory 2");
    let mut job = start(&rack, CHURNER);
    assert_right(&mut job);
    rack.freeze("memory-0");
    // Every page changes while it sleeps. Then it is left as the only one that has them.
    assert_right(&mut job);
    assert_eq!(rack.json("status")["fully_replicated"], false);
    rack.resume("memory-0");
    rack.wait_until_replicated();
    rack.kill("memory-1");
    assert_right(&mut job);
    job.finish().succeeded();
    wait_until("the memory is reclaimed", || rack.used_bytes("memory") == 0);
}

#[test]
fn one_corrupt_copy_is_repaired_and_the_job_never_knows() {
    let rack = Rack::up("--memory 2");
    let mut job = start_evicted_keeper(&rack);
    assert!(corrupt(&rack, "memory-0", 0..4096) >= 4096);
    assert_right(&mut job);
    wait_until("a page is repaired", || detail(&rack, "memory-0", "repaired_bytes") > 0);
    assert_right(&mut job);
    assert_eq!(job.finish().stderr, "");
}

#[test]
fn a_corrupt_copy_that_nobody_reads_is_repaired_before_the_other_is_lost() {
    let rack = Rack::up("--memory 2");
    let mut job = start_evicted_keeper(&rack);
    assert!(corrupt(&rack, "memory-0", 700..701) > 0);
    wait_until("the page is repaired", || detail(&rack, "memory-0", "repaired_bytes") > 0);
    rack.wait_until_replicated();
    rack.kill("memory-1");
    assert_right(&mut job);
}

#[test]
fn two_corrupt_copies_kill_the_job_and_are_named() {
    let rack = Rack::up("--memory 2");
    let job = start_evicted_keeper(&rack);
    assert!(corrupt(&rack, "memory-0", 700..701) > 0 && corrupt(&rack, "memory-1", 700..701) > 0);
    assert_killed_for(job, &["memory-0", "memory-1", "corrupt"]);
}

#[test]
fn losing_both_copies_kills_only_the_jobs_that_need_them() {
    let rack = Rack::up("--memory 2");
    let (needy, mut small) = (start_keeper(&rack), rack.spawn("--mem 64M", &["cat"]));
    small.write_line("before");
    assert_eq!(small.read_line(), "before");
    ["memory-0", "memory-1"].into_iter().for_each(|node| rack.kill(node));
    assert_killed_for(needy, &["memory-0", "memory-1"]);
    small.write_line("after");
    assert_eq!(small.finish().succeeded(), "after\n");
    ["memory-0", "memory-1"].into_iter().for_each(|node| rack.start(node));
    assert_right(&mut start_keeper(&rack));
}

#[test]
fn a_job_ends_though_the_words_that_its_exiting_threads_must_clear_are_lost() {
    const SLEEPERS: &str = "import threading, time
for _ in range(8): threading.Thread(target=time.sleep, args=[1e6], daemon=True).start()";
    let rack = Rack::up("--memory 2");
    let nodes = ["memory-0", "memory-1"];
    let [mut reading, mut signalled] = [(); 2].map(|()| start(&rack, &format!("{SLEEPERS}{KEEPER}")));
    assert_eq!([reading.read_line(), signalled.read_line()], ["right"; 2]);
    nodes.into_iter().for_each(|node| rack.kill(node));
    assert_killed_for(reading, &nodes);
    // Here the supervisor is the first to miss a page.
    signalled.signal(procfs::Signal::TERM);
    assert!(signalled.finish_without_closing_input().status.signal().is_some());
}

#[test]
fn a_job_waits_for_copies_that_may_be_alive_but_only_for_the_grace_time() {
    let rack = Rack::up("--memory 2");
    let nodes = ["memory-0", "memory-1"];
    let mut job = start_keeper(&rack);
    nodes.into_iter().for_each(|node| rack.freeze(node));
    job.write_line("");
    wait_until("both are suspected", || nodes.iter().all(|node| rack.node(node).state != "up"));
    nodes.into_iter().for_each(|node| rack.resume(node));
    assert_eq!(job.finish().succeeded(), "right\n");

    rack.reconfigure(|config| config.grace_seconds = 3);
    let job = start_keeper(&rack);
    nodes.into_iter().for_each(|node| rack.freeze(node));
    assert_killed_for(job, &nodes);
}

#[test]
fn a_memory_node_that_loses_one_packet_in_twenty_is_taken_out_of_service() {
    use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
    static LOSSY_PORT: AtomicU16 = AtomicU16::new(0);
    sk_testkit::network::enter_faulty(9000, |packet| {
        let is_to_it = packet[0] == 0x45 && packet[22..24] == LOSSY_PORT.load(Relaxed).to_be_bytes();
        usize::from(!is_to_it || !rand::random_ratio(1, 20))
    });
    let rack = Rack::up("--memory 4");
    let compute = crate::memory_room::stand_in(&rack);
    let job = compute.open_job(1, 1 << 40);
    LOSSY_PORT.store(rack.node("memory-0").address.rsplit(':').next().unwrap().parse().unwrap(), Relaxed);
    let pages = sk_testkit::stand_in::Pages::new((0..16).map(|region| region * 512), 0);
    wait_until("it is out of service", || {
        crate::memory_room::write(&job, &[pages.clone(), pages.clone()]).unwrap();
        compute.membership.view().is_suspected("memory-0".parse().unwrap())
    });
}

fn rack_with_slow_repair() -> Rack {
    slow_down_repair(Rack::up("--compute 2 --memory 3"))
}

/// No whole copy can end within a test.
pub fn slow_down_repair(rack: Rack) -> Rack {
    rack.reconfigure(|config| config.repair_rate = ByteSize(64 * KIB));
    wait_until("holders may return", || {
        rack.json("status")["version"].as_u64() >= Some(RETURNS_SINCE.0.into())
    });
    rack.wait_until_replicated();
    rack
}

#[test]
fn a_memory_node_that_returns_fetches_only_what_it_has_missed() {
    let rack = rack_with_slow_repair();
    let mut job = start_evicted_keeper(&rack);
    let held = rack.node("memory-0").used_bytes;
    rack.freeze("memory-0");
    wait_until("it is missed", || rack.node("memory-0").state != "up");
    rack.resume("memory-0");
    rack.wait_for_state("memory-0", "up");
    rack.wait_until_replicated();
    let copied: u64 = (0..3).map(|index| detail(&rack, &format!("memory-{index}"), "repaired_bytes")).sum();
    assert!(copied < held / 20, "{copied} bytes of {held} were copied");
    rack.kill("memory-1");
    assert_right(&mut job);
}

#[test]
fn pages_from_before_and_during_an_absence_outlive_a_loss_while_the_absent_node_catches_up() {
    let rack = rack_with_slow_repair();
    let before = start_keeper(&rack);
    rack.freeze("memory-0");
    let during = start_keeper(&rack);
    rack.resume("memory-0");
    rack.wait_for_state("memory-0", "up");
    rack.kill("memory-1");
    [before, during].iter_mut().for_each(assert_right);
}

#[test]
fn a_job_that_moves_during_an_absence_outlives_the_loss_of_the_other_holder() {
    let rack = rack_with_slow_repair();
    let script = "import os, time, zlib\ndata = os.urandom(64 << 20); sum = zlib.crc32(data); print('ready', flush=True)\n\
                  while not os.path.exists('/rack/go'): time.sleep(0.1)\nprint('right' if zlib.crc32(data) == sum else 'WRONG')";
    let mut submit = rack.command("submit --parsable --mem 256M --cache 24M -- python3 -c");
    let id = sk_testkit::finish(submit.arg(script)).succeeded().trim().to_owned();
    wait_until("it has its data", || rack.cli(&format!("logs {id}")).stdout.contains("ready"));
    rack.freeze("memory-0");
    wait_until("it is missed", || rack.node("memory-0").state != "up");
    rack.cli(&format!("move {id}")).succeeded();
    rack.kill("memory-1");
    rack.resume("memory-0");
    File::create(rack.files().join("go")).unwrap();
    rack.cli(&format!("wait {id}")).succeeded();
    assert!(rack.cli(&format!("logs {id}")).succeeded().contains("right"));
}
