//! Rebuilds a job from its checkpoint, and leaves every thread paused. No instruction of the job's own runs here.
//!
//! It begins with the *seed*: a first process that has entered the sandbox and become the job's user, as any does, and is
//! about to execute its program. The seed and its descendants make all the calls, so a manifest can give no privilege.
//!
//! 1. The seed opens every file, under a number that no process uses: the `stash`.
//! 2. The `family` is forked with its old pids. Each process executes its old program, and is stopped at once.
//! 3. Each `process` replaces its `memory`, takes its descriptors from the stash, is adopted, and sets the rest.

mod family;
mod files;
mod memory;
mod process;
mod sockets;
mod stash;
mod thread;

use std::collections::HashMap;

use anyhow::{Context, Result};
use rustix::fs::makedev;
use sk_manifest::{Inode, Manifest};
use sk_sys::ptrace::Tracee;

use self::family::Family;
use self::stash::Stash;
use super::tracees::Tracees;
use crate::description::Checkpoint;
use crate::identity::{Identity, Mounts};
use crate::job::Job;
use crate::resumed::{EarlierTimes, Resumed};
use crate::stops::Stops;

/// No driver has this number.
const MADE_UP_MAJOR: u32 = 4095;

/// Even after a failure, every task that has been made is in `tracees`.
pub fn rebuild(
    job: &Job,
    stops: &mut Stops,
    tracees: &mut Tracees,
    seed: Tracee,
    checkpoint: Checkpoint,
) -> Result<()> {
    let Checkpoint { manifest, mut rest, .. } = checkpoint;
    job.memory.restore_shared_table(&mut rest)?;
    let mut caller = family::await_seed(job, stops, seed, &manifest)?;
    memory::create_segments(job, &mut caller, &manifest.segments)
        .context("cannot make its System V segments")?;
    let stash = Stash::for_job(&manifest);
    let inodes = files::open_all(job, &mut caller, &manifest, &stash)?;
    sockets::open_all(&mut caller, &manifest, &stash)
        .context("cannot make its sockets; a port of its may be in use")?;
    let workspace = caller.workspace;

    let family = Family::grow(job, stops, tracees, &manifest, &stash, (seed, workspace))
        .context("cannot fork its processes")?;
    let mut filled_epolls = Default::default();
    for (pid, live) in manifest.processes.iter().filter_map(|it| Some((it.pid, it.live()?))) {
        let mut process = process::Rebuilt {
            job,
            stops,
            tracees,
            manifest: &manifest,
            stash: &stash,
            family: &family,
            live,
        };
        process
            .rebuild(&mut rest, &mut filled_epolls)
            .with_context(|| format!("cannot rebuild process {pid}"))?;
    }
    memory::finish_segments(&manifest.segments)?;
    // Only now is no stash open, which would keep a `poll` from seeing the end of a pipe.
    for live in manifest.live_processes() {
        for saved in &live.threads {
            thread::restore(job, tracees, family.caller(stops, saved.tid), live.threads[0].tid, saved)
                .with_context(|| format!("cannot rebuild thread {}", saved.tid))?;
        }
        let leader = family.caller(stops, live.threads[0].tid);
        tracees
            .space_of(leader.tracee)
            .paged()
            .expect("it was adopted")
            .remove_workspace(leader.workspace)?;
    }

    job.memory.finish_restoring();
    job.shared_files.finish_restoring();
    *job.resumed.borrow_mut() = continuity(&manifest, Mounts::of(seed)?, &inodes);
    Ok(())
}

/// `found` has the identity on this node of each of the manifest's inodes.
fn continuity(manifest: &Manifest, mounts: Mounts, found: &[Identity]) -> Resumed {
    let generation = manifest.generation.wrapping_add(1);
    let mut devices = HashMap::new();
    for (inode, found) in manifest.inodes.iter().zip(found) {
        match *inode {
            Inode::Local { device, number, .. } if number == found.number => {
                _ = devices.entry(found.device).or_insert(device)
            }
            // This machine numbers the image's files differently. Under the old device, the loader could take a new
            // library for one that it has loaded.
            Inode::Local { .. } => {
                let minor = (generation % 4096) << 8 | (found.device % 251) as u32;
                devices.insert(found.device, makedev(MADE_UP_MAJOR, minor));
            }
            _ => {}
        }
    }
    devices.extend(mounts.0.into_iter().zip(manifest.devices));
    devices.retain(|here, shown| here != shown);

    let threads = || {
        manifest
            .live_processes()
            .flat_map(|live| live.threads.iter().map(move |it| (it, live.threads[0].tid)))
    };
    let leaders: HashMap<_, _> = threads().map(|(thread, leader)| (thread.tid, leader)).collect();
    let processes = manifest.processes.iter().filter_map(|process| {
        let (live, heir) = (process.live()?, process.parent.map(|thread| leaders[&thread]));
        Some((
            process.pid,
            EarlierTimes { own: live.usage.times, children: live.usage_of_children.times, heir },
        ))
    });
    Resumed {
        generation,
        devices,
        threads: threads().map(|(it, _)| (it.tid, it.times)).collect(),
        processes: processes.collect(),
    }
}
