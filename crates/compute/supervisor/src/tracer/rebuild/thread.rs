//! Gives a thread its own state back, and last its registers.

use std::io;

use libc::*;
use linux_raw_sys::general::_LINUX_CAPABILITY_VERSION_3;
use rustix::thread::{CpuSet, sched_setaffinity};
use sk_manifest::{Credentials, Live, Rseq, Thread, timer_of};
use sk_sys::checkpoint::registers_of;
use zerocopy::IntoBytes;

use crate::batch::Caller;
use crate::inject::Borrowed;
use crate::job::Job;
use crate::procfs::Fields;
use crate::restart::Restart;
use crate::tracer::thread_settings;
use crate::tracer::tracees::Tracees;

/// The only registers that a process must ask for: those of AMX.
pub const TILE_DATA: u64 = 18;
/// In an `xsave` area: `XSTATE_BV`, which has a bit for each set of registers that the area holds.
const HELD_SETS_OFFSET: usize = 512;

/// Only in a job of root's can they differ from the seed's. For any other, the kernel refuses these calls.
pub fn set_credentials(caller: &mut Caller, wanted: &Credentials) -> io::Result<()> {
    let thread = caller.tracee;
    let read = || Fields::of(thread.0, "status")?.credentials();
    let present = read()?;
    if present == *wanted {
        return Ok(());
    }
    let (users, groups) = (wanted.users.map(u64::from), wanted.groups.map(u64::from));
    caller.make(|batch| {
        let others = batch.put(wanted.other_groups.as_bytes());
        let header = batch.put_words(&[_LINUX_CAPABILITY_VERSION_3.into()]);
        let [_, permitted, inheritable] = present.capabilities;
        let [all, sets] = [[permitted, permitted, inheritable], wanted.capabilities]
            .map(|sets| batch.put([0, 32].map(|shift| sets.map(|set| (set >> shift) as u32)).as_bytes()));
        batch.prctl(PR_SET_KEEPCAPS, &[1]);
        batch.call(SYS_setgroups, &[wanted.other_groups.len() as u64, others]);
        batch.call(SYS_setresgid, &groups[..3]);
        batch.call(SYS_setfsgid, &groups[3..]);
        batch.call(SYS_setresuid, &users[..3]);
        // That has cleared the effective capabilities, and the next call fails silently without them.
        batch.call(SYS_capset, &[header, all]);
        batch.call(SYS_setfsuid, &users[3..]);
        batch.call(SYS_capset, &[header, sets]);
        batch.prctl(PR_SET_KEEPCAPS, &[0]);
    })?;
    if read()? == *wanted {
        Ok(())
    } else {
        Err(io::Error::other("it could not be given its old users and rights"))
    }
}

/// Leaves the thread paused, with that stop still to be handled. Its process must be complete.
pub fn restore(
    job: &Job,
    tracees: &mut Tracees,
    mut caller: Caller,
    process: &Live,
    saved: &Thread,
) -> io::Result<()> {
    let (thread, mut batch) = (caller.tracee, caller.batch());
    let [stack, flags, bytes] = saved.signal_stack;
    let stack = batch.put_words(&[stack, flags & !(SS_ONSTACK as u64), bytes]);
    let (name, scheduling) = (batch.put(saved.name.to_bytes_with_nul()), batch.put_words(&saved.scheduling));
    batch.call(SYS_sigaltstack, &[stack]);
    batch.call(SYS_set_tid_address, &[saved.tid_address]);
    batch.call(SYS_set_robust_list, &[saved.robust_list, size_of::<[u64; 3]>() as u64]);
    batch.call(SYS_personality, &[saved.personality]);
    // These fail if this node runs its jobs at a lower priority. The second ignores the nice value under `SCHED_IDLE`.
    batch.try_call(SYS_setpriority, &[PRIO_PROCESS.into(), 0, saved.scheduling[2]]);
    batch.try_call(SYS_sched_setattr, &[0, scheduling]);
    batch.prctl(PR_SET_NAME, &[name]);
    batch.prctl(PR_SET_TIMERSLACK, &[saved.timer_slack_ns]);
    // The secure bits come first, since the next is one of them that no job may change with the rest.
    saved.settings.iter().for_each(|&setting| thread_settings::restore(&mut batch, setting));
    batch.prctl(PR_SET_KEEPCAPS, &[saved.keeps_capabilities.into()]);
    batch.prctl(PR_SET_PDEATHSIG, &[saved.parent_death_signal]);
    for signal in saved.pending.iter().filter(|it| timer_of(it).is_none()) {
        let information = batch.put_words(signal);
        batch.call(
            SYS_rt_tgsigqueueinfo,
            &[process.threads[0].tid as u64, saved.tid as u64, signal[0] as u32 as u64, information],
        );
    }
    let mut _pin = None;
    if let Some(Rseq { address, bytes, signature }) = saved.rseq {
        _pin = tracees.memory_of(thread).pin(address, bytes.into())?;
        batch.call(SYS_rseq, &[address, bytes.into(), 0, signature.into()]);
    }
    caller.run(batch)?;
    for area in areas_to_load(&saved.extended_registers, process.permitted_registers) {
        caller.load_extended_registers(&area)?;
    }

    let (restart, registers) = Restart::restore(&mut caller, registers_of(saved.registers), saved.call)?;
    Borrowed::pause_as(caller.stops, thread, registers, saved.blocked_signals)?;
    let task = tracees.task_mut(thread);
    (task.restart, task.tid_address) = (restart, saved.tid_address);

    let mut cpus = CpuSet::new();
    saved.cpus.iter().filter_map(|&place| job.machine.cpus.get(place)).for_each(|&cpu| cpus.set(cpu));
    let cpus = if cpus.count() == 0 { job.cpu_set() } else { cpus };
    Ok(sched_setaffinity(rustix::process::Pid::from_raw(thread.0), &cpus)?)
}

/// Every thread of a process that may use tiles first loads some, so that the kernel makes room for them.
///
/// A thread that has used a tile gets larger signal frames from then on, though inside a handler its registers show no tile. If
/// it returned from such a frame without that room, the kernel would silently restore only x87 and SSE
/// (`check_xstate_in_sigframe` in `arch/x86/kernel/fpu/signal.c`). A smaller frame is restored whole with either room.
fn areas_to_load(saved: &[u8], permitted: u64) -> impl Iterator<Item = Vec<u8>> {
    let with_tiles = (permitted >> TILE_DATA & 1 == 1).then(|| {
        let mut area = saved.to_vec();
        *area.get_mut(HELD_SETS_OFFSET + TILE_DATA as usize / 8)? |= 1 << (TILE_DATA % 8);
        Some(area)
    });
    with_tiles.flatten().into_iter().chain([saved.to_vec()])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_may_have_used_a_tile_loads_one_before_its_own_registers() {
        let mut saved = vec![0; 11_008];
        saved[HELD_SETS_OFFSET] = 0b111;
        let held_sets = |permitted| {
            let areas = areas_to_load(&saved, permitted);
            Vec::from_iter(areas.map(|it| u64::from_le_bytes(*it[HELD_SETS_OFFSET..].first_chunk().unwrap())))
        };
        assert_eq!(held_sets(0x2_02e7), [0b111]);
        assert_eq!(held_sets(0x6_02e7), [0x4_0007, 0b111]);
    }
}
