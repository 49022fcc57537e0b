//! Lets the kernel remember busy directories' names for a moment, and knows when it no longer does.
//!
//! A name cannot be taken back from the kernel without its directory's lock, which a request that waits for this
//! very thing may hold. So names are only ever lent briefly, and then waited out. That is enough to spare a program
//! all but the last step of its paths.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::procfs;

const LIFETIME: Duration = Duration::from_millis(30);
/// The kernel rounds a lifetime up to its ticks, of at most 10 ms, and honours the last one whole.
const ROUNDING: Duration = Duration::from_millis(20);
/// A change to a lent directory waits, so only those looked up this often in a row are lent.
const STREAK_MIN: u32 = 8;
const PAUSE_MAX: Duration = Duration::from_millis(100);
const POLL_PERIOD: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct CachedNames(Mutex<State>);

#[derive(Default)]
struct State {
    directories: HashMap<u64, Directory>,
    /// A lifetime starts when the thread that asked runs again, which may be long after our answer.
    unstarted: HashMap<u32, Loan>,
}

struct Directory {
    streak: u32,
    looked_up_at: Instant,
    lent_until: Option<Instant>,
}

struct Loan {
    directory: u64,
    /// The thread's time in user mode, when we first saw that it was runnable.
    user_ticks: Option<u64>,
}

impl CachedNames {
    /// Call it for every lookup. The thread is then done with its last.
    pub fn note_lookup(&self, thread: u32) {
        self.0.lock().start_loan(thread);
    }

    /// Calls `reply` with a lifetime for the directory's name. It is zero unless `is_fixed` says that the name
    /// stays true until a later [`CachedNames::time_left`] is `None`.
    pub fn answer(
        &self,
        thread: u32,
        id: u64,
        is_fixed: impl FnOnce() -> bool,
        reply: impl FnOnce(Duration),
    ) {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let directory = state.directories.entry(id).or_insert(Directory {
            streak: 0,
            looked_up_at: now,
            lent_until: None,
        });
        directory.streak =
            if now - directory.looked_up_at < PAUSE_MAX { directory.streak.saturating_add(1) } else { 1 };
        directory.looked_up_at = now;
        if directory.streak < STREAK_MIN || thread == 0 || !is_fixed() {
            drop(state);
            return reply(Duration::ZERO);
        }
        state.unstarted.insert(thread, Loan { directory: id, user_ticks: None });
        // Under the lock, or the thread could be seen asleep before it has been answered.
        reply(LIFETIME);
    }

    /// How long to wait before asking again, or `None` if the kernel no longer trusts the name.
    pub fn time_left(&self, id: u64) -> Option<Duration> {
        let mut state = self.0.lock();
        state.find_started_loans(|directory| directory == id);
        if state.unstarted.values().any(|loan| loan.directory == id) {
            return Some(POLL_PERIOD);
        }
        state.directories.get(&id)?.lent_until?.checked_duration_since(Instant::now())
    }

    /// Call it now and then, to bound what is kept.
    pub fn trim(&self) {
        let (mut state, now) = (self.0.lock(), Instant::now());
        state.find_started_loans(|_| true);
        state.directories.retain(|_, it| now - it.looked_up_at < PAUSE_MAX || it.lent_until > Some(now));
    }
}

impl State {
    fn start_loan(&mut self, thread: u32) {
        if let Some(Loan { directory, .. }) = self.unstarted.remove(&thread) {
            let now = Instant::now();
            let unknown = Directory { streak: 0, looked_up_at: now, lent_until: None };
            self.directories.entry(directory).or_insert(unknown).lent_until = Some(now + LIFETIME + ROUNDING);
        }
    }

    /// Our answer made the thread runnable, so it has run since if it sleeps, is gone, or has been in user mode.
    fn find_started_loans(&mut self, is_chosen: impl Fn(u64) -> bool) {
        let has_run = |thread, loan: &mut Loan| match procfs::thread_stat(thread) {
            Ok(stat) => {
                !stat.is_runnable || *loan.user_ticks.get_or_insert(stat.user_ticks) != stat.user_ticks
            }
            Err(error) => procfs::is_gone(&error),
        };
        let chosen = self.unstarted.iter_mut().filter(|(_, loan)| is_chosen(loan.directory));
        let started: Vec<_> = chosen
            .filter_map(|(&thread, loan)| {
                (procfs::is_asleep(thread) || has_run(thread, loan)).then_some(thread)
            })
            .collect();
        started.into_iter().for_each(|thread| self.start_loan(thread));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lifetime(names: &CachedNames, thread: u32, is_fixed: bool) -> Duration {
        let mut given = None;
        names.answer(thread, 9, || is_fixed, |lifetime| given = Some(lifetime));
        given.unwrap()
    }

    #[test]
    fn a_name_is_waited_out_from_when_its_thread_is_known_to_have_run() {
        let (names, thread) = (CachedNames::default(), rustix::thread::gettid().as_raw_pid() as u32);
        assert!((0..100).all(|_| lifetime(&names, thread, false).is_zero()));
        assert_eq!(names.time_left(9), None);
        while lifetime(&names, thread, true).is_zero() {}
        std::thread::sleep(2 * (LIFETIME + ROUNDING));
        assert_eq!(names.time_left(9), Some(POLL_PERIOD));
        names.note_lookup(thread);
        assert!(names.0.lock().directories[&9].lent_until.is_some());
        std::thread::sleep(2 * (LIFETIME + ROUNDING));
        assert_eq!(names.time_left(9), None);
    }
}
