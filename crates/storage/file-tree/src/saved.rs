//! Copies of inodes that can be put back later, under the same numbers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use sk_protocol::ids::AttemptId;
use sk_protocol::storage::{FileError, FileTime, InodeId, scratch_name};

use crate::sizes::{Charge, saved_bytes, text_bytes};
use crate::stored::{Inodes, read_rows, write_rows};
use crate::{Body, Inode, Outcome, Tree};

/// Each inode is shared with the tree until that changes it.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct SavedInodes(
    #[serde(serialize_with = "write_rows", deserialize_with = "read_rows")] Inodes,
    #[serde(skip)] OnceLock<BTreeMap<u32, Charge>>,
);

impl SavedInodes {
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Inode> {
        self.0.iter().map(|(_, inode)| inode.as_ref())
    }

    pub fn ids(&self) -> impl ExactSizeIterator<Item = InodeId> {
        self.iter().map(|inode| inode.attributes.inode)
    }

    pub fn charge_to(&self, uid: u32) -> Charge {
        let count = || {
            let mut all = BTreeMap::<_, Charge>::new();
            for inode in self.iter() {
                let sum = all.entry(inode.attributes.uid).or_default();
                *sum = sum.plus(Charge::of(inode));
            }
            all
        };
        self.1.get_or_init(count).get(&uid).copied().unwrap_or_default()
    }

    pub fn bytes(&self) -> u64 {
        self.iter().map(saved_bytes).sum()
    }
}

impl Tree {
    /// Adds an inode and all below it. Fails with `TooLarge` once more than `inodes_max` are saved.
    pub fn save(&self, top: InodeId, saved: &mut SavedInodes, inodes_max: usize) -> Outcome<()> {
        saved.1.take();
        let mut waiting = vec![top];
        while let Some(id) = waiting.pop() {
            let inode = self.inodes.get(&id).ok_or(FileError::InodeGone)?;
            if let Body::Directory(directory) = &inode.body {
                waiting.extend(directory.entries.values());
            }
            saved.0.insert(id, inode.clone());
            if saved.0.len() > inodes_max {
                return Err(FileError::TooLarge);
            }
        }
        Ok(())
    }

    /// The numbers of the orphans that are in the way of these inodes. Fails with `Exists` if one of them has a name.
    pub fn orphans_among(&self, saved: &SavedInodes) -> Outcome<Vec<u64>> {
        let present: BTreeSet<_> = saved.ids().filter(|id| self.inodes.contains_key(id)).collect();
        let numbers: Vec<_> =
            self.orphans().filter(|(_, id)| present.contains(id)).map(|(number, _)| number).collect();
        if numbers.len() == present.len() { Ok(numbers) } else { Err(FileError::Exists) }
    }

    /// Puts whole scratch folders back, and the orphans that were saved with them. Neither the inodes nor the names may exist.
    pub fn restore_scratch(&mut self, saved: &SavedInodes, folders: &[(AttemptId, InodeId)], now: FileTime) {
        for (&id, inode) in &saved.0 {
            self.text_bytes += text_bytes(inode);
            self.inodes.insert(id, inode.clone());
            self.history.note_birth(id, InodeId::SCRATCH);
            if inode.attributes.links == 0 {
                self.add_orphan(id);
            }
        }
        for &(attempt, top) in folders {
            self.attach(InodeId::SCRATCH, scratch_name(attempt).into_bytes(), top, now);
        }
    }
}
