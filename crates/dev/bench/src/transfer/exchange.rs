//! What a job that pages asks of the link: reads of scattered pages, while as many others are overwritten.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::Result;
use sk_memory_client::{JobPages, MemoryClient, Urgency};
use sk_protocol::page::{PAGE_BYTES, PageVersion};
use sk_sys::buffer::PageBuffer;
use sk_testkit::stand_in::Pages;

use super::SPACE;
use crate::harness::procfs::cpu_seconds_except;
use crate::harness::stats::percentile;

const PERIOD: Duration = Duration::from_secs(1);
/// A thread waits when this many of its writes are unacknowledged.
const WRITES_IN_FLIGHT: usize = 8;

#[derive(Clone, Copy)]
struct Load {
    threads: usize,
    /// With none, the threads only write.
    read_pages: usize,
    writes: bool,
}

pub struct Exchange<'a> {
    pub client: &'a MemoryClient,
    pub read_job: &'a JobPages,
    pub stored: &'a [PageVersion],
    pub written_job: &'a JobPages,
    /// These are written in turn. Each changes pages that an earlier one wrote.
    pub rewrites: &'a [Arc<Pages>],
    pub writes_begun: AtomicUsize,
    pub memory_pids: &'a [u32],
}

impl Exchange<'_> {
    pub fn run(&self) -> Result<()> {
        // This makes the links, and fills the nodes.
        self.drive(Load { threads: 1, read_pages: 64, writes: true })?;
        println!(
            "threads  pages a read  writes   p50 µs   p99 µs  mean µs   pages/s  memory nodes' CPUs, µs a page"
        );
        for (threads, read_pages) in [(1, 1), (4, 1), (4, 8), (4, 64), (4, 256), (4, 0)] {
            for writes in [false, true].into_iter().filter(|&writes| writes || read_pages > 0) {
                self.measure(Load { threads, read_pages, writes })?;
            }
        }
        Ok(())
    }

    fn measure(&self, load: Load) -> Result<()> {
        let memory_seconds =
            || self.memory_pids.iter().map(|&pid| cpu_seconds_except(pid, "scrub")).sum::<f64>();
        let (began, before) = (Instant::now(), memory_seconds());
        let (times, pages): (Vec<_>, Vec<_>) = std::thread::scope(|scope| {
            let threads: Vec<_> = (0..load.threads).map(|_| scope.spawn(|| self.drive(load))).collect();
            threads.into_iter().map(|thread| thread.join().expect("a panic aborts")).collect::<Result<_>>()
        })?;
        let (seconds, memory) = (began.elapsed().as_secs_f64(), memory_seconds() - before);
        let (times, pages) = (times.concat(), pages.iter().sum::<usize>() as f64);
        let [p50, p99] = [0.5, 0.99].map(|fraction| percentile(&times, fraction));
        let mean = times.iter().sum::<f64>() / times.len() as f64;
        let Load { threads, read_pages, writes } = load;
        println!(
            "{threads:7} {read_pages:13} {:>7} {p50:8.1} {p99:8.1} {mean:8.1} {:9.0} {:18.1} {:10.2}",
            if writes { "yes" } else { "no" },
            pages / seconds,
            memory / seconds,
            memory * 1e6 / pages
        );
        Ok(())
    }

    /// One thread's part. Returns the microseconds of each read, and the pages that it moved in one direction.
    fn drive(&self, Load { read_pages, writes, .. }: Load) -> Result<(Vec<f64>, usize)> {
        let (mut reader, mut buffer) =
            (self.client.reader(Urgency::Demand), PageBuffer::new(read_pages.max(1) * PAGE_BYTES));
        reader.set_cpu_is_spare(true);
        let (began, mut times, mut in_flight) = (Instant::now(), Vec::new(), VecDeque::new());
        let (mut read, mut written) = (0, 0);
        while began.elapsed() < PERIOD {
            let choose = |_| self.stored[rand::random_range(0..self.stored.len())];
            let (wanted, asked): (Vec<_>, _) = ((0..read_pages).map(choose).collect(), Instant::now());
            reader.read(self.read_job, &wanted, &mut buffer[..read_pages * PAGE_BYTES])?;
            times.push(asked.elapsed().as_secs_f64() * 1e6);
            read += read_pages;
            let due = if read_pages == 0 { written + 1 } else { read };
            while writes && written < due {
                let batch = &self.rewrites[self.writes_begun.fetch_add(1, Relaxed) % self.rewrites.len()];
                in_flight.push_back(batch.write(self.written_job, SPACE));
                written += batch.versions.len();
                if in_flight.len() > WRITES_IN_FLIGHT {
                    let oldest = in_flight.pop_front().expect("it is not empty");
                    loop {
                        self.written_job.poll_writes();
                        if let Ok(outcome) = oldest.try_recv() {
                            break outcome?;
                        }
                    }
                }
            }
        }
        self.written_job.flush()?;
        Ok((times, read.max(written)))
    }
}
