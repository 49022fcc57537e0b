//! The calls that would show a job more of the machine than its virtual node.

use std::io;

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_setaffinity};
use sk_sys::ptrace::Tracee;

use super::tracees::Tracees;
use crate::job::Job;
use crate::procfs;
use crate::registers::failure;
use crate::thread_memory::ThreadMemory;

/// Answers sysinfo(2) with the virtual node's memory.
pub fn describe(job: &Job, tracees: &Tracees, tracee: Tracee, address: u64) -> i64 {
    let host = rustix::system::sysinfo();
    let uptime =
        procfs::clocks(tracee.0).map_or(host.uptime as u64, |it| it.boot.as_secs_f64().ceil() as u64);
    let total = job.memory.reservation_bytes();
    let free = total.saturating_sub(job.memory.used_bytes());
    let ([load_1, load_5, load_15], threads) = (host.loads, tracees.count().min(0xffff) as u64);
    // `struct sysinfo`, with no shared memory, buffers, swap or high memory, in units of one byte.
    let words = [uptime, load_1, load_5, load_15, total, free, 0, 0, 0, 0, threads, 0, 0, 1];
    store(job, tracees, tracee, address, words.map(u64::to_ne_bytes).as_flattened())
        .map_or(failure(libc::EFAULT), |()| 0)
}

/// Stores a call's result. No layout call may be under way in the thread's space, and no piece of a `process_vm_writev`.
pub fn store(job: &Job, tracees: &Tracees, tracee: Tracee, address: u64, bytes: &[u8]) -> io::Result<()> {
    // Our store pins its page, which may be shared memory.
    let stored = address..address.saturating_add(bytes.len() as u64);
    let is_private = tracees.space_of(tracee).paged().is_some_and(|paged| paged.covers(&stored));
    let _pinned = (!is_private).then(|| job.shared_files.pin());
    tracees.memory_of(tracee).write(address, bytes)
}

/// Answers sched_setaffinity(2), with only the job's CPUs to choose from. Not even a call that must fail is left
/// to the kernel, which would read the mask and look up the thread again.
///
/// A program that was written for a whole machine may name none of them, and then gets them all.
pub fn confine(job: &Job, thread: &ThreadMemory, target: i32, mask: u64, mask_bytes: usize) -> i64 {
    let tracee = thread.tracee;
    let mut bits = vec![0; mask_bytes.min(CpuSet::MAX_CPU / 8)];
    if !bits.is_empty() && thread.read(mask, &mut bits).is_err() {
        return failure(libc::EFAULT);
    }
    let found = if target == 0 { Ok(tracee.0) } else { tracee.resolve(target) };
    let Ok(target) = found else { return failure(libc::ESRCH) };
    if target != tracee.0 && !procfs::may_signal(tracee.0, target) {
        return failure(libc::EPERM);
    }
    if bits.iter().all(|&byte| byte == 0) {
        return failure(libc::EINVAL);
    }
    let is_named = |cpu: &usize| bits.get(cpu / 8).is_some_and(|byte| byte >> (cpu % 8) & 1 == 1);
    let mut set = CpuSet::new();
    job.machine.cpus.iter().filter(|cpu| is_named(cpu)).for_each(|&cpu| set.set(cpu));
    let set = if set.count() == 0 { job.cpu_set() } else { set };
    sched_setaffinity(Pid::from_raw(target), &set).map_or_else(|error| failure(error.raw_os_error()), |()| 0)
}
