//! The most recent writes to files, from which clients learn that the pages they have cached are outdated.
//!
//! The list is no part of the replicated state. A client whose cursor it does not cover checks all its open files instead.

use std::collections::{BTreeMap, VecDeque};

use sk_protocol::storage::{
    DataVersion, FeedCursor, FeedNews, FeedPoll, InodeId, NamesReply, PAGE_ITEMS_MAX, SessionId,
};

use super::{Names, Outcome};

/// Clients poll three times a second, and the group commits far fewer writes than this in between.
const WRITES_MAX: usize = 1 << 16;

#[derive(Clone)]
pub struct Feed {
    end: FeedCursor,
    writes: VecDeque<Write>,
}

#[derive(Clone, Copy)]
struct Write {
    writer: SessionId,
    inode: InodeId,
    version: DataVersion,
}

impl Default for Feed {
    fn default() -> Self {
        Self { end: FeedCursor { feed: rand::random(), position: 0 }, writes: VecDeque::new() }
    }
}

impl Feed {
    pub fn record(&mut self, writer: SessionId, inode: InodeId, version: DataVersion) {
        if self.writes.len() == WRITES_MAX {
            self.writes.pop_front();
        }
        self.writes.push_back(Write { writer, inode, version });
        self.end.position += 1;
    }

    /// Gives nothing if the cursor is another list's, or too old.
    fn since(&self, cursor: FeedCursor) -> Option<impl Iterator<Item = &Write>> {
        let count =
            self.end.position.checked_sub(cursor.position).filter(|_| cursor.feed == self.end.feed)?;
        Some(self.writes.range(self.writes.len().checked_sub(count as usize)?..))
    }
}

impl Names {
    pub fn poll_feed(&self, session: SessionId, poll: FeedPoll) -> Outcome<NamesReply> {
        self.sessions.get(session)?;
        let recent = poll.cursor.and_then(|cursor| self.feed.since(cursor));
        let has_gap = recent.is_none();
        let by_others = recent.into_iter().flatten().filter(|write| write.writer != session);
        let mut written: BTreeMap<_, _> = by_others.map(|write| (write.inode, write.version)).collect();
        written.extend(poll.unchecked.into_iter().take(PAGE_ITEMS_MAX as usize).filter_map(
            |(id, cached)| {
                let version = self.tree.inode(id).ok()?.attributes.version;
                (version > cached).then_some((id, version))
            },
        ));
        let written = written.into_iter().collect();
        Ok(NamesReply::FeedNews(FeedNews { cursor: self.feed.end, has_gap, written }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_gives_all_later_writes_or_shows_a_gap() {
        let mut feed = Feed::default();
        let first = feed.end;
        let count_since = |feed: &Feed, cursor| feed.since(cursor).map(Iterator::count);
        (0..WRITES_MAX).for_each(|_| feed.record(SessionId(1), InodeId(9), DataVersion(1)));
        assert_eq!(count_since(&feed, first), Some(WRITES_MAX));
        let second = feed.end;
        feed.record(SessionId(1), InodeId(9), DataVersion(2));
        assert_eq!([count_since(&feed, first), count_since(&feed, second)], [None, Some(1)]);
        assert_eq!(count_since(&Feed::default(), first), None);
    }
}
