//! What the file benchmark runs, in a job and on the host alike. Each load prints its times in seconds.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use sk_protocol::page::PAGE_BYTES;

const NOISE_BYTES: usize = 1 << 20;

#[derive(clap::Subcommand)]
pub enum Load {
    /// Writes a file in blocks, and syncs it. Prints the time without the sync, and with it
    Write { path: PathBuf, bytes: u64, block: usize },
    /// Reads what `write` wrote, and checks every page's place
    Read { path: PathBuf, bytes: u64, block: usize },
    /// Appends a page and syncs, again and again. Prints each time
    Sync { path: PathBuf, count: u32 },
    /// Creates small files in a folder for each thread, from the first line of input on
    Create { folder: PathBuf, threads: u32, files: u32, bytes: usize },
}

impl Load {
    pub fn run(self) -> Result<()> {
        let times = match self {
            Self::Write { path, bytes, block } => write(&path, bytes, block)?.to_vec(),
            Self::Read { path, bytes, block } => vec![read(File::open(path)?, bytes, block)?],
            Self::Sync { path, count } => sync(&path, count)?,
            Self::Create { folder, threads, files, bytes } => vec![create(&folder, threads, files, bytes)?],
        };
        times.iter().for_each(|seconds| println!("{seconds}"));
        Ok(())
    }
}

fn noise() -> Vec<u8> {
    let mut noise = vec![0; NOISE_BYTES];
    SmallRng::from_os_rng().fill_bytes(&mut noise);
    noise
}

/// Random bytes, with each page's offset at its start.
pub fn fill(mut into: impl Write, bytes: u64, block: usize) -> io::Result<()> {
    let mut noise = noise();
    for offset in (0..bytes).step_by(block) {
        let block = &mut noise[offset as usize % NOISE_BYTES..][..block];
        for (page, offset) in block.chunks_mut(PAGE_BYTES).zip((offset..).step_by(PAGE_BYTES)) {
            page[..8].copy_from_slice(&offset.to_le_bytes());
        }
        into.write_all(block)?;
    }
    Ok(())
}

pub fn write(path: &Path, bytes: u64, block: usize) -> Result<[f64; 2]> {
    let start = Instant::now();
    let file = File::create(path)?;
    fill(&file, bytes, block)?;
    let written = start.elapsed();
    file.sync_all()?;
    Ok([written.as_secs_f64(), start.elapsed().as_secs_f64()])
}

pub fn read(mut from: impl Read, bytes: u64, block: usize) -> Result<f64> {
    let mut buffer = vec![0; block];
    let start = Instant::now();
    for offset in (0..bytes).step_by(block) {
        from.read_exact(&mut buffer)?;
        for (page, offset) in buffer.chunks(PAGE_BYTES).zip((offset..).step_by(PAGE_BYTES)) {
            ensure!(page[..8] == offset.to_le_bytes(), "wrong bytes at {offset}");
        }
    }
    Ok(start.elapsed().as_secs_f64())
}

fn sync(path: &Path, count: u32) -> Result<Vec<f64>> {
    let (mut file, noise) = (File::create(path)?, noise());
    let once = |_| {
        let start = Instant::now();
        file.write_all(&noise[..PAGE_BYTES])?;
        file.sync_all()?;
        Ok(start.elapsed().as_secs_f64())
    };
    (0..count).map(once).collect()
}

fn create(folder: &Path, threads: u32, files: u32, bytes: usize) -> Result<f64> {
    let contents = &noise()[..bytes];
    let folders: Vec<_> = (0..threads).map(|thread| folder.join(thread.to_string())).collect();
    folders.iter().try_for_each(fs::create_dir_all)?;
    println!("ready");
    io::stdin().read_line(&mut String::new())?;
    let start = Instant::now();
    std::thread::scope(|scope| {
        let fill = |folder: &Path| {
            (0..files).try_for_each(|file| fs::write(folder.join(file.to_string()), contents))
        };
        let workers: Vec<_> = folders.iter().map(|folder| scope.spawn(move || fill(folder))).collect();
        workers.into_iter().try_for_each(|worker| worker.join().expect("a panic aborts"))
    })?;
    let seconds = start.elapsed().as_secs_f64();
    for folder in &folders {
        ensure!(fs::read_dir(folder)?.count() == files as usize, "files are missing in {}", folder.display());
        ensure!(fs::read(folder.join("0"))? == contents, "wrong bytes in {}", folder.display());
    }
    Ok(seconds)
}
