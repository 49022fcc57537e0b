//! Tells whether a peer's machine can be reached, by asking its kernel.
//!
//! After an outage, TCP's backoff may keep a connection silent for as long again, at either end. A new connection
//! works at once. So whoever waits on a silent one watches for the outage to end, and then starts again.

use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, Instant};

use futures::future::maybe_done;
use parking_lot::Mutex;
use tokio::net::lookup_host;
use tokio::time::{sleep, timeout};

use crate::socket;

const PING_TIME: Duration = Duration::from_millis(50);
/// Between pings that are answered. TCP soon recovers by itself from an outage that fits in here.
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// One packet can be lost on a link that works.
const LOSSES_IN_AN_OUTAGE: u32 = 2;

/// Whether the machine accepts or refuses a connection within 50 ms. It takes that long in either case.
///
/// No program has to run for the answer, so a machine that is short of CPU time is as quick as any.
pub async fn ping(address: &str) -> bool {
    tokio::join!(answers_within(address, PING_TIME), sleep(PING_TIME)).0
}

pub async fn answers_within(address: &str, limit: Duration) -> bool {
    let addresses: Vec<_> = lookup_host(address).await.into_iter().flatten().collect();
    let mut attempt = std::pin::pin!(maybe_done(socket::attempt(&addresses, socket::Congestion::Default)));
    // The time counts from when the packet has gone, however long this thread took to get that far.
    _ = futures::poll!(&mut attempt);
    _ = timeout(limit, &mut attempt).await;
    // A reset leaves no port waiting for a minute.
    let close = |socket| _ = rustix::net::sockopt::set_socket_linger(socket, Some(Duration::ZERO));
    let outcome = attempt.take_output().map(|socket| socket.map(close));
    outcome.is_some_and(|answer| {
        answer.err().is_none_or(|error| error.kind() == io::ErrorKind::ConnectionRefused)
    })
}

/// A process's pings to one machine. All of its silent connections to that machine share them.
struct Pinger {
    next_at: Instant,
    /// When the last ping that has ended was sent, and whether it was answered.
    last: Option<(Instant, bool)>,
    answered_since: Option<Instant>,
}

static PINGERS: Mutex<BTreeMap<String, Pinger>> = Mutex::new(BTreeMap::new());

impl Pinger {
    fn with<T>(address: &str, act: impl FnOnce(&mut Self) -> T) -> T {
        let (now, mut pingers) = (Instant::now(), PINGERS.lock());
        let is_in_use = |pinger: &Self| now < pinger.next_at + PAUSE_MAX;
        if !pingers.get(address).is_some_and(is_in_use) {
            pingers.retain(|_, pinger| is_in_use(pinger));
            pingers.insert(address.into(), Self { next_at: now, last: None, answered_since: None });
        }
        act(pingers.get_mut(address).expect("it has just been looked for"))
    }

    /// Gives the time, if the caller is the one to ping now.
    fn take_turn(&mut self) -> Option<Instant> {
        let now = Some(Instant::now()).filter(|&now| now >= self.next_at)?;
        self.next_at = now + PING_TIME;
        Some(now)
    }

    /// A machine that keeps answering is only busy, and pings should add less and less to that.
    fn note(&mut self, sent: Instant, was_answered: bool) {
        self.last = self.last.max(Some((sent, was_answered)));
        self.answered_since = was_answered.then(|| self.answered_since.unwrap_or(sent));
        let pause = self.answered_since.map_or(Duration::ZERO, |since| sent.saturating_duration_since(since));
        self.next_at = sent + pause.clamp(PING_TIME, PAUSE_MAX);
    }
}

/// What pings have shown of one machine while one connection to it has been silent.
#[derive(Default)]
pub struct Outage {
    losses: u32,
    /// Pings that were sent before this have been counted, or are older than the silence.
    counts_from: Option<Instant>,
}

impl Outage {
    pub fn has_begun(&self) -> bool {
        self.losses >= LOSSES_IN_AN_OUTAGE
    }

    /// Takes as long as a ping, and sends one if it is due. A link that is merely slow answers no ping in time, so its
    /// connections are left alone.
    pub async fn has_ended(&mut self, address: &str) -> bool {
        let counts_from = *self.counts_from.get_or_insert_with(|| Instant::now() - PING_TIME);
        if let Some(sent) = Pinger::with(address, Pinger::take_turn) {
            let was_answered = ping(address).await;
            Pinger::with(address, |pinger| pinger.note(sent, was_answered));
        } else {
            sleep(PING_TIME).await;
        }
        let news = Pinger::with(address, |pinger| pinger.last).filter(|&(sent, _)| sent > counts_from);
        let Some((sent, was_answered)) = news else { return false };
        self.counts_from = Some(sent);
        let has_ended = was_answered && self.has_begun();
        self.losses = if was_answered { 0 } else { self.losses + 1 };
        has_ended
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_hundred_silent_connections_to_a_busy_machine_share_a_few_pings() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let began = Instant::now();
        let watch = async || {
            let mut outage = Outage::default();
            while began.elapsed() < Duration::from_secs(2) {
                assert!(!outage.has_ended(&address).await);
            }
        };
        futures::future::join_all((0..100).map(|_| watch())).await;
        listener.set_nonblocking(true).unwrap();
        let pings = listener.incoming().take_while(Result::is_ok).count();
        assert!((1..=12).contains(&pings), "{pings}");
    }
}
