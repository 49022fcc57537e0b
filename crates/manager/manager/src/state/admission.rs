//! What the rack refuses outright, and when it holds all new work back.

use sk_protocol::ids::{NodeId, Role};
use sk_protocol::job::{Dependency, JobSpec, Program, Resources};
use sk_protocol::placement::{COPIES, Pressure};
use sk_protocol::size::{ByteSize, MIB};
use sk_protocol::storage::DURABLE_COPIES;
use sk_protocol::view::{Member, MemberState};

use super::Members;
use super::capacity::{reservable_bytes, suits};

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

pub fn check_spec(spec: &JobSpec) -> Result<(), String> {
    let array = spec.batch.as_ref().and_then(|batch| batch.array.as_ref());
    let problem = if spec.resources.cpus == 0 {
        "a job needs at least one CPU; raise -c".into()
    } else if spec.resources.memory.0 == 0 {
        "a job needs some memory; raise --mem".into()
    } else if spec.name.len() > NAME_BYTES_MAX {
        format!("a job's name may have {NAME_BYTES_MAX} bytes at most")
    } else if encoded_bytes(spec) > SPEC_BYTES_MAX {
        "the job's script, arguments and environment exceed 1M; put the bulk in a file on the rack".into()
    } else if encoded_bytes(&summary(spec)) > SUMMARY_BYTES_MAX {
        "the job's directory, output path, comment or list of nodes is too long".into()
    } else if array.is_some_and(|array| !(1..=ARRAY_TASKS_MAX).contains(&array.indexes.len())) {
        format!("an array needs from 1 to {ARRAY_TASKS_MAX} tasks")
    } else if array.is_some_and(|array| array.running_max == Some(0)) {
        "an array must be allowed to run at least one task at a time".into()
    } else {
        return Ok(());
    };
    Err(problem)
}

/// Counts the nodes that are down too, since they may come back.
pub fn check_could_ever_fit(spec: &JobSpec, members: &Members) -> Result<(), String> {
    check_fits_memory_nodes(spec, members)?;
    check_fits_a_compute_node(&spec.resources, members)
}

fn check_fits_memory_nodes(spec: &JobSpec, members: &Members) -> Result<(), String> {
    let capacities: Vec<_> =
        members.of_role(Role::Memory).map(|(node, member)| members.room(node, member).space_bytes).collect();
    let most = match capacities[..] {
        [only] => only,
        _ => reservable_bytes(capacities.into_iter()),
    };
    if spec.reservation().0 > most {
        let on_each =
            if spec.nodes() > 1 { format!(" on each of {} nodes", spec.nodes()) } else { String::new() };
        return Err(format!(
            "--mem {}{on_each} can never fit: with two copies of every page and room to rebuild a lost memory node, this rack \
             holds {}; ask for less, or add memory nodes",
            spec.resources.memory,
            ByteSize(most / MIB * MIB),
        ));
    }
    Ok(())
}

fn check_fits_a_compute_node(resources: &Resources, members: &Members) -> Result<(), String> {
    let nodes = || {
        members
            .of_role(Role::Compute)
            .filter(|(node, _)| resources.node.is_none_or(|wanted| wanted == node.name))
            .filter(|(node, _)| !resources.excluded.contains(&node.name))
    };
    if nodes().any(|(node, member)| suits(resources, node.name, member)) {
        return Ok(());
    }
    let which = resources.node.map_or("the largest compute node".into(), |name| name.to_string());
    let Some(cpus) = nodes().map(|(_, node)| node.cpus).max() else {
        let name = resources.node.map(|name| format!(" called {name}")).unwrap_or_default();
        let unless = if resources.excluded.is_empty() { "" } else { " that is not excluded" };
        return Err(format!(
            "the rack has no compute node{name}{unless}; `splitkernel nodes` lists the nodes"
        ));
    };
    let caches = nodes().filter(|(_, node)| node.cpus >= resources.cpus).map(|(_, node)| node.capacity_bytes);
    Err(match caches.max() {
        None => format!("-c {} can never fit: {which} has {cpus} CPUs; ask for fewer", resources.cpus),
        Some(cache) => format!(
            "--cache {} can never fit: {which} has a cache of {}; ask for less, or leave --cache out",
            resources.cache.unwrap_or_default(),
            ByteSize(cache),
        ),
    })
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
