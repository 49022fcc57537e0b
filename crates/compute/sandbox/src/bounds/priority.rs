//! Keeps jobs from starving the monitor, which needs little CPU time but must get it soon.
//!
//! The scheduler divides a CPU among sessions if it has autogroups, and otherwise among threads (sched(7)). A job can start
//! thousands of either. The monitor always has the highest ordinary priority, but may then still wait for each of those to have
//! a turn. So when it is late, it becomes real-time for a while.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use rustix::process::{Pid, setpriority_process};
use sk_sys::scheduling::{set_niceness, set_real_time};

use super::procfs::numbers_in;

const HIGHEST: i32 = -20;
const TICK: Duration = Duration::from_millis(200);
const MISSED_TICKS_MAX: u32 = 2;
const REAL_TIME_SPELL: Duration = Duration::from_secs(30);

/// Threads that start later inherit it. Where the kernel refuses, nothing changes, as `doctor` says.
pub fn raise_monitors() -> io::Result<()> {
    own_threads().for_each(|thread| _ = setpriority_process(Pid::from_raw(thread), HIGHEST));
    _ = set_niceness(HIGHEST);
    let missed_ticks = Arc::new(AtomicU32::new(0));
    let for_watchdog = missed_ticks.clone();
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(TICK).await;
            missed_ticks.store(0, Relaxed);
        }
    });
    std::thread::Builder::new().name("cpu-watchdog".into()).spawn(move || watch(&for_watchdog)).map(drop)
}

/// It takes no lock and writes no log, since a starved thread could hold either.
fn watch(missed_ticks: &AtomicU32) {
    let (me, mut spell_ends) = (rustix::thread::gettid().as_raw_pid(), None);
    while set_real_time(me, true).is_ok() {
        std::thread::sleep(TICK);
        if missed_ticks.fetch_add(1, Relaxed) >= MISSED_TICKS_MAX {
            spell_ends = Some(Instant::now() + REAL_TIME_SPELL);
        }
        if let Some(end) = spell_ends {
            spell_ends = Some(end).filter(|&end| Instant::now() < end);
            let others = own_threads().filter(|&thread| thread != me);
            others.for_each(|thread| _ = set_real_time(thread, spell_ends.is_some()));
        }
    }
}

fn own_threads() -> impl Iterator<Item = i32> {
    numbers_in("/proc/self/task").map(|thread| thread as i32)
}

/// For a shim, before it starts any thread or process.
pub fn return_to_normal() -> io::Result<()> {
    set_real_time(0, false)?;
    if rustix::process::getpriority_process(None)? < 0 {
        setpriority_process(None, 0)?;
    }
    Ok(())
}

pub fn may_raise_priority() -> bool {
    std::thread::spawn(|| set_real_time(0, true).is_ok()).join().unwrap_or(false)
}
