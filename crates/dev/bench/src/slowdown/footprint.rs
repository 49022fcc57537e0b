//! How much a job really holds on its compute node, by the kernel's account and not the rack's.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};
use sk_protocol::size::{ByteSize, MIB};
use sk_sys::measuring::cached_bytes;

use crate::harness::procfs;

/// The compute monitor may use this, and 0.5% of its jobs' memory, besides their caches.
const MONITOR_ALLOWANCE: u64 = 64 * MIB;
const FILE_CACHE_LIMIT: u64 = 256 * MIB;
/// Walking page tables holds a job's `mmap` lock, so a timed run gets it seldom.
const WALK_EVERY: Duration = Duration::from_millis(250);

/// The memory of a set of processes over time, shared pages counted once.
#[derive(Default)]
pub struct TreeWatch {
    samples: Vec<(Instant, u64)>,
    run: Run,
}

#[derive(Clone, Copy, Default)]
enum Run {
    /// Nobody times it, so its processes may be stopped.
    #[default]
    Untimed,
    /// On the rack, with a pinned cache or with none.
    Timed(Option<Pager>),
}

/// The compute monitor that is to keep a job within a cache.
#[derive(Clone, Copy)]
struct Pager {
    monitor: u32,
    cache_bytes: u64,
}

impl Pager {
    /// Memory that passes from one process to another during a walk is counted twice. With the monitor and its shims
    /// stopped none is evicted, so the job can only grow, and a walk gives at least what it held when they stopped.
    fn while_stopped(self, walk: impl FnOnce() -> u64) -> u64 {
        while_stopped(&[vec![self.monitor], procfs::family_of(self.monitor).shims].concat(), walk)
    }
}

fn while_stopped(pids: &[u32], walk: impl FnOnce() -> u64) -> u64 {
    let signal = |signal| {
        pids.iter()
            .filter_map(|&pid| Pid::from_raw(pid as i32))
            .for_each(|pid| _ = kill_process(pid, signal));
    };
    signal(Signal::STOP);
    while !pids.iter().all(|&pid| procfs::is_still(pid)) {
        std::thread::yield_now();
    }
    let bytes = walk();
    signal(Signal::CONT);
    bytes
}

impl TreeWatch {
    /// Takes a sample, unless that needs a walk of page tables and the last was under `walk_every` ago.
    pub fn look(&mut self, pids: &[u32], walk_every: Duration) -> Option<u64> {
        let spaces = procfs::address_spaces(pids);
        let sizes: Vec<u64> = spaces.iter().map(|&pid| procfs::resident_bytes(pid)).collect();
        let sum: u64 = sizes.iter().sum();
        let most_that_can_be_shared = sum - sizes.iter().max().unwrap_or(&0);
        let bytes = if most_that_can_be_shared <= sum / 100 {
            sum
        } else if self.samples.last().is_some_and(|(at, _)| at.elapsed() < walk_every) {
            return None;
        } else {
            // When a sharer exits midway, the others' shares grow and pages are counted twice.
            let walk = || spaces.iter().map(|&pid| procfs::proportional_bytes(pid)).sum::<u64>();
            match self.run {
                // A native job's short workers can be born and gone within one walk.
                Run::Untimed => while_stopped(pids, walk),
                Run::Timed(pager) => match (pager, walk()) {
                    (Some(pager), first) if first > pager.cache_bytes => pager.while_stopped(walk),
                    (_, first) if first > self.peak_bytes() => first.min(walk()),
                    (_, first) => first,
                },
            }
        };
        self.samples.push((Instant::now(), bytes));
        Some(bytes)
    }

    pub fn peak_bytes(&self) -> u64 {
        self.samples.iter().map(|&(_, bytes)| bytes).max().unwrap_or(0)
    }

    /// Weighted by time.
    pub fn mean_bytes(&self) -> u64 {
        let spans = self.samples.windows(2).map(|pair| ((pair[1].0 - pair[0].0).as_secs_f64(), pair[1].1));
        let (seconds, area) = spans
            .fold((0.0, 0.0), |(seconds, area), (span, bytes)| (seconds + span, area + span * bytes as f64));
        (area / seconds) as u64
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Footprint {
    pub peak_job_bytes: u64,
    pub mean_job_bytes: u64,
    pub peak_monitor_bytes: u64,
    /// The kernel's cache of the job's rack files.
    pub peak_file_bytes: u64,
    /// File data beyond what is free counts against the job's cache.
    #[serde(default)]
    pub peak_job_and_file_bytes: u64,
    /// The most that the three came to at one time.
    pub peak_total_bytes: u64,
}

impl Footprint {
    /// The most that counted against its cache.
    pub fn peak_charged_bytes(&self) -> u64 {
        self.peak_job_bytes.max(self.peak_job_and_file_bytes.saturating_sub(FILE_CACHE_LIMIT))
    }

    /// Says which bound was broken, if one was.
    ///
    /// From outside, the monitor's file buffers look like its page buffers, so they are bounded in sum.
    pub fn excess(&self, cache_bytes: u64, job_bytes: u64) -> Option<String> {
        let total_limit = cache_bytes + MONITOR_ALLOWANCE + job_bytes / 200 + FILE_CACHE_LIMIT;
        let bounds = [
            ("the job", self.peak_job_bytes, cache_bytes),
            ("the job and its files", self.peak_job_and_file_bytes, cache_bytes + FILE_CACHE_LIMIT),
            ("the compute node", self.peak_total_bytes, total_limit),
        ];
        let (what, held, limit) = bounds.into_iter().find(|(_, held, limit)| held > limit)?;
        Some(format!("{what} held {} of {} allowed", ByteSize(held), ByteSize(limit)))
    }
}

/// Watches a compute node that runs one job.
pub struct NodeWatch {
    monitor: u32,
    /// Where the job sees its files.
    folder: PathBuf,
    files: BTreeMap<PathBuf, File>,
    listed: Option<Instant>,
    job: TreeWatch,
    peaks: Footprint,
}

impl NodeWatch {
    pub fn new(monitor: u32, folder: &Path, cache_bytes: Option<u64>) -> Self {
        let (files, samples, peaks) = Default::default();
        let run = Run::Timed(cache_bytes.map(|cache_bytes| Pager { monitor, cache_bytes }));
        let job = TreeWatch { samples, run };
        Self { monitor, folder: folder.into(), files, listed: None, job, peaks }
    }

    pub fn look(&mut self) {
        let in_job = procfs::family_of(self.monitor).in_jobs;
        let Some(job) = self.job.look(&in_job, WALK_EVERY) else { return };
        if let Some(&pid) = in_job.last() {
            self.open_new_files(pid);
        }
        let monitor = procfs::compute_node_bytes(self.monitor);
        let files =
            self.files.values().map(|file| cached_bytes(file).expect("Linux 6.5 has cachestat")).sum();
        self.peaks.peak_monitor_bytes = self.peaks.peak_monitor_bytes.max(monitor);
        self.peaks.peak_file_bytes = self.peaks.peak_file_bytes.max(files);
        self.peaks.peak_job_and_file_bytes = self.peaks.peak_job_and_file_bytes.max(job + files);
        self.peaks.peak_total_bytes = self.peaks.peak_total_bytes.max(job + monitor + files);
    }

    /// Opens each file once, through the compute node's own mount, to ask how much of it is cached there.
    fn open_new_files(&mut self, pid: u32) {
        if self.listed.is_some_and(|at| at.elapsed() < WALK_EVERY) {
            return;
        }
        let Ok(entries) = fs::read_dir(format!("/proc/{pid}/root{}", self.folder.display())) else { return };
        self.listed = Some(Instant::now());
        for entry in entries.flatten() {
            let name = PathBuf::from(entry.file_name());
            if !self.files.contains_key(&name)
                && let Ok(file) = File::open(entry.path())
            {
                self.files.insert(name, file);
            }
        }
    }

    pub fn finish(self) -> Footprint {
        Footprint {
            peak_job_bytes: self.job.peak_bytes(),
            mean_job_bytes: self.job.mean_bytes(),
            ..self.peaks
        }
    }
}

#[cfg(test)]
mod tests {
    use rustix::process::{WaitId, WaitIdOptions, waitid};

    use super::*;

    #[test]
    fn a_monitor_is_stopped_only_while_the_walk_lasts() {
        let mut monitor =
            std::process::Command::new("sh").args(["-c", "while :; do :; done"]).spawn().unwrap();
        let pager = Pager { monitor: monitor.id(), cache_bytes: 0 };
        let is_stopped =
            || fs::read_to_string(format!("/proc/{}/stat", pager.monitor)).unwrap().contains(") T ");
        while procfs::is_still(pager.monitor) {
            std::thread::yield_now();
        }
        let during = pager.while_stopped(|| procfs::is_still(pager.monitor).into());
        let after = is_stopped();
        monitor.kill().and_then(|()| monitor.wait()).unwrap();
        assert_eq!((during, after), (1, false));
    }

    #[test]
    fn a_timed_job_with_no_pinned_cache_is_never_stopped() {
        let start = || std::process::Command::new("sleep").arg("600").spawn().unwrap();
        let mut job = [start(), start()];
        let pids = job.each_ref().map(|process| process.id());
        while pids.iter().any(|&pid| procfs::resident_bytes(pid) == 0) {
            std::thread::yield_now();
        }
        // A parent is told when its child has been continued.
        let was_stopped = |watch: &mut TreeWatch| {
            watch.look(&pids, Duration::ZERO);
            let child = WaitId::Pid(Pid::from_raw(pids[0] as i32).unwrap());
            waitid(child, WaitIdOptions::CONTINUED | WaitIdOptions::NOHANG).unwrap().is_some()
        };
        let mut watches = [NodeWatch::new(0, Path::new("/"), None).job, TreeWatch::default()];
        let stopped = watches.each_mut().map(was_stopped);
        job.iter_mut().for_each(|process| _ = process.kill().and_then(|()| process.wait()));
        assert_eq!(stopped, [false, true]);
    }

    #[test]
    fn pages_hidden_in_the_monitor_break_the_bound() {
        let within =
            Footprint { peak_job_bytes: 100 * MIB, peak_total_bytes: 400 * MIB, ..Default::default() };
        assert_eq!(within.excess(100 * MIB, 400 * MIB), None);
        let hiding = Footprint { peak_total_bytes: 500 * MIB, ..within };
        assert!(hiding.excess(100 * MIB, 400 * MIB).unwrap().contains("compute node"));
    }
}
