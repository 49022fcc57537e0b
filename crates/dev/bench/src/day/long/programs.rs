//! The long day's programs, and how its jobs are drawn from them.
//!
//! The day's shape follows Google's cluster traces. Jobs' CPU time is Pareto with an index of 0.69 (Tirmazi et al., "Borg: the
//! Next Generation", EuroSys 2020). Memory in use is about half of what is requested, and memory for each core varies over
//! orders of magnitude (Reiss et al., "Heterogeneity and Dynamicity of Clouds at Scale", SoCC 2012).

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::process::Stdio;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use sk_protocol::size::MIB;

use crate::day::catalogue::Kind;
use crate::harness::cpus::Cpus;
use crate::harness::{procfs, workloads};
use crate::slowdown::{MIX, TreeWatch};

const SCALES: [f64; 4] = [1.0 / 64.0, 1.0 / 16.0, 1.0 / 4.0, 1.0];
const SECONDS: Range<f64> = 10.0..120.0;
const PARETO_INDEX: f64 = 0.69;
/// Nobody asks for less, and sampling can miss the peaks of the briefest programs.
const LEAST_REQUEST_BYTES: u64 = 96 * MIB;

/// One program at one scale, as it ran on plain Linux.
#[derive(Clone, Serialize, Deserialize)]
pub struct Program {
    pub once: Kind,
    pub peak_bytes: u64,
    pub mean_bytes: u64,
}

/// It runs its program as often as fills its time, as over so many partitions.
#[derive(Clone, Serialize, Deserialize)]
pub struct Job {
    pub program: Program,
    rounds: usize,
}

impl Job {
    pub fn kind(&self) -> Kind {
        self.program.once.repeated(self.rounds)
    }
}

/// Makes and observes the programs, unless `data` has them. Those that no server could run are left out.
pub fn prepare(data: &Path, scale: f64, seed: u64, server_bytes: u64, cpus: &Cpus) -> Result<Vec<Program>> {
    let list = data.join(format!("programs-{seed}-at-{scale}.json"));
    if !list.exists() {
        let wanted = SCALES.into_iter().rev().flat_map(|share| MIX.map(|name| (name, share * scale)));
        let (wanted, programs) = (Mutex::new(wanted), Mutex::new(Vec::new()));
        let work = |cpu: Cpus| {
            let next = || wanted.lock().expect("a panic aborts").next();
            while let Some((name, scale)) = next() {
                let folder = data.join(format!("{name}-at-{scale}"));
                workloads::prepare_job("mix", name, seed, scale, &folder)?;
                let program = observe(Kind::new(folder, 1, 0).repeated(1), &cpu)?;
                programs.lock().expect("a panic aborts").push(program);
            }
            Ok::<_, anyhow::Error>(())
        };
        thread::scope(|scope| {
            let workers: Vec<_> =
                cpus.split(cpus.count()).into_iter().map(|cpu| scope.spawn(|| work(cpu))).collect();
            workers.into_iter().try_for_each(|worker| worker.join().expect("a panic aborts"))
        })?;
        let mut programs = programs.into_inner().expect("a panic aborts");
        time_in_parallel(&mut programs, cpus)?;
        fs::write(&list, serde_json::to_vec(&programs)?)?;
    }
    let mut programs: Vec<Program> = serde_json::from_slice(&fs::read(list)?)?;
    programs.retain(|program| program.once.memory_bytes <= server_bytes);
    programs.sort_by_key(|program| (program.peak_bytes, program.once.name.clone()));
    Ok(programs)
}

fn observe(mut once: Kind, cpu: &Cpus) -> Result<Program> {
    let mut watch = TreeWatch::default();
    let mut child = once.native_command(cpu).stdout(Stdio::piped()).spawn()?;
    while child.try_wait()?.is_none() {
        watch.look(&[vec![child.id()], procfs::descendants(child.id())].concat(), Duration::ZERO);
        thread::sleep(Duration::from_millis(2));
    }
    let output = child.wait_with_output()?;
    ensure!(output.status.success(), "{} failed on plain Linux", once.name);
    once.checksum = String::from_utf8(output.stdout)?;
    once.memory_bytes = (2 * watch.peak_bytes()).next_multiple_of(MIB).max(LEAST_REQUEST_BYTES);
    Ok(Program { once, peak_bytes: watch.peak_bytes(), mean_bytes: watch.mean_bytes() })
}

/// The first run shared its CPU with the making of data and with the watching, so it would make every job too short.
fn time_in_parallel(programs: &mut [Program], cpus: &Cpus) -> Result<()> {
    let programs = Mutex::new(programs.iter_mut().rev());
    let work = |cpu: Cpus| {
        let next = || programs.lock().expect("a panic aborts").next();
        while let Some(Program { once, .. }) = next() {
            let began = Instant::now();
            let output = once.native_command(&cpu).output()?;
            ensure!(output.stdout == once.checksum.as_bytes(), "{} gave two different outputs", once.name);
            once.seconds = began.elapsed().as_secs_f64();
        }
        Ok(())
    };
    thread::scope(|scope| {
        let workers: Vec<_> =
            cpus.split(cpus.count()).into_iter().map(|cpu| scope.spawn(|| work(cpu))).collect();
        workers.into_iter().try_for_each(|worker| worker.join().expect("a panic aborts"))
    })
}

/// Jobs that request about `bytes_a_core` for each second of a core. `programs` are in order of size.
///
/// Lengths and sizes are evenly spaced quantiles, paired at random: so few random draws would say more about the seed than about
/// the tails. The longest come first, so that the day's end, with its idle CPUs, counts as little as in a real day.
pub fn draw(programs: &[Program], count: usize, bytes_a_core: f64, seed: u64) -> Vec<Job> {
    let quantiles: Vec<_> = (0..count).map(|rank| 1.0 - (rank as f64 + 0.5) / count as f64).collect();
    let mut sizes = quantiles.clone();
    sizes.shuffle(&mut StdRng::seed_from_u64(seed));
    let tail = 1.0 - (SECONDS.start / SECONDS.end).powf(PARETO_INDEX);
    // A program is drawn as often as its peak to the power of `tilt`.
    let day = |tilt: f64| {
        let weight = |program: &Program| (program.peak_bytes as f64).powf(tilt);
        let total: f64 = programs.iter().map(weight).sum();
        let job = |(length, size): (&f64, &f64)| {
            let mut left = size * total;
            let is_reached = |program: &&Program| {
                left -= weight(program);
                left <= 0.0
            };
            let program = programs.iter().find(is_reached).expect("a quantile is under 1").clone();
            let seconds = SECONDS.start / (1.0 - length * tail).powf(1.0 / PARETO_INDEX);
            Job { rounds: (seconds / program.once.seconds).round().max(1.0) as usize, program }
        };
        quantiles.iter().zip(&sizes).map(job).collect::<Vec<_>>()
    };
    let error = |jobs: &Vec<Job>| (requested_a_core(jobs) - bytes_a_core).abs() as u64;
    (-100..200).map(|step| day(f64::from(step) / 50.0)).min_by_key(error).expect("there are tilts")
}

pub fn requested_a_core(jobs: &[Job]) -> f64 {
    let kinds = || jobs.iter().map(Job::kind);
    kinds().map(|job| job.memory_bytes as f64 * job.seconds).sum::<f64>()
        / kinds().map(|job| job.seconds).sum::<f64>()
}
