//! Describes a frozen job as a [`Manifest`]. Every forked child must have its agent, and every thread be parked at a pause.
//!
//! The kernel objects that we know are an allow-list. Anything else is refused by name, and nothing that is done here
//! changes what the job will see when it goes on.

mod events;
mod files;
mod inodes;
mod locks;
mod mapped_files;
mod mapping_probe;
mod memory;
mod process;
mod sockets;
mod tcp;
mod thread;
mod timers;
mod workspace;

use std::collections::{HashMap, HashSet, VecDeque};
use std::ffi::CString;
use std::fs::File;
use std::io;
use std::path::Path;
use std::time::Duration;

use sk_manifest::{CpuTimes, Inode, Manifest, Pid, Process, Refusal, State};
use sk_sys::measuring::compare_descriptor_tables;
use sk_sys::ptrace::Tracee;

use self::files::Files;
use self::mapped_files::Attribution;
pub use self::timers::{list as list_timers, note_pending_signals};
use super::tracees::Tracees;
use crate::description::Description;
use crate::filter::later;
use crate::identity::{self, Identity, Mounts};
use crate::job::Job;
use crate::procfs::{self, Fields};
use crate::sizes::Subject;
use crate::stops::Stops;

type Result<T, E = Refusal> = std::result::Result<T, E>;

fn not_now<T>(reason: impl Into<String>) -> Result<T> {
    Err(Refusal::NotNow(reason.into()))
}

fn lasting<T>(reason: impl Into<String>) -> Result<T> {
    Err(Refusal::Lasting(reason.into()))
}

/// It may refuse for light processes that can be described only once they are paged, and adds those to `needing_agents`.
pub fn describe(
    job: &Job,
    stops: &mut Stops,
    tracees: &mut Tracees,
    first: Tracee,
    needing_agents: &mut Vec<Tracee>,
) -> Result<Description> {
    if let Some(feature) = job.unsaved_feature.get() {
        return lasting(format!("it has used {feature}"));
    }
    job.site_folders.borrow().refuse_if_any_is_local()?;
    let family = family(tracees, first)?;
    refuse_output_to_a_fifo(first)?;
    let leaders: Vec<_> = family.iter().map(|(it, _)| *it).filter(|&it| tracees.contains(it)).collect();
    refuse_shared_tables(leaders.clone())?;
    let segments = memory::segments(job, first)?;
    job.system_files.borrow_mut().begin_description();

    let (mut files, mut processes, mut spaces) = (Files::new(job, first)?, Vec::new(), Vec::new());
    let mut zombies_usage = HashMap::new();
    let usual_oom_score = procfs::parent(first.0).and_then(procfs::oom_score_adjustment);
    for (process, parent) in family {
        let status = Fields::of(process.0, "status")?;
        let id = |label| status.number(label, 10).map(|id| id as Pid);
        let (pid, name) = (id("NSpid:")?, name_of(process)?);
        let blame = |reason| format!("process {pid} ({}) {reason}", name.to_string_lossy().escape_debug());
        let state = if tracees.contains(process) {
            let mut live = process::describe(job, stops, tracees, &mut files, process, &mut zombies_usage)
                .map_err(|refusal| match refusal {
                    Refusal::NotNow(reason) => Refusal::NotNow(blame(reason)),
                    Refusal::Lasting(reason) => Refusal::Lasting(blame(reason)),
                })?;
            live.oom_score_adjustment =
                procfs::oom_score_adjustment(process.0).filter(|&it| Some(it) != usual_oom_score);
            // It is opened now, while the pid is surely this process's.
            let contents = File::open(format!("/proc/{}/mem", process.0))?;
            spaces.push((contents, tracees.space_of(process).space().cloned()));
            State::Live(live.into())
        } else {
            let credentials = Some(status.credentials()?.into());
            match procfs::stat(process.0)?[52] as i32 {
                status if libc::WCOREDUMP(status) => return not_now(blame("has just dumped core".into())),
                status => {
                    let usage = zombies_usage.remove(&pid).unwrap_or_default();
                    let (earlier, uncredited) =
                        (job.resumed.borrow().of_process(pid), times_of_zombie(process, usage.times.counts)?);
                    let peaks = &job.sizes.borrow().peaks;
                    let our_peak = parent.map(|thread| peaks.of_child(tracees.task(thread).process, pid));
                    State::Zombie {
                        status,
                        name,
                        times: earlier.own + earlier.children + uncredited,
                        uncredited,
                        peak_bytes: usage.peak_bytes.max(our_peak.unwrap_or(0)),
                        credentials,
                        counters: Some(job.sizes.borrow().counters.shown(Subject::whole(process))?),
                    }
                }
            }
        };
        let parent = parent.map(|thread| job.pids.borrow().own_pid(thread)).transpose()?;
        processes.push(Process { pid, parent, group: id("NSpgid:")?, session: id("NSsid:")?, state });
    }

    let mut in_mappings = HashSet::new();
    for (&leader, live) in leaders.iter().zip(processes.iter_mut().filter_map(Process::live_mut)) {
        if mapped_files::attribute(job, stops, tracees, &files, leader, live)? == Attribution::NeedsAgent {
            needing_agents.push(leader);
        }
        in_mappings.extend(live.space.mappings.iter().filter_map(mapped_files::file_of));
        in_mappings.extend(live.space.paging.parts.iter().filter_map(|part| Some(part.file?.0)));
    }
    if !needing_agents.is_empty() {
        return not_now("a process that has mapped a file that another has open could not be paged");
    }
    job.system_files.borrow_mut().end_description();
    let links = std::mem::take(&mut files.inodes.links);
    let ((inodes, files), resumed) = (files.finish(&in_mappings)?, job.resumed.borrow());
    let manifest = Manifest {
        class: identity::node_class()?,
        generation: resumed.generation,
        clocks: procfs::clocks(first.0)?,
        ticks: Some(sk_sys::clock::ticks().wrapping_add(resumed.tick_offset)),
        devices: Mounts::of(first)?.0.map(|device| resumed.shown_device(device)),
        processes,
        inodes,
        files,
        segments,
        vdso: crate::vdso::contents()?,
        container_image: None,
        image_entries: Vec::new(),
        script_time: None,
        mount_points: None,
        ipc_objects_made: job.ipc_objects_made.get(),
    };
    manifest.check().or_else(|flaw| lasting(flaw.to_string()))?;
    crate::tripwires::refuse_other_notices(&manifest)?;
    events::refuse_shared_signal_watches(&manifest)?;
    let mut site_folders = job.site_folders.borrow_mut();
    // The filters would slow a job down for good, so one that writes to a site folder is refused first.
    site_folders.seal()?;
    let filtered = if job.standby.is_scheduled {
        later::require_trapping_all_opens(!site_folders.is_empty());
        leaders.iter().try_for_each(|&leader| process::add_filters(stops, tracees, leader))
    } else {
        Ok(())
    };
    // After the first success, every process has had the filters from its birth.
    if !job.standby.is_scheduled || filtered.is_err() {
        site_folders.unseal()?;
    }
    filtered?;
    // A suspended job would go on with a copy of a file that has changed meanwhile, as is right only for the system's.
    // Nor would it find a folder that has been renamed.
    let tie_to_node = manifest.inodes.iter().find_map(|inode| match inode {
        Inode::Local { path, .. } if site_folders.have_below(path) => Some(format!("it uses {path:?}")),
        _ => None,
    });
    Ok(Description::new(manifest, spaces, links, tie_to_node))
}

/// As this node's kernel has counted them, with its children's.
fn times_of_zombie(process: Tracee, counts: [u64; 10]) -> std::io::Result<CpuTimes> {
    let fields = procfs::stat(process.0)?;
    let [system, childrens_user, childrens_system] =
        [15, 16, 17].map(|number| Duration::from_millis(fields[number] * 10));
    // Its clock is exact, and `stat` has only whole ticks.
    let total = crate::resumed::time_on_this_node(process)?;
    Ok(CpuTimes {
        user: total.saturating_sub(system) + childrens_user,
        system: system + childrens_system,
        counts,
    })
}

/// Every process, zombies too, with the thread whose child it is. Parents come first.
fn family(tracees: &Tracees, first: Tracee) -> Result<Vec<(Tracee, Option<Tracee>)>> {
    if !tracees.contains(first) || tracees.tasks().any(|(_, task)| task.is_exiting()) {
        return not_now("one of its threads has exited, or is exiting, before the rest of its process");
    }
    let parent_of = |process: Tracee| procfs::parent(process.0).map(Tracee);
    if parent_of(first).and_then(|parent| procfs::own_pid(parent.0)) == Some(1) {
        return lasting("it has killed the parent of its first process");
    }
    let leaders =
        || tracees.tasks().filter(|&(thread, task)| task.process == thread).map(|(leader, _)| leader);
    let orphans =
        leaders().filter(|&it| it != first && !parent_of(it).is_some_and(|parent| tracees.contains(parent)));
    let mut waiting: VecDeque<_> = [first].into_iter().chain(orphans).map(|root| (root, None)).collect();
    let mut family = Vec::new();
    while let Some((process, parent)) = waiting.pop_front() {
        if procfs::exit_signal(process.0) != Some(libc::SIGCHLD) {
            return not_now("it has a process that is to announce its end by another signal than SIGCHLD");
        }
        family.push((process, parent));
        for thread in tracees.threads_of(process) {
            // A subreaper inherits agents.
            let is_jobs = |child: &Tracee| {
                tracees.contains(*child) || name_of(*child).is_ok_and(|it| it != c"sk-agent")
            };
            let children = procfs::children(thread.0)?.into_iter().map(Tracee).filter(is_jobs);
            waiting.extend(children.map(|child| (child, Some(thread))));
        }
    }
    let (live, dead): (Vec<&(Tracee, _)>, Vec<_>) =
        family.iter().partition(|(process, _)| tracees.contains(*process));
    if live.len() != leaders().count() || !dead.iter().all(|(process, _)| procfs::has_exited(process.0)) {
        return not_now("one of its processes is just being born");
    }
    Ok(family)
}

/// The job has only a pipe for such a file, which its pid 1 copies. The FIFO's reader would see the job leave, or go back.
fn refuse_output_to_a_fifo(first: Tracee) -> Result<()> {
    let mut forebears = std::iter::successors(Some(first.0), |&pid| procfs::parent(pid));
    let init = forebears
        .find(|&pid| procfs::own_pid(pid) == Some(1))
        .ok_or_else(|| io::Error::from(io::ErrorKind::NotFound))?;
    let is_named_fifo = |link: &Path| {
        Identity::of(link).is_ok_and(|it| it.kind.is_fifo())
            && link.read_link().is_ok_and(|it| it.is_absolute())
    };
    for descriptor in std::fs::read_dir(format!("/proc/{init}/fd"))? {
        if is_named_fifo(&descriptor?.path()) {
            return lasting("its output goes to a FIFO");
        }
    }
    Ok(())
}

/// `clone` can have processes share their descriptors or their working directory, as threads do.
fn refuse_shared_tables(mut processes: Vec<Tracee>) -> Result<()> {
    type Compare = fn(&Tracee, &Tracee) -> Option<std::cmp::Ordering>;
    let comparisons: [Compare; 2] =
        [|a, b| compare_descriptor_tables(a.0 as u32, b.0 as u32), |a, b| a.compare_directories(*b).ok()];
    for compare in comparisons {
        for process in std::mem::take(&mut processes) {
            match processes
                .binary_search_by(|other| compare(other, &process).unwrap_or(std::cmp::Ordering::Equal))
            {
                Ok(_) => {
                    return not_now(
                        "two of its processes share their descriptors or their working directory",
                    );
                }
                Err(place) => processes.insert(place, process),
            }
        }
    }
    Ok(())
}

fn name_of(thread: Tracee) -> io::Result<CString> {
    let mut name = std::fs::read(format!("/proc/{}/comm", thread.0))?;
    name.pop();
    Ok(CString::new(name)?)
}
