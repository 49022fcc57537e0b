//! The calling side of an [`Rpc`].

use std::collections::HashMap;
use std::marker::PhantomData;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_protocol::ids::NodeName;
use sk_protocol::rpc::{Rpc, Service};
use tokio::sync::{Notify, mpsc, oneshot};

use crate::frame::Frame;
use crate::{AsyncReader, AsyncWriter, CallError, Endpoint, Link, Outage};

const QUEUED_REQUESTS: usize = 64;
/// A call that times out on a connection silent for this long makes later calls use a new one.
/// After a cut has healed, TCP's own backoff could leave the old one dead for minutes.
const GIVE_UP_AFTER: Duration = Duration::from_secs(2);
/// A machine that lost power with our request in its memory resets the connection only when we send something.
const NUDGE_AFTER: Duration = Duration::from_secs(2);
/// For both ends of a connection that carries calls.
pub(crate) const STUCK_AFTER: Duration = Duration::from_secs(3);
/// A little longer than a long poll.
const TROUBLE_AFTER: Duration = Duration::from_millis(1200);
/// It is trouble too if no call has been quicker than this for that long.
const SLOW_CALL: Duration = Duration::from_millis(400);
/// An answer that is this late starts a watch for an outage. [`STUCK_AFTER`] sees to the longer ones.
const OVERDUE_AFTER: Duration = Duration::from_millis(250);
const WATCH_FOR: Duration = Duration::from_secs(4);

/// Calls one service of one node. Clones share a connection, which is made again when it breaks.
///
/// Calls run concurrently, in no particular order, and are never repeated by the client.
pub struct Client<R> {
    target: Arc<Target>,
    rpc: PhantomData<fn(R)>,
}

struct Target {
    endpoint: Endpoint,
    name: NodeName,
    address: String,
    next_call: AtomicU64,
    connection: Mutex<Option<Connection>>,
}

/// The connection's task ends when the last of these is dropped.
#[derive(Clone)]
struct Connection {
    requests: mpsc::Sender<Frame>,
    calls: Arc<Mutex<Calls>>,
}

#[derive(Default)]
struct Calls {
    waiting: HashMap<u64, oneshot::Sender<Frame>>,
    /// When the first request since the last response was sent.
    silent_since: Option<Instant>,
    /// When the first slow call since the last quick one ended.
    slow_since: Option<Instant>,
    /// By when something should have come.
    due: Option<Instant>,
    /// When the watch for an outage next looks at `due`, unless it is woken.
    alarm: Option<Instant>,
    wake: Arc<Notify>,
    given_up: bool,
    failure: Option<CallError>,
}

impl Calls {
    /// Notes an answer, and says whether they have all been slow for a while.
    fn stay_slow(&mut self, asked: Instant, held_for: Duration) -> bool {
        let now = Instant::now();
        // A long poll that took its time says nothing either way.
        if (SLOW_CALL..held_for + SLOW_CALL).contains(&(now - asked)) {
            return false;
        }
        self.slow_since = (now - asked > SLOW_CALL).then(|| self.slow_since.unwrap_or(now));
        self.slow_since.is_some_and(|since| now - since > TROUBLE_AFTER)
    }

    fn expect_answer_by(&mut self, due: Instant) {
        self.due = Some(self.due.map_or(due, |earlier| earlier.min(due)));
        if self.alarm.is_none_or(|alarm| due < alarm) {
            self.alarm = Some(due);
            self.wake.notify_one();
        }
    }

    /// Leaves out the requests whose callers have given up, and starts to time the silence.
    fn prepare_to_send(&mut self, requests: &mut Vec<Frame>) {
        requests.retain(|request| self.waiting.contains_key(&request.call()));
        if !requests.is_empty() {
            self.silent_since.get_or_insert_with(Instant::now);
        }
    }
}

impl<R> Clone for Client<R> {
    fn clone(&self) -> Self {
        Self { target: self.target.clone(), rpc: PhantomData }
    }
}

impl Endpoint {
    /// Costs nothing until the first call.
    pub fn client<R: Rpc>(&self, name: NodeName, address: impl Into<String>) -> Client<R> {
        Client::new(self.clone(), name, address.into())
    }
}

impl<R: Rpc> Client<R> {
    fn new(endpoint: Endpoint, name: NodeName, address: String) -> Self {
        let target =
            Target { endpoint, name, address, next_call: AtomicU64::new(0), connection: Mutex::default() };
        Self { target: Arc::new(target), rpc: PhantomData }
    }

    pub fn name(&self) -> NodeName {
        self.target.name
    }

    pub fn address(&self) -> &str {
        &self.target.address
    }

    /// Has the peer's link probed, as a failed call would.
    pub fn report_trouble(&self) {
        self.target.endpoint.had_trouble_with(self.target.name);
    }

    /// Safe to cancel. Connecting goes on in the background even if this call times out.
    pub async fn call(&self, request: R::Request, timeout: Duration) -> Result<R::Response, CallError> {
        let frame = Frame::encode(self.target.next_call.fetch_add(1, Ordering::Relaxed), &request)?;
        let held_for = R::held_for(&request);
        drop(request);
        let connection = self.connection();
        let asked = Instant::now();
        let mut exchange = std::pin::pin!(connection.exchange(frame, asked + held_for + OVERDUE_AFTER));
        let mut outcome = tokio::time::timeout(timeout.min(TROUBLE_AFTER), &mut exchange).await;
        if !matches!(outcome, Ok(Ok(_))) || connection.calls.lock().stay_slow(asked, held_for) {
            self.target.endpoint.had_trouble_with(self.target.name);
        }
        if outcome.is_err() && timeout > TROUBLE_AFTER {
            outcome = tokio::time::timeout(timeout - TROUBLE_AFTER, exchange).await;
        }
        match outcome {
            Ok(response) => response?.decode(),
            Err(_) => {
                let mut calls = connection.calls.lock();
                calls.given_up |= calls.silent_since.is_some_and(|since| since.elapsed() >= GIVE_UP_AFTER);
                Err(CallError::TimedOut)
            }
        }
    }

    fn connection(&self) -> Connection {
        let mut current = self.target.connection.lock();
        if let Some(connection) = current.as_ref().filter(|connection| connection.is_usable()) {
            return connection.clone();
        }
        let (requests, queue) = mpsc::channel(QUEUED_REQUESTS);
        let calls = Arc::<Mutex<Calls>>::default();
        let Target { endpoint, name, address, .. } = &*self.target;
        let driver = Driver { calls: calls.clone(), queue };
        tokio::spawn(driver.run(endpoint.clone(), *name, address.clone(), Service::of::<R>()));
        current.insert(Connection { requests, calls }).clone()
    }
}

impl Connection {
    fn is_usable(&self) -> bool {
        let calls = self.calls.lock();
        calls.failure.is_none() && !calls.given_up
    }

    async fn exchange(&self, request: Frame, due: Instant) -> Result<Frame, CallError> {
        let (respond, response) = oneshot::channel();
        let _waiting = Waiting { calls: &self.calls, call: request.call() };
        {
            let mut calls = self.calls.lock();
            if let Some(failure) = &calls.failure {
                return Err(failure.clone());
            }
            calls.waiting.insert(request.call(), respond);
            calls.expect_answer_by(due);
        }
        // If the queue has closed, the driver is gone and has dropped `respond`.
        let _ = self.requests.send(request).await;
        response.await.map_err(|_| self.calls.lock().failure.clone().unwrap_or(CallError::Reset))
    }
}

/// Forgets a call however it ends.
struct Waiting<'a> {
    calls: &'a Mutex<Calls>,
    call: u64,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.calls.lock().waiting.remove(&self.call);
    }
}

/// The task that owns a connection's socket.
struct Driver {
    calls: Arc<Mutex<Calls>>,
    queue: mpsc::Receiver<Frame>,
}

impl Driver {
    async fn run(mut self, endpoint: Endpoint, name: NodeName, address: String, service: Service) {
        let link = endpoint.connect(name, &address, service).await;
        if let Err(CallError::Incompatible(reason)) = &link {
            // Many callers just try again, and would never say why they wait.
            static LOGGED: Once = Once::new();
            LOGGED.call_once(|| tracing::warn!("{reason}"));
        }
        let (calls, address) = (self.calls.clone(), endpoint.latest_address(name, &address));
        let outage = outage_ends(&calls, &address, || endpoint.had_trouble_with(name));
        let failure = tokio::select! {
            outcome = self.pump(link) => outcome.err(),
            () = outage, if !endpoint.is_relayed() => Some(CallError::TimedOut),
        };
        if failure.is_some() {
            // Its callers may all have left for other nodes.
            endpoint.had_trouble_with(name);
        }
        self.calls.lock().failure = failure;
    }

    async fn pump(&mut self, link: Result<Link, CallError>) -> Result<(), CallError> {
        let link = link?;
        link.break_if_stuck_for(STUCK_AFTER);
        let (mut reader, mut writer) = link.into_async()?.split();
        tokio::select! {
            result = receive_responses(&self.calls, &mut reader) => result,
            result = send_requests(&self.calls, &mut self.queue, &mut writer) => result,
        }
    }
}

async fn receive_responses(calls: &Mutex<Calls>, reader: &mut AsyncReader) -> Result<(), CallError> {
    while let Some(response) = reader.receive_frame().await? {
        let mut calls = calls.lock();
        calls.silent_since = None;
        if let Some(respond) = calls.waiting.remove(&response.call()) {
            let _ = respond.send(response);
        }
        calls.due = None;
        if !calls.waiting.is_empty() {
            calls.expect_answer_by(Instant::now() + TROUBLE_AFTER);
        }
    }
    Err(CallError::Reset)
}

/// Returns when the peer's machine is back from an outage that has left the connection silent.
async fn outage_ends(calls: &Mutex<Calls>, address: &str, on_outage: impl Fn()) {
    let wake = calls.lock().wake.clone();
    let mut outage = (None, Outage::default());
    loop {
        let now = Instant::now();
        let due = {
            let mut calls = calls.lock();
            calls.due = calls.due.filter(|&due| now < due + WATCH_FOR);
            // An alarm that is set stays so, which spares a busy connection a wake-up for each call.
            calls.alarm = calls.due.or(calls.alarm.filter(|&alarm| alarm > now));
            calls.alarm
        };
        let Some(due) = due else {
            wake.notified().await;
            continue;
        };
        if due > now {
            _ = tokio::time::timeout_at(due.into(), wake.notified()).await;
            continue;
        }
        if outage.0 != Some(due) {
            outage = (Some(due), Outage::default());
        }
        if outage.1.has_ended(address).await && calls.lock().due == Some(due) {
            return;
        }
        if outage.1.has_begun() {
            on_outage();
        } else {
            // Most likely the peer is only busy, and pings should not add much to that.
            tokio::time::sleep(OVERDUE_AFTER).await;
        }
    }
}

/// Ends when the last [`Connection`] has been dropped.
async fn send_requests(
    calls: &Mutex<Calls>,
    queue: &mut mpsc::Receiver<Frame>,
    writer: &mut AsyncWriter,
) -> Result<(), CallError> {
    let is_waiting = || !calls.lock().waiting.is_empty();
    let mut batch = Vec::new();
    loop {
        tokio::select! {
            received = queue.recv_many(&mut batch, QUEUED_REQUESTS) => {
                if received == 0 {
                    return Ok(());
                }
                calls.lock().prepare_to_send(&mut batch);
                Frame::write_all(&batch, writer).await?;
                batch.clear();
            }
            () = tokio::time::sleep(NUDGE_AFTER), if is_waiting() => {
                if is_waiting() {
                    Frame::write_all(&[Frame::nudge()], writer).await?;
                }
            }
        }
    }
}

/// Also runs when the task's runtime shuts down, so no call is left waiting.
impl Drop for Driver {
    fn drop(&mut self) {
        let mut calls = self.calls.lock();
        calls.failure.get_or_insert(CallError::Reset);
        calls.waiting.clear();
    }
}
