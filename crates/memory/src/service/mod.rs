//! Connects a [`Node`] to the network and the manager.

mod changes;
mod frames;
mod queries;
mod reads;
mod repair;
mod seats;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use sk_membership::Membership;
use sk_memory_link::{Dialer, LinkOwner, Parcel, Sender};
use sk_protocol::ids::{Epoch, NodeId};
use sk_protocol::manager::NodeStatus;
use sk_protocol::memory::{CHANGES, DEMAND_READS, MemoryRpc, PREFETCH_READS, Upstream};
use sk_protocol::page::PAGE_BYTES;
use sk_protocol::placement::COPIES;
use sk_protocol::view::MemberState;
use sk_transport::{Counter, Endpoint, NodeContext};
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use self::frames::{Frames, Pool, SharedFrame};
use crate::node::{Action, Node};
use crate::store::Store;

const QUIET_SPELL: Duration = Duration::from_millis(500);
/// The least time between reports.
const REPORT_DELAY: Duration = Duration::from_millis(20);

struct Monitor {
    endpoint: Endpoint,
    membership: Membership,
    capacity_bytes: u64,
    pool: Arc<Pool>,
    store: Arc<Store<SharedFrame>>,
    node: Mutex<Node<SharedFrame>>,
    /// The map that the node has followed.
    map_epoch: watch::Sender<Epoch>,
    dialer: Dialer,
    /// The way back to each node that sends us changes. Changed only under the node's lock.
    upstream: Mutex<BTreeMap<NodeId, Arc<Sender>>>,
    handover_due: Notify,
    repair_due: Notify,
    report_due: Notify,
    read_bytes: Counter,
    read_nanoseconds: Counter,
    written_bytes: Counter,
    repaired_bytes: Counter,
}

pub async fn run(context: NodeContext) -> anyhow::Result<()> {
    let capacity = context.node().capacity;
    let capacity =
        capacity.with_context(|| format!("give {} a capacity in the rack's file", context.name))?;
    let pool = Pool::start(capacity.0)
        .with_context(|| format!("cannot reserve addresses for {capacity} of frames"))?;
    let [changes, demand, prefetch] =
        [CHANGES, DEMAND_READS, PREFETCH_READS].map(|service| context.listener.accept(service));
    let membership = Membership::join(&context, capacity.0, 0).await?;
    let monitor = Monitor::new(&context, membership, capacity.0, pool);

    let answering = monitor.clone();
    context.listener.serve::<MemoryRpc, _>(move |peer, query| {
        let monitor = answering.clone();
        async move { queries::answer(&monitor, &peer, query) }
    });
    tokio::spawn(changes::accept(monitor.clone(), changes));
    tokio::spawn(reads::serve(monitor.clone(), "demand-reads", demand)?);
    tokio::spawn(reads::serve(monitor.clone(), "prefetch-reads", prefetch)?);
    tokio::spawn(repair::hand_over_tables(monitor.clone()));
    tokio::spawn(repair::pull_pages(monitor.clone(), context.config.repair_rate));
    tokio::spawn(monitor.clone().report_status());
    monitor.follow_views().await
}

impl Monitor {
    fn new(context: &NodeContext, membership: Membership, capacity_bytes: u64, pool: Arc<Pool>) -> Arc<Self> {
        let (view, metrics) = (membership.view(), &context.metrics);
        let store = Arc::new(Store::new(view.placement.group_count()));
        let frames = pool.clone();
        metrics.gauge_with("memory_used_bytes", "Frames in use", move || frames.used_bytes());
        Arc::new_cyclic(|owner: &Weak<Self>| Self {
            dialer: Dialer::new(
                context.endpoint.clone(),
                membership.clone(),
                Handle::current(),
                owner.clone(),
            ),
            map_epoch: watch::Sender::new(view.placement.epoch),
            node: Mutex::new(Node::new(membership.id(), view, store.clone())),
            endpoint: context.endpoint.clone(),
            membership,
            capacity_bytes,
            pool,
            store,
            upstream: Mutex::default(),
            handover_due: Notify::new(),
            repair_due: Notify::new(),
            report_due: Notify::new(),
            read_bytes: metrics.counter("memory_read_bytes", "Pages sent to compute nodes"),
            read_nanoseconds: metrics.counter("memory_read_nanoseconds", "Spent serving reads, not polling"),
            written_bytes: metrics.counter("memory_written_bytes", "Pages received in writes"),
            repaired_bytes: metrics.counter("memory_repaired_bytes", "Pages fetched from other memory nodes"),
        })
    }

    /// Acts on the node, then sends what that gave rise to.
    fn act<T>(&self, act: impl FnOnce(&mut Node<SharedFrame>) -> T) -> T {
        let mut node = self.node.lock();
        let result = act(&mut node);
        let senders: Vec<_> =
            node.take_actions().into_iter().filter_map(|action| self.queue(action)).collect();
        drop(node);
        senders.iter().for_each(|sender| sender.flush());
        result
    }

    fn queue(&self, action: Action<SharedFrame>) -> Option<Arc<Sender>> {
        match action {
            Action::Forward { to, message, frames } => {
                let frames = Frames(frames.into_iter().map(Some).collect());
                let parcel = Parcel::of(&message).with_pages(frames.0.len(), frames);
                Some(self.dialer.queue(to, parcel))
            }
            Action::Reply { to, message } => {
                let sender = self.upstream.lock().get(&to)?.clone();
                sender.queue(Parcel::of(&message));
                Some(sender)
            }
        }
    }

    async fn follow_views(&self) -> anyhow::Result<()> {
        let mut views = self.membership.watch();
        loop {
            let view = views.borrow_and_update().clone();
            self.act(|node| {
                node.follow(view.clone());
                // A write that a vanished node left half sent would keep its frames.
                let mut upstream = self.upstream.lock();
                upstream
                    .extract_if(.., |&node, _| view.is_fenced(node))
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

    async fn report_status(self: Arc<Self>) {
        loop {
            let status = self.status();
            let used_bytes = status.used_bytes;
            self.membership.report(status);
            sleep(REPORT_DELAY).await;
            // Nothing announces that frames in transit have been freed, as when their link fails.
            while timeout(QUIET_SPELL, self.report_due.notified()).await.is_err()
                && self.pool.used_bytes() == used_bytes
            {}
        }
    }

    fn status(&self) -> NodeStatus {
        let (me, view, filled) = self.act(|node| (node.id(), node.view().clone(), node.filled()));
        let mine = || view.placement.iter().filter(|(_, group)| group.chain().any(|node| node == me));
        let wanted = |(id, _)| self.store.wanted_count(id);
        let is_draining =
            view.members.get(&me.name).is_some_and(|member| member.state == MemberState::Draining);
        let note = if mine().any(|(_, group)| group.chain().count() < COPIES) {
            Some("holds the only copy of some pages; start another memory node")
        } else if mine().any(|(_, group)| group.holders.len() < COPIES) {
            Some("rebuilding second copies")
        } else if mine().filter(|(_, group)| group.holders.contains(&me)).map(wanted).any(|pages| pages > 0) {
            Some("replacing damaged pages")
        } else if is_draining && view.placement.uses(me.name) {
            Some("giving its pages away")
        } else {
            None
        };
        let details = [
            ("groups".into(), mine().count() as u64),
            ("repair_bytes_left".into(), (mine().map(wanted).sum::<usize>() * PAGE_BYTES) as u64),
            ("repaired_bytes".into(), self.repaired_bytes.get()),
            ("read_bytes".into(), self.read_bytes.get()),
            ("read_nanoseconds".into(), self.read_nanoseconds.get()),
            ("written_bytes".into(), self.written_bytes.get()),
        ];
        NodeStatus {
            epoch: view.epoch,
            used_bytes: self.pool.used_bytes(),
            ready: true,
            fully_replicated: note.is_none(),
            note: note.map(String::from),
            details: details.into(),
            filled,
        }
    }
}

impl LinkOwner for Monitor {
    fn receive(&self, from: NodeId, message: Upstream) {
        self.act(|node| node.handle_reply(from, message));
    }

    fn connected(&self, peer: NodeId, open: &mut dyn FnMut() -> bool) {
        self.act(|node| open().then(|| node.link_was_reset(peer)));
        self.handover_due.notify_one();
    }
}
