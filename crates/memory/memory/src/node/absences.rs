//! Gives a silent holder a few seconds to come back before its pages are copied.
//!
//! Most silences are brief, and a holder that returns fetches only what it has missed. The incoming node takes every new
//! write from the start, so only the older pages wait. After a crash or the failure of a disk nothing waits, nor
//! while a compute node is cut from the remaining holder, since its writes stall until the group has another.
//! See journal/returning-memory-nodes.md.

use std::collections::BTreeMap;
use std::time::Duration;

use sk_protocol::ids::{NodeId, Role};
use sk_protocol::placement::{GroupId, RETURNS_SINCE};

use super::Node;
use crate::store::Page;

/// For a suspected holder to be heard again, and as long again for it to catch up.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Awaited {
    Return(NodeId),
    CatchingUp(NodeId),
}

/// When each wait ends, or `None` if it has.
#[derive(Default)]
pub struct Absences(BTreeMap<Awaited, Option<Duration>>);

impl<F: Page> Node<F> {
    /// Call this after each new view, and at the time that it returns.
    pub fn review_absences(&mut self, now: Duration) -> Option<Duration> {
        let end_of = |awaited| self.absences.0.get(&awaited).copied().unwrap_or(Some(now + PATIENCE));
        let waits = self.store.groups().filter_map(|group| self.awaited_in(group));
        self.absences.0 = waits.map(|awaited| (awaited, end_of(awaited).filter(|&end| end > now))).collect();
        self.absences.0.values().flatten().copied().min()
    }

    /// While it does, it fetches none of the group's pages and does not take the holder's place.
    pub(super) fn waits_for_a_holder(&self, group: GroupId) -> bool {
        self.awaited_in(group).is_some_and(|awaited| self.absences.0.get(&awaited) != Some(&None))
    }

    fn awaited_in(&self, group: GroupId) -> Option<Awaited> {
        let (view, group) = (&self.view, self.view.placement.group(group));
        if group.incoming != Some(self.me) || view.version < RETURNS_SINCE {
            return None;
        }
        let holders = group.holders.iter().filter_map(|node| view.members.get(&node.name));
        if holders.flat_map(|holder| &holder.cut_from).any(|peer| peer.role == Role::Compute) {
            return None;
        }
        let may_return =
            |node: &NodeId| view.is_suspected(node.name) && !view.placement.has_failed_disk(node.name);
        let silent = || group.absent_holders().find(may_return).map(Awaited::Return);
        group.returning.map(Awaited::CatchingUp).or_else(silent)
    }
}
