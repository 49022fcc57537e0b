//! The mailboxes in which threads spin for their pages, and who is spinning in each. `event_loop/attending.rs` uses them.

use std::collections::VecDeque;
use std::os::fd::OwnedFd;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use sk_cache::table::Page;
use sk_protocol::page::SpaceId;
use sk_sys::fault_spin::{Mailbox, SPIN_TIMEOUT, Ticket};

use crate::poller::key;

/// A fault that sleeps takes about this much more of its thread's CPU time than one that is released at once.
const SLEEP_COST: Duration = Duration::from_micros(5);
const MOST_THREADS: usize = 64;

#[derive(Default)]
pub struct Spins {
    /// There are none if the kernel refuses them.
    mailboxes: OnceLock<Vec<Spin>>,
    /// While any thread has an event, the kernel opens the next one quickly.
    spare_event: OnceLock<Option<OwnedFd>>,
    /// The CPU time that spinning has added to the threads that spun last.
    spun: Mutex<VecDeque<(u32, Duration)>>,
}

#[repr(align(128))]
pub struct Spin {
    pub mailbox: Mailbox,
    /// The thread that is to be released, or 0.
    awaiting: AtomicU32,
    ticket: AtomicU64,
    /// The page that is all the thread has to wait for, or 0.
    page: AtomicU64,
}

impl Spins {
    /// This takes milliseconds.
    pub fn prepare(&self, count: usize) {
        let make =
            |_| Ok(Spin { mailbox: Mailbox::new()?, awaiting: 0.into(), ticket: 0.into(), page: 0.into() });
        let made: std::io::Result<Vec<Spin>> = (0..count).map(make).collect();
        let made =
            made.inspect_err(|error| tracing::debug!(%error, "faults cannot spin here")).unwrap_or_default();
        self.spare_event.get_or_init(|| Mailbox::new().and_then(|closed| closed.attach(0)).ok());
        self.mailboxes.get_or_init(|| made);
    }

    pub fn all(&self) -> &[Spin] {
        self.mailboxes.get().map_or(&[], Vec::as_slice)
    }

    /// Lets the thread go on, if it is spinning. It has waited for `stall`.
    pub fn release(&self, thread: u32, stall: Duration) {
        let Some(spin) = self.all().iter().find(|spin| spin.is_awaited_by(thread)) else { return };
        let ticket = spin.ticket.load(SeqCst);
        spin.page.store(0, Relaxed);
        spin.awaiting.store(0, SeqCst);
        spin.mailbox.release(ticket);
        let Some(mut spun) = self.spun.try_lock() else { return };
        let earlier =
            spun.iter().position(|&(other, _)| other == thread).and_then(|place| spun.remove(place));
        let added = stall.min(SPIN_TIMEOUT).saturating_sub(SLEEP_COST);
        spun.push_front((thread, earlier.map_or(added, |(_, time)| time + added)));
        spun.truncate(MOST_THREADS);
    }

    /// The spin that waits for nothing but this page.
    pub fn for_page(&self, space: SpaceId, page: Page) -> Option<&Spin> {
        self.all().iter().find(|spin| spin.page.load(Relaxed) == key(space, page))
    }

    /// How much of the thread's CPU time was only spinning. Load control must not take that for work.
    pub fn time_spun(&self, thread: u32) -> Duration {
        self.spun.lock().iter().find(|&&(other, _)| other == thread).map_or(Duration::ZERO, |&(_, time)| time)
    }
}

impl Spin {
    /// Whoever resumes the thread next will release this fault.
    pub fn expect(&self, thread: u32, ticket: Ticket) {
        self.ticket.store(ticket, Relaxed);
        self.awaiting.store(thread, SeqCst);
    }

    /// Keeps the thread spinning. If a page is given, it may go on as soon as that is in, before it is resumed.
    pub fn hold(&self, until: Option<(SpaceId, Page)>) {
        self.page.store(until.map_or(0, |(space, page)| key(space, page)), Relaxed);
        self.mailbox.hold(self.ticket.load(Relaxed));
    }

    pub fn release(&self) {
        self.mailbox.release(self.ticket.load(Relaxed));
    }

    pub fn is_awaited_by(&self, thread: u32) -> bool {
        thread != 0 && self.awaiting.load(SeqCst) == thread
    }
}
