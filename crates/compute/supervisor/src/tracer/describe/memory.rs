//! A process's mappings, and the job's System V objects.

use std::collections::HashMap;
use std::fs;
use std::io;
use std::ops::Range;

use libc::*;
use rangemap::RangeSet;
use sk_manifest::{AddressSpace, Backing, Mapping, Segment};
use sk_sys::pagemap::Pagemap;
use sk_sys::ptrace::Tracee;

use super::files::Files;
use super::{Result, lasting};
use crate::addresses::{PAGE, overlap};
use crate::job::Job;
use crate::paged::Paged;
use crate::procfs::{self, Details};
use crate::tracer::mapping_settings::Policies;
use crate::vdso;

/// These and the next are by their names among the `VmFlags` of proc_pid_smaps(5).
const FLAGS: [(&str, i32); 2] = [("gd", MAP_GROWSDOWN), ("nr", MAP_NORESERVE)];
const ADVICE: [(&str, i32); 7] = [
    ("dc", MADV_DONTFORK),
    ("wf", MADV_WIPEONFORK),
    ("dd", MADV_DONTDUMP),
    ("hg", MADV_HUGEPAGE),
    ("nh", MADV_NOHUGEPAGE),
    ("sr", MADV_SEQUENTIAL),
    ("rr", MADV_RANDOM),
];

/// Those that follow from what else we save of a mapping, or from its file.
const IMPLIED: [&str; 16] =
    ["rd", "wr", "ex", "sh", "mr", "mw", "me", "ms", "lo", "lf", "ac", "sd", "um", "uw", "de", "mm"];

/// `policies` has those of the mappings that do not have the default. A paged process's break is not the kernel's.
pub fn describe(
    files: &mut Files,
    paged: Option<&Paged>,
    process: Tracee,
    policies: &Policies,
    kernels_break: u64,
) -> Result<AddressSpace> {
    let (mut mappings, mut unpaged, mut locked) = (Vec::new(), RangeSet::new(), Vec::new());
    let pagemap = Pagemap::open(process.0)?;
    for (mapping, details) in procfs::mappings_in_detail(process.0)? {
        let is_ours = |own: &Range<u64>| overlap(own, &mapping.range) == Some(mapping.range.clone());
        if mapping.name == "[vsyscall]" || paged.is_some_and(|it| it.agent_ranges().iter().any(is_ours)) {
            continue;
        }
        if details.has_private_pages && !details.has("um") {
            unpaged.extend(pagemap.written(mapping.range.clone())?);
        }
        if details.has("lf") {
            locked.extend(pagemap.populated(mapping.range.clone())?);
        }
        let backing = backing(files, process, &mapping, &details)?;
        let is_known =
            |flag: &str| IMPLIED.contains(&flag) || FLAGS.iter().chain(&ADVICE).any(|it| it.0 == flag);
        if let Some(flag) = details.flags().find(|flag| !is_known(flag))
            && !matches!(backing, Backing::Kernel { .. })
        {
            return lasting(format!("has a mapping with `{flag}` among its VmFlags"));
        }
        let chosen =
            |all: &[(&str, i32)]| Vec::from_iter(all.iter().filter(|it| details.has(it.0)).map(|it| it.1));
        mappings.push(Mapping {
            protection: mapping.protection,
            flags: chosen(&FLAGS).into_iter().sum::<i32>()
                | if mapping.shared { MAP_SHARED } else { MAP_PRIVATE },
            advice: if matches!(backing, Backing::Kernel { .. }) { Vec::new() } else { chosen(&ADVICE) },
            lock_flags: details.has("lo").then_some(if details.has("lf") { MLOCK_ONFAULT } else { 0 }),
            policy: policies.at(mapping.range.start),
            label: mapping.name.strip_prefix("[anon:").and_then(|it| it.strip_suffix(']')).map(Into::into),
            range: mapping.range,
            backing,
        });
    }
    let paging = paged.map(|it| it.save(|file| files.for_mapping(&procfs::own_path(file), false)));
    let paging = paging.transpose()?.unwrap_or_default();
    // The kernel would join neighbouring pieces of two attachments if they had one open file, and `shmdt` would take both.
    let mut own_files = HashMap::new();
    for piece in &paging.attachments {
        let first = mappings.partition_point(|it| it.range.start < piece.range.start);
        for mapping in mappings[first..].iter_mut().take_while(|it| it.range.start < piece.range.end) {
            if let Backing::File { file, .. } = &mut mapping.backing {
                *file = *own_files.entry((piece.placeholder, *file)).or_insert_with(|| files.reopened(*file));
            }
        }
    }
    let mut stat = procfs::stat(process.0)?;
    stat[0] = if paged.is_some() { paging.heap[1] } else { kernels_break };
    Ok(AddressSpace {
        mappings,
        landmarks: [26, 27, 45, 46, 47, 0, 28, 48, 49, 50, 51].map(|field| stat[field]),
        auxiliary_vector: fs::read(format!("/proc/{}/auxv", process.0))?,
        unpaged: unpaged.into_iter().collect(),
        locked,
        paging,
        is_light: paged.is_none(),
    })
}

fn backing(
    files: &mut Files,
    process: Tracee,
    mapping: &procfs::Mapping,
    details: &Details,
) -> Result<Backing> {
    let (name, may_write) = (&mapping.name, mapping.shared && details.has("mw"));
    Ok(if mapping.is_anonymous() {
        Backing::Anonymous { is_paged: details.has("um") }
    } else if vdso::MAPPINGS.contains(&name.as_str()) {
        Backing::Kernel { name: name.clone() }
    } else if mapping.device == files.inodes.kernel_memory && name.starts_with("/SYSV") {
        if (mapping.offset, mapping.bytes()) != (0, PAGE) {
            return lasting("has mapped a System V segment beyond its end");
        }
        Backing::Segment { id: mapping.inode as i32, may_write }
    } else if name.starts_with("/[aio]") {
        return lasting("uses asynchronous I/O (io_setup)");
    } else if name.starts_with('/') {
        let file = files.for_mapping(&procfs::mapped_file_path(process.0, mapping), may_write)?;
        Backing::File { file, offset: mapping.offset }
    } else {
        return lasting(format!("has mapped {name}"));
    })
}

pub fn segments(job: &Job, any_process: Tracee) -> Result<Vec<Segment>> {
    // This moves our thread into the job's IPC namespace, whose objects `/proc` then lists.
    let saved = job.segments.borrow_mut().save(any_process)?;
    let has_any =
        |kind| io::Result::Ok(fs::read_to_string(format!("/proc/sysvipc/{kind}"))?.lines().count() > 1);
    match (has_any("sem")?, has_any("msg")?) {
        (true, _) => lasting("it has System V semaphores"),
        (_, true) => lasting("it has a System V message queue"),
        _ => Ok(saved),
    }
}
