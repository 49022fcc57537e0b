//! What the rack refuses outright, and when it holds all new work back.

use crate::protocol::ids::MIB;
use crate::protocol::ids::{NodeId, Role};
use crate::protocol::job::{Dependency, JobSpec, Program};
use crate::protocol::placement::{COPIES, Pressure};
use crate::protocol::view::{Member, MemberState};

use super::Members;
use super::capacity::{reservable_bytes, suits};

const DURABLE_COPIES: usize = 2;
const NAME_BYTES_MAX: usize = 256;
const SPEC_BYTES_MAX: usize = MIB as usize;
/// What stays in the history, which is all but the program's arguments and environment.
const SUMMARY_BYTES_MAX: usize = 16 << 10;
const ARRAY_TASKS_MAX: usize = 10_000;
/// An item of a list may be encoded in two bytes, and takes a few times this in memory.
const ITEM_BYTES: usize = 16;

pub fn encoded_bytes(value: &impl serde::Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).unwrap_or(usize::MAX)
}

/// What a spec counts for against the bounds of the queue and the history.
pub fn charged_bytes(spec: &JobSpec) -> usize {
    let words =
        |program: &Program| program.arguments.len() + program.environment.len() + program.limits.len();
    let items =
        2 * spec.dependency.conditions.len() + spec.batch.as_ref().map_or(0, |batch| words(&batch.program));
    encoded_bytes(spec).max(items * ITEM_BYTES)
}

/// The part of a spec that is worth keeping once its jobs have ended.
pub fn summary(spec: &JobSpec) -> JobSpec {
    let mut summary = spec.clone();
    summary.dependency = Dependency::default();
    summary.user.groups = Vec::new();
    if let Some(batch) = &mut summary.batch {
        (batch.program.arguments, batch.program.environment, batch.array) = (Vec::new(), Vec::new(), None);
        batch.script = None;
    }
    summary
}

pub fn check_spec(spec: &JobSpec) -> Option<()> {
    let array = spec.batch.as_ref().and_then(|batch| batch.array.as_ref());
    let is_wrong = spec.resources.cpus == 0
        || spec.resources.memory.0 == 0
        || spec.name.len() > NAME_BYTES_MAX
        || encoded_bytes(spec) > SPEC_BYTES_MAX
        || encoded_bytes(&summary(spec)) > SUMMARY_BYTES_MAX
        || array.is_some_and(|array| !(1..=ARRAY_TASKS_MAX).contains(&array.indexes.len()))
        || array.is_some_and(|array| array.running_max == Some(0));
    (!is_wrong).then_some(())
}

/// Counts the nodes that are down too, since they may come back.
pub fn check_could_ever_fit(spec: &JobSpec, members: &Members) -> Option<()> {
    let capacities: Vec<_> =
        members.of_role(Role::Memory).map(|(node, member)| members.room(node, member).space_bytes).collect();
    let most = match capacities[..] {
        [only] => only,
        _ => reservable_bytes(capacities.into_iter()),
    };
    let mut nodes = members.of_role(Role::Compute);
    let fits =
        spec.reservation().0 <= most && nodes.any(|(node, member)| suits(&spec.resources, node.name, member));
    fits.then_some(())
}

impl Members {
    pub fn reservable_bytes(&self) -> u64 {
        reservable_bytes(self.usable(Role::Memory).map(|(node, member)| self.room(node, member).space_bytes))
    }

    /// A node that is still copying a group gets all its new writes, so a job that starts now has two copies throughout.
    fn protects_writes(&self) -> bool {
        let answers = |node: &NodeId| {
            self.view.members.get(&node.name).is_some_and(|member| member.state != MemberState::Suspected)
                && !self.view.placement.has_failed_disk(node.name)
        };
        self.view.placement.groups.iter().all(|group| group.chain().filter(answers).count() >= COPIES)
    }

    /// Why no job at all may start now.
    pub fn admission_hold(&self) -> Option<&'static str> {
        let has_room =
            |&(node, member): &(NodeId, &Member)| self.room(node, member).pressure < Pressure::Full;
        let storage_needed = self.of_role(Role::Storage).count().clamp(1, DURABLE_COPIES);
        if self.usable(Role::Memory).count() < COPIES {
            Some("fewer than two memory nodes are up, so a new job's memory could not have two copies")
        } else if !self.protects_writes() {
            Some("some pages are left with one memory node that answers, so a new job's could be too")
        } else if self.usable(Role::Memory).filter(has_room).count() < COPIES {
            Some("the memory nodes are full")
        } else if self.serving(Role::Storage).count() < storage_needed {
            Some("too few storage nodes are up to save a new job's files")
        } else {
            None
        }
    }
}
