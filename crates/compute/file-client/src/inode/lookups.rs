//! Decides which names are busy enough for the kernel to keep.

use std::time::{Duration, Instant};

use sk_protocol::storage::Place;

/// Priming costs about as much as two lookups, and programs that work through a tree once make up to two.
const STREAK_MIN: u32 = 3;
/// The primer may still be on its way.
const ORDER_PERIOD: Duration = Duration::from_millis(2);

/// How often an inode's name has been looked up lately.
#[derive(Default)]
pub struct Lookups {
    streak: u32,
    last: Option<Instant>,
    ordered_at: Option<Instant>,
    /// Where a directory was last found.
    pub place: Option<Place>,
}

impl Lookups {
    /// Counts one, and says whether to prime the name. A streak outlasts the silence of one `lifetime`.
    pub fn earn_priming(&mut self, now: Instant, lifetime: Duration) -> bool {
        let goes_on = self.last.replace(now).is_some_and(|last| now - last < 2 * lifetime);
        self.streak = if goes_on { self.streak.saturating_add(1) } else { 1 };
        let earns = self.streak >= STREAK_MIN && self.ordered_at.is_none_or(|at| now - at > ORDER_PERIOD);
        self.ordered_at = earns.then_some(now).or(self.ordered_at);
        earns
    }
}
