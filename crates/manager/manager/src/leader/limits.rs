//! What the operator's settings mean for a job: whom it is charged to, which limits it meets, and what its owner may ask for.

use std::fmt;

use sk_protocol::job::{Hold, JobSpec};
use sk_protocol::sharing::{Allowance, Association, HeldBy, Holder, JobChange, Limited, Setting};
use sk_protocol::size::ByteSize;

use super::ledger::Holding;
use crate::state::stored::{Allowances, Terms};
use crate::state::{ROOT, RackState};

const ACCOUNT_NAME_BYTES_MAX: usize = 64;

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
    pub(super) fn check_right(&self, uid: u32, before: Terms, change: &JobChange) -> Result<(), String> {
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
    RackState { allowances, queue, .. }: &RackState,
    spec: &mut JobSpec,
) -> Result<(), String> {
    let (uid, queueing) = (spec.user.uid, spec.queueing);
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
    // A limit that is lowered must not end a running job, so a child may always be as large as its parent.
    let (wanted, parent) = (
        Holding::wanted(spec),
        spec.parent.map(|id| Holding::wanted(&queue.sized_spec_of(&queue.jobs[&id]))),
    );
    let fits_parent =
        parent.is_some_and(|held| wanted.cpus <= held.cpus && wanted.memory_bytes <= held.memory_bytes);
    match allowances.excess(&association, |_| wanted) {
        Some(excess) if !fits_parent => Err(format!("this job could never start: {excess}")),
        _ => Ok(()),
    }
}

pub(super) fn check_settings(
    state: &RackState,
    holder: &Holder,
    settings: Option<&[Setting]>,
) -> Result<(), String> {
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
