//! Files on storage nodes, side by side with this host's own disk and loopback interface.

mod load;

use std::fs;
use std::io::{BufRead, BufReader, Read};
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
pub use load::Load;
use sk_protocol::size::{ByteSize, KIB, MIB};

use crate::harness::cpus::Cpus;
use crate::harness::procfs::cpu_seconds_by_part;
use crate::harness::rack::{Rack, RackOptions, output_of};
use crate::harness::stats::{median, percentile};

const COMPUTE_NODES: usize = 4;
const CREATING_THREADS: u32 = 32;
const FILES_PER_THREAD: u32 = 60;
const SYNCS: u32 = 500;
/// The most that glibc's streams write at once.
const SMALL_BLOCK: u64 = 8 * KIB;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    /// The size of the large files, in whole MiB. It should be well over the file cache
    #[arg(long, default_value = "1G")]
    size: ByteSize,
    /// Interleaved pairs of runs
    #[arg(long, default_value_t = 3)]
    pairs: usize,
    /// Measure only these
    #[arg(long, value_delimiter = ',', default_value = "stream,small,sync,create")]
    parts: Vec<Part>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Part {
    Stream,
    Small,
    Sync,
    Create,
}

struct Bench {
    rack: Rack,
    cpus: Cpus,
    /// On the same disk as the storage nodes.
    host_folder: PathBuf,
    bytes: u64,
    pairs: usize,
}

/// What a load printed, and the CPU time that compute monitors spent meanwhile.
struct Run {
    times: Vec<f64>,
    monitor_seconds: f64,
}

pub fn run(options: Options) -> Result<()> {
    let cpus = options.rack.compute_cpus(4)?;
    let rack = Rack::up(&options.rack, &format!("--compute {COMPUTE_NODES} --compute-cpus {cpus}"))?;
    fs::copy(std::env::current_exe()?, rack.files().join("sk-bench"))?;
    let host_folder = rack.folder().join("host");
    fs::create_dir(&host_folder)?;
    let bench = Bench { rack, cpus, host_folder, bytes: options.size.0 / MIB * MIB, pairs: options.pairs };
    println!(
        "links {}; medians of {}",
        if options.rack.encrypt { "encrypted" } else { "in the clear" },
        bench.pairs
    );
    options.parts.iter().try_for_each(|part| match part {
        Part::Stream => bench.stream(),
        Part::Small => bench.small_writes(),
        Part::Sync => bench.syncs(),
        Part::Create => [0, 4 * KIB].into_iter().try_for_each(|bytes| bench.creations(bytes)),
    })
}

impl Bench {
    fn stream(&self) -> Result<()> {
        let (bytes, gigabytes) = (self.bytes, self.bytes as f64 / 1e9);
        let [disk, write, write_cpu, loopback, read, read_cpu] = self.medians(|| {
            let disk = self.three_copies()?;
            let write = self.in_job(0, &format!("write /rack/large {bytes} {MIB}"))?;
            self.rack.wait_until_replicated()?;
            let loopback = self.loopback_copy()?;
            let read = self.in_job(1, &format!("read /rack/large {bytes} {MIB}"))?;
            fs::remove_file(self.rack.files().join("large"))?;
            Ok([disk, write.times[1], write.monitor_seconds, loopback, read.times[0], read.monitor_seconds])
        })?;
        let compare = |what, rack: f64, cpu: f64, against, host: f64, target| {
            let (rate, host_rate, percent) = (gigabytes / rack, gigabytes / host, 100.0 * host / rack);
            println!(
                "{what}: {rate:.2} GB/s, {percent:.0}% of {against} at {host_rate:.2} GB/s (target {target}%)"
            );
            println!("    the compute monitor used {:.2} CPU seconds a GB", cpu / gigabytes);
        };
        compare("cold sequential read", read, read_cpu, "a loopback TCP copy", loopback, 50);
        compare("write and fsync", write, write_cpu, "three copies on the same disk", disk, 70);
        Ok(())
    }

    fn small_writes(&self) -> Result<()> {
        let bytes = self.bytes / 4;
        let write = |path: &str| format!("write {path} {bytes} {SMALL_BLOCK}");
        let [host, shared, shared_cpu, scratch, scratch_cpu] = self
            .medians(|| {
                let host = self.on_host(&write("small"))?[0];
                let (shared, scratch) =
                    (self.in_job(0, &write("/rack/small"))?, self.in_job(0, &write("/tmp/small"))?);
                fs::remove_file(self.host_folder.join("small"))?;
                Ok([host, shared.times[0], shared.monitor_seconds, scratch.times[0], scratch.monitor_seconds])
            })?
            .map(|seconds| seconds * 1e6 / (bytes / SMALL_BLOCK) as f64);
        println!(
            "one write of 8 KiB: {shared:.1} µs on /rack, {scratch:.1} µs on /tmp, {host:.1} µs on the host"
        );
        println!("    the compute monitor used {shared_cpu:.1} µs and {scratch_cpu:.1} µs of CPU time");
        Ok(())
    }

    fn syncs(&self) -> Result<()> {
        let host = self.on_host(&format!("sync synced {SYNCS}"))?;
        let rack = self.in_job(0, &format!("sync /rack/synced {SYNCS}"))?.times;
        let [rack, host] = [rack, host].map(|times| {
            format!(
                "p50 {:.2} ms, p99 {:.2} ms",
                1e3 * percentile(&times, 0.5),
                1e3 * percentile(&times, 0.99)
            )
        });
        println!("4 KiB and fsync: {rack}; on the host {host}");
        Ok(())
    }

    fn creations(&self, bytes: u64) -> Result<()> {
        let [rack, host] = self.medians(|| {
            let round: u32 = rand::random();
            let load = |root, node| {
                format!("create {root}{round}-{node} {CREATING_THREADS} {FILES_PER_THREAD} {bytes}")
            };
            let rack =
                together((0..COMPUTE_NODES).map(|node| self.job(node, &load("/rack/", node))).collect())?;
            let host = together(
                (0..COMPUTE_NODES).map(|node| self.native(&load("", node))).collect::<Result<_>>()?,
            )?;
            Ok([rack, host].map(|seconds| {
                f64::from(CREATING_THREADS * FILES_PER_THREAD) * COMPUTE_NODES as f64 / seconds
            }))
        })?;
        println!(
            "creating files of {bytes} bytes from {COMPUTE_NODES} nodes with {CREATING_THREADS} threads each: \
             {rack:.0} a second (target 5000); {host:.0} on the host, not synced"
        );
        Ok(())
    }

    fn medians<const N: usize>(&self, pair: impl Fn() -> Result<[f64; N]>) -> Result<[f64; N]> {
        let rounds = (0..self.pairs).map(|_| pair()).collect::<Result<Vec<_>>>()?;
        Ok(std::array::from_fn(|index| median(&rounds.iter().map(|round| round[index]).collect::<Vec<_>>())))
    }

    fn job(&self, node: usize, load: &str) -> Command {
        let mut run = self.rack.command("run");
        run.args(["-w", &format!("compute-{node}"), "-c", &self.cpus.count().to_string()]);
        run.args(["--", "/rack/sk-bench", "file-load"]).args(load.split(' '));
        run
    }

    fn native(&self, load: &str) -> Result<Command> {
        let mut command = self.cpus.command(std::env::current_exe()?);
        command.current_dir(&self.host_folder).arg("file-load").args(load.split(' '));
        Ok(command)
    }

    fn in_job(&self, node: usize, load: &str) -> Result<Run> {
        let nodes = self.rack.nodes()?;
        let monitors = || cpu_seconds_by_part(&self.rack, &nodes)["compute"];
        let before = monitors();
        let times = numbers(&output_of(&mut self.job(node, load))?)?;
        Ok(Run { times, monitor_seconds: monitors() - before })
    }

    fn on_host(&self, load: &str) -> Result<Vec<f64>> {
        numbers(&output_of(&mut self.native(load)?)?)
    }

    fn three_copies(&self) -> Result<f64> {
        let paths = ["first", "second", "third"].map(|name| self.host_folder.join(name));
        let start = Instant::now();
        std::thread::scope(|scope| {
            let writers =
                paths.each_ref().map(|path| scope.spawn(|| load::write(path, self.bytes, MIB as usize)));
            writers.into_iter().try_for_each(|writer| writer.join().expect("a panic aborts").map(drop))
        })?;
        let seconds = start.elapsed().as_secs_f64();
        paths.iter().try_for_each(fs::remove_file)?;
        rustix::fs::syncfs(fs::File::open(&self.host_folder)?)?;
        Ok(seconds)
    }

    /// From one thread's memory to another's.
    fn loopback_copy(&self) -> Result<f64> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let sender = TcpStream::connect(listener.local_addr()?)?;
        std::thread::scope(|scope| {
            scope.spawn(|| load::fill(sender, self.bytes, MIB as usize));
            load::read(listener.accept()?.0, self.bytes, MIB as usize)
        })
    }
}

fn numbers(text: &str) -> Result<Vec<f64>> {
    text.lines().map(|line| Ok(line.parse()?)).collect()
}

/// Starts loads, lets them go once all are ready, and gives the longest of their times.
fn together(commands: Vec<Command>) -> Result<f64> {
    let mut started = Vec::new();
    for mut command in commands {
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let mut output = BufReader::new(child.stdout.take().context("it has a pipe")?);
        output.read_line(&mut String::new())?;
        started.push((child, output));
    }
    started.iter_mut().for_each(|(child, _)| drop(child.stdin.take()));
    let mut longest = 0f64;
    for (mut child, mut output) in started {
        let mut text = String::new();
        output.read_to_string(&mut text)?;
        ensure!(child.wait()?.success(), "a load failed");
        longest = longest.max(text.trim().parse()?);
    }
    Ok(longest)
}
