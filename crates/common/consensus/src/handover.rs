//! Feeds a replica's [`Succession`], and carries out what it decides.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::Raft;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

use crate::machine::{Driver, StateMachine};
use crate::messages::{Request, Response};
use crate::network::{Connector, Purpose};
use crate::replica::Replica;
use crate::{MemberId, Succession, Types};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(4);
/// Raft would have the old leader stand again after half a second, before a slow link has carried the handover.
const ABSTAIN_FOR: Duration = Duration::from_secs(3);
/// The leader's last entries may take seconds to cross a slow link. They are not committed, so they can be done without.
const WAIT_FOR_THE_LOG: Duration = Duration::from_millis(100);
const WAIT_FOR_THE_SUCCESSOR: Duration = Duration::from_millis(200);
const STANDS_IN_MAX: usize = 3;
/// The followers can commit without the leader's disk, which would hide that it is stuck.
const STUCK_AFTER_TICKS: u32 = 50;

impl<S: StateMachine> Replica<S> {
    /// Returns only if Raft has stopped.
    pub async fn yield_to_fitter(
        &self,
        raft: &Raft<Types, Driver<S>>,
        connector: &Connector,
    ) -> anyhow::Result<()> {
        let now = || self.started.elapsed();
        let mut ticks = interval(Succession::TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut being_asked = BTreeSet::new();
        let mut calls = FuturesUnordered::new();
        let mut abstains_until = None;
        let (mut last_write, mut ticks_in_it) = (None, 0);
        loop {
            tokio::select! {
                Some((member, asked, response)) = calls.next() => {
                    let (mut succession, peer) = (self.succession.lock(), self.name_of(member));
                    match response {
                        Some(Response::Fitness(fitness)) => succession.answered(peer, asked, now(), fitness),
                        _ => succession.failed(peer),
                    }
                    being_asked.remove(&member);
                    continue;
                }
                _ = ticks.tick() => {}
            }
            let write = self.log.write_under_way();
            ticks_in_it = if write.is_some() && write == last_write { ticks_in_it + 1 } else { 0 };
            last_write = write;
            self.succession
                .lock()
                .set_disk_stuck(ticks_in_it > STUCK_AFTER_TICKS || self.waits_for_its_disk());
            let peers = self.other_voters(raft);
            let names: BTreeSet<_> = peers.keys().map(|&member| self.name_of(member)).collect();
            self.succession.lock().set_peers(&names);
            for (member, address) in peers.into_iter().filter(|&(member, _)| being_asked.insert(member)) {
                let (connection, asked) = (connector.standing(member, &address, Purpose::Timing), now());
                self.succession.lock().asked(self.name_of(member), asked);
                calls.push(async move {
                    let response = connection.call(Request::Fitness, ANSWER_TIMEOUT).await;
                    (member, asked, response)
                });
            }
            if abstains_until.take_if(|until| now() >= *until).is_some() {
                raft.runtime_config().elect(true);
            }
            let is_leader = self.status.borrow().is_leader && abstains_until.is_none();
            let successor = self.succession.lock().tick(now(), is_leader);
            if let Some(successor) = successor {
                let fitness = self.succession.lock().fitness(now());
                tracing::warn!(?fitness, "handing over to {successor}, which is better connected");
                raft.runtime_config().elect(false);
                abstains_until = Some(now() + ABSTAIN_FOR);
                raft.trigger().transfer_leader(successor.index.into()).await?;
            }
        }
    }

    /// A spare has none.
    pub fn other_voters(&self, raft: &Raft<Types, Driver<S>>) -> BTreeMap<MemberId, String> {
        let members = raft.metrics().borrow_watched().membership_config.clone();
        let address = |voter| Some((voter, members.get_node(&voter)?.addr.clone()));
        let mut voters: BTreeMap<_, _> = members.voter_ids().filter_map(address).collect();
        voters.remove(&self.me).map(|_| voters).unwrap_or_default()
    }

    /// Every follower is told of a handover, and the successor stands at once.
    pub async fn take_over(&self, raft: &Raft<Types, Driver<S>>, request: TransferLeaderRequest<Types>) {
        let (old, successor) = (*request.from_leader(), *request.to_node_id());
        if self.last_handover.lock().replace((old, successor)) == Some((old, successor)) {
            return;
        }
        // The leader's link may have lost the others' copies, and without them no vote is given.
        let others =
            self.other_voters(raft).into_iter().filter(|(member, _)| *member != old.leader_id.node_id);
        for (member, address) in others {
            let connector = self.connector.get().expect("it is set before Raft starts");
            let (link, request) = (connector.standing(member, &address, Purpose::Handover), request.clone());
            tokio::spawn(async move { link.call(Request::TakeOver(request), ANSWER_TIMEOUT).await });
        }
        tracing::info!("the leader hands over to {}", self.name_of(successor));
        if !matches!(timeout(WAIT_FOR_THE_LOG, raft.handle_transfer_leader(request)).await, Ok(Ok(Ok(())))) {
            _ = raft.handle_transfer_leader(TransferLeaderRequest::new(old, successor, None)).await;
        }
        // The successor loses if this replica has more of the log.
        for _ in (0..STANDS_IN_MAX).take_while(|_| successor != self.me) {
            sleep(WAIT_FOR_THE_SUCCESSOR).await;
            if self.log.vote().is_some_and(|vote| vote.committed && vote != old) {
                return;
            }
            // A late entry from the old leader may have renewed its lease.
            _ = raft.handle_transfer_leader(TransferLeaderRequest::new(old, successor, None)).await;
            _ = raft.trigger().elect(true).await;
        }
    }
}
