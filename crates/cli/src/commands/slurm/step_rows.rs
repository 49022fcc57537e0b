//! Puts together the rows that `sacct` and `sstat` give a job's steps, from the reports of each of the job's nodes.

use std::collections::BTreeMap;

use sk_protocol::ids::NodeName;
use sk_protocol::job::{
    Exit, JobInfo, JobState, Labels, StepRecord, StepRecords, TaskUsage, Tasks, TimeSuspended, Timestamp,
};

use super::fields::{Row, Step};
use crate::job::syntax::JobName;

/// `parts` are the job's sandboxes, and its steps outside its nodes. The job's report must be that of its first node alone.
pub fn of(job: &JobInfo, parts: &[JobInfo]) -> Vec<Row> {
    let mut steps = BTreeMap::<_, Vec<_>>::new();
    for place in [job].into_iter().chain(parts) {
        for record in records_of(place).iter().flat_map(|records| &records.list) {
            steps.entry(record.start.number).or_default().push((place, record));
        }
    }
    let has_script = job.output.is_some() && job.started.is_some();
    let script = has_script.then(|| of_script(job));
    script.into_iter().chain(steps.values().map(|records| of_step(job, records))).collect()
}

/// How many steps have no record.
pub fn left_out(job: &JobInfo, parts: &[JobInfo]) -> u64 {
    [job].into_iter().chain(parts).filter_map(records_of).map(|records| u64::from(records.left_out)).sum()
}

fn records_of(job: &JobInfo) -> Option<&StepRecords> {
    job.report.as_ref()?.steps.as_deref()
}

fn of_script(job: &JobInfo) -> Row {
    let mut usage = Row::new(job.clone(), true).task_usage();
    let mut report = job.report.clone();
    if let Some((usage, records)) = usage.as_mut().zip(records_of(job)) {
        let steps = records.list.iter().fold(TaskUsage::default(), |sum, step| sum.plus(step.usage));
        *usage = TaskUsage {
            user_ms: usage.user_ms.saturating_sub(steps.user_ms),
            system_ms: usage.system_ms.saturating_sub(steps.system_ms),
            largest_bytes: records.script_peak_bytes,
            total_bytes: records.script_peak_bytes,
        };
        // Faults and traffic to files are counted only for the whole job.
        report = None;
    }
    let state = match job.state {
        JobState::Timeout | JobState::NodeFail => JobState::Cancelled,
        state => state,
    };
    let (name, tasks) = ("batch".into(), Some(Tasks::one(job.resources.cpus)));
    let own = JobInfo { name, tasks, state, report, other_nodes: Vec::new(), ..as_step(job) };
    row(own, Step { name: "batch".into(), cpus: job.resources.cpus.into(), usage })
}

/// `records` has at least one, each with the job or sandbox that has kept it.
fn of_step(job: &JobInfo, records: &[(&JobInfo, &StepRecord)]) -> Row {
    let &(place, origin) = records.iter().find(|(_, record)| record.start.is_origin).unwrap_or(&records[0]);
    let with_tasks = records.iter().filter(|(_, record)| record.start.tasks_here > 0);
    let mut nodes = with_tasks.filter_map(|(place, _)| place.compute.clone());
    let compute = nodes.next();
    let other_nodes: Vec<NodeName> = nodes.map(|(node, _)| node.name).collect();
    let ended = origin.ended.or(place.ended).or(job.ended);
    let killed = ended.map(|_| Exit::KILLED);
    let has_lost_a_process =
        records.iter().any(|(place, _)| place.report.as_ref().is_some_and(|report| report.oom_kills > 0));
    // The first `srun` hears of a signal on another node only as a code.
    let is_cause =
        |exit: &Exit| matches!(exit, &Exit::Signal(it) if origin.exit == Some(Exit::Code(128 + it)));
    let exit = records.iter().filter_map(|(_, record)| record.exit).find(is_cause).or(origin.exit).or(killed);
    let state = match exit {
        None => job.state,
        Some(_) if origin.is_overdue => JobState::Timeout,
        Some(Exit::Code(0)) => JobState::Completed,
        Some(Exit::KILLED | Exit::Code(137)) if has_lost_a_process => JobState::OutOfMemory,
        Some(Exit::Code(_)) => JobState::Failed,
        Some(Exit::Signal(_)) => JobState::Cancelled,
    };
    let tasks = origin.start.tasks;
    let own = JobInfo {
        name: origin.start.name.clone(),
        tasks: Some(tasks),
        state,
        exit,
        compute,
        other_nodes,
        submitted: origin.started,
        started: Some(origin.started),
        ended,
        suspended: suspended_within(job, origin.started, ended),
        suspensions: Vec::new(),
        resumed_at_ms: 0,
        report: None,
        ..as_step(job)
    };
    let usage = records.iter().fold(TaskUsage::default(), |sum, (_, record)| sum.plus(record.usage));
    let cpus = u64::from(tasks.count) * u64::from(tasks.cpus_each);
    row(own, Step { name: origin.start.number.to_string(), cpus, usage: Some(usage) })
}

/// Leaves out the job's later suspensions, whose dates are not kept.
fn suspended_within(job: &JobInfo, started: Timestamp, ended: Option<Timestamp>) -> TimeSuspended {
    let until = ended.unwrap_or_else(Timestamp::now);
    let all = job.suspensions.iter().copied().chain(job.suspended.since.map(|since| (since, until)));
    let earlier_ms = all.map(|(from, to)| to.min(until).0.saturating_sub(from.max(started).0)).sum();
    TimeSuspended { earlier_ms, since: None }
}

fn as_step(job: &JobInfo) -> JobInfo {
    let labels = Labels { account: job.labels.account.clone(), ..Labels::default() };
    let submitted = job.started.unwrap_or(job.submitted);
    JobInfo { labels, submitted, output: None, reason: None, was_requeued: false, ..job.clone() }
}

fn row(own: JobInfo, step: Step) -> Row {
    Row { id: format!("{}.{}", JobName::of(&own), step.name), step: Some(step), ..Row::new(own, true) }
}
