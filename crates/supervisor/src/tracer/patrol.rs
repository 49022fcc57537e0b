//! What the tracer does by the clock, because no stop announces it.

use std::io;
use std::sync::mpsc::{Receiver, SyncSender};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::Signal;
use sk_sys::ptrace::Stop;

use super::lifecycle::kill;
use super::{Memory, Tracer};
use crate::paged::Remains;

/// How long a light process can grow its stack, or touch what it has mapped, unnoticed.
const INTERVAL: Duration = Duration::from_millis(20);
/// Patrols may take at most this share of the tracer's time.
const TIME_SHARE: u32 = 50;
/// Longer than a parent can be kept from reporting a child, which is the wait for a lost memory node.
const LONGEST_UNCLAIMED: Duration = Duration::from_secs(600);

pub(super) struct Patrol {
    due: Instant,
    /// Each asks that every process be paged, and is told when they are.
    paging_requests: Receiver<SyncSender<()>>,
    /// The one that is being carried out.
    paging_request: Option<SyncSender<()>>,
}

impl Patrol {
    pub fn new(paging_requests: Receiver<SyncSender<()>>) -> Self {
        Self { due: Instant::now() + INTERVAL, paging_requests, paging_request: None }
    }

    pub fn due(&self) -> Instant {
        self.due
    }

    pub fn no_later_than(&mut self, deadline: Instant) {
        self.due = self.due.min(deadline);
    }

    pub fn look_soon(&mut self) {
        self.no_later_than(Instant::now() + INTERVAL);
    }
}

impl Tracer {
    pub(super) fn go_on_patrol(&mut self, now: Instant) -> io::Result<()> {
        self.check_agents()?;
        self.measure(now)?;
        // A borrowed thread is stopped again by the filter, which a slow first process has yet to install.
        if self.job.hatch.get().is_some() {
            self.choose_processes_to_page();
        }
        self.forget_strangers(now);
        self.remains.retain(Remains::turn_away_visitors);
        self.patrol.due = now + INTERVAL.max(now.elapsed() * TIME_SHARE).min(Duration::from_millis(500));
        self.end_restarted_waits(now);
        Ok(())
    }

    fn check_agents(&self) -> io::Result<()> {
        let agents = self.spaces.values().filter_map(|space| space.paged());
        let mut agents: Vec<_> =
            agents.map(|it| PollFd::from_borrowed_fd(it.agent().pidfd(), PollFlags::IN)).collect();
        match poll(&mut agents, Some(&Timespec::default())) {
            Ok(1..) => Err(io::Error::other("an sk-agent process, which pages its memory, was killed")),
            _ => Ok(()),
        }
    }

    /// Interrupts light processes that are too large, alone or together, the largest first, and forked
    /// children that still have no agent.
    fn choose_processes_to_page(&mut self) {
        if self.patrol.paging_request.is_none() {
            self.patrol.paging_request = self.patrol.paging_requests.try_recv().ok();
        }
        let (mut total, wants_all) = (self.light_bytes(), self.patrol.paging_request.is_some());
        let (mut lights, mut has_heirs) = (Vec::new(), false);
        for space in self.spaces.values_mut() {
            let user = space.users.iter().find(|user| self.tasks[user].exit_words.is_none());
            match (&mut space.memory, user) {
                (Memory::Light(light), Some(&user)) => lights.push((light, user)),
                (Memory::Bequeathed(bequest), Some(&user)) => {
                    (bequest.is_wanted, has_heirs) = (true, true);
                    self.tasks.get_mut(&user).expect("it is a user").pause(user);
                }
                _ => {}
            }
        }
        if lights.is_empty() && !has_heirs {
            self.patrol.paging_request.take().map(|report| report.try_send(()));
        }
        lights.sort_by_key(|(light, _)| std::cmp::Reverse(light.resident_bytes));
        for (light, user) in lights {
            let is_large = light.resident_bytes > self.job.light_process_limit();
            if wants_all || is_large || total > self.job.light_total_limit() {
                total -= light.resident_bytes;
                light.is_wanted = true;
                self.tasks.get_mut(&user).expect("it is a user").pause(user);
            }
        }
    }

    /// A wait that we restarted began its timeout afresh, so we interrupt it when the first one would have ended.
    fn end_restarted_waits(&mut self, now: Instant) {
        for (tracee, task) in &mut self.tasks {
            let Some(deadline) = task.restart.deadline() else { continue };
            if deadline <= now {
                task.pause(*tracee);
            }
            self.patrol.no_later_than(if deadline <= now {
                now + Duration::from_millis(1)
            } else {
                deadline
            });
        }
    }

    /// A task whose parent died without a word can never be run safely.
    fn forget_strangers(&mut self, now: Instant) {
        let is_orphaned = self.tasks.is_empty();
        self.unclaimed.retain(|tracee, unclaimed| {
            let is_overdue = is_orphaned || now - unclaimed.since > LONGEST_UNCLAIMED;
            if is_overdue && unclaimed.stop != Stop::Dead {
                kill(tracee.0, Signal::KILL);
            }
            !is_overdue
        });
    }
}
