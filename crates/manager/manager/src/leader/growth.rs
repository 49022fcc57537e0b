//! Whether a job's memory may be changed. A job that has started gets more at once or not at all, and only out of what the
//! rack could still hold after losing a memory node.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use sk_protocol::ids::{AttemptId, JobId, NodeId};
use sk_protocol::job::{JobState, Resources};
use sk_protocol::sharing::{Holder, JobChange};
use sk_protocol::size::{ByteSize, MIB};

use super::admission::check_fits_memory_nodes;
use super::ledger::{Holding, Ledger};
use crate::state::{Command, ROOT, RackState};

/// A job that cannot have all that it wants is given less, down to this.
const LEAST_STEP_BYTES: u64 = 16 * MIB;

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
        let RackState { members, queue, allowances, .. } = state;
        members.view.version.require(Resources::GROWTH_SINCE, "changing a job's memory")?;
        let job = &queue.jobs[&id];
        let mut spec = queue.sized_spec_of(job).into_owned();
        let (old, association) = (spec.resources.memory, allowances.association_of(&spec));
        if spec.sandbox_of.is_some() || job.start.as_ref().is_some_and(|start| start.is_borrowed) {
            return Err(format!("job {id} is a step, and uses memory that its own job has reserved"));
        }
        spec.set_memory(memory);
        check_fits_memory_nodes(&spec, members)?;
        let of_memory = |memory_bytes| Holding { memory_bytes, ..Holding::default() };
        let Some(start) = job.start.as_ref().filter(|_| job.state != JobState::Pending) else {
            return match allowances.excess(&association, |_| of_memory(spec.reservation().0)) {
                _ if memory.0 == 0 => Err("a job needs some memory".into()),
                Some(excess) => Err(format!("job {id} could then never start: {excess}")),
                None => Ok(()),
            };
        };
        if memory <= old {
            let refusal = || format!("job {id} has started, so its memory can only be raised above {old}");
            return if memory == old { Ok(()) } else { Err(refusal()) };
        }
        // The node that it moves to may have been told the old size already.
        if start.move_under_way().is_some() {
            return Err(format!("job {id} is being moved; try again in a moment"));
        }
        if let Some(hold) = members.admission_hold() {
            return Err(format!("the rack gives out no memory while {hold}"));
        }
        // A sandbox on a node that stands in for a failed one may have a reservation of its own.
        let has_its_own = |id: &JobId| queue.jobs[id].start.as_ref().is_some_and(|start| !start.is_borrowed);
        let parts = u64::from(spec.nodes()) + queue.sandboxes_of(id).filter(has_its_own).count() as u64;
        let more = (memory.0 - old.0).saturating_mul(parts);
        let free = members.reservable_bytes().saturating_sub(queue.reserved_bytes).saturating_sub(self.bytes);
        if more > free {
            let [more, free] = [more, free / MIB * MIB].map(ByteSize);
            return Err(format!("job {id} would need {more} more, and the rack has {free} free"));
        }
        let would_hold = |holder: &Holder| {
            let held = self.ledger.get_or_init(|| Ledger::new(state)).held_by(holder).memory_bytes;
            of_memory(held + self.by_holder.get(holder).unwrap_or(&0) + more)
        };
        if let Some(excess) = allowances.excess(&association, would_hold) {
            return Err(excess.to_string());
        }
        self.bytes += more;
        association.holders().for_each(|holder| *self.by_holder.entry(holder).or_default() += more);
        Ok(())
    }
}

/// Gives the change for a job that asks for more by itself, unless it has that much already. A sandbox asks for its whole job.
pub(super) fn grant(
    state: &RackState,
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
    while let Err(refusal) = growth.admit(state, id, ByteSize(memory.0 + step)) {
        step = step / 2 / MIB * MIB;
        if step < LEAST_STEP_BYTES {
            return Err(refusal);
        }
    }
    let changes = vec![JobChange::Memory(ByteSize(memory.0 + step))];
    Ok(Some(Command::Update { job: id, task_only: true, changes, uid: ROOT }))
}
