//! Which mode, owner and group the kernel checks a shared folder's users against.
//!
//! The kernel asks before each check, but discards our answer if it has taken another one since it asked, which may be older
//! (`fs/fuse/inode.c`). So an answer is not enough. The permissions count as *known* only while the kernel has them, and no
//! answer with other permissions can still be applied. To get there, all answers under way are made void, and a thread of ours asks
//! and then reads the kernel's copy. That takes no lock, so it also works for a caller that has locked the folder.

use sk_protocol::storage::Attributes;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Permissions {
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
}

impl From<&Attributes> for Permissions {
    fn from(&Attributes { mode, uid, gid, .. }: &Attributes) -> Self {
        Self { mode, uid, gid }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Belief {
    /// Every answer so far has had these.
    Always(Permissions),
    Known(Permissions),
    /// Every answer since the update began has had these.
    Updating(Permissions),
    Unknown,
}

/// The answer to a `setattr`, which cannot be made void. There is one at a time, since its thread has the folder's lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Forced {
    pub thread: u32,
    pub is_sent: bool,
    permissions: Permissions,
    number: u64,
}

#[derive(Debug)]
pub struct FolderPermissions {
    belief: Belief,
    forced: Option<Forced>,
    forced_count: u64,
}

impl FolderPermissions {
    pub fn new(first: Permissions) -> Self {
        Self { belief: Belief::Always(first), forced: None, forced_count: 0 }
    }

    pub fn are_known_as(&self, wanted: Permissions) -> bool {
        [Belief::Always(wanted), Belief::Known(wanted)].contains(&self.belief)
    }

    /// Call it for every answer, under the lock by which its attributes were chosen.
    pub fn note_answer(&mut self, given: Permissions) {
        if !self.are_known_as(given) && self.belief != Belief::Updating(given) {
            self.belief = Belief::Unknown;
        }
    }

    /// The same for the answer to a `setattr`.
    pub fn note_forced(&mut self, given: Permissions, thread: u32) {
        self.note_answer(given);
        self.forced_count += 1;
        self.forced = Some(Forced { thread, is_sent: false, permissions: given, number: self.forced_count });
    }

    pub fn note_forced_sent(&mut self, thread: u32) {
        self.forced.iter_mut().filter(|it| it.thread == thread).for_each(|it| it.is_sent = true);
    }

    pub fn note_applied(&mut self, applied: Forced) {
        self.forced.take_if(|it| it.number == applied.number);
    }

    /// For a program's own change, which no other machine can know of before the kernel has taken it.
    pub fn follow(&mut self, changed: Permissions) {
        if matches!(self.belief, Belief::Always(old) | Belief::Known(old) if old != changed) {
            self.belief = Belief::Known(changed);
        }
    }

    /// The kernel may make the inode again from an answer that was void.
    pub fn note_forgotten(&mut self) {
        if !matches!(self.belief, Belief::Always(_)) {
            self.belief = Belief::Unknown;
        }
    }

    /// Gives the answer that must have been applied before the others are made void.
    pub fn begin_update(&mut self, wanted: Permissions) -> Option<Forced> {
        self.belief = Belief::Updating(wanted);
        self.forced.filter(|it| it.permissions != wanted)
    }

    /// `found` is what the kernel had, some time after the answers were made void.
    pub fn end_update(&mut self, found: Permissions) {
        if self.belief == Belief::Updating(found) {
            self.belief = Belief::Known(found);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OPEN: Permissions = Permissions { mode: 0o777, uid: 0, gid: 0 };
    const CLOSED: Permissions = Permissions { mode: 0o700, ..OPEN };

    #[test]
    fn permissions_that_come_back_are_in_doubt_once_an_answer_has_had_others() {
        let mut folder = FolderPermissions::new(CLOSED);
        folder.note_forgotten();
        assert!(folder.are_known_as(CLOSED));
        folder.note_answer(OPEN);
        assert!(!folder.are_known_as(CLOSED) && !folder.are_known_as(OPEN));
    }

    #[test]
    fn an_update_counts_only_if_the_kernel_has_taken_it_and_nothing_came_between() {
        let mut folder = FolderPermissions::new(OPEN);
        folder.begin_update(CLOSED);
        folder.end_update(OPEN);
        assert!(!folder.are_known_as(CLOSED) && !folder.are_known_as(OPEN));
        folder.note_answer(OPEN);
        folder.end_update(CLOSED);
        assert!(!folder.are_known_as(CLOSED));
        folder.begin_update(CLOSED);
        folder.note_answer(CLOSED);
        folder.end_update(CLOSED);
        assert!(folder.are_known_as(CLOSED));
    }

    #[test]
    fn an_update_waits_for_a_setattr_that_was_answered_with_other_permissions() {
        let mut folder = FolderPermissions::new(OPEN);
        folder.note_forced(OPEN, 7);
        assert_eq!(folder.begin_update(OPEN), None);
        assert_eq!(folder.begin_update(CLOSED).map(|it| (it.thread, it.is_sent)), Some((7, false)));
        folder.note_forced_sent(7);
        assert_eq!(folder.begin_update(CLOSED).map(|it| it.is_sent), Some(true));
    }
}
