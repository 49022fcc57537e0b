//! When each file was last shown to a session, which decides the time that a write gets.
//!
//! A file should get the time of the `write`, or its time would change again at the commit. But whoever was shown the old
//! bytes in between, such as `make` or a backup, would then never notice the change. Such a file gets the commit's time.

use std::collections::HashMap;

use sk_protocol::storage::{Change, FileTime, InodeId, NamesRequest, Query, SessionId};
use tokio::sync::watch;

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
    /// The commits that have their times, and are not applied yet. Each one's channel closes when it is.
    under_way: Vec<(SessionId, InodeId, watch::Receiver<()>)>,
}

struct Look {
    session: SessionId,
    at: FileTime,
    by_another_at: FileTime,
}

/// Keep it until the request is answered.
#[derive(Default)]
pub struct Turn {
    _commit: Option<watch::Sender<()>>,
    after: Vec<watch::Receiver<()>>,
}

impl Turn {
    /// A question waits for other sessions' commits to its file, since it is too late to give those a later time.
    pub async fn wait(&mut self) {
        for commit in &mut self.after {
            _ = commit.changed().await;
        }
    }
}

impl Looks {
    /// Notes what the request will show, or gives a commit its time. Call it when the leader of `term` gets the request.
    pub fn see(&mut self, names: &Names, request: &mut NamesRequest, term: u64, now: FileTime) -> Turn {
        if std::mem::replace(&mut self.term, term) != term {
            self.unknown_until = now;
        }
        match request {
            NamesRequest::Query(session, query) => {
                let file = match query {
                    Query::Lookup { parent, name } => {
                        names.tree().find(*parent, name).ok().flatten().unwrap_or(*parent)
                    }
                    _ => query.subject(),
                };
                self.note(*session, file, now);
                let awaited = self
                    .under_way
                    .iter()
                    .filter(|(writer, written, _)| writer != session && *written == file);
                return Turn { _commit: None, after: awaited.map(|(.., commit)| commit.clone()).collect() };
            }
            NamesRequest::UpdateLeases(id, update) => {
                update.given_back.iter().for_each(|&file| self.note(id.session, file, now))
            }
            NamesRequest::Change(id, Change::Commit(commit), _) => {
                if commit.written_at <= self.by_another(id.session, commit.inode) {
                    commit.written_at = now;
                }
                let (sender, receiver) = watch::channel(());
                self.under_way.retain(|(.., commit)| commit.has_changed().is_ok());
                self.under_way.push((id.session, commit.inode, receiver));
                return Turn { _commit: Some(sender), after: Vec::new() };
            }
            _ => {}
        }
        Turn::default()
    }

    /// For a session that has ended, and may have looked at whatever it had leased until now.
    pub fn note_lapse(&mut self, names: &Names, session: SessionId, now: FileTime) {
        names.leases().held_by(session).for_each(|file| self.note(session, file, now));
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
