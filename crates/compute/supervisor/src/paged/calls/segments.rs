//! `shmat` and `shmdt` of System V segments that are longer than a page.
//!
//! The kernel's own segment is empty, so it may never show where the program could expect its data.

use std::fs::File;
use std::io;
use std::ops::Range;

use libc::*;
use rangemap::RangeSet;
use sk_sys::agent::checked;
use sk_sys::maps::Maps;
use sk_sys::ptrace::Registers;

use super::{Effect, Held, Kind, Plan, refuse};
use crate::addresses::{ADDRESS_LIMIT, PAGE, page_start, pages};
use crate::call::{Attach, Map, Remap};
use crate::job::Job;
use crate::paged::Paged;
use crate::paged::attachments::Attachment;
use crate::procfs::{self, Mapping};
use crate::registers::failure;

impl Attach {
    /// Where the program wants it, if it says and the kernel would accept the address.
    pub(super) fn destination(&self, job: &Job) -> Option<Range<u64>> {
        let start = if self.flags & SHM_RND != 0 { page_start(self.address) } else { self.address };
        pages(start, job.segments.borrow().bytes(self.id)).filter(|_| start != 0)
    }

    pub(super) fn replaces(&self, job: &Job) -> Option<Range<u64>> {
        self.destination(job).filter(|_| self.flags & SHM_REMAP != 0)
    }

    fn may_write(&self) -> bool {
        self.flags & SHM_RDONLY == 0
    }

    fn protection(&self) -> i32 {
        let execution = if self.flags & SHM_EXEC != 0 { PROT_EXEC } else { 0 };
        PROT_READ | execution | if self.may_write() { PROT_WRITE } else { 0 }
    }
}

impl Paged {
    /// Other threads may be using the address that the program names, so the kernel attaches its own segment elsewhere.
    pub(super) fn plan_attach(
        &mut self,
        job: &Job,
        entry: &Registers,
        attach: Attach,
        held: Option<Held>,
    ) -> io::Result<Plan> {
        let (mut registers, mut aside) = (*entry, None);
        if let Some(destination) = attach.destination(job).filter(|it| it.end - it.start > PAGE) {
            let Ok(start) = checked(self.reserve_outside(&destination, MAP_PRIVATE | MAP_ANONYMOUS)?) else {
                return Ok(refuse(ENOMEM));
            };
            aside = Some(start..start + (destination.end - destination.start));
            registers = Registers { rsi: start, rdx: (attach.flags | SHM_REMAP) as u64, ..*entry };
        }
        Ok(Plan::Run(Box::new(registers), Effect { kind: Kind::Attach { attach, aside }, held }))
    }

    /// Replaces what `shmat` has attached at `start`, and returns the call's raw result.
    pub(super) fn finish_attach(&mut self, job: &Job, attach: &Attach, start: u64) -> io::Result<i64> {
        let kernels = start..start + job.segments.borrow().bytes(attach.id);
        if kernels.end <= start + PAGE {
            return Ok(start as i64);
        }
        let range = attach.destination(job).unwrap_or(kernels.clone());
        let Some(placeholder) = self.make_placeholder(start)? else {
            return self.unmap(&kernels).map(|_| failure(ENOMEM));
        };
        let is_in_place = range == kernels;
        let placement =
            if is_in_place || attach.flags & SHM_REMAP != 0 { MAP_FIXED } else { MAP_FIXED_NOREPLACE };
        let result = self.map_segment(job, attach, &range, placement)?;
        if !is_in_place || result < 0 {
            self.unmap(&kernels)?;
        }
        if result < 0 {
            self.unmap(&(placeholder..placeholder + PAGE))?;
            return Ok(if result == failure(EEXIST) { failure(EINVAL) } else { result });
        }
        self.attachments.insert(range, Attachment { segment: attach.id, placeholder });
        Ok(result)
    }

    /// Duplicates the kernel's page at `from`.
    fn make_placeholder(&self, from: u64) -> io::Result<Option<u64>> {
        let (hint, flags) = (self.attachments.free_place(self.area()), MAP_PRIVATE | MAP_ANONYMOUS);
        let Ok(place) =
            checked(self.call(SYS_mmap, &[hint, PAGE, PROT_NONE as u64, flags as u64, u64::MAX])?)
        else {
            return Ok(None);
        };
        if self.call(SYS_mremap, &[from, 0, PAGE, (MREMAP_MAYMOVE | MREMAP_FIXED) as u64, place])? < 0 {
            return self.unmap(&(place..place + PAGE)).map(|_| None);
        }
        Ok(Some(place))
    }

    /// Returns the call's raw result.
    fn map_segment(&self, job: &Job, attach: &Attach, range: &Range<u64>, placement: i32) -> io::Result<i64> {
        // Opened anew, or the kernel could merge pieces of different attachments.
        let open = |file| File::options().read(true).write(attach.may_write()).open(procfs::own_path(file));
        let Ok(file) = job.segments.borrow_mut().file(attach.id, &job.shared_files).and_then(open) else {
            return Ok(failure(ENOMEM));
        };
        let map = Map {
            address: range.start,
            length: range.end - range.start,
            protection: attach.protection(),
            flags: MAP_SHARED | placement,
            descriptor: -1,
            offset: 0,
        };
        self.map_file(job, &file, &map)
    }

    /// Follows an `mremap` that has succeeded. What it has left behind is for [`Paged::check_attachments`].
    pub(super) fn remap_attachment(&mut self, remap: &Remap, to: u64) {
        if let Some(attachment) = self.attachments.at(remap.from.start)
            && (to != remap.from.start || remap.growth_bytes() > 0)
        {
            self.attachments.insert(to..to + remap.new_length, attachment);
        }
    }

    /// Forgets the pieces in `ranges` that are no longer mapped, and detaches what has none left.
    pub(in crate::paged) fn check_attachments(&mut self, job: &Job, ranges: &[Range<u64>]) -> io::Result<()> {
        let pieces: Vec<_> = ranges.iter().flat_map(|range| self.attachments.within(range)).collect();
        for (piece, attachment) in &pieces {
            let is_its = |it: &Mapping| job.segments.borrow().is_mapped_by(attachment.segment, it);
            let left: RangeSet<u64> =
                self.mappings_within(piece)?.into_iter().filter(is_its).map(|it| it.range).collect();
            left.gaps(piece).for_each(|gone| self.attachments.remove(gone));
        }
        let unused = if pieces.is_empty() { Vec::new() } else { self.attachments.take_unused_placeholders() };
        self.unmap_all(&unused)
    }

    /// Does what `shmdt` does to the lowest mapping that is where an attachment at `start` would have it.
    pub(super) fn plan_detach(&mut self, job: &Job, start: u64) -> io::Result<Plan> {
        let mut mappings = Maps::open(self.agent.pid())?.shared_within(&(start..ADDRESS_LIMIT))?;
        let attachment_of = |it: &Mapping| {
            self.attachments
                .at(it.range.start)
                .filter(|its| job.segments.borrow().is_mapped_by(its.segment, it))
        };
        let is_kernels =
            |it: &Mapping| it.name.starts_with("/SYSV") && !self.attachments.has_placeholder_in(&it.range);
        mappings.retain(|it| {
            it.range.start.checked_sub(it.offset) == Some(start)
                && (attachment_of(it).is_some() || is_kernels(it))
        });
        let Some((lowest, others)) = mappings.split_first() else { return Ok(refuse(EINVAL)) };
        let Some(attachment) = attachment_of(lowest) else { return Ok(Plan::Ignore) };
        // Linux spares a later piece that has been grown beyond the segment's end.
        let end = start + job.segments.borrow().bytes(attachment.segment);
        let others = others.iter().filter(|it| attachment_of(it) == Some(attachment) && it.range.end <= end);
        let pieces: Vec<_> = [lowest].into_iter().chain(others).map(|it| it.range.clone()).collect();
        self.unmap_together(&pieces)?;
        self.check_attachments(job, &pieces)?;
        Ok(Plan::Answer(0))
    }

    /// Neighbours go in one call. Otherwise one that is left could keep a stack from growing into one that has gone.
    fn unmap_together(&self, pieces: &[Range<u64>]) -> io::Result<()> {
        let mut all: RangeSet<u64> = pieces.iter().cloned().collect();
        for between in pieces.windows(2).map(|pair| pair[0].end..pair[1].start).filter(|it| !it.is_empty()) {
            if self.map_at(&between, PROT_NONE, MAP_FIXED_NOREPLACE)? {
                all.insert(between);
            }
        }
        self.unmap_all(&Vec::from_iter(all))
    }
}
