//! Rewrites files that keep mostly overwritten chunks alive, or that are in very many small pieces.

use std::collections::HashMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use sk_protocol::storage::{ChunkLocation, DataVersion, Extent, FileError, InodeId, SessionHolder};
use sk_storage_client::Session;

use super::Replica;

const TICK: Duration = Duration::from_secs(2);
/// A file that is only fragmented waits until it has been left alone, or else for this many ticks.
const QUIET_TICKS: u32 = 3;
const BUSY_TICKS: u32 = 60;
const READS_AT_ONCE: usize = 16;

#[derive(Clone, Copy, Default)]
struct Watched {
    version: DataVersion,
    ticks: u32,
    quiet_ticks: u32,
    /// Some files cannot be made tidy, such as very sparse ones. Try each version only once.
    tried: bool,
}

pub async fn run(replica: &Replica) {
    let mut watched = HashMap::<InodeId, Watched>::new();
    loop {
        tokio::time::sleep(TICK).await;
        let untidy: Vec<_> = replica.group.read_local(|names| names.untidy_files().collect());
        let before = std::mem::take(&mut watched);
        let mut due = Vec::new();
        for (attributes, wasteful) in untidy.into_iter().filter(|(attributes, _)| attributes.links > 0) {
            let mut file = before.get(&attributes.inode).copied().unwrap_or_default();
            if file.version != attributes.version {
                file = Watched { version: attributes.version, ticks: file.ticks, ..Watched::default() };
            }
            (file.ticks, file.quiet_ticks) = (file.ticks + 1, file.quiet_ticks + 1);
            if !file.tried
                && ((wasteful && file.ticks > 1) || file.quiet_ticks > QUIET_TICKS || file.ticks > BUSY_TICKS)
            {
                (file.tried, file.ticks) = (true, 0);
                due.push(attributes.inode);
            }
            watched.insert(attributes.inode, file);
        }
        if !due.is_empty() {
            tidy_all(replica, due).await;
        }
    }
}

async fn tidy_all(replica: &Replica, files: Vec<InodeId>) {
    let holder = SessionHolder::Visitor { description: format!("{} rewriting files", replica.disk.name()) };
    let Ok(session) = Session::open(&replica.client, holder).await else { return };
    for inode in files {
        let mut offset = 0;
        while let Some(group) = replica.group.read_local(|names| names.next_to_rewrite(inode, offset)) {
            offset = group.last().expect("a group has extents").0.end();
            match rewrite(&session, inode, group).await {
                Ok(()) | Err(FileError::ChunkGone) => {}
                Err(error) => {
                    tracing::debug!(%inode, %error, "cannot rewrite a file");
                    break;
                }
            }
        }
    }
}

async fn rewrite(
    session: &Session,
    inode: InodeId,
    group: Vec<(Extent, ChunkLocation)>,
) -> Result<(), FileError> {
    let reads = stream::iter(group).map(|(extent, chunk)| async move {
        match session.read(&chunk, extent.chunk_offset..extent.chunk_offset + extent.length).await {
            Ok(bytes) => Ok(Some((extent, bytes))),
            Err(FileError::ChunkGone) => Ok(None),
            Err(error) => Err(error),
        }
    });
    let mut reads = reads.buffered(READS_AT_ONCE);
    let (mut old, mut data) = (Vec::new(), Vec::new());
    while let Some(read) = reads.try_next().await? {
        if let Some((extent, bytes)) = read {
            old.push(extent);
            data.extend_from_slice(&bytes);
        }
    }
    if data.is_empty() {
        return Err(FileError::ChunkGone);
    }
    session.rewrite(inode, &old, session.store(data.into()).await?).await
}
