//! Finds out which CPU a program's thread is on, without ever waiting for the program.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, SyncSender};

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::procfs;

/// A thread in the upper half and its CPU in the lower, at the thread's number modulo the length.
static SEEN: [AtomicU64; 64] = [const { AtomicU64::new(0) }; 64];

/// If a job keeps this thread waiting, others lose only speed.
static QUESTIONS: LazyLock<SyncSender<u32>> = LazyLock::new(|| {
    let (questions, asked) = mpsc::sync_channel::<u32>(SEEN.len());
    let answer = move || {
        // Or it would drive a program from the CPU that it shares with its server, by waking there.
        _ = sk_sys::scheduling::set_idle(0, true);
        for thread in asked {
            let seen = procfs::last_cpu(thread).map_or(0, |cpu| u64::from(thread) << 32 | cpu as u64);
            place_of(thread).store(seen, Relaxed);
        }
    };
    _ = std::thread::Builder::new().name("locator".into()).spawn(answer);
    questions
});

/// Call it before the caller's own scheduling is changed, which a new thread would inherit.
pub fn start() {
    LazyLock::force(&QUESTIONS);
}

/// Has [`last_cpu_of`] find the thread afresh, at once or soon.
pub fn look_for(thread: u32) {
    let allowed = Pid::from_raw(thread as i32).and_then(|pid| sched_getaffinity(Some(pid)).ok());
    let only =
        allowed.filter(|it| it.count() == 1).and_then(|it| (0..CpuSet::MAX_CPU).find(|&cpu| it.is_set(cpu)));
    place_of(thread).store(only.map_or(0, |cpu| u64::from(thread) << 32 | cpu as u64), Relaxed);
    if only.is_none() {
        _ = QUESTIONS.try_send(thread);
    }
}

pub fn last_cpu_of(thread: u32) -> Option<usize> {
    let seen = place_of(thread).load(Relaxed);
    (seen >> 32 == u64::from(thread)).then_some(seen as u32 as usize)
}

fn place_of(thread: u32) -> &'static AtomicU64 {
    &SEEN[thread as usize % SEEN.len()]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_whose_figures_cannot_be_read_holds_up_nobody_who_asks_for_its_cpu() {
        let thread = rustix::thread::gettid().as_raw_pid() as u32;
        let in_execve = crate::procfs::IN_EXECVE.write();
        for _ in 0..1000 {
            look_for(thread);
            last_cpu_of(thread);
        }
        drop(in_execve);
        while last_cpu_of(thread).is_none() {}
    }
}
