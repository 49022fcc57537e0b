//! Chooses and kills a process of a job that is out of memory, as Linux does in a cgroup (`mm/oom_kill.c`).

use rustix::process::Signal;
use sk_sys::ptrace::Tracee;

use super::Tracer;
use super::signals::kill;
use super::tracees::AddressSpace;
use crate::addresses::{ADDRESS_LIMIT, PAGE};
use crate::oom::{OomKill, Victim};
use crate::procfs;

/// A process with this `oom_score_adj` is never chosen. Any other counts for so many thousandths of the job's memory.
const UNKILLABLE: i32 = -1000;

impl Tracer {
    pub(super) fn sizes_of_spaces(&self) -> Vec<(Tracee, u64)> {
        let size =
            |space: &AddressSpace| Some((self.tracees.task(*space.users.first()?).process, bytes_of(space)));
        self.tracees.spaces().filter_map(size).collect()
    }

    pub(super) fn kill_largest_process(&mut self, announce: Box<dyn FnOnce(Victim) + Send>) -> OomKill {
        // We hear that a victim's shared memory is free only after its end. So the job is then judged anew, which waits for such news.
        if !self.oom_victims.is_empty() {
            self.oom_victims.retain(|&thread| self.tracees.contains(thread));
            return if self.oom_victims.is_empty() { OomKill::NotNeeded } else { OomKill::Dying };
        }
        self.charges.measure(&mut self.tracees, std::time::Instant::now());
        if !self.job.memory.is_out_of_memory() {
            return OomKill::NotNeeded;
        }
        if self.freeze.is_on() {
            return OomKill::Frozen;
        }
        let thousandth = self.job.memory.reservation_bytes() as i64 / 1000;
        let score = |space: &AddressSpace| {
            let adjustment =
                procfs::oom_score_adjustment(space.users.last()?.0).filter(|&it| it != UNKILLABLE)?;
            Some(bytes_of(space) as i64 + i64::from(adjustment) * thousandth)
        };
        let scored = self.tracees.spaces().filter_map(|space| Some((score(space)?, &space.users)));
        let Some((_, threads)) = scored.max_by_key(|&(score, _)| score) else { return OomKill::NoProcess };
        self.oom_victims.clone_from(threads);
        let mut processes: Vec<_> = threads.iter().map(|&thread| self.tracees.task(thread).process).collect();
        processes.dedup();
        if !threads.iter().all(|&it| self.tracees.task(it).is_exiting() || procfs::is_dying(it.0)) {
            let name = std::fs::read(format!("/proc/{}/comm", processes[0].0)).unwrap_or_default();
            let pid = procfs::own_pid(processes[0].0).unwrap_or_default();
            announce(Victim {
                pid,
                outer_pid: processes[0].0,
                name: name.trim_ascii_end().escape_ascii().to_string(),
            });
        }
        // A `vfork` child shares its parent's memory, so both must go.
        for process in processes {
            self.crashes.cut_short(process, |other| other == process);
            kill(process.0, Signal::KILL);
        }
        OomKill::Dying
    }
}

/// Its private memory wherever that is, and the shared memory that it has used. Cached files do not count against a job.
fn bytes_of(space: &AddressSpace) -> u64 {
    let sizes = space.users.last().and_then(|user| procfs::sizes(user.0).ok()).unwrap_or_default();
    let private = space.space().and_then(|it| it.gauge().within(&(0..ADDRESS_LIMIT))).unwrap_or_default();
    let shared_pages = space.paged().map_or(0, |paged| paged.meter().shared_pages());
    sizes.anonymous_resident_bytes + (private.evicted + shared_pages) * PAGE
}
