//! Keeps a program's resource limits from applying to the creation of its agent, and applies them to what the agent maps.

use std::io;

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use sk_sys::agent::Area;
use sk_sys::ptrace::Tracee;

use super::Paged;
use crate::procfs;

/// Each limit that an agent could meet, its name in `/proc`, and a value that is enough.
const NEEDS: [(Resource, &str, Option<u64>); 7] = [
    (Resource::Nofile, "Max open files", Some(16)),
    (Resource::Nproc, "Max processes", Some(4096)),
    (Resource::As, "Max address space", None),
    (Resource::Data, "Max data size", None),
    (Resource::Memlock, "Max locked memory", None),
    (Resource::Cpu, "Max cpu time", None),
    (Resource::Fsize, "Max file size", None),
];

/// Raises a process's tight limits until dropped. An agent that is made meanwhile keeps the raised ones.
pub struct Lifted {
    pid: Option<Pid>,
    former: Vec<(Resource, Rlimit)>,
}

impl Lifted {
    pub fn new(pid: i32) -> io::Result<Self> {
        let limits = procfs::Limits::of(pid)?;
        let mut lifted = Self { pid: Pid::from_raw(pid), former: Vec::new() };
        for (resource, name, enough) in NEEDS {
            let is_tight =
                |limit: &Option<u64>| limit.is_some_and(|limit| limit < enough.unwrap_or(u64::MAX));
            let Rlimit { current, maximum } = limits.get(name)?;
            if is_tight(&current) {
                // Raising a hard limit takes a privilege that we may lack, and the limit may yet be enough.
                let raise = |to| prlimit(lifted.pid, resource, Rlimit { current: to, maximum: to });
                let former = if is_tight(&maximum) {
                    raise(enough).or_else(|_| raise(maximum))
                } else {
                    raise(maximum)
                };
                lifted.former.extend(former.map(|former| (resource, former)));
            }
        }
        Ok(lifted)
    }
}

impl Drop for Lifted {
    fn drop(&mut self) {
        for (resource, former) in self.former.drain(..) {
            let _ = prlimit(self.pid, resource, former);
        }
    }
}

/// An agent and the workspace of a description take about 100 MiB of addresses. A process must have this much to spare.
const SPARE_BYTES_MIN: u64 = 2 * Area::BYTES;

/// An agent's staging area counts against a process's limits, so it gets one only if they are at least this.
const LIMIT_FOR_STAGING_MIN: u64 = 128 * Area::BYTES;

pub fn allows_staging(limit: u64) -> bool {
    limit >= LIMIT_FOR_STAGING_MIN
}

/// Says yes if the thread is gone.
pub fn can_spare_staging(tracee: Tracee) -> bool {
    ["Max address space", "Max data size"]
        .into_iter()
        .filter_map(|name| soft_limit(tracee, name))
        .all(allows_staging)
}

pub fn soft_limit(tracee: Tracee, name: &str) -> Option<u64> {
    procfs::Limits::of(tracee.0).and_then(|limits| limits.get(name)).ok()?.current
}

impl Paged {
    /// The option of `ulimit` whose limit is so tight that the process would miss what an agent takes of it.
    pub fn limit_against_agent(tracee: Tracee, tasks_with_agents: u64) -> io::Result<Option<&'static str>> {
        let (limits, sizes) = (procfs::Limits::of(tracee.0)?, procfs::sizes(tracee.0)?);
        for (name, option, wanted) in [
            ("Max address space", "-v", sizes.mapped_bytes + SPARE_BYTES_MIN),
            ("Max data size", "-d", sizes.writable_bytes + SPARE_BYTES_MIN),
            ("Max processes", "-u", 2 * tasks_with_agents),
        ] {
            if limits.get(name)?.current.is_some_and(|limit| limit < wanted) {
                return Ok(Some(option));
            }
        }
        Ok(None)
    }

    /// Whether the program may have so much more writable memory. The kernel would check only the agent's limits.
    pub(super) fn is_within_limits(&self, tracee: Tracee, more_bytes: u64) -> io::Result<bool> {
        let (limits, sizes) = (procfs::Limits::of(tracee.0)?, procfs::sizes(tracee.0)?);
        for (name, used) in
            [("Max address space", sizes.mapped_bytes), ("Max data size", sizes.writable_bytes)]
        {
            let (wanted, Rlimit { current, maximum }) = (used + more_bytes, limits.get(name)?);
            let programs_own = wanted.saturating_sub(self.agent.mapped().end - self.agent.mapped().start);
            // A child inherits the agent's area, and we may lack the right to raise its hard limit to make its own agent.
            if current.is_some_and(|limit| programs_own > limit)
                || maximum.is_some_and(|limit| wanted > limit)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
