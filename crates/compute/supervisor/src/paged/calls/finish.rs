//! Tells the pager what a layout call did, at its exit.

use std::io;
use std::ops::Range;

use libc::*;
use rangemap::RangeSet;
use sk_pager::Change;
use sk_shared_memory::Seals;
use sk_sys::agent::checked;
use sk_sys::ptrace::Tracee;

use super::{Effect, Held, Kind};
use crate::addresses::overlap;
use crate::job::Job;
use crate::paged::Paged;
use crate::paged::limits::can_spare_staging;
use crate::procfs::{self, Mapping};
use crate::registers::failure;

impl Paged {
    /// Records what a call did, given its raw result, and returns the result that the program is to see.
    pub fn finish(&mut self, job: &Job, tracee: Tracee, effect: Effect, mut result: i64) -> io::Result<i64> {
        let Effect { kind, mut held } = effect;
        let locks_may_differ = !self.locks.is_empty() && held.is_some();
        let mut affected = held.as_ref().map_or(Vec::new(), |held| held.ranges.clone());
        if let (Kind::Remap(remap), Ok(to)) = (&kind, checked(result)) {
            self.remap_attachment(remap, to);
            affected.push(to..to + remap.new_length);
        }
        let may_lock_shared = matches!(&kind, Kind::Lock(range, Some(_)) if !self.covers(range));
        if let Kind::Lock(range, _) = &kind {
            affected.push(range.clone());
        }
        match (kind, checked(result).ok()) {
            (Kind::Map { length, paged }, Some(start)) => {
                let range = start..start + length;
                if !self.finish_map(&mut self.guard(held.take(), &range), range, paged)? {
                    result = failure(ENOMEM);
                }
            }
            (Kind::Unmap(range), Some(_)) => self.remove(&mut self.guard(held.take(), &range), range),
            // The kernel can move several unpaged mappings at once. What lay under the holes between them stays,
            // so for those we look at what is left, below.
            (Kind::Remap(remap) | Kind::MoveIntoPlace(remap), Some(to))
                if self.layout.touches(&remap.from) =>
            {
                self.finish_remap(self.guard(held.take(), &remap.from), &remap, to)?
            }
            (Kind::MoveIntoPlace(remap), _) => {
                self.unmap(&remap.from)?;
                self.forget_what_is_gone(held.take())?;
            }
            (Kind::Advise(range, advice), Some(_)) => {
                self.record_advice(&mut self.guard(held.take(), &range), &range, advice)
            }
            (Kind::Advise(range, advice), None) => {
                result = self.advise_each_mapping(&mut self.guard(held.take(), &range), &range, advice)?
            }
            (Kind::Lock(range, pin), value) => self.finish_lock(&range, pin.is_some(), value.is_some())?,
            (Kind::Attach { attach, aside }, start) => {
                match start {
                    Some(start) => result = self.finish_attach(job, &attach, start)?,
                    None => self.unmap_all(aside.as_slice())?,
                }
                self.forget_what_is_gone(held.take())?;
            }
            (Kind::CreateMemfd(seals), Some(descriptor)) if seals != Seals::SEAL => {
                job.shared_files.set_seals(&procfs::descriptor_path(tracee.0, descriptor as i32), seals);
            }
            (Kind::SetLimit, Some(_)) => {
                self.follow_stack_limit(job, tracee)?;
                if self.agent.has_staging() && !can_spare_staging(tracee) {
                    self.space.give_up_staging()?;
                }
            }
            (Kind::Fork(fork), _) => drop(fork),
            // A call that fails may still have unmapped what it was to replace.
            _ => self.forget_what_is_gone(held.take())?,
        }
        self.check_attachments(job, &affected)?;
        if may_lock_shared || affected.iter().any(|range| self.has_shared_lock_in(range)) {
            affected.iter().try_for_each(|range| self.look_up_shared_locks(job, range))?;
        }
        if locks_may_differ {
            self.pin_locked_ranges();
        }
        Ok(result)
    }

    /// Whether a call whose result nobody has seen may have changed paged memory, in a way that only the result could tell.
    ///
    /// Memory that it has moved is gone from its place, and what it has put in a place is not registered. With
    /// `MREMAP_DONTUNMAP` only the pages move, and if none was resident at either end, that changes nothing.
    pub fn may_be_out_of_step(&self, effect: &Effect) -> bool {
        let is_registered = |it: &Mapping| {
            procfs::settings(self.agent.pid(), it.range.start).is_some_and(|settings| settings.is_registered)
        };
        let is_as_it_was = |range: &Range<u64>| {
            let mappings = self.mappings_within(range).unwrap_or_default();
            let registered =
                mappings.into_iter().filter(is_registered).filter_map(|it| overlap(&it.range, range));
            registered.collect::<RangeSet<u64>>() == self.space.paged_within(range).into_iter().collect()
        };
        let has_moved_pages =
            |held: &Held| held.resident.is_some() && held.resident != self.resident_within(&held.ranges).ok();
        effect.needs_result()
            && effect
                .held
                .as_ref()
                .is_some_and(|held| !held.ranges.iter().all(is_as_it_was) || has_moved_pages(held))
    }

    /// The result of such a call, if it was an `mmap` whose place is now filled. Nothing else could have filled that.
    pub fn evident_result(&self, effect: &Effect) -> Option<i64> {
        let (Kind::Map { .. }, [target]) = (&effect.kind, effect.held()) else { return None };
        let mapping = self.mapping_at(target.start).ok()??;
        let is_new = !procfs::settings(self.agent.pid(), mapping.range.start)?.is_registered;
        (is_new && mapping.range.end >= target.end).then_some(target.start as i64)
    }

    pub(super) fn forget_what_is_gone(&mut self, held: Option<Held>) -> io::Result<()> {
        let Some(Held { ranges, mut change, .. }) = held else { return Ok(()) };
        for range in &ranges {
            let present: RangeSet<u64> = self
                .mappings_within(range)?
                .into_iter()
                .filter(|it| it.is_anonymous())
                .map(|it| it.range)
                .collect();
            present.gaps(range).for_each(|gap| self.remove(&mut change, gap));
        }
        Ok(())
    }

    /// The guard that was taken at the call's entry, or else one for `range`, where nothing was paged.
    pub(super) fn guard(&self, held: Option<Held>, range: &Range<u64>) -> Change {
        held.map_or_else(|| self.change(range), |held| held.change)
    }
}
