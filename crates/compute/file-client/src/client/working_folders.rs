//! Keeps the paths of working and open folders right when another machine renames them, or a folder above them.
//!
//! `getcwd` and the links in `/proc` read the kernel's cache of names, and ask no file system. So we poll the list of renamed
//! folders, and have the kernel look up those that are in use at their new places.

use std::collections::HashSet;
use std::sync::Weak;
use std::time::Duration;

use futures::{StreamExt, stream};
use sk_protocol::storage::{FileError, InodeId};

use crate::client::Client;

const POLL_PERIOD: Duration = Duration::from_millis(400);
/// While the rack's version is too old for the list.
const UPGRADE_POLL_PERIOD: Duration = Duration::from_secs(5);
const LOOKUPS_AT_ONCE: usize = 8;

/// Until the session ends.
pub async fn follow(client: Weak<Client>) {
    let mut cursor = None;
    loop {
        tokio::time::sleep(POLL_PERIOD).await;
        let Some(session) = client.upgrade().map(|client| client.session.clone()) else { return };
        match session.poll_moves(cursor).await {
            Ok((next, moved)) => {
                let Some(client) = client.upgrade() else { return };
                correct(&client, moved).await;
                cursor = Some(next);
            }
            Err(FileError::SessionEnded) => return,
            Err(_) => tokio::time::sleep(UPGRADE_POLL_PERIOD).await,
        }
    }
}

/// Takes the folders that have moved, unless that is unknown. It takes as long as the link and this machine's renames make it.
async fn correct(client: &Client, moved: Option<Vec<InodeId>>) {
    let moved: Option<HashSet<_>> =
        moved.map(|all| all.into_iter().filter(|&id| client.inodes.get(id).is_ok()).collect());
    if moved.as_ref().is_some_and(HashSet::is_empty) {
        return;
    }
    let mut folders = client.kernel_cache.prober().working_folders().await;
    if let Some(moved) = &moved {
        folders.extend(client.directories.all().iter().map(|open| open.id));
        folders.retain(|&folder| is_within(client, folder, moved));
    }
    // It fails only if the folder or the session is gone.
    let locate = |folder| async move { _ = client.moved_folders.locate(folder).await };
    stream::iter(folders).for_each_concurrent(LOOKUPS_AT_ONCE, locate).await;
}

/// Whether the folder is one of those, or was below one when we last heard.
fn is_within(client: &Client, mut folder: InodeId, others: &HashSet<InodeId>) -> bool {
    // What we have heard at different times can form a loop.
    let mut passed = HashSet::new();
    while !others.contains(&folder) {
        match client.inodes.get(folder) {
            Ok(inode) if passed.insert(folder) => folder = inode.state.lock().attributes().parent,
            _ => return false,
        }
    }
    true
}
