//! What the tracer does by the clock, because no stop announces it.

use std::io;
use std::sync::mpsc::{Receiver, SyncSender};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::Signal;
use sk_pager::{Account, Usage};
use sk_sys::ptrace::Stop;

use super::lifecycle::kill;
use super::{Memory, Tracer};
use crate::job::Job;
use crate::paged::{LARGE_FILE_MAPPING, Paged, Remains, WORTH_PAGING};
use crate::procfs;

/// How long a light process can grow its stack, or touch what it has mapped, unnoticed.
const INTERVAL: Duration = Duration::from_millis(20);
/// Patrols may take at most this share of the tracer's time.
const TIME_SHARE: u32 = 50;
/// Longer than a parent can be kept from reporting a child, which is the wait for a lost memory node.
const LONGEST_UNCLAIMED: Duration = Duration::from_secs(600);

pub(super) struct Patrol {
    due: Instant,
    /// For the memory that the pager does not page.
    account: Account,
    segment_bytes: u64,
    paging_requests: Receiver<SyncSender<()>>,
    paging_request: Option<SyncSender<()>>,
}

impl Patrol {
    pub fn new(job: &Job, paging_requests: Receiver<SyncSender<()>>) -> Self {
        let (due, account) = (Instant::now() + INTERVAL, job.memory.account());
        Self { due, account, segment_bytes: 0, paging_requests, paging_request: None }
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

    pub(super) fn charge(&mut self) {
        let usage = self.usage();
        self.patrol.account.set(usage);
    }

    /// Charges for memory that a process is about to get.
    pub(super) fn make_room(&mut self) {
        let usage = self.usage();
        self.patrol.account.set_when_there_is_room(usage);
    }

    fn unpaged_bytes(&self) -> u64 {
        self.spaces.values().filter_map(|space| space.paged()).map(Paged::unpaged_bytes).sum()
    }

    fn usage(&mut self) -> Usage {
        let shared_bytes = self.patrol.segment_bytes + self.job.unpaged_shared_bytes.get();
        let bytes = self.light_bytes() + self.unpaged_bytes() + shared_bytes;
        Usage { local_bytes: bytes, total_bytes: bytes }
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

    fn measure(&mut self, now: Instant) -> io::Result<()> {
        self.patrol.segment_bytes = self.job.segments.borrow_mut().resident_bytes(now);
        // Each Python has 2 MiB of libraries' data, so a dozen of them would leave a small cache no room for anything else.
        let is_crowded =
            self.unpaged_bytes() > self.job.memory.cache_bytes() / 8 && !self.job.has_cache_to_spare();
        let least_bytes = if is_crowded { WORTH_PAGING } else { LARGE_FILE_MAPPING };
        let mut to_page = Vec::new();
        for (&key, space) in &mut self.spaces {
            match &mut space.memory {
                Memory::Light(light) => {
                    let sizes = space.users.last().and_then(|user| procfs::sizes(user.0).ok());
                    light.measured(sizes.unwrap_or_default().anonymous_resident_bytes);
                }
                Memory::Paged(paged) => {
                    paged.measure_unpaged(now);
                    to_page.extend(paged.take_candidates(least_bytes).into_iter().map(|range| (key, range)));
                }
                Memory::Bequeathed(_) | Memory::Ending => {}
            }
        }
        self.charge();
        to_page.into_iter().try_for_each(|(key, range)| self.page_file_mappings(key, &range, least_bytes))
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
