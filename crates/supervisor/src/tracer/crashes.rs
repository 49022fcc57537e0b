//! Gives a paged process that crashes a true core file.
//!
//! Before the signal is delivered, its limit is lowered so that the kernel writes only one page. The kernel still
//! decides whether there is to be a core, and tells the parent so. Then its threads are kept at their exits, where the
//! address space is whole, while we write the real file a piece at a time between other stops.

use std::io;
use std::os::unix::fs::MetadataExt;

use libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGSYS, SIGTRAP, SIGXCPU, SIGXFSZ};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use sk_sys::agent::Syscall;
use sk_sys::ptrace::{Resume, Tracee};

use super::{SpaceKey, Tracer};
use crate::addresses::PAGE;
use crate::core_file::{CoreFile, Corpse, Pattern, own_id};
use crate::paged::Paged;
use crate::procfs;

const CORE_SIGNALS: [i32; 10] =
    [SIGQUIT, SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE, SIGSEGV, SIGXCPU, SIGXFSZ, SIGSYS];
/// With this limit the kernel makes no core, not even for a program, which ignores any other (core(5)).
const NO_CORE: u64 = 1;
/// Fewer zeros than this are not worth a call by the agent.
const DISCARD_BYTES_MIN: u64 = 64 << 10;

pub(super) struct Crash {
    /// As the program set it.
    limit_bytes: u64,
    pattern: Pattern,
    /// The thread that got the signal first, and the signal's `siginfo_t`.
    witness: Option<(Tracee, [u64; 16])>,
    /// The threads that wait at their exits, and their statuses.
    held: Vec<(Tracee, i32)>,
    file: Option<CoreFile>,
    is_cut_short: bool,
}

impl Crash {
    /// `None` if its limit allows no core.
    fn of(tracee: Tracee) -> io::Result<Option<Self>> {
        let limit_bytes = core_limit(tracee)?.current.unwrap_or(u64::MAX);
        let new = || Self {
            limit_bytes,
            pattern: Pattern::of_this_machine(),
            witness: None,
            held: Vec::new(),
            file: None,
            is_cut_short: false,
        };
        Ok((limit_bytes >= PAGE).then(new))
    }

    /// The thread whose crash is to be recorded, if any is.
    fn culprit(&self) -> Option<(Tracee, i32)> {
        let by_kernel = self.held.iter().find(|(_, status)| libc::WCOREDUMP(*status));
        let witness =
            self.witness.map(|(thread, _)| thread).filter(|&it| !self.pattern.is_kernels && is_dumpable(it));
        by_kernel.or(self.held.iter().find(|(thread, _)| Some(*thread) == witness)).copied()
    }
}

impl Tracer {
    /// Call this before any signal is delivered.
    pub(super) fn prepare_for_crash(&mut self, tracee: Tracee, signal: i32) -> io::Result<()> {
        let process = self.task(tracee).process;
        if !CORE_SIGNALS.contains(&signal) || self.crashes.contains_key(&process) {
            return Ok(());
        }
        let Some(paged) = self.space_of(tracee).paged() else { return Ok(()) };
        let Some(crash) = Crash::of(tracee)? else { return Ok(()) };
        if !procfs::catches(tracee.0, signal)? && !procfs::ignores(tracee.0, signal)? {
            lower_limit(tracee, paged, if crash.pattern.is_kernels { PAGE } else { NO_CORE })?;
            self.crashes
                .insert(process, Crash { witness: Some((tracee, tracee.signal_information()?)), ..crash });
        }
        Ok(())
    }

    /// Returns whether the exiting thread is to stay stopped for now.
    pub(super) fn hold_if_crashed(&mut self, tracee: Tracee) -> io::Result<bool> {
        if self.space_of(tracee).paged().is_none() {
            return Ok(false);
        }
        let (process, status) = (self.task(tracee).process, tracee.exit_status()?);
        if !CORE_SIGNALS.contains(&libc::WTERMSIG(status)) {
            return Ok(false);
        }
        // A seccomp filter kills without a stop. The kernel's file is then whole and wrong, until ours replaces it.
        if !self.crashes.contains_key(&process) {
            self.crashes.extend(Crash::of(tracee)?.map(|crash| (process, crash)));
        }
        Ok(self.crashes.get_mut(&process).map(|crash| crash.held.push((tracee, status))).is_some())
    }

    /// As on Linux, `SIGKILL` cuts a core file short. The kernel drops that signal, since the process is already exiting.
    pub(super) fn cut_core_files_short(&mut self, sender: Tracee, is_target: impl Fn(Tracee) -> bool) {
        for (&process, crash) in &mut self.crashes {
            crash.is_cut_short |= is_target(process) && procfs::may_signal(sender.0, process.0);
        }
    }

    pub(super) fn is_held_by_crash(&self, key: SpaceKey) -> bool {
        let mut held = self.crashes.values().flat_map(|crash| &crash.held);
        held.any(|(thread, _)| self.tasks.get(thread).is_some_and(|task| task.space == key))
    }

    /// Does a little for each core file that can be written. Returns whether more is left to do.
    pub(super) fn write_core_files(&mut self) -> bool {
        let is_running =
            |process| self.tasks.values().any(|it| it.process == process && it.exit_words.is_none());
        let dead: Vec<_> = self.crashes.keys().copied().filter(|&process| !is_running(process)).collect();
        let mut has_more = false;
        for process in dead {
            let mut crash = self.crashes.remove(&process).expect("it was just listed");
            crash.held.retain(|(thread, _)| self.tasks.contains_key(thread));
            // As on Linux, a core that cannot be written is nobody's failure.
            if !self.job.memory.is_killed() && self.write_some(&mut crash).unwrap_or(false) {
                self.crashes.insert(process, crash);
                has_more = true;
            } else {
                self.release(crash);
            }
        }
        has_more
    }

    /// Returns false at the end.
    fn write_some(&mut self, crash: &mut Crash) -> io::Result<bool> {
        let Some((culprit, status)) = crash.culprit() else { return Ok(false) };
        let (reach, space) = (self.reach(culprit), &self.spaces[&self.tasks[&culprit].space]);
        let Some(paged) = space.paged() else { return Ok(false) };
        let Some(file) = &mut crash.file else {
            let others = crash.held.iter().map(|(thread, _)| *thread).filter(|&thread| thread != culprit);
            let corpse = Corpse {
                threads: &[culprit].into_iter().chain(others).collect::<Vec<_>>(),
                signal: libc::WTERMSIG(status),
                signal_information: crash.witness.filter(|(thread, _)| *thread == culprit).map(|(_, it)| it),
                hidden: &paged.own_ranges(),
                limit_bytes: crash.limit_bytes,
            };
            crash.file = Some(CoreFile::begin(&corpse, &crash.pattern)?);
            return Ok(true);
        };
        if crash.is_cut_short {
            return Ok(false);
        }
        let Some(zeros) = file.copy_piece(&reach, || self.job.memory.is_killed())? else { return Ok(false) };
        // Pages that only we have touched must not count against the job's memory. A `vfork`'s parent may still run.
        if space.users.iter().all(|user| self.tasks[user].exit_words.is_some()) {
            zeros
                .iter()
                .filter(|it| it.end - it.start >= DISCARD_BYTES_MIN)
                .try_for_each(|it| paged.discard(it))?;
        }
        Ok(true)
    }

    fn release(&mut self, Crash { held, file, .. }: Crash) {
        // Closing publishes it, before the parent hears of the crash.
        drop(file);
        for (thread, _) in held {
            self.retire_if_ending(self.tasks[&thread].space);
            _ = thread.resume(Resume::Freely, 0);
        }
    }
}

fn core_limit(tracee: Tracee) -> io::Result<Rlimit> {
    procfs::Limits::of(tracee.0)?.get("Max core file size")
}

/// For another user's process this takes a privilege that we may lack. Its agent is that user's.
fn lower_limit(tracee: Tracee, paged: &Paged, bytes: u64) -> io::Result<()> {
    let limit = Rlimit { current: Some(bytes), ..core_limit(tracee)? };
    if prlimit(Pid::from_raw(tracee.0), Resource::Core, limit).is_err() {
        let (agent, pid) = (paged.agent(), own_id(tracee.0, "NStgid:")?);
        let call = Syscall::new(
            libc::SYS_prlimit64,
            &[pid.into(), libc::RLIMIT_CORE.into(), agent.data_address(), 0],
        );
        agent
            .run(&[call], [bytes, limit.maximum.unwrap_or(u64::MAX)].map(u64::to_ne_bytes).as_flattened())?;
    }
    Ok(())
}

/// The files of a process that is not belong to root (proc(5)).
fn is_dumpable(thread: Tracee) -> bool {
    let owner = std::fs::metadata(format!("/proc/{}/status", thread.0)).map(|file| file.uid());
    owner.is_ok_and(|owner| own_id(thread.0, "Uid:").is_ok_and(|uid| uid == owner))
}
