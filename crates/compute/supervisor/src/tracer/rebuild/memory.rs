//! Gives a process its old mappings in place of those that its `execve` or `fork` has left.

use std::collections::HashMap;
use std::io;

use anyhow::{Context, Result, ensure};
use libc::*;
use rangemap::RangeSet;
use sk_manifest::{AddressSpace, Backing, Manifest, Mapping, Segment};

use super::stash::Stash;
use crate::addresses::PAGE;
use crate::batch::{Batch, Caller};
use crate::job::Job;
use crate::procfs;
use crate::segments::{SHM_DEST, SHM_LOCKED};

const LAST_ADDRESS: u64 = (1 << 47) - PAGE;
/// The end of the workspace, where the kernel's own mappings wait while all else is unmapped.
const PARKING_BYTES: u64 = 1 << 20;

/// The process has the mappings at the `kept` addresses already.
pub fn map_all(
    job: &Job,
    leader: &mut Caller,
    space: &AddressSpace,
    stash: &Stash,
    kept: &RangeSet<u64>,
) -> Result<()> {
    let (workspace, mut batch) = (leader.workspace.range(), leader.batch());
    // Until the process gets its own setting back. Writing one saved page must not give it the 2 MiB around that as well.
    batch.prctl(PR_SET_THP_DISABLE, &[space.is_light.into()]);
    let (mut parked, mut next) = (HashMap::new(), workspace.end - PARKING_BYTES);
    for own in procfs::mappings(leader.tracee.0)?.into_iter().filter(|it| it.name.starts_with("[v")) {
        move_mapping(&mut batch, own.range.start, own.bytes(), next);
        parked.insert((own.name.clone(), own.bytes()), next);
        next += own.bytes();
    }
    for outside in [0..workspace.start, workspace.end..LAST_ADDRESS] {
        kept.gaps(&outside).for_each(|gap| _ = batch.call(SYS_munmap, &[gap.start, gap.end - gap.start]));
    }
    leader.run(batch)?;

    // These come first, since the kernel attaches a segment whole, and there must be room for that.
    for mapping in &space.mappings {
        if let Backing::Segment { id, may_write } = mapping.backing {
            attach_first_page(leader, id, job.segments.borrow().bytes(id), may_write, mapping)?;
        }
    }
    let mut batch = leader.batch();
    for Mapping { range, protection, flags, advice, backing, .. } in
        space.mappings.iter().filter(|it| !kept.contains(&it.range.start))
    {
        let bytes = range.end - range.start;
        let flags = flags & (MAP_SHARED | MAP_PRIVATE | MAP_GROWSDOWN | MAP_NORESERVE) | MAP_FIXED_NOREPLACE;
        let mut map = |flags: i32, descriptor, offset| {
            batch.call(SYS_mmap, &[range.start, bytes, *protection as u64, flags as u64, descriptor, offset]);
        };
        match backing {
            Backing::Anonymous { .. } => map(flags | MAP_ANONYMOUS, u64::MAX, 0),
            Backing::File { file, offset } => map(flags, stash.file(*file), *offset),
            Backing::Kernel { name } => {
                let from = parked
                    .get(&(name.clone(), bytes))
                    .with_context(|| format!("this kernel has another {name}"))?;
                move_mapping(&mut batch, *from, bytes, range.start);
            }
            Backing::Segment { .. } => {}
        }
        advice.iter().for_each(|&advice| _ = batch.call(SYS_madvise, &[range.start, bytes, advice as u64]));
    }
    batch.set_landmarks(&space.landmarks, &space.auxiliary_vector);
    Ok(leader.run(batch).map(drop)?)
}

fn move_mapping(batch: &mut Batch, from: u64, bytes: u64, to: u64) {
    batch.call(SYS_mremap, &[from, bytes, bytes, (MREMAP_MAYMOVE | MREMAP_FIXED) as u64, to]);
}

fn attach_first_page(
    leader: &mut Caller,
    id: i32,
    bytes: u64,
    may_write: bool,
    mapping: &Mapping,
) -> io::Result<()> {
    let start = leader.call(SYS_shmat, &[id as u64, 0, if may_write { 0 } else { SHM_RDONLY as u64 }])?;
    leader.make(|batch| {
        if bytes > PAGE {
            batch.call(SYS_munmap, &[start + PAGE, bytes - PAGE]);
        }
        if start != mapping.range.start {
            move_mapping(batch, start, PAGE, mapping.range.start);
        }
        batch.call(SYS_mprotect, &[mapping.range.start, PAGE, mapping.protection as u64]);
    })
}

pub fn create_segments(job: &Job, seed: &mut Caller, manifest: &Manifest) -> Result<()> {
    let Manifest { segments, ipc_objects_made, .. } = manifest;
    // This moves our thread into the job's IPC namespace.
    job.segments.borrow_mut().refresh(seed.tracee)?;
    sk_sys::checkpoint::skip_ipc_ids(*ipc_objects_made)?;
    job.ipc_objects_made.set(*ipc_objects_made);
    for segment @ Segment { id, key, bytes, contents, .. } in segments {
        job.segments.borrow_mut().choose_next_id(seed.tracee, *id)?;
        let flags = IPC_CREAT | IPC_EXCL | SHM_NORESERVE | 0o700;
        ensure!(
            seed.call(SYS_shmget, &[*key as u64, *bytes, flags as u64])? == *id as u64,
            "segment {id} got another id"
        );
        if segment.mode & SHM_LOCKED != 0 {
            // A lower limit on locks here must not cost the job its move.
            seed.make(|batch| _ = batch.try_call(SYS_shmctl, &[*id as u64, SHM_LOCK as u64]))?;
        }
        job.segments.borrow_mut().restore(segment, &job.shared_files)?;
        if !contents.is_empty() {
            let start = seed.call(SYS_shmat, &[*id as u64])?;
            seed.tracee.write(start, &contents[..contents.len().min(PAGE as usize)])?;
            seed.call(SYS_shmdt, &[start])?;
        }
    }
    Ok(())
}

/// Call it once every process has attached its segments.
pub fn finish_segments(segments: &[Segment]) -> io::Result<()> {
    segments.iter().try_for_each(|it| {
        sk_sys::checkpoint::set_segment(it.id, it.owner, it.mode & 0o777, it.mode & SHM_DEST != 0)
    })
}
