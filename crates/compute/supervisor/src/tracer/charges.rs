//! Charges the job's cache for the memory that the pager does not page.

use std::rc::Rc;
use std::time::Instant;

use sk_pager::{Account, Usage};
use sk_sys::ptrace::Tracee;

use super::tracees::{AddressSpace, Memory, Tracees};
use crate::call::LayoutCall;
use crate::job::Job;
use crate::paged::{Paged, WORTH_PAGING};
use crate::procfs;

/// The pager charges for page tables, and a light process pays for none. So the first few are free, or a job that fits in
/// its reservation could outgrow that when its processes are adopted for a checkpoint.
const FREE_TABLE_BYTES: u64 = 32 << 10;

pub struct Charges {
    job: Rc<Job>,
    account: Account,
    /// What the kernel held of System V segments at the last scan.
    segment_bytes: u64,
}

impl Charges {
    pub fn new(job: Rc<Job>) -> Self {
        Self { account: job.memory.account(), job, segment_bytes: 0 }
    }

    pub fn update(&self, tracees: &Tracees) {
        self.account.set(self.usage(tracees));
    }

    /// Charges for memory that a process is about to get.
    pub fn make_room(&self, tracees: &Tracees) {
        self.account.set_when_there_is_room(self.usage(tracees));
    }

    /// Makes room for what a light process is about to touch.
    pub fn expect_growth(&self, tracees: &mut Tracees, tracee: Tracee, bytes: u64) {
        if bytes > 0
            && !self.job.has_cache_to_spare()
            && let Some(light) = tracees.space_of_mut(tracee).light_mut()
        {
            light.expect(bytes);
            self.make_room(tracees);
        }
    }

    /// Stops counting against the reservation what this call may free, until that is measured again.
    pub fn expect_shrinking(&self, tracees: &mut Tracees, tracee: Tracee, call: &LayoutCall) {
        let range = match call {
            LayoutCall::Unmap(range) | LayoutCall::Advise(range, _) => range,
            LayoutCall::Remap(remap) if remap.growth_bytes() == 0 => &remap.from,
            _ => return,
        };
        let may_shrink = match &mut tracees.space_of_mut(tracee).memory {
            Memory::Light(light) => {
                light.sure_bytes = light.sure_bytes.saturating_sub(range.end - range.start);
                range.end - range.start >= WORTH_PAGING
            }
            Memory::Paged(paged) => paged.doubt_unpaged_in(range),
            Memory::Forked(_) | Memory::Ending => false,
        };
        if may_shrink {
            self.update(tracees);
        }
    }

    /// Has `part` take a thread out of its space. If that ends the space, others may use its memory before the next scan.
    pub fn follow_parting(&self, tracees: &mut Tracees, tracee: Tracee, part: impl FnOnce(&mut Tracees)) {
        let (key, space) = (tracees.task(tracee).space, tracees.space_of(tracee));
        let (bytes, is_last) = (sure_bytes(space), space.users.len() == 1);
        part(tracees);
        let is_gone = is_last && !tracees.contains(tracee);
        if is_gone {
            self.job.segments.borrow_mut().note_detaching();
        }
        if bytes > 0 && (is_gone || sure_bytes(tracees.space(key)) == 0) {
            self.account.free(bytes);
        }
    }

    /// Each Python has 2 MiB of libraries' data, so a dozen of them would leave a small cache no room for anything else.
    pub fn is_crowded(&self, tracees: &Tracees) -> bool {
        unpaged_bytes(tracees) > self.job.memory.cache_bytes() / 8 && !self.job.has_cache_to_spare()
    }

    /// Looks up what every process really holds.
    pub fn measure(&mut self, tracees: &mut Tracees, now: Instant) {
        self.segment_bytes = self.job.segments.borrow_mut().resident_bytes(now);
        let threads = tracees.count();
        for (_, space) in tracees.spaces_mut() {
            match &mut space.memory {
                Memory::Light(light) => {
                    let sizes = space.users.last().and_then(|user| procfs::sizes(user.0).ok());
                    light.note_measurement(sizes.unwrap_or_default().anonymous_resident_bytes);
                }
                Memory::Paged(paged) => paged.measure_unpaged(now, threads),
                Memory::Forked(_) | Memory::Ending => {}
            }
        }
        self.update(tracees);
    }

    fn usage(&self, tracees: &Tracees) -> Usage {
        let shared_bytes = self.segment_bytes + self.job.unpaged_shared_bytes.get();
        let bytes = tracees.light_bytes() + unpaged_bytes(tracees) + shared_bytes;
        let free_bytes = tracees.paged().count() as u64 * FREE_TABLE_BYTES;
        // A guess makes room in the cache, but must get no job killed.
        let sure_bytes = tracees.spaces().map(sure_bytes).sum::<u64>() + shared_bytes;
        Usage { local_bytes: bytes, total_bytes: sure_bytes.saturating_sub(free_bytes) }
    }
}

fn unpaged_bytes(tracees: &Tracees) -> u64 {
    tracees.paged().map(Paged::unpaged_bytes).sum()
}

fn sure_bytes(space: &AddressSpace) -> u64 {
    space.light().map_or(0, |light| light.sure_bytes) + space.paged().map_or(0, Paged::sure_unpaged_bytes)
}
