//! Which light processes are handed to the pager for the sake of an order, such as a checkpoint or a suspension.
//!
//! A process stays paged for good. Its forks are then slower, and each needs an agent, which counts against the job's
//! limits. So an order pages as few as it can, and a checkpoint holds a copy of the others' pages.

use std::cmp::Reverse;

/// Paging a smaller process would free little more than its agent takes.
const LEAST_WORTH_PAGING_BYTES: u64 = 1 << 20;
/// The job is frozen while its light processes are copied to the storage nodes, so this bounds the pause.
const MOST_COPIED_BYTES: u64 = 256 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PagingScope {
    /// The order is refused if one cannot be paged.
    EveryProcess,
    /// Those that hold enough to be worth evicting. The order is refused if one of them cannot be paged.
    ToFreeTheNode,
    /// The largest, if there is too much to copy. One that cannot be paged is copied all the same.
    ToSave,
}

impl PagingScope {
    /// Each light process comes with its size in bytes.
    pub(crate) fn pick<T>(self, mut lights: Vec<(u64, T)>) -> Vec<T> {
        let (least_bytes, spared_bytes) = match self {
            Self::EveryProcess => return lights.into_iter().map(|(_, light)| light).collect(),
            Self::ToFreeTheNode => (LEAST_WORTH_PAGING_BYTES, 0),
            Self::ToSave => (LEAST_WORTH_PAGING_BYTES, MOST_COPIED_BYTES),
        };
        let mut left_bytes: u64 = lights.iter().map(|(bytes, _)| bytes).sum();
        lights.sort_by_key(|&(bytes, _)| Reverse(bytes));
        let picked = lights.into_iter().take_while(|&(bytes, _)| {
            let is_picked = left_bytes > spared_bytes && bytes >= least_bytes;
            left_bytes -= bytes;
            is_picked
        });
        picked.map(|(_, light)| light).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn picked_kib(scope: PagingScope, sizes_kib: &[u64]) -> Vec<u64> {
        scope.pick(sizes_kib.iter().map(|&kib| (kib << 10, kib)).collect())
    }

    #[test]
    fn a_checkpoint_pages_the_fewest_processes_that_bound_its_copy() {
        assert_eq!(picked_kib(PagingScope::ToSave, &[60_000; 4]), [0; 0]);
        assert_eq!(picked_kib(PagingScope::ToSave, &[200, 50_000, 62_000, 60_000, 60_000, 61_000]), [62_000]);
        assert_eq!(picked_kib(PagingScope::ToSave, &[200; 4000]), [0; 0]);
    }

    #[test]
    fn a_suspension_in_place_pages_only_what_frees_memory() {
        assert_eq!(picked_kib(PagingScope::ToFreeTheNode, &[200, 4000, 0, 9000]), [9000, 4000]);
        assert_eq!(picked_kib(PagingScope::EveryProcess, &[200, 0]), [200, 0]);
    }
}
