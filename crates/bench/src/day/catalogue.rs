//! The kinds of job in a day: the nine programs of the mix, each in four sizes.

use std::path::PathBuf;
use std::process::Command;

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;
use sk_protocol::size::MIB;
use tempfile::TempDir;

use crate::harness::cpus::Cpus;
use crate::harness::rack::output_of;
use crate::harness::workloads;
use crate::slowdown::{MIX, environment};

pub struct Size {
    scale: f64,
    /// Of every thousand jobs.
    frequency: u32,
    pub cpus: usize,
    pub memory_bytes: u64,
}

/// Each is four times larger than the last, and about four times rarer.
pub static SIZES: [Size; 4] = [
    Size { scale: 1.0 / 256.0, frequency: 750, cpus: 1, memory_bytes: 256 * MIB },
    Size { scale: 1.0 / 64.0, frequency: 190, cpus: 1, memory_bytes: 384 * MIB },
    Size { scale: 1.0 / 16.0, frequency: 48, cpus: 2, memory_bytes: 640 * MIB },
    Size { scale: 1.0 / 4.0, frequency: 12, cpus: 4, memory_bytes: 1536 * MIB },
];

/// Runs the job whose input is in `$0` in a scratch folder, and prints its output's checksum.
pub const SCRIPT: &str =
    r#"work=$(mktemp -d); cd "$work"; ln -s "$0"/* .; sh run; md5sum < output; cd /; rm -r "$work""#;

pub struct Kind {
    pub name: String,
    pub size: &'static Size,
    pub folder: PathBuf,
    /// What [`SCRIPT`] prints on plain Linux.
    pub checksum: String,
}

impl Kind {
    pub fn native_command(&self, cpus: &Cpus) -> Command {
        let mut command = cpus.command("sh");
        command.args(["-ec", SCRIPT]).arg(&self.folder).env_clear().envs(environment());
        command
    }
}

pub struct Catalogue {
    pub kinds: Vec<Kind>,
    _data: TempDir,
}

impl Catalogue {
    pub fn prepare(seed: u64, machine: &Cpus) -> Result<Self> {
        let data = TempDir::with_prefix("sk-bench-data-")?;
        let mut kinds = Vec::new();
        for (program, size) in
            MIX.into_iter().flat_map(|program| SIZES.iter().map(move |size| (program, size)))
        {
            let name = format!("{program}-at-{}", size.scale);
            let folder = data.path().join(&name);
            workloads::prepare_job("mix", program, seed, size.scale, &folder)?;
            let mut kind = Kind { name, size, folder, checksum: String::new() };
            // OpenBLAS rounds differently on a different number of CPUs.
            kind.checksum = output_of(&mut kind.native_command(&machine.iter().take(size.cpus).collect()))?;
            kinds.push(kind);
        }
        Ok(Self { kinds, _data: data })
    }

    pub fn draw(&self, count: usize, random: &mut impl Rng) -> Vec<&Kind> {
        let mut one =
            || self.kinds.choose_weighted(random, |kind| kind.size.frequency).expect("there are kinds");
        (0..count).map(|_| one()).collect()
    }
}
