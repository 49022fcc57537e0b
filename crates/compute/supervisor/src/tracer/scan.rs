//! The periodic scan: what the tracer does by the clock, because no stop announces it.
//!
//! A job is *calm* while none of its threads stops and nothing waits for a scan. Its next scan is then put off for as long as
//! it could not use up its room.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::io;
use std::rc::Rc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use sk_pager::Space;
use sk_sys::ptrace::Tracee;

use super::charges::Charges;
use super::tracees::{AddressSpace, ExitAction, Tracees};
use super::{cpu_time, file_mappings, ignored_signals, paging_orders};
use crate::PagingRequest;
use crate::filter::LARGE_FILE_MAPPING;
use crate::job::Job;
use crate::paged::WORTH_PAGING;

/// How long a light process can grow its stack, or touch what it has mapped, unnoticed.
const INTERVAL: Duration = Duration::from_millis(20);
/// The longest that a calm job's scan is put off.
const CALM_INTERVAL: Duration = Duration::from_millis(250);
/// No thread touches new memory faster.
const GROWTH_BYTES_A_SECOND: f64 = (4u64 << 30) as f64;
/// Scans may take at most this share of the tracer's time.
const TIME_SHARE: u32 = 50;
/// And this share while processes keep starting.
const BUSY_TIME_SHARE: u32 = 5;

pub struct Scan {
    job: Rc<Job>,
    due: Instant,
    /// New processes bring the next scan no further forward than this.
    earliest: Instant,
    cpu_limits_due: Instant,
    /// When the last scan began, if the job has been calm since.
    calm_since: Option<Instant>,
    /// Each asks that some processes be paged, and is told when they are.
    paging_requests: Receiver<PagingRequest>,
    /// The one that is being carried out, and the processes that the job had when that began. It waits for no others,
    /// since a job that keeps starting programs may have a new one at every scan.
    paging_request: Option<(PagingRequest, HashSet<Tracee>)>,
}

impl Scan {
    pub fn new(job: Rc<Job>, paging_requests: Receiver<PagingRequest>) -> Self {
        let now = Instant::now();
        Self {
            job,
            due: now + INTERVAL,
            earliest: now,
            cpu_limits_due: now,
            calm_since: None,
            paging_requests,
            paging_request: None,
        }
    }

    /// It comes sooner if the job's cache shrinks.
    pub fn due(&self) -> Instant {
        let Some(since) = self.calm_since else { return self.due };
        let growth = GROWTH_BYTES_A_SECOND * self.job.machine.cpus.len() as f64;
        let time_to_fill = Duration::from_secs_f64(self.job.room_bytes() as f64 / growth);
        self.due.max(since + time_to_fill.min(CALM_INTERVAL))
    }

    /// For each stop, and each request.
    pub fn note_activity(&mut self) {
        self.calm_since = None;
    }

    /// Whether somebody waits for processes to be paged.
    pub fn has_paging_request(&self) -> bool {
        self.paging_request.is_some()
    }

    pub fn no_later_than(&mut self, deadline: Instant) {
        (self.due, self.calm_since) = (self.due.min(deadline), None);
    }

    pub fn look_soon(&mut self) {
        self.no_later_than(self.earliest.max(Instant::now() + INTERVAL));
    }

    pub fn run(
        &mut self,
        now: Instant,
        tracees: &mut Tracees,
        charges: &mut Charges,
        is_frozen: bool,
        has_remote_write: bool,
    ) -> io::Result<()> {
        // A frozen job's mappings must stay as they were described.
        let keeps_mappings = is_frozen || has_remote_write;
        check_agents(tracees)?;
        let least_bytes = if charges.is_crowded(tracees) { WORTH_PAGING } else { LARGE_FILE_MAPPING };
        charges.measure(tracees, now);
        // The file mappings that have come to hold too much.
        let paged = tracees.spaces_mut().filter_map(|(key, space)| Some((key, space.paged_mut()?)));
        let candidates: Vec<_> =
            paged.map(|(key, paged)| (key, paged.take_candidates(least_bytes))).collect();
        for (key, ranges) in candidates.iter().filter(|_| !keeps_mappings) {
            ranges.iter().try_for_each(|it| file_mappings::page(tracees, charges, *key, it, least_bytes))?;
        }
        // A borrowed thread is stopped again by the filter, which a slow first process has yet to install.
        if self.job.notification_fd.get().is_some() {
            self.advance_paging_request(tracees);
            self.choose_processes_to_page(tracees, is_frozen);
        }
        let threads = self.job.memory.has_stored_pages().then(|| tracees.tasks()).into_iter().flatten();
        self.job.sizes.borrow_mut().scan(now, threads.map(|(thread, task)| (thread, task.process)))?;
        tracees.fail_orphaned_accesses();
        tracees.spaces().try_for_each(file_mappings::forget_ends_of_files)?;
        file_mappings::watch_ends_of_files(tracees, now);
        restart_futex_waits(tracees, now);
        end_outdated_shields(tracees);
        ignored_signals::review_watches(tracees, now);
        if now >= self.cpu_limits_due {
            self.cpu_limits_due = now + cpu_time::LIMITS_PERIOD;
            cpu_time::enforce_limits(&self.job, tracees);
        }
        let took = now.elapsed();
        self.due = now + INTERVAL.max(took * TIME_SHARE).min(Duration::from_millis(500));
        self.earliest = self.due.min(now + took * BUSY_TIME_SHARE);
        self.calm_since = (!keeps_mappings && self.may_rest(tracees)).then_some(now);
        self.end_restarted_waits(tracees, now);
        Ok(())
    }

    /// Whether the next scan has nothing to do but measure. It also keeps a resumed job's limits on CPU time.
    fn may_rest(&self, tracees: &Tracees) -> bool {
        let is_past_an_end = |space: &Space| space.needs_watch() || space.has_poison();
        self.paging_request.is_none()
            && self.job.notification_fd.get().is_some()
            && self.job.resumed.borrow().generation == 0
            && !tracees.has_orphans()
            && !tracees.spaces().filter_map(AddressSpace::space).any(is_past_an_end)
            && tracees.tasks().all(|(_, task)| task.shield().is_none() && !task.must_pause)
    }

    /// Interrupts the light processes that the request is for, and answers it once they and the forked children are paged.
    fn advance_paging_request(&mut self, tracees: &mut Tracees) {
        if self.paging_request.is_none() {
            let processes = || tracees.tasks().map(|(_, task)| task.process).collect();
            self.paging_request = self.paging_requests.try_recv().ok().map(|request| (request, processes()));
        }
        let Some(((scope, report), _)) = &self.paging_request else { return };
        let answer = match paging_orders::choose(*scope, &self.job, tracees) {
            Ok(mut chosen) => {
                chosen.retain(|&user| self.is_awaited(tracees, user));
                for &user in &chosen {
                    tracees.space_of_mut(user).want_for_saving();
                    tracees.pause(user);
                }
                if !chosen.is_empty() || tracees.forked_users().any(|user| self.is_awaited(tracees, user)) {
                    return;
                }
                Ok(())
            }
            Err(obstacle) => Err(obstacle),
        };
        _ = report.try_send(answer);
        self.paging_request = None;
    }

    /// Interrupts forked children that still have no agent, and light processes that are too large, alone or together, the
    /// largest first. A frozen job cannot grow, and its cache may have been emptied, so its light processes are left alone.
    fn choose_processes_to_page(&self, tracees: &mut Tracees, is_frozen: bool) {
        let (mut total, mut wanted) = (tracees.light_bytes(), Vec::from_iter(tracees.forked_users()));
        let lights = tracees.spaces().filter(|_| !is_frozen).filter_map(|space| {
            Some((space.light().filter(|it| !it.stays_light())?.resident_bytes, tracees.running_user(space)?))
        });
        let mut lights: Vec<_> =
            lights.filter(|(_, user)| !self.job.unfiltered_visitors.borrow().contains(user)).collect();
        lights.sort_by_key(|&(bytes, _)| Reverse(bytes));
        for (bytes, user) in lights {
            if bytes > self.job.light_process_limit() || total > self.job.light_total_limit() {
                total -= bytes;
                wanted.push(user);
            }
        }
        for user in wanted {
            tracees.space_of_mut(user).want_adopted();
            tracees.pause(user);
        }
    }

    /// Whether the paging request waits for this thread's space, which a `vfork` child shares with its parent.
    fn is_awaited(&self, tracees: &Tracees, thread: Tracee) -> bool {
        self.paging_request.as_ref().is_some_and(|(_, processes)| {
            tracees.space_of(thread).users.iter().any(|&user| processes.contains(&tracees.task(user).process))
        })
    }

    /// A wait that we restarted began its timeout afresh, so we interrupt it when the first one would have ended.
    fn end_restarted_waits(&mut self, tracees: &mut Tracees, now: Instant) {
        let waits = tracees
            .tasks()
            .filter(|&(tracee, _)| tracees.paused_stop(tracee).is_none())
            .filter_map(|(tracee, task)| Some((tracee, task.restart.deadline()?)));
        for (tracee, deadline) in waits.collect::<Vec<_>>() {
            if deadline <= now {
                tracees.pause(tracee);
            }
            self.no_later_than(if deadline <= now { now + Duration::from_millis(1) } else { deadline });
        }
    }
}

/// The kernel restarts a wait that a pause has interrupted.
fn restart_futex_waits(tracees: &mut Tracees, now: Instant) {
    let due = tracees.tasks().filter(|(_, task)| {
        matches!(task.exit_action, Some(ExitAction::Futex { may_be_shared: true, .. }))
            && task.shared_futex.must_restart(now)
    });
    for tracee in due.map(|(tracee, _)| tracee).collect::<Vec<_>>() {
        tracees.pause(tracee);
    }
}

/// Another thread may have set a handler for a signal that the shield blocks. The call is then carried on without it.
fn end_outdated_shields(tracees: &mut Tracees) {
    let outdated =
        tracees.tasks().filter(|&(thread, task)| task.shield().is_some_and(|it| it.is_outdated(thread)));
    for thread in outdated.map(|(thread, _)| thread).collect::<Vec<_>>() {
        tracees.pause(thread);
    }
}

fn check_agents(tracees: &Tracees) -> io::Result<()> {
    let mut agents: Vec<_> =
        tracees.paged().map(|it| PollFd::from_borrowed_fd(it.agent().pidfd(), PollFlags::IN)).collect();
    match poll(&mut agents, Some(&Timespec::default())) {
        Ok(1..) => Err(io::Error::other("an sk-agent process, which pages its memory, was killed")),
        _ => Ok(()),
    }
}
