//! When a light process is handed to the pager.

use std::io;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use sk_sys::ptrace::Tracee;

use super::charges::Charges;
use super::crashes::empty_core_filter;
use super::rewiring::rewire;
use super::signals::kill;
use super::tracees::{AddressSpace, Light, Memory, Tracees};
use crate::call::LayoutCall;
use crate::filter::own::has_own_filter;
use crate::inject::{Borrowed, Position};
use crate::job::Job;
use crate::paged::{MAPPINGS_NEEDED, Paged};
use crate::procfs;
use crate::stops::Stops;

/// A killed task can wait for a lock that is held until we go on.
const STRAYS_TIMEOUT: Duration = Duration::from_millis(100);
pub const ADVICE: &str = "its limits on processes, descriptors or address space, or its own seccomp filter";

/// Whether a process must be adopted before it makes this call.
pub fn is_needed(job: &Job, tracees: &mut Tracees, tracee: Tracee, call: &LayoutCall) -> io::Result<bool> {
    if let Memory::Forked(_) = tracees.space_of(tracee).memory {
        return Ok(true);
    }
    if *call == LayoutCall::Fork && is_crowded_by_a_copy_of(job, tracees, tracee)? {
        want_forebears_adopted(tracees, tracee);
        return Ok(true);
    }
    let Some(light) = tracees.space_of_mut(tracee).light_mut() else { return Ok(false) };
    Ok(light.is_wanted || light.is_outgrown_by(job, tracee, call)?)
}

/// Whether the light processes would hold too much together, if this one forked and both stayed light.
fn is_crowded_by_a_copy_of(job: &Job, tracees: &mut Tracees, tracee: Tracee) -> io::Result<bool> {
    let Some(light) = tracees.space_of_mut(tracee).light_mut().filter(|it| !it.stays_light()) else {
        return Ok(false);
    };
    light.note_measurement(procfs::sizes(tracee.0)?.anonymous_resident_bytes);
    let copy = light.resident_bytes;
    Ok(tracees.light_bytes() + copy > job.light_fork_limit())
}

/// For the processes of which this one is a copy. Otherwise each of their later children could be adopted by itself too, and
/// the pager would store and charge the pages that they all share once for each.
fn want_forebears_adopted(tracees: &mut Tracees, tracee: Tracee) {
    let mut process = tracees.task(tracee).process;
    while procfs::is_only_forked(process.0).unwrap_or(false)
        && let Some(parent) = procfs::parent(process.0).map(Tracee).filter(|&it| tracees.contains(it))
    {
        if let Some(light) = tracees.space_of_mut(parent).light_mut().filter(|it| !it.stays_light()) {
            light.is_wanted = true;
        }
        process = parent;
    }
}

/// Whether a space is waiting for one of its threads to pause, so that it can be adopted.
pub fn is_due(space: &AddressSpace) -> bool {
    match &space.memory {
        Memory::Light(light) => {
            (light.is_wanted || light.is_wanted_for_saving) && space.layout_call.is_none()
        }
        Memory::Forked(forked) => forked.is_wanted,
        Memory::Paged(_) | Memory::Ending => false,
    }
}

/// If not, a light process stays light until it is next found too large. A forked child has the room of its parent's.
pub fn has_room_for_agent(space: &mut AddressSpace, user: Tracee) -> io::Result<bool> {
    let Some(light) = space.light_mut() else { return Ok(true) };
    let has_room = procfs::spare_mappings(user.0)? >= MAPPINGS_NEEDED;
    (light.is_wanted, light.is_fresh) = (light.is_wanted && has_room, light.is_fresh && has_room);
    light.is_wanted_for_saving &= has_room;
    Ok(has_room)
}

/// Adopts the thread's space, unless that is small and cannot have an agent, and gives the thread back.
pub fn adopt(job: &Job, tracees: &mut Tracees, charges: &Charges, mut thread: Borrowed) -> io::Result<()> {
    let tracee = thread.tracee();
    let memory = &mut tracees.space_of_mut(tracee).memory;
    let paged = match std::mem::replace(memory, Memory::Light(Light::default())) {
        Memory::Light(light) => {
            let mut area = None;
            match Paged::first_agent(job, &mut thread, &mut area) {
                // A thread's death says nothing about the others that use its space.
                Err(error) if light.is_small() && error.raw_os_error() != Some(libc::ESRCH) => {
                    let unwanted = Light {
                        is_wanted_for_saving: false,
                        is_wanted: false,
                        is_fresh: false,
                        has_refused_agent: light.is_wanted_for_saving,
                        ..light
                    };
                    *memory = Memory::Light(unwanted);
                    kill_stray_agents(tracees);
                    thread.give_up_agent(area)?;
                    let forbids_agent = light.is_wanted || !light.is_wanted_for_saving;
                    tracees.space_of_mut(tracee).memory = Memory::Light(Light { forbids_agent, ..unwanted });
                    return give_back(tracees, thread);
                }
                agent => {
                    // The pager is about to count the same pages against the reservation. They keep their room in the cache.
                    *memory =
                        Memory::Light(Light { resident_bytes: light.resident_bytes, ..Light::default() });
                    charges.update(tracees);
                    agent.and_then(|agent| Paged::adopt(job, &mut thread, agent, light.is_fresh))
                }
            }
        }
        Memory::Forked(forked) => {
            // A `vfork` child's parent goes on using the space.
            let mut forked = Some(forked);
            let paged = Paged::inherit(job, &mut thread, &mut forked);
            forked.into_iter().for_each(|forked| *memory = Memory::Forked(forked));
            paged
        }
        Memory::Paged(_) | Memory::Ending => unreachable!("a space is adopted once"),
    };
    let mut paged = paged.map_err(|error| {
        kill_stray_agents(tracees);
        io::Error::other(format!("a process's memory could not be paged ({error}); check {ADVICE}"))
    })?;
    for user in tracees.space_of(tracee).users.clone() {
        if let Some(words) = tracees.task_mut(user).futex_words() {
            words.pin_in(paged.space());
        }
    }
    if !job.has_cache_to_spare() {
        // Or others would take the room of its libraries' data before the next scan.
        paged.measure_unpaged(Instant::now(), tracees.count());
    }
    tracees.space_of_mut(tracee).memory = Memory::Paged(paged);
    if job.has_added_filters.get() && has_own_filter(tracee.0)? {
        empty_core_filter(tracees.space_of_mut(tracee), tracee);
    }
    show_true_size(job, tracees, &mut thread)?;
    give_back(tracees, thread)?;
    charges.update(tracees);
    Ok(())
}

/// A `vfork` child that is adopted takes its parent's space along, but cannot make calls for its parent.
pub fn show_true_size(job: &Job, tracees: &mut Tracees, thread: &mut Borrowed) -> io::Result<()> {
    let (tracee, space) = (thread.tracee(), tracees.space_of(thread.tracee()));
    let paged = space.paged().expect("it has just been adopted");
    let mut processes: Vec<_> = space.users.iter().map(|&user| tracees.task(user).process).collect();
    processes.sort_by_key(|process| process.0);
    processes.dedup();
    processes.iter().try_for_each(|&process| {
        job.sizes.borrow_mut().watch(process, paged.meter(), &job.shared_files, paged.agent().pid())
    })?;
    rewire(thread, paged, &job.sizes.borrow(), space.users.len() == 1, tracees.task(tracee).is_lean())?;
    processes.retain(|&process| process != tracees.task(tracee).process);
    tracees.space_of_mut(tracee).left_out = processes;
    tracees.note_all_traps(tracee);
    Ok(())
}

/// Does for such a parent what its child could not. The thread is at the entry to a layout call, and no other is in one.
pub fn rewire_if_left_out(
    job: &Job,
    stops: &mut Stops,
    tracees: &mut Tracees,
    tracee: Tracee,
) -> io::Result<()> {
    let space = tracees.space_of(tracee);
    if space.paged().is_none() || !space.left_out.contains(&tracees.task(tracee).process) {
        return Ok(());
    }
    let mut thread = Borrowed::new(stops, tracee, Position::Trapped)?;
    rewire_parent(job, tracees, &mut thread)?;
    tracees.note_all_traps(tracee);
    give_back(tracees, thread)
}

/// The same for a thread that has been borrowed, and is at a trapped call in a paged space.
pub fn rewire_parent(job: &Job, tracees: &mut Tracees, thread: &mut Borrowed) -> io::Result<()> {
    let task = tracees.task(thread.tracee());
    let (process, is_lean) = (task.process, task.is_lean());
    let space = tracees.space_of_mut(thread.tracee());
    space.left_out.retain(|&other| other != process);
    rewire(thread, space.paged().expect("it is paged"), &job.sizes.borrow(), space.users.len() == 1, is_lean)
}

pub fn give_back(tracees: &mut Tracees, thread: Borrowed) -> io::Result<()> {
    let tracee = thread.tracee();
    let was_stopped = tracees.ready_for_exit(tracee, || thread.give_back())?;
    tracees.task_mut(tracee).must_pause |= was_stopped;
    Ok(())
}

/// A thread that is killed as it makes an agent leaves that behind, or its go-between, and they would keep the space alive.
fn kill_stray_agents(tracees: &Tracees) {
    // A go-between that has been listed can make its agent and exit before it is looked at, so one empty pass proves nothing.
    let (deadline, mut empty_passes) = (Instant::now() + STRAYS_TIMEOUT, 0);
    while empty_passes < 2 {
        let mut strays = procfs::untraced_processes();
        strays.retain(|&pid| tracees.paged().all(|paged| paged.agent().pid() != pid));
        strays.iter().for_each(|&pid| kill(pid, Signal::KILL));
        empty_passes = if strays.is_empty() || Instant::now() > deadline { empty_passes + 1 } else { 0 };
        std::thread::yield_now();
    }
}
