//! A trial: misses served in the faulting thread, against handlers at their best. Neither evicts, or keeps tables.

use std::os::fd::AsFd;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Instant;

use anyhow::Result;
use rand::seq::SliceRandom;
use rustix::process::Signal;
use rustix::thread::{CpuSet, sched_setaffinity};
use sk_memory_client::Urgency;
use sk_protocol::page::{PAGE_BYTES, PageVersion, SpaceId};
use sk_sys::self_paged::SelfPaged;
use sk_testkit::stand_in::{Pages, StandIn};

use crate::rack::{Rack, RackOptions};
use crate::stats::percentile;

const PAGES: usize = 1 << 18;
const MISSES_PER_THREAD: usize = 16_000;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
}

pub fn run(options: Options) -> Result<()> {
    let cpus = options.rack.compute_cpus(16)?;
    let rack = Rack::up(&options.rack, &format!("--node-memory 4G --compute-cpus {cpus}"))?;
    rack.node("compute-0")?.signal(Signal::KILL)?;
    cpus.confine_this_thread()?;
    let allowed = rustix::thread::sched_getaffinity(None)?;
    let cpus: Vec<usize> = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect();
    let compute = StandIn::join(rack.folder(), "compute-0");
    let job = compute.open_job(1, (PAGES * PAGE_BYTES) as u64);
    let mut versions = Vec::<PageVersion>::new();
    for first in (0..PAGES as u64).step_by(512) {
        let batch = Pages::new(first..first + 512, 0);
        batch.write(&job, SpaceId(1)).recv()??;
        versions.extend(&batch.versions);
    }

    let thread = |cpu: usize, memory: &SelfPaged, pages: &[usize], in_thread: bool, by_call: bool| {
        let mut here = CpuSet::new();
        here.set(cpu);
        sched_setaffinity(None, &here).expect("the CPU is ours");
        let (mut reader, mut buffer) = (compute.client.reader(Urgency::Demand), [0; PAGE_BYTES]);
        reader.set_cpu_is_spare(true);
        // The reader checks each page against its digest.
        let mut serve = |address| {
            let page = memory.page_at(address);
            reader.read(&job, SpaceId(1), &[versions[page]], &mut buffer).expect("no node fails");
            memory.install(page, &buffer);
        };
        let file = tempfile::tempfile_in("/dev/shm").expect("there is room");
        let touch = |&page: &usize| {
            let began = Instant::now();
            if by_call {
                memory.write_to(file.as_fd(), page).expect("it is written")
            } else {
                _ = memory.load(page)
            }
            began.elapsed().as_secs_f64() * 1e6
        };
        if in_thread {
            return SelfPaged::serving(&mut serve, || pages.iter().map(touch).collect::<Vec<_>>());
        }
        let done = AtomicBool::new(false);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                sk_sys::scheduling::set_idle(0, true).expect("anybody may be idle");
                while !done.load(SeqCst) {
                    if let Some(address) = memory.next_fault() {
                        serve(address);
                        memory.wake(memory.page_at(address)).expect("a thread waits");
                    }
                }
            });
            let times = pages.iter().map(touch).collect();
            done.store(true, SeqCst);
            times
        })
    };

    let mut order: Vec<usize> = (0..PAGES).collect();
    order.shuffle(&mut rand::rng());
    for threads in [1, 4, 16].into_iter().filter(|&threads| threads <= cpus.len()) {
        for (in_thread, by_call) in [(true, false), (false, false), (true, true), (false, true)] {
            // A userfaultfd for each thread, which the pager could not have.
            let memories = (0..threads).map(|_| SelfPaged::new(PAGES, in_thread));
            let memories = memories.collect::<Result<Vec<_>, _>>()?;
            let began = Instant::now();
            let times: Vec<f64> = std::thread::scope(|scope| {
                let work = cpus.iter().zip(&memories).zip(order.chunks(MISSES_PER_THREAD));
                let start = |((&cpu, memory), pages)| {
                    scope.spawn(move || thread(cpu, memory, pages, in_thread, by_call))
                };
                let running: Vec<_> = work.map(start).collect();
                running.into_iter().flat_map(|one| one.join().expect("it does not panic")).collect()
            });
            let rate = times.len() as f64 / began.elapsed().as_secs_f64();
            let [p50, p99] = [0.5, 0.99].map(|fraction| percentile(&times, fraction));
            let (who, what) =
                (if in_thread { "in thread" } else { "handlers" }, if by_call { "calls" } else { "loads" });
            println!("{threads} {who}, {what}: {rate:.0}/s, p50 {p50:.1}, p99 {p99:.0} µs");
            memories.iter().for_each(SelfPaged::drop_pages);
        }
    }
    Ok(())
}
