//! Whether a job's memory may be changed. A job that has started gets more at once or not at all, and only out of what the
//! rack could still hold after losing a memory node. What a job has asked for in vain is kept from the queue while it asks again.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use sk_protocol::ids::{AttemptId, JobId, NodeId, Role};
use sk_protocol::job::{JobState, Resources, Timestamp};
use sk_protocol::sharing::{Holder, JobChange};
use sk_protocol::size::{ByteSize, MIB};

use super::admission::check_fits_memory_nodes;
use super::capacity::reservable_bytes;
use super::ledger::{Holding, Ledger};
use crate::state::{Command, Members, ROOT, RackState};

/// A job that cannot have all that it wants is given less, down to this.
const LEAST_STEP_BYTES: u64 = 16 * MIB;
/// A job that waits to grow asks again every second or two. Its wish is dropped if it has not for this long.
const WISH_LIFETIME_MS: u64 = 5000;

/// Why a job gets no more memory now.
struct Denial {
    reason: String,
    /// What others could free for it.
    lack: Option<Lack>,
}

#[derive(Clone, Copy, PartialEq)]
enum Lack {
    /// Room within the limits of its user and account.
    Allowance,
    /// Room in the rack.
    Room,
    /// A node that has failed, or the end of its move. Neither may cost it a process, so it is not refused.
    Service,
}

impl From<String> for Denial {
    fn from(reason: String) -> Self {
        Self { reason, lack: None }
    }
}

/// What the jobs want that wait to grow. A new leader knows none until they ask again.
#[derive(Default)]
pub(super) struct Wishes(BTreeMap<JobId, Wish>);

struct Wish {
    bytes: u64,
    lack: Lack,
    asked: Timestamp,
}

impl Wishes {
    pub fn drop_stale(&mut self, now: Timestamp) {
        self.0.retain(|_, wish| wish.asked.0.abs_diff(now.0) < WISH_LIFETIME_MS);
    }

    pub fn next_lapse(&self) -> Option<Timestamp> {
        self.0.values().map(|wish| Timestamp(wish.asked.0 + WISH_LIFETIME_MS)).min()
    }

    /// What no queued job may take of the rack's memory. A job at its own limit keeps nothing from other users.
    pub fn kept_bytes(&self, state: &RackState) -> u64 {
        let wishes = self.of_running_jobs(state).filter(|(_, wish)| wish.lack != Lack::Allowance);
        wishes.map(|(_, wish)| wish.bytes).fold(0, u64::saturating_add)
    }

    /// What counts against the limits of these jobs' users and accounts.
    pub fn holdings(&self, state: &RackState) -> impl Iterator<Item = (JobId, Holding)> {
        let wishes = self.of_running_jobs(state);
        wishes.map(|(id, wish)| (id, Holding { memory_bytes: wish.bytes, ..Holding::default() }))
    }

    fn of_running_jobs(&self, state: &RackState) -> impl Iterator<Item = (JobId, &Wish)> {
        let runs = |id: &JobId| state.queue.jobs.get(id).is_some_and(|job| job.state == JobState::Running);
        self.0.iter().filter(move |(id, _)| runs(id)).map(|(&id, wish)| (id, wish))
    }
}

/// What one request has been granted so far. All its changes are judged before any is made.
#[derive(Default)]
pub(super) struct Growth {
    bytes: u64,
    by_holder: BTreeMap<Holder, u64>,
    /// It is made only if somebody has a limit.
    ledger: OnceCell<Ledger>,
}

impl Growth {
    /// For a job that has not ended.
    pub fn admit(&mut self, state: &RackState, id: JobId, memory: ByteSize) -> Result<(), String> {
        self.judge(state, id, memory).map_err(|denial| denial.reason)
    }

    fn judge(&mut self, state: &RackState, id: JobId, memory: ByteSize) -> Result<(), Denial> {
        let RackState { members, queue, allowances, .. } = state;
        members.view.version.require(Resources::GROWTH_SINCE, "changing a job's memory")?;
        let job = &queue.jobs[&id];
        let mut spec = queue.sized_spec_of(job).into_owned();
        let (old, association) = (spec.resources.memory, allowances.association_of(&spec));
        if spec.sandbox_of.is_some() || job.start.as_ref().is_some_and(|start| start.is_borrowed) {
            return Err(format!("job {id} is a step, and uses memory that its own job has reserved").into());
        }
        spec.set_memory(memory);
        check_fits_memory_nodes(&spec, members)?;
        let of_memory = |memory_bytes| Holding { memory_bytes, ..Holding::default() };
        let Some(start) = job.start.as_ref().filter(|_| job.state != JobState::Pending) else {
            return match allowances.excess(&association, |_| of_memory(spec.reservation().0)) {
                _ if memory.0 == 0 => Err(String::from("a job needs some memory").into()),
                Some(excess) => Err(format!("job {id} could then never start: {excess}").into()),
                None => Ok(()),
            };
        };
        if memory <= old {
            let refusal = || format!("job {id} has started, so its memory can only be raised above {old}");
            return if memory == old { Ok(()) } else { Err(refusal().into()) };
        }
        let denied = |lack, reason| Err(Denial { reason, lack: Some(lack) });
        // The node that it moves to may have been told the old size already.
        if start.move_under_way().is_some() {
            return denied(Lack::Service, format!("job {id} is being moved; try again in a moment"));
        }
        if let Some(hold) = members.admission_hold() {
            let is_whole = members.usable(Role::Memory).count() == members.expected(Role::Memory).count();
            let lack = if hold == Members::MEMORY_IS_FULL && is_whole { Lack::Room } else { Lack::Service };
            return denied(lack, format!("the rack gives out no memory while {hold}"));
        }
        let more = (memory.0 - old.0).saturating_mul(reservations_of(state, id));
        let free_of = |bytes: u64| bytes.saturating_sub(queue.reserved_bytes).saturating_sub(self.bytes);
        let free = free_of(members.reservable_bytes());
        if more > free {
            let free_if_whole = free_of(reservable_bytes(members, members.expected(Role::Memory)));
            let lack = if more > free_if_whole { Lack::Room } else { Lack::Service };
            let [more, free] = [more, free / MIB * MIB].map(ByteSize);
            return denied(lack, format!("job {id} would need {more} more, and the rack has {free} free"));
        }
        let would_hold = |holder: &Holder| {
            let held = self.ledger.get_or_init(|| Ledger::new(state)).held_by(holder).memory_bytes;
            of_memory(held + self.by_holder.get(holder).unwrap_or(&0) + more)
        };
        if let Some(excess) = allowances.excess(&association, would_hold) {
            return denied(Lack::Allowance, excess.to_string());
        }
        self.bytes += more;
        association.holders().for_each(|holder| *self.by_holder.entry(holder).or_default() += more);
        Ok(())
    }
}

/// How many times a job that has started holds its `--mem`.
fn reservations_of(RackState { queue, .. }: &RackState, id: JobId) -> u64 {
    // A sandbox on a node that stands in for a failed one may have a reservation of its own.
    let has_its_own = |id: &JobId| queue.jobs[id].start.as_ref().is_some_and(|start| !start.is_borrowed);
    let nodes = queue.sized_spec_of(&queue.jobs[&id]).nodes();
    u64::from(nodes) + queue.sandboxes_of(id).filter(has_its_own).count() as u64
}

/// Gives the change for a job that asks for more by itself. A sandbox asks for its whole job.
///
/// There is none if it has that much already, or if it is to wait and ask again. Only a refusal uses up its grace time.
pub(super) fn grant(
    state: &RackState,
    (wishes, now): (&mut Wishes, Timestamp),
    node: NodeId,
    attempt: AttemptId,
    wanted: ByteSize,
) -> Result<Option<Command>, String> {
    let RackState { members, queue, .. } = state;
    if queue.node_of(attempt) != Some(node) || members.view.is_fenced(node) {
        return Err(format!("job {} does not run on {}", attempt.job, node.name));
    }
    let id = queue.spec_of(&queue.jobs[&attempt.job]).sandbox_of.unwrap_or(attempt).job;
    let Resources { memory, memory_max, .. } = queue.sized_spec_of(&queue.jobs[&id]).resources;
    let wanted = wanted.min(memory_max.ok_or("it has no --mem-max")?);
    let (mut step, mut growth) = (wanted.0.saturating_sub(memory.0), Growth::default());
    if step == 0 {
        return Ok(None);
    }
    let bytes = step.saturating_mul(reservations_of(state, id));
    wishes.0.remove(&id);
    while let Err(Denial { reason, lack }) = growth.judge(state, id, ByteSize(memory.0 + step)) {
        step = step / 2 / MIB * MIB;
        if step < LEAST_STEP_BYTES {
            wishes.0.extend(lack.map(|lack| (id, Wish { bytes, lack, asked: now })));
            return if lack == Some(Lack::Service) { Ok(None) } else { Err(reason) };
        }
    }
    let changes = vec![JobChange::Memory(ByteSize(memory.0 + step))];
    Ok(Some(Command::Update { job: id, task_only: true, changes, uid: ROOT }))
}
