//! What policies know of a space's parent and children.

use sk_protocol::page::SpaceId;

use crate::table::{Region, Tick};

/// Where a space comes from, and how it has forked.
#[derive(Clone, Copy, Default)]
pub struct Lineage {
    pub birth: Option<Birth>,
    /// Those that are still in the space that they were born with.
    pub children: u64,
    /// Its pages at its last fork, wherever they were.
    pub size: u64,
    /// A moving average of the pages that its children had to themselves as they ended, once one has.
    pub child_size: Option<u64>,
    /// When it last forked after one of its children had ended.
    pub replaced_child: Option<Tick>,
}

#[derive(Clone, Copy)]
pub struct Birth {
    pub parent: SpaceId,
    /// How many of the parent's pages only the memory nodes had.
    pub lacking: u64,
}

impl Lineage {
    pub fn is_sibling_of(&self, other: &Self) -> bool {
        self.birth.zip(other.birth).is_some_and(|(ours, theirs)| ours.parent == theirs.parent)
    }

    /// Returns the child's. `regions` are all of the parent's.
    pub fn fork<'a>(
        &mut self,
        parent: SpaceId,
        regions: impl Iterator<Item = &'a Region> + Clone,
        time: Tick,
    ) -> Self {
        let lacking = regions.clone().map(Region::evicted).sum();
        self.size = lacking + regions.map(Region::cached).sum::<u64>();
        self.children += 1;
        self.replaced_child = self.child_size.map(|_| time);
        Self { birth: Some(Birth { parent, lacking }), ..Self::default() }
    }
}
