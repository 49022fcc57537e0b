//! Wakes a process's threads in bulk while hundreds of them wait for pages.
//!
//! For each wake-up the kernel walks past every thread that waits on the userfaultfd, which takes 200 µs if there are
//! 2,000. So the wake-ups of such a crowd are put off, and one call then covers all their addresses. A thread between
//! them whose page has not come only faults again.

use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_sys::userfaultfd::Userfaultfd;
use sk_time_budget::time;

/// So many unread faults make a crowd.
const LEAST_UNREAD: usize = 128;
/// Counting them walks past them all too.
const COUNT_INTERVAL: Duration = Duration::from_millis(5);
/// A needless fault costs about as much as walking past a thread this many times. Fewer threads are woken one by one.
const LEAST_IN_BULK: usize = 64;
/// Threads are woken when no other has become ready for this long, or when the first has waited for the longest delay.
const PAUSE: Duration = Duration::from_millis(2);
const LONGEST_DELAY: Duration = Duration::from_millis(60);
/// The crowd has dispersed when too few were ready this many times in a row.
const MOST_SMALL_ROUNDS: u32 = 3;

#[derive(Default)]
pub struct Crowd {
    /// The addresses to wake, while there is a crowd.
    put_off: Mutex<Option<Vec<Range<u64>>>>,
    /// Says the same, so that other wake-ups take no lock.
    is_gathered: AtomicBool,
    counted: Mutex<Option<Instant>>,
}

impl Crowd {
    pub fn is_gathered(&self) -> bool {
        self.is_gathered.load(SeqCst)
    }

    /// Wakes those who wait for `addresses`, now or soon.
    pub fn wake(&self, uffd: &Userfaultfd, addresses: Range<u64>) {
        let mut put_off = self.is_gathered().then(|| self.put_off.lock());
        match put_off.as_deref_mut() {
            Some(Some(put_off)) => put_off.push(addresses),
            _ => {
                drop(put_off);
                wake_together(uffd, &[addresses]);
            }
        }
    }

    /// For a reader that has not come to the end of the faults. Says whether it should have a thread [`tend`](Self::tend) them.
    pub fn is_gathering(&self, uffd: &Userfaultfd) -> bool {
        let now = Instant::now();
        let counted =
            self.counted.try_lock().filter(|then| then.is_none_or(|then| now > then + COUNT_INTERVAL));
        let is_due = counted.map(|mut then| *then = Some(now)).is_some();
        is_due && !self.is_gathered() && unread_faults(uffd) >= Some(LEAST_UNREAD)
    }

    /// Makes all the wake-ups until the crowd has dispersed, unless another thread is doing that.
    pub fn tend(&self, uffd: &Userfaultfd) {
        if self.is_gathered.swap(true, SeqCst) {
            return;
        }
        *self.put_off.lock() = Some(Vec::new());
        let mut small_rounds = 0;
        while small_rounds < MOST_SMALL_ROUNDS {
            let ready = self.next_round();
            small_rounds = if ready.len() < LEAST_IN_BULK { small_rounds + 1 } else { 0 };
            wake_together(uffd, &ready);
        }
        let last = self.put_off.lock().take();
        self.is_gathered.store(false, SeqCst);
        wake_together(uffd, &last.unwrap_or_default());
    }

    fn next_round(&self) -> Vec<Range<u64>> {
        let (began, mut count) = (Instant::now(), 0);
        loop {
            std::thread::sleep(PAUSE);
            let mut put_off = self.put_off.lock();
            let ready = put_off.as_mut().expect("only this thread takes it");
            if std::mem::replace(&mut count, ready.len()) == count || began.elapsed() > LONGEST_DELAY {
                return std::mem::take(ready);
            }
        }
    }
}

/// A call fails only when there are none left to wake.
fn wake_together(uffd: &Userfaultfd, ready: &[Range<u64>]) {
    if ready.len() < LEAST_IN_BULK {
        ready.iter().for_each(|addresses| _ = uffd.wake(addresses.clone()));
    } else {
        let _timer = time!("wake: in bulk", ready.len());
        let all = ready.iter().cloned().reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
        _ = all.map(|all| uffd.wake(all));
    }
}

fn unread_faults(uffd: &Userfaultfd) -> Option<usize> {
    let info = std::fs::read_to_string(format!("/proc/self/fdinfo/{}", uffd.as_fd().as_raw_fd())).ok()?;
    info.lines().find_map(|line| line.strip_prefix("pending:"))?.trim().parse().ok()
}
