//! Tells the pager what a layout call did, at its exit.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use libc::*;
use sk_pager::Change;
use sk_shared_memory::Seals;
use sk_sys::agent::checked;
use sk_sys::ptrace::Tracee;

use super::{Effect, Held, Kind, Source};
use crate::call::Remap;
use crate::job::Job;
use crate::paged::Paged;
use crate::paged::layout::Traits;
use crate::procfs;

impl Paged {
    /// Records what a call did. `result` is `None` if the thread died before we saw it.
    pub fn finish(
        &mut self,
        job: &Job,
        tracee: Tracee,
        effect: Effect,
        result: Option<i64>,
    ) -> io::Result<()> {
        let Effect { kind, mut held } = effect;
        let outcome =
            result.map(|result| checked(result).map_err(|error| error.raw_os_error().unwrap_or(EIO)));
        let mut locks_may_differ = !self.locks.is_empty() && held.is_some();
        // `madvise` does what it can around holes, and then fails with `ENOMEM`.
        let advised = matches!(outcome, Some(Ok(_) | Err(ENOMEM)));
        match (kind, outcome) {
            (Kind::Map { length, paged }, Some(Ok(start))) => {
                let range = start..start + length;
                self.finish_map(self.guard(held.take(), &range), range, paged)?;
            }
            (Kind::Unmap(range), Some(Ok(_))) => self.remove(&mut self.guard(held.take(), &range), range),
            // The kernel can move several unpaged mappings at once. What lay under the holes between them stays,
            // so for those we look at what is left, below.
            (Kind::Remap(remap), Some(Ok(to))) if self.layout.touches(&remap.from) => {
                self.finish_remap(self.guard(held.take(), &remap.from), &remap, to)?
            }
            (Kind::Discard(range), _) if !range.is_empty() && (advised || locks_may_differ) => {
                self.guard(held.take(), &range).discarded(range);
            }
            (Kind::Inherit(range, advice), _) if advised => {
                self.finish_inherit(self.guard(held.take(), &range), &range, advice);
            }
            (Kind::Lock(range, pin), Some(Ok(_))) => {
                self.layout.update(&range, |traits| traits.locked = pin.is_some());
                self.pin_locked_ranges();
                locks_may_differ = false;
            }
            (Kind::Attach(attach), Some(Ok(start))) => {
                self.cover_segment(job, &attach, start)?;
                let range = start..start + job.segments.borrow().bytes(attach.id);
                self.remove(&mut self.guard(held.take(), &range), range);
            }
            (Kind::Detach(covers), Some(Ok(_))) => self.uncover(&covers)?,
            (Kind::CreateMemfd(seals), Some(Ok(descriptor))) if seals != Seals::SEAL => {
                // It fails only if the file is closed already.
                let _ =
                    job.shared_files.set_seals(&procfs::descriptor_path(tracee.0, descriptor as i32), seals);
            }
            (Kind::SetStackLimit, Some(Ok(_))) => self.follow_stack_limit(job, tracee)?,
            (Kind::Fork(fork), _) => drop(fork),
            (Kind::Discard(_) | Kind::Inherit(..), _) => {}
            // A call that fails may still have unmapped what it was to replace.
            _ => self.forget_what_is_gone(held.take())?,
        }
        if locks_may_differ {
            self.pin_locked_ranges();
        }
        Ok(())
    }

    fn finish_map(&mut self, mut change: Change, range: Range<u64>, paged: Option<Source>) -> io::Result<()> {
        let traits = match paged {
            Some(Source::Zero) => Traits::default(),
            Some(Source::Stack) => Traits::of_stack(),
            Some(Source::File(file, offset)) => Traits::of_file(Arc::new(file), offset, range.start),
            None => {
                self.remove(&mut change, range);
                return Ok(());
            }
        };
        self.add(&mut change, range, traits)
    }

    /// Drops what was cut off, moves what was kept, and adds what has grown, which is like the last page before it.
    fn finish_remap(&mut self, mut change: Change, remap: &Remap, to: u64) -> io::Result<()> {
        let from = remap.from.start;
        let kept = from..remap.from.end.min(from + remap.new_length);
        self.remove(&mut change, kept.end..remap.from.end);
        let parts = self.layout.within(&kept);
        let last = self.layout.at(kept.end.saturating_sub(1)).filter(|_| !kept.is_empty()).cloned();
        if to != from {
            self.remove(&mut change, to..to + remap.new_length);
            for (part, traits) in parts {
                let start = part.start - from + to;
                change.moved(part.clone(), start);
                self.layout.remove(part.clone());
                self.layout.insert(start..part.end - from + to, traits.clone().moved(from, to));
                if remap.keeps_source {
                    self.add(&mut change, part, Traits { locked: false, ..traits })?;
                }
            }
        }
        let grown = kept.end - from + to..to + remap.new_length;
        match last {
            Some(traits) if !grown.is_empty() => self.add(&mut change, grown, traits.moved(from, to)),
            _ => Ok(()),
        }
    }

    fn finish_inherit(&mut self, mut change: Change, range: &Range<u64>, advice: i32) {
        self.layout.update(range, |traits| match advice {
            MADV_DONTFORK | MADV_DOFORK => traits.omitted_on_fork = advice == MADV_DONTFORK,
            _ => traits.wiped_on_fork = advice == MADV_WIPEONFORK,
        });
        for (part, traits) in self.layout.within(range) {
            change.set_inheritance(part, traits.inheritance());
        }
    }

    fn forget_what_is_gone(&mut self, held: Option<Held>) -> io::Result<()> {
        let Some(Held { ranges, mut change }) = held else { return Ok(()) };
        let mappings = procfs::mappings(self.agent.pid())?;
        let present: rangemap::RangeSet<u64> =
            mappings.into_iter().filter(|it| it.is_anonymous()).map(|it| it.range).collect();
        for gap in ranges.iter().flat_map(|range| present.gaps(range)) {
            self.remove(&mut change, gap);
        }
        Ok(())
    }

    /// The guard that was taken at the call's entry, or else one for `range`, where nothing was paged.
    fn guard(&self, held: Option<Held>, range: &Range<u64>) -> Change {
        held.map_or_else(|| self.change(range), |held| held.change)
    }
}
