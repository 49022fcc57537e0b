//! Counts the memory that this process keeps for each job's open files and folders.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use sk_fuse::Owner;
use sk_protocol::storage::InodeId;

use crate::callers::jobs::JobRecord;
use crate::client::Client;

/// Beyond this many inodes the kernel is asked to forget those that are not in use.
pub const INODES_MAX: usize = 16_384;
/// A handle, its inode, and their entries in tables.
const HANDLE_BYTES: u64 = 1024;
const INODE_BYTES: u64 = 3 << 10;
/// By then the kernel has been asked several times to forget an inode, if there are too many.
const PRUNING_TIME: Duration = Duration::from_secs(3);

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
    let jobs = client.jobs.all();
    for (job, kept) in jobs.iter().zip(count_kept_inodes(client, &jobs)) {
        if kept > 0 {
            client.absent_names.drop_all();
        }
        let of_handles = bytes.get(&job.owner).copied().unwrap_or(0);
        job.record_bytes.store(of_handles + kept as u64 * INODE_BYTES, Ordering::Relaxed);
    }
}

/// A job needs no handle to keep an inode in the kernel, and so here: each folder above its own stays too. We cannot see who
/// keeps one, so it counts only if no other user's job has asked for it.
fn count_kept_inodes(client: &Client, jobs: &[Arc<JobRecord>]) -> Vec<usize> {
    let (mut sole_users, mut old_ones) = (HashMap::new(), Vec::new());
    for job in jobs {
        // Its requests need this lock, so it is not held while we ask the table.
        let mut inodes = std::mem::take(&mut *job.inodes.lock());
        inodes.retain(|&id, _| client.inodes.get(id).is_ok());
        for &id in inodes.keys() {
            sole_users.entry(id).or_insert(Some(job.uid)).take_if(|uid| *uid != job.uid);
        }
        let old = inodes.iter().filter(|(_, since)| since.elapsed() > PRUNING_TIME);
        old_ones.push(old.map(|(&id, _)| id).collect::<Vec<_>>());
        job.inodes.lock().extend(inodes);
    }
    // Where the kernel forgets inodes only when it is short of memory, none need be in use.
    let counts = |id: &&InodeId| client.kernel_cache.has_pruned() && sole_users[id].is_some();
    old_ones.iter().map(|old| old.iter().filter(counts).count().saturating_sub(INODES_MAX)).collect()
}
