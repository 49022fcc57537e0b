//! Turns the live state into its stored form, and rebuilds the indexes and sums from that.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use sk_protocol::ids::JobId;
use sk_protocol::job::JobState;

use super::history::History;
use super::queue::{Awaited, Job, Queue, Submission};
use super::stored::Environment;
use super::{Members, RackState, stored};

impl RackState {
    pub fn to_stored(&self) -> stored::State {
        let Self { entries, era, past, members, queue, allowances, recent_use, receipts } = self;
        let (mut environments, mut places) = (Vec::new(), HashMap::new());
        let mut place_of = |environment: &Arc<Environment>| {
            *places.entry(Arc::as_ptr(environment)).or_insert_with(|| {
                environments.push(environment.clone());
                environments.len() - 1
            })
        };
        let submission = |(&id, submission): (_, &Submission)| {
            queue.store_submission(id, submission, submission.environment.as_ref().map(&mut place_of))
        };
        stored::State {
            entries: *entries,
            era: *era,
            past: *past,
            members: members.clone().into(),
            last_job: queue.last_job,
            last_of_earlier_eras: queue.last_of_earlier_eras,
            last_order: queue.last_order,
            last_starts: queue.last_starts.values().copied().collect(),
            submissions: queue.submissions.iter().map(submission).collect(),
            environments,
            history: queue.history.to_stored(),
            unarchived: Some(queue.unarchived.clone()),
            experience: queue.experience.oldest_first().collect(),
            allowances: allowances.clone(),
            recent_use: recent_use.clone(),
            checkpoints: queue.checkpoints.clone(),
            receipts: receipts.clone(),
            doubt: queue.doubt,
            loss: queue.loss,
        }
    }

    /// Fails if the records refer to jobs that are not among them.
    pub fn from_stored(state: stored::State) -> Result<Self> {
        let mut queue = Queue {
            last_job: state.last_job,
            last_of_earlier_eras: state.last_of_earlier_eras,
            last_order: state.last_order,
            last_starts: state.last_starts.into_iter().map(|start| (start.0.name, start)).collect(),
            checkpoints: state.checkpoints,
            doubt: state.doubt,
            loss: state.loss,
            rack_version: state.members.view.version,
            ..Queue::default()
        };
        state.experience.into_iter().for_each(|(kind, used)| queue.experience.learn(kind, used));
        for submission in state.submissions {
            queue.restore_submission(submission, &state.environments)?;
        }
        queue.link_jobs()?;
        queue.history = History::from_stored(state.history, |id| queue.size_in_history(id))?;
        queue.unarchived = state.unarchived.unwrap_or_else(|| queue.nothing_archived());
        queue.touched = Default::default();
        Ok(Self {
            entries: state.entries,
            era: state.era,
            past: state.past,
            members: state.members.into(),
            queue,
            allowances: state.allowances,
            recent_use: state.recent_use,
            receipts: state.receipts,
        })
    }
}

impl Queue {
    fn store_submission(
        &self,
        id: JobId,
        submission: &Submission,
        environment: Option<usize>,
    ) -> stored::Submission {
        let job = |(task, job): (&JobId, &Job)| stored::Job {
            array_index: job.array_index,
            attempt: job.attempt,
            node_failures: job.node_failures,
            state: job.state,
            is_held: submission.held.contains(task),
            following: submission.following.get(task).filter(|it| it.len() == 1).map(|it| it[0]),
            partners: submission.following.get(task).filter(|it| it.len() != 1).cloned(),
            start: job.start.clone(),
            stop: job.stop.clone(),
            end: job.end.clone(),
            lost_on: job.lost_on.clone(),
            out_of_reach: job.out_of_reach.clone(),
            recovery: job.recovery.clone(),
            layout: job.layout.clone(),
            terms: job.terms.clone(),
        };
        stored::Submission {
            id,
            token: submission.token,
            submitted: submission.submitted,
            spec: submission.spec.clone(),
            environment,
            kind: submission.kind,
            requeues_max: submission.requeues_max,
            undecided: submission.awaited.undecided.clone(),
            namesake: submission.awaited.namesake,
            delayed_until: submission.awaited.until,
            told: submission.told,
            lost_on: submission.lost_on.clone(),
            awaited_lost_on: submission.awaited_lost_on.clone(),
            first_job: submission.first_job,
            jobs: self.jobs.range(submission.job_ids()).map(job).collect(),
        }
    }

    fn restore_submission(
        &mut self,
        stored: stored::Submission,
        environments: &[Arc<Environment>],
    ) -> Result<()> {
        let (id, jobs) = (stored.id, stored.jobs);
        let has_failed = |job: &&stored::Job| job.state.has_ended() && job.state != JobState::Completed;
        let environment = |place: usize| {
            environments.get(place).cloned().with_context(|| format!("job {id}'s environment is not stored"))
        };
        let mut submission = Submission {
            environment: stored.environment.map(environment).transpose()?,
            charged_bytes: 0,
            spec: stored.spec,
            kind: stored.kind,
            requeues_max: stored.requeues_max,
            submitted: stored.submitted,
            first_job: stored.first_job,
            tasks: jobs.len(),
            awaited: Awaited {
                undecided: stored.undecided,
                namesake: stored.namesake,
                until: stored.delayed_until,
            },
            held: Default::default(),
            following: Default::default(),
            told: stored.told,
            lost_on: stored.lost_on,
            awaited_lost_on: stored.awaited_lost_on,
            token: stored.token,
            unfinished: jobs.iter().filter(|job| !job.state.has_ended()).count(),
            failed: jobs.iter().filter(has_failed).count(),
            has_own_terms: jobs.iter().any(|job| job.terms.is_some()),
        };
        ensure!(submission.job_ids().contains(&id), "job {id} is not among its own tasks");
        let mut runnable = Vec::new();
        for (task, job) in (stored.first_job.0..).map(JobId).zip(jobs) {
            if let Some(conditions) = job.following.map(|it| vec![it]).or(job.partners) {
                self.followers.extend(conditions.iter().map(|condition| (condition.job, task)));
                submission.following.insert(task, conditions);
            } else if job.is_held {
                submission.held.insert(task);
            } else if job.state == JobState::Pending {
                runnable.push(task);
            }
            let job = Job {
                submission: id,
                array_index: job.array_index,
                attempt: job.attempt,
                node_failures: job.node_failures,
                state: job.state,
                start: job.start,
                stop: job.stop,
                end: job.end,
                children: Default::default(),
                lost_on: job.lost_on,
                out_of_reach: job.out_of_reach,
                recovery: job.recovery,
                layout: job.layout,
                terms: job.terms,
            };
            ensure!(self.jobs.insert(task, job).is_none(), "job {task} is stored twice");
        }
        let Awaited { undecided, namesake, until } = &submission.awaited;
        self.delayed.extend(until.map(|at| (at, id)));
        let awaited = undecided.iter().map(|condition| condition.job).chain(*namesake);
        self.dependents.extend(awaited.map(|job| (job, id)));
        self.add_submission(id, submission);
        runnable.into_iter().for_each(|task| self.make_runnable(task));
        Ok(())
    }

    /// Gives the jobs that have not ended their children and their resources.
    fn link_jobs(&mut self) -> Result<()> {
        for (job, dependent) in self.dependents.iter().chain(&self.followers) {
            ensure!(self.jobs.contains_key(job), "job {dependent} waits for job {job}, which is not stored");
        }
        let active = self.jobs.iter().filter(|(_, job)| !job.state.has_ended());
        let active: Vec<_> =
            active.map(|(&id, job)| (id, self.spec_of(job).parent, job.start.is_some())).collect();
        for (id, parent, has_started) in active {
            if let Some(parent) = parent {
                let is_running = self.jobs.get(&parent).is_some_and(|parent| parent.start.is_some());
                ensure!(is_running, "job {id} is a child of job {parent}, which is not stored as running");
                self.job_mut(parent).children.insert(id);
            }
            if has_started {
                self.occupy(id);
            }
        }
        Ok(())
    }
}

impl From<Members> for stored::Members {
    fn from(members: Members) -> Self {
        Self {
            view: members.view,
            storage_changed: members.storage_changed,
            unconfirmed_fences: members.unconfirmed_fences,
            lingering: members.lingering,
            isolation_limits: members.isolation_limits,
            ready: members.ready,
            draining: members.draining,
            drained: members.drained,
            tokens: members.tokens,
        }
    }
}

impl From<stored::Members> for Members {
    fn from(members: stored::Members) -> Self {
        Self {
            view: members.view,
            storage_changed: members.storage_changed,
            unconfirmed_fences: members.unconfirmed_fences,
            lingering: members.lingering,
            isolation_limits: members.isolation_limits,
            ready: members.ready,
            draining: members.draining,
            drained: members.drained,
            tokens: members.tokens,
            needs_placement: false,
        }
    }
}
