//! Finds out through which open file a mapping was made, which `/proc` does not show.
//!
//! The kernel joins a new mapping to its neighbour only if both have the same open file and the same flags. So the agent maps
//! one page of the mapping a second time, and maps the file's next page behind that through the open file in question.

use std::io;
use std::os::fd::{AsFd, OwnedFd};

use libc::*;
use sk_manifest::Mapping;
use sk_sys::agent::checked;

use super::Paged;
use crate::addresses::PAGE;
use crate::job::Job;
use crate::procfs;

pub struct Probe<'a> {
    /// It must not be locked.
    pub mapping: &'a Mapping,
    /// One of its pages that is still the file's own, and its offset in the file.
    pub page: u64,
    pub offset: u64,
    /// Where four pages are free.
    pub place: u64,
}

impl Paged {
    /// Gives the first of the `candidates` that is the mapping's open file. No thread of the space may be running.
    pub fn find_open_file<T: Copy>(
        &self,
        job: &Job,
        Probe { mapping, page, offset, place }: Probe,
        candidates: &[T],
        mut open: impl FnMut(T) -> io::Result<OwnedFd>,
    ) -> io::Result<Option<T>> {
        // A private mapping that has ever been writable keeps a flag for that.
        let (length, keeping, protection) = match mapping.flags & MAP_SHARED {
            0 => (PAGE, MREMAP_DONTUNMAP, (PROT_READ | PROT_WRITE) as u64),
            _ => (0, 0, mapping.protection as u64),
        };
        let mut search = || {
            let flags = (MREMAP_MAYMOVE | MREMAP_FIXED | keeping) as u64;
            checked(self.call(SYS_mremap, &[page, length, PAGE, flags, place])?)?;
            if keeping != 0 {
                // The kernel joins nothing to a mapping that has inherited written pages. Emptying all of it ends that link.
                checked(self.call(SYS_mremap, &[place, PAGE, PAGE, flags, place + 3 * PAGE])?)?;
            }
            checked(self.call(SYS_mprotect, &[place, PAGE, protection])?)?;
            // The last is what `MAP_STACK` implies. A kernel without huge pages knows neither.
            for advice in [MADV_NORMAL, MADV_DOFORK, MADV_DODUMP, MADV_NOHUGEPAGE] {
                self.call(SYS_madvise, &[place, PAGE, advice as u64])?;
            }
            let flags = (mapping.flags | MAP_FIXED | MAP_STACK) as u64;
            let next_page = [place + PAGE, PAGE, protection, flags, 0, offset + PAGE];
            for &candidate in candidates {
                match checked(self.agent.map(job.notification_fd()?, open(candidate)?.as_fd(), next_page)?) {
                    Err(error) if error.kind() == io::ErrorKind::PermissionDenied => continue,
                    mapped => mapped?,
                };
                if procfs::mapping_at(self.agent.pid(), place)?.is_some_and(|it| it.bytes() > PAGE) {
                    return Ok(Some(candidate));
                }
            }
            Ok(None)
        };
        let found = search();
        self.unmap(&(place..place + 4 * PAGE))?;
        found
    }
}
