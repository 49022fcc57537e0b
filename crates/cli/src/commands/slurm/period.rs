//! The period that `sacct` is asked about, and the jobs that fall into it. See DEFAULT TIME WINDOW in Slurm's sacct(1).

use anyhow::Result;
use sk_protocol::job::{JobInfo, JobState, TimeSuspended, Timestamp};

use super::fields::is_requeued;
use crate::job::moments;

const END_OF_TIME: Timestamp = Timestamp(u64::MAX);

pub struct Period {
    pub since: Timestamp,
    pub until: Timestamp,
    /// When a job must have been waiting or running, to count as in that state.
    in_state: (Timestamp, Timestamp),
}

impl Period {
    pub fn new(since: Option<Timestamp>, until: Option<Timestamp>, names_jobs: bool) -> Result<Self> {
        let given_or_epoch = since.or(names_jobs.then_some(Timestamp(0)));
        let period = Self {
            since: given_or_epoch.unwrap_or(moments::past("today")?),
            until: until.unwrap_or(END_OF_TIME),
            // The end of time stands for now, whatever this machine's clock says.
            in_state: (
                given_or_epoch.or(until).unwrap_or(END_OF_TIME),
                until.or(since).unwrap_or(END_OF_TIME),
            ),
        };
        anyhow::ensure!(
            period.since <= period.until,
            "the period ends before it starts; it starts today, unless -S says otherwise"
        );
        Ok(period)
    }

    pub fn has(&self, job: &JobInfo) -> bool {
        job.submitted <= self.until && job.ended.is_none_or(|ended| ended >= self.since)
    }

    /// A job that has ended was in its last state only at that moment, and in the others before.
    pub fn has_in_state(&self, job: &JobInfo, state: JobState) -> bool {
        let overlaps = |from: Timestamp, to: Option<Timestamp>| {
            from <= self.in_state.1 && to.unwrap_or(END_OF_TIME) >= self.in_state.0
        };
        match state {
            JobState::Pending => overlaps(job.submitted, job.started.or(job.ended)),
            JobState::Running => {
                let covers = |(from, to)| {
                    from <= self.in_state.0 && self.in_state.1.min(job.ended.unwrap_or(END_OF_TIME)) <= to
                };
                job.started.is_some_and(|started| overlaps(started, job.ended))
                    && !suspensions_of(job, END_OF_TIME).any(covers)
            }
            _ => job.state == state && !is_requeued(job) && job.ended.is_none_or(|ended| ended <= self.until),
        }
    }

    /// Leaves out the part of a job's run that is outside the period.
    pub fn truncate(&self, job: &mut JobInfo) {
        let within = |at: Timestamp| at.clamp(self.since, self.until);
        let end = job.ended.or(job.started.and(Some(self.until)).filter(|&until| until < Timestamp::now()));
        if let Some(started) = job.started {
            let last = job.ended.unwrap_or_else(Timestamp::now);
            let whole = |(from, to): (Timestamp, Timestamp)| to.0.saturating_sub(from.0);
            let part = |(from, to)| whole((within(from), within(to)));
            let dated_ms: u64 = suspensions_of(job, last).map(whole).sum();
            let inside_ms: u64 = suspensions_of(job, last).map(part).sum();
            // The suspensions whose dates were not kept are spread evenly over the rest of the run.
            let share = part((started, last)).saturating_sub(inside_ms) as f64
                / whole((started, last)).saturating_sub(dated_ms).max(1) as f64;
            let undated_ms = job.suspended.total_ms(last).saturating_sub(dated_ms) as f64 * share;
            job.suspended = TimeSuspended { earlier_ms: inside_ms + undated_ms as u64, since: None };
            job.resumed_at_ms *= u64::from(within(started) == started);
        }
        (job.started, job.ended) = (job.started.map(within), end.map(within));
    }
}

/// The start and end of each that has them on record. One that still lasts ends `now`.
fn suspensions_of(job: &JobInfo, now: Timestamp) -> impl Iterator<Item = (Timestamp, Timestamp)> {
    job.suspensions.iter().copied().chain(job.suspended.since.map(|since| (since, job.ended.unwrap_or(now))))
}
