//! The one thread that owns a job's tracees. It takes their stops one at a time, and hands each to the parts that it concerns.
//!
//! | Part | Owns |
//! |---|---|
//! | `tracees` | The table of threads and address spaces, and which threads are parked |
//! | `unclaimed` | New threads whose parents have yet to report them |
//! | `charges` | The account for memory that is not paged |
//! | `remote_writes`, `kills`, `seals` | The calls that others must wait for |
//! | `errands` | What other threads do for a parked one, such as the requests of `file_calls` and `effects` |
//! | `freeze` | Whether the whole job is held still |
//! | `crashes` | Core files that are being written |
//! | `debuggers` | Which threads have attached to which, by `ptrace` |
//! | `scan` | When to look next at what no stop announces |
//!
//! The other modules have no state, and are given the parts that they work on. Begin with `traps` and `lifecycle`.

mod adoption;
mod call_stops;
mod charges;
mod checkpoints;
mod cpu_time;
mod crashes;
mod debuggers;
mod describe;
mod direct_io;
mod effects;
mod errands;
mod file_calls;
mod file_mappings;
mod former_sockets;
mod freeze;
mod ignored_signals;
mod inspection;
mod killed_writes;
mod kills;
mod large_programs;
mod late_exits;
mod layout_calls;
mod lean;
mod lifecycle;
mod mapping_settings;
mod memory_locks;
mod oom;
mod paging_orders;
mod rebuild;
mod remote_writes;
mod rewiring;
mod scan;
mod seals;
mod signal_waits;
mod signals;
mod site_changes;
mod spent_edges;
mod thread_settings;
mod thread_stops;
mod tracees;
mod traps;
mod unclaimed;
mod unsaved_options;
mod usage;
mod virtual_node;

use std::io;
use std::rc::Rc;
use std::sync::mpsc::{Receiver, SyncSender};
use std::time::Instant;

use rustix::process::Signal;
use sk_colocation::Colocation;
use sk_sys::ptrace::{self, Resume, Stop, Tracee};

use self::charges::Charges;
use self::crashes::Crashes;
use self::debuggers::Debuggers;
use self::errands::Errands;
use self::file_calls::FileCalls;
use self::freeze::Freeze;
use self::kills::Kills;
use self::remote_writes::RemoteWrites;
use self::scan::Scan;
use self::seals::Sealing;
use self::signals::kill;
use self::tracees::{Reason, Tracees, Traps};
use self::unclaimed::Unclaimed;
use crate::description::Checkpoint;
use crate::job::Job;
use crate::registers::answered;
use crate::requests::{Grant, Purpose, Request};
use crate::stops::Stops;

/// After about this many stops, every thread is asked whether it has one.
const STOPS_A_ROUND: usize = 64;

pub struct Tracer {
    job: Rc<Job>,
    /// The process whose status is the job's.
    first: Tracee,
    /// That process has executed a program. Until then it is a copy of pid 1.
    has_begun: bool,
    /// The other processes whose parents are outside the job.
    visitors: Vec<Tracee>,
    /// The threads of the process that was last killed for want of memory.
    oom_victims: Vec<Tracee>,
    stops: Stops,
    requests: Receiver<Request>,
    colocation: Colocation,
    tracees: Tracees,
    unclaimed: Unclaimed,
    remote_writes: RemoteWrites,
    kills: Kills,
    freeze: Freeze,
    sealing: Sealing,
    file_calls: FileCalls,
    errands: Errands,
    crashes: Crashes,
    debuggers: Debuggers,
    charges: Charges,
    scan: Scan,
}

impl Tracer {
    pub fn seize(
        pid: i32,
        job: Job,
        requests: Receiver<Request>,
        paging_requests: Receiver<crate::PagingRequest>,
    ) -> io::Result<Self> {
        let (stops, job, mut tracees) =
            (Stops::new(job.machine.cpus.len())?, Rc::new(job), Tracees::default());
        let first = Tracee::seize(pid)?;
        tracees.add_light_process(first, Traps::Lean);
        Ok(Self {
            first,
            has_begun: false,
            visitors: Vec::new(),
            oom_victims: Vec::new(),
            stops,
            requests,
            colocation: Colocation::default(),
            tracees,
            unclaimed: Unclaimed::default(),
            remote_writes: RemoteWrites::new(job.clone()),
            kills: Kills::default(),
            freeze: Freeze::default(),
            sealing: Sealing::default(),
            file_calls: FileCalls::new(pid)?,
            errands: Errands::default(),
            crashes: Crashes::new(job.clone()),
            debuggers: Debuggers::default(),
            charges: Charges::new(job.clone()),
            scan: Scan::new(job.clone(), paging_requests),
            job,
        })
    }

    /// Returns when no tracee is left, or when one cannot be kept safe. The rest then die with this thread.
    ///
    /// With a `checkpoint` it first rebuilds the job, and tells `rebuilt` how that went.
    pub fn run(mut self, checkpoint: Option<Checkpoint>, rebuilt: &SyncSender<Result<(), String>>) {
        let ready = checkpoint.map_or(Ok(()), |checkpoint| self.rebuild(checkpoint, rebuilt));
        if let Err(error) = ready.and_then(|()| self.serve()) {
            self.job.kill(error.to_string());
            // Their memory must outlive them, so they must be dead before the spaces close.
            self.kill_all_and_wait();
        }
    }

    fn serve(&mut self) -> io::Result<()> {
        let mut handled = 0;
        loop {
            let looks = self.kills.next_look().into_iter().chain(self.sealing.next_look());
            let looks = looks.chain(self.errands.next_look()).chain(self.freeze.next_look());
            let looks = looks.chain(self.debuggers.next_look());
            let due = looks.fold(self.scan.due(), Instant::min);
            let has_more =
                self.crashes.write_core_files(&mut self.tracees, self.remote_writes.is_under_way());
            match if has_more { self.stops.ready() } else { self.stops.next_among(self.tracees.count(), due) }
            {
                Ok(Some((tracee, stop))) => {
                    self.scan.note_activity();
                    self.handle_with_followers(tracee, stop)?;
                    handled += 1;
                }
                Ok(None) => {}
                Err(error) if error.raw_os_error() == Some(libc::ECHILD) => return Ok(()),
                Err(error) => return Err(error),
            }
            if handled > STOPS_A_ROUND.max(4 * self.tracees.count()) {
                handled = 0;
                self.handle_overlooked()?;
            }
            let was_frozen = self.freeze.is_on();
            // The next freeze must not take over from one that has just ended, or the job would not run in between.
            if !self.freeze.has_lapsed() {
                self.take_requests()?;
            }
            self.freeze.advance(&mut self.tracees, !self.kills.is_idle());
            if was_frozen && !self.freeze.is_on() {
                self.restart_signal_waits()?;
            }
            self.advance_kills()?;
            for tracee in self.errands.take_ended() {
                self.unpark(tracee)?;
            }
            self.advance_sealing()?;
            self.advance_debuggers()?;
            self.release_parked()?;
            let now = Instant::now();
            if now >= self.scan.due() {
                self.remote_writes.end_piece_of_the_dying();
                let (is_frozen, is_writing) = (self.freeze.is_complete(), self.remote_writes.is_under_way());
                self.scan.run(now, &mut self.tracees, &mut self.charges, is_frozen, is_writing)?;
                if self.scan.has_paging_request() {
                    self.freeze
                        .wanted_for_adoption(&self.tracees)
                        .into_iter()
                        .try_for_each(|it| self.unpark(it))?;
                }
                self.unclaimed.kill_overdue(now, self.tracees.count() > 0);
                // We are not always woken when a hold ends.
                if self.freeze.is_on() || !self.kills.is_idle() {
                    self.scan.note_activity();
                }
            }
        }
    }

    fn take_requests(&mut self) -> io::Result<()> {
        while let Ok(Request { purpose, claim, granted }) = self.requests.try_recv() {
            self.scan.note_activity();
            match purpose {
                Purpose::Scan => _ = granted.send(()),
                Purpose::Signal(signal) => {
                    self.kills.expect(&mut self.tracees, signal, &claim, Grant(granted))
                }
                Purpose::Freeze if matches!(self.freeze, Freeze::Rebuilt) => {}
                Purpose::Freeze => {
                    describe::note_pending_signals(&self.job, &self.tracees);
                    self.freeze = Freeze::Freezing(claim, granted);
                }
                Purpose::Describe(scope, reply) => {
                    _ = reply.send(self.describe(scope)?);
                    _ = granted.send(());
                }
                Purpose::Visit(visitor, reply) => {
                    _ = reply.send(self.admit_visitor(visitor));
                    _ = granted.send(());
                }
                Purpose::WriteCore(core) => {
                    self.advance_live_core(&mut core.lock());
                    _ = granted.send(());
                }
                Purpose::KillLargest(announce, reply) => {
                    _ = reply.send(self.kill_largest_process(announce));
                    _ = granted.send(());
                }
                Purpose::Sizes(reply) => {
                    _ = reply.send(self.sizes_of_spaces());
                    _ = granted.send(());
                }
                Purpose::Release => {
                    if matches!(self.freeze, Freeze::Rebuilt) {
                        self.freeze = Freeze::Thawed;
                    }
                    _ = granted.send(());
                }
            }
        }
        Ok(())
    }

    /// The kernel reports stops in a fixed order of threads, so a few busy ones could keep the rest waiting for ever.
    fn handle_overlooked(&mut self) -> io::Result<()> {
        for tracee in self.tracees.tasks().map(|(tracee, _)| tracee).collect::<Vec<_>>() {
            if let Some(stop) = self.stops.overlooked(tracee) {
                self.handle_with_followers(tracee, stop)?;
            }
        }
        Ok(())
    }

    /// Handles a stop, and then the threads that were waiting for it.
    fn handle_with_followers(&mut self, tracee: Tracee, stop: Stop) -> io::Result<()> {
        self.unless_killed(tracee, |tracer| tracer.handle(tracee, stop))?;
        self.release_parked()
    }

    fn release_parked(&mut self) -> io::Result<()> {
        while let Some(tracee) = self.tracees.parking.first_free(|reason| self.holds(reason)) {
            self.unpark(tracee)?;
        }
        Ok(())
    }

    fn holds(&self, reason: Reason) -> bool {
        match reason {
            Reason::LayoutCall(space) => self.tracees.has_layout_call(space),
            Reason::RoomForChild(space) => self.tracees.delays_fork(space),
            Reason::RemoteWrite => self.remote_writes.is_taken(),
            Reason::Sealing => self.sealing.is_under_way(),
            Reason::Pause(process) => self.kills.is_victim(process) || self.freeze.is_on(),
            Reason::ReturnedSignal(thread, signal) => {
                !self.holds(Reason::Pause(self.tracees.task(thread).process))
                    && signal_waits::is_left_for_waiter(&self.tracees, thread, signal)
            }
            Reason::Debugger(thread) => self.debuggers.keeps_parked(&self.tracees, thread),
            Reason::OwnCall => true,
        }
    }

    /// Handles afresh the stop that the thread was parked in.
    fn unpark(&mut self, tracee: Tracee) -> io::Result<()> {
        match self.tracees.parking.unpark(tracee) {
            Some(stop) if !self.stops.was_killed(tracee) => {
                self.unless_killed(tracee, |tracer| tracer.handle(tracee, stop))
            }
            _ => Ok(()),
        }
    }

    /// Lets the kills go ahead that are safe by now, and the threads that are to take signals.
    fn advance_kills(&mut self) -> io::Result<()> {
        for thread in self.kills.take_ready(&mut self.tracees, self.freeze.is_complete()) {
            let Some(stop) = self.tracees.parking.unpark(thread) else { continue };
            let is_deferred =
                stop != Stop::Trapped && self.remote_writes.defer(&mut self.tracees, thread, stop);
            if !is_deferred && !self.stops.was_killed(thread) {
                self.unless_killed(thread, |tracer| {
                    if stop == Stop::Trapped && late_exits::yield_to_fatal_signal(&tracer.tracees, thread)? {
                        return tracer.tracees.resume(thread, 0);
                    }
                    tracer.dispatch(thread, stop)
                })?;
            }
        }
        Ok(())
    }

    /// Answers the call that adds seals if it has ended.
    fn advance_sealing(&mut self) -> io::Result<()> {
        let Some((caller, result)) = self.sealing.take_ended() else { return Ok(()) };
        if self.tracees.parking.unpark(caller).is_none() || self.stops.was_killed(caller) {
            return Ok(());
        }
        self.unless_killed(caller, |tracer| {
            caller.set_registers(&answered(&caller.registers()?, result))?;
            tracer.tracees.resume(caller, 0)
        })
    }

    /// An error is none if the thread's death explains it.
    fn unless_killed(
        &mut self,
        tracee: Tracee,
        work: impl FnOnce(&mut Self) -> io::Result<()>,
    ) -> io::Result<()> {
        match work(self) {
            Err(error) if layout_calls::is_out_of_step(&error) => Err(error),
            Err(error) if !self.stops.was_killed(tracee) => Err(explain(tracee, error)),
            _ => Ok(()),
        }
    }

    fn handle(&mut self, tracee: Tracee, stop: Stop) -> io::Result<()> {
        if stop == Stop::Dead {
            ignored_signals::reap(&mut self.tracees, tracee);
        }
        if !self.tracees.contains(tracee) {
            return self.unclaimed.on_stop(tracee, stop);
        }
        self.tracees.parking.unpark(tracee);
        self.debuggers.note_stop(&mut self.tracees, tracee, stop);
        if stop == Stop::Trapped && traps::refuse_if_not_ours(&self.job, tracee)? {
            return self.tracees.resume(tracee, 0);
        }
        if self.finish_exec(tracee, stop)? {
            return Ok(());
        }
        if !self.debuggers.has_released(tracee)
            && signal_waits::return_signal(&mut self.tracees, tracee, stop)?
        {
            return Ok(());
        }
        let Some(stop) = self.consult_debugger(tracee, stop)? else { return Ok(()) };
        if self.remote_writes.defer(&mut self.tracees, tracee, stop)
            || self.kills.defer(&mut self.tracees, tracee, stop)?
            || self.freeze.defer(&mut self.tracees, tracee, stop)
            || !self.freeze.is_on() && signal_waits::defer(&mut self.tracees, tracee, stop)
        {
            return Ok(());
        }
        self.dispatch(tracee, stop)
    }

    fn dispatch(&mut self, tracee: Tracee, stop: Stop) -> io::Result<()> {
        if !matches!(stop, Stop::Trapped | Stop::Syscall) {
            sk_colocation::unpin();
        }
        match stop {
            Stop::Trapped => self.on_trap(tracee),
            Stop::Syscall => self.on_syscall(tracee),
            Stop::Cloned => self.on_clone(tracee),
            Stop::Executed => self.on_exec(tracee),
            Stop::Exiting => self.on_exit(tracee),
            Stop::Dead => self.on_death(tracee),
            Stop::Paused { job_control } => self.on_pause(tracee, job_control),
            Stop::Signal(signal) => self.on_signal(tracee, signal),
        }
    }

    fn kill_all_and_wait(&mut self) {
        // It goes first, so that it cannot see a child die and exit as if nothing were wrong.
        if self.tracees.contains(self.first) {
            kill(self.first.0, Signal::KILL);
        }
        // A thread that is waiting on the pager must not be waiting on us.
        self.tracees.spaces_mut().for_each(|(_, space)| space.layout_call = None);
        let finish = |tracee: Tracee| {
            kill(tracee.0, Signal::KILL);
            let _ = tracee.resume(Resume::Freely, 0);
        };
        self.tracees.tasks().map(|(tracee, _)| tracee).chain(self.unclaimed.all()).for_each(finish);
        while let Ok(stop) = ptrace::wait(None, true) {
            stop.filter(|(_, stop)| *stop != Stop::Dead).into_iter().for_each(|(tracee, _)| finish(tracee));
        }
    }
}

/// An error of the kernel's says nothing by itself of what was being done.
fn explain(tracee: Tracee, error: io::Error) -> io::Error {
    if error.raw_os_error().is_none() {
        return error;
    }
    let call = tracee.registers().map_or(-1, |registers| registers.orig_rax as i64);
    io::Error::other(format!("one of its threads could not be followed through system call {call}: {error}"))
}
