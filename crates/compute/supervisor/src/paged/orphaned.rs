//! An address space whose threads are all gone.
//!
//! Another process may still be in the middle of a `process_vm_readv` or `process_vm_writev` there, and would wait for
//! ever for a page that the pager has forgotten. Its call must fail instead.

use std::io;
use std::ops::Range;

use sk_sys::userfaultfd::{Event, Userfaultfd};

use super::Paged;
use crate::addresses::{PAGE, page_start};

const ALL_ADDRESSES: Range<u64> = 1 << 16..(1 << 47) - PAGE;

pub struct OrphanedSpace {
    uffd: Userfaultfd,
    /// Where the userfaultfd serves nothing.
    anchor: Range<u64>,
}

impl Paged {
    pub fn orphan(&self) -> io::Result<OrphanedSpace> {
        Ok(OrphanedSpace {
            uffd: self.space.userfaultfd().try_clone_to_owned()?.into(),
            anchor: self.anchor.clone(),
        })
    }
}

impl OrphanedSpace {
    /// Fails the accesses that wait there. Returns whether anybody still uses the space.
    pub fn fail_accesses(&self) -> bool {
        if self.uffd.poison(self.anchor.clone()).is_err_and(|error| error.raw_os_error() == Some(libc::ESRCH))
        {
            return false;
        }
        while let Ok(Some(Event::Fault(fault))) = self.uffd.next_event() {
            let page = page_start(fault.address)..page_start(fault.address) + PAGE;
            let _ = if fault.protected { self.uffd.unprotect(page) } else { self.uffd.poison(page) };
        }
        // Faults that the pager had read and not served come again.
        let _ = self.uffd.wake(ALL_ADDRESSES);
        true
    }
}
