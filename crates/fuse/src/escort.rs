//! Keeps a FUSE thread on the CPU of a program that sends it one small request after another.
//!
//! The program sleeps through each request. With the two on different CPUs, each request wakes two idle CPUs,
//! which in a virtual machine costs several times the request itself. On one CPU they simply take turns.

use std::cell::RefCell;

use rustix::process::{getpriority_process, setpriority_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

/// After this many requests in a row, and each as many more, the thread looks where the program is.
const STREAK: u32 = 16;
/// At an ordinary priority, the scheduler keeps moving the program away from us to an idle CPU.
const NICE: i32 = -20;

#[derive(Default)]
struct Escort {
    thread: u32,
    streak: u32,
    /// Our CPUs and priority from before.
    home: Option<(CpuSet, i32)>,
}

thread_local! {
    static ESCORT: RefCell<Escort> = RefCell::default();
}

/// Call it after answering a small request of this thread's.
pub fn follow(thread: u32) {
    ESCORT.with_borrow_mut(|escort| {
        if escort.thread != thread {
            escort.go_home();
            escort.thread = thread;
        }
        escort.streak = (escort.streak + 1) % STREAK;
        if escort.streak == 0 {
            escort.join();
        }
    });
}

/// Call it for requests that bring more work than waking a CPU.
pub fn leave() {
    ESCORT.with_borrow_mut(Escort::go_home);
}

impl Escort {
    /// All of this is only for speed, so a refusal is of no concern.
    fn join(&mut self) -> Option<()> {
        let cpu = crate::procfs::thread_stat(self.thread).ok()?.last_cpu;
        if self.home.is_none() {
            self.home = Some((sched_getaffinity(None).ok()?, getpriority_process(None).ok()?));
            _ = setpriority_process(None, NICE);
        } else if cpu == sched_getcpu() {
            return Some(());
        }
        let mut only = CpuSet::new();
        self.home.filter(|(allowed, _)| cpu < CpuSet::MAX_CPU && allowed.is_set(cpu))?;
        only.set(cpu);
        sched_setaffinity(None, &only).ok()
    }

    fn go_home(&mut self) {
        self.streak = 0;
        if let Some((cpus, nice)) = self.home.take() {
            _ = sched_setaffinity(None, &cpus);
            _ = setpriority_process(None, nice);
        }
    }
}
