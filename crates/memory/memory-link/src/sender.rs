//! The sending half of a link, shared between threads and lasting through reconnections.

use std::io::{self, ErrorKind};
use std::net::Shutdown;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use parking_lot::Mutex;
use sk_transport::SyncWriter;
use tokio::sync::Notify;

use crate::{Direction, Outbox, Parcel, Readiness};

/// Writers' windows keep a queue far below this. Beyond it the link is broken off, and made again.
const MAX_BACKLOG_BYTES: usize = 1 << 30;

pub struct Writing {
    pub(crate) writer: SyncWriter,
    pub(crate) readiness: Arc<Readiness>,
}

/// Queueing and sending are separate steps, so that the order can be fixed under a lock that is released
/// before the system call.
pub struct Sender {
    /// `None` from a link's failure until the next one opens. What is queued meanwhile is dropped.
    queue: Mutex<Option<Vec<Parcel>>>,
    wire: Mutex<Option<(Writing, Outbox)>>,
    backlog_bytes: AtomicUsize,
    background_bytes: AtomicUsize,
    overflowed: AtomicBool,
    stalled: Notify,
}

impl Default for Sender {
    fn default() -> Self {
        Self {
            queue: Mutex::new(Some(Vec::new())),
            wire: Mutex::default(),
            backlog_bytes: AtomicUsize::new(0),
            background_bytes: AtomicUsize::new(0),
            overflowed: AtomicBool::new(false),
            stalled: Notify::new(),
        }
    }
}

impl Sender {
    pub fn queue(&self, parcel: Parcel) {
        let mut queue = self.queue.lock();
        let Some(parcels) = &mut *queue else { return };
        if self.backlog_bytes.fetch_add(parcel.bytes(), Ordering::Relaxed) < MAX_BACKLOG_BYTES {
            if let bytes @ 1.. = parcel.background_bytes() {
                self.background_bytes.fetch_add(bytes, Ordering::Relaxed);
            }
            parcels.push(parcel);
        } else {
            *queue = None;
            self.overflowed.store(true, Ordering::Relaxed);
            self.stalled.notify_one();
        }
    }

    /// Sends what the socket will take now, unless another thread is at it. [`Self::run`] does the rest.
    pub fn flush(&self) {
        while self.has_queued() {
            let Some(mut wire) = self.wire.try_lock() else { return };
            if self.write(&mut wire).is_err() {
                return self.stalled.notify_one();
            }
        }
    }

    /// Leaves the sending to [`Self::run`], so that what is queued until its turn shares one system call.
    pub fn flush_soon(&self) {
        self.stalled.notify_one();
    }

    pub(crate) fn is_sending(&self) -> bool {
        self.wire.is_locked()
    }

    pub fn backlog_bytes(&self) -> usize {
        self.backlog_bytes.load(Ordering::Relaxed)
    }

    /// The part of the backlog that was queued [in the background](Parcel::in_background).
    pub fn background_bytes(&self) -> usize {
        self.background_bytes.load(Ordering::Relaxed)
    }

    /// Returns whether anything may have been dropped since the sender was made or last opened.
    pub fn open(&self, writing: Writing) -> bool {
        *self.wire.lock() = Some((writing, Outbox::default()));
        let mut queue = self.queue.lock();
        let was_closed = queue.is_none();
        if was_closed {
            *queue = Some(Vec::new());
            self.backlog_bytes.store(0, Ordering::Relaxed);
            self.background_bytes.store(0, Ordering::Relaxed);
            self.overflowed.store(false, Ordering::Relaxed);
        }
        was_closed
    }

    pub fn close(&self) {
        let _queued = self.queue.lock().take();
        if let Some((writing, _)) = self.wire.lock().take() {
            let _ = writing.writer.socket().shutdown(Shutdown::Both);
        }
        self.backlog_bytes.store(0, Ordering::Relaxed);
        self.background_bytes.store(0, Ordering::Relaxed);
    }

    /// Sends whatever the socket had no room for, until the link fails.
    pub async fn run(self: Arc<Self>) -> io::Result<()> {
        let Some(readiness) = self.wire.lock().as_ref().map(|(writing, _)| writing.readiness.clone()) else {
            return Err(ErrorKind::NotConnected.into());
        };
        while !self.overflowed.load(Ordering::Relaxed) {
            readiness.retry(Direction::Write, || self.write(&mut self.wire.lock())).await?;
            if self.has_queued() { crate::yield_now().await } else { self.stalled.notified().await }
        }
        Err(io::Error::other("the peer has fallen too far behind"))
    }

    fn has_queued(&self) -> bool {
        self.queue.lock().as_ref().is_some_and(|parcels| !parcels.is_empty())
    }

    fn write(&self, wire: &mut Option<(Writing, Outbox)>) -> io::Result<()> {
        let (writing, outbox) = wire.as_mut().ok_or(ErrorKind::NotConnected)?;
        let parcels = self.queue.lock().as_mut().map(std::mem::take);
        parcels.into_iter().flatten().for_each(|parcel| outbox.push(parcel));
        let (before, background_before) = (outbox.bytes(), outbox.background_bytes());
        let outcome = outbox.write_to(&mut writing.writer);
        self.backlog_bytes.fetch_sub(before - outbox.bytes(), Ordering::Relaxed);
        if background_before > 0 {
            self.background_bytes.fetch_sub(background_before - outbox.background_bytes(), Ordering::Relaxed);
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_that_is_full_of_changes_leaves_background_work_its_share() {
        let sender = Sender::default();
        sender.queue(Parcel::raw(vec![0; 4 << 20]));
        sender.queue(Parcel::raw(vec![0; 100]).in_background());
        assert_eq!(sender.background_bytes(), 100);
        sender.close();
        assert_eq!(sender.background_bytes(), 0);
    }
}
