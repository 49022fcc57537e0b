//! One reader's connection, and the requests in what it has sent.

use std::io::{self, ErrorKind, Read};
use std::sync::Arc;
use std::time::Instant;

use sk_memory_link::{Direction, Outbox, Parcel, Reactor, Readiness, yield_now};
use sk_protocol::ids::{Incarnation, NodeId, NodeName};
use sk_protocol::memory::{JobKey, MAX_PAGES, ReadEntry, ReadRequest};
use sk_protocol::page::PageVersion;
use sk_transport::{Link, SyncReader, SyncWriter};
use tokio::sync::Semaphore;
use zerocopy::FromBytes;

use super::allow;
use crate::frames::{Frames, SharedFrame};
use crate::monitor::Monitor;
use crate::store::Ready;

/// A reader that gave up on an answer may never read again, and the answer holds its frames. So the link is closed.
const UNREAD_ANSWER_MS: u32 = 5000;
const READ_BYTES: usize = 4096;

pub struct Connection {
    reader: SyncReader,
    writer: SyncWriter,
    readiness: Arc<Readiness>,
    name: NodeName,
    /// Known from the first eight bytes.
    owner: Option<NodeId>,
    inbox: Vec<u8>,
    outbox: Outbox,
}

impl Connection {
    pub fn new(name: NodeName, link: Link, reactor: &Arc<Reactor>) -> io::Result<Self> {
        let link = sk_memory_link::tune(link)?;
        rustix::net::sockopt::set_tcp_user_timeout(&link, UNREAD_ANSWER_MS)?;
        let readiness = reactor.watch(link.socket())?;
        let (reader, writer) = link.split();
        Ok(Self {
            reader,
            writer,
            readiness,
            name,
            owner: None,
            inbox: Vec::new(),
            outbox: Outbox::default(),
        })
    }

    /// Answers requests until the link fails.
    pub async fn serve(mut self, monitor: Arc<Monitor>, disk_reads: Arc<Semaphore>) -> io::Result<()> {
        loop {
            let Some((job, pages)) = self.next_request()? else {
                self.receive().await?;
                continue;
            };
            let count = pages.len();
            let Ready { frames, may_lend } = match timed(&monitor, || monitor.store.try_read(job, &pages)) {
                Some(ready) => ready,
                None => read_slowly(&monitor, &disk_reads, job, pages.into()).await?,
            };
            let header = allow(&monitor, job, count)?.0.to_le_bytes();
            let parcel = Parcel::raw(header.into()).with_pages(count, Frames(frames));
            self.outbox.push(if may_lend { parcel.lent() } else { parcel });
            let send = || timed(&monitor, || self.outbox.write_to(&mut self.writer));
            self.readiness.retry(Direction::Write, send).await?;
            yield_now().await;
        }
    }

    async fn receive(&mut self) -> io::Result<()> {
        let read = || {
            let mut buffer = [0; READ_BYTES];
            self.reader.read(&mut buffer).inspect(|&length| self.inbox.extend(&buffer[..length]))
        };
        match self.readiness.retry(Direction::Read, read).await? {
            0 => Err(ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        }
    }

    /// Takes a request from the inbox, if a whole one is there.
    fn next_request(&mut self) -> io::Result<Option<(JobKey, Vec<PageVersion>)>> {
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

/// For pages that need the disk, or frames that other connections' answers hold. Those get a turn after each attempt.
async fn read_slowly(
    monitor: &Arc<Monitor>,
    turns: &Semaphore,
    job: JobKey,
    pages: Arc<[PageVersion]>,
) -> io::Result<Ready<SharedFrame>> {
    loop {
        let (_turn, monitor, pages) = (turns.acquire().await, monitor.clone(), pages.clone());
        if let Some(frames) = tokio::task::spawn_blocking(move || monitor.store.read(job, &pages)).await? {
            return Ok(Ready { frames, may_lend: false });
        }
    }
}

fn timed<T>(monitor: &Monitor, work: impl FnOnce() -> T) -> T {
    let (began, result) = (Instant::now(), work());
    monitor.read_nanoseconds.inc_by(began.elapsed().as_nanos() as u64);
    result
}
