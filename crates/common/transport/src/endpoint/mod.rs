//! This process's identity on the rack's network, and its outgoing connections.

pub(crate) mod relay;
pub(crate) mod revocations;

use std::collections::BTreeMap;
use std::io;
use std::net::{TcpStream, ToSocketAddrs};
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::future::{TryFutureExt, select_ok};
use parking_lot::RwLock;
use sk_protocol::ids::{AttemptId, NodeName};
use sk_protocol::job::{Timestamp, User};
use sk_protocol::rpc::Service;
use sk_protocol::version::{Version, Versions};
use sk_protocol::view::{RackView, Revocations, new_revocations};

use self::revocations::{KnownRevocations, RevocationSource};
use crate::credentials::damaged;
use crate::handshake::{Dial, Hello};
use crate::tls::Tls;
use crate::{CallError, Credential, CredentialError, Link, Peer, socket};

/// The longest that making a connection may take, unless the caller gives less time.
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

type Observer = Box<dyn Fn(NodeName) + Send + Sync>;

#[derive(Clone)]
pub struct Endpoint {
    identity: Arc<Peer>,
    route: Route,
    pub(crate) trusted_network: bool,
    /// The addresses that managers have given for themselves.
    learnt_addresses: Arc<RwLock<BTreeMap<NodeName, String>>>,
    spoken: Versions,
    /// The rack's version, as far as this process has heard.
    rack_version: Arc<AtomicU32>,
    awaits_revocations: Arc<AtomicBool>,
    revoked: Arc<RwLock<KnownRevocations>>,
    trouble_observer: Arc<OnceLock<Observer>>,
}

#[derive(Clone)]
enum Route {
    Direct(Tls),
    /// Inside a job: the socket of its compute node.
    Relayed(Arc<Path>),
}

impl Endpoint {
    pub fn new(credential: &Credential, trusted_network: bool) -> Result<Self, CredentialError> {
        let ([certificate, authority], key) = credential.parts()?;
        let identity = Peer::of_certificate(&certificate).ok_or_else(|| damaged("it names nobody"))?;
        let tls = Tls::new(certificate, authority, key)?;
        Ok(Self {
            identity: Arc::new(identity),
            route: Route::Direct(tls),
            trusted_network,
            learnt_addresses: Arc::default(),
            spoken: Versions::of_this_build(),
            rack_version: Arc::default(),
            awaits_revocations: Arc::default(),
            revoked: Arc::default(),
            trouble_observer: Arc::default(),
        })
    }

    /// Uses the credential that the rack's folder holds for `peer`.
    pub fn load(rack_dir: &Path, peer: &Peer, trusted_network: bool) -> Result<Self, CredentialError> {
        Self::new(&Credential::load(&Credential::path(rack_dir, peer))?, trusted_network)
    }

    /// For a process inside a job. The compute node decides for itself who the user is.
    pub fn relayed(socket: &Path, user: User) -> Self {
        Self {
            identity: Arc::new(Peer::User(user)),
            route: Route::Relayed(socket.into()),
            trusted_network: false,
            learnt_addresses: Arc::default(),
            spoken: Versions::of_this_build(),
            rack_version: Arc::default(),
            awaits_revocations: Arc::default(),
            revoked: Arc::default(),
            trouble_observer: Arc::default(),
        }
    }

    pub(crate) fn tls(&self) -> io::Result<&Tls> {
        match &self.route {
            Route::Direct(tls) => Ok(tls),
            Route::Relayed(_) => Err(io::Error::other("a job holds no credential")),
        }
    }

    pub(crate) fn is_relayed(&self) -> bool {
        matches!(self.route, Route::Relayed(_))
    }

    pub fn identity(&self) -> &Peer {
        &self.identity
    }

    /// Claims other protocol versions, to check how a rack treats an older or newer build.
    pub fn speaking(self, spoken: Versions) -> Self {
        Self { spoken, ..self }
    }

    /// Those that this build speaks, without those that the rack has left behind.
    pub fn versions(&self) -> Versions {
        let rack = Version(self.rack_version.load(Ordering::Relaxed));
        Versions { oldest: self.spoken.oldest.max(rack), ..self.spoken }
    }

    /// From now on this endpoint and its clones refuse builds that are older than the rack's version.
    ///
    /// If this build is one of those, the process stops, since it could misread whatever it hears or finds on its disk.
    pub fn follow_rack_version(&self, rack: Version) {
        let newest = self.spoken.newest;
        if rack > newest {
            tracing::error!(
                "the rack has risen to protocol version {rack}, and this build's newest is {newest}; install the rack's release here"
            );
            std::process::exit(1);
        }
        self.rack_version.fetch_max(rack.0, Ordering::Relaxed);
    }

    /// Follows the rack's version, and refuses from now on the credentials that it has revoked.
    pub fn follow_view(&self, view: &RackView) {
        self.follow_rack_version(view.version);
        self.revoke(&view.revoked, RevocationSource::Views);
    }

    /// No revocation is ever forgotten, since news of them may arrive out of order.
    pub fn revoke(&self, heard: &Revocations, source: RevocationSource) {
        let mut known = self.revoked.write();
        let new = new_revocations(&known.revoked, heard);
        known.revoked.extend(new);
        known.source = known.source.max(source);
    }

    pub fn revocations(&self) -> KnownRevocations {
        self.revoked.read().clone()
    }

    pub fn awaits_revocations(&self) -> bool {
        self.awaits_revocations.load(SeqCst)
    }

    /// While a node may have missed a revocation, it refuses all users' credentials.
    pub fn set_awaits_revocations(&self, awaits: bool) {
        self.awaits_revocations.store(awaits, SeqCst);
    }

    /// Ask this before [`Self::is_revoked`].
    pub(crate) fn can_judge(&self, peer: &Peer, issued: Option<Timestamp>) -> bool {
        !matches!((peer, issued), (Peer::User(_), Some(_))) || !self.awaits_revocations()
    }

    /// `issued` is when the peer's own credential was made. A job has none, since its compute node speaks for it.
    pub(crate) fn is_revoked(&self, peer: &Peer, issued: Option<Timestamp>) -> bool {
        let (Peer::User(user), Some(issued)) = (peer, issued) else { return false };
        self.revoked.read().revoked.get(&user.uid).is_some_and(|&until| issued <= until)
    }

    /// `observer` is told of each peer to which a call fails or is slow, by this endpoint and all its clones.
    pub fn on_trouble(&self, observer: impl Fn(NodeName) + Send + Sync + 'static) {
        _ = self.trouble_observer.set(Box::new(observer));
    }

    pub(crate) fn had_trouble_with(&self, peer: NodeName) {
        self.trouble_observer.get().inspect(|observer| observer(peer));
    }

    /// From now on, this endpoint and its clones look for the node there, as well as where their callers say.
    pub fn learn_address(&self, name: NodeName, address: &str) {
        self.learnt_addresses.write().insert(name, address.into());
    }

    /// Has the learnt addresses outlast a monitor's restart of itself, since its copy of the rack's file may have none that still work.
    pub fn keep_addresses_through_restarts(&self) {
        let legacy = sk_sys::restart::legacy().unwrap_or_default();
        for (name, address) in legacy.split(' ').filter_map(|pair| pair.split_once('=')) {
            name.parse().into_iter().for_each(|name| self.learn_address(name, address));
        }
        let learnt = self.learnt_addresses.clone();
        sk_sys::restart::set_legacy(move || {
            learnt.read().iter().map(|(name, address)| format!("{name}={address} ")).collect()
        });
    }

    pub fn latest_address(&self, name: NodeName, listed: &str) -> String {
        self.learnt_addresses.read().get(&name).map_or(listed, String::as_str).into()
    }

    pub async fn connect(&self, name: NodeName, address: &str, service: Service) -> Result<Link, CallError> {
        if self.is_relayed() {
            let (endpoint, address) = (self.clone(), address.to_owned());
            let connect = move || endpoint.connect_blocking(name, &address, service, CONNECT_TIMEOUT);
            return tokio::task::spawn_blocking(connect).await.map_err(io::Error::other)?;
        }
        self.dial(name, address, self.versions(), self.hello(service)).await
    }

    /// The other end sees a connection of the user's. It believes that only of a compute node.
    pub(crate) async fn connect_for(
        &self,
        caller: (User, AttemptId),
        versions: Versions,
        name: NodeName,
        address: &str,
        service: String,
    ) -> Result<Link, CallError> {
        self.dial(name, address, versions, Hello { service, in_clear: false, on_behalf_of: Some(caller) })
            .await
    }

    fn hello(&self, service: Service) -> Hello {
        Hello {
            service: service.name.into(),
            in_clear: service.bulk && self.trusted_network,
            on_behalf_of: None,
        }
    }

    async fn dial(
        &self,
        name: NodeName,
        address: &str,
        versions: Versions,
        hello: Hello,
    ) -> Result<Link, CallError> {
        let latest = self.latest_address(name, address);
        // Either may be outdated, and the handshake tells who has answered.
        let tries =
            [address].into_iter().filter(|&listed| listed != latest).chain([&*latest]).map(|address| {
                let hello = hello.clone();
                Box::pin(async move {
                    let socket = socket::open(address, socket::Congestion::of(name)).await?.into_std()?;
                    Dial::new(self.tls()?, versions, name, hello, socket)?.finish().await
                })
            });
        let connect = select_ok(tries).map_ok(|(link, _)| link);
        tokio::time::timeout(CONNECT_TIMEOUT, connect).await.unwrap_or(Err(CallError::TimedOut))
    }

    /// Needs no async runtime.
    pub fn connect_blocking(
        &self,
        name: NodeName,
        address: &str,
        service: Service,
        timeout: Duration,
    ) -> Result<Link, CallError> {
        if let Route::Relayed(socket) = &self.route {
            let request =
                relay::Request { versions: self.versions(), node: name, service: service.name.into() };
            return relay::connect(socket, &request, timeout);
        }
        let deadline = Instant::now() + timeout;
        let mut failure = CallError::Unreachable(format!("{address} resolves to no address"));
        for address in address.to_socket_addrs()? {
            match TcpStream::connect_timeout(&address, timeout) {
                Ok(socket) => {
                    return Dial::new(self.tls()?, self.versions(), name, self.hello(service), socket)?
                        .finish_by(deadline);
                }
                Err(error) => failure = error.into(),
            }
        }
        Err(failure)
    }
}
