//! The threads that do a job's background work: evicting, and checking what it really uses.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::MutexGuard;
use sk_memory_client::Urgency;
use sk_protocol::size::ByteSize;

use crate::evict::{self, Aim};
use crate::fill::{self, Filler};
use crate::job::{Job, confine_to};
use crate::state::JobState;
use crate::table::PAGE;
use crate::{KillReason, sharing, turns};

pub fn start(job: &Arc<Job>) -> io::Result<()> {
    (0..job.cpu_count.clamp(1, 8)).try_for_each(|index| {
        job.spawn("paging", move |job| {
            job.node.with_reader(Urgency::Prefetch, |reader| {
                run(&job, &mut Filler::new(&job, reader), index == 0)
            })
        })
    })
}

/// Whether there is work that no poller will do. What one will do is offered to it.
pub fn is_needed(job: &Job, state: &JobState) -> bool {
    (!state.hints.is_empty() && state.may_prefetch()) || should_shrink_now(job, state)
}

fn should_shrink_now(job: &Job, state: &JobState) -> bool {
    should_shrink(state) && !job.chores.offer()
}

/// Does in a poller what a worker otherwise would. It may have served a thread, and not yet woken it.
pub fn do_chore(job: &Arc<Job>, is_keeping_a_thread: bool) {
    let (began, mut state) = (Instant::now(), job.lock_urgently());
    if !state.closed && !job.is_killed() && should_shrink(&state) && shrink(job, &mut state) {
        after_work(job, &mut state);
        if is_keeping_a_thread {
            state.statistics.record_stall(began.elapsed());
        }
        job.settle(state);
    }
}

fn after_work(job: &Arc<Job>, state: &mut MutexGuard<JobState>) {
    if state.ledger.stored() > 0 {
        turns::call_referee(job, state);
    }
}

fn should_shrink(state: &JobState) -> bool {
    (state.needs_room() || may_be_outgrown(state) || state.roster.bait.is_some())
        && state.has_eviction_buffer()
}

fn may_be_outgrown(state: &JobState) -> bool {
    state.total_pages() > state.reserved
}

pub fn out_of_memory(state: &JobState) -> KillReason {
    KillReason::OutOfMemory { limit: ByteSize(state.reserved * PAGE) }
}

fn run(job: &Arc<Job>, filler: &mut Filler, is_sampler: bool) {
    let mut state = job.state.lock();
    let mut quiet_cpus = Vec::new();
    while !state.closed {
        if keep_out_of_the_way(job, &mut state, &mut quiet_cpus) {
            continue;
        }
        state.worker_is_called = false;
        let worked = !job.is_killed()
            && (filler.prefetch(&mut state) || (should_shrink_now(job, &state) && shrink(job, &mut state)));
        if worked {
            after_work(job, &mut state);
        }
        // A call that came while we were unlocked woke nobody, and must not silence the next.
        state.worker_is_called = false;
        let is_sampling = is_sampler && state.spaces.len() > 1;
        if is_sampling && Instant::now() >= state.next_sample {
            state.next_sample = sharing::sample_peak(&mut state);
        } else if is_sampling && !worked {
            let until = state.next_sample;
            job.work.wait_until(&mut state, until);
        } else if !worked {
            job.work.wait(&mut state);
        }
    }
}

/// Moves the worker if the CPUs that are quiet have changed, and says whether it unlocked to do so.
fn keep_out_of_the_way(job: &Job, state: &mut MutexGuard<JobState>, quiet_cpus: &mut Vec<usize>) -> bool {
    let wanted = job.chores.quiet_cpus();
    let Some(all) = job.cpus.get().filter(|_| wanted != *quiet_cpus) else { return false };
    MutexGuard::unlocked(state, || confine_to(if wanted.is_empty() { all } else { &wanted }));
    *quiet_cpus = wanted;
    true
}

/// Takes one step towards fitting the cache and the reservation, if any can be taken now.
fn shrink(job: &Arc<Job>, state: &mut MutexGuard<JobState>) -> bool {
    if let Some((space, region)) = state.roster.bait.take() {
        evict::one_batch(job, state, Aim::Region(space, region));
        return true;
    }
    if land_forgotten(job, state, state.geometry.limit / 4) {
        return true;
    }
    let outgrown = may_be_outgrown(state);
    // Pages that turn out to be shared make room at no cost to the job, so they come before any eviction.
    if state.sweep.census_under_way {
        return false;
    }
    // But while runners move in, a census would only protect again what they are about to copy.
    let is_doubtful = state.ledger.inherited > state.geometry.limit / 64 && !state.roster.has_leavers;
    if (is_doubtful || (outgrown && state.ledger.inherited > 0)) && sharing::census(job, state) {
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
    evict::one_batch(job, state, aim) || (state.leaving == 0 && land_forgotten(job, state, 0))
}

/// Lands a region that has been parked for `age` or longer, so that it can be evicted.
fn land_forgotten(job: &Job, state: &mut MutexGuard<JobState>, age: u64) -> bool {
    let forgotten = state.spaces.values().find_map(|space| {
        let parked =
            space.staging.parked.first().filter(|parked| parked.since.0 + age <= state.ledger.now.0)?;
        Some((space.process.clone(), parked.operation.pages.clone()))
    });
    forgotten.is_some_and(|(process, pages)| fill::land_parked(job, state, &process, &pages))
}
