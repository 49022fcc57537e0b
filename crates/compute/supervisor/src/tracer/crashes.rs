//! Gives a paged process that crashes a true core file.
//!
//! Before the signal is delivered, its limit is lowered so that the kernel writes only one page. The kernel still
//! decides whether there is to be a core, and tells the parent so. Then its threads are kept at their exits, where the
//! address space is whole, while we write the real file a piece at a time between other stops.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::rc::Rc;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGSYS, SIGTRAP, SIGXCPU, SIGXFSZ};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use sk_sys::agent::Syscall;
use sk_sys::ptrace::{Resume, Tracee};

use super::tracees::{AddressSpace, Memory, Tracees};
use crate::addresses::PAGE;
use crate::core_file::{CoreFile, CrashedProcess, Pattern, own_id};
use crate::job::Job;
use crate::paged::Paged;
use crate::procfs;
use crate::thread_memory::MOST_WITHOUT_WAITING;

const CORE_SIGNALS: [i32; 10] =
    [SIGQUIT, SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE, SIGSEGV, SIGXCPU, SIGXFSZ, SIGSYS];
/// With this limit the kernel makes no core, not even for a program, which ignores any other (core(5)).
const NO_CORE: u64 = 1;
/// What is copied, and so pinned, at a time.
const PIECE_BYTES: u64 = 256 << 10;
/// Fewer zeros than this are not worth a call by the agent.
const DISCARD_BYTES_MIN: u64 = 64 << 10;
/// How long we wait for a file to be created or written before we take another stop.
const FILE_TIMEOUT: Duration = Duration::from_millis(1);

pub struct Crashes {
    job: Rc<Job>,
    by_process: HashMap<Tracee, Crash>,
}

struct Crash {
    /// As the program set it.
    limit_bytes: u64,
    pattern: Pattern,
    /// The thread that got the signal first, and the signal's `siginfo_t`.
    signalled: Option<(Tracee, [u64; 16])>,
    /// The threads that wait at their exits, and their statuses.
    held: Vec<(Tracee, i32)>,
    creation: Option<Receiver<io::Result<File>>>,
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
            signalled: None,
            held: Vec::new(),
            creation: None,
            file: None,
            is_cut_short: false,
        };
        Ok((limit_bytes >= PAGE).then(new))
    }

    /// The thread whose crash is to be recorded, if any is.
    fn faulting_thread(&self) -> Option<(Tracee, i32)> {
        let by_kernel = self.held.iter().find(|(_, status)| libc::WCOREDUMP(*status));
        let signalled = self
            .signalled
            .map(|(thread, _)| thread)
            .filter(|&it| !self.pattern.is_kernels && is_dumpable(it));
        by_kernel.or(self.held.iter().find(|(thread, _)| Some(*thread) == signalled)).copied()
    }
}

impl Crashes {
    pub fn new(job: Rc<Job>) -> Self {
        Self { job, by_process: HashMap::new() }
    }

    pub fn before_signal(&mut self, tracees: &Tracees, tracee: Tracee, signal: i32) -> io::Result<()> {
        let process = tracees.task(tracee).process;
        if !CORE_SIGNALS.contains(&signal) || self.by_process.contains_key(&process) {
            return Ok(());
        }
        let Some(paged) = tracees.space_of(tracee).paged() else { return Ok(()) };
        let Some(crash) = Crash::of(tracee)? else { return Ok(()) };
        if !procfs::catches(tracee.0, signal)? && !procfs::ignores(tracee.0, signal)? {
            lower_limit(tracee, paged, if crash.pattern.is_kernels { PAGE } else { NO_CORE })?;
            self.by_process
                .insert(process, Crash { signalled: Some((tracee, tracee.signal_information()?)), ..crash });
        }
        Ok(())
    }

    /// Returns whether the exiting thread is to stay stopped for now.
    pub fn hold_if_crashed(&mut self, tracees: &mut Tracees, tracee: Tracee) -> io::Result<bool> {
        if tracees.space_of(tracee).paged().is_none() {
            return Ok(false);
        }
        let (process, status) = (tracees.task(tracee).process, tracee.exit_status()?);
        if !CORE_SIGNALS.contains(&libc::WTERMSIG(status)) {
            return Ok(false);
        }
        // A seccomp filter kills without a stop. The kernel's file then has no memory, and ours replaces it.
        if !self.by_process.contains_key(&process) {
            self.by_process.extend(Crash::of(tracee)?.map(|crash| (process, crash)));
        }
        let Some(crash) = self.by_process.get_mut(&process) else { return Ok(false) };
        crash.held.push((tracee, status));
        tracees.task_mut(tracee).is_held_for_core = true;
        Ok(true)
    }

    /// As on Linux, `SIGKILL` cuts a core file short. The kernel drops that signal, since the process is already exiting.
    pub fn cut_short(&mut self, sender: Tracee, is_target: impl Fn(Tracee) -> bool) {
        for (&process, crash) in &mut self.by_process {
            crash.is_cut_short |= is_target(process) && procfs::may_signal(sender.0, process.0);
        }
    }

    /// Does a little for each core file that can be written. Returns whether more is left to do.
    pub fn write_core_files(&mut self, tracees: &mut Tracees, has_remote_write: bool) -> bool {
        // A leader whose stop at its exit we have missed is not reported until the others have gone.
        let is_running = |process| {
            let mut threads = tracees.tasks().filter(|(_, it)| it.process == process && !it.is_exiting());
            threads.any(|(thread, _)| thread != process || !procfs::has_exited(thread.0))
        };
        let dead: Vec<_> = self.by_process.keys().copied().filter(|&process| !is_running(process)).collect();
        let mut has_more = false;
        for process in dead {
            let mut crash = self.by_process.remove(&process).expect("it was just listed");
            crash.held.retain(|&(thread, _)| tracees.contains(thread));
            // As on Linux, a core that cannot be written is nobody's failure.
            if !self.job.memory.is_killed()
                && self.write_some(tracees, &mut crash, has_remote_write).unwrap_or(false)
            {
                self.by_process.insert(process, crash);
                has_more = true;
            } else {
                release(tracees, crash);
            }
        }
        has_more
    }

    /// Returns false at the end.
    fn write_some(&self, tracees: &Tracees, crash: &mut Crash, has_remote_write: bool) -> io::Result<bool> {
        let Some((faulting, status)) = crash.faulting_thread() else { return Ok(false) };
        let most_bytes = piece_bytes(tracees, has_remote_write);
        let (memory, space) = (tracees.memory_of(faulting), tracees.space_of(faulting));
        let Some(paged) = space.paged() else { return Ok(false) };
        let Some(file) = &mut crash.file else {
            let creation = match &mut crash.creation {
                Some(creation) => creation,
                none => none.insert(crash.pattern.create(faulting.0, libc::WTERMSIG(status))?),
            };
            let Ok(created) = creation.recv_timeout(FILE_TIMEOUT) else { return Ok(true) };
            let others = crash.held.iter().map(|(thread, _)| *thread).filter(|&thread| thread != faulting);
            let crashed = CrashedProcess {
                threads: &[faulting].into_iter().chain(others).collect::<Vec<_>>(),
                signal: libc::WTERMSIG(status),
                signal_information: crash
                    .signalled
                    .filter(|(thread, _)| *thread == faulting)
                    .map(|(_, it)| it),
                hidden: &paged.own_ranges(),
                limit_bytes: crash.limit_bytes,
            };
            crash.file = Some(CoreFile::begin(&crashed, created?)?);
            return Ok(true);
        };
        if !file.wait(FILE_TIMEOUT)? {
            return Ok(true);
        }
        if crash.is_cut_short {
            file.cut_short();
        }
        let Some(zeros) = file.copy_piece(&memory, most_bytes, || self.job.memory.is_killed())? else {
            return Ok(false);
        };
        // Pages that only we have touched must not count against the job's memory. A `vfork`'s parent may still run.
        if tracees.running_user(space).is_none() {
            zeros
                .iter()
                .filter(|it| it.end - it.start >= DISCARD_BYTES_MIN)
                .try_for_each(|it| paged.discard(it))?;
        }
        Ok(true)
    }
}

/// For a process that has a seccomp filter of its own, or is about to. That can kill it with no stop at which to lower its limit.
/// So if it is paged, the kernel is told to dump none of its memory, rather than zeros for the evicted pages.
pub fn empty_core_filter(space: &mut AddressSpace, user: Tracee) {
    if space.paged().is_some() && space.own_core_filter.is_none() {
        let own = sk_sys::procfs::read(user.0, "coredump_filter");
        space.own_core_filter = own.and_then(|digits| procfs::number(digits.trim(), 16)).ok();
        set_core_filter(user, 0);
    }
}

/// For a process that has left this space by an `execve`, and so is no longer paged.
pub fn restore_core_filter(former_space: &AddressSpace, process: Tracee) {
    former_space.own_core_filter.into_iter().for_each(|own| set_core_filter(process, own));
}

/// It fails only if the thread is gone, or the kernel makes no core files.
fn set_core_filter(thread: Tracee, kinds: u64) {
    _ = std::fs::write(format!("/proc/{}/coredump_filter", thread.0), kinds.to_string());
}

/// How much to copy at once. We must not wait for room that only we can free.
pub fn piece_bytes(tracees: &Tracees, has_remote_write: bool) -> u64 {
    let may_wait = !has_remote_write && !tracees.spaces().any(may_hold_up_eviction);
    if may_wait { PIECE_BYTES } else { MOST_WITHOUT_WAITING }
}

/// Whether some of its pages cannot leave until we have handled another stop.
fn may_hold_up_eviction(space: &AddressSpace) -> bool {
    space.layout_call.is_some() || matches!(space.memory, Memory::Forked(_))
}

fn release(tracees: &mut Tracees, Crash { held, .. }: Crash) {
    held.iter().for_each(|&(thread, _)| tracees.task_mut(thread).is_held_for_core = false);
    for (thread, _) in held {
        tracees.retire_if_ending(tracees.task(thread).space);
        _ = thread.resume(Resume::Freely, 0);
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
pub fn is_dumpable(thread: Tracee) -> bool {
    let owner = std::fs::metadata(format!("/proc/{}/status", thread.0)).map(|file| file.uid());
    owner.is_ok_and(|owner| own_id(thread.0, "Uid:").is_ok_and(|uid| uid == owner))
}
