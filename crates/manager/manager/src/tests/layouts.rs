//! Listed nodes, whole nodes and ranges of nodes are settled when a job starts, and not when it is submitted.

use sk_protocol::job::JobState::{Completed, Pending, Running};
use sk_protocol::job::{MemoryRule, Sizing, Tasks};
use sk_protocol::sharing::{HeldBy, Holder, JobChange, Setting};
use sk_protocol::size::MIB;

use super::attempts::on;
use super::sharing::job_of;
use super::*;

/// A task of one CPU on each.
fn on_nodes(nodes: u32, listed: &[&str]) -> JobSpec {
    let mut spec = JobSpec { tasks: Some(Tasks { count: nodes, nodes, cpus_each: 1 }), ..job_of(UID, 1) };
    spec.resources.listed = listed.iter().map(|node| name(node)).collect();
    spec
}

fn exclusive(mut spec: JobSpec) -> JobSpec {
    spec.resources.is_exclusive = true;
    spec
}

fn up_to(most: u32, spec: JobSpec) -> JobSpec {
    let more_nodes = (spec.nodes() + 1..=most).collect();
    JobSpec { sizing: Sizing { more_nodes, tasks_per_node: Some(1), ..Sizing::default() }, ..spec }
}

impl Rack {
    fn nodes_of(&self, id: JobId) -> Vec<u16> {
        let job = self.job(id);
        job.compute.iter().map(|(node, _)| node.name).chain(job.other_nodes).map(|node| node.index).collect()
    }

    fn cpus_of(&self, id: JobId) -> Vec<u32> {
        let job = self.job(id);
        job.resources.cpus_by_node(job.tasks.unwrap().nodes).collect()
    }
}

#[test]
fn a_job_gets_its_listed_nodes_before_any_other() {
    let mut rack = Rack::new(3, &[4, 4, 4]);
    let blocker = rack.submit(on("compute-1", job_of(UID, 4)));
    let either = rack.submit(on_nodes(1, &["compute-1", "compute-2"]));
    assert_eq!(rack.nodes_of(either), [2]);
    let [both, more] =
        [2, 3].map(|nodes| rack.submit(on("compute-0", on_nodes(nodes, &["compute-0", "compute-1"]))));
    rack.join("compute-3", 1);
    assert_eq!([both, more].map(|job| rack.state_of(job)), [Pending, Pending]);
    rack.end(blocker, Completed);
    assert_eq!(rack.nodes_of(both), [0, 1]);
    assert_eq!(rack.nodes_of(more)[..2], [0, 1]);
    let refusal = rack.try_submit(on("compute-0", on_nodes(2, &["compute-0", "compute-9"])));
    assert!(refusal.unwrap_err().contains("compute-9"));
}

#[test]
fn an_exclusive_job_takes_all_of_each_node_and_memory_for_the_largest() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    rack.join_with_cpus("compute-1", 1, 8);
    let mut spec = exclusive(on("compute-0", on_nodes(2, &[])));
    spec.sizing.memory = MemoryRule::PerCpu(ByteSize(10 * MIB));
    let job = rack.submit(spec);
    assert_eq!((rack.cpus_of(job), rack.state.queue.reserved_bytes()), (vec![4, 8], 160 * MIB));
    let other = rack.submit(job_of(UID, 1));
    assert_eq!(rack.state_of(other), Pending);
    rack.end(job, Completed);
    rack.end(other, Completed);
    assert_eq!((rack.cpus_of(job), rack.state.queue.reserved_bytes()), (vec![4, 8], 0));
}

#[test]
fn a_job_grows_only_within_its_users_limit() {
    let mut rack = Rack::new(4, &[4, 4, 4]);
    rack.join_with_cpus("compute-4", 1, 8);
    rack.allow(Holder::User(UID), Setting::CpusMax(Some(7)));
    let whole = rack.submit(exclusive(on_nodes(1, &[])));
    let wide = rack.submit(up_to(4, on_nodes(1, &[])));
    assert_eq!([whole, wide].map(|job| rack.cpus_of(job)), [vec![4], vec![1, 1, 1]]);
}

#[test]
fn an_exclusive_job_is_refused_if_its_smallest_nodes_exceed_a_limit_or_the_racks_memory() {
    let mut rack = Rack::new(1, &[4, 4, 4]);
    rack.join_with_cpus("compute-1", 1, 8);
    let named = exclusive(on("compute-0", on_nodes(2, &["compute-0", "compute-1"])));
    let mut hungry = named.clone();
    hungry.sizing.memory = MemoryRule::PerCpu(ByteSize(GIB / 2));
    assert!(rack.try_submit(hungry).unwrap_err().contains("can never fit"));
    rack.allow(Holder::User(UID), Setting::CpusMax(Some(11)));
    for spec in [named, exclusive(on_nodes(2, &[]))] {
        assert!(rack.try_submit(spec).unwrap_err().contains("limited to 11 CPUs"));
    }
}

#[test]
fn an_exclusive_job_starts_if_some_choice_of_nodes_is_within_its_users_limit() {
    for (spec, cpus) in [(on_nodes(2, &[]), [4, 8]), (on("compute-1", on_nodes(2, &[])), [8, 4])] {
        let mut rack = Rack::new(1, &[4, 4, 4]);
        ["compute-1", "compute-2"].iter().for_each(|node| _ = rack.join_with_cpus(node, 1, 8));
        rack.allow(Holder::User(UID), Setting::CpusMax(Some(12)));
        let blocker = rack.submit(on("compute-0", job_of(UID + 1, 1)));
        let job = rack.submit(exclusive(spec));
        assert_eq!(rack.state_of(job), Pending);
        rack.end(blocker, Completed);
        assert_eq!((rack.state_of(job), rack.cpus_of(job)), (Running, cpus.into()));
    }
}

#[test]
fn a_range_waits_only_for_its_least_and_is_settled_anew_after_a_failure() {
    let mut rack = Rack::new(4, &[4, 4, 4]);
    let blockers = [(); 3].map(|()| rack.submit(job_of(UID, 4)));
    let mut spec = up_to(4, on_nodes(2, &[]));
    spec.batch.as_mut().unwrap().requeue = true;
    let job = rack.submit(spec);
    assert_eq!(rack.state_of(job), Pending);
    blockers.iter().for_each(|&blocker| rack.end(blocker, Completed));
    assert_eq!(rack.nodes_of(job).len(), 2);
    rack.kill_node_of(job);
    assert_eq!((rack.nodes_of(job).len(), rack.state.queue.reserved_bytes()), (3, 3 * GIB / 16));
}

#[test]
fn a_job_that_goes_on_from_a_checkpoint_keeps_its_size() {
    for (spec, cpus) in [(exclusive(on_nodes(1, &[])), 4), (up_to(2, on_nodes(1, &[])), 1)] {
        let mut rack = Rack::new(1, &[4, 4, 4]);
        let job = rack.submit(JobSpec { batch: batch(|it| it.requeue = true).batch, ..spec });
        rack.list_checkpoints(job);
        ["compute-1", "compute-2"].iter().for_each(|node| _ = rack.join_with_cpus(node, 1, 8));
        rack.kill_node_of(job);
        assert_eq!(
            rack.restorer_of(job).map(|it| (it.resources.cpus, it.other_nodes.len())),
            Some((cpus, 0))
        );
    }
}

#[test]
fn a_stopped_commands_hold_and_its_owners_do_not_lift_each_other() {
    let lifts = [JobChange::CommandStopped(false), JobChange::Hold(None)];
    for first in 0..2 {
        let mut rack = Rack::new(1, &[4, 4, 4]);
        let [blocker, job] = [(); 2].map(|()| rack.submit(attached(4, 1)));
        rack.update(job, UID, JobChange::CommandStopped(true));
        rack.update(job, UID, JobChange::Hold(Some(HeldBy::Owner)));
        rack.end(blocker, Completed);
        rack.update(job, UID, lifts[first].clone());
        assert_eq!((rack.state_of(job), rack.state.queue.queued_attached_jobs().count()), (Pending, 0));
        rack.update(job, UID, lifts[1 - first].clone());
        assert_eq!(rack.state_of(job), Running);
    }
}
