//! The birth, `execve` and death of threads, and of the address spaces that they use.

use std::io;
use std::time::Instant;

use rustix::process::{Pid, Signal, kill_process};
use sk_sys::ptrace::{self, Registers, Resume, Stop, Tracee};

use super::{AddressSpace, Light, Memory, SpaceKey, Task, Tracer};
use crate::futex_words::FutexWords;
use crate::procfs;
use crate::registers::failure;

/// The code segment of 64-bit programs.
const USER_CS: u64 = 0x33;

/// A new task that stopped before its parent told us of it. It stays stopped until then.
pub(super) struct Unclaimed {
    pub stop: Stop,
    pub since: Instant,
}

impl Tracer {
    pub(super) fn on_stranger(&mut self, tracee: Tracee, stop: Stop) -> io::Result<()> {
        self.unclaimed.insert(tracee, Unclaimed { stop, since: Instant::now() });
        if stop == Stop::Exiting { tracee.resume(Resume::Freely, 0) } else { Ok(()) }
    }

    pub(super) fn on_clone(&mut self, parent: Tracee) -> io::Result<()> {
        let (child, registers) = (parent.event_subject()?, parent.registers()?);
        // If the parent was killed just now, those came from its exit, which will claim the child instead.
        if registers.rax as i64 != failure(libc::ENOSYS) {
            return Ok(());
        }
        self.claim(parent, child, &registers)?;
        self.resume(parent)
    }

    /// Takes on the child that the parent's `call` has made.
    fn claim(&mut self, parent: Tracee, child: Tracee, call: &Registers) -> io::Result<()> {
        let flags = match call.orig_rax as i64 {
            libc::SYS_clone => call.rdi as i32,
            libc::SYS_vfork => libc::CLONE_VM,
            _ => 0,
        };
        let space = if flags & libc::CLONE_VM != 0 {
            self.task(parent).space
        } else {
            let memory = self.memory_for_child(parent)?;
            self.new_space(memory)
        };
        let process = if flags & libc::CLONE_THREAD != 0 { self.task(parent).process } else { child };
        let tid_address = if flags & libc::CLONE_CHILD_CLEARTID != 0 { call.r10 } else { 0 };
        self.add_task(child, Task { tid_address, ..Task::new(process, space) });
        match self.unclaimed.remove(&child).map(|unclaimed| unclaimed.stop) {
            Some(Stop::Exiting) | None => {}
            Some(stop) => self.stops.put_back(child, stop),
        }
        Ok(())
    }

    /// Ends the parent's layout call, which is the fork.
    fn memory_for_child(&mut self, parent: Tracee) -> io::Result<Memory> {
        let (job, space) = self.job_and_space_of(parent);
        let call = space.take_call_of(parent);
        let bequest = match &space.memory {
            Memory::Light(light) => return Ok(Memory::Light(Light { is_wanted: false, ..*light })),
            Memory::Paged(paged) => call.and_then(|call| paged.bequeath(job, call.effect?.into_fork()?)),
            Memory::Bequeathed(_) | Memory::Ending => None,
        };
        bequest.map(Memory::Bequeathed).ok_or_else(|| io::Error::other("a process was forked unseen"))
    }

    pub(super) fn on_exec(&mut self, tracee: Tracee) -> io::Result<()> {
        // Whichever thread called `execve`, it now has the leader's id, and the leader is gone.
        let former = tracee.event_subject();
        self.remove_task(tracee)?;
        let space = self.new_space(Memory::Light(Light::default()));
        self.add_task(tracee, Task::new(tracee, space));
        self.remove_former_selves(tracee, former.ok())?;

        if tracee.registers()?.cs != USER_CS {
            return Err(io::Error::other("it ran a 32-bit program, and the rack runs only x86-64 programs"));
        }
        let mapped_bytes = procfs::sizes(tracee.0)?.writable_bytes;
        let is_wanted = mapped_bytes > self.job.light_process_limit();
        let light = Light { mapped_bytes, is_wanted, is_fresh: is_wanted, ..Light::default() };
        self.space_of(tracee).memory = Memory::Light(light);
        self.task(tracee).must_pause = is_wanted;
        self.expect_growth(tracee, if is_wanted { 0 } else { mapped_bytes });
        self.resume(tracee)
    }

    /// After an `execve` by a thread that was not the leader, forgets the id that it had.
    fn remove_former_selves(&mut self, tracee: Tracee, former: Option<Tracee>) -> io::Result<()> {
        if former == Some(tracee) {
            return Ok(());
        }
        let is_former = |(id, task): &(&Tracee, &Task)| task.process == tracee && **id != tracee;
        let formers: Vec<_> = self.tasks.iter().filter(is_former).map(|(id, _)| *id).collect();
        formers.into_iter().try_for_each(|former| self.remove_task(former))
    }

    pub(super) fn on_exit(&mut self, tracee: Tracee) -> io::Result<()> {
        self.space_of(tracee).waiting.retain(|other| *other != tracee);
        self.remote_writers.retain(|other| *other != tracee);
        self.task(tracee).sequel = None;
        // A thread that is killed skips the stops that would have told us how its last call went.
        let registers = tracee.registers()?;
        let result = Some(registers.rax as i64).filter(|&result| result != failure(libc::ENOSYS));
        if let Some(child) = self.unreported_child(tracee, &registers) {
            self.claim(tracee, child, &registers)?;
        }
        self.end_layout_call(tracee, result)?;

        let tid_address = self.task(tracee).tid_address;
        let space = self.space_of(tracee);
        let is_alone = space.paged().is_none() && space.users.len() == 1;
        // Nobody in a killed job waits for these words, and their pages may be lost.
        let words = if is_alone || self.job.memory.is_killed() {
            FutexWords::default()
        } else {
            FutexWords::for_exit(&self.reach(tracee), tid_address)
        };
        self.task(tracee).exit_words = Some(words);
        if self.hold_if_crashed(tracee)? {
            return Ok(());
        }
        self.retire_if_ending(self.tasks[&tracee].space);
        tracee.resume(Resume::Freely, 0)
    }

    /// Takes a space from the pager once all its threads are exiting.
    pub(super) fn retire_if_ending(&mut self, key: SpaceKey) {
        if self.is_held_by_crash(key) {
            return;
        }
        let space = self.spaces.get_mut(&key).expect("a space outlives its users");
        if space.users.iter().all(|user| self.tasks[user].exit_words.is_some())
            && let Memory::Paged(paged) = std::mem::replace(&mut space.memory, Memory::Ending)
        {
            self.remains.extend(paged.remains());
            paged.retire();
        }
    }

    /// The child of a thread that was killed in its `clone`, if it made one.
    fn unreported_child(&self, parent: Tracee, registers: &Registers) -> Option<Tracee> {
        let is_clone =
            matches!(registers.orig_rax as i64, libc::SYS_clone | libc::SYS_fork | libc::SYS_vfork);
        let id = i32::try_from(registers.rax).ok().filter(|&id| is_clone && id > 0)?;
        let child = Tracee(parent.resolve(id).ok()?);
        (!self.tasks.contains_key(&child) && !procfs::has_exited(child.0)).then_some(child)
    }

    pub(super) fn new_space(&mut self, memory: Memory) -> SpaceKey {
        self.next_key += 1;
        let key = SpaceKey(self.next_key);
        self.spaces.insert(key, AddressSpace::new(memory));
        self.patrol.look_soon();
        key
    }

    pub(super) fn add_task(&mut self, tracee: Tracee, task: Task) {
        self.tasks.insert(tracee, task);
        self.space_of(tracee).users.push(tracee);
    }

    pub(super) fn remove_task(&mut self, tracee: Tracee) -> io::Result<()> {
        let ended = self.abandon_layout_call(tracee);
        self.remote_writers.retain(|other| *other != tracee);
        let space = self.space_of(tracee);
        space.users.retain(|other| *other != tracee);
        space.waiting.retain(|other| *other != tracee);
        let is_unused = space.users.is_empty();
        let key = self.tasks.remove(&tracee).expect("it was just used").space;
        if is_unused {
            let space = self.spaces.remove(&key);
            self.remains.extend(space.and_then(|space| space.paged()?.remains().ok()));
        } else {
            self.retire_if_ending(key);
        }
        ended
    }

    pub(super) fn kill_all_and_wait(&mut self) {
        // It goes first, so that it cannot see a child die and exit as if nothing were wrong.
        if self.tasks.contains_key(&self.first) {
            kill(self.first.0, Signal::KILL);
        }
        // A thread that is waiting on the pager must not be waiting on us.
        self.spaces.values_mut().for_each(|space| space.layout_call = None);
        let finish = |tracee: Tracee| {
            kill(tracee.0, Signal::KILL);
            let _ = tracee.resume(Resume::Freely, 0);
        };
        self.tasks.keys().chain(self.unclaimed.keys()).copied().for_each(finish);
        while let Ok(stop) = ptrace::wait(None, true) {
            stop.filter(|(_, stop)| *stop != Stop::Dead).into_iter().for_each(|(tracee, _)| finish(tracee));
        }
    }
}

/// It fails only if the task is gone.
pub(super) fn kill(pid: i32, signal: Signal) {
    let _ = Pid::from_raw(pid).map(|pid| kill_process(pid, signal));
}
