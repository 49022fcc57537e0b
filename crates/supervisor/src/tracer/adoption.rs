//! When a light process is handed to the pager.

use std::io;
use std::time::Instant;

use sk_sys::ptrace::Tracee;

use super::{Light, Memory, Tracer};
use crate::call::{LayoutCall, PAGE};
use crate::inject::{Borrowed, Position};
use crate::paged::{self, Paged};
use crate::procfs;

impl Tracer {
    /// Whether a process must be adopted before it makes this call.
    pub(super) fn needs_adopting(&mut self, tracee: Tracee, call: &LayoutCall) -> io::Result<bool> {
        if let Memory::Bequeathed(_) = self.space_of(tracee).memory {
            return Ok(true);
        }
        let limit = self.job.light_process_limit();
        if *call == LayoutCall::Fork && self.is_crowded_by_a_copy_of(tracee)? {
            return Ok(true);
        }
        let (job, space) = self.job_and_space_of(tracee);
        let Some(light) = space.light() else { return Ok(false) };
        Ok(light.is_wanted
            || match call {
                LayoutCall::Map(map) if paged::must_be_paged(job, tracee, map) => true,
                LayoutCall::Map(map)
                    if map.has(libc::MAP_ANONYMOUS) || map.is_writable() && !map.is_shared() =>
                {
                    light.exceeds_with(tracee, map.length, limit)?
                }
                LayoutCall::Remap(remap) => light.exceeds_with(tracee, remap.new_length, limit)?,
                LayoutCall::MakeWritable(range) => {
                    !paged::file_parts(tracee.0, range, paged::LARGE_FILE_MAPPING)?.is_empty()
                }
                LayoutCall::Attach(attach) => job.segments.borrow().bytes(attach.id) > PAGE,
                LayoutCall::Break(0) => false,
                LayoutCall::Break(new) => {
                    let start = light.heap_start.map_or_else(|| procfs::heap_start(tracee.0), Ok)?;
                    light.heap_start = Some(start);
                    new.saturating_sub(start) > limit
                }
                LayoutCall::Advise(_, libc::MADV_DONTNEED | libc::MADV_DONTNEED_LOCKED) => false,
                // Adoption could not find out afterwards what these have done.
                LayoutCall::Advise(..) | LayoutCall::Lock(_) | LayoutCall::CreateMemfd { .. } => true,
                LayoutCall::AddFilter => true,
                _ => false,
            })
    }

    fn is_crowded_by_a_copy_of(&mut self, tracee: Tracee) -> io::Result<bool> {
        let Some(light) = self.space_of(tracee).light() else { return Ok(false) };
        light.measured(procfs::sizes(tracee.0)?.anonymous_resident_bytes);
        let copy = light.resident_bytes;
        Ok(self.light_bytes() + copy > self.job.light_total_limit())
    }

    /// Makes room for what a light process is about to touch.
    pub(super) fn expect_growth(&mut self, tracee: Tracee, bytes: u64) {
        if bytes > 0
            && !self.job.has_cache_to_spare()
            && let Some(light) = self.space_of(tracee).light()
        {
            // Unmapping is not followed, so a loop would otherwise add up without end.
            let most = light.resident_bytes.max(light.mapped_bytes + light.heap_bytes);
            light.resident_bytes = most.min(light.resident_bytes + bytes);
            light.expected_until = Some(Instant::now() + paged::SETTLING);
            self.make_room();
        }
    }

    pub(super) fn light_bytes(&mut self) -> u64 {
        self.spaces.values_mut().filter_map(|space| space.light()).map(|light| light.resident_bytes).sum()
    }

    /// Adopts the space of a paused thread if it is waiting for that. Returns whether it did.
    pub(super) fn adopt_if_due(&mut self, tracee: Tracee) -> io::Result<bool> {
        let space = self.space_of(tracee);
        let is_due = match &space.memory {
            Memory::Light(light) => light.is_wanted && space.turn.is_none(),
            Memory::Bequeathed(bequest) => bequest.is_wanted,
            Memory::Paged(_) | Memory::Ending => false,
        };
        if is_due {
            self.adopt(tracee, Position::Paused)?;
        }
        Ok(is_due)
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
            if let Some(words) = self.tasks.get_mut(user).and_then(|task| task.exit_words.as_mut()) {
                words.pin_in(paged.space());
            }
        }
        if !self.job.has_cache_to_spare() {
            // Or others would take the room of its libraries' data before the next patrol.
            paged.measure_unpaged(Instant::now());
        }
        space.memory = Memory::Paged(paged);
        let missed_job_control = thread.give_back()?;
        self.task(tracee).must_pause |= missed_job_control;
        self.charge();
        Ok(())
    }
}

impl Light {
    pub(super) fn measured(&mut self, resident_bytes: u64) {
        let is_settling = self.expected_until.is_some_and(|until| Instant::now() < until);
        self.resident_bytes = resident_bytes.max(if is_settling { self.resident_bytes } else { 0 });
    }

    /// Follows a call that leaves the process light, and returns how much more it may then touch.
    pub(super) fn grow(&mut self, call: &LayoutCall) -> u64 {
        match (call, self.heap_start) {
            (LayoutCall::Map(map), _) if map.is_writable() && !map.is_shared() => map.length,
            (LayoutCall::Break(new @ 1..), Some(start)) => {
                let heap_bytes = new.saturating_sub(start);
                heap_bytes.saturating_sub(std::mem::replace(&mut self.heap_bytes, heap_bytes))
            }
            _ => 0,
        }
    }

    /// Counts a new mapping. Unmapping is not counted, so `/proc` has the last word.
    fn exceeds_with(&mut self, tracee: Tracee, bytes: u64, limit: u64) -> io::Result<bool> {
        if self.mapped_bytes + bytes > limit {
            self.mapped_bytes = procfs::sizes(tracee.0)?.writable_bytes;
        }
        self.mapped_bytes += bytes;
        Ok(self.mapped_bytes > limit)
    }
}
