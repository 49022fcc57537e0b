//! Fetches pages on the caller's thread, straight into its buffer, from whichever copy answers.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags};
use sk_protocol::ids::NodeId;
use sk_protocol::memory::{DEMAND_READS, JobKey, MAX_PAGES, MemoryRpc, PREFETCH_READS, Query};
use sk_protocol::page::{PAGE_BYTES, PageVersion};
use sk_protocol::placement::GroupId;
use sk_protocol::view::RackView;
use sk_transport::CallError;

use crate::avoidance::Avoidance;
use crate::client::Shared;
use crate::job::Job;
use crate::line::{Line, wait};
use crate::search::{Next, Search};
use crate::{JobPages, MemoryLost};

/// Sleeping and being woken costs about this much, so a nearer answer is worth spinning for.
const SPIN: Duration = Duration::from_micros(60);
/// A node looks up and lends all of a request's pages before it sends the first.
const SPIN_PER_PAGE: Duration = Duration::from_nanos(150);
/// The other copy is asked when a node has sent nothing for several usual waits, but never sooner than this.
const MIN_PATIENCE: Duration = Duration::from_micros(600);
const MAX_PATIENCE: Duration = Duration::from_secs(1);
const USUAL_WAITS: u32 = 6;
const MIN_CONNECT_PATIENCE: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_millis(10);
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// A program is waiting.
    Demand,
    Prefetch,
}

pub struct Reader {
    client: Arc<Shared>,
    urgency: Urgency,
    lines: BTreeMap<NodeId, Line>,
    avoided: BTreeMap<NodeId, Avoidance>,
    /// A moving average of the time to an answer's first bytes.
    usual_wait: Duration,
    spin: Duration,
}

/// One call's pages, and how far the search for them has come.
struct Read<'a> {
    job: &'a Job,
    wanted: &'a [PageVersion],
    into: &'a mut [u8],
    /// The places of the pages that no node is being asked for.
    missing: Vec<usize>,
    search: Search,
}

/// What one node is being asked for.
struct Request {
    node: NodeId,
    places: Vec<usize>,
    checked: usize,
    wrong: Vec<PageVersion>,
    patience: Duration,
    last_heard: Instant,
    has_answered: bool,
}

impl Reader {
    pub(crate) fn new(client: Arc<Shared>, urgency: Urgency) -> Self {
        let usual_wait = Duration::from_millis(1);
        Self { client, urgency, lines: BTreeMap::new(), avoided: BTreeMap::new(), usual_wait, spin: SPIN }
    }

    /// Says whether the caller has a CPU that nobody else wants, so that it need not sleep for an answer.
    pub fn set_cpu_is_spare(&mut self, is_spare: bool) {
        self.spin = if is_spare { MIN_PATIENCE } else { SPIN };
    }

    /// Fills `into` with exactly these versions, in this order, or says why the job cannot go on.
    ///
    /// Nodes find a version by its digest, so it needs no space.
    pub fn read(
        &mut self,
        job: &JobPages,
        wanted: &[PageVersion],
        into: &mut [u8],
    ) -> Result<(), MemoryLost> {
        assert_eq!(into.len(), wanted.len() * PAGE_BYTES);
        for (wanted, into) in wanted.chunks(MAX_PAGES).zip(into.chunks_mut(MAX_PAGES * PAGE_BYTES)) {
            let missing = (0..wanted.len()).collect();
            let outcome = self.fetch(Read { job: &job.0, wanted, into, missing, search: Search::default() });
            outcome.map_err(|loss| job.0.failure.get().cloned().unwrap_or(loss))?;
        }
        Ok(())
    }

    fn fetch(&mut self, mut read: Read) -> Result<(), MemoryLost> {
        let began = Instant::now();
        loop {
            let view = self.client.membership.view();
            self.reconsider_avoided(&view);
            let mut requests = self.plan(&view, &mut read)?;
            let only_retries = requests.iter().all(|request| read.search.strikes(request.node) > 0);
            let round_began = Instant::now();
            requests.retain_mut(|request| match self.send(&view, &read, request) {
                Ok(()) => true,
                Err(error) => {
                    self.give_up_on(&mut read, request, Some(error));
                    false
                }
            });
            self.collect(&view, &mut read, requests);
            let Some(&place) = read.missing.first() else { return Ok(()) };
            if began.elapsed() > self.client.grace {
                let group = view.placement.group(read.group_of(&view, place));
                let nodes = group.failed.iter().copied().chain(group.holders.iter().map(|node| node.name));
                return Err(MemoryLost::OutOfReach {
                    nodes: nodes.collect(),
                    seconds: self.client.grace.as_secs(),
                });
            }
            if only_retries && round_began.elapsed() < MIN_PATIENCE {
                std::thread::sleep(RETRY_DELAY);
            }
        }
    }

    /// A node is tried again once its time is up and its late answers have come.
    fn reconsider_avoided(&mut self, view: &RackView) {
        self.avoided.retain(|&node, avoidance| {
            let is_gone = view.is_fenced(node);
            if !is_gone && avoidance.outlasts_read(Instant::now()) {
                return true;
            }
            match self.lines.get_mut(&node).filter(|_| !is_gone).map(Line::drain) {
                Some(Ok(())) => false,
                Some(Err(error)) if error.kind() == ErrorKind::WouldBlock => {
                    avoidance.extend_to(Instant::now() + RETRY_DELAY);
                    true
                }
                _ => {
                    self.lines.remove(&node);
                    false
                }
            }
        });
    }

    fn plan(&self, view: &RackView, read: &mut Read) -> Result<Vec<Request>, MemoryLost> {
        let mut requests = Vec::<Request>::new();
        let mut places = std::mem::take(&mut read.missing);
        places.sort_unstable();
        let (wanted, is_first_try) = (read.wanted, read.search.is_fresh());
        let go_together =
            |&a: &usize, &b: &usize| is_first_try && wanted[a].number.region() == wanted[b].number.region();
        for run in places.chunk_by(go_together) {
            let (group, number) = (view.placement.group(read.group_of(view, run[0])), wanted[run[0]].number);
            let is_slow = |node| self.avoided.contains_key(&node);
            let node = match read.search.next(&view.placement, group, run[0], number, is_slow) {
                Next::Ask(node) => node,
                Next::GiveUp(loss) => return Err(loss),
            };
            match requests.iter_mut().find(|request| request.node == node) {
                Some(request) => request.places.extend(run),
                None => {
                    let has_choice = group.holders.len() > 1;
                    requests.push(Request::new(
                        node,
                        run,
                        self.patience(read.search.strikes(node), has_choice),
                    ));
                }
            }
        }
        Ok(requests)
    }

    fn patience(&self, strikes: usize, has_choice: bool) -> Duration {
        let floor = match (has_choice, self.urgency) {
            (true, Urgency::Demand) => MIN_PATIENCE,
            (true, Urgency::Prefetch) => 10 * MIN_PATIENCE,
            (false, _) => MIN_CONNECT_PATIENCE,
        };
        ((self.usual_wait * USUAL_WAITS).max(floor) * 4u32.pow(strikes.min(6) as u32)).min(MAX_PATIENCE)
    }

    fn send(&mut self, view: &RackView, read: &Read, request: &mut Request) -> Result<(), CallError> {
        let node = request.node;
        if !self.lines.contains_key(&node) {
            self.lines.retain(|&known, _| !view.is_fenced(known));
            let service = if self.urgency == Urgency::Demand { DEMAND_READS } else { PREFETCH_READS };
            let patience = (request.patience * 4).max(MIN_CONNECT_PATIENCE);
            let line = Line::open(&self.client, node, &view.members[&node.name].address, service, patience)?;
            self.lines.insert(node, line);
            request.last_heard = Instant::now();
        }
        Ok(self.line(node).ask(read.job.attempt, request.places.iter().map(|&place| read.wanted[place]))?)
    }

    /// Ends when every request has been answered or given up.
    fn collect(&mut self, view: &RackView, read: &mut Read, mut requests: Vec<Request>) {
        while !requests.is_empty() {
            let mut made_progress = false;
            requests.retain_mut(|request| {
                match self.line(request.node).receive(&request.places, read.into) {
                    Ok(()) => {
                        made_progress = true;
                        !self.check(view, read, request)
                    }
                    Err(error) if !matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {
                        self.give_up_on(read, request, Some(error.into()));
                        false
                    }
                    Err(_) if request.last_heard.elapsed() > request.patience => {
                        self.give_up_on(read, request, None);
                        false
                    }
                    Err(_) => true,
                }
            });
            if !made_progress {
                self.pause(&requests);
            }
        }
    }

    fn pause(&mut self, requests: &[Request]) {
        let Some(latest) = requests.iter().map(|request| request.last_heard).max() else { return };
        let pages: usize = requests.iter().map(|request| request.places.len() - request.checked).sum();
        if latest.elapsed() < self.spin + SPIN_PER_PAGE * pages as u32 {
            return std::hint::spin_loop();
        }
        requests.iter().for_each(|request| self.line(request.node).prepare_to_wait());
        let deadline = requests.iter().map(|request| request.last_heard + request.patience).min();
        let mut sockets: Vec<_> =
            requests.iter().map(|request| PollFd::new(&self.lines[&request.node], PollFlags::IN)).collect();
        wait(&mut sockets, deadline.unwrap_or(latest));
    }

    /// Checks pages as they come, while they are in the CPU's cache. Returns whether the answer is complete.
    fn check(&mut self, view: &RackView, read: &mut Read, request: &mut Request) -> bool {
        let now = Instant::now();
        if !std::mem::replace(&mut request.has_answered, true) {
            self.usual_wait = (self.usual_wait * 7 + (now - request.last_heard).min(request.patience)) / 8;
        }
        request.last_heard = now;
        let line = &self.lines[&request.node];
        for &place in &request.places[request.checked..line.pages_received()] {
            let page = read.wanted[place];
            if !page.matches(read.job.digest_key, &read.into[place * PAGE_BYTES..][..PAGE_BYTES]) {
                read.search.denied(place, request.node, line.map_epoch());
                read.missing.push(place);
                request.wrong.push(page);
            }
        }
        request.checked = line.pages_received();
        let is_complete = request.checked == request.places.len();
        if is_complete && !request.wrong.is_empty() {
            self.ask_to_check(view, read.job, request.node, std::mem::take(&mut request.wrong));
        }
        is_complete
    }

    /// The node repairs a corrupt copy from the other one, in its own time.
    fn ask_to_check(&self, view: &RackView, job: &Job, node: NodeId, pages: Vec<PageVersion>) {
        let Ok(permit) = self.client.checks.clone().try_acquire_owned() else { return };
        let peer = self.client.endpoint.client::<MemoryRpc>(node.name, &view.members[&node.name].address);
        let query = Query::Check { job: JobKey { attempt: job.attempt, owner: self.client.me }, pages };
        self.client.runtime.spawn(async move { (peer.call(query, CHECK_TIMEOUT).await, permit) });
    }

    /// Without an error the node is only slow, and its connection is kept.
    fn give_up_on(&mut self, read: &mut Read, request: &Request, error: Option<CallError>) {
        let node = request.node;
        read.missing.extend(&request.places[request.checked..]);
        read.search.silent(node);
        let cost = request.last_heard.elapsed().max(MIN_PATIENCE);
        self.avoided.insert(node, Avoidance::new(Instant::now(), cost));
        if cost >= MAX_PATIENCE || error.as_ref().is_some_and(CallError::is_refused_or_reset) {
            self.client.membership.unreachable(node, error.as_ref().unwrap_or(&CallError::TimedOut));
        }
        if error.is_some() || cost >= MAX_PATIENCE {
            self.lines.remove(&node);
        } else {
            self.line(node).abandon();
        }
    }

    fn line(&mut self, node: NodeId) -> &mut Line {
        self.lines.get_mut(&node).expect("a node that is being asked has a line")
    }
}

impl Read<'_> {
    fn group_of(&self, view: &RackView, place: usize) -> GroupId {
        GroupId::of(self.job.attempt, self.wanted[place].number.region(), view.placement.group_count())
    }
}

impl Request {
    fn new(node: NodeId, places: &[usize], patience: Duration) -> Self {
        let (places, last_heard) = (places.to_vec(), Instant::now());
        Self { node, places, checked: 0, wrong: Vec::new(), patience, last_heard, has_answered: false }
    }
}
