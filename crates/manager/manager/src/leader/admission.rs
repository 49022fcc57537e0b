//! What the rack refuses outright, and when it holds all new work back.

use sk_protocol::codec::encoded_bytes;
use sk_protocol::config::{RackConfig, TimeLimit};
use sk_protocol::ids::{Incarnation, JobId, NodeId, NodeName, Role};
use sk_protocol::job::{JobSpec, LAYOUTS_SINCE, Labels, Mail, OptionalVariable, Resources, Sizing};
use sk_protocol::placement::{COPIES, Pressure};
use sk_protocol::size::{ByteSize, MIB};
use sk_protocol::storage::{self, DURABLE_COPIES};
use sk_protocol::view::{Member, MemberState};

use super::Submit;
use super::capacity::{are_enough, least_whole_nodes, reservable_bytes, suits, suits_steps};
use crate::state::queue::{Priority, Queue, Usage};
use crate::state::sizes::{charged_bytes, environment_bytes, summary};
use crate::state::stored::Kind;
use crate::state::{Admitted, Application, CAPACITY_BYTES_MAX, Members, RackState};

/// For new work, and once more for the children of running jobs. No one user may fill more than half of either bound.
pub const ACTIVE_JOBS_MAX: usize = 250_000;
const ACTIVE_BYTES_MAX: usize = 256 << 20;
/// Even when others have filled the queue, a user may have one part in this many of either bound.
const ASSURED_PARTS: usize = 1000;
const REQUEUES_MAX: u32 = 3;
const CPUS_MAX: u32 = 1 << 14;
const INCARNATION_MAX: Incarnation = Incarnation(1 << 60);
const ADDRESS_BYTES_MAX: usize = 512;
const NAME_BYTES_MAX: usize = 256;
const SPEC_BYTES_MAX: usize = MIB as usize;
/// What stays in the history, which is all but the arguments and environment: 16K, and the names of the fields.
const SUMMARY_BYTES_MAX: usize = 17 << 10;
const ARRAY_TASKS_MAX: usize = 10_000;
/// Each costs memory for every task.
const CORRESPONDING_ARRAYS_MAX: usize = 8;

pub fn admit(
    state: &RackState,
    Submit { token, mut spec, all_nodes_known, .. }: Submit,
) -> Result<Admitted, String> {
    let RackState { members, queue, .. } = state;
    if let Some(attempt) = spec.sandbox_of {
        members.view.version.require(sk_protocol::steps::SINCE, "a sandbox")?;
        let spec = queue.sandbox_for(attempt, spec.resources.node, members)?;
        // The node may have come back smaller than it was when the job got it.
        check_fits_a_compute_node(&spec.resources, members)?;
        return Ok(Admitted { token, spec: spec.into(), kind: None, requeues_max: 0 });
    }
    check_spec(&spec)?;
    spec.dependency.any_of_every_kind &= spec.dependency.any;
    if spec.dependency.corresponding_arrays().count() > CORRESPONDING_ARRAYS_MAX {
        return Err(format!("aftercorr takes at most {CORRESPONDING_ARRAYS_MAX} arrays"));
    }
    if members.view.version < OptionalVariable::SINCE {
        spec.batch.iter_mut().for_each(|batch| batch.program.omitted.clear());
    }
    if spec.resources.is_exclusive || !spec.resources.listed.is_empty() || spec.sizing != Sizing::default() {
        members.view.version.require(LAYOUTS_SINCE, "this choice of nodes")?;
    }
    spec.labels.mail.take_if(|_| members.view.version < Mail::SINCE);
    spec.labels.submit_line.take_if(|_| members.view.version < Labels::SUBMIT_LINE_SINCE);
    spec.labels.mail.iter().try_for_each(|mail| mail.check())?;
    if spec.resources.memory_max.is_some() {
        members.view.version.require(Resources::GROWTH_SINCE, "--mem-max")?;
    }
    // From here on, the limits and the rack's memory are judged against what an exclusive job would really take.
    spec.resources.other_cpus.clear();
    if let Some(least) = spec.resources.is_exclusive.then(|| least_whole_nodes(&spec, members)).flatten() {
        *spec = spec.with_layout(&least);
    }
    if all_nodes_known {
        check_could_ever_fit(&spec, members)?;
    }
    check_is_not_revoked(state, spec.user.uid, spec.parent.filter(|_| spec.batch.is_some()))?;
    // A user's groups need not fit in the greeting of a relayed link, so they come from the calling job.
    let caller = spec.parent.and_then(|parent| queue.jobs.get(&parent)).map(|job| &queue.spec_of(job).user);
    if let Some(caller) = caller.filter(|caller| caller.uid == spec.user.uid) {
        spec.user.groups.clone_from(&caller.groups);
    }
    // A job that submitted this one may wait for it, and would never give up the cache that it waited for.
    let kind = Kind::of(&spec).filter(|_| spec.parent.is_none());
    // A batch job's parent does not wait for it, and so has nothing to lend.
    spec.parent = spec.parent.filter(|&parent| spec.batch.is_none() && queue.is_running(parent));
    spec.is_step &= spec.parent.is_some();
    if let Some(parent) = spec.parent.filter(|_| spec.labels.account.is_none()) {
        let account = &queue.spec_of(&queue.jobs[&parent]).labels.account;
        spec.labels.account = account.clone().filter(|name| state.allowances.admits(name, spec.user.uid));
    }
    super::limits::check_submission(state, &mut spec)?;
    check_queue_has_room(queue, &spec)?;
    if spec.parent.is_none() {
        super::forgetting::check_archive_keeps_up(queue)?;
    }
    Ok(Admitted { token, spec: spec.into(), kind, requeues_max: REQUEUES_MAX })
}

/// The submitting command has filled in the defaults from its copy of `rack.toml`, but its user can change that copy.
pub fn apply_partition(config: &RackConfig, spec: &mut JobSpec) -> Result<(), String> {
    // A step or an attached child ends with its parent.
    if spec.sandbox_of.is_some() || (spec.parent.is_some() && spec.batch.is_none()) {
        return Ok(());
    }
    let asked = spec.time_limit_seconds.map(TimeLimit::Seconds);
    let partition = config.choose_partition(spec.labels.partition.as_deref(), asked)?;
    spec.time_limit_seconds = asked.unwrap_or(partition.max_time).seconds();
    if !config.partitions.is_empty() {
        spec.labels.partition = Some(partition.name);
    }
    Ok(())
}

/// Otherwise scripts that submit themselves again would outlive every `scancel --user`.
pub(super) fn check_is_not_revoked(
    RackState { members, queue, .. }: &RackState,
    uid: u32,
    caller: Option<JobId>,
) -> Result<(), String> {
    // A step or an attached child may be later than the revocation.
    let caller = caller.and_then(|id| {
        let job = queue.jobs.get(&id)?;
        Some(if job.state.has_ended() { job } else { &queue.jobs[&queue.head_of(id)] })
    });
    if caller
        .is_some_and(|job| members.view.is_job_revoked(uid, queue.submissions[&job.submission].submitted))
    {
        return Err(
            "this job was submitted with a credential that has been revoked, so it can submit no other"
                .into(),
        );
    }
    Ok(())
}

/// Makes the checks that a submission would meet.
pub fn test(state: &RackState, submit: Submit) -> Result<(), String> {
    let Admitted { spec, .. } = admit(state, submit)?;
    state.queue.check_dependency(&spec.dependency, spec.user.uid)
}

/// A running job's children are part of work that was admitted, so no number of waiting jobs keeps them out.
///
/// Even when others' children have filled their bound, a job may have one small child for each CPU that it holds.
fn check_queue_has_room(queue: &Queue, spec: &JobSpec) -> Result<(), String> {
    let array = spec.batch.as_ref().and_then(|batch| batch.array.as_ref());
    let environment = spec.batch.as_ref().map(|batch| &batch.program.environment);
    let shared =
        environment.filter(|it| queue.environments.has(spec.user.uid, it)).map_or(0, environment_bytes);
    let more = Usage {
        jobs: array.map_or(1, |array| array.indexes.len()),
        bytes: charged_bytes(spec).saturating_sub(shared),
    };
    let priority = Priority::of(spec);
    let exceeds = |users: std::ops::RangeInclusive<u32>, part: usize| {
        let usages = queue.usage.range((priority, *users.start())..=(priority, *users.end()));
        let usage = usages.fold(more, |sum, (_, &usage)| sum.plus(usage));
        usage.jobs > ACTIVE_JOBS_MAX / part || usage.bytes > ACTIVE_BYTES_MAX / part
    };
    let own = || spec.user.uid..=spec.user.uid;
    if !exceeds(own(), ASSURED_PARTS) || (!exceeds(own(), 2) && !exceeds(0..=u32::MAX, 1)) {
        return Ok(());
    }
    let Some(parent) = spec.parent.map(|parent| &queue.jobs[&parent]) else {
        return Err(
            "the queue is full; wait for some jobs to end, or submit similar jobs as one array".into()
        );
    };
    let held = queue.spec_of(parent);
    let cpus = u64::from(held.resources.cpus) * u64::from(held.nodes());
    if (parent.children.len() as u64) < cpus && more.bytes <= SUMMARY_BYTES_MAX {
        return Ok(());
    }
    Err("running jobs have started too many others; wait for some of those to end".into())
}

pub fn check_application(application: &Application) -> Result<(), String> {
    let Application { name, address, capacity_bytes, cpus, at_least, .. } = application;
    if *capacity_bytes > CAPACITY_BYTES_MAX || *cpus > CPUS_MAX {
        return Err(format!(
            "{name} claims more capacity than any machine has; correct it in the rack's file"
        ));
    }
    if *at_least > INCARNATION_MAX || address.len() > ADDRESS_BYTES_MAX {
        return Err(format!("{name} asks for an incarnation or an address that makes no sense"));
    }
    Ok(())
}

/// With fewer storage nodes listed, the rack would be content with fewer copies.
pub fn check_can_forget(RackState { members, .. }: &RackState, name: NodeName) -> Result<(), String> {
    let others = members.of_role(name.role).filter(|(node, _)| node.name != name).count();
    if name.role == Role::Storage && others < storage::COPIES {
        return Err(format!(
            "the rack needs {} storage nodes besides {name}; add one first",
            storage::COPIES
        ));
    }
    Ok(())
}

pub fn check_can_spare(RackState { members, queue, .. }: &RackState, name: NodeName) -> Result<(), String> {
    let role = name.role;
    let others = || members.usable(role).filter(|(node, _)| node.name != name);
    let copies = match role {
        Role::Memory => COPIES,
        Role::Storage => storage::COPIES,
        Role::Compute | Role::Manager => 0,
    };
    if others().count() < copies {
        return Err(format!("{name}'s data needs {copies} other {role} nodes that are up; add one first"));
    }
    if role == Role::Memory && reservable_bytes(members, others()) < queue.reserved_bytes {
        return Err(format!(
            "the running jobs would not fit without {name} if another node then failed; wait for some, or add a memory node"
        ));
    }
    Ok(())
}

pub fn check_spec(spec: &JobSpec) -> Result<(), String> {
    let array = spec.batch.as_ref().and_then(|batch| batch.array.as_ref());
    let problem = if spec.resources.cpus == 0 {
        "a job needs at least one CPU; raise -c".into()
    } else if spec.resources.memory.0 == 0 {
        "a job needs some memory; raise --mem".into()
    } else if !has_sound_sizing(spec) {
        "the job's tasks do not suit its numbers of nodes".into()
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

/// Whether every layout that the job allows has tasks, CPUs and memory on each of its nodes.
fn has_sound_sizing(spec: &JobSpec) -> bool {
    let is_sound = |&nodes: &u32| {
        let layout = spec.spread_over(nodes);
        nodes > spec.nodes() && layout.tasks.count >= nodes && layout.cpus > 0
    };
    spec.sizing.memory.size(1, spec.tasks.map_or(1, |tasks| tasks.count)) != Some(ByteSize(0))
        && spec.sizing.more_nodes.iter().all(is_sound)
}

/// Counts the nodes that are down too, since they may come back.
fn check_could_ever_fit(spec: &JobSpec, members: &Members) -> Result<(), String> {
    check_fits_memory_nodes(spec, members)?;
    check_fits_a_compute_node(&spec.resources, members)?;
    check_fits_its_other_nodes(spec, members)
}

/// The submitting command refuses more nodes than the rack has, since it also knows those that have yet to join.
fn check_fits_its_other_nodes(spec: &JobSpec, members: &Members) -> Result<(), String> {
    let allowed =
        || members.of_role(Role::Compute).filter(|(node, _)| !spec.resources.excluded.contains(&node.name));
    let suitable = allowed().filter(|(node, member)| suits_steps(spec, node.name, member));
    let suitable: Vec<_> = suitable.map(|(node, _)| node.name).collect();
    let (large_enough, listed) = (suitable.len(), &spec.resources.listed);
    if spec.nodes() > 1
        && !are_enough(spec, suitable.iter().copied())
        && let Some(name) = listed.iter().find(|name| !suitable.contains(name))
    {
        return Err(format!(
            "{name} is no compute node that has the CPUs for a node's tasks; `splitkernel nodes` lists the nodes"
        ));
    }
    if (large_enough + 1..=allowed().count()).contains(&(spec.nodes() as usize)) {
        return Err(format!(
            "{} nodes can never fit: only {large_enough} compute nodes have the CPUs and cache for a node's tasks; ask for less on each",
            spec.nodes()
        ));
    }
    Ok(())
}

pub(super) fn check_fits_memory_nodes(spec: &JobSpec, members: &Members) -> Result<(), String> {
    let capacities: Vec<_> =
        members.of_role(Role::Memory).map(|(node, member)| members.room(node, member).space_bytes).collect();
    let most = match capacities[..] {
        [only] => only,
        _ => reservable_bytes(members, members.of_role(Role::Memory)),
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
    let nodes = || members.of_role(Role::Compute).filter(|(node, _)| resources.may_begin_on(node.name));
    if nodes().any(|(node, member)| suits(resources, node.name, member)) {
        return Ok(());
    }
    let which = resources.node.map_or("the largest compute node".into(), |name| name.to_string());
    let Some(cpus) = nodes().map(|(_, node)| node.cpus).max() else {
        let name = resources.node.or(resources.listed.first().copied());
        let name = name.map(|name| format!(" called {name}")).unwrap_or_default();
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
        reservable_bytes(self, self.usable(Role::Memory))
    }

    /// A node that is still copying a group gets all its new writes, so a job that starts now has two copies throughout.
    fn protects_writes(&self) -> bool {
        let answers = |node: &NodeId| {
            self.view.members.get(&node.name).is_some_and(|member| member.state != MemberState::Suspected)
                && !self.view.placement.has_failed_disk(node.name)
        };
        self.view.placement.groups.iter().all(|group| group.chain().filter(answers).count() >= COPIES)
    }

    /// The one [hold](Self::admission_hold) that needs no failure.
    pub const MEMORY_IS_FULL: &'static str = "the memory nodes are full";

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
            Some(Self::MEMORY_IS_FULL)
        } else if self.serving(Role::Storage).count() < storage_needed {
            Some("too few storage nodes are up to save a new job's files")
        } else {
            None
        }
    }
}
