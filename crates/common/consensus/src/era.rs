//! An operator's override, the loss of most members' disks, or proof that the log has gone back, begins an *era*, in which entries that were committed before may be missing.

use crate::{MemberId, Vote};

pub const TERMS_PER_ERA: u64 = sk_protocol::ids::LogMark::TERMS_PER_RECOVERY_EPOCH;
/// A leader that hears of a higher vote for itself neither steps down nor commits.
const NOBODY: MemberId = MemberId::MAX;
/// Leaves room for further eras after one that was begun by a wild clock.
const CLOCK_SECONDS_MAX: u64 = 0xf000_0000;

pub fn of(term: u64) -> u64 {
    term / TERMS_PER_ERA
}

/// The first vote of an era that is later than those of `term` and of a term that somebody else claims to have seen.
///
/// It goes by the clock, so that the era is also later than one that only the missing members know of.
pub fn first_vote_after_both(term: u64, claimed: u64, unix_seconds: u64) -> Vote {
    let earliest = unix_seconds.max(of(claimed) + 1).min(CLOCK_SECONDS_MAX);
    Vote::new((of(term) + 1).max(earliest) * TERMS_PER_ERA, NOBODY)
}
