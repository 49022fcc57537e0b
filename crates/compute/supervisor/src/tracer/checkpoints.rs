//! Takes the tracer from its loop to `describe` or `rebuild`, and back.

use std::io;
use std::sync::mpsc::SyncSender;

use sk_manifest::Refusal;

use super::freeze::Freeze;
use super::{Tracer, adoption, describe, rebuild};
use crate::description::{Checkpoint, Description};

impl Tracer {
    /// The outer error ends the job, as any of the tracer's does.
    pub(super) fn describe(&mut self) -> io::Result<Result<Description, Refusal>> {
        if !self.freeze.is_complete() || self.job.notification_fd.get().is_none() || !self.has_begun {
            return Ok(Err(Refusal::NotNow("it has yet to start, or is not frozen".into())));
        }
        if !self.visitors.is_empty() {
            return Ok(Err(Refusal::NotNow("a program of `srun --jobid` runs in it".into())));
        }
        self.handle_ready_stops()?;
        if let Some(obstacle) = adoption::obstacle_to_saving(&self.job, &mut self.tracees) {
            return Ok(Err(Refusal::Lasting(obstacle)));
        }
        self.tracees.spaces_mut().for_each(|(_, space)| space.want_for_saving());
        self.freeze
            .wanted_for_adoption(&self.tracees)
            .into_iter()
            .try_for_each(|thread| self.unpark(thread))?;
        self.handle_ready_stops()?;
        let description = match adoption::obstacle_to_saving(&self.job, &mut self.tracees) {
            Some(failure) => Err(Refusal::Lasting(failure)),
            None => describe::describe(&self.job, &mut self.stops, &mut self.tracees, self.first),
        };
        if description.is_ok() {
            self.job.standby.note_checkpoint();
        }
        self.handle_ready_stops().map(|()| description)
    }

    /// Afterwards the job stays frozen until it is released.
    pub(super) fn rebuild(
        &mut self,
        checkpoint: Checkpoint,
        report: &SyncSender<Result<(), String>>,
    ) -> io::Result<()> {
        (self.freeze, self.has_begun) = (Freeze::Rebuilt, true);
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
