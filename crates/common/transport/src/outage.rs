//! Tells whether a peer's machine can be reached, by asking its kernel.
//!
//! After an outage, TCP's backoff may keep a connection silent for as long again, at either end. A new connection
//! works at once. So whoever waits on a silent one watches for the outage to end, and then starts again.

use std::io;
use std::time::Duration;

use futures::future::maybe_done;
use tokio::net::lookup_host;
use tokio::time::{sleep, timeout};

use crate::socket;

const PING_TIME: Duration = Duration::from_millis(50);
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

/// The pings to one machine while one connection to it has been silent.
#[derive(Default)]
pub struct Outage {
    losses: u32,
}

impl Outage {
    pub fn has_begun(&self) -> bool {
        self.losses >= LOSSES_IN_AN_OUTAGE
    }

    /// Pings once. A link that is merely slow answers no ping in time, so its connections are left alone.
    pub async fn has_ended(&mut self, address: &str) -> bool {
        if !ping(address).await {
            self.losses += 1;
            return false;
        }
        std::mem::take(self).has_begun()
    }
}
