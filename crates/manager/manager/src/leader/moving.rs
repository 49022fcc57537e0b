//! Chooses where a running job moves to, and moves the jobs of draining nodes.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use sk_protocol::ids::{AttemptId, JobId, NodeId, NodeName};
use sk_protocol::job::{Resources, Timestamp};

use super::capacity::suits;
use super::draft::Draft;
use super::rooms::Room;
use crate::state::stored::{Expectation, MovePhase, Share, Start, Target};
use crate::state::{Change, Command, ROOT, RackState, Reply};

/// Moves share their node's link, so more at once would only make each job's pause longer.
const MOVES_AT_ONCE: usize = 2;
/// A drain tries a job again after this long, and after twice as long with each further failure, up to 64 times this.
const FIRST_RETRY_MS: u64 = 5000;

/// See [`sk_protocol::manager::Request::MoveRunning`].
#[derive(Clone, Debug)]
pub struct MoveRequest {
    pub attempt: AttemptId,
    pub last_move: u16,
    pub to: Option<NodeName>,
    pub uid: u32,
}

/// The compute nodes whose build is newer than the rack's version. No other node can read what these save.
pub type Upgraded = BTreeSet<NodeId>;

pub(super) fn begin(
    draft: &mut Draft,
    upgraded: &Upgraded,
    by: Option<AttemptId>,
    request: MoveRequest,
) -> Result<Reply, String> {
    let (state, job) = (draft.state(), request.attempt.job);
    let start = state.queue.check_movable(job, request.uid)?;
    let has_begun = start.moving.as_ref().map_or(start.stay, |it| it.stay) > request.last_move;
    if state.queue.jobs[&job].attempt != request.attempt.attempt || has_begun {
        return Ok(Reply::Done);
    }
    let to = find_target(state, upgraded, job, request.to)?;
    Ok(draft.record(Change { by, command: Command::BeginMove { job, to } }))
}

/// This comes before queued jobs are started, or on a busy rack no room would ever be left for it.
pub(super) fn relieve_draining_nodes(draft: &mut Draft, upgraded: &Upgraded) {
    while let Some((job, to)) = next_for_a_drain(draft.state(), upgraded, draft.now()) {
        draft.decide(Command::BeginMove { job, to });
    }
}

pub(crate) fn next_for_a_drain(
    state: &RackState,
    upgraded: &Upgraded,
    now: Timestamp,
) -> Option<(JobId, Target)> {
    let RackState { members, queue, .. } = state;
    let start_of = |id: &JobId| queue.jobs[id].start.as_deref().expect("it was started");
    let loads = members.draining.iter().filter_map(|name| queue.loads.get(name));
    let moves_from =
        |jobs: &&BTreeSet<JobId>| jobs.iter().filter_map(|id| start_of(id).move_under_way()).count();
    let jobs = loads.map(|load| &load.jobs).filter(|jobs| moves_from(jobs) < MOVES_AT_ONCE).flatten();
    let mut due = jobs.filter(|id| is_due(start_of(id), now));
    due.find_map(|&job| Some((job, find_target(state, upgraded, job, None).ok()?)))
}

/// Why a drain still waits for the job.
pub(crate) fn why_not_moved(state: &RackState, upgraded: &Upgraded, job: JobId) -> String {
    let start = state.queue.jobs[&job].start.as_deref().expect("it was started");
    match find_target(state, upgraded, job, None) {
        Err(obstacle) if start.move_under_way().is_none() => obstacle,
        _ => format!("job {job}: {}", start.reason().unwrap_or("it waits for its turn to be moved".into())),
    }
}

fn is_due(start: &Start, now: Timestamp) -> bool {
    has_backed_off(start, start.last_move() - start.stay, now)
}

pub(super) fn has_backed_off(start: &Start, failures: u16, now: Timestamp) -> bool {
    match start.moving.as_ref().map(|it| &it.phase) {
        None => true,
        Some(MovePhase::Failed { .. }) if failures == 0 => true,
        // The leader's clock may have gone back.
        Some(MovePhase::Failed { at, .. }) => now.0.abs_diff(at.0) >= FIRST_RETRY_MS << (failures - 1).min(6),
        Some(_) => false,
    }
}

/// A node that is `wanted` takes the place of the one that the job has named with `-w`.
fn find_target(
    state: &RackState,
    upgraded: &Upgraded,
    id: JobId,
    wanted: Option<NodeName>,
) -> Result<Target, String> {
    let RackState { members, queue, .. } = state;
    let (start, job) = (queue.check_movable(id, ROOT)?, &queue.jobs[&id]);
    let (asked, expected) = (&queue.sized_spec_of(job).resources, queue.expectation(job));
    let resources = Resources { node: wanted.or(asked.node), ..asked.clone() };
    let refusal = |why: &str| format!("job {id} cannot be moved: {why}");
    if resources.node == Some(start.node.name) {
        return Err(refusal(if wanted.is_some() {
            "it is on that node already"
        } else {
            "it asked for its node with -w"
        }));
    }
    let mut rooms = queue.rooms(members);
    rooms.retain(|room| {
        room.is_up() && room.node.name != start.node.name && suits(&resources, room.node.name, room.member)
    });
    if upgraded.contains(&start.node) && !rooms.is_empty() {
        rooms.retain(|room| upgraded.contains(&room.node));
        if rooms.is_empty() {
            return Err(refusal(
                "its node has been upgraded, and those that could take it run an older release",
            ));
        }
    }
    best_target(rooms.iter(), start, &resources, expected).ok_or_else(|| {
        match (resources.node, rooms.is_empty()) {
            (Some(node), true) => {
                refusal(&format!("{node} is not a compute node that is up and could ever run it"))
            }
            (Some(node), false) => refusal(&format!("{node} has too few free CPUs, or too little cache")),
            (None, true) => refusal("no other compute node that could run it is up"),
            (None, false) => refusal("no other compute node has room for it"),
        }
    })
}

pub(super) fn best_target<'a>(
    rooms: impl Iterator<Item = &'a Room<'a>>,
    start: &Start,
    resources: &Resources,
    expected: Expectation,
) -> Option<Target> {
    let last_tried = start.moving.as_ref().map(|it| it.to.node);
    let fitting = rooms.filter(|room| {
        room.free.covers(Share::needed(resources, room.member)) && room.has_unlocked_cache_for(resources)
    });
    // After a failure the nodes are tried in turn, so that a few that always decline cannot hide the rest.
    let best = match last_tried {
        Some(last) => fitting.min_by_key(|room| (room.node <= last, room.node)),
        None => fitting.min_by_key(|room| (room.shortfall(expected), Reverse(room.free.cpus), room.node)),
    };
    best.map(|room| Target {
        node: room.node,
        share: Share::needed(resources, room.member),
        expected: room.share_of(expected),
    })
}
