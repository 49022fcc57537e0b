//! The delays of dependencies such as `after:ID+MINUTES`.

use sk_protocol::ids::JobId;
use sk_protocol::job::{Condition, Timestamp};

use super::Queue;

impl Queue {
    pub(crate) fn next_end_of_a_delay(&self) -> Option<Timestamp> {
        self.delayed.first().map(|&(at, _)| at)
    }

    pub(in crate::state) fn end_delays(&mut self, now: Timestamp) {
        while let Some(&(_, id)) = self.delayed.first().filter(|(at, _)| *at <= now) {
            self.set_delay(id, None);
            if self.submissions[&id].spec.dependency.any {
                self.drop_alternatives(id);
            }
            self.release_newly_free(id);
        }
    }

    /// For a condition of the submission's that holds but for its delay.
    pub(super) fn begin_delay(&mut self, id: JobId, condition: Condition) {
        let tasks =
            self.tasks_of(condition.job).filter(|&task| !condition.task_only || task == condition.job);
        let dates = tasks.map(|task| &self.jobs[&task]).filter_map(|job| {
            job.start.as_ref().map(|start| start.at).or(job.end.as_deref().map(|(at, _)| *at))
        });
        let until = Timestamp(
            dates.max().unwrap_or_default().0.saturating_add(u64::from(condition.delay_minutes) * 60_000),
        );
        let submission = &self.submissions[&id];
        let ends = submission.awaited.until.into_iter().chain([until]);
        self.set_delay(id, if submission.spec.dependency.any { ends.min() } else { ends.max() });
    }

    pub(super) fn set_delay(&mut self, id: JobId, until: Option<Timestamp>) {
        if let Some(earlier) = std::mem::replace(&mut self.submission(id).awaited.until, until) {
            self.delayed.remove(&(earlier, id));
        }
        self.delayed.extend(until.map(|at| (at, id)));
    }
}
