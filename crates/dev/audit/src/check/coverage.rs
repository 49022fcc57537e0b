//! A record in which nothing happened breaks no promise, and must not pass for one that kept them.

use super::{Findings, Promise};
use crate::record::{Record, Time};
use crate::worker::files::Answer;

pub fn check(record: &Record, found: &mut Findings) {
    let any_answer = |is_it: fn(&Answer) -> bool| {
        record.files.iter().any(|request| request.answer.as_ref().is_some_and(is_it))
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
            "whole visit by the second user",
            record.visits.is_empty() || record.visits.iter().any(|it| it.is_whole),
        ),
    ];
    for (what, _) in needs.iter().filter(|(_, is_there)| !is_there) {
        found.add(Promise::SomethingChecked, Time::INFINITY, format!("the record has no {what}"));
    }
}
