//! P2: what was synced is read, from anywhere, and nothing else is.

use std::collections::{HashMap, HashSet};

use super::{Findings, Promise};
use crate::record::{FileRequest, FileSnapshot, Record, Time};
use crate::worker::files::{Answer, Operation, Register};

pub fn check(record: &Record, found: &mut Findings) {
    let mut requests = record.files.clone();
    for snapshot in &record.file_snapshots {
        requests.extend(reads_of(snapshot, found));
    }
    for event in &requests {
        if let Some(bad) = event.answer.as_ref().filter(|answer| is_wrong_in_itself(answer)) {
            let evidence =
                format!("{:?} gave {bad:?} after {:.1} s", event.operation, event.ended - event.began);
            found.add(Promise::SyncedData, event.ended, evidence);
        }
    }
    check_reads(&requests, found);
    check_surveys(&record.files, found);
    check_counts(&record.files, found);
    if let Some(ending) = &record.ending {
        check_log(&record.files, &ending.log, found);
    }
}

/// A snapshot counts as having read its files while it was being taken, and must never change afterwards.
fn reads_of(
    &FileSnapshot { began, ended, ref reads }: &FileSnapshot,
    found: &mut Findings,
) -> Vec<FileRequest> {
    for (register, answers) in reads.iter().filter(|(_, [first, last])| first != last) {
        found.add(Promise::SyncedData, ended, format!("{register:?} changed in a snapshot: {answers:?}"));
    }
    let request = |(register, [first, _]): &(Register, [Answer; 2])| FileRequest {
        nodes: Vec::new(),
        operation: Operation::Read(*register),
        began,
        ended,
        answer: Some(first.clone()),
    };
    reads.iter().map(request).collect()
}

fn is_wrong_in_itself(answer: &Answer) -> bool {
    match answer {
        Answer::Garbage(_) | Answer::Failed(_) => true,
        Answer::Kept(then, now) => then != now,
        _ => false,
    }
}

/// A read gives nothing older than the last write synced before it began, and nothing not yet written.
fn check_reads(history: &[FileRequest], found: &mut Findings) {
    let mut writes = HashMap::<Register, Vec<(u32, &FileRequest)>>::new();
    for event in history {
        if let Operation::Write(register, version) = event.operation {
            writes.entry(register).or_default().push((version, event));
        }
    }
    for read in history {
        let (Operation::Read(register), Some(Answer::Versions(oldest, newest))) =
            (read.operation, &read.answer)
        else {
            continue;
        };
        let writes = writes.get(&register).map_or(&[][..], Vec::as_slice);
        let ended = &writes[..writes.partition_point(|(_, write)| write.ended < read.began)];
        let saved =
            ended.iter().rfind(|(_, write)| write.answer == Some(Answer::Saved)).map_or(0, |write| write.0);
        let begun = writes[..writes.partition_point(|(_, write)| write.began < read.ended)]
            .last()
            .map_or(0, |write| write.0);
        // A rename is atomic, but a write beside a read need not be.
        if *oldest < saved || *newest > begun || (oldest != newest && !register.is_shared()) {
            found.add(
                Promise::SyncedData,
                read.ended,
                format!(
                    "{register:?} read as versions {oldest} to {newest}, with {saved} saved and {begun} begun"
                ),
            );
        }
    }
}

/// A survey finds a state that existed, and no older than the last replacement that ended before it began, unless
/// that one's node may have died before saving it.
fn check_surveys(history: &[FileRequest], found: &mut Findings) {
    let mut replacements = HashMap::<u32, Vec<(u32, bool, &FileRequest)>>::new();
    for event in history {
        let Operation::Replace { client, version, .. } = event.operation else { continue };
        let earlier = replacements.entry(client).or_default();
        earlier.push((version, false, event));
        if let Some(Answer::SavedSince(since)) = event.answer {
            let unsure =
                earlier.iter_mut().rev().take_while(|(version, is_kept, _)| *version >= since && !is_kept);
            unsure.for_each(|(_, is_kept, event)| {
                *is_kept = matches!(event.answer, Some(Answer::Closed | Answer::SavedSince(_)))
            });
        }
    }
    for survey in history {
        let (Operation::Survey(client), &Some(Answer::Versions(second, first))) =
            (survey.operation, &survey.answer)
        else {
            continue;
        };
        let all = replacements.get(&client).map_or(&[][..], Vec::as_slice);
        let ended = &all[..all.partition_point(|(.., event)| event.ended < survey.began)];
        let kept = ended.iter().rfind(|(_, is_kept, _)| *is_kept).map_or(0, |replacement| replacement.0);
        let begun =
            all[..all.partition_point(|(.., event)| event.began < survey.ended)].last().map_or(0, |it| it.0);
        if !(kept <= second && second <= first && first <= begun) {
            let evidence = format!(
                "folder {client} had versions {first} and {second}, with {kept} closed or saved and {begun} begun"
            );
            found.add(Promise::SyncedData, survey.ended, evidence);
        }
    }
}

/// No two counts are the same, a later one is higher, and none comes from nowhere.
fn check_counts(history: &[FileRequest], found: &mut Findings) {
    let attempts = history.iter().filter(|event| event.operation == Operation::Count);
    let mut counts: Vec<_> = (attempts.clone())
        .filter_map(
            |event| if let Some(Answer::Counted(count)) = event.answer { Some((count, event)) } else { None },
        )
        .collect();
    counts.sort_by_key(|(count, _)| *count);
    let mut last_began: Time = 0.0;
    for (index, (count, event)) in counts.iter().enumerate() {
        if (index > 0 && counts[index - 1].0 == *count) || event.ended < last_began {
            found.add(
                Promise::SyncedData,
                event.ended,
                format!("the counter gave {count} twice or out of order"),
            );
        }
        last_began = last_began.max(event.began);
    }
    if counts.last().is_some_and(|(count, _)| *count > attempts.count() as u64) {
        found.add(
            Promise::SyncedData,
            last_began,
            "the counter is higher than the number of attempts".into(),
        );
    }
}

/// Every synced record is there once, whole, and after all that had ended before it began.
fn check_log(history: &[FileRequest], log: &[Option<(u32, u32)>], found: &mut Findings) {
    let appends: HashMap<_, _> = (history.iter())
        .filter_map(|event| {
            if let Operation::Append(client, number) = event.operation {
                Some(((client, number), event))
            } else {
                None
            }
        })
        .collect();
    let mut seen = HashSet::new();
    let mut last_began: Time = 0.0;
    for (index, record) in log.iter().enumerate() {
        let Some(event) =
            record.filter(|&record| seen.insert(record)).and_then(|record| appends.get(&record))
        else {
            found.add(
                Promise::SyncedData,
                last_began,
                format!("record {index} of the log is torn, repeated or made up: {record:?}"),
            );
            continue;
        };
        if event.ended < last_began {
            found.add(
                Promise::SyncedData,
                event.ended,
                format!("{:?} took effect after it had ended", event.operation),
            );
        }
        last_began = last_began.max(event.began);
    }
    let lost = appends
        .iter()
        .filter(|(record, event)| event.answer == Some(Answer::Saved) && !seen.contains(record));
    for (_, event) in lost {
        found.add(
            Promise::SyncedData,
            event.ended,
            format!("{:?} was synced, and is not in the log", event.operation),
        );
    }
}
