//! When a light process is handed to the pager.

use std::io;
use std::time::Instant;

use sk_sys::ptrace::Tracee;

use super::{Light, Memory, Task, Tracer};
use crate::call::LayoutCall;
use crate::inject::{Borrowed, Position};
use crate::paged::{MAPPINGS_NEEDED, Paged};
use crate::procfs;

impl Tracer {
    /// Whether a process must be adopted before it makes this call.
    pub(super) fn needs_adopting(&mut self, tracee: Tracee, call: &LayoutCall) -> io::Result<bool> {
        if let Memory::Bequeathed(_) = self.space_of(tracee).memory {
            return Ok(true);
        }
        if *call == LayoutCall::Fork && self.is_crowded_by_a_copy_of(tracee)? {
            return Ok(true);
        }
        let (job, space) = self.job_and_space_of(tracee);
        let Some(light) = space.light() else { return Ok(false) };
        Ok(light.is_wanted || light.is_outgrown_by(job, tracee, call)?)
    }

    /// Whether the light processes would hold too much together, if this one forked and both stayed light.
    fn is_crowded_by_a_copy_of(&mut self, tracee: Tracee) -> io::Result<bool> {
        let Some(light) = self.space_of(tracee).light() else { return Ok(false) };
        light.note_measurement(procfs::sizes(tracee.0)?.anonymous_resident_bytes);
        let copy = light.resident_bytes;
        Ok(self.light_bytes() + copy > self.job.light_total_limit())
    }

    /// Makes room for what a light process is about to touch.
    pub(super) fn expect_growth(&mut self, tracee: Tracee, bytes: u64) {
        if bytes > 0
            && !self.job.has_cache_to_spare()
            && let Some(light) = self.space_of(tracee).light()
        {
            light.expect(bytes);
            self.make_room();
        }
    }

    /// Adopts the space of a paused thread if it is waiting for that. Returns whether it did.
    pub(super) fn adopt_if_due(&mut self, tracee: Tracee) -> io::Result<bool> {
        let space = self.space_of(tracee);
        let is_due = match &space.memory {
            Memory::Light(light) => light.is_wanted && space.layout_call.is_none(),
            Memory::Bequeathed(bequest) => bequest.is_wanted,
            Memory::Paged(_) | Memory::Ending => false,
        };
        let adopts = is_due && self.has_room_for_agent(tracee)?;
        if adopts {
            self.adopt(tracee, Position::Paused)?;
        }
        Ok(adopts)
    }

    /// If not, a light process stays light until it is next found too large. A forked child has the room of its parent's.
    pub(super) fn has_room_for_agent(&mut self, tracee: Tracee) -> io::Result<bool> {
        let Some(light) = self.space_of(tracee).light() else { return Ok(true) };
        let has_room = procfs::spare_mappings(tracee.0)? >= MAPPINGS_NEEDED;
        (light.is_wanted, light.is_fresh) = (light.is_wanted && has_room, light.is_fresh && has_room);
        Ok(has_room)
    }

    pub(super) fn adopt(&mut self, tracee: Tracee, position: Position) -> io::Result<()> {
        let space = self.spaces.get_mut(&self.tasks[&tracee].space).expect("a space outlives its users");
        let mut thread = Borrowed::new(&mut self.stops, tracee, position)?;
        let paged = match std::mem::replace(&mut space.memory, Memory::Light(Light::default())) {
            Memory::Light(light) => Paged::adopt(&self.job, &mut thread, light.is_fresh),
            Memory::Bequeathed(bequest) => Paged::inherit(&self.job, &mut thread, bequest),
            Memory::Paged(_) | Memory::Ending => unreachable!("a space is adopted once"),
        };
        let mut paged = paged.map_err(|error| {
            let advice = "its limits on processes, descriptors or address space, or its own seccomp filter";
            io::Error::other(format!("a process's memory could not be paged ({error}); check {advice}"))
        })?;
        for user in &space.users {
            if let Some(words) = self.tasks.get_mut(user).and_then(Task::futex_words) {
                words.pin_in(paged.space());
            }
        }
        if !self.job.has_cache_to_spare() {
            // Or others would take the room of its libraries' data before the next patrol.
            paged.measure_unpaged(Instant::now(), self.tasks.len());
        }
        space.memory = Memory::Paged(paged);
        let missed_job_control = thread.give_back()?;
        self.task(tracee).must_pause |= missed_job_control;
        self.charge();
        Ok(())
    }
}
