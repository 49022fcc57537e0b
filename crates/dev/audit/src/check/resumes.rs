//! A job that is moved, suspended or resumed has one history. No effect is seen twice, or is seen and then gone.

use super::timeline::{Episode, Timeline};
use super::{Findings, HANG_SECONDS, Promise, deaths};
use crate::record::movable::{Attempt, MovableJob, Verb};
use crate::record::{FileSnapshot, Listing, Record, Time};
use crate::worker::movable::{Contents, Line, Mark, Program, RunId, STEPS};

/// The rack runs a job again only so often.
const REQUEUES_MAX: usize = 3;

pub fn check(record: &Record, timeline: &Timeline, found: &mut Findings) {
    for job in &record.movable_jobs {
        let mut add = |promise, at, evidence: String| {
            found.add(promise, at, format!("job {} ({:?}): {evidence}", job.id, job.program))
        };
        check_progress(job, timeline, &mut add);
        match (&job.outcome, &job.attempts, &job.contents) {
            (None, ..) => {
                add(Promise::NoHang, job.ended, format!("it was given up after {:?}", job.orders.last()))
            }
            (_, Err(error), _) => {
                add(Promise::RunsOnce, job.ended, format!("its attempts are not kept: {error}"))
            }
            (.., Err(error)) => {
                add(Promise::SyncedData, job.ended, format!("its files are unreadable: {error}"))
            }
            (Some(outcome), Ok(attempts), Ok(contents)) => {
                let ended = Ended { job, outcome, attempts, contents, timeline };
                ended.check_output(&mut add);
                ended.check_readings(&mut add);
                ended.check_deaths(&mut add);
                ended.check_checkpoints(&record.file_snapshots, &mut add);
            }
        }
    }
}

/// Reports a violation by the job at hand.
type Add<'a> = &'a mut dyn FnMut(Promise, Time, String);

fn check_progress(job: &MovableJob, timeline: &Timeline, add: Add) {
    let signs = [&[job.submitted], &job.signs_of_life[..], &[job.ended]].concat();
    for pair in signs.windows(2).filter(|pair| timeline.seconds_whole(pair[0], pair[1]) > HANG_SECONDS) {
        let order = job.orders.iter().rfind(|order| order.began < pair[1]);
        add(
            Promise::NoHang,
            pair[0],
            format!("it was silent for {:.1} s, after {order:?}", pair[1] - pair[0]),
        );
    }
    for order in &job.orders {
        if order.refusal.as_ref().is_some_and(|words| !words.starts_with("splitkernel: ")) {
            add(Promise::ClearError, order.ended, format!("{order:?} failed without a reason"));
        }
    }
}

fn is_one_of_each_step(marks: &[Mark]) -> bool {
    marks.iter().map(|mark| mark.step()).eq(0..marks.len())
}

struct Ended<'a> {
    job: &'a MovableJob,
    outcome: &'a Listing,
    attempts: &'a [Attempt],
    contents: &'a [Contents],
    timeline: &'a Timeline<'a>,
}

impl Ended<'_> {
    fn completed(&self) -> Option<&Attempt> {
        self.attempts.last().filter(|_| self.outcome.state == "COMPLETED")
    }

    fn failed(&self) -> &[Attempt] {
        &self.attempts[..self.attempts.len() - self.completed().iter().len()]
    }

    fn kept(&self, run: Option<RunId>) -> &[Mark] {
        self.contents
            .iter()
            .find(|contents| Some(contents.run) == run)
            .map_or(&[], |contents| &contents.marks)
    }

    fn episodes(&self) -> impl Iterator<Item = &Episode<'_>> {
        self.timeline.during(self.job.submitted, self.job.ended)
    }

    /// Each attempt's log is a whole history from the beginning, and the files agree with what the logs confirm.
    fn check_output(&self, add: Add) {
        let (at, program) = (self.job.ended, self.job.program);
        for (number, attempt) in self.attempts.iter().enumerate() {
            let (marks, kept) = (attempt.marks(), self.kept(attempt.run()));
            let is_whole = attempt.run().is_some() && attempt.lines.len() == 1 + marks.len();
            if let Some(complaint) = attempt.lines.iter().find(|line| matches!(line, Line::Complaint(_))) {
                add(Promise::OneHistory, at, format!("attempt {number} said {complaint:?}"));
            } else if !(attempt.lines.is_empty() || is_whole && is_one_of_each_step(&marks)) {
                add(Promise::OneHistory, at, format!("attempt {number} printed {:?}", attempt.lines));
            } else if program.confirms_each_step() && !kept.starts_with(&marks) {
                add(
                    Promise::SyncedData,
                    at,
                    format!("attempt {number} saved {marks:?}, but {kept:?} is left"),
                );
            }
        }
        for contents in self.contents.iter().filter(|contents| !is_one_of_each_step(&contents.marks)) {
            add(Promise::OneHistory, at, format!("a step is missing or doubled in {contents:?}"));
        }
        if let Some(attempt) = self.completed() {
            let (marks, kept) = (attempt.marks(), self.kept(attempt.run()));
            if marks.len() != STEPS || (program != Program::Scratch && kept != marks) {
                add(Promise::OneHistory, at, format!("it completed with {marks:?}, and left {kept:?}"));
            }
        }
    }

    fn check_readings(&self, add: Add) {
        for reading in &self.job.readings {
            let node = reading.node.as_slice();
            if let Err(error) = &reading.contents
                && (node.is_empty()
                    || !error.starts_with("splitkernel: ")
                    || self.timeline.during(reading.began, reading.ended).next().is_none())
                && deaths::cause(self.timeline, node, reading.began, reading.ended).is_none()
            {
                add(Promise::SyncedData, reading.ended, format!("a reader on {node:?} failed: {error}"));
            }
            for seen in reading.contents.iter().flatten() {
                let kept = self.kept(Some(seen.run));
                // Unsynced writes that only their own node saw may die with it, if the run then ends too.
                let died_together = self.completed().and_then(Attempt::run) != Some(seen.run)
                    && self.failed().iter().any(|attempt| node.contains(&attempt.node));
                let gone: Vec<_> = seen.marks.iter().filter(|mark| !kept.contains(mark)).collect();
                if !gone.is_empty() && !died_together {
                    add(
                        Promise::OneHistory,
                        reading.ended,
                        format!("a reader on {node:?} saw {gone:?}, now gone"),
                    );
                }
                if seen.has_ended && kept.len() > seen.marks.len() {
                    let evidence =
                        format!("a reader on {node:?} got the lock of {:?}, which went on", seen.run);
                    add(Promise::OneHistory, reading.ended, evidence);
                }
            }
        }
    }

    /// No move or checkpoint may cost an attempt, so each that died needs a fault of its own.
    fn check_deaths(&self, add: Add) {
        let lost_memory =
            self.episodes().filter(|episode| self.timeline.is_double(episode, "memory")).count();
        let fatal = self.episodes().filter(|episode| deaths::may_end_its_jobs(episode));
        let mut struck: Vec<_> = fatal.flat_map(|episode| episode.nodes_of("compute")).collect();
        let mut is_explained = |node: &String| {
            struck.iter().position(|it| *it == node).map(|index| struck.remove(index)).is_some()
        };
        let unexplained: Vec<_> =
            self.failed().iter().map(|attempt| &attempt.node).filter(|node| !is_explained(node)).collect();
        if unexplained.len() > lost_memory {
            let evidence = format!("it died on {unexplained:?}, which did not fail: {:?}", self.outcome);
            add(Promise::OnlyItsJobsDie, self.job.ended, evidence);
        }
        if self.outcome.state == "NODE_FAIL" && self.attempts.len() <= REQUEUES_MAX {
            add(Promise::RunsOnce, self.job.ended, format!("it was not requeued: {:?}", self.outcome));
        }
    }

    /// A checkpoint that `checkpoint` confirmed, and that nothing voided, is used after one machine's failure.
    fn check_checkpoints(&self, snapshots: &[FileSnapshot], add: Add) {
        let is_double = |episode| {
            ["manager", "memory", "storage"].iter().any(|role| self.timeline.is_double(episode, role))
        };
        if !self.job.program.keeps_checkpoints()
            || !self.job.readings.is_empty()
            || self.episodes().any(is_double)
        {
            return;
        }
        for (number, _) in self.job.restarts().into_iter().filter(|(_, has_resumed)| !has_resumed) {
            // A job that has moved or resumed since has no checkpoint until it has taken a new one.
            let mut orders = self
                .job
                .orders
                .iter()
                .filter(|order| order.refusal.is_none() || order.verb != Verb::Checkpoint);
            let order = orders.rfind(|order| order.attempt == number);
            let order = order.filter(|order| order.verb == Verb::Checkpoint && order.is_within_run);
            // A job's end voids its checkpoint, and so does a second death before it has a new one.
            let is_void =
                self.attempts[number].marks().len() == STEPS || self.attempts[number + 1].run().is_none();
            // A snapshot that shows what the job has since written to `/rack` voids it too, until the next attempt has begun.
            let later = self.job.orders.iter().find(|order| order.attempt > number && order.is_within_run);
            let has_begun_by = later.map_or(self.job.ended, |order| order.began);
            let is_in_a_snapshot = |since| {
                self.job.program != Program::Scratch
                    && snapshots.iter().any(|it| it.ended > since && it.began < has_begun_by)
            };
            if let Some(order) = order.filter(|order| !is_void && !is_in_a_snapshot(order.began)) {
                add(Promise::KeptCheckpoint, order.ended, format!("it began again in spite of {order:?}"));
            }
        }
    }
}
