//! `madvise` that changes what memory holds, here or in a forked child.
//!
//! The kernel works upwards, stops at the first mapping that refuses, and does not say which that was. One mapping
//! takes advice wholly or not at all, so wherever a call could stop halfway the agent makes it mapping by mapping.

use std::io;
use std::ops::Range;

use libc::*;
use sk_pager::Change;

use crate::addresses::overlap;
use crate::paged::Paged;
use crate::paged::layout::Traits;
use crate::registers::failure;

/// What the kernel is told for paged memory.
///
/// Lazily freed pages vanish unannounced. Freeing them at once is one of the allowed outcomes.
pub(super) fn for_paged_memory(advice: i32) -> i32 {
    if advice == MADV_FREE { MADV_DONTNEED } else { advice }
}

/// Some advice is refused for a file's mapping, and the kernel does not know that ours were files'.
fn is_refused(traits: &Traits, advice: i32) -> bool {
    match advice {
        MADV_FREE => traits.file.is_some(),
        MADV_WIPEONFORK => traits.file.is_some() || traits.grows_down,
        _ => false,
    }
}

impl Paged {
    /// Whether the thread may make the call itself. If it fails all the same, making it again does no harm, because
    /// nothing can fault a page back into paged memory meanwhile.
    pub(super) fn expects_to_take(&self, range: &Range<u64>, advice: i32) -> bool {
        let is_plain = |(_, traits): &(_, Traits)| !traits.locked && !is_refused(traits, advice);
        self.layout.covers(range) && self.layout.within(range).iter().all(is_plain)
    }

    /// Does what `madvise` does, and returns its raw result.
    pub(super) fn advise_each_mapping(
        &mut self,
        change: &mut Change,
        range: &Range<u64>,
        advice: i32,
    ) -> io::Result<i64> {
        let mut advised_bytes = 0;
        for piece in self.pieces_of(range)? {
            let arguments = |advice: i32| [piece.start, piece.end - piece.start, advice as u64];
            let result = match self.layout.at(piece.start) {
                Some(traits) if is_refused(traits, advice) => failure(EINVAL),
                Some(_) => self.call(SYS_madvise, &arguments(for_paged_memory(advice)))?,
                None => self.call(SYS_madvise, &arguments(advice))?,
            };
            if result != 0 {
                return Ok(result);
            }
            self.record_advice(change, &piece, advice);
            advised_bytes += piece.end - piece.start;
        }
        // It does what it can around holes, and then fails.
        Ok(if advised_bytes == range.end - range.start { 0 } else { failure(ENOMEM) })
    }

    /// The mapped parts of `range` in order, cut wherever the kernel or the layout has a border.
    fn pieces_of(&self, range: &Range<u64>) -> io::Result<Vec<Range<u64>>> {
        let mut pieces = Vec::new();
        for part in self.mappings_within(range)?.iter().filter_map(|it| overlap(&it.range, range)) {
            pieces.extend(self.layout.within(&part).into_iter().map(|(piece, _)| piece));
            pieces.extend(self.layout.gaps(&part));
        }
        pieces.sort_by_key(|piece| piece.start);
        Ok(pieces)
    }

    /// The kernel has taken the advice for all of `range`.
    pub(super) fn record_advice(&mut self, change: &mut Change, range: &Range<u64>, advice: i32) {
        if matches!(advice, MADV_DONTNEED | MADV_DONTNEED_LOCKED | MADV_FREE) {
            return change.discarded(range.clone());
        }
        self.layout.update(range, |traits| match advice {
            MADV_DONTFORK | MADV_DOFORK => traits.omitted_on_fork = advice == MADV_DONTFORK,
            _ => traits.wiped_on_fork = advice == MADV_WIPEONFORK,
        });
        for (part, traits) in self.layout.within(range) {
            change.set_inheritance(part, traits.inheritance());
        }
    }
}
