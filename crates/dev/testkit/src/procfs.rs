//! What the kernel says about processes, as opposed to what they say about themselves.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::process::Pid;
pub use rustix::process::Signal;

pub fn pids() -> impl Iterator<Item = u32> {
    fs::read_dir("/proc").unwrap().flatten().filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}

/// The fields of proc_pid_stat(5), from the state on.
pub fn stat(pid: u32) -> Option<Vec<String>> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    Some(text.rsplit_once(") ")?.1.split(' ').map(String::from).collect())
}

/// Sums the named lines of a file such as `status`.
fn bytes_in(pid: u32, file: &str, names: &[&str]) -> u64 {
    let text = fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap_or_default();
    let lines = text.lines().filter_map(|line| line.split_once(':')).filter(|(name, _)| names.contains(name));
    lines.filter_map(|(_, size)| size.trim().strip_suffix(" kB")?.parse::<u64>().ok()).sum::<u64>() * 1024
}

pub fn signal(pid: u32, signal: Signal) {
    let _ = rustix::process::kill_process(Pid::from_raw(pid.cast_signed()).expect("a pid"), signal);
}

/// Returns once the process runs no more of its code. `SIGSTOP` wakes only one thread, and the others go on until that has
/// had a CPU. It may be waiting in the kernel instead, so this waits for a second at most.
pub fn stop(pid: u32) {
    signal(pid, Signal::STOP);
    let began = Instant::now();
    while stat(pid).is_some_and(|fields| !"TtZ".contains(&fields[0])) && began.elapsed().as_secs() < 1 {
        std::thread::sleep(Duration::from_micros(100));
    }
}

/// To its threads and its session, since a CPU may be divided among either: autogroups, in sched(7).
pub fn give_lowest_priority(pid: u32) {
    _ = fs::write(format!("/proc/{pid}/autogroup"), "19");
    for thread in fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten() {
        let thread = thread.file_name().to_str().and_then(|name| Pid::from_raw(name.parse().ok()?));
        _ = rustix::process::setpriority_process(Some(thread.unwrap()), 19);
    }
}

/// False for a zombie whose threads have all gone.
pub fn is_alive(pid: u32) -> bool {
    stat(pid).is_some_and(|fields| fields[0] != "Z" || fields[17] != "1")
}

pub fn name_of(pid: u32) -> String {
    fs::read_to_string(format!("/proc/{pid}/comm")).unwrap_or_default().trim_end().into()
}

/// All that a compute monitor has started for jobs: their shims and their processes, but not the spare.
pub fn for_jobs(monitor: u32) -> Vec<u32> {
    let mut found = descendants(monitor);
    let zygote = zygote(monitor);
    found.retain(|&pid| Some(pid) != zygote);
    // There is one spare. A second would be a leak.
    if let Some(spare) = spare_shim(monitor) {
        let of_spare = descendants(spare);
        found.retain(|pid| *pid != spare && !of_spare.contains(pid));
    }
    found
}

/// The shim that waits for a compute node's next job.
pub fn spare_shim(monitor: u32) -> Option<u32> {
    descendants(monitor).into_iter().find(|&pid| name_of(pid) == "spare-shim")
}

/// The process that forks a compute node's shims. It is older than any that still has its name.
pub fn zygote(monitor: u32) -> Option<u32> {
    descendants(monitor).into_iter().find(|&pid| name_of(pid) == "shim-zygote")
}

/// The processes that serve a compute node's jobs, one each.
pub fn shims(monitor: u32) -> Vec<u32> {
    descendants(monitor).into_iter().filter(|&pid| name_of(pid) == "job-shim").collect()
}

pub fn descendants(ancestor: u32) -> Vec<u32> {
    let mut children = BTreeMap::<u32, Vec<u32>>::new();
    for (pid, fields) in pids().filter_map(|pid| Some((pid, stat(pid)?))) {
        children.entry(fields[1].parse().unwrap()).or_default().push(pid);
    }
    let mut found = children.remove(&ancestor).unwrap_or_default();
    let mut next = 0;
    while let Some(pid) = found.get(next) {
        found.extend(children.remove(pid).unwrap_or_default());
        next += 1;
    }
    found
}

/// Resident and swapped memory that is not a file's.
pub fn private_bytes(pid: u32) -> u64 {
    bytes_in(pid, "status", &["RssAnon", "RssShmem", "VmSwap"])
}

/// The addresses of the resident pages in a process's writable mappings.
pub fn resident_pages(pid: u32) -> Vec<u64> {
    const PAGE: u64 = 4096;
    let pagemap = fs::File::open(format!("/proc/{pid}/pagemap")).unwrap();
    let maps = fs::read_to_string(format!("/proc/{pid}/maps")).unwrap();
    let mut resident = Vec::new();
    for (range, _) in maps.lines().filter_map(|line| line.split_once(" rw")) {
        let (start, end) = range.split_once('-').unwrap();
        let [start, end] = [start, end].map(|address| u64::from_str_radix(address, 16).unwrap() / PAGE);
        let mut entries = vec![0; (end - start) as usize * 8];
        pagemap.read_exact_at(&mut entries, start * 8).unwrap();
        let present = (start..end).zip(entries.chunks(8)).filter(|(_, entry)| entry[7] & 0x80 != 0);
        resident.extend(present.map(|(page, _)| page * PAGE));
    }
    resident
}

/// Processes with this path among their arguments, and mounts below it.
pub fn traces_of(dir: &Path) -> Vec<String> {
    let dir = dir.to_str().unwrap();
    let commands = pids().filter_map(|pid| fs::read_to_string(format!("/proc/{pid}/cmdline")).ok());
    let mounts = fs::read_to_string("/proc/self/mounts").unwrap();
    commands
        .filter(|command| command.split('\0').skip(1).any(|argument| argument.starts_with(dir)))
        .chain(mounts.lines().filter(|mount| mount.contains(dir)).map(String::from))
        .collect()
}
