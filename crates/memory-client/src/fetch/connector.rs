//! The slow work of reading, which all of a client's threads leave to one that does nothing else.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use rustix::event::{EventfdFlags, eventfd};
use sk_membership::Observer;
use sk_protocol::config::RackConfig;
use sk_protocol::ids::NodeId;
use sk_protocol::memory::{JobKey, MemoryRpc, Query};
use sk_protocol::rpc::Service;
use sk_transport::{CallError, Endpoint, SyncLink};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot};

use super::reads::Complaint;

const MAX_CHECKS: usize = 16;
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Connector {
    pub membership: Observer,
    pub me: NodeId,
    pub grace: Duration,
    endpoint: Endpoint,
    runtime: Handle,
    /// Bounds the requests to check a copy that are under way.
    checks: Arc<Semaphore>,
}

pub type Connecting = oneshot::Receiver<Result<SyncLink, CallError>>;

impl Connector {
    pub fn start(endpoint: Endpoint, membership: Observer, config: &RackConfig) -> Arc<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let runtime = runtime.expect("a compute node can open an epoll instance as it starts");
        let connector = Arc::new(Self {
            me: membership.id(),
            membership,
            grace: Duration::from_secs(config.grace_seconds),
            endpoint,
            runtime: runtime.handle().clone(),
            checks: Arc::new(Semaphore::new(MAX_CHECKS)),
        });
        let thread = std::thread::Builder::new().name("read-connector".into());
        let run = move || runtime.block_on(std::future::pending::<()>());
        thread.spawn(run).expect("a compute node can start a thread");
        connector
    }

    /// Wakes the caller when there is an outcome.
    pub fn connect(&self, node: NodeId, service: Service, waker: Arc<Waker>) -> Connecting {
        let (endpoint, address) = (self.endpoint.clone(), self.address_of(node));
        let (mut done, connecting) = oneshot::channel();
        self.runtime.spawn(async move {
            let link = tokio::select! {
                link = endpoint.connect(node.name, &address, service) => link,
                () = done.closed() => return,
            };
            let _ = done.send(link.and_then(|link| Ok(sk_memory_link::tune(link)?)));
            waker.wake();
        });
        connecting
    }

    /// The node repairs a corrupt copy from the other one, in its own time.
    pub fn ask_to_check(&self, Complaint { job, node, pages }: Complaint) {
        let Ok(permit) = self.checks.clone().try_acquire_owned() else { return };
        let peer = self.endpoint.client::<MemoryRpc>(node.name, self.address_of(node));
        let query = Query::Check { job: JobKey { attempt: job.0.attempt, owner: self.me }, pages };
        self.runtime.spawn(async move { (peer.call(query, CHECK_TIMEOUT).await, permit) });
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
