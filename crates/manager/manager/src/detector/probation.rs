//! Keeps a node that fails again and again out of service, for twice as long each time.

use std::collections::BTreeMap;
use std::time::Duration;

use sk_protocol::ids::{Incarnation, NodeId, NodeName, Role};
use sk_protocol::placement::{COPIES, Pressure};
use sk_protocol::view::{Member, MemberState, RackView};

/// For a node's second failure. Its first costs it nothing.
const FIRST_HOLD: Duration = Duration::from_secs(2);
const HOLD_MAX: Duration = Duration::from_secs(300);
/// A node that has served for this long has a clean record.
const FORGET_AFTER: Duration = Duration::from_secs(60);

/// Every replica works this out from the views that it sees, so it outlives a leader.
#[derive(Default)]
pub struct Probation(BTreeMap<NodeName, Record>);

struct Record {
    failures: u32,
    standing: Standing,
    /// The rack can do little without it, so it is held out only for long enough to show that it is still sick.
    is_needed: bool,
}

#[derive(Clone, Copy)]
enum Standing {
    Out { incarnation: Incarnation, is_fenced: bool, well_since: Duration },
    Back { since: Duration },
}

impl Probation {
    pub fn observe(&mut self, now: Duration, name: NodeName, view: &RackView, is_well: bool) {
        let Member { incarnation: current, state, .. } = view.members[&name];
        let is_out = matches!(state, MemberState::Suspected | MemberState::Fenced);
        if !is_out && !self.0.contains_key(&name) {
            return;
        }
        let has_served_its_time = self.remaining(now, name).is_zero();
        let clean = Record { failures: 0, standing: Standing::Back { since: now }, is_needed: false };
        let record = self.0.entry(name).or_insert(clean);
        record.is_needed = is_needed(name, view);
        match &mut record.standing {
            Standing::Back { .. } if is_out => {
                record.failures += 1;
                record.standing = Standing::Out { incarnation: current, is_fenced: false, well_since: now };
            }
            Standing::Back { since } if now - *since >= FORGET_AFTER => drop(self.0.remove(&name)),
            Standing::Back { .. } => {}
            // A new incarnation starts out up, without anybody having judged it.
            Standing::Out { incarnation, is_fenced, .. }
                if !is_out && ((*is_fenced && has_served_its_time) || *incarnation == current) =>
            {
                record.standing = Standing::Back { since: now }
            }
            Standing::Out { incarnation, is_fenced, well_since } => {
                // A fence has cost jobs or pages, so the node must prove itself before it gets more.
                if (state == MemberState::Fenced || *incarnation != current)
                    && !std::mem::replace(is_fenced, true)
                {
                    record.failures += 1;
                }
                if !is_well || state == MemberState::Fenced {
                    *well_since = now;
                }
            }
        }
    }

    /// Whether the node has been fenced and has joined again since it was last observed.
    pub fn is_behind(&self, node: NodeId) -> bool {
        let standing = self.0.get(&node.name).map(|record| record.standing);
        matches!(standing, Some(Standing::Out { incarnation, is_fenced: false, .. }) if incarnation != node.incarnation)
    }

    /// A crash is cheap for the rack, and a restart is how an operator says that a node is mended.
    pub fn forget(&mut self, name: NodeName) {
        self.0.remove(&name);
    }

    /// How much longer the node must stay well before it may serve.
    pub fn remaining(&self, now: Duration, name: NodeName) -> Duration {
        match self.0.get(&name) {
            Some(&Record {
                failures: failures @ 2..,
                standing: Standing::Out { well_since, .. },
                is_needed,
            }) => {
                let hold = FIRST_HOLD.saturating_mul(2u32.saturating_pow(failures - 2));
                hold.min(if is_needed { FIRST_HOLD } else { HOLD_MAX }).saturating_sub(now - well_since)
            }
            _ => Duration::ZERO,
        }
    }
}

fn is_needed(name: NodeName, view: &RackView) -> bool {
    let peers = view.members.iter().filter(|(other, _)| other.role == name.role && **other != name);
    let is_full = |(&peer, member): (&NodeName, &Member)| {
        view.placement.room(peer, member.capacity_bytes).pressure >= Pressure::Full
    };
    let lacks_room = name.role == Role::Memory && peers.clone().any(is_full);
    let serving = peers.filter(|(_, member)| member.state == MemberState::Up).count();
    lacks_room || serving < if name.role == Role::Compute { 1 } else { COPIES }
}
