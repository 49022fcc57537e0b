//! Divides the cache between a fork server and everybody else, by what one more page would save each.
//!
//! As in ARC, every fetch is evidence that its side is too small. A page that was away for long says little, since a few
//! more pages would not have kept it.

use sk_protocol::page::SpaceId;

use crate::budget::Geometry;

/// A miss costs about as much as this many prefetched pages.
pub const MISS_COST: u64 = 4;
/// A parent is worth serving while more than one fetch in this many is its children's first use of a page.
const LEAST_SHARE: u64 = 8;
/// And once they have made about this many.
const LEAST_FIRST_USES: u64 = 64;
/// The sides are compared by what this part of the cache would save each.
const STEP: u64 = 16;
/// The others keep at least this part of the cache.
const LEAST_PART: u64 = 16;

/// Why some pages are fetched.
#[derive(Clone, Copy)]
pub enum Cause {
    /// A child uses pages that its parent lacked at the fork. It lacked `lacking` pages in all.
    FirstUse { parent: SpaceId, lacking: u64 },
    /// A process has lost the pages itself, `absence` fills ago.
    Refault { space: SpaceId, absence: u64 },
}

#[derive(Default)]
pub struct Partition {
    /// The parent that leads a Boyer-Moore majority vote of the fetches, and its lead.
    candidate: Option<SpaceId>,
    lead: u64,
    /// The pages that the others should have beyond their least part.
    extra: f32,
}

impl Partition {
    /// Takes a fetch. Its `cost` is in prefetched pages.
    pub fn add(&mut self, cause: Cause, cost: u64, geometry: &Geometry) {
        let step = geometry.limit / STEP;
        let saved = |distance: u64| (cost * step) as f32 / (MISS_COST * distance.max(step)) as f32;
        if let (Cause::FirstUse { parent, .. }, 0) = (cause, self.lead) {
            self.candidate = Some(parent);
        }
        let (for_others, lead) = match cause {
            Cause::FirstUse { parent, lacking } if self.candidate == Some(parent) => {
                (-saved(lacking), self.lead + LEAST_SHARE * cost)
            }
            Cause::FirstUse { .. } => (0.0, self.lead),
            Cause::Refault { space, absence } if self.candidate == Some(space) => {
                (-saved(absence), self.lead)
            }
            Cause::Refault { absence, .. } => (saved(absence), self.lead),
        };
        self.extra = (self.extra + for_others).clamp(0.0, geometry.limit as f32);
        self.lead = lead.saturating_sub(cost).min(MISS_COST * geometry.limit);
    }

    pub fn parent(&self) -> Option<SpaceId> {
        self.candidate.filter(|_| self.lead > LEAST_SHARE * LEAST_FIRST_USES * MISS_COST)
    }

    /// How many pages that parent must leave to the others.
    pub fn others(&self, geometry: &Geometry) -> u64 {
        geometry.limit / LEAST_PART + self.extra as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PARENT: SpaceId = SpaceId(0);
    const FIRST_USE: Cause = Cause::FirstUse { parent: PARENT, lacking: 1 << 16 };

    fn after(causes: &[Cause]) -> (Option<SpaceId>, u64) {
        let (mut partition, geometry) = (Partition::default(), Geometry::new(1 << 16));
        causes.iter().cycle().take(1 << 18).for_each(|&cause| partition.add(cause, MISS_COST, &geometry));
        (partition.parent(), partition.others(&geometry) * 100 / geometry.limit)
    }

    #[test]
    fn a_parent_gets_the_cache_unless_its_workers_soon_miss_what_they_lose() {
        let refault = |absence| Cause::Refault { space: SpaceId(1), absence };
        assert_eq!(after(&[FIRST_USE, refault(1 << 18)]), (Some(PARENT), 6));
        assert!(after(&[FIRST_USE, refault(1000)]).1 >= 100);
    }

    #[test]
    fn a_program_that_merely_runs_commands_is_no_fork_server() {
        let mut causes = vec![Cause::Refault { space: PARENT, absence: 1000 }; 20];
        causes.push(FIRST_USE);
        assert_eq!(after(&causes).0, None);
    }
}
