//! The opening of every connection.
//!
//! ```text
//! client                                 server
//!   <-------------- mutual TLS 1.3 -------------->
//!   version, Hello { service, in_clear } -------->
//!   <-------- version, Answer
//!   one byte outside TLS ------------------------>   only on a bulk link, which goes on in the clear or in [`records`]
//! ```
//!
//! The last byte keeps the server from sending data that the client's TLS layer would swallow.
//! The version comes first and raw, so that builds which agree on nothing else can still say so.
//!
//! [`records`]: crate::records

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::net::sockopt;
use rustls::{ClientConnection, Connection, ServerConnection};
use serde::{Deserialize, Serialize};
use sk_protocol::ids::{AttemptId, NodeName, Role};
use sk_protocol::job::User;

use crate::link::Protection;
use crate::link::readiness;
use crate::records::Secrets;
use crate::tls::Tls;
use crate::{CallError, Link, Peer};

const GREETING_BYTES: usize = 1024;
/// Far more than a handshake takes. A stranger who sends without pause would otherwise keep its thread.
const HANDSHAKE_BYTES_MAX: usize = 32 << 10;
/// Frees the connections of a machine that vanished, after about three times this long.
const KEEPALIVE: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    pub service: String,
    pub in_clear: bool,
    /// Set by a compute node that relays for one of its jobs.
    pub on_behalf_of: Option<(User, AttemptId)>,
}

#[derive(Serialize, Deserialize)]
enum Answer {
    Welcome(Mode),
    Rejected(String),
}

/// How a link goes on after its handshake.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Mode {
    Tls,
    Clear,
    Records,
}

/// A non-blocking TLS session that exchanges greetings of a fixed size.
struct Greeter {
    socket: TcpStream,
    tls: Connection,
    version: u32,
    received: Vec<u8>,
    bytes_read: usize,
}

impl Greeter {
    fn new(socket: TcpStream, tls: Connection, version: u32) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        socket.set_nodelay(true)?;
        sockopt::set_socket_keepalive(&socket, true)?;
        sockopt::set_tcp_keepidle(&socket, KEEPALIVE)?;
        sockopt::set_tcp_keepintvl(&socket, KEEPALIVE)?;
        sockopt::set_tcp_keepcnt(&socket, 2)?;
        Ok(Self { socket, tls, version, received: Vec::new(), bytes_read: 0 })
    }

    fn queue(&mut self, message: &impl Serialize) -> io::Result<()> {
        let mut greeting = [0; GREETING_BYTES];
        greeting[..4].copy_from_slice(&self.version.to_le_bytes());
        postcard::to_slice(message, &mut greeting[4..]).map_err(io::Error::other)?;
        self.tls.writer().write_all(&greeting)
    }

    /// A handshake is far smaller than a new socket's buffer, so this never has to wait.
    fn flush(&mut self) -> io::Result<()> {
        while self.tls.wants_write() {
            self.tls.write_tls(&mut self.socket)?;
        }
        Ok(())
    }

    /// Gives the peer's version and the rest of its greeting, or `None` until more has arrived.
    fn poll(&mut self) -> Result<Option<(u32, Vec<u8>)>, CallError> {
        loop {
            self.flush()?;
            let missing = GREETING_BYTES - self.received.len();
            // An error only means that the rest is yet to come; the socket reports a real one below.
            let _ = self.tls.reader().take(missing as u64).read_to_end(&mut self.received);
            if let (GREETING_BYTES, Some((version, rest))) =
                (self.received.len(), self.received.split_first_chunk())
            {
                return Ok(Some((u32::from_le_bytes(*version), rest.to_vec())));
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

    async fn receive(&mut self) -> Result<(u32, Vec<u8>), CallError> {
        loop {
            match self.poll()? {
                Some(greeting) => return Ok(greeting),
                None => self.readable().await?,
            }
        }
    }

    fn into_link(self, mode: Mode) -> io::Result<Link> {
        let protection = match mode {
            Mode::Tls => Protection::Tls(Box::new(self.tls)),
            Mode::Clear => Protection::None,
            Mode::Records => Protection::Records(Secrets::export(&self.tls)?),
        };
        Ok(Link::new(self.socket, protection))
    }

    async fn readable(&self) -> io::Result<()> {
        readiness(&self.socket)?.readable().await.map(drop)
    }
}

pub(crate) fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, CallError> {
    postcard::from_bytes(bytes).map_err(|error| CallError::Malformed(error.to_string()))
}

fn incompatible(peer: impl std::fmt::Display, theirs: u32, ours: u32) -> CallError {
    CallError::Rejected(format!(
        "{peer} speaks protocol version {theirs} and this build speaks {ours}; install the same release on both"
    ))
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
        our_version: u32,
        server: NodeName,
        hello: Hello,
        socket: TcpStream,
    ) -> io::Result<Self> {
        let dns_name = Peer::Node(server).dns_names().remove(0).try_into().map_err(io::Error::other)?;
        let tls = ClientConnection::new(tls.client.clone(), dns_name).map_err(io::Error::other)?;
        let mut greeter = Greeter::new(socket, tls.into(), our_version)?;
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

    fn conclude(mut self, (version, answer): (u32, Vec<u8>)) -> Result<Link, CallError> {
        if version != self.greeter.version {
            return Err(incompatible(self.server, version, self.greeter.version));
        }
        match decode(&answer)? {
            Answer::Rejected(reason) => Err(CallError::Rejected(format!("{} {reason}", self.server))),
            Answer::Welcome(Mode::Clear) if !self.offered_clear => {
                Err(CallError::Malformed("the server dropped encryption".into()))
            }
            Answer::Welcome(mode) => {
                if mode != Mode::Tls {
                    self.greeter.socket.write_all(&[0])?;
                }
                Ok(self.greeter.into_link(mode)?)
            }
        }
    }
}

/// The server's side: an authenticated client that waits for an answer.
pub(crate) struct Caller {
    greeter: Greeter,
    pub peer: Peer,
    pub hello: Hello,
}

impl Caller {
    pub async fn authenticate(tls: &Tls, our_version: u32, socket: TcpStream) -> Result<Self, CallError> {
        let tls = ServerConnection::new(tls.server.clone()).map_err(io::Error::other)?;
        let mut greeter = Greeter::new(socket, tls.into(), our_version)?;
        let (version, hello) = greeter.receive().await?;
        let peer = (greeter.tls.peer_certificates())
            .and_then(|chain| Peer::of_certificate(chain.first()?))
            .ok_or_else(|| CallError::Rejected("the certificate names nobody".into()))?;
        if version != our_version {
            greeter.queue(&())?;
            greeter.flush()?;
            return Err(incompatible(peer, version, our_version));
        }
        let hello: Hello = decode(&hello)?;
        let peer = match hello.on_behalf_of.clone() {
            None => peer,
            Some((user, _)) if peer.node().is_some_and(|node| node.role == Role::Compute) => Peer::User(user),
            Some(_) => return Err(CallError::Rejected(format!("{peer} may not speak for a user"))),
        };
        Ok(Self { greeter, peer, hello })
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
        let mut link = self.greeter.into_link(mode)?;
        link.job = self.hello.on_behalf_of.map(|(_, attempt)| attempt);
        Ok((self.peer, link))
    }
}
