//! The record of every job, and how jobs get into it.

mod dependencies;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use crate::protocol::ids::Timestamp;
use crate::protocol::ids::{AttemptId, JobId, NodeId, NodeName};
use crate::protocol::ids::{OrderNumber, Token};
use crate::protocol::job::{Condition, JobSpec, JobState, Outcome};
use serde::{Deserialize, Serialize};

use self::dependencies::Awaited;
use super::admission::charged_bytes;
use super::capacity::Share;
use super::expectation::{Expectation, Experience, Kind};
use super::history::History;
use super::leap;
use super::lost_on::LostOn;

/// The user who sees, and may cancel, everybody's jobs.
pub const ROOT: u32 = 0;
/// No one user may fill more than half of either bound.
const ACTIVE_JOBS_MAX: usize = 50_000;
const ACTIVE_BYTES_MAX: usize = 64 << 20;
/// A token this young cannot have been forgotten in practice, and replicas' clocks may differ by this much.
const TOKEN_SLACK: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Queue {
    pub(super) jobs: BTreeMap<JobId, Job>,
    /// Under the id of their first job.
    pub(super) submissions: BTreeMap<JobId, Submission>,
    /// The pending jobs that lack only room, in the order in which they get it.
    pub(super) runnable: BTreeSet<(Priority, JobId)>,
    pub(super) loads: BTreeMap<NodeName, Load>,
    pub(super) reserved_bytes: u64,
    pub(super) experience: Experience,
    pub(super) last_order: OrderNumber,
    pub(super) usage: BTreeMap<u32, Usage>,
    pub(super) unfinished_jobs: usize,
    pub(super) last_job: JobId,
    /// The last job from before the present era.
    pub(super) last_of_earlier_eras: JobId,
    pub(super) tokens: BTreeMap<Token, JobId>,
    /// Pairs of a job or array, and a submission that waits for it.
    pub(super) dependents: BTreeSet<(JobId, JobId)>,
    /// Pairs of a task or array, and a single task of a later array that waits for it.
    pub(super) followers: BTreeSet<(JobId, JobId)>,
    /// The submissions that have not ended, or were lost with a node, by their user and name.
    pub(super) names: BTreeSet<(u32, String, JobId)>,
    pub(super) history: History,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Priority {
    /// Its parent holds resources while it waits.
    Child,
    Ordinary,
}

/// What one `run` or `submit` asked for: a job, or an array of them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Submission {
    pub spec: Arc<JobSpec>,
    pub kind: Option<Kind>,
    pub submitted: Timestamp,
    pub tasks: usize,
    pub awaited: Awaited,
    /// The tasks that dependencies or the array's limit keep from being runnable.
    pub held: BTreeSet<JobId>,
    /// The tasks that each wait for their partner in another array. They are held only after that.
    pub following: BTreeMap<JobId, Condition>,
    /// What its dependents last heard: whether all tasks have started, all have ended, and any has failed.
    pub told: [bool; 3],
    /// Where its tasks that have ended were lost, and where those that it depends on were.
    pub lost_on: LostOn,
    pub awaited_lost_on: LostOn,
    pub token: Token,
    pub unfinished: usize,
    pub any_failed: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Job {
    pub submission: JobId,
    pub array_index: Option<u32>,
    pub attempt: u32,
    pub node_failures: u32,
    /// The later jobs that have started while it waited only to run better.
    pub overtaken: u32,
    pub state: JobState,
    pub start: Option<Start>,
    pub stop: Option<Stop>,
    /// Of a requeued job, this is how its last attempt ended.
    pub end: Option<(Timestamp, Outcome)>,
    /// The attached jobs that its present attempt has started, and that have not ended.
    pub children: BTreeSet<JobId>,
    /// The fenced nodes that had parts of its last attempt. The next does not start while those may run.
    pub lost_on: LostOn,
    /// The nodes that its `run` command could not reach.
    pub out_of_reach: BTreeSet<NodeName>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Start {
    pub order: OrderNumber,
    pub at: Timestamp,
    pub node: NodeId,
    pub share: Share,
    pub expected: Expectation,
    /// Its memory is out of its parent's `spare_bytes`.
    pub is_borrowed: bool,
    /// What it has reserved for its other nodes, and no step uses now.
    pub spare_bytes: u64,
    /// The other nodes that its steps have used, or are about to.
    pub claimed: BTreeSet<NodeName>,
    /// Its node has had leave to run it.
    pub has_begun: bool,
    /// Its own program has ended. The attempt is over once its children have too.
    pub ending: Option<Ending>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Ending {
    pub outcome: Outcome,
    pub requeue: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Stop {
    pub order: OrderNumber,
    pub state: JobState,
    pub reason: String,
    /// Another attempt is to follow.
    pub requeue: bool,
    pub at_once: bool,
}

/// What runs on one compute node.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Load {
    pub jobs: BTreeSet<JobId>,
    pub taken: Share,
    pub expected: Expectation,
}

/// What one user has in the queue. An array counts in full until its last task ends, since all are kept until then.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Usage {
    pub jobs: usize,
    pub bytes: usize,
}

impl Submission {
    pub fn priority(&self) -> Priority {
        if self.spec.parent.is_some() { Priority::Child } else { Priority::Ordinary }
    }
}

impl Queue {
    /// The job that an earlier try with this token made, if there was one.
    pub(super) fn earlier_submission(
        &self,
        now: Timestamp,
        token: Token,
        age: Duration,
    ) -> Option<Option<JobId>> {
        let known = self.tokens.get(&token).copied();
        let first_try = now.0.saturating_sub(age.saturating_add(TOKEN_SLACK).as_millis() as u64);
        if known.is_none() && age > TOKEN_SLACK && first_try < self.history.newest_forgotten.0 {
            return None;
        }
        Some(known)
    }

    pub(super) fn submit(&mut self, now: Timestamp, token: Token, mut spec: JobSpec) -> Option<JobId> {
        let uid = spec.user.uid;
        // A user's groups need not fit in the greeting of a relayed link, so they come from the calling job.
        let caller = spec.parent.and_then(|parent| self.jobs.get(&parent)).map(|job| &self.spec_of(job).user);
        if let Some(caller) = caller.filter(|caller| caller.uid == uid) {
            spec.user.groups.clone_from(&caller.groups);
        }
        // A job that submitted this one may wait for it, and would never give up the cache that it waited for.
        let kind = Kind::of(&spec).filter(|_| spec.parent.is_none());
        // A batch job's parent does not wait for it, and so has nothing to lend.
        let runs = |&job: &JobId| {
            self.jobs.get(&job).and_then(|it| self.node_of(AttemptId { job, attempt: it.attempt })).is_some()
        };
        spec.parent = spec.parent.filter(|parent| spec.batch.is_none() && runs(parent));
        spec.is_step &= spec.parent.is_some();
        self.check_dependency(&spec.dependency, uid)?;
        let array = spec.batch.as_ref().and_then(|batch| batch.array.as_ref());
        let indexes: Vec<_> =
            array.map_or(vec![None], |array| array.indexes.iter().copied().map(Some).collect());
        self.charge(uid, Usage { jobs: indexes.len(), bytes: charged_bytes(&spec) })?;

        let (id, tasks) = (JobId(self.last_job.0 + 1), indexes.len());
        let held = indexes.into_iter().map(|array_index| self.add_job(id, array_index)).collect();
        self.tokens.insert(token, id);
        self.names.insert((uid, spec.name.clone(), id));
        if let Some(parent) = spec.parent {
            self.job_mut(parent).children.insert(id);
        }
        let spec = Arc::new(spec);
        let submission = Submission {
            kind,
            spec,
            submitted: now,
            tasks,
            awaited: Awaited::default(),
            held,
            following: BTreeMap::new(),
            told: [false; 3],
            lost_on: LostOn::default(),
            awaited_lost_on: LostOn::default(),
            token,
            unfinished: tasks,
            any_failed: false,
        };
        self.submissions.insert(id, submission);
        let hopeless = self.begin_waiting(id);
        self.finish_all(now, hopeless);
        Some(id)
    }

    fn add_job(&mut self, submission: JobId, array_index: Option<u32>) -> JobId {
        let state = JobState::Pending;
        let job = Job {
            submission,
            array_index,
            attempt: 0,
            node_failures: 0,
            overtaken: 0,
            state,
            start: None,
            stop: None,
            end: None,
            children: BTreeSet::new(),
            lost_on: LostOn::default(),
            out_of_reach: BTreeSet::new(),
        };
        self.last_job.0 += 1;
        self.jobs.insert(self.last_job, job);
        self.unfinished_jobs += 1;
        self.last_job
    }

    fn charge(&mut self, uid: u32, more: Usage) -> Option<()> {
        let add = |a: Usage, b: &Usage| Usage { jobs: a.jobs + b.jobs, bytes: a.bytes + b.bytes };
        let exceeds =
            |usage: Usage, part| usage.jobs > ACTIVE_JOBS_MAX / part || usage.bytes > ACTIVE_BYTES_MAX / part;
        let own = self.usage.get(&uid).into_iter().fold(more, add);
        if exceeds(own, 2) || exceeds(self.usage.values().fold(more, add), 1) {
            return None;
        }
        self.usage.insert(uid, own);
        Some(())
    }

    /// Someone else's job looks the same as none.
    pub(super) fn find(&self, id: JobId, uid: u32) -> Option<&Job> {
        self.jobs.get(&id).filter(|job| uid == ROOT || self.spec_of(job).user.uid == uid)
    }

    pub(super) fn job_mut(&mut self, id: JobId) -> &mut Job {
        self.jobs.get_mut(&id).expect("only ended jobs are forgotten")
    }

    /// `None` unless the attempt has a node, and has not been reported to have ended there.
    pub(super) fn node_of(&self, attempt: AttemptId) -> Option<NodeId> {
        let job = self
            .jobs
            .get(&attempt.job)
            .filter(|job| job.attempt == attempt.attempt && !job.state.has_ended())?;
        job.start.as_ref().filter(|start| start.ending.is_none()).map(|start| start.node)
    }

    pub(super) fn has_begun(&self, job: JobId) -> bool {
        self.jobs[&job].start.as_ref().is_some_and(|start| start.has_begun)
    }

    pub(super) fn begin(&mut self, node: NodeId, attempt: AttemptId) -> Option<()> {
        if self.node_of(attempt) == Some(node)
            && let Job { start: Some(start), stop, .. } = self.job_mut(attempt.job)
            && (start.has_begun || stop.is_none())
        {
            start.has_begun = true;
            return Some(());
        }
        None
    }

    /// The lost part of the log may have given out ids, and let jobs begin.
    pub(super) fn begin_era(&mut self, began: Timestamp) {
        self.last_of_earlier_eras = self.last_job;
        self.last_job.0 = leap(self.last_job.0, began);
        self.jobs.values_mut().filter_map(|job| job.start.as_mut()).for_each(|start| start.has_begun = true);
    }

    /// To the clock's microseconds, which no count of jobs keeps up with. So it passes what any lost log gave out.
    pub(super) fn skip_ids_before(&mut self, now: Timestamp) {
        self.last_job.0 = self.last_job.0.max(now.0.saturating_mul(1000));
    }

    pub(super) fn last_job(&self) -> JobId {
        self.last_job
    }

    /// If so, a lost part of the log may have started it.
    pub(super) fn is_from_an_earlier_era(&self, job: &Job) -> bool {
        job.submission <= self.last_of_earlier_eras
    }

    pub(super) fn spec_of(&self, job: &Job) -> &Arc<JobSpec> {
        &self.submissions[&job.submission].spec
    }

    /// The job itself, or all the tasks of the array that it names.
    pub(super) fn tasks_of(&self, id: JobId) -> impl Iterator<Item = JobId> + use<> {
        (id.0..).take(self.submissions.get(&id).map_or(1, |submission| submission.tasks)).map(JobId)
    }

    /// Makes as many of a submission's held tasks runnable as its dependencies and its limit allow.
    pub(super) fn release(&mut self, id: JobId) {
        let submission = self.submissions.get_mut(&id).expect("only ended submissions are forgotten");
        let array = submission.spec.batch.as_ref().and_then(|batch| batch.array.as_ref());
        let most = array.and_then(|array| array.running_max).map_or(usize::MAX, |most| most as usize);
        while submission.awaited.is_empty()
            && submission.unfinished - submission.held.len() - submission.following.len() < most
            && let Some(task) = submission.held.pop_first()
        {
            self.runnable.insert((submission.priority(), task));
        }
    }
}
