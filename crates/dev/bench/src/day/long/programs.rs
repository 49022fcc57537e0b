//! The long day's programs, as they ran on plain Linux.

use std::fs;
use std::path::Path;
use std::process::Stdio;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::day::catalogue::Kind;
use crate::harness::cpus::Cpus;
use crate::harness::{procfs, workloads};
use crate::slowdown::{MIX, TreeWatch};

/// In thousandths of the mix's sizes: each program's two sizes, and a smaller input for each.
const SIZES: [[u32; 2]; 2] = [[1000, 800], [250, 200]];
const CPUS: [usize; 3] = [1, 2, 4];

/// One program at one size, with a larger and a smaller input.
pub type Program = [Input; 2];

#[derive(Clone, Serialize, Deserialize)]
pub struct Input {
    pub once: Kind,
    pub peak_bytes: u64,
    pub mean_bytes: u64,
}

/// Makes and observes the programs, unless `data` has them. None has over `most_cpus`.
pub fn prepare(data: &Path, scale: f64, seed: u64, cpus: &Cpus, most_cpus: usize) -> Result<Vec<Program>> {
    let list = data.join(format!("programs-{seed}-at-{scale}-on-{most_cpus}.json"));
    if !list.exists() {
        let mut inputs = Vec::new();
        for (size, thousandths) in SIZES.into_iter().enumerate() {
            for (index, name) in MIX.into_iter().enumerate() {
                let cpus = CPUS[(size + index) % CPUS.len()].min(most_cpus);
                inputs.extend(thousandths.map(|thousandths| {
                    // The rack tells kinds apart by what is left of a command without its digits.
                    let folder = data.join(format!("{name}-{}-{thousandths}", ["large", "small"][size]));
                    let input = Input { once: Kind::new(folder, cpus, 0), peak_bytes: 0, mean_bytes: 0 };
                    (name, scale * f64::from(thousandths) / 1e3, input)
                }));
            }
        }
        let places = cpus.split((cpus.count() / most_cpus.min(CPUS[2])).max(1));
        in_parallel(&mut inputs, &places, |(name, scale, input), cpus| {
            fs::remove_dir_all(&input.once.folder).ok();
            workloads::prepare_job("mix", name, seed, *scale, &input.once.folder)?;
            observe(input, &cpus.iter().take(input.once.cpus).collect())
        })?;
        // The first run was watched, and shared the machine with the making of data.
        in_parallel(&mut inputs, &places, |(.., Input { once, .. }), cpus| {
            let began = Instant::now();
            let output = once.native_command(&cpus.iter().take(once.cpus).collect()).output()?;
            ensure!(output.stdout == once.checksum.as_bytes(), "{} gave two different outputs", once.name);
            once.seconds = began.elapsed().as_secs_f64();
            Ok(())
        })?;
        let programs = Vec::from_iter(inputs.chunks(2).map(|pair| [&pair[0].2, &pair[1].2]));
        fs::write(&list, serde_json::to_vec(&programs)?)?;
    }
    Ok(serde_json::from_slice(&fs::read(list)?)?)
}

fn in_parallel<T: Send>(
    items: &mut [T],
    places: &[Cpus],
    work: impl Fn(&mut T, &Cpus) -> Result<()> + Sync,
) -> Result<()> {
    let items = Mutex::new(items.iter_mut());
    let next = || items.lock().expect("a panic aborts").next();
    let worker = |cpus| std::iter::from_fn(next).try_for_each(|item| work(item, cpus));
    thread::scope(|scope| {
        let workers: Vec<_> = places.iter().map(|cpus| scope.spawn(move || worker(cpus))).collect();
        workers.into_iter().try_for_each(|worker| worker.join().expect("a panic aborts"))
    })
}

fn observe(input: &mut Input, cpus: &Cpus) -> Result<()> {
    let mut watch = TreeWatch::default();
    let mut child = input.once.native_command(cpus).stdout(Stdio::piped()).spawn()?;
    while child.try_wait()?.is_none() {
        watch.look(&[vec![child.id()], procfs::descendants(child.id())].concat(), Duration::from_millis(100));
        thread::sleep(Duration::from_millis(5));
    }
    let output = child.wait_with_output()?;
    ensure!(output.status.success(), "{} failed on plain Linux", input.once.name);
    input.once.checksum = String::from_utf8(output.stdout)?;
    (input.peak_bytes, input.mean_bytes) = (watch.peak_bytes(), watch.mean_bytes());
    Ok(())
}
