//! One reader's connection to one memory node.

use std::io::{self, ErrorKind, IoSliceMut, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, poll};
use sk_memory_link::WakeThreshold;
use sk_protocol::ids::{AttemptId, Epoch, NodeId};
use sk_protocol::memory::{ReadEntry, ReadRequest};
use sk_protocol::page::{PAGE_BYTES, PageVersion};
use sk_protocol::rpc::Service;
use sk_transport::{CallError, SyncReader, SyncWriter};
use zerocopy::IntoBytes;

use crate::client::Shared;

const HEADER_BYTES: usize = size_of::<u64>();
/// Few enough that they are still in the core's own cache when their digests are checked.
const PAGES_AT_ONCE: usize = 64;
const SEND_PATIENCE: Duration = Duration::from_millis(100);

pub(crate) struct Line {
    reader: SyncReader,
    writer: SyncWriter,
    threshold: WakeThreshold,
    request: Vec<u8>,
    /// What is still to come of answers that nobody waits for any more.
    unwanted_bytes: usize,
    header: [u8; HEADER_BYTES],
    expected_bytes: usize,
    received_bytes: usize,
}

impl Line {
    pub fn open(
        client: &Shared,
        node: NodeId,
        address: &str,
        service: Service,
        patience: Duration,
    ) -> Result<Self, CallError> {
        let link =
            sk_memory_link::tune(client.endpoint.connect_blocking(node.name, address, service, patience)?)?;
        let request = client.me.incarnation.0.to_le_bytes().to_vec();
        let ((reader, writer), threshold) = (link.split(), WakeThreshold::default());
        Ok(Self {
            reader,
            writer,
            threshold,
            request,
            unwanted_bytes: 0,
            header: [0; _],
            expected_bytes: 0,
            received_bytes: 0,
        })
    }

    /// Abandons the last request, if it is unfinished.
    pub fn ask(
        &mut self,
        attempt: AttemptId,
        pages: impl ExactSizeIterator<Item = PageVersion>,
    ) -> io::Result<()> {
        self.abandon();
        self.expected_bytes = HEADER_BYTES + pages.len() * PAGE_BYTES;
        self.request.extend(ReadRequest::new(attempt, pages.len()).as_bytes());
        pages.for_each(|page| self.request.extend(ReadEntry::from(page).as_bytes()));
        let mut sent = 0;
        loop {
            let step = match &self.request[sent..] {
                [] => self.writer.flush().map(|()| None),
                rest => self.writer.write(rest).map(Some),
            };
            match step {
                Ok(Some(length)) => sent += length,
                Ok(None) => break,
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    let writable = PollFd::new(&self.writer, PollFlags::OUT);
                    if !wait(&mut [writable], Instant::now() + SEND_PATIENCE) {
                        return Err(ErrorKind::TimedOut.into());
                    }
                }
                Err(error) => return Err(error),
            }
        }
        self.request.clear();
        Ok(())
    }

    pub fn abandon(&mut self) {
        self.unwanted_bytes += self.expected_bytes - self.received_bytes;
        (self.expected_bytes, self.received_bytes) = (0, 0);
    }

    /// Throws away what has come of abandoned answers. Fails with `WouldBlock` if more is due.
    pub fn drain(&mut self) -> io::Result<()> {
        while self.unwanted_bytes > 0 {
            let mut bin = [0; 16 * PAGE_BYTES];
            let length = self.unwanted_bytes.min(bin.len());
            self.unwanted_bytes -= some(self.reader.read(&mut bin[..length])?)?;
        }
        Ok(())
    }

    /// Reads once. The answer's pages belong in `into` at `places`, which ascend.
    pub fn receive(&mut self, places: &[usize], into: &mut [u8]) -> io::Result<()> {
        if self.unwanted_bytes > 0 {
            return self.drain();
        }
        let header = IoSliceMut::new(&mut self.header[self.received_bytes.min(HEADER_BYTES)..]);
        let offset = self.received_bytes.saturating_sub(HEADER_BYTES);
        let places = &places[offset / PAGE_BYTES..];
        let places = &places[..places.len().min(PAGES_AT_ONCE)];
        let (start, last) = (places[0] * PAGE_BYTES + offset % PAGE_BYTES, places[places.len() - 1]);
        let length = if last - places[0] + 1 == places.len() {
            self.reader
                .read_vectored(&mut [header, IoSliceMut::new(&mut into[start..(last + 1) * PAGE_BYTES])])?
        } else {
            let (mut slices, mut rest, mut position) = (vec![header], &mut into[start..], start);
            for run in places.chunk_by(|a, b| a + 1 == *b) {
                let (from, to) = (position.max(run[0] * PAGE_BYTES), (run[0] + run.len()) * PAGE_BYTES);
                let (taken, after) = rest.split_at_mut(to - position);
                slices.push(IoSliceMut::new(&mut taken[from - position..]));
                (rest, position) = (after, to);
            }
            self.reader.read_vectored(&mut slices)?
        };
        self.received_bytes += some(length)?;
        Ok(())
    }

    /// Asks to be woken when the answer is complete, or a good part of a large one has come.
    pub fn prepare_to_wait(&mut self) {
        // If it fails, the socket has failed, and the next read will say so.
        let _ = self.threshold.expect(&self.reader, self.expected_bytes - self.received_bytes);
    }

    pub fn pages_received(&self) -> usize {
        self.received_bytes.saturating_sub(HEADER_BYTES) / PAGE_BYTES
    }

    /// The map that the node answered under.
    pub fn map_epoch(&self) -> Epoch {
        Epoch(u64::from_le_bytes(self.header))
    }
}

impl AsFd for Line {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.reader.as_fd()
    }
}

fn some(length: usize) -> io::Result<usize> {
    if length == 0 { Err(ErrorKind::UnexpectedEof.into()) } else { Ok(length) }
}

/// Returns false if the deadline passed.
pub(crate) fn wait(sockets: &mut [PollFd], deadline: Instant) -> bool {
    let timeout = deadline.saturating_duration_since(Instant::now()).try_into().expect("a short time");
    poll(sockets, Some(&timeout)) != Ok(0)
}
