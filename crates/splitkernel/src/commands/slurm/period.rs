//! The period that `sacct` is asked about, and the jobs that fall into it. See DEFAULT TIME WINDOW in Slurm's sacct(1).

use anyhow::{Context, Result};
use chrono::{Local, NaiveDate, NaiveTime, TimeDelta};
use sk_protocol::job::{JobInfo, JobState, Timestamp};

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
            since: given_or_epoch.unwrap_or(moment("today")?),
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

/// In local time.
pub fn moment(text: &str) -> Result<Timestamp> {
    let now = Local::now();
    let relative = |offset: &str| {
        let unit = offset.trim_start_matches(|letter: char| !letter.is_alphabetic());
        let units = [("seconds", 1), ("minutes", 60), ("hours", 3600), ("days", 86_400), ("weeks", 604_800)];
        let (_, seconds) = units.into_iter().find(|(name, _)| name.starts_with(unit))?;
        let count =
            if offset.is_empty() { 0 } else { offset[..offset.len() - unit.len()].parse::<i32>().ok()? };
        now.checked_add_signed(TimeDelta::seconds(i64::from(count) * seconds))
    };
    let absolute = || {
        let (day, time) = match text.split_once('T') {
            Some((day, time)) => (day.parse().ok()?, time),
            None if ["today", "midnight"].contains(&text) => (now.date_naive(), "00:00"),
            None if text.contains(':') => (now.date_naive(), text),
            None => (text.parse::<NaiveDate>().ok()?, "00:00"),
        };
        day.and_time(time.parse::<NaiveTime>().ok()?).and_local_timezone(Local).earliest()
    };
    let at = text.strip_prefix("now").map_or_else(absolute, relative);
    let at = at.context("write a time such as 2027-01-31, 2027-01-31T08:00, 08:00 or now-2days")?;
    Ok(Timestamp(at.timestamp_millis().max(0) as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moments_read_as_under_slurm() {
        let seconds = |text| moment(text).unwrap().0 / 1000;
        assert_eq!(seconds("2027-01-31T08:00") - seconds("2027-01-31"), 8 * 3600);
        assert_eq!(seconds("2027-01-31T08:00:07") - seconds("2027-01-31T08:00"), 7);
        assert_eq!((seconds("now-1hour").abs_diff(seconds("now")) + 30) / 60, 60);
        assert!(["soon", "now-1fortnight", "2027-13-01"].iter().all(|text| moment(text).is_err()));
    }
}
