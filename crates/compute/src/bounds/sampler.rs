//! Counts what a job holds by the kernel's account, and ends a job that is out of bounds.
//!
//! It runs in the shim, whose `/proc` lists only itself and the job. It trusts no table of ours, and takes none of their locks.

use std::fs;
use std::io::{self, BufRead, BufReader};
use std::time::{Duration, Instant};

use sk_sys::measuring::compare_address_spaces;

use super::Bounds;
use crate::jobs::Stop;

const SHORTEST_INTERVAL: Duration = Duration::from_millis(100);
const LONGEST_INTERVAL: Duration = Duration::from_secs(1);
/// Counting may take this share of a CPU, until the interval is at its longest.
const TIME_SHARE: u32 = 100;
/// Counting mappings is slower, and holds the job's `mmap` up.
const MAPPINGS_TIME_SHARE: u32 = 1000;
const LONGEST_MAPPINGS_INTERVAL: Duration = Duration::from_secs(10);
/// What the monitor gets to end the job in good order.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);
/// Roughly what the kernel holds for each.
const TASK_BYTES: u64 = 32 << 10;
const DESCRIPTOR_BYTES: u64 = 256;
const MAPPING_BYTES: u64 = 256;

struct Process {
    pid: u32,
    threads: u64,
    /// Of its address space. Forked relatives may count the same pages.
    resident_bytes: u64,
    page_table_bytes: u64,
    descriptor_slots: u64,
}

pub fn start(bounds: Bounds, stop: impl FnOnce(Stop) + Send + 'static) -> io::Result<()> {
    let watch = move || {
        stop(wait_for_excess(bounds));
        std::thread::sleep(STOP_TIMEOUT);
        std::process::exit(1)
    };
    std::thread::Builder::new().name("sampler".into()).spawn(watch).map(drop)
}

fn wait_for_excess(bounds: Bounds) -> Stop {
    let (mut interval, mut was_over) = (SHORTEST_INTERVAL, false);
    let (mut mappings, mut mappings_due) = (0, Instant::now() + LONGEST_INTERVAL);
    loop {
        std::thread::sleep(interval);
        let began = Instant::now();
        let processes = list_processes();
        let tasks: u64 = processes.iter().map(|process| process.threads).sum();
        if tasks > bounds.tasks {
            return bounds.out_of_tasks();
        }
        let spaces = one_for_each_address_space(&processes);
        let kernel_bytes = tasks * TASK_BYTES
            + processes.iter().map(|process| process.descriptor_slots * DESCRIPTOR_BYTES).sum::<u64>()
            + spaces.iter().map(|space| space.page_table_bytes).sum::<u64>()
            + mappings * MAPPING_BYTES;
        let exceeds = |bytes_of: fn(&Process) -> u64| {
            kernel_bytes + spaces.iter().map(|space| bytes_of(space)).sum::<u64>() > bounds.bytes
        };
        let is_over = exceeds(|space| space.resident_bytes) && exceeds(proportional_bytes);
        // Memory that passes from one process to another during a count is counted twice.
        if is_over && was_over {
            return bounds.out_of_memory();
        }
        was_over = is_over;
        interval = (began.elapsed() * TIME_SHARE).clamp(SHORTEST_INTERVAL, LONGEST_INTERVAL);
        if is_over {
            interval = Duration::ZERO;
        }
        if is_over || began >= mappings_due {
            let began = Instant::now();
            mappings = spaces.iter().map(|space| count_mappings(space.pid)).sum();
            let pause = began.elapsed() * MAPPINGS_TIME_SHARE;
            mappings_due = Instant::now() + pause.clamp(LONGEST_INTERVAL, LONGEST_MAPPINGS_INTERVAL);
        }
    }
}

fn numbers_in(folder: &str) -> impl Iterator<Item = u32> + use<> {
    fs::read_dir(folder)
        .into_iter()
        .flatten()
        .flatten()
        .filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}

fn list_processes() -> Vec<Process> {
    let describe = |pid| {
        let status = read(pid, "status");
        // A process whose first thread has exited shows its memory only under the others.
        let has_memory = |(_, status): &(u32, String)| status.contains("\nVmPTE:");
        let others = || {
            numbers_in(&format!("/proc/{pid}/task")).map(|tid| (tid, read(tid, "status"))).find(has_memory)
        };
        let first = (pid, status);
        let (pid, status) = if has_memory(&first) { first } else { others().unwrap_or(first) };
        Process {
            pid,
            threads: sum_of(&status, &["Threads:"]),
            resident_bytes: sum_of(&status, &["RssAnon:", "RssShmem:", "VmSwap:"]) << 10,
            page_table_bytes: sum_of(&status, &["VmPTE:"]) << 10,
            descriptor_slots: sum_of(&status, &["FDSize:"]),
        }
    };
    numbers_in("/proc").map(describe).collect()
}

/// Processes may die meanwhile, so the order need not be one that a sort would accept.
fn one_for_each_address_space(processes: &[Process]) -> Vec<&Process> {
    let mut spaces: Vec<&Process> = Vec::new();
    for process in processes {
        let order = |space: &&Process| {
            compare_address_spaces(space.pid, process.pid).unwrap_or(std::cmp::Ordering::Less)
        };
        if let Err(place) = spaces.binary_search_by(order) {
            spaces.insert(place, process);
        }
    }
    spaces
}

/// Each page divided among its sharers. This walks the page tables.
fn proportional_bytes(space: &Process) -> u64 {
    sum_of(&read(space.pid, "smaps_rollup"), &["Pss_Anon:", "Pss_Shmem:", "SwapPss:"]) << 10
}

fn count_mappings(pid: u32) -> u64 {
    let lines = fs::File::open(format!("/proc/{pid}/maps")).map(|maps| BufReader::new(maps).split(b'\n'));
    lines.map_or(0, |lines| lines.map_while(Result::ok).count() as u64)
}

/// Empty if the process is gone. Its name may be any bytes.
fn read(pid: u32, file: &str) -> String {
    String::from_utf8_lossy(&fs::read(format!("/proc/{pid}/{file}")).unwrap_or_default()).into_owned()
}

fn sum_of(text: &str, labels: &[&str]) -> u64 {
    let values = text.lines().filter_map(|line| labels.iter().find_map(|label| line.strip_prefix(label)));
    values.filter_map(|value| value.trim_end_matches("kB").trim().parse::<u64>().ok()).sum()
}
