//! What a job's memory has cost so far.

use std::time::Duration;

use hdrhistogram::Histogram;
use sk_protocol::job::JobReport;

use crate::table::PAGE;

#[derive(Default)]
pub struct Statistics {
    pub peak_total_pages: u64,
    pub peak_cached_pages: u64,
    pub peak_unpaged_pages: u64,
    pub faults: u64,
    pub misses: u64,
    pub fetched_pages: u64,
    pub written_pages: u64,
    pub stalled: Duration,
    delay: Delay,
    /// Microseconds. Made at the first fault, which most short jobs never take.
    latencies: Option<Histogram<u64>>,
}

/// What a short cache has cost since it was last asked.
#[derive(Default)]
struct Delay {
    stalled: Duration,
    /// A bit for each thread that stalled, by its id.
    threads: u64,
    background: Duration,
}

impl Statistics {
    /// A thread waited for something that a larger cache would have spared it.
    pub fn record_delay(&mut self, thread: u32, stall: Duration) {
        self.delay.stalled += stall;
        self.delay.threads |= 1 << (thread % 64);
    }

    pub fn record_background_work(&mut self, time: Duration) {
        self.delay.background += time;
    }

    /// Estimates how much later the job will end because of the paging since the last call.
    pub fn take_delay(&mut self, cpus: u32) -> Duration {
        let delay = std::mem::take(&mut self.delay);
        delay.stalled / delay.threads.count_ones().clamp(1, cpus.max(1)) + delay.background / cpus.max(1)
    }

    /// A thread waited this long, from when the pager read its fault until it was woken.
    /// `thread` is the one that waited for these pages, if any did.
    pub fn record_fetch(&mut self, pages: u64, thread: Option<u32>, took: Duration) {
        self.fetched_pages += pages;
        match thread {
            _ if pages == 0 => {}
            Some(thread) => {
                self.misses += 1;
                self.record_delay(thread, took);
            }
            None => self.record_background_work(took),
        }
    }

    pub fn record_stall(&mut self, stall: Duration) {
        self.stalled += stall;
        let latencies =
            self.latencies.get_or_insert_with(|| Histogram::new(2).expect("2 digits are allowed"));
        latencies.record(stall.as_micros() as u64).expect("the histogram grows to fit");
    }

    pub fn report(&self) -> JobReport {
        let quantile =
            |share| self.latencies.as_ref().map_or(0, |latencies| latencies.value_at_quantile(share));
        JobReport {
            peak_memory_bytes: self.peak_total_pages * PAGE,
            peak_cache_bytes: self.peak_cached_pages * PAGE,
            peak_unpaged_bytes: self.peak_unpaged_pages * PAGE,
            faults: self.faults,
            misses: self.misses,
            fetched_bytes: self.fetched_pages * PAGE,
            written_back_bytes: self.written_pages * PAGE,
            fault_p50_us: quantile(0.5),
            fault_p99_us: quantile(0.99),
            fault_max_us: quantile(1.0),
            stall_seconds: self.stalled.as_secs_f64(),
            ..JobReport::default()
        }
    }
}
