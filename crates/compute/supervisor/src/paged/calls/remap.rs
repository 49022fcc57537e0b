//! `mremap`.

use std::io;
use std::ops::Range;

use libc::*;
use sk_pager::Change;
use sk_sys::pagemap::Pagemap;
use sk_sys::ptrace::Registers;

use super::{Effect, Held, Kind, Plan, refuse};
use crate::call::Remap;
use crate::paged::Paged;
use crate::paged::layout::Traits;

impl Paged {
    pub(super) fn plan_remap(
        &mut self,
        entry: &Registers,
        remap: Remap,
        mut held: Option<Held>,
    ) -> io::Result<Plan> {
        if let Some(held) = held.as_mut().filter(|_| remap.keeps_source) {
            held.resident = Some(self.resident_within(&held.ranges)?);
        }
        Ok(match held {
            None if self.attachments.at(remap.from.start).is_none() => Plan::Ignore,
            _ if self.would_move_paged_memory_unseen(&remap)? => refuse(EFAULT),
            _ if self.would_move_attachment_with_others(&remap)? => refuse(EFAULT),
            _ if !self.keep_from_filling_growth(&remap)? => refuse(EAGAIN),
            _ => Plan::Run(Box::new(*entry), Effect { kind: Kind::Remap(remap), held }),
        })
    }

    pub(in crate::paged) fn resident_within(&self, ranges: &[Range<u64>]) -> io::Result<Vec<Range<u64>>> {
        let pagemap = self.agent.by_pid(Pagemap::open)?;
        let parts = ranges.iter().flat_map(|range| self.space.paged_within(range));
        Ok(parts.map(|part| pagemap.populated(part)).collect::<io::Result<Vec<_>>>()?.concat())
    }

    /// Such a call can stop halfway, and we could not tell which attachment is where.
    fn would_move_attachment_with_others(&self, remap: &Remap) -> io::Result<bool> {
        Ok(remap.must_move()
            && self.attachments.touches(&remap.kept())
            && self.mapping_at(remap.from.start)?.is_none_or(|it| it.range.end < remap.kept().end))
    }

    /// The kernel can move several mappings at once, but stops at a paged one when it has moved those below.
    /// And where nothing is mapped now, a stack could be by the time that it runs the call.
    fn would_move_paged_memory_unseen(&self, remap: &Remap) -> io::Result<bool> {
        let from = remap.from.start;
        if self.layout.at(from).is_some() || remap.from.is_empty() {
            return Ok(false);
        }
        Ok(remap.must_move() && self.layout.touches(&remap.kept())
            || self.layout.has_had_stacks() && self.mapping_at(from)?.is_none_or(|it| it.is_anonymous()))
    }

    /// Drops what was cut off, moves what was kept, and adds what has grown, which is like the last page before it.
    pub(super) fn finish_remap(&mut self, mut change: Change, remap: &Remap, to: u64) -> io::Result<()> {
        let from = remap.from.start;
        let kept = remap.kept();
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
        if remap.keeps_source && last.as_ref().is_some_and(|traits| traits.locked) {
            // The kernel unlocks all of the mapping that the source is part of.
            Vec::from_iter(self.layout.locked()).iter().try_for_each(|locked| self.look_up_locks(locked))?;
        }
        let grown = kept.end - from + to..to + remap.new_length;
        match last {
            Some(traits) if !grown.is_empty() => self.add(&mut change, grown, traits.moved(from, to)),
            _ => Ok(()),
        }
    }
}
