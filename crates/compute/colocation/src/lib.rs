//! Keeps a server thread on the CPU of a program that sends it one small request after another. The server is a FUSE
//! thread, or the supervisor.
//!
//! The program sleeps through each request. With the two on different CPUs, each request wakes two idle CPUs,
//! which in a virtual machine costs several times the request itself. On one CPU they simply take turns.
//!
//! The scheduler would wake the program on an idle CPU rather than on ours, so we make ours count as idle, by joining
//! the idle class. Any other work could then starve us, so a watchdog thread unpins a thread that gets little done.
//!
//! The kernel gives requests to a mount's threads in turn, which doubles the moves and halves their caches' use. So while
//! one is pinned, another that has served the same program stands by.

mod locator;
mod procfs;

use std::cell::OnceCell;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, Weak};
use std::thread::Thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::{Pid, getpriority_process, setpriority_process};
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};
use sk_sys::scheduling::set_idle;

use crate::locator::{last_cpu_of, look_for};
pub use crate::procfs::{is_runnable, this_thread};

/// After this many requests in a row, and each as many more, the thread looks where the program is.
const STREAK: u32 = 16;
/// A thread is unpinned unless it answers this many requests in each period.
const ANSWERS_MIN: u64 = 3;
const PERIOD: Duration = Duration::from_millis(3);
/// A thread that has kept its program waiting stays unpinned, for twice as long each time that this recurs.
const PAUSE_MAX: Duration = Duration::from_millis(250);

/// The threads of one server.
#[derive(Default)]
pub struct Colocation {
    /// The one that last went to a program. Only ever tried, since a starved thread could hold it.
    leader: Mutex<Weak<Worker>>,
}

/// What a server thread shares with its watchdog. There is no lock, since a starved thread could hold it.
struct Worker {
    thread: Pid,
    usual_cpus: CpuSet,
    program: AtomicU32,
    streak: AtomicU32,
    answers: AtomicU64,
    /// Odd while the thread is changing its own scheduling.
    moves: AtomicU64,
    /// The thread is unpinned if this equals `moves`.
    unpinned_at_move: AtomicU64,
    is_paused: AtomicBool,
    /// The thread that stands by for it.
    reserve: OnceLock<Thread>,
}

/// The watchdog ends soon after it is dropped.
struct Handle {
    worker: Arc<Worker>,
    watchdog: Thread,
}

struct Pause {
    length: Duration,
    until: Instant,
}

impl Pause {
    /// Starving now and then costs less than staying unpinned would.
    fn begin(&mut self, now: Instant) {
        let recurs = now < self.until + 4 * PERIOD;
        self.length = if recurs { (2 * self.length).min(PAUSE_MAX) } else { PERIOD };
        self.until = now + self.length;
    }
}

thread_local! {
    static HANDLE: OnceCell<Option<Handle>> = const { OnceCell::new() };
}

impl Colocation {
    /// Call it for each small request of this thread's.
    pub fn follow(&self, program: u32) {
        HANDLE.with(|handle| {
            let Some(handle @ Handle { worker, .. }) = handle.get_or_init(Handle::start) else { return };
            worker.answers.fetch_add(1, SeqCst);
            if worker.program.swap(program, SeqCst) != program {
                worker.unpin();
            }
            let streak = worker.streak.fetch_add(1, SeqCst).wrapping_add(1);
            if streak < STREAK || worker.is_paused.load(SeqCst) {
                return;
            }
            if streak.is_multiple_of(STREAK) {
                look_for(program);
            }
            if let Some(cpu) = last_cpu_of(program).filter(|&cpu| worker.should_move_to(cpu)) {
                self.lead_or_stand_by(handle, program, cpu);
            }
        });
    }

    fn lead_or_stand_by(&self, handle: &Handle, program: u32, cpu: usize) {
        let Some(mut leader) = self.leader.try_lock() else { return };
        let other = leader.upgrade().filter(|other| !Arc::ptr_eq(other, &handle.worker) && other.is_pinned());
        let Some(other) = other else {
            *leader = Arc::downgrade(&handle.worker);
            drop(leader);
            return handle.pin(cpu);
        };
        drop(leader);
        handle.worker.unpin();
        other.reserve.get_or_init(std::thread::current);
        while other.is_pinned() && other.program.load(SeqCst) == program {
            std::thread::park_timeout(PAUSE_MAX);
        }
        handle.worker.streak.store(other.streak.load(SeqCst).min(STREAK - 1), SeqCst);
    }
}

/// Call it for requests that bring more work than waking a CPU, and before starting a thread.
pub fn unpin() {
    HANDLE.with(|handle| handle.get().and_then(Option::as_ref).map(|handle| handle.worker.step_aside()));
}

impl Handle {
    /// All of this is only for speed, so a refusal is of no concern.
    fn start() -> Option<Self> {
        // Leaving the idle class takes the same right as raising a priority.
        let nice = getpriority_process(None).ok()?;
        setpriority_process(None, nice - 1).and_then(|()| setpriority_process(None, nice)).ok()?;
        locator::start();
        let worker = Arc::new(Worker {
            thread: gettid(),
            usual_cpus: sched_getaffinity(None).ok()?,
            program: 0.into(),
            streak: 0.into(),
            answers: 0.into(),
            moves: 0.into(),
            unpinned_at_move: 0.into(),
            is_paused: false.into(),
            reserve: OnceLock::new(),
        });
        let watched = Arc::downgrade(&worker);
        let watchdog = std::thread::Builder::new().name("unpinner".into()).spawn(move || {
            let mut pause = Pause { length: PERIOD, until: Instant::now() };
            while watched.upgrade().map(|worker| worker.watch(&mut pause)).is_some() {
                std::thread::park_timeout(Duration::from_secs(60));
            }
        });
        Some(Self { worker, watchdog: watchdog.ok()?.thread().clone() })
    }

    fn pin(&self, cpu: usize) {
        let worker = &self.worker;
        let mut only = CpuSet::new();
        only.set(cpu);
        worker.moves.fetch_add(1, SeqCst);
        self.watchdog.unpark();
        _ = sched_setaffinity(None, &only);
        _ = set_idle(0, true);
        worker.moves.fetch_add(1, SeqCst);
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.worker.unpin();
    }
}

impl Worker {
    fn is_pinned(&self) -> bool {
        self.unpinned_at_move.load(SeqCst) != self.moves.load(SeqCst)
    }

    fn should_move_to(&self, cpu: usize) -> bool {
        !(self.is_pinned() && cpu == sched_getcpu()) && cpu < CpuSet::MAX_CPU && self.usual_cpus.is_set(cpu)
    }

    /// After a long streak, one request of another kind is taken for an exception, and the next small one pins the thread again.
    fn step_aside(&self) {
        let was_long = self.streak.load(SeqCst) >= 2 * STREAK;
        self.unpin();
        if was_long {
            self.streak.store(STREAK - 1, SeqCst);
        }
    }

    /// From either thread. It counts only if no move was under way or has begun since.
    fn unpin(&self) {
        self.streak.store(0, SeqCst);
        let moves = self.moves.load(SeqCst);
        if self.unpinned_at_move.load(SeqCst) != moves {
            _ = set_idle(self.thread.as_raw_pid(), false);
            _ = sched_setaffinity(Some(self.thread), &self.usual_cpus);
            self.unpinned_at_move.fetch_max(moves & !1, SeqCst);
            self.reserve.get().inspect(|reserve| reserve.unpark());
        }
    }

    /// Returns once the thread is unpinned, and may be pinned again.
    fn watch(&self, pause: &mut Pause) {
        while self.is_pinned() || self.is_paused.load(SeqCst) {
            let before = self.answers.load(SeqCst);
            std::thread::sleep(PERIOD);
            if self.is_pinned() && self.answers.load(SeqCst) - before < ANSWERS_MIN {
                if is_runnable(self.thread.as_raw_pid() as u32) && !is_runnable(self.program.load(SeqCst)) {
                    pause.begin(Instant::now());
                }
                self.unpin();
            }
            self.is_paused.store(Instant::now() < pause.until, SeqCst);
        }
    }
}
