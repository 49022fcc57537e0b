//! Finds the leased inodes near another, which are given back or read ahead together.

use std::collections::BTreeMap;
use std::ops::Bound;

use sk_protocol::storage::{ChunkLocation, InodeId, Name};

use super::Cache;

/// As many as one want can bring the node that has recalled them.
const FILES_NEAR_MAX: usize = 4096;

impl Cache {
    /// The leased files in this directory, or beside this file. Of very many it gives the first, or those that follow the file.
    pub fn files_near(&self, id: InodeId) -> Vec<InodeId> {
        let place =
            self.leases.get(&id).and_then(|lease| lease.place.clone()).filter(|_| !self.is_directory(id));
        let (directory, name) = place.unwrap_or((id, Name::new()));
        let Some(names) = self.names.get(&directory) else { return Vec::new() };
        let children =
            names.range::<Name, _>(&name..).chain(names.range::<Name, _>(..&name)).map(|(_, &child)| child);
        children.filter(|&child| !self.is_directory(child)).take(FILES_NEAR_MAX).collect()
    }

    pub fn parent(&self, id: InodeId) -> Option<InodeId> {
        Some(self.leases.get(&id)?.place.as_ref()?.0)
    }

    /// The leased inodes that are known to lie below this directory.
    pub fn descendants(&self, directory: InodeId) -> Vec<InodeId> {
        let children = |id| self.names.get(&id).into_iter().flat_map(BTreeMap::values).copied();
        let (mut found, mut next): (Vec<_>, _) = (children(directory).collect(), 0);
        while let Some(&id) = found.get(next) {
            found.extend(children(id));
            next += 1;
        }
        found
    }

    /// Notes that a file is being read. If one of the `window` before or after it has been too, gives the chunks
    /// of the others that are in one piece of at most `bytes_max`, and were not given before.
    pub fn next_to_read(&mut self, id: InodeId, window: usize, bytes_max: u32) -> Vec<ChunkLocation> {
        let Some(lease) = self.leases.get_mut(&id) else { return Vec::new() };
        let was_foreseen = std::mem::replace(&mut lease.is_visited, true);
        let Some((parent, name)) = lease.place.clone() else { return Vec::new() };
        let names = &self.names[&parent];
        let later = names.range::<Name, _>((Bound::Excluded(&name), Bound::Unbounded)).take(window);
        let earlier = names.range::<Name, _>(..&name).rev().take(window);
        let is_visited = |(_, other): (_, &InodeId)| self.leases[other].is_visited;
        let is_a_series = earlier.clone().chain(later.clone()).any(is_visited);
        // Half a window at a time, so that the requests share their wake-ups.
        if !is_a_series || (was_foreseen && later.clone().take(window / 2).all(is_visited)) {
            return Vec::new();
        }
        let mut chunks = Vec::new();
        // An interpreter reads a package's modules in no order.
        for (_, other) in later.chain(earlier) {
            let lease = self.leases.get_mut(other).expect("only leased inodes have names here");
            if !std::mem::replace(&mut lease.is_visited, true)
                && let [chunk] = &lease.chunks[..]
                && chunk.length <= bytes_max
            {
                chunks.push(chunk.clone());
            }
        }
        chunks
    }
}

#[cfg(test)]
mod tests {
    use sk_protocol::storage::{FileKind, Grant, LeaseMode};

    use super::super::stand_in;
    use super::*;
    use crate::session::leases::Holder;

    #[test]
    fn a_folder_that_is_recalled_in_a_series_takes_the_tree_around_it_along() {
        let mut holder = Holder::default();
        for (id, parent) in
            [(10, InodeId::FILES.0), (11, 10), (12, 10), (13, 10), (14, 13), (15, InodeId::FILES.0)]
        {
            holder.cache.install(Grant {
                attributes: stand_in(InodeId(id), FileKind::Directory).attributes,
                mode: LeaseMode::Shared,
                place: Some((InodeId(parent), id.to_string().into())),
                contents: None,
                xattrs: Default::default(),
                has_record_locks: false,
            });
        }
        holder.recall(InodeId(11), false);
        assert_eq!(holder.take_released(), [InodeId(11)]);
        holder.recall(InodeId(12), true);
        assert_eq!(holder.take_released(), [12, 13, 14, 10].map(InodeId));
    }
}
