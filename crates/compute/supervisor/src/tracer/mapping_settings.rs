//! Reads and restores the rarer settings of a mapping: its NUMA policy and its name.

use std::collections::HashMap;
use std::io;

use libc::*;
use sk_manifest::{Mapping, NumaPolicy};

use super::thread_settings::NODE_MASK_LENGTH;
use crate::batch::{Batch, Caller};
use crate::procfs;

const MPOL_F_ADDR: u64 = 2;

/// By the start of each mapping that has its own.
#[derive(Default)]
pub struct Policies(HashMap<u64, NumaPolicy>);

impl Policies {
    /// `/proc/PID/numa_maps` would walk all page tables, and show the thread's policy for a mapping that has none.
    pub fn ask(caller: &mut Caller, mappings: &[procfs::Mapping]) -> io::Result<Self> {
        let mut batch = caller.batch();
        let mut ask = |start| {
            let place = batch.reserve(2);
            batch.try_call(SYS_get_mempolicy, &[place, place + 8, NODE_MASK_LENGTH, start, MPOL_F_ADDR]);
            (start, place)
        };
        let places: Vec<_> = mappings.iter().map(|it| ask(it.range.start)).collect();
        let results = caller.run(batch)?;
        let found = places.into_iter().filter_map(|(start, place)| {
            let [mode, nodes] = results.words(place);
            (mode != MPOL_DEFAULT as u64).then_some((start, NumaPolicy { mode, nodes }))
        });
        Ok(Self(found.collect()))
    }

    pub fn at(&self, start: u64) -> Option<NumaPolicy> {
        self.0.get(&start).copied()
    }
}

/// The calls fail if this machine lacks those NUMA nodes, or if its kernel keeps no names.
pub fn restore(batch: &mut Batch, Mapping { range, policy, label, .. }: &Mapping) {
    let (start, bytes) = (range.start, range.end - range.start);
    if let Some(NumaPolicy { mode, nodes }) = *policy {
        let nodes = batch.put_words(&[nodes]);
        batch.try_call(SYS_mbind, &[start, bytes, mode, nodes, NODE_MASK_LENGTH]);
    }
    if let Some(label) = label {
        let label = batch.put(&[label.as_bytes(), &[0]].concat());
        batch.try_call(SYS_prctl, &[PR_SET_VMA as u64, PR_SET_VMA_ANON_NAME as u64, start, bytes, label]);
    }
}
