//! Messages that arrive once and in order, over one link after another.
//!
//! Each end keeps what it has sent until the other has given a receipt for it. On a new link each end first says how
//! much it has received, and the other goes on from there.

use std::collections::VecDeque;
use std::io;
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{Mutex, mpsc, watch};

use crate::{AsyncReader, AsyncWriter};

/// Bounds what is kept for a peer that gives no receipts.
const UNCONFIRMED_MAX: usize = 128;
/// A receipt goes with the next message, or else alone once it is for this many.
const RECEIPT_EVERY: u64 = 4;

#[derive(Debug, Serialize, serde::Deserialize)]
pub enum Packet<T> {
    Message(T),
    /// For all messages so far, on any link.
    Receipt(u64),
}

/// Nothing moves unless [`Resumable::carry`] is being polled.
pub struct Resumable<Out, In> {
    state: watch::Sender<State<Out>>,
    deliveries: mpsc::Sender<In>,
    inbox: Mutex<mpsc::Receiver<In>>,
}

struct State<Out> {
    unconfirmed: VecDeque<Out>,
    confirmed: u64,
    /// How many messages the peer has, or the present link has taken. Unknown until a new link's first receipt.
    written: Option<u64>,
    received: u64,
    has_had_a_link: bool,
    has_ended: bool,
    last_heard: Instant,
    /// When the wait for the next receipt began.
    last_confirmed: Instant,
}

impl<Out> State<Out> {
    fn queued(&self) -> u64 {
        self.confirmed + self.unconfirmed.len() as u64
    }

    fn confirm(&mut self, count: u64) -> io::Result<()> {
        if !(self.confirmed..=self.queued()).contains(&count) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a receipt for what was never sent"));
        }
        self.unconfirmed.drain(..(count - self.confirmed) as usize);
        (self.confirmed, self.written) = (count, self.written.max(Some(count)));
        self.last_confirmed = Instant::now();
        Ok(())
    }

    fn next_to_write(&self) -> Option<(u64, &Out)> {
        let number = self.written?;
        Some((number, self.unconfirmed.get((number - self.confirmed) as usize)?))
    }
}

impl<Out, In> Default for Resumable<Out, In> {
    fn default() -> Self {
        let ((deliveries, inbox), now) = (mpsc::channel(1), Instant::now());
        let state = State {
            unconfirmed: VecDeque::new(),
            confirmed: 0,
            written: Some(0),
            received: 0,
            has_had_a_link: false,
            has_ended: false,
            last_heard: now,
            last_confirmed: now,
        };
        Self { state: watch::Sender::new(state), deliveries, inbox: inbox.into() }
    }
}

impl<Out: Serialize + Clone, In: DeserializeOwned> Resumable<Out, In> {
    /// Returns once a link has taken the message, or none ever will.
    pub async fn send(&self, message: Out) {
        let (mut state, mut count) = (self.state.subscribe(), 0);
        _ = state.wait_for(|state| state.unconfirmed.len() < UNCONFIRMED_MAX || state.has_ended).await;
        self.state.send_modify(|state| {
            if state.has_ended {
                return;
            }
            if state.unconfirmed.is_empty() {
                state.last_confirmed = Instant::now();
            }
            state.unconfirmed.push_back(message);
            count = state.queued();
        });
        _ = state.wait_for(|state| state.written >= Some(count) || state.has_ended).await;
    }

    /// Gives `None` after the last message before [`Self::end`]. Safe to cancel.
    pub async fn receive(&self) -> Option<In> {
        let (mut inbox, mut state) = (self.inbox.lock().await, self.state.subscribe());
        tokio::select! {
            biased;
            message = inbox.recv() => message,
            _ = state.wait_for(|state| state.has_ended) => inbox.try_recv().ok(),
        }
    }

    /// Says that no further link will come.
    pub fn end(&self) {
        self.state.send_modify(|state| state.has_ended = true);
    }

    /// Returns once a link that has worked seems stuck either way, given that the peer sends something every `interval`.
    pub async fn falls_silent(&self, interval: Duration) {
        loop {
            tokio::time::sleep(interval / 4).await;
            let state = self.state.borrow();
            let lacks_receipt =
                !state.unconfirmed.is_empty() && state.last_confirmed.elapsed() > interval * 5 / 2;
            if state.received > 0 && (lacks_receipt || state.last_heard.elapsed() > interval * 3 / 2) {
                return;
            }
        }
    }

    /// Sums over the messages that are kept for want of a receipt.
    pub fn weigh_unconfirmed(&self, weight: impl Fn(&Out) -> usize) -> usize {
        self.state.borrow().unconfirmed.iter().map(weight).sum()
    }

    /// Whether the peer has taken up the present link.
    pub fn has_resumed(&self) -> bool {
        self.state.borrow().written.is_some()
    }

    /// Uses this link until it ends, and all that came on it has been received. Cancel it to go on with another.
    pub async fn carry(&self, (reader, writer): &mut (AsyncReader, AsyncWriter)) -> io::Result<()> {
        let mut is_new = false;
        self.state.send_modify(|state| {
            is_new = std::mem::replace(&mut state.has_had_a_link, true);
            state.written = state.written.filter(|_| !is_new);
            (state.last_heard, state.last_confirmed) = (Instant::now(), Instant::now());
        });
        // If writing fails, so will reading, but only after what has come already.
        let write = async {
            _ = self.write(writer, is_new).await;
            std::future::pending().await
        };
        tokio::select! {
            outcome = self.read(reader) => outcome,
            never = write => never,
        }
    }

    async fn read(&self, link: &mut AsyncReader) -> io::Result<()> {
        loop {
            // Nothing is awaited between taking a message and counting it, so none is lost with the link.
            let room = self.deliveries.reserve().await.expect("we hold the receiver");
            let Some(packet) = link.receive().await? else { return Ok(()) };
            let mut outcome = Ok(());
            self.state.send_modify(|state| {
                state.last_heard = Instant::now();
                match packet {
                    Packet::Receipt(count) => outcome = state.confirm(count),
                    Packet::Message(message) => {
                        state.received += 1;
                        room.send(message);
                    }
                }
            });
            outcome?;
        }
    }

    async fn write(&self, link: &mut AsyncWriter, is_new: bool) -> io::Result<()> {
        let (mut state, mut receipted) = (self.state.subscribe(), Some(0).filter(|_| !is_new));
        loop {
            let (received, next) = {
                let owes_receipt = |received| receipted.is_none_or(|count| received >= count + RECEIPT_EVERY);
                let state =
                    state.wait_for(|state| state.next_to_write().is_some() || owes_receipt(state.received));
                let state = state.await.expect("we hold the sender");
                (state.received, state.next_to_write().map(|(number, message)| (number, message.clone())))
            };
            if receipted.replace(received) != Some(received) {
                link.send(&Packet::<Out>::Receipt(received)).await?;
            }
            if let Some((number, message)) = next {
                link.send(&Packet::Message(message)).await?;
                self.state.send_modify(|state| state.written = state.written.max(Some(number + 1)));
            }
        }
    }
}
