//! Moves one job off a compute node that keeps losing time to paging, if another node has room for all of it.
//!
//! A node calls its shortage lasting only if the operator has set `move_jobs_after_seconds`, so by default no job is moved.

use std::cmp::Reverse;

use sk_protocol::checkpoints::Schedule;
use sk_protocol::job::Timestamp;
use sk_protocol::manager::Shortage;
use sk_protocol::version::Version;

use super::gauges::{Gauged, Gauges};
use super::moving::best_target;
use super::rooms::Room;
use crate::state::stored::{MovePhase, Start};
use crate::state::{Command, Queue, ROOT};

/// An older node would not know that nobody has asked for the move.
pub(super) const SINCE: Version = Version(16);
/// After a move has failed, its node's next job is tried this much later.
pub(crate) const PAUSE_MS: u64 = 30_000;

/// `rooms` have only what the waiting jobs have left unclaimed, so no move makes one of those wait longer.
pub(super) fn next_move(queue: &Queue, gauges: &Gauges, rooms: &[Room], now: Timestamp) -> Option<Command> {
    let is_busy = |start: &Start| match start.moving.as_ref().map(|it| &it.phase) {
        Some(MovePhase::Failed { at, .. }) => now.0.abs_diff(at.0) < PAUSE_MS,
        _ => start.move_under_way().is_some(),
    };
    let needs_relief = |room: &&Room| {
        let jobs = queue.loads.get(&room.node.name).into_iter().flat_map(|load| &load.jobs);
        room.shortage == Shortage::Lasting
            && room.is_up()
            && !jobs.filter_map(|id| queue.jobs[id].start.as_deref()).any(is_busy)
    };
    rooms.iter().filter(needs_relief).find_map(|from| {
        let mut jobs = Vec::from_iter(gauges.jobs_on(queue, from.node.name));
        jobs.retain(|it| it.used.is_large_for(from.member.capacity_bytes));
        jobs.sort_by_key(|it| Reverse(it.used.cached_bytes));
        jobs.iter().find_map(|job| move_elsewhere(queue, rooms, job))
    })
}

fn move_elsewhere(queue: &Queue, rooms: &[Room], &Gauged { job, start, used }: &Gauged) -> Option<Command> {
    let (id, spec) = (used.attempt.job, queue.sized_spec_of(job));
    // Each try pauses the job, and most obstacles last.
    let has_failed = start.moving.as_ref().is_some_and(|it| matches!(it.phase, MovePhase::Failed { .. }));
    let wants_no_pause = spec.batch.as_ref().is_some_and(|batch| batch.checkpoints == Schedule::Never);
    if has_failed
        || wants_no_pause
        || spec.resources.cache.is_some()
        || queue.check_movable(id, ROOT).is_err()
    {
        return None;
    }
    let expected = start.expected.at_least(used.cached_bytes.saturating_add(used.evicted_bytes));
    let has_room = |room: &&Room| {
        room.is_up() && room.is_calm() && queue.suits(room, &spec) && room.would_hold(expected)
    };
    let to = best_target(rooms.iter().filter(has_room), start, &spec.resources, expected)?;
    Some(Command::BeginMove { job: id, to, is_unasked: true })
}
