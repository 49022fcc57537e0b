//! Gets a request to the names group's leader, whoever and wherever that is.
//!
//! All of a client's requests take one route. When one of them fails or is late, a single [search](super::search)
//! looks for the leader. If that finds another route, all that wait are sent again.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sk_protocol::storage::{COPIES, Disk, FileError, NamesCall, NamesReply, NamesRequest, NamesResponse};
use sk_transport::{CallError, ping};
use tokio::sync::{Mutex, watch};
use tokio::time::{sleep, sleep_until};

use super::StorageClient;
use super::search::{Route, Search};

/// A silent leader may be frozen or merely slow, so we keep listening to it during the search.
const SEARCH_AFTER: Duration = Duration::from_millis(200);
/// A leader whose machine answers pings is most likely only busy, and a search would add to that. If it is frozen
/// instead, no other leads before this.
const BUSY_LEADER_TIMEOUT: Duration = Duration::from_millis(700);
const PING_PAUSE: Duration = Duration::from_millis(100);
/// The pause before a request's next search grows with its failures.
const PAUSE_MIN: Duration = Duration::from_millis(40);
const PAUSE_MAX: Duration = Duration::from_millis(250);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(20);
/// The head start that direct routes get in a search: if the last one's link seems cut, and otherwise.
const RELAY_AFTER_A_CUT: Duration = Duration::from_millis(150);
const RELAY_AFTER: Duration = Duration::from_millis(600);
const RELAY_FOR: Duration = Duration::from_secs(10);

pub(crate) struct Router {
    route: watch::Sender<Route>,
    /// When the last search ended. It is locked during the next.
    searched: Mutex<Instant>,
    /// The members of the metadata service, by the latest word.
    candidates: parking_lot::Mutex<BTreeSet<Disk>>,
}

impl Router {
    /// The first of the rack's storage nodes found the service.
    pub fn new(disks: impl Iterator<Item = Disk>) -> Self {
        let founders: BTreeSet<_> = disks.take(COPIES).collect();
        let disk = founders.first().copied().unwrap_or(Disk(0));
        Self {
            route: watch::Sender::new(Route { disk, relay: false }),
            searched: Mutex::new(Instant::now()),
            candidates: founders.into(),
        }
    }

    /// Does nothing if another request has changed the route meanwhile.
    fn replace(&self, old: Route, new: Route) -> bool {
        self.route.send_if_modified(|route| {
            let is_news = *route == old && old != new;
            if is_news {
                *route = new;
            }
            is_news
        })
    }

    fn relay_is_due_for_review(&self) -> bool {
        self.searched.try_lock().is_ok_and(|searched| searched.elapsed() > RELAY_FOR)
    }
}

impl StorageClient {
    /// Waits for as long as the group has no leader. The request may be delivered more than once.
    pub async fn ask(&self, request: NamesRequest) -> Result<NamesReply, FileError> {
        let router = &self.0.router;
        let mut routes = router.route.subscribe();
        let (mut attempts, mut listening_to) = (FuturesUnordered::new(), Vec::new());
        let mut failures = 0;
        // Set by a failure, which only a search or a new route can mend.
        let mut search_after = None;
        loop {
            let route = *routes.borrow_and_update();
            if search_after.is_none() && !listening_to.contains(&route) {
                listening_to.push(route);
                attempts.push(self.ask_by(route, request.clone(), None));
            }
            let search = async {
                sleep(search_after.unwrap_or(SEARCH_AFTER + request.held_for())).await;
                self.find_leader(if search_after.is_some() { Duration::ZERO } else { BUSY_LEADER_TIMEOUT })
                    .await;
            };
            let attempt = tokio::select! {
                biased;
                Some(attempt) = attempts.next() => Some(attempt),
                _ = routes.changed() => None,
                () = search => None,
            };
            let Some((taken, response)) = attempt else {
                search_after = None;
                continue;
            };
            listening_to.retain(|&other| other != taken);
            match response {
                Some(NamesResponse::Answer(answer, _)) => {
                    self.review_relay(taken);
                    return answer;
                }
                _ if taken != route => continue,
                // Only one hint is followed, or two nodes that name each other would keep us spinning.
                Some(NamesResponse::NotLeader(Some((disk, address)))) if failures == 0 => {
                    self.learn_address(disk, &address);
                    router.replace(taken, Route { disk, relay: false });
                }
                _ => search_after = Some((PAUSE_MIN * failures).min(PAUSE_MAX)),
            }
            failures += 1;
        }
    }

    /// The link to the leader may have healed.
    fn review_relay(&self, route: Route) {
        if route.relay && self.0.router.relay_is_due_for_review() {
            let client = self.clone();
            tokio::spawn(async move { client.find_leader(Duration::ZERO).await });
        }
    }

    /// Safe to cancel. Callers share a search.
    async fn find_leader(&self, busy_timeout: Duration) {
        let (router, wanted) = (&self.0.router, Instant::now());
        let mut searched = router.searched.lock().await;
        if *searched > wanted {
            return;
        }
        let address = self.address(self.likely_leader()).unwrap_or_default();
        let mut is_cut = false;
        while !is_cut && wanted.elapsed() < busy_timeout {
            is_cut = !ping(&address).await;
            sleep(if is_cut { Duration::ZERO } else { PING_PAUSE }).await;
        }
        let found = self.search(if is_cut { RELAY_AFTER_A_CUT } else { RELAY_AFTER }).await;
        let old = *router.route.borrow();
        // What kept names waiting would do the same to chunks.
        if router.replace(old, found) && found.disk != old.disk {
            self.node(old.disk).inspect(|node| node.shun());
        }
        *searched = Instant::now();
    }

    /// Gives the route by which a leader answers first.
    async fn search(&self, relay_after: Duration) -> Route {
        let started = Instant::now();
        let mut search = Search::new(relay_after, rand::random());
        search.add_candidates(self.likely_members().into_iter().chain([self.likely_leader()]));
        let mut attempts = FuturesUnordered::new();
        loop {
            for (route, patience) in search.take_questions(started.elapsed(), &self.disks()) {
                attempts.push(self.ask_by(route, NamesRequest::ConfirmLeader, Some(patience)));
            }
            let (route, response) = tokio::select! {
                Some(attempt) = attempts.next() => attempt,
                () = sleep_until((started + search.next_question_at()).into()) => continue,
            };
            let named = match response {
                Some(NamesResponse::Answer(Ok(NamesReply::Leader(leader)), _)) if leader == route.disk => {
                    return Route { relay: false, ..route };
                }
                Some(NamesResponse::Answer(..)) => return route,
                Some(NamesResponse::NotLeader(hint)) => Vec::from_iter(hint),
                Some(NamesResponse::Candidates { nodes }) => {
                    self.learn_members(&Vec::from_iter(nodes.iter().map(|(disk, _)| *disk)));
                    nodes
                }
                None => {
                    search.note_failure(route, started.elapsed());
                    continue;
                }
            };
            named.iter().for_each(|(disk, address)| self.learn_address(*disk, address));
            search.note_answer(route, started.elapsed());
            search.add_candidates(named.into_iter().map(|(disk, _)| disk));
        }
    }

    async fn ask_by(
        &self,
        route: Route,
        request: NamesRequest,
        awaits_leader: Option<Duration>,
    ) -> (Route, Option<NamesResponse>) {
        let seen = self.0.seen.marks();
        let call = NamesCall { request, relay: route.relay, seen: seen.clone(), awaits_leader };
        let response = self.ask_once(route.disk, call).await;
        if let Some(NamesResponse::Answer(_, Some(mark))) = response {
            self.0.seen.advance(&seen, mark);
        }
        (route, response)
    }

    /// The nodes that the next search will begin with.
    pub fn likely_members(&self) -> BTreeSet<Disk> {
        self.0.router.candidates.lock().clone()
    }

    pub fn learn_members(&self, disks: &[Disk]) {
        if !disks.is_empty() {
            *self.0.router.candidates.lock() = disks.iter().copied().collect();
        }
    }

    /// Asks one node, once.
    pub async fn ask_once(&self, disk: Disk, call: NamesCall) -> Option<NamesResponse> {
        match self.node(disk)?.ask_names(call, ATTEMPT_TIMEOUT).await {
            Err(CallError::TooLarge) => Some(NamesResponse::Answer(Err(FileError::TooLarge), None)),
            outcome => outcome.ok(),
        }
    }

    /// The node that requests go to.
    pub fn likely_leader(&self) -> Disk {
        self.0.router.route.borrow().disk
    }
}
