//! Finds threads that keep a folder locked, in whatever way they are slow.
//!
//! Linux locks a folder and then the file that is to be removed, renamed or linked. So a job can keep a folder locked for
//! as long as it can make a write to a file of its own last: by starving that thread, or by a fault on a mapped file.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

use super::procfs::{read, sum_of};
use super::threads::{FAULTING, IN_FAULT, IN_REQUEST, Stat, has_any};

/// Parts of the names in the kernel stack of a thread that has a folder locked. In these it may wait for a file's lock.
const BEFORE_A_FILE: [&str; 4] = ["vfs_unlink", "vfs_rename", "vfs_link", "vfs_rmdir"];
const IN_A_FOLDER: [&str; 5] = ["fuse_readdir", "fuse_lookup", "fuse_atomic_open", "fuse_mk", "create_new_"];
/// And those of the calls that lock a file.
const IN_A_FILE: [&str; 5] =
    ["fuse_file_write_iter", "fuse_fsync", "fuse_do_setattr", "fuse_file_fallocate", "fuse_file_llseek"];

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct FolderLocks {
    /// A thread has had a folder locked since the last look, and waits only for a CPU or a page.
    pub is_slow_in_a_folder: bool,
    /// One has had a folder locked since then, and waits for a file's lock.
    pub awaits_a_file: bool,
    /// One is in a call that locks a file, and waits only for a CPU or a page.
    pub is_slow_in_a_file: bool,
    /// One has been in such a call since the last look, and waits for the rack.
    pub awaits_the_rack: bool,
}

/// Each thread's time outside the kernel, and how often it had gone to sleep if we looked. While neither changes, it is in one call.
#[derive(Default)]
pub struct FolderLockFinder(HashMap<u32, (u64, Option<u64>)>);

impl FolderLockFinder {
    pub fn look(&mut self, threads: &[u32]) -> FolderLocks {
        let (before, mut found) = (std::mem::take(&mut self.0), FolderLocks::default());
        for &thread in threads {
            let Some(Stat { state, user_ticks, .. }) = Stat::of(thread) else { continue };
            let before = before.get(&thread).filter(|(ticks, _)| *ticks == user_ticks);
            let is_asleep_in_a_file =
                || state == 'D' || has_any(&read(thread, "wchan"), &[IN_FAULT, IN_REQUEST]);
            let is_of_note = if state == 'R' { before.is_some() } else { is_asleep_in_a_file() };
            let sleeps = is_of_note.then(|| sum_of(&read(thread, "status"), &["voluntary_ctxt_switches:"]));
            self.0.insert(thread, (user_ticks, sleeps));
            if is_of_note {
                let is_still = before.is_some_and(|&(_, earlier)| earlier == sleeps);
                found.note(&read(thread, "stack"), state == 'R', is_still);
            }
        }
        found
    }
}

impl FolderLocks {
    fn note(&mut self, stack: &str, is_runnable: bool, is_still: bool) {
        let is_slow = is_runnable || has_any(stack, &FAULTING);
        let is_for_the_rack = !is_slow && has_any(stack, &[IN_REQUEST, "folio_wait", "dirty_pages"]);
        let (is_before_a_file, is_in_a_file) = (has_any(stack, &BEFORE_A_FILE), has_any(stack, &IN_A_FILE));
        self.is_slow_in_a_folder |= is_still && is_slow && (is_before_a_file || has_any(stack, &IN_A_FOLDER));
        self.awaits_a_file |= is_still && is_before_a_file && !is_for_the_rack;
        self.is_slow_in_a_file |= is_slow && is_in_a_file;
        self.awaits_the_rack |= is_still && is_for_the_rack && is_in_a_file;
    }

    /// `others` has the node's other jobs, each with whether it is the same user's. Linux does not say whose lock a
    /// thread waits for, so the job is blamed only if its user is slow in some file, and nobody's write awaits the rack.
    pub fn is_to_blame(self, others: impl Iterator<Item = (bool, Self)> + Clone) -> bool {
        let mut all = others.chain([(true, self)]);
        let is_user_slow = all.clone().any(|(is_own, job)| is_own && job.is_slow_in_a_file);
        self.is_slow_in_a_folder
            || (self.awaits_a_file && is_user_slow && !all.any(|(_, job)| job.awaits_the_rack))
    }
}
