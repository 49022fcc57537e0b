//! Counts the memory that this process keeps for each job's open files and folders.

use std::collections::{BTreeMap, HashSet};

use sk_fuse::Owner;

use crate::client::Client;

/// A handle, its inode, and their entries in tables.
const HANDLE_BYTES: u64 = 1024;

pub fn count_records(client: &Client) {
    let (mut bytes, mut counted) = (BTreeMap::<Owner, u64>::new(), HashSet::new());
    for file in client.files.all() {
        let Some(opener) = file.job().map(|job| job.owner) else { continue };
        let is_first = counted.insert((opener.0, file.inode.id));
        let layouts = if is_first { file.inode.state.lock().layouts.bytes() } else { 0 };
        *bytes.entry(opener).or_default() += HANDLE_BYTES + layouts;
    }
    for folder in client.directories.all() {
        let Some(opener) = folder.opener else { continue };
        *bytes.entry(opener).or_default() += HANDLE_BYTES + folder.bytes();
    }
    client.jobs.set_record_bytes(|owner| bytes.get(&owner).copied().unwrap_or(0));
}
