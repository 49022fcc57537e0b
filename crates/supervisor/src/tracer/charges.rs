//! Charges the job's cache for the memory that the pager does not page.

use std::io;
use std::time::Instant;

use sk_pager::{Account, Usage};

use super::{Memory, Tracer};
use crate::job::Job;
use crate::paged::{LARGE_FILE_MAPPING, Paged, WORTH_PAGING};
use crate::procfs;

pub(super) struct Charges {
    account: Account,
    /// What the kernel held of System V segments at the last patrol.
    segment_bytes: u64,
}

impl Charges {
    pub fn new(job: &Job) -> Self {
        Self { account: job.memory.account(), segment_bytes: 0 }
    }
}

impl Tracer {
    pub(super) fn charge(&mut self) {
        let usage = self.usage();
        self.charges.account.set(usage);
    }

    /// Charges for memory that a process is about to get.
    pub(super) fn make_room(&mut self) {
        let usage = self.usage();
        self.charges.account.set_when_there_is_room(usage);
    }

    fn unpaged_bytes(&self) -> u64 {
        self.spaces.values().filter_map(|space| space.paged()).map(Paged::unpaged_bytes).sum()
    }

    fn usage(&mut self) -> Usage {
        let shared_bytes = self.charges.segment_bytes + self.job.unpaged_shared_bytes.get();
        let bytes = self.light_bytes() + self.unpaged_bytes() + shared_bytes;
        Usage { local_bytes: bytes, total_bytes: bytes }
    }

    pub(super) fn light_bytes(&mut self) -> u64 {
        self.spaces.values_mut().filter_map(|space| space.light()).map(|light| light.resident_bytes).sum()
    }

    /// Looks up what every process really holds, and pages the file mappings that have come to hold too much.
    pub(super) fn measure(&mut self, now: Instant) -> io::Result<()> {
        self.charges.segment_bytes = self.job.segments.borrow_mut().resident_bytes(now);
        // Each Python has 2 MiB of libraries' data, so a dozen of them would leave a small cache no room for anything else.
        let is_crowded =
            self.unpaged_bytes() > self.job.memory.cache_bytes() / 8 && !self.job.has_cache_to_spare();
        let least_bytes = if is_crowded { WORTH_PAGING } else { LARGE_FILE_MAPPING };
        let mut to_page = Vec::new();
        for (&key, space) in &mut self.spaces {
            match &mut space.memory {
                Memory::Light(light) => {
                    let sizes = space.users.last().and_then(|user| procfs::sizes(user.0).ok());
                    light.note_measurement(sizes.unwrap_or_default().anonymous_resident_bytes);
                }
                Memory::Paged(paged) => {
                    paged.measure_unpaged(now, self.tasks.len());
                    to_page.extend(paged.take_candidates(least_bytes).into_iter().map(|range| (key, range)));
                }
                Memory::Bequeathed(_) | Memory::Ending => {}
            }
        }
        self.charge();
        to_page.into_iter().try_for_each(|(key, range)| self.page_file_mappings(key, &range, least_bytes))
    }
}
