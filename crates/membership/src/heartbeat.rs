//! The heartbeat thread: a link to each replica of the manager, and pings to peers that seem out of reach.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use sk_protocol::ids::{NodeId, NodeName, Role};
use sk_protocol::manager::{Echo, HEARTBEAT_INTERVAL, HEARTBEATS, Heartbeat, NodeStatus, PINGS, Unreachable};
use sk_protocol::view::RackView;
use sk_transport::{AsyncReader, AsyncWriter, Endpoint, NodeContext};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// After a cut has healed, TCP's own backoff could leave the old connection dead for minutes.
const ECHO_TIMEOUT: Duration = Duration::from_secs(3);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const RECONNECT_PAUSE: Duration = Duration::from_millis(100);
const PING_PAUSE: Duration = Duration::from_millis(400);
const URGENT_NICE: i32 = -15;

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
    thread: Handle,
    /// What the next beat will say. Receivers are woken only by what cannot wait for it.
    next: watch::Sender<Heartbeat>,
    pub(crate) view: watch::Sender<Arc<RackView>>,
}

impl Heartbeats {
    pub fn start(context: &NodeContext, node: NodeId, view: RackView) -> io::Result<Arc<Self>> {
        let next =
            Heartbeat { node, epoch: view.epoch, status: NodeStatus::default(), unreachable: Vec::new() };
        let heartbeats = Arc::new(Self {
            endpoint: context.endpoint.clone(),
            thread: spawn_urgent_thread("heartbeats")?,
            next: watch::Sender::new(next),
            view: watch::Sender::new(Arc::new(view)),
        });
        for (replica, config) in context.config.nodes_of(Role::Manager) {
            heartbeats.thread.spawn(heartbeats.clone().keep_link(replica, config.address.clone()));
        }
        Ok(heartbeats)
    }

    pub fn report(&self, status: NodeStatus) {
        self.next.send_if_modified(|next| {
            let old = std::mem::replace(&mut next.status, status);
            let urgent = |status: &NodeStatus| (status.ready, status.fully_replicated, status.epoch);
            urgent(&old) != urgent(&next.status) || old.filled != next.status.filled
        });
    }

    pub(crate) fn node(&self) -> NodeId {
        self.next.borrow().node
    }

    pub(crate) fn start_again_as(&self, node: NodeId, view: RackView) {
        self.next.send_modify(|next| (next.node, next.status) = (node, NodeStatus::default()));
        self.learn(view);
    }

    /// Reports the peer in every beat from now on, until a ping gets through.
    pub(crate) fn unreachable(self: &Arc<Self>, peer: NodeId, how: Unreachable) {
        let mut is_new = false;
        self.next.send_if_modified(|next| {
            match next.unreachable.iter_mut().find(|(known, _)| known.name == peer.name) {
                Some(known) => {
                    std::mem::replace(known, (peer, how)) != (peer, how) && how == Unreachable::Refused
                }
                None => {
                    is_new = true;
                    next.unreachable.push((peer, how));
                    true
                }
            }
        });
        if is_new {
            self.thread.spawn(self.clone().ping_until_reached(peer.name));
        }
    }

    async fn ping_until_reached(self: Arc<Self>, peer: NodeName) {
        loop {
            sleep(PING_PAUSE).await;
            let Some(address) = self.view.borrow().members.get(&peer).map(|member| member.address.clone())
            else {
                break;
            };
            if let Ok(Ok(_)) = timeout(CONNECT_TIMEOUT, self.endpoint.connect(peer, &address, PINGS)).await {
                break;
            }
        }
        self.next.send_modify(|next| next.unreachable.retain(|(known, _)| known.name != peer));
    }

    async fn keep_link(self: Arc<Self>, replica: NodeName, address: String) {
        loop {
            if let Err(error) = self.use_link(replica, &address).await {
                tracing::debug!(%replica, %error, "a heartbeat link failed");
            }
            sleep(RECONNECT_PAUSE).await;
        }
    }

    async fn use_link(&self, replica: NodeName, address: &str) -> io::Result<()> {
        let link = timeout(CONNECT_TIMEOUT, self.endpoint.connect(replica, address, HEARTBEATS)).await??;
        let (reader, writer) = link.into_async()?.split();
        tokio::try_join!(self.send_beats(writer), self.receive_echoes(reader)).map(drop)
    }

    async fn send_beats(&self, mut link: AsyncWriter) -> io::Result<()> {
        let mut next = self.next.subscribe();
        loop {
            let mut beat = next.borrow_and_update().clone();
            beat.epoch = self.view.borrow().epoch;
            link.send(&beat).await?;
            let _ = timeout(until_next_beat(), next.changed()).await;
        }
    }

    async fn receive_echoes(&self, mut link: AsyncReader) -> io::Result<()> {
        while let Some(echo) = timeout(ECHO_TIMEOUT, link.receive::<Echo>()).await?? {
            if let Some(view) = echo.view {
                self.learn(postcard::from_bytes(&view).map_err(io::Error::other)?);
            }
        }
        Err(io::ErrorKind::UnexpectedEof.into())
    }

    fn learn(&self, view: RackView) {
        self.view.send_if_modified(|known| {
            let is_newer = view.epoch > known.epoch;
            if is_newer {
                *known = Arc::new(view);
            }
            is_newer
        });
    }
}

/// Beats fall on multiples of the interval, so that one wake-up serves all links.
fn until_next_beat() -> Duration {
    let interval = HEARTBEAT_INTERVAL.as_millis() as u64;
    Duration::from_millis(interval - sk_protocol::job::Timestamp::now().0 % interval)
}
