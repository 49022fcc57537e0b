//! Keeps a FUSE thread on the CPU of a program that sends it one small request after another.
//!
//! The program sleeps through each request. With the two on different CPUs, each request wakes two idle CPUs,
//! which in a virtual machine costs several times the request itself. On one CPU they simply take turns.
//!
//! The scheduler would wake the program on an idle CPU rather than on ours, so we make ours count as idle, by joining
//! the idle class. Any other work could then starve us, so a watchdog thread sends home an escort that gets little done.

use std::cell::OnceCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::SeqCst};
use std::thread::Thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, getpriority_process, setpriority_process};
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};
use sk_sys::scheduling::set_idle;

use crate::procfs::thread_stat;

/// After this many requests in a row, and each as many more, the thread looks where the program is.
const STREAK: u32 = 16;
/// An escort goes home unless it answers this many requests in each period.
const ANSWERS_MIN: u64 = 3;
const PERIOD: Duration = Duration::from_millis(3);
/// An escort that has kept its program waiting stays at home, for twice as long each time that this recurs.
const PAUSE_MAX: Duration = Duration::from_millis(250);

/// What a FUSE thread shares with its watchdog. There is no lock, since a starved thread could hold it.
struct Escort {
    thread: Pid,
    home: CpuSet,
    program: AtomicU32,
    streak: AtomicU32,
    answers: AtomicU64,
    /// Odd while the thread is changing its own scheduling.
    moves: AtomicU64,
    /// The thread is at home if this equals `moves`.
    home_at_move: AtomicU64,
    is_paused: AtomicBool,
}

/// The watchdog ends soon after it is dropped.
struct Handle {
    escort: Arc<Escort>,
    watchdog: Thread,
}

struct Pause {
    length: Duration,
    until: Instant,
}

impl Pause {
    /// Starving now and then costs less than staying at home would.
    fn begin(&mut self, now: Instant) {
        let recurs = now < self.until + 4 * PERIOD;
        self.length = if recurs { (2 * self.length).min(PAUSE_MAX) } else { PERIOD };
        self.until = now + self.length;
    }
}

thread_local! {
    static HANDLE: OnceCell<Option<Handle>> = const { OnceCell::new() };
}

/// Call it after answering a small request of this thread's.
pub fn follow(program: u32) {
    HANDLE.with(|handle| {
        let Some(handle @ Handle { escort, .. }) = handle.get_or_init(Handle::start) else { return };
        escort.answers.fetch_add(1, SeqCst);
        if escort.program.swap(program, SeqCst) != program {
            escort.go_home();
        }
        if escort.streak.fetch_add(1, SeqCst) % STREAK == STREAK - 1 && !escort.is_paused.load(SeqCst) {
            handle.join(program);
        }
    });
}

/// Call it for requests that bring more work than waking a CPU, and before starting a thread.
pub fn leave() {
    HANDLE.with(|handle| handle.get().and_then(Option::as_ref).map(|handle| handle.escort.go_home()));
}

/// One FUSE thread at a time may ask, so that another is left to answer what [`thread_stat`] may be waiting for.
fn last_cpu_of(program: u32) -> Option<usize> {
    static ASKING: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
    let _turn = ASKING.try_lock()?;
    Some(thread_stat(program).ok()?.last_cpu)
}

impl Handle {
    /// All of this is only for speed, so a refusal is of no concern.
    fn start() -> Option<Self> {
        // Leaving the idle class takes the same right as raising a priority.
        let nice = getpriority_process(None).ok()?;
        setpriority_process(None, nice - 1).and_then(|()| setpriority_process(None, nice)).ok()?;
        let escort = Arc::new(Escort {
            thread: gettid(),
            home: sched_getaffinity(None).ok()?,
            program: 0.into(),
            streak: 0.into(),
            answers: 0.into(),
            moves: 0.into(),
            home_at_move: 0.into(),
            is_paused: false.into(),
        });
        let watched = Arc::downgrade(&escort);
        let watchdog = std::thread::Builder::new().name("fuse-escort".into()).spawn(move || {
            let mut pause = Pause { length: PERIOD, until: Instant::now() };
            while watched.upgrade().map(|escort| escort.watch(&mut pause)).is_some() {
                std::thread::park_timeout(Duration::from_secs(60));
            }
        });
        Some(Self { escort, watchdog: watchdog.ok()?.thread().clone() })
    }

    fn join(&self, program: u32) -> Option<()> {
        let escort = &self.escort;
        let cpu = last_cpu_of(program)?;
        let is_away = escort.is_away();
        if (is_away && cpu == sched_getcpu()) || cpu >= CpuSet::MAX_CPU || !escort.home.is_set(cpu) {
            return None;
        }
        let mut only = CpuSet::new();
        only.set(cpu);
        escort.moves.fetch_add(1, SeqCst);
        self.watchdog.unpark();
        _ = sched_setaffinity(None, &only);
        _ = set_idle(0, true);
        escort.moves.fetch_add(1, SeqCst);
        Some(())
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.escort.go_home();
    }
}

impl Escort {
    fn is_away(&self) -> bool {
        self.home_at_move.load(SeqCst) != self.moves.load(SeqCst)
    }

    /// From either thread. It counts only if no move was under way or has begun since.
    fn go_home(&self) {
        self.streak.store(0, SeqCst);
        let moves = self.moves.load(SeqCst);
        if self.home_at_move.load(SeqCst) != moves {
            _ = set_idle(self.thread.as_raw_pid(), false);
            _ = sched_setaffinity(Some(self.thread), &self.home);
            self.home_at_move.fetch_max(moves & !1, SeqCst);
        }
    }

    /// Returns once the thread is at home, and may leave again.
    fn watch(&self, pause: &mut Pause) {
        while self.is_away() || self.is_paused.load(SeqCst) {
            let before = self.answers.load(SeqCst);
            std::thread::sleep(PERIOD);
            if self.is_away() && self.answers.load(SeqCst) - before < ANSWERS_MIN {
                let is_runnable = |thread| thread_stat(thread).is_ok_and(|stat| stat.is_runnable);
                if is_runnable(self.thread.as_raw_pid() as u32) && !is_runnable(self.program.load(SeqCst)) {
                    pause.begin(Instant::now());
                }
                self.go_home();
            }
            self.is_paused.store(Instant::now() < pause.until, SeqCst);
        }
    }
}
