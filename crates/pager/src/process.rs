//! The kernel's side of one address space.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rustix::process::{Pid, setpriority_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use sk_protocol::page::SpaceId;
use sk_sys::agent::{Agent, Syscall};
use sk_sys::pagemap::Pagemap;
use sk_sys::process_memory::ProcessMemory;
use sk_sys::scheduling;
use sk_sys::userfaultfd::{Features, Userfaultfd};
use zerocopy::IntoBytes;

use crate::job::NICENESS;
use crate::table::{Page, addresses_of};

/// Threads of the job wait for its agent, which should not in turn wait for the others.
const AGENT_SLICE: Duration = Duration::from_micros(400);

pub struct Process {
    pub id: SpaceId,
    pub uffd: Userfaultfd,
    pub features: Features,
    /// Held shared to read an event, and says whether a fork is under way.
    ///
    /// During a fork it is held exclusively from reading an event until that is dealt with. No fill is then
    /// half done when the fork's event is read, so the table that the child gets is exact.
    pub forking: RwLock<bool>,
    inside: OnceLock<Inside>,
}

/// What needs the space's agent, which a forked child gets a moment after it is born.
pub struct Inside {
    pub agent: Agent,
    pub memory: ProcessMemory,
    pub pagemap: Pagemap,
    /// Readers on different CPUs would contend for one descriptor's count.
    memory_files: [OnceLock<Option<File>>; 4],
    /// Held while the end of the agent's staging area receives evicted pages.
    pub move_target: Mutex<()>,
    agent_turn: Mutex<()>,
    pub staging_prepared: OnceLock<bool>,
    /// The addresses that each eviction is reading at this moment.
    pub being_copied: Mutex<Vec<Arc<[Range<u64>]>>>,
}

impl Process {
    pub fn new(id: SpaceId, uffd: Userfaultfd, features: Features) -> Self {
        Self { id, uffd, features, forking: RwLock::new(false), inside: OnceLock::new() }
    }

    pub fn attach(&self, agent: Agent) -> io::Result<()> {
        let _ = scheduling::set_slice(agent.pid(), AGENT_SLICE);
        let _ = setpriority_process(Pid::from_raw(agent.pid()), NICENESS);
        let (memory, pagemap) = (ProcessMemory::of(&agent), agent.by_pid(Pagemap::open)?);
        let inside = Inside {
            agent,
            memory,
            pagemap,
            memory_files: Default::default(),
            move_target: Mutex::new(()),
            agent_turn: Mutex::new(()),
            staging_prepared: OnceLock::new(),
            being_copied: Mutex::default(),
        };
        self.inside.set(inside).map_err(|_| io::ErrorKind::AlreadyExists.into())
    }

    pub fn is_attached(&self) -> bool {
        self.inside.get().is_some()
    }

    pub fn inside(&self) -> Option<&Inside> {
        self.inside.get()
    }

    /// Slower than [`Inside::memory`], but at an absent page it fails instead of waiting.
    ///
    /// On a mapping that a change has yet to register it would leave a page of zeros. So the caller must count among
    /// the space's `readers`, for whom changes wait.
    pub fn peek(&self, address: u64, into: &mut [u8]) -> bool {
        let Some(inside) = self.inside() else { return false };
        let file = &inside.memory_files[sched_getcpu() % inside.memory_files.len()];
        let memory = file.get_or_init(|| inside.agent.open_proc("mem").ok());
        memory.as_ref().is_some_and(|memory| rustix::io::pread(memory, &mut *into, address) == Ok(into.len()))
    }

    /// Makes the threads that wait for `pages` try again. It fails only when there are none left to wake.
    pub fn wake(&self, pages: &Range<Page>) {
        let _ = self.uffd.wake(addresses_of(pages));
    }
}

impl Inside {
    /// Has the agent make calls on the caller's CPU.
    ///
    /// Left to the scheduler, it and then the caller would each wake on some other poller's CPU, and now and then
    /// preempt one that holds the job's lock.
    pub fn run_here(&self, calls: &[Syscall], data: &[u8]) -> io::Result<Vec<i64>> {
        let _turn = self.agent_turn.lock();
        let agent = Pid::from_raw(self.agent.pid());
        let (ours, its) = (sched_getaffinity(None)?, sched_getaffinity(agent)?);
        let mut here = CpuSet::new();
        here.set(sched_getcpu());
        let confine = |caller, task| _ = [sched_setaffinity(None, caller), sched_setaffinity(agent, task)];
        confine(&here, &here);
        let results = self.agent.run(calls, data);
        confine(&ours, &its);
        results
    }

    /// Takes up to 512 runs of pages away from the program. Says which of them went.
    pub fn drop_pages(&self, runs: &[Range<u64>]) -> io::Result<Vec<bool>> {
        let vectors: Vec<[u64; 2]> = runs.iter().map(|run| [run.start, run.end - run.start]).collect();
        let advice = libc::MADV_DONTNEED as u64;
        // One call costs one TLB shootdown. Kernels before 6.13 refuse it, and take a call for each run.
        let all = [self.agent.pidfd_number() as u64, self.agent.data_address(), runs.len() as u64, advice];
        let result = self.run_here(&[Syscall::new(libc::SYS_process_madvise, &all)], vectors.as_bytes())?[0];
        let mut bytes = result.max(0) as u64;
        let done = vectors
            .iter()
            .map_while(|[_, length]| bytes.checked_sub(*length).map(|rest| bytes = rest))
            .count();
        let singly: Vec<_> = vectors[done..]
            .iter()
            .map(|&[start, length]| Syscall::new(libc::SYS_madvise, &[start, length, advice]))
            .collect();
        let results = self.agent.run(&singly, &[])?;
        Ok(std::iter::repeat_n(true, done).chain(results.iter().map(|&result| result == 0)).collect())
    }
}
