//! How a job, which holds no credential, reaches the rack: its compute node makes each connection for it,
//! and tells the other end whose it is.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sk_protocol::codec::{self, decode_padded};
use sk_protocol::ids::{AttemptId, NodeName};
use sk_protocol::job::User;
use sk_protocol::steps::{CALLERS_SINCE, STEP_SERVICE};
use sk_protocol::version::{Version, Versions};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::CONNECT_TIMEOUT;
use crate::link::Protection;
use crate::{CallError, Endpoint, Link};

/// The request and its answer each have this size. After them the socket carries the link's own bytes.
const MESSAGE_BYTES: usize = 1024;
/// A connection that takes this long has its link probed.
const LATE_AFTER: Duration = Duration::from_millis(500);

/// A job may run any copy of the binary, so it has versions of its own.
///
/// It names no address, since one of the job's choice could tie up our sockets, or the threads that resolve names.
#[derive(Serialize, Deserialize)]
pub struct Request {
    pub(super) versions: Versions,
    pub(super) node: NodeName,
    pub(super) service: String,
}

/// The link's version.
pub type Answer = Result<Version, CallError>;

fn encode(message: &impl Serialize) -> io::Result<[u8; MESSAGE_BYTES]> {
    let mut bytes = [0; MESSAGE_BYTES];
    codec::encode_to(message, &mut bytes[..])?;
    Ok(bytes)
}

/// For a request that cannot be decoded. Builds from before [`Version::FIRST`] read this as `Rejected`, and print it.
fn positional_refusal() -> [u8; MESSAGE_BYTES] {
    const REASON: &[u8] =
        b"this copy of splitkernel is older than the rack's protocol; use the rack's release";
    let mut bytes = [0; MESSAGE_BYTES];
    bytes[..3].copy_from_slice(&[1, 4, REASON.len() as u8]);
    bytes[3..][..REASON.len()].copy_from_slice(REASON);
    bytes
}

/// The job's side.
pub(crate) fn connect(relay: &Path, request: &Request, timeout: Duration) -> Result<Link, CallError> {
    let mut socket = UnixStream::connect(relay)?;
    socket.set_read_timeout(Some(timeout))?;
    socket.write_all(&encode(request)?)?;
    let mut answer = [0; MESSAGE_BYTES];
    socket.read_exact(&mut answer)?;
    let version = decode_padded::<Answer>(&answer)??;
    socket.set_read_timeout(None)?;
    socket.set_nonblocking(true)?;
    // A link makes only the calls that every stream socket takes.
    Ok(Link::new(TcpStream::from(OwnedFd::from(socket)), Protection::None, version))
}

impl Endpoint {
    /// The compute node's side. Returns when either end closes.
    ///
    /// `caller` goes into the greeting, and `step_user` is who a step that the link starts is to run as.
    pub async fn relay(
        &self,
        mut job: tokio::net::UnixStream,
        caller: (User, AttemptId),
        step_user: &User,
        address_of: impl FnOnce(NodeName) -> Option<String>,
    ) -> Result<(), CallError> {
        let mut request = [0; MESSAGE_BYTES];
        let read = tokio::time::timeout(CONNECT_TIMEOUT, job.read_exact(&mut request)).await;
        read.map_err(|_| CallError::TimedOut)??;
        let Ok(Request { versions, node: name, service }) = decode_padded(&request) else {
            return Ok(job.write_all(&positional_refusal()).await?);
        };
        let is_for_a_step = service == STEP_SERVICE.name;
        let shared = versions.shared_with(self.versions(), "the job's node");
        let link = match (shared, address_of(name)) {
            (Err(reason), _) => Err(CallError::Incompatible(reason)),
            (Ok(shared), Some(address)) => {
                let mut connecting =
                    std::pin::pin!(self.connect_for(caller, shared, name, &address, service));
                let link = tokio::time::timeout(LATE_AFTER, &mut connecting).await;
                if !matches!(link, Ok(Ok(_))) {
                    self.had_trouble_with(name);
                }
                if let Ok(link) = link { link } else { connecting.await }
            }
            (_, None) => Err(CallError::Unreachable(format!("the rack has no node {name}"))),
        };
        job.write_all(&encode(&link.as_ref().map(Link::version))?).await?;

        let link = link?;
        let names_user = is_for_a_step && link.version() >= CALLERS_SINCE;
        let mut link = link.into_async()?;
        if names_user {
            link.send(step_user).await?;
        }
        let (mut from_rack, mut to_rack) = link.split();
        let (mut from_job, mut to_job) = job.split();
        tokio::select! {
            copied = tokio::io::copy(&mut from_job, &mut to_rack) => copied?,
            copied = tokio::io::copy(&mut from_rack, &mut to_job) => copied?,
        };
        Ok(())
    }
}
