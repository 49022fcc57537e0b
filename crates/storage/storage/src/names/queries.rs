//! Questions that change nothing: those of clients, of storage nodes, and of the leader's tasks.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use sk_protocol::storage::{
    COPIES, ChunkId, ChunkLocation, Disk, DiskState, FileError, InodeId, Layout, NamesReply, PAGE_ITEMS_MAX,
    Query, SessionHolder, SessionId, Space, Verdicts, WORD_BYTES,
};

use super::{Names, Outcome};

fn sum(bytes: &[u64]) -> u64 {
    bytes.iter().copied().fold(0, u64::saturating_add)
}

impl Names {
    pub fn query(&self, session: SessionId, query: Query) -> Outcome<NamesReply> {
        self.sessions.get(session)?;
        self.check_query(&query)?;
        self.check_contradicts_nothing(session, &query)?;
        Ok(match query {
            _ if query.subject() == InodeId::SNAPSHOTS => self.query_snapshots(query)?,
            Query::Lookup { .. }
            | Query::Attributes(_)
            | Query::List { .. }
            | Query::ReadLink(_)
            | Query::Xattrs(_) => self.tree.query(&query)?,
            Query::Layout { inode, offset, limit, inline_until: None } => {
                NamesReply::Layout(self.layout(inode, offset, limit)?)
            }
            Query::Layout { inode, offset, limit, inline_until: Some(end) } => {
                let layout = self.layout(inode, offset, limit)?;
                let named = layout.extents.iter().take_while(|it| it.offset < end).map(|it| it.chunk);
                NamesReply::LayoutWithInline {
                    chunks: self.catalog.inline().some_of(named.collect()),
                    layout,
                }
            }
            Query::TestLock { inode, lock } => {
                NamesReply::Conflict(self.locks.conflict(inode, session, &lock))
            }
            Query::LockHolder { inode, lock } => {
                let found = self.locks.conflicts(inode, session, lock).next();
                let named = |(holder, held)| Some((self.sessions.get(holder).ok()?.holder.clone(), held));
                NamesReply::LockHolder(found.and_then(named))
            }
            Query::Locate(id) => {
                if let Some(blocks) = self.catalog.inline().get(id) {
                    return Ok(NamesReply::Inline(blocks.clone()));
                }
                let uncommitted = || {
                    self.sessions.may_commit(id).then_some(ChunkLocation {
                        id,
                        length: 0,
                        holders: Vec::new(),
                    })
                };
                let location = self.catalog.locate(id).or_else(uncommitted).ok_or(FileError::ChunkGone)?;
                NamesReply::Location(location, self.catalog.map().clone())
            }
            Query::Space => NamesReply::Space(self.unreserved_space()),
        })
    }

    /// Unlike a test of a lock, this shows a program nothing, and so contradicts no checkpoint.
    pub fn locked_folders(&self, session: SessionId, among: RangeInclusive<InodeId>) -> Outcome<NamesReply> {
        self.sessions.get(session)?;
        let folders = self.locks.flocks_within(among).filter(|&(inode, _)| self.is_folder(inode));
        Ok(NamesReply::LockedFolders { folders: folders.take(PAGE_ITEMS_MAX as usize).collect() })
    }

    pub(super) fn layout(&self, id: InodeId, offset: u64, limit: u32) -> Outcome<Layout> {
        let inode = self.tree.any_inode(id)?;
        let mut rest = inode.file()?.extents.ending_after(offset);
        let extents: Vec<_> = rest.by_ref().take(limit.min(PAGE_ITEMS_MAX) as usize).collect();
        let chunks: BTreeSet<_> = extents.iter().map(|extent| extent.chunk).collect();
        let next = rest.next().map(|it| it.offset);
        let end_before = |next: u64| match next / WORD_BYTES * WORD_BYTES {
            aligned if aligned > offset => aligned,
            _ => next.max(offset),
        };
        Ok(Layout {
            attributes: self.tree.attributes(id)?,
            extents,
            chunks: chunks.into_iter().filter_map(|chunk| self.catalog.locate(chunk)).collect(),
            lost: Vec::new(),
            complete_until: next.map_or(u64::MAX, end_before),
        })
    }

    pub(super) fn space(&self) -> Space {
        self.space_with(self.catalog.map().copies())
    }

    /// While fewer nodes are up than files have copies, each of those has them all.
    pub(super) fn copies_on_disks_that_are_up(&self) -> usize {
        self.catalog.records_of_those_up().count().clamp(1, self.catalog.map().copies())
    }

    /// On the disks that are up, in ascending order.
    fn free_bytes_by_domain(&self) -> Vec<u64> {
        let map = self.catalog.map();
        let up = map.disks.iter().filter(|(_, info)| info.state == DiskState::Up);
        let free = up.filter_map(|(&disk, _)| Some((disk.name(), self.catalog.record(disk)?.free_bytes())));
        let mut domains: Vec<_> = map.domains.group(free).iter().map(|disks| sum(disks)).collect();
        domains.sort_unstable();
        domains
    }

    /// What `df` shows, but for reservations.
    pub(super) fn disks_space(&self) -> Space {
        let space = self.space_with(self.copies_on_disks_that_are_up());
        let domains = self.free_bytes_by_domain();
        // A chunk needs a copy outside the emptiest failure domain.
        let unusable = match domains.split_last() {
            Some((_, others)) if domains.len() >= COPIES => space.free_bytes.saturating_sub(sum(others)),
            _ => 0,
        };
        Space { total_bytes: space.total_bytes - unusable, free_bytes: space.free_bytes - unusable, ..space }
    }

    pub(super) fn space_with(&self, copies: usize) -> Space {
        let mut space = Space {
            inodes: self.inode_count() as u64,
            rack_version: Some(self.rack_version()),
            ..Space::default()
        };
        for record in self.catalog.records_of_those_up() {
            space.total_bytes = space.total_bytes.saturating_add(record.capacity_bytes / copies as u64);
            space.free_bytes = space.free_bytes.saturating_add(record.free_bytes() / copies as u64);
        }
        space
    }

    /// The free space, as far as a chunk would find it on enough disks to be committed.
    pub(super) fn storable_bytes(&self) -> u64 {
        let map = self.catalog.map();
        let mut free: Vec<_> = self.catalog.records_of_those_up().map(|record| record.free_bytes()).collect();
        free.sort_unstable();
        let beside_the_emptiest =
            free.into_iter().rev().skip(map.durable_copies() - 1).fold(0, u64::saturating_add);
        let unreserved = self.unreserved_bytes().unwrap_or(u64::MAX);
        self.space().free_bytes.min(beside_the_emptiest).min(unreserved)
    }

    /// Tells a node what to do with its copies of these chunks.
    pub fn judge(&self, disk: Disk, chunks: Vec<ChunkId>) -> Verdicts {
        let mut verdicts = Verdicts::default();
        for id in chunks {
            match self.catalog.locate(id) {
                None if self.sessions.may_commit(id) => verdicts.undecided.push(id),
                None => verdicts.garbage.push(id),
                Some(chunk) if chunk.holders.contains(&disk) => {}
                Some(_) if self.catalog.can_spare(id, disk) => verdicts.surplus.push(id),
                Some(_) => verdicts.undecided.push(id),
            }
        }
        verdicts
    }

    /// The oldest first.
    pub fn files_with_lost_stores(&self) -> impl ExactSizeIterator<Item = InodeId> {
        self.usage.files_with_lost_stores().iter().copied()
    }

    pub fn has_session(&self, id: SessionId) -> bool {
        self.sessions.get(id).is_ok()
    }

    pub fn sessions(&self) -> impl Iterator<Item = (SessionId, &SessionHolder)> {
        self.sessions.iter().map(|(id, session)| (id, &session.holder))
    }

    pub fn inode_count(&self) -> usize {
        self.tree.inodes().len()
    }

    /// Of the folder with this name in `/logs`, and of its entries.
    pub fn inode_count_in_logs(&self, folder: &str) -> usize {
        let entries = |id| Some(&self.tree.inode(id).ok()?.directory().ok()?.entries);
        let folder = entries(InodeId::LOGS).and_then(|logs| entries(*logs.get(folder.as_bytes())?));
        folder.map_or(0, |entries| 1 + entries.len())
    }
}
