//! One thread's reads: joins their logic, in [`reads`], to its sockets. The caller keeps the buffers.

mod avoidance;
mod connector;
mod datagrams;
mod early;
mod estimate;
mod line;
mod lines;
mod port;
mod reads;
mod selector;
mod session;

use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::Instant;

use sk_protocol::ids::NodeId;
use sk_protocol::memory::MAX_PAGES;
use sk_protocol::page::{PageNumber, PageVersion};
use sk_protocol::view::RackView;
use sk_time_budget::time;
use tokio::sync::watch;

pub(crate) use self::connector::Connector;
use self::connector::Waker;
use self::datagrams::Datagrams;
use self::early::Early;
pub use self::estimate::LinkEstimate;
use self::lines::Lines;
pub(crate) use self::reads::ReadId;
use self::reads::{Read, Reads, Request};
use self::selector::{Selector, Source};
use crate::{JobPages, MemoryLost};

/// While only demand datagrams are awaited, the other sockets are looked at once in this many polls.
const DIRECT_POLLS: u32 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// A program is waiting.
    Demand,
    Prefetch,
}

impl Urgency {
    pub const ALL: [Self; 2] = [Self::Demand, Self::Prefetch];
}

/// Where each read's pages go.
pub(crate) trait Buffers {
    fn of(&mut self, read: ReadId) -> &mut [u8];
}

/// What a transport works with during one call.
struct Context<'a> {
    now: Instant,
    reads: &'a mut Reads,
    selector: &'a mut Selector,
}

pub(crate) struct Driver {
    connector: Arc<Connector>,
    waker: Arc<Waker>,
    views: watch::Receiver<Arc<RackView>>,
    /// A copy, since other threads would contend for the shared one.
    view: Arc<RackView>,
    reads: Reads,
    selector: Selector,
    datagrams: Datagrams,
    early: Early,
    lines: Lines,
    /// No request's time is up before this.
    next_expiry: Option<Instant>,
    last_activity: Instant,
    direct_polls: u32,
}

impl Driver {
    pub fn new(connector: Arc<Connector>) -> Self {
        let open = || {
            let (selector, waker) = (Selector::new()?, Arc::new(Waker::new()?));
            selector.add(&waker, Source::Connector).map(|()| (selector, waker))
        };
        let (selector, waker) = open().expect("a compute node can open two descriptors for each thread");
        let mut views = connector.membership.watch();
        let view = views.borrow_and_update().clone();
        Self {
            views,
            view,
            reads: Reads::new(connector.grace),
            selector,
            datagrams: Datagrams::new(connector.clone(), waker.clone()),
            early: Early::default(),
            lines: Lines::new(connector.clone(), waker.clone()),
            connector,
            waker,
            next_expiry: None,
            last_activity: Instant::now(),
            direct_polls: 0,
        }
    }

    pub fn submit(&mut self, job: &JobPages, urgency: Urgency, wanted: Vec<PageVersion>) -> ReadId {
        assert!((1..=MAX_PAGES).contains(&wanted.len()));
        let _timer = time!("fetch: ask", wanted.len());
        let now = Instant::now();
        if self.reads.is_empty() {
            self.next_expiry = None;
        }
        let read = self.reads.add(now, job.clone(), urgency, wanted);
        self.begin_round(now, read);
        read
    }

    pub fn ask_early(&mut self, job: &JobPages, pages: &[PageVersion]) {
        let _timer = time!("fetch: ask early", pages.len());
        let attempt = job.0.attempt;
        if let Some(node) = self.reads.first_choice(&self.view, attempt, pages[0])
            && let Some(sent) = self.datagrams.ask_early(Instant::now(), node, attempt, pages)
        {
            self.early.remember(attempt, node, sent, pages);
        }
    }

    pub fn source_of(&self, job: &JobPages, number: PageNumber) -> Option<NodeId> {
        reads::source_of(&self.view, job.0.attempt, number)
    }

    pub fn set_corked(&mut self, is_corked: bool) {
        let context =
            &mut Context { now: self.last_activity, reads: &mut self.reads, selector: &mut self.selector };
        self.lines.set_corked(context, is_corked);
    }

    pub fn poll(
        &mut self,
        now: Instant,
        buffers: &mut dyn Buffers,
    ) -> Option<(ReadId, Result<(), MemoryLost>)> {
        self.early.forget();
        if !self.reads.has_finished() {
            self.follow_view(now);
            self.receive(now, buffers);
            if self.next_expiry.is_some_and(|expiry| expiry <= now) {
                self.expire(now, buffers);
            }
            self.reads.complaints.drain(..).for_each(|complaint| self.connector.ask_to_check(complaint));
            if let Some(read) = self.reads.take_due(now) {
                self.begin_round(Instant::now(), read);
            }
        }
        self.reads.take_finished()
    }

    pub fn deadline(&self) -> Option<Instant> {
        if self.reads.has_finished() || self.selector.has_ready() {
            return Some(self.last_activity);
        }
        self.next_expiry.filter(|_| !self.is_idle()).into_iter().chain(self.reads.next_due()).min()
    }

    pub fn is_idle(&self) -> bool {
        self.reads.is_empty()
    }

    pub fn link(&self) -> LinkEstimate {
        self.reads.estimator.link()
    }

    /// When something was last sent or received.
    pub fn last_activity(&self) -> Instant {
        self.last_activity
    }

    fn follow_view(&mut self, now: Instant) {
        if self.views.has_changed().unwrap_or(false) {
            let old = std::mem::replace(&mut self.view, self.views.borrow_and_update().clone());
            let context = &mut Context { now, reads: &mut self.reads, selector: &mut self.selector };
            self.datagrams.forget_fenced(context, &self.view);
            self.lines.follow_view(context, &old, &self.view);
        }
    }

    fn begin_round(&mut self, now: Instant, read: ReadId) {
        self.follow_view(now);
        self.reads.reconsider_avoided(now, |node| self.lines.owes_late_answers(node));
        for mut request in self.reads.plan(now, &self.view, read, self.early.node()) {
            let Read { job, wanted, urgency, .. } = self.reads.get(read);
            if *urgency == Urgency::Demand
                && let Some((sent, places)) =
                    self.early.adopt((job.0.attempt, request.node), wanted, &mut request.places)
            {
                let (adopted, rest) = self.reads.split_early(request, places, sent.time);
                let expiry = self.datagrams.expect_early(&self.reads, sent, adopted);
                self.expires_by(expiry);
                rest.into_iter().for_each(|rest| self.ask(now, rest));
            } else {
                self.ask(now, request);
            }
        }
        self.early.forget();
        self.last_activity = now;
    }

    fn ask(&mut self, now: Instant, request: Request) {
        let context = &mut Context { now, reads: &mut self.reads, selector: &mut self.selector };
        let expiry =
            self.datagrams.ask(context, request).unwrap_or_else(|request| self.lines.ask(context, request));
        self.expires_by(expiry);
    }

    fn expires_by(&mut self, expiry: Instant) {
        self.next_expiry = Some(self.next_expiry.map_or(expiry, |next| next.min(expiry)));
    }

    fn receive(&mut self, now: Instant, buffers: &mut dyn Buffers) {
        let Some(source) = self.next_source() else { return };
        let timer = time!("fetch: receive");
        let context = &mut Context { now, reads: &mut self.reads, selector: &mut self.selector };
        match source {
            Source::Connector => {
                self.waker.reset();
                self.lines.finish_connecting(context);
                self.datagrams.finish_opening(now).into_iter().for_each(|request| self.ask(now, request));
                self.next_expiry = Some(now);
            }
            Source::Port(urgency) if !self.datagrams.receive(context, urgency, buffers) => {
                return timer.cancel();
            }
            Source::Port(_) => {}
            Source::Line(index, urgency) => self.lines.attend(context, (index, urgency), buffers),
        }
        self.last_activity = now;
    }

    /// A lone miss is spared a system call, since asking its socket is as cheap as asking which socket.
    fn next_source(&mut self) -> Option<Source> {
        let due = self.datagrams.requests_due(Urgency::Demand);
        self.direct_polls = (self.direct_polls + 1) % DIRECT_POLLS;
        if due > 0 && due == self.reads.open_requests() && self.direct_polls > 0 {
            Some(Source::Port(Urgency::Demand))
        } else {
            self.selector.next()
        }
    }

    fn expire(&mut self, now: Instant, buffers: &mut dyn Buffers) {
        let context = &mut Context { now, reads: &mut self.reads, selector: &mut self.selector };
        self.lines.expire(context, buffers);
        self.datagrams.expire(context, buffers);
        let deadlines = [self.lines.deadline(&self.reads), self.datagrams.deadline(&self.reads)];
        self.next_expiry = deadlines.into_iter().flatten().min();
    }
}

impl AsFd for Driver {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.selector.as_fd()
    }
}
