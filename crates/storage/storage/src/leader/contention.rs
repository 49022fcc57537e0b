//! Which folders several machines keep changing, so that none of them is given the folder.
//!
//! Such a lease would be recalled at once, and every machine waits meanwhile. It would also bring the folder's files,
//! including those that their makers have yet to commit.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use sk_protocol::storage::{Change, InodeId, LeaseMode, NamesRequest, SessionId, Want};

use crate::names::Names;

/// A folder is busy after so many changes, until they pause for this long.
const CHANGES_TO_BE_BUSY: u32 = 8;
const PAUSE: Duration = Duration::from_millis(250);
const FOLDERS_MAX: usize = 4096;

#[derive(Default)]
pub struct Contention {
    folders: HashMap<InodeId, Streak>,
}

struct Streak {
    changes: u32,
    /// Who has asked for the last, and when.
    session: SessionId,
    at: Instant,
    by_another_at: Option<Instant>,
}

impl Contention {
    /// Notes a change to a folder, or takes the wants that would not pay out of an update.
    pub fn see(&mut self, names: &Names, request: &mut NamesRequest, now: Instant) {
        match request {
            NamesRequest::Change(id, change, _) | NamesRequest::CreateAndDelegate { id, change, .. } => {
                let renamed_in = matches!(change, Change::Rename { .. }).then(|| change.subject());
                let folder = renamed_in.or(change.directory());
                folder.inspect(|&folder| self.note_change(id.session, folder, now));
            }
            NamesRequest::UpdateLeases(id, update) => {
                // Whoever reads the files of a busy folder still needs leases on those.
                let is_for_reading = |want: &Want| {
                    let finds = |name: &Vec<u8>| matches!(names.tree().find(want.inode, name), Ok(Some(_)));
                    want.mode == LeaseMode::Shared && want.name.as_ref().is_some_and(finds)
                };
                update
                    .wants
                    .retain(|want| !self.is_busy_for(id.session, want.inode, now) || is_for_reading(want));
            }
            _ => {}
        }
    }

    fn note_change(&mut self, session: SessionId, folder: InodeId, now: Instant) {
        if self.folders.len() >= FOLDERS_MAX {
            self.folders.clear();
        }
        let last = self.folders.get(&folder).filter(|last| now - last.at < PAUSE);
        let (changes, by_another_at) =
            last.map_or((0, None), |last| (last.changes, last.by_other_than(session)));
        self.folders
            .insert(folder, Streak { changes: changes.saturating_add(1), session, at: now, by_another_at });
    }

    fn is_busy_for(&self, session: SessionId, folder: InodeId, now: Instant) -> bool {
        let streak = self.folders.get(&folder).filter(|streak| streak.changes >= CHANGES_TO_BE_BUSY);
        streak.and_then(|streak| streak.by_other_than(session)).is_some_and(|at| now - at < PAUSE)
    }
}

impl Streak {
    /// When another session last asked for a change.
    fn by_other_than(&self, session: SessionId) -> Option<Instant> {
        if self.session == session { self.by_another_at } else { Some(self.at) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_busy_only_for_those_beside_whom_another_keeps_changing_it() {
        let (mut contention, folder, now) = (Contention::default(), InodeId(9), Instant::now());
        let [first, second] = [1, 2].map(SessionId);
        let busy = |it: &Contention, at| [first, second].map(|session| it.is_busy_for(session, folder, at));
        contention.note_change(first, folder, now);
        assert_eq!(busy(&contention, now), [false, false]);
        (0..CHANGES_TO_BE_BUSY).for_each(|_| contention.note_change(first, folder, now));
        assert_eq!(busy(&contention, now), [false, true]);
        contention.note_change(second, folder, now);
        assert_eq!(busy(&contention, now), [true, true]);
        (1..=2).for_each(|half| contention.note_change(second, folder, now + PAUSE / 2 * half));
        assert_eq!(busy(&contention, now + PAUSE), [true, false]);
        assert_eq!(busy(&contention, now + 2 * PAUSE), [false, false]);
    }
}
