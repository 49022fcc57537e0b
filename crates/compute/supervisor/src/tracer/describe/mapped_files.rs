//! Gives a mapping the open file that it was made through, if a descriptor still has that.
//!
//! The mapping keeps that file open, and with it any `flock` that is taken later, once the descriptor has been closed.

use std::collections::HashMap;

use sk_manifest::{Backing, FileIndex, Live, Mapping};

use super::files::{Files, Holder};
use super::{Result, lasting, not_now};
use crate::addresses::PAGE;
use crate::batch::Workspace;
use crate::job::Job;
use crate::paged::{Paged, Probe};

/// It bounds the job's pause.
const MOST_TRIES: usize = 20_000;

/// Call it once the descriptors of all processes have been described.
pub fn attribute(job: &Job, files: &Files, paged: &Paged, live: &mut Live) -> Result<()> {
    let (space, own_ranges) = (&mut live.space, paged.agent_ranges());
    let place =
        Workspace::outside(space.mappings.iter().map(|it| &it.range).chain(&own_ranges))?.range().start
            + PAGE;
    let numbers: HashMap<_, _> = live.descriptors.iter().map(|it| (it.file, it.number)).collect();
    limit(
        space.mappings.iter().filter_map(file_of).filter(|&it| !files.holders_like(it).is_empty()).count(),
    )?;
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
            let holder =
                paged.find_open_file(job, probe, &candidates, |Holder { process, number, .. }| {
                    tries += 1;
                    process.descriptor(number)
                })?;
            limit(tries)?;
            let file = holder.map_or(made_up, |holder| holder.file);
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
    Ok(())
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
