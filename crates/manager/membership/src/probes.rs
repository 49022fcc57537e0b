//! Measures the link to a peer that seems out of reach or slow, and tells the manager for as long as it is.
//!
//! A probe is a new connection, and some data there and back. So it fails on a link that is cut, late, narrow or lossy,
//! whether or not work still goes that way, and passes on one whose ends are merely busy with their queues.
//!
//! On a host that is short of CPU time the handshake waits longest, since the data is moved by urgent threads. So it
//! gets far longer for as long as the peer's kernel answers pings.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use sk_protocol::ids::{NodeId, NodeName, Role};
use sk_protocol::manager::{PROBES, Unreachable};
use sk_protocol::view::{MemberState, RackView};
use sk_transport::{NodeContext, answers_within, ping};
use tokio::time::{sleep, timeout};

use crate::exchange::{self, BUSY_TIMEOUT_FACTOR, Stopwatch};
use crate::heartbeat::{Heartbeats, spawn_urgent_thread};

const PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_millis(400);
/// Probes of a slow link are a greater burden.
const PAUSE_MAX_IF_SLOW: Duration = Duration::from_secs(2);
const PAUSE_MAX_IF_CROWDED: Duration = Duration::from_secs(5);
/// A peer that has passed is left alone for this long, however many alarms there are.
const REST: Duration = Duration::from_millis(300);
/// The rest doubles with each false alarm in a row, up to this much for each node of the rack. An overloaded peer alarms
/// all of them, so it then has to echo about a hundred probes a second at most.
const REST_PER_NODE: Duration = Duration::from_millis(10);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);
/// How many other peers a node tries, to show whether the fault is at its own end.
const SURVEY_PEERS: usize = 3;
/// So many complaints show all that a survey could. On an overloaded rack each survey would otherwise lead to more, until
/// every node probed every other.
const ENOUGH_COMPLAINTS: usize = 8;
const SURVEY_INTERVAL: Duration = Duration::from_millis(800);

/// Needs no membership, since peers may ask before this node has heard that it has joined.
pub fn answer_probes(context: &NodeContext) -> io::Result<()> {
    let mut links = context.listener.accept(PROBES);
    spawn_urgent_thread("probes")?.spawn(async move {
        while let Some((_, link)) = links.recv().await {
            tokio::spawn(timeout(ANSWER_TIMEOUT, exchange::echo(link)));
        }
    });
    Ok(())
}

pub struct Prober {
    context: NodeContext,
    heartbeats: Arc<Heartbeats>,
    limit: Duration,
    under_way: Mutex<BTreeSet<NodeId>>,
    surveyed: Mutex<BTreeMap<Role, Instant>>,
    /// When each peer's last rest ended, and how long it was.
    rests: Mutex<BTreeMap<NodeName, (Instant, Duration)>>,
}

impl Prober {
    pub fn start(context: &NodeContext, heartbeats: Arc<Heartbeats>) -> Arc<Self> {
        let prober = Arc::new(Self {
            context: context.clone(),
            heartbeats,
            limit: Duration::from_millis(context.config.silence_ms) * 2 / 5,
            under_way: Mutex::default(),
            surveyed: Mutex::default(),
            rests: Mutex::default(),
        });
        let observer = prober.clone();
        context.endpoint.on_trouble(move |name| {
            let incarnation = observer.view().members.get(&name).map(|member| member.incarnation);
            incarnation.into_iter().for_each(|incarnation| observer.check(NodeId { name, incarnation }));
        });
        if context.name.role == Role::Compute {
            // It may have been fenced for its links, and should then get no jobs to lose.
            [Role::Memory, Role::Storage].into_iter().for_each(|role| prober.survey(role));
            prober.heartbeats.spawn(prober.clone().vouch_for_suspects());
        }
        prober
    }

    /// Sent at once, since it may be the first news of a crash.
    pub fn was_refused_by(self: &Arc<Self>, peer: NodeId) {
        if !self.view().is_fenced(peer) {
            self.heartbeats.complain(peer, Some(Unreachable::Refused));
            self.check(peer);
        }
    }

    /// Never blocks.
    pub fn check(self: &Arc<Self>, peer: NodeId) {
        if peer.name.role != Role::Manager
            && peer.name != self.context.name
            && self.under_way.lock().insert(peer)
        {
            self.heartbeats.spawn(self.clone().probe_until_it_passes(peer));
        }
    }

    async fn probe_until_it_passes(self: Arc<Self>, peer: NodeId) {
        let began = Instant::now();
        let mut last = None;
        let mut has_surveyed = false;
        let mut complain = |how| {
            self.heartbeats.complain(peer, Some(how));
            if how != Unreachable::Refused
                && !std::mem::replace(&mut has_surveyed, true)
                && self.heartbeats.complaint_count() < ENOUGH_COMPLAINTS
            {
                self.survey(peer.name.role);
            }
        };
        while let Some(address) = self.address_of(peer) {
            let is_late = |how| complain(last.filter(|&how| how == Unreachable::Slow).unwrap_or(how));
            last = self.probe(peer.name, &address, is_late).await;
            let Some(how) = last else { break };
            complain(how);
            sleep(pause_after(how, began.elapsed(), self.heartbeats.complaint_count())).await;
        }
        self.heartbeats.complain(peer, None);
        let rest_ends = Instant::now() + self.next_rest(peer.name, began);
        sleep(REST).await;
        // A refusal is no false alarm, so it cuts a long rest short.
        while Instant::now() < rest_ends && !self.heartbeats.complains_of(peer) {
            sleep(REST).await;
        }
        self.under_way.lock().remove(&peer);
        // A refusal that came meanwhile found this probe under way, and would otherwise stand for ever.
        if self.heartbeats.complains_of(peer) {
            self.check(peer);
        }
    }

    /// For a peer whose probes began at `alarm`, and have now passed.
    fn next_rest(&self, peer: NodeName, alarm: Instant) -> Duration {
        let longest = REST.max(REST_PER_NODE * self.view().members.len() as u32);
        let mut rests = self.rests.lock();
        let recent = rests.get(&peer).filter(|&&(ended, _)| alarm < ended + longest);
        let rest = recent.map_or(REST, |&(_, last)| longest.min(2 * last));
        rests.insert(peer, (Instant::now() + rest, rest));
        rest
    }

    /// Calls `is_late` if that is clear before the outcome is.
    async fn probe(
        &self,
        peer: NodeName,
        address: &str,
        mut is_late: impl FnMut(Unreachable),
    ) -> Option<Unreachable> {
        let connect = || self.context.endpoint.connect(peer, address, PROBES);
        let mut connecting = pin!(connect());
        let (link, was_late) = tokio::select! {
            biased;
            link = &mut connecting => (link, false),
            () = self.handshake_is_overdue(address) => {
                is_late(Unreachable::Silent);
                // A handshake takes so many round trips that a delayed node would be fenced as cut off meanwhile.
                let tell_slow_from_cut = async {
                    if !ping(address).await && answers_within(address, self.limit * BUSY_TIMEOUT_FACTOR).await {
                        is_late(Unreachable::Slow);
                    }
                    std::future::pending().await
                };
                tokio::select! {
                    link = connecting => (link, true),
                    never = tell_slow_from_cut => never,
                }
            }
        };
        let link = match link {
            // It may only have waited for an outage to end, which a second one shows.
            Ok(_) if was_late => tokio::select! {
                biased;
                link = connect() => link.ok(),
                () = self.handshake_is_overdue(address) => None,
            },
            Ok(link) => Some(link),
            Err(error) if error.is_refused_or_reset() => return Some(Unreachable::Refused),
            Err(_) => return Some(Unreachable::Silent),
        };
        let Some(link) = link else { return Some(Unreachable::Slow) };
        (!exchange::passes(link, address, self.limit, peer.role == Role::Memory).await.unwrap_or(false))
            .then_some(Unreachable::Slow)
    }

    async fn handshake_is_overdue(&self, address: &str) {
        let began = Stopwatch::start();
        sleep(self.limit / 2).await;
        while began.elapsed() < self.limit * BUSY_TIMEOUT_FACTOR
            && answers_within(address, self.limit / 4).await
        {
            sleep(self.limit / 4).await;
        }
        sleep(self.limit.saturating_sub(began.elapsed())).await;
    }

    fn survey(self: &Arc<Self>, role: Role) {
        let mut surveyed = self.surveyed.lock();
        if surveyed.get(&role).is_some_and(|at| at.elapsed() < SURVEY_INTERVAL) {
            return;
        }
        surveyed.insert(role, Instant::now());
        let (view, under_way) = (self.view(), self.under_way.lock().clone());
        let others = members(&view, role, MemberState::Up)
            .filter(|peer| peer.name != self.context.name && !under_way.contains(peer));
        others.choose_multiple(&mut rand::rng(), SURVEY_PEERS).into_iter().for_each(|peer| self.check(peer));
    }

    /// The manager gives up a silent memory node that has pages only if no compute node reaches it either.
    async fn vouch_for_suspects(self: Arc<Self>) {
        loop {
            let view = self.view();
            let suspects = members(&view, Role::Memory, MemberState::Suspected);
            suspects.filter(|peer| view.placement.uses(peer.name)).for_each(|peer| self.check(peer));
            sleep(Duration::from_secs(1)).await;
        }
    }

    fn address_of(&self, peer: NodeId) -> Option<String> {
        let view = self.view();
        view.members.get(&peer.name).filter(|_| !view.is_fenced(peer)).map(|member| member.address.clone())
    }

    fn view(&self) -> Arc<RackView> {
        self.heartbeats.view.borrow().clone()
    }
}

/// Before the next probe of a peer that has failed for this long, while so many complaints stand.
fn pause_after(how: Unreachable, failing_for: Duration, complaints: usize) -> Duration {
    let pause = failing_for / 10;
    let pause = if how == Unreachable::Slow {
        pause.min(PAUSE_MAX_IF_SLOW)
    } else {
        pause.clamp(PAUSE_MIN, PAUSE_MAX)
    };
    // The more peers fail, the likelier it is that overload is the cause, which probes add to.
    let crowding = PAUSE_MAX * complaints.saturating_sub(ENOUGH_COMPLAINTS) as u32;
    pause.max(crowding.min(failing_for).min(PAUSE_MAX_IF_CROWDED))
}

fn members(view: &RackView, role: Role, state: MemberState) -> impl Iterator<Item = NodeId> {
    let matching =
        view.members.iter().filter(move |(name, member)| name.role == role && member.state == state);
    matching.map(|(&name, member)| NodeId { name, incarnation: member.incarnation })
}
