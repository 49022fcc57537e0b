//! Who has faulted and whose turn it is, under the job's lock.

use std::collections::BTreeMap;
use std::time::Instant;

use sk_protocol::page::SpaceId;

use crate::policy::load::Prospects;
use crate::state::Waiter;
use crate::table::REGION;

/// How many faults a thread that was not thrashing may take during a turn, before it has to queue too.
const BYSTANDERS_GRACE: u32 = 512;

#[derive(Default)]
pub struct Roster {
    /// Faults are counted only while there is a referee.
    pub(super) has_referee: bool,
    pub(super) is_turn: bool,
    pub(super) prospects: Prospects,
    pub(super) members: BTreeMap<u32, Member>,
    /// How many more pages the runners may bring in whole regions at a time, in place of others' pages.
    pub(super) vacancy: u64,
    /// How many they have brought in this round.
    pub(super) moved: u64,
    /// Whether held threads may have pages left in the cache.
    pub has_leavers: bool,
    pub to_join: Vec<(SpaceId, u64)>,
    /// A region to evict, to see whether its thread comes for it.
    pub bait: Option<(SpaceId, u64)>,
}

pub(super) struct Member {
    pub standing: Standing,
    /// How many more faults it may take out of turn.
    pub grace: u32,
    pub held_fault: Option<Waiter>,
    pub last_fault: Instant,
    last_region: u64,
    pub faults: u64,
    /// Faults in another region than its last, and those of them where it was also the last to fault.
    pub moves: u64,
    pub moves_at_home: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    Bystander,
    Runner,
    /// It runs while a runner is blocked.
    StandIn,
    Held,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    AsUsual,
    /// The thread is moving into a cache that others have left, so all that it may want is worth bringing.
    WholeRegion,
    /// It is out of turn.
    OnePage,
    Later,
}

impl Roster {
    /// Decides on a fault that has work to do, in a region where `owner` was the last thread to fault.
    pub fn admit(&mut self, fault: &Waiter, owner: &mut u32) -> Admission {
        let admission = if self.has_referee { self.count(fault, *owner) } else { Admission::AsUsual };
        if matches!(admission, Admission::AsUsual | Admission::WholeRegion) {
            *owner = fault.thread;
        }
        admission
    }

    fn count(&mut self, fault: &Waiter, owner: u32) -> Admission {
        let member = self.members.entry(fault.thread).or_insert_with(|| Member::new(fault.since));
        member.last_fault = fault.since;
        if self.is_turn && matches!(member.standing, Standing::Bystander | Standing::Held) {
            let Some(grace) = member.grace.checked_sub(1) else {
                member.standing = Standing::Held;
                return Admission::Later;
            };
            member.grace = grace;
        }
        member.faults += 1;
        if std::mem::replace(&mut member.last_region, fault.page / REGION) != fault.page / REGION {
            member.moves += 1;
            member.moves_at_home += u64::from(owner == fault.thread);
        }
        match member.standing {
            Standing::Held => Admission::OnePage,
            Standing::Runner if self.vacancy > 0 => Admission::WholeRegion,
            _ => Admission::AsUsual,
        }
    }

    /// A runner was given this many pages at once.
    pub fn moved_in(&mut self, pages: u64) {
        self.vacancy = self.vacancy.saturating_sub(pages);
        self.moved += pages;
    }

    /// Keeps a fault that was told to come later. Returns any that it displaces, which is most likely stale.
    pub fn hold(&mut self, fault: Waiter) -> Option<Waiter> {
        self.members.get_mut(&fault.thread).expect("it was counted").held_fault.replace(fault)
    }

    pub(super) fn holds_a_fault(&self) -> bool {
        self.members.values().any(|member| member.held_fault.is_some())
    }

    pub fn is_held(&self, thread: u32) -> bool {
        self.has_standing(thread, Standing::Held)
    }

    /// Whether the regions of this owner should leave the cache first.
    pub fn is_leaving(&self, owner: u32) -> bool {
        owner != 0 && self.members.get(&owner).is_none_or(|member| member.standing == Standing::Held)
    }

    pub fn is_runner(&self, thread: u32) -> bool {
        self.has_standing(thread, Standing::Runner)
    }

    fn has_standing(&self, thread: u32, standing: Standing) -> bool {
        self.members.get(&thread).is_some_and(|member| member.standing == standing)
    }

    /// Returns the faults that were held.
    pub(super) fn end_turn(&mut self) -> Vec<Waiter> {
        (self.is_turn, self.has_leavers, self.vacancy, self.bait) = (false, false, 0, None);
        let release = |member: &mut Member| {
            (member.standing, member.grace) = (Standing::Bystander, BYSTANDERS_GRACE);
            member.held_fault.take()
        };
        self.members.values_mut().filter_map(release).collect()
    }
}

impl Member {
    fn new(now: Instant) -> Self {
        Self {
            standing: Standing::Bystander,
            grace: BYSTANDERS_GRACE,
            held_fault: None,
            last_fault: now,
            last_region: 0,
            faults: 0,
            moves: 0,
            moves_at_home: 0,
        }
    }

    /// Gives it leave for a few more faults out of turn.
    pub fn indulge(&mut self, faults: u32) {
        self.grace = BYSTANDERS_GRACE.min(self.grace + faults);
    }
}
