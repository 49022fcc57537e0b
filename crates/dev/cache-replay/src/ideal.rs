//! What a cache would fetch if it knew the future (Belady's MIN), and fetched only what is used.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use crate::recording::{Recording, Step};

const NEVER: u32 = u32::MAX;

/// A page's first use is free. Pages that are unmapped and mapped again count as the same, and relatives share none.
pub fn fetched_pages(recording: &Recording, limit: u64) -> u64 {
    let uses = recording.steps.iter().flat_map(|(space, step)| {
        let uses = match step {
            Step::Missed { used, .. } => std::slice::from_ref(used),
            Step::Predicted { uses, .. } => uses,
            Step::Other(_) => &[],
        };
        uses.iter().map(move |used| (*space, used.page))
    });
    let (mut next_uses, mut last_uses) = (Vec::new(), FxHashMap::default());
    for (now, page) in (0..).zip(uses) {
        next_uses.push(NEVER);
        last_uses.insert(page, now).inspect(|&last| next_uses[last as usize] = now);
    }
    // A cached page is known by its next use.
    let (mut cached, mut misses) = (BTreeSet::new(), 0);
    for (now, next_use) in (0..).zip(next_uses) {
        misses += u64::from(!cached.remove(&now));
        if next_use != NEVER && cached.insert(next_use) && cached.len() as u64 > limit {
            cached.pop_last();
        }
    }
    misses - last_uses.len() as u64
}
