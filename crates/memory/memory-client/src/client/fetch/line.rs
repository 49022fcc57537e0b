//! One thread's TCP connection to one memory node. Answers come in the order of the requests.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSliceMut, Read, Write};
use std::time::{Duration, Instant};

use sk_memory_link::WakeThreshold;
use sk_protocol::ids::{Epoch, NodeId};
use sk_protocol::memory::{ReadEntry, ReadRequest};
use sk_protocol::page::PAGE_BYTES;
use sk_transport::{SyncLink, SyncReader, SyncWriter};
use zerocopy::IntoBytes;

use super::Buffers;
use super::reads::{Reads, Request};

const HEADER_BYTES: usize = size_of::<u64>();
/// A demand read, or a fault, may have to wait while this many are copied and checked.
const PAGES_AT_ONCE: usize = 32;
/// While much of an answer is still to come, less than this is not worth waking for.
const WAKE_BYTES: usize = 256 << 10;

pub struct Line {
    pub reader: SyncReader,
    writer: SyncWriter,
    threshold: WakeThreshold,
    unsent: Vec<u8>,
    due: VecDeque<Due>,
    /// Of the first answer that is due.
    header: [u8; HEADER_BYTES],
    received_bytes: usize,
    last_heard: Instant,
    /// Since when some answer has always been due, and the pages that have been asked for since.
    busy: (Instant, usize),
}

/// An answer that has not all come.
struct Due {
    /// `None` once nobody waits for it.
    request: Option<Request>,
    bytes: usize,
    asked: Instant,
    timeout: Duration,
}

impl Line {
    pub fn new(now: Instant, me: NodeId, link: SyncLink) -> Self {
        let (reader, writer) = link.split();
        Self {
            reader,
            writer,
            threshold: WakeThreshold::default(),
            unsent: me.incarnation.0.to_le_bytes().to_vec(),
            due: VecDeque::new(),
            header: [0; _],
            received_bytes: 0,
            last_heard: now,
            busy: (now, 0),
        }
    }

    /// Only queues it.
    pub fn ask(&mut self, now: Instant, reads: &Reads, request: Request, timeout: Duration) {
        let read = reads.get(request.read);
        self.unsent.extend(ReadRequest::new(read.job.0.attempt, request.places.len()).as_bytes());
        for &place in &request.places {
            self.unsent.extend(ReadEntry::from(read.wanted[place]).as_bytes());
        }
        let bytes = HEADER_BYTES + request.places.len() * PAGE_BYTES;
        if self.due.is_empty() {
            self.busy = (now, 0);
        }
        self.busy.1 += request.places.len();
        self.due.push_back(Due { request: Some(request), bytes, asked: now, timeout });
    }

    /// Fails with `WouldBlock` if the socket has no room for all that is queued.
    pub fn flush(&mut self) -> io::Result<()> {
        while !self.unsent.is_empty() {
            let length = self.writer.write(&self.unsent)?;
            self.unsent.drain(..length);
        }
        self.writer.flush()
    }

    /// Reads once, straight into the buffers, and checks the pages that are then whole.
    pub fn receive(&mut self, now: Instant, reads: &mut Reads, buffers: &mut dyn Buffers) -> io::Result<()> {
        let Some(due) = self.due.front_mut() else {
            some(self.reader.read(&mut [0])?)?;
            return Err(io::Error::new(ErrorKind::InvalidData, "it sent more than was asked for"));
        };
        let before = self.received_bytes;
        let waited = now.saturating_duration_since(due.asked.max(self.last_heard));
        if let Some(request) = &mut due.request {
            let into = buffers.of(request.read);
            let header = &mut self.header[before.min(HEADER_BYTES)..];
            let offset = before.saturating_sub(HEADER_BYTES);
            self.received_bytes +=
                some(read_pages(&mut self.reader, header, offset, &request.places, into)?)?;
            // An answer that follows hard on another says nothing of the round trip.
            if before == 0 && due.asked >= self.last_heard {
                reads.estimator.first_bytes_came(reads.get(request.read).urgency, waited.min(due.timeout));
            }
            for index in whole_pages(before)..whole_pages(self.received_bytes) {
                reads.check(request, request.places[index], Epoch(u64::from_le_bytes(self.header)), into);
            }
        } else {
            let mut bin = [0; 16 * PAGE_BYTES];
            let length = (due.bytes - before).min(bin.len());
            self.received_bytes += some(self.reader.read(&mut bin[..length])?)?;
        }
        self.last_heard = now;
        if let Some(due) = self.due.pop_front_if(|due| due.bytes == self.received_bytes) {
            self.received_bytes = 0;
            if let Some(request) = due.request {
                if self.due.is_empty() {
                    reads.estimator.answer_came(self.busy.1, now.saturating_duration_since(self.busy.0));
                }
                reads.close(now, request);
            }
        }
        let left = self.due.front().map_or(0, |due| due.bytes - self.received_bytes);
        self.threshold.expect(&self.reader, if left >= WAKE_BYTES { WAKE_BYTES } else { 0 })
    }

    pub fn deadline(&self) -> Option<Instant> {
        let awaited = self.due.iter().filter(|due| due.request.is_some());
        awaited.map(|due| due.asked.max(self.last_heard) + due.timeout).min()
    }

    /// Gives up the requests whose time is up, or all of them, and returns the longest wait among those.
    pub fn give_up(&mut self, now: Instant, reads: &mut Reads, all: bool) -> Option<Duration> {
        let mut longest = None;
        for (position, due) in self.due.iter_mut().enumerate() {
            let waited = now.saturating_duration_since(due.asked.max(self.last_heard));
            if let Some(mut request) = due.request.take_if(|_| all || waited >= due.timeout) {
                request.places.drain(..if position == 0 { whole_pages(self.received_bytes) } else { 0 });
                reads.give_up(now, request, waited);
                longest = longest.max(Some(waited));
            }
        }
        longest
    }

    pub fn owes_late_answers(&self) -> bool {
        self.due.iter().any(|due| due.request.is_none())
    }
}

/// Reads the rest of the header, then pages from `offset` on. They belong in `into` at `places`, which ascend.
fn read_pages(
    reader: &mut SyncReader,
    header: &mut [u8],
    offset: usize,
    places: &[usize],
    into: &mut [u8],
) -> io::Result<usize> {
    let places = &places[offset / PAGE_BYTES..];
    let places = &places[..places.len().min(PAGES_AT_ONCE)];
    let mut slices = Vec::with_capacity(1 + places.len());
    slices.push(IoSliceMut::new(header));
    let mut position = places[0] * PAGE_BYTES + offset % PAGE_BYTES;
    let mut rest = &mut into[position..];
    for run in places.chunk_by(|a, b| a + 1 == *b) {
        let (from, to) = (position.max(run[0] * PAGE_BYTES), (run[0] + run.len()) * PAGE_BYTES);
        let (taken, after) = rest.split_at_mut(to - position);
        slices.push(IoSliceMut::new(&mut taken[from - position..]));
        (rest, position) = (after, to);
    }
    reader.read_vectored(&mut slices)
}

fn whole_pages(received_bytes: usize) -> usize {
    received_bytes.saturating_sub(HEADER_BYTES) / PAGE_BYTES
}

fn some(length: usize) -> io::Result<usize> {
    if length == 0 { Err(ErrorKind::UnexpectedEof.into()) } else { Ok(length) }
}
