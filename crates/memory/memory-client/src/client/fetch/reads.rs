//! The reads that are under way, and what to ask of whom. There is no socket or clock in this file.
//!
//! A read goes in rounds. Each asks one node for every page that is still missing, and ends when all of its
//! requests have been answered or given up. If rounds bring nothing for a second, the next ask for fewer pages: a node
//! whose disk is slow or busy may never have a large answer ready in time.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use sk_memory_link::datagram;
use sk_protocol::ids::{AttemptId, Epoch, NodeId};
use sk_protocol::page::{PAGE_BYTES, PageNumber, PageVersion};
use sk_protocol::placement::{Group, GroupId};
use sk_protocol::view::RackView;
use sk_time_budget::{time, waited};
use slab::Slab;

use super::avoidance::Avoidance;
use super::estimate::{Estimator, MAX_TIMEOUT, MIN_LONG_TIMEOUT, MIN_TIMEOUT, back_off};
use crate::search::{Next, Search};
use crate::{JobPages, MemoryLost, Urgency};

const RETRY_DELAY: Duration = Duration::from_millis(10);
/// A request costs as much as several pages, so a read of this many goes to as few nodes as it easily can.
const FEW_PAGES: usize = 32;
/// And so does one that has no more than this for each of the rack's memory nodes.
const FEW_PAGES_A_NODE: usize = 4;

/// Small, and used again once the read has come back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReadId(pub usize);

pub struct Read {
    pub job: JobPages,
    pub urgency: Urgency,
    pub wanted: Vec<PageVersion>,
    clock: GraceClock,
    began: Instant,
    /// How many pages were missing when the last round began, and the most that a round asks for.
    last_missing: usize,
    round_pages: usize,
    /// The places of the pages that no node is being asked for.
    missing: Vec<usize>,
    search: Search,
    /// Of this round.
    open_requests: usize,
    /// The round asks only nodes that have let the read down, and none has made it wait. The next could spin.
    is_futile: bool,
}

/// How much of its grace time a read has used since it last got a page.
struct GraceClock {
    round_began: Instant,
    spent: Duration,
}

impl GraceClock {
    fn new(now: Instant) -> Self {
        Self { round_began: now, spent: Duration::ZERO }
    }

    /// Call this as each round begins. One that took longer than its timeouts allow was this thread's own pause.
    fn has_run_out(&mut self, now: Instant, grace: Duration) -> bool {
        let round = now.saturating_duration_since(std::mem::replace(&mut self.round_began, now));
        self.spent += round.min(3 * MAX_TIMEOUT).min(grace.max(MAX_TIMEOUT) / 2);
        self.spent > grace
    }
}

/// What one node is being asked for.
pub struct Request {
    pub read: ReadId,
    pub node: NodeId,
    /// They ascend.
    pub places: Vec<usize>,
    /// How often the node has let this read down.
    pub strikes: usize,
    /// Some other node has all of the group, so this one is not worth a long wait.
    pub has_other_copy: bool,
    /// It was sent before the read began, when the node may not yet have had its pages.
    is_early: bool,
    wrong: Vec<PageVersion>,
}

/// Pages for which a node sent something else.
pub struct Complaint {
    pub job: JobPages,
    pub node: NodeId,
    pub pages: Vec<PageVersion>,
}

pub struct Reads {
    reads: Slab<Read>,
    /// Of all reads.
    open_requests: usize,
    grace: Duration,
    avoided: BTreeMap<NodeId, Avoidance>,
    /// Those that wait for their next round, and until when.
    between_rounds: Vec<(Instant, ReadId)>,
    /// For each urgency.
    finished: [VecDeque<(ReadId, Result<(), MemoryLost>)>; 2],
    pub complaints: Vec<Complaint>,
    pub estimator: Estimator,
}

impl Reads {
    pub fn new(grace: Duration) -> Self {
        Self {
            reads: Slab::new(),
            open_requests: 0,
            grace,
            avoided: BTreeMap::new(),
            between_rounds: Vec::new(),
            finished: Default::default(),
            complaints: Vec::new(),
            estimator: Estimator::default(),
        }
    }

    pub fn add(&mut self, now: Instant, job: JobPages, urgency: Urgency, wanted: Vec<PageVersion>) -> ReadId {
        let (missing, search) = ((0..wanted.len()).collect(), Search::default());
        let read = Read {
            job,
            urgency,
            clock: GraceClock::new(now),
            began: now,
            last_missing: wanted.len(),
            round_pages: wanted.len(),
            wanted,
            missing,
            search,
            open_requests: 0,
            is_futile: false,
        };
        ReadId(self.reads.insert(read))
    }

    pub fn get(&self, read: ReadId) -> &Read {
        &self.reads[read.0]
    }

    pub fn is_empty(&self) -> bool {
        self.reads.is_empty()
    }

    pub fn open_requests(&self) -> usize {
        self.open_requests
    }

    /// How long the node may be silent on a connection.
    pub fn timeout(&self, request: &Request) -> Duration {
        let usual = self.estimator.timeout(self.get(request.read).urgency, request.strikes);
        if request.has_other_copy { usual } else { usual.max(back_off(MIN_LONG_TIMEOUT, request.strikes)) }
    }

    /// A node is tried again once its time is up and its late answers have come.
    pub fn reconsider_avoided(&mut self, now: Instant, owes_answers: impl Fn(NodeId) -> bool) {
        self.avoided.retain(|&node, avoidance| avoidance.outlasts_read(now) || owes_answers(node));
    }

    /// The node that a new read of this page would ask.
    pub fn first_choice(&self, view: &RackView, attempt: AttemptId, page: PageVersion) -> Option<NodeId> {
        let slowness = |node| self.avoided.get(&node).map(Avoidance::since);
        match Search::default().next(view, group_of(view, attempt, page.number), 0, page.number, slowness) {
            Next::Ask(node) => Some(node),
            Next::GiveUp(_) => None,
        }
    }

    /// Makes a request of the `places` that were taken out of `request`, as they were `asked` for early. Returns the rest too.
    pub fn split_early(
        &mut self,
        request: Request,
        places: Vec<usize>,
        asked: Instant,
    ) -> (Request, Option<Request>) {
        let (read, more) = (&mut self.reads[request.read.0], usize::from(!request.places.is_empty()));
        read.began = asked;
        read.open_requests += more;
        self.open_requests += more;
        (Request { places, is_early: true, wrong: Vec::new(), ..request }, (more > 0).then_some(request))
    }

    /// Begins a round, in which a node that has been `asked` early is preferred.
    ///
    /// Each request must come back to [`Self::close`]. If there are none, the read has failed.
    pub fn plan(&mut self, now: Instant, view: &RackView, id: ReadId, asked: Option<NodeId>) -> Vec<Request> {
        let read = &mut self.reads[id.0];
        let has_progressed = read.adapt(now);
        // If no node can have the page any more, the search knows which were lost.
        let late_group =
            read.clock.has_run_out(now, self.grace).then(|| read.group_of(view, read.missing[0]));
        let requests = if let Some(group) = late_group.filter(|group| group.keepers().next().is_some()) {
            let nodes = group.failed.iter().copied().chain(group.holders.iter().map(|node| node.name));
            let nodes = nodes.chain(group.donors.iter().map(|node| node.name));
            Err(MemoryLost::OutOfReach { nodes: nodes.collect(), seconds: self.grace.as_secs() })
        } else {
            let slowness = |node| self.avoided.get(&node).map(Avoidance::since);
            read.plan(id, view, asked, slowness)
        };
        read.is_futile &= !has_progressed;
        self.open_requests += requests.as_ref().map_or(0, Vec::len);
        requests.unwrap_or_else(|loss| {
            let loss = read.job.0.failure.get().cloned().unwrap_or(loss);
            self.finished[read.urgency as usize].push_back((id, Err(loss)));
            Vec::new()
        })
    }

    /// Call it as soon as a page has landed in `into`, while it is in the CPU's cache.
    pub fn check(&mut self, request: &mut Request, place: usize, its_map: Epoch, into: &[u8]) {
        let _timer = time!("fetch: check the digest", 1);
        let read = &mut self.reads[request.read.0];
        let page = read.wanted[place];
        if !page.matches(read.job.0.digest_key, &into[place * PAGE_BYTES..][..PAGE_BYTES]) {
            read.missing.push(place);
            if !request.is_early {
                read.search.denied(place, request.node, its_map);
                request.wrong.push(page);
            }
        }
    }

    /// The node has been silent for `waited`, or has refused. `request.places` holds those that were not checked.
    pub fn give_up(&mut self, now: Instant, request: Request, waited: Duration) {
        waited!("requests that were given up", waited);
        let read = &mut self.reads[request.read.0];
        read.missing.extend(&request.places);
        read.search.silent(request.node);
        read.is_futile &= waited < MIN_TIMEOUT;
        self.avoided.insert(request.node, Avoidance::new(now, waited.max(MIN_TIMEOUT)));
        self.close(now, request);
    }

    pub fn close(&mut self, now: Instant, Request { read: id, node, wrong, .. }: Request) {
        let read = &mut self.reads[id.0];
        if !wrong.is_empty() {
            self.complaints.push(Complaint { job: read.job.clone(), node, pages: wrong });
        }
        read.open_requests -= 1;
        self.open_requests -= 1;
        match (read.open_requests, read.missing.is_empty()) {
            (0, true) => self.finished[read.urgency as usize].push_back((id, Ok(()))),
            (0, false) => {
                self.between_rounds.push((if read.is_futile { now + RETRY_DELAY } else { now }, id))
            }
            _ => {}
        }
    }

    /// A read whose next round should be planned.
    pub fn take_due(&mut self, now: Instant) -> Option<ReadId> {
        let position = self.between_rounds.iter().position(|&(due, _)| due <= now)?;
        Some(self.between_rounds.remove(position).1)
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.between_rounds.iter().map(|&(due, _)| due).min()
    }

    pub fn has_finished(&self) -> bool {
        self.finished.iter().any(|finished| !finished.is_empty())
    }

    pub fn take_finished(&mut self) -> Option<(ReadId, Result<(), MemoryLost>)> {
        let (id, outcome) = self.finished.iter_mut().find_map(VecDeque::pop_front)?;
        let Read { urgency, wanted, began, .. } = self.reads.remove(id.0);
        match (urgency, wanted.len()) {
            (Urgency::Demand, 1) => waited!("round trips of 1 page", began.elapsed()),
            (Urgency::Demand, ..=16) => waited!("round trips of 2 to 16 pages", began.elapsed()),
            (Urgency::Demand, _) => waited!("round trips of more", began.elapsed()),
            (Urgency::Prefetch, _) => waited!("round trips of prefetches", began.elapsed()),
        }
        Some((id, outcome))
    }
}

/// Requests that wait for a handshake.
#[derive(Default)]
pub struct Waiting {
    requests: Vec<(Instant, Request)>,
    is_late: bool,
}

impl Waiting {
    /// A handshake takes several round trips.
    fn timeout(reads: &Reads, request: &Request) -> Duration {
        (reads.timeout(request) * 4).min(MAX_TIMEOUT)
    }

    pub fn add(&mut self, now: Instant, request: Request) {
        self.requests.push((now, request));
    }

    pub fn take(&mut self) -> impl Iterator<Item = Request> {
        self.requests.drain(..).map(|(_, request)| request)
    }

    /// Whether some request has stopped waiting.
    pub fn is_late(&self) -> bool {
        self.is_late
    }

    pub fn deadline(&self, reads: &Reads) -> Option<Instant> {
        self.requests.iter().map(|(since, request)| *since + Self::timeout(reads, request)).min()
    }

    /// Gives up the requests whose time is up, or all of them, and returns the longest wait among those.
    pub fn give_up(&mut self, now: Instant, reads: &mut Reads, all: bool) -> Option<Duration> {
        let is_over = |(since, request): &mut _| all || *since + Self::timeout(reads, request) <= now;
        let over: Vec<(Instant, Request)> = self.requests.extract_if(.., is_over).collect();
        self.is_late |= !over.is_empty();
        let give_up = |(since, request)| {
            let waited = now.saturating_duration_since(since);
            reads.give_up(now, request, waited);
            waited
        };
        over.into_iter().map(give_up).max()
    }
}

impl Read {
    /// Call this as each round begins. Returns whether the last one brought any page.
    fn adapt(&mut self, now: Instant) -> bool {
        let has_progressed =
            self.missing.len() < std::mem::replace(&mut self.last_missing, self.missing.len());
        if has_progressed {
            self.clock = GraceClock::new(now);
            self.round_pages = (2 * self.round_pages).min(self.wanted.len());
        } else if self.clock.spent >= MAX_TIMEOUT {
            self.round_pages = self.round_pages.div_ceil(4);
        }
        has_progressed
    }

    /// `slowness` says when a node last let a read down, if it is still avoided for that.
    fn plan(
        &mut self,
        id: ReadId,
        view: &RackView,
        asked: Option<NodeId>,
        slowness: impl Fn(NodeId) -> Option<Instant>,
    ) -> Result<Vec<Request>, MemoryLost> {
        let mut requests = Vec::<Request>::new();
        let mut places = std::mem::take(&mut self.missing);
        places.sort_unstable();
        self.missing = places.split_off(self.round_pages.min(places.len()));
        let (wanted, is_first_try) = (&self.wanted, self.search.is_fresh());
        let go_together =
            |&a: &usize, &b: &usize| is_first_try && wanted[a].number.region() == wanted[b].number.region();
        let few_pages = (FEW_PAGES_A_NODE * view.placement.rooms.len()).max(FEW_PAGES);
        for run in places.chunk_by(go_together) {
            let (group, number) = (self.group_of(view, run[0]), wanted[run[0]].number);
            let number = if self.urgency == Urgency::Prefetch { first_of_region(number) } else { number };
            let has_room = |request: &Request| request.places.len() + run.len() <= datagram::MAX_PAGES;
            let is_asked = |node| {
                requests.iter().any(|request| request.node == node && has_room(request))
                    && slowness(node).is_none()
            };
            let joins = places.len() <= few_pages && group.holders.iter().copied().any(is_asked);
            let cost =
                |node| if joins { (!is_asked(node), None) } else { (asked != Some(node), slowness(node)) };
            let node = match self.search.next(view, group, run[0], number, cost) {
                Next::Ask(node) => node,
                Next::GiveUp(loss) => return Err(loss),
            };
            match requests.iter_mut().find(|request| request.node == node) {
                Some(request) => request.places.extend(run),
                None => requests.push(Request {
                    read: id,
                    node,
                    places: run.to_vec(),
                    strikes: self.search.strikes(node),
                    has_other_copy: group.holders.iter().any(|&holder| holder != node),
                    is_early: false,
                    wrong: Vec::new(),
                }),
            }
        }
        self.open_requests = requests.len();
        self.is_futile = requests.iter().all(|request| request.strikes > 0);
        Ok(requests)
    }

    fn group_of<'a>(&self, view: &'a RackView, place: usize) -> &'a Group {
        group_of(view, self.job.0.attempt, self.wanted[place].number)
    }
}

fn group_of(view: &RackView, attempt: AttemptId, number: PageNumber) -> &Group {
    view.placement.group(GroupId::of(attempt, number.region(), view.placement.group_count()))
}

/// Prefetches choose a holder by this, and so ask the same one for all of a region's pages.
fn first_of_region(number: PageNumber) -> PageNumber {
    PageNumber(number.0 - number.slot() as u64)
}

/// The node that a prefetch asks for a page, unless it is slow or the page can join another request.
pub fn source_of(view: &RackView, attempt: AttemptId, number: PageNumber) -> Option<NodeId> {
    match Search::default().next(view, group_of(view, attempt, number), 0, first_of_region(number), |_| ()) {
        Next::Ask(node) => Some(node),
        Next::GiveUp(_) => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_two_nodes_that_have_both_been_late_every_read_asks_the_one_that_was_late_first() {
        use sk_protocol::ids::{Incarnation, JobId, NodeName, Role};
        use sk_protocol::page::{Digest, PageNumber};

        let node = |index| NodeId { name: NodeName::new(Role::Memory, index), incarnation: Incarnation(1) };
        let (mut view, mut reads, now) = (RackView::default(), Reads::new(MAX_TIMEOUT), Instant::now());
        view.placement.groups = vec![Group { holders: vec![node(0), node(1)], ..Group::default() }];
        reads.avoided.insert(node(1), Avoidance::new(now, MIN_TIMEOUT));
        reads.avoided.insert(node(0), Avoidance::new(now + MIN_TIMEOUT, MIN_TIMEOUT));
        for number in (0..4).map(PageNumber) {
            let (attempt, digest) = (AttemptId { job: JobId(1), attempt: 0 }, Digest::default());
            assert_eq!(reads.first_choice(&view, attempt, PageVersion { number, digest }), Some(node(1)));
        }
    }

    #[test]
    fn a_readers_own_pause_does_not_use_up_its_grace_time() {
        let (start, grace) = (Instant::now(), Duration::from_secs(30));
        let gives_up_at = |first_round_ends| {
            let mut clock = GraceClock::new(start);
            (first_round_ends..).find(|&second| clock.has_run_out(start + Duration::from_secs(second), grace))
        };
        assert_eq!([gives_up_at(1), gives_up_at(100)], [Some(31), Some(128)]);
    }
}
