//! The opening of every connection.
//!
//! ```text
//! client                                 server
//!   <-------------- mutual TLS 1.3 -------------->
//!   versions, Hello { service, in_clear } ------->
//!   <-------- versions, Answer
//!   one byte outside TLS ------------------------>   only on a bulk link, which goes on in the clear or in [`records`]
//! ```
//!
//! The last byte keeps the server from sending data that the client's TLS layer would swallow.
//! Each side's newest and oldest versions come first and raw, so that builds which agree on nothing else can still say
//! so. The link has the newest version that both speak.
//!
//! [`records`]: crate::records

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::net::sockopt;
use rustls::{ClientConnection, Connection, ServerConnection};
use serde::{Deserialize, Serialize};
use sk_protocol::codec::{self, decode_padded};
use sk_protocol::ids::{AttemptId, NodeName, Role};
use sk_protocol::job::{Timestamp, User};
use sk_protocol::version::{Version, Versions};

use crate::credentials::time_of_issue;
use crate::link::Protection;
use crate::link::readiness;
use crate::records::Secrets;
use crate::tls::Tls;
use crate::{CallError, Link, Peer};

const GREETING_BYTES: usize = 1024;
const VERSIONS_BYTES: usize = 8;
/// Far more than a handshake takes. A stranger who sends without pause would otherwise keep its thread.
const HANDSHAKE_BYTES_MAX: usize = 32 << 10;
/// Frees the connections of a machine that vanished, after about three times this long.
const KEEPALIVE: Duration = Duration::from_secs(30);

#[derive(Clone, Serialize, Deserialize)]
pub struct Hello {
    pub service: String,
    pub in_clear: bool,
    /// Set by a compute node that relays for one of its jobs.
    pub on_behalf_of: Option<(User, AttemptId)>,
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    Welcome(Mode),
    Rejected(String),
}

/// How a link goes on after its handshake.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Mode {
    Tls,
    Clear,
    Records,
}

/// A non-blocking TLS session that exchanges greetings of a fixed size.
struct Greeter {
    socket: TcpStream,
    tls: Connection,
    versions: Versions,
    received: Vec<u8>,
    bytes_read: usize,
}

impl Greeter {
    fn new(socket: TcpStream, tls: Connection, versions: Versions) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        socket.set_nodelay(true)?;
        sockopt::set_socket_keepalive(&socket, true)?;
        sockopt::set_tcp_keepidle(&socket, KEEPALIVE)?;
        sockopt::set_tcp_keepintvl(&socket, KEEPALIVE)?;
        sockopt::set_tcp_keepcnt(&socket, 2)?;
        Ok(Self { socket, tls, versions, received: Vec::new(), bytes_read: 0 })
    }

    fn queue(&mut self, message: &impl Serialize) -> io::Result<()> {
        let mut greeting = [0; GREETING_BYTES];
        greeting[..4].copy_from_slice(&self.versions.newest.0.to_le_bytes());
        greeting[4..VERSIONS_BYTES].copy_from_slice(&self.versions.oldest.0.to_le_bytes());
        codec::encode_to(message, &mut greeting[VERSIONS_BYTES..])?;
        self.tls.writer().write_all(&greeting)
    }

    /// A handshake is far smaller than a new socket's buffer, so this never has to wait.
    fn flush(&mut self) -> io::Result<()> {
        while self.tls.wants_write() {
            self.tls.write_tls(&mut self.socket)?;
        }
        Ok(())
    }

    /// Gives the peer's versions and the rest of its greeting, or `None` until more has arrived.
    fn poll(&mut self) -> Result<Option<(Versions, Vec<u8>)>, CallError> {
        loop {
            self.flush()?;
            let missing = GREETING_BYTES - self.received.len();
            // An error only means that the rest is yet to come; the socket reports a real one below.
            let _ = self.tls.reader().take(missing as u64).read_to_end(&mut self.received);
            if self.received.len() == GREETING_BYTES {
                return Ok(Some((versions_in(&self.received), self.received[VERSIONS_BYTES..].to_vec())));
            }
            if self.bytes_read > HANDSHAKE_BYTES_MAX {
                return Err(CallError::Rejected("the handshake is too long".into()));
            }
            match self.tls.read_tls(&mut self.socket) {
                Ok(0) => return Err(CallError::Reset),
                Ok(bytes) => self.bytes_read += bytes,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
                Err(error) => return Err(error.into()),
            }
            if let Err(error) = self.tls.process_new_packets() {
                let _ = self.flush();
                return Err(CallError::Rejected(format!(
                    "authentication failed ({error}); both ends need credentials of the same rack"
                )));
            }
        }
    }

    async fn receive(&mut self) -> Result<(Versions, Vec<u8>), CallError> {
        loop {
            match self.poll()? {
                Some(greeting) => return Ok(greeting),
                None => self.readable().await?,
            }
        }
    }

    fn into_link(self, mode: Mode, version: Version) -> io::Result<Link> {
        let protection = match mode {
            Mode::Tls => Protection::Tls(Box::new(self.tls)),
            Mode::Clear => Protection::None,
            Mode::Records => Protection::Records(Secrets::export(&self.tls)?),
        };
        Ok(Link::new(self.socket, protection, version))
    }

    async fn readable(&self) -> io::Result<()> {
        readiness(&self.socket)?.readable().await.map(drop)
    }
}

fn versions_in(greeting: &[u8]) -> Versions {
    let [newest, oldest] = [0, 1].map(|index| Version(u32::from_le_bytes(greeting.as_chunks().0[index])));
    // A build from before the first range sends one version, and then its message.
    Versions { oldest: if newest < Version::FIRST { newest } else { oldest.min(newest) }, newest }
}

/// The client's side.
pub(crate) struct Dial {
    greeter: Greeter,
    server: NodeName,
    offered_clear: bool,
}

impl Dial {
    pub fn new(
        tls: &Tls,
        ours: Versions,
        server: NodeName,
        hello: Hello,
        socket: TcpStream,
    ) -> io::Result<Self> {
        let dns_name = Peer::Node(server).dns_names().remove(0).try_into().map_err(io::Error::other)?;
        let tls = ClientConnection::new(tls.client.clone(), dns_name).map_err(io::Error::other)?;
        let mut greeter = Greeter::new(socket, tls.into(), ours)?;
        greeter.queue(&hello)?;
        Ok(Self { greeter, server, offered_clear: hello.in_clear })
    }

    pub async fn finish(mut self) -> Result<Link, CallError> {
        let greeting = self.greeter.receive().await?;
        self.conclude(greeting)
    }

    pub fn finish_by(mut self, deadline: Instant) -> Result<Link, CallError> {
        loop {
            if let Some(greeting) = self.greeter.poll()? {
                return self.conclude(greeting);
            }
            let left = deadline.checked_duration_since(Instant::now()).ok_or(CallError::TimedOut)?;
            let mut socket = [PollFd::new(&self.greeter.socket, PollFlags::IN)];
            // Whatever ends the wait, the next round finds out where things stand.
            let _ = rustix::event::poll(&mut socket, Timespec::try_from(left).ok().as_ref());
        }
    }

    fn conclude(mut self, (theirs, answer): (Versions, Vec<u8>)) -> Result<Link, CallError> {
        let shared =
            self.greeter.versions.shared_with(theirs, self.server).map_err(CallError::Incompatible)?;
        match decode_padded(&answer)? {
            Answer::Rejected(reason) => Err(CallError::Rejected(format!("{} {reason}", self.server))),
            Answer::Welcome(Mode::Clear) if !self.offered_clear => {
                Err(CallError::Malformed("the server dropped encryption".into()))
            }
            Answer::Welcome(mode) => {
                if mode != Mode::Tls {
                    self.greeter.socket.write_all(&[0])?;
                }
                Ok(self.greeter.into_link(mode, shared.newest)?)
            }
        }
    }
}

/// The server's side: an authenticated client that waits for an answer.
pub(crate) struct Caller {
    greeter: Greeter,
    version: Version,
    pub peer: Peer,
    /// When the peer's credential was made, unless a compute node speaks for it.
    pub issued: Option<Timestamp>,
    pub hello: Hello,
}

impl Caller {
    pub async fn authenticate(tls: &Tls, ours: Versions, socket: TcpStream) -> Result<Self, CallError> {
        let tls = ServerConnection::new(tls.server.clone()).map_err(io::Error::other)?;
        let mut greeter = Greeter::new(socket, tls.into(), ours)?;
        let (theirs, hello) = greeter.receive().await?;
        let certificate = greeter.tls.peer_certificates().and_then(<[_]>::first);
        let peer = certificate
            .and_then(Peer::of_certificate)
            .ok_or_else(|| CallError::Rejected("the certificate names nobody".into()))?;
        let version = match ours.shared_with(theirs, &peer) {
            Ok(shared) => shared.newest,
            Err(reason) => {
                // The client works out the reason from our versions.
                greeter.queue(&())?;
                greeter.flush()?;
                return Err(CallError::Incompatible(reason));
            }
        };
        let hello: Hello = decode_padded(&hello)?;
        let peer = match hello.on_behalf_of.clone() {
            None => peer,
            Some((user, _)) if peer.node().is_some_and(|node| node.role == Role::Compute) => Peer::User(user),
            Some(_) => return Err(CallError::Rejected(format!("{peer} may not speak for a user"))),
        };
        let issued = certificate.filter(|_| hello.on_behalf_of.is_none()).map(time_of_issue);
        Ok(Self { greeter, version, peer, issued, hello })
    }

    pub fn reject(mut self, reason: &str) -> io::Result<()> {
        self.greeter.queue(&Answer::Rejected(reason.into()))?;
        self.greeter.flush()
    }

    pub async fn welcome(mut self, mode: Mode) -> io::Result<(Peer, Link)> {
        self.greeter.queue(&Answer::Welcome(mode))?;
        self.greeter.flush()?;
        while mode != Mode::Tls
            && let Err(error) = self.greeter.socket.read_exact(&mut [0])
        {
            if error.kind() != ErrorKind::WouldBlock {
                return Err(error);
            }
            self.greeter.readable().await?;
        }
        let mut link = self.greeter.into_link(mode, self.version)?;
        link.job = self.hello.on_behalf_of.map(|(_, attempt)| attempt);
        link.credential_issued = self.issued;
        Ok((self.peer, link))
    }
}
