//! Memory nodes that are short of DRAM, or of any room at all.

use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;

use sk_memory_client::{JobPages, MemoryLost, Urgency};
use sk_protocol::page::{PAGE_BYTES, SpaceId};
use sk_protocol::size::{ByteSize, MIB};
use sk_testkit::stand_in::{Pages, StandIn};
use sk_testkit::{Rack, TIMEOUT, finish, wait_for, wait_until};

const SPACE: SpaceId = SpaceId(1);
pub const PLENTY: u64 = 1 << 40;
/// Small regions spread evenly over the nodes.
const PAGES_A_REGION: u64 = 64;

pub fn stand_in(rack: &Rack) -> StandIn {
    rack.kill("compute-0");
    StandIn::join(rack.dir(), "compute-0")
}

/// A MiB of noise, or of pages that are three quarters zeros.
pub fn mebibyte(index: u64, generation: u64, compresses: bool) -> Arc<Pages> {
    let regions = MIB / PAGE_BYTES as u64 / PAGES_A_REGION;
    let numbers =
        || (index * regions..(index + 1) * regions).flat_map(|at| at * 512..at * 512 + PAGES_A_REGION);
    let mut contents = Pages::new(numbers(), generation).contents.clone();
    contents.chunks_mut(PAGE_BYTES).filter(|_| compresses).for_each(|page| page[PAGE_BYTES / 4..].fill(0));
    Pages::of(numbers(), contents)
}

pub fn write(job: &JobPages, all: &[Arc<Pages>]) -> Result<(), MemoryLost> {
    let outcomes: Vec<_> = all.iter().map(|pages| pages.write(job, SPACE)).collect();
    outcomes.iter().try_for_each(|outcome| outcome.recv_timeout(TIMEOUT).expect("a write never hangs"))
}

#[track_caller]
pub fn assert_right(compute: &StandIn, job: &JobPages, all: &[Arc<Pages>]) {
    let mut reader = compute.client.reader(Urgency::Demand);
    all.iter().for_each(|pages| pages.read_back(&mut reader, job).unwrap());
}

fn total(rack: &Rack, detail: &str) -> u64 {
    let nodes = rack.json("nodes");
    nodes.as_array().unwrap().iter().filter_map(|node| node["details"][detail].as_u64()).sum()
}

pub fn lose(rack: &Rack, node: &str) {
    rack.kill(node);
    rack.wait_for_state(node, "down");
}

/// The most that it has ever had, not counting the program's own file.
#[track_caller]
pub fn assert_within_capacity(rack: &Rack, node: &str) {
    let status = std::fs::read_to_string(format!("/proc/{}/status", rack.pid(node))).unwrap();
    let bytes = |field: &str| {
        let line = status.lines().find_map(|line| line.strip_prefix(field)).unwrap();
        line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() << 10
    };
    let peak = bytes("VmHWM:") - bytes("RssFile:");
    assert!(peak <= rack.node(node).capacity_bytes, "{node} has had {}", ByteSize(peak));
}

#[test]
fn a_node_with_room_neither_compresses_nor_spills() {
    let rack = Rack::up("--memory 2 --node-memory 256M");
    let compute = stand_in(&rack);
    let job = compute.open_job(1, PLENTY);
    write(&job, &Vec::from_iter((0..128).map(|index| mebibyte(index, 1, true)))).unwrap();
    wait_until("both have plain frames", || rack.used_bytes("memory") == 2 * 128 * MIB);
    assert_eq!([total(&rack, "compressed_bytes"), total(&rack, "spilled_bytes")], [0, 0]);
}

#[test]
fn pages_in_every_form_outlive_each_node_in_turn_within_its_capacity() {
    let rack = Rack::up("--memory 3 --node-memory 128M --node-spill 384M");
    let compute = stand_in(&rack);
    let job = compute.open_job(1, PLENTY);
    let mut all: Vec<_> = (0..400).map(|index| mebibyte(index, 0, index % 3 == 0)).collect();
    write(&job, &all).unwrap();
    for detail in ["compressed_bytes", "spilled_bytes", "spilled_first_copy_bytes"] {
        wait_until(detail, || total(&rack, detail) > 0);
    }
    for (generation, node) in (1..).zip(["memory-0", "memory-1", "memory-2"]) {
        assert_within_capacity(&rack, node);
        lose(&rack, node);
        let changed = (generation..400).step_by(7).map(|index| (index, mebibyte(index, generation, true)));
        for (index, pages) in changed {
            pages.write(&job, SPACE);
            all[index as usize] = pages;
        }
        job.flush().unwrap();
        assert_right(&compute, &job, &all);
        rack.wait_until_replicated();
        rack.start(node);
        rack.wait_for_state(node, "up");
    }
    assert_right(&compute, &job, &all);
    job.close();
    wait_until("all is freed", || rack.used_bytes("memory") + total(&rack, "spilled_bytes") == 0);
}

#[test]
fn a_full_node_stays_within_its_capacity_when_a_job_scatters_single_pages() {
    let rack = Rack::up("--memory 2 --node-memory 96M --node-spill 384M");
    let compute = stand_in(&rack);
    let job = compute.open_job(1, PLENTY);
    let dense: Vec<_> = (0..96).map(|index| mebibyte(index, 1, false)).collect();
    let one_a_region = |index: u64| Pages::new((index * 256..(index + 1) * 256).map(|at| at * 512 + 99), 1);
    let all = [dense, (2..258).map(one_a_region).collect()].concat();
    write(&job, &all).unwrap();
    assert_right(&compute, &job, &Vec::from_iter(all.into_iter().step_by(16)));
    ["memory-0", "memory-1"].into_iter().for_each(|node| assert_within_capacity(&rack, node));
}

#[test]
fn all_that_a_rack_admits_fits_without_one_node_and_can_still_be_overwritten_and_read() {
    let rack = Rack::up("--memory 3 --node-memory 64M --node-spill 64M");
    let compute = stand_in(&rack);
    let admitted = wait_for("it admits as much as it used to", || {
        rack.json("status")["reservable_bytes"].as_u64().filter(|&bytes| bytes >= 105 * MIB)
    });
    let job = compute.open_job(1, admitted);
    // A job is charged two pages for each region's tables.
    let pages = admitted / PAGE_BYTES as u64 * 512 / 514;
    let generation = |generation| {
        let region = |first: u64| Pages::new(first..pages.min(first + 512), generation);
        Vec::from_iter((0..pages).step_by(512).map(region))
    };
    write(&job, &generation(1)).unwrap();
    lose(&rack, "memory-0");
    rack.wait_until_replicated();
    let all = generation(2);
    write(&job, &all).unwrap();
    assert_right(&compute, &job, &all);
    ["memory-1", "memory-2"].into_iter().for_each(|node| assert_within_capacity(&rack, node));
}

#[test]
fn a_node_that_comes_back_too_small_costs_a_job_no_more_than_its_loss() {
    let rack = Rack::up("--memory 2 --node-memory 256M --node-spill 0");
    let compute = stand_in(&rack);
    let job = compute.open_job(1, 128 * MIB);
    let generation = |generation| Vec::from_iter((0..100).map(|index| mebibyte(index, generation, false)));
    write(&job, &generation(1)).unwrap();
    lose(&rack, "memory-0");
    let (name, mut config) = ("memory-0".parse().unwrap(), rack.config());
    config.nodes.get_mut(&name).unwrap().capacity = Some(ByteSize(64 * MIB));
    std::fs::write(rack.dir().join("rack.toml"), toml::to_string(&config).unwrap()).unwrap();
    rack.start("memory-0");
    wait_until("it has its groups", || compute.membership.view().placement.uses(name));
    let all = generation(2);
    write(&job, &all).unwrap();
    assert_right(&compute, &job, &all);
    // Which it says depends on whether the node has tried again.
    wait_until("status says why", || {
        let problems = rack.json("status")["problems"].to_string();
        problems.contains("too little room") || problems.contains("lacks room")
    });
}

#[test]
fn repair_that_lacks_room_says_so_and_ends_when_room_appears() {
    let rack = Rack::up("--memory 4 --node-memory 128M --node-spill 0");
    let compute = stand_in(&rack);
    let job = compute.open_job(1, PLENTY);
    let admitted = rack.json("status")["reservable_bytes"].as_u64().unwrap() / MIB;
    let all: Vec<_> = (0..admitted).map(|index| mebibyte(index, 1, false)).collect();
    write(&job, &all).unwrap();
    lose(&rack, "memory-0");
    rack.wait_until_replicated();
    lose(&rack, "memory-1");
    wait_until("it says what it lacks", || {
        rack.json("status")["problems"].to_string().contains("lacks room for")
    });
    assert_right(&compute, &job, &all);
    ["memory-2", "memory-3"].into_iter().for_each(|node| assert_within_capacity(&rack, node));

    let more: Vec<_> = (admitted..admitted + 24).map(|index| mebibyte(index, 1, false)).collect();
    let waiting: Vec<_> = more.iter().map(|pages| pages.write(&job, SPACE)).collect();
    ["memory-0", "memory-1"].into_iter().for_each(|node| rack.start(node));
    waiting.iter().for_each(|outcome| outcome.recv_timeout(TIMEOUT).unwrap().unwrap());
    rack.wait_until_replicated();
    lose(&rack, "memory-2");
    assert_right(&compute, &job, &[all, more].concat());
}

#[test]
fn a_job_that_can_get_no_room_is_killed_with_the_reason() {
    const HOG: &str = "import os, sys
print('started', flush=True); sys.stdin.readline(); kept = [os.urandom(1 << 20) for _ in range(112)]";
    let rack = Rack::up("--memory 6 --node-memory 96M --node-spill 0");
    rack.reconfigure(|config| config.grace_seconds = 3);
    let mut job = rack.spawn("--mem 150M --cache 24M", &["python3", "-c", HOG]);
    job.read_line();
    for node in ["memory-0", "memory-1", "memory-2", "memory-3"] {
        lose(&rack, node);
        rack.wait_until_replicated();
    }
    job.write_line("");
    let killed = job.finish();
    assert!(killed.refusal().contains("had no room for its memory"), "{killed:?}");
    wait_until("the memory is reclaimed", || rack.used_bytes("memory") == 0);
    rack.shell("--mem 32M", "true");
}

#[test]
fn a_job_far_larger_than_all_the_memory_nodes_dram_runs_right() {
    const CHECKER: &str = "import hashlib, os
kept = [os.urandom(1 << 20) for _ in range(300)]
first, second = ([hashlib.md5(block).digest() for block in kept] for _ in range(2))
print(first == second)";
    let rack = Rack::up("--memory 3 --node-memory 64M --node-spill 512M");
    assert_eq!(rack.run("--mem 400M --cache 48M", &["python3", "-c", CHECKER]).succeeded(), "True\n");
}

/// A file system of its own for a stopped node.
pub struct SmallDisk(pub PathBuf);

impl SmallDisk {
    pub fn mount(at: PathBuf) -> Self {
        let script = r#"mkfs.ext4 -q -m 0 "$0.image" 600M; mount -o loop "$0.image" "$0""#;
        finish(Command::new("sh").args(["-ec", script]).arg(&at)).succeeded();
        Self(at)
    }

    /// With two files, a and b.
    pub fn fill(&self) {
        let fill = r#"fallocate -l $(df -B1 --output=avail "$0" | tail -1) "$0/a"; cat /dev/zero > "$0/b""#;
        finish(Command::new("sh").args(["-c", fill]).arg(&self.0));
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

#[test]
fn a_disk_that_fills_up_from_outside_is_named_and_costs_no_job() {
    let rack = Rack::up("--memory 4 --node-memory 96M --node-spill 384M");
    lose(&rack, "memory-0");
    let disk = SmallDisk::mount(rack.disk("memory-0"));
    rack.start("memory-0");
    rack.wait_for_state("memory-0", "up");
    let compute = stand_in(&rack);
    let job = compute.open_job(1, PLENTY);
    let all: Vec<_> = (0..320).map(|index| mebibyte(index, 1, false)).collect();
    write(&job, &all[..160]).unwrap();
    disk.fill();
    write(&job, &all[160..]).unwrap();
    wait_until("status names it", || rack.json("status")["problems"].to_string().contains("memory-0"));
    assert_right(&compute, &job, &all);
}
