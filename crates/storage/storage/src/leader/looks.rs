//! When each file was last shown to a session, which decides the time that a write gets.
//!
//! A file should get the time of the `write`, or its time would change again at the commit. But whoever was shown the old
//! bytes in between, such as `make` or a backup, would then never notice the change. Such a file gets the commit's time.

use std::collections::HashMap;

use sk_protocol::storage::{Change, FileTime, InodeId, NamesRequest, Query, SessionId};

use crate::names::Names;

/// A write waits half a second for its commit, and the leader answers fewer questions than this meanwhile.
const GENERATION_INODES: usize = 1 << 17;

#[derive(Default)]
pub struct Looks {
    term: u64,
    /// The newer generation comes first.
    generations: [HashMap<InodeId, Look>; 2],
    newer_began: FileTime,
    /// Anybody may have looked at anything until then.
    unknown_until: FileTime,
}

struct Look {
    session: SessionId,
    at: FileTime,
    by_another_at: FileTime,
}

impl Looks {
    /// Notes what the request will show, or gives a commit its time. Call it when the leader of `term` gets the request.
    pub fn see(&mut self, names: &Names, request: &mut NamesRequest, term: u64, now: FileTime) {
        if std::mem::replace(&mut self.term, term) != term {
            self.forget(now);
        }
        match request {
            NamesRequest::Query(session, Query::Lookup { parent, name }) => {
                if let Ok(Some(file)) = names.tree().find(*parent, name) {
                    self.note(*session, file, now);
                }
            }
            NamesRequest::Query(session, query) => self.note(*session, query.subject(), now),
            NamesRequest::UpdateLeases(id, update) => {
                update.given_back.iter().for_each(|&file| self.note(id.session, file, now))
            }
            NamesRequest::Change(id, Change::Commit(commit), _)
                if commit.written_at <= self.by_another(id.session, commit.inode) =>
            {
                commit.written_at = now;
            }
            _ => {}
        }
    }

    /// For looks that the leader cannot know of, such as those under the leases of a session that has ended.
    pub fn forget(&mut self, now: FileTime) {
        self.unknown_until = now;
    }

    fn note(&mut self, session: SessionId, file: InodeId, now: FileTime) {
        if self.generations[0].len() == GENERATION_INODES {
            self.generations[1] = std::mem::take(&mut self.generations[0]);
            self.unknown_until = self.unknown_until.max(std::mem::replace(&mut self.newer_began, now));
        }
        let look = Look { session, at: now, by_another_at: self.by_another(session, file) };
        self.generations[0].insert(file, look);
    }

    fn by_another(&self, session: SessionId, file: InodeId) -> FileTime {
        let last = self.generations.iter().find_map(|looks| looks.get(&file));
        let known = last.map(|look| if look.session == session { look.by_another_at } else { look.at });
        known.unwrap_or_default().max(self.unknown_until)
    }
}
