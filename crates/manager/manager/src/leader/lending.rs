//! Lends the CPUs of an idle urgent job to suspended jobs, since it may be waiting for one of them.

use std::collections::BTreeSet;

use sk_protocol::ids::{AttemptId, JobId};
use sk_protocol::sharing::Qos;

use super::preemption::{Refusals, Victims};
use super::rooms::Room;
use crate::state::stored::{Cause, Share};
use crate::state::{Command, Queue};

/// The urgent jobs that leave their CPUs idle, as do all their steps and children.
pub type Lenders = BTreeSet<JobId>;

/// Takes the attempts that their nodes report as idle.
pub fn lenders_among(queue: &Queue, idle: &BTreeSet<AttemptId>) -> Lenders {
    let is_idle = |&job: &JobId| idle.contains(&AttemptId { job, attempt: queue.jobs[&job].attempt });
    let running = idle.iter().map(|attempt| attempt.job).filter(|&id| queue.is_running(id));
    running.filter(|&id| is_urgent_head(queue, id) && queue.family_of(id).iter().all(is_idle)).collect()
}

fn is_urgent_head(queue: &Queue, id: JobId) -> bool {
    queue.terms_of(&queue.jobs[&id]).queueing.qos == Qos::Urgent && queue.head_of(id) == id
}

/// What suspended jobs may take of the node, beyond what is free.
pub(super) fn on_offer(queue: &Queue, lenders: &Lenders, room: &Room) -> Share {
    let starts = lenders.iter().filter(|&&id| queue.is_running(id)).flat_map(|id| &queue.jobs[id].start);
    let shares = starts.filter(|start| !start.is_suspended()).flat_map(|start| start.shares());
    let idle_cpus: u32 =
        shares.filter(|(node, _)| *node == room.node.name).map(|(_, share)| share.cpus).sum();
    let taken_cpus = queue.loads.get(&room.node.name).map_or(0, |load| load.taken.cpus);
    Share { cpus: idle_cpus.saturating_sub(taken_cpus.saturating_sub(room.member.cpus)), cache_bytes: 0 }
}

/// Has jobs make way again for the urgent jobs that have gone back to work.
pub(super) fn recall(queue: &Queue, lenders: &Lenders, rooms: &[Room], refusals: &Refusals) -> Vec<Command> {
    let (mut victims, mut commands) = (None, Vec::new());
    for room in rooms.iter().filter(|room| room.borrowed_cpus > 0) {
        let mut working = Vec::from_iter(queue.holders_of_cpus(room.node.name));
        working.retain(|(id, _)| !lenders.contains(id));
        let cpus = working.iter().map(|(_, cpus)| cpus).sum::<u32>().saturating_sub(room.member.cpus);
        if let Some(&(urgent, _)) = working.iter().find(|(id, _)| cpus > 0 && is_urgent_head(queue, *id)) {
            let victims = victims.get_or_insert_with(|| Victims::new(queue, refusals));
            let jobs = victims.plan(room, Share::default()).map(|plan| victims.carry_out(plan));
            let cause = Cause::Preemption(urgent);
            commands.extend(jobs.into_iter().flatten().map(|job| Command::Suspend { job, cause }));
        }
    }
    commands
}
