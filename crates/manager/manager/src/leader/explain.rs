//! Tells a user why the scheduler has not started a job.

use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::BTreeMap;

use sk_protocol::ids::JobId;
use sk_protocol::job::Hold;
use sk_protocol::sharing::{HeldBy, Holder};

use super::capacity::are_enough;
use super::gauges::Gauges;
use super::ledger::{Holding, Ledger};
use super::resuming::may_resume_on;
use super::rooms::{Room, has_enough_nodes};
use crate::state::RackState;
use crate::state::queue::{Job, Priority};
use crate::state::stored::Share;

const MAY_HAVE_RUN: &str = "; it may have run before `recover`, and its record have expired";
const BEHIND_ANOTHER: &str =
    "the free resources are kept for an earlier job, or for one with a higher priority";

/// The status counts the lacks of so many waiting jobs.
const COUNTED_JOBS_MAX: usize = 256;

/// What a job waits for, in short.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Lack {
    Nodes,
    Reservation,
    Dram,
    Cache,
    Cpus,
    Turn,
}

impl Lack {
    fn words(self) -> &'static str {
        match self {
            Self::Nodes => "nodes to be up or fenced",
            Self::Reservation => "room to reserve --mem, which the memory nodes' disks and `spill` bound",
            Self::Dram => "DRAM",
            Self::Cache => "compute nodes' cache",
            Self::Cpus => "CPUs",
            Self::Turn => "earlier jobs to start",
        }
    }
}

/// What the rack has to offer to any job.
pub(crate) struct Outlook<'a> {
    state: &'a RackState,
    hold: Option<&'static str>,
    rooms: Vec<Room<'a>>,
    reservable_bytes: u64,
    free_dram: u64,
    /// Only a job that is under a limit needs it.
    ledger: OnceCell<Ledger>,
}

impl<'a> Outlook<'a> {
    pub fn of(state: &'a RackState, gauges: &Gauges) -> Self {
        let RackState { members, queue, .. } = state;
        let rooms = gauges.rooms(queue, members);
        Self {
            state,
            hold: members.admission_hold(),
            reservable_bytes: members.reservable_bytes(),
            free_dram: members.unexpected_dram(&rooms),
            rooms,
            ledger: OnceCell::new(),
        }
    }

    /// The words change only when the cause does, since every change wakes whoever watches the job.
    pub fn why_waiting(&self, id: JobId, job: &Job) -> (Option<Hold>, String) {
        if let Some((hold, words)) = self.hold_of(id, job) {
            return (Some(hold), words);
        }
        let (lack, words) = self.lack_of(job);
        ((lack == Lack::Turn).then_some(Hold::Priority), words)
    }

    /// See [`sk_protocol::manager::RackStatus::waiting_for`]. Jobs that are held, or at a limit, lack nothing.
    pub fn lacks(&self) -> Vec<(String, u64)> {
        let (queue, mut counts) = (&self.state.queue, BTreeMap::<Lack, u64>::new());
        let first = queue.runnable.iter().take(COUNTED_JOBS_MAX).map(|&(_, id)| (id, &queue.jobs[&id]));
        for (_, job) in first.filter(|&(id, job)| self.hold_of(id, job).is_none()) {
            *counts.entry(self.lack_of(job).0).or_default() += 1;
        }
        let mut lacks = Vec::from_iter(counts.into_iter().map(|(lack, jobs)| (lack.words().into(), jobs)));
        lacks.sort_by_key(|&(_, jobs)| Reverse(jobs));
        lacks
    }

    /// For a stored job that is queued to resume.
    pub fn lack_of_nodes(&self, job: &Job) -> Option<String> {
        let has_none = !self.rooms.iter().any(|room| may_resume_on(&self.state.queue, job, room));
        has_none.then(|| "it resumes once a compute node that it may use is up and taking jobs".into())
    }

    fn hold_of(&self, id: JobId, job: &Job) -> Option<(Hold, String)> {
        let RackState { queue, allowances, recent_use, .. } = self.state;
        let (submission, queueing) = (&queue.submissions[&job.submission], queue.terms_of(job).queueing);
        if queue.terms_of(job).is_command_stopped {
            return Some((
                Hold::Held(HeldBy::Owner),
                "it is held until its stopped command is continued".into(),
            ));
        }
        if let Some(by) = queueing.held_by {
            let who = if by == HeldBy::Root { "root" } else { "its owner" };
            let doubt = if queue.may_have_run_unrecorded(job) { MAY_HAVE_RUN } else { "" };
            return Some((Hold::Held(by), format!("it is held until {who} runs `scontrol release`{doubt}")));
        }
        if let Some(words) = submission.why_dependent(id) {
            return Some((Hold::Dependency, words));
        }
        // The leader notes the use whenever a job's time has come, so that date can stand in for its clock.
        if queueing.begin > Some(recent_use.as_of.max(submission.submitted)) {
            return Some((Hold::BeginTime, "it waits for the time that --begin names".into()));
        }
        if submission.held.contains(&id) {
            return Some((Hold::ArrayLimit, "its array already runs as many tasks as it may".into()));
        }
        let (association, wanted) =
            (allowances.association_of(&submission.spec), Holding::wanted(&submission.spec));
        let held = |holder: &Holder| {
            self.ledger.get_or_init(|| Ledger::new(self.state)).held_by(holder).plus(wanted)
        };
        let excess = submission.spec.parent.is_none().then(|| allowances.excess(&association, held))??;
        Some((excess.hold(), format!("it waits because {excess}")))
    }

    fn lack_of(&self, job: &Job) -> (Lack, String) {
        let RackState { members, queue, .. } = self.state;
        let submission = &queue.submissions[&job.submission];
        let spec = &*queue.sized_spec_of(job);
        let resources = &spec.resources;
        if let Some(hold) = self.hold {
            return (Lack::Nodes, hold.into());
        }
        if let Some(node) = queue.awaited_fence(job, members) {
            return (Lack::Nodes, format!("it waits until what came before it must have stopped on {node}"));
        }
        let (priority, memory) = (submission.priority(), spec.reservation());
        let needs_memory = memory.0 > queue.borrowable_bytes(job);
        let rooms = &self.rooms;
        if !has_enough_nodes(rooms, spec) {
            return (
                Lack::Nodes,
                format!("it waits for {} compute nodes to be up and taking jobs", spec.nodes()),
            );
        }
        let has_its_cpus = are_enough(
            spec,
            rooms.iter().filter(|room| room.has_room_for_steps(spec, priority)).map(|room| room.node.name),
        );
        let rooms: Vec<_> = rooms.iter().filter(|room| queue.suits(room, spec)).collect();
        let (reservable, expected) = (self.reservable_bytes, queue.expectation(job));
        let fitting = || rooms.iter().filter(|room| room.fits(resources, priority));
        let place = resources.node.map(|node| format!(" on {node}")).unwrap_or_default();
        let needs_dram = priority != Priority::Child && queue.is_bet_on_dram(job);
        if rooms.is_empty() {
            let node = resources.node.map_or("a suitable compute node".into(), |node| node.to_string());
            (Lack::Nodes, format!("it waits for {node} to be up and taking jobs"))
        } else if needs_memory && memory.0 > reservable {
            (Lack::Nodes, format!("too few memory nodes are up to protect {memory} of memory"))
        } else if needs_memory && memory.0 > reservable.saturating_sub(queue.reserved_bytes) {
            (Lack::Reservation, format!("it waits for other jobs to free {memory} of memory"))
        } else if needs_dram && expected.memory_bytes > self.free_dram {
            (
                Lack::Dram,
                "it waits for other jobs to free DRAM, so that its memory need not be on disk".into(),
            )
        } else if spec.nodes() > 1 && !has_its_cpus {
            let nodes = spec.nodes();
            let words = format!(
                "it waits for other jobs to free enough CPUs on {nodes} nodes, with some cache on each"
            );
            (Lack::Cpus, words)
        } else if fitting().any(|room| room.has_cache_for(queue, job, resources)) {
            (Lack::Turn, BEHIND_ANOTHER.into())
        } else if fitting().next().is_some() {
            let what = match resources.cache {
                Some(_) => "other jobs to unlock enough memory for its --cache",
                None if expected.is_guess() => {
                    "a node whose jobs have enough cache; --cache starts it anyway"
                }
                None => "as much cache as its earlier runs needed; --cache starts it with less",
            };
            (Lack::Cache, format!("it waits{place} for {what}"))
        } else if priority == Priority::Child
            || rooms.iter().any(|room| room.free.cpus >= Share::needed(resources, room.member).cpus)
        {
            (Lack::Cache, format!("it waits for other jobs to free enough cache{place}"))
        } else {
            (Lack::Cpus, format!("it waits for other jobs to free enough CPUs{place}"))
        }
    }
}
