//! What jobs wait for in other jobs.
//!
//! A condition is judged at submission, and again whenever its job starts or ends. Once decided it is dropped, so
//! nothing here refers to a job that has been forgotten.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;

use sk_protocol::ids::JobId;
use sk_protocol::job::{Condition, Dependency, JobState, Milestone, Outcome, Timestamp};

use super::{Queue, Submission};

/// Jobs that can never start, for the caller to end.
type Hopeless = Vec<(JobId, Outcome)>;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Awaited {
    pub undecided: BTreeSet<Condition>,
    /// For a singleton, the latest of the earlier submissions with its name that have not ended.
    pub namesake: Option<JobId>,
    /// The end of a delay after another job's start.
    pub until: Option<Timestamp>,
}

impl Awaited {
    pub fn is_empty(&self) -> bool {
        self.undecided.is_empty() && self.namesake.is_none() && self.until.is_none()
    }

    fn about(&self, job: JobId) -> impl Iterator<Item = Condition> {
        let first = Condition::new(job, Milestone::Start);
        self.undecided.range(first..).copied().take_while(move |condition| condition.job == job)
    }
}

impl Submission {
    /// If a dependency holds the task back.
    pub fn why_dependent(&self, task: JobId) -> Option<String> {
        let followed = self.following.get(&task);
        let Awaited { undecided, namesake, .. } = &self.awaited;
        (self.waits_as_a_whole() || followed.is_some()).then(|| {
            match undecided.first().copied().or(namesake.map(end_of)).or_else(|| followed?.first().copied()) {
                Some(Condition { job, must, .. }) => format!("it waits for job {job} to {must}"),
                None => "it waits out the delay after another job's start".into(),
            }
        })
    }

    pub(super) fn waits_as_a_whole(&self) -> bool {
        !self.awaited.is_empty() && !self.has_partners_as_alternatives()
    }

    /// If so, every task is in `following` until one of its alternatives holds.
    fn has_partners_as_alternatives(&self) -> bool {
        self.spec.dependency.any_of_every_kind && self.spec.dependency.corresponding_arrays().next().is_some()
    }
}

impl Queue {
    pub(crate) fn check_dependency(&self, dependency: &Dependency, uid: u32) -> Result<(), String> {
        let conditions = || dependency.conditions.iter();
        for job in conditions().map(|condition| condition.job).chain(dependency.corresponding_arrays()) {
            self.find(job, uid)?;
        }
        let is_false = |condition: &&Condition| self.verdict(**condition) == Some(false);
        let has_other_kinds = dependency.singleton || dependency.corresponding.is_some();
        let has_another_way = (dependency.any_of_every_kind && has_other_kinds)
            || (dependency.any && !conditions().all(|condition| is_false(&condition)));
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
        let mut hopeless = Vec::new();
        let followers = self.follow(id, &dependency);
        if dependency.singleton {
            self.await_namesake(id);
        }
        followers.into_iter().for_each(|task| self.judge_follower(task, &mut hopeless));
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
        self.set_delay(id, None);
        let Awaited { undecided, namesake, .. } = std::mem::take(&mut self.submission(id).awaited);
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
        let Submission { unfinished, failed, .. } = self.submissions[&array];
        let news = [!self.has_pending_tasks(array), unfinished == 0, failed > 0];
        let has_news = std::mem::replace(&mut self.submission(array).told, news) != news;
        for job in BTreeSet::from([id, if has_news { array } else { id }]) {
            for dependent in paired_with(&self.dependents, job) {
                if self.judge(dependent, job, &mut hopeless) {
                    self.release_newly_free(dependent);
                }
            }
            for task in paired_with(&self.followers, job) {
                self.judge_follower(task, &mut hopeless);
                let submission = self.jobs[&task].submission;
                if self.submissions[&submission].held.contains(&task) {
                    self.release_newly_free(submission);
                }
            }
        }
        hopeless
    }

    /// Drops what has been decided about the task's partners.
    fn judge_follower(&mut self, task: JobId, hopeless: &mut Hopeless) {
        let id = self.jobs[&task].submission;
        let submission = &self.submissions[&id];
        let Some(conditions) = submission.following.get(&task) else { return };
        let judged =
            |verdict| Vec::from_iter(conditions.iter().copied().filter(|&it| self.verdict(it) == verdict));
        let (open, met, failed) = (judged(None), judged(Some(true)), judged(Some(false)));
        let (is_free, has_another_way) = if submission.has_partners_as_alternatives() {
            (!met.is_empty(), !open.is_empty() || !submission.awaited.is_empty())
        } else {
            (met.len() == conditions.len(), false)
        };
        match failed.first() {
            _ if is_free => self.set_partners(task, None),
            Some(&condition) if !has_another_way => hopeless.push((task, never_starts(condition))),
            _ => self.set_partners(task, Some(open)),
        }
    }

    /// With `None`, the task waits for no partner any more, and is held.
    fn set_partners(&mut self, task: JobId, conditions: Option<Vec<Condition>>) {
        let id = self.jobs[&task].submission;
        for condition in self.submission(id).following.remove(&task).unwrap_or_default() {
            self.followers.remove(&(condition.job, task));
        }
        if let Some(conditions) = conditions {
            self.followers.extend(conditions.iter().map(|condition| (condition.job, task)));
            self.submission(id).held.remove(&task);
            self.submission(id).following.insert(task, conditions);
        } else {
            self.submission(id).held.insert(task);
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
        let Dependency { any, any_of_every_kind, .. } = self.submissions[&id].spec.dependency;
        for condition in self.submissions[&id].awaited.about(job).collect::<Vec<_>>() {
            let Some(holds) = self.verdict(condition) else { continue };
            let submission = &self.submissions[&id];
            let Awaited { undecided, namesake, until } = &submission.awaited;
            let has_another_way =
                undecided.len() > 1 || until.is_some() || (any_of_every_kind && namesake.is_some());
            if holds && condition.delay_minutes > 0 {
                self.begin_delay(id, condition);
            } else if holds && any {
                self.drop_alternatives(id);
                break;
            } else if !(holds || any && has_another_way) {
                if !submission.has_partners_as_alternatives() {
                    // The condition stays, so that nothing releases the submission before it is ended.
                    hopeless.extend(self.tasks_of(id).map(|task| (task, never_starts(condition))));
                    return false;
                }
                let stranded = submission.following.iter().filter(|(_, partners)| partners.is_empty());
                hopeless.extend(stranded.map(|(&task, _)| (task, never_starts(condition))));
            }
            self.submission(id).awaited.undecided.remove(&condition);
        }
        if self.submissions[&id].awaited.namesake == Some(job) && self.verdict(end_of(job)).is_some() {
            self.await_namesake(id);
        }
        self.unlink_if_unused(job, id);
        true
    }

    /// For a submission that needs only one of its alternatives, and has it.
    pub(super) fn drop_alternatives(&mut self, id: JobId) {
        let submission = self.submission(id);
        let undecided = std::mem::take(&mut submission.awaited.undecided);
        let (mut dropped, mut followers) = (Vec::from_iter(undecided.iter().map(|it| it.job)), Vec::new());
        if submission.spec.dependency.any_of_every_kind {
            dropped.extend(submission.awaited.namesake.take());
            followers.extend(submission.following.keys());
        }
        dropped.into_iter().for_each(|job| self.unlink_if_unused(job, id));
        followers.into_iter().for_each(|task| self.set_partners(task, None));
        self.set_delay(id, None);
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
    fn verdict(&self, Condition { job, task_only, must, .. }: Condition) -> Option<bool> {
        let array = self.submissions.get(&job).filter(|_| !task_only);
        let state = self.jobs[&job].state;
        let (has_ended, has_failed) = match array {
            Some(array) => (array.unfinished == 0, array.failed > 0),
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
        if namesake.is_none() && self.submissions[&id].spec.dependency.any_of_every_kind {
            self.drop_alternatives(id);
        }
    }

    /// Makes each task wait for the one with its index in each array, or for all of an array that has none. Gives the tasks.
    fn follow(&mut self, id: JobId, dependency: &Dependency) -> Vec<JobId> {
        let by_index = |array| {
            BTreeMap::from_iter(self.tasks_of(array).map(|task| (self.jobs[&task].array_index, task)))
        };
        let arrays: Vec<_> =
            dependency.corresponding_arrays().map(|array| (array, by_index(array))).collect();
        let tasks: Vec<_> = self.tasks_of(id).take_while(|_| !arrays.is_empty()).collect();
        for &task in &tasks {
            let conditions = arrays.iter().map(|(array, partners)| {
                let partner = partners.get(&self.jobs[&task].array_index);
                Condition {
                    task_only: partner.is_some(),
                    ..Condition::new(*partner.unwrap_or(array), Milestone::Succeed)
                }
            });
            self.set_partners(task, Some(conditions.collect()));
        }
        tasks
    }

    pub(super) fn submission(&mut self, id: JobId) -> &mut Submission {
        self.submissions.get_mut(&id).expect("only ended submissions are forgotten")
    }
}

fn paired_with(pairs: &BTreeSet<(JobId, JobId)>, first: JobId) -> Vec<JobId> {
    pairs.range((first, JobId(0))..=(first, JobId(u64::MAX))).map(|&(_, second)| second).collect()
}

fn end_of(job: JobId) -> Condition {
    Condition::new(job, Milestone::End)
}

fn never_starts(Condition { job, must, .. }: Condition) -> Outcome {
    Outcome::killed(JobState::Cancelled, format!("job {job}, which it depends on, did not {must}"))
}
