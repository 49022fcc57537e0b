//! One thread's UDP socket for one urgency, and the requests whose answers are due there.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use sk_memory_link::datagram::{DatagramSocket, MAX_PAGES, Piece, Position};
use sk_protocol::ids::{AttemptId, NodeId};
use sk_protocol::page::{PAGE_BYTES, PageVersion};

use super::early::Sent;
use super::reads::{Reads, Request};
use super::session::OwnSession;
use super::{Buffers, Context};
use crate::Urgency;

/// The pages that may be on their way. A loss halves it, and what does not fit goes by TCP.
const WINDOW_PAGES: RangeInclusive<usize> = 16..=256;
/// A page in small packets takes about this much of a socket's buffer.
const BUFFER_BYTES_PER_PAGE: usize = 3 * PAGE_BYTES;

pub struct Port {
    pub socket: DatagramSocket,
    urgency: Urgency,
    is_ipv4: bool,
    due: Vec<Due>,
    due_pages: usize,
    window_pages: usize,
    max_window_pages: usize,
}

/// An answer that has not all come.
struct Due {
    sent: Sent,
    request: Request,
    /// For each page, the pieces that have come.
    pieces: [u8; MAX_PAGES],
    whole_pages: usize,
    last_heard: Option<Instant>,
    timeout: Duration,
}

impl Port {
    pub fn open(peer: SocketAddr, urgency: Urgency) -> io::Result<Self> {
        let any = if peer.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let socket = DatagramSocket::bind(SocketAddr::new(any, 0))?;
        socket.join_datagrams();
        let window_pages = (socket.buffer_bytes()? / BUFFER_BYTES_PER_PAGE).min(*WINDOW_PAGES.end());
        let (is_ipv4, due) = (peer.is_ipv4(), Vec::new());
        Ok(Self { socket, urgency, is_ipv4, due, due_pages: 0, window_pages, max_window_pages: window_pages })
    }

    pub fn can_take(&self, peer: SocketAddr, pages: usize) -> bool {
        self.is_ipv4 == peer.is_ipv4() && self.due_pages + pages <= self.window_pages
    }

    pub fn requests_due(&self) -> usize {
        self.due.len()
    }

    /// `datagram` is only room to build the request in.
    pub fn send(
        &self,
        now: Instant,
        session: &OwnSession,
        attempt: AttemptId,
        pages: impl ExactSizeIterator<Item = PageVersion>,
        datagram: &mut Vec<u8>,
    ) -> Option<Sent> {
        let id = session.key.seal_request(session.take_sequence()?, attempt, pages, datagram);
        self.socket.send(datagram, session.address(self.urgency)).ok()?;
        Some(Sent { id, session: session.clone(), time: now, unwanted: 0 })
    }

    /// Returns the answer's deadline.
    pub fn expect(&mut self, sent: Sent, request: Request, timeout: Duration) -> Instant {
        self.due_pages += request.places.len();
        let deadline = sent.time + timeout;
        self.due.push(Due { sent, request, pieces: [0; _], whole_pages: 0, last_heard: None, timeout });
        deadline
    }

    /// Decrypts the piece into its place. Returns the node, if that made its answer complete.
    pub fn accept(
        &mut self,
        context: &mut Context,
        piece: &Piece,
        buffers: &mut dyn Buffers,
    ) -> Option<NodeId> {
        let Context { now, reads, .. } = context;
        let index = self.due.iter().position(|due| due.sent.id == piece.request())?;
        let due = &mut self.due[index];
        let Position { page, bit, bytes } = due.sent.session.key.position(piece);
        let page = due.sent.index_of(page)?;
        // A copy or a forgery must not spoil what has come already.
        let place = *due.request.places.get(page).filter(|_| due.pieces[page] & bit == 0)?;
        let into = buffers.of(due.request.read);
        if !due.sent.session.key.open_piece(piece, &mut into[place * PAGE_BYTES..][bytes]) {
            return None;
        }
        let waited = now.saturating_duration_since(due.sent.time);
        if due.last_heard.replace(*now).is_none() {
            reads.estimator.first_bytes_came(reads.get(due.request.read).urgency, waited.min(due.timeout));
        }
        due.pieces[page] |= bit;
        if due.pieces[page] == due.sent.session.key.whole_page() {
            reads.check(&mut due.request, place, piece.map_epoch(), into);
            due.whole_pages += 1;
        }
        if due.whole_pages < due.request.places.len() {
            return None;
        }
        let Due { request, whole_pages, .. } = self.due.remove(index);
        if self.due.iter().take(index).all(|earlier| earlier.request.node != request.node) {
            reads.estimator.answer_came(whole_pages, waited);
        }
        self.due_pages -= whole_pages;
        self.window_pages = self.max_window_pages.min(self.window_pages + 1);
        let node = request.node;
        reads.close(*now, request);
        Some(node)
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.due.iter().map(Due::deadline).min()
    }

    /// Gives up the requests whose time is up, and returns their nodes.
    pub fn expire(&mut self, now: Instant, reads: &mut Reads) -> Vec<NodeId> {
        let mut nodes = Vec::new();
        for Due { mut request, pieces, sent, timeout, .. } in
            self.due.extract_if(.., |due| due.deadline() <= now)
        {
            self.due_pages -= request.places.len();
            let mut pieces = pieces.into_iter();
            request.places.retain(|_| pieces.next() != Some(sent.session.key.whole_page()));
            if !nodes.contains(&request.node) {
                nodes.push(request.node);
            }
            reads.give_up(now, request, timeout);
        }
        if !nodes.is_empty() {
            self.window_pages = (self.window_pages / 2).max(*WINDOW_PAGES.start()).min(self.max_window_pages);
        }
        nodes
    }
}

impl Due {
    fn deadline(&self) -> Instant {
        self.last_heard.unwrap_or(self.sent.time) + self.timeout
    }
}
