//! The thread that controls a job's load while it pages, and samples its peak while it has several processes.

use std::io::Read;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, OnceLock};
use std::thread::Thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_cache::load::{self, Scheduler};
use sk_cache::policy::Heuristic;
use sk_cache::policy::load::{Activity, Controller};
use sk_cache::sharing;
use sk_cache::table::PAGE;

use crate::job::{Job, Paged};
use crate::poller::Poller;

/// A thread that always works for long between its faults does not show what they cost.
const LEAST_FAULT_COST: Duration = Duration::from_micros(5);
const MOST_FAULT_COST: Duration = Duration::from_micros(20);
const SHORTEST_SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// Sampling takes at most one part in this many of one CPU.
const SAMPLE_TIME_DIVISOR: u32 = 30;
/// And it holds up a shard for one part in this many of the time.
const RECOUNT_TIME_DIVISOR: u32 = 50;

pub struct Housekeeping {
    job: Arc<Job>,
    thread: OnceLock<Option<Thread>>,
    is_paging: AtomicBool,
    /// A process's end is often the peak, so it has samples of its own.
    next_parting_sample: Mutex<Instant>,
}

impl Housekeeping {
    pub fn new(job: Arc<Job>) -> Arc<Self> {
        Arc::new(Self {
            job,
            thread: OnceLock::new(),
            is_paging: false.into(),
            next_parting_sample: Mutex::new(Instant::now()),
        })
    }

    pub fn note_eviction(self: &Arc<Self>) {
        if !self.is_paging.load(Relaxed) && !self.is_paging.swap(true, SeqCst) {
            self.wake();
        }
    }

    /// Without its thread, the job merely has no load control.
    pub fn wake(self: &Arc<Self>) {
        let start = || {
            let housekeeping = self.clone();
            self.job.spawn("housekeeping", move || housekeeping.run()).ok()
        };
        self.thread.get_or_init(start).iter().for_each(Thread::unpark);
    }

    pub fn close(&self) {
        self.thread.get().into_iter().flatten().for_each(Thread::unpark);
    }

    pub fn note_parting(&self) {
        let mut next = self.next_parting_sample.lock();
        if self.job.space_count() > 1 && Instant::now() >= *next {
            *next = sample_peak(&self.job);
        }
    }

    fn run(&self) {
        let (job, began) = (&*self.job, Instant::now());
        let (mut control, mut next_review, mut next_sample, mut has_held) =
            (Controller::new(began), None, began, false);
        while !job.signals.is_closed() {
            let now = Instant::now();
            if next_review.is_none()
                && job.cache.policies().has(Heuristic::LoadControl)
                && self.is_paging.load(SeqCst)
            {
                next_review = Some(now);
            }
            if next_review.is_some_and(|due| due <= now) {
                next_review =
                    load::review(&job.cache, &job.reclaimer, &mut control, job, now).map(|wait| now + wait);
                self.is_paging.store(next_review.is_some(), SeqCst);
            }
            if load::is_in_force(&job.cache) && !std::mem::replace(&mut has_held, true) {
                tracing::info!(job = %job.attempt.job, "a job's threads are under load control");
            }
            let is_sampling = job.space_count() > 1;
            if is_sampling && next_sample <= now {
                next_sample = sample_peak(job);
            }
            match next_review.into_iter().chain(is_sampling.then_some(next_sample)).min() {
                Some(due) => std::thread::park_timeout(due.saturating_duration_since(Instant::now())),
                None => std::thread::park(),
            }
        }
    }
}

impl Scheduler for Job {
    fn cpus(&self) -> usize {
        self.signals.pollers.len()
    }

    fn fault_cost(&self) -> Duration {
        let costs = self.signals.pollers.iter().filter_map(Poller::shortest_absence);
        costs.min().unwrap_or_default().clamp(LEAST_FAULT_COST, MOST_FAULT_COST)
    }

    fn cpu_time(&self, thread: u32) -> Option<Duration> {
        let (ran, _) = sk_sys::procfs::scheduled_times(&read_of_thread(self, thread, "schedstat")?)?;
        Some(ran.saturating_sub(self.signals.spins.time_spun(thread)))
    }

    fn activity(&self, thread: u32) -> Activity {
        match read_of_thread(self, thread, "syscall") {
            // A zombie has no stack.
            Some(call) if call.starts_with("-1 0x0 ") => Activity::Gone,
            Some(call) if call.starts_with("running") || call.starts_with("-1") => Activity::Busy,
            Some(_) => Activity::Blocked,
            None => Activity::Gone,
        }
    }
}

fn read_of_thread(job: &Job, thread: u32, file: &str) -> Option<String> {
    sk_sys::procfs::read_of_thread(job.resolve(thread)?, file).ok()
}

/// Records how much memory the job really has, which the books cannot tell while processes may share pages.
/// Returns when that is next worth doing.
fn sample_peak(job: &Job) -> Instant {
    let (began, processes, budget) = (Instant::now(), job.processes(), job.cache.budget());
    let resident = match budget.counts().inherited {
        0 => u64::MAX,
        _ => processes.iter().filter_map(proportional_pages).sum::<u64>() + job.shared.cached_pages(),
    };
    let recounting = Instant::now();
    // A process that has just come or gone would have upset the shares.
    if job.space_count() == processes.len() {
        sharing::recount(&job.cache);
        if resident != u64::MAX {
            budget.correct(resident);
            job.cache.settle();
        }
        let counts = budget.counts();
        budget.record_peaks_without(counts.cached.saturating_sub(resident).min(counts.inherited), true);
    }
    began
        + SHORTEST_SAMPLE_INTERVAL
            .max(began.elapsed() * SAMPLE_TIME_DIVISOR)
            .max(recounting.elapsed() * RECOUNT_TIME_DIVISOR)
}

/// A process's anonymous pages, each divided among those who share it.
fn proportional_pages(paged: &Paged) -> Option<u64> {
    let mut rollup = String::new();
    paged.process.inside().ok()?.agent.open_proc("smaps_rollup").ok()?.read_to_string(&mut rollup).ok()?;
    let kib = rollup.lines().find_map(|line| line.strip_prefix("Pss_Anon:")?.strip_suffix("kB"))?;
    Some(kib.trim().parse::<u64>().ok()? * 1024 / PAGE)
}
