//! What one sick machine may cost the others: no job, and only a few seconds.

use std::collections::BTreeMap;

use sk_manager::state::MemberChange;
use sk_protocol::ids::{NodeId, NodeName, Role};
use sk_protocol::view::MemberState;

use super::consensus::Group;
use super::faults::Faults;
use super::sickness::Impairment;
use super::{Checked, SECOND, World};

const STALL_TICKS: u64 = 3 * SECOND;
const START_TICKS: u64 = 5 * SECOND;
const REPORT_TICKS: u64 = 5 * SECOND;
/// A program makes several calls to replace a file or to start a job, each of which waits for the one before.
const CALLS: f64 = 6.0;

#[derive(Default)]
pub struct Bystanders {
    /// What each compute node is doing with each group.
    under_way: BTreeMap<(NodeName, Role), Calls>,
    /// A compute node that has lost its power, and when.
    pub dead: Option<(NodeId, u64)>,
    repair_cut: u64,
    returns: BTreeMap<NodeName, u32>,
}

struct Calls {
    began: u64,
    left: f64,
}

impl Calls {
    /// Returns whether they are all done.
    fn advance(&mut self, client: NodeName, group: &Group, tick: u64, faults: &Faults) -> bool {
        if let Some(ticks) = group.request_ticks(client, tick - self.began >= SECOND, faults) {
            self.left -= 1.0 / ticks as f64;
        }
        self.left <= 0.0
    }
}

impl World {
    fn is_bystander(&self, name: NodeName) -> bool {
        let is_dead = self.bystanders.dead.is_some_and(|(node, _)| node.name == name);
        self.faults.sickness.as_ref().is_some_and(|sickness| !sickness.machine.contains(&name) && !is_dead)
    }

    pub fn check_death(&self, name: NodeName, how: &str) -> Checked {
        let Some(sickness) = &self.faults.sickness else { return Ok(()) };
        let only_flaps =
            matches!(sickness.impairment, Impairment::Flap { .. }) && sickness.machine.contains(&name);
        match self.is_bystander(name) || only_flaps {
            true => Err(format!("{name} {how}, for {sickness:?}")),
            false => Ok(()),
        }
    }

    pub fn check_verdict(&mut self, change: &MemberChange) -> Checked {
        match change {
            MemberChange::Fence { node, why } => {
                self.check_death(node.name, &format!("{why} and was fenced"))
            }
            // It would lose its leases, and get no new jobs. Unlike a memory node, it takes two bad links to blame.
            MemberChange::Suspect(node)
                if node.name.role == Role::Compute && self.is_bystander(node.name) =>
            {
                Err(self.complaint(node.name, "was suspected"))
            }
            MemberChange::Restore(node) if self.faults.sickness.is_some() => {
                let returns = self.bystanders.returns.entry(node.name).or_default();
                *returns += 1;
                if *returns > 3 {
                    Err(format!("{} is taken back again and again", node.name))
                } else {
                    Ok(())
                }
            }
            _ => Ok(()),
        }
    }

    /// Holds under any number of faults. It is about what could be known when the verdict was made.
    pub fn check_last_copy(&self, change: &MemberChange) -> Checked {
        let &MemberChange::Fence { node, .. } = change else { return Ok(()) };
        let view = self.manager.view();
        let is_last = view.placement.groups.iter().any(|group| group.holders == [node]);
        let mut readers = self.compute.values().filter(|machine| !view.is_fenced(machine.id));
        // A compute node that has just got through has yet to say so.
        let reads_it = |reader| {
            self.connects(reader, node) && !self.probes.has_lately_complained(reader, node, self.tick)
        };
        match is_last && readers.any(|machine| reads_it(machine.id)) {
            true => Err(format!("{} was fenced with a last copy that a compute node could read", node.name)),
            false => Ok(()),
        }
    }

    /// Call this at each tick of a sickness.
    pub fn check_bystanders(&mut self) -> Checked {
        if self.cuts_a_repair() {
            self.bystanders.repair_cut = self.tick;
        }
        let computes: Vec<_> = self.compute.keys().copied().filter(|&name| self.is_bystander(name)).collect();
        for name in computes {
            // A write that finds no room may wait for the grace time, and so may new jobs.
            if !self.may_run_out_of_room()
                && self.compute[&name]
                    .oldest_write()
                    .is_some_and(|tick| self.tick - tick.max(self.bystanders.repair_cut) > STALL_TICKS)
            {
                return Err(self.complaint(name, "waited too long for a write"));
            }
            self.check_calls(name, Role::Storage, STALL_TICKS, "waited too long for a file")?;
            self.check_calls(name, Role::Manager, START_TICKS, "waited too long to start a job")?;
        }
        if let Some((node, died)) = self.bystanders.dead {
            let members = self.manager.members();
            let is_reported =
                members.view.is_fenced(node) && !members.unconfirmed_fences.contains_key(&node.name);
            if !is_reported && self.tick - died > REPORT_TICKS {
                return Err(self.complaint(node.name, "died, and was not reported in time"));
            }
        }
        Ok(())
    }

    fn check_calls(&mut self, client: NodeName, role: Role, limit: u64, failure: &str) -> Checked {
        let (group, is_held) = match role {
            Role::Manager => (
                &self.manager.group,
                self.manager.members().admission_hold().is_some()
                    && !self.may_run_out_of_room()
                    && !self.has_a_stranded_copy(),
            ),
            _ => (&self.names.group, false),
        };
        let calls = self
            .bystanders
            .under_way
            .entry((client, role))
            .or_insert(Calls { began: self.tick, left: CALLS });
        if calls.advance(client, group, self.tick, &self.faults) && !is_held {
            self.bystanders.under_way.remove(&(client, role));
        } else if self.tick - calls.began > limit {
            return Err(self.complaint(client, failure));
        }
        Ok(())
    }

    /// Whether a link has just been cut along which a last copy was being repaired. Each such cut costs a stall anew.
    fn cuts_a_repair(&self) -> bool {
        let Some(Impairment::Cuts(cuts)) = self.faults.sickness.as_ref().map(|sickness| &sickness.impairment)
        else {
            return false;
        };
        let is_new = |one: NodeId, other: NodeId| {
            let is_it = |&&(from, to, _): &&(NodeName, NodeName, u64)| {
                [(from, to), (to, from)].contains(&(one.name, other.name))
            };
            // Its nodes cannot know yet.
            cuts.iter().filter(is_it).any(|&(.., since)| (since..since + SECOND).contains(&self.tick))
        };
        let groups = &self.manager.view().placement.groups;
        groups.iter().any(|group| matches!((&group.holders[..], group.incoming), (&[holder], Some(incoming)) if is_new(holder, incoming)))
    }

    /// The sick node lost one link, was left with last copies, and lost all its other links to memory nodes before they
    /// were repaired. Running jobs go on with one copy, and new ones must wait.
    fn has_a_stranded_copy(&self) -> bool {
        let view = self.manager.view();
        let is_stranded = |holder: NodeId| {
            let mut others = self.memory.keys().filter(|&&other| other != holder.name);
            others.all(|&other| self.faults.round_trip(holder.name, other).is_none())
        };
        view.placement.groups.iter().any(|group| matches!(group.holders[..], [holder] if is_stranded(holder)))
    }

    /// One bad link cannot show which end is sick, so one healthy node of a role may be out in place of the sick one.
    pub fn check_who_is_out(&self) -> Checked {
        let members = &self.manager.view().members;
        for role in [Role::Compute, Role::Memory, Role::Storage] {
            let out =
                members.iter().filter(|(name, member)| name.role == role && member.state != MemberState::Up);
            let mut healthy = out.map(|(&name, _)| name).filter(|&name| self.is_bystander(name));
            if let Some(name) = healthy.nth((role != Role::Compute).into()) {
                return Err(self.complaint(name, "is out of service"));
            }
        }
        Ok(())
    }

    fn complaint(&self, name: NodeName, what: &str) -> String {
        format!("{name} {what}, for {:?}", self.faults.sickness.as_ref().expect("a machine is sick"))
    }
}
