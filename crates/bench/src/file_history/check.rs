//! What a record of operations must satisfy. It knows nothing of how the rack works.

use std::collections::{HashMap, HashSet};
use std::time::Instant;

use super::client::Event;
use super::worker::{Answer, Operation, Register};

/// `log` is the shared log as it was read at the end.
pub fn violations(history: &[Event], log: &[Option<(u32, u32)>]) -> Vec<String> {
    let mut found = Vec::new();
    for event in history {
        if let Some(bad @ (Answer::Garbage(_) | Answer::Failed(_))) = &event.answer {
            found.push(format!("{:?} gave {bad:?} after {:?}", event.operation, event.ended - event.began));
        }
    }
    check_reads(history, &mut found);
    check_counts(history, &mut found);
    check_log(history, log, &mut found);
    found
}

/// A read gives nothing older than the last write synced before it began, and nothing not yet written.
fn check_reads(history: &[Event], found: &mut Vec<String>) {
    let mut writes = HashMap::<Register, Vec<(u32, &Event)>>::new();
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
            found.push(format!(
                "{register:?} read as versions {oldest} to {newest}, with {saved} saved and {begun} begun"
            ));
        }
    }
}

/// No two counts are the same, a later one is higher, and none comes from nowhere.
fn check_counts(history: &[Event], found: &mut Vec<String>) {
    let attempts = history.iter().filter(|event| event.operation == Operation::Count);
    let mut counts: Vec<_> = (attempts.clone())
        .filter_map(
            |event| if let Some(Answer::Counted(count)) = event.answer { Some((count, event)) } else { None },
        )
        .collect();
    counts.sort_by_key(|(count, _)| *count);
    let mut last_began: Option<Instant> = None;
    for (index, (count, event)) in counts.iter().enumerate() {
        if (index > 0 && counts[index - 1].0 == *count) || last_began.is_some_and(|began| event.ended < began)
        {
            found.push(format!("the counter gave {count} twice or out of order"));
        }
        last_began = last_began.max(Some(event.began));
    }
    if counts.last().is_some_and(|(count, _)| *count > attempts.count() as u64) {
        found.push("the counter is higher than the number of attempts".into());
    }
}

/// Every synced record is there once, whole, and after all that had ended before it began.
fn check_log(history: &[Event], log: &[Option<(u32, u32)>], found: &mut Vec<String>) {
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
    let mut last_began: Option<Instant> = None;
    for (index, record) in log.iter().enumerate() {
        let Some(event) =
            record.filter(|&record| seen.insert(record)).and_then(|record| appends.get(&record))
        else {
            found.push(format!("record {index} of the log is torn, repeated or made up: {record:?}"));
            continue;
        };
        if last_began.is_some_and(|began| event.ended < began) {
            found.push(format!("{:?} took effect after it had ended", event.operation));
        }
        last_began = last_began.max(Some(event.began));
    }
    let lost = appends
        .iter()
        .filter(|(record, event)| event.answer == Some(Answer::Saved) && !seen.contains(record));
    found.extend(lost.map(|(_, event)| format!("{:?} was synced, and is not in the log", event.operation)));
}

pub fn summary(history: &[Event]) -> String {
    let answered = || history.iter().filter(|event| event.answer.is_some());
    format!(
        "{} operations answered, {} of them syncs; {} cut short by a job's death; the slowest took {:.1?}",
        answered().count(),
        answered().filter(|event| event.answer == Some(Answer::Saved)).count(),
        history.len() - answered().count(),
        answered().map(|event| event.ended - event.began).max().unwrap_or_default(),
    )
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const SHARED: Register = Register { client: 0, number: 0 };

    /// One after the other.
    fn count_violations(steps: &[(Operation, Option<Answer>)], log: &[Option<(u32, u32)>]) -> usize {
        let start = Instant::now();
        let history = steps.iter().zip(0..).map(|((operation, answer), step)| {
            let began = start + Duration::from_secs(2 * step);
            Event {
                operation: *operation,
                began,
                ended: began + Duration::from_secs(1),
                answer: answer.clone(),
            }
        });
        violations(&history.collect::<Vec<_>>(), log).len()
    }

    #[test]
    fn a_read_may_see_an_unanswered_write_but_not_miss_a_synced_one() {
        for (oldest, newest, violations) in [(1, 1, 0), (1, 2, 0), (0, 1, 1), (2, 3, 1)] {
            let steps = [
                (Operation::Write(SHARED, 1), Some(Answer::Saved)),
                (Operation::Write(SHARED, 2), None),
                (Operation::Read(SHARED), Some(Answer::Versions(oldest, newest))),
            ];
            assert_eq!(count_violations(&steps, &[]), violations);
        }
    }

    #[test]
    fn lost_repeated_and_late_appends_are_caught() {
        let steps = [(Operation::Append(0, 0), None), (Operation::Append(0, 1), Some(Answer::Saved))];
        let (dead, synced) = (Some((0, 0)), Some((0, 1)));
        assert_eq!(count_violations(&steps, &[dead, synced]) + count_violations(&steps, &[synced]), 0);
        for log in [&[dead][..], &[synced, synced], &[synced, dead], &[synced, None]] {
            assert_eq!(count_violations(&steps, log), 1);
        }
    }

    #[test]
    fn a_lost_count_is_caught() {
        for (counts, violations) in [([1, 2], 0), ([1, 1], 1), ([2, 1], 1), ([1, 3], 1)] {
            let steps = counts.map(|count| (Operation::Count, Some(Answer::Counted(count))));
            assert_eq!(count_violations(&steps, &[]), violations);
        }
    }
}
