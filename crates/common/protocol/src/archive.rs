//! The archive: the records of ended attempts and batch jobs' logs, which storage nodes keep for a set time.

use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec;
use crate::ids::{AttemptId, JobId};
use crate::job::{JobInfo, Timestamp};
use crate::rpc::Rpc;
use crate::storage::FileError;
use crate::version::Version;

/// The most bytes of records in one segment, and so in one message. Even uncompressed they fit in one chunk.
pub const SEGMENT_BYTES_MAX: usize = 3 << 19;
/// The most attempts in one [`Request::RemoveLogs`], and the most logs in one [`Response::Logs`].
pub const LOGS_AT_ONCE_MAX: usize = 1000;
/// The most jobs that one filter may name.
pub const FILTER_JOBS_MAX: usize = 50_000;
/// More than a record's encoding takes apart from its job.
const RECORD_OVERHEAD_BYTES: usize = 256;
const JOBS_PER_LOG_FOLDER: u64 = 1000;

/// The number that names the folder with a job's logs.
pub fn log_folder(job: JobId) -> u64 {
    job.0 / JOBS_PER_LOG_FOLDER
}

pub fn log_name(attempt: AttemptId) -> String {
    format!("{}.{}", attempt.job, attempt.attempt)
}

/// Below [`InodeId::LOGS`](crate::storage::InodeId::LOGS).
pub fn log_path(attempt: AttemptId) -> PathBuf {
    format!("{}/{}", log_folder(attempt.job), log_name(attempt)).into()
}

/// An empty file that takes the place of a log which is removed before its attempt has a record, to show that it has run.
pub fn marker_name(attempt: AttemptId) -> String {
    format!("{}.removed", log_name(attempt))
}

/// An older manager could not store [`JobReport::log_is_empty`](crate::job::JobReport::log_is_empty), and an older `logs`
/// would call such a log gone.
pub const EMPTY_LOGS_GO_SINCE: Version = Version(16);

impl JobInfo {
    /// Whether the attempt may have printed something to its log, as opposed to nothing or to an output file.
    pub fn may_have_printed_to_log(&self) -> bool {
        self.output.as_ref().is_some_and(|files| files.output.is_none())
            && !self.report.as_ref().is_some_and(|report| report.log_is_empty)
    }
}

/// One ended attempt. A storage node goes by these few fields, and passes the job on as it came. So it drops no field
/// that a newer manager has added.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub attempt: AttemptId,
    pub array: Option<JobId>,
    /// The number of jobs in its array, or else 1.
    pub array_tasks: u32,
    pub uid: u32,
    pub submitted: Timestamp,
    pub ended: Timestamp,
    /// Only a job's last attempt has this set. The logs of all its attempts expire with that record.
    pub may_have_log: bool,
    /// An encoded [`JobInfo`].
    pub job: Bytes,
}

impl Record {
    pub fn new(job: &JobInfo, array_tasks: u32) -> Self {
        Self {
            attempt: job.attempt,
            array: job.array_task.map(|task| task.array),
            array_tasks,
            uid: job.uid,
            submitted: job.submitted,
            ended: job.ended.unwrap_or(job.submitted),
            may_have_log: job.output.is_some()
                && !job.was_requeued
                && (job.started.is_some() || job.attempt.attempt > 0),
            job: codec::encode(job).into(),
        }
    }

    /// What it counts for against [`SEGMENT_BYTES_MAX`].
    pub fn charged_bytes(&self) -> usize {
        RECORD_OVERHEAD_BYTES + self.job.len()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RecordFilter {
    /// Only these jobs, and the tasks of these arrays. An empty list allows all.
    pub jobs: Vec<JobId>,
    /// Leave out the attempts that ended before this.
    pub since: Option<Timestamp>,
    /// Leave out the jobs that were submitted after this.
    pub until: Option<Timestamp>,
}

/// A time in `rack.toml`. It may have a fraction, or be `inf`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "f64")]
pub struct Days(pub f64);

impl TryFrom<f64> for Days {
    type Error = &'static str;

    /// Zero is refused, since some would mean "for ever" by it.
    fn try_from(days: f64) -> Result<Self, Self::Error> {
        if days > 0.0 {
            Ok(Self(days))
        } else {
            Err("write a number of days above 0, or inf to keep them for ever")
        }
    }
}

impl Days {
    pub fn duration(self) -> Duration {
        Duration::try_from_secs_f64(self.0 * 86_400.0).unwrap_or(Duration::MAX)
    }
}

/// How long records and logs are kept.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Retention {
    pub records: Duration,
    /// No longer than records, since a log is found by its record.
    pub logs: Duration,
}

/// The name of an immutable file of records.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SegmentName(pub String);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogFile {
    pub attempt: AttemptId,
    pub uid: u32,
    pub bytes: u64,
}

/// What the archive needs from the managers in order to notice that their log, or the storage nodes', has lost records.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ManagersPast {
    /// Rises whenever the managers may have lost the end of their log. It is 0 if they never have.
    pub recovery_epoch: u64,
    /// The archive has confirmed records before, so it must exist.
    pub has_archived: bool,
    /// By the clock that dates the records.
    pub now: Timestamp,
}

pub struct ArchiveRpc;

impl Rpc for ArchiveRpc {
    const SERVICE: &'static str = "archive";
    const OPEN_TO_USERS: bool = true;
    type Request = Request;
    type Response = Result<Response, ArchiveError>;
}

/// Any storage node answers, and every request may be repeated. `uid` is the user who asks, who sees only their own
/// jobs unless it is root. A user's own credential overrides it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// From a manager. It has lost records of attempts that ended up to `lost_until`, unless that is zero.
    Append {
        records: Vec<Record>,
        lost_until: Timestamp,
        managers: Option<ManagersPast>,
    },
    /// From a manager. It says that `elapsed` has passed since the archive's clock showed `seen`. The node advances the
    /// clock, removes what has expired by it, and merges small segments.
    ///
    /// The clock counts the time for which the rack has run, so no wrong date can make anything expire.
    Maintain {
        seen: Duration,
        elapsed: Duration,
        retention: Retention,
    },
    /// The segments that may have such records.
    Segments {
        filter: RecordFilter,
    },
    Read {
        segment: SegmentName,
        filter: RecordFilter,
        uid: u32,
    },
    LogFolders,
    /// Some of the logs in one folder, of those whose names come after `after`.
    Logs {
        folder: u64,
        after: String,
        uid: u32,
    },
    /// Passes over the logs that are absent, and those of other users.
    RemoveLogs {
        attempts: Vec<AttemptId>,
        uid: u32,
    },
    /// Users cannot ask the names group themselves.
    Inventory,
    /// From a manager, since [`EMPTY_LOGS_GO_SINCE`]. These attempts' records are stored. It passes over a log that is not empty.
    RemoveEmptyLogs {
        attempts: Vec<AttemptId>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    Done,
    Clock(Duration),
    /// Records of attempts that ended up to `missing_until` may be absent. Up to `lost_until`, they may have been lost
    /// before they expired.
    Segments {
        segments: Vec<SegmentName>,
        missing_until: Option<Timestamp>,
        lost_until: Option<Timestamp>,
        /// Up to this date records have expired or were given up, so no trace of an attempt may be left.
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        removed_until: Option<Timestamp>,
    },
    Records(Vec<Record>),
    LogFolders(Vec<u64>),
    /// `next` is the `after` with which to go on.
    Logs {
        logs: Vec<LogFile>,
        next: Option<String>,
    },
    Inventory(crate::storage::Inventory),
}

#[derive(Clone, Debug, PartialEq, thiserror::Error, Serialize, Deserialize)]
pub enum ArchiveError {
    /// It was merged into another, or has expired. List the segments again.
    #[error("a segment of the archive is gone")]
    SegmentGone,
    #[error("{0}")]
    Unreadable(String),
    #[error("{0}")]
    Refused(String),
    #[error("the archive of jobs cannot be used: {0}")]
    Storage(#[from] FileError),
    #[error("the archive of jobs is on the storage nodes, which do not answer; see `splitkernel status`")]
    Unreachable,
}
