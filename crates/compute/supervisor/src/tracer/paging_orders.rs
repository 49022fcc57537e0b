//! Finds the light processes that an order is to page, and whatever could make that harm their job.

use sk_sys::ptrace::Tracee;

use super::adoption::ADVICE;
use super::tracees::Tracees;
use crate::filter::own::has_own_filter;
use crate::job::Job;
use crate::paged::Paged;
use crate::paging_scope::PagingScope;

/// What the kernel and the shim hold for a small process and its agent. No reservation is charged for that, but a node
/// kills a job that makes it hold 128 MiB more than its reservation, or 1 GiB more than its cache.
const AGENT_BYTES: u64 = 256 << 10;
/// So those that are made only for an order may take this much, and up to so much more of what the job leaves unused.
const AGENTS_FREE_BYTES: u64 = 96 << 20;
const AGENTS_MORE_BYTES: u64 = 512 << 20;

/// Gives a thread of each light process that is to be paged, or says why the order must be refused.
pub fn choose(scope: PagingScope, job: &Job, tracees: &mut Tracees) -> Result<Vec<Tracee>, String> {
    let lights = tracees.spaces().filter_map(|it| Some((it.light()?.sure_bytes, tracees.running_user(it)?)));
    let lights = lights.filter(|(_, user)| !job.unfiltered_visitors.borrow().contains(user)).collect();
    let mut chosen = scope.pick(lights);
    if scope == PagingScope::ToSave {
        let agents = count_agents(tracees, &chosen);
        chosen.retain(|&user| obstacle(job, tracees, user, agents).is_none());
        return Ok(chosen);
    }
    require(job, tracees, chosen)
}

/// Gives these threads back if all their light processes can be paged without harm to the job, and else says why not.
pub fn require(job: &Job, tracees: &mut Tracees, mut users: Vec<Tracee>) -> Result<Vec<Tracee>, String> {
    users.retain(|&user| tracees.contains(user) && tracees.space_of(user).light().is_some());
    let agents = count_agents(tracees, &users);
    let Some(obstacle) = users.iter().find_map(|&user| obstacle(job, tracees, user, agents)) else {
        return Ok(users);
    };
    // The next order tries again.
    tracees
        .spaces_mut()
        .filter_map(|(_, space)| space.light_mut())
        .for_each(|it| it.has_refused_agent = false);
    Err(obstacle)
}

fn count_agents(tracees: &Tracees, newcomers: &[Tracee]) -> u64 {
    (tracees.spaces().filter(|space| space.light().is_none()).count() + newcomers.len()) as u64
}

/// `agents` is how many the job would then have.
fn obstacle(job: &Job, tracees: &Tracees, user: Tracee, agents: u64) -> Option<String> {
    if tracees.space_of(user).light().is_some_and(|light| light.has_refused_agent || light.stays_light()) {
        return Some(format!("one of its processes could not be paged; check {ADVICE}"));
    }
    let (tasks, unused_bytes) = (
        tracees.count() as u64 + agents,
        job.memory.reservation_bytes().saturating_sub(job.memory.used_bytes()),
    );
    let room = AGENTS_FREE_BYTES + (unused_bytes / 2).min(AGENTS_MORE_BYTES);
    if tasks > job.machine.most_tasks / 4 * 3 || agents * AGENT_BYTES > room {
        return Some(format!("its node has no room to page {agents} of its processes"));
    }
    // The filter might kill the process for a call that makes its agent. An error means that the process has just ended.
    if job.has_added_filters.get() && has_own_filter(user.0).unwrap_or(false) {
        return Some("one of its processes has a seccomp filter of its own".into());
    }
    let option = Paged::limit_against_agent(user, tasks).ok()??;
    Some(format!("one of its processes has too tight a `ulimit {option}` to be paged"))
}
