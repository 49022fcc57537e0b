//! Gets a request to the manager's leader, whichever replica that is.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use sk_protocol::config::RackConfig;
use sk_protocol::ids::{NodeName, Role};
use sk_protocol::manager::{ManagerRelayRpc, ManagerRpc, Request, Response};
use sk_transport::{CallError, Client, Endpoint, Rpc};
use tokio::time::{Instant, sleep_until};

/// A silent leader may be frozen or only slow, so we keep listening to it while we ask the others.
const ASK_OTHERS_AFTER: Duration = Duration::from_millis(150);
/// It grows to a tenth of the time that the request has waited.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
const ASK_AGAIN_AFTER_MAX: Duration = Duration::from_millis(500);
/// If a follower still names a leader by then, our own link to that may be cut.
const RELAY_AFTER: Duration = Duration::from_millis(400);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// An election is over by then, so a longer wait is worth explaining.
const EXPLAIN_AFTER: Duration = Duration::from_millis(2500);

#[derive(Debug, thiserror::Error)]
pub enum ManagerError {
    /// Asking again will not help.
    #[error("{0}")]
    Refused(String),
    #[error("{0}")]
    Unavailable(String),
}

/// What a caller does while no replica can answer.
pub struct Waiting<'a> {
    pub timeout: Option<Duration>,
    pub explain: &'a (dyn Fn(&str) + Send + Sync),
}

pub struct Route {
    replicas: Vec<Client<ManagerRpc>>,
    relays: Vec<Client<ManagerRelayRpc>>,
    last_answered: AtomicUsize,
}

impl Route {
    pub fn new(endpoint: &Endpoint, config: &RackConfig) -> Self {
        let managers = || config.nodes_of(Role::Manager);
        Self {
            replicas: managers().map(|(name, node)| endpoint.client(name, &node.address)).collect(),
            relays: managers().map(|(name, node)| endpoint.client(name, &node.address)).collect(),
            last_answered: AtomicUsize::new(0),
        }
    }

    /// The request may be delivered many times.
    ///
    /// Nearly every crate calls this. Boxed, it and the codec of the manager's messages are compiled here, once.
    #[inline(never)]
    pub fn ask<'a>(
        &'a self,
        request: &'a Request,
        waiting: Waiting<'a>,
    ) -> BoxFuture<'a, Result<Response, ManagerError>> {
        Box::pin(self.ask_replicas(request, waiting))
    }

    async fn ask_replicas(&self, request: &Request, waiting: Waiting<'_>) -> Result<Response, ManagerError> {
        let started = Instant::now();
        let others_at = started + ASK_OTHERS_AFTER + ManagerRpc::held_for(request);
        let first = self.last_answered.load(Ordering::Relaxed);
        let mut plans: Vec<_> = (0..self.replicas.len())
            .map(|index| Plan {
                due: Some(if index == first { started } else { others_at }),
                asked: false,
                relays: false,
            })
            .collect();
        let mut calls = FuturesUnordered::new();
        let mut incompatible = BTreeSet::new();
        let (mut why, mut explained) = (WaitReason::default(), false);
        loop {
            let now = Instant::now();
            for (index, replica) in self.replicas.iter().enumerate() {
                if plans[index].take_if_due(now) {
                    let request = aged(request, now - started);
                    let relay = plans[index].relays.then(|| &self.relays[index]);
                    calls.push(async move {
                        match relay {
                            Some(relay) => (index, relay.call((request, None), CALL_TIMEOUT).await),
                            None => (index, replica.call(request, CALL_TIMEOUT).await),
                        }
                    });
                }
            }
            if waiting.timeout.is_some_and(|timeout| now - started > timeout) {
                return Err(ManagerError::Unavailable(why.in_words()));
            }
            if now - started > EXPLAIN_AFTER && !std::mem::replace(&mut explained, true) {
                (waiting.explain)(&why.in_words());
            }
            let wake = plans.iter().filter_map(|plan| plan.due).min().unwrap_or(now + ASK_AGAIN_AFTER);
            let (index, response) = tokio::select! {
                Some(answer) = calls.next() => answer,
                () = sleep_until(wake) => continue,
            };
            plans[index].due =
                Some(Instant::now() + (started.elapsed() / 10).clamp(ASK_AGAIN_AFTER, ASK_AGAIN_AFTER_MAX));
            match response {
                Ok(Response::NotLeader { leader, reason }) => {
                    plans[index].relays = leader.is_some() && started.elapsed() > RELAY_AFTER;
                    why.stated = reason.or(why.stated);
                    self.try_elsewhere(&mut plans, leader);
                }
                Err(error @ CallError::TooLarge) => return Err(ManagerError::Refused(error.to_string())),
                Err(error) if error.is_revocation() => return Err(ManagerError::Refused(error.to_string())),
                Err(CallError::Incompatible(reason)) => {
                    incompatible.insert(index);
                    if incompatible.len() > self.replicas.len() / 2 && !must_outwait_an_upgrade(request) {
                        return Err(ManagerError::Refused(reason));
                    }
                    why.stated = Some(reason);
                    self.try_elsewhere(&mut plans, None);
                }
                Err(error) => {
                    why.last_error = Some(error);
                    self.try_elsewhere(&mut plans, None);
                }
                Ok(Response::Refused(reason)) => return Err(ManagerError::Refused(reason)),
                Ok(response) => {
                    self.last_answered.store(index, Ordering::Relaxed);
                    return Ok(response);
                }
            }
        }
    }

    /// Goes at once to the leader that a replica has named, or else to all that have not been asked yet.
    fn try_elsewhere(&self, plans: &mut [Plan], leader: Option<NodeName>) {
        let now = Instant::now();
        for (plan, replica) in plans.iter_mut().zip(&self.replicas) {
            if !plan.asked && leader.is_none_or(|leader| leader == replica.name()) {
                plan.due = Some(now);
            }
        }
    }
}

/// One request's dealings with one replica.
struct Plan {
    /// When to ask it next, unless a call to it is under way.
    due: Option<Instant>,
    asked: bool,
    /// Whether to have it pass the request on to its leader.
    relays: bool,
}

impl Plan {
    fn take_if_due(&mut self, now: Instant) -> bool {
        let is_due = self.due.take_if(|at| *at <= now).is_some();
        self.asked |= is_due;
        is_due
    }
}

/// Why there is no answer yet.
#[derive(Default)]
struct WaitReason {
    stated: Option<String>,
    last_error: Option<CallError>,
}

impl WaitReason {
    fn in_words(&self) -> String {
        self.stated.clone().unwrap_or_else(|| {
            let cause = self.last_error.as_ref().map(|error| format!(" ({error})")).unwrap_or_default();
            format!("the rack's manager does not answer{cause}; check that the rack is up")
        })
    }
}

/// Running jobs outlive the managers' quorum, also if that was lost to a release that their node cannot talk to.
fn must_outwait_an_upgrade(request: &Request) -> bool {
    matches!(
        request,
        Request::Orders { .. }
            | Request::Begin { .. }
            | Request::Ended { .. }
            | Request::Overdue { .. }
            | Request::GrowMemory { .. }
    )
}

fn aged(request: &Request, elapsed: Duration) -> Request {
    let mut request = request.clone();
    if let Request::Submit { age, .. } | Request::Ended { age, .. } = &mut request {
        *age += elapsed;
    }
    request
}
