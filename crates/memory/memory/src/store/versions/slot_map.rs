//! A version for each of a region's slots that has one.

use std::sync::Arc;

use sk_protocol::page::REGION_PAGES;

use super::Index;

/// Beyond this, an array takes at most 32 bytes a page.
const SPARSE_MAX: usize = 64;
const CHUNK_SLOTS: usize = 64;
/// With its counts, and what the allocator adds.
const CHUNK_BYTES: usize = size_of::<Chunk>() + 32;

type Chunk = [Option<Index>; CHUNK_SLOTS];

/// An array for every region would take more than the pages of a job that scatters them.
#[derive(Clone)]
pub enum SlotMap {
    /// In the order of their slots.
    Sparse(Vec<(u16, Index)>),
    /// Copies share chunks, so a forked process that changes one page does not cost a whole array.
    Dense(Box<[Arc<Chunk>; REGION_PAGES / CHUNK_SLOTS]>),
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
            Self::Dense(chunks) => chunks[slot / CHUNK_SLOTS][slot % CHUNK_SLOTS],
        }
    }

    pub fn set(&mut self, slot: usize, index: Option<Index>) {
        match self {
            Self::Dense(chunks) => Arc::make_mut(&mut chunks[slot / CHUNK_SLOTS])[slot % CHUNK_SLOTS] = index,
            Self::Sparse(entries) => match (search(entries, slot), index) {
                (Ok(place), Some(index)) => entries[place].1 = index,
                (Ok(place), None) => drop(entries.remove(place)),
                (Err(_), None) => {}
                (Err(place), Some(index)) if entries.len() < SPARSE_MAX => {
                    entries.insert(place, (slot as u16, index))
                }
                (Err(_), index) => {
                    let mut dense = Self::Dense(Box::new(std::array::from_fn(|_| Arc::new([None; _]))));
                    self.iter().for_each(|(slot, index)| dense.set(slot, Some(index)));
                    dense.set(slot, index);
                    *self = dense;
                }
            },
        }
    }

    /// Gives up its own copies of the chunks that are the same in `other`.
    pub fn share_with(&mut self, other: &Self) {
        if let (Self::Dense(ours), Self::Dense(theirs)) = (self, other) {
            for (ours, theirs) in ours.iter_mut().zip(&**theirs).filter(|(ours, theirs)| ours == theirs) {
                *ours = theirs.clone();
            }
        }
    }

    /// In the order of their slots.
    pub fn iter(&self) -> impl Iterator<Item = (usize, Index)> + Clone {
        let (sparse, dense) = match self {
            Self::Sparse(entries) => (&entries[..], &[][..]),
            Self::Dense(chunks) => (&[][..], &chunks[..]),
        };
        let dense = dense
            .iter()
            .flat_map(|chunk| chunk.iter())
            .enumerate()
            .filter_map(|(slot, &index)| Some((slot, index?)));
        sparse.iter().map(|&(slot, index)| (slot.into(), index)).chain(dense)
    }

    /// Its part of what it shares. Finding that out is slow, so say if it has nothing to share with.
    pub fn heap_bytes(&self, is_alone: bool) -> usize {
        match self {
            Self::Sparse(entries) => entries.capacity() * size_of::<(u16, Index)>(),
            Self::Dense(chunks) => {
                let part = |chunk| CHUNK_BYTES.div_ceil(if is_alone { 1 } else { Arc::strong_count(chunk) });
                size_of_val(&**chunks) + chunks.iter().map(part).sum::<usize>()
            }
        }
    }
}

fn search(entries: &[(u16, Index)], slot: usize) -> Result<usize, usize> {
    entries.binary_search_by_key(&slot, |&(slot, _)| slot.into())
}
