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
use sk_transport::{Counter, Endpoint, Link, NodeContext};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::detector;
use crate::monitor::{Monitor, replica_id};
use crate::view_feed::{Edition, Feed};

const ECHO_INTERVAL: Duration = Duration::from_secs(1);
/// So a rack of 512 gets ten views a second at most.
const VIEW_PAUSE_PER_NODE: Duration = Duration::from_micros(200);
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
    /// The view that nodes are to be sent.
    published: watch::Sender<Arc<Edition>>,
    view_bytes: Counter,
}

impl Monitor {
    pub fn hear_heartbeats(self: &Arc<Self>, context: &NodeContext) -> io::Result<()> {
        let hearing = Arc::new(Hearing {
            monitor: self.clone(),
            endpoint: context.endpoint.clone(),
            probing: Mutex::default(),
            published: watch::Sender::default(),
            view_bytes: context
                .metrics
                .counter("manager_view_bytes", "Views, and changes to them, sent to nodes"),
        });
        let thread = spawn_urgent_thread("detector")?;
        let mut links = context.listener.accept(HEARTBEATS);
        thread.spawn(hearing.clone().keep_time());
        thread.spawn(hearing.clone().publish_views());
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
        let detector = self.monitor.detector.lock();
        let (testimony, handicap) = (detector.testimony(&view), detector.handicap(&view));
        drop(detector);
        self.monitor.group.set_handicap(handicap);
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
        let mut published = self.published.subscribe();
        let group = self.monitor.group.watch();
        let (mut feed, mut echoed) = (Feed::new(name), Instant::now());
        let mut ours_at_last_beat = Epoch(0);
        loop {
            let mut is_overdue = false;
            tokio::select! {
                beat = timeout(LINK_TIMEOUT, link.receive::<Heartbeat>()) => {
                    let Some(beat) = beat??.filter(|beat| beat.node.name == name) else { return Ok(()) };
                    *node = Some(beat.node);
                    if name.role != Role::Manager {
                        let find = || self.monitor.news.editions.lock().find(beat.epoch);
                        feed.heard((beat.epoch, beat.view_digest), find);
                    }
                    is_overdue = feed.lacks(std::mem::replace(&mut ours_at_last_beat, published.borrow().epoch()));
                    self.hear(beat);
                }
                _ = published.changed(), if group.borrow().is_leader => {}
            }
            let (latest, leads) = (published.borrow_and_update().clone(), group.borrow().is_leader);
            // Followers send a view only to a node that the leader's did not reach.
            let has_news = (leads || is_overdue) && feed.has_news(&latest);
            if has_news || echoed.elapsed() > ECHO_INTERVAL {
                let mut echo = Echo { view: None, update: None, managers: self.addresses_of_managers() };
                // A view that has only a new epoch for this node goes with an echo that is due anyway.
                if leads || is_overdue {
                    feed.fill(&latest, &mut echo);
                }
                if echo.view.is_some() || echo.update.is_some() {
                    self.view_bytes.inc_by(codec::encoded_bytes(&echo) as u64);
                }
                timeout(LINK_TIMEOUT, link.send(&echo)).await??;
                echoed = Instant::now();
            }
        }
    }

    /// The first of a burst of views goes out at once. The rest are merged, and more of them in a larger rack.
    async fn publish_views(self: Arc<Self>) {
        let mut views = self.monitor.news.view.subscribe();
        loop {
            let nodes = views.borrow_and_update().members.len();
            self.published.send_replace(self.monitor.news.editions.lock().latest());
            sleep(VIEW_PAUSE_PER_NODE * nodes as u32).await;
            views.changed().await.expect("the manager holds the sender");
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
