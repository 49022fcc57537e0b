//! A fault may cost time, but only so much.

use sk_testkit::TIMEOUT;

use super::deaths::REPORT_SECONDS;
use super::timeline::{Episode, GRACE_SECONDS, Timeline};
use super::{Findings, Promise};
use crate::record::{Exit, Kind, Record, Time};

/// Within the grace time the rack routes round any one fault, or fences a node and reports its jobs.
pub const HANG_SECONDS: f64 = GRACE_SECONDS + REPORT_SECONDS;
const ELECTION_SECONDS: f64 = 3.0;

pub fn check(record: &Record, timeline: &Timeline, slack: f64, found: &mut Findings) {
    check_requests(record, timeline, ELECTION_SECONDS + slack, found);
    check_jobs(record, timeline, found);
    check_recoveries(record, timeline, ELECTION_SECONDS + slack, found);
}

/// Running jobs get their answers, and do not wait for an election.
fn check_requests(record: &Record, timeline: &Timeline, election: f64, found: &mut Findings) {
    for (what, began, ended) in requests(record) {
        // With two nodes of a role out, running jobs may have to wait for one to return.
        let outages = (timeline.during(began, ended)).filter(|episode| {
            timeline.is_double(episode, "memory") || timeline.is_double(episode, "storage")
        });
        if ended - outages.map(|episode| episode.fault.ended).fold(began, f64::max) > HANG_SECONDS {
            found.add(Promise::NoHang, began, format!("{what} took {:.1} s", ended - began));
        }
        let only_managers =
            |episode: &Episode| episode.nodes_of("manager").count() == episode.fault.nodes.len();
        let mut episodes = timeline.during(began, ended).peekable();
        if ended - began > election && episodes.peek().is_some() && episodes.all(only_managers) {
            found.add(
                Promise::ThreeSeconds,
                began,
                format!("{what} waited {:.1} s for managers", ended - began),
            );
        }
    }
}

/// New jobs start, not counting the time for which the rack is not whole, and no job has to be given up.
fn check_jobs(record: &Record, timeline: &Timeline, found: &mut Findings) {
    let starts = record.jobs.iter().map(|job| (&job.name, job.submitted, job.started.unwrap_or(job.ended)));
    let batch =
        record.submissions.iter().map(|submission| (&submission.name, submission.began, submission.ended));
    for (name, began, ended) in starts.chain(batch) {
        if timeline.seconds_whole(began, ended) > HANG_SECONDS {
            found.add(Promise::NoHang, began, format!("{name} was held up for {:.1} s", ended - began));
        }
    }
    for job in record.jobs.iter().filter(|job| job.exit == Exit::Hung) {
        found.add(Promise::NoHang, job.ended, format!("{} on {:?} was given up", job.name, job.nodes));
    }
}

/// After each fault the rack accepts jobs again, and becomes whole.
fn check_recoveries(record: &Record, timeline: &Timeline, election: f64, found: &mut Findings) {
    for episode in &timeline.episodes {
        if let Some(seconds) = admission_seconds(record, timeline, episode).filter(|&gap| gap > election) {
            found.add(
                Promise::ThreeSeconds,
                episode.fault.struck,
                format!("no job was accepted for {seconds:.2} s"),
            );
        }
        if episode.whole - episode.fault.ended > TIMEOUT.as_secs_f64() {
            found.add(
                Promise::WholeAgain,
                episode.fault.ended,
                format!("in the end: {:?}", record.samples.last()),
            );
        }
    }
    if record.ending.is_none() {
        found.add(Promise::WholeAgain, Time::INFINITY, "the load did not come to its end".into());
    }
}

/// What running workers were asked, and from when to when they took.
pub fn requests(record: &Record) -> impl Iterator<Item = (&str, Time, Time)> {
    let memory = record.memory.iter().map(|request| (request.job.as_str(), request.began, request.ended));
    memory.chain(record.files.iter().map(|request| ("a file operation", request.began, request.ended)))
}

/// After the loss of one manager, how long it took until a new submission was accepted.
pub fn admission_seconds(record: &Record, timeline: &Timeline, episode: &Episode) -> Option<f64> {
    episode.nodes_of("manager").next()?;
    if episode.fault.kind == Kind::CutLink
        || episode.fault.kind.is_sickness()
        || timeline.is_double(episode, "manager")
    {
        return None;
    }
    let later = || record.submissions.iter().filter(|submission| submission.began >= episode.fault.struck);
    let tried = later().map(|submission| submission.began).reduce(f64::min)?;
    let accepted = later().filter(|submission| submission.id.is_ok()).map(|submission| submission.answered);
    // If nobody asked in time, the rack is not to blame.
    let since =
        if tried - episode.fault.struck < ELECTION_SECONDS / 2.0 { episode.fault.struck } else { tried };
    Some(accepted.fold(Time::INFINITY, f64::min) - since)
}
