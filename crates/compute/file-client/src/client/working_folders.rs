//! Keeps the paths of working and open folders right when another machine renames them, or a folder above them.
//!
//! `getcwd` and the links in `/proc` read the kernel's cache of names, and ask no file system. So we poll the list of renamed
//! folders, and have the kernel look up those that are in use at their new places.

use std::collections::HashSet;
use std::sync::Weak;
use std::time::Duration;

use sk_protocol::storage::{FileError, InodeId};

use crate::client::Client;

const POLL_PERIOD: Duration = Duration::from_millis(400);
/// While the rack's version is too old for the list.
const UPGRADE_POLL_PERIOD: Duration = Duration::from_secs(5);
/// A lookup waits while a program here is inside a rename.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);

/// Until the session ends.
pub async fn follow(client: Weak<Client>) {
    let mut cursor = None;
    loop {
        tokio::time::sleep(POLL_PERIOD).await;
        let Some(session) = client.upgrade().map(|client| client.session.clone()) else { return };
        match session.poll_moves(cursor).await {
            Ok((next, moved)) => {
                let Some(client) = client.upgrade() else { return };
                // Otherwise the next poll gives the same folders again.
                if correct(&client, moved).await {
                    cursor = Some(next);
                }
            }
            Err(FileError::SessionEnded) => return,
            Err(_) => tokio::time::sleep(UPGRADE_POLL_PERIOD).await,
        }
    }
}

/// Takes the folders that have moved, unless that is unknown. Says whether every lookup has ended.
async fn correct(client: &Client, moved: Option<Vec<InodeId>>) -> bool {
    let moved: Option<HashSet<_>> =
        moved.map(|all| all.into_iter().filter(|&id| client.inodes.get(id).is_ok()).collect());
    if moved.as_ref().is_some_and(HashSet::is_empty) {
        return true;
    }
    let mut folders = client.kernel_cache.prober().working_folders().await;
    if let Some(moved) = &moved {
        folders.extend(client.directories.all().iter().map(|open| open.id));
        folders.retain(|&folder| is_within(client, folder, moved));
    }
    let mut have_ended = true;
    for folder in folders {
        // It fails only if the folder or the session is gone.
        have_ended &= tokio::time::timeout(LOOKUP_TIMEOUT, client.moved_folders.locate(folder)).await.is_ok();
    }
    have_ended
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
