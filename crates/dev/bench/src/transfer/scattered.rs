//! Reads of random pages through a fetcher: what one costs alone, and what memory nodes spend under a flood.

use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use sk_memory_client::{Fetcher, JobPages, MemoryClient, Urgency};
use sk_protocol::ids::Role;
use sk_protocol::page::{PAGE_BYTES, PageVersion};
use sk_sys::buffer::PageBuffer;

use self::Shape::{Adjacent, Apart};
use crate::harness::procfs::cpu_seconds_except;
use crate::harness::rack::Rack;
use crate::harness::stats::{median, percentile};

const SHAPES: [Shape; 6] = [Apart(1), Apart(8), Apart(64), Apart(512), Adjacent(64), Adjacent(512)];
const PERIOD: Duration = Duration::from_secs(1);
const FLOOD_THREADS: usize = 4;
/// Each thread keeps this many reads in flight, or fewer if they have more pages together.
const FLOOD_READS: usize = 8;
const FLOOD_PAGES: usize = 1024;

/// The pages of one read.
#[derive(Clone, Copy, Debug)]
enum Shape {
    Apart(usize),
    Adjacent(usize),
}

impl Shape {
    fn pages(self) -> usize {
        let (Apart(pages) | Adjacent(pages)) = self;
        pages
    }
}

pub struct Scattered<'a> {
    pub client: &'a MemoryClient,
    pub job: &'a JobPages,
    pub pages: &'a [PageVersion],
    pub rack: &'a Rack,
    pub memory_pids: Vec<u32>,
}

/// In microseconds.
struct Cost {
    waited: f64,
    /// In calls that had something to do.
    worked: f64,
}

impl Scattered<'_> {
    pub fn run(&self) -> Result<()> {
        let mut fetcher = self.client.fetcher();
        for whose in ["a process's", "a thread's"] {
            fetcher = self.client.fetcher();
            println!(
                "{whose} first read of 8 pages takes {:.0} µs",
                self.read_alone(&mut fetcher, &mut buffer(8), Apart(8))?.waited
            );
        }
        println!(
            "pages of a read   p50 µs   p99 µs   compute µs a read, a page | flooded: pages/s, memory µs a page, not polling"
        );
        for shape in SHAPES {
            let (name, size) = (format!("{shape:?}"), shape.pages());
            let (began, mut costs, mut buffer) = (Instant::now(), Vec::new(), buffer(size));
            while began.elapsed() < PERIOD {
                costs.push(self.read_alone(&mut fetcher, &mut buffer, shape)?);
            }
            let waits: Vec<_> = costs.iter().map(|cost| cost.waited).collect();
            let [p50, p99] = [0.5, 0.99].map(|fraction| percentile(&waits, fraction));
            let work = median(&costs.iter().map(|cost| cost.worked).collect::<Vec<_>>());
            let before = self.serving()?;
            let (rate, memory) = self.flood(shape)?;
            let after = self.serving()?;
            let serving = (after.0 - before.0) / (after.1 - before.1);
            println!(
                "{name:15} {p50:8.1} {p99:8.1} {work:19.1} {:7.2} | {rate:16.0} {memory:17.2} {serving:12.2}",
                work / size as f64
            );
        }
        println!("a poll that finds nothing takes {:.2} µs", self.empty_poll(&mut fetcher)?);
        println!("the fetcher's own estimate is {:?}", fetcher.link());
        std::thread::sleep(Duration::from_millis(100));
        let before = self.memory_seconds();
        std::thread::sleep(PERIOD);
        let idle = (self.memory_seconds() - before) / PERIOD.as_secs_f64() / self.memory_pids.len() as f64;
        println!("an idle memory node uses {:.1}% of a CPU", idle * 100.0);
        Ok(())
    }

    fn choose(&self, shape: Shape) -> Vec<PageVersion> {
        let run = |length| &self.pages[rand::random_range(0..self.pages.len() / length) * length..][..length];
        match shape {
            Apart(pages) => (0..pages).map(|_| run(1)[0]).collect(),
            Adjacent(pages) => run(pages).to_vec(),
        }
    }

    /// Spins outside the fetcher, so that waiting does not count as work.
    fn read_alone(
        &self,
        fetcher: &mut Fetcher<PageBuffer>,
        buffer: &mut Option<PageBuffer>,
        shape: Shape,
    ) -> Result<Cost> {
        let (wanted, began) = (self.choose(shape), Instant::now());
        fetcher.submit(self.job, Urgency::Demand, wanted, buffer.take().expect("it was put back"));
        let mut worked = began.elapsed();
        while buffer.is_none() {
            let is_readable =
                || poll(&mut [PollFd::new(fetcher, PollFlags::IN)], Some(&Timespec::default())) == Ok(1);
            while fetcher.deadline().is_some_and(|deadline| deadline > Instant::now()) && !is_readable() {}
            let now = Instant::now();
            if let Some(fetched) = fetcher.poll(now) {
                fetched.outcome?;
                *buffer = Some(fetched.into);
            }
            worked += now.elapsed();
        }
        Ok(Cost { waited: microseconds(began.elapsed()), worked: microseconds(worked) })
    }

    /// Nearly all polls are empty while one page is awaited.
    fn empty_poll(&self, fetcher: &mut Fetcher<PageBuffer>) -> Result<f64> {
        let (mut times, mut buffer) = (Vec::new(), PageBuffer::new(PAGE_BYTES));
        for _ in 0..1000 {
            fetcher.submit(self.job, Urgency::Demand, self.choose(Apart(1)), buffer);
            buffer = loop {
                let now = Instant::now();
                match fetcher.poll(now) {
                    Some(fetched) => break fetched.outcome.map(|()| fetched.into)?,
                    None => times.push(microseconds(now.elapsed())),
                }
            };
        }
        Ok(median(&times))
    }

    /// Pages a second, and all the CPU time of memory nodes for each, polling included.
    fn flood(&self, shape: Shape) -> Result<(f64, f64)> {
        let size = shape.pages();
        let (began, before) = (Instant::now(), self.memory_seconds());
        let flood = || -> Result<usize> {
            let (mut fetcher, mut pages) = (self.client.fetcher(), 0);
            for _ in 0..FLOOD_READS.min(FLOOD_PAGES / size) {
                fetcher.submit(
                    self.job,
                    Urgency::Demand,
                    self.choose(shape),
                    PageBuffer::new(size * PAGE_BYTES),
                );
            }
            while !fetcher.is_idle() {
                let Some(fetched) = fetcher.poll(Instant::now()) else { continue };
                fetched.outcome?;
                pages += size;
                if began.elapsed() < PERIOD {
                    fetcher.submit(self.job, Urgency::Demand, self.choose(shape), fetched.into);
                }
            }
            Ok(pages)
        };
        let pages = std::thread::scope(|scope| {
            let threads = [(); FLOOD_THREADS].map(|()| scope.spawn(flood));
            threads.into_iter().map(|thread| thread.join().expect("a panic aborts")).sum::<Result<usize>>()
        })? as f64;
        Ok((pages / began.elapsed().as_secs_f64(), (self.memory_seconds() - before) * 1e6 / pages))
    }

    /// The microseconds that memory nodes have spent on reads, by their own clocks, and the pages.
    fn serving(&self) -> Result<(f64, f64)> {
        let mut nodes = self.rack.nodes()?;
        nodes.retain(|node| node.name.role == Role::Memory);
        let total = |name| nodes.iter().filter_map(|node| self.rack.counter(node, name)).sum::<f64>();
        Ok((total("memory_read_nanoseconds") / 1e3, total("memory_read_bytes") / PAGE_BYTES as f64))
    }

    fn memory_seconds(&self) -> f64 {
        self.memory_pids.iter().map(|&pid| cpu_seconds_except(pid, "scrub")).sum()
    }
}

fn buffer(pages: usize) -> Option<PageBuffer> {
    Some(PageBuffer::new(pages * PAGE_BYTES))
}

fn microseconds(time: Duration) -> f64 {
    time.as_secs_f64() * 1e6
}
