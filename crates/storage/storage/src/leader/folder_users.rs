//! Which folders each login mount may have open. Only such a mount can hold a folder's `flock` in its kernel, so no other is asked.
//!
//! A mount announces a folder before it lets a program open it, and learns from the answer whether a job has locked it. So a job's
//! lock either finds the mount noted here, or is found by the mount. None of this is saved: a new leader asks every mount until
//! a heartbeat has listed its folders.

use std::collections::HashMap;

use sk_protocol::storage::{InodeId, OpenFolders, SessionHeartbeat, SessionId};

#[derive(Default)]
pub struct FolderUsers(HashMap<SessionId, Mount>);

#[derive(Default)]
struct Mount {
    /// The Raft term and the sequence number of the heartbeat that `listed` is from.
    heard: (u64, u64),
    listed: Option<OpenFolders>,
    /// Each with the number of its latest opening.
    announced: HashMap<InodeId, u64>,
}

impl FolderUsers {
    pub fn announce(&mut self, mount: SessionId, folder: InodeId, opening: u64) {
        let latest = self.0.entry(mount).or_default().announced.entry(folder).or_default();
        *latest = opening.max(*latest);
    }

    /// A list that was made before the mount heard of this leader may lack a folder that was announced to the last one.
    pub fn hear(&mut self, heartbeat: &SessionHeartbeat, term: u64) {
        if !heartbeat.mirrors_folder_locks || heartbeat.term_heard != term {
            return;
        }
        let mount = self.0.entry(heartbeat.session).or_default();
        if (term, heartbeat.sequence) > mount.heard {
            (mount.heard, mount.listed) = ((term, heartbeat.sequence), heartbeat.open_folders.clone());
            // The list speaks for the openings that it counts, also if it says that any folder may be open.
            let counted = mount.listed.as_ref().map_or(0, |it| it.openings);
            mount.announced.retain(|_, opening| *opening > counted);
        }
    }

    pub fn may_have_open(&self, mount: SessionId, folder: InodeId, term: u64) -> bool {
        let Some(mount) = self.0.get(&mount).filter(|mount| mount.heard.0 == term) else { return true };
        let listed = mount.listed.as_ref().and_then(|it| it.all.as_ref());
        mount.announced.contains_key(&folder) || listed.is_none_or(|all| all.contains(&folder))
    }

    pub fn retain(&mut self, is_alive: impl Fn(SessionId) -> bool) {
        self.0.retain(|&mount, _| is_alive(mount));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MOUNT: SessionId = SessionId(1);
    const FOLDER: InodeId = InodeId(9);

    fn empty_list(sequence: u64, term_heard: u64, openings: u64) -> SessionHeartbeat {
        SessionHeartbeat {
            session: MOUNT,
            sequence,
            term_heard,
            orphans_heard: 0,
            held: Default::default(),
            abandoned: Vec::new(),
            map_version: 0,
            ready_for_snapshot: None,
            mirrors_folder_locks: true,
            open_folders: Some(OpenFolders { openings, all: Some(Vec::new()) }),
        }
    }

    #[test]
    fn only_a_list_that_was_made_after_an_opening_says_that_the_folder_is_closed() {
        let mut users = FolderUsers::default();
        users.announce(MOUNT, FOLDER, 5);
        users.hear(&empty_list(1, 1, 4), 1);
        assert!(users.may_have_open(MOUNT, FOLDER, 1) && !users.may_have_open(MOUNT, InodeId(10), 1));
        users.hear(&empty_list(2, 1, 5), 1);
        assert!(!users.may_have_open(MOUNT, FOLDER, 1));
    }

    #[test]
    fn a_new_leader_asks_a_mount_until_that_has_heard_of_it() {
        let mut users = FolderUsers::default();
        users.hear(&empty_list(1, 1, 0), 1);
        users.hear(&empty_list(2, 1, 0), 3);
        assert!(users.may_have_open(MOUNT, FOLDER, 3));
        users.hear(&empty_list(3, 3, 0), 3);
        assert!(!users.may_have_open(MOUNT, FOLDER, 3));
    }
}
