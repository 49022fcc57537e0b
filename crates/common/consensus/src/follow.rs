//! Turns Raft's metrics into a [`GroupStatus`].

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use openraft::async_runtime::WatchReceiver;
use openraft::type_config::alias::SerdeInstantOf;
use openraft::{ChangeMembers, Raft, RaftMetrics, ServerState};

use crate::census::Obstacle;
use crate::machine::{Driver, StateMachine};
use crate::replica::{LEADERS_LEASE, Replica};
use crate::status::GroupStatus;
use crate::{LogId, MemberId, Types};

const TICK: Duration = Duration::from_millis(40);
/// A member or a quorum that has been silent this long is reported as missing.
const SILENCE: Duration = Duration::from_millis(1000);
/// Some entries that are in the snapshot stay for followers that lag, but Raft bounds only their number.
const KEPT_LOG_BYTES: usize = 4 << 20;
/// Until then a missing member may simply be starting, and an override would be bad advice.
const ORDINARY_RESTART: Duration = Duration::from_secs(if cfg!(test) { 1 } else { 15 });

impl<S: StateMachine> Replica<S> {
    pub fn report(&self, obstacle: &Obstacle) {
        let list = |members: &BTreeSet<MemberId>, separator| {
            members.iter().map(|member| self.name_of(*member).to_string()).collect::<Vec<_>>().join(separator)
        };
        let until = |event: &str| {
            let me = self.name_of(self.me);
            format!("{me} has restarted and cannot tell whether its disk is current until {event}")
        };
        let sides = |racks: &[BTreeSet<MemberId>]| {
            racks.iter().map(|disks| list(disks, ",")).collect::<Vec<_>>().join(" and of ")
        };
        let waiting = match obstacle {
            Obstacle::Unheard(missing) if self.started.elapsed() <= ORDINARY_RESTART => {
                until(&format!("{} answers", list(missing, " and ")))
            }
            Obstacle::Unheard(missing) => until(&format!(
                "{} answers; start it, or if it is gone for good, run `splitkernel recover --without {}`, which may \
                 lose the latest changes",
                list(missing, " and "),
                list(missing, ",")
            )),
            Obstacle::Doubt => until("the others answer again"),
            Obstacle::NoRoster => until(&format!("the managers say which {} nodes there are", self.role)),
            Obstacle::Rivals(racks) => format!(
                "the disks of {} are from different racks; start the other nodes, or take out the wrong disks",
                sides(racks)
            ),
            Obstacle::NoWitnesses => until("most managers answer"),
            Obstacle::Behind => format!(
                "the {} nodes have lost changes that they had confirmed, so most of their disks are old, empty or \
                 another rack's; put the newest disks back, or run `splitkernel recover --accept-loss` to go on \
                 without those changes",
                self.role
            ),
            Obstacle::LogLost(witnesses) => format!(
                "no {} node has the rack's log; put a member's disk back, or to start with nothing, empty the disk of {}",
                self.role,
                list(witnesses, " and ")
            ),
        };
        let is_behind = *obstacle == Obstacle::Behind;
        let before = self.obstacle.lock().replace((obstacle.clone(), waiting.clone()));
        if is_behind && before.is_none_or(|(before, _)| before != *obstacle) {
            tracing::error!("{waiting}");
        }
        if self.raft.get().is_none() {
            self.publish(GroupStatus { waiting: Some(waiting), is_behind, ..GroupStatus::default() });
        }
    }

    /// Looks after a running Raft, until it fails.
    pub async fn follow(
        &self,
        raft: &Raft<Types, Driver<S>>,
        newest_log: Option<LogId>,
    ) -> anyhow::Result<()> {
        let metrics = raft.metrics();
        let (mut may_stand, mut trimmed_for) = (false, None);
        let mut applied_lately = [None; (SILENCE.as_millis() / TICK.as_millis()) as usize];
        loop {
            self.pauses.lock().tick(self.started.elapsed());
            let metrics = metrics.borrow_watched().clone();
            metrics.running_state.clone()?;
            let owed = *self.owed_log.lock();
            if !may_stand && self.log.last() >= owed {
                may_stand = true;
                *self.owed_log.lock() = None;
                raft.runtime_config().elect(true);
            }
            if self.machine.snapshot_is_due() && !self.waits_for_its_disk() {
                raft.trigger().snapshot().await?;
            }
            if metrics.current_leader != Some(self.me) || metrics.snapshot != trimmed_for {
                self.draft.free();
            }
            if let Some(end) = metrics.snapshot.filter(|&end| trimmed_for.replace(end) != Some(end))
                && let Some(index) =
                    self.log.excess(end, KEPT_LOG_BYTES.max(self.machine.snapshot_bytes() / 8))
            {
                raft.trigger().purge_log(index).await?;
            }
            applied_lately.rotate_left(1);
            let due = std::mem::replace(applied_lately.last_mut().expect("not empty"), metrics.last_applied);
            self.publish(self.describe(&metrics, newest_log, due));
            tokio::time::sleep(TICK).await;
        }
    }

    /// A change of members takes two entries, and whoever asked for it may be gone after the first. Never returns.
    pub async fn finish_changes_of_members(&self, raft: &Raft<Types, Driver<S>>) -> anyhow::Result<()> {
        loop {
            tokio::time::sleep(TICK).await;
            let is_joint = self.machine.applied.read().membership.membership().get_joint_config().len() > 1;
            if is_joint && self.status.borrow().is_leader {
                // Adding nobody to the newer set of voters makes it the only one.
                let finish = raft.change_membership(ChangeMembers::AddVoterIds(BTreeSet::new()), false);
                _ = tokio::time::timeout(SILENCE, finish).await;
            }
        }
    }

    /// Whether the leader's lease has run out only because this replica has not run, or may have done so `since`.
    pub fn has_slept_through_the_lease(&self, raft: &Raft<Types, Driver<S>>, since: Instant) -> bool {
        let metrics = raft.metrics();
        let metrics = metrics.borrow_watched();
        let contacts = [&metrics.last_leader_contact, &metrics.last_quorum_acked].into_iter().flatten();
        let silence = contacts.map(|time| openraft::Instant::elapsed(&**time)).min();
        silence.is_some_and(|silence| {
            (silence >= LEADERS_LEASE || silence < since.elapsed())
                && self.running_part(silence) < LEADERS_LEASE
        })
    }

    fn running_part(&self, span: Duration) -> Duration {
        self.pauses.lock().running_part(span, self.started.elapsed())
    }

    /// A voter lags if it lacks `due`, which was applied a while ago.
    fn describe(
        &self,
        metrics: &RaftMetrics<Types>,
        newest_log: Option<LogId>,
        due: Option<LogId>,
    ) -> GroupStatus {
        let recent = |time: Option<&SerdeInstantOf<Types>>| {
            time.is_some_and(|time| self.running_part(openraft::Instant::elapsed(&**time)) < SILENCE)
        };
        let voters: Vec<_> = metrics.membership_config.voter_ids().collect();
        let applied_this_term =
            metrics.last_applied.is_some_and(|last| last.leader_id == metrics.vote.leader_id);
        let is_leader = metrics.state == ServerState::Leader
            && applied_this_term
            && (voters == [self.me] || recent(metrics.last_quorum_acked.as_ref()));
        let leader = metrics.current_leader.filter(|leader| {
            if *leader == self.me { is_leader } else { recent(metrics.last_leader_contact.as_ref()) }
        });
        let is_current = |voter: &MemberId| {
            let heard = metrics.heartbeat.as_ref().and_then(|heard| heard.get(voter)?.as_ref());
            let matched = metrics.replication.as_ref().and_then(|matched| *matched.get(voter)?);
            *voter == self.me || (recent(heard) && matched.is_some() && matched >= due)
        };
        let lagging = voters.iter().filter(|voter| is_leader && !is_current(voter));
        let waiting = (leader.is_none() && voters.contains(&self.me)).then(|| {
            let names: Vec<_> = voters.iter().map(|voter| self.name_of(*voter).to_string()).collect();
            format!(
                "the {} nodes have no leader; most of {} must be up, or be replaced under the same name",
                self.role,
                names.join(", ")
            )
        });
        let obstacle = self.obstacle.lock().clone();
        GroupStatus {
            leader: leader.map(|leader| self.name_of(leader)),
            term: metrics.current_term,
            is_leader,
            caught_up: self.status.borrow().caught_up
                || (applied_this_term && metrics.last_applied >= newest_log),
            voters: voters.iter().map(|voter| self.name_of(*voter)).collect(),
            lagging: lagging.map(|voter| self.name_of(*voter)).collect(),
            slow: self.succession.lock().slow_peers(self.started.elapsed()).collect(),
            is_behind: matches!(obstacle, Some((Obstacle::Behind, _))),
            waiting: obstacle.map(|(_, words)| words).or(waiting),
            shortage: None,
        }
    }

    fn publish(&self, mut status: GroupStatus) {
        self.status.send_if_modified(|current| {
            // The disk keeps that up to date, and it explains why no leader is heard.
            status.shortage.clone_from(&current.shortage);
            status.waiting.take_if(|_| status.shortage.is_some());
            if status.leader != current.leader {
                tracing::info!(leader = ?status.leader, term = status.term, "the group's leader changed");
            }
            std::mem::replace(current, status.clone()) != status
        });
    }
}
