//! What jobs wait for in other jobs.
//!
//! A condition is judged at submission, and again whenever its job starts or ends. Once decided it is dropped, so
//! nothing here refers to a job that has been forgotten.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;

use sk_protocol::ids::JobId;
use sk_protocol::job::{Condition, Dependency, JobState, Milestone, Outcome};

use super::{Queue, Submission};

/// Jobs that can never start, for the caller to end.
type Hopeless = Vec<(JobId, Outcome)>;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Awaited {
    pub undecided: BTreeSet<Condition>,
    /// For a singleton, the latest of the earlier submissions with its name that have not ended.
    pub namesake: Option<JobId>,
}

impl Awaited {
    pub fn is_empty(&self) -> bool {
        self.undecided.is_empty() && self.namesake.is_none()
    }

    fn about(&self, job: JobId) -> impl Iterator<Item = Condition> {
        let first = Condition { job, task_only: false, must: Milestone::Start };
        self.undecided.range(first..).copied().take_while(move |condition| condition.job == job)
    }
}

impl Submission {
    pub fn first_awaited_by(&self, task: JobId) -> Option<Condition> {
        let namesake = self.awaited.namesake.map(end_of);
        let followed = self.following.get(&task).copied();
        self.awaited.undecided.first().copied().or(namesake).or(followed)
    }
}

impl Queue {
    pub(crate) fn check_dependency(&self, dependency: &Dependency, uid: u32) -> Result<(), String> {
        let conditions = || dependency.conditions.iter();
        for job in conditions().map(|condition| condition.job).chain(dependency.corresponding) {
            self.find(job, uid)?;
        }
        let is_false = |condition: &&Condition| self.verdict(**condition) == Some(false);
        let has_another_way = dependency.any && !conditions().all(|condition| is_false(&condition));
        match conditions().find(is_false) {
            Some(Condition { job, must, .. }) if dependency.refuse_if_hopeless && !has_another_way => {
                Err(format!("job {job} did not {must}, so this job could never start"))
            }
            _ => Ok(()),
        }
    }

    /// Makes a new submission wait for what it asks, or releases it.
    pub(super) fn begin_waiting(&mut self, id: JobId) -> Hopeless {
        let dependency = self.submissions[&id].spec.dependency.clone();
        self.dependents.extend(dependency.conditions.iter().map(|condition| (condition.job, id)));
        self.submission(id).awaited.undecided = dependency.conditions.iter().copied().collect();
        if dependency.singleton {
            self.await_namesake(id);
        }
        let mut hopeless = dependency.corresponding.map(|array| self.follow(id, array)).unwrap_or_default();
        for condition in &dependency.conditions {
            if !self.judge(id, condition.job, &mut hopeless) {
                return hopeless;
            }
        }
        self.release(id);
        hopeless
    }

    /// For a submission whose jobs have all ended.
    pub(in crate::state) fn stop_waiting(&mut self, id: JobId) {
        let Awaited { undecided, namesake } = std::mem::take(&mut self.submission(id).awaited);
        for job in undecided.iter().map(|condition| condition.job).chain(namesake) {
            self.dependents.remove(&(job, id));
        }
    }

    /// Only now has the job started for its dependents. Until then it could still have gone back to the queue.
    pub(in crate::state) fn note_begun(&mut self, id: JobId) {
        self.job_mut(id).start.as_mut().expect("it was started").has_begun = true;
        if self.yet_to_begin.remove(&id) && self.is_strict() {
            self.submission(self.jobs[&id].submission).told[0] = false;
            // A start makes no job hopeless.
            self.tell_dependents(id);
        }
    }

    /// Call this when a job has started or ended.
    pub(in crate::state) fn tell_dependents(&mut self, id: JobId) -> Hopeless {
        let (mut hopeless, array) = (Vec::new(), self.jobs[&id].submission);
        // Every task of an array would otherwise cost a look at all its dependents.
        let Submission { unfinished, any_failed, .. } = self.submissions[&array];
        let news = [!self.has_pending_tasks(array), unfinished == 0, any_failed];
        let has_news = std::mem::replace(&mut self.submission(array).told, news) != news;
        for job in BTreeSet::from([id, if has_news { array } else { id }]) {
            for dependent in paired_with(&self.dependents, job) {
                if self.judge(dependent, job, &mut hopeless) {
                    self.release(dependent);
                }
            }
            for task in paired_with(&self.followers, job) {
                self.judge_follower(task, &mut hopeless);
            }
        }
        hopeless
    }

    fn judge_follower(&mut self, task: JobId, hopeless: &mut Hopeless) {
        let submission = self.jobs[&task].submission;
        let condition = self.submissions[&submission].following[&task];
        match self.verdict(condition) {
            Some(true) => {
                self.followers.remove(&(condition.job, task));
                self.submission(submission).following.remove(&task);
                self.submission(submission).held.insert(task);
                self.release(submission);
            }
            Some(false) => hopeless.push((task, never_starts(condition))),
            None => {}
        }
    }

    fn has_pending_tasks(&self, id: JobId) -> bool {
        let submission = &self.submissions[&id];
        let (priority, tasks) = (submission.priority(), submission.job_ids());
        !submission.held.is_empty()
            || !submission.following.is_empty()
            || self.runnable.range((priority, tasks.start)..(priority, tasks.end)).next().is_some()
            || self.any_has_yet_to_begin(tasks)
    }

    fn any_has_yet_to_begin(&self, jobs: impl RangeBounds<JobId>) -> bool {
        self.is_strict() && self.yet_to_begin.range(jobs).next().is_some()
    }

    /// Drops what has been decided about `job`. Returns whether the submission may still start.
    fn judge(&mut self, id: JobId, job: JobId, hopeless: &mut Hopeless) -> bool {
        self.note_losses(id, job);
        let any = self.submissions[&id].spec.dependency.any;
        for condition in self.submissions[&id].awaited.about(job).collect::<Vec<_>>() {
            let Some(holds) = self.verdict(condition) else { continue };
            let undecided = &mut self.submission(id).awaited.undecided;
            // The condition stays, so that nothing releases the submission before it is ended.
            if !holds && (!any || undecided.len() == 1) {
                hopeless.extend(self.tasks_of(id).map(|task| (task, never_starts(condition))));
                return false;
            }
            if holds && any {
                for dropped in std::mem::take(undecided) {
                    self.unlink_if_unused(dropped.job, id);
                }
                break;
            }
            undecided.remove(&condition);
        }
        if self.submissions[&id].awaited.namesake == Some(job) && self.verdict(end_of(job)).is_some() {
            self.await_namesake(id);
        }
        self.unlink_if_unused(job, id);
        true
    }

    /// The submission is not to start while `job` may still run on a fenced node.
    fn note_losses(&mut self, id: JobId, job: JobId) {
        let lost_on = self.submissions[&self.jobs[&job].submission].lost_on.clone();
        self.submission(id).awaited_lost_on.merge(&lost_on);
    }

    fn unlink_if_unused(&mut self, job: JobId, dependent: JobId) {
        let awaited = &self.submissions[&dependent].awaited;
        if awaited.namesake != Some(job) && awaited.about(job).next().is_none() {
            self.dependents.remove(&(job, dependent));
        }
    }

    /// `None` while it is still open.
    fn verdict(&self, Condition { job, task_only, must }: Condition) -> Option<bool> {
        let array = self.submissions.get(&job).filter(|_| !task_only);
        let state = self.jobs[&job].state;
        let (has_ended, has_failed) = match array {
            Some(array) => (array.unfinished == 0, array.any_failed),
            None => (state.has_ended(), state != JobState::Completed),
        };
        match must {
            Milestone::Start if array.is_some() => (!self.has_pending_tasks(job)).then_some(true),
            Milestone::Start => {
                (state != JobState::Pending && !self.any_has_yet_to_begin(job..=job)).then_some(true)
            }
            Milestone::End => has_ended.then_some(true),
            // Not at an array's first failure: what waits for the dependent's end would then run beside the other tasks.
            Milestone::Succeed => has_ended.then_some(!has_failed),
            Milestone::Fail => has_ended.then_some(has_failed),
        }
    }

    fn await_namesake(&mut self, id: JobId) {
        let own = &self.submissions[&id].spec;
        let key = |id| (own.user.uid, own.name.clone(), id);
        let earlier = || self.names.range(key(JobId(0))..key(id)).rev().map(|&(.., namesake)| namesake);
        let has_ended = |namesake: &JobId| self.submissions[namesake].unfinished == 0;
        let (lost, namesake) =
            (Vec::from_iter(earlier().take_while(has_ended)), earlier().find(|it| !has_ended(it)));
        lost.into_iter().for_each(|lost| self.note_losses(id, lost));
        self.submission(id).awaited.namesake = namesake;
        self.dependents.extend(namesake.map(|namesake| (namesake, id)));
    }

    /// Makes each task wait for the one with its index in `array`. One that has no such partner waits for all of it.
    fn follow(&mut self, id: JobId, array: JobId) -> Hopeless {
        let partners: BTreeMap<_, _> =
            self.tasks_of(array).map(|task| (self.jobs[&task].array_index, task)).collect();
        let mut hopeless = Vec::new();
        for task in self.tasks_of(id) {
            let partner = partners.get(&self.jobs[&task].array_index).copied();
            let condition = Condition {
                job: partner.unwrap_or(array),
                task_only: partner.is_some(),
                must: Milestone::Succeed,
            };
            match self.verdict(condition) {
                Some(true) => continue,
                Some(false) => hopeless.push((task, never_starts(condition))),
                None => {}
            }
            self.submission(id).held.remove(&task);
            self.submission(id).following.insert(task, condition);
            self.followers.insert((condition.job, task));
        }
        hopeless
    }

    fn submission(&mut self, id: JobId) -> &mut Submission {
        self.submissions.get_mut(&id).expect("only ended submissions are forgotten")
    }
}

fn paired_with(pairs: &BTreeSet<(JobId, JobId)>, first: JobId) -> Vec<JobId> {
    pairs.range((first, JobId(0))..=(first, JobId(u64::MAX))).map(|&(_, second)| second).collect()
}

fn end_of(job: JobId) -> Condition {
    Condition { job, task_only: false, must: Milestone::End }
}

fn never_starts(Condition { job, must, .. }: Condition) -> Outcome {
    Outcome::killed(JobState::Cancelled, format!("job {job}, which it depends on, did not {must}"))
}
