//! This process's identity on the rack's network, and its outgoing connections.

use std::net::{TcpStream, ToSocketAddrs};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use sk_protocol::ids::NodeName;
use sk_protocol::rpc::{Rpc, Service};

use crate::credentials::damaged;
use crate::{CallError, Client, Credential, CredentialError, Link, Peer, handshake};

/// The longest that making a connection may take, unless the caller is less patient.
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Endpoint {
    identity: Arc<Peer>,
    pub(crate) client_tls: Arc<ClientConfig>,
    pub(crate) server_tls: Arc<ServerConfig>,
    pub(crate) trusted_network: bool,
    pub(crate) version: u32,
}

impl Endpoint {
    pub fn new(credential: &Credential, trusted_network: bool) -> Result<Self, CredentialError> {
        let ([certificate, authority], key) = credential.parts()?;
        let identity = Peer::of_certificate(&certificate).ok_or_else(|| damaged("it names nobody"))?;
        let mut roots = RootCertStore::empty();
        roots.add(authority).map_err(damaged)?;
        let roots = Arc::new(roots);
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![aws_lc_rs::kx_group::X25519],
            ..aws_lc_rs::default_provider()
        });

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(damaged)?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![certificate.clone()], key.clone_key())
            .map_err(damaged)?;
        client.resumption = rustls::client::Resumption::disabled();

        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build();
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(damaged)?
            .with_client_cert_verifier(verifier.map_err(damaged)?)
            .with_single_cert(vec![certificate], key)
            .map_err(damaged)?;
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;

        Ok(Self {
            identity: Arc::new(identity),
            client_tls: Arc::new(client),
            server_tls: Arc::new(server),
            trusted_network,
            version: sk_protocol::VERSION,
        })
    }

    /// Uses the credential that the rack's folder holds for `peer`.
    pub fn load(rack_dir: &Path, peer: &Peer, trusted_network: bool) -> Result<Self, CredentialError> {
        Self::new(&Credential::load(&Credential::path(rack_dir, peer))?, trusted_network)
    }

    pub fn identity(&self) -> &Peer {
        &self.identity
    }

    /// Claims another protocol version, to check how a rack treats an older or newer build.
    pub fn speaking_version(self, version: u32) -> Self {
        Self { version, ..self }
    }

    /// Costs nothing until the first call.
    pub fn client<R: Rpc>(&self, name: NodeName, address: impl Into<String>) -> Client<R> {
        Client::new(self.clone(), name, address.into())
    }

    pub async fn connect(&self, name: NodeName, address: &str, service: Service) -> Result<Link, CallError> {
        let connect = async {
            let socket = tokio::net::TcpStream::connect(address).await?.into_std()?;
            handshake::Dial::new(self, name, service, socket)?.finish().await
        };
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
        let deadline = Instant::now() + timeout;
        let mut failure = CallError::Unreachable(format!("{address} resolves to no address"));
        for address in address.to_socket_addrs()? {
            match TcpStream::connect_timeout(&address, timeout) {
                Ok(socket) => return handshake::Dial::new(self, name, service, socket)?.finish_by(deadline),
                Err(error) => failure = error.into(),
            }
        }
        Err(failure)
    }
}
