//! Rewrites files that are in very many small pieces, in the order of their bytes.
//!
//! The old chunks may all stay in use until the file's end is reached, so this waits while room is short.

use std::collections::HashMap;
use std::time::Duration;

use sk_protocol::storage::{ChunkKind, DataVersion, FileError, InodeId};
use sk_storage_client::Session;

use super::Replica;
use super::rewrite::{open_session, rewrite};
use crate::names::{Kept, Names};

const TICK: Duration = Duration::from_secs(2);
/// A file waits until it has been left alone, or else for this many ticks.
const QUIET_TICKS: u32 = 3;
const BUSY_TICKS: u32 = 60;

#[derive(Clone, Copy, Default)]
struct Watched {
    version: DataVersion,
    ticks: u32,
    quiet_ticks: u32,
    /// This version has been rewritten to its end. Some files stay in many pieces, such as very sparse ones.
    is_done: bool,
}

pub async fn run(replica: &Replica) {
    let mut watched = HashMap::<InodeId, Watched>::new();
    loop {
        tokio::time::sleep(TICK).await;
        let untidy: Vec<_> = replica.group.read_local(|names| names.untidy_files().collect());
        let before = std::mem::take(&mut watched);
        let mut due = Vec::new();
        for (attributes, _) in untidy.into_iter().filter(|(attributes, _)| attributes.links > 0) {
            let mut file = before.get(&attributes.inode).copied().unwrap_or_default();
            if file.version != attributes.version {
                file = Watched { version: attributes.version, ticks: file.ticks, ..Watched::default() };
            }
            (file.ticks, file.quiet_ticks) = (file.ticks + 1, file.quiet_ticks + 1);
            if !file.is_done && (file.quiet_ticks > QUIET_TICKS || file.ticks > BUSY_TICKS) {
                due.push(attributes.inode);
            }
            watched.insert(attributes.inode, file);
        }
        if due.is_empty() || !has_spare_room(replica) {
            continue;
        }
        let Ok(session) = open_session(replica).await else { continue };
        for inode in due {
            let outcome = defragment(replica, &session, inode, Kept::Left, || has_spare_room(replica)).await;
            let is_done = outcome
                .inspect_err(|error| tracing::debug!(%inode, %error, "cannot defragment a file"))
                .is_ok();
            watched
                .entry(inode)
                .and_modify(|file| *file = Watched { version: file.version, is_done, ..Watched::default() });
        }
    }
}

fn has_spare_room(replica: &Replica) -> bool {
    !replica.leadership.room_demand.is_urgent() && replica.group.read_local(Names::has_spare_room)
}

pub async fn defragment(
    replica: &Replica,
    session: &Session,
    inode: InodeId,
    kept: Kept,
    has_room: impl Fn() -> bool,
) -> Result<(), FileError> {
    let mut offset = 0;
    while let Some(extents) = replica.group.read_local(|names| names.next_to_defragment(inode, offset, kept))
    {
        if !has_room() {
            return Err(FileError::NoSpace);
        }
        offset = extents.last().expect("a group has extents").end();
        rewrite(replica, session, inode, &extents, kept, ChunkKind::Ordinary).await?;
    }
    Ok(())
}
