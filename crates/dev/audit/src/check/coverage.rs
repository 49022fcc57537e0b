//! A record in which nothing happened breaks no promise, and must not pass for one that kept them.

use super::{Findings, Promise};
use crate::record::movable::MovableJob;
use crate::record::{Record, Time};
use crate::worker::files::Answer;

pub fn check(record: &Record, found: &mut Findings) {
    let any_answer = |is_it: fn(&Answer) -> bool| {
        record.files.iter().any(|request| request.answer.as_ref().is_some_and(is_it))
    };
    let obeyed = |job: &MovableJob| {
        job.outcome.as_ref().is_some_and(|listing| listing.state == "COMPLETED")
            && job.orders.iter().any(|order| order.refusal.is_none())
    };
    let needs = [
        ("fault", !record.faults.is_empty()),
        ("answer from `status`", record.samples.iter().any(|sample| sample.fully_replicated)),
        ("round of loads and stores", record.memory.iter().any(|request| request.answer.is_some())),
        ("sync", any_answer(|answer| *answer == Answer::Saved)),
        ("read of written data", any_answer(|answer| matches!(answer, Answer::Versions(1.., _)))),
        ("count under a lock", any_answer(|answer| matches!(answer, Answer::Counted(2..)))),
        ("deposit that was read back", any_answer(|answer| matches!(answer, Answer::Deposited(Some(_))))),
        ("batch job", record.submissions.iter().any(|submission| submission.outcome.is_ok())),
        (
            "completed job that was moved, suspended or checkpointed",
            record.movable_jobs.is_empty() || record.movable_jobs.iter().any(obeyed),
        ),
        (
            "whole visit by the second user",
            record.visits.is_empty() || record.visits.iter().any(|it| it.is_whole),
        ),
    ];
    for (what, _) in needs.iter().filter(|(_, is_there)| !is_there) {
        found.add(Promise::SomethingChecked, Time::INFINITY, format!("the record has no {what}"));
    }
}
