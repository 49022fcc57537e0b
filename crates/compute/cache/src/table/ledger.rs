//! One shard's page counts, which follow from its entries.

use std::collections::hash_map::Entry as Slot;

use rustc_hash::FxHashMap;

use super::Entry;

/// Pages, summed over address spaces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    /// What they take on this node.
    pub cached: u64,
    /// What they take wherever they are. After a fork it may be too high until a recount.
    pub total: u64,
    /// Stored pages that are left out of `total` because a relative has the same version.
    pub duplicates: u64,
    /// Those with a version on the memory nodes.
    pub stored: u64,
    /// Cached pages that were never stored. They may hold only zeros or their file's bytes, which an eviction would show.
    pub fresh: u64,
    /// Cached pages that are charged in full, but may share a frame.
    pub inherited: u64,
    /// Frames that are known to be shared, and are charged once.
    pub shared: u64,
    /// The most that the kernel's page tables and our records take on this node.
    pub tables: u64,
}

impl std::iter::Sum for Counts {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, one| Self {
            cached: sum.cached + one.cached,
            total: sum.total + one.total,
            duplicates: sum.duplicates + one.duplicates,
            stored: sum.stored + one.stored,
            fresh: sum.fresh + one.fresh,
            inherited: sum.inherited + one.inherited,
            shared: sum.shared + one.shared,
            tables: sum.tables + one.tables,
        })
    }
}

#[derive(Debug, Default)]
pub struct Ledger {
    /// Cached pages that are charged one by one.
    private: u64,
    /// Those of `private` that the memory nodes have never seen.
    fresh: u64,
    /// Those of `private` that may really share a frame.
    inherited: u64,
    stored: u64,
    /// At least this many of `stored` are the same frame on the memory nodes as another.
    duplicates: u64,
    /// Regions in all tables. The job pays a page for each, as it would for a page table on Linux.
    pub regions: u64,
    /// The regions' arrays of digests. One that forked relatives share counts once.
    pub digest_arrays: u64,
    frames: FxHashMap<u32, SharedFrame>,
    /// Those of `frames` that the memory nodes have never seen.
    fresh_frames: u64,
}

#[derive(Debug)]
struct SharedFrame {
    sharers: u32,
    fresh: bool,
}

impl Ledger {
    pub fn counts(&self) -> Counts {
        let duplicates = self.duplicates.min(self.stored);
        Counts {
            cached: self.private + self.frames.len() as u64,
            total: self.stored - duplicates + self.fresh + self.fresh_frames + self.regions,
            duplicates,
            stored: self.stored,
            fresh: self.fresh + self.fresh_frames,
            inherited: self.inherited,
            shared: self.frames.len() as u64,
            tables: 2 * self.regions + self.digest_arrays,
        }
    }

    pub fn stored(&self) -> u64 {
        self.stored
    }

    pub fn record(&mut self, old: Entry, new: Entry) {
        for (entry, sign) in [(new, 1), (old, -1)] {
            let private = entry.has(Entry::CACHED) && !entry.has(Entry::SHARED);
            let fresh = private && !entry.has(Entry::STORED);
            let count =
                |counter: &mut u64, applies| *counter = counter.strict_add_signed(sign * i64::from(applies));
            count(&mut self.private, private);
            count(&mut self.fresh, fresh);
            count(&mut self.inherited, entry.has(Entry::INHERITED));
            count(&mut self.stored, entry.has(Entry::STORED));
        }
    }

    pub fn duplicates_gained(&mut self, pages: u64) {
        self.duplicates += pages;
    }

    pub fn record_stored_copies(&mut self, pages: u64) {
        self.stored += pages;
        self.duplicates += pages;
    }

    pub fn forget_stored(&mut self, pages: u64) {
        self.stored -= pages;
        self.duplicates = self.duplicates.saturating_sub(pages);
    }

    /// A stored version was replaced or dropped. We cannot tell cheaply whether a relative had it too.
    pub fn version_dropped(&mut self) {
        self.duplicates = self.duplicates.saturating_sub(1);
    }

    pub fn recounted(&mut self, distinct_stored: u64) {
        self.duplicates = self.stored - distinct_stored;
    }

    /// `entry` is that of the page that joins.
    pub fn join_frame(&mut self, frame: u32, entry: Entry) {
        let shared = self.frames.entry(frame).or_insert_with(|| {
            let fresh = !entry.has(Entry::STORED);
            self.fresh_frames += u64::from(fresh);
            SharedFrame { sharers: 0, fresh }
        });
        shared.sharers += 1;
    }

    /// A sharer has given the frame's contents to the memory nodes, where they count now.
    pub fn frame_stored(&mut self, frame: u32) {
        let shared = self.frames.get_mut(&frame).expect("it has a sharer");
        self.fresh_frames -= u64::from(std::mem::take(&mut shared.fresh));
    }

    /// `stored` says that the leaver took the frame's contents to the memory nodes, where they count now.
    pub fn leave_frame(&mut self, frame: u32, stored: bool) {
        let Slot::Occupied(mut slot) = self.frames.entry(frame) else {
            panic!("frame {frame} has no sharers")
        };
        let shared = slot.get_mut();
        shared.sharers -= 1;
        if stored || shared.sharers == 0 {
            self.fresh_frames -= u64::from(std::mem::take(&mut shared.fresh));
        }
        if shared.sharers == 0 {
            slot.remove();
        }
        if self.frames.is_empty() {
            self.frames.shrink_to_fit();
        }
    }
}
