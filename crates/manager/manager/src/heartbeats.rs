//! The thread that hears heartbeats, probes nodes that may have crashed, and hands out views.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_membership::spawn_urgent_thread;
use sk_protocol::codec;
use sk_protocol::ids::{Epoch, NodeId, NodeName, Role};
use sk_protocol::manager::{Echo, HEARTBEATS, Heartbeat, Unheard, Unreachable};
use sk_transport::{Endpoint, Link, NodeContext, Payload};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::detector;
use crate::monitor::{Monitor, replica_id};

const ECHO_INTERVAL: Duration = Duration::from_secs(1);
/// A node that was only slow makes a new link, so the old one need not be kept for ever.
const LINK_TIMEOUT: Duration = Duration::from_secs(60);
/// A dying process closes its sockets in no useful order, so one probe that gets through proves nothing.
const PROBE_PAUSES_MS: [u64; 6] = [2, 8, 20, 50, 150, 300];
/// Epochs may leap past what a node claims, and must not overflow.
const EPOCH_MAX: Epoch = Epoch(1 << 59);
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);

struct Hearing {
    monitor: Arc<Monitor>,
    endpoint: Endpoint,
    probing: Mutex<BTreeSet<NodeId>>,
    encoded_view: Mutex<(Epoch, Payload)>,
}

impl Monitor {
    pub fn hear_heartbeats(self: &Arc<Self>, context: &NodeContext) -> io::Result<()> {
        let hearing = Arc::new(Hearing {
            monitor: self.clone(),
            endpoint: context.endpoint.clone(),
            probing: Mutex::default(),
            encoded_view: Mutex::default(),
        });
        let thread = spawn_urgent_thread("detector")?;
        let mut links = context.listener.accept(HEARTBEATS);
        thread.spawn(hearing.clone().keep_time());
        thread.spawn(async move {
            while let Some((peer, link)) = links.recv().await {
                if let Some(name) = peer.node() {
                    tokio::spawn(hearing.clone().follow(name, link));
                }
            }
        });
        Ok(())
    }
}

impl Hearing {
    async fn keep_time(self: Arc<Self>) {
        let started = Instant::now();
        let group = self.monitor.group.watch();
        loop {
            let view = self.monitor.news.view.borrow().clone();
            let has_leader = group.borrow().leader.is_some();
            self.monitor.detector.lock().tick(started.elapsed(), &view, has_leader);
            self.testify();
            sleep(detector::TICK).await;
        }
    }

    /// Tells the other replicas, and the group, whom this one does not hear.
    fn testify(&self) {
        let view = self.monitor.news.view.borrow().clone();
        let testimony = self.monitor.detector.lock().testimony(&view);
        self.monitor.group.set_handicap(testimony.len() as u32);
        self.monitor.heartbeats.testify(testimony);
        self.monitor.alarm.notify_one();
    }

    async fn follow(self: Arc<Self>, name: NodeName, link: Link) {
        let mut node = None;
        if let Err(error) = self.exchange(name, link, &mut node).await {
            tracing::debug!(%name, %error, "a heartbeat link failed");
        }
        if let Some(node) = node {
            self.probe(node);
        }
    }

    async fn exchange(
        self: &Arc<Self>,
        name: NodeName,
        link: Link,
        node: &mut Option<NodeId>,
    ) -> io::Result<()> {
        let mut link = link.into_async()?;
        let mut views = self.monitor.news.view.subscribe();
        let group = self.monitor.group.watch();
        let mut echoed = Instant::now();
        // The newest view that the node has or was sent. It is sent none before its first heartbeat.
        let mut known = Epoch(u64::MAX);
        let mut ours_at_last_beat = Epoch(0);
        loop {
            let mut is_overdue = false;
            tokio::select! {
                beat = timeout(LINK_TIMEOUT, link.receive::<Heartbeat>()) => {
                    let Some(beat) = beat??.filter(|beat| beat.node.name == name) else { return Ok(()) };
                    known = if node.replace(beat.node).is_none() { beat.epoch } else { known.max(beat.epoch) };
                    is_overdue = known < std::mem::replace(&mut ours_at_last_beat, views.borrow().epoch);
                    self.hear(beat);
                }
                _ = views.changed() => {}
            }
            // Followers send a view only to a node that the leader's did not reach.
            let has_news = name.role != Role::Manager && known < views.borrow_and_update().epoch;
            let view = (has_news && (is_overdue || group.borrow().is_leader)).then(|| self.latest_view());
            if view.is_some() || echoed.elapsed() > ECHO_INTERVAL {
                known = view.as_ref().map_or(known, |(epoch, _)| *epoch);
                let echo = Echo { view: view.map(|(_, view)| view), managers: self.addresses_of_managers() };
                timeout(LINK_TIMEOUT, link.send(&echo)).await??;
                echoed = Instant::now();
            }
        }
    }

    fn addresses_of_managers(&self) -> Vec<(NodeName, String)> {
        let detector = self.monitor.detector.lock();
        let heard = |(name, _)| Some((name, detector.status(replica_id(name))?.address.clone()?));
        self.monitor.config.nodes_of(Role::Manager).filter_map(heard).collect()
    }

    fn hear(self: &Arc<Self>, beat: Heartbeat) {
        if let Some(address) = beat.status.address.as_ref().filter(|_| beat.node.name.role == Role::Manager) {
            self.endpoint.learn_address(beat.node.name, address);
        }
        let refusals = beat.unreachable.iter().filter(|(_, how)| *how == Unreachable::Refused);
        refusals.for_each(|&(peer, _)| self.probe(peer));
        for &(node, _) in beat.unheard.iter().filter(|(_, unheard)| *unheard == Unheard::Refused) {
            self.monitor.alarm.notify_one();
            if node.name.role != Role::Manager {
                self.probe(node);
            }
        }
        if beat.epoch <= EPOCH_MAX {
            let mut newest = self.monitor.newest_heard.lock();
            *newest = beat.epoch.max(*newest);
        }
        let mut detector = self.monitor.detector.lock();
        let before = detector.status(beat.node);
        if before
            .is_none_or(|before| (before.ready, &before.filled) != (beat.status.ready, &beat.status.filled))
        {
            self.monitor.alarm.notify_one();
        }
        detector.heard(beat);
    }

    fn latest_view(&self) -> (Epoch, Payload) {
        let view = self.monitor.news.view.borrow().clone();
        let mut encoded = self.encoded_view.lock();
        if encoded.0 != view.epoch {
            *encoded = (view.epoch, codec::encode(&*view).into());
        }
        encoded.clone()
    }

    /// Finds out whether the node's port refuses connections, which shows a crash at once.
    fn probe(self: &Arc<Self>, node: NodeId) {
        let view = self.monitor.news.view.borrow().clone();
        let configured = || self.monitor.config.nodes.get(&node.name).map(|node| &node.address);
        let address = view.members.get(&node.name).map(|member| &member.address).or_else(configured);
        let Some(address) = address.filter(|_| !view.is_fenced(node)) else { return };
        let address = self.endpoint.latest_address(node.name, address);
        if !self.probing.lock().insert(node) {
            return;
        }
        let hearing = self.clone();
        tokio::spawn(async move {
            for pause in PROBE_PAUSES_MS {
                let connection = timeout(PROBE_TIMEOUT, TcpStream::connect(&address)).await;
                if matches!(connection, Ok(Err(error)) if error.kind() == io::ErrorKind::ConnectionRefused) {
                    hearing.monitor.detector.lock().refused(node);
                    hearing.testify();
                    break;
                }
                sleep(Duration::from_millis(pause)).await;
            }
            hearing.probing.lock().remove(&node);
        });
    }
}
