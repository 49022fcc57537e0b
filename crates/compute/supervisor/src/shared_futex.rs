//! Futexes that the kernel knows by their pages.
//!
//! It fails to find one whose page is dropped just as it looks (`get_futex_key`). A call then gives `EFAULT`, and is
//! repeated. But the kernel also wakes by itself those who wait for a thread that has died, and nobody hears if that fails.
//! So such waits are restarted now and then, which has them look at their words again.

use std::io;
use std::time::{Duration, Instant};

use sk_sys::ptrace::{Registers, Tracee};

use crate::registers::{call_site, failure};

/// An address that is really bad gives the same error, so it is believed in the end.
const RETRIES_MAX: u8 = 16;
const RESTART_INTERVAL: Duration = Duration::from_secs(1);

/// One thread's latest call on a shared word.
#[derive(Default)]
pub struct SharedFutex {
    retries: u8,
    /// When it began, if it waits for what a thread's death may bring about.
    watched_since: Option<Instant>,
}

impl SharedFutex {
    /// `is_tid_word` says whether the kernel clears the call's word when some thread exits.
    pub fn on_entry(&mut self, entry: &Registers, is_tid_word: bool, now: Instant) {
        let is_watched = match i64::from(entry.orig_rax as i32) {
            libc::SYS_restart_syscall => self.watched_since.is_some(),
            libc::SYS_futex => {
                let command = entry.rsi as i32 & libc::FUTEX_CMD_MASK;
                let is_robust = entry.rdx as u32 & libc::FUTEX_WAITERS != 0;
                matches!(command, libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET) && (is_robust || is_tid_word)
            }
            _ => false,
        };
        self.watched_since = is_watched.then_some(now);
    }

    /// For a thread that is still in that call.
    pub fn must_restart(&self, now: Instant) -> bool {
        self.watched_since.is_some_and(|since| now.saturating_duration_since(since) > RESTART_INTERVAL)
    }

    /// The look-up comes before anything else that the call does, so it can simply be made again.
    pub fn on_exit(&mut self, tracee: Tracee, exit: &Registers) -> io::Result<()> {
        if exit.rax as i64 != failure(libc::EFAULT) || self.retries == RETRIES_MAX {
            self.retries = 0;
            return Ok(());
        }
        self.retries += 1;
        tracee.set_registers(&Registers { rip: call_site(exit), rax: exit.orig_rax, ..*exit })
    }
}
