//! Which chunk holds each byte of a file.

use std::collections::BTreeMap;
use std::ops::Range;

use sk_protocol::storage::Extent;

/// Disjoint extents, by where they end.
#[derive(Clone, Default)]
pub struct Extents(BTreeMap<u64, Extent>);

impl Extents {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Extent> {
        self.0.values()
    }

    pub fn ending_after(&self, offset: u64) -> impl Iterator<Item = Extent> {
        self.0.range(offset.saturating_add(1)..).map(|(_, extent)| *extent)
    }

    /// The parts that lie within the range.
    pub fn within(&self, range: Range<u64>) -> impl Iterator<Item = Extent> {
        self.ending_after(range.start).map_while(move |extent| clip(extent, range.clone()))
    }

    /// How many more extents there would be if the range were a hole.
    pub fn growth_by_cut(&self, range: Range<u64>) -> i64 {
        let met = self.ending_after(range.start).take_while(|extent| extent.offset < range.end);
        met.map(|extent| i64::from(extent.offset < range.start) + i64::from(extent.end() > range.end) - 1)
            .sum()
    }

    /// Whether the `new` extents lie within `size`, and would replace all of the `old` ones and nothing else but holes.
    pub fn would_replace(&self, new: &[Extent], old: &[Extent], size: u64) -> bool {
        let fits = |extent: &Extent| extent.offset.saturating_add(extent.length.into()) <= size;
        let below = |extent: &Extent| self.within(extent.offset..extent.end());
        let length = |extent: Extent| u64::from(extent.length);
        let is_there = |old: &Extent| {
            below(old).filter(|part| lines_up(part, old)).map(length).sum::<u64>() == length(*old)
        };
        new.iter().chain(old).all(fits)
            && old.iter().all(is_there)
            && new.iter().flat_map(below).map(length).sum::<u64>()
                == old.iter().copied().map(length).sum::<u64>()
    }

    /// Makes the range a hole, and returns what was there.
    pub fn cut(&mut self, range: Range<u64>) -> Vec<Extent> {
        let removed: Vec<_> = self.within(range.clone()).collect();
        for part in &removed {
            let end = self.ending_after(part.offset).next().expect("the part was found").end();
            let whole = self.0.remove(&end).expect("extents are kept by their ends");
            for rest in [clip(whole, 0..range.start), clip(whole, range.end..u64::MAX)].into_iter().flatten()
            {
                self.0.insert(rest.end(), rest);
            }
        }
        removed
    }

    /// Has each extent that lies within `from` name the same bytes of `to`, which is a copy of it. Returns their lengths.
    pub fn relocate(&mut self, from: &Extent, to: &Extent) -> Vec<u32> {
        let met = self.0.range_mut(from.offset..=from.end()).map(|(_, extent)| extent);
        met.filter(|extent| extent.offset >= from.offset && lines_up(extent, from))
            .map(|extent| {
                (extent.chunk, extent.chunk_offset) =
                    (to.chunk, to.chunk_offset + (extent.offset - from.offset) as u32);
                extent.length
            })
            .collect()
    }

    /// Returns what the extent replaces.
    pub fn overlay(&mut self, mut extent: Extent) -> Vec<Extent> {
        let replaced = self.cut(extent.offset..extent.end());
        if let Some(&before) = self.0.get(&extent.offset).filter(|before| lines_up(before, &extent)) {
            self.0.remove(&before.end());
            extent = Extent { length: before.length + extent.length, ..before };
        }
        self.0.insert(extent.end(), extent);
        replaced
    }
}

/// They must be disjoint.
impl FromIterator<Extent> for Extents {
    fn from_iter<I: IntoIterator<Item = Extent>>(extents: I) -> Self {
        let mut map = BTreeMap::new();
        map.extend(
            extents.into_iter().map(|extent| (extent.offset.saturating_add(extent.length.into()), extent)),
        );
        Self(map)
    }
}

/// Whether both put the same chunk at the same place in the file.
pub fn lines_up(a: &Extent, b: &Extent) -> bool {
    a.chunk == b.chunk && a.offset + u64::from(b.chunk_offset) == b.offset + u64::from(a.chunk_offset)
}

fn clip(extent: Extent, range: Range<u64>) -> Option<Extent> {
    let (offset, end) = (extent.offset.max(range.start), extent.end().min(range.end));
    (offset < end).then(|| Extent {
        offset,
        length: (end - offset) as u32,
        chunk: extent.chunk,
        chunk_offset: extent.chunk_offset + (offset - extent.offset) as u32,
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use sk_protocol::storage::{ChunkId, SessionId};

    use super::*;

    fn bytes_of(extents: impl IntoIterator<Item = Extent>) -> Vec<(u64, (u64, u32))> {
        let bytes = |e: Extent| {
            (0..e.length).map(move |i| (e.offset + u64::from(i), (e.chunk.sequence, e.chunk_offset + i)))
        };
        extents.into_iter().flat_map(bytes).collect()
    }

    proptest! {
        #[test]
        fn a_conditional_write_is_refused_just_if_its_own_range_has_changed(
            steps in prop::collection::vec((0..40u64, 1..12u32, any::<bool>()), 1..12),
            (offset, length, size) in (0..40u64, 1..12u32, 30..60u64),
        ) {
            let extent = |offset, length, sequence| {
                Extent { offset, length, chunk: ChunkId { session: SessionId(1), sequence }, chunk_offset: 0 }
            };
            let (mut extents, new, mut old) = (Extents::default(), extent(offset, length, 99), Vec::new());
            for (sequence, (offset, length, writes)) in (0..).zip(steps) {
                old = extents.within(new.offset..new.end()).collect();
                let step = extent(offset, length, sequence);
                _ = if writes { extents.overlay(step) } else { extents.cut(offset..step.end()) };
            }
            let is_unchanged = bytes_of(old.clone()) == bytes_of(extents.within(new.offset..new.end()));
            prop_assert_eq!(extents.would_replace(&[new], &old, size), is_unchanged && new.end() <= size);
        }

        #[test]
        fn a_write_or_a_hole_replaces_exactly_its_own_bytes(
            steps in prop::collection::vec((0..40u64, 1..12u32, 0..3u64, 0..4u32, prop::bool::weighted(0.8)), 0..60)
        ) {
            let (mut extents, mut model) = (Extents::default(), BTreeMap::new());
            for (offset, length, sequence, chunk_offset, write) in steps {
                let extent = Extent { offset, length, chunk: ChunkId { session: SessionId(1), sequence }, chunk_offset };
                let old: Vec<_> = (offset..extent.end()).filter_map(|at| model.remove_entry(&at)).collect();
                let replaced = if write {
                    model.extend(bytes_of([extent]));
                    extents.overlay(extent)
                } else {
                    extents.cut(offset..extent.end())
                };
                prop_assert_eq!(bytes_of(replaced), old);
                prop_assert_eq!(bytes_of(extents.ending_after(0)), Vec::from_iter(model.clone()));
            }
        }
    }
}
