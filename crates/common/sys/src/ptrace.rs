//! Tracing with `PTRACE_SEIZE`. Every call must come from the thread that seized the first tracee.
//!
//! A tracee can be killed at any moment, so any request may fail with `ESRCH`; its death is reported
//! later all the same.

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;

pub use libc::user_regs_struct as Registers;
use nix::sys::uio::{RemoteIoVec, process_vm_readv, process_vm_writev};
use nix::unistd::Pid;
use rustix::process::{PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::seccomp::Instruction;

const REGISTER_SET_BYTES_MAX: usize = 64 << 10;

/// A traced thread, by its id in the tracer's pid namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tracee(pub i32);

/// Why a tracee stopped, or that it is gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// The filter trapped a call, which has not run yet.
    Trapped,
    /// The entry to or exit from a call, after [`Resume::ToSyscall`].
    Syscall,
    /// It made a thread or process, which [`Tracee::event_subject`] names.
    Cloned,
    /// It has a new program. [`Tracee::event_subject`] names the thread that asked for it.
    Executed,
    /// It is about to exit, and still has its address space.
    Exiting,
    /// It is new, was interrupted, or was continued; or, with `job_control`, its process is stopped.
    Paused {
        job_control: bool,
    },
    /// A signal is about to be delivered.
    Signal(i32),
    Dead,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resume {
    Freely,
    /// Until the next entry to or exit from a call.
    ToSyscall,
    /// For one instruction, after which it gets `SIGTRAP`.
    OneStep,
    /// Not at all, until `SIGCONT`.
    WhenContinued,
}

impl Stop {
    fn decode(status: i32) -> Self {
        if !libc::WIFSTOPPED(status) {
            return Self::Dead;
        }
        let signal = libc::WSTOPSIG(status);
        match status >> 16 {
            libc::PTRACE_EVENT_SECCOMP => Self::Trapped,
            libc::PTRACE_EVENT_FORK | libc::PTRACE_EVENT_VFORK | libc::PTRACE_EVENT_CLONE => Self::Cloned,
            libc::PTRACE_EVENT_EXEC => Self::Executed,
            libc::PTRACE_EVENT_EXIT => Self::Exiting,
            libc::PTRACE_EVENT_STOP => Self::Paused { job_control: signal != libc::SIGTRAP },
            _ if signal == libc::SIGTRAP | 0x80 => Self::Syscall,
            _ => Self::Signal(signal),
        }
    }
}

/// Reports the next stop of `which`, or of any of this thread's tracees.
///
/// Gives `None` if a signal ended the wait, or if there is nothing to report and `block` is false.
/// Fails with `ECHILD` when no such tracee is left.
pub fn wait(which: Option<Tracee>, block: bool) -> io::Result<Option<(Tracee, Stop)>> {
    let flags = libc::__WALL | libc::__WNOTHREAD | if block { 0 } else { libc::WNOHANG };
    let mut status = 0;
    // SAFETY: `status` is a live integer.
    match check(unsafe { libc::waitpid(which.map_or(-1, |tracee| tracee.0), &mut status, flags) }.into()) {
        Ok(0) => Ok(None),
        Ok(id) => Ok(Some((Tracee(id as i32), Stop::decode(status)))),
        Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(None),
        Err(error) => Err(error),
    }
}

/// As [`wait`], but a dead thread is left for [`Tracee::reap`], and is reported again until then.
pub fn wait_without_reaping(which: Option<Tracee>, block: bool) -> io::Result<Option<(Tracee, Stop)>> {
    let (kind, id) = which.map_or((libc::P_ALL, 0), |tracee| (libc::P_PID, tracee.0 as u32));
    let ask = |kind, id, flags| {
        // SAFETY: a `siginfo_t` may be all zeros, and the call fills in one of a child's, or leaves it so.
        unsafe {
            let mut found: libc::siginfo_t = std::mem::zeroed();
            check(libc::waitid(kind, id, &mut found, flags | libc::__WALL | libc::__WNOTHREAD).into())?;
            io::Result::Ok((found.si_pid(), found.si_code, found.si_status()))
        }
    };
    loop {
        let id = match ask(kind, id, libc::WEXITED | libc::WNOWAIT | if block { 0 } else { libc::WNOHANG }) {
            Ok((0, ..)) => return Ok(None),
            Ok((id, libc::CLD_TRAPPED, _)) => id,
            Ok((id, ..)) => return Ok(Some((Tracee(id), Stop::Dead))),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Ok(None),
            Err(error) => return Err(error),
        };
        // This takes only a stop, which a kill may have ended meanwhile.
        if let Ok((1.., _, status)) = ask(libc::P_PID, id as u32, libc::WSTOPPED | libc::WNOHANG) {
            return Ok(Some((Tracee(id), Stop::decode(status << 8 | 0x7f))));
        }
    }
}

/// A pid namespace below ours.
pub struct PidNamespace(File);

impl PidNamespace {
    /// Its id for the task that we call `id`.
    pub fn id_of(&self, id: i32) -> io::Result<i32> {
        self.translate(libc::NS_GET_PID_IN_PIDNS, id)
    }

    fn translate(&self, request: libc::Ioctl, id: i32) -> io::Result<i32> {
        // SAFETY: both requests take a plain number.
        check(unsafe { libc::ioctl(self.0.as_raw_fd(), request, id as libc::c_ulong) }.into())
            .map(|id| id as i32)
    }
}

impl Tracee {
    /// For a dead thread. Only now does its parent hear of its process's end. It does nothing the second time.
    pub fn reap(self) {
        _ = wait(Some(self), false);
    }

    /// Traces a process and all that it starts. They are killed if the calling thread ends.
    pub fn seize(pid: i32) -> io::Result<Self> {
        let options = libc::PTRACE_O_EXITKILL
            | libc::PTRACE_O_TRACESYSGOOD
            | libc::PTRACE_O_TRACESECCOMP
            | libc::PTRACE_O_TRACEFORK
            | libc::PTRACE_O_TRACEVFORK
            | libc::PTRACE_O_TRACECLONE
            | libc::PTRACE_O_TRACEEXEC
            | libc::PTRACE_O_TRACEEXIT;
        Self(pid).command(libc::PTRACE_SEIZE, options as usize).map(|()| Self(pid))
    }

    /// Lets it go on. At a [`Stop::Signal`], `signal` is the one to deliver, or 0.
    pub fn resume(self, how: Resume, signal: i32) -> io::Result<()> {
        let request = match how {
            Resume::Freely => libc::PTRACE_CONT,
            Resume::ToSyscall => libc::PTRACE_SYSCALL,
            Resume::OneStep => libc::PTRACE_SINGLESTEP,
            Resume::WhenContinued => libc::PTRACE_LISTEN,
        };
        self.command(request, signal as usize)
    }

    /// For any stop but [`Stop::Exiting`]. A kill takes a thread from its stop to that one, which it must not be let past.
    ///
    /// No request makes the two steps one, so a kill just between them still costs that stop.
    pub fn resume_unless_killed(self, how: Resume, signal: i32) -> io::Result<()> {
        let at_exit = libc::PTRACE_EVENT_EXIT << 8 | libc::SIGTRAP;
        let is_exit =
            |[number, code, ..]: [u64; 16]| (number as i32, code as i32) == (libc::SIGTRAP, at_exit);
        // A program can send itself that signal, with any code.
        if signal != libc::SIGTRAP && self.signal_information().is_ok_and(is_exit) {
            return Err(io::Error::from_raw_os_error(libc::ESRCH));
        }
        self.resume(how, signal)
    }

    /// Asks for a [`Stop::Paused`] before it next runs its own code. Any other stop cancels the request.
    pub fn interrupt(self) -> io::Result<()> {
        self.command(libc::PTRACE_INTERRUPT, 0)
    }

    /// Sends a signal to this thread alone.
    pub fn send_signal(self, signal: i32) -> io::Result<()> {
        // SAFETY: the call takes plain numbers.
        check(unsafe { libc::syscall(libc::SYS_tkill, self.0, signal) }).map(drop)
    }

    pub fn registers(self) -> io::Result<Registers> {
        // SAFETY: this request fills a `user_regs_struct`.
        unsafe { self.get(libc::PTRACE_GETREGS, 0) }
    }

    pub fn set_registers(self, registers: &Registers) -> io::Result<()> {
        // SAFETY: this request only reads a `user_regs_struct`.
        check(unsafe { libc::ptrace(libc::PTRACE_SETREGS, self.0, 0usize, registers) }).map(drop)
    }

    /// The registers that the note of this `kind` holds in a core file.
    pub fn register_set(self, kind: u32) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0u8; REGISTER_SET_BYTES_MAX];
        let mut vector = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: bytes.len() };
        // SAFETY: this request fills at most the vector's length, and then sets that to what it filled.
        check(unsafe { libc::ptrace(libc::PTRACE_GETREGSET, self.0, kind as usize, &raw mut vector) })?;
        bytes.truncate(vector.iov_len);
        Ok(bytes)
    }

    pub fn set_register_set(self, kind: u32, bytes: &[u8]) -> io::Result<()> {
        let mut vector = libc::iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() };
        // SAFETY: this request only reads the vector's bytes, and then sets its length to what it read.
        check(unsafe { libc::ptrace(libc::PTRACE_SETREGSET, self.0, kind as usize, &raw mut vector) })
            .map(drop)
    }

    /// The word at this offset in its `struct user`.
    pub fn user_word(self, offset: usize) -> io::Result<u64> {
        let mut word = 0u64;
        // SAFETY: made directly, this request fills one word.
        check(unsafe {
            libc::syscall(
                libc::SYS_ptrace,
                libc::PTRACE_PEEKUSER as u64,
                self.0 as i64,
                offset,
                &raw mut word,
            )
        })?;
        Ok(word)
    }

    pub fn set_user_word(self, offset: usize, word: u64) -> io::Result<()> {
        // SAFETY: this request takes plain numbers.
        check(unsafe { libc::ptrace(libc::PTRACE_POKEUSER, self.0, offset, word) }).map(drop)
    }

    /// At a [`Stop::Syscall`]: whether that is the entry.
    pub fn is_entering_call(self) -> io::Result<bool> {
        self.event_message().map(|it| it == linux_raw_sys::ptrace::PTRACE_EVENTMSG_SYSCALL_ENTRY.into())
    }

    /// At a [`Stop::Exiting`]: its status, as `waitpid` will give it.
    pub fn exit_status(self) -> io::Result<i32> {
        self.event_subject().map(|message| message.0)
    }

    pub fn event_subject(self) -> io::Result<Tracee> {
        self.event_message().map(|id| Tracee(id as i32))
    }

    /// At a [`Stop::Trapped`] this is the data that the filter returned.
    pub fn event_message(self) -> io::Result<u64> {
        // SAFETY: this request fills an unsigned long.
        unsafe { self.get(libc::PTRACE_GETEVENTMSG, 0) }
    }

    /// One of its seccomp filters. The oldest has the index 0, whatever ptrace(2) says (`get_nth_filter`).
    pub fn seccomp_filter(self, index: usize) -> io::Result<Vec<Instruction>> {
        let request = linux_raw_sys::ptrace::PTRACE_SECCOMP_GET_FILTER;
        let mut filter = Vec::<Instruction>::with_capacity(libc::BPF_MAXINSNS as usize);
        // SAFETY: no filter is longer than this capacity, and the request returns how many instructions it has filled.
        unsafe {
            let length = check(libc::ptrace(request, self.0, index, filter.as_mut_ptr()))?;
            filter.set_len(length as usize);
        }
        Ok(filter)
    }

    pub fn blocked_signals(self) -> io::Result<u64> {
        // SAFETY: this request fills as many bytes as we say.
        unsafe { self.get(libc::PTRACE_GETSIGMASK, size_of::<u64>()) }
    }

    pub fn set_blocked_signals(self, mask: u64) -> io::Result<()> {
        // SAFETY: this request only reads as many bytes as we say.
        check(unsafe { libc::ptrace(libc::PTRACE_SETSIGMASK, self.0, size_of::<u64>(), &mask) }).map(drop)
    }

    /// At a [`Stop::Signal`] for `SIGBUS`: the address, if the cause may be a poisoned page. Which code the kernel
    /// gives for that depends on `CONFIG_MEMORY_FAILURE`.
    pub fn poisoned_address(self) -> io::Result<Option<u64>> {
        let [_, code, address, ..] = self.signal_information()?;
        Ok(matches!(code as i32, libc::BUS_ADRERR | libc::BUS_MCEERR_AR).then_some(address))
    }

    /// At a [`Stop::Signal`]: changes the `si_code` that the handler will see.
    pub fn set_signal_code(self, code: i32) -> io::Result<()> {
        let mut information = self.signal_information()?;
        information[1] = code as u32 as u64;
        // SAFETY: this request only reads a `siginfo_t`, which is 128 bytes.
        check(unsafe { libc::ptrace(libc::PTRACE_SETSIGINFO, self.0, 0usize, &information) }).map(drop)
    }

    /// Whether it is at a [`Stop::Signal`], reported or not. The codes of other stops are above those of signals.
    pub fn has_taken_signal(self) -> bool {
        self.signal_information().is_ok_and(|[_, code, ..]| code as i32 <= libc::SI_KERNEL)
    }

    /// At a [`Stop::Signal`]: its `siginfo_t`.
    pub fn signal_information(self) -> io::Result<[u64; 16]> {
        // SAFETY: this request fills a `siginfo_t`, which is 128 bytes.
        unsafe { self.get(libc::PTRACE_GETSIGINFO, 0) }
    }

    /// The address of its `struct rseq`, or 0.
    pub fn rseq_area(self) -> io::Result<u64> {
        // SAFETY: this request fills as many bytes as we say, and the address comes first.
        unsafe { self.get::<[u64; 1]>(libc::PTRACE_GET_RSEQ_CONFIGURATION, size_of::<u64>()) }.map(|[at]| at)
    }

    /// The address of its `struct robust_list_head`, or 0.
    pub fn robust_list(self) -> io::Result<u64> {
        let (mut head, mut length) = (0u64, 0usize);
        // SAFETY: the call fills two words, both live.
        check(unsafe { libc::syscall(libc::SYS_get_robust_list, self.0, &mut head, &mut length) })?;
        Ok(head)
    }

    /// Reads its memory as it would itself, which waits for evicted pages.
    pub fn read(self, address: u64, into: &mut [u8]) -> io::Result<()> {
        let remote = RemoteIoVec { base: address as usize, len: into.len() };
        whole(process_vm_readv(Pid::from_raw(self.0), &mut [IoSliceMut::new(into)], &[remote])?, remote.len)
    }

    pub fn read_words<const N: usize>(self, address: u64) -> io::Result<[u64; N]> {
        let mut words = [[0; 8]; N];
        self.read(address, words.as_flattened_mut())?;
        Ok(words.map(u64::from_ne_bytes))
    }

    /// Writes its memory. The page is briefly pinned, so the caller must keep it from being evicted.
    pub fn write(self, address: u64, bytes: &[u8]) -> io::Result<()> {
        let remote = RemoteIoVec { base: address as usize, len: bytes.len() };
        whole(process_vm_writev(Pid::from_raw(self.0), &[IoSlice::new(bytes)], &[remote])?, remote.len)
    }

    /// Faults a page in as a store would, if it can be, and stores nothing.
    pub fn make_writable(self, address: u64) {
        let byte_at = |address: u64| libc::iovec { iov_base: address as *mut _, iov_len: 1 };
        // SAFETY: the kernel gets the remote page, and then fails to read our address 0.
        unsafe { libc::process_vm_writev(self.0, &byte_at(0), 1, &byte_at(address), 1, 0) };
    }

    /// Our own descriptor for one of its open files.
    pub fn descriptor(self, number: i32) -> io::Result<OwnedFd> {
        let id = rustix::process::Pid::from_raw(self.0).ok_or(io::ErrorKind::NotFound)?;
        let thread = pidfd_open(id, PidfdFlags::from_bits_retain(libc::PIDFD_THREAD))?;
        Ok(pidfd_getfd(thread, number, PidfdGetfdFlags::empty())?)
    }

    /// Writes its memory even where it cannot itself.
    pub fn patch(self, address: u64, bytes: &[u8]) -> io::Result<()> {
        File::options().write(true).open(format!("/proc/{}/mem", self.0))?.write_all_at(bytes, address)
    }

    /// Our id for the task that its namespace calls `id`.
    pub fn resolve(self, id: i32) -> io::Result<i32> {
        self.pid_namespace()?.translate(libc::NS_GET_PID_FROM_PIDNS, id)
    }

    /// Whether the task that we call `id` is in its pid namespace.
    pub fn can_see(self, id: i32) -> bool {
        self.pid_namespace().and_then(|namespace| namespace.id_of(id)).is_ok()
    }

    pub fn pid_namespace(self) -> io::Result<PidNamespace> {
        File::open(format!("/proc/{}/ns/pid", self.0)).map(PidNamespace)
    }

    fn command(self, request: libc::c_uint, value: usize) -> io::Result<()> {
        // SAFETY: callers pass only requests that take a plain number.
        check(unsafe { libc::ptrace(request, self.0, 0usize, value) }).map(drop)
    }

    /// # Safety
    /// On success `request` must fill exactly one `T`.
    unsafe fn get<T>(self, request: libc::c_uint, argument: usize) -> io::Result<T> {
        let mut value = MaybeUninit::<T>::uninit();
        // SAFETY: by the caller's promise.
        unsafe {
            check(libc::ptrace(request, self.0, argument, value.as_mut_ptr()))?;
            Ok(value.assume_init())
        }
    }
}

fn check(result: libc::c_long) -> io::Result<libc::c_long> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

fn whole(done: usize, wanted: usize) -> io::Result<()> {
    if done == wanted { Ok(()) } else { Err(io::Error::from_raw_os_error(libc::EFAULT)) }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn a_thread_that_is_killed_in_one_stop_is_not_resumed_past_the_next() {
        for signal in [0, libc::SIGUSR1] {
            let mut child = Command::new("sleep").arg("600").spawn().unwrap();
            let tracee = Tracee::seize(child.id() as i32).unwrap();
            tracee.interrupt().unwrap();
            wait(Some(tracee), true).unwrap();
            child.kill().unwrap();
            while tracee.registers().is_err() {
                std::thread::yield_now();
            }
            assert!(tracee.resume_unless_killed(Resume::Freely, signal).is_err());
            assert_eq!(wait(Some(tracee), true).unwrap(), Some((tracee, Stop::Exiting)));
            tracee.resume(Resume::Freely, 0).unwrap();
            child.wait().unwrap();
        }
    }
}
