//! Which changes may be made to jobs after their submission.

use sk_protocol::codec::encoded_bytes;
use sk_protocol::ids::JobId;
use sk_protocol::job::{JobSpec, JobState};
use sk_protocol::manager::JOBS_AT_ONCE_MAX;
use sk_protocol::sharing::{JobChange, TaskUpdate};

use super::growth::Growth;
use crate::state::RackState;

const CHANGES_MAX: usize = 16;
const CHANGES_BYTES_MAX: usize = 16 << 10;
const UPDATES_MAX: usize = 1000;
const REQUEST_BYTES_MAX: usize = 1 << 20;
/// Each job gets a copy of its changes.
const APPLIED_BYTES_MAX: usize = 16 << 20;

pub(super) fn check_updates(state: &RackState, updates: &mut [TaskUpdate], uid: u32) -> Result<(), String> {
    let jobs: usize = updates.iter().map(|it| it.jobs.len()).sum();
    let bytes: usize = updates.iter().map(|it| it.jobs.len() * encoded_bytes(&it.changes)).sum();
    if updates.len() > UPDATES_MAX
        || jobs > JOBS_AT_ONCE_MAX
        || bytes > APPLIED_BYTES_MAX
        || encoded_bytes(&updates) > REQUEST_BYTES_MAX
    {
        return Err("these are too many jobs or changes for one command; name fewer at a time".into());
    }
    let (mut outcome, mut growth) = (Err("all these jobs have ended".into()), Growth::default());
    for TaskUpdate { jobs, changes } in updates {
        jobs.sort_unstable();
        for tasks in state.queue.by_submission(jobs, uid) {
            check_update(state, (tasks[0], true), &tasks, changes, uid, &mut growth)?;
            outcome = Ok(());
        }
    }
    outcome
}

/// The tasks are those of one submission that the id stands for.
pub(super) fn check_update(
    state @ RackState { members, queue, allowances, .. }: &RackState,
    (id, task_only): (JobId, bool),
    tasks: &[JobId],
    changes: &[JobChange],
    uid: u32,
    growth: &mut Growth,
) -> Result<(), String> {
    if changes.len() > CHANGES_MAX || encoded_bytes(&changes) > CHANGES_BYTES_MAX {
        return Err("these changes are too many or too long for one request".into());
    }
    let (ids, tasks): (_, Vec<_>) = (tasks, tasks.iter().map(|task| &queue.jobs[task]).collect());
    let (array, mut spec) = (tasks[0].submission, JobSpec::clone(queue.spec_of(tasks[0])));
    let is_batch = spec.batch.is_some();
    for change in changes {
        tasks.iter().try_for_each(|task| allowances.check_right(uid, queue.terms_of(task), change))?;
        let indexes = spec.batch.as_mut().and_then(|batch| batch.array.as_mut());
        match change {
            JobChange::CommandStopped(_) => {
                members.view.version.require(JobChange::COMMAND_STOPPED_SINCE, "a stopped command's hold")?;
                if is_batch {
                    return Err(format!("no command waits for job {id}"));
                }
            }
            JobChange::Name(_) | JobChange::Comment(_) if indexes.is_some() && (task_only || id != array) => {
                return Err(format!(
                    "the tasks of an array have one name and one comment; change those of array {array}"
                ));
            }
            JobChange::Begin(_) | JobChange::Top
                if tasks.iter().all(|task| task.state != JobState::Pending) =>
            {
                return Err(format!("job {id} is no longer pending"));
            }
            JobChange::TimeLimitSeconds(_) if tasks.iter().all(|task| task.state == JobState::Completing) => {
                return Err(format!("job {id} is being ended already"));
            }
            // The node that it moves to may have been told the old limit already.
            JobChange::TimeLimitSeconds(_)
                if tasks.iter().any(|task| task.start.iter().any(|it| it.move_under_way().is_some())) =>
            {
                return Err(format!("job {id} is being moved; try again in a moment"));
            }
            JobChange::Memory(memory) => ids.iter().try_for_each(|&id| growth.admit(state, id, *memory))?,
            JobChange::ArrayLimit(most) => {
                indexes.ok_or_else(|| format!("job {id} is no array"))?.running_max = *most
            }
            JobChange::Name(name) => spec.name.clone_from(name),
            JobChange::Comment(comment) => spec.labels.comment.clone_from(comment),
            _ => {}
        }
    }
    super::admission::check_spec(&spec)
}

pub(super) fn check_not_extended(
    RackState { queue, .. }: &RackState,
    id: JobId,
    known_seconds: u64,
) -> Result<(), String> {
    match queue.jobs.get(&id).map(|job| queue.terms_of(job).time_limit_seconds) {
        Some(limit) if limit.is_none_or(|seconds| seconds > known_seconds) => {
            Err("its time limit has been extended".into())
        }
        _ => Ok(()),
    }
}
