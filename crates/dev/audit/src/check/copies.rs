//! When `status` says that all copies are present, they are on the disks and in the memory nodes' RAM, and it counts no failed node.

use std::collections::{HashMap, HashSet};

use super::{Findings, Promise};
use crate::record::{Inspection, Kind, PageCopies, Record, Time, role};
use crate::worker::deposits::Deposit;
use crate::worker::files::{Answer, Operation};
use crate::worker::memory::{CACHED_PAGES, PAGES, Round, stamp_of};

/// `fsync` returns at two copies, and the third follows.
const THIRD_COPY_SECONDS: f64 = 5.0;
const NOTICE_SECONDS: f64 = 5.0;

pub fn check(record: &Record, slack: f64, found: &mut Findings) {
    for (inspection, deposit, wanted) in due(record) {
        let copies = inspection.copies.iter().find(|(other, _)| *other == deposit).map_or(0, |found| found.1);
        if copies < wanted {
            let evidence = format!("`status` claimed all copies, but {deposit:?} had {copies} of {wanted}");
            found.add(Promise::TrueStatus, inspection.began, evidence);
        }
    }
    for (at, job, PageCopies { doubled, single, .. }) in pages_due(record) {
        if single > 0 || doubled < PAGES - CACHED_PAGES {
            let evidence = format!(
                "`status` claimed all copies, but {job} had two of {doubled} pages, and one of {single}"
            );
            found.add(Promise::TrueStatus, at, evidence);
        }
    }
    for fault in &record.faults {
        // A memory or compute node may have no use for its disk.
        let must_show = |node: &&String| match fault.kind {
            Kind::FailedDisk => matches!(role(node), "storage" | "manager"),
            Kind::Corruption => false,
            kind => kind.is_fatal() || matches!(kind, Kind::Freeze | Kind::CutOff),
        };
        let overdue = record.samples.iter().filter(|sample| {
            sample.fully_replicated
                && sample.began > fault.struck + NOTICE_SECONDS + slack
                && sample.ended < fault.ending()
        });
        for node in fault.nodes.iter().filter(must_show) {
            if let Some(sample) = overdue.clone().find(|sample| !sample.names(node)) {
                found.add(
                    Promise::TrueStatus,
                    sample.began,
                    format!("`status` saw nothing wrong with {node}"),
                );
            }
        }
    }
}

/// The deposits that were synced before an inspection and still there after it, with the copies that each should have.
pub fn due(record: &Record) -> Vec<(&Inspection, Deposit, u32)> {
    let (mut synced, mut due) = (HashMap::<Deposit, Time>::new(), Vec::new());
    for request in &record.files {
        let (Operation::Deposit(new), &Some(Answer::Deposited(old))) = (request.operation, &request.answer)
        else {
            continue;
        };
        synced.insert(new, request.ended);
        let Some((old, since)) = old.and_then(|old| synced.remove_entry(&old)) else { continue };
        for inspection in record.inspections.iter().filter(|it| since < it.began && it.ended < request.began)
        {
            let is_scratch = old.is_scratch() && !request.nodes.is_empty();
            let has_two = is_scratch || inspection.began - since < THIRD_COPY_SECONDS;
            due.push((inspection, old, if has_two { 2 } else { 3 }));
        }
    }
    due
}

/// What each inspection found of the jobs that had stored all their pages before it, and only loaded them until after it.
pub fn pages_due(record: &Record) -> Vec<(Time, &str, PageCopies)> {
    // The rack cannot know of damage until it reads the page.
    let is_damaged =
        |at| record.faults.iter().any(|fault| fault.kind == Kind::Corruption && fault.struck < at);
    let browses =
        || record.memory.iter().filter(|it| matches!(it.round, Round::Browse(_)) && it.answer.is_some());
    let mut due = Vec::new();
    for inspection in record.page_inspections.iter().filter(|it| !is_damaged(it.began)) {
        let mut earlier: HashSet<_> =
            browses().filter(|it| it.ended < inspection.began).map(|it| &it.job).collect();
        for later in browses().filter(|it| it.began > inspection.ended && earlier.remove(&it.job)) {
            let copies = inspection.jobs.iter().find(|copies| copies.stamp == stamp_of(&later.job));
            due.push((inspection.began, &*later.job, copies.copied().unwrap_or_default()));
        }
    }
    due
}
