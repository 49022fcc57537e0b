//! Measures the link to a peer that seems out of reach or slow, and tells the manager for as long as it is.
//!
//! A probe is a new connection, and some data there and back. So it fails on a link that is cut, late, narrow or lossy,
//! whether or not work still goes that way, and passes on one whose ends are merely busy with their queues.
//!
//! On a host that is short of CPU time, only the handshake waits for it: the data is moved by urgent threads. So a
//! handshake gets far longer for as long as the peer's kernel answers pings.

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
use sk_transport::{Link, NodeContext, Payload, answers_within, ping};
use tokio::time::{sleep, timeout};

use crate::heartbeat::{Heartbeats, spawn_urgent_thread};
use crate::traffic::Traffic;

/// With the default limit, a link passes from about 16 Mbit/s. Each piece waits for the one before, as in TCP's slow
/// start, since whole probes of a few peers would fill a narrow link's queue for seconds.
const PIECE_BYTES: [usize; 4] = [24 << 10, 48 << 10, 96 << 10, 216 << 10];
/// Each lost packet that has none behind it stalls TCP for 0.2 s. So a link to a memory node fails if it loses this many
/// in this many round trips of a byte, which one that loses a packet in twenty nearly always does.
const LOSSES_MAX: u32 = 3;
const ROUND_TRIPS: usize = 200;
const WIDE_BYTES_PER_SECOND: u64 = 2 << 20;
const TRAFFIC_SAMPLE: Duration = Duration::from_millis(150);
const PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_secs(2);
/// A peer that has passed is left alone for this long, however many alarms there are.
const REST: Duration = Duration::from_millis(300);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// How many times the limit a handshake may take on a link that seems well.
const BUSY_TIMEOUT_FACTOR: u32 = 5;
/// How many other peers a node tries, to show whether the fault is at its own end.
const SURVEY_PEERS: usize = 3;
const SURVEY_INTERVAL: Duration = Duration::from_millis(800);

/// Needs no membership, since peers may ask before this node has heard that it has joined.
pub fn answer_probes(context: &NodeContext) -> io::Result<()> {
    let mut links = context.listener.accept(PROBES);
    spawn_urgent_thread("probes")?.spawn(async move {
        while let Some((_, link)) = links.recv().await {
            tokio::spawn(timeout(ANSWER_TIMEOUT, echo(link)));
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
}

impl Prober {
    pub fn start(context: &NodeContext, heartbeats: Arc<Heartbeats>) -> Arc<Self> {
        let prober = Arc::new(Self {
            context: context.clone(),
            heartbeats,
            limit: Duration::from_millis(context.config.silence_ms) * 2 / 5,
            under_way: Mutex::default(),
            surveyed: Mutex::default(),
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
        if matches!(peer.name.role, Role::Memory | Role::Storage)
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
            if how != Unreachable::Refused && !std::mem::replace(&mut has_surveyed, true) {
                self.survey(peer.name.role);
            }
        };
        while let Some(address) = self.address_of(peer) {
            let is_late = |how| complain(last.filter(|&how| how == Unreachable::Slow).unwrap_or(how));
            last = self.probe(peer.name, &address, is_late).await;
            let Some(how) = last else { break };
            complain(how);
            // Only probes of a slow link are a burden.
            sleep(if how == Unreachable::Slow { (began.elapsed() / 10).min(PAUSE_MAX) } else { PAUSE_MIN })
                .await;
        }
        self.heartbeats.complain(peer, None);
        sleep(REST).await;
        self.under_way.lock().remove(&peer);
        // A refusal that came meanwhile found this probe under way, and would otherwise stand for ever.
        if self.heartbeats.complains_of(peer) {
            self.check(peer);
        }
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
        (!exchange(link, self.limit, peer.role == Role::Memory).await.unwrap_or(false))
            .then_some(Unreachable::Slow)
    }

    async fn handshake_is_overdue(&self, address: &str) {
        let began = Instant::now();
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

/// Says how much this machine is carrying, as soon as each piece has come or seems slow to.
async fn echo(link: Link) -> io::Result<()> {
    let (mut link, traffic) = (link.into_async()?, Traffic::from_now());
    for _ in PIECE_BYTES {
        let mut received = timeout(TRAFFIC_SAMPLE, link.receive::<Payload>()).await;
        link.send(&traffic.bytes_per_second()).await?;
        if received.is_err() {
            received = Ok(link.receive().await);
        }
        let Some(piece) = received?? else { break };
        link.send(&piece).await?;
    }
    while let Some(byte) = link.receive::<u8>().await? {
        link.send(&byte).await?;
    }
    Ok(())
}

/// Whether the data came back in time, or else had to share the link with much other traffic at both ends.
async fn exchange(link: Link, limit: Duration, counts_losses: bool) -> io::Result<bool> {
    let retransmissions = link.count_retransmissions();
    let ((mut reader, mut writer), traffic) = (link.into_async()?.split(), Traffic::from_now());
    let mut peers_rate = 0;
    let pieces = async {
        for bytes in PIECE_BYTES {
            let receive = async {
                peers_rate = reader.receive().await?.unwrap_or(0);
                reader.receive::<Payload>().await
            };
            let piece = Payload::from(vec![0; bytes]);
            if tokio::try_join!(writer.send(&piece), receive)?.1.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    };
    match timeout(limit, pieces).await {
        Ok(Ok(true)) if counts_losses => {}
        Ok(outcome) => return outcome,
        Err(_) => return Ok(traffic.bytes_per_second().min(peers_rate) >= WIDE_BYTES_PER_SECOND),
    }
    // Only losses count here, and not time, which a busy host takes as well. A link that has had none is soon let off.
    let (began, before) = (Instant::now(), retransmissions());
    for _ in 0..ROUND_TRIPS {
        let losses = retransmissions() - before;
        if losses >= LOSSES_MAX || began.elapsed() > limit / 4 + limit * losses {
            break;
        }
        writer.send(&0u8).await?;
        if timeout(2 * limit, reader.receive::<u8>()).await.is_err() {
            return Ok(retransmissions() - before < LOSSES_MAX - 1);
        }
    }
    Ok(retransmissions() - before < LOSSES_MAX)
}

fn members(view: &RackView, role: Role, state: MemberState) -> impl Iterator<Item = NodeId> {
    let matching =
        view.members.iter().filter(move |(name, member)| name.role == role && member.state == state);
    matching.map(|(&name, member)| NodeId { name, incarnation: member.incarnation })
}

#[cfg(test)]
mod tests {
    use sk_transport::{Authority, Endpoint, Listener, Peer};

    use super::*;

    /// The prober's end, and its peer's.
    async fn link() -> (Link, Link) {
        let name = NodeName::new(Role::Memory, 0);
        let credential = Authority::generate().unwrap().issue(&Peer::Node(name)).unwrap();
        let endpoint = Endpoint::new(&credential, true).unwrap();
        let listener = Listener::bind(&endpoint, "127.0.0.1:0").unwrap();
        let mut links = listener.accept(PROBES);
        let link = endpoint.connect(name, &listener.local_address().to_string(), PROBES).await.unwrap();
        (link, links.recv().await.unwrap().1)
    }

    #[tokio::test]
    async fn a_link_that_echoes_passes() {
        let (near, far) = link().await;
        assert!(tokio::join!(exchange(near, Duration::from_secs(30), true), echo(far)).0.unwrap());
    }

    #[tokio::test]
    async fn a_probe_that_gets_no_echo_fails_and_leaves_little_in_the_links_queue() {
        let (near, far) = link().await;
        let swallow = async {
            let (mut far, mut bytes) = (far.into_async().unwrap(), 0);
            while let Ok(Some(piece)) = far.receive::<Payload>().await {
                bytes += piece.len();
            }
            bytes
        };
        let (passed, bytes) = tokio::join!(exchange(near, Duration::from_millis(400), true), swallow);
        assert!(!passed.unwrap());
        assert!((1..=32 << 10).contains(&bytes), "{bytes}");
    }
}
