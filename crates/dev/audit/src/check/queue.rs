//! P5: a job that was accepted runs once, or again only if it asked and its node failed, and what is said of it stays true.

use super::timeline::Timeline;
use super::{Findings, Promise, deaths};
use crate::record::{Ending, Record, Submission};

pub fn check(record: &Record, timeline: &Timeline, found: &mut Findings) {
    let Some(ending) = &record.ending else { return };
    for submission in &record.submissions {
        if let Some((promise, flaw)) = flaw(submission, ending, timeline) {
            found.add(promise, submission.ended, format!("{flaw}: {submission:?}"));
        }
    }
}

fn flaw(submission: &Submission, ending: &Ending, timeline: &Timeline) -> Option<(Promise, &'static str)> {
    let Submission { name, began, ended, .. } = submission;
    let starts = ending.starts.iter().filter(|started| *started == name).count();
    let listings: Vec<_> = ending.listings.iter().filter(|listing| listing.name == *name).collect();
    let mut episodes = timeline.during(*began, *ended);
    let broken = |flaw| Some((Promise::RunsOnce, flaw));
    // The record does not say where an earlier attempt ran.
    let fatal = timeline.during(*began, *ended).filter(|episode| deaths::may_end_its_jobs(episode));
    let failures = fatal.flat_map(|episode| episode.nodes_of("compute")).count();
    if starts > 1 + if submission.may_be_requeued { failures } else { 0 } || listings.len() > 1 {
        return broken("it was started or queued twice");
    }
    let id = match &submission.id {
        Ok(id) => *id,
        Err(reason) if !reason.starts_with("splitkernel: ") => {
            return broken("it was refused without a reason");
        }
        Err(_) if episodes.next().is_none() => return broken("it was refused by a whole rack"),
        Err(_) => return None,
    };
    let Some(listing) = listings.first().filter(|listing| listing.id == id) else {
        return broken("it was accepted, and then lost");
    };
    match &submission.outcome {
        Ok(outcome) if outcome != *listing => return broken("its outcome changed afterwards"),
        Err(_) if !episodes.any(|episode| timeline.is_double(episode, "manager")) => {
            return broken("`wait` failed, though there was a quorum");
        }
        _ => {}
    }
    match listing.state.as_str() {
        "COMPLETED" if starts == 0 => broken("it completed without running"),
        "COMPLETED" if submission.lacks_result && submission.outcome.is_ok() => {
            Some((Promise::SyncedData, "its exit was reported before its file could be read"))
        }
        "COMPLETED" => None,
        "NODE_FAIL" if submission.may_be_requeued => broken("it was not requeued"),
        "PENDING" | "RUNNING" => broken("it never ended"),
        _ if deaths::cause(timeline, listing.node.as_slice(), *began, *ended).is_none() => {
            Some((Promise::OnlyItsJobsDie, "it failed, though its node did not"))
        }
        _ if listing.reason.is_none() => Some((Promise::ClearError, "it failed without a reason")),
        _ => None,
    }
}
