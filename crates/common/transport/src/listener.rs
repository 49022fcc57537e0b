//! A node's one port: authenticates whoever connects, and hands the link to the service it names.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_protocol::ids::AttemptId;
use sk_protocol::rpc::{Rpc, Service};
use sk_protocol::version::Version;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::AbortHandle;

use crate::allowance::Allowances;
use crate::endpoint::CONNECT_TIMEOUT;
use crate::handshake::{Caller, Mode};
use crate::older_clients::OlderClients;
use crate::socket::Congestion;
use crate::{CallError, Endpoint, Link, Peer, server};

const BACKLOG: u32 = 4096;
/// Beyond this the oldest is dropped, so strangers who connect and say nothing cannot shut peers out.
const MAX_HANDSHAKES: usize = 1024;
const QUEUED_LINKS: usize = 64;
/// A node binds its port before all its services have started. Early callers wait this long.
const SERVICE_START_WAIT: Duration = Duration::from_secs(1);
const ACCEPT_RETRY: Duration = Duration::from_millis(50);
/// Strangers must not be able to fill the disk with our log.
const REFUSAL_LOG_INTERVAL: Duration = Duration::from_secs(1);

type Offer = (Service, mpsc::Sender<(Peer, Link)>);
type Services = HashMap<&'static str, Offer>;

/// The port stays open until [`Listener::close`], or the end of the runtime that bound it.
#[derive(Clone)]
pub struct Listener {
    address: SocketAddr,
    services: watch::Sender<Services>,
    acceptor: AbortHandle,
    endpoint: Endpoint,
    older_clients: OlderClients,
}

impl Listener {
    /// Must be called inside a tokio runtime.
    pub fn bind(endpoint: &Endpoint, address: &str) -> io::Result<Self> {
        let address = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket =
            endpoint.identity().node().map_or(Congestion::Default, Congestion::of).new_socket(address)?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        let port = socket.listen(BACKLOG)?;
        let address = port.local_addr()?;
        let (services, offered) = watch::channel(Services::new());
        let (allowances, last_logged) = Default::default();
        let handshaker =
            Handshaker { endpoint: endpoint.clone(), services: offered, allowances, last_logged };
        let acceptor = tokio::spawn(accept_forever(port, Arc::new(handshaker))).abort_handle();
        Ok(Self {
            address,
            services,
            acceptor,
            endpoint: endpoint.clone(),
            older_clients: OlderClients::default(),
        })
    }

    pub fn local_address(&self) -> SocketAddr {
        self.address
    }

    /// Of the commands and mounts that are connected with an older build than this one, the oldest: its version, and who runs it where.
    pub fn oldest_client(&self) -> Option<(Version, String)> {
        self.older_clients.oldest()
    }

    /// Offers a service of raw links, replacing any earlier one of that name.
    pub fn accept(&self, service: Service) -> mpsc::Receiver<(Peer, Link)> {
        let (links, receiver) = mpsc::channel(QUEUED_LINKS);
        self.services.send_modify(|services| drop(services.insert(service.name, (service, links))));
        receiver
    }

    /// Answers calls on the current runtime, each in a task that runs to its end even if the caller
    /// leaves. Serving `R` again replaces the handler and closes the old one's connections.
    pub fn serve<R: Rpc, F>(&self, handler: impl Fn(Peer, R::Request) -> F + Send + Sync + 'static)
    where
        F: Future<Output = R::Response> + Send + 'static,
    {
        self.serve_with_job::<R, _>(move |peer, _, request| handler(peer, request));
    }

    /// Like [`Self::serve`], and tells the handler which attempt calls, if the caller is inside a job.
    pub fn serve_with_job<R: Rpc, F>(
        &self,
        handler: impl Fn(Peer, Option<AttemptId>, R::Request) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = R::Response> + Send + 'static,
    {
        let mut links = self.accept(Service::of::<R>());
        let handler = Arc::new(handler);
        let (endpoint, older_clients) = (self.endpoint.clone(), self.older_clients.clone());
        tokio::spawn(async move {
            let mut connections = tokio::task::JoinSet::new();
            while let Some((peer, link)) = links.recv().await {
                while connections.try_join_next().is_some() {}
                let (handler, job) = (handler.clone(), link.job);
                let handler = Arc::new(move |peer, request| handler(peer, job, request));
                let counted = older_clients.count(&peer, &link, endpoint.versions());
                let endpoint = endpoint.clone();
                connections.spawn(async move {
                    let _counted = counted;
                    let calls = server::answer_calls::<R, _, _>(&endpoint, peer.clone(), link, handler);
                    if let Err(CallError::Malformed(cause)) = calls.await.map_err(CallError::from) {
                        tracing::warn!(%peer, service = R::SERVICE, cause, "closed a connection");
                    }
                });
            }
        });
    }

    /// Closes the port and every connection that `serve` holds.
    pub fn close(&self) {
        self.acceptor.abort();
        self.services.send_modify(Services::clear);
    }
}

async fn accept_forever(port: TcpListener, handshaker: Arc<Handshaker>) {
    let mut handshakes = VecDeque::<AbortHandle>::new();
    loop {
        let accepted = port.accept().await;
        handshakes.retain(|handshake| !handshake.is_finished());
        if (accepted.is_err() || handshakes.len() >= MAX_HANDSHAKES)
            && let Some(oldest) = handshakes.pop_front()
        {
            oldest.abort();
        }
        let Ok((socket, from)) = accepted else {
            tokio::time::sleep(ACCEPT_RETRY).await;
            continue;
        };
        handshakes.push_back(tokio::spawn(handshaker.clone().greet(socket, from)).abort_handle());
    }
}

/// What the handshakes on one port share.
struct Handshaker {
    endpoint: Endpoint,
    services: watch::Receiver<Services>,
    allowances: Allowances,
    last_logged: Mutex<Option<Instant>>,
}

impl Handshaker {
    async fn greet(self: Arc<Self>, socket: TcpStream, from: SocketAddr) {
        let outcome = tokio::time::timeout(CONNECT_TIMEOUT, self.admit(socket)).await;
        let Ok(Err(CallError::Rejected(cause) | CallError::Incompatible(cause))) = outcome else { return };
        let mut last_logged = self.last_logged.lock();
        if last_logged.is_none_or(|last| last.elapsed() >= REFUSAL_LOG_INTERVAL) {
            *last_logged = Some(Instant::now());
            tracing::warn!(%from, cause, "refused a connection");
        }
    }

    async fn admit(&self, socket: TcpStream) -> Result<(), CallError> {
        let caller =
            Caller::authenticate(self.endpoint.tls()?, self.endpoint.versions(), socket.into_std()?).await?;
        if !self.endpoint.can_judge(&caller.peer, caller.issued) {
            return Ok(
                caller.reject("serves no user until the managers and the storage nodes have answered it")?
            );
        }
        if self.endpoint.is_revoked(&caller.peer, caller.issued) {
            return Ok(caller.reject(crate::error::REVOKED)?);
        }
        let name = caller.hello.service.clone();
        let Some((service, links)) = self.find(&name).await else {
            return Ok(caller.reject("does not offer that service now")?);
        };
        let allowance = match &caller.peer {
            Peer::User(_) if !service.open_to_users => {
                return Ok(caller.reject("offers that service only to nodes and the administrator")?);
            }
            Peer::User(user) => match self.allowances.for_link(user.uid) {
                None => return Ok(caller.reject("has too many connections or requests of yours already")?),
                allowance => allowance,
            },
            Peer::Node(_) | Peer::Admin => None,
        };
        let mode = match (service.bulk, caller.hello.in_clear && self.endpoint.trusted_network) {
            (false, _) => Mode::Tls,
            (true, false) => Mode::Records,
            (true, true) => Mode::Clear,
        };
        let (peer, mut link) = caller.welcome(mode).await?;
        link.allowance = allowance;
        let _ = links.send((peer, link)).await;
        Ok(())
    }

    async fn find(&self, name: &str) -> Option<Offer> {
        let mut services = self.services.clone();
        let offered = services.wait_for(|services| services.contains_key(name));
        let offer = tokio::time::timeout(SERVICE_START_WAIT, offered).await.ok()?.ok()?[name].clone();
        Some(offer).filter(|(_, links)| !links.is_closed())
    }
}
