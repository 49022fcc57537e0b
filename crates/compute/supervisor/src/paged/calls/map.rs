//! `mmap`.
//!
//! Until a new mapping is registered, the kernel fills it with zeros by itself. That is right for anonymous memory.
//! One that stands for a file is made inaccessible, and is opened or moved into place only once the pager serves it.
//! So is a stack. If it were touched first it could never merge with its neighbours, and so would grow further than on Linux.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use libc::*;
use sk_pager::Change;
use sk_sys::agent::checked;
use sk_sys::ptrace::{Registers, Tracee};

use super::{Effect, Held, Kind, Plan, Source, refuse};
use crate::addresses::overlap;
use crate::call::{Map, Remap};
use crate::job::Job;
use crate::paged::Paged;
use crate::paged::backing::{Backing, count_if_shared, needs_file};
use crate::paged::layout::Traits;
use crate::paged::stack::LARGEST_GROWTH;
use crate::registers::replaced;

/// Populating or locking would bypass the cache's bound, and reserving would ask this node for RAM.
fn paged_flags(map: &Map) -> i32 {
    // But stacks that differ in that flag are never merged, and the limit on their size applies to each.
    let is_small_stack = map.has(MAP_GROWSDOWN) && map.length <= LARGEST_GROWTH;
    map.flags & !(MAP_POPULATE | MAP_LOCKED) | MAP_ANONYMOUS | if is_small_stack { 0 } else { MAP_NORESERVE }
}

impl Paged {
    pub(super) fn plan_map(
        &mut self,
        job: &Job,
        tracee: Tracee,
        entry: &Registers,
        map: &Map,
        held: Option<Held>,
    ) -> io::Result<Plan> {
        let backing = Backing::of(job, tracee, map);
        let commits = !matches!(backing, Backing::Other | Backing::Sealable(..))
            && map.is_writable()
            && !map.has(MAP_NORESERVE);
        if commits && map.length > job.largest_commitment() {
            return Ok(refuse(ENOMEM));
        }
        let protection = map.protection;
        let paged = match backing {
            Backing::Anonymous if map.has(MAP_GROWSDOWN) => {
                return self.plan_unseen(tracee, entry, map, Source::Stack { protection }, held);
            }
            Backing::Anonymous => Some(Source::Zero),
            Backing::LargePrivateFile(file) => {
                let source = Source::File { file, offset: map.offset, protection };
                return self.plan_unseen(tracee, entry, map, source, held);
            }
            Backing::SharedAnonymous if needs_file(job, map) => {
                return self.map_instead(job, tracee, map, held, |paged| paged.map_new_file(job, map));
            }
            Backing::Sealable(file, seals) => {
                return self
                    .map_instead(job, tracee, map, held, |paged| paged.map_sealable(job, &file, seals, map));
            }
            Backing::SharedAnonymous | Backing::Other => None,
        };
        let mut registers = *entry;
        if paged.is_some() {
            registers.r10 = paged_flags(map) as u64;
        } else {
            count_if_shared(job, tracee, map);
            self.unpaged.note_change(if !map.is_shared() && map.is_writable() { map.length } else { 0 });
            if held.is_none() {
                return Ok(Plan::Ignore);
            }
        }
        Ok(Plan::Run(Box::new(registers), Effect { kind: Kind::Map { length: map.length, paged }, held }))
    }

    /// Makes a mapping that no thread can touch before it is registered.
    fn plan_unseen(
        &mut self,
        tracee: Tracee,
        entry: &Registers,
        map: &Map,
        source: Source,
        held: Option<Held>,
    ) -> io::Result<Plan> {
        let replaced_bytes = map.replaces().map_or(0, |target| self.layout.bytes_within(&target));
        if !self.is_within_limits(tracee, map.length - replaced_bytes)? {
            return Ok(refuse(ENOMEM));
        }
        let Some(target) = map.replaces() else {
            let registers = Registers { rdx: PROT_NONE as u64, r10: paged_flags(map) as u64, ..*entry };
            let kind = Kind::Map { length: map.length, paged: Some(source) };
            return Ok(Plan::Run(Box::new(registers), Effect { kind, held: None }));
        };
        let mut change = self.guard(held, &target);
        let aside = match checked(self.reserve_outside(&target, paged_flags(map))?) {
            Ok(start) => start..start + map.length,
            Err(error) => return Ok(refuse(error.raw_os_error().unwrap_or(ENOMEM))),
        };
        if !self.finish_map(&mut change, aside.clone(), Some(source))? {
            return Ok(refuse(ENOMEM));
        }
        // The thread moves it, and not the agent: a move waits for the pager, which may be waiting for the agent.
        let flags = (MREMAP_MAYMOVE | MREMAP_FIXED) as u64;
        let registers =
            replaced(entry, SYS_mremap, &[aside.start, map.length, map.length, flags, target.start]);
        let held = Some(Held { ranges: vec![aside.clone(), target.clone()], change, resident: None });
        let remap = Remap {
            from: aside,
            new_length: map.length,
            onto: Some(target),
            may_move: true,
            keeps_source: false,
        };
        Ok(Plan::Run(Box::new(registers), Effect { kind: Kind::MoveIntoPlace(remap), held }))
    }

    /// Makes an inaccessible mapping as long as `target`, elsewhere. Returns the call's raw result.
    pub(super) fn reserve_outside(&self, target: &Range<u64>, flags: i32) -> io::Result<i64> {
        let (length, flags) = (target.end - target.start, flags & !(MAP_FIXED | MAP_32BIT));
        // The kernel may choose a hole in the target, but at most two such mappings can overlap it.
        let mut in_the_way = Vec::new();
        let result = loop {
            let result = self.call(SYS_mmap, &[0, length, PROT_NONE as u64, flags as u64, u64::MAX])?;
            match checked(result).map(|start| start..start + length) {
                Ok(range) if overlap(&range, target).is_some() && in_the_way.len() < 3 => {
                    in_the_way.push(range)
                }
                _ => break result,
            }
        };
        self.unmap_all(&in_the_way)?;
        Ok(result)
    }

    /// Answers an `mmap` with a shared mapping that the agent makes.
    fn map_instead(
        &mut self,
        job: &Job,
        tracee: Tracee,
        map: &Map,
        held: Option<Held>,
        make: impl FnOnce(&Self) -> io::Result<i64>,
    ) -> io::Result<Plan> {
        let effect = Effect { kind: Kind::Map { length: map.length, paged: None }, held };
        let result = make(self)?;
        self.finish(job, tracee, effect, result).map(Plan::Answer)
    }

    /// Records a new mapping. Returns false if it had to be unmapped again.
    pub(super) fn finish_map(
        &mut self,
        change: &mut Change,
        range: Range<u64>,
        paged: Option<Source>,
    ) -> io::Result<bool> {
        match paged {
            None => self.remove(change, range),
            Some(Source::Zero) => self.add(change, range, Traits::default())?,
            Some(Source::Stack { protection }) => {
                self.add(change, range.clone(), Traits::of_stack())?;
                return self.open_up(change, range, protection);
            }
            Some(Source::File { file, offset, protection }) => {
                self.add(change, range.clone(), Traits::of_file(Arc::new(file), offset, range.start))?;
                return self.open_up(change, range, protection);
            }
        }
        Ok(true)
    }

    /// Makes a registered mapping accessible, or else unmaps it.
    fn open_up(&mut self, change: &mut Change, range: Range<u64>, protection: i32) -> io::Result<bool> {
        // A read through `/proc` heeds no protection, and would have left zeros.
        checked(self.call(SYS_madvise, &[range.start, range.end - range.start, MADV_DONTNEED as u64])?)?;
        change.discarded(range.clone());
        if self.protect(&range, protection & (PROT_READ | PROT_WRITE | PROT_EXEC), 0)? == 0 {
            return Ok(true);
        }
        if self.unmap(&range)? {
            self.remove(change, range);
        }
        Ok(false)
    }
}
