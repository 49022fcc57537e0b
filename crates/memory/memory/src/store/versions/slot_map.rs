//! A version for each of a region's slots that has one.

use sk_protocol::page::REGION_PAGES;

use super::Index;

/// Beyond this, an array takes at most 32 bytes a page.
const SPARSE_MAX: usize = 64;

/// An array for every region would take more than the pages of a job that scatters them.
#[derive(Clone)]
pub enum SlotMap {
    /// In the order of their slots.
    Sparse(Vec<(u16, Index)>),
    Dense(Box<[Option<Index>; REGION_PAGES]>),
}

impl Default for SlotMap {
    fn default() -> Self {
        Self::Sparse(Vec::new())
    }
}

impl SlotMap {
    pub fn get(&self, slot: usize) -> Option<Index> {
        match self {
            Self::Sparse(entries) => search(entries, slot).ok().map(|place| entries[place].1),
            Self::Dense(entries) => entries[slot],
        }
    }

    pub fn set(&mut self, slot: usize, index: Option<Index>) {
        match self {
            Self::Dense(entries) => entries[slot] = index,
            Self::Sparse(entries) => match (search(entries, slot), index) {
                (Ok(place), Some(index)) => entries[place].1 = index,
                (Ok(place), None) => drop(entries.remove(place)),
                (Err(_), None) => {}
                (Err(place), Some(index)) if entries.len() < SPARSE_MAX => {
                    entries.insert(place, (slot as u16, index))
                }
                (Err(_), index) => {
                    let mut dense = Box::new([None; REGION_PAGES]);
                    self.iter().for_each(|(slot, index)| dense[slot] = Some(index));
                    dense[slot] = index;
                    *self = Self::Dense(dense);
                }
            },
        }
    }

    /// In the order of their slots.
    pub fn iter(&self) -> impl Iterator<Item = (usize, Index)> + Clone {
        let (sparse, dense) = match self {
            Self::Sparse(entries) => (&entries[..], &[][..]),
            Self::Dense(entries) => (&[][..], &entries[..]),
        };
        let dense = dense.iter().enumerate().filter_map(|(slot, &index)| Some((slot, index?)));
        sparse.iter().map(|&(slot, index)| (slot.into(), index)).chain(dense)
    }

    pub fn heap_bytes(&self) -> usize {
        match self {
            Self::Sparse(entries) => entries.capacity() * size_of::<(u16, Index)>(),
            Self::Dense(entries) => size_of_val(&**entries),
        }
    }
}

fn search(entries: &[(u16, Index)], slot: usize) -> Result<usize, usize> {
    entries.binary_search_by_key(&slot, |&(slot, _)| slot.into())
}
