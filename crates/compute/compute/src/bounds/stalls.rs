//! Finds threads that are stuck with a file's lock, and those that wait for one.
//!
//! Linux keeps a folder locked while it copies names to a reader, and a file while it copies data from a writer. A job that has
//! taken over its agent can leave the page fault of such a copy unanswered.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::procfs::{read, sum_of};

/// Counted in looks as well, since the whole machine may have stood still between two.
const FAULT_TIME_MAX: Duration = Duration::from_secs(10);
const FAULT_LOOKS_MIN: u32 = 3;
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
/// Where a thread sleeps until its pager answers, and where it does until a FUSE server has, or its `vfork` child is done.
const IN_FAULT: &str = "handle_userfault";
const NOT_FOR_A_LOCK: [&str; 2] = ["request_wait_answer", "kernel_clone"];

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Stalls {
    /// A thread has been in one page fault for long, inside a call that may hold a file's lock.
    pub keeps_a_lock: bool,
    /// A thread has slept through two looks, where it could be waiting for such a lock.
    pub awaits_a_lock: bool,
}

#[derive(Default)]
pub struct StallFinder {
    faults: HashMap<u32, Fault>,
    /// How often each had gone to sleep.
    sleepers: HashMap<u32, u64>,
}

struct Fault {
    /// The kernel counts a thread's faults as they complete, so waking the thread in vain does not change this.
    number: u64,
    since: Instant,
    looks: u32,
}

impl StallFinder {
    /// For when memory nodes are slow to answer, which is not the job's doing.
    pub fn excuse_faults(&mut self) {
        self.faults.clear();
    }

    pub fn look(&mut self, threads: &[u32]) -> Stalls {
        let Self { mut faults, sleepers } = std::mem::take(self);
        let mut stalls = Stalls::default();
        for &thread in threads {
            let place = read(thread, "wchan");
            let is_in_fault = place.starts_with(IN_FAULT);
            let known = faults.remove(&thread).filter(|fault| fault.number == faults_of(thread));
            let new = || Fault { number: faults_of(thread), since: Instant::now(), looks: 0 };
            if let Some(mut fault) = known.or_else(|| (is_in_fault && is_in_locking_call(thread)).then(new)) {
                fault.looks += u32::from(is_in_fault);
                stalls.keeps_a_lock |=
                    fault.looks >= FAULT_LOOKS_MIN && fault.since.elapsed() > FAULT_TIME_MAX;
                self.faults.insert(thread, fault);
            }
            if is_in_fault || NOT_FOR_A_LOCK.iter().any(|it| place.starts_with(it)) {
                continue;
            }
            let status = read(thread, "status");
            if status.contains("\nState:\tD") {
                let sleeps = sum_of(&status, &["voluntary_ctxt_switches:"]);
                stalls.awaits_a_lock |= sleepers.get(&thread) == Some(&sleeps);
                self.sleepers.insert(thread, sleeps);
            }
        }
        stalls
    }
}

fn is_in_locking_call(thread: u32) -> bool {
    let call = read(thread, "syscall");
    call.split(' ')
        .next()
        .and_then(|number| number.parse().ok())
        .is_some_and(|it| LOCKING_CALLS.contains(&it))
}

/// proc_pid_stat(5): `minflt` and `majflt` are the 8th and 10th fields after the name.
fn faults_of(thread: u32) -> u64 {
    let stat = read(thread, &format!("task/{thread}/stat"));
    let fields: Vec<_> = stat.rsplit_once(") ").map_or("", |(_, rest)| rest).split(' ').collect();
    [7, 9].into_iter().filter_map(|index| fields.get(index)?.parse::<u64>().ok()).sum()
}
