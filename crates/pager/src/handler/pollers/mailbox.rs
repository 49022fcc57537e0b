//! Gets each fault to the poller on its thread's own CPU.
//!
//! A userfaultfd gives the oldest fault to whoever reads it, and does not say which CPU it came from. Serving it
//! elsewhere interrupts two CPUs, and the woken thread then preempts a poller that is serving somebody else.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_sys::userfaultfd::Fault;

use crate::process::Process;

const THREADS: usize = 256;
const LONGEST_QUEUE: usize = 16;

/// Which poller each thread was last seen to preempt. Threads may share a slot, as this is only a hint.
pub struct Homes([AtomicU32; THREADS]);

impl Homes {
    pub fn new() -> Self {
        Self(std::array::from_fn(|_| AtomicU32::new(0)))
    }

    pub fn of(&self, thread: u32) -> Option<usize> {
        (self.0[thread as usize % THREADS].load(Relaxed) as usize).checked_sub(1)
    }

    pub fn set(&self, thread: u32, poller: Option<usize>) {
        if self.of(thread) != poller {
            self.0[thread as usize % THREADS].store(poller.map_or(0, |index| index as u32 + 1), Relaxed);
        }
    }
}

pub struct Letter {
    pub process: Arc<Process>,
    pub fault: Fault,
    posted: Instant,
}

/// Its holder may be preempted for long, so nobody waits for its lock while polling goes on.
#[derive(Default)]
pub struct Mailbox {
    has_mail: AtomicBool,
    letters: Mutex<VecDeque<Letter>>,
}

impl Mailbox {
    /// Says whether the fault was accepted.
    pub fn post(&self, process: &Arc<Process>, fault: Fault) -> bool {
        let Some(mut letters) = self.letters.try_lock().filter(|letters| letters.len() < LONGEST_QUEUE)
        else {
            return false;
        };
        letters.push_back(Letter { process: process.clone(), fault, posted: Instant::now() });
        self.has_mail.store(true, SeqCst);
        true
    }

    pub fn has_mail(&self) -> bool {
        self.has_mail.load(SeqCst)
    }

    /// The oldest letter, if it has waited this long.
    pub fn take(&self, age: Duration) -> Option<Letter> {
        let mut letters = self.has_mail().then(|| self.letters.try_lock())??;
        let letter = letters.pop_front_if(|letter| age.is_zero() || letter.posted.elapsed() >= age);
        self.has_mail.store(!letters.is_empty(), SeqCst);
        letter
    }

    pub fn take_all(&self) -> VecDeque<Letter> {
        let mut letters = self.letters.lock();
        self.has_mail.store(false, SeqCst);
        std::mem::take(&mut letters)
    }
}
