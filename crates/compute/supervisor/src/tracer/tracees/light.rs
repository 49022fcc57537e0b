//! A small process, which has neither userfaultfd nor agent, and so starts and ends quickly.

use std::io;
use std::ops::Range;
use std::time::Instant;

use sk_manifest::{AddressSpace, Mapping};
use sk_sys::ptrace::Tracee;

use crate::addresses::PAGE;
use crate::call::LayoutCall;
use crate::job::Job;
use crate::{paged, procfs};

/// A process that cannot have an agent may hold this much on its node. Beyond that its job is killed.
const MOST_UNPAGEABLE_BYTES: u64 = 256 << 20;

#[derive(Clone, Copy, Default)]
pub struct Light {
    /// What it is charged to the job's cache.
    pub resident_bytes: u64,
    /// What it surely holds, which is all that counts against the reservation.
    pub sure_bytes: u64,
    /// Never less than its private writable mappings, aside from its heap and the libraries that it has loaded while lean.
    pub mapped_bytes: u64,
    pub heap_start: Option<u64>,
    pub heap_bytes: u64,
    /// Until then, `resident_bytes` includes what it has mapped and may be about to touch.
    pub expected_until: Option<Instant>,
    /// It is to be adopted at its next stop.
    pub is_wanted: bool,
    /// It is to be adopted at its next pause, only for the sake of an order. If that fails, it stays light.
    pub is_wanted_for_saving: bool,
    /// That has just failed.
    pub has_refused_agent: bool,
    /// It had to be adopted, but its limits or its filter forbade that.
    pub forbids_agent: bool,
    /// Its program has not yet run an instruction.
    pub is_fresh: bool,
}

impl Light {
    /// For a process that has been rebuilt with this address space.
    pub fn rebuilt(space: &AddressSpace) -> Self {
        let bytes = |range: &Range<u64>| range.end - range.start;
        let is_private_data =
            |it: &&Mapping| it.protection & libc::PROT_WRITE != 0 && it.flags & libc::MAP_PRIVATE != 0;
        let [_, _, _, _, heap_start, program_break, ..] = space.landmarks;
        Self {
            resident_bytes: space.unpaged.iter().map(bytes).sum(),
            mapped_bytes: space.mappings.iter().filter(is_private_data).map(|it| bytes(&it.range)).sum(),
            heap_start: Some(heap_start),
            heap_bytes: program_break.saturating_sub(heap_start),
            ..Self::default()
        }
    }

    pub fn is_small(&self) -> bool {
        self.sure_bytes <= MOST_UNPAGEABLE_BYTES
    }

    /// Whether we have given up adopting it for its size.
    pub fn stays_light(&self) -> bool {
        self.forbids_agent && self.is_small()
    }

    /// Whether the process must be adopted before it makes this call.
    pub fn is_outgrown_by(&mut self, job: &Job, tracee: Tracee, call: &LayoutCall) -> io::Result<bool> {
        let limit = if self.stays_light() { u64::MAX } else { job.light_process_limit() };
        Ok(match call {
            LayoutCall::Map(map) if paged::must_be_paged(job, tracee, map) => true,
            LayoutCall::Map(map) if map.has(libc::MAP_ANONYMOUS) || map.is_writable() && !map.is_shared() => {
                self.exceeds_with(tracee, map.length, limit)?
            }
            LayoutCall::Remap(remap) => self.exceeds_with(tracee, remap.new_length, limit)?,
            LayoutCall::MakeWritable(range) => {
                !paged::file_parts(tracee.0, range, crate::filter::LARGE_FILE_MAPPING)?.is_empty()
            }
            LayoutCall::Attach(attach) => job.segments.borrow().bytes(attach.id) > PAGE,
            LayoutCall::Break(0) => false,
            LayoutCall::Break(new) => {
                let start = self.heap_start.map_or_else(|| procfs::heap_start(tracee.0), Ok)?;
                self.heap_start = Some(start);
                new.saturating_sub(start) > limit
            }
            LayoutCall::Advise(_, libc::MADV_DONTNEED | libc::MADV_DONTNEED_LOCKED) => false,
            // Adoption could not find out afterwards what these have done.
            LayoutCall::Advise(..) | LayoutCall::Lock(_) | LayoutCall::CreateMemfd { .. } => true,
            LayoutCall::AddFilter | LayoutCall::LockAll { .. } => true,
            _ => false,
        })
    }

    /// Charges now for memory that it is about to touch.
    pub fn expect(&mut self, bytes: u64) {
        // Unmapping is not followed, so a loop would otherwise add up without end.
        let most = self.resident_bytes.max(self.mapped_bytes + self.heap_bytes);
        self.resident_bytes = most.min(self.resident_bytes + bytes);
        self.expected_until = Some(Instant::now() + paged::SETTLING);
    }

    pub fn note_measurement(&mut self, resident_bytes: u64) {
        self.sure_bytes = resident_bytes;
        let is_settling = self.expected_until.is_some_and(|until| Instant::now() < until);
        self.resident_bytes = resident_bytes.max(if is_settling { self.resident_bytes } else { 0 });
    }

    /// Follows a call that leaves the process light, and returns how much more it may then touch.
    pub fn grow(&mut self, call: &LayoutCall) -> u64 {
        match (call, self.heap_start) {
            (LayoutCall::Map(map), _) if map.is_writable() && !map.is_shared() => map.length,
            (LayoutCall::Break(new @ 1..), Some(start)) => {
                let heap_bytes = new.saturating_sub(start);
                self.sure_bytes = self.sure_bytes.saturating_sub(self.heap_bytes.saturating_sub(heap_bytes));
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
