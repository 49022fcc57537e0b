//! The kinds of job in a day: the nine programs of the mix, each in four sizes.

use std::path::PathBuf;
use std::process::Command;

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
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

impl Size {
    pub fn is_of(&self, kind: &Kind) -> bool {
        (self.cpus, self.memory_bytes) == (kind.cpus, kind.memory_bytes)
    }
}

/// Each is four times larger than the last, and about four times rarer.
pub static SIZES: [Size; 4] = [
    Size { scale: 1.0 / 256.0, frequency: 750, cpus: 1, memory_bytes: 256 * MIB },
    Size { scale: 1.0 / 64.0, frequency: 190, cpus: 1, memory_bytes: 384 * MIB },
    Size { scale: 1.0 / 16.0, frequency: 48, cpus: 2, memory_bytes: 640 * MIB },
    Size { scale: 1.0 / 4.0, frequency: 12, cpus: 4, memory_bytes: 1536 * MIB },
];

#[derive(Clone, Serialize, Deserialize)]
pub struct Kind {
    pub name: String,
    pub cpus: usize,
    pub memory_bytes: u64,
    pub folder: PathBuf,
    /// Runs the job whose input is in `$0` in a scratch folder, and prints its output's checksum.
    pub script: String,
    /// What that prints on plain Linux.
    pub checksum: String,
    /// How long that takes, or 0 if it is not known.
    pub seconds: f64,
    /// The rack takes jobs with different labels for different kinds, whatever they run.
    pub label: String,
    /// What a server that overcommits expects it to use.
    pub expected_bytes: u64,
}

/// `name` is that of a folder beside `$0`.
fn script(name: &str, work: &str) -> String {
    format!(r#"work=$(mktemp -d); cd "$work"; ln -s "$0"/../{name}/* .; {work}; cd /; rm -r "$work""#)
}

impl Kind {
    /// It is named after its folder, and has no checksum yet.
    pub fn new(folder: PathBuf, cpus: usize, memory_bytes: u64) -> Self {
        let name = folder.file_name().unwrap_or_default().display().to_string();
        let (script, label) = (script(&name, "sh run; md5sum < output"), "day".into());
        let (checksum, expected_bytes) = (String::new(), memory_bytes);
        Self { name, cpus, memory_bytes, folder, script, checksum, seconds: 0.0, label, expected_bytes }
    }

    pub fn repeated(&self, rounds: usize) -> Self {
        let script = script(
            &self.name,
            &format!("for _ in $(seq {rounds}); do sh run; md5sum < output; rm output; done"),
        );
        Self {
            script,
            checksum: self.checksum.repeat(rounds),
            seconds: self.seconds * rounds as f64,
            ..self.clone()
        }
    }

    pub fn followed_by(self, next: Self) -> Self {
        Self {
            script: format!("{}; {}", self.script, next.script),
            checksum: self.checksum + &next.checksum,
            seconds: self.seconds + next.seconds,
            ..self
        }
    }

    pub fn native_command(&self, cpus: &Cpus) -> Command {
        let mut command = cpus.command("sh");
        command.args(["-ec", &self.script]).arg(&self.folder).env_clear().envs(environment());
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
            let mut kind = Kind::new(folder, size.cpus, size.memory_bytes);
            // OpenBLAS rounds differently on a different number of CPUs.
            kind.checksum = output_of(&mut kind.native_command(&machine.iter().take(size.cpus).collect()))?;
            kinds.push(kind);
        }
        Ok(Self { kinds, _data: data })
    }

    pub fn draw(&self, count: usize, random: &mut impl Rng) -> Vec<&Kind> {
        let frequency =
            |kind: &Kind| SIZES.iter().find(|size| size.is_of(kind)).map_or(0, |size| size.frequency);
        let mut one = || self.kinds.choose_weighted(random, frequency).expect("there are kinds");
        (0..count).map(|_| one()).collect()
    }
}
