//! The kernel's side of one address space.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use rustix::process::{Pid, setpriority_process};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use sk_cache::table::{PAGE, Page, addresses_of, pages_of};
use sk_cache::{Frame, HeldFrames, Kept, Piece, Slot, Stop, Stopped};
use sk_protocol::page::{PAGE_BYTES, REGION_BYTES};
use sk_sys::agent::{Agent, MAX_WORDS, MIN_WORDS, Syscall, checked};
use sk_sys::frame_pipe::MOST_FRAMES;
use sk_sys::pagemap::Pagemap;
use sk_sys::process_memory::ProcessMemory;
use sk_sys::scheduling;
use sk_sys::userfaultfd::{MOVE, MOVE_WITHOUT_WAKING, Userfaultfd};
use sk_time_budget::time;
use zerocopy::IntoBytes;

use crate::crowd::Crowd;
use crate::held_frames::Pipes;
use crate::past_end::PastEnd;

/// The job's threads wait for ours, so ours go first. They use the job's CPUs, and take from no other job.
pub const NICENESS: i32 = -10;
/// Threads of the job wait for its agent, which should not in turn wait for the others.
const AGENT_SLICE: Duration = Duration::from_micros(400);
/// Sleeping for the agent would let this CPU halt, and waking it takes longer than most requests.
const SPIN_FOR_AGENT: Duration = Duration::from_micros(400);
const EVENTS_TIMEOUT: Duration = Duration::from_millis(5);
/// The huge pages of the agent's staging area.
const SLOTS: u8 = 32;
/// Prefetches leave some slots for faults.
const SLOTS_FOR_FAULTS: usize = 8;
/// A space gives up on huge pages when its failures outnumber its successes by this many.
const MOST_FAILURES: u32 = 16;

/// Aligned so that its count of references, which every fault changes, is on another cache line.
#[repr(align(128))]
pub struct Process {
    pub uffd: Userfaultfd,
    pub crowd: Crowd,
    pipes: Arc<Pipes>,
    inside: OnceLock<Inside>,
    pub past_end: Mutex<PastEnd>,
}

/// What needs the space's agent, which a forked child gets a moment after it is born.
pub struct Inside {
    pub agent: Agent,
    pub pagemap: Pagemap,
    memory: ProcessMemory,
    /// Readers on different CPUs would contend for one descriptor's count.
    memory_files: [OnceLock<Option<File>>; 4],
    /// The CPU that the agent is kept on. No page leaves the process while this is held.
    agent_cpu: Mutex<Option<usize>>,
    staging: Mutex<Staging>,
    has_huge_slots: OnceLock<bool>,
    /// What each eviction is reading at this moment.
    being_read: Mutex<Vec<Arc<[Range<u64>]>>>,
}

/// While a thread has this, the agent works for nobody else, and stays on one CPU.
type Turn<'a> = MutexGuard<'a, Option<usize>>;

struct Staging {
    free: Vec<Slot>,
    failures: u32,
}

impl Process {
    pub fn new(uffd: Userfaultfd, pipes: Arc<Pipes>) -> Self {
        Self { uffd, crowd: Crowd::default(), pipes, inside: OnceLock::new(), past_end: Mutex::default() }
    }

    pub fn attach(&self, agent: Agent) -> io::Result<()> {
        let _ = scheduling::set_slice(agent.pid(), AGENT_SLICE);
        let _ = setpriority_process(Pid::from_raw(agent.pid()), NICENESS);
        let slots = if agent.has_staging() { SLOTS } else { 0 };
        let inside = Inside {
            memory: ProcessMemory::of(&agent),
            pagemap: agent.by_pid(Pagemap::open)?,
            agent,
            memory_files: Default::default(),
            agent_cpu: Mutex::new(None),
            staging: Mutex::new(Staging { free: (0..slots).map(Slot).collect(), failures: 0 }),
            has_huge_slots: OnceLock::new(),
            being_read: Mutex::default(),
        };
        self.inside.set(inside).map_err(|_| io::ErrorKind::AlreadyExists.into())
    }

    pub fn inside(&self) -> io::Result<&Inside> {
        self.inside.get().ok_or_else(|| io::ErrorKind::NotConnected.into())
    }

    /// If `page` is missing while an eviction reads it, that eviction waits for itself. This ends the wait, and says so.
    ///
    /// It takes a job that has taken over its agent. A fault's thread id cannot tell us, as each thread gives the one
    /// from its own pid namespace.
    pub fn fail_own_read(&self, page: Page) -> bool {
        let (Ok(inside), address) = (self.inside(), page * PAGE) else { return false };
        // Until this is unlocked the eviction cannot drop the page. So if the fault is stale, poisoning fails.
        let reads = inside.being_read.lock();
        reads.iter().any(|runs| runs.iter().any(|run| run.contains(&address)))
            && self.uffd.poison(address..address + PAGE).is_ok()
    }
}

impl sk_cache::Process for Process {
    fn install(&self, piece: &Piece) -> Result<(), Stopped> {
        let _timer = time!("install: copy", piece.contents.len() / PAGE_BYTES);
        self.uffd.install(piece.first * PAGE, piece.contents, piece.is_protected).map_err(|stop| Stopped {
            pages: stop.bytes / PAGE_BYTES,
            why: match stop.error.raw_os_error() {
                Some(libc::EEXIST) => Stop::Exists,
                Some(libc::ENOENT) => Stop::Split,
                _ => Stop::Refused,
            },
        })
    }

    fn poison(&self, page: Page) -> io::Result<()> {
        self.past_end.lock().poisoned.push(page);
        self.uffd.poison(addresses_of(&(page..page + 1)))
    }

    fn may_fail_past_end(&self) -> bool {
        self.past_end.lock().admit(Instant::now())
    }

    fn wake(&self, pages: &Range<Page>) {
        self.crowd.wake(&self.uffd, addresses_of(pages));
    }

    /// The kernel refuses until a thread that has reported a `fork` or an `mremap` has run again. Giving up at once
    /// would go through the whole cache in that time, and find nothing that can be evicted.
    fn protect(&self, pages: &Range<Page>) -> io::Result<()> {
        let _timer = time!("evict: protect");
        let began = Instant::now();
        loop {
            match self.uffd.protect(addresses_of(pages)) {
                Err(error)
                    if error.kind() == io::ErrorKind::WouldBlock && began.elapsed() < EVENTS_TIMEOUT =>
                {
                    std::thread::sleep(Duration::from_micros(50));
                }
                result => return result,
            }
        }
    }

    fn unprotect(&self, pages: &Range<Page>) -> io::Result<()> {
        let _timer = time!("evict: lift protection");
        self.uffd.unprotect(addresses_of(pages))
    }

    fn read(&self, runs: &[Range<Page>], into: &mut [u8]) -> io::Result<()> {
        let _timer = time!("evict: copy out", count(runs));
        let inside = self.inside()?;
        inside.reading(runs, |runs| inside.memory.gather(runs, into))
    }

    fn read_shared(&self, runs: &[Range<Page>], into: &mut [u8]) -> io::Result<()> {
        let inside = self.inside()?;
        inside.reading(runs, |runs| inside.memory.gather_by_force(runs, into))
    }

    fn peek(&self, address: u64, into: &mut [u8]) -> bool {
        let Ok(inside) = self.inside() else { return false };
        let file = &inside.memory_files[sched_getcpu() % inside.memory_files.len()];
        let memory = file.get_or_init(|| inside.agent.open_proc("mem").ok());
        memory.as_ref().is_some_and(|memory| rustix::io::pread(memory, &mut *into, address) == Ok(into.len()))
    }

    fn drop_pages(&self, runs: &[Range<Page>]) -> Kept {
        let inside = self.inside()?;
        inside.drop_pages(&inside.call_agent_here(), runs)
    }

    fn hold_and_drop(
        &self,
        held: &[Range<Page>],
        leaving: &[Range<Page>],
        may_drop: &dyn Fn() -> bool,
    ) -> Option<(Box<dyn HeldFrames>, Kept)> {
        let inside = self.inside().ok().filter(|_| count(held) <= MOST_FRAMES)?;
        let (_timer, turn) = (time!("evict: hold frames", count(held)), inside.call_agent_here());
        let frames =
            self.pipes.hold(|pipe| inside.reading(held, |runs| inside.agent.hold_frames(runs, pipe)))?;
        may_drop().then(|| (Box::new(frames) as _, inside.drop_pages(&turn, leaving)))
    }

    /// From outside a process the kernel installs only 4 KiB pages, at twice the cost of fetching them.
    fn stage(&self, pieces: &[Piece], is_prefetch: bool) -> Option<Slot> {
        let _timer = time!("install: stage a huge page", REGION_BYTES / PAGE_BYTES);
        let inside = self.inside().ok()?;
        let slot = inside.take_slot(is_prefetch)?;
        let addresses = inside.addresses_of(slot);
        let is_huge = inside.has_huge_slots()
            && if pieces.is_empty() {
                inside.memory.write(addresses.start, &[0])
            } else {
                inside.write_to(slot, pieces)
            }
            .is_ok()
            && inside.pagemap.is_huge(addresses.clone());
        if !is_huge {
            inside.empty_and_give_back(slot, false);
        }
        is_huge.then_some(slot)
    }

    /// Where a mapping may have huge pages, a fault that finds no page table clears a whole huge page, and frees it again,
    /// before the kernel tells us.
    fn expect_fault(&self, page: Page) {
        self.uffd.make_page_table(page * PAGE);
    }

    fn stage_more(&self, slot: Slot, pieces: &[Piece]) -> bool {
        let _timer = time!("install: stage a huge page");
        self.inside().and_then(|inside| inside.write_to(slot, pieces)).is_ok()
    }

    fn unstage(&self, slot: Slot, region: &Range<Page>) -> Vec<Page> {
        self.inside().expect("it has slots").empty_and_give_back(slot, false);
        region.clone().collect()
    }

    fn land(&self, slot: Slot, region: &Range<Page>) -> Vec<Page> {
        let _timer = time!("install: move a huge page", REGION_BYTES / PAGE_BYTES);
        let inside = self.inside().expect("it has slots");
        let (agent, from, to) = (&inside.agent, inside.addresses_of(slot), addresses_of(region));
        let calls = [
            // This frees the empty page table that a fault leaves, which would split the huge page.
            advise(&to, libc::MADV_DONTNEED),
            Syscall::new(libc::SYS_ioctl, &[agent.uffd_number() as u64, MOVE, agent.data_address()]),
        ];
        let argument = [to.start, from.start, REGION_BYTES as u64, MOVE_WITHOUT_WAKING, 0];
        if inside.run_here(&calls, argument.as_bytes()).is_ok_and(|results| results[1] == 0) {
            inside.give_back(slot, inside.pagemap.is_huge(to));
            return Vec::new();
        }
        inside.empty_and_give_back(slot, true);
        // If this fails the agent is dead, so the process is being killed.
        let landed = inside.pagemap.populated(to).unwrap_or_default();
        region.clone().filter(|page| !landed.iter().any(|run| run.contains(&(page * PAGE)))).collect()
    }

    fn frames(&self, pages: &Range<Page>) -> io::Result<Vec<Option<Frame>>> {
        let entries = self.inside()?.pagemap.entries(addresses_of(pages))?;
        Ok(entries
            .into_iter()
            .map(|entry| {
                Some(Frame { number: entry.frame()?.try_into().ok()?, is_exclusive: entry.is_exclusive() })
            })
            .collect())
    }
}

fn count(runs: &[Range<Page>]) -> usize {
    runs.iter().map(|run| (run.end - run.start) as usize).sum()
}

fn advise(range: &Range<u64>, advice: i32) -> Syscall {
    Syscall::new(libc::SYS_madvise, &[range.start, range.end - range.start, advice as u64])
}

impl Inside {
    /// Reads a word at each of those `addresses` whose pages `are_resident` names. It is asked when none can leave.
    pub fn read_words(
        &self,
        addresses: &[u64],
        mut are_resident: impl FnMut(&[Page]) -> Vec<bool>,
    ) -> Vec<Option<u64>> {
        let mut words = vec![None; addresses.len()];
        for (addresses, words) in addresses.chunks(MAX_WORDS).zip(words.chunks_mut(MAX_WORDS)) {
            let pages: Vec<Page> = addresses.iter().map(|address| address / PAGE).collect();
            let _no_drop = self.call_agent_here();
            let resident = are_resident(&pages);
            let places: Vec<usize> =
                (0..pages.len()).filter(|&at| resident[at] && addresses[at] % PAGE <= PAGE - 8).collect();
            if let Some(&last) = places.last() {
                let mut wanted = Vec::from_iter(places.iter().map(|&at| addresses[at]));
                wanted.resize(wanted.len().max(MIN_WORDS), addresses[last]);
                let read = self.agent.read_words(&wanted);
                places
                    .into_iter()
                    .zip(read.unwrap_or_default())
                    .for_each(|(at, word)| words[at] = Some(word));
            }
        }
        words
    }

    /// For an eviction's access to resident pages, which [`Process::fail_own_read`] must know of.
    fn reading<T>(&self, runs: &[Range<Page>], read: impl FnOnce(&[Range<u64>]) -> T) -> T {
        let runs: Arc<[_]> = runs.iter().map(addresses_of).collect();
        self.being_read.lock().push(runs.clone());
        let outcome = read(&runs);
        self.being_read.lock().retain(|other| !Arc::ptr_eq(other, &runs));
        outcome
    }

    fn run_here(&self, calls: &[Syscall], data: &[u8]) -> io::Result<Vec<i64>> {
        let _agent = self.call_agent_here();
        self.agent.run(calls, data)
    }

    /// Keeps the agent on the caller's CPU. Left to the scheduler, it would preempt some other poller.
    fn call_agent_here(&self) -> Turn<'_> {
        let _timer = time!("agent: wait for it");
        let began = Instant::now();
        let mut cpu = loop {
            match self.agent_cpu.try_lock() {
                Some(cpu) => break cpu,
                None if began.elapsed() > SPIN_FOR_AGENT => break self.agent_cpu.lock(),
                None => std::hint::spin_loop(),
            }
        };
        let here = sched_getcpu();
        if cpu.replace(here) != Some(here) {
            let _timer = time!("agent: move it");
            let mut set = CpuSet::new();
            set.set(here);
            let _ = sched_setaffinity(Pid::from_raw(self.agent.pid()), &set);
        }
        cpu
    }

    fn drop_pages(&self, turn: &Turn, runs: &[Range<Page>]) -> Kept {
        let _timer = time!("evict: drop", count(runs));
        let mut kept = Vec::new();
        // A run that crosses into a locked or sealed mapping is dropped only in part.
        for run in self.drop_runs(turn, &runs.iter().map(addresses_of).collect::<Vec<_>>())? {
            kept.extend(self.pagemap.populated(run)?.iter().map(pages_of));
        }
        Ok(kept)
    }

    /// Returns the runs that the kernel refused.
    fn drop_runs(&self, _: &Turn, runs: &[Range<u64>]) -> io::Result<Vec<Range<u64>>> {
        if runs.is_empty() {
            return Ok(Vec::new());
        }
        let vectors: Vec<[u64; 2]> = runs.iter().map(|run| [run.start, run.end - run.start]).collect();
        // One call costs one TLB shootdown. It stops at the first run that the kernel refuses, and the rest take a call each.
        let all = [
            self.agent.pidfd_number() as u64,
            self.agent.data_address(),
            runs.len() as u64,
            libc::MADV_DONTNEED as u64,
        ];
        let result = self.agent.run(&[Syscall::new(libc::SYS_process_madvise, &all)], vectors.as_bytes())?[0];
        let mut bytes = result.max(0) as u64;
        let done = vectors
            .iter()
            .map_while(|[_, length]| bytes.checked_sub(*length).map(|rest| bytes = rest))
            .count();
        let singly: Vec<_> = runs[done..].iter().map(|run| advise(run, libc::MADV_DONTNEED)).collect();
        let results = self.agent.run(&singly, &[])?;
        Ok(runs[done..]
            .iter()
            .zip(results)
            .filter(|(_, result)| *result != 0)
            .map(|(run, _)| run.clone())
            .collect())
    }

    /// It does nothing if a fill still has a slot.
    pub fn give_up_staging(&self) -> io::Result<()> {
        let mut staging = self.staging.lock();
        if staging.free.len() < SLOTS.into() {
            return Ok(());
        }
        staging.free.clear();
        drop(staging);
        self.agent.unmap_staging()
    }

    fn has_huge_slots(&self) -> bool {
        *self.has_huge_slots.get_or_init(|| {
            let slots = self.agent.staging().start..self.addresses_of(Slot(SLOTS - 1)).end;
            self.agent
                .run(&[advise(&slots, libc::MADV_HUGEPAGE)], &[])
                .and_then(|results| checked(results[0]))
                .is_ok()
        })
    }

    fn addresses_of(&self, slot: Slot) -> Range<u64> {
        let start = self.agent.staging().start + u64::from(slot.0) * REGION_BYTES as u64;
        start..start + REGION_BYTES as u64
    }

    fn write_to(&self, slot: Slot, pieces: &[Piece]) -> io::Result<()> {
        let address =
            |piece: &Piece| self.addresses_of(slot).start + piece.first * PAGE % REGION_BYTES as u64;
        pieces.iter().try_for_each(|piece| self.memory.write(address(piece), piece.contents))
    }

    fn take_slot(&self, is_prefetch: bool) -> Option<Slot> {
        let mut staging = self.staging.lock();
        let spared = if is_prefetch { SLOTS_FOR_FAULTS } else { 0 };
        if staging.failures < MOST_FAILURES && staging.free.len() > spared {
            staging.free.pop()
        } else {
            None
        }
    }

    /// A slot is taken to hold zeros, so one that cannot be emptied is never used again.
    fn empty_and_give_back(&self, slot: Slot, has_worked: bool) {
        let refused = self.drop_runs(&self.call_agent_here(), &[self.addresses_of(slot)]);
        if refused.is_ok_and(|refused| refused.is_empty()) {
            self.give_back(slot, has_worked);
        }
    }

    fn give_back(&self, slot: Slot, has_worked: bool) {
        let mut staging = self.staging.lock();
        staging.free.push(slot);
        staging.failures = if has_worked { staging.failures.saturating_sub(1) } else { staging.failures + 1 };
    }
}
