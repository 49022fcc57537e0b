//! Gets a request to the manager's leader, whichever replica that is.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sk_protocol::config::RackConfig;
use sk_protocol::ids::Role;
use sk_protocol::manager::{LONG_POLL, ManagerRpc, Request, Response};
use sk_transport::{CallError, Client, Endpoint};
use tokio::time::{Instant, sleep_until};

/// A silent leader may be frozen or only slow, so we keep listening to it while we ask the others.
const ASK_OTHERS_AFTER: Duration = Duration::from_millis(150);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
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
    pub patience: Option<Duration>,
    pub explain: &'a (dyn Fn(&str) + Send + Sync),
}

pub struct Route {
    replicas: Vec<Client<ManagerRpc>>,
    last_answered: AtomicUsize,
}

impl Route {
    pub fn new(endpoint: &Endpoint, config: &RackConfig) -> Self {
        let replicas =
            config.nodes_of(Role::Manager).map(|(name, node)| endpoint.client(name, &node.address));
        Self { replicas: replicas.collect(), last_answered: AtomicUsize::new(0) }
    }

    /// The request may be delivered many times.
    pub async fn ask(&self, request: &Request, waiting: Waiting<'_>) -> Result<Response, ManagerError> {
        let started = Instant::now();
        let held = matches!(request, Request::Orders { .. } | Request::Watch { seen: Some(_), .. });
        let others_at = started + ASK_OTHERS_AFTER + if held { LONG_POLL } else { Duration::ZERO };
        let first = self.last_answered.load(Ordering::Relaxed);
        // When to ask each replica next, unless a call to it is under way.
        let mut due: Vec<_> =
            (0..self.replicas.len()).map(|i| Some(if i == first { started } else { others_at })).collect();
        let mut asked = vec![false; due.len()];
        let mut calls = FuturesUnordered::new();
        let (mut stated_reason, mut last_error, mut explained) = (None, None, false);
        loop {
            let now = Instant::now();
            for (i, replica) in self.replicas.iter().enumerate() {
                if due[i].take_if(|at| *at <= now).is_some() {
                    asked[i] = true;
                    let request = aged(request, now - started);
                    calls.push(async move { (i, replica.call(request, CALL_TIMEOUT).await) });
                }
            }
            let reason = || stated_reason.clone().unwrap_or_else(|| no_answer(last_error.as_ref()));
            if waiting.patience.is_some_and(|patience| now - started > patience) {
                return Err(ManagerError::Unavailable(reason()));
            }
            if now - started > EXPLAIN_AFTER && !std::mem::replace(&mut explained, true) {
                (waiting.explain)(&reason());
            }
            let wake = due.iter().flatten().min().copied().unwrap_or(now + ASK_AGAIN_AFTER);
            let (i, response) = tokio::select! {
                Some(answer) = calls.next() => answer,
                () = sleep_until(wake) => continue,
            };
            let mut hint = None;
            match response {
                Ok(Response::NotLeader { leader, reason }) => {
                    hint = leader;
                    stated_reason = reason.or(stated_reason);
                }
                Ok(Response::Refused(reason)) => return Err(ManagerError::Refused(reason)),
                Ok(response) => {
                    self.last_answered.store(i, Ordering::Relaxed);
                    return Ok(response);
                }
                Err(error) => last_error = Some(error),
            }
            let now = Instant::now();
            due[i] = Some(now + ASK_AGAIN_AFTER);
            for (other, replica) in self.replicas.iter().enumerate().filter(|(other, _)| !asked[*other]) {
                if hint.is_none_or(|leader| leader == replica.name()) {
                    due[other] = Some(now);
                }
            }
        }
    }
}

fn aged(request: &Request, elapsed: Duration) -> Request {
    let mut request = request.clone();
    if let Request::Submit { age, .. } = &mut request {
        *age = elapsed;
    }
    request
}

fn no_answer(error: Option<&CallError>) -> String {
    let cause = error.map(|error| format!(" ({error})")).unwrap_or_default();
    format!("the rack's manager does not answer{cause}; check that the rack is up")
}
