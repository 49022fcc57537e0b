//! Who has faulted and whose turn it is, under the job's lock.

use std::collections::BTreeMap;
use std::time::Instant;

use sk_protocol::page::SpaceId;

use crate::policy::load::{Faults, Prospects};
use crate::state::Waiter;
use crate::table::REGION;

/// How many faults a thread that was not thrashing may take during a turn, before it has to queue too.
const MOST_GRACE: u32 = 512;

#[derive(Default)]
pub struct Roster {
    /// Faults are counted only while there is a referee, which also ends expeditions when they stop.
    pub has_referee: bool,
    pub is_turn: bool,
    pub(super) has_held_threads: bool,
    pub(super) prospects: Prospects,
    pub(super) members: BTreeMap<u32, Member>,
    /// How many more pages the runners may bring in by whole batches, in place of others' pages.
    pub(super) vacancy: u64,
    /// How many they have so brought in this round.
    pub(super) moved: u64,
    /// Whether the cache may still have pages that should make way for the runners'.
    pub has_leavers: bool,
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
    /// Since it was last measured.
    pub faults: Faults,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    /// It is not in the queue, or there is no turn.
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
    InBulk,
    /// It is out of turn.
    OnePage,
    Later,
}

impl Roster {
    /// Decides on a fault that has work to do, and updates the `owner` of its region.
    pub fn admit(&mut self, fault: &Waiter, owner: &mut u32) -> Admission {
        let admission = if self.has_referee { self.count(fault, *owner) } else { Admission::AsUsual };
        if matches!(admission, Admission::AsUsual | Admission::InBulk) {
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
        member.faults.all += 1;
        if std::mem::replace(&mut member.last_region, fault.page / REGION) != fault.page / REGION {
            member.faults.moves += 1;
            member.faults.trespasses += u64::from(owner != 0 && owner != fault.thread);
        }
        match member.standing {
            Standing::Held => Admission::OnePage,
            Standing::Runner if self.vacancy > 0 => Admission::InBulk,
            _ => Admission::AsUsual,
        }
    }

    pub fn scouted(&mut self, thread: u32, pages: u64) {
        self.members.entry(thread).and_modify(|member| member.faults.scouted += pages);
    }

    /// A runner was given this many pages in bulk.
    pub fn moved_in(&mut self, pages: u64) {
        self.vacancy = self.vacancy.saturating_sub(pages);
        self.moved += pages;
    }

    /// Keeps a fault that was told to come later. Returns any that it displaces, which is most likely stale.
    ///
    /// A repeat displaces nothing. Waking for the first would have the thread fault again, and so on without end.
    pub fn hold(&mut self, fault: Waiter) -> Option<Waiter> {
        let held = &mut self.members.get_mut(&fault.thread).expect("it was counted").held_fault;
        match held {
            Some(held) if (held.process.id, held.page) == (fault.process.id, fault.page) => None,
            _ => held.replace(fault),
        }
    }

    /// Whether this owner's regions should leave the cache first: it is held, or has not faulted for long.
    pub fn is_leaving(&self, owner: u32) -> bool {
        owner != 0 && self.standing(owner).is_none_or(|standing| standing == Standing::Held)
    }

    pub fn is_held(&self, thread: u32) -> bool {
        self.standing(thread) == Some(Standing::Held)
    }

    fn standing(&self, thread: u32) -> Option<Standing> {
        self.members.get(&thread).map(|member| member.standing)
    }

    pub(super) fn is_runner(&self, thread: u32) -> bool {
        self.standing(thread) == Some(Standing::Runner)
    }

    pub(super) fn held_faults(&self) -> usize {
        self.members.values().filter(|member| member.held_fault.is_some()).count()
    }

    /// Gives every thread leave for a few more `faults` out of turn. Returns those that were held.
    pub(super) fn indulge(&mut self, faults: u32) -> Vec<Waiter> {
        let indulge = |member: &mut Member| {
            if member.standing != Standing::Runner {
                member.grace = MOST_GRACE.min(member.grace + faults);
            }
            member.held_fault.take()
        };
        self.members.values_mut().filter_map(indulge).collect()
    }

    /// Returns the faults that were held.
    pub(super) fn end_turn(&mut self) -> Vec<Waiter> {
        (self.is_turn, self.has_leavers, self.vacancy, self.moved, self.bait) = (false, false, 0, 0, None);
        self.members.values_mut().for_each(|member| member.standing = Standing::Bystander);
        self.indulge(MOST_GRACE)
    }
}

impl Member {
    fn new(now: Instant) -> Self {
        Self {
            standing: Standing::Bystander,
            grace: MOST_GRACE,
            held_fault: None,
            last_fault: now,
            last_region: 0,
            faults: Faults::default(),
        }
    }
}
