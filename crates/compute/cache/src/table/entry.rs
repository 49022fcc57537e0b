//! One page's state, in 32 bits.

/// The cache's clock counts pages brought into the cache, so ages compare directly with the cache's size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tick(pub u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Entry(u32);

const SCORE_SHIFT: u32 = 7;
const STAMP_SHIFT: u32 = 10;
const STAMP_MASK: u64 = (1 << (32 - STAMP_SHIFT)) - 1;
/// Stamps wrap after 256 GiB of fills, which can mislead the policy for a moment and nothing else.
const PAGES_PER_STAMP: u64 = 16;
/// A page may have been stamped since the clock was read. A stamp that is at most this many ahead is taken to be such.
const FUTURE_STAMPS: u64 = 1 << 17;

impl Entry {
    /// The page has a place in the cache: the kernel has it, or it is on its way in.
    pub const CACHED: u32 = 1 << 0;
    /// A fill or an eviction owns the page until it clears this.
    pub const BUSY: u32 = 1 << 1;
    /// The memory nodes have, or are being sent, the version whose digest is in the region.
    pub const STORED: u32 = 1 << 2;
    /// Filled ahead of need, and not known to have been used.
    pub const GUESSED: u32 = 1 << 3;
    /// May share its frame with another process, but is charged in full.
    pub const INHERITED: u32 = 1 << 4;
    /// Write-protected, and charged through the frame that it shares.
    pub const SHARED: u32 = 1 << 5;
    /// Write-protected ever since it was filled, so it can be dropped unread.
    pub const CLEAN: u32 = 1 << 6;
    /// We rely on hearing of a store. These are cleared *before* the protection is lifted.
    pub const PROTECTED: u32 = Self::SHARED | Self::CLEAN;
    /// Everything that is true only while the page is cached.
    pub const RESIDENCY: u32 = Self::CACHED | Self::BUSY | Self::GUESSED | Self::INHERITED | Self::PROTECTED;
    pub const TOP_SCORE: u32 = 7;

    #[inline]
    pub fn has(self, any_of: u32) -> bool {
        self.0 & any_of != 0
    }

    pub fn with(self, flags: u32) -> Self {
        Self(self.0 | flags)
    }

    pub fn without(self, flags: u32) -> Self {
        Self(self.0 & !flags)
    }

    /// The kernel has the page, and no operation is under way on it.
    #[inline]
    pub fn is_settled(self) -> bool {
        self.0 & (Self::CACHED | Self::BUSY) == Self::CACHED
    }

    /// Only the memory nodes have the page.
    pub fn is_evicted(self) -> bool {
        self.0 & (Self::CACHED | Self::STORED) == Self::STORED
    }

    /// It may wrongly say no, once in millions.
    #[inline]
    pub fn has_been_cached(self) -> bool {
        self != Self::default()
    }

    /// How much reuse the replacement policy expects of it.
    #[inline]
    pub fn score(self) -> u32 {
        self.0 >> SCORE_SHIFT & Self::TOP_SCORE
    }

    pub fn with_score(self, score: u32) -> Self {
        Self(self.0 & !(Self::TOP_SCORE << SCORE_SHIFT) | score.min(Self::TOP_SCORE) << SCORE_SHIFT)
    }

    /// Records when the page enters or leaves the cache, or when it is known to be used.
    pub fn stamped(self, now: Tick) -> Self {
        Self(
            self.0 & ((1 << STAMP_SHIFT) - 1)
                | (((now.0 / PAGES_PER_STAMP) & STAMP_MASK) as u32) << STAMP_SHIFT,
        )
    }

    /// How many pages have been filled since this one was stamped.
    #[inline]
    pub fn age(self, now: Tick) -> u64 {
        let stamps = self.stamps_before(now);
        let is_ahead = self.has_been_cached() & (stamps > STAMP_MASK - FUTURE_STAMPS);
        std::hint::select_unpredictable(is_ahead, 0, stamps * PAGES_PER_STAMP)
    }

    #[inline]
    fn stamps_before(self, now: Tick) -> u64 {
        (now.0 / PAGES_PER_STAMP).wrapping_sub(u64::from(self.0 >> STAMP_SHIFT)) & STAMP_MASK
    }
}
