//! Keeps a link to each memory node that changes are sent to, and reports those that cannot be reached.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use sk_membership::Observer;
use sk_protocol::ids::NodeId;
use sk_protocol::memory::{CHANGES, Downstream, Hello, Session, Upstream};
use sk_protocol::view::{MemberState, RackView};
use sk_transport::{CallError, Endpoint, Outage};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::{Outbox, Parcel, Priority, Reactor, Receiver, Sender, Writing};

/// A link that has carried something is pinged this long afterwards. An idle one costs nothing.
const PING_DELAY: Duration = Duration::from_millis(200);
/// A ping waits behind pages, so one that takes this long is only a reason to have the link probed.
const LATE_AFTER: Duration = Duration::from_millis(300);
/// A link that is silent for this long is made again. So is one that an outage has left in TCP's backoff.
const TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const REDIAL_DELAY: Duration = Duration::from_millis(50);
const MESSAGES_A_TURN: u64 = 8;

pub trait LinkOwner: Send + Sync + 'static {
    fn receive(&self, from: NodeId, message: Upstream);

    /// A poller calls this first. It gives the message back if `receive` might keep the poller waiting.
    fn try_receive(&self, from: NodeId, message: Upstream) -> Option<Upstream> {
        self.receive(from, message);
        None
    }

    /// Must call `open` under the lock that orders its messages. If that returns true, messages to the peer
    /// may have been lost, and the owner must make up for them before it queues any other.
    fn connected(&self, peer: NodeId, open: &mut dyn FnMut() -> bool);
}

pub struct Dialer {
    route: Route,
    runtime: Handle,
    links: Mutex<BTreeMap<NodeId, Arc<Outgoing>>>,
}

#[derive(Clone)]
struct Route {
    endpoint: Endpoint,
    membership: Observer,
    owner: Weak<dyn LinkOwner>,
    reactor: Arc<Reactor>,
    /// Shared by all links, since a peer refuses every session up to the latest that it has seen, also from a
    /// link that we have forgotten.
    next_session: Arc<AtomicU64>,
}

#[derive(Default)]
struct Outgoing {
    sender: Arc<Sender>,
    has_sent: AtomicBool,
    first_sent: Notify,
    messages_heard: AtomicU64,
    pongs_heard: AtomicU64,
    forgotten: Notify,
}

impl Dialer {
    /// The runtime makes links and watches them, and the reactor carries their messages.
    pub fn new(
        endpoint: Endpoint,
        membership: impl Into<Observer>,
        runtime: Handle,
        reactor: Arc<Reactor>,
        owner: Weak<dyn LinkOwner>,
    ) -> Self {
        let route =
            Route { endpoint, membership: membership.into(), owner, reactor, next_session: Arc::default() };
        Self { route, runtime, links: Mutex::default() }
    }

    /// Returns the sender, which the caller flushes once it has released its locks.
    pub fn queue(&self, to: NodeId, parcel: Parcel) -> Arc<Sender> {
        let mut links = self.links.lock();
        let link = links.entry(to).or_insert_with(|| {
            let link = Arc::new(Outgoing::default());
            self.runtime.spawn(self.route.clone().maintain(to, link.clone()));
            link
        });
        link.sender.queue(parcel);
        if !link.has_sent.swap(true, Ordering::Relaxed) {
            link.first_sent.notify_one();
        }
        link.sender.clone()
    }

    /// See [`Sender::background_bytes`].
    pub fn background_bytes(&self, to: NodeId) -> usize {
        self.links.lock().get(&to).map_or(0, |link| link.sender.background_bytes())
    }

    /// Ends the links to these nodes, and drops what is queued for them.
    pub fn forget(&self, is_gone: impl Fn(NodeId) -> bool) {
        for (_, link) in self.links.lock().extract_if(.., |&node, _| is_gone(node)) {
            link.forgotten.notify_one();
        }
    }
}

impl Route {
    async fn maintain(self, peer: NodeId, link: Arc<Outgoing>) {
        let redial = async {
            loop {
                let is_serving = |view: &Arc<RackView>| serves(view, peer);
                let mut views = self.membership.watch();
                // What is queued keeps its writes from being done, though they have been sent elsewhere.
                if !is_serving(&views.borrow()) {
                    link.sender.close();
                }
                let address =
                    views.wait_for(is_serving).await.map(|view| view.members[&peer.name].address.clone());
                let Ok(address) = address else { return };
                let error = tokio::select! {
                    error = self.dial(peer, &address, &link) => Some(error),
                    true = async { views.wait_for(|view| !is_serving(view)).await.is_ok() } => None,
                };
                link.sender.close();
                if let Some(error) = error {
                    tracing::debug!(peer = %peer.name, %error, "a link for changes failed");
                    self.membership.unreachable(peer, &error);
                    sleep(REDIAL_DELAY).await;
                }
            }
        };
        tokio::select! {
            () = redial => {}
            () = link.forgotten.notified() => {}
        }
        link.sender.close();
    }

    async fn report_if_late<T>(&self, peer: NodeId, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        if let Ok(outcome) = timeout(LATE_AFTER, &mut work).await {
            return outcome;
        }
        self.membership.unreachable(peer, &CallError::TimedOut);
        work.await
    }

    /// Makes a link, and uses it until it fails.
    async fn dial(&self, peer: NodeId, address: &str, link: &Arc<Outgoing>) -> CallError {
        match self.report_if_late(peer, timeout(TIMEOUT, self.connect(peer, address))).await {
            Ok(Ok((receiver, writing))) => self.converse(peer, address, link, receiver, writing).await,
            Ok(Err(error)) => error,
            Err(_) => CallError::TimedOut,
        }
    }

    /// A link that has lived through a sickness remembers its round trips, and TCP would pace it by them for seconds.
    async fn either_end_returns(&self, peer: NodeId) {
        let returns = async |name| {
            let mut views = self.membership.watch();
            for is_out in [true, false] {
                if views.wait_for(|view| view.is_suspected(name) == is_out).await.is_err() {
                    std::future::pending().await
                }
            }
        };
        tokio::select! {
            () = returns(peer.name) => {}
            () = returns(self.membership.id().name) => {}
        }
    }

    async fn connect(&self, peer: NodeId, address: &str) -> Result<(Receiver, Writing), CallError> {
        let (receiver, mut writing) =
            crate::split(self.endpoint.connect(peer.name, address, CHANGES).await?, &self.reactor)?;
        let session = Session(self.next_session.fetch_add(1, Ordering::Relaxed));
        let mut hello = Outbox::default();
        hello.push(Parcel::of(&Hello { node: self.membership.id(), job: self.membership.job(), session }));
        hello.write_to(&mut writing.writer)?;
        Ok((receiver, writing))
    }

    async fn converse(
        &self,
        peer: NodeId,
        address: &str,
        link: &Arc<Outgoing>,
        receiver: Receiver,
        writing: Writing,
    ) -> CallError {
        let Some(owner) = self.owner.upgrade() else { return CallError::Reset };
        let socket = writing.readiness.clone();
        let retransmissions = || sk_sys::socket::retransmissions(socket.socket()).unwrap_or(0);
        let mut writing = Some(writing);
        owner.connected(peer, &mut || link.sender.open(writing.take().expect("a link opens once")));
        let is_late = || self.membership.unreachable(peer, &CallError::TimedOut);
        let outcome: io::Result<()> = tokio::select! {
            outcome = self.reactor.spawn(Priority::Demand, link.clone().listen(peer, receiver, owner)) => outcome,
            outcome = self.reactor.spawn(Priority::Changes, link.sender.clone().run()) => outcome,
            outcome = link.watch_for_silence(address, is_late, retransmissions) => outcome,
            () = self.either_end_returns(peer) => Err(ErrorKind::TimedOut.into()),
        };
        outcome.err().map_or(CallError::Reset, CallError::from)
    }
}

/// Whether changes may be sent to the peer.
fn serves(view: &RackView, peer: NodeId) -> bool {
    let state = view.members.get(&peer.name).map(|member| member.state);
    // A suspected node stays in a chain if it has the last copy, or no other can take the second.
    let is_needed = || view.placement.groups.iter().any(|group| group.chain().any(|node| node == peer));
    (matches!(state, Some(MemberState::Up | MemberState::Draining)) || is_needed()) && !view.is_fenced(peer)
}

impl Outgoing {
    async fn listen(
        self: Arc<Self>,
        peer: NodeId,
        mut receiver: Receiver,
        owner: Arc<dyn LinkOwner>,
    ) -> io::Result<()> {
        loop {
            // The kernel would put us to sleep until the sender lets go of the socket.
            crate::spin_for(|| (!self.sender.is_sending()).then_some(()));
            let message = receiver.message().await?;
            let heard = self.messages_heard.fetch_add(1, Ordering::Relaxed);
            self.pongs_heard.fetch_add(matches!(message, Upstream::Pong).into(), Ordering::Relaxed);
            if let Some(message) = owner.try_receive(peer, message) {
                let owner = owner.clone();
                tokio::task::spawn_blocking(move || owner.receive(peer, message)).await?;
            }
            if heard.is_multiple_of(MESSAGES_A_TURN) {
                crate::yield_now().await;
            }
        }
    }

    /// Any answer will do as a sign of life, because a ping may wait behind many pages.
    async fn watch_for_silence(
        &self,
        address: &str,
        is_late: impl Fn(),
        retransmissions: impl Fn() -> u32,
    ) -> io::Result<()> {
        let counts = || [&self.messages_heard, &self.pongs_heard].map(|count| count.load(Ordering::Relaxed));
        loop {
            let retransmitted = retransmissions();
            sleep(PING_DELAY).await;
            self.has_sent.store(false, Ordering::Relaxed);
            let [mut messages, pongs] = counts();
            self.sender.queue(Parcel::of(&Downstream::Ping));
            self.sender.flush();
            let (mut waited, mut silence) = (Duration::ZERO, Duration::ZERO);
            let mut outage = Outage::default();
            while counts()[1] == pongs {
                if silence >= TIMEOUT {
                    return Err(ErrorKind::TimedOut.into());
                }
                if waited >= LATE_AFTER {
                    is_late();
                }
                let is_back = async { silence >= POLL_INTERVAL && outage.has_ended(address).await };
                let (is_back, ()) = tokio::join!(is_back, sleep(POLL_INTERVAL));
                if counts()[0] != messages {
                    outage = Outage::default();
                } else if is_back {
                    return Err(ErrorKind::TimedOut.into());
                }
                waited += POLL_INTERVAL;
                let before = std::mem::replace(&mut messages, counts()[0]);
                silence = if before == messages { silence + POLL_INTERVAL } else { Duration::ZERO };
            }
            // A lost packet stalls a link for too short a time to count above, but a lossy link does so again and again.
            if waited > POLL_INTERVAL && retransmissions() != retransmitted {
                is_late();
            }
            self.first_sent.notified().await;
        }
    }
}
