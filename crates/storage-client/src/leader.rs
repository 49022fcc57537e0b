//! Gets a request to the names group's leader, whoever and wherever that is.

use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sk_protocol::storage::{Disk, FileError, LONG_POLL, NamesCall, NamesReply, NamesRequest, NamesResponse};

use crate::StorageClient;

/// A silent leader may be frozen or merely slow, so we keep listening to it while we ask others.
const ASK_OTHERS_AFTER: Duration = Duration::from_millis(300);
/// The pause between turns grows with the length of the search.
const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_millis(250);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(20);
/// As long as an election: if others still name a leader that we cannot reach, the link is cut.
const RELAY_AFTER: Duration = Duration::from_secs(1);
const RELAY_FOR: Duration = Duration::from_secs(10);

/// The way by which the last answer came.
#[derive(Clone, Copy)]
pub(crate) struct Route {
    disk: Disk,
    relay_until: Option<Instant>,
}

impl Route {
    pub fn direct(disk: Disk) -> Self {
        Self { disk, relay_until: None }
    }

    fn relayed(disk: Disk) -> Self {
        Self { disk, relay_until: Some(Instant::now() + RELAY_FOR) }
    }

    fn relays(self) -> bool {
        self.relay_until.is_some_and(|until| Instant::now() < until)
    }
}

/// Whom one request goes to next, and when.
struct Search {
    started: Instant,
    /// How long the first node asked may be silent.
    patience: Duration,
    listening_to: Vec<Disk>,
    turn: usize,
    /// One hint a turn, or two nodes that name each other would keep us spinning.
    may_follow_hint: bool,
    next_relay: Instant,
}

impl Search {
    fn new(request: &NamesRequest) -> Self {
        let patience = match request {
            NamesRequest::AwaitLock { .. } | NamesRequest::Recall(..) | NamesRequest::AwaitRecalls(..) => {
                LONG_POLL + ASK_OTHERS_AFTER
            }
            _ => ASK_OTHERS_AFTER,
        };
        let started = Instant::now();
        let next_relay = started + RELAY_AFTER;
        Self { started, patience, listening_to: Vec::new(), turn: 0, may_follow_hint: true, next_relay }
    }

    /// False if that node has the request already.
    fn listen_to(&mut self, disk: Disk) -> bool {
        let is_new = !self.listening_to.contains(&disk);
        self.listening_to.extend(is_new.then_some(disk));
        is_new
    }

    fn stop_listening_to(&mut self, disk: Disk) {
        self.listening_to.retain(|&other| other != disk);
    }

    fn until_next_turn(&self) -> Duration {
        let pause = (self.started.elapsed() / 20).clamp(PAUSE_MIN, PAUSE_MAX);
        if self.listening_to.is_empty() { pause } else { self.patience.max(pause) }
    }

    /// Chooses one of the nodes that we are not waiting for.
    fn next_turn(&mut self, mut disks: Vec<Disk>) -> Option<Route> {
        self.patience = Duration::ZERO;
        self.may_follow_hint = true;
        self.turn += 1;
        disks.retain(|disk| !self.listening_to.contains(disk));
        let disk = *disks.get(self.turn % disks.len().max(1))?;
        if Instant::now() < self.next_relay {
            return Some(Route::direct(disk));
        }
        self.next_relay = Instant::now() + RELAY_AFTER / 4;
        Some(Route::relayed(disk))
    }
}

impl StorageClient {
    /// Waits for as long as the group has no leader. The request may be delivered more than once.
    pub async fn ask(&self, request: NamesRequest) -> Result<NamesReply, FileError> {
        let mut search = Search::new(&request);
        let mut attempts = FuturesUnordered::new();
        let mut next = Some(*self.0.route.lock());
        loop {
            if let Some(route) = next.take()
                && search.listen_to(route.disk)
            {
                let call = NamesCall { request: request.clone(), relay: route.relays() };
                attempts.push(async move { (route, self.ask_once(route.disk, call).await) });
            }
            let (route, response) = tokio::select! {
                Some(attempt) = attempts.next() => attempt,
                () = tokio::time::sleep(search.until_next_turn()) => {
                    next = search.next_turn(self.disks());
                    continue;
                }
            };
            search.stop_listening_to(route.disk);
            match response {
                Some(NamesResponse::Answer(answer)) => {
                    *self.0.route.lock() = route;
                    return answer;
                }
                Some(NamesResponse::NotLeader(Some((leader, address)))) if search.may_follow_hint => {
                    search.may_follow_hint = false;
                    self.learn_address(leader, &address);
                    next = Some(Route::direct(leader));
                }
                _ => {}
            }
        }
    }

    /// Asks one node, once.
    pub async fn ask_once(&self, disk: Disk, call: NamesCall) -> Option<NamesResponse> {
        self.node(disk)?.names.call(call, ATTEMPT_TIMEOUT).await.ok()
    }

    /// The node that answered last.
    pub fn likely_leader(&self) -> Disk {
        self.0.route.lock().disk
    }
}
