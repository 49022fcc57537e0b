//! How many job ids a leader announces ahead of need.
//!
//! A new leader skips all that were announced. So a quiet rack announces none ahead, and its ids stay consecutive, while a
//! busy one makes about one announcement a second, and skips at most a second's ids at an election.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use sk_protocol::ids::JobId;

/// A block is used only for this long, since the storage nodes could lose it along with their own disks.
const PERIOD: Duration = Duration::from_secs(1);
/// A rack is busy from this many submissions in a period.
const BUSY_SUBMISSIONS: usize = 50;

#[derive(Default)]
pub struct IdBlocks {
    /// When the submissions of the last period came.
    recent: VecDeque<Instant>,
    latest: Option<Block>,
}

#[derive(Clone, Copy)]
pub struct Block {
    pub term: u64,
    pub last: JobId,
    /// When it was sent to the storage nodes.
    pub sent_at: Instant,
}

impl IdBlocks {
    pub fn note_submission(&mut self, now: Instant) {
        while self.recent.pop_front_if(|&mut at| now.duration_since(at) > PERIOD).is_some() {}
        self.recent.push_back(now);
    }

    /// How many ids to announce beyond those that are needed.
    pub fn spare_ids(&self) -> u64 {
        if self.recent.len() >= BUSY_SUBMISSIONS { self.recent.len() as u64 } else { 0 }
    }

    pub fn note_announced(&mut self, block: Block) {
        self.latest = Some(block);
    }

    /// The last id of a block that the leader of this term may still use, if that reaches as far as `needed`.
    pub fn covering(&self, needed: JobId, term: u64, now: Instant) -> Option<JobId> {
        let is_usable = |block: &Block| block.term == term && now.duration_since(block.sent_at) < PERIOD;
        self.latest.filter(is_usable).map(|block| block.last).filter(|&last| last >= needed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Submits one job after another for ten seconds. Gives the announcements, and the most ids that an election would skip.
    fn submit_at(jobs_a_second: u32) -> (u32, u64) {
        let (mut blocks, began, mut announcements, mut skipped) = (IdBlocks::default(), Instant::now(), 0, 0);
        for job in 1..=10 * jobs_a_second {
            let (now, needed) = (began + Duration::from_secs(job.into()) / jobs_a_second, JobId(job.into()));
            blocks.note_submission(now);
            let last = blocks.covering(needed, 1, now).unwrap_or_else(|| {
                let last = JobId(needed.0 + blocks.spare_ids());
                blocks.note_announced(Block { term: 1, last, sent_at: now });
                announcements += 1;
                last
            });
            skipped = skipped.max(last.0 - needed.0);
        }
        (announcements, skipped)
    }

    #[test]
    fn a_quiet_rack_skips_no_id_and_a_busy_one_announces_about_once_a_second() {
        assert_eq!(submit_at(20), (200, 0));
        let (announcements, skipped) = submit_at(1000);
        assert!(announcements < 70 && skipped <= 1001, "{announcements} {skipped}");
    }

    #[test]
    fn a_block_is_used_only_in_its_term_and_for_a_second() {
        let (mut blocks, sent_at) = (IdBlocks::default(), Instant::now());
        blocks.note_announced(Block { term: 1, last: JobId(9), sent_at });
        assert_eq!(blocks.covering(JobId(9), 1, sent_at), Some(JobId(9)));
        assert_eq!(blocks.covering(JobId(10), 1, sent_at), None);
        assert_eq!(blocks.covering(JobId(9), 2, sent_at), None);
        assert_eq!(blocks.covering(JobId(9), 1, sent_at + PERIOD), None);
    }
}
