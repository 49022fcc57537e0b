//! Keeps a node that fails again and again out of service, for twice as long each time.

use std::collections::BTreeMap;
use std::time::Duration;

use sk_protocol::ids::{Incarnation, NodeName};
use sk_protocol::view::{Member, MemberState};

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
}

#[derive(Clone, Copy)]
enum Standing {
    Out { incarnation: Incarnation, well_since: Duration },
    Back { since: Duration },
}

impl Probation {
    pub fn observe(&mut self, now: Duration, name: NodeName, member: &Member, is_well: bool) {
        let is_out = matches!(member.state, MemberState::Suspected | MemberState::Fenced);
        let failed = Standing::Out { incarnation: member.incarnation, well_since: now };
        let has_served_its_time = self.remaining(now, name).is_zero();
        let Some(record) = self.0.get_mut(&name) else {
            return self.0.extend(is_out.then_some((name, Record { failures: 1, standing: failed })));
        };
        match record.standing {
            Standing::Back { .. } if is_out => {
                *record = Record { failures: record.failures + 1, standing: failed }
            }
            Standing::Back { since } if now - since >= FORGET_AFTER => drop(self.0.remove(&name)),
            // A new incarnation starts out up, without anybody having judged it.
            Standing::Out { incarnation, .. }
                if !is_out && (has_served_its_time || incarnation == member.incarnation) =>
            {
                record.standing = Standing::Back { since: now }
            }
            Standing::Out { incarnation, .. } if !is_well => {
                record.standing = Standing::Out { incarnation, well_since: now }
            }
            _ => {}
        }
    }

    /// A crash is cheap for the rack, and a restart is how an operator says that a node is mended.
    pub fn forget(&mut self, name: NodeName) {
        self.0.remove(&name);
    }

    /// How much longer the node must stay well before it may serve.
    pub fn remaining(&self, now: Duration, name: NodeName) -> Duration {
        match self.0.get(&name) {
            Some(&Record { failures: failures @ 2.., standing: Standing::Out { well_since, .. } }) => {
                let hold = FIRST_HOLD.saturating_mul(2u32.saturating_pow(failures - 2)).min(HOLD_MAX);
                hold.saturating_sub(now - well_since)
            }
            _ => Duration::ZERO,
        }
    }
}
