//! What each form of redundancy lets memory nodes hold in DRAM, and what it costs in misses, CPU time and repair.

pub mod hot;
mod sample;

use std::path::PathBuf;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::seq::IndexedRandom;
use rustix::process::Signal;
use sk_memory_client::{JobPages, Urgency};
use sk_protocol::ids::Role;
use sk_protocol::page::{PAGE_BYTES, PageVersion, REGION_BYTES, REGION_PAGES, SpaceId};
use sk_protocol::size::ByteSize;
use sk_testkit::stand_in::{Pages, StandIn};

use crate::harness::procfs;
use crate::harness::rack::{Node, Rack, RackOptions, output_of};
use crate::harness::stats::{median, percentile};

const SPACE: SpaceId = SpaceId(1);
const VICTIM: &str = "memory-1";
const READS: usize = 20_000;
const HOT_REGIONS: u64 = 24;
/// Nodes' figures ride on their heartbeats.
const REPORT_TIME: Duration = Duration::from_millis(600);
/// Long enough for the latest pages to cool and be compressed.
const SETTLING_TIME: Duration = Duration::from_secs(4);

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    #[arg(long, default_value_t = 12)]
    memory_nodes: u64,
    #[arg(long, default_value = "1G")]
    node_memory: ByteSize,
    // Gains a truer capacity: nodes held 174% of their DRAM in real data, and 78% in noise (journal/earlier-figures.md). Off
    // because noise is the worst case. Turn it on to judge compression. See journal/full-memory-nodes.md.
    /// Fill pages with the memory of the mix's programs, instead of with noise
    #[arg(long)]
    real_data: bool,
    /// Keep that memory in this file, or take it from there if it exists
    #[arg(long, value_name = "FILE", requires = "real_data")]
    sample: Option<PathBuf>,
    #[arg(long, value_delimiter = ',', default_value = "plain,compressed,disk,both")]
    designs: Vec<Design>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Design {
    Plain,
    Compressed,
    Disk,
    Both,
}

struct Trial<'a> {
    rack: &'a Rack,
    compute: StandIn,
    job: JobPages,
    /// Whole regions. Without any, pages are noise.
    sample: &'a [u8],
    pages: Vec<PageVersion>,
}

pub fn run(options: Options) -> Result<()> {
    let Options { memory_nodes, node_memory, .. } = options;
    let sample = if options.real_data { sample::load(options.sample.as_deref())? } else { Vec::new() };
    let cpus = options.rack.compute_cpus(2)?;
    for &design in &options.designs {
        let spill = if matches!(design, Design::Disk | Design::Both) { 3 * node_memory.0 } else { 0 };
        let shape = format!("--memory {memory_nodes} --node-memory {} --node-spill {spill}", node_memory.0);
        let rack = Rack::up(&options.rack, &format!("{shape} --compute-cpus {cpus}"))?;
        rack.reconfigure(|config| config.compress = matches!(design, Design::Compressed | Design::Both))?;
        rack.node("compute-0")?.signal(Signal::KILL)?;
        println!("{design:?}");
        let trial = || {
            cpus.confine_this_thread()?;
            let compute = StandIn::join(rack.folder(), "compute-0");
            let job = compute.open_job(1, u64::MAX);
            Trial { rack: &rack, compute, job, sample: &sample, pages: Vec::new() }.run(&options)
        };
        std::thread::scope(|scope| scope.spawn(trial).join().expect("a panic aborts"))?;
    }
    Ok(())
}

impl Trial<'_> {
    fn run(mut self, options: &Options) -> Result<()> {
        let dram = options.memory_nodes * options.node_memory.0;
        // With one node away, so that what is held also fits after a loss.
        self.lose_a_node()?;
        // Without a disk, a large step could run past the last frame.
        let step_bytes = dram / if self.total("space_bytes")? > dram { 40 } else { 160 };
        let cpu_before = self.cpu_seconds()?;
        while !self.is_full()? {
            let first = (self.pages.len() / REGION_PAGES) as u64;
            for region in first..first + step_bytes / REGION_BYTES as u64 {
                let pages = self.region(region, 0);
                pages.write(&self.job, SPACE);
                self.pages.extend(&pages.versions);
            }
            self.job.flush()?;
            sleep(REPORT_TIME);
        }
        let held = (self.pages.len() * PAGE_BYTES) as f64;
        let cpu = (self.cpu_seconds()? - cpu_before) / (held / 1e9);
        let shrunk =
            self.total("compressed_bytes")? as f64 / self.total("compressed_into_bytes")?.max(1) as f64;
        let in_dram = held - self.total("spilled_first_copy_bytes")? as f64;
        println!("  held {:.0}% of the DRAM, for {cpu:.1} CPU seconds a GB", 100.0 * in_dram / dram as f64);
        println!("  {} compressed, {shrunk:.1} to 1", ByteSize(self.total("compressed_bytes")?));
        println!("  {} on disk", ByteSize(self.total("spilled_bytes")?));

        output_of(self.rack.command("start").arg(VICTIM))?;
        while {
            sleep(2 * REPORT_TIME);
            self.total("repair_bytes_left")? > 0
        } {}
        println!("  a miss anywhere: {}", self.time_misses(&self.pages)?);
        self.time_hot_pages()?;

        let victim = self.rack.node(VICTIM)?;
        let repaired = self.total("repaired_bytes")? - victim.details["repaired_bytes"];
        let seconds = self.lose_a_node()?;
        sleep(REPORT_TIME);
        let moved = (self.total("repaired_bytes")? - repaired) as f64;
        println!(
            "  repair moved {:.2} GB in {seconds:.1} s, {:.2} times a node's share of the pages",
            moved / 1e9,
            { moved / (2.0 * held / options.memory_nodes as f64) }
        );
        let (mut reader, mut buffer) = (self.compute.client.reader(Urgency::Prefetch), vec![0; REGION_BYTES]);
        self.pages.chunks(REGION_PAGES).try_for_each(|pages| reader.read(&self.job, pages, &mut buffer))?;
        let largest = self.nodes()?.iter().filter_map(|node| node.pid).map(procfs::peak_private_bytes).max();
        println!("  all read back right; the largest node peaked at {}", ByteSize(largest.unwrap_or(0)));
        Ok(())
    }

    fn region(&self, region: u64, generation: u64) -> Arc<Pages> {
        sample::region(self.sample, region, generation)
    }

    /// Whether a hundredth of the first copies are on disk, or some node has no disk and can free no more frames.
    fn is_full(&self) -> Result<bool> {
        let is_full = |node: &Node| node.details["cannot_free_frames"] == 1;
        let look = || -> Result<bool> {
            let on_disk = self.total("spilled_first_copy_bytes")? as usize;
            Ok(on_disk > self.pages.len() * PAGE_BYTES / 100 || self.nodes()?.iter().any(is_full))
        };
        Ok(look()? && {
            sleep(SETTLING_TIME);
            look()?
        })
    }

    fn time_misses(&self, pages: &[PageVersion]) -> Result<String> {
        let (mut reader, mut buffer) = (self.compute.client.reader(Urgency::Demand), [0; PAGE_BYTES]);
        let mut times = Vec::new();
        for _ in 0..READS {
            let (&page, began) = (pages.choose(&mut rand::rng()).expect("there are pages"), Instant::now());
            reader.read(&self.job, &[page], &mut buffer)?;
            times.push(began.elapsed().as_secs_f64() * 1e6);
        }
        Ok(format!("p50 {:.1} µs, p99 {:.1} µs", median(&times), percentile(&times, 0.99)))
    }

    /// A few regions that are written and read all the time, while the rest lie idle.
    fn time_hot_pages(&mut self) -> Result<()> {
        let hot = ..HOT_REGIONS as usize * REGION_PAGES;
        let generations =
            [1, 2].map(|n| Vec::from_iter((0..HOT_REGIONS).map(|region| self.region(region, n))));
        let (mut rounds, began) = (Vec::new(), Instant::now());
        while began.elapsed() < Duration::from_secs(5) {
            let (regions, round_began) = (&generations[rounds.len() % 2], Instant::now());
            regions.iter().for_each(|pages| drop(pages.write(&self.job, SPACE)));
            self.job.flush()?;
            rounds.push(round_began.elapsed().as_secs_f64() * 1e3);
            let versions: Vec<_> = regions.iter().flat_map(|pages| pages.versions.clone()).collect();
            self.pages[hot].copy_from_slice(&versions);
        }
        let size = ByteSize(HOT_REGIONS * REGION_BYTES as u64);
        println!("  hot pages: writing {size} takes {:.1} ms", median(&rounds[rounds.len() / 2..]));
        println!("  a miss on a hot page: {}", self.time_misses(&self.pages[hot])?);
        Ok(())
    }

    /// Returns the seconds until every page has two copies again.
    fn lose_a_node(&self) -> Result<f64> {
        let began = Instant::now();
        self.rack.node(VICTIM)?.signal(Signal::KILL)?;
        self.rack.wait_until_repaired(VICTIM)?;
        Ok(began.elapsed().as_secs_f64())
    }

    fn nodes(&self) -> Result<Vec<Node>> {
        let is_ours = |node: &Node| node.name.role == Role::Memory && node.state == "up";
        Ok(self.rack.nodes()?.into_iter().filter(is_ours).collect())
    }

    fn total(&self, detail: &str) -> Result<u64> {
        Ok(self.nodes()?.iter().filter_map(|node| node.details.get(detail)).sum())
    }

    fn cpu_seconds(&self) -> Result<f64> {
        Ok(self.nodes()?.iter().filter_map(|node| node.pid).map(|pid| procfs::cpu_seconds(pid).own).sum())
    }
}
