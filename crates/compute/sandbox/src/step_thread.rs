//! An idle thread of each `srun`, through which it and its node know of each other.
//!
//! Its name gives the step's number, for `squeue -s` and `scancel`. It also blocks one signal, which the shim sends it when
//! the step loses a process for want of memory. That stays pending, so it is there before the death, and after a move.

use std::io;

use nix::sys::signal::{SigSet, Signal};
use sk_sys::ptrace::Tracee;

use crate::bounds::process_table::STEP_THREAD_PREFIX;
use crate::bounds::procfs::{numbers_in, read, sum_of};

/// An `srun` of an earlier release passes it on to its tasks, which ignore it.
const OOM_SIGNAL: Signal = Signal::SIGURG;
/// A bound on the search, since the processes may change meanwhile.
const ANCESTORS_MAX: usize = 4096;

pub struct StepThread {
    id: i32,
}

impl StepThread {
    /// Call it before the first task starts.
    pub fn start() -> io::Result<Self> {
        let (sender, receiver) = std::sync::mpsc::channel();
        let thread = std::thread::Builder::new().name(format!("{STEP_THREAD_PREFIX}starting")).stack_size(0);
        thread.spawn(move || {
            _ = sender.send(SigSet::from(OOM_SIGNAL).thread_block().map(|()| rustix::thread::gettid()));
            loop {
                std::thread::park()
            }
        })?;
        Ok(Self { id: receiver.recv().map_err(io::Error::other)??.as_raw_pid() })
    }

    /// Call it once all tasks have started.
    pub fn show_number(&self, number: u32) -> io::Result<()> {
        std::fs::write(format!("/proc/self/task/{}/comm", self.id), format!("{STEP_THREAD_PREFIX}{number}"))
    }

    /// Whether one of the step's processes on this node has been killed for want of memory.
    pub fn has_lost_a_process(&self) -> bool {
        let status = read(std::process::id(), &format!("task/{}/status", self.id));
        let pending = status
            .lines()
            .find_map(|line| u64::from_str_radix(line.strip_prefix("SigPnd:")?.trim(), 16).ok());
        pending.is_some_and(|pending| pending >> (OOM_SIGNAL as i32 - 1) & 1 == 1)
    }
}

/// For the shim, before it kills the process. It tells the nearest `srun` above that, if there is one.
///
/// It reads no `stat` file, which could wait for an `execve` that waits for memory.
pub fn note_oom_kill(victim: i32) {
    let parent_of = |&pid: &u32| Some(sum_of(&read(pid, "status"), &["PPid:"]) as u32).filter(|&it| it > 0);
    let thread_of = |pid: u32| {
        let is_steps =
            |thread: &u32| read(pid, &format!("task/{thread}/comm")).starts_with(STEP_THREAD_PREFIX);
        numbers_in(&format!("/proc/{pid}/task")).find(is_steps)
    };
    let ancestors = std::iter::successors(parent_of(&(victim as u32)), parent_of).take(ANCESTORS_MAX);
    if let Some(thread) = ancestors.filter(|&pid| read(pid, "comm") == "srun\n").find_map(thread_of) {
        _ = Tracee(thread as i32).send_signal(OOM_SIGNAL as i32);
    }
}
