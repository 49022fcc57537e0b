//! The record of every job, and how jobs get into it.

mod delays;
mod dependencies;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sk_protocol::ids::{AttemptId, JobId, NodeId, NodeName};
use sk_protocol::job::{Condition, JobSpec, JobState, Layout, Outcome, Timestamp};
use sk_protocol::manager::{OrderNumber, Token};
use sk_protocol::version::Version;

pub(super) use self::dependencies::Awaited;
use super::environments::{self, Environments};
use super::experience::Experience;
use super::history::History;
use super::leap;
use super::sizes::charged_bytes;
use super::stored::{
    Doubt, Environment, Expectation, Kind, Listing, LostOn, Recovery, Share, Start, Stop, Terms, Unarchived,
};

/// The user who sees, and may cancel, everybody's jobs.
pub const ROOT: u32 = 0;

/// A submission that the leader has accepted. [`super::stored::Submission`] explains the fields.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Admitted {
    pub token: Token,
    pub spec: Arc<JobSpec>,
    pub kind: Option<Kind>,
    pub requeues_max: u32,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Queue {
    pub(crate) jobs: BTreeMap<JobId, Job>,
    /// Under their own ids. An array has the id of one of its tasks.
    pub(crate) submissions: BTreeMap<JobId, Submission>,
    /// The pending jobs that wait for no other job. When they start is for the leader to say.
    pub(crate) runnable: BTreeSet<(Priority, JobId)>,
    /// Those among them that a `run` command waits for.
    pub(crate) runnable_attached: BTreeSet<JobId>,
    /// The suspended jobs that lack only room.
    pub(crate) resuming: BTreeSet<JobId>,
    /// The jobs whose suspension the present command may have completed. Between commands it is empty.
    pub(super) nearly_suspended: Vec<JobId>,
    /// The suspended jobs that have left their nodes. They are in no [`Load`].
    pub(crate) stored: BTreeSet<JobId>,
    pub(crate) checkpoints: BTreeMap<JobId, Listing>,
    /// The view has yet to show `checkpoints`, or a stored job may have to end. Between commands it is false.
    pub(super) checkpoints_changed: bool,
    pub(crate) loads: BTreeMap<NodeName, Load>,
    pub(crate) reserved_bytes: u64,
    pub(crate) environments: Environments,
    pub(crate) experience: Experience,
    pub(crate) last_order: OrderNumber,
    /// For each compute node, the incarnation that was last given a job, and the order that started it.
    pub(crate) last_starts: BTreeMap<NodeName, (NodeId, OrderNumber)>,
    /// By priority and user.
    pub(crate) usage: BTreeMap<(Priority, u32), Usage>,
    pub(crate) unfinished_jobs: usize,
    pub(super) last_job: JobId,
    /// The last job from before the present era.
    pub(super) last_of_earlier_eras: JobId,
    pub(crate) tokens: BTreeMap<Token, JobId>,
    /// Pairs of a job or array, and a submission that waits for it.
    pub(crate) dependents: BTreeSet<(JobId, JobId)>,
    /// Pairs of a task or array, and a single task of a later array that waits for it.
    pub(crate) followers: BTreeSet<(JobId, JobId)>,
    /// The submissions that wait out a delay after another job's start, by its end.
    pub(super) delayed: BTreeSet<(Timestamp, JobId)>,
    /// The submissions that have not ended, or were lost with a node, by their user and name.
    pub(crate) names: BTreeSet<(u32, String, JobId)>,
    pub(crate) history: History,
    pub(super) unarchived: Unarchived,
    pub(crate) doubt: Doubt,
    pub(super) loss: Option<super::stored::Loss>,
    /// The jobs that have been given a node, and have yet to begin there.
    pub(super) yet_to_begin: BTreeSet<JobId>,
    /// A copy of the view's.
    pub(super) rack_version: Version,
    pub touched: Touched,
}

/// What has changed, for those who wait and for the scheduler. The queue's owner takes this after each entry.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Touched {
    pub jobs: Vec<JobId>,
    pub nodes: Vec<NodeName>,
    /// The jobs that have become runnable or have ceased to be, and the runnable ones that were changed.
    pub runnable: Vec<JobId>,
    /// The jobs that can now give their children more memory or more nodes.
    pub parents: Vec<JobId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    /// Its parent holds resources while it waits.
    Child,
    Ordinary,
}

/// What one `run` or `submit` asked for: a job, or an array of them.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Submission {
    /// Its variables are in `environment`.
    pub spec: Arc<JobSpec>,
    pub environment: Option<Arc<Environment>>,
    pub kind: Option<Kind>,
    pub requeues_max: u32,
    pub submitted: Timestamp,
    /// What its spec counts for against the bounds of the queue, and then of the history.
    pub charged_bytes: usize,
    pub first_job: JobId,
    pub tasks: usize,
    pub awaited: Awaited,
    /// The tasks that dependencies or the array's limit keep from being runnable.
    pub held: BTreeSet<JobId>,
    /// The tasks that each wait for their partners in other arrays, or for an alternative. They are held only after that.
    pub following: BTreeMap<JobId, Vec<Condition>>,
    /// What its dependents last heard: whether all tasks have started, all have ended, and any has failed.
    pub told: [bool; 3],
    /// Where its tasks that have ended were lost, and where those that it depends on were.
    pub lost_on: LostOn,
    pub awaited_lost_on: LostOn,
    pub token: Token,
    pub unfinished: usize,
    /// The tasks that have ended without success.
    pub failed: usize,
    /// Some of its tasks have been changed, and may differ from the others.
    pub has_own_terms: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Job {
    pub submission: JobId,
    pub array_index: Option<u32>,
    pub attempt: u32,
    pub node_failures: u32,
    pub state: JobState,
    pub start: Option<Box<Start>>,
    pub stop: Option<Box<Stop>>,
    /// Of a requeued job, this is how its last attempt ended.
    pub end: Option<Box<(Timestamp, Outcome)>>,
    /// The attached jobs that its present attempt has started, and that have not ended.
    pub children: BTreeSet<JobId>,
    /// The fenced nodes that had parts of its last attempt. The next does not start while those may run.
    pub lost_on: LostOn,
    /// The nodes that its `run` command could not reach.
    pub out_of_reach: BTreeSet<NodeName>,
    /// Read these with [`Queue::terms_of`].
    pub terms: Option<Box<Terms>>,
    pub recovery: Option<Box<Recovery>>,
    pub layout: Option<Box<Layout>>,
}

/// What runs on one compute node. `taken` includes the CPUs that other nodes' jobs hold here.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Load {
    pub jobs: BTreeSet<JobId>,
    /// The jobs that are being moved here. `taken` and `expected` include them.
    pub arriving: BTreeSet<JobId>,
    pub taken: Share,
    pub expected: Expectation,
}

/// What one user has in the queue. An array counts in full until its last task ends, since all are kept until then.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Usage {
    pub jobs: usize,
    pub bytes: usize,
}

impl Usage {
    pub fn plus(self, other: Self) -> Self {
        Self { jobs: self.jobs + other.jobs, bytes: self.bytes + other.bytes }
    }
}

impl Priority {
    pub fn of(spec: &JobSpec) -> Self {
        if spec.parent.is_some() { Self::Child } else { Self::Ordinary }
    }
}

impl Submission {
    pub fn priority(&self) -> Priority {
        Priority::of(&self.spec)
    }

    pub fn running_max(&self) -> Option<u32> {
        self.spec.batch.as_ref()?.array.as_ref()?.running_max
    }

    pub fn job_ids(&self) -> Range<JobId> {
        self.first_job..JobId(self.first_job.0 + self.tasks as u64)
    }
}

impl Queue {
    /// Until then, commands must do what they do on a replica of an older release.
    pub(crate) fn is_strict(&self) -> bool {
        self.rack_version >= Version(14)
    }

    pub(super) fn submit(&mut self, now: Timestamp, admitted: Admitted) -> Result<JobId, String> {
        let Admitted { token, spec, kind, requeues_max } = admitted;
        if let Some(&id) = self.tokens.get(&token) {
            return Ok(id);
        }
        let array = spec.batch.as_ref().and_then(|batch| batch.array.as_ref());
        let indexes: Vec<_> =
            array.map_or(vec![None], |array| array.indexes.iter().copied().map(Some).collect());
        if indexes.is_empty() || spec.parent.is_some_and(|parent| array.is_some() || !self.is_running(parent))
        {
            return Err("the submission has no tasks, or a parent that cannot wait for it".into());
        }
        self.check_dependency(&spec.dependency, spec.user.uid)?;

        let (first_job, tasks) = (JobId(self.last_job.0 + 1), indexes.len());
        // As under Slurm, an array has its last task's id. A task that names itself by that id names them all.
        let id = JobId(self.last_job.0 + tasks as u64);
        let held = indexes.into_iter().map(|array_index| self.add_job(id, array_index)).collect();
        if let Some(parent) = spec.parent {
            self.job_mut(parent).children.insert(id);
        }
        let submission = Submission {
            environment: None,
            charged_bytes: 0,
            kind,
            requeues_max,
            spec,
            submitted: now,
            first_job,
            tasks,
            awaited: Awaited::default(),
            held,
            following: BTreeMap::new(),
            told: [false; 3],
            lost_on: LostOn::default(),
            awaited_lost_on: LostOn::default(),
            token,
            unfinished: tasks,
            failed: 0,
            has_own_terms: false,
        };
        self.add_submission(id, submission);
        let hopeless = self.begin_waiting(id);
        self.finish_all(now, hopeless);
        Ok(id)
    }

    fn add_job(&mut self, submission: JobId, array_index: Option<u32>) -> JobId {
        let job = Job {
            submission,
            array_index,
            attempt: 0,
            node_failures: 0,
            state: JobState::Pending,
            start: None,
            stop: None,
            end: None,
            children: BTreeSet::new(),
            lost_on: LostOn::default(),
            out_of_reach: BTreeSet::new(),
            recovery: None,
            layout: None,
            terms: None,
        };
        self.last_job.0 += 1;
        self.jobs.insert(self.last_job, job);
        self.last_job
    }

    /// Enters a new or restored submission in the indexes, and charges its user.
    pub(super) fn add_submission(&mut self, id: JobId, mut submission: Submission) {
        let uid = submission.spec.user.uid;
        submission.environment = environments::take_from(&mut submission.spec).or(submission.environment);
        submission.charged_bytes = charged_bytes(&submission.spec);
        self.tokens.insert(submission.token, id);
        self.unfinished_jobs += submission.unfinished;
        if submission.unfinished > 0 {
            let shared = submission.environment.as_mut().map_or(0, |it| self.environments.share(uid, it));
            let usage = self.usage.entry((submission.priority(), uid)).or_default();
            *usage = usage.plus(Usage { jobs: submission.tasks, bytes: submission.charged_bytes + shared });
        }
        if submission.unfinished > 0 || !submission.lost_on.is_empty() {
            self.names.insert((uid, submission.spec.name.clone(), id));
        }
        self.submissions.insert(id, submission);
    }

    pub(crate) fn is_runnable(&self, id: JobId) -> bool {
        [Priority::Child, Priority::Ordinary]
            .into_iter()
            .any(|priority| self.runnable.contains(&(priority, id)))
    }

    pub(super) fn make_runnable(&mut self, id: JobId) {
        let spec = self.spec_of(&self.jobs[&id]);
        // A sandbox waits for as long as its job runs, whether or not anybody asks after it.
        let (priority, is_attached) = (Priority::of(spec), spec.batch.is_none() && spec.sandbox_of.is_none());
        self.runnable.insert((priority, id));
        self.runnable_attached.extend(is_attached.then_some(id));
        self.touched.runnable.push(id);
    }

    pub(super) fn leave_runnable(&mut self, id: JobId) {
        if self.runnable.remove(&(Priority::of(self.spec_of(&self.jobs[&id])), id)) {
            self.runnable_attached.remove(&id);
            self.touched.runnable.push(id);
        }
    }

    /// Whether the job has a node, and its program has not ended.
    pub(crate) fn is_running(&self, job: JobId) -> bool {
        self.jobs.get(&job).and_then(|it| self.node_of(AttemptId { job, attempt: it.attempt })).is_some()
    }

    pub(crate) fn parents_start(&self, job: &Job) -> Option<&Start> {
        self.jobs[&self.spec_of(job).parent?].start.as_deref()
    }

    /// What the job may take of its parent's reservation.
    pub(crate) fn borrowable_bytes(&self, job: &Job) -> u64 {
        self.parents_start(job).filter(|_| self.spec_of(job).is_step).map_or(0, |start| start.spare_bytes)
    }

    /// Someone else's job looks the same as none.
    pub(crate) fn find(&self, id: JobId, uid: u32) -> Result<&Job, String> {
        let job = self.jobs.get(&id).filter(|job| uid == ROOT || self.spec_of(job).user.uid == uid);
        job.ok_or_else(|| {
            format!("you have no job {id}, or it ended long ago; `splitkernel jobs` lists yours")
        })
    }

    pub(super) fn job_mut(&mut self, id: JobId) -> &mut Job {
        self.jobs.get_mut(&id).expect("only ended jobs are forgotten")
    }

    /// `None` unless the attempt has a node, and has not been reported to have ended there.
    pub(crate) fn node_of(&self, attempt: AttemptId) -> Option<NodeId> {
        let job = self
            .jobs
            .get(&attempt.job)
            .filter(|job| job.attempt == attempt.attempt && !job.state.has_ended())?;
        job.start.as_ref().filter(|start| start.ending.is_none()).map(|start| start.node)
    }

    pub(super) fn has_begun(&self, job: JobId) -> bool {
        self.jobs[&job].start.as_ref().is_some_and(|start| start.has_begun)
    }

    pub(super) fn begin(&mut self, node: NodeId, attempt: AttemptId) -> Result<(), String> {
        if self.node_of(attempt) == Some(node)
            && let Job { start: Some(start), stop, .. } = &self.jobs[&attempt.job]
            && (start.has_begun || stop.is_none())
        {
            self.note_begun(attempt.job);
            return Ok(());
        }
        Err("it is no longer to run there".into())
    }

    /// The lost part of the log may have given out ids, and let jobs begin.
    pub(super) fn begin_era(&mut self, began: Timestamp, now: Timestamp) {
        self.note_loss(now);
        self.last_of_earlier_eras = self.last_job;
        self.forget_all_checkpoints();
        self.last_job.0 = leap(self.last_job.0, began);
        for (_, id) in self.running().collect::<Vec<_>>() {
            self.job_mut(id).start.iter_mut().for_each(|start| start.has_begun = true);
            self.yet_to_begin.remove(&id);
        }
        self.doubt.awaits_archive = self.is_strict() && self.unfinished_jobs > 0;
    }

    /// To the clock's microseconds, which no count of jobs keeps up with. So it passes what any lost log gave out.
    pub(super) fn skip_ids_before(&mut self, now: Timestamp) {
        self.last_job.0 = self.last_job.0.max(now.0.saturating_mul(1000));
    }

    pub(crate) fn last_job(&self) -> JobId {
        self.last_job
    }

    /// If so, a lost part of the log may have started it.
    pub(crate) fn is_from_an_earlier_era(&self, job: &Job) -> bool {
        job.submission <= self.last_of_earlier_eras
    }

    pub(crate) fn spec_of(&self, job: &Job) -> &Arc<JobSpec> {
        &self.submissions[&job.submission].spec
    }

    /// With the size that the job has been given, if that is more than the least that it asked for.
    pub(crate) fn sized_spec_of(&self, job: &Job) -> Cow<'_, JobSpec> {
        let spec = self.spec_of(job);
        let mut sized =
            job.layout.as_ref().map_or(Cow::Borrowed(&**spec), |layout| Cow::Owned(spec.with_layout(layout)));
        if let Some((memory, _)) = job.terms.as_ref().and_then(|terms| terms.memory) {
            sized.to_mut().set_memory(memory);
        }
        sized
    }

    /// The job itself, or all the tasks of the array that it names.
    pub(crate) fn tasks_of(&self, id: JobId) -> impl Iterator<Item = JobId> + use<> {
        let ids = self.submissions.get(&id).map_or(id..JobId(id.0 + 1), Submission::job_ids);
        (ids.start.0..ids.end.0).map(JobId)
    }

    /// Makes as many of a submission's held tasks runnable as its dependencies and its limit allow.
    pub(super) fn release(&mut self, id: JobId) {
        let submission = &self.submissions[&id];
        let most = submission.running_max().map_or(usize::MAX, |most| most as usize);
        let places =
            most.saturating_sub(submission.unfinished - submission.held.len() - submission.following.len());
        if submission.waits_as_a_whole() || places == 0 {
            return;
        }
        // A task that `scontrol` has held or postponed gets a place only if no task that could start sooner lacks one.
        let delay = |task: &JobId| {
            let queueing = self.terms_of(&self.jobs[task]).queueing;
            if self.is_strict() { (queueing.held_by.is_some(), queueing.begin) } else { (false, None) }
        };
        let held = || submission.held.iter().copied();
        let is_prompt = |task: &JobId| !submission.has_own_terms || delay(task) == (false, None);
        let mut released: Vec<_> = held().filter(is_prompt).take(places).collect();
        if released.len() < places.min(submission.held.len()) {
            released = held().collect();
            released.sort_by_cached_key(delay);
            released.truncate(places);
        }
        for task in released {
            self.submissions.get_mut(&id).expect("only ended submissions are forgotten").held.remove(&task);
            self.make_runnable(task);
        }
    }

    /// For tasks whose dependencies have just been met. One that `scontrol` has held or postponed gives its place up to them.
    pub(super) fn release_newly_free(&mut self, id: JobId) {
        if self.may_swap_places(id) { self.release_afresh(id) } else { self.release(id) }
    }

    pub(super) fn may_swap_places(&self, id: JobId) -> bool {
        let submission = &self.submissions[&id];
        self.is_strict() && submission.has_own_terms && submission.running_max().is_some()
    }

    /// Takes back the array's tasks that wait for a node, and chooses anew which may have one.
    pub(super) fn release_afresh(&mut self, id: JobId) {
        let (priority, tasks) = (self.submissions[&id].priority(), self.submissions[&id].job_ids());
        let released = self.runnable.range((priority, tasks.start)..(priority, tasks.end));
        let released: Vec<_> = released.map(|&(_, task)| task).collect();
        released.iter().for_each(|&task| self.leave_runnable(task));
        self.submissions.get_mut(&id).expect("it has not ended").held.extend(released);
        self.release(id);
    }
}
