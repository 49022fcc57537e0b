//! What the monitor's parts share. It connects the [`Node`] to the network and the manager's views.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use sk_membership::Membership;
use sk_memory_link::{Dialer, LinkOwner, Parcel, Reactor, Sender, spin_for, urgent};
use sk_protocol::ids::{Epoch, NodeId};
use sk_protocol::memory::{Downstream, Upstream, Writer};
use sk_protocol::page::PAGE_BYTES;
use sk_protocol::placement::Room;
use sk_transport::{Counter, Endpoint, NodeContext};
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, watch};

use crate::disk::Disk;
use crate::frames::{Frames, Hardware, Pool, SharedFrame};
use crate::node::{Action, Node};
use crate::rest::Rest;
use crate::store::{Form, Store};

const CONCURRENT_QUERIES: usize = 6;

pub struct Monitor {
    pub endpoint: Endpoint,
    pub membership: Membership,
    pub grace: Duration,
    pub compresses: bool,
    started: Instant,
    pub pool: Arc<Pool>,
    pub disk: Option<Arc<Disk>>,
    /// As last reviewed.
    pub room: Mutex<Room>,
    /// For being too small. Taken last.
    pub rest: Mutex<Rest>,
    pub figures: Figures,
    pub queries: Semaphore,
    pub store: Arc<Store<SharedFrame>>,
    pub node: Mutex<Node<SharedFrame>>,
    /// The map that the node has followed.
    pub map_epoch: watch::Sender<Epoch>,
    pub dialer: Dialer,
    /// The way back to each node that sends us changes. Changed only under the node's lock.
    pub upstream: Mutex<BTreeMap<Writer, Arc<Sender>>>,
    pub handover_due: Notify,
    pub repair_due: Notify,
    pub report_due: Notify,
    /// Pages have been written, which changes only figures.
    pub figures_due: Notify,
    pub read_bytes: Counter,
    pub read_nanoseconds: Counter,
    pub written_bytes: Counter,
    pub repaired_bytes: Counter,
    pub scrubbed_bytes: Counter,
    pub compression_bytes: Counter,
    pub spilling_bytes: Counter,
    pub recalled_bytes: Counter,
}

/// How much is in each cold form, at the last census.
#[derive(Default)]
pub struct Figures {
    pub records_bytes: AtomicU64,
    pub compressed_bytes: AtomicU64,
    pub compressed_into_bytes: AtomicU64,
    pub spilled_bytes: AtomicU64,
    pub spilled_first_copy_bytes: AtomicU64,
    /// In all, by each of [`Form::MOVES`].
    pub moved_bytes: [AtomicU64; Form::MOVES.len()],
}

impl Monitor {
    pub fn new(
        context: &NodeContext,
        membership: Membership,
        hardware: Hardware,
        reactor: Arc<Reactor>,
    ) -> Arc<Self> {
        let (view, metrics) = (membership.view(), &context.metrics);
        let (pool, disk) = (hardware.pool.clone(), hardware.disk.clone());
        let store = Arc::new(Store::new(view.placement.group_count(), Arc::new(hardware)));
        let slots = store.slots.clone();
        metrics.gauge_with("memory_spilled_bytes", "Pages on disk", move || slots.used() * PAGE_BYTES as u64);
        let frames = pool.clone();
        metrics.gauge_with("memory_used_bytes", "Frames in use", move || frames.frames_bytes());
        Arc::new_cyclic(|owner: &Weak<Self>| Self {
            dialer: Dialer::new(
                context.endpoint.clone(),
                membership.clone(),
                Handle::current(),
                reactor,
                owner.clone(),
            ),
            map_epoch: watch::Sender::new(view.placement.epoch),
            node: Mutex::new(Node::new(membership.id(), view, store.clone())),
            endpoint: context.endpoint.clone(),
            membership,
            grace: Duration::from_secs(context.config.grace_seconds),
            compresses: context.config.compress,
            started: Instant::now(),
            pool,
            disk,
            room: Mutex::default(),
            rest: Mutex::default(),
            figures: Figures::default(),
            queries: Semaphore::new(CONCURRENT_QUERIES),
            store,
            upstream: Mutex::default(),
            handover_due: Notify::new(),
            repair_due: Notify::new(),
            report_due: Notify::new(),
            figures_due: Notify::new(),
            read_bytes: metrics.counter("memory_read_bytes", "Pages sent to compute nodes"),
            read_nanoseconds: metrics.counter("memory_read_nanoseconds", "Spent serving reads, not polling"),
            written_bytes: metrics.counter("memory_written_bytes", "Pages received in writes"),
            repaired_bytes: metrics.counter("memory_repaired_bytes", "Pages fetched from other memory nodes"),
            scrubbed_bytes: metrics.counter("memory_scrubbed_bytes", "Pages checked in the background"),
            compression_bytes: metrics.counter("memory_compression_bytes", "Pages compressed"),
            spilling_bytes: metrics.counter("memory_spilling_bytes", "Pages written to disk"),
            recalled_bytes: metrics.counter("memory_recalled_bytes", "Cold pages made plain again"),
        })
    }

    /// Take it under the node's lock, so that the node never sees it go back.
    pub fn now(&self) -> Duration {
        self.started.elapsed()
    }

    pub fn disk_failure(&self) -> Option<String> {
        self.disk.as_ref()?.failure()
    }

    /// Why the rack should do without this node, if it can.
    pub fn failure(&self) -> Option<String> {
        let too_small =
            "it has too little room for its part of the jobs' pages; give it more, and restart it";
        self.disk_failure().or_else(|| self.rest.lock().is_on(self.now()).then(|| too_small.into()))
    }

    /// Acts on the node, then sends what that gave rise to.
    pub fn act<T>(&self, act: impl FnOnce(&mut Node<SharedFrame>) -> T) -> T {
        self.act_on(self.node.lock(), act)
    }

    /// As `act`, for a poller. Another thread does it unless it `is_brief` and the node's lock is soon free.
    pub async fn act_without_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        is_brief: bool,
        act: impl FnOnce(&Self, &mut Node<SharedFrame>) -> T + Send + 'static,
    ) -> std::io::Result<T> {
        if is_brief && let Some(node) = self.lock_node_soon() {
            return Ok(self.act_on(node, |node| act(self, node)));
        }
        let monitor = self.clone();
        Ok(tokio::task::spawn_blocking(move || monitor.act(|node| act(&monitor, node))).await?)
    }

    fn lock_node_soon(&self) -> Option<MutexGuard<'_, Node<SharedFrame>>> {
        spin_for(|| {
            self.node.try_lock().or_else(|| {
                urgent::serve();
                None
            })
        })
    }

    fn act_on<T>(
        &self,
        mut node: MutexGuard<Node<SharedFrame>>,
        act: impl FnOnce(&mut Node<SharedFrame>) -> T,
    ) -> T {
        let result = act(&mut node);
        let senders: Vec<_> =
            node.take_actions().into_iter().filter_map(|action| self.queue(action)).collect();
        drop(node);
        urgent::serve();
        // Acknowledgements wait for the turn after those that are due, so that several share a packet.
        senders.iter().for_each(|sender| {
            if sender.backlog_bytes() < PAGE_BYTES { sender.flush_soon() } else { sender.flush() }
        });
        result
    }

    fn queue(&self, action: Action<SharedFrame>) -> Option<Arc<Sender>> {
        match action {
            Action::Forward { to, message, frames } => {
                let frames = Frames(frames.into_iter().map(Some).collect());
                let parcel = Parcel::of(&message).with_pages(frames.0.len(), frames);
                let has_tables = matches!(message, Downstream::Tables { .. });
                Some(self.dialer.queue(to, if has_tables { parcel.in_background() } else { parcel }))
            }
            Action::Reply { to, message } => {
                let sender = self.upstream.lock().get(&to)?.clone();
                sender.queue(Parcel::of(&message));
                Some(sender)
            }
        }
    }

    pub async fn follow_views(&self) -> anyhow::Result<()> {
        let mut views = self.membership.watch();
        loop {
            let view = views.borrow_and_update().clone();
            self.act(|node| {
                node.follow(view.clone());
                // A write that a vanished node left half sent would keep its frames.
                let mut upstream = self.upstream.lock();
                upstream
                    .extract_if(.., |writer, _| view.is_fenced(writer.node))
                    .for_each(|(_, sender)| sender.close());
            });
            self.dialer.forget(|node| view.is_fenced(node));
            if view.is_fenced(self.membership.id()) {
                self.rejoin().await?;
                continue;
            }
            self.map_epoch.send_replace(view.placement.epoch);
            [&self.handover_due, &self.repair_due, &self.report_due].iter().for_each(|due| due.notify_one());
            views.changed().await?;
        }
    }

    async fn rejoin(&self) -> anyhow::Result<()> {
        tracing::warn!("the rack has fenced this node; joining it again, empty");
        let me = self.membership.rejoin().await?;
        self.act(|node| {
            self.dialer.forget(|_| true);
            std::mem::take(&mut *self.upstream.lock()).values().for_each(|sender| sender.close());
            *node = Node::new(me, self.membership.view(), self.store.clone());
        });
        Ok(())
    }
}

impl LinkOwner for Monitor {
    fn receive(&self, from: NodeId, message: Upstream) {
        self.act(|node| node.handle_reply(from, message));
    }

    fn try_receive(&self, from: NodeId, message: Upstream) -> Option<Upstream> {
        let Some(node) = self.lock_node_soon() else { return Some(message) };
        self.act_on(node, |node| node.handle_reply(from, message));
        None
    }

    fn connected(&self, peer: NodeId, open: &mut dyn FnMut() -> bool) {
        self.act(|node| open().then(|| node.link_was_reset(peer)));
        self.handover_due.notify_one();
    }
}
