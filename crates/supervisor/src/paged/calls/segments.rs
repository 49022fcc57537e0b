//! Attachments of System V segments.
//!
//! The kernel's segment holds only the first page, and a file holds the rest. So no call may leave the kernel's
//! other pages, which are empty, where the program could expect its data.

use std::io;
use std::ops::Range;

use libc::*;
use rangemap::RangeSet;
use sk_sys::agent::checked;
use sk_sys::ptrace::{Registers, Tracee};

use super::{Effect, Held, Kind, Plan, refuse};
use crate::addresses::{PAGE, overlap, page_start, pages};
use crate::call::{Attach, Map, Remap};
use crate::job::Job;
use crate::paged::Paged;
use crate::paged::limits::may_lock;
use crate::paged::shared::read_only;
use crate::procfs::{self, Mapping, Settings};
use crate::registers::failure;

/// What an attachment allows.
struct Access {
    id: i32,
    protection: i32,
    may_write: bool,
}

pub(super) struct Attachment {
    access: Access,
    settings: Settings,
}

impl Attach {
    /// Where the program wants it, if it says and the kernel would accept the address.
    pub(super) fn destination(&self, job: &Job) -> Option<Range<u64>> {
        let start = if self.flags & SHM_RND != 0 { page_start(self.address) } else { self.address };
        pages(start, job.segments.borrow().bytes(self.id)).filter(|_| start != 0)
    }

    pub(super) fn replaces(&self, job: &Job) -> Option<Range<u64>> {
        self.destination(job).filter(|_| self.flags & SHM_REMAP != 0)
    }

    fn access(&self) -> Access {
        let may_write = self.flags & SHM_RDONLY == 0;
        let protection = PROT_READ
            | if may_write { PROT_WRITE } else { 0 }
            | if self.flags & SHM_EXEC != 0 { PROT_EXEC } else { 0 };
        Access { id: self.id, protection, may_write }
    }
}

impl Paged {
    /// Other threads may be using the address that the program names, so the kernel attaches it elsewhere first.
    pub(super) fn plan_attach(
        &mut self,
        job: &Job,
        entry: &Registers,
        attach: Attach,
        held: Option<Held>,
    ) -> io::Result<Plan> {
        let (mut registers, mut reserved) = (*entry, Vec::new());
        if let Some(destination) = attach.destination(job).filter(|it| it.end - it.start > PAGE) {
            // These keep the kernel from choosing the same place.
            let mut holes = vec![destination.clone()];
            if attach.flags & SHM_REMAP != 0 {
                let mapped: RangeSet<u64> =
                    procfs::mappings(self.agent.pid())?.into_iter().map(|it| it.range).collect();
                holes = mapped.gaps(&destination).collect();
            }
            for hole in holes {
                if !self.map_at(&hole, PROT_NONE, MAP_FIXED_NOREPLACE)? {
                    return self.unmap_all(&reserved).map(|()| refuse(EINVAL));
                }
                reserved.push(hole);
            }
            registers = Registers { rsi: 0, rdx: (attach.flags & !SHM_REMAP) as u64, ..*entry };
        }
        Ok(Plan::Run(Box::new(registers), Effect { kind: Kind::Attach { attach, reserved }, held }))
    }

    /// Completes what `shmat` has attached at `start`, and returns the call's raw result.
    pub(super) fn finish_attach(&self, job: &Job, attach: &Attach, start: u64) -> io::Result<i64> {
        let length = job.segments.borrow().bytes(attach.id);
        if length <= PAGE {
            return Ok(start as i64);
        }
        let to = attach.destination(job).map_or(start, |range| range.start);
        let mut result = start as i64;
        if to != start {
            self.unmap(&(start + PAGE..start + length))?;
            result = self.move_first_page(start..start + PAGE, to, false)?;
            if checked(result).is_err() {
                self.unmap(&(start..start + PAGE))?;
                return Ok(result);
            }
        }
        if checked(self.cover(job, &attach.access(), to..to + length)?).is_err() {
            self.unmap(&(to..to + length))?;
            result = failure(ENOMEM);
        }
        Ok(result)
    }

    /// The attachment that an `mremap` is to grow or move from its first page on.
    pub(super) fn attachment_at(&self, job: &Job, remap: &Remap) -> io::Result<Option<Attachment>> {
        let Remap { from, new_length, onto, keeps_source, .. } = remap;
        let only_shrinks = remap.growth_bytes() == 0 && onto.is_none() && !keeps_source;
        if *new_length <= PAGE || only_shrinks || !job.segments.borrow().has_files() {
            return Ok(None);
        }
        let (pid, kept) = (self.agent.pid(), remap.kept());
        let mappings = procfs::mappings(pid)?;
        let at = |address| mappings.iter().find(|it| it.range.contains(&address));
        let Some((first, id)) = at(from.start).and_then(|it| Some((it, first_page_of(job, it)?))) else {
            return Ok(None);
        };
        let continues = |rest: &Mapping| {
            job.segments.borrow().covered_by(rest) == Some(id)
                && (rest.offset, rest.protection) == (PAGE, first.protection)
                && kept.end <= rest.range.end
        };
        if kept.end > from.start + PAGE && !at(from.start + PAGE).is_some_and(continues) {
            return Ok(None);
        }
        let settings = procfs::settings(pid, from.start).unwrap_or_default();
        let access = Access { id, protection: first.protection, may_write: settings.may_write };
        Ok(Some(Attachment { access, settings }))
    }

    /// Does to the first page and to the rest what `mremap` would do to one mapping. Returns its raw result.
    pub(super) fn remap_attachment(
        &self,
        job: &Job,
        tracee: Tracee,
        remap: &Remap,
        attachment: &Attachment,
    ) -> io::Result<i64> {
        let (from, new_length) = (&remap.from, remap.new_length);
        if attachment.settings.is_locked && !may_lock(tracee, remap.growth_bytes())? {
            return Ok(failure(EAGAIN));
        }
        let growth = from.end..from.start + new_length;
        let may_stay = !from.is_empty() && !remap.keeps_source;
        let (to, reserved) = match &remap.onto {
            Some(onto) => (onto.start, None),
            None if may_stay && self.map_at(&growth, PROT_NONE, MAP_FIXED_NOREPLACE)? => {
                (from.start, Some(growth))
            }
            None if !remap.may_move => return Ok(failure(ENOMEM)),
            None => {
                let flags = (MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE) as u64;
                match checked(self.call(SYS_mmap, &[0, new_length, PROT_NONE as u64, flags, u64::MAX])?) {
                    Ok(start) => (start, Some(start..start + new_length)),
                    Err(_) => return Ok(failure(ENOMEM)),
                }
            }
        };
        // The rest is shared, so mapping it anew is as good as moving it.
        let rest = to + PAGE..to + new_length;
        let mut result = self.cover(job, &attachment.access, to..rest.end)?;
        let is_covered = checked(result).is_ok();
        if is_covered && to != from.start {
            result =
                self.move_first_page(from.start..from.end.min(from.start + PAGE), to, remap.keeps_source)?;
        }
        if checked(result).is_err() {
            self.unmap_all(reserved.or(is_covered.then_some(rest)).as_slice())?;
            return Ok(result);
        }
        if to != from.start && !remap.keeps_source && from.end > from.start + PAGE {
            self.unmap(&(from.start + PAGE..from.end))?;
        }
        if attachment.settings.is_omitted_on_fork {
            self.call(SYS_madvise, &[to, new_length, MADV_DONTFORK as u64])?;
        }
        if attachment.settings.is_locked {
            self.lock_on_fault(&rest)?;
        }
        Ok(to as i64)
    }

    /// If `from` is empty, the page is duplicated.
    fn move_first_page(&self, from: Range<u64>, to: u64, keeps_source: bool) -> io::Result<i64> {
        let flags = MREMAP_MAYMOVE | MREMAP_FIXED | if keeps_source { MREMAP_DONTUNMAP } else { 0 };
        self.call(SYS_mremap, &[from.start, from.end - from.start, PAGE, flags as u64, to])
    }

    /// Maps a segment's file over all but the first page of `range`, and returns the call's raw result.
    fn cover(&self, job: &Job, access: &Access, range: Range<u64>) -> io::Result<i64> {
        let mut segments = job.segments.borrow_mut();
        let file = segments.file(access.id, &job.shared_files);
        let Ok(file) = file.and_then(|it| if access.may_write { it.try_clone() } else { read_only(it) })
        else {
            return Ok(failure(ENOMEM));
        };
        let map = Map {
            address: range.start + PAGE,
            length: range.end - range.start - PAGE,
            protection: access.protection,
            flags: MAP_SHARED | MAP_FIXED,
            descriptor: -1,
            offset: PAGE,
        };
        self.map_file(job, &file, &map)
    }

    /// `shmdt` knows nothing of a segment's covers. They go first, from the top, or a stack above could not grow
    /// into a page that has gone.
    pub(super) fn plan_detach(&self, job: &Job, entry: &Registers, start: u64) -> io::Result<Plan> {
        let covers = covers_to_detach(job, procfs::mappings(self.agent.pid())?, start);
        if covers.is_empty() {
            return Ok(Plan::Ignore);
        }
        self.unmap_all(&covers)?;
        Ok(Plan::Run(Box::new(*entry), Effect { kind: Kind::Detach, held: None }))
    }

    /// `remap_file_pages` could ask either half of a segment for a page that the other holds.
    pub(super) fn plan_rearrange(&self, job: &Job, range: &Range<u64>) -> io::Result<Plan> {
        let is_segment =
            |it: &Mapping| job.segments.borrow().covered_by(it).is_some() || first_page_of(job, it).is_some();
        let has_segment = job.segments.borrow().has_files()
            && (procfs::mappings(self.agent.pid())?.iter())
                .any(|it| overlap(&it.range, range).is_some() && is_segment(it));
        Ok(if has_segment { refuse(EINVAL) } else { Plan::Ignore })
    }
}

/// What the kernel would unmap if they were its own, highest first. See shmdt(2).
fn covers_to_detach(job: &Job, mut mappings: Vec<Mapping>, start: u64) -> Vec<Range<u64>> {
    let segments = job.segments.borrow();
    mappings.retain(|it| it.shared && it.range.start.wrapping_sub(it.offset) == start);
    let mut parts =
        mappings.iter().filter_map(|it| Some((it, segment_of(it).or_else(|| segments.covered_by(it))?)));
    // The lowest says which segment is meant. Only that one may have been grown beyond the segment's end.
    let Some((lowest, id)) = parts.next() else { return Vec::new() };
    let is_lowest = |it: &Mapping| {
        it == lowest || (it.offset, it.protection) == (PAGE, lowest.protection) && lowest.offset == 0
    };
    let goes = |it: &&Mapping| {
        segments.covered_by(it) == Some(id) && (is_lowest(it) || it.range.end - start <= segments.bytes(id))
    };
    mappings.iter().rev().filter(goes).map(|it| it.range.clone()).collect()
}

/// The kernel shows a segment's id as its inode.
fn segment_of(mapping: &Mapping) -> Option<i32> {
    (mapping.shared && mapping.name.starts_with("/SYSV")).then_some(mapping.inode as i32)
}

/// The segment whose first page this is, if it has more.
fn first_page_of(job: &Job, mapping: &Mapping) -> Option<i32> {
    segment_of(mapping).filter(|&id| job.segments.borrow().bytes(id) > PAGE)
}
