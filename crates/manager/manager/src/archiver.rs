//! The leader's duties to the archive on the storage nodes: it appends ended attempts, tells it how time passes, and
//! reads back the ends that its own log has lost.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use sk_protocol::archive::{ArchiveError, FILTER_JOBS_MAX, ManagersPast, Record, RecordFilter};
use sk_protocol::ids::{AttemptId, JobId};
use sk_protocol::job::{JobState, Timestamp};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::monitor::replica_id;
use crate::monitor::{Appends, Monitor};
use crate::state::{Command, ROOT, RackState};
use sk_protocol::ids::Role;

const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// Each append makes a file, so ended attempts wait this long for company, unless there are this many.
const APPEND_DELAY: Duration = Duration::from_secs(30);
const APPEND_ATTEMPTS: usize = 1000;
/// Each is for the attempts of one append.
const WAITING_REMOVALS_MAX: usize = 256;
const RETRY_PAUSE: Duration = Duration::from_secs(2);
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(60);
/// While a replica lags, the archive stands in for it as the third copy of jobs' ends.
const APPEND_DELAY_WHILE_A_REPLICA_LAGS: Duration = Duration::from_secs(1);
/// An end is safe on two managers' disks, so slow storage nodes hold up its report no longer than this.
const THIRD_COPY_TIMEOUT: Duration = Duration::from_millis(1500);
/// This keeps an entry of the log small.
const ENDS_PER_ENTRY: usize = 256;

impl Appends {
    fn finish(&self, has_succeeded: bool) {
        self.is_stalled.store(!has_succeeded, Ordering::SeqCst);
        self.finished.notify_waiters();
    }
}

impl Monitor {
    pub async fn follow_storage_nodes(self: Arc<Self>) {
        let mut views = self.news.view.subscribe();
        loop {
            let view = views.borrow_and_update().clone();
            self.archive.follow(&view);
            views.changed().await.expect("the manager holds the sender");
        }
    }

    /// The detector knows of a crash at once, and Raft only a second later.
    fn has_lagging_replica(&self) -> bool {
        let is_down =
            |(name, _)| name != self.name && self.detector.lock().status(replica_id(name)).is_none();
        !self.group.status().lagging.is_empty() || self.config.nodes_of(Role::Manager).any(is_down)
    }

    /// Call it before anybody is told of these jobs. `recover` may go on from the disk of a replica that lags, and would run
    /// a batch job again unless the archive has its end. A job that has failed with its node fails in that case too.
    /// If they `are_cancelled`, the archive is also told of those that have yet to stop.
    pub async fn await_third_copies(&self, jobs: Vec<JobId>, are_cancelled: bool) {
        let lacks_one = |RackState { queue, .. }: &RackState| {
            let mut unarchived =
                jobs.iter().filter(|id| queue.unarchived().jobs.contains(id)).map(|id| &queue.jobs[id]);
            unarchived.any(|job| queue.spec_of(job).batch.is_some() && job.state != JobState::NodeFail)
        };
        let archived = async {
            if are_cancelled && !self.appends.is_stalled.load(Ordering::SeqCst) {
                let records = self.read(|state| state.records_of_cancellations(&jobs));
                if !records.is_empty() && self.append_to_archive(records).await.is_err() {
                    return;
                }
            }
            loop {
                let finished = self.appends.finished.notified();
                if self.appends.is_stalled.load(Ordering::SeqCst) || !self.read(lacks_one) {
                    return;
                }
                self.appends.is_awaited.store(true, Ordering::SeqCst);
                finished.await;
            }
        };
        if !jobs.is_empty()
            && self.has_lagging_replica()
            && timeout(THIRD_COPY_TIMEOUT, archived).await.is_err()
        {
            self.appends.is_stalled.store(true, Ordering::SeqCst);
        }
    }

    /// See [`Command::AdoptEnds`]. Each recovery epoch comes with a new view.
    pub async fn adopt_lost_ends(self: Arc<Self>) {
        let mut views = self.news.view.subscribe();
        loop {
            while self.read(|state| state.queue.doubt.awaits_archive) {
                if let Err(error) = self.try_to_adopt_ends().await {
                    tracing::warn!(%error, "no job can start until the archive has said which have ended");
                    sleep(RETRY_PAUSE).await;
                }
            }
            views.changed().await.expect("the manager holds the sender");
        }
    }

    async fn try_to_adopt_ends(&self) -> anyhow::Result<()> {
        let (epoch, unfinished) = self.read(|RackState { members, queue, .. }| {
            let unfinished = queue.submissions.iter().filter(|(_, submission)| submission.unfinished > 0);
            (members.view.first_incarnation, unfinished.map(|(&id, _)| id).collect::<Vec<_>>())
        });
        let mut removed_until = None;
        for jobs in unfinished.rchunks(FILTER_JOBS_MAX) {
            // A job whose record cannot be read is refused by the compute node that is to start it.
            let found =
                self.archive.find(&RecordFilter { jobs: jobs.into(), ..RecordFilter::default() }).await?;
            removed_until = removed_until.max(found.removed_until);
            let records: Vec<_> = found.attempts.into_iter().map(|archived| archived.job).collect();
            // These come first, since no task can be requeued once the others' ends have finished its array.
            for attempt in self.read(|state| state.queue.reruns_among(&records)) {
                self.propose(Command::RequeueEnded { attempt, uid: ROOT, is_held: false }).await?;
            }
            for ends in self.read(|state| state.queue.news_among(records)).chunks(ENDS_PER_ENTRY) {
                self.propose(Command::AdoptEnds(ends.into())).await?;
            }
            for stopping in found.stopping.iter().rev() {
                if let Some(cancel) = self.read(|state| state.queue.lost_cancellation(&stopping.job)) {
                    self.propose(cancel).await?;
                }
            }
        }
        self.propose(Command::EndsAdopted { epoch, unrecorded_until: removed_until.unwrap_or_default() })
            .await?;
        Ok(())
    }

    /// With a very short retention, the archive is attended to more often.
    fn archive_interval(&self, usual: Duration) -> Duration {
        (self.config.retention().logs / 8).clamp(LOOK_INTERVAL, usual)
    }

    /// With no records, this only has the archive note whether any have been lost.
    pub async fn append_to_archive(&self, records: Vec<Record>) -> Result<(), ArchiveError> {
        let (lost_until, past) = self.read(|RackState { members, queue, .. }| {
            let past = ManagersPast {
                recovery_epoch: members.view.first_incarnation.0,
                has_archived: queue
                    .history
                    .submissions
                    .front()
                    .is_some_and(|&(id, ..)| queue.is_archived(id)),
                now: Timestamp::now(),
            };
            (queue.unarchived().lost_until, past)
        });
        self.archive.append(records, lost_until, Some(past)).await
    }

    /// Changes whenever records may have been lost. The sooner the archive hears of that, the shorter the gap it reports.
    fn signs_of_loss(&self) -> impl PartialEq + use<> {
        let storage = self.storage_position.lock().map(|position| (position.group, position.term));
        self.read(|state| {
            (state.queue.unarchived().lost_until, state.members.view.first_incarnation, storage)
        })
    }

    /// A leader that fails between the append and its entry in the log leaves its successor to append those attempts
    /// again. Readers drop the duplicates.
    pub async fn archive_ended_attempts(self: Arc<Self>) {
        let (empty_logs, mut to_remove) = mpsc::channel::<Vec<AttemptId>>(WAITING_REMOVALS_MAX);
        // A removal may wait for a lease, which must not hold up the next append. A log that is missed expires like any other.
        let remove = async {
            while let Some(attempts) = to_remove.recv().await {
                if let Err(error) = self.archive.remove_empty_logs(&attempts).await {
                    tracing::warn!(%error, "some empty logs stay until they expire");
                }
            }
        };
        tokio::join!(self.keep_appending(empty_logs), remove);
    }

    async fn keep_appending(&self, empty_logs: mpsc::Sender<Vec<AttemptId>>) {
        let (mut idle_at, mut told_of_loss, mut is_failing) = (Instant::now(), None, false);
        loop {
            let waiting = self.read(|state| state.queue.unarchived().attempts());
            let signs = Some(self.signs_of_loss());
            if waiting == 0 {
                idle_at = Instant::now();
            }
            let delay =
                if self.has_lagging_replica() { APPEND_DELAY_WHILE_A_REPLICA_LAGS } else { APPEND_DELAY };
            let is_due = self.appends.is_awaited.swap(false, Ordering::SeqCst)
                || waiting >= APPEND_ATTEMPTS
                || idle_at.elapsed() >= self.archive_interval(delay);
            if !is_due && signs == told_of_loss {
                sleep(LOOK_INTERVAL).await;
                continue;
            }
            let (records, silent) = self.read(|state| {
                let records = state.records_to_archive();
                let silent = state.needless_logs_among(&records);
                (records, silent)
            });
            // The operator's program is run only for the ends that the archive lacks.
            self.announce_ends();
            let attempts: Vec<_> = records.iter().map(|record| record.attempt).collect();
            if let Err(error) = self.append_to_archive(records).await {
                self.appends.finish(false);
                if !attempts.is_empty() && !std::mem::replace(&mut is_failing, true) {
                    tracing::warn!(%error, "ended jobs cannot be archived, so the managers keep them");
                }
                sleep(RETRY_PAUSE).await;
                continue;
            }
            (told_of_loss, is_failing) = (signs, false);
            if !silent.is_empty() {
                _ = empty_logs.try_send(silent);
            }
            if attempts.len() >= waiting {
                idle_at = Instant::now();
            }
            let is_backlog = attempts.len() >= APPEND_ATTEMPTS;
            let is_noted = !attempts.is_empty() && self.propose(Command::Archived { attempts }).await.is_ok();
            self.appends.finish(true);
            if !(is_noted && is_backlog) {
                sleep(LOOK_INTERVAL).await;
            }
        }
    }

    fn announce_ends(&self) {
        self.end_hook.iter().for_each(|hook| self.read(|state| hook.announce(state)));
    }

    pub async fn keep_announcing_ends(self: Arc<Self>) {
        while self.end_hook.is_some() {
            self.announce_ends();
            sleep(LOOK_INTERVAL).await;
        }
    }

    /// The time is measured by the monotonic clock, from an answer to the next request, so it is never too long.
    pub async fn maintain_archive(self: Arc<Self>) {
        let mut reading = None::<(Duration, Instant)>;
        loop {
            sleep(self.archive_interval(MAINTENANCE_INTERVAL)).await;
            let (seen, elapsed) = reading.map(|(clock, at)| (clock, at.elapsed())).unwrap_or_default();
            if let Ok(clock) = self.archive.maintain(seen, elapsed, self.config.retention()).await {
                reading = Some((clock, Instant::now()));
            }
        }
    }
}
