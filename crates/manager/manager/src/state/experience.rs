//! What the leader has learned of each kind of job, kept so that the next leader knows it too.

use std::collections::{BTreeMap, VecDeque};

use super::stored::{Kind, Use};

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Experience {
    kinds: BTreeMap<Kind, Use>,
    oldest_first: VecDeque<Kind>,
}

impl Experience {
    pub fn of(&self, kind: Kind) -> Option<Use> {
        self.kinds.get(&kind).copied()
    }

    pub fn kinds(&self) -> usize {
        self.kinds.len()
    }

    pub(super) fn oldest_first(&self) -> impl Iterator<Item = (Kind, Use)> {
        self.oldest_first.iter().map(|kind| (*kind, self.kinds[kind]))
    }

    pub(super) fn learn(&mut self, kind: Kind, used: Use) {
        if self.kinds.insert(kind, used).is_none() {
            self.oldest_first.push_back(kind);
        }
    }

    pub(super) fn forget_oldest(&mut self, count: usize) {
        for kind in self.oldest_first.drain(..count.min(self.kinds.len())) {
            self.kinds.remove(&kind);
        }
    }
}
