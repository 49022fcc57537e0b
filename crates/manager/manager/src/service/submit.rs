//! Tells the storage nodes of a job's id before it is given, since they outlast the managers' disks.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use sk_consensus::GroupError;
use sk_protocol::ids::{AttemptId, JobId, Role};
use sk_protocol::storage::{DURABLE_COPIES, NamesReply, NamesRequest};
use tokio::time::timeout;

use crate::id_blocks::Block;
use crate::leader::{Ask, JobIds, Submit};
use crate::monitor::{Announcements, Monitor};
use crate::state::{Command, Past, Reply};

const ANNOUNCING_TIMEOUT: Duration = Duration::from_secs(2);
const TIMEOUT_WHILE_STORAGE_IS_DOWN: Duration = Duration::from_millis(250);
/// Ids stay long once they are the clock's, so a submitter tries again for longer than an election takes.
const PATIENCE: Duration = Duration::from_secs(4);

/// Counts a submission's jobs as wanted until it is dropped.
struct UnderWay<'a> {
    wanted: &'a AtomicU64,
    jobs: u64,
}

impl<'a> UnderWay<'a> {
    fn begin(wanted: &'a AtomicU64, jobs: u64) -> Self {
        wanted.fetch_add(jobs, Ordering::SeqCst);
        Self { wanted, jobs }
    }
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.wanted.fetch_sub(self.jobs, Ordering::SeqCst);
    }
}

impl Monitor {
    pub(super) async fn submit(&self, by: Option<AttemptId>, submit: Submit) -> Result<Reply, GroupError> {
        // Until the storage nodes have vouched for this log, it may be one that has lost ids.
        if self.read(|state| state.past) != Past::Settled || !self.await_vouching().await {
            self.propose(Command::LeapJobIds).await?;
        }
        // Submissions that overlap may be admitted in any order, so each announces enough ids for all.
        let _under_way = UnderWay::begin(&self.announcements.wanted, submit.jobs());
        self.announcements.blocks.lock().note_submission(Instant::now());
        loop {
            let is_down = self.read(|state| {
                let nodes = state.members.of_role(Role::Storage).count();
                state.members.serving(Role::Storage).count() < nodes.clamp(1, DURABLE_COPIES)
            });
            let limit = if is_down { TIMEOUT_WHILE_STORAGE_IS_DOWN } else { ANNOUNCING_TIMEOUT };
            let ids = match timeout(limit, self.announce_ids()).await {
                _ if !self.has_room_to_queue(&submit.spec) => JobIds::NoRoom,
                Ok(ids) => ids?,
                Err(_) if is_down || submit.age >= PATIENCE => JobIds::FromClock,
                Err(_) => return Err(GroupError::Uncertain),
            };
            match self.propose_for(by, Ask::Submit(submit.clone(), ids)).await? {
                Reply::NeedsIds => {}
                reply @ Reply::Submitted(_)
                    if submit.spec.batch.is_some() && matches!(ids, JobIds::Announced { .. }) =>
                {
                    // The job is queued whether or not the storage nodes answer.
                    _ = timeout(limit / 2, self.report_given_ids()).await;
                    return Ok(reply);
                }
                reply => return Ok(reply),
            }
        }
    }

    /// An announced id may never have been given. This is proof that it was, so that a loss of its job is reported.
    async fn report_given_ids(&self) {
        let given = self.read(|state| state.high_water().job);
        let mut reported = self.announcements.reported.lock().await;
        if *reported < given {
            let introduction = self.introduction(None);
            if self.storage.ask(NamesRequest::Introduce(introduction)).await.is_ok() {
                *reported = introduction.high_water.job;
            }
        }
    }

    /// Waits for as long as the storage nodes have no leader.
    async fn announce_ids(&self) -> Result<JobIds, GroupError> {
        let Announcements { wanted, blocks, announcing, .. } = &self.announcements;
        let term = self.group.status().term;
        let earlier = self.announced_by_earlier_leaders(term).await?;
        let needed = || {
            let wanted = wanted.load(Ordering::SeqCst);
            JobId(self.read(|state| state.high_water().job).max(earlier).0 + wanted)
        };
        let (mine, _turn) = (needed(), announcing.lock().await);
        if let Some(last) = blocks.lock().covering(mine, term, Instant::now()) {
            return Ok(JobIds::Announced { earlier, last });
        }
        let (sent_at, spare) = (Instant::now(), blocks.lock().spare_ids());
        let last = self.announce(JobId(needed().0 + spare)).await?;
        blocks.lock().note_announced(Block { term, last, sent_at });
        Ok(JobIds::Announced { earlier, last })
    }

    /// Asks once in each term, before this leader announces any id of its own.
    async fn announced_by_earlier_leaders(&self, term: u64) -> Result<JobId, GroupError> {
        let mut known = self.announcements.earlier.lock().await;
        match *known {
            Some((asked_in, job)) if asked_in == term => Ok(job),
            _ => Ok(known.insert((term, self.announce(JobId(0)).await?)).1),
        }
    }

    async fn announce(&self, last: JobId) -> Result<JobId, GroupError> {
        match self.storage.ask(NamesRequest::AnnounceJob { last }).await {
            Ok(NamesReply::AnnouncedJob { highest }) => Ok(highest),
            _ => Err(GroupError::Uncertain),
        }
    }
}
