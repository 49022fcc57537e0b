//! The way to one storage node, and what is known of its health.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_protocol::storage::{
    ChunkError, ChunkReply, ChunkRequest, ChunksRpc, Disk, NamesCall, NamesResponse, NamesRpc,
};
use sk_transport::{CallError, Client, Endpoint, ping};

const PROBE_PERIOD: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// A slower answer counts only if the link is not to blame, which would keep us waiting again.
const PROMPT_ANSWER: Duration = Duration::from_millis(200);
const ADDRESSES_MAX: usize = 4;

pub(crate) struct Node {
    disk: Disk,
    /// The rack's file, the map and other nodes may disagree about a node that has moved, and any may be the outdated
    /// one. So the latest is used until it leads nowhere. A wrong one is harmless, since a peer must prove its name.
    addresses: Mutex<VecDeque<Arc<Address>>>,
    health: Mutex<Health>,
    /// Copies still on their way to this node, though their writers have moved on.
    pub straggling_bytes: AtomicUsize,
}

struct Address {
    names: Client<NamesRpc>,
    chunks: Client<ChunksRpc>,
}

/// A node that failed or kept us waiting is asked last, until it answers a probe.
#[derive(Clone, Copy)]
enum Health {
    Well,
    Shunned { probe_at: Instant },
}

impl Address {
    fn new(endpoint: &Endpoint, disk: Disk, address: &str) -> Arc<Self> {
        let (names, chunks) = (endpoint.client(disk.name(), address), endpoint.client(disk.name(), address));
        Arc::new(Self { names, chunks })
    }
}

impl Node {
    pub fn new(endpoint: &Endpoint, disk: Disk, address: &str) -> Self {
        Self {
            disk,
            addresses: Mutex::new([Address::new(endpoint, disk, address)].into()),
            health: Mutex::new(Health::Well),
            straggling_bytes: AtomicUsize::default(),
        }
    }

    pub fn address(&self) -> String {
        self.addresses.lock()[0].names.address().into()
    }

    pub fn learn_address(&self, endpoint: &Endpoint, address: &str) {
        let mut addresses = self.addresses.lock();
        if addresses.iter().all(|known| known.names.address() != address) {
            addresses.push_front(Address::new(endpoint, self.disk, address));
            addresses.truncate(ADDRESSES_MAX);
        }
    }

    /// Makes later calls go to a known address first, since the node has just started there. The one in use may be that
    /// of a frozen process, which is never left otherwise, as its kernel still answers pings.
    pub fn prefer_address(&self, address: &str) {
        let mut addresses = self.addresses.lock();
        let position = addresses.iter().position(|known| known.names.address() == address);
        addresses.rotate_left(position.unwrap_or(0));
    }

    pub async fn ask_names(&self, call: NamesCall, timeout: Duration) -> Result<NamesResponse, CallError> {
        let address = self.addresses.lock()[0].clone();
        self.judge(&address, address.names.call(call, timeout).await).await
    }

    pub async fn ask_chunks(
        &self,
        request: ChunkRequest,
        timeout: Duration,
    ) -> Result<Result<ChunkReply, ChunkError>, CallError> {
        let address = self.addresses.lock()[0].clone();
        self.judge(&address, address.chunks.call(request, timeout).await).await
    }

    async fn judge<T>(&self, address: &Arc<Address>, outcome: Result<T, CallError>) -> Result<T, CallError> {
        let has_others = self.addresses.lock().len() > 1;
        let leads_nowhere = match &outcome {
            Err(CallError::TimedOut) => has_others && !ping(address.names.address()).await,
            other => other.is_err(),
        };
        let mut addresses = self.addresses.lock();
        if leads_nowhere && Arc::ptr_eq(&addresses[0], address) {
            addresses.rotate_left(1);
        }
        outcome
    }

    pub fn shun(&self) {
        let mut health = self.health.lock();
        if matches!(*health, Health::Well) {
            *health = Health::Shunned { probe_at: Instant::now() };
        }
    }

    /// Probes go out only while somebody asks, so an idle client sends none.
    pub fn is_shunned(self: Arc<Self>) -> bool {
        let mut health = self.health.lock();
        let Health::Shunned { probe_at } = &mut *health else { return false };
        if Instant::now() >= *probe_at {
            *probe_at = Instant::now() + PROBE_PERIOD;
            let node = self.clone();
            tokio::spawn(async move {
                let asked = Instant::now();
                if let Ok(Ok(_)) = node.ask_chunks(ChunkRequest::Probe, PROBE_TIMEOUT).await
                    && (asked.elapsed() < PROMPT_ANSWER || ping(&node.address()).await)
                {
                    *node.health.lock() = Health::Well;
                }
            });
        }
        true
    }
}
