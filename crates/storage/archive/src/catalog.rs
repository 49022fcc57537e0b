//! What the names in the archive's folder say, and the rules for what expires and what is merged.

use std::time::Duration;

use sk_protocol::archive::{Retention, SEGMENT_BYTES_MAX};
use sk_protocol::job::Timestamp;

use crate::folder::UNFINISHED_PREFIX;
use crate::segment::Segment;

/// A period's small segments are merged once there are so many, and when the period is over.
const SMALL_SEGMENTS_MAX: usize = 16;
/// A merged segment is as young as its youngest part, so only those of one short period are merged.
const PERIODS_PER_RETENTION: u32 = 16;
const PERIOD_MAX: Duration = Duration::from_secs(86_400);

/// A number that only rises, in milliseconds if it is a time. It is kept in the name of an empty file, which a full rack lets us change.
#[derive(Clone, Copy, Debug)]
pub enum Counter {
    /// How long the rack has run since it has had an archive.
    Clock,
    /// The logs of the segments that were written before this, by that clock, have been removed.
    LogsRemovedBefore,
    /// Records of attempts that ended up to this date may have been removed or lost.
    MissingUntil,
    /// Records of attempts that ended up to this date may have been lost.
    LostUntil,
    /// The recovery epochs of the managers and of the storage nodes whose losses `LostUntil` covers.
    ManagersEpoch,
    StorageEpoch,
}

impl Counter {
    fn prefix(self) -> &'static str {
        match self {
            Self::Clock => "clock.",
            Self::LogsRemovedBefore => "logs-removed-before.",
            Self::MissingUntil => "missing-until.",
            Self::LostUntil => "lost-until.",
            Self::ManagersEpoch => "managers-epoch.",
            Self::StorageEpoch => "storage-epoch.",
        }
    }

    pub fn name(self, value: u64) -> String {
        format!("{}{value:020}", self.prefix())
    }
}

#[derive(Default)]
pub struct Catalog {
    /// In the order in which they were written.
    pub segments: Vec<Segment>,
    other_names: Vec<String>,
}

impl Catalog {
    pub fn new(names: Vec<String>) -> Self {
        let mut catalog = Self::default();
        for name in names {
            match Segment::parse(&name) {
                Some(segment) => catalog.segments.push(segment),
                None => catalog.other_names.push(name),
            }
        }
        catalog.segments.sort_by_key(|segment| segment.written);
        catalog
    }

    /// Two servers may each have made a file for it. The higher counts.
    pub fn value(&self, counter: Counter) -> Option<u64> {
        self.other_names.iter().filter_map(|name| name.strip_prefix(counter.prefix())?.parse().ok()).max()
    }

    pub fn date(&self, counter: Counter) -> Option<Timestamp> {
        self.value(counter).filter(|&at| at > 0).map(Timestamp)
    }

    pub fn is_below(&self, counter: Counter, value: u64) -> bool {
        self.value(counter).unwrap_or(0) < value
    }

    fn duration(&self, counter: Counter) -> Duration {
        Duration::from_millis(self.value(counter).unwrap_or(0))
    }

    pub fn clock(&self) -> Duration {
        self.duration(Counter::Clock)
    }

    pub fn unfinished(&self) -> impl Iterator<Item = &String> {
        self.other_names.iter().filter(|name| name.starts_with(UNFINISHED_PREFIX))
    }

    fn written_before(&self, moment: Duration) -> &[Segment] {
        &self.segments[..self.segments.partition_point(|segment| segment.written < moment)]
    }

    fn without_logs(&self) -> &[Segment] {
        self.written_before(self.duration(Counter::LogsRemovedBefore))
    }

    /// The segments whose logs are due to be removed.
    pub fn with_expired_logs(&self, retention: Retention) -> &[Segment] {
        let expired = self.written_before(self.clock().saturating_sub(retention.logs));
        expired.get(self.without_logs().len()..).unwrap_or_default()
    }

    /// A segment outlasts its logs, which could otherwise never be found.
    pub fn expired(&self, retention: Retention) -> &[Segment] {
        let expired = self.written_before(self.clock().saturating_sub(retention.records));
        &expired[..expired.len().min(self.without_logs().len())]
    }

    /// Groups of segments that are each worth making one.
    pub fn to_merge(&self, retention: Retention) -> Vec<Vec<&Segment>> {
        let period = (retention.logs / PERIODS_PER_RETENTION).min(PERIOD_MAX).as_millis().max(1);
        let period_of = |moment: Duration| moment.as_millis() / period;
        let mut groups = Vec::new();
        for segments in self.segments.chunk_by(|a, b| period_of(a.written) == period_of(b.written)) {
            let small: Vec<_> =
                segments.iter().filter(|it| it.charged_bytes < SEGMENT_BYTES_MAX / 2).collect();
            if small.len() < SMALL_SEGMENTS_MAX && period_of(segments[0].written) == period_of(self.clock()) {
                continue;
            }
            let mut room = 0;
            for segment in small {
                if segment.charged_bytes >= room {
                    groups.push(Vec::new());
                    room = SEGMENT_BYTES_MAX;
                }
                room -= segment.charged_bytes;
                groups.last_mut().expect("one was begun").push(segment);
            }
        }
        groups.retain(|group| group.len() > 1);
        groups
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::segment::name_for;
    use crate::segment::tests::record;

    const DAY: Duration = Duration::from_secs(86_400);
    const RETENTION: Retention = Retention { records: DAY.saturating_mul(400), logs: DAY.saturating_mul(90) };

    /// Each segment has one record, with the same date.
    fn catalog(written_on_days: &[u32], date: u64, counters: &[(Counter, u32)]) -> Catalog {
        let segments = written_on_days.iter().map(|&day| name_for(&[record(1, date, date)], DAY * day));
        let counters = counters.iter().map(|&(counter, day)| counter.name((DAY * day).as_millis() as u64));
        Catalog::new(segments.chain(counters).collect())
    }

    fn days(segments: &[Segment]) -> Vec<u64> {
        segments.iter().map(|segment| segment.written.as_secs() / DAY.as_secs()).collect()
    }

    #[test]
    fn records_and_logs_expire_by_the_racks_running_time_whatever_their_dates() {
        for date in [0, 1_800_000_000_000, u64::MAX] {
            let written = [450, 0, 50, 200, 360];
            let at_first = catalog(&written, date, &[(Counter::Clock, 450)]);
            assert_eq!(days(at_first.with_expired_logs(RETENTION)), [0, 50, 200]);
            assert!(at_first.expired(RETENTION).is_empty());
            let later = catalog(&written, date, &[(Counter::Clock, 450), (Counter::LogsRemovedBefore, 201)]);
            assert!(later.with_expired_logs(RETENTION).is_empty());
            assert_eq!(days(later.expired(RETENTION)), [0]);
        }
    }

    #[test]
    fn only_small_segments_of_one_period_are_merged() {
        let sizes = |written: &[u32]| {
            let catalog = catalog(written, 0, &[(Counter::Clock, 3)]);
            catalog.to_merge(RETENTION).iter().map(Vec::len).collect::<Vec<_>>()
        };
        assert_eq!(sizes(&[0, 1, 1, 2, 2, 2, 3, 3]), [2, 3]);
        assert_eq!(sizes(&[3; SMALL_SEGMENTS_MAX]), [SMALL_SEGMENTS_MAX]);
        let fitting = SEGMENT_BYTES_MAX / record(1, 0, 0).charged_bytes();
        assert_eq!(sizes(&vec![0; fitting + 2]), [fitting, 2]);
    }
}
