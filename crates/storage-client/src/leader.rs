//! Gets a request to the names group's leader, whoever and wherever that is.

use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sk_protocol::storage::{Disk, FileError, LONG_POLL, NamesCall, NamesReply, NamesRequest, NamesResponse};

use crate::StorageClient;

/// A silent leader may be frozen or merely slow, so we keep listening to it while we ask others.
const ASK_OTHERS_AFTER: Duration = Duration::from_millis(300);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(20);
/// Longer than an election: if others still name a leader that we cannot reach, the link is cut.
const RELAY_AFTER: Duration = Duration::from_secs(2);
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

impl StorageClient {
    /// Waits for as long as the group has no leader. The request may be delivered more than once.
    pub async fn ask(&self, request: NamesRequest) -> Result<NamesReply, FileError> {
        let started = Instant::now();
        let mut patience = match request {
            NamesRequest::AwaitLock { .. } | NamesRequest::Recall(_) | NamesRequest::AwaitRecall(..) => {
                LONG_POLL + ASK_OTHERS_AFTER
            }
            _ => ASK_OTHERS_AFTER,
        };
        let mut attempts = FuturesUnordered::new();
        let mut listening_to = Vec::new();
        let mut next = Some(*self.0.route.lock());
        let mut may_follow_hint = true;
        let mut next_relay = started + RELAY_AFTER;
        let mut turn = 0;
        loop {
            if let Some(route) = next.take().filter(|route| !listening_to.contains(&route.disk)) {
                listening_to.push(route.disk);
                let call = NamesCall { request: request.clone(), relay: route.relays() };
                attempts.push(async move { (route, self.ask_once(route.disk, call).await) });
            }
            let pause = (started.elapsed() / 20).clamp(Duration::from_millis(20), Duration::from_millis(250));
            let wait = if attempts.is_empty() { pause } else { patience.max(pause) };
            tokio::select! {
                Some((route, response)) = attempts.next() => {
                    listening_to.retain(|&disk| disk != route.disk);
                    match response {
                        Some(NamesResponse::Answer(answer)) => {
                            *self.0.route.lock() = route;
                            return answer;
                        }
                        // One hint a turn, or two nodes that name each other would keep us spinning.
                        Some(NamesResponse::NotLeader(Some((leader, address)))) if may_follow_hint => {
                            self.learn_address(leader, &address);
                            may_follow_hint = false;
                            next = Some(Route::direct(leader));
                        }
                        _ => {}
                    }
                }
                () = tokio::time::sleep(wait) => {
                    patience = Duration::ZERO;
                    may_follow_hint = true;
                    let mut idle = self.disks();
                    idle.retain(|disk| !listening_to.contains(disk));
                    turn += 1;
                    next = idle.get(turn % idle.len().max(1)).map(|&disk| {
                        if Instant::now() < next_relay {
                            return Route::direct(disk);
                        }
                        next_relay = Instant::now() + RELAY_AFTER / 4;
                        Route::relayed(disk)
                    });
                }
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
