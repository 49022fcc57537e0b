//! A process's right to read from one node by datagram, which all its threads share.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Weak};

use sk_memory_link::datagram::{MAX_REQUESTS, SessionKey};
use sk_protocol::ids::NodeId;
use sk_protocol::memory::ReadGrant;
use sk_transport::{AsyncLink, CallError, Link};
use tokio::sync::oneshot;

use crate::Urgency;

/// A thread's own handle, so that its requests change no count that other CPUs change.
pub type OwnSession = Arc<Arc<Session>>;

/// All threads write it, so it has a cache line to itself.
#[derive(Default)]
#[repr(align(128))]
struct Counter(AtomicU32);

pub struct Session {
    pub key: SessionKey,
    /// For each urgency.
    addresses: [SocketAddr; 2],
    /// `MAX_REQUESTS` or more once the session is over.
    next_sequence: Counter,
    _ends_link: oneshot::Sender<()>,
}

/// The session lasts while this is open.
pub struct SessionLink {
    link: AsyncLink,
    session: Weak<Session>,
    is_unused: oneshot::Receiver<()>,
}

impl Session {
    pub async fn open(me: NodeId, link: Link) -> Result<(Arc<Self>, SessionLink), CallError> {
        let address = link.socket().peer_addr()?;
        let mut link = link.into_async()?;
        link.send(&me.incarnation).await?;
        let grant: ReadGrant = link.receive().await?.ok_or(CallError::Reset)?;
        if grant.link_port != address.port() {
            return Err(CallError::Rejected("it is behind a proxy".into()));
        }
        let key =
            SessionKey::new(&grant).ok_or_else(|| CallError::Rejected("its packets are too small".into()))?;
        let (_ends_link, is_unused) = oneshot::channel();
        let addresses = grant.ports.map(|port| SocketAddr::new(address.ip(), port));
        let session = Arc::new(Self { key, addresses, next_sequence: Counter::default(), _ends_link });
        let link = SessionLink { link, session: Arc::downgrade(&session), is_unused };
        Ok((session, link))
    }

    pub fn address(&self, urgency: Urgency) -> SocketAddr {
        self.addresses[urgency as usize]
    }

    pub fn is_over(&self) -> bool {
        self.next_sequence.0.load(Ordering::Relaxed) >= MAX_REQUESTS
    }

    /// A thread drops a session that has refused it, so the counter cannot wrap.
    pub fn take_sequence(&self) -> Option<u32> {
        Some(self.next_sequence.0.fetch_add(1, Ordering::Relaxed)).filter(|&sequence| sequence < MAX_REQUESTS)
    }
}

impl SessionLink {
    /// Returns once nobody has the session, or with the reason why the node has ended it.
    pub async fn hold(mut self) -> Result<(), CallError> {
        let ending = tokio::select! {
            ending = self.link.receive::<()>() => ending,
            _ = self.is_unused => return Ok(()),
        };
        if let Some(session) = self.session.upgrade() {
            session.next_sequence.0.fetch_max(MAX_REQUESTS, Ordering::Relaxed);
        }
        Err(ending.err().map_or(CallError::Reset, CallError::from))
    }
}
