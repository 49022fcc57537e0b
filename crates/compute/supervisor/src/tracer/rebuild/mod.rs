//! Rebuilds a job from its checkpoint, and leaves every thread paused. No instruction of the job's own runs here.
//!
//! It begins with the *seed*: a first process that has entered the sandbox and become the job's user, as any does, and is
//! about to execute its program. The seed and its descendants make all the calls, so a manifest can give no privilege.
//!
//! 1. The seed opens every file, under a number that no process uses: the `stash`.
//! 2. The `family` is forked with its old pids. Each process gets its old program and its mappings: see `spaces`.
//! 3. Each `process` takes its descriptors from the stash, is adopted unless it was light, and sets the rest.

mod continuity;
mod family;
mod files;
mod local_connections;
mod memory;
mod names;
mod process;
mod sockets;
mod spaces;
mod spares;
mod stash;
mod tcp;
mod thread;
mod timers;

use anyhow::{Context, Result};
use sk_sys::ptrace::Tracee;

use self::family::Family;
use self::spaces::Spaces;
use self::stash::Stash;
pub use self::stash::check_that_files_fit;
use super::tracees::Tracees;
use crate::batch::Caller;
use crate::description::Checkpoint;
use crate::inject::{Borrowed, Position, syscall_instruction_in_vdso};
use crate::job::Job;
use crate::stops::Stops;

/// Even after a failure, every task that has been made is in `tracees`.
pub fn rebuild(
    job: &Job,
    stops: &mut Stops,
    tracees: &mut Tracees,
    seed: Tracee,
    checkpoint: Checkpoint,
) -> Result<()> {
    let Checkpoint { manifest, spares, mut rest, .. } = checkpoint;
    job.memory.restore_shared_table(&mut rest)?;
    let mut caller = family::await_seed(job, stops, seed, &manifest)?;
    memory::create_segments(job, &mut caller, &manifest).context("cannot make its System V segments")?;
    let stash = Stash::for_job(&manifest);
    let inodes = files::open_all(job, &mut caller, &manifest, &spares, &stash)?;
    sockets::open_all(job, &mut caller, &manifest, &stash)
        .context("cannot make its sockets; a port of its may be in use")?;
    let (workspace, resumed) = (caller.workspace, continuity::plan(&manifest, seed, &stash, &inodes)?);
    job.sizes.borrow_mut().counters.note_clock_of(seed)?;

    let mut spaces = Spaces::new(rest, &manifest, &stash)?;
    let family = Family::grow(job, stops, tracees, &manifest, &stash, &mut spaces, (seed, workspace))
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
            .rebuild(spaces.table_of(live)?, &mut filled_epolls)
            .with_context(|| format!("cannot rebuild process {pid}"))?;
    }
    memory::finish_segments(&manifest.segments)?;
    // Only now is no stash open, which would keep a `poll` from seeing the end of a pipe.
    for live in manifest.live_processes() {
        crate::tripwires::arm(&mut family.caller(stops, live.threads[0].tid), &manifest, live)
            .context("cannot tie a step's tasks to its srun")?;
        for saved in &live.threads {
            spaces.check_is_outside_old_vdso(&tracees.memory_of(family.tracee(saved.tid)), live, saved)?;
            thread::restore(job, tracees, family.caller(stops, saved.tid), live, saved)
                .with_context(|| format!("cannot rebuild thread {}", saved.tid))?;
        }
        remove_workspace(tracees, family.caller(stops, live.threads[0].tid))?;
    }

    continuity::continue_stats(&mut job.sizes.borrow_mut(), &manifest, &family, &resumed)?;
    job.memory.finish_restoring();
    job.shared_files.finish_restoring();
    *job.resumed.borrow_mut() = resumed;
    Ok(())
}

/// The leader is paused with its own registers already.
fn remove_workspace(tracees: &Tracees, Caller { stops, tracee, workspace }: Caller) -> std::io::Result<()> {
    if let Some(paged) = tracees.space_of(tracee).paged() {
        return paged.remove_workspace(workspace);
    }
    let mut leader = Borrowed::new(stops, tracee, Position::Paused)?;
    leader.caller(workspace).remove_workspace(syscall_instruction_in_vdso(tracee)?)?;
    leader.give_back().map(drop)
}
