//! One thread's TCP connections: one for each node and urgency, made when first needed.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use sk_protocol::ids::NodeId;
use sk_protocol::memory::{DEMAND_READS, PREFETCH_READS};
use sk_protocol::view::RackView;
use sk_transport::{CallError, SyncLink};

use super::connector::{Connector, Pending, Waker};
use super::estimate::MAX_TIMEOUT;
use super::line::Line;
use super::reads::{Reads, Request, Waiting};
use super::selector::{Selector, Source};
use super::{Buffers, Context};
use crate::Urgency;

/// The manager is told of a node that is silent for this long.
const REPORTED_SILENCE: Duration = Duration::from_millis(300);

/// The node's index.
type Key = (u16, Urgency);

pub struct Lines {
    connector: Arc<Connector>,
    waker: Arc<Waker>,
    slots: BTreeMap<Key, Slot>,
    /// The lines that have requests to send, while those are kept back.
    corked: Option<Vec<Key>>,
}

struct Slot {
    node: NodeId,
    state: State,
}

enum State {
    Connecting { link: Pending<SyncLink>, waiting: Waiting },
    Open { line: Box<Line>, is_full: bool },
}

impl Lines {
    pub fn new(connector: Arc<Connector>, waker: Arc<Waker>) -> Self {
        Self { connector, waker, slots: BTreeMap::new(), corked: None }
    }

    /// Returns a time that is no later than the request's deadline.
    pub fn ask(&mut self, context: &mut Context, request: Request) -> Instant {
        let (node, urgency) = (request.node, context.reads.get(request.read).urgency);
        let (key, timeout) = ((node.name.index, urgency), context.reads.timeout(&request));
        let slot = self.slots.entry(key).or_insert_with(|| {
            let service = if urgency == Urgency::Demand { DEMAND_READS } else { PREFETCH_READS };
            let link = self.connector.connect(node, service, self.waker.clone());
            Slot { node, state: State::Connecting { link, waiting: Waiting::default() } }
        });
        match &mut slot.state {
            State::Connecting { waiting, .. } => waiting.add(context.now, request),
            State::Open { line, .. } => {
                line.ask(context.now, context.reads, request, timeout);
                match &mut self.corked {
                    Some(keys) => keys.push(key),
                    None => self.flush(context, key),
                }
            }
        }
        context.now + timeout
    }

    pub fn set_corked(&mut self, context: &mut Context, is_corked: bool) {
        let keys = std::mem::replace(&mut self.corked, is_corked.then(Vec::new));
        keys.into_iter().flatten().for_each(|key| self.flush(context, key));
    }

    fn flush(&mut self, context: &mut Context, key: Key) {
        if let Some(Err(error)) = self.slots.get_mut(&key).map(|slot| slot.flush(key, context.selector)) {
            self.close(context, key, Some(error.into()));
        }
    }

    /// Takes up the connections that have been made, or have failed.
    pub fn finish_connecting(&mut self, context: &mut Context) {
        let mut failures = Vec::new();
        for (&key, slot) in &mut self.slots {
            let State::Connecting { link, waiting, .. } = &mut slot.state else { continue };
            let Ok(link) = link.try_recv() else { continue };
            let outcome = link.map(|link| Box::new(Line::new(context.now, self.connector.me, link)));
            let outcome = outcome.and_then(|mut line| {
                context.selector.add(&line.reader, Source::Line(key.0, key.1))?;
                for request in waiting.take() {
                    let timeout = context.reads.timeout(&request);
                    line.ask(context.now, context.reads, request, timeout);
                }
                Ok(line)
            });
            let outcome = outcome.and_then(|line| {
                slot.state = State::Open { line, is_full: false };
                Ok(slot.flush(key, context.selector)?)
            });
            failures.extend(outcome.err().map(|error| (key, error)));
        }
        failures.into_iter().for_each(|(key, error)| self.close(context, key, Some(error)));
    }

    /// Sends what had no room before, and receives once.
    pub fn attend(&mut self, context: &mut Context, key: Key, buffers: &mut dyn Buffers) {
        let Some(slot) = self.slots.get_mut(&key) else { return };
        let outcome = slot.flush(key, context.selector).and_then(|()| {
            let State::Open { line, .. } = &mut slot.state else { return Ok(()) };
            line.receive(context.now, context.reads, buffers)?;
            if line.reader.may_have_buffered() {
                context.selector.mark_ready(Source::Line(key.0, key.1));
            }
            Ok(())
        });
        match outcome {
            Err(error) if !matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {
                self.close(context, key, Some(error.into()));
            }
            _ => {}
        }
    }

    pub fn deadline(&self, reads: &Reads) -> Option<Instant> {
        self.slots.values().filter_map(|slot| slot.deadline(reads)).min()
    }

    /// Gives up on requests whose time is up. A node that is only slow keeps its connection.
    pub fn expire(&mut self, context: &mut Context, buffers: &mut dyn Buffers) {
        let is_due = |slot: &Slot| slot.deadline(context.reads).is_some_and(|due| due <= context.now);
        let overdue: Vec<Key> =
            self.slots.iter().filter(|(_, slot)| is_due(slot)).map(|(&key, _)| key).collect();
        for key in overdue {
            // It may be this thread that was slow.
            self.attend(context, key, buffers);
            let Some(slot) = self.slots.get_mut(&key) else { continue };
            let Some(waited) = slot.give_up(context, false) else { continue };
            if waited >= REPORTED_SILENCE {
                self.connector.membership.unreachable(slot.node, &CallError::TimedOut);
            }
            if waited >= MAX_TIMEOUT || matches!(slot.state, State::Open { is_full: true, .. }) {
                self.close(context, key, None);
            }
        }
    }

    /// Closes the lines to nodes that are fenced, or have gone out of service or come back. An answer that trickles in
    /// would never time out, and after a sickness TCP paces a line by the round trips that it remembers.
    pub fn follow_view(&mut self, context: &mut Context, old: &RackView, new: &RackView) {
        let is_outdated =
            |node: NodeId| new.is_fenced(node) || old.is_suspected(node.name) != new.is_suspected(node.name);
        let outdated = self.slots.iter().filter(|(_, slot)| is_outdated(slot.node)).map(|(&key, _)| key);
        outdated.collect::<Vec<_>>().into_iter().for_each(|key| self.close(context, key, None));
    }

    pub fn owes_late_answers(&self, node: NodeId) -> bool {
        let slots = Urgency::ALL.iter().filter_map(|&urgency| self.slots.get(&(node.name.index, urgency)));
        slots.filter(|slot| slot.node == node).any(|slot| match &slot.state {
            State::Connecting { waiting, .. } => waiting.is_late(),
            State::Open { line, .. } => line.owes_late_answers(),
        })
    }

    fn close(&mut self, context: &mut Context, key: Key, error: Option<CallError>) {
        let mut slot = self.slots.remove(&key).expect("only a known line is closed");
        if let State::Open { line, .. } = &slot.state {
            context.selector.remove(&line.reader);
        }
        let was_needed = slot.give_up(context, true).is_some();
        if let Some(error) = error.filter(|error| was_needed && error.is_refused_or_reset()) {
            self.connector.membership.unreachable(slot.node, &error);
        }
    }
}

impl Slot {
    fn flush(&mut self, (index, urgency): Key, selector: &Selector) -> io::Result<()> {
        let State::Open { line, is_full } = &mut self.state else { return Ok(()) };
        let has_no_room = match line.flush() {
            Err(error) if error.kind() == ErrorKind::WouldBlock => true,
            outcome => outcome.map(|()| false)?,
        };
        if std::mem::replace(is_full, has_no_room) != has_no_room {
            selector.watch_for_room(&line.reader, Source::Line(index, urgency), has_no_room)?;
        }
        Ok(())
    }

    fn deadline(&self, reads: &Reads) -> Option<Instant> {
        match &self.state {
            State::Connecting { waiting, .. } => waiting.deadline(reads),
            State::Open { line, .. } => line.deadline(),
        }
    }

    /// As [`Line::give_up`].
    fn give_up(&mut self, context: &mut Context, all: bool) -> Option<Duration> {
        let Context { now, reads, .. } = context;
        match &mut self.state {
            State::Open { line, .. } => line.give_up(*now, reads, all),
            State::Connecting { waiting, .. } => waiting.give_up(*now, reads, all),
        }
    }
}
