//! The table of a job's threads, and of the address spaces that they use.

mod light;
mod parking;
mod space;
mod task;

use std::collections::HashMap;
use std::io;

use sk_sys::ptrace::{Resume, Stop, Tracee};

pub use self::light::Light;
use self::parking::Parking;
pub use self::parking::Reason;
pub use self::space::{AddressSpace, CallInProgress, Memory, SpaceKey};
pub use self::task::{ExitAction, Pace, ReturnedSignal, Task, Traps};
use crate::futex_words::FutexWords;
use crate::paged::{OrphanedSpace, Paged};
use crate::procfs;
use crate::thread_memory::ThreadMemory;

/// Every task is among the users of its space, and a space lasts as long as it has one.
#[derive(Default)]
pub struct Tracees {
    pub parking: Parking,
    tasks: HashMap<Tracee, Task>,
    spaces: HashMap<SpaceKey, AddressSpace>,
    next_key: u64,
    /// Spaces whose threads are gone, and that other processes may still be reading.
    orphans: Vec<OrphanedSpace>,
}

impl Tracees {
    /// Adds a thread to its task's space.
    pub fn add(&mut self, tracee: Tracee, task: Task) {
        self.tasks.insert(tracee, task);
        self.space_of_mut(tracee).users.push(tracee);
    }

    /// The caller must add a thread to it.
    pub fn add_space(&mut self, memory: Memory) -> SpaceKey {
        self.next_key += 1;
        let key = SpaceKey(self.next_key);
        self.spaces.insert(key, AddressSpace::new(memory));
        key
    }

    /// Adds a process of one thread, which has not been measured yet.
    pub fn add_light_process(&mut self, tracee: Tracee, traps: Traps) {
        let space = self.add_space(Memory::Light(Light::default()));
        self.add(tracee, Task { traps, ..Task::new(tracee, space) });
    }

    pub fn remove(&mut self, tracee: Tracee) {
        self.parking.unpark(tracee);
        let space = self.space_of_mut(tracee);
        space.users.retain(|other| *other != tracee);
        let is_unused = space.users.is_empty();
        let key = self.tasks.remove(&tracee).expect("it was just used").space;
        self.retire_if_ending(key);
        if is_unused {
            self.spaces.remove(&key);
        }
    }

    /// Takes a space from the pager once all its threads are exiting or have left it, and none is kept for a core file.
    pub fn retire_if_ending(&mut self, key: SpaceKey) {
        let is_leaving = |user| self.tasks[user].is_exiting() && !self.tasks[user].is_held_for_core;
        if self.spaces[&key].users.iter().all(is_leaving)
            && let Memory::Paged(paged) = std::mem::replace(&mut self.space_mut(key).memory, Memory::Ending)
        {
            self.orphans.extend(paged.orphan());
            paged.retire();
        }
    }

    /// Fails the accesses that wait in spaces with no threads left.
    pub fn fail_orphaned_accesses(&mut self) {
        self.orphans.retain(OrphanedSpace::fail_accesses);
    }

    pub fn has_orphans(&self) -> bool {
        !self.orphans.is_empty()
    }

    pub fn count(&self) -> usize {
        self.tasks.len()
    }

    pub fn contains(&self, tracee: Tracee) -> bool {
        self.tasks.contains_key(&tracee)
    }

    pub fn find(&self, tracee: Tracee) -> Option<&Task> {
        self.tasks.get(&tracee)
    }

    pub fn task(&self, tracee: Tracee) -> &Task {
        &self.tasks[&tracee]
    }

    pub fn task_mut(&mut self, tracee: Tracee) -> &mut Task {
        self.tasks.get_mut(&tracee).expect("only claimed threads are handled")
    }

    pub fn tasks(&self) -> impl Iterator<Item = (Tracee, &Task)> {
        self.tasks.iter().map(|(&tracee, task)| (tracee, task))
    }

    pub fn space(&self, key: SpaceKey) -> &AddressSpace {
        &self.spaces[&key]
    }

    pub fn space_mut(&mut self, key: SpaceKey) -> &mut AddressSpace {
        self.spaces.get_mut(&key).expect("a space outlives its users")
    }

    pub fn space_of(&self, tracee: Tracee) -> &AddressSpace {
        self.space(self.task(tracee).space)
    }

    pub fn space_of_mut(&mut self, tracee: Tracee) -> &mut AddressSpace {
        self.space_mut(self.task(tracee).space)
    }

    pub fn spaces(&self) -> impl Iterator<Item = &AddressSpace> {
        self.spaces.values()
    }

    pub fn spaces_mut(&mut self) -> impl Iterator<Item = (SpaceKey, &mut AddressSpace)> {
        self.spaces.iter_mut().map(|(&key, space)| (key, space))
    }

    pub fn paged(&self) -> impl Iterator<Item = &Paged> {
        self.spaces().filter_map(AddressSpace::paged)
    }

    pub fn light_bytes(&self) -> u64 {
        self.spaces().filter_map(AddressSpace::light).map(|light| light.resident_bytes).sum()
    }

    /// A thread of each forked child that has yet to get its agent.
    pub fn forked_users(&self) -> impl Iterator<Item = Tracee> {
        self.spaces()
            .filter(|it| matches!(it.memory, Memory::Forked(_)))
            .filter_map(|it| self.running_user(it))
    }

    /// One of its threads that is not exiting.
    pub fn running_user(&self, space: &AddressSpace) -> Option<Tracee> {
        space.users.iter().copied().find(|user| !self.tasks[user].is_exiting())
    }

    /// The threads of a process that are not exiting.
    pub fn threads_of(&self, process: Tracee) -> impl Iterator<Item = Tracee> {
        let users = self.find(process).into_iter().flat_map(|leader| &self.space(leader.space).users);
        users
            .copied()
            .filter(move |user| self.tasks[user].process == process && !self.tasks[user].is_exiting())
    }

    pub fn has_threads(&self, process: Tracee) -> bool {
        self.threads_of(process).nth(1).is_some()
    }

    /// The signals that the process's threads wait for in `sigwait`, or will again once we let them go on.
    pub fn awaited_signals(&self, process: Tracee) -> u64 {
        let threads = self.threads_of(process).map(|it| self.task(it)).filter(|task| !task.is_stopped);
        threads.fold(0, |all, task| all | task.restart.awaited_signals())
    }

    /// Whether the thread is to stop at every call, because of its process's ignored signals.
    pub fn is_watched(&self, tracee: Tracee) -> bool {
        self.find(self.task(tracee).process).is_some_and(|leader| leader.watched_until.is_some())
    }

    /// The stop in which the thread is parked, if it has paused for a signal or a freeze.
    pub fn paused_stop(&self, thread: Tracee) -> Option<Stop> {
        self.parking.stop_of(thread, Reason::Pause(self.task(thread).process))
    }

    pub fn is_held_by_debugger(&self, thread: Tracee) -> bool {
        self.parking.stop_of(thread, Reason::Debugger(thread)).is_some()
    }

    /// The space may be gone.
    pub fn has_layout_call(&self, key: SpaceKey) -> bool {
        self.spaces.get(&key).is_some_and(|space| space.layout_call.is_some())
    }

    /// Says whether no layout call is in progress in the thread's space. If one is, the thread is parked until its end.
    pub fn admit(&mut self, tracee: Tracee, stop: Stop) -> bool {
        let key = self.task(tracee).space;
        self.admit_unless(self.has_layout_call(key), tracee, stop, Reason::LayoutCall(key))
    }

    /// The space may be gone.
    pub fn delays_fork(&self, key: SpaceKey) -> bool {
        self.spaces.get(&key).and_then(AddressSpace::space).is_some_and(|space| space.delays_fork())
    }

    /// As [`Self::admit`], for a fork. That may also have to wait for room in the cache.
    pub fn admit_fork(&mut self, tracee: Tracee) -> bool {
        let key = self.task(tracee).space;
        self.admit_unless(self.delays_fork(key), tracee, Stop::Trapped, Reason::RoomForChild(key))
            && self.admit(tracee, Stop::Trapped)
    }

    /// Parks the thread if it `must_wait`, and otherwise returns true.
    pub fn admit_unless(&mut self, must_wait: bool, tracee: Tracee, stop: Stop, reason: Reason) -> bool {
        if must_wait {
            self.parking.park(tracee, stop, reason);
        }
        !must_wait
    }

    pub fn is_in_layout_call(&self, tracee: Tracee) -> bool {
        self.space_of(tracee).layout_call.as_ref().is_some_and(|call| call.tracee == tracee)
    }

    pub fn memory_of(&self, tracee: Tracee) -> ThreadMemory {
        let space = self.space_of(tracee);
        let effect = space.layout_call.as_ref().and_then(|call| call.effect.as_ref());
        let changing = effect.map(|effect| effect.held().to_vec());
        ThreadMemory { tracee, space: space.paged().map(|paged| paged.space().clone()), changing }
    }

    /// Asks the thread to stop. If it stops for something else first the kernel forgets that we asked, so we remember.
    pub fn pause(&mut self, tracee: Tracee) {
        self.task_mut(tracee).must_pause = true;
        if !self.task(tracee).shield().is_some_and(|shield| shield.is_firm && !shield.is_outdated(tracee)) {
            let _ = tracee.interrupt();
        }
    }

    /// The same, before `signals` are sent. If it is shielded from them it pauses only after its call, and this gives false.
    pub fn pause_for(&mut self, tracee: Tracee, signals: u64) -> bool {
        let task = self.task_mut(tracee);
        task.must_pause = true;
        let is_exposed = !task.shield().is_some_and(|shield| shield.covers_any(signals));
        if is_exposed {
            self.pause(tracee);
        }
        is_exposed
    }

    /// The thread's process is no longer lean. Any that waits for it in `vfork` must not run on as a lean one.
    pub fn note_all_traps(&mut self, tracee: Tracee) {
        if std::mem::replace(&mut self.task_mut(tracee).traps, Traps::All) == Traps::All {
            return;
        }
        for parent in self.space_of(tracee).users.clone() {
            if self.task(parent).traps == Traps::Lean {
                self.task_mut(parent).traps = Traps::Owed;
                self.pause(parent);
            }
        }
    }

    /// Lets the thread go on, with `signal` unless that is 0, to the next stop that we need of it.
    pub fn resume(&mut self, tracee: Tracee, signal: i32) -> io::Result<()> {
        let task = self.task(tracee);
        if task.must_pause {
            tracee.interrupt()?;
        }
        let is_followed = self.is_in_layout_call(tracee)
            || task.exit_action.is_some()
            || task.may_reach_out
            || task.awaits_tracees
            || task.call_under_seal.is_some()
            || task.restart.is_following()
            || task.restart.is_owed_an_error()
            || self.is_watched(tracee);
        let how = match task.pace {
            Some(Pace::OneStep) => Resume::OneStep,
            Some(Pace::ByCalls) => Resume::ToSyscall,
            _ if is_followed => Resume::ToSyscall,
            _ => Resume::Freely,
        };
        self.ready_for_exit(tracee, || tracee.resume_unless_killed(how, signal))
    }

    /// A kill can move a thread on to the stop at its exit just before `resume`, which then lets it past that.
    /// So what the kernel would store to there is in the cache meanwhile, and stays there if that may have happened.
    pub fn ready_for_exit<T>(&mut self, tracee: Tracee, resume: impl FnOnce() -> T) -> T {
        let (task, thread) = (self.task(tracee), self.memory_of(tracee));
        let is_needed = thread.space.is_some()
            && (task.is_guest && task.tid_address != 0 || FutexWords::has_robust_ones(&thread));
        let words = is_needed.then(|| FutexWords::for_exit(&thread, task.tid_address));
        let outcome = resume();
        if words.is_some() && procfs::is_dying(tracee.0) {
            self.task_mut(tracee).resumed_words = words;
        }
        outcome
    }
}
