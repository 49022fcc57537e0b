//! The parts of a file's layout that were read lately. All are of the file's newest known version.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use sk_protocol::storage::Layout;

use super::{State, revision};

const WINDOWS_MAX: usize = 16;

#[derive(Default)]
pub struct Layouts {
    /// Each with the offset from which it is complete.
    windows: VecDeque<(u64, Arc<Layout>)>,
}

impl Layouts {
    pub const EXTENTS_AT_OPEN: u32 = 64;
    pub const EXTENTS_PER_WINDOW: u32 = 512;

    pub fn covering(&self, offset: u64) -> Option<Arc<Layout>> {
        let found =
            self.windows.iter().find(|(from, layout)| (*from..layout.complete_until).contains(&offset));
        found.map(|(_, layout)| layout.clone())
    }

    /// Roughly.
    pub fn bytes(&self) -> u64 {
        let bytes = |layout: &Layout| {
            size_of_val(&layout.extents[..])
                + size_of_val(&layout.lost[..])
                + 3 * size_of_val(&layout.chunks[..])
        };
        self.windows.iter().map(|(_, layout)| bytes(layout) as u64).sum()
    }

    pub fn clear(&mut self) {
        self.windows = VecDeque::new();
    }
}

impl State {
    /// A layout that one of our commits has overtaken is not kept.
    pub fn learn_layout(&mut self, from: u64, layout: Layout, asked_at: Instant) {
        self.learn(layout.attributes, asked_at);
        if revision(&layout.attributes) == revision(&self.attributes) {
            self.layouts.windows.truncate(WINDOWS_MAX - 1);
            self.layouts.windows.push_front((from, Arc::new(layout)));
        }
    }
}

#[cfg(test)]
mod tests {
    use sk_protocol::storage::{Attributes, FileKind, InodeId};

    use super::*;

    #[test]
    fn a_layout_from_before_a_joined_append_is_not_kept_although_its_version_is_current() {
        let before =
            Attributes { kind: FileKind::Regular, size: 10, ..crate::inode::directory(InodeId(9), 0) };
        let mut state = State::new(before, crate::inode::Sharing::Shared, Instant::now());
        state.learn_own_commit(Attributes { size: 20, ..before }, Instant::now());
        state.learn_layout(0, Layout::empty(before), Instant::now());
        assert!(state.layouts.covering(0).is_none());
        assert_eq!(state.size(), 20);
    }
}
