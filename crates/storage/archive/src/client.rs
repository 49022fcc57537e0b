//! The archive's requests as methods, which hide the loss of a storage node.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use sk_protocol::archive::{
    ArchiveError, ArchiveRpc, LOGS_AT_ONCE_MAX, LogFile, ManagersPast, Record, RecordFilter, Request,
    Response, Retention, SegmentName,
};
use sk_protocol::codec;
use sk_protocol::config::RackConfig;
use sk_protocol::ids::{AttemptId, Role};
use sk_protocol::job::{JobInfo, Timestamp};
use sk_protocol::storage::{FileError, Inventory};
use sk_protocol::view::{MemberState, RackView};
use sk_transport::{CallError, Client, Endpoint};

use crate::Result;

/// A node that is silent for this long is passed over. Each that follows it gets as much again.
const FIRST_TIMEOUT: Duration = Duration::from_secs(3);
const GIVE_UP_AFTER: Duration = Duration::from_secs(20);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
const READS_AT_ONCE: usize = 4;

/// Clones share their connections.
#[derive(Clone)]
pub struct ArchiveClient {
    endpoint: Endpoint,
    nodes: Arc<Mutex<Vec<Arc<Client<ArchiveRpc>>>>>,
    /// The node to ask first.
    preferred: Arc<AtomicUsize>,
    uid: u32,
}

pub struct Archived {
    pub job: JobInfo,
    /// The number of jobs in its array, or else 1.
    pub array_tasks: u32,
}

#[derive(Default)]
pub struct Found {
    /// Each once, in the order of their ids.
    pub attempts: Vec<Archived>,
    /// Those that were cancelled while a manager lagged, and whose ends have no record.
    pub stopping: Vec<Archived>,
    /// Records of attempts that ended up to this moment may have expired, or been lost.
    pub missing_until: Option<Timestamp>,
    /// The same, for those that were lost.
    pub lost_until: Option<Timestamp>,
    /// The same, for those that have expired or were given up.
    pub removed_until: Option<Timestamp>,
    /// Why other records that may match could not be read.
    pub unreadable: Vec<String>,
}

/// Sends a request, and takes apart the one kind of response that it can get.
macro_rules! ask {
    ($client:expr, $request:expr, $response:pat => $value:expr) => {
        match $client.ask($request).await? {
            $response => Ok($value),
            _ => Err(ArchiveError::Refused("a storage node gave an answer of the wrong kind".into())),
        }
    };
}

impl ArchiveClient {
    /// Sees only this user's jobs, unless it is root. It connects to nothing until it is used.
    pub fn new(endpoint: &Endpoint, config: &RackConfig, uid: u32) -> Self {
        let nodes = config.nodes_of(Role::Storage).map(|(name, node)| endpoint.client(name, &node.address));
        let preferred = Arc::new(usize::from(rand::random::<u16>()).into());
        Self {
            endpoint: endpoint.clone(),
            nodes: Arc::new(Mutex::new(nodes.map(Arc::new).collect())),
            preferred,
            uid,
        }
    }

    /// A client that lives long must call this, since storage nodes are added, moved and retired meanwhile.
    pub fn follow(&self, view: &RackView) {
        let mut nodes = self.nodes.lock();
        for (&name, member) in &view.members {
            let is_known = nodes.iter().any(|node| node.name() == name && node.address() == member.address);
            if name.role == Role::Storage && member.state != MemberState::Fenced && !is_known {
                nodes.retain(|node| node.name() != name);
                nodes.push(self.endpoint.client(name, &member.address).into());
            }
        }
        nodes.retain(|node| !view.forgotten.contains(&node.name()));
    }

    /// On success the records are durable. After a failure they may be too, and it does no harm to send them again.
    pub async fn append(
        &self,
        records: Vec<Record>,
        lost_until: Timestamp,
        managers: Option<ManagersPast>,
    ) -> Result<()> {
        ask!(self, Request::Append { records, lost_until, managers }, Response::Done => ())
    }

    /// See [`Request::RemoveEmptyLogs`].
    pub async fn remove_empty_logs(&self, attempts: &[AttemptId]) -> Result<()> {
        for attempts in attempts.chunks(LOGS_AT_ONCE_MAX) {
            ask!(self, Request::RemoveEmptyLogs { attempts: attempts.into() }, Response::Done => ())?;
        }
        Ok(())
    }

    /// See [`Request::Maintain`]. Gives the archive's clock.
    pub async fn maintain(
        &self,
        seen: Duration,
        elapsed: Duration,
        retention: Retention,
    ) -> Result<Duration> {
        ask!(self, Request::Maintain { seen, elapsed, retention }, Response::Clock(clock) => clock)
    }

    /// Finds every matching record that was appended before the call.
    pub async fn find(&self, filter: &RecordFilter) -> Result<Found> {
        let (mut found, mut done) = (Found::default(), BTreeSet::new());
        loop {
            let (mut segments, missing_until, lost_until, removed_until) = ask!(
                self,
                Request::Segments { filter: filter.clone() },
                Response::Segments { segments, missing_until, lost_until, removed_until } =>
                    (segments, missing_until, lost_until, removed_until)
            )?;
            segments.retain(|segment| !done.contains(segment));
            let reads =
                segments.into_iter().map(async |segment| (self.read(&segment, filter).await, segment));
            let (mut reads, mut is_whole) = (stream::iter(reads).buffer_unordered(READS_AT_ONCE), true);
            while let Some((outcome, segment)) = reads.next().await {
                match outcome {
                    // The next listing has the segment that it was merged into.
                    Err(ArchiveError::SegmentGone) => {
                        is_whole = false;
                        continue;
                    }
                    Err(ArchiveError::Unreadable(why)) => found.unreadable.push(why),
                    attempts => found.attempts.extend(attempts?),
                }
                done.insert(segment);
            }
            if is_whole {
                // After `recover`, the managers may have given an attempt a second end. The later one stands, and so
                // does the news that an attempt was requeued after its end.
                let identity = |it: &Archived| (it.job.attempt, it.job.submitted);
                found.attempts.sort_by_cached_key(|it| {
                    (identity(it), std::cmp::Reverse((it.job.ended, it.job.was_requeued)))
                });
                found.attempts.dedup_by_key(|it| identity(it));
                found.stopping = found.attempts.extract_if(.., |it| !it.job.state.has_ended()).collect();
                return Ok(Found { missing_until, lost_until, removed_until, ..found });
            }
        }
    }

    async fn read(&self, segment: &SegmentName, filter: &RecordFilter) -> Result<Vec<Archived>> {
        let request = Request::Read { segment: segment.clone(), filter: filter.clone(), uid: self.uid };
        let records = ask!(self, request, Response::Records(records) => records)?;
        let decode = |record: Record| match codec::decode(&record.job) {
            Ok(job) => Ok(Archived { job, array_tasks: record.array_tasks }),
            Err(error) => Err(ArchiveError::Unreadable(format!(
                "the record of job {} needs a newer release: {error}",
                record.attempt.job
            ))),
        };
        let decoded = tokio::task::spawn_blocking(move || records.into_iter().map(decode).collect());
        decoded.await.expect("it does not panic")
    }

    /// See [`log_folder`](sk_protocol::archive::log_folder).
    pub async fn log_folders(&self) -> Result<Vec<u64>> {
        ask!(self, Request::LogFolders, Response::LogFolders(folders) => folders)
    }

    pub async fn logs_in(&self, folder: u64) -> Result<Vec<LogFile>> {
        let (mut all, mut next) = (Vec::new(), Some(String::new()));
        while let Some(after) = next {
            let (request, page);
            request = Request::Logs { folder, after, uid: self.uid };
            (page, next) = ask!(self, request, Response::Logs { logs, next } => (logs, next))?;
            all.extend(page);
        }
        Ok(all)
    }

    pub async fn remove_logs(&self, attempts: &[AttemptId]) -> Result<()> {
        for attempts in attempts.chunks(LOGS_AT_ONCE_MAX) {
            ask!(self, Request::RemoveLogs { attempts: attempts.into(), uid: self.uid }, Response::Done => ())?;
        }
        Ok(())
    }

    pub async fn inventory(&self) -> Result<Inventory> {
        ask!(self, Request::Inventory, Response::Inventory(found) => found)
    }

    async fn ask(&self, request: Request) -> Result<Response> {
        let (began, mut timeout) = (Instant::now(), FIRST_TIMEOUT);
        let mut index = self.preferred.load(Ordering::Relaxed);
        let node_at = |index: usize| {
            let nodes = self.nodes.lock();
            Some(nodes[index.checked_rem(nodes.len())?].clone())
        };
        while let Some(node) = node_at(index).filter(|_| began.elapsed() < GIVE_UP_AFTER) {
            match node.call(request.clone(), timeout).await {
                Err(CallError::TimedOut) => timeout += FIRST_TIMEOUT,
                Err(error) if error.is_revocation() => return Err(ArchiveError::Refused(error.to_string())),
                Err(_)
                | Ok(Err(ArchiveError::Unreachable | ArchiveError::Storage(FileError::SessionEnded))) => {
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
                Ok(answer) => {
                    self.preferred.store(index, Ordering::Relaxed);
                    return answer;
                }
            }
            index += 1;
            // Silent nodes may use up this call's time. The next call then begins behind them.
            self.preferred.store(index, Ordering::Relaxed);
        }
        Err(ArchiveError::Unreachable)
    }
}
