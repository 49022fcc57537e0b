//! Gives each process its mappings and its unpaged pages, before it forks any child.
//!
//! Forked workers share their libraries' data, which is over 1 MiB for Python, and a job's `--mem` need not have room for a
//! copy in each. So a worker is forked from a *model*, which is its parent or a sibling, and keeps the pages that are alike.

use std::borrow::Cow;
use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, ensure};
use libc::{MADV_DONTFORK, MADV_DONTNEED, MAP_PRIVATE, SYS_madvise};
use rangemap::RangeSet;
use sk_manifest::{AddressSpace, Backing, Live, Manifest, Mapping, Pid, Place, Reader, Table, Thread};
use sk_sys::checkpoint::registers_of;

use super::memory;
use super::stash::Stash;
use crate::addresses::PAGE;
use crate::batch::Caller;
use crate::description::unpaged_pieces;
use crate::job::Job;
use crate::thread_memory::ThreadMemory;
use crate::{procfs, vdso};

/// We look for the frames of signals in so much of each stack.
const HANDLERS_STACK_BYTES: u64 = 256 << 10;

/// The part of a checkpoint file that has each live process's memory.
pub struct Spaces<'a> {
    file: Reader,
    /// Where each process has its unpaged pages, and its page table unless it is light.
    places: HashMap<Pid, (Place, Place)>,
    stash: &'a Stash,
    /// The job's vDSO, if this kernel has another.
    old_vdso: Option<&'a [u8]>,
}

impl<'a> Spaces<'a> {
    pub fn new(mut file: Reader, manifest: &'a Manifest, stash: &'a Stash) -> io::Result<Self> {
        let (mut places, mut is_at_table) = (HashMap::new(), false);
        for live in manifest.live_processes() {
            if std::mem::replace(&mut is_at_table, !live.space.is_light) {
                let last: Table = file.read()?;
                file.skip(last.regions)?;
            }
            let pages = file.place()?;
            file.skip(unpaged_pieces(&live.space).count() as u64)?;
            places.insert(live.threads[0].tid, (pages, file.place()?));
        }
        let is_new_kernel = manifest.class.vdso != sk_manifest::hash(&vdso::contents()?);
        Ok(Self { file, places, stash, old_vdso: is_new_kernel.then_some(&manifest.vdso) })
    }

    pub fn table_of(&mut self, live: &Live) -> io::Result<&mut Reader> {
        self.file.go_to(self.places[&live.threads[0].tid].1).map(|()| &mut self.file)
    }

    /// For a process that has just executed its program, or has been forked from a `model`.
    pub fn lay_out(
        &mut self,
        job: &Job,
        leader: &mut Caller,
        live: &Live,
        model: Option<&Live>,
    ) -> Result<()> {
        let (kept, inherited) = model.map(|it| in_common(&it.space, &live.space)).unwrap_or_default();
        let mut space = Cow::Borrowed(&live.space);
        let old_vdso = self.old_vdso.map(|old| vdso::replace(space.to_mut(), old)).transpose()?.flatten();
        memory::map_all(job, leader, &space, self.stash, &kept)?;
        old_vdso.map(|(address, contents)| leader.tracee.patch(address, &contents)).transpose()?;
        let mut unwanted = inherited.clone();
        live.space.unpaged.iter().for_each(|range| unwanted.remove(range.clone()));
        if !unwanted.is_empty() {
            leader.make(|batch| {
                for range in unwanted {
                    batch.call(SYS_madvise, &[range.start, range.end - range.start, MADV_DONTNEED as u64]);
                }
            })?;
        }
        self.file.go_to(self.places[&live.threads[0].tid].0)?;
        self.write_unpaged_pages(leader, &live.space, &inherited)
    }

    /// For a thread whose process is complete. Fails if it has yet to finish a call in another kernel's vDSO.
    pub fn check_is_outside_old_vdso(
        &self,
        memory: &ThreadMemory,
        live: &Live,
        thread: &Thread,
    ) -> Result<()> {
        if self.old_vdso.is_none() {
            return Ok(());
        }
        let top = registers_of(thread.registers).rsp;
        let pages = (top - top % PAGE..top.saturating_add(HANDLERS_STACK_BYTES)).step_by(PAGE as usize);
        let words = pages.map_while(|page| memory.read_words::<{ PAGE as usize / 8 }>(page).ok()).flatten();
        ensure!(
            !vdso::has_frame_within(live, &Vec::from_iter(words.skip((top % PAGE / 8) as usize))),
            "a signal has interrupted thread {} as it read the clock, and this node has another kernel",
            thread.tid
        );
        Ok(())
    }

    fn write_unpaged_pages(
        &mut self,
        leader: &Caller,
        space: &AddressSpace,
        inherited: &RangeSet<u64>,
    ) -> Result<()> {
        let memory = File::options().read(true).write(true).open(format!("/proc/{}/mem", leader.tracee.0))?;
        let mut present = [0; PAGE as usize];
        for (start, bytes) in unpaged_pieces(space) {
            let piece = self.file.read_bytes()?;
            ensure!(piece.len() == bytes, "its checkpoint has other pages than its manifest names");
            if !inherited.overlaps(&(start..start + bytes as u64))
                && memory.write_all_at(&piece, start).is_ok()
            {
                continue;
            }
            for (page, address) in piece.chunks(PAGE as usize).zip((start..).step_by(PAGE as usize)) {
                if inherited.contains(&address)
                    && memory.read_exact_at(&mut present, address).is_ok()
                    && present == page
                {
                    continue;
                }
                let written = memory.write_all_at(page, address);
                // Its file may have been shortened since, which on Linux drops even the private copies of the pages beyond its end.
                if written.is_err() && !is_beyond_its_file(leader, space, self.stash, address)? {
                    written.context("a file that it has mapped cannot be read")?;
                }
            }
        }
        Ok(())
    }
}

/// The addresses of the private file mappings that both spaces have, and of the model's written pages in those.
fn in_common(model: &AddressSpace, own: &AddressSpace) -> (RangeSet<u64>, RangeSet<u64>) {
    let is_inherited = |it: &&Mapping| {
        let place = own.mappings.binary_search_by_key(&it.range.start, |mapping| mapping.range.start);
        matches!(it.backing, Backing::File { .. })
            && it.flags & MAP_PRIVATE != 0
            && !it.advice.contains(&MADV_DONTFORK)
            && place.is_ok_and(|place| own.mappings[place] == **it)
    };
    let kept = RangeSet::from_iter(model.mappings.iter().filter(is_inherited).map(|it| it.range.clone()));
    let written = &kept & &RangeSet::from_iter(model.unpaged.iter().cloned());
    (kept, written)
}

fn is_beyond_its_file(
    leader: &Caller,
    space: &AddressSpace,
    stash: &Stash,
    address: u64,
) -> io::Result<bool> {
    let Some(Mapping { range, backing: Backing::File { file, offset }, .. }) =
        space.mappings.iter().find(|it| it.range.contains(&address))
    else {
        return Ok(false);
    };
    let link = procfs::descriptor_path(leader.tracee.0, stash.file(*file) as i32);
    Ok(offset.saturating_add(address - range.start) >= std::fs::metadata(link)?.len())
}
