//! What the operator's settings mean for a job: whom it is charged to, which limits it meets, and what its owner may ask for.

use std::fmt;

use sk_protocol::codec::encoded_bytes;
use sk_protocol::ids::JobId;
use sk_protocol::job::{Hold, JobSpec, JobState};
use sk_protocol::manager::JOBS_AT_ONCE_MAX;
use sk_protocol::sharing::{
    self, Allowance, Association, HeldBy, Holder, JobChange, Limited, Queueing, Setting, TaskUpdate,
};
use sk_protocol::size::ByteSize;

use super::ledger::Holding;
use crate::state::stored::{Allowances, Terms};
use crate::state::{ROOT, RackState};

const ACCOUNT_NAME_BYTES_MAX: usize = 64;
const CHANGES_MAX: usize = 16;
const CHANGES_BYTES_MAX: usize = 16 << 10;
const UPDATES_MAX: usize = 1000;
const REQUEST_BYTES_MAX: usize = 1 << 20;
/// Each job gets a copy of its changes.
const APPLIED_BYTES_MAX: usize = 16 << 20;

/// A limit that some jobs would exceed together.
pub(crate) struct Excess {
    pub holder: Holder,
    limited: Limited,
    most: u64,
}

impl Excess {
    pub fn hold(&self) -> Hold {
        match self.holder {
            Holder::Account(_) => Hold::AccountLimit(self.limited),
            Holder::User(_) => Hold::UserLimit(self.limited),
        }
    }
}

impl fmt::Display for Excess {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { holder, limited, most } = self;
        match limited {
            Limited::Cpus => write!(f, "{holder} is limited to {most} CPUs at a time"),
            Limited::Memory => write!(f, "{holder} is limited to {} of memory at a time", ByteSize(*most)),
            Limited::Jobs => write!(f, "{holder} is limited to {most} jobs at a time"),
        }
    }
}

impl Allowances {
    /// An account that the operator has not set up is only a label, or a user could gain shares by making up names.
    /// A job that names no account of its user's is charged to the first that has the user as a member.
    pub(crate) fn association_of(&self, spec: &JobSpec) -> Association {
        let uid = spec.user.uid;
        let named = spec.labels.account.as_deref().filter(|name| self.admits(name, uid));
        let named = named.and_then(|name| self.accounts.get_key_value(name));
        let account = named.or_else(|| self.accounts.iter().find(|(_, it)| it.members.contains(&uid)));
        Association { account: account.map(|(name, _)| name.clone()), uid }
    }

    pub(crate) fn admits(&self, account: &str, uid: u32) -> bool {
        uid == ROOT
            || self.accounts.get(account).is_none_or(|it| it.members.is_empty() || it.members.contains(&uid))
    }

    /// `held` is asked only about those who have a limit.
    pub(crate) fn excess(
        &self,
        association: &Association,
        held: impl Fn(&Holder) -> Holding,
    ) -> Option<Excess> {
        association.holders().find_map(|holder| {
            let &Allowance { cpus_max, memory_max, jobs_max, .. } = self.of(&holder);
            let memory_max = memory_max.map(|size| size.0);
            let held = cpus_max.or(memory_max).or(jobs_max).map(|_| held(&holder))?;
            let limits = [
                (Limited::Cpus, cpus_max, held.cpus),
                (Limited::Memory, memory_max, held.memory_bytes),
                (Limited::Jobs, jobs_max, held.jobs),
            ];
            let (limited, most, _) =
                limits.into_iter().find(|&(_, most, held)| most.is_some_and(|most| held > most))?;
            Some(Excess { holder, limited, most: most? })
        })
    }

    /// `before` is what the job has had so far.
    fn check_right(&self, uid: u32, before: Terms, change: &JobChange) -> Result<(), String> {
        let deed = match *change {
            _ if uid == ROOT => return Ok(()),
            JobChange::Hold(by) if [by, before.queueing.held_by].contains(&Some(HeldBy::Root)) => {
                return Err("only root may set or release a hold of root's".into());
            }
            _ if self.of(&Holder::User(uid)).is_privileged => return Ok(()),
            JobChange::Qos(qos) if qos < before.queueing.qos => format!("raise a job's QOS to {qos}"),
            JobChange::Nice(nice) if nice < before.queueing.nice => {
                format!("lower a job's nice value to {nice}")
            }
            JobChange::TimeLimitSeconds(limit)
                if before.time_limit_seconds.is_some_and(|old| limit.is_none_or(|new| new > old)) =>
            {
                "extend a time limit".into()
            }
            _ => return Ok(()),
        };
        Err(format!("only root, and users whom the operator has made privileged, may {deed}"))
    }
}

/// Also gives the job the account that it is charged to, if there is one.
pub(super) fn check_submission(
    RackState { members, allowances, .. }: &RackState,
    spec: &mut JobSpec,
) -> Result<(), String> {
    let (uid, queueing) = (spec.user.uid, spec.queueing);
    if queueing != Queueing::default() {
        members.view.version.require(sharing::SINCE, "a job with --hold, --begin, --nice or --qos")?;
    }
    for change in [JobChange::Qos(queueing.qos), JobChange::Nice(queueing.nice)] {
        allowances.check_right(uid, Terms::default(), &change)?;
    }
    if let Some(account) = spec.labels.account.as_ref().filter(|name| !allowances.admits(name, uid)) {
        return Err(format!(
            "user {uid} is no member of account {account}; `splitkernel shares` lists yours"
        ));
    }
    let association = allowances.association_of(spec);
    if let Some(account) = &association.account {
        spec.labels.account = Some(account.to_string());
    }
    match allowances.excess(&association, |_| Holding::wanted(spec)) {
        Some(excess) if spec.parent.is_none() => Err(format!("this job could never start: {excess}")),
        _ => Ok(()),
    }
}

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
    let mut outcome = Err("all these jobs have ended".into());
    for TaskUpdate { jobs, changes } in updates {
        jobs.sort_unstable();
        for tasks in state.queue.by_submission(jobs, uid) {
            check_update(state, (tasks[0], true), &tasks, changes, uid)?;
            outcome = Ok(());
        }
    }
    outcome
}

/// The tasks are those of one submission that the id stands for.
pub(super) fn check_update(
    RackState { members, queue, allowances, .. }: &RackState,
    (id, task_only): (JobId, bool),
    tasks: &[JobId],
    changes: &[JobChange],
    uid: u32,
) -> Result<(), String> {
    members.view.version.require(sharing::SINCE, "changing a job")?;
    if changes.len() > CHANGES_MAX || encoded_bytes(&changes) > CHANGES_BYTES_MAX {
        return Err("these changes are too many or too long for one request".into());
    }
    let tasks: Vec<_> = tasks.iter().map(|task| &queue.jobs[task]).collect();
    let (array, mut spec) = (tasks[0].submission, JobSpec::clone(queue.spec_of(tasks[0])));
    for change in changes {
        tasks.iter().try_for_each(|task| allowances.check_right(uid, queue.terms_of(task), change))?;
        let indexes = spec.batch.as_mut().and_then(|batch| batch.array.as_mut());
        match change {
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

pub(super) fn check_settings(
    state: &RackState,
    holder: &Holder,
    settings: Option<&[Setting]>,
) -> Result<(), String> {
    state.members.view.version.require(sharing::SINCE, "setting shares")?;
    let is_fit = |letter: char| letter.is_alphanumeric() || "-_.".contains(letter);
    if let Holder::Account(name) = holder
        && !((1..=ACCOUNT_NAME_BYTES_MAX).contains(&name.len()) && name.chars().all(is_fit))
    {
        return Err(format!(
            "{name:?} cannot name an account; use up to {ACCOUNT_NAME_BYTES_MAX} letters, digits, `-`, `_` and `.`"
        ));
    }
    if settings.is_none() && !state.allowances.holders().any(|it| it == *holder) {
        return Err(format!("nothing is set for {holder}; `splitkernel shares` lists what is"));
    }
    settings.into_iter().flatten().try_for_each(|setting| match (setting, holder) {
        (Setting::Shares(0), _) => Err("--shares 0 is too few; give 1 or more".into()),
        (Setting::Members(_), Holder::User(_)) => Err("only an account has --members".into()),
        (Setting::Privileged(_), Holder::Account(_)) => Err("only a user can be --privileged".into()),
        _ => Ok(()),
    })
}
