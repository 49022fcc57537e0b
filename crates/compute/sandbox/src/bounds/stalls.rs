//! Finds threads that are stuck with a file's lock, and those that wait for one.
//!
//! Linux keeps a folder locked while it copies names to a reader, and a file while it copies data from a writer. A job that has
//! taken over its agent can leave the page fault of such a copy unanswered.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::folder_locks::FolderLocks;
use super::procfs::{read, sum_of};
use super::threads::{FAULTING, IN_FAULT, IN_REQUEST, Stat, has_any};

/// Counted in looks as well, since the whole machine may have stood still between two.
const FAULT_TIME_MAX: Duration = Duration::from_secs(10);
const FAULT_LOOKS_MIN: u32 = 3;
/// Time passes this much more slowly for a job whose pager is starved. It must pass, since the job could arrange that.
const STARVED_TIME_SHARE: u32 = 8;
/// Linux counts a thread's CPU time in hundredths of a second.
const SPIN_TICKS_MIN: u64 = 2;
const LOCKING_CALLS: [i64; 8] = [
    libc::SYS_io_submit,
    libc::SYS_getdents,
    libc::SYS_getdents64,
    libc::SYS_write,
    libc::SYS_writev,
    libc::SYS_pwrite64,
    libc::SYS_pwritev,
    libc::SYS_pwritev2,
];
/// A thread sleeps in the second until its `vfork` child is done.
const NOT_FOR_A_LOCK: [&str; 2] = [IN_REQUEST, "kernel_clone"];
/// Parts of the names in a kernel stack.
const HOLDING: [&str; 2] = ["iterate_dir", "fuse_file_write_iter"];
/// The functions that wait for a lock are themselves left out of a stack, so these are their callers.
const LOCKING: [&str; 12] = [
    "path_openat",
    "lookup_slow",
    "filename_",
    "lock_rename",
    "start_dirop",
    "start_renaming",
    "do_unlinkat",
    "do_rmdir",
    "iterate_dir",
    "fuse_file_write_iter",
    "do_truncate",
    "vfs_utimes",
];

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Stalls {
    /// A thread has been in one page fault for long, inside a call that may hold a file's lock.
    pub keeps_a_lock: bool,
    /// One has been so since the last look, surely with such a lock, and not by the rack's doing.
    pub lingers_with_a_lock: bool,
    /// A thread has slept through two looks, where it could be waiting for such a lock.
    pub awaits_a_lock: bool,
    /// And it is in a call on a file or folder, where it waits for no page.
    pub surely_awaits_a_lock: bool,
    pub folders: FolderLocks,
}

#[derive(Default)]
pub struct StallFinder {
    faults: HashMap<u32, Fault>,
    /// How often each had gone to sleep.
    sleepers: HashMap<u32, u64>,
    runners: HashMap<u32, Stat>,
}

struct Fault {
    /// The kernel counts a thread's faults as they complete, so waking the thread in vain does not change this.
    number: u64,
    /// The part of its age that counts against the job.
    age: Duration,
    seen: Instant,
    looks: u32,
}

impl StallFinder {
    /// For when memory nodes are slow to answer, which is not the job's doing.
    pub fn excuse_faults(&mut self) {
        self.faults.clear();
    }

    pub fn look(&mut self, threads: &[u32], is_starved: bool) -> Stalls {
        let Self { mut faults, sleepers, runners } = std::mem::take(self);
        let mut stalls = Stalls::default();
        for &thread in threads {
            let Some(stat) = Stat::of(thread) else { continue };
            let place = read(thread, "wchan");
            let is_asleep_in_fault = place.starts_with(IN_FAULT);
            let is_spinning = stat.state == 'R' && self.is_spinning(thread, stat, runners.get(&thread));
            let is_in_fault = is_spinning || (is_asleep_in_fault && is_in_locking_call(thread));
            let known = faults.remove(&thread).filter(|fault| fault.number == stat.faults);
            let new = || Fault { number: stat.faults, age: Duration::ZERO, seen: Instant::now(), looks: 0 };
            if let Some(mut fault) = known.or_else(|| is_in_fault.then(new)) {
                fault.looks += u32::from(is_in_fault);
                let passed = std::mem::replace(&mut fault.seen, Instant::now()).elapsed();
                fault.age += if is_starved { passed / STARVED_TIME_SHARE } else { passed };
                stalls.keeps_a_lock |= fault.looks >= FAULT_LOOKS_MIN && fault.age > FAULT_TIME_MAX;
                stalls.lingers_with_a_lock = stalls.lingers_with_a_lock
                    || (fault.looks > 1 && (is_spinning || faults_with_a_lock(&read(thread, "stack"))));
                self.faults.insert(thread, fault);
            }
            if stat.state == 'D'
                && !is_asleep_in_fault
                && !NOT_FOR_A_LOCK.iter().any(|it| place.starts_with(it))
            {
                let sleeps = sum_of(&read(thread, "status"), &["voluntary_ctxt_switches:"]);
                if sleepers.get(&thread) == Some(&sleeps) {
                    stalls.awaits_a_lock = true;
                    stalls.surely_awaits_a_lock =
                        stalls.surely_awaits_a_lock || waits_for_a_lock(&read(thread, "stack"));
                }
                self.sleepers.insert(thread, sleeps);
            }
        }
        stalls
    }

    /// A thread that has a signal to take does not sleep in a fault of the kernel's, but tries it again and again.
    fn is_spinning(&mut self, thread: u32, now: Stat, before: Option<&Stat>) -> bool {
        let before = before.filter(|it| (it.faults, it.user_ticks) == (now.faults, now.user_ticks));
        let before = *self.runners.entry(thread).or_insert(*before.unwrap_or(&now));
        now.system_ticks >= before.system_ticks + SPIN_TICKS_MIN
            && faults_with_a_lock(&stack_of_runner(thread, now.cpu))
    }
}

/// The kernel shows no stack of a thread that is on a CPU, so we take that from it for a moment.
fn stack_of_runner(thread: u32, cpu: usize) -> String {
    let Ok(own_cpus) = sk_sys::cpus::allowed() else { return String::new() };
    _ = sk_sys::cpus::confine_to([cpu]);
    let stack = read(thread, "stack");
    _ = sk_sys::cpus::confine_to(own_cpus);
    stack
}

fn faults_with_a_lock(stack: &str) -> bool {
    has_any(stack, &FAULTING) && has_any(stack, &HOLDING)
}

fn waits_for_a_lock(stack: &str) -> bool {
    has_any(stack, &LOCKING) && !has_any(stack, &FAULTING) && !has_any(stack, &["folio_wait", "dirty_pages"])
}

fn is_in_locking_call(thread: u32) -> bool {
    let call = read(thread, "syscall");
    call.split(' ')
        .next()
        .and_then(|number| number.parse().ok())
        .is_some_and(|it| LOCKING_CALLS.contains(&it))
}
