//! What the leader does unasked: it acts on the detector's verdicts, confirms fences, and cancels abandoned jobs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use sk_protocol::ids::{JobId, LogMark, NodeId, Role};
use sk_protocol::job::Timestamp;
use sk_protocol::manager::NodeStatus;
use sk_protocol::storage::{HighWater, Introduction, NamesReply, NamesRequest};
use sk_protocol::view::RackView;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;

use crate::leader::lending::{Lenders, lenders_among};
use crate::leader::moving::next_for_a_drain;
use crate::leader::resuming::has_retry_due;
use crate::monitor::Monitor;
use crate::state::{Command, MemberChange, Past, RackState, Reply};

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);
/// As often as a compute node measures its jobs.
const GAUGE_INTERVAL: Duration = Duration::from_millis(500);
const CHECKPOINT_SWEEP_INTERVAL: Duration = Duration::from_secs(60);
/// Each report costs the names group a commit.
const HIGH_WATER_PAUSE: Duration = Duration::from_millis(50);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// A queued job's `run` command asks after it every second.
const ABANDONED_AFTER: Duration = Duration::from_secs(10);
/// What an isolated node may take to kill its jobs, beyond its limit.
const KILLING_TIME: Duration = Duration::from_millis(1500);

impl Monitor {
    pub async fn do_duties(self: &Arc<Self>) -> anyhow::Result<()> {
        let mut group = self.group.watch();
        let mut leading = JoinSet::new();
        tokio::spawn(self.clone().compare_after_each_census());
        loop {
            let status = group.borrow_and_update().clone();
            self.heartbeats.report(NodeStatus {
                ready: status.caught_up,
                note: status.waiting,
                warning: status.shortage,
                ..NodeStatus::default()
            });
            if !status.is_leader {
                leading.shutdown().await;
            } else if leading.is_empty() {
                self.watched.lock().clear();
                leading.spawn(self.clone().act_on_verdicts());
                leading.spawn(self.clone().confirm_fences());
                leading.spawn(self.clone().compare_with_storage());
                leading.spawn(self.clone().outwait_fenced_nodes());
                leading.spawn(self.clone().cancel_abandoned_jobs());
                leading.spawn(self.clone().retry_moves());
                leading.spawn(self.clone().follow_gauges());
                leading.spawn(self.clone().forget_checkpoints());
                leading.spawn(self.clone().archive_ended_attempts());
                leading.spawn(self.clone().keep_announcing_ends());
                leading.spawn(self.clone().maintain_archive());
                leading.spawn(self.clone().adopt_lost_ends());
                leading.spawn(self.clone().raise_version());
            }
            group.changed().await?;
        }
    }

    async fn act_on_verdicts(self: Arc<Self>) {
        // A leader's first entry begins its era, and has whatever it would decide that its predecessor did not.
        self.decide_afresh().await;
        loop {
            self.pass_lost_views().await;
            let vouched_after = *self.vouched_after.borrow();
            if vouched_after.is_some_and(|censuses| self.proposer.allow_starts(censuses)) {
                self.decide_afresh().await;
            }
            // The detector's lock is never held while waiting for the state's.
            let (mut changes, past) =
                self.read(|state| (self.detector.lock().verdicts(&state.members), state.past));
            // So no job starts that the news of earlier managers would end.
            changes.retain(|change| {
                (past == Past::Settled && self.is_log_vouched_for())
                    || !matches!(change, MemberChange::Ready(node, _) if node.name.role == Role::Storage)
            });
            if changes.is_empty() {
                self.alarm.notified().await;
                continue;
            }
            for change in &changes {
                match change {
                    MemberChange::Suspect(node) => match self.detector.lock().sickness(node.name) {
                        Some(sickness) => {
                            tracing::warn!(?sickness, "suspecting {}, which is sick", node.name)
                        }
                        None => tracing::warn!("suspecting {}, which is silent", node.name),
                    },
                    MemberChange::Restore(node) => tracing::info!("{} is back in service", node.name),
                    MemberChange::Fence { node, why } => tracing::warn!("fencing {}, which {why}", node.name),
                    _ => {}
                }
            }
            if self.propose(Command::Members(changes)).await.is_err() {
                sleep(RETRY_PAUSE).await;
            }
        }
    }

    /// Logs an entry with no request, for the decisions that come with each.
    async fn decide_afresh(&self) {
        while self.propose(Command::Members(Vec::new())).await.is_err() {
            sleep(RETRY_PAUSE).await;
        }
    }

    /// A node with a view that this log has lost would ignore all of ours. The storage nodes may never have heard of it.
    async fn pass_lost_views(&self) {
        let high_water = HighWater { epoch: *self.newest_heard.lock(), ..HighWater::default() };
        if self.read(|state| state.past == Past::Settled && state.members.view.epoch < high_water.epoch) {
            _ = self.propose(Command::Introduced { had_others: false, high_water }).await;
        }
    }

    /// If most replicas' disks were emptied or are old, only the storage nodes know how far the log had come, and which
    /// job ids and epochs have been given out.
    async fn compare_with_storage(self: Arc<Self>) {
        let (mut applied, mut confirmed) = (self.group.applied(), None);
        loop {
            let censuses = *self.group.censuses().borrow();
            let (said, past) = (self.introduction(confirmed), self.read(|state| state.past));
            let answer = self.storage.ask(NamesRequest::Introduce(said)).await;
            if let Ok(NamesReply::Introduced { had_others, high_water, mark }) = answer
                && self.group.confirm(mark).await.is_ok()
                && ((past, high_water) == (Past::Settled, said.high_water)
                    || self.propose(Command::Introduced { had_others, high_water }).await.is_ok())
            {
                confirmed = Some(mark);
                self.note_vouching(censuses);
                while self.group.mark() == mark && applied.changed().await.is_ok() {}
            }
            sleep(HIGH_WATER_PAUSE).await;
        }
    }

    /// So that this replica can lead later on, though the storage nodes may be down by then.
    async fn compare_after_each_census(self: Arc<Self>) {
        let mut counts = self.group.censuses();
        _ = self.group.watch().wait_for(|status| status.caught_up).await;
        loop {
            while self.is_log_vouched_for() && counts.changed().await.is_ok() {}
            let censuses = *counts.borrow();
            let answer = self.storage.ask(NamesRequest::Introduce(self.introduction(None))).await;
            if let Ok(NamesReply::Introduced { mark, high_water, .. }) = answer
                && self.group.accounts_for(mark)
                && self.read(|state| state.high_water().join(high_water) == state.high_water())
            {
                self.note_vouching(censuses);
            }
            sleep(HIGH_WATER_PAUSE).await;
        }
    }

    fn note_vouching(&self, censuses: u64) {
        self.vouched_after.send_modify(|after| *after = Some(censuses).max(*after));
        self.alarm.notify_one();
    }

    pub fn introduction(&self, replaces: Option<LogMark>) -> Introduction {
        let group = self.group.id().expect("a replica that has caught up knows its group");
        Introduction {
            group,
            mark: self.group.mark(),
            high_water: self.read(RackState::high_water),
            replaces,
        }
    }

    /// A compute node's jobs are declared dead only once nothing that they do can reach a file.
    async fn confirm_fences(self: Arc<Self>) {
        let mut views = self.news.view.subscribe();
        let mut tasks = JoinSet::new();
        let mut under_way = BTreeMap::<NodeId, AbortHandle>::new();
        loop {
            let wanted = self.read(|state| {
                self.storage.learn_addresses(&state.members.view);
                state.members.unconfirmed_fences.clone()
            });
            // A later incarnation's fence covers the earlier ones.
            under_way
                .extract_if(.., |node, _| wanted.get(&node.name) != Some(&node.incarnation))
                .for_each(|(_, task)| task.abort());
            while tasks.try_join_next().is_some() {}
            for node in wanted.into_iter().map(|(name, incarnation)| NodeId { name, incarnation }) {
                under_way.entry(node).or_insert_with(|| tasks.spawn(self.clone().confirm_fence(node)));
            }
            views.changed().await.expect("the manager holds the sender");
        }
    }

    async fn confirm_fence(self: Arc<Self>, node: NodeId) {
        self.storage.fence(node).await;
        while self.read(|state| state.queue.doubt.awaits_archive)
            || !matches!(self.propose(Command::FenceHolds(node)).await, Ok(Reply::Done))
        {
            sleep(RETRY_PAUSE).await;
        }
        tracing::info!("the fence of {} holds, and its jobs have ended", node.name);
    }

    /// Once its fence holds, nobody tells a node that it is in the rack, so it kills its jobs within the limit.
    async fn outwait_fenced_nodes(self: Arc<Self>) {
        let mut held_since = BTreeMap::<NodeId, Instant>::new();
        loop {
            sleep(MAINTENANCE_INTERVAL).await;
            held_since = self.read(|RackState { members, .. }| {
                let held = members
                    .lingering
                    .iter()
                    .filter(|(name, _)| !members.unconfirmed_fences.contains_key(name));
                let nodes = held.map(|(&name, &incarnation)| NodeId { name, incarnation });
                nodes
                    .map(|node| (node, held_since.get(&node).copied().unwrap_or_else(Instant::now)))
                    .collect()
            });
            for (&node, since) in &held_since {
                // Ours counts too, as an override may have lost the node's word.
                let its_own = self.read(|state| state.members.isolation_limits.get(&node.name).copied());
                let limit = its_own.unwrap_or_default().max(self.config.isolation_limit());
                if since.elapsed().saturating_sub(KILLING_TIME) > limit {
                    let _ = self.propose(Command::JobsGone(node)).await;
                }
            }
        }
    }

    /// The leader decides only when it makes an entry, so on a quiet rack the next try to move or resume a job needs an empty one.
    /// So does the news that an urgent job is idle, or is so no more.
    async fn retry_moves(self: Arc<Self>) {
        let mut known_lenders = Lenders::new();
        loop {
            sleep(MAINTENANCE_INTERVAL).await;
            let (now, upgraded) = (Timestamp::now(), self.survey(|survey| survey.upgraded_compute_nodes()));
            self.proposer.set_upgraded(upgraded.clone());
            let lenders = self.survey(|survey| lenders_among(&survey.state.queue, &survey.idle_jobs()));
            self.proposer.set_lenders(lenders.clone());
            let is_due = self.read(|state| {
                next_for_a_drain(state, &upgraded, now).is_some() || has_retry_due(&state.queue, now)
            });
            if (is_due || lenders != known_lenders)
                && self.propose(Command::Members(Vec::new())).await.is_ok()
            {
                known_lenders = lenders;
            }
        }
    }

    /// What jobs use changes with no entry, so that too needs an empty one, if it could let a job start.
    async fn follow_gauges(self: Arc<Self>) {
        let mut decided_by = Arc::default();
        loop {
            let gauges = Arc::new(self.survey(|survey| survey.gauges()));
            self.proposer.set_gauges(gauges.clone());
            let is_due = gauges != decided_by && self.read(could_start_more);
            if is_due && self.propose(Command::Members(Vec::new())).await.is_ok() {
                decided_by = gauges;
            }
            sleep(GAUGE_INTERVAL).await;
        }
    }

    /// Removes from the names group the checkpoints that no job will go on from.
    async fn forget_checkpoints(self: Arc<Self>) {
        let (mut listed, mut views) = (None, self.news.view.subscribe());
        loop {
            // A node that has yet to hear of its job's end may still save one, so look now and then in any case.
            let has_changed = |view: &Arc<RackView>| listed.as_ref() != Some(&view.checkpoints);
            _ = tokio::time::timeout(CHECKPOINT_SWEEP_INTERVAL, views.wait_for(has_changed)).await;
            let view = views.borrow().clone();
            let sweep = async {
                // A stay is listed before it saves anything, so this order of reads cannot catch a new one.
                let mut found = self.storage.list_checkpoints().await.ok()?;
                let is_listed = |state: &RackState, job| state.queue.checkpoints.contains_key(&job);
                self.group.read(|it| found.retain(|id| !is_listed(&it.state, id.job))).await.ok()?;
                if found.is_empty() { Some(()) } else { self.storage.forget_checkpoints(found).await.ok() }
            };
            listed = sweep.await.map(|()| view.checkpoints.clone());
            sleep(MAINTENANCE_INTERVAL).await;
        }
    }

    /// What fails here is simply found again in the next round.
    async fn cancel_abandoned_jobs(self: Arc<Self>) {
        loop {
            let slept = Instant::now();
            sleep(MAINTENANCE_INTERVAL).await;
            let queued = self.read(|state| state.queue.queued_attached_jobs().collect());
            let abandoned = self.abandoned_among(queued, slept);
            if !abandoned.is_empty() {
                let _ = self.propose(Command::Abandoned(abandoned)).await;
            }
        }
    }

    /// The queued jobs that nobody has asked after for too long. `slept` is when this replica last looked.
    fn abandoned_among(&self, queued: Vec<JobId>, slept: Instant) -> Vec<JobId> {
        let mut watched = self.watched.lock();
        let now = Instant::now();
        // After a pause of our own, nobody has had the chance to ask.
        let last_asked = |job| watched.get(&job).copied().filter(|_| now - slept < ABANDONED_AFTER / 2);
        *watched = queued.into_iter().map(|job| (job, last_asked(job).unwrap_or(now))).collect();
        watched.iter().filter(|(_, asked)| now - **asked > ABANDONED_AFTER).map(|(job, _)| *job).collect()
    }
}

/// Whether jobs wait although some CPU is free.
fn could_start_more(RackState { members, queue, .. }: &RackState) -> bool {
    !(queue.runnable.is_empty() && queue.resuming.is_empty())
        && members.usable(Role::Compute).any(|(node, member)| queue.load_of(node.name).1 < member.cpus)
}
