//! The format of a segment, and of the name that sums it up.
//!
//! A segment is [`MAGIC`], a checksum of the rest, and a Zstandard frame with the encoded [`Contents`].

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sk_protocol::archive::{Record, RecordFilter, SEGMENT_BYTES_MAX, SegmentName};
use sk_protocol::codec;
use sk_protocol::ids::JobId;
use sk_protocol::job::Timestamp;
use twox_hash::XxHash3_64;

const MAGIC: &[u8; 8] = b"sk-jobs1";
const COMPRESSION_LEVEL: i32 = 3;
const NAME_PREFIX: &str = "jobs.";

#[derive(Serialize, Deserialize)]
struct Contents {
    records: Vec<Record>,
}

/// What a segment's name says of it, so that one listing tells which segments a query needs.
#[derive(Clone, Debug, PartialEq)]
pub struct Segment {
    pub name: SegmentName,
    /// The archive's clock when the newest of its records was appended.
    pub written: Duration,
    pub charged_bytes: usize,
    /// These include the ids of its jobs' arrays.
    lowest_job: JobId,
    highest_job: JobId,
    pub first_submitted: Timestamp,
    pub last_ended: Timestamp,
}

/// A new name for a segment with these records.
pub fn name_for(records: &[Record], written: Duration) -> String {
    let ids = || records.iter().flat_map(|record| record.array.into_iter().chain([record.attempt.job]));
    let numbers = [
        written.as_millis() as u64,
        records.iter().map(Record::charged_bytes).sum::<usize>() as u64,
        ids().min().unwrap_or_default().0,
        ids().max().unwrap_or_default().0,
        records.iter().map(|record| record.submitted).min().unwrap_or_default().0,
        records.iter().map(|record| record.ended).max().unwrap_or_default().0,
        rand::random(),
    ];
    format!("{NAME_PREFIX}{}", numbers.map(|number| number.to_string()).join("."))
}

impl Segment {
    /// A later release may add more parts to a name.
    pub fn parse(name: &str) -> Option<Self> {
        let mut parts = name.strip_prefix(NAME_PREFIX)?.split('.');
        let mut next = || parts.next()?.parse::<u64>().ok();
        Some(Self {
            name: SegmentName(name.into()),
            written: Duration::from_millis(next()?),
            charged_bytes: next()? as usize,
            lowest_job: JobId(next()?),
            highest_job: JobId(next()?),
            first_submitted: Timestamp(next()?),
            last_ended: Timestamp(next()?),
        })
    }

    pub fn may_match(&self, filter: &RecordFilter) -> bool {
        let has = |job| (self.lowest_job..=self.highest_job).contains(job);
        (filter.jobs.is_empty() || filter.jobs.iter().any(has))
            && overlaps(filter, self.first_submitted, self.last_ended)
    }
}

/// The filter's jobs must be sorted.
pub fn matches(record: &Record, filter: &RecordFilter) -> bool {
    let is_named = |job| filter.jobs.binary_search(&job).is_ok();
    (filter.jobs.is_empty() || is_named(record.attempt.job) || record.array.is_some_and(is_named))
        && overlaps(filter, record.submitted, record.ended)
}

fn overlaps(filter: &RecordFilter, submitted: Timestamp, ended: Timestamp) -> bool {
    filter.since.is_none_or(|since| ended >= since) && filter.until.is_none_or(|until| submitted <= until)
}

/// The records must be within [`SEGMENT_BYTES_MAX`].
pub fn encode(records: Vec<Record>) -> Bytes {
    let plain = codec::encode(&Contents { records });
    let mut frame = vec![0; zstd_safe::compress_bound(plain.len())];
    let length = zstd_safe::compress(&mut frame[..], &plain, COMPRESSION_LEVEL).expect("it has room");
    let frame = &frame[..length];
    [MAGIC, &XxHash3_64::oneshot(frame).to_le_bytes(), frame].concat().into()
}

/// Skips the fields that a later release has added.
pub fn decode(bytes: &[u8]) -> Result<Vec<Record>, String> {
    codec::decode::<Contents>(&unpack(bytes)?).map(|it| it.records).map_err(|error| error.to_string())
}

/// For records that are to be written again. It refuses fields that would be lost on the way.
pub fn decode_whole(bytes: &[u8]) -> Result<Vec<Record>, String> {
    codec::decode_stored::<Contents>(&unpack(bytes)?).map(|it| it.records).map_err(|error| error.to_string())
}

fn unpack(bytes: &[u8]) -> Result<Vec<u8>, &'static str> {
    let rest = bytes.strip_prefix(MAGIC).ok_or("it has a format that this release does not know")?;
    let (checksum, frame) = rest.split_first_chunk().ok_or("it is cut short")?;
    if XxHash3_64::oneshot(frame) != u64::from_le_bytes(*checksum) {
        return Err("its checksum is wrong");
    }
    // A later release may need more room for each record than we charge.
    let length = zstd_safe::get_frame_content_size(frame).ok().flatten();
    let length = length.filter(|&length| length <= 4 * SEGMENT_BYTES_MAX as u64).ok_or("it is too large")?;
    let mut plain = vec![0; length as usize];
    zstd_safe::decompress(&mut plain[..], frame).map_err(|_| "it cannot be decompressed")?;
    Ok(plain)
}

#[cfg(test)]
pub mod tests {
    use sk_protocol::ids::AttemptId;

    use super::*;

    pub fn record(job: u64, submitted: u64, ended: u64) -> Record {
        Record {
            attempt: AttemptId { job: JobId(job), attempt: 0 },
            array: None,
            array_tasks: 1,
            uid: 1000,
            submitted: Timestamp(submitted),
            ended: Timestamp(ended),
            may_have_log: true,
            job: vec![job as u8; 40].into(),
        }
    }

    #[test]
    fn any_damage_to_a_segment_is_noticed() {
        let records = vec![record(1, 10, 20), record(2, 10, 30)];
        let whole = encode(records.clone());
        assert_eq!(decode(&whole), Ok(records));
        for at in 0..whole.len() {
            let mut damaged = whole.to_vec();
            damaged[at] ^= 1;
            assert!(decode(&damaged).is_err() && decode(&whole[..at]).is_err(), "{at}");
        }
    }

    #[test]
    fn a_segments_name_hides_none_of_its_records_from_a_query() {
        let records = [record(5, 100, 900), Record { array: Some(JobId(12)), ..record(7, 300, 400) }];
        let segment = Segment::parse(&name_for(&records, Duration::ZERO)).unwrap();
        let moments = || (0..=10).map(|hundreds| Some(Timestamp(hundreds * 100))).chain([None]);
        let mut skipped = 0;
        for jobs in (4..14).map(|job| vec![JobId(job)]).chain([Vec::new()]) {
            for (since, until) in moments().flat_map(|since| moments().map(move |until| (since, until))) {
                let filter = RecordFilter { jobs: jobs.clone(), since, until };
                assert!(segment.may_match(&filter) || !records.iter().any(|it| matches(it, &filter)));
                skipped += usize::from(!segment.may_match(&filter));
            }
        }
        assert!(skipped > 0);
    }

    #[test]
    fn a_record_takes_no_more_room_than_it_is_charged() {
        let attempt = AttemptId { job: JobId(u64::MAX), attempt: u32::MAX };
        let largest = Record {
            attempt,
            array: Some(attempt.job),
            array_tasks: u32::MAX,
            uid: u32::MAX,
            ..record(0, u64::MAX, u64::MAX)
        };
        assert!(codec::encoded_bytes(&largest) < largest.charged_bytes());
    }
}
