//! The heartbeat thread: a link to each replica of the manager.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{Fuse, FusedFuture, FutureExt};
use parking_lot::Mutex;
use sk_protocol::codec;
use sk_protocol::ids::{NodeId, NodeName, Role};
use sk_protocol::manager::{
    Echo, HEARTBEAT_INTERVAL, HEARTBEATS, Heartbeat, NodeStatus, Unheard, Unreachable, ViewUpdate,
};
use sk_protocol::view::RackView;
use sk_protocol::view_change::ViewDigest;
use sk_transport::{AsyncReader, AsyncWriter, Endpoint, Link, Listener, NodeContext};
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use crate::congestion::{Congestion, are_on_different_machines};
use crate::exchange::waited_for_cpus;
use crate::starvation::Starvation;

/// Echoes come once a second. After an outage, TCP's backoff could leave the old link silent for as long again.
const ECHO_TIMEOUT: Duration = Duration::from_millis(1500);
const RECONNECT_PAUSE: Duration = Duration::from_millis(100);
/// A replica that has restarted must hear every node before it would take that for late.
const RECONNECT_PAUSE_MAX: Duration = Duration::from_millis(400);
pub const OUT_OF_TOUCH_AFTER: Duration = Duration::from_secs(2);
const URGENT_NICE: i32 = -20;

/// Starts a thread for work whose delay would look like a failure. It runs ahead of others, where that is allowed.
pub fn spawn_urgent_thread(name: &str) -> io::Result<Handle> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    std::thread::Builder::new().name(name.into()).spawn(move || {
        let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), URGENT_NICE);
        runtime.block_on(std::future::pending::<()>());
    })?;
    Ok(handle)
}

pub struct Heartbeats {
    endpoint: Endpoint,
    listener: Listener,
    domain: String,
    /// Only a manager tells this, since other nodes' are in the view.
    address: Option<String>,
    thread: Handle,
    /// What the next beat will say. Receivers are woken only by what cannot wait for it.
    next: watch::Sender<Heartbeat>,
    /// That of `view`, which changes only under this lock. `next` cannot serve for that: callers read it while they borrow the view.
    view_digest: Mutex<ViewDigest>,
    last_echoes: Mutex<BTreeMap<NodeName, Instant>>,
    starvation: Mutex<Starvation>,
    congestion: Congestion,
    pub(crate) view: watch::Sender<Arc<RackView>>,
}

impl Heartbeats {
    pub fn start(context: &NodeContext, node: NodeId, view: RackView) -> io::Result<Arc<Self>> {
        context.endpoint.follow_view(&view);
        let view_digest = ViewDigest::of(&view);
        let next = Heartbeat {
            node,
            epoch: view.epoch,
            view_digest: Some(view_digest),
            status: NodeStatus::default(),
            unreachable: Vec::new(),
            unheard: Vec::new(),
        };
        let replicas = context.config.nodes_of(Role::Manager);
        let heartbeats = Arc::new(Self {
            endpoint: context.endpoint.clone(),
            listener: context.listener.clone(),
            domain: context.node().failure_domain(context.name),
            address: (context.name.role == Role::Manager).then(|| context.node().address.clone()),
            thread: spawn_urgent_thread("heartbeats")?,
            next: watch::Sender::new(next),
            view_digest: Mutex::new(view_digest),
            last_echoes: Mutex::new(replicas.map(|(replica, _)| (replica, Instant::now())).collect()),
            starvation: Mutex::default(),
            congestion: Congestion::default(),
            view: watch::Sender::new(Arc::new(view)),
        });
        for (replica, config) in context.config.nodes_of(Role::Manager) {
            heartbeats.thread.spawn(heartbeats.clone().keep_link(replica, config.address.clone()));
        }
        if node.name.role == Role::Memory {
            let managers = context.config.nodes_of(Role::Manager).map(|(_, config)| config.address.clone());
            let managers = managers.filter(|it| are_on_different_machines(it, &context.node().address));
            let (managers, watcher) = (Vec::from_iter(managers), heartbeats.clone());
            heartbeats.spawn(async move { watcher.congestion.watch(&managers, until_next_beat).await });
        }
        Ok(heartbeats)
    }

    pub fn report(&self, status: NodeStatus) {
        self.next.send_if_modified(|next| {
            let old = std::mem::replace(&mut next.status, status);
            let urgent =
                |status: &NodeStatus| (status.ready, status.fully_replicated, status.epoch, status.room);
            urgent(&old) != urgent(&next.status) || old.filled != next.status.filled
        });
    }

    pub(crate) fn node(&self) -> NodeId {
        self.next.borrow().node
    }

    pub(crate) fn start_again_as(&self, node: NodeId, view: RackView) {
        self.next.send_modify(|next| (next.node, next.status) = (node, NodeStatus::default()));
        self.learn(ViewDigest::of(&view), view);
    }

    /// A replica's word on the nodes that it does not hear. News of a crash is sent at once.
    pub fn testify(&self, unheard: Vec<(NodeId, Unheard)>) {
        self.next.send_if_modified(|next| {
            let is_urgent =
                unheard.iter().any(|entry| entry.1 == Unheard::Refused && !next.unheard.contains(entry));
            next.unheard = unheard;
            is_urgent
        });
    }

    /// Reports the peer in every beat from now on, or with `None`, no longer.
    pub(crate) fn complain(&self, peer: NodeId, how: Option<Unreachable>) {
        self.next.send_if_modified(|next| {
            let old = next.unreachable.extract_if(.., |(known, _)| *known == peer).last();
            next.unreachable.extend(how.map(|how| (peer, how)));
            old.map(|(_, how)| how) != how
        });
    }

    pub(crate) fn complains_of(&self, peer: NodeId) -> bool {
        self.next.borrow().unreachable.iter().any(|(known, _)| *known == peer)
    }

    pub(crate) fn complaint_count(&self) -> usize {
        self.next.borrow().unreachable.len()
    }

    pub(crate) fn is_in_touch(&self) -> bool {
        self.last_echoes.lock().values().any(|echo| echo.elapsed() < OUT_OF_TOUCH_AFTER)
    }

    pub(crate) fn last_echo_of_majority(&self) -> Instant {
        let mut echoes: Vec<_> = self.last_echoes.lock().values().copied().collect();
        echoes.sort_unstable();
        echoes[(echoes.len() - 1) / 2]
    }

    pub(crate) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.thread.spawn(task);
    }

    /// A link that has gone quiet is kept until a new one is made, since it may only be slow.
    async fn keep_link(self: Arc<Self>, replica: NodeName, address: String) {
        let echoes = Notify::new();
        let mut current = std::pin::pin!(Fuse::terminated());
        loop {
            let is_open = !current.is_terminated();
            let replacement = async {
                while is_open && timeout(ECHO_TIMEOUT, echoes.notified()).await.is_ok() {}
                self.endpoint.connect(replica, &address, HEARTBEATS).await
            };
            let failure: Option<io::Error> = tokio::select! {
                outcome = &mut current => Result::err(outcome),
                link = replacement => {
                    link.map(|link| current.set(self.use_link(replica, link, &echoes).fuse())).err().map(Into::into)
                }
            };
            if let Some(error) = failure {
                tracing::debug!(%replica, %error, "a heartbeat link failed");
                let silence = self.last_echoes.lock()[&replica].elapsed();
                sleep((silence / 20).clamp(RECONNECT_PAUSE, RECONNECT_PAUSE_MAX)).await;
            }
        }
    }

    async fn use_link(&self, replica: NodeName, link: Link, echoes: &Notify) -> io::Result<()> {
        let (reader, writer) = link.into_async()?.split();
        tokio::try_join!(self.send_beats(writer), self.receive_echoes(replica, reader, echoes)).map(drop)
    }

    async fn send_beats(&self, mut link: AsyncWriter) -> io::Result<()> {
        let mut next = self.next.subscribe();
        loop {
            let mut beat = next.borrow_and_update().clone();
            beat.status.address.clone_from(&self.address);
            beat.status.domain = Some(self.domain.clone());
            beat.status.version = self.endpoint.versions().newest;
            beat.status.older_client = self.listener.oldest_client();
            beat.status.is_starved = beat.node.name.role == Role::Memory
                && self.starvation.lock().observe(Instant::now(), waited_for_cpus());
            beat.status.is_congested = self.congestion.is_recent();
            link.send(&beat).await?;
            let _ = timeout(until_next_beat(), next.changed()).await;
        }
    }

    async fn receive_echoes(
        &self,
        replica: NodeName,
        mut link: AsyncReader,
        echoes: &Notify,
    ) -> io::Result<()> {
        while let Some(echo) = link.receive::<Echo>().await? {
            self.last_echoes.lock().insert(replica, Instant::now());
            echoes.notify_one();
            echo.managers.iter().for_each(|(name, address)| self.endpoint.learn_address(*name, address));
            if let Some(view) = echo.view {
                let view = codec::decode(&view)?;
                self.learn(ViewDigest::of(&view), view);
            }
            if let Some(update) = echo.update {
                self.apply(update)?;
            }
        }
        Err(io::ErrorKind::UnexpectedEof.into())
    }

    fn apply(&self, update: ViewUpdate) -> io::Result<()> {
        let (known, known_digest) = {
            let digest = self.view_digest.lock();
            (self.view.borrow().clone(), *digest)
        };
        match update.apply(&known, known_digest)? {
            Some(view) => self.learn(update.digest, view),
            // Another replica was quicker. A beat tells this one what to start from.
            None => self.next.send_modify(|_| {}),
        }
        Ok(())
    }

    fn learn(&self, digest: ViewDigest, view: RackView) {
        self.endpoint.follow_view(&view);
        let (mut known_digest, epoch) = (self.view_digest.lock(), view.epoch);
        if epoch <= self.view.borrow().epoch {
            return;
        }
        *known_digest = digest;
        self.view.send_replace(Arc::new(view));
        self.next.send_if_modified(|next| {
            (next.epoch, next.view_digest) = (epoch, Some(digest));
            false
        });
    }
}

/// Beats fall on multiples of the interval, so that one wake-up serves all links.
fn until_next_beat() -> Duration {
    let interval = HEARTBEAT_INTERVAL.as_millis() as u64;
    Duration::from_millis(interval - sk_protocol::job::Timestamp::now().0 % interval)
}
