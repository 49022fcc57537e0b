//! What lets a job's owner look into it while it runs: visitors, and core files of live processes.

use std::io;

use sk_sys::ptrace::Tracee;

use super::tracees::Traps;
use super::{Tracer, crashes};
use crate::core_file::{CoreFile, CrashedProcess};
use crate::live_core::{LiveCore, Stage};

impl Tracer {
    /// A frozen job takes none, since it must stay as it may have been described.
    pub(super) fn admit_visitor(&mut self, visitor: Tracee) -> io::Result<()> {
        if self.freeze.is_on() || !self.has_begun {
            return Err(io::Error::new(io::ErrorKind::WouldBlock, "it is paused, or has yet to start"));
        }
        // The monitor has voided the job's checkpoint, and a visitor lacks the filter that would take the seals off.
        self.job.site_folders.borrow_mut().unseal()?;
        self.tracees.add_light_process(Tracee::seize(visitor.0)?, Traps::Lean);
        self.visitors.push(visitor);
        self.job.sizes.borrow_mut().counters.note_birth(visitor, visitor);
        self.job.unfiltered_visitors.borrow_mut().insert(visitor);
        self.job.pids.borrow_mut().note_child(visitor).map(drop)
    }

    pub(super) fn forget_if_visitor(&mut self, dead: Tracee) {
        self.visitors.retain(|&visitor| visitor != dead);
        self.job.unfiltered_visitors.borrow_mut().remove(&dead);
    }

    pub(super) fn advance_live_core(&self, core: &mut LiveCore) {
        let stage = std::mem::replace(&mut core.stage, Stage::Ended(Ok(())));
        core.stage = self.stage_after(core.process, stage).unwrap_or_else(|error| Stage::Ended(Err(error)));
    }

    fn stage_after(&self, process: Tracee, stage: Stage) -> io::Result<Stage> {
        let own = self.tracees.tasks().filter(|(_, task)| task.process == process).map(|(thread, _)| thread);
        let mut threads: Vec<_> = own
            .filter(|&it| self.tracees.paused_stop(it).is_some() || self.tracees.is_held_by_debugger(it))
            .collect();
        threads.sort_by_key(|&thread| (thread != process, thread.0));
        let &first = threads.first().ok_or_else(|| io::Error::other("the job has no such process"))?;
        let paged = self.tracees.space_of(first).paged().ok_or_else(|| io::Error::other("it is ending"))?;
        // Its memory may hold a program that its owner may run but not read.
        if !crashes::is_dumpable(first) {
            return Err(io::Error::other("it is not dumpable (see PR_SET_DUMPABLE in prctl(2))"));
        }
        match stage {
            Stage::Named | Stage::Found => Ok(Stage::Found),
            Stage::Created(file) => {
                let stopped = CrashedProcess {
                    threads: &threads,
                    signal: 0,
                    signal_information: None,
                    hidden: &paged.own_ranges(),
                    limit_bytes: u64::MAX,
                };
                CoreFile::begin(&stopped, file).map(Stage::Copying)
            }
            Stage::Copying(mut file) => {
                let (memory, is_lost) = (self.tracees.memory_of(first), || self.job.memory.is_killed());
                // A page that we touched first would count against the job's memory from then on.
                let most_bytes = crashes::piece_bytes(&self.tracees, self.remote_writes.is_under_way());
                let bytes = file.skip_untouched(most_bytes, |page| paged.is_untouched(page));
                let has_more = file.copy_piece(&memory, bytes, is_lost)?.is_some();
                Ok(if has_more { Stage::Copying(file) } else { Stage::Ended(Ok(())) })
            }
            ended @ Stage::Ended(_) => Ok(ended),
        }
    }
}
