//! The period that `sacct` is asked about, and the jobs that fall into it. See DEFAULT TIME WINDOW in Slurm's sacct(1).

use anyhow::Result;
use sk_protocol::job::{JobInfo, JobState, Timestamp};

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
            JobState::Running => job.started.is_some_and(|started| overlaps(started, job.ended)),
            _ => job.state == state && job.ended.is_none_or(|ended| ended <= self.until),
        }
    }

    /// Leaves out the part of a job's run that is outside the period.
    pub fn truncate(&self, job: &mut JobInfo) {
        let within = |at: Timestamp| at.clamp(self.since, self.until);
        let end = job.ended.or(job.started.and(Some(self.until)).filter(|&until| until < Timestamp::now()));
        (job.started, job.ended) = (job.started.map(within), end.map(within));
    }
}
