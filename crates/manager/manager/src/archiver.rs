//! The leader's duties to the archive on the storage nodes: it appends ended attempts, and tells it how time passes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use sk_protocol::archive::{ArchiveError, ManagersPast, Record};
use sk_protocol::job::Timestamp;
use tokio::time::sleep;

use crate::monitor::Monitor;
use crate::state::{Command, RackState};

const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// Each append makes a file, so ended attempts wait this long for company, unless there are this many.
const APPEND_DELAY: Duration = Duration::from_secs(30);
const APPEND_ATTEMPTS: usize = 1000;
const RETRY_PAUSE: Duration = Duration::from_secs(2);
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(60);

impl Monitor {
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
        let (mut idle_at, mut told_of_loss, mut is_failing) = (Instant::now(), None, false);
        loop {
            let waiting = self.read(|state| state.queue.unarchived().attempts());
            let signs = Some(self.signs_of_loss());
            if waiting == 0 {
                idle_at = Instant::now();
            }
            let is_due =
                waiting >= APPEND_ATTEMPTS || idle_at.elapsed() >= self.archive_interval(APPEND_DELAY);
            if !is_due && signs == told_of_loss {
                sleep(LOOK_INTERVAL).await;
                continue;
            }
            let records = self.read(RackState::records_to_archive);
            let attempts: Vec<_> = records.iter().map(|record| record.attempt).collect();
            if let Err(error) = self.append_to_archive(records).await {
                if !attempts.is_empty() && !std::mem::replace(&mut is_failing, true) {
                    tracing::warn!(%error, "ended jobs cannot be archived, so the managers keep them");
                }
                sleep(RETRY_PAUSE).await;
                continue;
            }
            (told_of_loss, is_failing) = (signs, false);
            if attempts.len() >= waiting {
                idle_at = Instant::now();
            }
            if attempts.is_empty() || self.propose(Command::Archived { attempts }).await.is_err() {
                sleep(RETRY_PAUSE).await;
            }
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
