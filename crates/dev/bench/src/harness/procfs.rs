//! What the kernel says about other processes. One that has just exited counts as nothing.

use std::collections::BTreeMap;
use std::fs;

use sk_protocol::ids::Role;
use sk_protocol::size::KIB;
use sk_sys::measuring::same_address_space;
use sk_testkit::procfs::stat;

use crate::harness::rack::{Node, Rack};

pub fn descendants(pid: u32) -> Vec<u32> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let mut found = Vec::new();
    for thread in threads {
        let children = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
        for child in children.split_whitespace().filter_map(|child| child.parse().ok()) {
            found.push(child);
            found.extend(descendants(child));
        }
    }
    found
}

/// What a compute monitor has started.
#[derive(Default)]
pub struct Family {
    /// The processes that serve one job each, and hold its pager. Older builds have none.
    pub shims: Vec<u32>,
    /// The rest of the node's own, such as the zygote, the spare shim and what that has started.
    pub helpers: Vec<u32>,
    pub in_jobs: Vec<u32>,
}

pub fn family_of(monitor: u32) -> Family {
    let namespace = |pid| fs::read_link(format!("/proc/{pid}/ns/pid")).ok();
    let (mut family, mut outside_jobs) = (Family::default(), vec![namespace(monitor)]);
    // Parents come before their children.
    for pid in descendants(monitor) {
        let name = fs::read_to_string(format!("/proc/{pid}/comm")).unwrap_or_default();
        let is_shim = ["job-shim\n", "spare-shim\n"].contains(&&*name) && parent_of(pid) == Some(monitor);
        if is_shim {
            outside_jobs.push(namespace(pid));
        }
        if is_shim && name == "job-shim\n" {
            family.shims.push(pid);
        } else if is_shim {
            family.helpers.extend([vec![pid], descendants(pid)].concat());
        } else if family.helpers.contains(&pid) {
            continue;
        } else if outside_jobs.contains(&namespace(pid)) {
            family.helpers.push(pid);
        } else {
            family.in_jobs.push(pid);
        }
    }
    family
}

fn parent_of(pid: u32) -> Option<u32> {
    stat(pid)?.get(1)?.parse().ok()
}

/// Whether none of its threads is running.
pub fn is_still(pid: u32) -> bool {
    let mut threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads
        .all(|thread| !fs::read_to_string(thread.path().join("stat")).is_ok_and(|stat| stat.contains(") R ")))
}

/// One process for each address space among `pids`.
pub fn address_spaces(pids: &[u32]) -> Vec<u32> {
    let mut spaces: Vec<u32> = Vec::new();
    for &pid in pids {
        if !spaces.iter().any(|&earlier| same_address_space(earlier, pid)) {
            spaces.push(pid);
        }
    }
    spaces
}

/// Resident private and shared memory, without file data. Cheap, but blind to sharing between processes.
pub fn resident_bytes(pid: u32) -> u64 {
    sum_of_fields(&format!("/proc/{pid}/status"), ["RssAnon:", "RssShmem:"])
}

/// What a compute node holds outside its jobs. Their records and buffers are in the shims, not in the monitor.
pub fn compute_node_bytes(monitor: u32) -> u64 {
    let Family { shims, helpers, .. } = family_of(monitor);
    address_spaces(&[vec![monitor], shims, helpers].concat()).into_iter().map(resident_bytes).sum()
}

/// Like [`resident_bytes`], with each page divided among its sharers. This walks the page tables.
pub fn proportional_bytes(pid: u32) -> u64 {
    sum_of_fields(&format!("/proc/{pid}/smaps_rollup"), ["Pss_Anon:", "Pss_Shmem:"])
}

/// In use on the whole machine.
pub fn huge_page_bytes() -> u64 {
    sum_of_fields("/proc/meminfo", ["AnonHugePages:", "ShmemHugePages:"])
}

/// Which programs get transparent huge pages: `always`, `madvise` or `never`.
pub fn huge_page_setting() -> String {
    let choices = fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled").unwrap_or_default();
    choices.split(['[', ']']).nth(1).unwrap_or("never").into()
}

pub fn memory_bytes() -> u64 {
    sum_of_fields("/proc/meminfo", ["MemTotal:"])
}

/// Of all CPUs' time since the machine started: what its host has taken, and the whole.
pub fn stolen_and_all_ticks() -> (u64, u64) {
    let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
    let ticks: Vec<u64> = stat.split_whitespace().skip(1).take(8).filter_map(|it| it.parse().ok()).collect();
    (ticks.last().copied().unwrap_or(0), ticks.iter().sum())
}

pub fn cpu_model() -> String {
    let text = fs::read_to_string("/proc/cpuinfo").unwrap_or_default();
    let model = text.lines().find_map(|line| line.strip_prefix("model name")?.split_once(": "));
    model.map_or("unknown CPUs", |(_, model)| model).into()
}

fn sum_of_fields<const N: usize>(path: &str, names: [&str; N]) -> u64 {
    let text = fs::read_to_string(path).unwrap_or_default();
    let values = text.lines().filter_map(|line| names.iter().find_map(|name| line.strip_prefix(name)));
    values.filter_map(|value| value.trim_end_matches("kB").trim().parse::<u64>().ok()).sum::<u64>() * KIB
}

#[derive(Clone, Copy, Default)]
pub struct CpuSeconds {
    pub own: f64,
    /// The part of `own` that was outside the kernel.
    pub user: f64,
    /// Of the descendants that have been waited for.
    pub children: f64,
}

pub fn cpu_seconds(pid: u32) -> CpuSeconds {
    const TICKS_A_SECOND: f64 = 100.0;
    // proc_pid_stat(5): utime, stime, cutime and cstime are the 12th to 15th fields after the name.
    let fields = stat(pid).into_iter().flatten().skip(11).take(4);
    match fields.filter_map(|ticks| ticks.parse::<f64>().ok()).collect::<Vec<_>>()[..] {
        [user, system, child_user, child_system] => CpuSeconds {
            user: user / TICKS_A_SECOND,
            own: (user + system) / TICKS_A_SECOND,
            children: (child_user + child_system) / TICKS_A_SECOND,
        },
        _ => CpuSeconds::default(),
    }
}

/// Of its living threads whose names do not end this way.
pub fn cpu_seconds_except(pid: u32, ending: &str) -> f64 {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let nanoseconds = threads.filter_map(|thread| {
        let read = |file| fs::read_to_string(thread.path().join(file)).ok();
        read("comm").filter(|name| !name.trim_end().ends_with(ending))?;
        read("schedstat")?.split(' ').next()?.parse::<f64>().ok()
    });
    nanoseconds.sum::<f64>() / 1e9
}

/// Of each role's nodes together, and as `job` of the jobs. Shims count as their compute node's.
pub fn cpu_seconds_by_part(rack: &Rack, nodes: &[Node]) -> BTreeMap<&'static str, f64> {
    let mut parts = BTreeMap::new();
    for node in nodes {
        let [own, job] = node.pid.map_or([0.0; 2], |pid| match node.name.role {
            Role::Compute => compute_cpu_seconds(pid, || rack.ended_shims_cpu_seconds(node)),
            _ => [cpu_seconds(pid).own, 0.0],
        });
        *parts.entry(node.name.role.as_str()).or_default() += own;
        *parts.entry("job").or_default() += job;
    }
    parts
}

/// The node's own and its jobs'. The kernel adds an ended shim's to its job's, so the monitor says how much that was.
fn compute_cpu_seconds(monitor: u32, of_ended_shims: impl Fn() -> f64) -> [f64; 2] {
    const TRIES: usize = 5;
    let mut seconds = [0.0; 2];
    // A process that is reaped meanwhile would be counted twice or not at all.
    for _ in 0..TRIES {
        let Family { shims, helpers, in_jobs } = family_of(monitor);
        let (ended_shims, ours) = (of_ended_shims(), [vec![monitor], shims.clone(), helpers].concat());
        let sum = |pids: &[u32], part: fn(CpuSeconds) -> f64| {
            pids.iter().map(|&pid| part(cpu_seconds(pid))).sum::<f64>()
        };
        let job = sum(&ours, |it| it.children) + sum(&in_jobs, |it| it.own + it.children);
        seconds = [sum(&ours, |it| it.own) + ended_shims, job - ended_shims];
        let after = family_of(monitor);
        if (after.shims, after.in_jobs) == (shims, in_jobs) {
            break;
        }
    }
    seconds
}

/// The most that a process has had in RAM, not counting the files that it maps now.
pub fn peak_private_bytes(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let bytes = |field: &str| {
        let line = status.lines().find_map(|line| line.strip_prefix(field));
        line.and_then(|line| line.split_whitespace().next()?.parse::<u64>().ok()).unwrap_or(0) << 10
    };
    bytes("VmHWM:").saturating_sub(bytes("RssFile:"))
}
