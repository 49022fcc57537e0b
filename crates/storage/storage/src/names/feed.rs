//! The most recent writes to files and renames of folders, from which clients learn that their kernels' caches are outdated.
//!
//! The lists are no part of the replicated state. A client whose cursor one does not cover checks all that it has in use instead.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use sk_protocol::storage::{
    FeedCursor, FeedNews, FeedPoll, FileKind, InodeId, NamesReply, PAGE_ITEMS_MAX, Place, SessionId,
};

use super::{Names, Outcome};

/// Clients poll several times a second, and the group commits far fewer changes than this in between.
const ENTRIES_MAX: usize = 1 << 16;

/// Each entry has the session that made the change.
#[derive(Clone)]
pub struct Feed<Entry> {
    end: FeedCursor,
    entries: VecDeque<(SessionId, Entry)>,
}

impl<Entry> Default for Feed<Entry> {
    fn default() -> Self {
        Self { end: FeedCursor { feed: rand::random(), position: 0 }, entries: VecDeque::new() }
    }
}

impl<Entry: Copy> Feed<Entry> {
    pub fn record(&mut self, maker: SessionId, entry: Entry) {
        if self.entries.len() == ENTRIES_MAX {
            self.entries.pop_front();
        }
        self.entries.push_back((maker, entry));
        self.end.position += 1;
    }

    /// Leaves out the reader's own. Gives nothing if the cursor is another list's, or too old.
    fn since(&self, cursor: FeedCursor, reader: SessionId) -> Option<impl Iterator<Item = Entry>> {
        let count =
            self.end.position.checked_sub(cursor.position).filter(|_| cursor.feed == self.end.feed)?;
        let recent = self.entries.range(self.entries.len().checked_sub(count as usize)?..);
        Some(recent.filter(move |(maker, _)| *maker != reader).map(|(_, entry)| *entry))
    }
}

impl Names {
    pub fn poll_feed(&self, session: SessionId, poll: FeedPoll) -> Outcome<NamesReply> {
        self.sessions.get(session)?;
        let recent = poll.cursor.and_then(|cursor| self.feed.since(cursor, session));
        let has_gap = recent.is_none();
        let mut written: BTreeMap<_, _> = recent.into_iter().flatten().collect();
        written.extend(poll.unchecked.into_iter().take(PAGE_ITEMS_MAX as usize).filter_map(
            |(id, cached)| {
                let version = self.tree.inode(id).ok()?.attributes.version;
                (version > cached).then_some((id, version))
            },
        ));
        let written = written.into_iter().collect();
        Ok(NamesReply::FeedNews(FeedNews { cursor: self.feed.end, has_gap, written }))
    }

    pub fn poll_moves(&self, session: SessionId, cursor: Option<FeedCursor>) -> Outcome<NamesReply> {
        self.sessions.get(session)?;
        let folders = cursor.and_then(|cursor| self.moves.since(cursor, session)).map(BTreeSet::from_iter);
        let folders = folders.filter(|folders| folders.len() <= PAGE_ITEMS_MAX as usize).map(Vec::from_iter);
        Ok(NamesReply::Moves { cursor: self.moves.end, folders })
    }

    /// For a rename that has just been made. An exchange has put a second inode at the old name.
    pub(super) fn record_rename(&mut self, session: SessionId, moved: InodeId, (parent, name): Place) {
        for inode in self.tree.find(parent, &name).ok().flatten().into_iter().chain([moved]) {
            if self.is_folder(inode) {
                self.moves.record(session, inode);
            }
        }
    }

    pub(super) fn is_folder(&self, inode: InodeId) -> bool {
        self.tree.any_inode(inode).is_ok_and(|found| found.attributes.kind == FileKind::Directory)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_gives_all_later_writes_or_shows_a_gap() {
        let mut feed = Feed::default();
        let first = feed.end;
        let count_since = |feed: &Feed<u32>, cursor| feed.since(cursor, SessionId(2)).map(Iterator::count);
        (0..ENTRIES_MAX).for_each(|_| feed.record(SessionId(1), 1));
        assert_eq!(count_since(&feed, first), Some(ENTRIES_MAX));
        let second = feed.end;
        feed.record(SessionId(1), 2);
        assert_eq!([count_since(&feed, first), count_since(&feed, second)], [None, Some(1)]);
        assert_eq!(count_since(&Feed::default(), first), None);
    }
}
