//! Attachments of System V segments.
//!
//! The kernel's segment holds only the first page, and a file holds the rest. So no call may leave the kernel's
//! other pages, which are empty, where the program could expect its data.

use std::io;
use std::ops::Range;

use libc::*;
use sk_sys::agent::checked;
use sk_sys::ptrace::Registers;

use super::{Effect, Kind, Plan, refuse};
use crate::addresses::{PAGE, overlap, page_start};
use crate::call::{Attach, Map, Remap};
use crate::job::Job;
use crate::paged::Paged;
use crate::paged::shared::read_only;
use crate::procfs::{self, Mapping};
use crate::registers::failure;

/// What an attachment allows.
struct Access {
    id: i32,
    protection: i32,
    may_write: bool,
}

impl Attach {
    /// What `SHM_REMAP` replaces, if the kernel would accept the address.
    pub(super) fn replaces(&self, job: &Job) -> Option<Range<u64>> {
        let start = if self.flags & SHM_RND != 0 { page_start(self.address) } else { self.address };
        crate::addresses::pages(start, job.segments.borrow().bytes(self.id))
            .filter(|_| self.flags & SHM_REMAP != 0 && start != 0)
    }

    /// Other threads may be using what it replaces, so then the kernel attaches it elsewhere first.
    fn destination(&self, job: &Job) -> Option<Range<u64>> {
        self.replaces(job).filter(|range| range.end - range.start > PAGE)
    }

    fn access(&self) -> Access {
        let may_write = self.flags & SHM_RDONLY == 0;
        let protection = PROT_READ
            | if may_write { PROT_WRITE } else { 0 }
            | if self.flags & SHM_EXEC != 0 { PROT_EXEC } else { 0 };
        Access { id: self.id, protection, may_write }
    }
}

pub(super) fn attach_registers(job: &Job, entry: &Registers, attach: &Attach) -> Registers {
    match attach.destination(job) {
        Some(_) => Registers { rsi: 0, rdx: (attach.flags & !SHM_REMAP) as u64, ..*entry },
        None => *entry,
    }
}

impl Paged {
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
            result = self.move_first_page(start..start + PAGE, to)?;
            if checked(result).is_err() {
                self.unmap(&(start..start + PAGE))?;
                return Ok(result);
            }
        }
        if checked(self.cover(job, &attach.access(), to..to + length)?).is_err() {
            self.call(SYS_shmdt, &[to])?;
            result = failure(ENOMEM);
        }
        Ok(result)
    }

    /// Carries out an `mremap` that would show more of the kernel's segment than its first page.
    pub(super) fn remap_segment(
        &mut self,
        job: &Job,
        remap: &Remap,
        ranges: &[Range<u64>],
    ) -> io::Result<Option<Plan>> {
        let from = &remap.from;
        if from.end - from.start > PAGE || remap.new_length <= PAGE || !job.segments.borrow().has_files() {
            return Ok(None);
        }
        let mappings = procfs::mappings(self.agent.pid())?;
        let Some((first_page, id)) = mappings
            .iter()
            .filter(|it| it.range.contains(&from.start))
            .find_map(|it| Some((it, first_page_of(job, it)?)))
        else {
            return Ok(None);
        };
        if remap.keeps_source || remap.onto.as_ref().is_some_and(|onto| onto.contains(&from.start)) {
            return Ok(Some(refuse(EINVAL)));
        }
        let may_write = procfs::may_write(self.agent.pid(), first_page);
        let access = Access { id, protection: first_page.protection, may_write };
        let held = self.hold(ranges.to_vec());
        let result = self.grow_attachment(job, remap, &access)?;
        self.forget_what_is_gone(held)?;
        self.pin_locked_ranges();
        Ok(Some(Plan::Answer(result)))
    }

    fn grow_attachment(&self, job: &Job, remap: &Remap, access: &Access) -> io::Result<i64> {
        let Remap { from, new_length, .. } = remap;
        let growth = from.end..from.start + new_length;
        let to = match &remap.onto {
            Some(onto) => onto.start,
            None if !from.is_empty() && self.map_at(&growth, PROT_NONE, MAP_FIXED_NOREPLACE)? => from.start,
            None if !remap.may_move => return Ok(failure(ENOMEM)),
            None => {
                let flags = (MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE) as u64;
                match checked(self.call(SYS_mmap, &[0, *new_length, PROT_NONE as u64, flags, u64::MAX])?) {
                    Ok(start) => start,
                    Err(_) => return Ok(failure(ENOMEM)),
                }
            }
        };
        let mut result = self.cover(job, access, to..to + new_length)?;
        if checked(result).is_ok() {
            result = if to == from.start { to as i64 } else { self.move_first_page(from.clone(), to)? };
        }
        if checked(result).is_err() {
            self.unmap(&if to == from.start { growth } else { to..to + new_length })?;
        }
        Ok(result)
    }

    /// If `from` is empty, the page is duplicated.
    fn move_first_page(&self, from: Range<u64>, to: u64) -> io::Result<i64> {
        let flags = (MREMAP_MAYMOVE | MREMAP_FIXED) as u64;
        self.call(SYS_mremap, &[from.start, from.end - from.start, PAGE, flags, to])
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

    pub(super) fn plan_detach(&self, job: &Job, entry: &Registers, start: u64) -> io::Result<Plan> {
        let mut mappings = procfs::mappings(self.agent.pid())?;
        mappings.retain(|it| {
            it.range.start.wrapping_sub(it.offset) == start && job.segments.borrow().is_cover(it)
        });
        // `shmdt` knows nothing of these.
        let covers = mappings.into_iter().map(|it| it.range).collect();
        Ok(Plan::Run(Box::new(*entry), Effect { kind: Kind::Detach(covers), held: None }))
    }

    /// `remap_file_pages` could ask either half of a segment for a page that the other holds.
    pub(super) fn plan_rearrange(&self, job: &Job, range: &Range<u64>) -> io::Result<Plan> {
        let is_segment =
            |it: &Mapping| job.segments.borrow().is_cover(it) || first_page_of(job, it).is_some();
        let has_segment = job.segments.borrow().has_files()
            && (procfs::mappings(self.agent.pid())?.iter())
                .any(|it| overlap(&it.range, range).is_some() && is_segment(it));
        Ok(if has_segment { refuse(EINVAL) } else { Plan::Ignore })
    }
}

/// The segment whose first page this is, if it has more.
fn first_page_of(job: &Job, mapping: &Mapping) -> Option<i32> {
    // The kernel shows a segment's id as its inode.
    let id = mapping.inode as i32;
    (mapping.shared && mapping.name.starts_with("/SYSV") && job.segments.borrow().bytes(id) > PAGE)
        .then_some(id)
}
