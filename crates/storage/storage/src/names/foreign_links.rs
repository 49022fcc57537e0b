//! The hard links that users have made to other users' files. Each counts towards its maker's quota, and not the owner's.

use imbl::OrdMap;
use sk_file_tree::Tree;
use sk_protocol::storage::{Change, InodeId, Place};

/// The name, its file and its maker.
pub type ForeignLink = (Place, InodeId, u32);

#[derive(Clone, Default)]
pub struct ForeignLinks {
    names: OrdMap<Place, (InodeId, u32)>,
    by_file: OrdMap<InodeId, u64>,
    by_maker: OrdMap<u32, u64>,
}

fn count<K: Ord + Clone>(counts: &mut OrdMap<K, u64>, key: K, step: i64) {
    let count = counts.remove(&key).unwrap_or(0).saturating_add_signed(step);
    counts.extend((count > 0).then_some((key, count)));
}

impl ForeignLinks {
    pub fn iter(&self) -> impl ExactSizeIterator<Item = ForeignLink> {
        self.names.iter().map(|(place, &(file, maker))| (place.clone(), file, maker))
    }

    pub fn to(&self, file: InodeId) -> u64 {
        self.by_file.get(&file).copied().unwrap_or(0)
    }

    pub fn made_by(&self, uid: u32) -> u64 {
        self.by_maker.get(&uid).copied().unwrap_or(0)
    }

    pub fn makers(&self) -> impl Iterator<Item = &u32> {
        self.by_maker.keys()
    }

    pub fn insert(&mut self, (place, file, maker): ForeignLink) {
        self.names.insert(place, (file, maker));
        count(&mut self.by_file, file, 1);
        count(&mut self.by_maker, maker, 1);
    }

    /// The names that the change may take away or exchange, for [`Self::follow`].
    pub fn places_in(&self, change: &Change) -> Vec<Place> {
        match change {
            _ if self.names.is_empty() => Vec::new(),
            Change::Unlink { parent, name } => vec![(*parent, name.clone())],
            Change::Rename { parent, name, new_parent, new_name, .. } => {
                vec![(*parent, name.clone()), (*new_parent, new_name.clone())]
            }
            _ => Vec::new(),
        }
    }

    /// Call it after the change. Each link at these places has stayed, has gone to another of them, or has been removed.
    pub fn follow(&mut self, places: &[Place], tree: &Tree) {
        let links: Vec<_> =
            places.iter().filter_map(|place| Some((place, self.names.remove(place)?))).collect();
        for (old, (file, maker)) in links {
            count(&mut self.by_file, file, -1);
            count(&mut self.by_maker, maker, -1);
            if let Some(place) = [old]
                .into_iter()
                .chain(places)
                .find(|(parent, name)| tree.find(*parent, name) == Ok(Some(file)))
            {
                self.insert((place.clone(), file, maker));
            }
        }
    }
}
