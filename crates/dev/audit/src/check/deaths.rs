//! P3 and P4: which jobs may die, which must, how soon, and what they are told.

use std::collections::HashSet;

use super::sickness::OUTAGE_SECONDS;
use super::timeline::{Episode, GRACE_SECONDS, Timeline};
use super::{Findings, Promise};
use crate::record::{Exit, Job, Kind, LOGIN, Record, Time, role};

pub const REPORT_SECONDS: f64 = 5.0;
const KILLED: Exit = Exit::Signal(9);
const REFUSED: Exit = Exit::Code(125);

pub enum Cause {
    ItsComputeNode,
    /// These memory nodes were lost together.
    BothCopies(Vec<String>),
}

pub fn check(record: &Record, timeline: &Timeline, found: &mut Findings) {
    for job in record.jobs.iter().filter(|job| !matches!(job.exit, Exit::Done | Exit::Hung)) {
        check_death(job, timeline, found);
    }
    for job in record.jobs.iter().filter(|job| job.exit == Exit::Done && !said_while_running(job).is_empty())
    {
        found.add(
            Promise::OnlyItsJobsDie,
            job.ended,
            format!("{} was disturbed: {:?}", job.name, job.stderr),
        );
    }
    for (job, episode) in doomed(record, timeline) {
        let seconds = job.ended - episode.fault.struck;
        if seconds > REPORT_SECONDS {
            found.add(
                Promise::FiveSeconds,
                job.ended,
                format!("{} on {:?} ended after {seconds:.2} s", job.name, job.nodes),
            );
        }
    }
    if let Some(ending) = record.ending.as_ref().filter(|ending| ending.memory_bytes > 0 || ending.inodes > 0)
    {
        let evidence = format!(
            "with no job left, {} bytes of memory and {} inodes are",
            ending.memory_bytes, ending.inodes
        );
        found.add(Promise::Reclaimed, Time::INFINITY, evidence);
    }
}

/// Before that, `run` may say why the job has to wait. If it never ran, this is the last word on it.
fn said_while_running(job: &Job) -> &str {
    let last_line = || job.stderr.lines().last().unwrap_or_default();
    job.stderr.split_once("ready\n").map_or_else(last_line, |(_, said)| said)
}

/// A worker on two nodes is a job and its attached child. If both nodes fail, each death may be reported.
fn is_one_line_for_each_job(said: &str, job: &Job) -> bool {
    let subjects: HashSet<_> =
        said.lines().filter_map(|line| line.strip_prefix("splitkernel: job ")?.split(' ').next()).collect();
    match said.lines().count() {
        0 | 1 => said.starts_with("splitkernel: "),
        lines => lines == subjects.len() && lines <= job.nodes.len(),
    }
}

fn check_death(job: &Job, timeline: &Timeline, found: &mut Findings) {
    let evidence = format!("{} on {:?} ended with {:?} and {:?}", job.name, job.nodes, job.exit, job.stderr);
    let said = said_while_running(job);
    let is_explained = is_one_line_for_each_job(said, job);
    let in_recovery = timeline.during(job.submitted, job.ended).next().is_some();
    if job.started.is_none() && job.exit == REFUSED && is_explained && in_recovery {
        return;
    }
    let is_clear = match cause(timeline, &job.nodes, job.submitted, job.ended) {
        None => return found.add(Promise::OnlyItsJobsDie, job.ended, evidence),
        Some(Cause::ItsComputeNode) => true,
        Some(Cause::BothCopies(nodes)) => nodes.iter().filter(|node| said.contains(*node)).count() > 1,
    };
    if !is_clear || !is_explained || job.exit != KILLED {
        found.add(Promise::ClearError, job.ended, evidence);
    }
}

/// Whether a compute node with this fault may lose its jobs.
pub fn may_end_its_jobs(episode: &Episode) -> bool {
    let fault = episode.fault;
    let is_long = fault.ended - fault.began >= OUTAGE_SECONDS;
    let has_several = |of_role| fault.peers.iter().filter(|peer| role(peer) == of_role).count() > 1;
    match fault.kind {
        // The nemesis's own commands take a little time.
        Kind::Flap => fault.outage >= OUTAGE_SECONDS + 0.1,
        Kind::Freeze | Kind::CutOff => is_long,
        Kind::CutFrom => {
            let loses_its_parents = fault.peers.iter().any(|peer| peer == LOGIN);
            is_long && (loses_its_parents || ["manager", "memory", "storage"].into_iter().any(has_several))
        }
        Kind::CutLink | Kind::Delay | Kind::Throttle | Kind::Loss | Kind::ClockStep | Kind::FullDisk => false,
        Kind::Crash | Kind::PowerLoss | Kind::OldDisk | Kind::EmptyDisk | Kind::FailedDisk => true,
        Kind::KillPagers | Kind::Corruption => true,
        Kind::Upgrade => false,
    }
}

/// What allows a job on these nodes to be killed at the time `ended`.
pub fn cause(timeline: &Timeline, nodes: &[String], submitted: Time, ended: Time) -> Option<Cause> {
    // A client of a mount is no job.
    nodes.first()?;
    // An idle job learns that its pager is gone only when it next needs it.
    let mut recent = timeline.during(submitted.max(ended - REPORT_SECONDS), ended);
    if recent.any(|episode| episode.hits(nodes) && may_end_its_jobs(episode)) {
        return Some(Cause::ItsComputeNode);
    }
    let loses_pages = |episode: &Episode| {
        episode.fault.kind.is_fatal()
            || (episode.fault.kind != Kind::CutLink && episode.seconds() >= GRACE_SECONDS)
    };
    // Nor need it die before it touches a lost page.
    let lost =
        timeline.during(submitted, ended).map(|episode| timeline.together(episode, "memory", loses_pages));
    let lost: Vec<_> = lost.filter(|nodes| nodes.len() > 1).flatten().cloned().collect();
    (!lost.is_empty()).then_some(Cause::BothCopies(lost))
}

/// The jobs that were running on a compute node when it died, or went silent for too long.
pub fn doomed<'a>(
    record: &'a Record,
    timeline: &'a Timeline,
) -> impl Iterator<Item = (&'a Job, &'a Episode<'a>)> {
    // The report needs a quorum of managers and of storage nodes.
    let reportable = (timeline.episodes.iter())
        .filter(|episode| !timeline.is_double(episode, "manager") && !timeline.is_double(episode, "storage"));
    reportable.flat_map(move |episode| {
        let (began, is_silent) =
            (episode.fault.began, matches!(episode.fault.kind, Kind::Freeze | Kind::CutOff));
        let is_crash = episode.fault.kind.is_fatal() && episode.fault.kind != Kind::Upgrade;
        let must_die = is_crash || (is_silent && episode.seconds() >= REPORT_SECONDS);
        let jobs = record.jobs.iter().filter(move |job| {
            let did_die = is_silent && job.exit != Exit::Done && job.ended <= episode.whole;
            let was_running = job.started.is_some_and(|started| started < began) && began < job.ended;
            episode.hits(&job.nodes) && was_running && (must_die || did_die)
        });
        jobs.map(move |job| (job, episode))
    })
}
