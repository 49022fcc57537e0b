//! The threads that do a job's background work: evicting, and checking what it really uses.

use std::io;
use std::sync::Arc;

use parking_lot::MutexGuard;
use sk_protocol::size::ByteSize;

use crate::evict::{self, Aim};
use crate::job::Job;
use crate::state::JobState;
use crate::table::PAGE;
use crate::{KillReason, sharing};

pub fn start(job: &Arc<Job>) -> io::Result<()> {
    (0..job.cpu_count.clamp(1, 8)).try_for_each(|_| job.spawn("paging", |job| run(&job)))
}

pub fn has_work(state: &JobState) -> bool {
    (state.needs_room() || may_be_outgrown(state)) && state.eviction_buffers.has_one(&state.geometry)
}

fn may_be_outgrown(state: &JobState) -> bool {
    state.total_pages() > state.reserved
}

pub fn out_of_memory(state: &JobState) -> KillReason {
    KillReason::OutOfMemory { limit: ByteSize(state.reserved * PAGE) }
}

fn run(job: &Arc<Job>) {
    let mut state = job.state.lock();
    while !state.closed {
        if job.is_killed() || !has_work(&state) || !step(job, &mut state) {
            job.work.wait(&mut state);
        }
    }
}

/// Does one piece of work, if any can be done now.
fn step(job: &Arc<Job>, state: &mut MutexGuard<JobState>) -> bool {
    let outgrown = may_be_outgrown(state);
    // Pages that turn out to be shared make room at no cost to the job, so they come before any eviction.
    if state.sweep.census_under_way {
        return false;
    }
    if state.ledger.inherited > if outgrown { 0 } else { state.geometry.limit / 64 }
        && sharing::census(job, state)
    {
        return true;
    }
    if outgrown
        && state.spaces.len() > 1
        && state.total_pages().abs_diff(state.recounted) > state.reserved / 128
    {
        sharing::recount(state);
        return true;
    }
    // What is doubted is given the benefit: guesses of ours, and what a recount might yet find.
    let slack = if state.spaces.len() > 1 { state.reserved / 128 } else { 0 };
    if state.total_pages() > state.reserved + state.ledger.guessed + state.ledger.inherited + slack {
        let reason = out_of_memory(state);
        MutexGuard::unlocked(state, || job.kill(reason));
        return true;
    }
    let aim = match (state.needs_room(), state.ledger.guessed) {
        (true, _) => Aim::Stale,
        (false, 0) => return false,
        (false, _) => Aim::Guessed,
    };
    evict::one_batch(job, state, aim)
}
