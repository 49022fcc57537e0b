//! What a replica sends to each node so that it has the newest view. There is no socket or clock in this file.
//!
//! A node gets the difference from a view that it has or was sent. Nearly all nodes have the same one, so a difference is
//! worked out and encoded once. Of the checkpoints, a node is told only those that it acts on.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use sk_protocol::codec;
use sk_protocol::ids::{Epoch, NodeName};
use sk_protocol::manager::{Echo, ViewUpdate};
use sk_protocol::memory::JobKey;
use sk_protocol::rpc::Payload;
use sk_protocol::view::RackView;
use sk_protocol::view_change::{ViewChange, ViewDigest};

/// A node whose view is older than these, and came from another replica, gets a whole one.
const REMEMBERED_VIEWS: usize = 32;
/// For a node that does not confirm them. It then gets a difference twice at worst.
const UNCONFIRMED_MAX: usize = 256;

/// One view, and what is worked out from it when that is first needed.
#[derive(Default)]
pub struct Edition {
    view: Arc<RackView>,
    digest: OnceLock<ViewDigest>,
    whole: OnceLock<Payload>,
    /// By their owners, and under `None` those whose owner is fenced.
    checkpoints: OnceLock<BTreeMap<Option<NodeName>, Vec<JobKey>>>,
    /// From each earlier view, and whether more than the epoch differs.
    changes: Mutex<BTreeMap<Option<ViewDigest>, (Payload, bool)>>,
}

impl Edition {
    pub fn epoch(&self) -> Epoch {
        self.view.epoch
    }

    fn digest(&self) -> ViewDigest {
        *self.digest.get_or_init(|| ViewDigest::of(&self.view))
    }

    /// A compute node keeps the pages of its own, and memory nodes keep those that have outlived their owners.
    fn checkpoints_for(&self, node: NodeName) -> impl Iterator<Item = JobKey> {
        let by_owner = self.checkpoints.get_or_init(|| {
            let mut by_owner = BTreeMap::<_, Vec<_>>::new();
            for &key in &self.view.checkpoints {
                by_owner
                    .entry((!self.view.is_fenced(key.owner)).then_some(key.owner.name))
                    .or_default()
                    .push(key);
            }
            by_owner
        });
        [None, Some(node)].into_iter().filter_map(|owner| by_owner.get(&owner)).flatten().copied()
    }

    fn change_from(&self, base: Option<&Self>) -> (Payload, bool) {
        let mut changes = self.changes.lock();
        let encode = || {
            let old = base.map_or_else(Arc::default, |base| base.view.clone());
            let change = ViewChange::between(&old, &self.view);
            (codec::encode(&change).into(), change.is_news_to(&old))
        };
        changes.entry(base.map(Self::digest)).or_insert_with(encode).clone()
    }
}

/// A replica's latest views.
#[derive(Default)]
pub struct Editions(VecDeque<Arc<Edition>>);

impl Editions {
    pub fn add(&mut self, view: Arc<RackView>) {
        if self.0.len() == REMEMBERED_VIEWS {
            self.0.pop_front();
        }
        self.0.push_back(Arc::new(Edition { view, ..Edition::default() }));
    }

    pub fn latest(&self) -> Arc<Edition> {
        self.0.back().cloned().unwrap_or_default()
    }

    pub fn find(&self, epoch: Epoch) -> Option<Arc<Edition>> {
        self.0.iter().rfind(|edition| edition.view.epoch == epoch).cloned()
    }
}

/// What one link has told its node.
pub struct Feed {
    node: NodeName,
    /// The view that the node last said it has, and those that were sent after it. A node of version 15 gives no digest.
    views: VecDeque<(Epoch, Option<ViewDigest>)>,
    /// The last of those, if this replica has it.
    base: Option<Arc<Edition>>,
}

impl Feed {
    pub fn new(node: NodeName) -> Self {
        Self { node, views: VecDeque::new(), base: None }
    }

    /// A heartbeat has named the node's view. `find` gives this replica's of that epoch.
    pub fn heard(&mut self, view: (Epoch, Option<ViewDigest>), find: impl FnOnce() -> Option<Arc<Edition>>) {
        match self.views.iter().position(|&known| known == view) {
            Some(position) => drop(self.views.drain(..position)),
            // It has that from elsewhere, and ignores whatever differences are on their way from here.
            None => (self.views, self.base) = ([view].into(), None),
        }
        if self.base.is_none() && self.views.len() == 1 && view.1.is_some() {
            self.base = find().filter(|edition| view.1 == Some(edition.digest()));
        }
    }

    /// Whether the node neither has nor was sent so new a view. It is sent none before its first heartbeat.
    pub fn lacks(&self, epoch: Epoch) -> bool {
        self.views.back().is_some_and(|&(known, _)| known < epoch)
    }

    /// Whether the node lacks more of this view than its epoch, and the checkpoints of others.
    pub fn has_news(&self, latest: &Edition) -> bool {
        let differs = |base: &Edition| {
            latest.change_from(Some(base)).1
                || !latest.checkpoints_for(self.node).eq(base.checkpoints_for(self.node))
        };
        self.lacks(latest.view.epoch) && self.base.as_deref().is_none_or(differs)
    }

    /// Adds what the node lacks of this view to an echo, which must then be sent.
    pub fn fill(&mut self, latest: &Arc<Edition>, echo: &mut Echo) {
        if !self.lacks(latest.view.epoch) {
            return;
        }
        let digest = self.views[0].1.map(|_| latest.digest());
        match digest {
            Some(digest) => {
                let base = self.base.replace(latest.clone());
                echo.update = Some(ViewUpdate {
                    base: base.as_deref().map(Edition::digest),
                    change: latest.change_from(base.as_deref()).0,
                    checkpoints: BTreeSet::from_iter(latest.checkpoints_for(self.node)),
                    digest,
                });
            }
            None => {
                echo.view = Some(latest.whole.get_or_init(|| codec::encode(&*latest.view).into()).clone())
            }
        }
        if self.views.len() == UNCONFIRMED_MAX {
            self.views.remove(1);
        }
        self.views.push_back((latest.view.epoch, digest));
    }
}

#[cfg(test)]
mod tests;
