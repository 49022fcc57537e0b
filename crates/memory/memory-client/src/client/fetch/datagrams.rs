//! One thread's reads by datagram. A request that cannot go this way is handed back, to go by TCP.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use sk_memory_link::datagram::{MAX_BATCH_BYTES, MAX_PAGES, Piece, RequestId};
use sk_protocol::ids::{AttemptId, JobId, NodeId};
use sk_protocol::page::PageVersion;
use sk_protocol::view::RackView;
use sk_transport::CallError;

use super::connector::{Connector, Pending, Waker};
use super::early::Sent;
use super::port::Port;
use super::reads::{Reads, Request, Waiting};
use super::selector::Source;
use super::session::{OwnSession, Session};
use super::{Buffers, Context};
use crate::Urgency;

/// More pages cost less by TCP, which need not decrypt them and receives them in place. A demand read's latency comes first.
const MOST_PREFETCHED_PAGES: usize = 15;
/// After this many timeouts in a row a node is asked by TCP, until it has answered a probe.
const MAX_MISSES: u32 = 2;
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// Before asking again for a session, of a node that was out of reach and of one that cannot give one.
const REOPEN_DELAY: Duration = Duration::from_secs(1);
const REJECTION_DELAY: Duration = Duration::from_secs(60);
/// A thread that was away takes in up to this many batches before it calls an answer late.
const MAX_BACKLOG: usize = 1024;

pub struct Datagrams {
    connector: Arc<Connector>,
    waker: Arc<Waker>,
    paths: BTreeMap<NodeId, Path>,
    /// For each urgency.
    ports: [Option<Port>; 2],
    /// Finding that no port is free takes the kernel far longer than a read does.
    no_port_until: Option<Instant>,
    outgoing: Vec<u8>,
    incoming: Vec<u8>,
}

enum Path {
    Opening(Pending<Arc<Session>>, Waiting),
    /// A firewall may let only one of a node's ports through, so each urgency has a health of its own.
    Open(OwnSession, [Health; 2]),
    Refused {
        until: Instant,
    },
}

#[derive(Default)]
struct Health {
    misses: u32,
    probe: Option<(RequestId, Instant)>,
}

impl Datagrams {
    pub fn new(connector: Arc<Connector>, waker: Arc<Waker>) -> Self {
        let (outgoing, incoming) = Default::default();
        Self {
            connector,
            waker,
            paths: BTreeMap::new(),
            ports: [None, None],
            no_port_until: None,
            outgoing,
            incoming,
        }
    }

    /// Returns a time that is no later than the request's deadline.
    pub fn ask(&mut self, context: &mut Context, request: Request) -> Result<Instant, Request> {
        let urgency = context.reads.get(request.read).urgency;
        if request.places.len() > if urgency == Urgency::Prefetch { MOST_PREFETCHED_PAGES } else { MAX_PAGES }
        {
            return Err(request);
        }
        let timeout = context.reads.estimator.timeout(urgency, request.strikes);
        let path = self.paths.entry(request.node).or_insert(Path::Refused { until: context.now });
        if path.needs_session(context.now) {
            *path = match self.connector.session(request.node, &self.waker) {
                Ok(session) => Path::Open(session.into(), Default::default()),
                Err(pending) => Path::Opening(pending, Waiting::default()),
            };
        }
        let (session, health) = match path {
            Path::Opening(_, waiting) if !waiting.is_late() => {
                waiting.add(context.now, request);
                return Ok(context.now + timeout);
            }
            Path::Opening(..) | Path::Refused { .. } => return Err(request),
            Path::Open(session, health) => (session, &mut health[urgency as usize]),
        };
        let (address, port) = (session.address(urgency), &mut self.ports[urgency as usize]);
        if port.is_none() && self.no_port_until.is_none_or(|until| until <= context.now) {
            let watch = |port: &Port| context.selector.add(&port.socket, Source::Port(urgency)).is_ok();
            *port = Port::open(address, urgency).ok().filter(watch);
            self.no_port_until = port.is_none().then(|| context.now + REOPEN_DELAY);
            self.incoming.resize(MAX_BATCH_BYTES, 0);
        }
        let Some(port) = port.as_mut().filter(|port| port.can_take(address, request.places.len())) else {
            return Err(request);
        };
        if health.misses >= MAX_MISSES {
            health.probe(context.now, session, port, urgency);
            return Err(request);
        }
        let read = context.reads.get(request.read);
        let pages = request.places.iter().map(|&place| read.wanted[place]);
        match port.send(context.now, session, read.job.0.attempt, pages, &mut self.outgoing) {
            Some(sent) => Ok(port.expect(sent, request, timeout)),
            None => Err(request),
        }
    }

    /// Only on a path that is open and healthy.
    pub fn ask_early(
        &mut self,
        now: Instant,
        node: NodeId,
        attempt: AttemptId,
        pages: &[PageVersion],
    ) -> Option<Sent> {
        let Path::Open(session, health) = self.paths.get(&node)? else { return None };
        let port = self.ports[Urgency::Demand as usize].as_ref()?;
        let may_send = health[Urgency::Demand as usize].misses < MAX_MISSES
            && pages.len() <= MAX_PAGES
            && port.can_take(session.address(Urgency::Demand), pages.len());
        may_send.then(|| port.send(now, session, attempt, pages.iter().copied(), &mut self.outgoing))?
    }

    /// A read has adopted an early request. Returns its deadline.
    pub fn expect_early(&mut self, reads: &Reads, sent: Sent, request: Request) -> Instant {
        let timeout = reads.estimator.timeout(Urgency::Demand, request.strikes);
        self.ports[Urgency::Demand as usize]
            .as_mut()
            .expect("it sent the request")
            .expect(sent, request, timeout)
    }

    /// Takes up the sessions that have been granted or refused, and returns the requests that waited for them.
    pub fn finish_opening(&mut self, now: Instant) -> Vec<Request> {
        let mut requests = Vec::new();
        for path in self.paths.values_mut() {
            let Path::Opening(pending, waiting) = path else { continue };
            let Ok(outcome) = pending.try_recv() else { continue };
            requests.extend(waiting.take());
            *path = match outcome {
                Ok(session) => Path::Open(session.into(), Default::default()),
                Err(CallError::Rejected(_)) => Path::Refused { until: now + REJECTION_DELAY },
                Err(_) => Path::Refused { until: now + REOPEN_DELAY },
            };
        }
        requests
    }

    /// Receives once, and says whether anything had come.
    pub fn receive(&mut self, context: &mut Context, urgency: Urgency, buffers: &mut dyn Buffers) -> bool {
        let Some(port) = &mut self.ports[urgency as usize] else { return false };
        let Some(batch) = port.socket.receive(&mut self.incoming) else { return false };
        for piece in Piece::all_in(batch) {
            if piece.is_empty() {
                self.paths.values_mut().for_each(|path| path.hear_probe(urgency, &piece));
            } else if let Some(node) = port.accept(context, &piece, buffers)
                && let Some(Path::Open(_, health)) = self.paths.get_mut(&node)
            {
                health[urgency as usize].misses = 0;
            }
        }
        true
    }

    pub fn requests_due(&self, urgency: Urgency) -> usize {
        self.ports[urgency as usize].as_ref().map_or(0, Port::requests_due)
    }

    pub fn deadline(&self, reads: &Reads) -> Option<Instant> {
        let opening = self.paths.values().filter_map(|path| match path {
            Path::Opening(_, waiting) => waiting.deadline(reads),
            Path::Open(..) | Path::Refused { .. } => None,
        });
        self.ports.iter().flatten().filter_map(Port::deadline).chain(opening).min()
    }

    /// Gives up on requests whose time is up.
    pub fn expire(&mut self, context: &mut Context, buffers: &mut dyn Buffers) {
        for path in self.paths.values_mut() {
            if let Path::Opening(_, waiting) = path {
                waiting.give_up(context.now, context.reads, false);
            }
        }
        for urgency in Urgency::ALL {
            let now = context.now;
            let is_overdue =
                |port: &Option<Port>| port.as_ref().and_then(Port::deadline).is_some_and(|due| due <= now);
            // It may be this thread that was slow.
            for _ in 0..MAX_BACKLOG {
                if !is_overdue(&self.ports[urgency as usize]) || !self.receive(context, urgency, buffers) {
                    break;
                }
            }
            let Some(port) = &mut self.ports[urgency as usize] else { continue };
            for node in port.expire(now, context.reads) {
                if let Some(Path::Open(session, health)) = self.paths.get_mut(&node) {
                    health[urgency as usize].misses += 1;
                    health[urgency as usize].probe(now, session, port, urgency);
                }
            }
        }
    }

    /// Requests that have been sent are left to time out.
    pub fn forget_fenced(&mut self, context: &mut Context, view: &RackView) {
        for (_, path) in self.paths.extract_if(.., |&node, _| view.is_fenced(node)) {
            if let Path::Opening(_, mut waiting) = path {
                waiting.give_up(context.now, context.reads, true);
            }
        }
    }
}

impl Path {
    fn needs_session(&self, now: Instant) -> bool {
        match self {
            Self::Opening(..) => false,
            Self::Open(session, _) => session.is_over(),
            Self::Refused { until } => now >= *until,
        }
    }

    fn hear_probe(&mut self, urgency: Urgency, piece: &Piece) {
        let Self::Open(session, health) = self else { return };
        let health = &mut health[urgency as usize];
        if health.probe.is_some_and(|(id, _)| id == piece.request()) && session.key.open_piece(piece, &mut [])
        {
            *health = Health::default();
        }
    }
}

impl Health {
    /// Asks for no pages, to learn whether datagrams get through.
    fn probe(&mut self, now: Instant, session: &Session, port: &Port, urgency: Urgency) {
        if self.probe.is_none_or(|(_, sent)| now >= sent + PROBE_INTERVAL)
            && let Some(sequence) = session.take_sequence()
        {
            let (nobody, mut datagram) = (AttemptId { job: JobId(0), attempt: 0 }, Vec::new());
            self.probe =
                Some((session.key.seal_request(sequence, nobody, [].into_iter(), &mut datagram), now));
            let _ = port.socket.send(&datagram, session.address(urgency));
        }
    }
}
