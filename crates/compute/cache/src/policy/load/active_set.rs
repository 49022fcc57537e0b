//! Which threads may fault. A controller writes this, and faults consult it while a quantum lasts.

use std::collections::BTreeMap;
use std::time::Instant;

use sk_protocol::page::SpaceId;

use super::succession::Succession;
use crate::space::Waiter;

/// How many faults a thread that was not thrashing may take during a quantum, before it has to queue too.
const MOST_GRACE: u32 = 512;

#[derive(Default)]
pub struct ActiveSet {
    pub(super) is_in_force: bool,
    pub(super) members: BTreeMap<u32, Member>,
    /// How many more pages the runners may bring in by whole batches, in place of others' pages.
    pub(super) vacancy: u64,
    /// How many they have so brought in this round.
    pub(super) moved: u64,
    /// Faults that are no longer held, and whose threads are to be woken.
    pub released: Vec<Waiter>,
    /// Whether the cache may still have pages that should make way for the runners'.
    pub has_leavers: bool,
    /// One region of these threads' is to be evicted, to see whether they come for it.
    pub to_probe: Vec<u32>,
    pub succession: Succession,
}

pub(super) struct Member {
    pub standing: Standing,
    /// How many more faults it may take while held.
    pub grace: u32,
    pub held_fault: Option<Waiter>,
    pub last_fault: Instant,
    /// Where it has faulted during this quantum.
    space: Option<SpaceId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    /// It is not in the queue.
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
    /// It is held.
    OnePage,
    /// The fault is held.
    Later,
}

impl ActiveSet {
    pub fn is_in_force(&self) -> bool {
        self.is_in_force
    }

    /// Decides on a fault that has work to do.
    pub fn admit(&mut self, fault: &Waiter) -> Admission {
        if !self.is_in_force {
            return Admission::AsUsual;
        }
        let member = self.members.entry(fault.thread).or_insert_with(|| Member::new(fault.since, MOST_GRACE));
        (member.last_fault, member.space) = (fault.since, Some(fault.space.id));
        if matches!(member.standing, Standing::Bystander | Standing::Held) {
            let Some(grace) = member.grace.checked_sub(1) else {
                member.standing = Standing::Held;
                // Waking for a repeat of the held fault would have the thread fault again, and so on without end.
                let is_repeat = |held: &Waiter| (held.space.id, held.page) == (fault.space.id, fault.page);
                if !member.held_fault.as_ref().is_some_and(is_repeat) {
                    self.released
                        .extend(member.held_fault.replace(Waiter { is_delayed: true, ..fault.clone() }));
                }
                return Admission::Later;
            };
            member.grace = grace;
        }
        match member.standing {
            Standing::Held => Admission::OnePage,
            Standing::Runner if self.vacancy > 0 => Admission::InBulk,
            _ => Admission::AsUsual,
        }
    }

    /// A runner was given this many pages in bulk.
    pub fn moved_in(&mut self, pages: u64) {
        self.vacancy = self.vacancy.saturating_sub(pages);
        self.moved += pages;
    }

    /// Says whether a region of some space, with some owner, should make way for the runners.
    ///
    /// Its owner is then held, or has not faulted for long. One with no owner, as after a fork, goes if all of its process is held.
    pub fn leavers(&self) -> impl Fn(SpaceId, u32) -> bool + use<> {
        let (held, staying): (Vec<_>, Vec<_>) = self
            .members
            .iter()
            .map(|(&thread, member)| (thread, member.space))
            .partition(|&(thread, _)| self.is_held(thread));
        move |space, owner| {
            let is_in_space = |&(_, home): &(u32, Option<SpaceId>)| home == Some(space);
            match owner {
                0 => held.iter().any(is_in_space) && !staying.iter().any(is_in_space),
                _ => staying.iter().all(|&(thread, _)| thread != owner),
            }
        }
    }

    pub fn is_held(&self, thread: u32) -> bool {
        self.standing(thread) == Some(Standing::Held)
    }

    pub(super) fn standing(&self, thread: u32) -> Option<Standing> {
        self.members.get(&thread).map(|member| member.standing)
    }

    pub(super) fn held_faults(&self) -> usize {
        self.members.values().filter(|member| member.held_fault.is_some()).count()
    }

    /// Releases every held fault, and gives its thread leave for a few more `faults` while held.
    pub(super) fn relent(&mut self, faults: u32) {
        for member in self.members.values_mut() {
            if member.standing != Standing::Runner {
                member.grace = MOST_GRACE.min(member.grace + faults);
            }
            self.released.extend(member.held_fault.take());
        }
    }

    pub fn end_quantum(&mut self) {
        self.relent(0);
        *self = Self {
            released: std::mem::take(&mut self.released),
            succession: self.succession,
            ..Self::default()
        };
    }
}

impl Member {
    pub fn new(now: Instant, grace: u32) -> Self {
        Self { standing: Standing::Bystander, grace, held_fault: None, last_fault: now, space: None }
    }
}
