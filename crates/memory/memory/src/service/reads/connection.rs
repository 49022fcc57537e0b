//! One reader's connection, and the requests in what it has sent.

use std::io::{self, ErrorKind};

use sk_memory_link::Outbox;
use sk_protocol::ids::{Incarnation, NodeId, NodeName};
use sk_protocol::memory::{JobKey, MAX_PAGES, ReadEntry, ReadRequest};
use sk_protocol::page::PageVersion;
use sk_transport::{Link, SyncReader, SyncWriter};
use zerocopy::FromBytes;

/// A reader that gave up on an answer may never read again, and the answer holds its frames. So the link is closed.
const UNREAD_ANSWER_MS: u32 = 5000;
pub const MAX_REQUEST_BYTES: usize = size_of::<ReadRequest>() + MAX_PAGES * size_of::<ReadEntry>();

pub struct Connection {
    pub reader: SyncReader,
    pub writer: SyncWriter,
    name: NodeName,
    /// Known from the first eight bytes.
    owner: Option<NodeId>,
    pub inbox: Vec<u8>,
    pub outbox: Outbox,
    /// A request for which there were no frames. It is still the next.
    pub put_off: Option<(JobKey, Vec<PageVersion>)>,
}

impl Connection {
    pub fn new(name: NodeName, link: Link) -> io::Result<Self> {
        let link = sk_memory_link::tune(link)?;
        rustix::net::sockopt::set_tcp_user_timeout(&link, UNREAD_ANSWER_MS)?;
        let (reader, writer) = link.split();
        Ok(Self {
            reader,
            writer,
            name,
            owner: None,
            inbox: Vec::new(),
            outbox: Outbox::default(),
            put_off: None,
        })
    }

    /// Takes a request from the inbox, if a whole one is there.
    pub fn next_request(&mut self) -> io::Result<Option<(JobKey, Vec<PageVersion>)>> {
        if self.put_off.is_some() {
            return Ok(self.put_off.take());
        }
        if self.owner.is_none()
            && let Some(&bytes) = self.inbox.first_chunk()
        {
            self.owner =
                Some(NodeId { name: self.name, incarnation: Incarnation(u64::from_le_bytes(bytes)) });
            self.inbox.drain(..bytes.len());
        }
        let (Some(owner), Ok((request, rest))) = (self.owner, ReadRequest::read_from_prefix(&self.inbox))
        else {
            return Ok(None);
        };
        if request.pages() > MAX_PAGES {
            return Err(ErrorKind::InvalidData.into());
        }
        let Ok((entries, rest)) = <[ReadEntry]>::ref_from_prefix_with_elems(rest, request.pages()) else {
            return Ok(None);
        };
        let pages = entries.iter().map(|&entry| entry.into()).collect();
        self.inbox.drain(..self.inbox.len() - rest.len());
        Ok(Some((JobKey { attempt: request.attempt(), owner }, pages)))
    }
}
