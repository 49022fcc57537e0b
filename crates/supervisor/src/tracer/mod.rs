//! The one thread that owns a job's tracees. It takes their stops one at a time.
//!
//! This file has the loop, and hands each kind of stop to the module for it. Begin with `traps` and `lifecycle`.

mod adoption;
mod charges;
mod crashes;
mod direct_io;
mod file_mappings;
mod layout_calls;
mod lifecycle;
mod light;
mod opens;
mod patrol;
mod remote_writes;
mod seals;
mod signals;
mod space;
mod task;
mod traps;
mod virtual_node;

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::mpsc::{Receiver, SyncSender};
use std::time::Instant;

use sk_sys::ptrace::{Registers, Resume, Stop, Tracee};

use self::charges::Charges;
use self::crashes::Crash;
use self::lifecycle::Unclaimed;
use self::light::Light;
use self::patrol::Patrol;
use self::space::{AddressSpace, CallInProgress, Memory, SpaceKey};
use self::task::{Sequel, Task};
use crate::job::Job;
use crate::paged::Remains;
use crate::reach::Reach;
use crate::stops::Stops;

/// After about this many stops, every thread is asked whether it has one.
const STOPS_A_ROUND: usize = 64;

pub struct Tracer {
    job: Job,
    /// The process whose status is the job's.
    first: Tracee,
    stops: Stops,
    tasks: HashMap<Tracee, Task>,
    spaces: HashMap<SpaceKey, AddressSpace>,
    next_key: u64,
    /// New tasks that stopped before their parents told us of them.
    unclaimed: HashMap<Tracee, Unclaimed>,
    /// Threads that are stopped until another's `process_vm_writev` ends.
    remote_writers: VecDeque<Tracee>,
    /// Spaces whose threads are gone, and that other processes may still be reading.
    remains: Vec<Remains>,
    /// By their processes.
    crashes: HashMap<Tracee, Crash>,
    charges: Charges,
    patrol: Patrol,
    /// The pager has missed a change, which is fatal even if the thread that made it is dead.
    is_out_of_step: bool,
}

impl Tracer {
    pub fn seize(pid: i32, job: Job, paging_requests: Receiver<SyncSender<()>>) -> io::Result<Self> {
        let mut tracer = Self {
            patrol: Patrol::new(paging_requests),
            charges: Charges::new(&job),
            job,
            first: Tracee(pid),
            stops: Stops::new()?,
            tasks: HashMap::new(),
            spaces: HashMap::new(),
            next_key: 0,
            is_out_of_step: false,
            remote_writers: VecDeque::new(),
            remains: Vec::new(),
            crashes: HashMap::new(),
            unclaimed: HashMap::new(),
        };
        let first = Tracee::seize(pid)?;
        let space = tracer.new_space(Memory::Light(Light::default()));
        tracer.add_task(first, Task::new(first, space));
        Ok(tracer)
    }

    /// Returns when no tracee is left, or when one cannot be kept safe. The rest then die with this thread.
    pub fn run(mut self) {
        if let Err(error) = self.serve() {
            self.job.kill(error.to_string());
            // Their memory must outlive them, so they must be dead before the spaces close.
            self.kill_all_and_wait();
        }
    }

    fn serve(&mut self) -> io::Result<()> {
        let mut handled = 0;
        loop {
            let next =
                if self.write_core_files() { self.stops.ready() } else { self.stops.next(self.patrol.due()) };
            match next {
                Ok(Some((tracee, stop))) => {
                    self.handle_with_followers(tracee, stop)?;
                    handled += 1;
                }
                Ok(None) => {}
                Err(error) if error.raw_os_error() == Some(libc::ECHILD) => return Ok(()),
                Err(error) => return Err(error),
            }
            if handled > STOPS_A_ROUND.max(4 * self.tasks.len()) {
                handled = 0;
                self.handle_overlooked()?;
            }
            let now = Instant::now();
            if now >= self.patrol.due() {
                self.go_on_patrol(now)?;
            }
        }
    }

    /// The kernel reports stops in a fixed order of threads, so a few busy ones could keep the rest waiting for ever.
    fn handle_overlooked(&mut self) -> io::Result<()> {
        for tracee in self.tasks.keys().copied().collect::<Vec<_>>() {
            if let Some(stop) = self.stops.overlooked(tracee) {
                self.handle_with_followers(tracee, stop)?;
            }
        }
        Ok(())
    }

    /// Handles a stop, and then the threads that were waiting for it to end a layout call.
    fn handle_with_followers(&mut self, tracee: Tracee, stop: Stop) -> io::Result<()> {
        let key = self.tasks.get(&tracee).map(|task| task.space);
        self.handle_unless_killed(tracee, stop)?;
        while let Some(space) =
            key.and_then(|key| self.spaces.get_mut(&key)).filter(|it| it.layout_call.is_none())
            && let Some(next) = space.waiting.pop_front()
        {
            if !self.stops.was_killed(next) {
                self.handle_unless_killed(next, Stop::Trapped)?;
            }
        }
        self.admit_remote_writers()
    }

    fn handle_unless_killed(&mut self, tracee: Tracee, stop: Stop) -> io::Result<()> {
        match self.handle(tracee, stop) {
            Err(error) if self.is_out_of_step || !self.stops.was_killed(tracee) => Err(error),
            _ => Ok(()),
        }
    }

    fn handle(&mut self, tracee: Tracee, stop: Stop) -> io::Result<()> {
        if !self.tasks.contains_key(&tracee) {
            return self.on_stranger(tracee, stop);
        }
        match stop {
            Stop::Trapped => self.on_trap(tracee),
            Stop::Syscall => self.on_syscall(tracee),
            Stop::Cloned => self.on_clone(tracee),
            Stop::Executed => self.on_exec(tracee),
            Stop::Exiting => self.on_exit(tracee),
            Stop::Dead => self.remove_task(tracee),
            Stop::Paused { job_control } => self.on_pause(tracee, job_control),
            // It may have touched a page that the pager gave up. It stays stopped until it dies.
            Stop::Signal(libc::SIGBUS) if self.job.memory.is_killed() => Ok(()),
            Stop::Signal(libc::SIGBUS) if self.correct_bus_error(tracee)? => self.resume(tracee),
            Stop::Signal(signal) => {
                self.hide_interruption(tracee, Some(signal))?;
                self.prepare_for_crash(tracee, signal)?;
                self.resume_with(tracee, signal)
            }
        }
    }

    /// A thread that we follow call by call is entering or leaving one.
    fn on_syscall(&mut self, tracee: Tracee) -> io::Result<()> {
        if self.is_in_layout_call(tracee) {
            self.on_layout_call_exit(tracee)?;
        } else if let Some(sequel) = self.task(tracee).sequel.take() {
            let rax = tracee.registers()?.rax;
            match sequel {
                Sequel::Restore(entry) => tracee.set_registers(&Registers { rax, ..*entry })?,
                Sequel::Open { flags } => self.end_open(tracee, rax as i32, flags)?,
                Sequel::Detour(detour) => self.follow_detour(tracee, detour)?,
                Sequel::Unpin { .. } => self.end_remote_write(tracee, rax as i64)?,
                Sequel::ReleaseWord(words) => drop(words),
            }
        } else {
            let task = self.task(tracee);
            task.must_pause |= task.restart.on_syscall(tracee)?;
        }
        self.resume(tracee)
    }

    fn on_pause(&mut self, tracee: Tracee, job_control: bool) -> io::Result<()> {
        self.task(tracee).must_pause = false;
        if self.adopt_if_due(tracee)? {
            // That ended with another such stop.
            return Ok(());
        }
        self.hide_interruption(tracee, None)?;
        if job_control { tracee.resume(Resume::WhenContinued, 0) } else { self.resume(tracee) }
    }

    /// Sets going again a call that was interrupted only because the thread is traced.
    fn hide_interruption(&mut self, tracee: Tracee, signal: Option<i32>) -> io::Result<()> {
        let thread = self.reach(tracee);
        let restart = &mut self.task(tracee).restart;
        restart.on_interruption(&thread, signal, Instant::now())?;
        if let Some(deadline) = restart.deadline() {
            self.patrol.no_later_than(deadline);
        }
        Ok(())
    }

    fn resume(&mut self, tracee: Tracee) -> io::Result<()> {
        self.resume_with(tracee, 0)
    }

    fn resume_with(&mut self, tracee: Tracee, signal: i32) -> io::Result<()> {
        let is_in_layout_call = self.is_in_layout_call(tracee);
        let task = self.task(tracee);
        if task.must_pause {
            tracee.interrupt()?;
        }
        let is_followed = is_in_layout_call || task.sequel.is_some() || task.restart.is_following();
        tracee.resume(if is_followed { Resume::ToSyscall } else { Resume::Freely }, signal)
    }

    fn task(&mut self, tracee: Tracee) -> &mut Task {
        self.tasks.get_mut(&tracee).expect("strangers were turned away")
    }

    fn space_of(&mut self, tracee: Tracee) -> &mut AddressSpace {
        self.job_and_space_of(tracee).1
    }

    fn job_and_space_of(&mut self, tracee: Tracee) -> (&Job, &mut AddressSpace) {
        (&self.job, self.spaces.get_mut(&self.tasks[&tracee].space).expect("a space outlives its users"))
    }

    fn reach(&mut self, tracee: Tracee) -> Reach {
        let space = self.space_of(tracee);
        let effect = space.layout_call.as_ref().and_then(|call| call.effect.as_ref());
        let changing = effect.map(|effect| effect.held().to_vec());
        Reach { tracee, space: space.paged().map(|paged| paged.space().clone()), changing }
    }
}
