//! A process's *time budget*: how often each step of paging ran, on how many pages, and for how long.
//!
//! A step is declared where it is timed, with `let _timer = time!("evict: drop", pages);`. Its time leaves out that of
//! the steps within it, so the rows add up. A timer costs two readings of the clock and no shared write, which is about
//! 50 ns. The clock is the wall's, so a step that is preempted or sleeps counts that time too.
//!
//! A job's shim serves no other job, so its budget is the job's.

use std::cell::Cell;
use std::marker::PhantomData;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// What a log line has before the JSON of a budget's rows.
pub const LOG_LABEL: &str = "time budget: ";
/// The names of rows that are not the process's own work begin with this.
pub const WAIT: &str = "wait: ";
const MOST_STEPS: usize = 128;

/// Times a step until the result is dropped. The second argument is the number of pages, if it is known already.
#[macro_export]
macro_rules! time {
    ($name:expr) => {
        $crate::time!($name, 0)
    };
    ($name:expr, $pages:expr) => {{
        static STEP: $crate::Step = $crate::Step::new($name);
        STEP.start($pages)
    }};
}

/// Records how long something waited, such as one of the job's threads. Waits overlap steps, and each other.
#[macro_export]
macro_rules! waited {
    ($name:literal, $time:expr) => {{
        static STEP: $crate::Step = $crate::Step::new(concat!("wait: ", $name));
        STEP.record(0, $time)
    }};
}

/// The sum for one step, over all threads.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Row {
    pub step: String,
    pub calls: u64,
    pub pages: u64,
    pub nanoseconds: u64,
}

/// The steps that have run, in the order of their names.
pub fn rows() -> Vec<Row> {
    let registry = REGISTRY.lock();
    let row = |(index, &name): (usize, &&str)| {
        let sum = |field: usize| registry.ledgers.iter().map(|it| it[index][field].load(Relaxed)).sum();
        Row { step: name.into(), calls: sum(0), pages: sum(1), nanoseconds: sum(2) }
    };
    let mut rows: Vec<Row> = registry.names.iter().enumerate().map(row).collect();
    rows.sort_by(|a, b| a.step.cmp(&b.step));
    rows
}

/// One thread's calls, pages and nanoseconds for each step. Only that thread writes to it.
type Ledger = [[AtomicU64; 3]; MOST_STEPS];

struct Registry {
    names: Vec<&'static str>,
    ledgers: Vec<&'static Ledger>,
    /// The ledgers of threads that have ended, which new threads carry on.
    unused: Vec<&'static Ledger>,
}

static REGISTRY: Mutex<Registry> =
    Mutex::new(Registry { names: Vec::new(), ledgers: Vec::new(), unused: Vec::new() });

struct OwnLedger(&'static Ledger);

impl OwnLedger {
    fn take() -> Self {
        let mut registry = REGISTRY.lock();
        Self(registry.unused.pop().unwrap_or_else(|| {
            let ledger: &Ledger = Box::leak(Box::new(std::array::from_fn(|_| Default::default())));
            registry.ledgers.push(ledger);
            ledger
        }))
    }
}

impl Drop for OwnLedger {
    fn drop(&mut self) {
        REGISTRY.lock().unused.push(self.0);
    }
}

thread_local! {
    static LEDGER: OwnLedger = OwnLedger::take();
    /// All the time that this thread's timers have recorded.
    static TIMED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// The macros make these. Steps with the same name share a row.
pub struct Step {
    name: &'static str,
    index: OnceLock<usize>,
}

impl Step {
    pub const fn new(name: &'static str) -> Self {
        Self { name, index: OnceLock::new() }
    }

    #[inline]
    pub fn start(&'static self, pages: usize) -> Timer {
        Timer {
            step: Some(self),
            pages,
            timed_before: TIMED.get(),
            began: Instant::now(),
            _thread: PhantomData,
        }
    }

    #[inline]
    pub fn record(&self, pages: usize, time: Duration) {
        let index = *self.index.get_or_init(|| self.register());
        let _ = LEDGER.try_with(|ledger| {
            for (sum, more) in ledger.0[index].iter().zip([1, pages as u64, time.as_nanos() as u64]) {
                sum.store(sum.load(Relaxed) + more, Relaxed);
            }
        });
    }

    fn register(&self) -> usize {
        let names = &mut REGISTRY.lock().names;
        names.iter().position(|&name| name == self.name).unwrap_or_else(|| {
            assert!(names.len() < MOST_STEPS, "the time budget has too many steps");
            names.push(self.name);
            names.len() - 1
        })
    }
}

#[must_use = "a step is timed until its timer is dropped"]
pub struct Timer {
    step: Option<&'static Step>,
    pub pages: usize,
    began: Instant,
    timed_before: Duration,
    /// A timer must end on the thread that began it.
    _thread: PhantomData<*const ()>,
}

impl Timer {
    /// For a step that found nothing to do. Its time goes to the step around it, if there is one.
    pub fn cancel(mut self) {
        self.step = None;
    }
}

impl Drop for Timer {
    #[inline]
    fn drop(&mut self) {
        let Some(step) = self.step else { return };
        let own = self.began.elapsed().saturating_sub(TIMED.get() - self.timed_before);
        TIMED.set(TIMED.get() + own);
        step.record(self.pages, own);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_add_up_over_threads_that_have_ended_and_count_no_time_twice() {
        let (nap, began) = (Duration::from_millis(20), Instant::now());
        for _ in 0..2 {
            let work = move || {
                let _outer = time!("outer", 3);
                time!("cancelled").cancel();
                let _inner = time!("inner");
                std::thread::sleep(nap);
            };
            std::thread::spawn(work).join().unwrap();
        }
        let [inner, outer] = &rows()[..] else { panic!("{:?}", rows()) };
        assert_eq!([(inner.calls, inner.pages), (outer.calls, outer.pages)], [(2, 0), (2, 6)]);
        assert!(u128::from(inner.nanoseconds) >= 2 * nap.as_nanos());
        assert!(u128::from(inner.nanoseconds + outer.nanoseconds) <= began.elapsed().as_nanos());
    }
}
