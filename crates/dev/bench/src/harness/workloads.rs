//! Finds and builds the programs in the repository's `workloads` folder.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use tempfile::TempDir;

use crate::harness::rack::{Rack, output_of};

/// In the working directory if that is a checkout, so that a copied binary works too.
pub fn path(name: &str) -> PathBuf {
    let here = Path::new("workloads").join(name);
    if here.exists() { here } else { Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..").join(here) }
}

/// Compiles the C files in the folder `name` to a program of that name in `folder`.
pub fn compile(name: &str, folder: &Path) -> Result<PathBuf> {
    let files = fs::read_dir(path(name))?.flatten().map(|entry| entry.path());
    let sources = files.filter(|file| file.extension().is_some_and(|extension| extension == "c"));
    let program = folder.join(name);
    output_of(Command::new("cc").args(["-O3", "-pthread", "-o"]).arg(&program).args(sources).arg("-lm"))?;
    Ok(program)
}

/// Compiles it, and gives the path by which the rack's jobs know the program.
pub fn install(rack: &Rack, name: &str) -> Result<String> {
    let built = TempDir::new()?;
    compile(name, built.path())?;
    rack.upload(built.path(), "bin")?;
    Ok(format!("/rack/bin/{name}"))
}

/// Fills `folder` with the input and program of one job. `sh run` there writes `output`.
pub fn prepare_job(group: &str, name: &str, seed: u64, scale: f64, folder: &Path) -> Result<()> {
    let mut prepare = Command::new(path(group).join("prepare"));
    output_of(prepare.args([name, &seed.to_string(), &scale.to_string()]).arg(folder)).map(drop)
}
