//! Answers the archive's requests, on a storage node.

use std::sync::Arc;
use std::time::Duration;

use sk_protocol::archive::{
    ArchiveError, FILTER_JOBS_MAX, LOGS_AT_ONCE_MAX, Record, RecordFilter, Request, Response, Retention,
    SEGMENT_BYTES_MAX, SegmentName,
};
use sk_protocol::ids::{AttemptId, NodeName, Role};
use sk_protocol::job::Timestamp;
use sk_protocol::storage::SessionHolder;
use sk_storage_client::{Session, StorageClient};
use sk_transport::{Peer, Turns};
use tokio::sync::Mutex;

use crate::catalog::Counter;
use crate::folder::Folder;
use crate::logs::Recorded;
use crate::segment::{self, Segment};
use crate::{FOLDER_NAME, Result, logs, upkeep};

/// The session of a node that crashes keeps deleted files' space for the grace time, so we seldom have one.
const SESSION_REUSE: Duration = Duration::from_secs(1);
/// A request waits for the names group for as long as that takes. Its caller has long given up by then.
const WORK_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Archive {
    node: NodeName,
    storage: StorageClient,
    session: Mutex<Option<Session>>,
    turns: Turns,
    maintaining: Mutex<()>,
}

impl Archive {
    pub fn new(node: NodeName, storage: StorageClient) -> Arc<Self> {
        let (session, turns, maintaining) = Default::default();
        Arc::new(Self { node, storage, session, turns, maintaining })
    }

    pub async fn answer(self: Arc<Self>, peer: Peer, request: Request) -> Result<Response> {
        let request = authorize(&peer, request).map_err(|refusal| ArchiveError::Refused(refusal.into()))?;
        let work = async {
            let _turn = self.turns.of(&peer).acquire_owned().await;
            self.carry_out(request).await
        };
        tokio::time::timeout(WORK_TIMEOUT, work).await.unwrap_or(Err(ArchiveError::Unreachable))
    }

    async fn carry_out(self: &Arc<Self>, request: Request) -> Result<Response> {
        let all_logs = || async { self.session().await.map(Folder::of_logs) };
        Ok(match request {
            Request::Append { records, lost_until, managers } => {
                upkeep::append(
                    &all_logs().await?,
                    records,
                    lost_until,
                    managers,
                    self.storage_epoch().await?,
                )
                .await?;
                Response::Done
            }
            Request::Maintain { seen, elapsed, retention } => {
                Response::Clock(self.maintain(all_logs().await?, seen, elapsed, retention).await?)
            }
            Request::Segments { filter } => {
                let catalog = upkeep::catalog_in(&all_logs().await?).await?;
                // A loss has no end until a manager has given it a date.
                let is_undated = catalog.is_below(Counter::StorageEpoch, self.storage_epoch().await?);
                let lost_until = catalog.date(Counter::LostUntil).max(is_undated.then(Timestamp::now));
                let removed_until = catalog.date(Counter::MissingUntil);
                let missing_until = removed_until.max(lost_until);
                let wanted = catalog.segments.into_iter().filter(|segment| segment.may_match(&filter));
                let segments = wanted.map(|segment| segment.name).collect();
                Response::Segments { segments, missing_until, lost_until, removed_until }
            }
            Request::Read { segment, filter, uid } => {
                Response::Records(read(&all_logs().await?, &segment, filter, uid).await?)
            }
            Request::Inventory => Response::Inventory(self.storage.inventory().await?),
            Request::LogFolders => Response::LogFolders(logs::folders(&all_logs().await?).await?),
            Request::Logs { folder, after, uid } => {
                logs::list(&all_logs().await?, folder, &after, uid).await?
            }
            Request::RemoveLogs { attempts, uid } => {
                let recorded = recorded(&all_logs().await?, &attempts).await?;
                logs::remove(&all_logs().await?, attempts, &recorded, uid).await?;
                Response::Done
            }
            Request::RemoveEmptyLogs { attempts } => {
                logs::remove_empty(&all_logs().await?, attempts).await?;
                Response::Done
            }
        })
    }

    /// Gives the clock. The rest may take minutes, and goes on meanwhile.
    async fn maintain(
        self: &Arc<Self>,
        all_logs: Folder,
        seen: Duration,
        elapsed: Duration,
        retention: Retention,
    ) -> Result<Duration> {
        let Some(archive) = all_logs.enter(FOLDER_NAME).await? else { return Ok(Duration::ZERO) };
        let clock = upkeep::advance_clock(&archive, seen, elapsed).await?;
        let this = self.clone();
        tokio::spawn(async move {
            if let Ok(_alone) = this.maintaining.try_lock()
                && let Err(error) = upkeep::maintain(&all_logs, &archive, retention).await
            {
                tracing::warn!(%error, "the upkeep of the archive has stopped, and will be tried again");
            }
        });
        Ok(clock)
    }

    async fn storage_epoch(&self) -> Result<u64> {
        Ok(self.storage.log_position().await.ok_or(ArchiveError::Unreachable)?.recovery_epoch())
    }

    async fn session(self: &Arc<Self>) -> Result<Session> {
        let mut kept = self.session.lock().await;
        if let Some(session) = &*kept {
            return Ok(session.clone());
        }
        let holder = SessionHolder::storage_node(self.node, "serving the archive");
        let (session, this) = (Session::open(&self.storage, holder).await?, self.clone());
        tokio::spawn(async move {
            tokio::time::sleep(SESSION_REUSE).await;
            this.session.lock().await.take();
        });
        Ok(kept.insert(session).clone())
    }
}

async fn read(
    all_logs: &Folder,
    name: &SegmentName,
    mut filter: RecordFilter,
    uid: u32,
) -> Result<Vec<Record>> {
    let found = Segment::parse(&name.0).zip(all_logs.enter(FOLDER_NAME).await?);
    let (segment, archive) = found.ok_or(ArchiveError::SegmentGone)?;
    let mut records = upkeep::read(&archive, &segment, segment::decode).await?;
    filter.jobs.sort_unstable();
    records.retain(|record| logs::may_see(uid, record.uid) && segment::matches(record, &filter));
    Ok(records)
}

/// It may miss a record that is in a damaged segment, or is just being merged.
async fn recorded(all_logs: &Folder, attempts: &[AttemptId]) -> Result<Recorded> {
    let Some(archive) = all_logs.enter(FOLDER_NAME).await? else { return Ok(Recorded::default()) };
    let catalog = upkeep::catalog_of(&archive).await?;
    let filter = RecordFilter { jobs: attempts.iter().map(|it| it.job).collect(), ..RecordFilter::default() };
    let missing_until = Timestamp(catalog.value(Counter::MissingUntil).unwrap_or(0));
    let mut recorded = Recorded { missing_until, ..Recorded::default() };
    for segment in catalog.segments.iter().filter(|segment| segment.may_match(&filter)) {
        let records = match upkeep::read(&archive, segment, segment::decode).await {
            Err(ArchiveError::SegmentGone | ArchiveError::Unreadable(_)) => continue,
            records => records?,
        };
        recorded.attempts.extend(records.iter().map(|it| it.attempt));
    }
    Ok(recorded)
}

/// A user's credential decides who they are, whatever their request says.
fn authorize(peer: &Peer, mut request: Request) -> Result<Request, &'static str> {
    let may_write = matches!(peer, Peer::Admin | Peer::Node(NodeName { role: Role::Manager, .. }));
    if let (
        Request::Read { uid, .. } | Request::Logs { uid, .. } | Request::RemoveLogs { uid, .. },
        Peer::User(user),
    ) = (&mut request, peer)
    {
        *uid = user.uid;
    }
    match &request {
        Request::Segments { filter } | Request::Read { filter, .. }
            if filter.jobs.len() == 1 && peer.node().is_some_and(|node| node.role == Role::Compute) =>
        {
            Ok(request)
        }
        _ if peer.node().is_some() && !may_write => {
            Err("a compute node may only look a job up, and other nodes may not use the archive")
        }
        Request::Append { .. } | Request::Maintain { .. } | Request::RemoveEmptyLogs { .. } if !may_write => {
            Err("only a manager may change the archive's records")
        }
        Request::Append { records, .. }
            if records.iter().map(Record::charged_bytes).sum::<usize>() > SEGMENT_BYTES_MAX =>
        {
            Err("these are too many records for one segment")
        }
        Request::RemoveLogs { attempts, .. } | Request::RemoveEmptyLogs { attempts }
            if attempts.len() > LOGS_AT_ONCE_MAX =>
        {
            Err("these are too many logs for one request")
        }
        Request::Segments { filter } | Request::Read { filter, .. }
            if filter.jobs.len() > FILTER_JOBS_MAX =>
        {
            Err("these are too many jobs for one request")
        }
        _ => Ok(request),
    }
}
