//! Decides when a lease is worth its log entry.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use sk_protocol::storage::{InodeId, LeaseMode, Query};

use super::burst::Burst;

/// The second question about a directory asks for its lease. A job that only writes its result makes two changes.
const QUESTIONS_TO_EARN: u32 = 2;
const CHANGES_TO_EARN: u32 = 3;
/// An inode that keeps being refused or recalled is asked for ever more seldom, until it is left alone for a while.
const BACKOFF_FACTOR: u32 = 4;
const THRESHOLD_MAX: u32 = 256;
const BACKOFF_MEMORY: Duration = Duration::from_secs(2);
/// So many different directories earned leases, each this soon after the last, that something walks a tree.
const WALK_LENGTH: u32 = 3;
const WALK_PAUSE_MAX: Duration = Duration::from_millis(250);
const RECORDS_MAX: usize = 4096;
/// With the backoff, a directory has been wanted this often after some twenty requests.
const WANTS_TO_EARN_LISTING: u32 = 3;
/// Listing large directories takes at most one part in this many of the time, however often their leases are lost.
const LISTING_TIME_SHARE: u32 = 10;
/// Thousands of neighbours come with a name, and are wasted on a program that goes through a directory in no order.
const USES_TO_EARN_NEIGHBOURS: u64 = 2048;
/// A file is delegated once an appender needs so many commits within this time. Many jobs that add a line each gain nothing.
const APPENDS_TO_EARN: u32 = 8;
const APPENDS_TIME: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Demand {
    /// A login machine has this, and earns leases only while it is on.
    burst: Option<Burst>,
    records: HashMap<(InodeId, bool), Record>,
    walk: Option<(u32, Instant)>,
    /// The last directory that was wanted and did not come with its entries, and how often in a row.
    too_large: Option<(InodeId, u32)>,
    /// The directory in which an inode was last made.
    last_filled: Option<InodeId>,
    /// The last that was found to have too many entries for a grant.
    last_large: Option<InodeId>,
    next_listing_at: Option<Instant>,
    /// The count of uses from which a file's neighbours may be wanted again, shared and exclusively.
    next_neighbours_at: [u64; 2],
    /// How many commits each file's appenders have needed, and since when.
    appends: HashMap<InodeId, (u32, Instant)>,
}

#[derive(Default)]
struct Record {
    requests: u32,
    /// The threshold, and when the last one was met.
    backoff: Option<(u32, Instant)>,
}

impl Demand {
    pub fn only_in_bursts() -> Self {
        Self { burst: Some(Burst::default()), ..Self::default() }
    }

    pub fn note_query(&mut self, query: &Query) {
        if let (Some(burst), Query::Lookup { parent, name }) = (&mut self.burst, query) {
            burst.note_lookup(*parent, name);
        }
    }

    pub fn tick(&mut self) {
        self.burst.iter_mut().for_each(Burst::tick);
    }

    pub fn allows_leases(&self) -> bool {
        self.burst.as_ref().is_none_or(Burst::is_on)
    }

    pub fn is_walking(&self, now: Instant) -> bool {
        self.walk.is_some_and(|(length, last)| length >= WALK_LENGTH && now - last < WALK_PAUSE_MAX)
    }

    /// A delegation has served a change, so the next need not wait out a backoff.
    pub fn forgive(&mut self, inode: InodeId) {
        self.records.remove(&(inode, true));
    }

    /// Counts a lease that has come without the directory's entries, and says whether to list those now.
    pub fn earns_listing(&mut self, directory: InodeId, now: Instant) -> bool {
        let count = 1 + self.too_large.filter(|&(last, _)| last == directory).map_or(0, |(_, count)| count);
        let is_earned = count >= WANTS_TO_EARN_LISTING && self.next_listing_at.is_none_or(|at| at <= now);
        self.too_large = Some((directory, if is_earned { 0 } else { count }));
        is_earned
    }

    pub fn note_listing(&mut self, began: Instant, now: Instant) {
        self.next_listing_at = Some(began + (now - began) * LISTING_TIME_SHARE);
    }

    pub fn note_creation(&mut self, directory: InodeId) {
        self.last_filled = Some(directory);
    }

    pub fn is_filling(&self, directory: InodeId) -> bool {
        self.last_filled == Some(directory)
    }

    pub fn note_large(&mut self, directory: InodeId) {
        self.last_large = Some(directory);
    }

    /// Whoever adds names to a large directory has no use for thousands of its older files.
    pub fn is_filling_large_directory(&self, directory: InodeId) -> bool {
        self.is_filling(directory) && self.last_large == Some(directory)
    }

    /// For a file that is not leased, in a directory that is. `uses` counts all uses of the node's leases.
    pub fn earns_neighbours(&mut self, mode: LeaseMode, uses: u64) -> bool {
        let next = &mut self.next_neighbours_at[usize::from(mode == LeaseMode::Exclusive)];
        let is_earned = uses >= *next;
        if is_earned {
            *next = uses + USES_TO_EARN_NEIGHBOURS;
        }
        is_earned
    }

    /// Counts a call that costs an appender a commit unless its file is delegated, and says whether to ask for that now.
    pub fn earns_by_appending(&mut self, file: InodeId, now: Instant) -> bool {
        if self.appends.len() >= RECORDS_MAX {
            self.appends.clear();
        }
        let (count, since) = self.appends.entry(file).or_insert((0, now));
        if now - *since > APPENDS_TIME {
            (*count, *since) = (0, now);
        }
        *count += 1;
        *count >= APPENDS_TO_EARN && self.earns(file, LeaseMode::Exclusive, true, now)
    }

    /// Counts a request that a lease would have saved, and says whether to ask for one now.
    pub fn earns(&mut self, inode: InodeId, mode: LeaseMode, is_eager: bool, now: Instant) -> bool {
        if !self.allows_leases() {
            return false;
        }
        if self.records.len() >= RECORDS_MAX {
            self.records.clear();
        }
        let is_exclusive = mode == LeaseMode::Exclusive;
        let usual = if is_exclusive { CHANGES_TO_EARN } else { QUESTIONS_TO_EARN };
        let first = if is_eager || self.is_walking(now) { 1 } else { usual };
        let record = self.records.entry((inode, is_exclusive)).or_default();
        let backoff =
            record.backoff.filter(|(_, at)| now - *at < BACKOFF_MEMORY).map(|(threshold, _)| threshold);
        record.requests += 1;
        if record.requests < backoff.unwrap_or(first) {
            return false;
        }
        let next = (backoff.unwrap_or(1) * BACKOFF_FACTOR).min(THRESHOLD_MAX);
        *record = Record { requests: 0, backoff: Some((next, now)) };
        if backoff.is_none() {
            let walked =
                self.walk.filter(|(_, last)| now - *last < WALK_PAUSE_MAX).map_or(0, |(length, _)| length);
            self.walk = Some((walked + 1, now));
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_that_cannot_be_leased_costs_few_attempts() {
        let (mut demand, now) = (Demand::default(), Instant::now());
        let attempts = (0..1000).filter(|_| demand.earns(InodeId(9), LeaseMode::Shared, false, now)).count();
        assert_eq!(attempts, 7);
        assert!(!demand.is_walking(now));
    }
}
