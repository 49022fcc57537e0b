//! What jobs use of what they have reserved, and what each user's jobs have lost, for the page and the metrics.

use std::collections::BTreeMap;
use std::fmt::Write;

use serde::Serialize;
use sk_protocol::compute::LiveJob;
use sk_protocol::job::{Hold, JobInfo, JobState, TimeSpent, Timestamp};

use crate::users;

/// Users' figures are for the jobs that have not ended, or have ended within this time.
const PERIOD_MS: u64 = 86_400_000;

/// A job that is on its nodes, as they have last told.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Holding {
    pub reserved_bytes: u64,
    pub used_bytes: u64,
    /// On its first node.
    pub time: TimeSpent,
}

impl Holding {
    /// `parts` are its sandboxes and its steps outside its nodes. One that has yet to run anything has no figures.
    pub fn of(job: &JobInfo, live: &LiveJob, parts: &[(&JobInfo, Option<&LiveJob>)]) -> Self {
        let is_own =
            |node| job.other_nodes.contains(node) || job.compute.iter().any(|(own, _)| own.name == *node);
        let outside =
            parts.iter().filter(|(part, _)| part.compute.iter().any(|(node, _)| !is_own(&node.name)));
        Self {
            reserved_bytes: job.resources.memory.0 * (1 + job.other_nodes.len() as u64)
                + outside.map(|(part, _)| part.resources.memory.0).sum::<u64>(),
            used_bytes: parts.iter().flat_map(|(_, live)| live).chain([&live]).map(|it| it.used_bytes).sum(),
            time: live.report.time_spent(),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct UserFigures {
    user: String,
    /// These two are for the jobs that are on nodes which answer.
    reserved_bytes: u64,
    used_bytes: u64,
    run_seconds: f64,
    paging_seconds: f64,
    waiting_jobs: u64,
    /// Of those that wait now, and are kept back by nothing of their own.
    longest_wait_seconds: f64,
    started_jobs: u64,
    /// The sum for those, from their submission or their `--begin`.
    queue_seconds: f64,
    ended_jobs: u64,
    /// By state. Cancelled jobs have not failed.
    failures: BTreeMap<String, u64>,
}

/// Those who leave the most memory unused come first.
pub fn by_user<'a>(
    jobs: impl Iterator<Item = (&'a JobInfo, Option<Holding>)>,
    now: Timestamp,
) -> Vec<UserFigures> {
    let mut all = BTreeMap::<_, UserFigures>::new();
    for (job, holding) in jobs.filter(|(job, _)| job.ended.is_none_or(|at| at.0 + PERIOD_MS >= now.0)) {
        all.entry(job.uid).or_default().add(job, holding, now);
    }
    let mut all =
        Vec::from_iter(all.into_iter().map(|(uid, it)| UserFigures { user: users::name_of(uid), ..it }));
    all.sort_by_key(|it| std::cmp::Reverse(it.reserved_bytes.saturating_sub(it.used_bytes)));
    all
}

impl UserFigures {
    fn add(&mut self, job: &JobInfo, holding: Option<Holding>, now: Timestamp) {
        if let Some(holding) = holding {
            self.reserved_bytes += holding.reserved_bytes;
            self.used_bytes += holding.used_bytes;
        }
        if let Some(time) = holding.map(|it| it.time).or(job.report.as_ref().map(|it| it.time_spent())) {
            self.run_seconds += time.running + time.paging + time.files + time.locks + time.awaiting_cpu;
            self.paging_seconds += time.paging;
        }
        let since = job.queueing.begin.unwrap_or_default().max(job.submitted);
        let seconds_until = |at: Timestamp| at.0.saturating_sub(since.0) as f64 / 1000.0;
        if let Some(started) = job.started {
            self.started_jobs += 1;
            self.queue_seconds += seconds_until(started);
        } else if job.state == JobState::Pending {
            self.waiting_jobs += 1;
            if !matches!(
                job.hold,
                Some(Hold::Dependency | Hold::ArrayLimit | Hold::Held(_) | Hold::BeginTime)
            ) {
                self.longest_wait_seconds = self.longest_wait_seconds.max(seconds_until(now));
            }
        }
        self.ended_jobs += u64::from(job.state.has_ended());
        if job.state.has_ended() && !matches!(job.state, JobState::Completed | JobState::Cancelled) {
            *self.failures.entry(job.state.to_string()).or_default() += 1;
        }
    }
}

type Gauge<T> = (&'static str, &'static str, fn(&T) -> f64);

const OF_JOBS: [Gauge<Holding>; 7] = [
    ("reserved_bytes", "The memory that a job has reserved, on all its nodes", |it| it.reserved_bytes as f64),
    ("used_bytes", "The memory that it uses", |it| it.used_bytes as f64),
    ("running_seconds", "The part of its time for which the rack has not kept it waiting", |it| {
        it.time.running
    }),
    ("paging_seconds", "The part that it has lost to paging", |it| it.time.paging),
    ("file_wait_seconds", "The part for which it has waited for files", |it| it.time.files),
    ("lock_wait_seconds", "The part for which it has waited for locks", |it| it.time.locks),
    ("cpu_wait_seconds", "The part for which it has waited for a CPU", |it| it.time.awaiting_cpu),
];

const OF_USERS: [Gauge<UserFigures>; 9] = [
    ("reserved_bytes", "The memory that a user's running jobs have reserved", |it| it.reserved_bytes as f64),
    ("used_bytes", "The memory that they use", |it| it.used_bytes as f64),
    ("run_seconds", "How long the user's jobs of the last day have run", |it| it.run_seconds),
    ("paging_seconds", "The part of that which was lost to paging", |it| it.paging_seconds),
    ("waiting_jobs", "The user's jobs in the queue", |it| it.waiting_jobs as f64),
    ("longest_wait_seconds", "The longest that one of them has waited for room", |it| {
        it.longest_wait_seconds
    }),
    ("started_jobs", "The user's jobs of the last day that have started", |it| it.started_jobs as f64),
    ("queue_seconds", "The sum of their waits in the queue", |it| it.queue_seconds),
    ("ended_jobs", "The user's jobs that have ended in the last day", |it| it.ended_jobs as f64),
];

/// In the OpenMetrics text format. Jobs' names are left out, since their users choose them.
pub fn metrics<'a>(jobs: impl Iterator<Item = (&'a JobInfo, Holding)>, users: &[UserFigures]) -> String {
    let labels =
        |job: &JobInfo| format!("job_id=\"{}\",{}", job.attempt.job, user_label(&users::name_of(job.uid)));
    let (jobs, mut text) = (Vec::from_iter(jobs.map(|(job, holding)| (labels(job), holding))), String::new());
    let mut family = |name: String, help: &str, samples: &mut dyn Iterator<Item = (String, f64)>| {
        _ = writeln!(text, "# HELP splitkernel_{name} {help}.\n# TYPE splitkernel_{name} gauge");
        samples.for_each(|(labels, value)| _ = writeln!(text, "splitkernel_{name}{{{labels}}} {value}"));
    };
    for (name, help, value) in OF_JOBS {
        family(format!("job_{name}"), help, &mut jobs.iter().map(|(labels, it)| (labels.clone(), value(it))));
    }
    for (name, help, value) in OF_USERS {
        family(format!("user_{name}"), help, &mut users.iter().map(|it| (user_label(&it.user), value(it))));
    }
    let mut failures = users.iter().flat_map(|it| {
        it.failures
            .iter()
            .map(|(state, &count)| (format!("{},state=\"{state}\"", user_label(&it.user)), count as f64))
    });
    family("user_failed_jobs".into(), "The user's jobs that have failed in the last day", &mut failures);
    text
}

/// A directory's names may have a backslash, as in `SITE\ada`.
fn user_label(name: &str) -> String {
    format!("user=\"{}\"", name.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n"))
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_users_name_cannot_end_its_label() {
        assert_eq!(super::user_label("a\\\"} 1\nb"), r#"user="a\\\"} 1\nb""#);
    }
}
