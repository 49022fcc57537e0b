//! The difference between two views, so that what a change costs follows its size and not the rack's.

use std::collections::{BTreeMap, BTreeSet};

use aws_lc_rs::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

use crate::codec;
use crate::domains::Domains;
use crate::ids::{Epoch, Incarnation, NodeName};
use crate::memory::JobKey;
use crate::placement::{Group, GroupId, PlacementMap, Room};
use crate::timestamp::Timestamp;
use crate::version::Version;
use crate::view::{Member, RackView};

/// Names a view's contents. An epoch alone does not, since managers with old disks can use one twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ViewDigest(u64);

impl ViewDigest {
    pub fn of(view: &RackView) -> Self {
        let hash = digest(&SHA256, &codec::encode(view));
        Self(u64::from_le_bytes(*hash.as_ref().first_chunk().expect("it has 256 bits")))
    }
}

/// The entries that are new or different, and with `None` those that have gone.
type Entries<K, V> = Vec<(K, Option<V>)>;

/// Has all but the [checkpoints](RackView::checkpoints), of which each node needs only a few.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ViewChange {
    epoch: Epoch,
    placement_epoch: Epoch,
    first_incarnation: Incarnation,
    version: Version,
    group_count: u16,
    groups: Vec<(GroupId, Group)>,
    members: Entries<NodeName, Member>,
    rooms: Entries<NodeName, Room>,
    domains: Entries<NodeName, String>,
    revoked: Entries<u32, Timestamp>,
    /// The names that have entered or left these sets.
    retired: Vec<NodeName>,
    forgotten: Vec<NodeName>,
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    requeued: Vec<JobKey>,
}

impl ViewChange {
    pub fn between(old: &RackView, new: &RackView) -> Self {
        // A new field of the view does not compile until it is dealt with here.
        let RackView {
            epoch,
            members,
            placement: placement @ PlacementMap { epoch: placement_epoch, groups: _, rooms },
            first_incarnation,
            retired,
            version,
            domains: Domains(domains),
            checkpoints: _,
            requeued,
            forgotten,
            revoked,
        } = new;
        let groups =
            placement.iter().filter(|&(id, group)| old.placement.groups.get(id.index()) != Some(group));
        Self {
            epoch: *epoch,
            placement_epoch: *placement_epoch,
            first_incarnation: *first_incarnation,
            version: *version,
            group_count: placement.group_count(),
            groups: groups.map(|(id, group)| (id, group.clone())).collect(),
            members: changed_entries(&old.members, members),
            rooms: changed_entries(&old.placement.rooms, rooms),
            domains: changed_entries(&old.domains.0, domains),
            revoked: changed_entries(&old.revoked, revoked),
            retired: retired.symmetric_difference(&old.retired).copied().collect(),
            forgotten: forgotten.symmetric_difference(&old.forgotten).copied().collect(),
            requeued: requeued.symmetric_difference(&old.requeued).copied().collect(),
        }
    }

    /// Whether `old` gets anything from it but a higher epoch.
    pub fn is_news_to(&self, old: &RackView) -> bool {
        *self != Self { epoch: self.epoch, ..Self::between(old, old) }
    }

    /// `old` must be the view that it was made from, but for its checkpoints.
    pub fn apply(self, old: &RackView, checkpoints: BTreeSet<JobKey>) -> RackView {
        let toggled = |old: &BTreeSet<NodeName>, names: Vec<NodeName>| old ^ &BTreeSet::from_iter(names);
        let mut groups = old.placement.groups.clone();
        groups.resize_with(self.group_count.into(), Group::default);
        for (id, group) in self.groups.into_iter().filter(|(id, _)| id.0 < self.group_count) {
            groups[id.index()] = group;
        }
        let rooms = with_entries(&old.placement.rooms, self.rooms);
        RackView {
            epoch: self.epoch,
            members: with_entries(&old.members, self.members),
            placement: PlacementMap { epoch: self.placement_epoch, groups, rooms },
            first_incarnation: self.first_incarnation,
            retired: toggled(&old.retired, self.retired),
            version: self.version,
            domains: Domains(with_entries(&old.domains.0, self.domains)),
            checkpoints,
            requeued: &old.requeued ^ &BTreeSet::from_iter(self.requeued),
            forgotten: toggled(&old.forgotten, self.forgotten),
            revoked: with_entries(&old.revoked, self.revoked),
        }
    }
}

fn changed_entries<K: Copy + Ord, V: Clone + PartialEq>(
    old: &BTreeMap<K, V>,
    new: &BTreeMap<K, V>,
) -> Entries<K, V> {
    let different = new.iter().filter(|&(key, value)| old.get(key) != Some(value));
    let gone = old.keys().filter(|key| !new.contains_key(key));
    different.map(|(&key, value)| (key, Some(value.clone()))).chain(gone.map(|&key| (key, None))).collect()
}

fn with_entries<K: Copy + Ord, V: Clone>(old: &BTreeMap<K, V>, entries: Entries<K, V>) -> BTreeMap<K, V> {
    let mut new = old.clone();
    for (key, value) in entries {
        match value {
            Some(value) => new.insert(key, value),
            None => new.remove(&key),
        };
    }
    new
}
