//! Finds out through which open file a mapping was made, which `/proc` does not show.
//!
//! The kernel joins a new mapping to its neighbour only if both have the same open file and the same flags. So we map
//! one page of the mapping a second time, and map the file's next page behind that through the open file in question.

use std::collections::HashMap;
use std::io;
use std::os::fd::AsFd;

use libc::*;
use sk_manifest::{FileIndex, Mapping};
use sk_sys::agent::{Agent, Syscall, checked};
use sk_sys::seccomp::NotificationFd;

use super::files::Holder;
use crate::addresses::PAGE;
use crate::batch::Caller;
use crate::procfs;

/// Who makes the calls in the address space. No other thread of that may be running.
pub enum Prober<'a, 'b> {
    /// It can be lent any open file.
    Agent(&'a Agent, &'a NotificationFd),
    /// A light process, with the numbers of its open files, and one under which it may be lent another process's.
    Itself {
        caller: &'a mut Caller<'b>,
        listener: &'a NotificationFd,
        numbers: &'a HashMap<FileIndex, i32>,
        spare_number: Option<u64>,
    },
}

pub enum Finding {
    Found(Holder),
    NoneOfThem,
    /// The search has come to an open file that only another process has, and that cannot be lent.
    NeedsAgent,
}

pub struct Probe<'a> {
    /// It must not be locked.
    pub mapping: &'a Mapping,
    /// One of its pages that is still the file's own, and its offset in the file.
    pub page: u64,
    pub offset: u64,
    /// Where four pages are free.
    pub place: u64,
}

impl Prober<'_, '_> {
    /// Looks for the first of the `candidates` that is the mapping's open file.
    pub fn find_open_file(
        &mut self,
        probe: Probe,
        candidates: impl Iterator<Item = Holder>,
    ) -> io::Result<Finding> {
        let found = self.search(&probe, candidates);
        _ = self.call(SYS_munmap, &[probe.place, 4 * PAGE])?;
        found
    }

    fn search(&mut self, probe: &Probe, candidates: impl Iterator<Item = Holder>) -> io::Result<Finding> {
        let &Probe { mapping, page, offset, place } = probe;
        // A private mapping that has ever been writable keeps a flag for that.
        let (length, keeping, protection) = match mapping.flags & MAP_SHARED {
            0 => (PAGE, MREMAP_DONTUNMAP, (PROT_READ | PROT_WRITE) as u64),
            _ => (0, 0, mapping.protection as u64),
        };
        let flags = (MREMAP_MAYMOVE | MREMAP_FIXED | keeping) as u64;
        self.call(SYS_mremap, &[page, length, PAGE, flags, place])??;
        if keeping != 0 {
            // The kernel joins nothing to a mapping that has inherited written pages. Emptying all of it ends that link.
            self.call(SYS_mremap, &[place, PAGE, PAGE, flags, place + 3 * PAGE])??;
        }
        self.call(SYS_mprotect, &[place, PAGE, protection])??;
        // The last is what `MAP_STACK` implies. A kernel without huge pages knows neither.
        for advice in [MADV_NORMAL, MADV_DOFORK, MADV_DODUMP, MADV_NOHUGEPAGE] {
            _ = self.call(SYS_madvise, &[place, PAGE, advice as u64])?;
        }
        let flags = (mapping.flags | MAP_FIXED | MAP_STACK) as u64;
        let next_page = |descriptor| [place + PAGE, PAGE, protection, flags, descriptor, offset + PAGE];
        for candidate @ Holder { process, number, file } in candidates {
            let (mapped, pid) = match self {
                Self::Agent(agent, listener) => {
                    let file = process.descriptor(number)?;
                    (checked(agent.map(listener, file.as_fd(), next_page(0))?), agent.pid())
                }
                Self::Itself { caller, listener, numbers, spare_number } => {
                    let (mut batch, own_number) = (caller.batch(), numbers.get(&file).map(|&it| it as u64));
                    let Some(descriptor) = own_number.or(*spare_number) else {
                        return Ok(Finding::NeedsAgent);
                    };
                    let mapping = batch.try_call(SYS_mmap, &next_page(descriptor));
                    if own_number.is_none() {
                        caller.lend(listener, process.descriptor(number)?, descriptor)?;
                        batch.try_call(SYS_close, &[descriptor]);
                    }
                    (caller.run(batch)?.outcome(mapping), caller.tracee.0)
                }
            };
            match mapped {
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => continue,
                mapped => mapped?,
            };
            if procfs::mapping_at(pid, place)?.is_some_and(|it| it.bytes() > PAGE) {
                return Ok(Finding::Found(candidate));
            }
        }
        Ok(Finding::NoneOfThem)
    }

    /// The inner result is the call's own.
    fn call(&mut self, number: i64, arguments: &[u64]) -> io::Result<io::Result<u64>> {
        match self {
            Self::Agent(agent, _) => Ok(checked(agent.run(&[Syscall::new(number, arguments)], &[])?[0])),
            Self::Itself { caller, .. } => {
                let mut batch = caller.batch();
                let call = batch.try_call(number, arguments);
                Ok(caller.run(batch)?.outcome(call))
            }
        }
    }
}
