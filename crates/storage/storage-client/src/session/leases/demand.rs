//! Decides when a lease is worth its log entry.

use std::collections::{HashMap, VecDeque};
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
const REMEMBERED_LISTINGS: usize = 8;
/// With the backoff, a directory has been wanted this often after some twenty requests.
const WANTS_TO_EARN_LISTING: u32 = 3;
/// Listing large directories takes at most one part in this many of the time, however often their leases are lost.
const LISTING_TIME_SHARE: u32 = 10;
/// No second listing begins while one is under way, unless that has been cancelled or takes this long.
const LISTING_TIME_MAX: Duration = Duration::from_secs(10);
/// Thousands of neighbours come with a name, and are wasted on a program that goes through a directory in no order.
const USES_TO_EARN_NEIGHBOURS: u64 = 2048;
/// A directory's lease has been worth its two log entries if the node has used its leases so often meanwhile.
const USES_TO_PAY: u64 = 64;
/// A file is delegated once its writers wait for so many commits within this time. Many jobs that add a line each gain nothing.
const COMMITS_TO_EARN: u32 = 8;
const COMMITS_TIME: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Demand {
    /// A login machine has this, and earns leases only while it is on.
    burst: Option<Burst>,
    records: HashMap<(InodeId, bool), Record>,
    walk: Option<(u32, Instant)>,
    /// The directories that were listed last, the newest at the back.
    listed: VecDeque<InodeId>,
    /// The last directory that was wanted and did not come with its entries, and how often in a row.
    too_large: Option<(InodeId, u32)>,
    /// The directory in which an inode was last made.
    last_filled: Option<InodeId>,
    /// The directory in which the metadata service has last made a file for this node, until it is next asked about.
    busy_directory: Option<InodeId>,
    /// The last that was found to have too many entries for a grant.
    last_large: Option<InodeId>,
    next_listing_at: Option<Instant>,
    /// The count of uses from which a file's neighbours may be wanted again, shared and exclusively.
    next_neighbours_at: [u64; 2],
    /// How many commits each file's writers have waited for, and since when.
    commits: HashMap<InodeId, (u32, Instant)>,
}

#[derive(Default)]
struct Record {
    requests: u32,
    commits_served: u32,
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
        if let Query::List { directory, .. } = query
            && !self.was_just_listed(*directory)
        {
            self.listed.push_back(*directory);
            if self.listed.len() > REMEMBERED_LISTINGS {
                self.listed.pop_front();
            }
        }
    }

    /// A listing can overtake the lease that a lookup has asked for, and that lease then has no record of it.
    pub fn was_just_listed(&self, directory: InodeId) -> bool {
        self.listed.contains(&directory)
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

    /// The node gives the directory's lease back for a change of its own, such as moving a subfolder out. If the lease has paid,
    /// the next need not wait out a backoff, during which every path through the directory would ask the metadata service.
    pub fn note_own_release(&mut self, directory: InodeId, uses_during_lease: u64) {
        if uses_during_lease >= USES_TO_PAY {
            self.records.remove(&(directory, false));
        }
    }

    /// Whether the directory's delegation has been asked for, and has served no change since.
    pub fn was_denied(&self, directory: InodeId) -> bool {
        self.records.get(&(directory, true)).is_some_and(|record| record.backoff.is_some())
    }

    /// Counts a lease that has come without the directory's entries, and says whether to list those now.
    pub fn earns_listing(&mut self, directory: InodeId, now: Instant) -> bool {
        let count = 1 + self.too_large.filter(|&(last, _)| last == directory).map_or(0, |(_, count)| count);
        let is_earned = count >= WANTS_TO_EARN_LISTING && self.next_listing_at.is_none_or(|at| at <= now);
        self.too_large = Some((directory, if is_earned { 0 } else { count }));
        if is_earned {
            self.next_listing_at = Some(now + LISTING_TIME_MAX);
        }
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

    pub fn note_remote_creation(&mut self, directory: InodeId) {
        self.busy_directory = Some(directory);
    }

    /// Says whether the question probably leads up to the next such creation.
    pub fn foretells_remote_creation(&mut self, query: &Query) -> bool {
        self.busy_directory.take_if(|directory| *directory == query.subject()).is_some()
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

    /// Counts a call that costs a writer a commit unless its file is delegated, and says whether to ask for that now.
    pub fn earns_by_committing(&mut self, file: InodeId, now: Instant) -> bool {
        if self.commits.len() >= RECORDS_MAX {
            self.commits.clear();
        }
        let (count, since) = self.commits.entry(file).or_insert((0, now));
        if now - *since > COMMITS_TIME {
            (*count, *since) = (0, now);
        }
        *count += 1;
        *count >= COMMITS_TO_EARN && self.earns(file, LeaseMode::Exclusive, true, now)
    }

    /// A file's delegation that has served as many commits as it took to earn is earned as easily again.
    pub fn note_delegated_commit(&mut self, file: InodeId) {
        if let Some(record) = self.records.get_mut(&(file, true)) {
            record.commits_served += 1;
            if record.commits_served >= COMMITS_TO_EARN {
                self.forgive(file);
            }
        }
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
        *record = Record { backoff: Some((next, now)), ..Record::default() };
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

    #[test]
    fn a_listing_is_remembered_without_a_lease_however_many_parts_the_next_one_has() {
        let mut demand = Demand::default();
        let list = |id| Query::List { directory: InodeId(id), after: Default::default(), limit: 100 };
        demand.note_query(&list(9));
        (0..100).for_each(|_| demand.note_query(&list(10)));
        assert_eq!([8, 9, 10].map(|id| demand.was_just_listed(InodeId(id))), [false, true, true]);
        (11..11 + REMEMBERED_LISTINGS as u64).for_each(|id| demand.note_query(&list(id)));
        assert!(!demand.was_just_listed(InodeId(9)));
    }

    #[test]
    fn a_lease_that_has_paid_is_earned_again_at_once_after_the_nodes_own_change() {
        let questions_to_earn = |uses| {
            let (mut demand, now) = (Demand::default(), Instant::now());
            let earn = |_| {
                demand.note_own_release(InodeId(9), uses);
                (1..).find(|_| demand.earns(InodeId(9), LeaseMode::Shared, false, now)).unwrap()
            };
            (0..5).map(earn).collect::<Vec<u32>>()
        };
        assert_eq!(questions_to_earn(USES_TO_PAY - 1), [2, 4, 16, 64, 256]);
        assert!(questions_to_earn(USES_TO_PAY).iter().all(|&count| count <= QUESTIONS_TO_EARN));
    }

    #[test]
    fn only_the_first_question_about_a_busy_directory_foretells_a_creation() {
        let mut demand = Demand::default();
        demand.note_remote_creation(InodeId(9));
        let foretells = |id| demand.foretells_remote_creation(&Query::Attributes(InodeId(id)));
        assert_eq!([8, 9, 9].map(foretells), [false, true, false]);
    }
}
