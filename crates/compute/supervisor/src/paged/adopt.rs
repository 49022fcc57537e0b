//! Gives an address space an agent and a userfaultfd, and hands it to the pager.

use std::io;
use std::ops::Range;
use std::os::fd::AsFd;

use rustix::process::Pid;
use sk_pager::{Fork, Pin, Space};
use sk_sys::agent::{Agent, AgentResources, Area, Source};
use sk_sys::ptrace::Tracee;
use sk_sys::userfaultfd::Userfaultfd;

use super::Paged;
use super::attachments::Attachments;
use super::files::file_parts;
use super::heap::Heap;
use super::layout::{Layout, Traits};
use super::limits::{Lifted, can_spare_staging};
use super::unpaged::Unpaged;
use crate::addresses::{ALL_ADDRESSES, PAGE, overlap};
use crate::filter::LARGE_FILE_MAPPING;
use crate::inject::Borrowed;
use crate::job::Job;
use crate::procfs;
use crate::sizes::Meter;

/// What `execve` allows with the usual stack limit.
pub const MOST_ARGUMENT_BYTES: u64 = 2 << 20;

type NewAgent = (Agent, AgentResources);

/// What a forked child gets from a paged parent. The pager serves its faults already, but it has no agent.
pub struct ForkedSpace {
    space: Space,
    area: Area,
    layout: Layout,
    attachments: Attachments,
    heap: Heap,
    /// It is to get its agent at its next stop. Most children exit or execute first, and never need one.
    pub is_wanted: bool,
}

impl ForkedSpace {
    pub fn space(&self) -> &Space {
        &self.space
    }
}

impl Paged {
    /// Gives a light process an agent, and does nothing yet that could not be undone. After a failure, any `area` that has
    /// been mapped for the agent is still there.
    pub fn first_agent(job: &Job, thread: &mut Borrowed, area: &mut Option<Area>) -> io::Result<NewAgent> {
        let (may_stage, _limits) = (can_spare_staging(thread.tracee()), Lifted::new(thread.tracee().0)?);
        let area = *area.insert(thread.install_agent_code()?);
        start_agent(job, thread, area, Source::Device(job.userfaultfd_device.as_fd()), may_stage)
    }

    /// Adopts a light process. Its other threads may be running, but none may be in a layout call.
    ///
    /// `is_fresh` says that the program has not yet run an instruction.
    pub fn adopt(job: &Job, thread: &mut Borrowed, agent: NewAgent, is_fresh: bool) -> io::Result<Self> {
        let (agent, AgentResources { userfaultfd, anchor }) = agent;
        let space = job.memory.adopt(Userfaultfd::from(userfaultfd), agent.clone())?;
        let mut paged = Self::empty(space, agent, anchor)?;
        paged.heap =
            Heap::new(procfs::heap_start(paged.agent.pid())?, paged.call(libc::SYS_brk, &[0])? as u64);

        paged.take_over_mappings(job, thread.tracee(), is_fresh)?;
        Ok(paged)
    }

    /// A space in which nothing is paged yet.
    pub(super) fn empty(space: Space, agent: Agent, anchor: Range<u64>) -> io::Result<Self> {
        Ok(Self {
            _arguments: pin_arguments(&space, &agent)?,
            meter: Meter::new(space.gauge()).into(),
            space,
            agent,
            anchor,
            layout: Layout::default(),
            attachments: Attachments::default(),
            heap: Heap::default(),
            locks: Vec::new(),
            shared_locks: Vec::new(),
            locks_future: false,
            unpaged: Unpaged::new(false).into(),
        })
    }

    /// Pages the anonymous memory that the process has already, and a fresh program's large data segments.
    fn take_over_mappings(&mut self, job: &Job, tracee: Tracee, is_fresh: bool) -> io::Result<()> {
        let mut mappings = procfs::mappings(self.agent.pid())?;
        mappings.retain(|mapping| overlap(&mapping.range, &self.agent.mapped()).is_none());
        self.extend_stack(job, tracee, &mut mappings)?;
        let ranges: Vec<_> =
            mappings.iter().filter(|it| it.is_anonymous()).map(|it| it.range.clone()).collect();
        let mut change = self.space().change(&ranges);
        for range in ranges {
            self.add(&mut change, range, Traits::default())?;
        }
        drop(change);
        for data in mappings.iter().filter(|it| is_fresh && it.is_private_file() && it.is_writable()) {
            if data.bytes() >= LARGE_FILE_MAPPING {
                let parts = self.agent.by_pid(|pid| file_parts(pid, &data.range, LARGE_FILE_MAPPING))?;
                parts.into_iter().try_for_each(|part| self.page_file_part(part))?;
            }
        }
        Ok(())
    }

    /// Ends a fork that [`Paged::plan`] began. Gives nothing if the fork failed.
    pub fn for_child(&self, job: &Job, fork: Fork) -> Option<ForkedSpace> {
        fork.finish().map(|space| ForkedSpace {
            // With no agent there is no eviction and no anchor, so every absent page must really be zeros.
            is_wanted: !job.has_cache_to_spare() || space.has_stored_pages() || self.layout.has_files(),
            space,
            area: self.area(),
            layout: self.layout.inherited(),
            attachments: self.attachments.clone(),
            heap: self.heap,
        })
    }

    /// Gives a forked child its agent. None of its threads may be in a layout call.
    ///
    /// If its thread is killed before that has an agent, `forked` is left as it was.
    pub fn inherit(job: &Job, thread: &mut Borrowed, forked: &mut Option<ForkedSpace>) -> io::Result<Self> {
        let (may_stage, _limits) = (can_spare_staging(thread.tracee()), Lifted::new(thread.tracee().0)?);
        let ForkedSpace { space, area, .. } = forked.as_ref().expect("it is given");
        let (agent, AgentResources { anchor, .. }) =
            start_agent(job, thread, *area, Source::Fork(space.userfaultfd()), may_stage)?;
        let ForkedSpace { space, layout, attachments, heap, .. } = forked.take().expect("it is given");
        let _arguments = pin_arguments(&space, &agent)?;
        space.attach(agent.clone())?;
        let mut paged = Self {
            meter: Meter::new(space.gauge()).into(),
            space,
            agent,
            anchor,
            layout,
            attachments,
            heap,
            locks: Vec::new(),
            shared_locks: Vec::new(),
            locks_future: false,
            _arguments,
            unpaged: Unpaged::new(true).into(),
        };
        // The fork has left out those with `MADV_DONTFORK`.
        paged.check_attachments(job, &[ALL_ADDRESSES])?;
        Ok(paged)
    }
}

fn pin_arguments(space: &Space, agent: &Agent) -> io::Result<[Pin; 2]> {
    Ok(procfs::arguments_and_environment(agent.pid())?.map(|strings| {
        // A program can make these anything, with `PR_SET_MM_MAP`.
        let end = strings.end.clamp(strings.start, strings.start + MOST_ARGUMENT_BYTES);
        // The pager takes a pin of two pages or fewer to be for an access that cannot wait.
        space.pin((strings.start / PAGE).saturating_sub(2) * PAGE..end.next_multiple_of(PAGE))
    }))
}

pub(super) fn start_agent(
    job: &Job,
    thread: &mut Borrowed,
    area: Area,
    source: Source,
    may_stage: bool,
) -> io::Result<NewAgent> {
    let own_pid = thread.create_agent(area)?;
    job.subreapers.borrow_mut().note_agent(own_pid);
    job.pids.borrow_mut().note(own_pid)?;
    let agent = Agent::connect(thread.tracee(), own_pid, area)?;
    // That one thread may have tied itself to one CPU.
    let _ = rustix::thread::sched_setaffinity(Pid::from_raw(agent.pid()), &job.cpu_set());
    let resources = agent.set_up(job.notification_fd()?, source, own_pid)?;
    if crate::filter::own::has_own_filter(thread.tracee().0).unwrap_or(true) {
        agent.forbid_signal_handler();
    }
    agent.confine(&job.agent_filter)?;
    if may_stage {
        agent.map_staging()?;
    }
    Ok((agent, resources))
}
