//! Gives a mapping the open file that it was made through, if a descriptor still has that.
//!
//! The mapping keeps that file open, and with it any `flock` that is taken later, once the descriptor has been closed.

use std::collections::HashMap;

use sk_manifest::{AddressSpace, Backing, FileIndex, Live, LockKind, Mapping};
use sk_sys::ptrace::Tracee;

use super::files::Files;
use super::mapping_probe::{Finding, Probe, Prober};
use super::workspace::with_workspace;
use super::{Result, lasting, not_now, thread};
use crate::batch::Workspace;
use crate::job::Job;
use crate::stops::Stops;
use crate::tracer::tracees::Tracees;

/// It bounds the job's pause.
const MOST_TRIES: usize = 20_000;

#[derive(PartialEq, Eq)]
pub enum Attribution {
    Complete,
    /// The process is light, and may have mapped an open file that it cannot be lent.
    NeedsAgent,
}

/// Call it once the descriptors of all processes have been described.
pub fn attribute(
    job: &Job,
    stops: &mut Stops,
    tracees: &mut Tracees,
    files: &Files,
    process: Tracee,
    live: &mut Live,
) -> Result<Attribution> {
    let (spare_number, listener, space) = (spare_number(live), job.notification_fd()?, &mut live.space);
    match space.mappings.iter().filter_map(file_of).filter(|&it| !files.holders_like(it).is_empty()).count() {
        0 => return Ok(Attribution::Complete),
        in_doubt => limit(in_doubt)?,
    }
    let numbers: HashMap<_, _> = live.descriptors.iter().map(|it| (it.file, it.number)).collect();
    if let Some(paged) = tracees.space_of(process).paged() {
        let own_ranges = paged.agent_ranges();
        let place =
            Workspace::outside(space.mappings.iter().map(|it| &it.range).chain(&own_ranges))?.free_place();
        return probe_all(Prober::Agent(paged.agent(), listener), place, files, &numbers, space);
    }
    with_workspace(stops, tracees, process, |stops, tracees, workspace| {
        thread::borrow(stops, tracees, process, workspace, |caller| {
            let prober = Prober::Itself { caller, listener, numbers: &numbers, spare_number };
            probe_all(prober, workspace.free_place(), files, &numbers, space)
        })?
    })
}

/// A descriptor under which the process can be lent a file. Closing that would drop the process's locks on the file, so one that
/// has any is lent none.
fn spare_number(live: &Live) -> Option<u64> {
    let has_locks = live.descriptors.iter().flat_map(|it| &it.locks).any(|it| it.kind == LockKind::OfProcess);
    let free =
        live.descriptors.iter().zip(0..).take_while(|(it, number)| it.number == *number).count() as u64;
    (!has_locks && free < live.limits[libc::RLIMIT_NOFILE as usize][0]).then_some(free)
}

/// `numbers` has the process's own descriptors.
fn probe_all(
    mut prober: Prober,
    place: u64,
    files: &Files,
    numbers: &HashMap<FileIndex, i32>,
    space: &mut AddressSpace,
) -> Result<Attribution> {
    let (mut last_number, mut tries) = (0, 0);
    for run in space.mappings.chunk_by_mut(|a, b| a.range.end == b.range.start && file_of(a) == file_of(b)) {
        let Some(made_up) = file_of(&run[0]) else { continue };
        let mut candidates = files.holders_like(made_up);
        if candidates.is_empty() {
            continue;
        }
        let mut found = Vec::new();
        for mapping in &*run {
            let written = space.unpaged.iter().find(|it| it.contains(&mapping.range.start));
            let page = written.map_or(mapping.range.start, |written| written.end);
            let (Backing::File { offset, .. }, None, true) =
                (&mapping.backing, mapping.lock_flags, page < mapping.range.end)
            else {
                found.push(None);
                continue;
            };
            // A process that opens one file many times gets neighbouring descriptors and neighbouring mappings.
            candidates
                .sort_by_key(|it| numbers.get(&it.file).map_or(u32::MAX, |it| it.abs_diff(last_number)));
            let probe = Probe { mapping, page, offset: offset + (page - mapping.range.start), place };
            let file =
                match prober.find_open_file(probe, candidates.iter().copied().inspect(|_| tries += 1))? {
                    Finding::Found(holder) => holder.file,
                    Finding::NoneOfThem => made_up,
                    Finding::NeedsAgent => return Ok(Attribution::NeedsAgent),
                };
            limit(tries)?;
            last_number = numbers.get(&file).copied().unwrap_or(last_number);
            found.push(Some(file));
        }
        // A part that cannot be probed was split off from its neighbours, as a library's data is.
        let Some(&of_neighbours) = found.iter().flatten().next() else {
            return not_now(
                "it has a file both open and mapped, and has locked or written every page of the mapping",
            );
        };
        for (mapping, found) in run.iter_mut().zip(found) {
            if let Backing::File { file, .. } = &mut mapping.backing {
                *file = found.unwrap_or(of_neighbours);
            }
        }
    }
    Ok(Attribution::Complete)
}

fn limit(tries: usize) -> Result<()> {
    if tries > MOST_TRIES {
        lasting("it has too many mappings of files that it also has open")
    } else {
        Ok(())
    }
}

pub fn file_of(mapping: &Mapping) -> Option<FileIndex> {
    if let Backing::File { file, .. } = mapping.backing { Some(file) } else { None }
}
