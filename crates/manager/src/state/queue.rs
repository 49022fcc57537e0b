//! Every job's life, from its submission until it drops out of the history.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sk_protocol::ids::{AttemptId, JobId, NodeId, NodeName};
use sk_protocol::job::{JobSpec, JobState, Outcome, Timestamp};
use sk_protocol::manager::{OrderNumber, Token};

use super::admission::{encoded_bytes, summary};
use super::capacity::Share;

pub const ACTIVE_JOBS_MAX: usize = 50_000;
/// No one user may fill more than half of either bound.
pub const ACTIVE_BYTES_MAX: usize = 64 << 20;
pub const HISTORY_JOBS_MAX: usize = 20_000;
pub const REQUEUES_MAX: u32 = 3;
const REASON_BYTES_MAX: usize = 1024;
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
    pub(super) last_order: OrderNumber,
    pub(super) usage: BTreeMap<u32, Usage>,
    last_job: JobId,
    tokens: BTreeMap<Token, JobId>,
    /// Pairs of a job or array, and a submission that waits for it.
    dependents: BTreeSet<(JobId, JobId)>,
    /// The submissions whose jobs have all ended, oldest first.
    history: VecDeque<JobId>,
    history_jobs: usize,
    newest_forgotten: Timestamp,
    #[serde(skip)]
    pub touched: Touched,
}

/// Whom to wake. The queue's owner takes this after each command.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Touched {
    pub jobs: Vec<JobId>,
    pub nodes: Vec<NodeName>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Priority {
    /// Its parent holds resources while it waits.
    Child,
    Ordinary,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Submission {
    pub spec: Arc<JobSpec>,
    pub submitted: Timestamp,
    pub tasks: usize,
    pub awaited: BTreeSet<JobId>,
    /// The tasks that dependencies or the array's limit keep from being runnable.
    pub held: BTreeSet<JobId>,
    token: Token,
    unfinished: usize,
    any_failed: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Job {
    pub submission: JobId,
    pub array_index: Option<u32>,
    pub attempt: u32,
    pub state: JobState,
    pub start: Option<Start>,
    pub stop: Option<Stop>,
    /// Of a requeued job, this is how its last attempt ended.
    pub end: Option<(Timestamp, Outcome)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Start {
    pub order: OrderNumber,
    pub at: Timestamp,
    pub node: NodeId,
    pub share: Share,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Stop {
    pub order: OrderNumber,
    pub state: JobState,
    pub reason: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Load {
    pub jobs: BTreeSet<JobId>,
    pub taken: Share,
}

/// What one user has in the queue.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Usage {
    pub jobs: usize,
    pub bytes: usize,
}

impl Submission {
    fn priority(&self) -> Priority {
        if self.spec.parent.is_some() { Priority::Child } else { Priority::Ordinary }
    }
}

impl Queue {
    pub(super) fn earlier_submission(
        &self,
        now: Timestamp,
        token: Token,
        age: Duration,
    ) -> Result<Option<JobId>, String> {
        let known = self.tokens.get(&token).copied();
        let first_try = now.0.saturating_sub(age.saturating_add(TOKEN_SLACK).as_millis() as u64);
        if known.is_none() && age > TOKEN_SLACK && first_try < self.newest_forgotten.0 {
            return Err(
                "this submission was interrupted for so long that the rack cannot tell whether it already \
                        ran; check for its results before you submit it again"
                    .into(),
            );
        }
        Ok(known)
    }

    pub(super) fn submit(
        &mut self,
        now: Timestamp,
        token: Token,
        mut spec: JobSpec,
    ) -> Result<JobId, String> {
        let uid = spec.user.uid;
        // A batch job's parent does not wait for it, and so has nothing to lend.
        spec.parent = spec.parent.filter(|&parent| {
            spec.batch.is_none()
                && self.find(parent, uid).is_ok_and(|parent| parent.state == JobState::Running)
        });
        let mut awaited = BTreeSet::new();
        for &dependency in &spec.after_ok {
            self.find(dependency, uid)?;
            match self.has_succeeded(dependency) {
                Some(true) => {}
                Some(false) => {
                    return Err(format!("job {dependency} did not succeed, so this job could never start"));
                }
                None => drop(awaited.insert(dependency)),
            }
        }
        let array = spec.batch.as_ref().and_then(|batch| batch.array.as_ref());
        let indexes: Vec<_> =
            array.map_or(vec![None], |array| array.indexes.iter().copied().map(Some).collect());
        self.charge(uid, Usage { jobs: indexes.len(), bytes: encoded_bytes(&spec) })?;

        let (id, tasks) = (JobId(self.last_job.0 + 1), indexes.len());
        let mut held = BTreeSet::new();
        for array_index in indexes {
            self.last_job.0 += 1;
            held.insert(self.last_job);
            let state = JobState::Pending;
            let job =
                Job { submission: id, array_index, attempt: 0, state, start: None, stop: None, end: None };
            self.jobs.insert(self.last_job, job);
        }
        self.tokens.insert(token, id);
        self.dependents.extend(awaited.iter().map(|&dependency| (dependency, id)));
        let spec = Arc::new(spec);
        let submission = Submission {
            spec,
            submitted: now,
            tasks,
            awaited,
            held,
            token,
            unfinished: tasks,
            any_failed: false,
        };
        self.submissions.insert(id, submission);
        self.release(id);
        Ok(id)
    }

    fn charge(&mut self, uid: u32, more: Usage) -> Result<(), String> {
        let add = |a: Usage, b: &Usage| Usage { jobs: a.jobs + b.jobs, bytes: a.bytes + b.bytes };
        let exceeds =
            |usage: Usage, part| usage.jobs > ACTIVE_JOBS_MAX / part || usage.bytes > ACTIVE_BYTES_MAX / part;
        let own = self.usage.get(&uid).into_iter().fold(more, add);
        if exceeds(own, 2) || exceeds(self.usage.values().fold(more, add), 1) {
            return Err(
                "the queue is full; wait for some jobs to end, or submit similar jobs as one array".into()
            );
        }
        self.usage.insert(uid, own);
        Ok(())
    }

    /// Someone else's job looks the same as none.
    pub(super) fn find(&self, id: JobId, uid: u32) -> Result<&Job, String> {
        let job = self.jobs.get(&id).filter(|job| uid == 0 || self.spec_of(job).user.uid == uid);
        job.ok_or_else(|| {
            format!("you have no job {id}, or it ended long ago; `splitkernel jobs` lists yours")
        })
    }

    pub(super) fn spec_of(&self, job: &Job) -> &Arc<JobSpec> {
        &self.submissions[&job.submission].spec
    }

    /// The job itself, or all the tasks of the array that it names.
    pub(super) fn tasks_of(&self, id: JobId) -> impl Iterator<Item = JobId> + use<> {
        (id.0..).take(self.submissions.get(&id).map_or(1, |submission| submission.tasks)).map(JobId)
    }

    /// `None` while that is still open.
    fn has_succeeded(&self, id: JobId) -> Option<bool> {
        match self.submissions.get(&id) {
            Some(submission) if submission.any_failed => Some(false),
            Some(submission) => (submission.unfinished == 0).then_some(true),
            None => Some(self.jobs[&id].state)
                .filter(|state| state.has_ended())
                .map(|state| state == JobState::Completed),
        }
    }

    fn release(&mut self, id: JobId) {
        let submission = self.submissions.get_mut(&id).expect("only ended submissions are forgotten");
        let array = submission.spec.batch.as_ref().and_then(|batch| batch.array.as_ref());
        let most = array.and_then(|array| array.running_max).map_or(usize::MAX, |most| most as usize);
        while submission.awaited.is_empty()
            && submission.unfinished - submission.held.len() < most
            && let Some(task) = submission.held.pop_first()
        {
            self.runnable.insert((submission.priority(), task));
        }
    }

    pub(super) fn cancel(&mut self, now: Timestamp, id: JobId, uid: u32) -> Result<(), String> {
        self.find(id, uid)?;
        self.tasks_of(id).into_iter().for_each(|task| _ = self.cancel_task(now, task, uid));
        Ok(())
    }

    pub(super) fn cancel_task(&mut self, now: Timestamp, id: JobId, uid: u32) -> Result<(), String> {
        self.find(id, uid)?;
        let reason = format!("it was cancelled by user {uid}");
        match self.jobs[&id] {
            Job { state: JobState::Pending, .. } => {
                self.finish(now, id, Outcome::killed(JobState::Cancelled, &reason))
            }
            Job { attempt, .. } => {
                self.stop_attempt(AttemptId { job: id, attempt }, JobState::Cancelled, &reason)
            }
        }
        Ok(())
    }

    pub(super) fn abandon(&mut self, now: Timestamp, id: JobId) {
        if self.jobs.get(&id).is_some_and(|job| job.state == JobState::Pending) {
            self.finish(
                now,
                id,
                Outcome::killed(JobState::Cancelled, "its `run` command stopped waiting for it"),
            );
        }
    }

    pub(super) fn stop_attempt(&mut self, attempt: AttemptId, state: JobState, reason: &str) {
        let job = self.jobs.get_mut(&attempt.job);
        let Some(job) = job.filter(|job| job.attempt == attempt.attempt && job.state == JobState::Running)
        else {
            return;
        };
        self.last_order.0 += 1;
        job.state = JobState::Completing;
        job.stop = Some(Stop { order: self.last_order, state, reason: reason.into() });
        self.touched.jobs.push(attempt.job);
        self.touched.nodes.extend(job.start.as_ref().map(|start| start.node.name));
    }

    pub(super) fn fail_jobs_on(&mut self, now: Timestamp, fenced: NodeId) {
        for id in self.loads.get(&fenced.name).map(|load| load.jobs.clone()).unwrap_or_default() {
            let job = &self.jobs[&id];
            let node = job.start.as_ref().expect("it runs").node;
            let outcome = match &job.stop {
                Some(stop) => Outcome::killed(stop.state, &stop.reason),
                None => Outcome::killed(
                    JobState::NodeFail,
                    format!(
                        "its compute node, {}, crashed, froze or was cut off; run it again, or submit it with --requeue",
                        node.name
                    ),
                ),
            };
            if node.incarnation <= fenced.incarnation {
                self.attempt_ended(now, node, AttemptId { job: id, attempt: job.attempt }, outcome);
            }
        }
    }

    pub(super) fn attempt_ended(
        &mut self,
        now: Timestamp,
        node: NodeId,
        attempt: AttemptId,
        mut outcome: Outcome,
    ) {
        let id = attempt.job;
        let Some(job) =
            self.jobs.get_mut(&id).filter(|job| job.attempt == attempt.attempt && !job.state.has_ended())
        else {
            return;
        };
        let Some(start) = job.start.as_ref().filter(|start| start.node == node) else { return };
        let submission = &self.submissions[&job.submission];
        let load = self.loads.get_mut(&node.name).expect("it runs there");
        load.jobs.remove(&id);
        load.taken = load.taken.minus(start.share);
        self.reserved_bytes -= submission.spec.resources.memory.0;

        if !outcome.state.has_ended() {
            outcome.state = JobState::Failed;
        }
        if let Some(reason) = &mut outcome.reason {
            reason.truncate(reason.floor_char_boundary(REASON_BYTES_MAX));
        }
        let may_requeue = submission.spec.batch.as_ref().is_some_and(|batch| batch.requeue);
        if outcome.state == JobState::NodeFail
            && may_requeue
            && job.stop.is_none()
            && job.attempt < REQUEUES_MAX
        {
            (job.state, job.start, job.end) = (JobState::Pending, None, Some((now, outcome)));
            job.attempt += 1;
            self.runnable.insert((submission.priority(), id));
            self.touched.jobs.push(id);
        } else {
            self.finish(now, id, outcome);
        }
    }

    /// Ends a job that holds no resources, and with it all that can now never start.
    pub(super) fn finish(&mut self, now: Timestamp, id: JobId, outcome: Outcome) {
        // A list, since a chain of dependencies may be longer than the stack is deep.
        let mut ending = vec![(id, outcome)];
        while let Some((id, outcome)) = ending.pop() {
            let Some(submission) = self.record_end(now, id, outcome) else { continue };
            for dependency in [id, submission] {
                let Some(succeeded) = self.has_succeeded(dependency) else { continue };
                let pairs = (dependency, JobId(0))..=(dependency, JobId(u64::MAX));
                for (_, dependent) in self.dependents.extract_if(pairs, |_| true).collect::<Vec<_>>() {
                    if succeeded {
                        self.submissions.get_mut(&dependent).expect("it waits").awaited.remove(&dependency);
                        self.release(dependent);
                    } else {
                        let reason = format!("job {dependency}, which it depends on, did not succeed");
                        let outcome = Outcome::killed(JobState::Cancelled, reason);
                        ending.extend(self.tasks_of(dependent).map(|task| (task, outcome.clone())));
                    }
                }
            }
        }
    }

    /// Returns the job's submission, unless the job had ended already.
    fn record_end(&mut self, now: Timestamp, id: JobId, outcome: Outcome) -> Option<JobId> {
        let job = self.jobs.get_mut(&id).filter(|job| !job.state.has_ended())?;
        let first = job.submission;
        let submission = self.submissions.get_mut(&first).expect("only ended submissions are forgotten");
        let uid = submission.spec.user.uid;
        let usage = self.usage.get_mut(&uid).expect("the job was charged");
        usage.jobs -= 1;
        submission.unfinished -= 1;
        submission.any_failed |= outcome.state != JobState::Completed;
        submission.held.remove(&id);
        self.runnable.remove(&(submission.priority(), id));
        (job.state, job.stop, job.end) = (outcome.state, None, Some((now, outcome)));
        self.touched.jobs.push(id);

        if submission.unfinished == 0 {
            usage.bytes -= encoded_bytes(&submission.spec);
            if usage.jobs == 0 {
                self.usage.remove(&uid);
            }
            for dependency in std::mem::take(&mut submission.awaited) {
                self.dependents.remove(&(dependency, first));
            }
            submission.spec = Arc::new(summary(&submission.spec));
            self.history.push_back(first);
            self.history_jobs += submission.tasks;
        }
        self.release(first);
        Some(first)
    }

    pub(super) fn forget_old_jobs(&mut self) {
        while self.history_jobs > HISTORY_JOBS_MAX {
            let id = self.history.pop_front().expect("it has jobs");
            self.tasks_of(id).for_each(|task| drop(self.jobs.remove(&task)));
            let submission = self.submissions.remove(&id).expect("forgotten only here");
            self.tokens.remove(&submission.token);
            self.history_jobs -= submission.tasks;
            self.newest_forgotten = self.newest_forgotten.max(submission.submitted);
        }
    }
}
