//! The slow work of reading, which all of a client's threads leave to one that does nothing else.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::event::{EventfdFlags, eventfd};
use sk_membership::Observer;
use sk_protocol::config::RackConfig;
use sk_protocol::ids::NodeId;
use sk_protocol::memory::{JobKey, MemoryRpc, Query, READ_SESSIONS};
use sk_protocol::rpc::Service;
use sk_transport::{CallError, Endpoint, SyncLink};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

use super::reads::Complaint;
use super::session::Session;
use crate::client::worker::Worker;

const MAX_CHECKS: usize = 16;
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Connector {
    pub membership: Observer,
    pub me: NodeId,
    pub grace: Duration,
    endpoint: Endpoint,
    pub worker: Worker,
    /// Bounds the requests to check a copy that are under way.
    checks: Arc<Semaphore>,
    sessions: Mutex<BTreeMap<NodeId, SessionSlot>>,
}

enum SessionSlot {
    /// With the threads that wait for it.
    Opening(Vec<(Promise<Arc<Session>>, Arc<Waker>)>),
    Open(Arc<Session>),
}

/// Its thread is woken when there is an outcome.
pub type Pending<T> = oneshot::Receiver<Result<T, CallError>>;
type Promise<T> = oneshot::Sender<Result<T, CallError>>;

impl Connector {
    pub fn start(endpoint: Endpoint, membership: Observer, config: &RackConfig) -> Arc<Self> {
        Arc::new(Self {
            me: membership.id(),
            membership,
            grace: Duration::from_secs(config.grace_seconds),
            endpoint,
            worker: Worker::new("read-connector"),
            checks: Arc::new(Semaphore::new(MAX_CHECKS)),
            sessions: Mutex::default(),
        })
    }

    pub fn connect(&self, node: NodeId, service: Service, waker: Arc<Waker>) -> Pending<SyncLink> {
        let (endpoint, address) = (self.endpoint.clone(), self.address_of(node));
        let (mut done, connecting) = oneshot::channel();
        self.worker.runtime.spawn(async move {
            let link = tokio::select! {
                link = endpoint.connect(node.name, &address, service) => link,
                () = done.closed() => return,
            };
            let _ = done.send(link.and_then(|link| Ok(sk_memory_link::tune(link)?)));
            waker.wake();
        });
        connecting
    }

    pub fn session(
        self: &Arc<Self>,
        node: NodeId,
        waker: &Arc<Waker>,
    ) -> Result<Arc<Session>, Pending<Arc<Session>>> {
        let (done, pending) = oneshot::channel();
        let mut sessions = self.sessions.lock();
        match sessions.get_mut(&node) {
            Some(SessionSlot::Open(session)) if !session.is_over() => return Ok(session.clone()),
            Some(SessionSlot::Opening(waiting)) => waiting.push((done, waker.clone())),
            _ => {
                sessions.insert(node, SessionSlot::Opening(vec![(done, waker.clone())]));
                self.worker.runtime.spawn(self.clone().keep_session(node));
            }
        }
        Err(pending)
    }

    async fn keep_session(self: Arc<Self>, node: NodeId) {
        let open = async {
            let link = self.endpoint.connect(node.name, &self.address_of(node), READ_SESSIONS).await?;
            Session::open(self.me, link).await
        };
        let (outcome, link) = match timeout(CALL_TIMEOUT, open).await.unwrap_or(Err(CallError::TimedOut)) {
            Ok((session, link)) => (Ok(session), Some(link)),
            Err(error) => (Err(error), None),
        };
        self.publish(node, outcome);
        if let Some(link) = link
            && let Err(error) = link.hold().await
        {
            self.membership.unreachable(node, &error);
            self.sessions
                .lock()
                .retain(|_, slot| !matches!(slot, SessionSlot::Open(session) if session.is_over()));
        }
    }

    fn publish(&self, node: NodeId, outcome: Result<Arc<Session>, CallError>) {
        let mut sessions = self.sessions.lock();
        let Some(SessionSlot::Opening(waiting)) = sessions.remove(&node) else { return };
        sessions.extend(outcome.iter().map(|session| (node, SessionSlot::Open(session.clone()))));
        drop(sessions);
        for (done, waker) in waiting {
            let _ = done.send(outcome.clone());
            waker.wake();
        }
    }

    /// The node repairs a corrupt copy from the other one, in its own time.
    pub fn ask_to_check(&self, Complaint { job, node, pages }: Complaint) {
        let Ok(permit) = self.checks.clone().try_acquire_owned() else { return };
        let peer = self.endpoint.client::<MemoryRpc>(node.name, self.address_of(node));
        let query = Query::Check { job: JobKey { attempt: job.0.attempt, owner: self.me }, pages };
        self.worker.runtime.spawn(async move { (peer.call(query, CALL_TIMEOUT).await, permit) });
    }

    /// Empty, and so unreachable, if the node has just been removed from the rack.
    fn address_of(&self, node: NodeId) -> String {
        self.membership
            .view()
            .members
            .get(&node.name)
            .map(|member| member.address.clone())
            .unwrap_or_default()
    }
}

/// Readable from when it is woken until it is reset.
pub struct Waker(OwnedFd);

impl Waker {
    pub fn new() -> io::Result<Self> {
        Ok(Self(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?))
    }

    fn wake(&self) {
        let _ = rustix::io::write(&self.0, &1u64.to_ne_bytes());
    }

    pub fn reset(&self) {
        let _ = rustix::io::read(&self.0, &mut [0; 8]);
    }
}

impl AsFd for Waker {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
