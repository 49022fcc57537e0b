//! Takes the tracer from its loop to `describe` or `rebuild`, and back.

use std::io;
use std::sync::mpsc::SyncSender;

use sk_manifest::Refusal;
use sk_sys::ptrace::{Stop, Tracee};

use super::freeze::Freeze;
use super::tracees::{Tracees, Traps};
use super::{Tracer, describe, paging_orders, rebuild};
use crate::description::{Checkpoint, Description};
use crate::job::Job;
use crate::paging_scope::PagingScope;

impl Tracer {
    /// The outer error ends the job, as any of the tracer's does.
    pub(super) fn describe(&mut self, scope: PagingScope) -> io::Result<Result<Description, Refusal>> {
        if !self.freeze.is_complete() || self.job.notification_fd.get().is_none() || !self.has_begun {
            return Ok(Err(Refusal::NotNow("it has yet to start, or is not frozen".into())));
        }
        if !self.visitors.is_empty() {
            return Ok(Err(Refusal::NotNow("a program of `srun --jobid` runs in it".into())));
        }
        if self.debuggers.is_any_attached() {
            return Ok(Err(Refusal::NotNow("a debugger is attached to one of its processes".into())));
        }
        self.handle_ready_stops()?;
        if let Err(obstacle) = self.page_frozen(|job, tracees| paging_orders::choose(scope, job, tracees))? {
            return Ok(Err(Refusal::Lasting(obstacle)));
        }
        let mut needing_agents = Vec::new();
        let mut description = self.describe_as_it_is(&mut needing_agents)?;
        if !needing_agents.is_empty() {
            let paged = self
                .page_frozen(|job, tracees| paging_orders::require(job, tracees, needing_agents.clone()))?;
            description = match paged {
                Ok(()) => self.describe_as_it_is(&mut needing_agents)?,
                // The other process may have the file open only for a moment, as the loader of any new program has.
                Err(obstacle) => Err(Refusal::NotNow(obstacle)),
            };
        }
        if description.is_ok() {
            self.job.standby.note_checkpoint();
        }
        Ok(description)
    }

    fn describe_as_it_is(
        &mut self,
        needing_agents: &mut Vec<Tracee>,
    ) -> io::Result<Result<Description, Refusal>> {
        let description =
            describe::describe(&self.job, &mut self.stops, &mut self.tracees, self.first, needing_agents);
        self.handle_ready_stops()?;
        // No mask holds `SIGSTOP` back, so a thread takes one as soon as it makes a call for us. Only its new pause shows that.
        let is_unstopped =
            |thread| self.tracees.paused_stop(thread) == Some(Stop::Paused { job_control: false });
        Ok(description.and_then(|description| {
            match self.tracees.tasks().all(|(thread, _)| is_unstopped(thread)) {
                true => rebuild::check_that_files_fit(&description.manifest).map(|()| description),
                false => Err(Refusal::NotNow("one of its processes has just been stopped or killed".into())),
            }
        }))
    }

    /// Pages a frozen job's forked children, and the light processes that `choose` gives. That is asked again afterwards, and
    /// so can refuse for one that has failed.
    fn page_frozen(
        &mut self,
        choose: impl Fn(&Job, &mut Tracees) -> Result<Vec<Tracee>, String>,
    ) -> io::Result<Result<(), String>> {
        let mut chosen = match choose(&self.job, &mut self.tracees) {
            Ok(chosen) => chosen,
            Err(obstacle) => return Ok(Err(obstacle)),
        };
        chosen.extend(self.tracees.forked_users());
        chosen.into_iter().for_each(|user| self.tracees.space_of_mut(user).want_for_saving());
        self.freeze
            .wanted_for_adoption(&self.tracees)
            .into_iter()
            .try_for_each(|thread| self.unpark(thread))?;
        self.handle_ready_stops()?;
        Ok(choose(&self.job, &mut self.tracees).map(drop))
    }

    /// Afterwards the job stays frozen until it is released.
    pub(super) fn rebuild(
        &mut self,
        checkpoint: Checkpoint,
        report: &SyncSender<Result<(), String>>,
    ) -> io::Result<()> {
        (self.freeze, self.has_begun) = (Freeze::Rebuilt, true);
        self.tracees.task_mut(self.first).traps = Traps::All;
        self.job.standby.note_checkpoint();
        let rebuilt = rebuild::rebuild(&self.job, &mut self.stops, &mut self.tracees, self.first, checkpoint);
        let rebuilt =
            rebuilt.and_then(|()| Ok(self.handle_ready_stops()?)).map_err(|error| format!("{error:#}"));
        _ = report.send(rebuilt.clone());
        rebuilt.map_err(io::Error::other)
    }

    /// A borrowed thread is given back with a pause, at which it is parked again.
    fn handle_ready_stops(&mut self) -> io::Result<()> {
        while let Ok(Some((tracee, stop))) = self.stops.ready() {
            self.handle_with_followers(tracee, stop)?;
        }
        Ok(())
    }
}
