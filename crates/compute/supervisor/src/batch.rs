//! Has a stopped thread make many calls for us at the cost of one stop, to describe its process or to rebuild it.
//!
//! The calls and their data go in a *workspace*, which is mapped for a while where an agent's area could be. The filter
//! lets layout calls from there pass, so the pager hears of none of them.

use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use sk_sys::agent::{Area, FINAL_CALL, checked};
use sk_sys::call_table::{self, Entry};
use sk_sys::ptrace::{Registers, Resume, Stop, Tracee};
use sk_sys::seccomp::NotificationFd;
use zerocopy::IntoBytes;

use crate::addresses::{PAGE, overlap};
use crate::procfs;
use crate::registers::{answered, replaced};
use crate::stops::{Stops, killed};

const WORKSPACE_BYTES: u64 = 32 << 20;
/// Enough to describe a light process, whose limits may leave room for no more.
const SMALL_WORKSPACE_BYTES: u64 = 4 << 20;
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
const ENTRIES_AT_ONCE: usize = 1024;
const DATA_OFFSET: u64 = PAGE + (ENTRIES_AT_ONCE * size_of::<Entry>()) as u64;

/// A page of code, a table of calls, and their data.
#[derive(Clone, Copy)]
pub struct Workspace {
    start: u64,
    bytes: u64,
}

impl Workspace {
    /// Finds a place outside all that is `taken`. It never takes the one that agents prefer.
    pub fn outside<'a>(taken: impl Iterator<Item = &'a Range<u64>> + Clone) -> io::Result<Self> {
        let is_free = |area: &&Area| taken.clone().all(|range| overlap(range, &area.range()).is_none());
        let area = Area::CANDIDATES[1..].iter().rfind(is_free);
        area.map(|area| Self { start: area.entry(), bytes: WORKSPACE_BYTES })
            .ok_or_else(|| io::Error::other("its address space is too crowded"))
    }

    pub fn small(self) -> Self {
        Self { bytes: SMALL_WORKSPACE_BYTES, ..self }
    }

    pub fn range(self) -> Range<u64> {
        self.start..self.start + self.bytes
    }

    /// Many pages are free from here on, and they touch no other mapping.
    pub fn free_place(self) -> u64 {
        self.range().end + PAGE
    }

    /// `map` must call `mmap` in the tracee's address space, and give its raw result.
    pub fn install(self, tracee: Tracee, mut map: impl FnMut(&[u64]) -> io::Result<i64>) -> io::Result<()> {
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE | libc::MAP_FIXED_NOREPLACE;
        let parts =
            [(self.start, PAGE, libc::PROT_EXEC), (self.table(), self.bytes - PAGE, libc::PROT_WRITE)];
        for (start, bytes, access) in parts {
            checked(map(&[start, bytes, (libc::PROT_READ | access) as u64, flags as u64, u64::MAX, 0])?)?;
        }
        tracee.patch(self.start, call_table::code())
    }

    fn table(self) -> u64 {
        self.start + PAGE
    }
}

/// Calls that are to be made in order. A failure does not keep the later ones from being made.
pub struct Batch {
    entries: Vec<Entry>,
    may_fail: Vec<bool>,
    data: Vec<u8>,
    data_address: u64,
}

/// Names one call of a batch.
#[derive(Clone, Copy)]
pub struct Ticket(usize);

/// What the calls of a batch have returned and stored.
pub struct Results(Batch);

impl Batch {
    /// Returns the address that the bytes will have.
    pub fn put(&mut self, bytes: &[u8]) -> u64 {
        let start = self.data.len().next_multiple_of(8);
        self.data.resize(start, 0);
        self.data.extend(bytes);
        self.data_address + start as u64
    }

    pub fn put_words(&mut self, words: &[u64]) -> u64 {
        self.put(words.as_bytes())
    }

    /// Makes room for a call's result.
    pub fn reserve(&mut self, words: usize) -> u64 {
        self.put_words(&vec![0; words])
    }

    /// If this call fails, the batch does. Arguments that are not given are zero.
    pub fn call(&mut self, number: i64, arguments: &[u64]) -> Ticket {
        self.add(number, arguments, false)
    }

    pub fn try_call(&mut self, number: i64, arguments: &[u64]) -> Ticket {
        self.add(number, arguments, true)
    }

    pub fn prctl(&mut self, option: i32, arguments: &[u64]) -> Ticket {
        self.call(libc::SYS_prctl, &[&[option as u64], arguments].concat())
    }

    /// Sets where `/proc` and `brk` take the code, the data, the heap, the stack, the arguments and the environment to be.
    pub fn set_landmarks(&mut self, landmarks: &[u64], auxiliary_vector: &[u8]) {
        // The last field of `struct prctl_mm_map` is -1, which keeps the program's file.
        let vector = [self.put(auxiliary_vector), auxiliary_vector.len() as u64 | u64::from(u32::MAX) << 32];
        let map = [landmarks, &vector].concat();
        let address = self.put_words(&map);
        self.prctl(libc::PR_SET_MM, &[libc::PR_SET_MM_MAP as u64, address, size_of_val(&map[..]) as u64]);
    }

    fn add(&mut self, number: i64, arguments: &[u64], may_fail: bool) -> Ticket {
        let mut entry = [number as u64, 0, 0, 0, 0, 0, 0, 0];
        entry[1..=arguments.len()].copy_from_slice(arguments);
        self.entries.push(entry);
        self.may_fail.push(may_fail);
        Ticket(self.entries.len() - 1)
    }
}

impl Results {
    /// Zero if the call has failed.
    pub fn value(&self, call: Ticket) -> u64 {
        self.outcome(call).unwrap_or(0)
    }

    pub fn outcome(&self, call: Ticket) -> io::Result<u64> {
        checked(self.0.entries[call.0][7] as i64)
    }

    pub fn words<const N: usize>(&self, address: u64) -> [u64; N] {
        let words = self.0.data[(address - self.0.data_address) as usize..].as_chunks().0;
        std::array::from_fn(|index| u64::from_ne_bytes(words[index]))
    }
}

/// A stopped thread whose signals are blocked, and whose registers we may spoil. After a batch it is at a trapped call.
pub struct Caller<'a> {
    pub stops: &'a mut Stops,
    pub tracee: Tracee,
    pub workspace: Workspace,
}

impl Caller<'_> {
    /// The thread makes the calls for that from the `syscall` at `instruction`.
    pub fn install_workspace(&mut self, instruction: u64) -> io::Result<()> {
        let (tracee, workspace) = (self.tracee, self.workspace);
        workspace.install(tracee, |arguments| self.call_from(instruction, libc::SYS_mmap, arguments))
    }

    /// The same holds here.
    pub fn remove_workspace(&mut self, instruction: u64) -> io::Result<()> {
        let Workspace { start, bytes } = self.workspace;
        checked(self.call_from(instruction, libc::SYS_munmap, &[start, bytes])?).map(drop)
    }

    /// Makes one call without the workspace, and returns its raw result.
    fn call_from(&mut self, instruction: u64, number: i64, arguments: &[u64]) -> io::Result<i64> {
        let idle = answered(&self.tracee.registers()?, FINAL_CALL);
        self.tracee.set_registers(&Registers { rip: instruction, ..idle })?;
        self.run_until(Resume::Freely, Stop::Trapped)?;
        self.swap_call(number, arguments)?;
        self.finish_call()
    }

    pub fn batch(&self) -> Batch {
        let data_address = self.workspace.start + DATA_OFFSET;
        Batch { entries: Vec::new(), may_fail: Vec::new(), data: Vec::new(), data_address }
    }

    pub fn run(&mut self, mut batch: Batch) -> io::Result<Results> {
        self.tracee.write(batch.data_address, &batch.data)?;
        for entries in batch.entries.chunks_mut(ENTRIES_AT_ONCE) {
            self.run_table(entries, || Ok(()))?;
        }
        self.tracee.read(batch.data_address, &mut batch.data)?;
        for (&[number, first, .., result], _) in batch.entries.iter().zip(&batch.may_fail).filter(|it| !it.1)
        {
            let explain = |error: io::Error| {
                io::Error::new(error.kind(), format!("system call {number}({first:#x}, ...) failed: {error}"))
            };
            checked(result as i64).map_err(explain)?;
        }
        Ok(Results(batch))
    }

    fn run_table(
        &mut self,
        entries: &mut [Entry],
        meanwhile: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let (tracee, code, table) = (self.tracee, self.workspace.start, self.workspace.table());
        tracee.write(table, entries.as_bytes())?;
        let idle = answered(&tracee.registers()?, 0);
        tracee.set_registers(&Registers {
            rip: code,
            rbx: table,
            r12: entries.len() as u64,
            eflags: 0,
            ..idle
        })?;
        tracee.resume_unless_killed(Resume::Freely, 0)?;
        meanwhile()?;
        self.wait_for(Resume::Freely, Stop::Trapped)?;
        // Calls that the filter traps on the way are simply let through.
        while tracee.registers()?.rip != code + call_table::end_offset() {
            self.run_until(Resume::Freely, Stop::Trapped)?;
        }
        tracee.read(table, entries.as_mut_bytes())
    }

    /// `area` is laid out as `xsave` does. The thread's process must have asked for any AMX tiles in it.
    ///
    /// The thread loads them itself. Linux makes room for a thread's tiles only when that first uses them, as this does, and
    /// until then refuses them from a tracer (`validate_user_xstate_header` in `arch/x86/kernel/fpu/xstate.c`).
    pub fn load_extended_registers(&mut self, area: &[u8]) -> io::Result<()> {
        const { assert!(DATA_OFFSET.is_multiple_of(call_table::AREA_ALIGNMENT)) };
        let (rip, rbx) =
            (self.workspace.start + call_table::loader_offset(), self.workspace.start + DATA_OFFSET);
        self.tracee.write(rbx, area)?;
        self.tracee.set_registers(&Registers {
            rip,
            rbx,
            eflags: 0,
            ..answered(&self.tracee.registers()?, 0)
        })?;
        self.run_until(Resume::Freely, Stop::Trapped)
    }

    /// Gives the thread one of our files, at `place`. It fails if a signal stops or kills the thread first.
    pub fn lend(&mut self, listener: &NotificationFd, file: OwnedFd, place: u64) -> io::Result<()> {
        let pid = self.tracee.0;
        let answer = || {
            // A pidfd shows no stop, and a tracee stops even on its way out. So a thread closes this pipe at either.
            let ((given_up, is_running), (_waiting, answered)) = (io::pipe()?, mpsc::channel::<()>());
            std::thread::Builder::new().name("lender".into()).spawn(move || {
                while answered.recv_timeout(LOOK_INTERVAL) == Err(RecvTimeoutError::Timeout)
                    && !procfs::is_still(pid)
                    && !procfs::has_exited(pid)
                {}
                drop(is_running);
            })?;
            listener.add_descriptors(pid, given_up.as_fd(), &[(file.as_fd(), place)])
        };
        self.run_table(&mut [[NotificationFd::CALL as u64, 0, 0, 0, 0, 0, 0, 0]], answer)
    }

    /// Brings the thread from any stop to one where its call can be swapped.
    pub fn reach_trap(&mut self) -> io::Result<()> {
        self.call(libc::SYS_getpid, &[]).map(drop)
    }

    /// Makes the calls that `fill` adds to a batch.
    pub fn make(&mut self, fill: impl FnOnce(&mut Batch)) -> io::Result<()> {
        let mut batch = self.batch();
        fill(&mut batch);
        self.run(batch).map(drop)
    }

    pub fn call(&mut self, number: i64, arguments: &[u64]) -> io::Result<u64> {
        let mut batch = self.batch();
        let call = batch.call(number, arguments);
        Ok(self.run(batch)?.value(call))
    }

    /// Swaps the call at which the thread is trapped for another, which runs when the thread is resumed.
    pub fn swap_call(&mut self, number: i64, arguments: &[u64]) -> io::Result<()> {
        self.tracee.set_registers(&replaced(&self.tracee.registers()?, number, arguments))
    }

    /// Lets that call run to its exit, and returns its raw result.
    pub fn finish_call(&mut self) -> io::Result<i64> {
        self.run_until(Resume::ToSyscall, Stop::Syscall)?;
        Ok(self.tracee.registers()?.rax as i64)
    }

    /// A call that ends before the `wanted` stop has failed, and gives its error.
    pub fn run_until(&mut self, how: Resume, wanted: Stop) -> io::Result<()> {
        self.tracee.resume_unless_killed(how, 0)?;
        self.wait_for(how, wanted)
    }

    /// The same, for a thread that has been resumed already.
    pub fn wait_for(&mut self, how: Resume, wanted: Stop) -> io::Result<()> {
        loop {
            let signal = match self.stops.next_of(self.tracee)? {
                stop if stop == wanted => return Ok(()),
                Stop::Paused { .. } => 0,
                Stop::Signal(libc::SIGSTOP) => libc::SIGSTOP,
                Stop::Signal(signal) => {
                    return Err(io::Error::other(format!("a thread got signal {signal}")));
                }
                Stop::Syscall => return checked(self.tracee.registers()?.rax as i64).and(Err(killed())),
                stop => {
                    self.stops.put_back(self.tracee, stop);
                    return Err(killed());
                }
            };
            self.tracee.resume_unless_killed(how, signal)?;
        }
    }
}
