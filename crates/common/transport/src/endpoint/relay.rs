//! How a job, which holds no credential, reaches the rack: its compute node makes each connection for it,
//! and tells the other end whose it is.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use serde::Serialize;
use sk_protocol::ids::{AttemptId, NodeName};
use sk_protocol::job::User;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::CONNECT_TIMEOUT;
use crate::handshake::decode;
use crate::link::Protection;
use crate::{CallError, Endpoint, Link};

/// The request and its answer each have this size. After them the socket carries the link's own bytes.
const MESSAGE_BYTES: usize = 1024;
/// A connection that takes this long has its link probed.
const LATE_AFTER: Duration = Duration::from_millis(500);

/// The node, its address as far as the job knows, and the service.
type Request = (NodeName, String, String);

fn encode(message: &impl Serialize) -> io::Result<[u8; MESSAGE_BYTES]> {
    let mut bytes = [0; MESSAGE_BYTES];
    postcard::to_slice(message, &mut bytes).map_err(io::Error::other)?;
    Ok(bytes)
}

/// The job's side.
pub(crate) fn connect(relay: &Path, request: &Request, timeout: Duration) -> Result<Link, CallError> {
    let mut socket = UnixStream::connect(relay)?;
    socket.set_read_timeout(Some(timeout))?;
    socket.write_all(&encode(request)?)?;
    let mut answer = [0; MESSAGE_BYTES];
    socket.read_exact(&mut answer)?;
    decode::<Result<(), CallError>>(&answer)??;
    socket.set_read_timeout(None)?;
    socket.set_nonblocking(true)?;
    // A link makes only the calls that every stream socket takes.
    Ok(Link::new(TcpStream::from(OwnedFd::from(socket)), Protection::None))
}

impl Endpoint {
    /// The compute node's side. Returns when either end closes.
    pub async fn relay(
        &self,
        mut job: tokio::net::UnixStream,
        caller: (User, AttemptId),
        address_of: impl FnOnce(NodeName) -> Option<String>,
    ) -> Result<(), CallError> {
        let mut request = [0; MESSAGE_BYTES];
        let read = tokio::time::timeout(CONNECT_TIMEOUT, job.read_exact(&mut request)).await;
        read.map_err(|_| CallError::TimedOut)??;
        // An address of the job's choice could tie up our sockets, or the threads that resolve names.
        let (name, _, service): Request = decode(&request)?;
        let link = match address_of(name) {
            Some(address) => {
                let mut connecting = std::pin::pin!(self.connect_for(caller, name, &address, service));
                let link = tokio::time::timeout(LATE_AFTER, &mut connecting).await;
                if !matches!(link, Ok(Ok(_))) {
                    self.had_trouble_with(name);
                }
                if let Ok(link) = link { link } else { connecting.await }
            }
            None => Err(CallError::Unreachable(format!("the rack has no node {name}"))),
        };
        job.write_all(&encode(&link.as_ref().map(drop))?).await?;

        let (mut from_rack, mut to_rack) = link?.into_async()?.split();
        let (mut from_job, mut to_job) = job.split();
        tokio::select! {
            copied = tokio::io::copy(&mut from_job, &mut to_rack) => copied?,
            copied = tokio::io::copy(&mut from_rack, &mut to_job) => copied?,
        };
        Ok(())
    }
}
