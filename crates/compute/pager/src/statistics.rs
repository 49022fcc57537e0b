//! How long a job's threads have waited for its memory.

use std::time::Duration;

use hdrhistogram::Histogram;
use parking_lot::{Mutex, MutexGuard};
use rustix::thread::sched_getcpu;
use sk_protocol::job::JobReport;
use sk_time_budget::waited;

/// Each CPU mostly writes to a part of its own.
pub struct Statistics(Box<[Part]>);

#[derive(Default)]
#[repr(align(128))]
struct Part(Mutex<Times>);

#[derive(Default)]
struct Times {
    stalled: Duration,
    /// Microseconds. Made at the first fault, which most short jobs never take.
    latencies: Option<Histogram<u64>>,
    /// What a short cache has cost since it was last asked: stalls, a bit for each thread that had one, and other work.
    delayed: Duration,
    delayed_threads: u64,
    background: Duration,
}

impl Statistics {
    pub fn new(cpus: usize) -> Self {
        Self((0..cpus.max(1)).map(|_| Part::default()).collect())
    }

    /// A thread waited this long, from when we saw its fault until we woke it. `is_delay` says that a larger cache would
    /// have spared it that.
    pub fn record_stall(&self, thread: u32, stall: Duration, is_delay: bool) {
        match stall.as_micros() {
            _ if !is_delay => waited!("first touches and the like", stall),
            ..30 => waited!("misses of    0 to 30 µs", stall),
            30..100 => waited!("misses of   30 to 100 µs", stall),
            100..1000 => waited!("misses of  100 to 1000 µs", stall),
            1000..8000 => waited!("misses of 1000 to 8000 µs", stall),
            8000.. => waited!("misses of 8000 µs or more", stall),
        }
        let mut times = self.here();
        times.stalled += stall;
        times
            .latencies
            .get_or_insert_with(histogram)
            .record(stall.as_micros() as u64)
            .expect("the histogram grows to fit");
        if is_delay {
            times.delayed += stall;
            times.delayed_threads |= 1 << (thread % 64);
        }
    }

    pub fn record_background_work(&self, time: Duration) {
        self.here().background += time;
    }

    /// Estimates how much later the job will end because of the paging since the last call.
    pub fn take_delay(&self) -> Duration {
        let (mut delayed, mut threads, mut background) = (Duration::ZERO, 0u64, Duration::ZERO);
        for mut times in self.0.iter().map(|part| part.0.lock()) {
            delayed += std::mem::take(&mut times.delayed);
            threads |= std::mem::take(&mut times.delayed_threads);
            background += std::mem::take(&mut times.background);
        }
        let cpus = self.0.len() as u32;
        let threads = threads.count_ones().max(1);
        // Threads beyond the CPUs may have waited together or one after another.
        delayed.div_f64(f64::from(threads * threads.min(cpus)).sqrt()) + background / cpus
    }

    pub fn report(&self) -> JobReport {
        let (mut stalled, mut latencies) = (Duration::ZERO, histogram());
        for times in self.0.iter().map(|part| part.0.lock()) {
            stalled += times.stalled;
            times.latencies.iter().for_each(|part| latencies.add(part).expect("the histogram grows to fit"));
        }
        JobReport {
            fault_p50_us: latencies.value_at_quantile(0.5),
            fault_p99_us: latencies.value_at_quantile(0.99),
            fault_max_us: latencies.value_at_quantile(1.0),
            stall_seconds: stalled.as_secs_f64(),
            ..JobReport::default()
        }
    }

    /// Passes over parts that are taken, since their holders may have been preempted.
    fn here(&self) -> MutexGuard<'_, Times> {
        let first = sched_getcpu() % self.0.len();
        let free = self.0[first..].iter().chain(&self.0[..first]).find_map(|part| part.0.try_lock());
        free.unwrap_or_else(|| self.0[first].0.lock())
    }
}

fn histogram() -> Histogram<u64> {
    Histogram::new(2).expect("2 digits are allowed")
}
