//! Counts what a job holds by the kernel's account, and ends a job that is out of bounds.
//!
//! It runs in the shim, whose `/proc` lists only itself and the job. It trusts no table of ours, and takes none of their locks.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_pager::JobMemory;
use sk_protocol::job::Usage;
use sk_sys::maps::Maps;
use sk_sys::measuring::compare_address_spaces;

use crate::bounds::Bounds;
use crate::bounds::descriptors;
use crate::bounds::folder_locks::FolderLockFinder;
use crate::bounds::process_table;
use crate::bounds::procfs::{distinct, job_threads, numbers_in, read, sum_of};
use crate::bounds::stalls::{StallFinder, Stalls};
use crate::bounds::starvation::Starvation;
use crate::own_work::{Excuse, OwnWork};
use crate::stop::Stop;

const SHORTEST_INTERVAL: Duration = Duration::from_millis(100);
const LONGEST_INTERVAL: Duration = Duration::from_secs(1);
/// Counting may take this share of a CPU, until the interval is at its longest.
const TIME_SHARE: u32 = 100;
/// Counting mappings, descriptors and threads one by one is slower, and holds the job's `mmap` up.
const SURVEY_TIME_SHARE: u32 = 500;
const LONGEST_SURVEY_INTERVAL: Duration = Duration::from_secs(10);
const SHORTEST_LOOK_INTERVAL: Duration = Duration::from_millis(250);
const LONGEST_LOOK_INTERVAL: Duration = Duration::from_secs(2);
/// What the monitor gets to end the job in good order.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);
/// Roughly what the kernel holds for each.
const TASK_BYTES: u64 = 32 << 10;
const DESCRIPTOR_BYTES: u64 = 256;
/// A table of descriptors never shrinks, and a rebuilt process's has had room for the whole job's.
const SLOT_BYTES: u64 = 8;
const MAPPING_BYTES: u64 = 256;

struct Process {
    pid: u32,
    threads: u64,
    /// Of its address space. Forked relatives may count the same pages.
    resident_bytes: u64,
    page_table_bytes: u64,
    descriptor_slots: u64,
    descriptors: u64,
}

/// What the sampler and the rest of the shim tell each other.
#[derive(Default)]
pub struct Sampler {
    /// Set by [`Self::start`].
    bounds: Mutex<Option<Bounds>>,
    survey: Mutex<Survey>,
    stalls: Mutex<Stalls>,
    cpu_time: Mutex<Usage>,
    cpu_wait: Mutex<Duration>,
    memory_was_slow: AtomicBool,
    is_rebuilding: AtomicBool,
    pub own_work: OwnWork,
}

impl Sampler {
    pub fn start(
        self: &Arc<Self>,
        bounds: Bounds,
        uid: u32,
        stop: impl FnOnce(Stop) + Send + 'static,
    ) -> io::Result<()> {
        self.set_bounds(bounds);
        let sampler = self.clone();
        let watch = move || {
            stop(wait_for_excess(uid, &sampler));
            std::thread::sleep(STOP_TIMEOUT);
            std::process::exit(1)
        };
        std::thread::Builder::new().name("sampler".into()).spawn(watch).map(drop)
    }

    pub fn set_bounds(&self, bounds: Bounds) {
        *self.bounds.lock() = Some(bounds);
    }

    pub fn stalls(&self) -> Stalls {
        *self.stalls.lock()
    }

    /// As of the last survey, or the last call of [`Self::measure_cpu_time`].
    pub fn cpu_time(&self) -> Usage {
        *self.cpu_time.lock()
    }

    /// See [`Starvation::job_delay`].
    pub fn cpu_wait(&self) -> Duration {
        *self.cpu_wait.lock()
    }

    pub fn measure_cpu_time(&self) {
        let (found, mut known) = (process_table::cpu_time(), self.cpu_time.lock());
        // A process that is reaped during the count is missed.
        known.user_cpu_seconds = known.user_cpu_seconds.max(found.user_cpu_seconds);
        known.system_cpu_seconds = known.system_cpu_seconds.max(found.system_cpu_seconds);
    }

    /// While a job is rebuilt, each of its processes has a descriptor for every one of the job's files. Those are not charged.
    pub fn set_rebuilding(&self, is_rebuilding: bool) {
        match (self.is_rebuilding.swap(is_rebuilding, Ordering::SeqCst), is_rebuilding) {
            (false, true) => self.own_work.begin(),
            (true, false) => self.own_work.end(),
            _ => {}
        }
    }

    pub fn note_slow_memory_node(&self) {
        self.memory_was_slow.store(true, Ordering::Relaxed);
    }

    /// Others may be waiting, so this has a thread that no survey holds up.
    pub fn start_looking_for_stalls(self: &Arc<Self>, memory: JobMemory) -> io::Result<()> {
        let (sampler, mut finder) = (self.clone(), StallFinder::default());
        let (mut pause, mut write_backs) = (SHORTEST_LOOK_INTERVAL, 0..0);
        let (mut starvation, mut folders) = (Starvation::default(), FolderLockFinder::default());
        let look = move || {
            loop {
                std::thread::sleep(pause);
                let (began, earlier) =
                    (own_cpu_time(), std::mem::replace(&mut write_backs, memory.write_backs()));
                // A full memory node answers, and yet keeps faults waiting for room.
                let memory_is_slow =
                    sampler.memory_was_slow.swap(false, Ordering::Relaxed) || write_backs.start < earlier.end;
                if memory_is_slow {
                    finder.excuse_faults();
                }
                let threads = job_threads();
                let is_starved = starvation.look(&threads);
                *sampler.cpu_wait.lock() = starvation.job_delay();
                let mut stalls =
                    Stalls { folders: folders.look(&threads), ..finder.look(&threads, is_starved) };
                stalls.lingers_with_a_lock &= !is_starved && !memory.is_under_load_control();
                stalls.folders.is_slow_in_a_folder &= !is_starved && !memory_is_slow;
                stalls.folders.is_slow_in_a_file &= !is_starved && !memory_is_slow;
                *sampler.stalls.lock() = stalls;
                pause = ((own_cpu_time() - began) * TIME_SHARE)
                    .clamp(SHORTEST_LOOK_INTERVAL, LONGEST_LOOK_INTERVAL);
            }
        };
        std::thread::Builder::new().name("stall-finder".into()).spawn(look).map(drop)
    }

    /// A job can make a survey take long, so they have a thread of their own. Unparking it starts one.
    fn start_surveys(self: &Arc<Self>, uid: u32) -> io::Result<JoinHandle<()>> {
        let sampler = self.clone();
        std::thread::Builder::new().name("surveyor".into()).spawn(move || {
            loop {
                let began = Instant::now();
                let (processes, threads) = (list_processes(), job_threads());
                let mappings: u64 = spaces_of(&processes).iter().map(|space| count_mappings(space.pid)).sum();
                let held = descriptors::count(&threads, uid);
                let bytes = mappings * MAPPING_BYTES + held.bytes;
                *sampler.survey.lock() = Survey { began: Some(began), bytes, ports: held.ports };
                sampler.measure_cpu_time();
                let pause = began.elapsed() * SURVEY_TIME_SHARE;
                std::thread::park_timeout(pause.clamp(LONGEST_INTERVAL, LONGEST_SURVEY_INTERVAL));
            }
        })
    }
}

/// The time that a look spends waiting for a CPU is no reason to look less often.
fn own_cpu_time() -> Duration {
    nix::time::ClockId::CLOCK_THREAD_CPUTIME_ID.now().map_or(Duration::ZERO, Duration::from)
}

/// The slower counts, as they last were.
#[derive(Clone, Copy, Default)]
struct Survey {
    began: Option<Instant>,
    /// For mappings, and what lies behind descriptors.
    bytes: u64,
    ports: u64,
}

fn wait_for_excess(uid: u32, sampler: &Arc<Sampler>) -> Stop {
    let (mut interval, mut over_since, mut surveyor) = (SHORTEST_INTERVAL, None, None);
    let first_survey = Instant::now() + LONGEST_INTERVAL;
    let (mut excuse, mut mark) = (Excuse::default(), 0);
    loop {
        std::thread::sleep(interval);
        let (began, survey) = (Instant::now(), *sampler.survey.lock());
        let descriptor_bytes =
            if sampler.is_rebuilding.load(Ordering::SeqCst) { 0 } else { DESCRIPTOR_BYTES };
        let earlier_mark = std::mem::replace(&mut mark, sampler.own_work.mark());
        let processes = list_processes();
        let shim_bytes =
            processes.iter().find(|it| it.pid == std::process::id()).map_or(0, |it| it.resident_bytes);
        let excused = excuse.update(shim_bytes, sampler.own_work.has_run_since(earlier_mark));
        let bounds = sampler.bounds.lock().expect("the sampler has been started");
        let tasks: u64 = processes.iter().map(|process| process.threads).sum();
        if tasks > bounds.tasks {
            return bounds.out_of_tasks();
        }
        if survey.ports > bounds.ports {
            return bounds.out_of_ports();
        }
        let spaces = spaces_of(&processes);
        let sum = |bytes_of: fn(&Process) -> u64| spaces.iter().map(|space| bytes_of(space)).sum::<u64>();
        let kernel_bytes = tasks * TASK_BYTES
            + processes
                .iter()
                .map(|it| it.descriptor_slots * SLOT_BYTES + it.descriptors * descriptor_bytes)
                .sum::<u64>()
            + sum(|space| space.page_table_bytes);
        let is_over = |bytes| bytes + survey.bytes > bounds.bytes;
        let mut bytes = kernel_bytes + sum(|space| space.resident_bytes).saturating_sub(excused);
        if is_over(bytes) {
            // The shim may have grown since it was listed, and `excused` does not cover that.
            let share = |it: &Process| proportional_bytes(it).min(it.resident_bytes);
            bytes = kernel_bytes + sum(share).saturating_sub(excused);
        }
        interval = (began.elapsed() * TIME_SHARE).clamp(SHORTEST_INTERVAL, LONGEST_INTERVAL);
        match over_since {
            _ if !is_over(bytes) => over_since = None,
            // Memory that passes from one process to another during a count is counted twice, and a survey may be old.
            None => (over_since, interval) = (Some(began), Duration::ZERO),
            Some(_) if bytes > bounds.bytes || survey.began >= over_since => return bounds.out_of_memory(),
            Some(_) => interval = SHORTEST_INTERVAL,
        }
        if surveyor.is_none() && began >= first_survey {
            surveyor = sampler.start_surveys(uid).ok();
        }
        surveyor.iter().filter(|_| interval.is_zero()).for_each(|it| it.thread().unpark());
    }
}

fn spaces_of(processes: &[Process]) -> Vec<&Process> {
    distinct(processes, |left, right| compare_address_spaces(left.pid, right.pid))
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
            // The size of this folder is the number of its entries.
            descriptors: std::fs::metadata(format!("/proc/{pid}/fd")).map_or(0, |it| it.len()),
        }
    };
    numbers_in("/proc").map(describe).collect()
}

/// Each page divided among its sharers. This walks the page tables.
fn proportional_bytes(space: &Process) -> u64 {
    sum_of(&read(space.pid, "smaps_rollup"), &["Pss_Anon:", "Pss_Shmem:", "SwapPss:"]) << 10
}

fn count_mappings(pid: u32) -> u64 {
    Maps::open(pid as i32).map_or(0, |maps| maps.count() as u64)
}
