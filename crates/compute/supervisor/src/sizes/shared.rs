//! The evicted pages of one process's mappings of shared memory.

use std::ops::Range;

use sk_pager::Footprint;
use sk_shared_memory::{MappedPart, SharedFiles, Sharing};
use sk_sys::maps::{Mapping, Maps};
use sk_sys::ptrace::Tracee;

use crate::addresses::{ALL_ADDRESSES, PAGE, overlap};

#[derive(Clone)]
pub struct SharedMappings {
    pub files: SharedFiles,
    pub process: Tracee,
    /// Its mappings are read through its agent, which outlives any of its threads.
    pub agent: i32,
}

impl SharedMappings {
    pub fn evicted_pages(&self) -> u64 {
        self.within(&ALL_ADDRESSES).iter().map(|(_, part)| self.files.evicted_pages(part)).sum()
    }

    pub fn used_pages(&self) -> u64 {
        self.within(&ALL_ADDRESSES)
            .iter()
            .map(|(_, part)| self.files.touches().sharing(part).own_pages())
            .sum()
    }

    /// Gives each mapping's address, and also how far other processes have used its pages.
    pub fn footprints(&self) -> impl Iterator<Item = (u64, Footprint)> {
        self.within(&ALL_ADDRESSES).into_iter().map(|(address, part)| {
            let evicted = self.files.evicted_pages(&part);
            let Sharing { own, shared, uses } = self.files.touches().sharing(&part);
            let (shared, proportional) = (evicted * shared / own.max(1), evicted * own / uses.max(1));
            (address, Footprint { cached: 0, evicted, shared, proportional })
        })
    }

    /// Gives each part with its address. It asks the kernel nothing if the process has used no shared memory.
    pub fn within(&self, addresses: &Range<u64>) -> Vec<(u64, MappedPart)> {
        let process = self.process.0 as u32;
        if !self.files.touches().has_any(process) {
            return Vec::new();
        }
        let part_of = |mapping: Mapping| {
            let part =
                overlap(&mapping.range, addresses).filter(|_| mapping.device == self.files.device())?;
            let page = |address: u64| (mapping.offset + (address - mapping.range.start)) / PAGE;
            Some((
                part.start,
                MappedPart { process, inode: mapping.inode, pages: page(part.start)..page(part.end) },
            ))
        };
        let mappings = Maps::open(self.agent).and_then(|maps| maps.shared_within(addresses));
        mappings.unwrap_or_default().into_iter().filter_map(part_of).collect()
    }
}
